"""A home never meets a public seeder at a relay through which it seeds, on one node or across a takeover."""

from collections import Counter
from types import SimpleNamespace
from unittest.mock import patch

import pytest

from lab import MBIT, Weather
from lab.world import OUT, SHARED, Original, World
from lanternfish.directory import Side
from lanternfish.directory.client.guards import PRIMARY_GUARD_COUNT
from lanternfish.directory.client.path_selection import NO_ROOM_FOR_GUARDS_MESSAGE
from lanternfish.directory.client.tenure import REDRAW_AT_POOL_GROWTH_FACTOR
from lanternfish.node.user import UserNode
from lanternfish.onion.circuits import CircuitManager
from lanternfish.onion.seed_guards import (
    DOWNLOAD_WAITS_MESSAGE,
    FREE_RELAYS_FAIL_MESSAGE,
    LAST_RELAY_KEPT_MESSAGE,
    LAST_RELAY_TAKEN_AFTER_S,
    SEEDING_WAITS_MESSAGE,
    UNWRITABLE_HOME_MESSAGE,
)
from lanternfish.rendezvous.messages import ServiceRequest
from lanternfish.runtime import SavedState
from lanternfish.runtime.former_guards import FormerGuards
from lanternfish.store import DownloadDestination, SharedPath
from tests.open_bugs import open_bug
from tests.runtime.test_saved_guards import no_new_files

MAPS, NOTES = Original.make("maps", [4_000_000]), Original.make("notes", [1000])


class Scene:
    """A public seeder, and the node of one reader's home, on which its commands run."""

    def __init__(self, folder, seed_relays: int) -> None:
        self.world = world = World(1, Weather(rtt=0.1), relays=0)
        for side in [Side.SEED] * seed_relays + [Side.DOWNLOAD] * 5:
            world.relay(side=side)
        self.sim, self._folder = world.sim, folder
        self.archive = world.seeder(MAPS, public=True, up=MBIT).machine
        world.settle()
        self.home, self.sent = world._user("reader", 20 * MBIT, 100 * MBIT, 0.25, MAPS), Counter()
        self.sim.taps.append(lambda sender, to, *_: self.sent.update([(sender, to)]))
        self.rendezvous_points = set()  # Wherever the public seeder has tried to join a reader.

    def node(self):
        """Returns the home's node, after starting one on what earlier nodes have saved if none is running."""

        def make(host, now):
            self.home.disk.kill()
            state, former = SavedState(self._folder / "user.db"), FormerGuards(self._folder)
            host._memory |= state.load()
            host.write_through = state.save_at_once
            host.former_guards, host.note_former_guard = former.read(), former.add
            return UserNode(host, self.world.network, now)

        return self.home.machine.node or self.home.machine.start(make)

    def idle(self):
        self.node().circuit_manager(Side.DOWNLOAD)
        return self.home

    def get(self, to=OUT, circuits=8, **options):
        node, now = self.node(), self.sim.now
        if node._sides:
            node.keep_guards_only_for(sorted({Side.DOWNLOAD, *node._sides}, key=[*Side].index), now)
        destination = DownloadDestination(MAPS.uri, to, disk=self.home.disk)
        self.home.download = node.start_download(MAPS.uri, destination, now, circuits=circuits, **options)
        return self.home

    def share(self, public: bool = False):
        node = self.node()
        self.home.disk.put(SHARED / "notes", NOTES.files)
        notes = SharedPath.open(SHARED / "notes", None, disk=self.home.disk)
        self.home.seedings = [node.start_seeding(notes, self.sim.now, public=public)]
        return self.home

    def kill(self):
        """Kills the node's process. Returns the rendezvous points, which the other commands know."""
        points, self.home.seedings = self.node().seed_guards.points, []
        self.home.machine.kill()
        return points

    def end_download(self, reader, ending):
        if ending == "killed":
            points = self.kill()
            self.node().seed_guards.inherit_points(points, self.sim.now)
            self.share()
        else:
            self.sim.run_until(lambda: reader.saved_at, 120)

    def next_to_both(self) -> list:
        points = [r for r in self.world.relays if r.address in self.rendezvous_points]
        assert points
        return [r for r in points if self.sent[self.home.machine, r.address]]


