import gc
import tracemalloc
from collections import Counter
from functools import partial
from random import Random
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from lab import MBIT
from lab.rigs.onion import MEET, SAY, CircuitTestbed
from lanternfish.host import UNSYNCED_VALUE_KEY, Host, no_op_callback
from lanternfish.link import CellKind
from lanternfish.onion import CloseReason
from lanternfish.onion.layers import encode_cell_plaintext
from lanternfish.relay import admission, replays
from lanternfish.relay.circuit_table import SHUTDOWN_DRAIN_TIME_S
from lanternfish.relay.forwarding import ForwardingHop
from lanternfish.relay.hop import CIRCUIT_IDLE_TIMEOUT_S, Hop


def many(bed, count, user=None, path=(0,)):
    attempts = []
    for _ in range(count):
        attempts.append(bed.begin(path=path, user=user))
        bed.sim.run(0.03)
    bed.sim.run(2)
    return attempts


def still_open(attempts):
    return sum(attempt.circuit.is_open for attempt in attempts)


def test_one_address_may_hold_several_hundred_circuits():
    assert still_open(many(CircuitTestbed(), 500)) == 500


def test_one_address_has_a_limit_that_spares_others(monkeypatch):
    monkeypatch.setattr(admission, "PER_USER_CIRCUIT_LIMITS", admission.SourceLimits(20, 100, 100))
    bed = CircuitTestbed()
    attempts = many(bed, 30)
    assert (still_open(attempts), attempts[-1].why) == (20, CloseReason.BUSY)
    assert bed.build(user=bed.add_user("other")).circuit.is_open


def test_handshakes_from_one_address_are_rationed(monkeypatch):
    monkeypatch.setattr(admission, "PER_USER_CIRCUIT_LIMITS", admission.SourceLimits(100, 1, 10))
    bed = CircuitTestbed()
    assert 10 <= still_open(many(bed, 30)) <= 13
    bed.sim.run(5)
    assert bed.build().circuit.is_open


def test_in_a_full_table_the_largest_holder_gives_way(monkeypatch):
    monkeypatch.setattr(admission, "MAX_CIRCUITS_PER_RELAY", 30)
    bed = CircuitTestbed()
    hog = many(bed, 40)
    newcomer = many(bed, 5, bed.add_user("newcomer"))
    assert (still_open(hog), still_open(newcomer), bed.held[0]) == (25, 5, 30)


def test_the_largest_holder_loses_its_newest_circuits_and_keeps_those_from_before_a_flood(monkeypatch):
    monkeypatch.setattr(admission, "MAX_CIRCUITS_PER_RELAY", 30)
    bed = CircuitTestbed()
    before_the_flood = many(bed, 5)
    flood = many(bed, 25)
    many(bed, 5, bed.add_user("newcomer"))
    assert (still_open(before_the_flood), still_open(flood)) == (5, 20)


def test_a_crowded_uplink_refuses_new_circuits():
    bed = CircuitTestbed(upload=20_000)  # a fair share for sixteen circuits
    attempts = []
    for _ in range(40):
        attempts.append(attempt := bed.begin(path=(0,)))

        def flood(now, circuit=attempt.circuit):
            circuit.send(SAY, b"", now)
            if not circuit.closed:
                bed.user.host.timer(lambda now: flood(now, circuit), now + 0.3)

        flood(bed.sim.now)
        bed.sim.run(2)
    assert 10 <= still_open(attempts) <= 25
    assert attempts[-1].why is CloseReason.BUSY


def test_abandoned_circuits_are_forgotten():
    bed = CircuitTestbed()
    attempt = bed.build()
    attempt.circuit._timer.cancel()
    bed.sim.run(CIRCUIT_IDLE_TIMEOUT_S + 5)
    assert bed.held == [0, 0, 0]


