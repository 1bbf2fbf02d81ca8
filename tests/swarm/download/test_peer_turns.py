"""Slow or hostile peers cannot keep a download away from an honest one."""

from unittest.mock import Mock

import pytest

from lab import MBIT, Weather
from lab.world import Original, User, World
from lanternfish.node.user import UserNode
from lanternfish.relay.admission import AdmissionControl, CircuitRefusal
from lanternfish.rendezvous.service.announcer import Announcer
from lanternfish.swarm.download import peer_queue
from lanternfish.swarm.download.connection import PeerState
from lanternfish.swarm.download.peer_queue import PeerQueue
from lanternfish.swarm.upload.connection import UploadConnection
from lanternfish.swarm.upload.seeding import Seeding
from tests.open_bugs import open_bug
from tests.swarm.hostile_seeders import Hostile

LOSSY = Weather(rtt=(0.08, 0.2), loss=0.02)


@pytest.fixture
def refused(rig):
    """A download whose circuits relays refuse, and to which no peer delivers."""
    rig.circuits.budget.is_backing_off = lambda now: True
    return rig


def test_new_identities_cannot_jump_the_queue(refused):
    first = [refused.announce_seeder(number, number) for number in range(-20, -13)]
    made = refused.trials(range(61), lambda now: refused.announce_seeder(now, now))
    assert [peer for _, peer in made[:7]] == first


@pytest.mark.parametrize(("flowing", "seconds"), [(False, 60), (True, 100)])
def test_peers_that_keep_announcing_themselves_do_not_keep_a_newcomer_waiting(refused, flowing, seconds):
    def announce(now):
        for key in range(8):
            refused.announce_seeder(key, now)
        if flowing:
            refused.pool.dialler.progress.on_verified(now)

    announce(0)
    newcomer = refused.announce_seeder(now=1)
    assert newcomer in [peer for _, peer in refused.trials(range(seconds), announce)]


@pytest.mark.parametrize("state", [{"visits": 10}, {"complete": False}, {"failures": 10}])
def test_nor_do_they_shut_out_any_other_peer(refused, state):
    other = refused.announce_seeder(**state)
    made = refused.trials(range(200), lambda now: refused.announce_seeder("noisy", now))
    assert other in [peer for _, peer in made]


@pytest.mark.parametrize("size", [18, 40, 100, 250])
def test_a_newcomer_with_a_part_is_soon_tried_in_a_large_swarm_that_delivers_nothing(refused, size):
    for key in range(size):
        refused.announce_seeder(key, visits=1, is_untried=False)
    newcomer = refused.announce_seeder("newcomer", complete=False)
    assert newcomer in [peer for _, peer in refused.trials(range(60))]


@pytest.mark.parametrize("size", [3, 40, 250])
def test_a_swarm_of_any_size_gets_no_more_than_a_turn_in_half_a_minute(refused, size):
    peers = [refused.announce_seeder(key, complete=not key % 2, visits=1 - key % 2) for key in range(size)]
    made = refused.trials(range(12_000))
    assert len(made) <= 12_000 / 30
    assert {peer for _, peer in made} == set(peers)


@pytest.mark.parametrize("seed", [1, *(pytest.param(seed, marks=pytest.mark.slow) for seed in (2, 3))])
def test_two_slow_seeders_do_not_keep_a_download_from_a_fast_one(seed, hostile):
    world, atlas = World(seed, LOSSY), Original.make("atlas", [8_000_000])
    hostile.add(world, atlas, Hostile.having(gap_s=0.15))
    [partial] = hostile.add(world, atlas, Hostile.having(gap_s=0.15)).seedings
    partial.remove_held_pieces(int("01" * 15, 2))
    partial._offer.set_complete(False, world.sim.now)
    world.settle()
    reader = world.downloader(atlas)
    world.sim.run(60)
    world.seeder(atlas)
    world.sim.run_until(lambda: reader.saved_at, 120, step=1)


def test_two_liars_that_share_each_block_are_banned_and_do_not_keep_a_download(hostile):
    world, atlas = World(0, LOSSY), Original.make("atlas", [1_000_000])
    liars = Hostile.having(flap_s=3, withheld_one_in=2, wrong=range(11, 170), claimed_rtt=60)
    hostile.add(world, atlas, liars, keys=2)
    world.settle()
    reader = world.downloader(atlas)
    world.sim.run(20)
    world.seeder(atlas)
    world.sim.run_until(lambda: reader.saved_at, 120, step=1)
    assert reader.machine.host.drops["lying seeder"] == 2