@pytest.fixture
def scene_with(tmp_path, monkeypatch):
    def make(seed_relays):
        def note_join(circuits, path, asked, now, **callbacks):
            if asked[0] == ServiceRequest.JOIN and circuits.links.host is scene.archive.host:
                scene.rendezvous_points.add(path[0].address)
            return build(circuits, path, asked, now, **callbacks)

        scene, build = Scene(tmp_path, seed_relays), CircuitManager.build
        monkeypatch.setattr(CircuitManager, "build", note_join)
        return scene

    return make


def causes(user):
    return {event["cause"] for event in user.machine.reported("waiting")}


@pytest.mark.parametrize("seed_relays", [4, 7])
def test_a_download_avoids_the_guards_of_a_share_in_another_command(scene_with, seed_relays):
    scene = scene_with(seed_relays)
    scene.share()
    scene.world.settle()
    reader = scene.get()
    scene.sim.run_until(lambda: reader.saved_at, 120)
    assert not scene.next_to_both()


def test_a_download_that_seeds_meets_at_its_unused_reserves_and_at_no_guard_in_use(scene_with):
    scene = scene_with(7)
    reader = scene.get(seed=True)
    scene.sim.run(12)
    reserves = reader.machine.node.circuit_manager(Side.SEED).paths.sample[PRIMARY_GUARD_COUNT:]
    assert any(guard.address in scene.rendezvous_points for guard in reserves)
    assert not scene.next_to_both()


def test_a_download_avoids_the_reserves_of_a_share_that_began_and_was_killed_after_it_started(scene_with):
    scene = scene_with(7)
    scene.archive.kill()
    scene.sim.run(1)
    scene.idle().machine.node.keep_circuits_ready(True, scene.sim.now)
    scene.sim.run(5)
    sharer = scene.share()
    scene.sim.run_until(lambda: sharer.machine.reported("sharing"), 15)
    paths = sharer.machine.node.circuit_manager(Side.SEED).paths
    for guard in paths.sample[:2]:
        paths.on_lane_failed(guard, scene.sim.now)
    scene.sim.run(3)
    scene.kill()
    scene.archive.restart()
    scene.get()
    scene.sim.run(25)
    assert not scene.next_to_both()


def end_a_share(scene):
    """Returns the `seed` relays that never heard from a share, which has just been killed."""
    sharer = scene.share()
    scene.world.settle()
    scene.kill()
    return [one for one in scene.world.relays[:-5] if not scene.sent[sharer.machine, one.address]]


@pytest.mark.parametrize("seed_relays", [4, 7])
def test_a_download_waits_for_a_dead_relay_rather_than_meet_at_a_former_guard(scene_with, seed_relays):
    scene = scene_with(seed_relays)
    strangers = end_a_share(scene)
    for machine in *strangers, *scene.world.authorities[1:]:  # Without a majority, the dead stay listed.
        machine.kill()
    reader = scene.get()
    scene.sim.run(60)
    assert strangers and not reader.verified and FREE_RELAYS_FAIL_MESSAGE in causes(reader)
    for relay in strangers:
        relay.restart()
    scene.sim.run_until(lambda: reader.saved_at, 180)
    assert not scene.next_to_both()


@pytest.mark.parametrize(("seed_relays", "is_emptied"), [(3, False), (4, True)])
def test_a_download_never_meets_at_a_former_guard(scene_with, tmp_path, seed_relays, is_emptied):
    scene = scene_with(seed_relays)
    end_a_share(scene)
    for file in [*tmp_path.glob("user.db*")] if is_emptied else ():
        file.unlink()
        scene.home.machine.wipe()
    reader = scene.get()
    scene.sim.run_until(lambda: reader.saved_at, 120)
    assert not scene.next_to_both()


