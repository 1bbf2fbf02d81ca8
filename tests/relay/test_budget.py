"""The memory budget adds up, entries weigh no more than it says, and a relay that outgrows it sheds load."""

import gc
import mmap
import os
import platform
import re
import struct
import subprocess
import sys
from collections import Counter
from pathlib import Path
from random import Random
from types import SimpleNamespace

import pytest
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from lab import Weather
from lab.rigs.directory import NETWORK, OfflineDirectoryClient, consensus_of, fake_relay
from lab.rigs.link import LinkCircuitEnd, LinkTestbed
from lab.rigs.onion import CircuitTestbed
from lab.world import Original, World
from lanternfish.crypto import CellDecryptor, CellEncryptor, PrivateKey
from lanternfish.directory import Side
from lanternfish.directory.consensus import Consensus
from lanternfish.directory.messages import NO_DOCUMENT_ID, ConsensusRequest
from lanternfish.directory.relay import DirectoryCache, cache
from lanternfish.host import Host, budget
from lanternfish.host.budget import KIB, MIB
from lanternfish.link import CellKind, Links
from lanternfish.link.encrypted import incoming_links
from lanternfish.link.encrypted.incoming import INCOMING_LINK_IDLE_TIMEOUT_S
from lanternfish.link.lines.meters import DelayMeter
from lanternfish.link.scheduling import uplink
from lanternfish.node.relay import RelayNode
from lanternfish.operator import memory_usage
from lanternfish.relay import admission, circuit_table
from lanternfish.runtime.driver import GC_THRESHOLDS
from tests.relay.test_circuit_table import many, still_open


def holds_cipher(half: CellEncryptor | CellDecryptor) -> bool:
    return any(isinstance(getattr(each, "__self__", None), AESGCM) for each in gc.get_referents(half))


def test_the_shares_leave_slack_within_what_the_service_file_allows():
    service = (Path(__file__).parents[2] / "deploy/lanternfish-relay.service").read_text()
    assert int(re.findall(r"MemoryMax=(\d+)M", service)[0]) * MIB == budget.MEMORY_BUDGET_BYTES
    assert (
        budget.MEMORY_WITH_FULL_TABLES_BYTES + budget.SOCKET_BUFFER_MEMORY_SHARE.size + 16 * MIB
        <= budget.MEMORY_BUDGET_BYTES
    )


def test_room_is_whole_until_the_tables_are_full_and_least_before_the_ceiling():
    rooms = [
        budget.allowed_table_fraction(size)
        for size in range(budget.MEMORY_WITH_FULL_TABLES_BYTES, budget.MAX_RESIDENT_BYTES, MIB)
    ]
    assert rooms == sorted(rooms, reverse=True)
    assert budget.allowed_table_fraction(0) == rooms[0] == 1 > rooms[1]
    assert (
        0
        < budget.allowed_table_fraction(2 * budget.MEMORY_BUDGET_BYTES)
        == rooms[-1]
        == 1 / budget.TABLE_SHRINK_STEPS
    )


def test_stamps_that_are_never_echoed_weigh_little():
    gauge = DelayMeter(Random(1))
    for number in range(500):
        gauge.write_timestamp(1000 + number, number / 10)
    size = sum(sys.getsizeof(each) for each in gc.get_referents(gauge) if not isinstance(each, type))
    assert 0 < size < 1.25 * KIB


def test_a_flow_queue_keeps_nothing_of_a_burst():
    rig = LinkTestbed()
    end = rig.circuit(rig.relay(10), rig.relay())
    rig.run(2)
    for _ in range(1000):
        end.flow_queue.push(CellKind.DATA, b"", rig.now)
    rig.run(5)
    assert sys.getsizeof(end.flow_queue._cells) < 100


def test_only_an_authentic_cell_makes_a_cipher():
    sealer, opener = CellEncryptor(bytes(32)), CellDecryptor(bytes(32))
    assert not holds_cipher(sealer)
    cell = sealer.seal(b"word")
    assert opener.open(cell[:-1]) is None and not holds_cipher(opener)
    assert opener.open(cell) == b"word" and holds_cipher(opener)
    opener.release_cipher()
    assert opener.open(cell) is None