def test_a_full_list_gives_up_banned_peers_first_and_never_one_that_awaits_its_first_turn(monkeypatch):
    monkeypatch.setattr(peer_queue, "MAX_KNOWN_PEERS", 3)
    peers = PeerQueue(Mock(), Mock(), forgotten := Mock())
    _, tried, banned = (peers.add_from_descriptor(Mock(key=key), 0) for key in (b"new", b"tried", b"banned"))
    tried.is_untried = False
    banned.ban()
    peers.add_from_descriptor(Mock(key=b"a"), 2)
    assert list(peers.peers) == [b"new", b"tried", b"a"]
    assert peers.add_from_descriptor(Mock(key=b"banned"), 3) is None
    peers.add_from_descriptor(Mock(key=b"b"), 4)
    assert peers.add_from_descriptor(Mock(key=b"c"), 5) is None
    assert list(peers.peers) == [b"new", b"a", b"b"]
    forgotten.assert_called_with(b"c")


def test_a_download_without_connections_tries_a_failed_peer_again_within_two_seconds():
    peer = PeerState(Mock())
    for now in range(100, 1100, 100):
        peer.on_invited(now)
        peer.on_invitation_timeout(now)
    assert peer.is_available(True, now + 2) and not peer.is_available(False, now + 2)


def test_a_stranded_download_always_has_an_invitation_out_to_a_seeder_that_has_served():
    served, stranger = PeerState(Mock(), served_before=True), PeerState(Mock())
    for peer in served, stranger:
        peer.on_invited(100)
        peer.on_invitation_timeout(110)
    assert served.is_available(True, 110) and not served.is_available(False, 110)
    assert not stranger.is_available(True, 110)
    served.on_invited(200)
    served.on_invitation_timeout(200.5)  # Its introduction points have refused at once.
    assert not served.is_available(True, 201) and served.is_available(True, 202)


def held_by_slow_seeders(seed: int, hostile, keys: int) -> tuple[World, Original, User]:
    world, atlas = World(seed, LOSSY), Original.make("atlas", [12_000_000])
    for _ in range(2):
        hostile.add(world, atlas, Hostile.having(gap_s=0.15, withholds_end=True), keys)
    world.settle()
    reader = world.downloader(atlas)
    world.sim.run(20)
    return world, atlas, reader


def is_receiving(reader: User, seeder: User) -> bool:
    connections, key = reader.download.fetch.pool.connections, seeder.seedings[0].key
    return any(each.delivered and each.peer.descriptor.key == key for each in connections)


