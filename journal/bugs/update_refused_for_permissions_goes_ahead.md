# An update that was refused for a folder's permissions went ahead later

**Found by.** An independent tester of the clients.

**How it showed.** With a daemon, `get --update` failed because a folder was read-only, and said to try again. Once the folder
was writable, the editions were exchanged without another command.

**Cause.** The daemon retried every download that had failed on its disk.

**Fix.** When a folder cannot be exchanged, for its permissions, for a mount or link, or because more files were saved in it, the daemon
pauses the update and records why before it answers. Only `resume` or another `get --update` carries it out. If the home cannot record
the pause, even with its reserve, the error says that the daemon tries again.

**Test.** `test_an_update_that_was_refused_for_permissions_does_not_go_ahead_later` and the three tests after it.

**Cost.** An unattended update that meets such a refusal now waits for a person. What it has fetched is kept.
