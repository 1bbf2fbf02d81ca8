"""The fifth promise: no single relay sees both ends. `one_relay.py` runs the same check at length."""

import socket

import pytest

from lab.rigs.one_relay import audit, without_sides
from lab.rigs.recording import Auditor
from lab.rigs.rendezvous import Actor
from lab.weather import ROUGH_WITHOUT_JITTER
from lab.world import World
from lanternfish.directory import Side


@pytest.mark.parametrize(("seed", "transfers"), [(101, 30), pytest.param(102, 250, marks=pytest.mark.slow)])
def test_no_relay_is_next_to_both_ends_or_reads_an_address(seed, transfers):
    found = audit(seed, transfers)
    assert found["channels"] >= transfers and 0 < found["to public seeders"] < found["channels"]
    assert found["next to both ends of anything"] == 0
    assert found["short downloader paths"] == 0
    assert found["addresses read"] == 0


def test_the_check_fails_without_the_sides_rule():
    with without_sides():
        found = audit(101, 30)
    assert found["next to both ends of anything"] >= found["next to both ends of a channel"] > 0


@pytest.mark.parametrize("spell", [str.encode, socket.inet_aton])
def test_the_check_fails_if_a_user_sends_its_address_along(spell):
    auditor = Auditor()
    with auditor.reading_everything():
        world = World(1, ROUGH_WITHOUT_JITTER, relays=8)
        user = Actor(world)
        auditor.follow(user.machine)
        circuits = user.node.circuits(Side.DOWNLOAD)
        world.sim.run(3)
        assert not auditor.addresses_were_read()
        for _ in range(10):
            request, ignore = b"\xff" + spell(user.machine.address[0]), lambda *_: None
            path = circuits.paths.choose(world.sim.now)
            circuits.build(path, request, world.sim.now, on_open=ignore, on_cell=ignore, on_close=ignore)
        world.sim.run(3)
    assert auditor.addresses_were_read()