def end_a_share_that_used_stand_ins(scene):
    sharer = scene.share()
    scene.world.settle()
    paths = sharer.machine.node.circuit_manager(Side.SEED).paths
    first = [guard.address for guard in paths.sample]
    away = [relay for relay in scene.world.relays if relay.address in first]
    for relay in away:
        relay.kill()
    scene.sim.run_until(lambda: paths.sample and paths.sample[0].address not in first, 300)
    scene.sim.run(20)
    assert any(scene.sent[sharer.machine, one.address] for one in scene.world.relays if one not in away)
    for relay in away:
        relay.restart()
    scene.sim.run_until(lambda: [guard.address for guard in paths.sample[:6]] == first, 300)
    scene.kill()
    for pair in [pair for pair in scene.sent if pair[0] is scene.archive]:
        del scene.sent[pair]  # Its upkeep over those minutes would pass for a rendezvous.


def test_a_program_that_was_running_meanwhile_avoids_another_commands_stand_ins(scene_with):
    scene = scene_with(12)
    scene.idle().machine.node.keep_circuits_ready(True, scene.sim.now)
    scene.sim.run(5)
    scene.node().keep_circuits_ready(False, scene.sim.now)
    end_a_share_that_used_stand_ins(scene)
    node = scene.idle().machine.node
    scene.sim.run_until(lambda: len(node.directory_client.current.relays) == len(scene.world.relays), 300)
    guards, now, sharer = node.seed_guards, scene.sim.now, scene.home.machine
    used = [one for one in node.directory_client.current.relays if scene.sent[sharer, one.address]]
    stand_in = next(
        one for one in used if one.side is Side.SEED and one not in guards.paths.sampled_guards(now)
    )
    guards.claim_rendezvous_point(SimpleNamespace(path=[stand_in]), MAPS.uri, now)
    assert guards.is_barred(stand_in)


def test_a_download_avoids_the_stand_ins_that_returning_guards_have_pushed_out_of_the_sample(scene_with):
    end_a_share_that_used_stand_ins(scene := scene_with(12))
    reader = scene.get()
    scene.sim.run_until(lambda: reader.saved_at, 120)
    assert not scene.next_to_both()


def test_a_share_can_turn_to_its_reserves_during_another_commands_download(scene_with):
    scene = scene_with(7)
    sharer = scene.share()
    scene.world.settle()
    scene.get()
    scene.sim.run(10)
    paths = sharer.machine.node.circuit_manager(Side.SEED).paths
    for guard in paths.sample[:PRIMARY_GUARD_COUNT]:
        paths.on_lane_failed(guard, scene.sim.now)
    assert paths.refresh_guards(scene.sim.now) == paths.sample[PRIMARY_GUARD_COUNT:]


@pytest.mark.parametrize("where", ["the same node", "the next node"])
def test_a_share_that_begins_during_a_download_uses_none_of_its_rendezvous_points(scene_with, where):
    scene = scene_with(12)
    reader = scene.get()
    scene.sim.run(10)
    if where == "the next node":
        points = scene.kill()
        scene.node().seed_guards.inherit_points(points, scene.sim.now)
        scene.get()
    sharer = scene.share()
    scene.sim.run_until(lambda: sharer.machine.reported("sharing"), 15)
    assert not reader.saved_at
    scene.sim.run_until(lambda: reader.saved_at, 120)
    assert not scene.next_to_both()


@pytest.mark.parametrize("seed_relays", [1, 2, 3])
def test_a_download_that_seeds_keeps_a_relay_for_itself_until_it_ends(scene_with, seed_relays):
    scene = scene_with(seed_relays)
    reader = scene.get(seed=True)
    scene.sim.run_until(lambda: reader.saved_at, 120)
    assert not scene.next_to_both()
    assert (SEEDING_WAITS_MESSAGE in causes(reader)) == (seed_relays == 1)
    scene.sim.run_until(lambda: reader.machine.reported("sharing"), 60)


@pytest.mark.parametrize("ending", ["saved", "killed"])
def test_a_share_waits_and_says_why_while_another_command_downloads_at_its_only_guard(scene_with, ending):
    scene = scene_with(1)
    reader = scene.get()
    scene.sim.run(10)
    sharer = scene.share()
    scene.sim.run_until(lambda: SEEDING_WAITS_MESSAGE in causes(sharer), 20)
    scene.end_download(reader, ending)
    assert not scene.next_to_both()
    scene.sim.run_until(lambda: sharer.machine.reported("sharing"), 60)


