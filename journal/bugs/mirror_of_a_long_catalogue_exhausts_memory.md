# Mirroring a long catalogue took 758 MiB, and stopped the daemon for eleven seconds

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** A stranger's catalogue listed 110,000 collections, which is within its limits. A daemon that mirrored
it took 758 MiB, and on a busy machine did not answer `list` for 11 s.

**Cause.** The mirror started a task for every collection at once, although only three download at a time.

**Fix.** At most 2,000 tasks wait for their first turn, and the next one starts when one of those gets it
(`client/tasks/mirror.py`). The same daemon now takes 338 MiB, and answers within 2 s. Further editions
[still add to that](several_large_catalogues_add_up.md).

**Test.** `test_a_mirror_starts_tasks_for_few_collections_at_a_time_and_reaches_them_all`.

**Cost.** In a catalogue of more than 2,000 collections, a failed download can be retried before the last collections have
had their first turn.

**Failed attempts.** None.
