# A background download never gets a turn among stalled ones

**Found by.** The independent review of a58953ad.

**How it showed.** It waited on an idle line, behind 70 downloads without a seeder.

**Cause.** Each new download sorts the queue anew, which puts the stalled ones first again.

**Fix.** Open.

**Test.** An expected failure in `tests/client/test_open_bugs.py`.

**Cost.** None.

**Failed attempts.** None.