def test_cells_from_later_hops_do_not_keep_an_abandoned_circuit_alive():
    bed = CircuitTestbed(relays=4)
    abandoned, peer = bed.build(MEET + b"c"), bed.build(MEET + b"c", (3, 2), bed.add_user("peer"))
    abandoned.circuit._timer.cancel()
    (last,) = (
        hop
        for hop in bed.machines[2].node.circuit_table._admission.hops
        if hop._link.address == bed.relays[1].address
    )
    until = bed.sim.now + CIRCUIT_IDLE_TIMEOUT_S + 5
    while bed.sim.now < until:
        last.heard_at = bed.sim.now  # A hostile last hop never gives the circuit up.
        bed.say(peer, b"still here")
    assert abandoned.cells
    assert bed.held[:2] == [0, 0]


@pytest.mark.parametrize("sender", ["user", "relay"])
def test_a_relay_ends_a_circuit_whose_key_has_sealed_too_many_cells_in_either_direction(monkeypatch, sender):
    monkeypatch.setattr("lanternfish.relay.hop.CELLS_PER_KEY", 10)
    bed = CircuitTestbed()
    attempt = bed.build(MEET + b"nobody comes", path=(0,))
    (hop,) = bed.machines[0].node.circuit_table._admission.hops
    bed.sim.run(4)
    assert attempt.circuit.is_open
    for _ in range(11):
        if sender == "user":
            attempt.circuit.send(SAY, b"", bed.sim.now)
        else:
            hop._sealer.seal(b"")
    bed.sim.run(4)
    assert attempt.why is CloseReason.DESTROYED


def test_a_draining_relay_closes_circuits_gradually_and_takes_no_more():
    bed = CircuitTestbed()
    attempts = many(bed, 40, path=(0, 1, 2))
    bed.machines[1].node.circuit_table.drain(bed.sim.now)
    assert bed.build().why is CloseReason.BUSY
    bed.sim.run(SHUTDOWN_DRAIN_TIME_S / 4)
    assert 15 <= still_open(attempts) <= 35
    bed.sim.run(SHUTDOWN_DRAIN_TIME_S)
    assert {attempt.why for attempt in attempts} == {CloseReason.DESTROYED}
    assert bed.held == [0, 0, 0]


def _tamper(inner):
    return [inner[:100] + bytes([inner[100] ^ 1]) + inner[101:]]


@pytest.mark.parametrize(
    ("misdeed", "arrive"),
    [
        (_tamper, 0),
        (lambda inner: [inner] * 3, 1),
        (lambda inner: [encode_cell_plaintext(SAY, b"forged"), inner], 1),
    ],
)
def test_what_a_hostile_guard_alters_replays_or_injects_dies_at_the_middle(monkeypatch, misdeed, arrive):
    bed = CircuitTestbed()
    attempt = bed.build()
    bed.sim.run(1)
    guard, honest = bed.machines[0].node.circuit_table, ForwardingHop._forward
    passed_on = []

    def forward(hop, inner, now):
        if hop._table is not guard:
            passed_on.append(inner)
        for cell in misdeed(inner) if hop._table is guard else [inner]:
            honest(hop, cell, now)

    monkeypatch.setattr(ForwardingHop, "_forward", forward)
    bed.say(attempt, b"hello")
    assert len(passed_on) == arrive
    assert attempt.cells == [b"hello"] * arrive
    assert bed.machines[1].host.drops["layer forged or replayed"] > 0


def test_what_a_hostile_middle_sends_back_never_reaches_the_user_and_ends_the_circuit():
    bed = CircuitTestbed()
    attempt = bed.build()
    (hop,) = bed.machines[1].node.circuit_table._admission.hops
    bed.say(attempt, b"real")
    hop._backward(CellKind.DATA, encode_cell_plaintext(SAY, b"forged").ljust(2000, b"\0"), bed.sim.now)
    bed.sim.run(1.5)
    assert attempt.cells == [b"real"]
    assert attempt.why is CloseReason.FORGED and bed.held == [0, 0, 0]
    assert not bed.user.paths.shunned and not bed.user.paths.lost_guards