@pytest.mark.parametrize("ending", ["saved", "killed"])
def test_a_share_that_begins_during_a_download_keeps_apart_from_it_on_two_seed_relays(scene_with, ending):
    scene = scene_with(2)
    reader = scene.get()
    scene.sim.run(10)
    sharer = scene.share()
    scene.sim.run_until(lambda: sharer.machine.reported("sharing"), 20)
    assert not reader.saved_at
    scene.end_download(reader, ending)
    assert not scene.next_to_both()


def test_a_download_waits_and_says_why_while_the_home_seeds_through_every_seed_relay(scene_with):
    scene = scene_with(1)
    sharer = scene.share()
    sharer.machine.node.keep_guards_only_for([Side.SEED], scene.sim.now)
    scene.world.settle()
    reader = scene.get()
    scene.sim.run(30)
    assert DOWNLOAD_WAITS_MESSAGE in causes(reader) and not reader.verified
    sharer.seedings[0].close(scene.sim.now)
    sharer.machine.node.keep_guards_only_for([], scene.sim.now)
    scene.sim.run(120)
    assert not reader.verified  # That relay still knows the home's address.
    scene.world.relay(side=Side.SEED)
    scene.sim.run_until(lambda: reader.saved_at, 120)


@pytest.mark.parametrize(("seed_relays", "is_sharing"), [(1, False), (3, True)])
def test_a_node_that_may_download_at_any_time_keeps_a_relay_for_that(scene_with, seed_relays, is_sharing):
    scene = scene_with(seed_relays)
    mirror = scene.share() if is_sharing else scene.idle()
    mirror.machine.node.keep_guards_only_for(list(Side), scene.sim.now)
    scene.world.settle()
    scene.sim.run(10)
    reader = scene.get()
    scene.sim.run_until(lambda: reader.saved_at, 120)
    assert not scene.next_to_both()


def test_a_home_that_seeds_publicly_neither_waits_nor_makes_its_downloads_wait(scene_with):
    scene = scene_with(3)
    reader = scene.get()
    scene.sim.run(10)
    sharer = scene.share(public=True)
    scene.sim.run_until(lambda: sharer.machine.reported("sharing"), 15)
    scene.world.users.pop(reader.machine)  # It would mistake two downloads' progress for a loss.
    second = scene.get(OUT / "second").download
    scene.sim.run_until(lambda: second.status(scene.sim.now)["verified_bytes"], 60)
    assert not {DOWNLOAD_WAITS_MESSAGE, SEEDING_WAITS_MESSAGE} & (causes(reader) | causes(sharer))


def test_a_download_that_cannot_meet_a_public_seeder_makes_full_use_of_a_hidden_one(scene_with):
    scene = scene_with(1)
    scene.share()
    scene.world.settle()
    reader = scene.get()
    scene.sim.run_until(lambda: DOWNLOAD_WAITS_MESSAGE in causes(reader), 30)
    scene.world.seeder(MAPS, up=MBIT)
    scene.sim.run_until(lambda: reader.verified, 60)
    scene.sim.run(10)
    assert len(reader.download.fetch.pool.connections) == 8


def reserve_room_for_guards(folder):
    """As an earlier command does, once it has saved guards of its own."""
    (state := SavedState(folder / "user.db")).queue_for_saving({"entries-earlier": b""})
    assert state.save()


@pytest.mark.parametrize(("command", "success"), [("share", "sharing"), ("get", "saved")])
def test_a_new_home_shows_itself_to_no_guard_until_it_has_room(scene_with, tmp_path, command, success):
    scene = scene_with(7)
    with no_new_files():
        user = getattr(scene, command)()
        scene.sim.run_until(lambda: NO_ROOM_FOR_GUARDS_MESSAGE in causes(user), 30)
        scene.sim.run(60)
        assert not any(scene.sent[user.machine, relay.address] for relay in scene.world.relays)
    scene.sim.run_until(lambda: user.machine.reported(success), 60)


