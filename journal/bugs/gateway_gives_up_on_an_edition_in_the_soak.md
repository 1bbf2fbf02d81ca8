# A gateway gave up on an edition that it had heard of

**Found by.** The soak.

**How it showed.** On the second day, it reported `failed` for a catalogue whose publisher was running on crowded lines.

**Cause.** The gateway now fetches each edition at once, and did so with a person's patience of two minutes.

**Fix.** It waits an hour, and does not make do with the edition that it has. Why nothing arrived for a minute was not traced.

**Test.** `test_every_role_lives_for_two_days_on_shared_lines` in `tests/promises/test_soak.py`.

**Cost.** An edition that nobody serves holds one of the 64 places for updates for an hour.

**Failed attempts.** More patience alone changed nothing, since an update also gives up after a minute's stall if it holds an
older edition.