def test_a_cell_that_a_hop_sends_back_twice_ends_the_circuit():
    bed = CircuitTestbed()
    attempt = bed.build()
    (hop,) = bed.machines[1].node.circuit_table._admission.hops
    (last,) = bed.machines[2].node.circuit_table._admission.hops
    cell = last._sealer.seal(encode_cell_plaintext(SAY, b"once"))
    for _ in range(2):
        hop._backward(CellKind.DATA, cell, bed.sim.now)
    bed.sim.run(1.5)
    assert attempt.cells == [b"once"] and attempt.why is CloseReason.FORGED


def test_nobody_off_the_path_can_end_a_circuit_with_a_forged_cell():
    """Not the peer, not a stranger at any hop who knows the circuit's ids, and not whoever holds the wire."""
    bed = CircuitTestbed(relays=4)
    ours, peer = bed.build(MEET + b"c"), bed.build(MEET + b"c", (3, 1, 2), bed.add_user("peer"))
    stranger, random = bed.add_user("stranger"), bed.sim.random
    hops = [hop for machine in bed.machines for hop in machine.node.circuit_table._admission.hops]
    at = {machine.address: machine for machine in bed.machines}

    def meddle(sender, to, datagram, now):
        if sender.address in at and to in at:
            for copy in datagram, datagram[:-1] + bytes([datagram[-1] ^ 1]):
                bed.sim.inject(copy, sender.address, at[to])
        return True

    bed.sim.taps.append(meddle)
    for _ in range(10):
        peer.circuit.send(SAY, random.randbytes(99), bed.sim.now)
        peer.circuit._flow_queue.push(CellKind.DATA, random.randbytes(1000), bed.sim.now)
        for relay in bed.relays:
            link = stranger.links.connect(relay.address, relay.key, bed.sim.now)
            for hop in hops:
                link.send(CellKind.DATA, hop._circuit_id, random.randbytes(1000), bed.sim.now)
        bed.sim.run(0.5)
    assert ours.circuit.is_open and len(ours.cells) == 10


def test_a_replayed_create_is_not_acted_on_again():
    bed = CircuitTestbed()
    attempt = bed.begin()
    create, link = attempt.circuit._handshake.create, attempt.circuit._link
    bed.sim.run(2)
    attempt.circuit.close(bed.sim.now)
    link.create_flow_queue(77).push(CellKind.CREATE, create, bed.sim.now)
    bed.sim.run(1)
    assert bed.held == [0, 0, 0]
    assert bed.machines[0].node.circuit_table.status()["circuits_admitted"] == 1


@pytest.mark.parametrize(
    ("age_s", "ending"),
    [
        (1, "stop"),
        (1, "kill"),
        (6, "power cut"),
        pytest.param(
            1,
            "power cut",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the last seconds are not yet synced"
            ),
        ),
    ],
)
def test_a_replayed_create_is_not_acted_on_after_a_restart(age_s, ending):
    bed = CircuitTestbed(relays=1)
    relay, create = bed.machines[0], bed.begin(path=(0,)).circuit._handshake.create
    bed.sim.run(age_s)
    assert relay.node.circuit_table.status()["circuits_admitted"] == 1
    if ending == "stop":
        relay.node.circuit_table.drain(bed.sim.now)
        bed.sim.run(0.2)
    if ending != "kill":
        relay.memory.pop(UNSYNCED_VALUE_KEY)
    relay.restart()
    link = bed.add_user("replayer").links.connect(relay.address, bed.relays[0].key, bed.sim.now)
    link.create_flow_queue(77).push(CellKind.CREATE, create, bed.sim.now)
    bed.sim.run(2)
    assert link.is_open and relay.node.circuit_table.status()["circuits_admitted"] == 0