@pytest.mark.slow
@pytest.mark.parametrize(("seed", "refused_fraction", "keys"), [(0, 0.5, 4), (1, 0.7, 1)])
def test_a_fast_seeder_is_soon_tried_while_relays_refuse_circuits(
    seed, refused_fraction, keys, hostile, monkeypatch
):
    world, atlas, reader = held_by_slow_seeders(seed, hostile, keys)
    consider = AdmissionControl.admit_or_refuse

    def refuse(admission, link, now):
        if link.address == reader.machine.address and world.sim.random.random() < refused_fraction:
            return CircuitRefusal.UPLINK
        return consider(admission, link, now)

    monkeypatch.setattr(AdmissionControl, "admit_or_refuse", refuse)
    world.sim.run(60)
    honest = world.seeder(atlas)
    world.sim.run_until(lambda: is_receiving(reader, honest), 120, step=1)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("seed", "keys"),
    [
        (1, 8),
        (2, 8),
        pytest.param(1, 40, marks=open_bug("partial_newcomer_waits_in_a_large_swarm", TimeoutError)),
    ],
)
def test_a_peer_with_part_of_the_collection_is_soon_tried_among_hostile_keys(seed, keys, hostile):
    world, atlas, reader = held_by_slow_seeders(seed, hostile, keys=keys // 2)
    honest = world.seeder(atlas)
    [seeding] = honest.seedings
    seeding.remove_held_pieces(0b10)
    seeding._offer.set_complete(False, world.sim.now)
    world.sim.run_until(lambda: is_receiving(reader, honest), 120, step=1)


@pytest.mark.slow
@pytest.mark.parametrize("seed", [3, 8])
def test_a_seeder_whose_first_connection_was_lost_is_soon_tried_again(seed, hostile):
    world, atlas, reader = held_by_slow_seeders(seed, hostile, keys=4)
    honest = world.seeder(atlas)
    world.sim.run_until(lambda: is_receiving(reader, honest), 120, step=0.25)
    honest.machine.cut()
    world.sim.run_until(lambda: not is_receiving(reader, honest), 30, step=0.25)
    honest.machine.heal()
    world.sim.run_until(lambda: is_receiving(reader, honest), 90, step=1)


@pytest.mark.slow
def test_peers_that_have_left_do_not_delay_a_newcomers_turn(hostile):
    world, atlas, reader = held_by_slow_seeders(0, hostile, keys=1)
    leavers = hostile.add(world, atlas, Hostile.having(gap_s=15), keys=24)
    world.sim.run_until(lambda: len(reader.download.fetch.pool.dialler.queue.peers) == 26, 90, step=1)
    leavers.machine.kill()
    world.sim.run(240)
    honest = world.seeder(atlas)
    world.sim.run_until(lambda: is_receiving(reader, honest), 120, step=1)


@pytest.mark.slow
@pytest.mark.parametrize(("seed", "later_keys"), [(0, 0), (1, 7)])
def test_a_newcomer_whose_first_invitation_is_lost_does_not_wait_behind_peers_that_left(
    seed, later_keys, hostile, monkeypatch
):
    world, atlas, reader = held_by_slow_seeders(seed, hostile, keys=1)
    leavers = hostile.add(world, atlas, Hostile.having(gap_s=15), keys=24)
    world.sim.run(70)
    leavers.machine.kill()
    world.sim.run(240)
    admit, first_at = Seeding._admit, {}

    def ignore_at_first(seeding, hello, now):
        return None if now < first_at.setdefault(seeding, now) + 10 else admit(seeding, hello, now)

    monkeypatch.setattr(Seeding, "_admit", ignore_at_first)
    honest, deadline = world.seeder(atlas), world.sim.now + 120
    if later_keys:
        world.sim.run(3)
        later = hostile.add(world, atlas, Hostile.having(gap_s=15), keys=later_keys)
        world.sim.run(4)
        later.machine.kill()
    world.sim.run_until(lambda: is_receiving(reader, honest), deadline - world.sim.now, step=1)
    assert list(first_at) == honest.seedings


@pytest.mark.slow
def test_a_seeder_that_has_rebooted_many_times_does_not_wait_behind_its_old_keys(hostile, monkeypatch):
    monkeypatch.setattr(Announcer, "reannounce_interval_s", 4800)  # As in a large archive.
    monkeypatch.setattr(UserNode, "_copy_label", lambda node, *_: node.host.random.randbytes(8))
    world, atlas, earlier = held_by_slow_seeders(0, hostile, keys=1)
    earlier.machine.kill()
    honest = world.seeder(atlas)
    for _ in range(20):
        world.sim.run(6)
        honest.machine.restart()
    world.sim.run(6)
    reader = world.downloader(atlas)
    world.sim.run_until(lambda: is_receiving(reader, honest), 120, step=1)


@pytest.mark.parametrize(
    ("gap_s", "counts_idle"),
    [(0.05, True), (1, False), pytest.param(1, True, marks=open_bug("fixed_circuits_are_exceeded"))],
)
def test_turns_do_not_exceed_a_fixed_number_of_circuits(gap_s, counts_idle, hostile):
    world, atlas = World(1, LOSSY), Original.make("atlas", [8_000_000])
    for _ in range(3):
        hostile.add(world, atlas, Hostile.having(gap_s=gap_s))
    world.settle()
    reader, seconds_over = world.downloader(atlas, circuits=1), 0
    for _ in range(60):
        world.sim.run(1)
        connections = reader.download.fetch.pool.connections
        seconds_over += sum(bool(each.outstanding) or counts_idle for each in connections) > 1
    assert not seconds_over


@pytest.mark.parametrize("seed", [0, *(pytest.param(seed, marks=pytest.mark.slow) for seed in (1, 2))])
def test_peers_that_have_nothing_to_send_do_not_keep_the_only_circuit(seed, hostile):
    world, atlas = World(seed, LOSSY), Original.make("atlas", [3_000_000])
    for seeding in hostile.add(world, atlas, UploadConnection, keys=8).seedings:
        seeding.remove_held_pieces((1 << seeding.manifest.piece_count) - 2)  # All but the first.
        seeding._offer.set_complete(False, world.sim.now)
    world.seeder(atlas, public=True, up=0.5 * MBIT)
    world.settle()
    reader = world.downloader(atlas, circuits=1)
    world.sim.run_until(lambda: reader.saved_at, 180, step=1)
