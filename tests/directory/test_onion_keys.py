"""Relays change their onion keys without failing a circuit, and forget the old ones."""

from random import Random

import pytest

from lab import MBIT
from lab.rigs.directory import (
    Federation,
    OfflineDirectoryClient,
    advance_wall_clocks,
    consensus_of,
    directory_client,
    listing,
)
from lab.rigs.onion import CircuitAttempt
from lab.weather import ROUGH
from lab.world import Original, World
from lanternfish.crypto import PrivateKey
from lanternfish.directory import Relay, Side
from lanternfish.directory.periods import DAY
from lanternfish.directory.relay import onion_keys
from lanternfish.directory.relay.onion_keys import (
    OLD_KEY_GRACE_S,
    ONION_KEY_LIFETIME_RANGE_S,
)
from lanternfish.directory.relays import ONION_KEY_EXTENSION_TYPE
from lanternfish.host import REPLAY_PAGE_KEY_PREFIX, SAVED_ONION_KEYS_KEY, UNSYNCED_VALUE_KEY, Host
from lanternfish.link import CellKind
from lanternfish.onion import CloseReason
from lanternfish.onion.handshake import HopHandshake
from lanternfish.relay import replays
from lanternfish.relay.replays import FINGERPRINTS_PER_PAGE, SAVED_PAGES, SAVED_REPLAY_PAGE_KEY, ReplayLog
from lanternfish.runtime.saved_state import SavedState
from lanternfish.wire import Extensions, Malformed
from tests.open_bugs import open_bug


class Scene:
    def __init__(self) -> None:
        self.federation = Federation(relays=3).settled()
        self.sim, self.relays = self.federation.sim, self.federation.relays
        self.user = self.federation.user()
        self.sim.run(5)

    @property
    def path(self):
        return [listing(relay, self.relays[0]) for relay in self.relays]

    def wait(self, seconds: float) -> None:
        advance_wall_clocks(self.sim, seconds)
        self.sim.run(20)

    def begin(self, path) -> CircuitAttempt:
        return CircuitAttempt(self.user.node.circuit_manager(Side.DOWNLOAD), path, b"\xff", self.sim.now)

    def builds(self, path) -> bool:
        attempt = self.begin(path)
        self.sim.run_until(lambda: attempt.took)
        return attempt.why is CloseReason.REFUSED  # by the third hop, which knows no such service


def opens(machine, create: bytes) -> bool:
    """Whether somebody who seizes the relay can read it, with any 32 bytes of what it has saved."""
    saved = machine.memory["identity"] + machine.memory[SAVED_ONION_KEYS_KEY]
    for start in range(len(saved) - 31):
        try:
            return bool(HopHandshake(PrivateKey(saved[start : start + 32]), create))
        except Malformed:
            continue
    return False


@pytest.mark.parametrize("rotating", [True, False])
def test_a_relay_seized_ten_days_later_opens_no_recorded_create(rotating, monkeypatch):
    if not rotating:
        monkeypatch.setattr(onion_keys, "ONION_KEY_LIFETIME_RANGE_S", (999 * DAY, 999 * DAY))
    scene = Scene()
    recorded = scene.begin(scene.path).circuit._handshake.create
    assert opens(scene.relays[0], recorded)
    scene.wait(ONION_KEY_LIFETIME_RANGE_S[1])
    scene.wait(OLD_KEY_GRACE_S)
    assert opens(scene.relays[0], recorded) is not rotating