def test_creates_that_outlasted_a_kill_reach_the_synced_pages():
    creates = [b"\0" + number.to_bytes(8) for number in range(replays.MAX_UNSYNCED_FINGERPRINTS)]
    log = replays.ReplayLog(killed := Host(Random(1)))
    for create in creates:
        log.append(create, 0)
    replays.ReplayLog(
        restarted := Host(Random(1), 0, {UNSYNCED_VALUE_KEY: killed.unsaved[UNSYNCED_VALUE_KEY]})
    )
    assert UNSYNCED_VALUE_KEY not in restarted.unsaved
    seen = replays.ReplayLog(Host(Random(1), 0, restarted.unsaved)).restore_cache()
    assert all(create in seen for create in creates)


def test_the_saved_memory_of_creates_is_bounded_and_keeps_the_newest():
    memory, creates = {}, [b"\0" + number.to_bytes(8) for number in range(100_000)]
    for start in range(0, len(creates), 20_000):
        log = replays.ReplayLog(host := Host(Random(1), 0, memory))
        for create in creates[start : start + 20_000]:
            log.append(create, 0)
        log.save(0)
        memory = memory | host.unsaved
    seen = replays.ReplayLog(Host(Random(1), 0, memory)).restore_cache()
    assert all(create in seen for create in creates[-replays.REPLAY_CACHE_ENTRIES_PER_GENERATION :])
    assert creates[0] not in seen and sum(map(len, memory.values())) < 600_000


def test_the_memory_of_creates_is_bounded(monkeypatch):
    monkeypatch.setattr(replays, "REPLAY_CACHE_ENTRIES_PER_GENERATION", 10)
    seen = replays.ReplayCache()
    creates = [bytes([0, n]) + bytes(40) for n in range(30)]
    for create in creates:
        seen.add(create)
    assert [create in seen for create in creates] == [False] * 10 + [True] * 20


def test_a_full_memory_of_creates_knows_them_all_and_takes_under_a_megabyte():
    random = Random(1)
    creates = [random.randbytes(9) for _ in range(2 * replays.REPLAY_CACHE_ENTRIES_PER_GENERATION)]
    tracemalloc.start()
    try:
        seen = replays.ReplayCache()
        for create in creates:
            seen.add(create)
        _, peak = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert all(create in seen for create in creates) and random.randbytes(9) not in seen
    assert peak < 1_000_000


def test_junk_for_unknown_circuits_gets_few_answers():
    bed = CircuitTestbed()
    link = bed.build(path=(0,)).circuit._link
    bed.sim.run(1)
    before = bed.machines[0].up.packets
    for circuit_id in range(1, 2001):
        flow_queue = link.create_flow_queue(circuit_id)
        flow_queue.push(CellKind.DATA, b"", bed.sim.now)
        flow_queue.close()
        bed.sim.run(0.001)
    assert bed.machines[0].host.drops["no such circuit"] > 1000
    assert 0 < bed.machines[0].up.packets - before < 400


@pytest.mark.parametrize("closer", ["user", "service"])
def test_a_closed_circuit_is_freed_without_waiting_for_the_collector(closer, request):
    """A busy relay may go for many minutes between full collections."""

    def serve(end, _request, now):
        end.on_cell = lambda *_: end.close(bed.sim.now)
        end.on_close = partial(no_op_callback, end)
        return b""

    bed = CircuitTestbed()
    circuit_table = bed.machines[2].node.circuit_table
    circuit_table._services[9] = serve
    gc.disable()
    request.addfinalizer(gc.enable)
    attempt = bed.build(b"\x09")
    if closer == "user":
        attempt.circuit.close(bed.sim.now)
    bed.say(attempt, b"bye")
    assert bed.held == [0, 0, 0]
    assert not [each for each in gc.get_objects() if isinstance(each, Hop) and each._table is circuit_table]