@pytest.mark.parametrize("is_crowded", [False, True])
def test_a_hop_keeps_ciphers_only_while_it_is_in_use_and_the_table_has_room(monkeypatch, is_crowded):
    monkeypatch.setattr(circuit_table, "MAX_CIRCUITS_WITH_CIPHERS", 0 if is_crowded else 1)
    bed = CircuitTestbed()
    bed.say(attempt := bed.build(), b"word")
    hops = [hop for machine in bed.machines for hop in machine.node.circuit_table._admission.hops]
    assert attempt.cells == [b"word"] and len(hops) == 3
    halves = [half for hop in hops[1:] for half in (hop._opener, hop._sealer)]
    assert not (hops[0]._opener or hops[0]._sealer)
    assert set(map(holds_cipher, halves)) == {not is_crowded}
    bed.sim.run(2 * circuit_table.IDLE_CIRCUIT_SWEEP_INTERVAL_S)
    assert not any(map(holds_cipher, halves))


def test_an_idle_link_lets_go_of_its_ciphers_and_its_table_and_still_works():
    rig = LinkTestbed()
    near, far = rig.relay(), rig.relay()
    link = near.node.links.connect(far.address, far.key.public, rig.now)
    link.circuits.update(dict.fromkeys(range(1000)))
    for number in range(1000):
        del link.circuits[number]
    for _ in range(2):
        rig.run(INCOMING_LINK_IDLE_TIMEOUT_S / 2 - 5)
        link.ping(rig.now)
    rig.run(40)
    for each in link, *far.node.links._incoming:
        assert not holds_cipher(each._session.sealer) and not holds_cipher(each._session.opener)
        assert sys.getsizeof(each.circuits) < 300
    end = LinkCircuitEnd(link)
    end.flow_queue.push(CellKind.CREATE, b"", rig.now)
    rig.run(1)
    assert end.cells


def test_the_oldest_idle_outgoing_link_makes_way():
    table, random = Links(Host(Random(1)), max_outgoing=3), Random(2)
    opened = []
    for number in range(5):
        opened.append(table.connect(("20.0.0.1", number), random.randbytes(32), 0))
        if not number:
            LinkCircuitEnd(opened[0])
    assert [link.closed for link in opened] == [False, True, True, False, False]


def test_a_mirror_keeps_documents_by_their_size(monkeypatch):
    monkeypatch.setattr(cache, "MAX_CACHED_DOCUMENT_PARTS", 30)
    reader = OfflineDirectoryClient(relays := [fake_relay(number) for number in range(200)])
    authority_cache = DirectoryCache(reader.host, Links(reader.host), reader.directory_client)
    for serial in range(1, 20):
        authority_cache._keep(consensus := consensus_of(relays, serial), 0)
        request = ConsensusRequest.from_holder(Consensus.empty(NETWORK), NO_DOCUMENT_ID, ())
        name = authority_cache._prepare(consensus, request)
        assert name in authority_cache._documents
        assert sum(len(parts) for _, parts in authority_cache._documents.values()) <= 30


def test_with_less_room_the_largest_holder_gives_way_and_cannot_grow_back(monkeypatch):
    monkeypatch.setattr(admission, "MAX_CIRCUITS_PER_RELAY", 40)
    bed = CircuitTestbed()
    relay = bed.machines[0].node
    hog, modest = many(bed, 30), many(bed, 5, bed.add_user("modest"))
    relay.host.room = 0.5
    relay.circuit_table.shrink_to_memory_limit(bed.sim.now)
    assert not still_open(many(bed, 5))
    assert (still_open(hog[:15]), still_open(hog[15:]), still_open(modest)) == (15, 0, 5)
    relay.host.room = 1
    assert still_open(many(bed, 5)) == 5


@pytest.fixture
def thresholds(monkeypatch):
    """The thresholds that were set for the garbage collector, which stays as it is."""
    settings = []
    monkeypatch.setattr(gc, "set_threshold", lambda *setting: settings.append(setting))
    return settings


def test_a_small_relay_collects_its_young_objects_before_they_are_many(thresholds, monkeypatch):
    world, generations = World(1, relays=1), []
    monkeypatch.setattr(gc, "collect", generations.append)
    memory_usage.monitor_memory(world.relays[0].node, world.sim.now, lambda: 100 * MIB)
    world.sim.run(0.9)
    assert generations == [1] * 4


