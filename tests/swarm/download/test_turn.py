"""When a download waits for its guards' call, and that no answer can make it wait when it need not."""

import re
from unittest.mock import MagicMock, Mock

import pytest

from lab import MBIT, Weather
from lab.world import Original, World
from lanternfish.cli.output import describe_wait_reason
from lanternfish.directory import Side
from lanternfish.host import no_op_callback
from lanternfish.onion.handshake import MAX_LOAD_CLASS
from lanternfish.onion.turns import MAX_TURN_WAIT_S, TICKET_LIFETIME_S, TURN_S, Ticket
from lanternfish.relay.load import LoadMeter
from lanternfish.relay.turns import GuardLine
from lanternfish.swarm.download.turn import (
    OVERSTAY_S,
    PROBE_AFTER_S,
    PROBE_FULL_RELAYS_AFTER_S,
    STALLED_AFTER_S,
    TURN_CONNECTIONS,
    Turn,
)
from tests.swarm.hostile_seeders import Hostile

BOOK = Original.make("book", [1_500_000])
FILM = Original.make("film", [6_000_000])


class Slow(Hostile):
    gap_s = 0.15


class Guards:
    """Changes what the guards answer. Each says `usual_s`, unless `by_host` has its host. None is silence."""

    def __init__(self, monkeypatch: pytest.MonkeyPatch) -> None:
        self.usual_s, self.by_host, self.asked = 240, {}, []
        answer = GuardLine._answer

        def lie(line, link, serial, wait_s, now):
            self.asked.append((line, link, serial))
            if (wait_s := self.by_host.get(line._host, self.usual_s)) is not None:
                answer(line, link, serial, wait_s, now)

        monkeypatch.setattr(GuardLine, "_answer", lie)


@pytest.fixture
def guards(monkeypatch) -> Guards:
    return Guards(monkeypatch)


def network(wanted: Original | None = BOOK, **seeder) -> World:
    world = World(1, Weather(rtt=(0.08, 0.2), loss=0.02))
    if wanted:
        world.seeder(wanted, **seeder)
    world.settle()
    return world


def slow_network(hostile, wanted: Original = BOOK, keys: int = 1) -> World:
    world = network(None)
    hostile.add(world, wanted, Slow.having(), keys, public=False)
    world.settle()
    return world


def turns_awaited(reader) -> list[dict]:
    return [event for event in reader.machine.reported("waiting") if event["stage"] == "turn"]


def circuits_of(reader):
    return reader.machine.node.circuit_manager(Side.DOWNLOAD)


def hosts_of_guards(world, reader) -> list:
    addresses = [guard.address for guard in circuits_of(reader).paths.refresh_guards(world.sim.now)]
    return [relay.host for relay in world.relays if relay.address in addresses]


def tickets_held(world) -> int:
    return sum(relay.node.line._per_source.total() for relay in world.relays)


def test_a_reader_is_told_of_the_wait_builds_nothing_meanwhile_and_is_thrifty_in_its_turn(hostile, guards):
    world = slow_network(hostile)
    reader = world.downloader(BOOK)
    world.sim.run_until(lambda: turns_awaited(reader), 120, step=1)
    told = turns_awaited(reader)[0]
    assert "minutes" in told["cause"] and 100 < told["retry_s"] <= 240
    assert re.fullmatch(r"Waiting \(turn\): .* is due in about \d minutes\.", describe_wait_reason(told))
    assert reader.download.manifest and reader.download.status(world.sim.now)["waiting"]["stage"] == "turn"
    world.sim.run(10)
    for _ in range(100):
        world.sim.run(1)
        assert not circuits_of(reader).circuits_per_relay
    assert world.sim.now - reader.download.active_at < 2  # So no command gives it up as stalled.
    guards.usual_s, most = 0, 0
    for _ in range(60):
        world.sim.run(1)
        most = max(most, len(reader.download.fetch.pool.connections))
    assert most == TURN_CONNECTIONS and reader.verified


@pytest.mark.parametrize("keys", [1, 8])
def test_a_slow_seeder_makes_no_reader_wait_or_miss_a_seeder_that_comes_later(hostile, keys):
    world = slow_network(hostile, keys=keys)
    reader = world.downloader(BOOK)
    world.sim.run(12)
    world.seeder(BOOK)
    world.settle()
    world.sim.run_until(lambda: reader.saved_at, 120, step=1)
    assert not turns_awaited(reader)


