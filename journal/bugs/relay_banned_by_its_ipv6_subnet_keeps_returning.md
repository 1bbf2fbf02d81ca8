# What `directory bans` said was not what the vote did

This also covers `bans_are_said_not_to_hold_while_the_relay_is_banned` and `ban_of_a_mapped_address_holds_and_bans_nobody`.

**Found by.** Testers of upkeep and of the operator's tools.

**How it showed.** A relay whose IPv6 subnet was banned kept coming back. A ban of `::ffff:192.0.2.7` was said to hold, and matched nobody. When one founder banned a relay's id and another
its address, the relay left, but both bans were said not to hold.

**Cause.** The vote and the report each had their own idea of a relay's names. A claimed IPv6 address counted only once it had answered, a mapped address stayed an IPv6 one, and the report
compared bans with each other instead of with relays.

**Fix.** A relay is judged by every address that it claims. A mapped address is read as its IPv4 address, also in lists that were saved earlier. The report applies the vote's own rule to the
listed and the lately refused relays, and names those that each ban keeps out.

**Test.** `test_a_relay_whose_ipv6_subnet_is_banned_is_not_listed_while_that_address_is_untested` and `test_bans_are_said_to_hold_exactly_while_they_keep_a_relay_out`.

**Cost.** Each ban has a new field, `keeps_out`. After a restart, a directory knows of a refused relay only once that has knocked, which takes up to five minutes.