def neighbours(count: int) -> tuple[admission.AdmissionControl, list[SimpleNamespace]]:
    """A slow relay's admission, and links from that many listed relays."""
    bed = CircuitTestbed(upload=5 * MBIT)
    node = bed.machines[0].node
    node.links.is_relay = lambda address: True
    links = [SimpleNamespace(address=(f"10.9.{number}.1", 7000)) for number in range(count)]
    return admission.AdmissionControl(node.host, node.links), links


def test_a_refusal_does_not_show_which_neighbour_has_just_sent_a_circuit():
    table, (guard, *crowd) = neighbours(200)
    for link in [*crowd[:1] * 40, *crowd[1:8] * 20, *crowd]:
        table.admit_or_refuse(link, 0)
    table.forget_idle_sources(0)
    assert all(isinstance(table.admit_or_refuse(guard, 0), admission.CircuitSource) for _ in range(10))


def full_table(monkeypatch, holdings: list[int]) -> tuple[admission.AdmissionControl, list[SimpleNamespace]]:
    """A table that is full of hops from relays, each of which holds that many, and one more relay."""
    monkeypatch.setattr(admission, "MAX_CIRCUITS_PER_RELAY", sum(holdings))
    table, links = neighbours(len(holdings) + 1)
    for link, held in zip(links, holdings, strict=False):
        for _ in range(held):
            table.add(hop := Mock(), table.admit_or_refuse(link, 0), 0)
            hop.destroy = lambda now, hop=hop: table.remove(hop)
    return table, links


def test_a_full_table_does_not_show_which_neighbour_holds_many_circuits(monkeypatch):
    table, links = full_table(monkeypatch, [40, *[5] * 40])
    assert {table.admit_or_refuse(link, 10) for link in links} == {admission.CircuitRefusal.MEMORY}


def test_idle_circuits_spread_over_many_relays_give_way_to_new_circuits_from_any_relay(monkeypatch):
    table, links = full_table(monkeypatch, [40, *[5] * 40])
    hops = list(table.hops)
    for hop in hops:
        hop.heard_at = 29
    revived, idlest, idle = hops[70], hops[100], hops[3]
    revived.heard_at, idlest.heard_at, idle.heard_at = 0, 1, 2
    table.forget_idle_sources(30)
    revived.heard_at = 30
    assert all(isinstance(table.admit_or_refuse(link, 30), admission.CircuitSource) for link in links)
    for link, evicted in (links[0], idlest), (links[-1], idle):
        assert evicted in table.hops
        table.add(Mock(), table.admit_or_refuse(link, 30), 30)
        assert evicted not in table.hops and len(table.hops) == len(hops)
    assert {table.admit_or_refuse(link, 30) for link in links} == {admission.CircuitRefusal.MEMORY}


def test_a_relay_that_holds_a_large_part_of_a_full_table_gives_way_to_other_relays(monkeypatch):
    table, (hoarder, *_, newcomer) = full_table(monkeypatch, [100, *[5] * 20])
    assert table.admit_or_refuse(hoarder, 10) is admission.CircuitRefusal.MEMORY
    table.add(Mock(), table.admit_or_refuse(newcomer, 10), 10)
    assert sorted(Counter(table.hops.values()).values()) == [1, *[5] * 20, 99]


def test_a_user_gets_the_newest_place_in_a_table_that_relays_have_filled(monkeypatch):
    table, _ = full_table(monkeypatch, [40, *[5] * 40])
    *older, _newest = table.hops
    table._links.is_relay = lambda address: False
    user = SimpleNamespace(address=("10.8.0.1", 7000), neighbour_key=b"")
    table.add(hop := Mock(), table.admit_or_refuse(user, 10), 10)
    assert list(table.hops) == [*older, hop]


