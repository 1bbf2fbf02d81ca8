"""How long hostile peers can keep an honest one from its turn at the manifest."""

import pytest

from lab import MBIT, Weather
from lab.world import Original, World
from lanternfish.swarm.download import manifest_turns
from lanternfish.swarm.download.manifest_turns import (
    FIRST_TURN_SILENCE_S,
    MANIFEST_TURN_S,
    ManifestSourceRotation,
)
from lanternfish.wire.sizes import CHUNK_SIZE
from tests.swarm.hostile_seeders import Hostile

LOSSY = Weather(rtt=(0.08, 0.2), loss=0.02)
CHUNKS = 10_000
TICK = 0.1


def holders(connected, sends):
    """Yields the time and the peer whose turn it is. The caller may change `connected` meanwhile."""
    turns, received = ManifestSourceRotation(CHUNKS), 0
    for tick in range(100_000):
        holder = turns.choose_current_peer(connected, received, tick * TICK)
        received += sends(holder)
        yield tick * TICK, holder


@pytest.mark.parametrize(("trickle", "cost"), [(False, FIRST_TURN_SILENCE_S), (True, MANIFEST_TURN_S)])
def test_each_hostile_peer_costs_one_short_turn(peer, trickle, cost):
    *hostile, honest = connected = [peer() for _ in range(9)]
    wait = next(now for now, holder in holders(connected, lambda _: trickle) if holder is honest)
    assert wait <= len(hostile) * (cost + 2 * TICK)


def test_peers_do_not_earn_longer_turns_by_failing_earlier_ones(peer):
    connected, honest = [peer(), peer()], peer()
    for now, holder in holders(connected, lambda _: True):
        if now > 600 and honest not in connected:
            connected.append(honest)
        if holder is honest:
            break
    assert now < 600 + 3 * MANIFEST_TURN_S + manifest_turns.LEADERS_TURN_S


def test_a_slow_peer_keeps_what_it_has_sent_although_new_identities_keep_arriving(peer):
    slow, turns = peer(), ManifestSourceRotation(CHUNKS)
    connected, previous, received, sent = [peer(), slow], None, 0, []
    for tick in range(3000):
        holder = turns.choose_current_peer(connected, received, tick * TICK)
        if previous is slow and holder is not slow:
            turns.set_aside(slow, sent)
            sent = []
        elif holder is slow and previous is not slow:
            sent, connected[0] = turns.resume(slow), peer()
        if holder is slow:
            sent.append(received := received + 1)
        if len(sent) * TICK > 60:
            return
        previous = holder
    pytest.fail("the slow peer never had a minute")


def test_the_unfinished_copies_are_bounded_and_the_slowest_peer_loses_its_own(peer, monkeypatch):
    monkeypatch.setattr(manifest_turns, "MAX_CHUNKS_IN_COPIES", 300)
    *slow, fast = connected = [peer() for _ in range(4)]
    turns, received = ManifestSourceRotation(CHUNKS), 0
    for tick in range(250):
        holder = turns.choose_current_peer([fast, *slow], received, tick * TICK)
        received += 2 if holder is fast else 1
    chunks = [turns._copies[each].chunks for each in connected]
    assert sum(chunks) <= 310 and chunks[-1] > 150


def test_fast_peers_that_have_left_do_not_cost_a_slow_peer_its_copy(peer, monkeypatch):
    monkeypatch.setattr(manifest_turns, "MAX_CHUNKS_IN_COPIES", 2000)
    slow, silent, fast = peer(), peer(), peer()
    turns, received = ManifestSourceRotation(CHUNKS), 0
    for tick in range(1000):
        holder = turns.choose_current_peer([fast] if tick < 40 else [slow, silent], received, tick * TICK)
        received += {fast: 50, slow: 1, silent: 0}[holder]
    assert turns._copies[slow].chunks >= received - 2001 > 400


def test_a_peer_without_a_rival_keeps_its_turn(peer):
    turns, only = ManifestSourceRotation(CHUNKS), peer()
    assert [turns.choose_current_peer([only], 0, now) for now in (0, 100, 10_000)] == [only] * 3


def test_a_manifest_whose_end_is_withheld_is_finished_by_another_peer(hostile):
    world, scans = World(1, LOSSY), Original.make("scans", [10] * 3000)
    hostile.add(world, scans, Hostile.having(withheld_one_in=200, claimed_rtt=60, chatters=True))
    world.settle()
    reader = world.downloader(scans)
    world.sim.run(20)
    [honest] = world.seeder(scans).seedings
    world.sim.run_until(lambda: reader.machine.reported("manifest"), 30)
    assert honest.status(world.sim.now)["sent_bytes"] < scans.uri.manifest_size / 2


@pytest.mark.slow
@pytest.mark.parametrize("with_liar", [False, True])
def test_a_long_manifest_under_a_small_download_limit_is_not_started_over_and_over(with_liar, hostile):
    world, scans = World(2, LOSSY), Original.make("scans", [10] * 20_000)
    if with_liar:
        hostile.add(world, scans, Hostile.having(spoils_manifest=True, gap_s=1, chatters=True))
    world.seeder(scans)
    world.seeder(scans)
    world.settle()
    reader = world.downloader(scans)
    if not with_liar:  # The second half is then much slower than the first, as if it were being withheld.
        table = reader.download.fetch.table
        reader.machine.node.set_rate_limits(None, 2 * MBIT)
        world.sim.run_until(lambda: table.received_chunks * CHUNK_SIZE > scans.uri.manifest_size / 2)
    reader.machine.node.set_rate_limits(None, limit := 0.25 * MBIT)
    once = scans.uri.manifest_size / limit
    world.sim.run_until(lambda: reader.machine.reported("manifest"), 20 + once * (4 if with_liar else 0.6))


@pytest.mark.slow
def test_a_slow_peer_finishes_the_manifest_although_fast_new_keys_keep_filling_the_room_for_copies(
    hostile, monkeypatch
):
    """The room for nine of the largest manifests is scaled down to less than one of this size."""
    world, scans = World(1, LOSSY), Original.make("scans", [10] * 12_000)
    monkeypatch.setattr(manifest_turns, "MAX_CHUNKS_IN_COPIES", scans.uri.manifest_size // CHUNK_SIZE // 4)
    liars = hostile.add(world, scans, Hostile.having(spoils_manifest=True))
    world.settle()
    reader = world.downloader(scans)
    world.sim.run_until(lambda: reader.machine.host.drops["wrong manifest"], 30)
    world.seeder(scans, up=0.5 * MBIT)
    for _ in range(16):
        liars.machine.kill()
        liars = hostile.add(world, scans, Hostile.having(spoils_manifest=True, withheld_one_in=200))
        world.sim.run(20)
        if reader.machine.reported("manifest"):
            return
    pytest.fail("the manifest never arrived")
