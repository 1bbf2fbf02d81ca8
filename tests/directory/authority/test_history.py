"""Service and weight outlast a relay's short absences, and the authorities' restarts."""

import pytest

from lab import MBIT, Weather
from lab.rigs.directory import Federation, advance_wall_clocks, listing
from lanternfish.directory.periods import DAY, HOUR, MINUTE


@pytest.mark.parametrize(("fault", "undo"), [("kill", "restart"), ("cut", "heal"), ("pause", "resume")])
def test_a_relay_returns_from_an_outage_at_its_old_weight_without_being_measured(fault, undo):
    federation = Federation(relays=3)
    relay = federation.relay(2 * MBIT, claim=20 * MBIT)
    federation.settled().periods(5)
    weight = listing(relay, federation.a).capacity
    scanners = [
        each.node.authority.reachability._scanner for each in (federation.a, federation.b, federation.c)
    ]
    measured = [max(map(scanner.rated_capacity, scanner._rated)) for scanner in scanners]
    getattr(relay, fault)()
    federation.sim.run(30)
    assert not listing(relay, federation.a)
    for scanner in scanners:
        scanner._timer._callback = lambda now: None
    getattr(relay, undo)()
    assert federation.sim.run_until(lambda: listing(relay, federation.a)) < 12
    # Two votes are enough for the first list, which then has the lower of their figures.
    assert listing(relay, federation.a).capacity in sorted(measured)[:2]
    assert federation.sim.run_until(lambda: listing(relay, federation.a).capacity == weight) < 12


@pytest.mark.slow
def test_four_days_of_service_make_a_guard_and_only_a_long_absence_undoes_that():
    federation = Federation(weather=Weather(), relays=1, testing=False).settled(30 * MINUTE)
    sim = federation.sim
    advance_wall_clocks(sim, 30 * DAY)
    federation.periods(2)
    relay = federation.relay()
    for _ in range(4):
        sim.run(DAY - HOUR)
        assert not listing(relay, federation.a).stable
        for authority in federation.a, federation.b, federation.c:
            authority.restart()
    sim.run(DAY / 2)
    assert listing(relay, federation.a).stable
    for absence, stable in (HOUR / 2, True), (DAY / 2, False):
        relay.kill()
        sim.run(absence)
        assert not listing(relay, federation.a)
        relay.restart()
        sim.run_until(lambda: listing(relay, federation.a), 12 * MINUTE, step=10)
        assert listing(relay, federation.a).stable is stable
