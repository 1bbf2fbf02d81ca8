# Recovery from a stolen key signed the thief's text

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `rekey_signs_the_thiefs_text`, the new edition had the thief's title and publisher. Covers and
descriptions came from the same place.

**Cause.** A new edition inherited from the newest edition that the home had downloaded, whoever had signed it.

**Fix.** It inherits from the home's own last edition. A home that has none uses the downloaded one only if the master
key or the home's present working key signed it, so never one from a key that `rekey` has replaced.

**Test.** `test_nothing_is_inherited_from_a_thiefs_edition` in `tests/client/test_other_editions.py`.

**Cost.** A new computer no longer recovers descriptions from an edition that a working key signed.

**Failed attempts.** None.