@pytest.mark.parametrize("down", [50 * MBIT, 0.3 * MBIT])
@pytest.mark.parametrize("answers", [(240, 240, 0), (240, None, None), (None, None, None)], ids=str)
def test_booked_or_silent_guards_delay_nobody_unless_two_say_to_wait_and_none_calls(guards, answers, down):
    world = network()
    reader = world.downloader(BOOK, down=down)
    world.sim.run_until(lambda: hosts_of_guards(world, reader), 5, step=0.01)
    guards.by_host = dict(zip(hosts_of_guards(world, reader), answers, strict=True))
    world.sim.run_until(lambda: reader.saved_at, 10 + 2 * 1_500_000 / down, step=1)
    assert not turns_awaited(reader)


@pytest.mark.parametrize("options", [{"circuits": 2}, {"wanted": Original.make("page", [500_000])}])
def test_fixed_circuits_and_small_downloads_never_wait(hostile, guards, options):
    wanted = options.get("wanted", BOOK)
    world = slow_network(hostile, wanted)
    reader = world.downloader(wanted, circuits=options.get("circuits"))
    world.sim.run(30)
    assert not turns_awaited(reader) and (
        reader.saved_at or reader.download.fetch.table.received_chunks > 100
    )


def test_the_wait_is_reported_again_after_a_late_piece(guards):
    world = network()
    reader = world.downloader(BOOK)
    world.sim.run_until(lambda: turns_awaited(reader), 30)
    reader.download._progress(0)
    world.sim.run(0.1)
    assert turns_awaited(reader)[-1]["at"] >= reader.machine.reported("progress")[-1]["at"]
    assert len(turns_awaited(reader)) == 2


def test_a_player_never_waits(guards):
    world = network()
    reader = world.downloader(BOOK)
    world.sim.run_until(lambda: turns_awaited(reader), 30, step=1)
    reader.download.prioritise_pieces([3], world.sim.now)
    world.sim.run_until(lambda: 3 in reader.download.held, 10)


def test_the_allowance_runs_out_and_refills(guards):
    world = network(None)
    reader = world.downloader(BOOK)
    ticket, now = reader.machine.node._ticket, world.sim.now
    assert not ticket.take_from_allowance(3, now) and ticket.take_from_allowance(2, now)
    assert not ticket.take_from_allowance(1, now + 30) and ticket.take_from_allowance(1, now + 61)


def test_a_user_who_is_never_called_takes_turns_of_its_own():
    links, circuits = [Mock(closed=False, rtt=0.2) for _ in range(3)], MagicMock(first_links={})
    circuits.paths.refresh_guards.return_value = [Mock(address=link) for link in links]
    circuits.links.connect = lambda link, *_: link
    ticket, running = Ticket(Mock(), circuits, Mock()), 0
    for now in range(int(3 * (MAX_TURN_WAIT_S + TURN_S))):
        ticket.hold(no_op_callback, now)
        for link in links:
            ticket._on_answer(link, bytes([ticket._serial, 0, 30]), now)
        running += not ticket.is_in_line
    assert running == pytest.approx(3 * TURN_S, rel=0.03)


def test_a_download_whose_guards_all_lie_is_saved_in_a_turn_of_its_own(guards, monkeypatch):
    monkeypatch.setattr("lanternfish.onion.turns.MAX_TURN_WAIT_S", 30)
    world = network()
    reader = world.downloader(BOOK)
    world.sim.run_until(lambda: reader.saved_at, 30 + 20, step=1)
    assert turns_awaited(reader)


def test_a_download_starts_uncalled_when_its_guards_fall_silent(guards):
    world = network()
    reader = world.downloader(BOOK)
    world.sim.run_until(lambda: turns_awaited(reader), 30, step=1)
    guards.usual_s = None
    world.sim.run_until(lambda: reader.saved_at, TICKET_LIFETIME_S + 15, step=1)


def test_a_download_that_loses_a_guard_keeps_its_place_at_the_others(guards):
    world = network()
    reader = world.downloader(BOOK)
    world.sim.run_until(lambda: turns_awaited(reader), 30, step=1)
    lost = hosts_of_guards(world, reader)[0]
    next(relay for relay in world.relays if relay.host is lost).kill()
    world.sim.run(2 * TICKET_LIFETIME_S)
    assert not reader.verified and len({serial for *_, serial in guards.asked}) == 1
    guards.usual_s = 0
    world.sim.run_until(lambda: reader.saved_at, 60, step=1)


def test_a_call_cannot_be_taken_back_and_changes_no_path(hostile, guards):
    world = slow_network(hostile)
    reader = world.downloader(BOOK)
    world.sim.run_until(lambda: turns_awaited(reader), 30, step=1)
    guards.by_host[hosts_of_guards(world, reader)[0]] = 0
    pool = reader.download.fetch.pool
    world.sim.run_until(lambda: len(pool.connections) == TURN_CONNECTIONS, 40, step=1)
    guards.by_host.clear()
    world.sim.run(45)
    assert len({each.circuit.path[0].id for each in pool.connections if each.takes_requests}) > 1


