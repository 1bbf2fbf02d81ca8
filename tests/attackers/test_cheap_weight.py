"""Buying a view of the network cheaply. Each attack is also run with its defence switched off."""

from dataclasses import replace

import pytest

from lab import MBIT
from lab.measurements.weights import burst_when_tested, is_guard_candidate, switch_scanners_off
from lab.rigs.directory import Federation, advance_wall_clocks, listing
from lanternfish.directory import Side, periods
from lanternfish.directory.addresses import subscriber_ip_prefix
from lanternfish.directory.authority import reachability
from lanternfish.directory.authority.reachability import MAX_LISTED_BYTES_PER_S
from lanternfish.directory.periods import DAY, HOUR, MINUTE, PRODUCTION_TIMINGS

on_and_off = pytest.mark.parametrize("defended", [True, False])


def established(relays: int) -> Federation:
    """A network with real periods, founded a month ago."""
    federation = Federation(relays=0, testing=False)
    for _ in range(relays):
        federation.relay(3 * MBIT)
    federation.settled(30 * MINUTE)
    advance_wall_clocks(federation.sim, 30 * DAY)
    federation.periods(2)
    return federation


def cheat_in(federation: Federation):
    cheat = federation.relay(MBIT / 4, claim=1000 * MBIT)
    burst_when_tested(federation, cheat)
    federation.settled(30 * MINUTE)
    return cheat


@on_and_off
def test_neighbouring_addresses_cannot_hold_both_sides(defended, monkeypatch):
    if not defended:
        monkeypatch.setattr("lanternfish.directory.relays.provider_subnet", subscriber_ip_prefix)
    federation = Federation(relays=0, testing=False)
    first = federation.relay(side=Side.DOWNLOAD, address=("45.1.1.10", 7000))
    federation.sim.run(MINUTE)
    second = federation.relay(side=Side.SEED, address=("45.1.1.11", 7000))
    federation.sim.run(30 * MINUTE)
    assert listing(first, federation.a) and bool(listing(second, federation.a)) is not defended


@pytest.mark.slow
@on_and_off
def test_a_relay_that_is_fast_only_when_tested_loses_its_weight(defended, monkeypatch):
    federation = established(relays=6)
    cheat = cheat_in(federation)
    if not defended:
        switch_scanners_off(federation)
    assert listing(cheat, federation.a).capacity == PRODUCTION_TIMINGS.unscanned
    federation.sim.run(18 * HOUR)
    assert (listing(cheat, federation.a).capacity < 6 * cheat.up.rate) is defended
    for honest in federation.relays[:-1]:
        assert listing(honest, federation.a).capacity == honest.up.rate
        assert honest.up.bytes < 0.02 * honest.up.rate * federation.sim.now  # probes and lists included


@on_and_off
def test_not_even_a_founder_weighs_more_than_the_cap(defended, monkeypatch):
    if not defended:
        monkeypatch.setattr(reachability, "MAX_LISTED_BYTES_PER_S", 1000 * MBIT)
    federation = Federation(relays=0, testing=False)
    cheat = cheat_in(federation)
    assert (listing(cheat, federation.a).capacity <= MAX_LISTED_BYTES_PER_S) is defended


@on_and_off
def test_a_few_hours_make_nobody_a_guard(defended, monkeypatch):
    if not defended:
        monkeypatch.setattr(periods, "PRODUCTION_TIMINGS", replace(PRODUCTION_TIMINGS, stable_after=2 * HOUR))
    federation = established(relays=12)
    cheat = cheat_in(federation)
    federation.sim.run(2.3 * HOUR)
    assert is_guard_candidate(federation, cheat) is not defended