@pytest.mark.parametrize("days_at_a_time", [1, 10])
def test_a_relay_that_is_no_longer_listed_erases_its_keys_as_soon(days_at_a_time):
    scene = Scene()
    relay, recorded = scene.relays[0], scene.begin(scene.path).circuit._handshake.create
    relay.node.publisher.request_delisting(scene.sim.now)
    scene.sim.run_until(lambda: not listing(relay, relay), 120)
    assert opens(relay, recorded)
    for _ in range(10 // days_at_a_time):
        scene.wait(days_at_a_time * DAY)
        scene.sim.run(60)  # Nobody tells an unlisted relay of a new list.
    assert not opens(relay, recorded)


def test_an_authority_that_holds_back_the_next_key_does_not_keep_the_old_one_alive():
    scene = Scene()
    relay, recorded = scene.relays[0], scene.begin(scene.path).circuit._handshake.create
    federation, listed = scene.federation, scene.path[0]
    federation.c.kill()
    records = directory_client(federation.b).consensus.records
    federation.b.node.authority.voting._opinion = lambda now: records
    scene.wait(ONION_KEY_LIFETIME_RANGE_S[1])
    assert opens(relay, recorded)
    scene.wait(OLD_KEY_GRACE_S)
    assert scene.path[0].onion_key == listed.onion_key and not opens(relay, recorded)
    federation.c.restart()
    federation.periods(10)
    assert scene.builds(scene.path)


def test_an_older_list_builds_circuits_through_the_overlap_and_through_restarts():
    scene = Scene()
    old = scene.path
    scene.wait(ONION_KEY_LIFETIME_RANGE_S[1])
    new = scene.path
    assert all(
        before.onion_key != after.onion_key != after.key for before, after in zip(old, new, strict=True)
    )
    scene.wait(OLD_KEY_GRACE_S - 100)
    # The jump left the user's links with lapsed tokens for resets, so it opens new ones beforehand.
    scene.user.restart()
    scene.sim.run(5)
    assert scene.builds(old)
    for relay in scene.relays:
        relay.restart()
    scene.sim.run(10)
    assert scene.builds(old) and scene.builds(new)
    scene.wait(100)
    assert not scene.builds(old) and scene.builds(new)


def test_the_listed_key_stays_good_while_the_authorities_are_down():
    scene = Scene()
    old = scene.path
    for authority in scene.federation.a, scene.federation.b, scene.federation.c:
        authority.kill()
    for _ in range(3):
        scene.wait(ONION_KEY_LIFETIME_RANGE_S[1])
    assert scene.builds(old)


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_a_relay_that_lost_its_onion_key_is_not_ready_until_the_list_has_one_that_it_holds(disk):
    scene = Scene()
    relay = scene.relays[1]
    backup = dict(relay.memory) if disk == "old" else {"identity": relay.memory["identity"]}
    scene.wait(ONION_KEY_LIFETIME_RANGE_S[1])
    relay.kill()
    relay.memory = backup
    relay.events.clear()
    relay.restart()
    scene.federation.settled()
    assert scene.builds(
        [directory_client(scene.federation.a).current.get_reachable(hop.id) for hop in scene.path]
    )


@pytest.mark.parametrize("claimed", [bytes(32), b"short"], ids=["small order", "short"])
def test_an_unusable_onion_key_is_never_listed(claimed):
    """No CREATE can be made under it, so it would stop everybody who drew that relay."""
    world, talk = World(1, ROUGH, relays=8), Original.make("talk", [500_000])
    world.seeder(talk)
    world.settle()
    keys = world.relays[0].node.publisher.onion_keys
    keys._keys[-1].public = claimed
    keys.on_change()
    world.sim.run(20)
    readers = [world.downloader(talk) for _ in range(3)]
    world.sim.run_until(lambda: all(reader.saved_at for reader in readers))
    assert claimed not in [relay.onion_key for relay in directory_client(world.relays[1]).current.relays]


def test_a_secret_that_was_replaced_is_not_left_in_the_file(tmp_path):
    state, old, new = SavedState(tmp_path / "home.db"), b"old secret" * 4, b"new secret" * 4
    for values in {SAVED_ONION_KEYS_KEY: old + new, "after": b"it"}, {SAVED_ONION_KEYS_KEY: new}:
        state.queue_for_saving(values)
        state.save()
    assert not any(b"old secret" in file.read_bytes() for file in tmp_path.iterdir())


@pytest.mark.parametrize("seed", range(2))
def test_downloads_finish_while_keys_and_rings_change_and_nodes_fail(seed):
    world, talk = World(seed, ROUGH), Original.make("talk", [2_000_000])
    world.seeder(talk, up=2 * MBIT)
    world.settle()
    readers, sim = [world.downloader(talk) for _ in range(3)], world.sim
    sim.run_until(lambda: any(reader.verified for reader in readers))
    first_keys = {relay.onion_key for relay in directory_client(world.relays[0]).current.relays}
    for _ in range(12):
        advance_wall_clocks(sim, DAY)
        victims = sim.random.choice(world.relays), sim.random.choice(world.authorities)
        for victim in victims:
            victim.kill()
        sim.run(3)
        for victim in victims:
            victim.restart()
        sim.run(7)
    readers.append(world.downloader(talk))
    readers[-1].machine.clock_error = 12 * DAY  # a new machine has the calendar of the start
    readers[-1].machine.restart()
    sim.run_until(lambda: all(reader.saved_at for reader in readers), 600)
    assert first_keys.isdisjoint(
        relay.onion_key for relay in directory_client(world.relays[0]).current.relays
    )


def test_a_keys_term_begins_with_the_first_list_that_names_it_although_the_disk_takes_time():
    identity = PrivateKey(bytes(range(32)))
    node = OfflineDirectoryClient([])
    node.host.saves_at_once, client = False, node.directory_client
    keys = onion_keys.OnionKeys(node.host, client, identity)
    extensions = Extensions({ONION_KEY_EXTENSION_TYPE: keys.newest})
    relay = Relay(identity.public, ("30.0.0.1", 7400), Side.SEED, 10**6, extensions=extensions)

    def adopt(serial):
        client.adopt_consensus(consensus_of([relay], serial), 0)
        while node.host.awaiting_save:
            node.host.awaiting_save.pop().set(0)
        client.rounds._timer.cancel()
        node.host.timers.fire_due_timers(0)

    adopt(first := client.consensus.serial + 600)
    adopt(first + ONION_KEY_LIFETIME_RANGE_S[1])
    assert keys.newest != relay.onion_key


@pytest.mark.parametrize(("later_creates", "keeps_key"), [(300, True), (700, False)])
def test_a_relay_whose_full_disk_has_lost_creates_replaces_its_onion_key(later_creates, keeps_key):
    scene = Scene()
    sim, relay, listed = scene.sim, scene.relays[0], scene.path[0]
    before_full = dict(relay.memory)
    recorded = scene.begin(scene.path).circuit._handshake.create
    sim.run(2)
    for number in range(later_creates):
        relay.node.circuit_table._replay_log.append(b"\0" + number.to_bytes(8), sim.now)
    sim.run(6)
    for _ in range(2):  # The disk stays full, and takes only the value that is overwritten in place.
        relay.kill()
        relay.memory = before_full | {UNSYNCED_VALUE_KEY: relay.memory[UNSYNCED_VALUE_KEY]}
        relay.restart()
        link = scene.federation.user().node.links.connect(relay.address, listed.key, sim.now)
        link.create_flow_queue(77).push(CellKind.CREATE, recorded, sim.now)
        sim.run(2)
        assert link.is_open and relay.node.circuit_table.status()["circuits_admitted"] == 0
    scene.federation.periods(6)
    assert (scene.path[0].onion_key == listed.onion_key) is keeps_key and scene.builds(scene.path)
    newest = relay.node.publisher.onion_keys.newest
    relay.restart()
    assert relay.node.publisher.onion_keys.newest == newest


@pytest.mark.parametrize("lost_page", [0, 1])
def test_a_relay_that_has_lost_a_page_of_creates_to_damage_replaces_its_onion_key_once(lost_page):
    scene = Scene()
    sim, relay, listed = scene.sim, scene.relays[0], scene.path[0]
    for number in range(1100):
        relay.node.circuit_table._replay_log.append(b"\0" + number.to_bytes(8), sim.now)
    sim.run(6)
    relay.restart()
    assert relay.node.publisher.onion_keys.newest == listed.onion_key
    relay.kill()
    del relay.memory[SAVED_REPLAY_PAGE_KEY.format(lost_page)]
    relay.restart()
    keys = [key.public for key in relay.node.publisher.onion_keys]
    assert listed.onion_key not in keys
    scene.federation.periods(6)
    assert scene.builds(scene.path)
    relay.restart()
    assert [key.public for key in relay.node.publisher.onion_keys] == keys


def test_the_turning_of_the_ring_of_pages_is_not_taken_for_a_loss():
    log = ReplayLog(host := Host(Random(1), 0))
    for number in range((SAVED_PAGES + 3) * FINGERPRINTS_PER_PAGE):
        log.append(b"\0" + number.to_bytes(8), 0)
        if number >= (SAVED_PAGES - 1) * FINGERPRINTS_PER_PAGE and number % FINGERPRINTS_PER_PAGE < 2:
            assert not ReplayLog(Host(Random(1), 0, dict(host.unsaved))).has_gap


def test_a_gap_shows_until_the_new_key_is_saved_although_the_reserve_takes_the_pages():
    memory = {UNSYNCED_VALUE_KEY: Random(1).randbytes(4096)}
    for is_full in True, True, False:
        host = Host(Random(1), 0, dict(memory))
        assert ReplayLog(host).has_gap
        saved = host.unsaved.items()
        memory |= {
            key: value for key, value in saved if key.startswith(REPLAY_PAGE_KEY_PREFIX) or not is_full
        }
    assert not ReplayLog(Host(Random(1), 0, memory)).has_gap


@open_bug("a_flood_flushes_the_replay_cache")
def test_no_number_of_later_creates_lets_a_recorded_one_be_answered_again():
    scene = Scene()
    sim, relay, listed = scene.sim, scene.relays[0], scene.path[0]
    recorded, table = scene.begin(scene.path).circuit._handshake.create, relay.node.circuit_table
    sim.run(2)
    for number in range(2 * replays.REPLAY_CACHE_ENTRIES_PER_GENERATION):
        table._replays.add(b"\0" + number.to_bytes(8))
    admitted = table.status()["circuits_admitted"]
    link = scene.federation.user().node.links.connect(relay.address, listed.key, sim.now)
    link.create_flow_queue(77).push(CellKind.CREATE, recorded, sim.now)
    sim.run(2)
    assert table.status()["circuits_admitted"] == admitted
