# A mirror that starts with a directory but no relay serves a withdrawn file

**Found by.** An independent tester of the last fixes, on real processes.

**How it showed.** The mirror had missed a takedown. For its first 70 s it could reach the directory, but no relay. Readers then got the excluded file from it,
although the publisher was online. It is no regression.

**Cause.** Its minute for catching up [begins anew only while it is offline](mirror_that_starts_offline_serves_a_withdrawn_file.md), and an answer from a directory
ends that.

**Fix.** The minute is gone. A mirror [waits for the ring's answer](../silence-is-no-answer.md), however long that takes.

**Test.** `test_a_mirror_that_reaches_only_directories_catches_up_before_it_serves` in `tests/client/test_known_issues_with_controls.py`.

**Cost.** None.

**Failed attempts.** None was built.
