# A correct `get` failed with another command's mistyped `--only`

**Found by.** An independent tester of the clients.

**How it showed.** With a daemon, a `get` was waiting for its seeder when a second `get` of the link gave `--only typo`. When the list of
files arrived, both exited with 1, although the daemon went on to save the collection.

**Cause.** The two requests were merged into one transfer, whose refusal was given to every follower.

**Fix.** A transfer records which round gave each pattern. The refusal goes to the rounds that gave a void pattern, or to all if no file is
left to download.

**Test.** `test_only_the_request_with_a_mistyped_pattern_fails`.

**Cost.** A stored transfer gains `patterns_by_round` and `refused_rounds`, which earlier releases ignore. While a download has patterns
and no list of files, every further `get` starts its task again.
