# A hidden link was later served publicly

**How it showed.** In `hidden_link_is_later_served_publicly`, a stopped daemon had an unfinished public request for a
folder. The folder was shared as hidden, and the daemon's next start served the same link publicly.

**Cause.** A command checked the stopped daemon's transfers only if the command itself was public.

**Fix.** One function refuses any seeding request whose kind differs from a transfer that the home has stored, in both
directions, for commands and for the daemon. Running commands are kept apart by locks, as before.

**Test.** `test_a_home_whose_stopped_daemon_has_a_public_request_shares_nothing_as_hidden` in
`tests/client/test_confirming.py`.

**Cost.** A hidden command, including `get --seed`, is refused until the daemon's public transfers have been removed. A
home with no transfers may still change its kind, on an explicit request.

**Failed attempts.** None.
