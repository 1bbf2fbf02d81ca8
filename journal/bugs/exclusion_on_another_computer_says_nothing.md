# An exclusion on a computer that had not signed the newest edition said nothing

**Found by.** A review of the known limits.

**How it showed.** A home with the catalogue's key excluded a file. If it had never signed, or had not heard of the newest
edition, the command succeeded without a word, and mirrors served on.

**Cause.** Only a home with an edition of its own described takedowns, and only a publication asked the ring.

**Fix.** Any home with the key says that mirrors have not been told, if it knows of an edition that it did not sign. If the key
has been backed up or was made elsewhere, and nothing is publishing, `share` asks the ring first. A command that has restricted
what the catalogue may list then fails.

**Test.** `test_a_computer_that_has_never_signed_says_that_its_exclusion_stops_no_mirror` and
`test_a_former_computer_asks_the_ring_before_it_says_that_nothing_is_to_be_done` in `tests/client/test_finishing_takedowns.py`.

**Cost.** A lookup of a few seconds, and at most twenty, before such a `share`. That home still signs nothing unasked, so the file
leaves the mirrors only once its owner publishes there or repeats the exclusion on the other computer.

**Failed attempts.** None.
