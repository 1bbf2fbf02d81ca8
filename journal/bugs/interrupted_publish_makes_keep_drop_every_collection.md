# After an interrupted `catalogue publish NEW`, `publish --keep NEW` dropped every other collection

**Found by.** An independent tester of an earlier fix.

**How it showed.** With no daemon, an archivist forgot `--keep`, pressed Ctrl-C, and repeated the command with `--keep`. The signed
edition listed only the new folder.

**Cause.** The fix of [an earlier bug](keep_restores_a_left_out_folder_without_a_daemon.md) made a command remember its request, and
every folder that the request did not name counted as left out on purpose.

**Fix.** Of a command's unsigned request, only what `--without` named stays out. Other omitted folders are kept if `--keep` would
otherwise add nothing to the command. If it would, the command is refused, with the folders' names, until each is named or left out.

**Test.** `test_keep_drops_no_folder_that_an_unfinished_command_merely_did_not_name`.

**Cost.** One more refusal. The daemon's failed requests, which `list` shows and `remove` forgets, are treated as before.

**Failed attempts.** None.
