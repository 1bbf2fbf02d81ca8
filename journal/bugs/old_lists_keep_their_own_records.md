# Old relay lists that arrived in full each kept their own records

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** When the siege was given 48 old lists, they made the relay 16 MiB heavier than they needed to.

**Cause.** The budget assumes that lists share their unchanged records, which was true only of lists that arrived as
differences.

**Fix.** The cache reuses the previous list's copy of each record.

**Test.** `test_old_lists_share_their_unchanged_records_even_if_each_arrived_in_full` in
`tests/directory/test_cache.py`.

**Cost.** Less than a millisecond for each new list.

**Failed attempts.** None.