@pytest.mark.parametrize("seed_relays", [2, 3, 4, 6])
@pytest.mark.parametrize("first", ["share", "get"])
def test_a_home_that_has_no_room_keeps_a_share_and_a_download_apart_as_any_other_does(
    scene_with, tmp_path, seed_relays, first
):
    scene, users = scene_with(seed_relays), {}
    reserve_room_for_guards(tmp_path)
    with no_new_files():
        for command in sorted(["share", "get"], key=first.__ne__):
            users[command] = getattr(scene, command)()
            scene.sim.run(10)
        get, share = users["get"], users["share"]
        deadline = scene.sim.now + 120
        scene.sim.run_until(lambda: get.saved_at, 120)
        assert not scene.next_to_both()
        scene.sim.run_until(lambda: share.machine.reported("sharing"), deadline - scene.sim.now)


def test_a_share_that_cannot_record_its_guards_waits_and_says_why(scene_with):
    scene = scene_with(7)
    (node := scene.idle().machine.node).keep_guards_only_for([], scene.sim.now)
    scene.sim.run_until(lambda: node.seed_guards.paths.sampled_guards(scene.sim.now), 30)
    with patch.object(node.host, "write_through", lambda *_: False):
        node.keep_guards_only_for([Side.SEED], scene.sim.now)
        user = scene.share()
        scene.sim.run_until(lambda: UNWRITABLE_HOME_MESSAGE in causes(user), 30)
        assert not any(scene.sent[user.machine, relay.address] for relay in scene.world.relays[:7])
    scene.sim.run_until(lambda: user.machine.reported("sharing"), 60)


def test_a_share_does_not_wait_for_the_idle_connections_of_a_saved_download(scene_with):
    scene = scene_with(2)
    reader = scene.get(circuits=None)
    (node := reader.machine.node).keep_circuits_ready(True, scene.sim.now)
    scene.sim.run_until(lambda: reader.saved_at, 120)
    reader.disk.put(SHARED / "notes", NOTES.files)
    node.start_seeding(SharedPath.open(SHARED / "notes", None, disk=reader.disk), scene.sim.now)
    scene.sim.run_until(lambda: reader.machine.reported("sharing"), 20)


@pytest.mark.parametrize(
    "seed_relays", [pytest.param(1, marks=open_bug("own_guard_meets_public_seeder", TimeoutError)), 2, 3]
)
def test_a_download_finishes_while_the_home_seeds_in_a_small_network(scene_with, seed_relays):
    scene = scene_with(seed_relays)
    scene.share().machine.node.keep_guards_only_for([Side.SEED], scene.sim.now)
    scene.world.settle()
    reader = scene.get()
    scene.sim.run_until(lambda: reader.saved_at, 120)
    assert not scene.next_to_both()


def test_a_share_takes_the_last_unused_relay_only_after_more_than_a_restart_of_its_guard(scene_with):
    scene = scene_with(2)
    sharer = scene.share()
    scene.world.settle()
    last, guard = sorted(scene.world.relays[:2], key=lambda one: scene.sent[sharer.machine, one.address])
    for authority in scene.world.authorities[1:]:  # Without a majority, the dead stay listed.
        authority.kill()
    for _ in range(2):
        guard.kill()
        scene.sim.run(LAST_RELAY_TAKEN_AFTER_S / 2)
        guard.restart()
        scene.sim.run(120)
    assert not scene.sent[sharer.machine, last.address]
    guard.kill()
    scene.sim.run_until(lambda: scene.sent[sharer.machine, last.address], 2 * LAST_RELAY_TAKEN_AFTER_S)


@pytest.mark.parametrize("seed_relays", [7, 8, 9, 10])
def test_a_guard_that_is_drawn_again_does_not_count_as_used(scene_with, seed_relays):
    """When most relays return from an outage, the sample is drawn anew, mostly from its own members."""
    scene = scene_with(seed_relays)
    paths = (sharer := scene.share()).machine.node.circuit_manager(Side.SEED).paths
    scene.world.settle()
    earlier = paths.sample
    for tenure in paths._guard_sample._tenures.values():
        tenure.pool_at_draw //= 2 * REDRAW_AT_POOL_GROWTH_FACTOR
    scene.sim.run_until(lambda: paths.sampled_guards(scene.sim.now) != earlier, 120)
    scene.sim.run(10)
    assert all(scene.sent[sharer.machine, guard.address] for guard in paths.used_guards)


