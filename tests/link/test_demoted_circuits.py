"""Whoever has a link can send a burst down a seeder's introduction circuits. A relay forgets it."""

import pytest

from lab.rigs.link import delays
from lanternfish.rendezvous.service.intro_circuits import INTRO_CIRCUIT_PING_INTERVAL_S
from tests.link.test_quiet import BOUND_S, burst, crowded_relay
from tests.open_bugs import open_bug


@pytest.mark.parametrize(
    ("per_second", "burst_cells"),
    [(1 / INTRO_CIRCUIT_PING_INTERVAL_S, 20), (0.5, 0), (0.5, 20)],
    ids=["idle, after a burst", "popular", "popular, after a burst"],
)
def test_an_introduction_circuit_is_not_delayed_by_a_crowd(per_second, burst_cells):
    rig, relay, other = crowded_relay(bulk_flows=0)
    circuit = rig.steady(relay, other, per_second)
    rig.run(12)
    burst(rig, [circuit], burst_cells)
    rig.run(80)
    for _ in range(300):
        rig.bulk(relay, other)
    downloads = [rig.steady(relay, other, 1) for _ in range(1200)]
    rig.run(8)
    burst(rig, downloads, 14)
    rig.run(20)
    since = rig.now
    rig.run(30)
    assert max(delays(circuit, other, since), default=30) < BOUND_S


@open_bug("a_burst_demotes_introduction_circuits")
def test_an_introduction_circuit_is_not_delayed_soon_after_a_burst():
    rig, relay, other = crowded_relay(bulk_flows=0)
    circuit = rig.steady(relay, other, 0.5)
    rig.run(12)
    for _ in range(300):
        rig.bulk(relay, other)
    downloads = [rig.steady(relay, other, 1) for _ in range(1200)]
    rig.run(8)
    burst(rig, [*downloads, circuit], 20)
    rig.run(20)
    since = rig.now
    rig.run(20)
    assert max(delays(circuit, other, since), default=20) < BOUND_S
