# Without a daemon, `--keep` listed again a folder that a failed `publish` had left out

**Found by.** An independent tester of the clients.

**How it showed.** `catalogue publish --keep --without private` failed because of a bad cover. The next `publish --keep` listed and served
`private` with no question, and lacked the descriptions that had been typed. With a daemon, both were remembered.

**Cause.** The failed request was looked for among the transfers, which only a daemon stores.

**Fix.** A command stores its request with the home's settings, until an edition is signed or the daemon is asked for one.

**Test.** `test_keep_does_not_restore_a_folder_that_a_failed_command_left_out`.

**Cost.** The settings have one more optional field. A description that made a command fail, such as a bad cover, must now be corrected or cleared, as with a daemon.

**Failed attempts.** None.