@pytest.mark.parametrize(("flooders", "room_left"), [(1, True), (100, False)])
def test_relays_together_get_a_bounded_number_of_handshakes(flooders, room_left):
    table, (honest, *crowd) = neighbours(flooders + 1)
    answers = [table.admit_or_refuse(crowd[step % flooders], step / 200) for step in range(12_000)]
    admitted = sum(isinstance(answer, admission.CircuitSource) for answer in answers)
    assert (
        admitted
        <= admission.ALL_RELAYS_HANDSHAKE_BURST
        + 60 * admission.ALL_RELAYS_HANDSHAKES_PER_CELL * admission.MIN_UPLINK_CELLS_PER_S
    )
    assert (
        all(isinstance(table.admit_or_refuse(honest, 60), admission.CircuitSource) for _ in range(10))
        is room_left
    )


@pytest.mark.parametrize("pattern", ["2600:1:2:{:x}::1", "2600:1:{:x}::1"])
def test_a_user_who_came_during_a_flood_from_many_addresses_is_served_soon_after_it(pattern):
    table, _ = neighbours(0)
    table._links.is_relay = lambda address: False
    reader = SimpleNamespace(address=("10.8.0.1", 7000), neighbour_key=b"")
    for number in range(8000):
        flooder = SimpleNamespace(address=(pattern.format(number), 7000), neighbour_key=b"")
        table.admit_or_refuse(reader if number % 80 == 79 else flooder, number / 80)
        if number % 240 == 0:
            table.forget_idle_sources(number / 80)
    answers = []
    for now in range(100, 140):
        table.forget_idle_sources(now)
        answers.append(table.admit_or_refuse(reader, now))
    assert all(isinstance(answer, admission.CircuitSource) for answer in answers[15:])


def test_new_users_share_a_limit_that_spares_their_first_circuits_and_established_users(monkeypatch):
    monkeypatch.setattr(admission, "NEW_USERS_HANDSHAKES_PER_CELL", 1e-9)
    monkeypatch.setattr(admission, "NEW_USERS_HANDSHAKE_BURST", 1)
    bed = CircuitTestbed()
    assert still_open(many(bed, 20)) == admission.UNPACED_CIRCUITS_PER_USER + 1
    assert still_open(many(bed, 20, bed.add_user("other"))) == admission.UNPACED_CIRCUITS_PER_USER
    bed.sim.run(admission.NEW_USER_S)
    assert still_open(many(bed, 20)) == 20


def test_a_user_gets_a_circuit_although_a_neighbour_in_the_same_source_floods():
    table, _ = neighbours(0)
    table._links.is_relay = lambda address: False
    neighbour, user = (
        SimpleNamespace(address=(f"2600:1:2:{number}00::1", 7000), neighbour_key=b"") for number in (1, 2)
    )
    for _ in range(1000):
        table.admit_or_refuse(neighbour, 0)
    assert isinstance(table.admit_or_refuse(user, 0), admission.CircuitSource)


def flood_from_a_shared_source(households: int) -> Counter[str]:
    """Counts the admitted circuits of a flood, of its neighbour in one /48, and of a user elsewhere."""
    table, _ = neighbours(0)
    table._links.is_relay, admitted = lambda address: False, Counter()

    def ask(who, ip, now):
        link = SimpleNamespace(address=(ip, 7000), neighbour_key=b"")
        admitted[who] += isinstance(table.admit_or_refuse(link, now), admission.CircuitSource)

    for tick in range(-1000, 6000):
        if tick >= 0:
            ask("flood", f"2600:1:2:{1 + tick % households:x}{tick % 256:02x}::1", tick / 100)
        if tick % 50 == 0:
            ask("neighbour", "2600:1:2::1", tick / 100)
            ask("elsewhere", "30.0.0.1", tick / 100)
        if tick % 300 == 0:
            table.forget_idle_sources(tick / 100)
    return admitted


def test_a_household_cannot_spend_its_neighbours_handshakes_and_a_whole_source_counts_at_most_twice():
    one, many = flood_from_a_shared_source(1), flood_from_a_shared_source(255)
    assert one["neighbour"] == one["elsewhere"] == many["elsewhere"] == 140
    assert many["flood"] < 2 * (one["flood"] + one["neighbour"])