def test_limits_return_to_normal_although_the_process_stays_large(thresholds, monkeypatch):
    monkeypatch.setattr(gc, "collect", lambda *_: 0)
    world, size = World(1, relays=1), [budget.MAX_RESIDENT_BYTES - 6 * MIB]
    host = world.relays[0].host
    memory_usage.monitor_memory(world.relays[0].node, world.sim.now, lambda: size[0])

    def room_after(seconds, growth=0):
        size[0] += growth
        world.sim.run(seconds)
        return host.room

    assert room_after(50) < 1 == room_after(15) == room_after(1, MIB // 2)
    assert room_after(0.5, 2 * MIB) == room_after(110) < 1 == room_after(15)
    assert room_after(0.5, 4 * MIB) == room_after(600) < 1, (
        "beyond its largest size, a relay must not grow again"
    )
    assert room_after(0.5, -2 * MIB) == 1


def test_only_a_large_relay_stops_for_full_collections(thresholds):
    world, size = World(1, relays=1), [100 * MIB]
    memory_usage.monitor_memory(world.relays[0].node, world.sim.now, lambda: size[0])
    world.sim.run(1)
    assert thresholds[-1][2] == memory_usage.UNREACHABLE_GC_THRESHOLD
    size[0] = budget.MEMORY_WITH_FULL_TABLES_BYTES - 64 * MIB
    world.sim.run(1)
    assert thresholds[-1] == GC_THRESHOLDS


@pytest.mark.slow
def test_a_relay_leaves_no_garbage_that_only_a_full_collection_would_free(request):
    """Users come and go, some of them in mid-transfer, and a relay dies. Then their links expire."""
    world, note = World(1, Weather(rtt=(0.08, 0.3), loss=0.03), relays=9), Original.make("note", [300_000])
    seeder = world.seeder(note)
    world.settle()
    gc.collect()
    gc.disable()
    request.addfinalizer(gc.enable)
    for seconds in 1, 4, 10:
        downloader = world.downloader(note)
        world.sim.run(seconds)
        downloader.machine.kill()
    seeder.machine.kill()
    world.relays.pop().kill()
    world.sim.run(2 * INCOMING_LINK_IDLE_TIMEOUT_S)

    nodes = [relay.node for relay in world.relays]
    roots = [(node.host, node.host.timers, node.links.uplink, node.circuit_table) for node in nodes]
    root_ids = {id(root) for each in roots for root in each}

    def count_dependants():
        objects = (each for each in gc.get_objects() if "lanternfish" in str(type(each).__module__))
        return Counter(type(each) for each in objects if root_ids & set(map(id, gc.get_referents(each))))

    before = count_dependants()
    gc.collect()
    assert count_dependants() == before


def test_a_relay_that_outgrows_its_budget_sheds_idle_links_and_cells(monkeypatch, thresholds):
    monkeypatch.setattr(incoming_links, "MAX_INCOMING_LINKS", 16)
    monkeypatch.setattr(uplink, "MAX_QUEUED_CELLS", 800)
    rig, size = LinkTestbed(), [budget.MEMORY_WITH_FULL_TABLES_BYTES]
    relay = rig.machine("relay")
    relay.key = PrivateKey.generate(rig.random)
    node = relay.start(
        lambda host, now: RelayNode(host, NETWORK, relay.key, relay.address, 1e5, Side.SEED, now)
    )
    memory_usage.monitor_memory(node, rig.now, lambda: size[0])

    def visit(count):
        for _ in range(count):
            rig.user().node.links.connect(relay.address, relay.key.public, rig.now)
            rig.run(1)
        return len(node.links._incoming)

    assert visit(10) == 10
    busy = LinkCircuitEnd(next(iter(node.links._incoming)))
    for _ in range(700):
        busy.flow_queue.push(CellKind.DATA, b"", rig.now)
    size[0] = budget.MAX_RESIDENT_BYTES
    rig.run(2 * memory_usage.MEMORY_CHECK_INTERVAL_S)
    assert node.links.uplink.queued <= 100
    assert len(node.links._incoming) == visit(3) == 2 and not busy.link.closed
    size[0] = budget.MEMORY_WITH_FULL_TABLES_BYTES
    assert visit(3) == 5


@pytest.mark.skipif(sys.platform != "linux", reason="elsewhere only the peak is known")
def test_the_scales_notice_growth():
    before = memory_usage.resident_memory_bytes()
    ballast = mmap.mmap(-1, 64 * MIB)  # The allocator might reuse memory that is resident already.
    for _ in range(64):
        ballast.write(bytes(MIB))
    assert memory_usage.resident_memory_bytes() - before > len(ballast) / 2


@pytest.mark.skipif(sys.platform == "win32", reason="it imitates macOS on POSIX")
@pytest.mark.parametrize(("result", "footprint"), [(0, 5 * MIB), (-1, 5 * MIB), (0, 0), (0, 1 << 60)])
def test_on_macos_the_present_size_is_measured_and_otherwise_the_peak(monkeypatch, result, footprint):
    def proc_pid_rusage(pid, flavour, info):
        assert (pid, flavour) == (os.getpid(), 0)
        info.raw = struct.pack("=16s10Q", b"a UUID", *range(1, 8), footprint, 9, 10)
        return result

    monkeypatch.setattr("lanternfish.system.posix.Path", lambda _: Path("/no/such/file"))
    monkeypatch.setattr("lanternfish.system.posix._LIBC", SimpleNamespace(proc_pid_rusage=proc_pid_rusage))
    monkeypatch.setattr("resource.getrusage", lambda _: SimpleNamespace(ru_maxrss=230 * MIB))
    with monkeypatch.context() as patch:
        patch.setattr(sys, "platform", "darwin")
        size = memory_usage.resident_memory_bytes()
    assert size == (5 if (result, footprint) == (0, 5 * MIB) else 230) * MIB


OUTGROWN_RELAY = """
from lab.world import World
from lanternfish.host import budget
from lanternfish.operator import memory_usage

world, cells = World(1, relays=1), []
memory_usage.monitor_memory(world.relays[0].node, world.sim.now)
while memory_usage.resident_memory_bytes() < budget.MAX_RESIDENT_BYTES + 8 * budget.MIB:
    cells += [bytes([1]) * 1232 for _ in range(1000)]
world.sim.run(1)
cells = cells[::-100]  # The few that outlive the load keep the heap from shrinking at its end.
for seconds in 50, 15:
    world.sim.run(seconds)
    print(world.relays[0].host.room)
"""


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="it depends on the allocator")
def test_a_process_that_has_outgrown_its_largest_size_shrinks_and_gets_its_limits_back():
    command, root = [sys.executable, "-c", OUTGROWN_RELAY], Path(__file__).parents[2]
    rooms = subprocess.run(command, cwd=root, capture_output=True, text=True, check=True).stdout.split()
    assert list(map(float, rooms)) == [1 / budget.TABLE_SHRINK_STEPS, 1]


