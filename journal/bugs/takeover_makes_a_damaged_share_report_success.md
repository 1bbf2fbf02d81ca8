# A takeover changed what a command reported

**Found by.** A tester of takeovers, on real processes. The test of every way found the repeated events.

**How it showed.** A service that waited at the stage `damaged` reported `sharing` as soon as its node changed hands. In
`takeover_says_that_32_downloads_are_running`, any transfer said just that. A publication that was signed in a node's last 50 ms was
reported as failed. `saved` came twice. And a `verify --accept` accepted nothing, and failed.

**Cause.** The files in doubt were not part of the session's memory. Any transfer that had yet to start was taken for a queued one. An
edition did not say for which request it had been signed. Only the first repetition of a success was dropped. And the next node could not
tell whether files had been edited since the request.

**Fix.** A transfer records its files in doubt, and an edition its request. Only a transfer that the queue holds back is said to be in it. A
success that an earlier node has reported is never repeated, unless a repair has come between. An acceptance remembers a digest of its
path's listing, and goes on if that is unchanged.

A check that is taken over still begins again, and so a repair logs a second `checked`.

**Open.** A share whose folder has gained a file since its request is refused if it has to be hashed again, as after a daemon's restart.
That gives out nothing, and the command says so. `test_a_share_is_taken_over_although_a_file_has_come_while_it_was_hashed` is the expected
failure. Hashing only the approved files was not tried, for lack of time.

**Test.** `test_a_takeover_changes_nothing` in `tests/cli/test_every_way.py`,
`test_a_service_that_waits_for_a_repair_still_waits_after_a_takeover` in `tests/cli/test_standpoints.py`, and
`test_a_takeover_gives_no_false_reason_to_wait` in `tests/daemon/test_shared_node.py`.

**Cost.** Two new stored fields. Without a daemon, an acceptance lists its path once more.

**Failed attempts.** The hash cache marks a file as suspect only if the disk reported no write to it, so the doubts could not be recalled
from there.
