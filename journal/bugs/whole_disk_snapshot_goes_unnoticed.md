# A snapshot of the whole disk undoes later exclusions

**Found by.** A developer, by reading (K6).

**How it showed.** A home whose disk was rolled back, with the record on it, served a file that had been excluded since.

**Cause.** Every local sign goes back with the disk.

**Fix.** Open for shares. A publisher notices a newer edition while anybody announces it.

**Test.** The strict expected failure is `test_a_share_stays_withdrawn_after_a_snapshot_has_taken_the_whole_disk_back` in
`tests/client/test_other_editions.py`.

**Cost.** None.

**Failed attempts.** None.
