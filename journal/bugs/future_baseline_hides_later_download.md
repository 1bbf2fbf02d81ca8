# A baseline dated in the future hid later downloads from `verify`

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** It was found by reading the code. After `verify --accept` under a clock that was ahead, files that
were downloaded later were never checked, and their rot was called intact.

**Cause.** Only the dates of the baseline and of the `saved` record said which was newer.

**Fix.** The baseline's notes name the download from which it was made, and any other download outranks it. Saved files
of the same download that are on disk are always added to it.

**Test.** In `tests/client/test_destinations.py`: `test_a_baseline_from_a_clock_that_was_ahead_hides_no_later_download`.

**Cost.** None.
