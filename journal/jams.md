# Jams

The scenes are in `lab/rigs/crowds.py`, and `lab/experiments/jams.py` traces them. The three bugs are
[narrow guards](bugs/crowd_jams_the_guards_with_its_own_retries.md), [starved guards](bugs/slow_guards_never_work_off_a_crowd.md) and
[a throttled uplink](bugs/slow_uplink_drowns_in_its_own_retries.md).
