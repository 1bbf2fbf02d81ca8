# A folder lost its exclusions and part of its baseline when its symbolic link led to a new disk

**Found by.** An independent tester of the operator's tools, in three scenes, one of them with `catalogue publish`.

**How it showed.** A service's unchanged `share --all-new-files` gave out an excluded file. `verify` called the folder intact,
although it had lost a file that was shared after the last check.

**Cause.** Both looked for the record under the paths that the link leads to now. Without a daemon, nothing remembered where it
had led.

**Fix.** A path's record has the aliases by which it was named, and both ask `roots_by_alias`.

**Test.** `test_a_folder_keeps_its_record_and_exclusions_when_its_symbolic_link_leads_to_a_new_disk` in
`tests/client/test_baselines.py`.

**Cost.** None.

**Failed attempts.** None.
