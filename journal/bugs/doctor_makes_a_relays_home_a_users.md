# After `doctor`, a relay no longer remembered a new network file

**Found by.** An independent tester of the commands, by reading.

**How it showed.** `doctor` left `user.db` in a relay's home. From then on the relay needed `--network` at every start.

**Cause.** A home that has had a user keeps its network file, so that the user's shares do not move. `doctor` ran a user's node there.

**Fix.** In a home that has a relay's or a directory's key and has had no user, `doctor` runs its node in a temporary home.

**Test.** `test_the_doctor_does_not_make_a_relays_home_a_users` in `tests/cli/test_alone.py`.

**Cost.** It fetches the whole relay list each time there. A `user.db` that an earlier `doctor` left must be deleted by hand.

**Failed attempts.** None.
