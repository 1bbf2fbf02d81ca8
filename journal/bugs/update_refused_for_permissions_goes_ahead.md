# An update that was refused for a folder's permissions goes ahead later

**Found by.** An independent tester of the clients.

**How it showed.** With a daemon, `get --update` failed because a folder was read-only, and said to try again. Once the folder
was writable, the editions were exchanged without another command.

**Cause.** The daemon retries every download that has failed on its disk.

**Fix.** Open. The refusal now says that the daemon tries again, and how to stop it. No fix has been tried.

**Test.** `test_an_update_that_was_refused_for_permissions_does_not_go_ahead_later` is a strict expected failure.

**Cost.** None.
