"""Honest relays keep their weights, whatever else is wrong with a trial."""

import pytest

from lab import MBIT
from lab.rigs.directory import Federation, advance_wall_clocks, key_of, listing, saturate
from lanternfish.directory.periods import DAY, HOUR, MINUTE, PRODUCTION_TIMINGS
from lanternfish.relay.forwarding import ForwardingHop
from lanternfish.scanner import scanner


def founded(*mbits: float) -> Federation:
    federation = Federation(relays=0, testing=False)
    for mbit in mbits:
        federation.relay(mbit * MBIT)
    federation.settled(30 * MINUTE).sim.run(2 * MINUTE)
    return federation


def scan(federation: Federation, relay) -> int:
    """The limit that the first authority gives it."""
    standing = federation.a.node.authority.reachability.history[key_of(relay)]
    federation.a.node.scanner._scans[key_of(relay)].due = 0
    federation.sim.run_until(lambda: standing.sustained, HOUR, step=5)
    return standing.sustained


def test_a_busy_relay_among_busy_relays_keeps_its_weight():
    federation = founded(1, 1, 1, 1, 1, 1, 0.1)
    sink = federation.relays.pop()
    for relay in federation.relays:
        saturate(federation, relay, sink, flow_queues=5)
    assert scan(federation, federation.relays[0]) >= MBIT


def test_a_fast_relay_is_not_blamed_for_slow_helpers():
    federation = founded(30, 1, 1, 1, 1, 1)
    assert scan(federation, federation.relays[0]) >= 30 * MBIT


def test_the_relay_on_trial_gets_the_circuit_from_a_relay_and_extends_it_to_another(monkeypatch):
    federation, neighbours, honest = founded(1, 1, 1, 1, 1, 1), set(), ForwardingHop._forward
    relay, *others = federation.relays

    def forward(hop, inner, now):
        if hop._table is relay.node.circuit_table:
            neighbours.update({hop._link.address, hop._next_link.address})
        honest(hop, inner, now)

    monkeypatch.setattr(ForwardingHop, "_forward", forward)
    scan(federation, relay)
    assert len(neighbours) == 2 and neighbours <= {other.address for other in others}


def test_a_fast_newcomer_grows_into_its_weight():
    federation = founded(30, 30, 30, 30, 30, 30)
    advance_wall_clocks(federation.sim, 30 * DAY)
    federation.periods(2)
    newcomer = federation.relay(30 * MBIT)
    federation.settled(30 * MINUTE).sim.run(2 * MINUTE)
    assert listing(newcomer, federation.a).capacity == PRODUCTION_TIMINGS.unscanned
    assert scan(federation, newcomer) > 1.4 * PRODUCTION_TIMINGS.unscanned


def test_a_trial_through_helpers_that_refuse_is_held_against_nobody(monkeypatch):
    federation = founded(1, 1, 1, 1, 1, 1)
    relay, *others = federation.relays
    monkeypatch.setattr(scanner, "MAX_TRIAL_ATTEMPTS", 1)
    for other in others:
        other.node.circuit_table.drain(federation.sim.now)
    federation.a.node.scanner._scans[key_of(relay)].due = 0
    federation.sim.run(10 * MINUTE)
    assert not federation.a.node.authority.reachability.history[key_of(relay)].sustained


@pytest.mark.parametrize("carries", [True, False])
def test_a_relay_behind_nat_is_tried_through_an_anchor(carries, monkeypatch):
    monkeypatch.setattr(scanner, "MAX_TRIAL_ATTEMPTS", 1)
    federation = founded(1, 1, 1, 1, 1, 1)
    hidden = federation.relay(MBIT, nat="symmetric")
    federation.settled(30 * MINUTE).sim.run(2 * MINUTE)
    if not carries:
        hidden.node.circuit_table.drain(federation.sim.now)
    assert (scan(federation, hidden) >= MBIT) == carries
