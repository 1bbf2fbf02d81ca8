# A mirror with `--disk` deleted a collection that its own home had published

**Found by.** An independent tester of the operator's tools, on real processes.

**How it showed.** An archive listed one of its mirror's copies in its own catalogue. The mirror later needed the room, a passing reader
proved to have the collection, and the copy was deleted. The home's signed edition then listed a collection that it could not serve.

**Cause.** A mirror looked only at other mirrors' markers to decide whether a copy was its own to delete.

**Fix.** It keeps every copy that overlaps a path which its home shares or publishes, and looks again just before it deletes one. Once the share has been
removed, the copy may go. A mirror knows nothing of other homes' shares, as it knows nothing of other programs that use its folder.

**Test.** `test_a_mirror_keeps_a_copy_for_as_long_as_its_home_gives_it_out` and `test_a_mirror_without_a_daemon_keeps_a_copy_that_the_stopped_daemon_shares`.

**Cost.** Such copies take room from others, and can keep a mirror above a limit that has been lowered.

**Failed attempts.** The first fix saw only the transfers of the mirror's own process. A tester of that fix stopped the daemon and ran the mirror in the
foreground, which deleted the copy (`foreground_mirror_deletes_what_its_home_publishes`). Such a mirror now reads the daemon's stored transfers.
