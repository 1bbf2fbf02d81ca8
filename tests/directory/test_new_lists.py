"""With the real periods, every busy node has a new list within seconds, and acts on it."""

from collections import Counter

import pytest

from lab import MBIT
from lab.internet import Fifo
from lab.rigs.changeover import RealWorld
from lab.rigs.directory import directory_client, key_of
from lab.world import Original
from lanternfish.directory import RelayList, Side, relay_id
from lanternfish.directory.messages import ConsensusPart, MessageType
from lanternfish.host import no_op_callback
from lanternfish.rendezvous.service.lane_tester import build_test_circuit

TALK = Original.make("talk", [100_000])

pytestmark = pytest.mark.slow


def has_newest(world, machine) -> bool:
    return directory_client(machine).consensus.serial == world.signed.serial


def run_to_next_list(world) -> None:
    serial = world.signed.serial
    world.sim.run_until(lambda: world.signed.serial > serial, 700, step=0.25)


def count_asks(world, asker) -> Counter:
    """Counts a user's requests for the list from now on, by the machine that gets them."""
    asks = Counter()
    for machine in world.relays + world.authorities:
        handlers = machine.node.links.message_handlers

        def note(link, body, now, machine=machine, answer=handlers[MessageType.ASK]):
            asks[machine] += link.address[0] == asker.machine.address[0]
            answer(link, body, now)

        handlers[MessageType.ASK] = note
    return asks


def guards_of(world, user, side=Side.SEED):
    guards = user.machine.node.circuit_manager(side).paths.refresh_guards(world.sim.now)
    return [relay for guard in guards for relay in world.relays if relay.address == guard.address]


@pytest.mark.parametrize("public", [False, True])
def test_relays_and_busy_users_have_each_list_within_seconds_and_ask_only_their_guards(public):
    world = RealWorld(1, 10)
    seeder = world.seeder(TALK, public=public)
    world.settle()
    run_to_next_list(world)
    asks = count_asks(world, seeder)
    run_to_next_list(world)
    world.sim.run_until(lambda: all(has_newest(world, relay) for relay in world.relays), 8)
    world.sim.run_until(lambda: has_newest(world, seeder.machine), 17)
    assert set(+asks) == set(guards_of(world, seeder)) and asks.total() < 48


@pytest.mark.parametrize("claim", ["nothing newer", "a newer list"])
def test_a_lying_guard_neither_keeps_a_list_from_a_user_nor_sends_it_to_anybody_else(claim):
    def lie(link, body, now):
        echo, is_newer = body[8:16], claim == "a newer list"
        link.send_message(MessageType.PART, ConsensusPart(echo, 2**40, b"n" * 8, is_newer).encode(), now)

    world = RealWorld(1, 10)
    seeder = world.seeder(TALK)
    world.settle()
    guards = guards_of(world, seeder)
    guards[0].node.links.message_handlers[MessageType.ASK] = lie
    asks = count_asks(world, seeder)
    for _ in range(2):
        run_to_next_list(world)
        world.sim.run_until(lambda: has_newest(world, seeder.machine), 40)
    assert guards_of(world, seeder) == guards and set(+asks) <= set(guards) and asks.total() < 160


def test_a_user_that_does_nothing_asks_no_more_often():
    world = RealWorld(1, 10)
    idle = world.seeder()
    world.sim.run(60)
    asks = count_asks(world, idle)
    world.sim.run(1200)
    assert asks.total() <= 1


def test_a_user_whose_list_has_no_relays_fetches_the_next_and_spares_the_directories():
    world = RealWorld(1, 0)
    seeder, reader = world.seeder(TALK), world.downloader(TALK)
    world.add_relays(10)
    world.sim.run(10)
    asks = count_asks(world, seeder)
    world.wait_for_list()
    world.sim.run_until(lambda: reader.saved_at, 60)
    assert sum(asks[directory] for directory in world.authorities) <= 6


def test_a_refused_relay_keeps_its_list_fresh_for_those_who_still_ask_it():
    world = RealWorld(1, 4)
    for directory in world.authorities:
        directory.node.authority.bans.set_own([relay_id(key_of(world.relays[0]))], world.sim.now)
    for _ in range(4):
        run_to_next_list(world)
        world.sim.run_until(lambda: has_newest(world, world.relays[0]), 310, step=1)


