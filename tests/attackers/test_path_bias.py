"""A guard fails nine circuits in ten and blames the middle, so that only those through an accomplice open."""

from collections import Counter

import pytest

from lab.rigs.rendezvous import Downloader
from lab.weather import ROUGH_WITHOUT_JITTER
from lab.world import World
from lanternfish.directory.client import path_bias
from lanternfish.host import no_op_callback
from lanternfish.onion.handshake import HopVerdict
from lanternfish.relay.circuit_table import CircuitTable
from lanternfish.rendezvous.client import RendezvousCircuit

ATTEMPTS = 240


def attack(monkeypatch: pytest.MonkeyPatch, seed: int) -> tuple[float, set, list]:
    """The hostile guard's part of the later attempts, the guards that were used, and the warnings."""
    world = World(seed, ROUGH_WITHOUT_JITTER, relays=24)
    user = Downloader(world)
    world.sim.run_until(lambda: user.circuits.paths.refresh_guards(world.sim.now))
    hostile = user.circuits.paths.refresh_guards(world.sim.now)[0]
    circuit_table = next(
        relay for relay in world.relays if relay.address == hostile.address
    ).node.circuit_table
    extend = CircuitTable._extend

    def picky(self, transit, relay_id, user_address, now):
        if self is circuit_table and user_address and world.sim.random.random() < 0.9:
            transit.abandon_extension(HopVerdict.NEXT_UNREACHABLE, now)
        else:
            extend(self, transit, relay_id, user_address, now)

    monkeypatch.setattr(CircuitTable, "_extend", picky)
    first_hops, held = [], []
    for _ in range(ATTEMPTS):
        held.append(
            RendezvousCircuit(
                user.host,
                user.circuits,
                world.sim.now,
                seed_side=False,
                on_ready=no_op_callback,
                on_failed=no_op_callback,
            )
        )
        first_hops.append(held[-1].circuit.path[0])
        world.sim.run(0.2)
        if len(held) > 30:
            held.pop(0).close(world.sim.now)
    later = Counter(first_hops[ATTEMPTS // 2 :])
    return later[hostile] / later.total(), set(first_hops), user.machine.reported("warning")


@pytest.mark.parametrize("seed", [1, 2])
def test_it_gets_fewer_circuits_and_the_user_is_warned_but_not_herded(monkeypatch, seed):
    part, guards, warnings = attack(monkeypatch, seed)
    assert part < 0.25
    assert len(guards) == 3
    assert len(warnings) == 1


def test_without_the_count_it_gets_more(monkeypatch):
    monkeypatch.setattr(path_bias, "SUCCESS_EWMA_WEIGHT", 0)
    part, _, warnings = attack(monkeypatch, 1)
    assert part > 0.45 and not warnings
