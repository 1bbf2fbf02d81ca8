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

## It came back

**How it showed.** The peak had crept up to 472-549 MiB, so the test failed on about one run in three.

**Cause.** A thread that logged every stack at each step of 12 MiB showed that Python's heap never shrinks again, so the peak is
the most objects ever alive plus the largest buffers at any other time. A whole edition is 60 MiB, a mirror's tables are 100, and
the stored document is 22. These were held without need:

| What | MiB |
|---|---|
| A stopped or refused mirror's tables, until the next full garbage collection | up to 100 |
| The edition that a mirror checks when it starts, decoded outside the lock on whole editions | 76 |
| The stored document, read and hashed outside that lock before each fetch | 44 |
| SQLite's two copies of a statement's parameter | 44 |
| The last edition, in a local variable of the subscriber's loop | 36 |
| A cache of hashed links, filled although nothing was withdrawn | 12 |

**Fix.** Each is freed, put under the lock or not made. They were measured only together: 368, 373, 374, 376, 377, 393, 407 and
415 MiB. Six mirrors in one home went from 444 to 289. Trimming 110,000 former links to 5,000 was also quadratic, and held the
database for eight seconds.

**Wrong guess.** The C allocator's arenas for each thread. They were already trimmed.

**Not done.** Sharing equal values between entries would halve this test's editions, but not those of a publisher who varies them.