@pytest.mark.parametrize("hop", [0, 1, 2])
@pytest.mark.parametrize("whose", ["reader", "seeder"])
def test_a_ban_ends_the_circuits_that_running_users_have_through_the_relay(whose, hop):
    def circuits():
        return [*user.machine.node.circuit_manager(side)._open]

    def carrying():
        if whose == "seeder":
            return circuits()
        return [connection.circuit for connection in reader.download.fetch.pool.connections]

    world, film = RealWorld(1, 12), Original.make("film", [3_000_000])
    world.run_until_before_list(100)
    seeder = world.seeder(film, up=0.3 * MBIT)
    reader = world.downloader(film)
    user, side = (reader, Side.DOWNLOAD) if whose == "reader" else (seeder, Side.SEED)
    world.sim.run(30)
    banned = next(one for one in circuits() if one in carrying()).path[hop]
    for directory in world.authorities:
        directory.node.authority.bans.set_own([banned.id], world.sim.now)
    run_to_next_list(world)
    assert not reader.saved_at and any(banned in one.path for one in circuits())
    world.sim.run(25)
    assert all(relay.id != banned.id for one in circuits() for relay in one.path)
    assert banned.address not in user.machine.node.links.open_outgoing_addresses()
    world.sim.run_until(lambda: reader.saved_at, 300, step=1)


def test_a_guard_without_the_next_hops_gets_fewer_circuits_but_is_accused_only_after_a_changeover():
    def build_through_guard(seconds):
        for _ in range(seconds):
            path = circuits.paths.path_from_guard(guard, world.sim.now)
            build_test_circuit(circuits, path, world.sim.now, no_op_callback)
            world.sim.run(1)

    world = RealWorld(1, 10)
    user = world.seeder().machine
    world.sim.run(3)
    circuits = user.node.circuit_manager(Side.DOWNLOAD)
    guard = circuits.paths.refresh_guards(world.sim.now)[0]
    behind = directory_client(next(relay for relay in world.relays if relay.address == guard.address))
    behind.current = RelayList(1, ())
    build_through_guard(55)
    assert (
        not user.reported("warning")
        and circuits.paths._path_bias.weight_factor(guard.id, world.sim.now) < 0.01
    )
    build_through_guard(45)
    assert "steer" in str(user.reported("warning"))


def test_a_relay_may_be_stopped_properly_and_started_again_any_number_of_times():
    world = RealWorld(1, 4)
    relay = world.relays[0]
    for _ in range(12):
        relay.node.begin_graceful_shutdown(world.sim.now)
        world.sim.run(3)
        relay.restart()
        world.sim.run(15)
    run_to_next_list(world)
    assert world.is_list_true()


def test_a_list_that_has_lost_most_relays_stops_no_download_that_still_works():
    world, film = RealWorld(1, 8), Original.make("film", [8_000_000])
    world.run_until_before_list(300)
    world.seeder(film, up=0.2 * MBIT)
    reader = world.downloader(film)
    lost, faulty = {relay.address for relay in world.relays[1:]}, world.authorities[:2]
    world.sim.taps.append(lambda sender, to, *_: sender not in faulty or to not in lost)
    run_to_next_list(world)
    world.sim.run_until(lambda: has_newest(world, reader.machine), 30)
    assert len(world.signed.relays) == 1 and not reader.saved_at
    for _ in range(3):
        before = reader.verified
        world.sim.run(30)
        assert reader.verified > before


def test_directories_whose_uplinks_are_starved_blame_no_relay():
    world = RealWorld(1, 14)
    world.run_until_before_list(599)
    lines = {directory: directory.up for directory in world.authorities[1:]}
    for directory in lines:
        directory.up = Fifo(0.008 * MBIT, 2)
    world.run_until_before_list(75)
    for directory, line in lines.items():
        directory.up = line
    run_to_next_list(world)
    assert world.is_list_true()


def with_lanes_through_download_relays():
    """Returns a world whose fast relays, from which middles are drawn, are no seeder's guards."""
    world = RealWorld(1, 0)
    guards = [world.relay(side=Side.SEED, up=MBIT) for _ in range(6)]
    middles = [world.relay(side=Side.DOWNLOAD, up=8 * MBIT) for _ in range(12)]
    for _ in range(4):
        world.relay(side=Side.DOWNLOAD, up=MBIT)
    world.wait_for_list()
    return world, guards, middles


def test_a_seeder_whose_middles_have_all_gone_fetches_the_list_that_replaces_them():
    world, _, middles = with_lanes_through_download_relays()
    world.run_until_before_list(400)
    world.seeder(TALK)
    world.settle()
    for relay in middles:
        relay.kill()
    world.wait_for_list()
    reader = world.downloader(TALK)
    world.sim.run_until(lambda: reader.saved_at, 60)


def test_a_seeder_asks_no_directory_while_a_guard_with_a_dead_middle_answers():
    world, guards, middles = with_lanes_through_download_relays()
    seeders = [world.seeder(TALK) for _ in range(8)]
    world.settle()
    world.sim.run(10)
    guards.remove(survivor := guards_of(world, seeders[0])[0])
    users = {seeder.machine for seeder in seeders if survivor in guards_of(world, seeder)}
    for relay in guards + middles:
        relay.kill()
    contacted = set()
    world.sim.taps.append(lambda sender, to, *_: sender not in users or not contacted.add(to))
    world.sim.run(200)
    assert users and contacted.isdisjoint(directory.address for directory in world.authorities)
