# A script that was written for 0.1.0's API made checks accept a truncated file

**Found by.** The independent review of a58953ad.

**How it showed.** After the upgrade, a nightly call of `share` turned a file of 10 bytes into the record.

**Cause.** `unattended` was false by default, so every caller that did not know the field counted as a person.

**Fix.** It is true by default. The terminal and the page say when a person is there.

**Test.** `test_a_caller_of_the_api_accepts_only_what_it_has_answered` in `tests/client/test_baselines.py`.

**Cost.** A program that acts for a person must pass `"unattended": false`.

**Failed attempts.** None.
