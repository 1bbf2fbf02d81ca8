# A relay that was listed too low never granted its users anything

**Found by.** A developer's benchmark of [grants](../grants.md), which had caused it.

**How it showed.** On real processes with lines of 1 Gbit/s, a download ran at about 16 Mbit/s instead of 180.

**Cause.** A user starts at a tenth of the relay's listed capacity, but the relay waited for a twentieth of its real rate before it
granted more. Where the list gave under half of that rate, both waited for ever.

**Fix.** A user also earns a grant by sending 256 cells, which is about as many as it would need to time the relay's load.

**Test.** `test_a_user_is_not_held_to_a_tenth_of_a_rate_that_is_listed_too_low` in `tests/link/test_relay_lines.py`.
