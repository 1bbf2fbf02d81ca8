# A mirror with `--disk` deleted a collection that its own home had published

**Found by.** An independent tester of the operator's tools, on real processes.

**How it showed.** An archive listed one of its mirror's copies in its own catalogue. The mirror later needed the room, a passing reader
proved to have the collection, and the copy was deleted. The home's signed edition then listed a collection that it could not serve.

**Cause.** A mirror looked only at other mirrors' markers to decide whether a copy was its own to delete.

**Fix.** It keeps every copy that overlaps a path which its home shares or publishes, and looks again just before it deletes one. Once the share has been
removed, the copy may go. A mirror knows nothing of other homes' shares, as it knows nothing of other programs that use its folder.

**Test.** `test_a_mirror_keeps_a_copy_for_as_long_as_its_home_gives_it_out`.

**Cost.** Such copies take room from others, and can keep a mirror above a limit that has been lowered.

**Failed attempts.** None.
