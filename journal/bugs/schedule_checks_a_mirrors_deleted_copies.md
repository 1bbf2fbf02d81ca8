# A mirror's schedule failed for ever on a copy that the mirror had deleted

**Found by.** An independent tester of the clients, by reading.

**How it showed.** A mirror had a schedule of checks, and deleted a copy to stay within `--disk`. From then on, `list` warned that the
copy did not pass its check.

**Cause.** The schedule is stored for each path, and nothing ended it.

**Fix.** A mirror's schedule passes over a path that has gone, if the mirror's folder is there and has no marker for it. A copy that was
lost in any other way keeps its marker, and is still reported.

**Test.** `test_a_mirrors_schedule_reports_a_lost_copy_but_not_one_that_it_deleted`.

**Cost.** None.