class SharedSource:
    """A relay's admission, at which the households of one /48 open a circuit a second."""

    def __init__(self):
        self.table, self.now = neighbours(0)[0], 0
        self.table._links.is_relay = lambda address: False

    def open(self, household):
        link = SimpleNamespace(address=(f"2600:1:2:{household:x}00::1", 7000), neighbour_key=b"")
        self.now += 1
        answer = self.table.admit_or_refuse(link, self.now)
        if isinstance(answer, admission.CircuitRefusal):
            return answer
        self.table.add(hop := Hoarded(), answer, self.now, link.address)
        return hop

    def hoard(self, household, count=2 * admission.PER_USER_CIRCUIT_LIMITS.hops):
        return sum(isinstance(self.open(household), Hoarded) for _ in range(count))


class Hoarded:
    def charge_to(self, user):
        """A circuit that only takes up room sends nothing."""


def test_a_household_that_holds_all_its_sources_circuits_leaves_room_for_a_neighbour():
    source = SharedSource()
    assert source.hoard(1) == admission.PER_USER_CIRCUIT_LIMITS.hops
    assert source.open(1) is admission.CircuitRefusal.SOURCE_HOPS
    assert isinstance(source.open(2), Hoarded)


def test_a_household_that_takes_its_sources_last_circuit_leaves_room_for_a_busy_neighbour():
    source = SharedSource()
    source.hoard(1, admission.PER_USER_CIRCUIT_LIMITS.hops - 1)
    for _ in range(32):
        source.table.remove(source.open(2))
    assert isinstance(source.open(1), Hoarded)
    assert isinstance(source.open(2), Hoarded)


def test_so_does_one_that_took_it_long_after_the_neighbours_burst():
    source = SharedSource()
    source.hoard(1, admission.PER_USER_CIRCUIT_LIMITS.hops - 1)
    for _ in range(60):  # Its handshakes are forgotten, so the neighbour will have made more of them.
        source.now += 60
        source.table.forget_idle_sources(source.now)
    for _ in range(32):
        source.now -= 1  # They all come in one instant.
        source.table.remove(source.open(2))
    source.now += 60
    assert isinstance(source.open(1), Hoarded)
    source.now += 60
    assert isinstance(source.open(2), Hoarded)


def test_several_households_that_hoard_circuits_leave_room_and_a_whole_source_counts_at_most_twice():
    source = SharedSource()
    held = [source.hoard(household) for household in range(1, 16)]
    assert held[:5] == [1024, 512, 256, 128, 64] and sum(held) <= 2 * admission.PER_USER_CIRCUIT_LIMITS.hops
    for hop in list(source.table.hops):
        source.table.remove(hop)
    assert source.hoard(1) == 1024


def test_households_are_bounded_and_forgotten(monkeypatch):
    monkeypatch.setattr(admission, "MAX_TRACKED_HOUSEHOLDS", 10)
    source = SharedSource()
    kept, *closed = (source.open(household) for household in range(1, 21))
    assert len(source.table._households) == 10
    for hop in closed:
        source.table.remove(hop)
    for _ in range(10):
        source.table.forget_idle_sources(source.now)
    assert len(source.table._households) == 1 and list(source.table._household_of_hop) == [kept]


@pytest.mark.parametrize("households", [2, 3, 8])
def test_a_user_gets_its_share_of_the_handshakes_although_several_households_in_its_source_flood(households):
    admitted = flood_from_a_shared_source(households)
    before_the_flood = 20
    assert admitted["neighbour"] - before_the_flood >= 0.5 * min(120, admitted["flood"] / households)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the user asks for more than any of them")
def test_a_user_gets_its_circuits_although_several_households_in_the_same_source_flood():
    assert flood_from_a_shared_source(255)["neighbour"] == 140
