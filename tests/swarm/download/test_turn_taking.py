"""When a download waits in a seeder's line, and that no answer can make it wait when it need not."""

import pytest

from lab import MBIT, Weather
from lab.world import Original, World
from lanternfish.swarm.download.turn_taking import TurnTaking
from lanternfish.swarm.messages import MAX_TURN_WAIT_S, TURN_S
from lanternfish.swarm.upload.connection import UploadConnection
from tests.swarm.hostile_seeders import Hostile

BOOK = Original.make("book", [1_500_000])


class Booked(UploadConnection):
    """A seeder whose line never moves."""

    def send_wait(self, seconds, now):
        super().send_wait(240, now)


class SlowAndBooked(Booked, Hostile):
    gap_s = 0.15


def started(hostile, kind: type, keys: int = 1, wanted: Original = BOOK, **options):
    world = World(1, Weather(rtt=(0.08, 0.2), loss=0.02))
    hostile.add(world, wanted, kind, keys, public=False)
    world.settle()
    return world, world.downloader(wanted, **options)


def turns_awaited(reader) -> list[dict]:
    return [event for event in reader.machine.reported("waiting") if event["stage"] == "turn"]


@pytest.mark.parametrize("keys", [1, 8])
def test_a_reader_is_told_of_the_wait_and_still_finds_a_seeder_that_comes_later(hostile, keys):
    world, reader = started(hostile, SlowAndBooked.having(), keys)
    world.sim.run_until(lambda: turns_awaited(reader), 120, step=1)
    told = turns_awaited(reader)[0]
    assert "minutes" in told["cause"] and 100 < told["retry_s"] <= 240
    world.seeder(BOOK)
    world.settle()
    world.sim.run_until(lambda: reader.saved_at, 120, step=1)


@pytest.mark.parametrize("down", [50 * MBIT, 0.3 * MBIT])
def test_a_booked_seeder_delays_nobody_while_relays_have_room(hostile, down):
    world, reader = started(hostile, Booked, down=down)
    world.sim.run_until(lambda: reader.saved_at, 10 + 2 * 1_500_000 / down, step=1)
    assert not turns_awaited(reader)


@pytest.mark.parametrize("options", [{"circuits": 2}, {"wanted": Original.make("page", [500_000])}])
def test_fixed_circuits_and_small_downloads_never_wait(hostile, options):
    world, reader = started(hostile, SlowAndBooked.having(), **options)
    world.sim.run(30)
    assert not turns_awaited(reader)


def test_an_answer_counts_only_while_a_turn_is_asked_for(connect):
    turns, peer = TurnTaking(0), (connection := connect(5)).peer
    connection.outstanding = 10
    turns.on_answer(peer, 60, 0)
    assert connection.takes_requests
    turns.review([connection], True, 0)
    turns.on_answer(peer, 60, 1)
    assert not connection.takes_requests
    for overtaken in 0, 60:
        turns.on_answer(peer, overtaken, 2)
    assert connection.takes_requests


@pytest.mark.parametrize(("rate", "waits"), [(10, True), (25, False)])
def test_a_large_download_on_relays_that_are_merely_full_joins_no_line(connect, rate, waits):
    turns, peer = TurnTaking(0), (connection := connect(rate)).peer
    connection.outstanding = 10
    turns.review([connection], True, 0)
    turns.on_answer(peer, 60, 1)
    assert connection.takes_requests != waits


def test_a_download_that_is_never_called_takes_turns_of_its_own(connect):
    turns, peer = TurnTaking(0), (connection := connect(5)).peer
    connection.outstanding, running = 10, 0
    for now in range(int(3 * (MAX_TURN_WAIT_S + TURN_S))):
        turns.review([connection], True, now)
        turns.on_answer(peer, 30, now)
        running += connection.takes_requests
    assert running == pytest.approx(3 * TURN_S, rel=0.03)


def test_a_waiting_download_returns_at_once_to_a_peer_that_has_not_said_to_wait(rig, connect):
    rig.add(connect(5), has_work=False).peer.on_queued(240)
    rig.announce_seeder("booked", served_before=100, turn_due_at=300)
    lost = rig.announce_seeder("lost", served_before=100)
    rig.pool.multipath.takes_turns = True
    rig.have_spares()
    rig.review(2)
    assert {call.peer for call in rig.pool.dialler.calls.values()} == {lost}
