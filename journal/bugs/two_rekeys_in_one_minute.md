# A new working key did not revoke one that another computer had made in the same minute

**Found by.** An independent tester of the publishing tools, by reading.

**How it showed.** Two homes ran `catalogue rekey` with one master key, 30 s apart. The second then published, and readers would
still have accepted editions from the first key.

**Cause.** A key's generation is the time in minutes, unless the home knows of a later one. Readers compare only versions.

**Fix.** A key signs nothing after an edition that another key of its own generation has signed. `publish` says to run `rekey`
again, which then knows of that edition, and draws a higher generation.

Open: if the new computer can find no edition from the first key, it cannot know of that key. The same holds if its clock is so slow
that it draws a lower generation. Once the first key is used, the next `publish` reports a newer edition, and `rekey` then
revokes it. `rekey` could wait for its minute to end, which would not help a slow clock. That has not been tried.

**Test.** `test_a_key_that_does_not_outrank_the_last_editions_signs_nothing` in `tests/library/test_keys.py`.
`test_a_new_key_outranks_an_unused_one_from_the_same_minute` there is the strict expected failure.

**Cost.** A second `rekey` in that case.

**Failed attempts.** None.