@pytest.mark.parametrize(
    ("excesses", "restarts"), [((-1, 1, 1, 1, 1), 1), ((-1, 1, -1, 1, -1), 0), ((1, 1, 1, 1, 1), 0)]
)
def test_a_relay_restarts_if_it_has_outgrown_its_largest_size_and_cannot_shrink(
    excesses, restarts, thresholds, monkeypatch
):
    monkeypatch.setattr(gc, "collect", lambda *_: 0)
    monkeypatch.setattr(memory_usage, "RESTART_AFTER_S", 15)
    world, size, asked = World(1, relays=1), [], []
    memory_usage.monitor_memory(world.relays[0].node, world.sim.now, lambda: size[-1], asked.append)
    for excess in excesses:
        size.append(budget.MAX_RESIDENT_BYTES + excess * MIB)
        world.sim.run(10)
    assert len(asked) == restarts


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Windows cannot restart a process in place")
def test_limits_return_to_normal_without_a_restart_after_the_process_has_outgrown_its_largest_size(
    thresholds, monkeypatch
):
    monkeypatch.setattr(gc, "collect", lambda *_: 0)
    world = World(1, relays=1)
    memory_usage.monitor_memory(world.relays[0].node, world.sim.now, lambda: budget.MAX_RESIDENT_BYTES + MIB)
    world.sim.run(300)
    assert world.relays[0].host.room == 1
