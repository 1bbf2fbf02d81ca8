# A mirror never came down to a limit that it was given later

**Found by.** An independent tester of the clients, on real processes.

**How it showed.** A mirror that was begun without `--disk` stayed at 244% of its new limit.

**Cause.** A mirror without a limit marked its own copies as it marks those that somebody else has made.

**Fix.** The mark says only who made the copy. A mirror without a limit has no curator, and so still deletes nothing, and any second
mirror's mark still protects a copy.

**Test.** `test_a_mirror_comes_down_to_a_limit_that_it_is_given_later` in `tests/client/test_mirror_room.py`.

**Cost.** Copies that an earlier release made without a limit cannot be told from a person's, so they stay until their folders are deleted
by hand.

**Failed attempts.** None.
