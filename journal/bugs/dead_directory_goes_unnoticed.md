# Nobody reported a dead directory

**Found by.** A review of release 0.3.0.

**How it showed.** One of three directories died. The others' status and logs stayed as they were, and relays said that it `answers`.

**Cause.** A directory reported only failed periods, and a majority still signed. A relay showed each directory's last ruling, however old.

**Fix.** A directory lists the colleagues that it has not heard for two and a half lists, in its status, monitor and metrics, and warns once.
It counts its own checks rather than the clock, so a pause of its own accuses nobody. A relay forgets a ruling after eight probe intervals of silence.

**Test.** `test_a_dead_directory_is_reported_by_its_colleagues_and_by_relays_until_it_returns` in `tests/operator/test_census.py`.

**Cost.** None on the wire. A colleague that runs but cannot vote is not listed, and shows that only in its own `up_to_date`.
