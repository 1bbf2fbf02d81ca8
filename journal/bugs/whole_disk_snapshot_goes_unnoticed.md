# A snapshot of the whole disk undoes later exclusions

**Found by.** A developer, by reading (K6).

**How it showed.** A home whose disk was rolled back, with the record on it, served a file that had been excluded since.

**Cause.** Every local sign goes back with the disk.

**Fix.** Open for shares. A publisher notices a newer edition while anybody announces it.

**Test.** The strict expected failure is `test_a_share_stays_withdrawn_after_a_snapshot_has_taken_the_whole_disk_back` in
`tests/client/test_other_editions.py`.

**Cost.** None.

**Failed attempts.** A prototype announces a signed count of the home's withdrawals under a secret topic, and looks it up at a start
(`python -m lab.experiments.ring_witness`, one seed, eight relays). In every case, a waiting reader had the file 2.4 s after the start if nothing
stopped the home.

| the announcement's lifetime | the home was away for | the count was read after |
|---|---|---|
| 90 s, as a pointer's | 10 s | 0.7 s |
| 90 s | 2 min | not within a minute |
| 4 h, the most that relays allow | 2 min | 0.7 s |
| 4 h | 3 h | not within a minute |
| 4 h | 5 h | not within a minute |

So it would catch a quick rollback in time, but none that lasts a night. The miss at three hours was not expected, and its cause was not found. Topics
move to other relays daily, and nobody carries an absent home's announcement along. It was not merged, since the owner would have to repeat later
changes all the same, and every seeder would show ring relays when it starts and withdraws. A fix needs storage that outlasts its owner's absence,
which the ring does not offer. Not tried: keeping the record on another disk, or having the directories hold the count.
