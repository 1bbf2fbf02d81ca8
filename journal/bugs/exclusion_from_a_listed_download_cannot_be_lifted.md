# An exclusion from a listed download cannot be lifted

**Found by.** An independent tester of the gate.

**How it showed.** A confirmed `--lift-exclusions` failed with "keep only one", and the gateway went on withholding the
collection.

**Cause.** Without the exclusion, the share has the download's link, which one daemon does not list twice.

**Fix.** An existing share of a download's folder may come to have its link, as a catalogue's collection always could. A first share of
a listed download is still refused.

**Test.** `test_an_exclusion_from_a_listed_download_can_be_lifted` in `tests/library/test_gate.py`, and the two tests after it.

**Cost.** The list then shows the link twice, and it is served until both have stopped seeding.

**Failed attempts.** None.
