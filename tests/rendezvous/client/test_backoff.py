"""A downloader sends fewer requests, and waits longer for replies, when relays are congested."""

import math
from random import Random
from unittest.mock import MagicMock, Mock

import pytest

from lab import Weather
from lab.rigs.directory import fake_relay
from lab.rigs.onion import RecordingPathSelector
from lab.world import Original, World
from lanternfish.directory import Side
from lanternfish.onion import CircuitManager
from lanternfish.onion.retry_budget import RetryBudget
from lanternfish.rendezvous.client import CircuitPool
from lanternfish.rendezvous.client.introducer import Introducer

CLEAN = Weather(rtt=0.1)
FILM = Original.make("film", [5_000_000])


def seeded(**line: float) -> World:
    world = World(1, CLEAN)
    world.seeder(FILM, **line)
    world.settle()
    return world


def strain(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(RetryBudget, "is_backing_off", lambda *_: True)


@pytest.mark.parametrize("why", ["slow connections", "refusals"])
def test_lookups_close_their_circuits_once_they_have_found_a_seeder(why, monkeypatch):
    world = seeded()
    if why == "refusals":
        strain(monkeypatch)
    pool = world.downloader(FILM, down=1e6 if why == "refusals" else 25_000, buffer=0.5).download.fetch.pool
    world.sim.run_until(lambda: pool.connections, 60)
    world.sim.run_until(
        lambda: not any(reader.relay_id for reader in pool.dialler.lookup._readers),
        2 if why == "refusals" else 90,
    )


def test_while_relays_refuse_surplus_invitations_are_withdrawn_and_the_seeder_is_not_forgotten(monkeypatch):
    world = seeded()
    monkeypatch.setattr(Introducer, "send", lambda *_: None)
    pool = world.downloader(FILM).download.fetch.pool
    world.sim.run_until(lambda: len(pool.dialler.calls) > 2)
    (seeder,) = {call.peer for call in pool.dialler.calls.values()}
    strain(monkeypatch)
    for _ in range(9):  # The last invitation then times out, which does count as a failure.
        world.sim.run(1)
        assert (len(pool.dialler.calls), seeder.invitations, seeder.failures) == (1, 1, 0)
    monkeypatch.setattr(pool.dialler.lookup, "forget_signer", forget := Mock())
    world.sim.run(150)
    forget.assert_not_called()
    monkeypatch.undo()
    world.sim.run_until(lambda: pool.connections, 15)


def test_creates_are_repeated_less_while_relays_refuse(monkeypatch):
    """Counts the CREATE cells sent in two seconds to a guard that is alive but never answers them."""

    def creates() -> int:
        """In two seconds, to a guard that is alive and says nothing of this circuit."""
        links = MagicMock()
        link = links.connect.return_value
        link.heard_at, link.create_flow_queue.return_value.queued_cell_count = math.inf, 0
        link.create_flow_queue.return_value.retry_delay_s = 0
        host, due = Mock(random=Random(1)), [0.0]
        CircuitManager(host, links, RecordingPathSelector()).build(
            path, b"", 0, on_open=Mock(), on_cell=Mock(), on_close=Mock()
        )
        expire, due[0] = host.timer.call_args.args
        host.timer.return_value.set.side_effect = due.append
        while due[-1] < 2:
            expire(due[-1])
        return link.create_flow_queue.return_value.push.call_count

    path = [fake_relay(number, Side.DOWNLOAD) for number in range(3)]
    usual = creates()
    strain(monkeypatch)
    assert creates() <= usual / 2


def test_the_spare_that_shares_fewest_relays_with_open_circuits_is_taken():
    relays = [Mock(id=id) for id in range(6)]
    alike, apart = (Mock(circuit=Mock(path=path)) for path in (relays[1:4], relays[3:]))
    pool = CircuitPool(Mock(), Mock())
    pool._spares, pool._ready_since = {alike: False, apart: False}, {alike: 0, apart: 0}
    assert pool.take_best_spare(Mock(), [Mock(path=relays[:3])], 0) is apart