@pytest.mark.parametrize("seed_relays", [2, 4])
def test_an_outage_of_the_homes_own_line_leaves_a_relay_for_downloads(scene_with, seed_relays):
    scene = scene_with(seed_relays)
    sharer = scene.share()
    scene.world.settle()
    sharer.machine.cut()
    scene.sim.run(4 * LAST_RELAY_TAKEN_AFTER_S)
    sharer.machine.heal()
    scene.sim.run(90)
    reader = scene.get()
    scene.sim.run_until(lambda: reader.saved_at, 120)
    assert not scene.next_to_both()


@open_bug("mirror_with_one_unreachable_guard_serves_nobody", TimeoutError)
def test_a_node_that_may_download_seeds_although_its_only_guard_is_dead(scene_with):
    scene = scene_with(2)
    mirror = scene.share()
    mirror.machine.node.keep_guards_only_for(list(Side), scene.sim.now)
    scene.world.settle()
    last, guard = sorted(scene.world.relays[:2], key=lambda one: scene.sent[mirror.machine, one.address])
    for machine in guard, *scene.world.authorities[1:]:  # Without a majority, the dead stay listed.
        machine.kill()
    scene.sim.run_until(lambda: scene.sent[mirror.machine, last.address], 2 * LAST_RELAY_TAKEN_AFTER_S)


@pytest.mark.parametrize("what_fails", ["its guard", "its own line"])
def test_a_node_that_may_download_says_why_it_cannot_seed_and_does_both_afterwards(scene_with, what_fails):
    scene = scene_with(2)
    mirror = scene.share()
    mirror.machine.node.keep_guards_only_for(list(Side), scene.sim.now)
    scene.world.settle()
    guard = max(scene.world.relays[:2], key=lambda one: scene.sent[mirror.machine, one.address])
    for authority in scene.world.authorities[1:]:  # Without a majority, the dead stay listed.
        authority.kill()
    (failing := guard if what_fails == "its guard" else mirror.machine).cut()
    scene.sim.run(3 * LAST_RELAY_TAKEN_AFTER_S)
    said = causes(mirror)
    failing.heal()
    reader = scene.get()
    scene.sim.run_until(lambda: reader.saved_at, 120)
    scene.sim.run_until(lambda: mirror.seedings[0].waiting is None, 240)
    assert said and (LAST_RELAY_KEPT_MESSAGE in said) == (what_fails == "its guard")
    assert not scene.next_to_both()


def kill_the_guard_and_every_authority(scene):
    """Returns a hidden seeder, and the `seed` relay that it keeps free."""
    sharer = scene.share()
    scene.world.settle()
    last, guard = sorted(scene.world.relays[:2], key=lambda one: scene.sent[sharer.machine, one.address])
    for machine in guard, *scene.world.authorities:
        machine.kill()
    return sharer.machine, last


@open_bug("seeder_stays_dark_when_its_guard_and_the_directory_die", TimeoutError)
def test_a_share_takes_the_last_relay_although_no_authority_is_left_to_show_that_its_line_works(scene_with):
    sharer, last = kill_the_guard_and_every_authority(scene := scene_with(2))
    scene.sim.run_until(lambda: scene.sent[sharer, last.address], 4 * LAST_RELAY_TAKEN_AFTER_S)


def test_a_share_whose_guard_is_dead_takes_the_last_relay_once_one_authority_is_back(scene_with):
    sharer, last = kill_the_guard_and_every_authority(scene := scene_with(2))
    scene.sim.run(2 * LAST_RELAY_TAKEN_AFTER_S)
    scene.world.authorities[0].restart()
    scene.sim.run_until(lambda: scene.sent[sharer, last.address], 4 * LAST_RELAY_TAKEN_AFTER_S)
