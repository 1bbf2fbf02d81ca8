# A repeated update never said that an edit had been replaced

**Found by.** An independent tester of the core, on real processes.

**How it showed.** `get --update` was interrupted, and the daemon finished it. The repeated command said only `saved`, and `list` lost its notice.

**Cause.** A new request cleared the notice, whether or not anybody had seen it.

**Fix.** A daemon stores each `set_aside` event until a command has been given it, and keeps the notice as long.

**Test.** `test_a_repeated_update_says_where_the_unwatched_one_kept_an_edit`.

**Cost.** A download's progress gains an optional field. A command that is interrupted in the second before the event still counts as told.

**Failed attempts.** None.