def test_a_fast_download_goes_on_when_its_turn_ends(guards, monkeypatch):
    monkeypatch.setattr("lanternfish.onion.turns.TURN_S", 10)
    wanted = Original.make("long film", [25_000_000])
    guards.usual_s, world = 0, network(wanted, up=100 * MBIT)
    reader = world.downloader(wanted)
    world.sim.run(5)
    guards.usual_s = 240
    world.sim.run_until(lambda: reader.saved_at, 60, step=1)
    assert not turns_awaited(reader) and len({serial for *_, serial in guards.asked}) == 2


@pytest.mark.parametrize("time_left_s", [OVERSTAY_S - 1, OVERSTAY_S + 1])
@pytest.mark.parametrize("has_had_turn", [False, True])
def test_only_a_download_that_has_almost_finished_outstays_its_turn(has_had_turn, time_left_s):
    ticket = Mock(**{"awaits_answers.return_value": False, "take_from_allowance.return_value": False})
    table = Mock(parcels_left=5, throttle=Mock(rate=None), picker=Mock(preferred=0))
    pool = Mock(connections=[], **{"is_limited_at_an_end.return_value": False})
    pool.multipath = Mock(ration=None, time_left_s=time_left_s, tuning=Mock(max_size=24))
    turn = Turn(ticket, table, no_op_callback, 0)
    for ticket.is_in_line in not has_had_turn, True:
        ration = turn.ration(pool, True, 1)
    assert ration == TURN_CONNECTIONS * (has_had_turn and time_left_s < OVERSTAY_S)


def test_a_download_that_its_seeder_limits_gives_its_place_up():
    world = network(FILM, up=0.5 * MBIT)
    reader = world.downloader(FILM)
    world.sim.run(3)
    assert tickets_held(world)
    world.sim.run(TICKET_LIFETIME_S + 20)
    assert not (tickets_held(world) or reader.saved_at or turns_awaited(reader))


def test_a_download_that_nobody_seeds_gives_its_place_up_and_says_why_it_waits(guards):
    world = network(None)
    reader = world.downloader(BOOK)
    world.sim.run(STALLED_AFTER_S + TICKET_LIFETIME_S + 1)
    assert not tickets_held(world) and reader.machine.reported("waiting")[-1]["stage"] == "lookup"


@pytest.mark.parametrize(("size", "shares"), [(1, 2), (50_000, 3), (200_000, 12)])
def test_a_small_download_asks_for_its_piece_in_its_first_handshakes(guards, size, shares):
    page = Original.make("page", [size])
    world = network(page)
    reader = world.downloader(page)
    pool = reader.download.fetch.pool
    world.sim.run_until(lambda: pool.connections, 10, step=0.001)
    assert pool.connections[0].share.parts == pool.multipath.size == shares
    world.sim.run_until(lambda: reader.saved_at, 10)
    assert reader.machine.node._ticket.take_from_allowance(1, world.sim.now)  # It has paid only once.


def test_a_seeder_that_calls_a_large_collection_small_jumps_no_line(guards, monkeypatch):
    monkeypatch.setattr("lanternfish.swarm.messages.ALLOWANCE_PARCELS", 100)
    world = network(FILM)
    reader = world.downloader(FILM)
    world.sim.run(60)
    assert (
        turns_awaited(reader) and reader.verified < 1_000_000 and not circuits_of(reader).circuits_per_relay
    )


@pytest.mark.parametrize("said_to_be_full", [False, True])
def test_guards_that_all_lie_hold_a_download_only_until_it_probes(guards, monkeypatch, said_to_be_full):
    monkeypatch.setattr(LoadMeter, "load_class", lambda *_: MAX_LOAD_CLASS * said_to_be_full)
    world = network(FILM)
    reader = world.downloader(FILM)
    world.sim.run(PROBE_FULL_RELAYS_AFTER_S if said_to_be_full else PROBE_AFTER_S)
    assert turns_awaited(reader) and reader.verified < 1_000_000
    world.sim.run_until(lambda: reader.saved_at, 45, step=1)


def test_a_slow_probe_has_one_connection_and_keeps_its_place_in_line(hostile, guards):
    world = slow_network(hostile)
    reader, most = world.downloader(BOOK), 0
    world.sim.run(PROBE_AFTER_S)
    for _ in range(60):
        world.sim.run(1)
        most = max(most, len(reader.download.fetch.pool.connections))
        assert reader.download.status(world.sim.now)["waiting"]["stage"] == "turn"
    assert most == 1 and not circuits_of(reader).circuits_per_relay
    assert len({serial for *_, serial in guards.asked}) == 1
