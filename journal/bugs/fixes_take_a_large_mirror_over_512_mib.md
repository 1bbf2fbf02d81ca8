# Two fixes took a mirror of the largest catalogues over 512 MiB

**Found by.** The project's slow tests.

**How it showed.** Its peak was 563 MiB, and 444, 543 and 558 in three more runs. At a58953ad it was 419, 440 and 444.

**Cause.** An edition that took ten seconds to store counted as held up by a full disk, so it was fetched and decoded a second
time, outside the lock on whole editions. Following entries by both their names also made several objects for every entry.

**Fix.** An edition that is being stored is not held up, and that reader takes the lock. Only the names of dropped entries are
kept. Four runs with all three changes gave 377, 398, 400 and 434 MiB. None of the changes ran alone.

**Test.** `test_a_mirror_of_costly_editions_keeps_a_daemon_within_512_mib` in `tests/cli/test_many_catalogues.py`, unchanged.

**Cost.** None.

**Failed attempts.** None.
