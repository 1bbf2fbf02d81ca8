# A relay kept its onion keys for as long as the list did not name its newest

**Found by.** A reviewer of the threat model.

**How it showed.** In the simulator, a relay that had left the list could open a recorded CREATE after ten days. So could a listed one
whose next key a hostile authority refused while an honest one was down.

**Cause.** A key aged only while the list named the relay's newest key.

**Fix.** Every list ages the keys, whatever it names. The old key's day of grace begins when the next key is made.

**Test.** `test_a_relay_that_is_no_longer_listed_erases_its_keys_as_soon` and
`test_an_authority_that_holds_back_the_next_key_does_not_keep_the_old_one_alive` in `tests/directory/test_onion_keys.py`.

**Cost.** With one authority hostile and one down for more than a day, each relay stops carrying circuits a day after its key's term
ends, until the honest authority is back. The overlap for users with old lists is shorter by the minutes that a new key takes to be listed.

**Rejected unbuilt.** Going by the relay's own clock would also cover a time without lists. But a long outage of the authorities would
then stop the whole network (`test_the_listed_key_stays_good_while_the_authorities_are_down`), and a wrong clock would stop a relay.
Listing keys in advance would only postpone the first, for 34 more bytes in every record for each week.
