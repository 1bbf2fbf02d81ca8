# Two authorities that had been offline signed an empty list

**Found by.** The independent review of e2e0ed49.

**How it showed.** With the production periods, two authorities lost their connection for five minutes, and on their
return signed a list without any relay.

**Cause.** Unanswered probes counted against a relay for a whole period after the authority had last heard anybody. That
is ten minutes, and 24 misses take two. Hearing one other authority also counted, so two that were cut off together
dropped every relay too.

**Fix.** A miss counts only within one probe interval of hearing from a relay, or from all the other authorities. An
outage therefore adds at most 12 of the 24 misses.

**Test.** `test_two_authorities_that_were_offline_for_five_minutes_drop_no_relay`, and
`test_two_authorities_that_hear_only_each_other_drop_no_relay`.

**Cost.** If every relay dies while an authority is down, the dead relays stay listed until a relay or that authority
returns.
