# A gateway said 404 of addresses that a lacking edition listed

**Found by.** A tester of the clients.

**How it showed.** A gateway that had no edition yet, or lacked one that only added a collection, called the catalogue and its
lasting links unknown. Link checkers drop an address at 404.

**Cause.** Only darkness gave 503, and neither state is dark.

**Fix.** While a catalogue's newest edition is lacking, every lasting link into it that cannot be served gets 503, whether it is
unknown or withheld. So does a catalogue without any edition.

**Test.** `test_a_gateway_calls_no_address_unknown_that_a_lacking_edition_may_list` in `tests/client/test_dark_mirrors.py`.

**Cost.** None.

**Failed attempts.** None.
