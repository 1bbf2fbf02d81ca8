# An exclusion from a listed download cannot be lifted

**Found by.** An independent tester of the gate.

**How it showed.** A confirmed `--lift-exclusions` failed with "keep only one", and the gateway went on withholding the
collection.

**Cause.** Without the exclusion, the share has the download's link, which one daemon does not list twice.

**Fix.** Open. It works once the download has been removed from the list.

**Test.** `test_an_exclusion_from_a_listed_download_can_be_lifted` in `tests/library/test_gate.py`, an expected failure.

**Cost.** None.

**Failed attempts.** None.
