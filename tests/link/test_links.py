from itertools import pairwise

import pytest

from lab.rigs.link import LinkTestbed, arrivals
from lanternfish.link import MAX_MESSAGE_BYTES, CellKind
from lanternfish.link.encrypted import incoming, outgoing
from lanternfish.wire import sizes


def pair(**weather):
    rig = LinkTestbed(**weather)
    return rig, rig.user(), rig.relay(20)


def test_cells_pushed_before_the_link_opens_arrive_one_round_trip_later():
    rig, user, relay = pair()
    end = rig.circuit(user, relay)
    end.flow_queue.push(CellKind.CREATE, b"", rig.now)
    assert rig.run_until(lambda: end.cells) == pytest.approx(2 * 0.19, abs=0.03)
    assert end.link.rtt == pytest.approx(0.19, abs=0.02)


def test_messages_keep_their_length():
    rig, user, relay = pair()
    heard, messages = [], [b"", b"a\0", b"b" * MAX_MESSAGE_BYTES]
    relay.node.links.message_handlers[7] = lambda link, body, now: heard.append(body)
    link = user.node.links.connect(relay.address, relay.key.public, rig.now)
    for message in messages:
        link.send_message(7, message, rig.now)
    link.send_message(8, b"nobody listens", rig.now)
    rig.run(1)
    assert heard == messages


def test_an_observer_sees_one_size_and_nothing_that_two_links_share():
    rig, user, relay = pair()
    seen = {}
    rig.taps.append(lambda sender, to, datagram, now: seen.setdefault(to, []).append(datagram))
    other = rig.relay(20)
    rig.steady(user, relay, 20), rig.steady(user, other, 20)
    rig.run(2)
    assert {len(datagram) for datagrams in seen.values() for datagram in datagrams} == {sizes.CELL_SIZE}
    words = [
        {(at, d[at : at + 4]) for d in seen[machine.address] for at in range(0, 128, 4)}
        for machine in (relay, other)
    ]
    assert not words[0] & words[1]


@pytest.mark.parametrize("seed", range(3))
def test_a_link_survives_bursts_of_loss_and_mangling_and_delivers_nothing_twice(seed):
    rig, user, relay = pair(seed=seed, rtt=0.3, loss=0.05, burst=3, garble=0.05, duplicate=0.05)
    end = rig.steady(user, relay, 5)
    rig.run(300)
    pushed = [pushed for _, pushed in arrivals(end, relay)]
    assert end.lost_at is None
    assert len(set(pushed)) == len(pushed) > 0.85 * 1500


@pytest.mark.parametrize("seed", range(3))
def test_a_link_that_reorders_delivers_every_cell_exactly_once_across_changes_of_keys(monkeypatch, seed):
    monkeypatch.setattr(outgoing, "REKEY_AFTER_S", 40)
    rig, user, relay = pair(seed=seed, reorder=0.25, max_hold=0.5, duplicate=0.05)
    end = rig.circuit(user, relay)
    end.flow_queue.push(CellKind.CREATE, b"", rig.now)
    rig.run(3)
    first_keys = end.link._session
    for number in range(1, 3000):
        end.flow_queue.push(CellKind.DATA, number.to_bytes(8), rig.now)
        rig.run(0.04)
    rig.run(1)
    numbers = [number for _, number in arrivals(end, relay)]
    assert end.link._session is not first_keys
    assert numbers != sorted(numbers) == list(range(3000))


def test_many_dead_neighbours_get_few_hellos_each_and_one_alone_gets_them_all():
    def hellos_each(neighbours):
        rig = LinkTestbed()
        relay, dead = rig.relay(5), [rig.relay() for _ in range(neighbours)]
        for machine in dead:
            machine.kill()
            relay.node.links.connect(machine.address, machine.key.public, rig.now)
        rig.run(6)
        return relay.up.packets / neighbours

    assert hellos_each(1) == 28
    assert 4 <= hellos_each(50) < 7


def test_a_link_to_nobody_fails_in_seconds():
    rig, user, relay = pair()
    relay.kill()
    end = rig.circuit(user, relay)
    assert rig.run_until(lambda: end.lost_at) < 5.1
    assert not user.node.links.dialling


@pytest.mark.parametrize("victim", ["user", "relay"])
def test_a_busy_link_notices_a_death_in_seconds(victim):
    rig, user, relay = pair()
    end = rig.steady(user, relay, 200)
    rig.run(10)
    survivor = end if victim == "relay" else relay.node.sinks[end.id]
    (relay if victim == "relay" else user).kill()
    assert rig.run_until(lambda: survivor.lost_at) < 4


def test_a_create_on_an_idle_link_finds_a_death_in_seconds():
    rig, user, relay = pair()
    slow = rig.steady(user, relay, 0.5)
    rig.run(100)
    relay.kill()
    rig.circuit(user, relay).flow_queue.push(CellKind.CREATE, b"", rig.now)
    assert rig.run_until(lambda: slow.lost_at) < 4


def test_a_slow_link_hardly_chatters():
    rig, user, relay = pair(loss=0.03)
    rig.steady(user, relay, 2)
    rig.run(30)
    before = relay.node.links.uplink.sent_cells
    rig.run(320)
    acknowledgements = 320 * 2 / 16
    assert relay.node.links.uplink.sent_cells - before < 1.1 * acknowledgements


def test_a_restart_ends_old_circuits_at_once_and_spares_one_being_built():
    rig, user, relay = pair()
    old = rig.circuit(user, relay)
    old.flow_queue.push(CellKind.CREATE, b"", rig.now)
    rig.run(5)
    relay.restart()
    new = rig.circuit(user, relay)
    new.flow_queue.push(CellKind.CREATE, b"", rig.now)
    assert rig.run_until(lambda: old.lost_at) < 0.25
    new.flow_queue.push(CellKind.CREATE, b"", rig.now)
    assert rig.run_until(lambda: new.cells) < 0.45
    assert new.lost_at is None


@pytest.mark.parametrize("seed", range(3))
def test_a_restarted_neighbours_new_clock_is_not_taken_for_a_queue(seed):
    rig = LinkTestbed(seed)
    user, relay = rig.user(), rig.relay()
    rig.circuit(user, relay).flow_queue.push(CellKind.CREATE, b"", rig.now)
    rig.run(5)
    relay.restart()
    new = rig.circuit(user, relay)
    for _ in range(2):
        new.flow_queue.push(CellKind.CREATE, b"", rig.now)
        rig.run(1)
    for _ in range(10):
        new.link.ping(rig.now)
        rig.run(0.2)
    assert new.link.is_open
    assert user.node.links.downlink_witnesses.reading(rig.now).queue_s < 0.02


def test_new_keys_lose_no_cell(monkeypatch):
    monkeypatch.setattr(outgoing, "REKEY_AFTER_S", 40)
    rig, user, relay = pair()
    indices = set()
    rig.taps.append(lambda sender, to, datagram, now: (sender is user and indices.add(datagram[:4])) or None)
    end = rig.steady(user, relay, 20)
    rig.run(190)
    assert len(indices) >= 4
    pushed = [pushed for _, pushed in arrivals(end, relay)]
    assert pushed[-1] > 189e6
    assert max(later - earlier for earlier, later in pairwise(pushed)) < 1.5e6 / 20
    assert len(relay.node.links.by_index) == len(user.node.links.by_index) == 1


@pytest.mark.parametrize("trouble", ["first half lost", "second half lost", "reply lost", "reordered"])
def test_new_keys_come_despite_trouble_with_their_cells(monkeypatch, trouble):
    monkeypatch.setattr(outgoing, "REKEY_AFTER_S", 100)
    rig, user, relay = pair()
    end = rig.steady(user, relay, 20)
    rig.run(1)
    cls, kind, halves = {
        "first half lost": (incoming.IncomingLink, CellKind.REKEY, [1]),
        "second half lost": (incoming.IncomingLink, CellKind.REKEY, [0]),
        "reordered": (incoming.IncomingLink, CellKind.REKEY, [1, 0]),
        "reply lost": (outgoing.OutgoingLink, CellKind.REKEYED, []),
    }[trouble]
    first_keys, deliver, caught = end.link._session, cls._on_control, []

    def meddle(link, _, body, now):
        caught.append(body)
        if kind is CellKind.REKEYED or len(caught) == 2:
            monkeypatch.setattr(cls, "_on_control", deliver)
            for half in halves:
                deliver(link, kind, caught[half], now)

    monkeypatch.setattr(cls, "_on_control", meddle)
    rig.run_until(lambda: caught, 130)
    rig.run_until(lambda: end.link._session is not first_keys, 40)
    rig.run(20)
    pushed = [pushed for _, pushed in arrivals(end, relay)]
    assert pushed[-1] > (rig.now - 1) * 1e6
    assert max(later - earlier for earlier, later in pairwise(pushed)) < 1.5e6 / 20


def test_a_link_follows_its_user_to_a_new_address():
    rig, user, relay = pair(loss=0.05)
    end = rig.steady(user, relay, 100)
    rig.run(2)
    user.change_address()
    rig.run(10)
    assert end.lost_at is None
    assert end.cells[-1][0] > rig.now - 1


def test_a_forged_source_cannot_aim_a_link_at_a_victim():
    rig, user, relay = pair()
    victim = rig.relay(20)
    end = rig.steady(user, relay, 1)
    rig.run(3)
    flood = relay.node.sinks[end.id].flow_queue
    flood.source = lambda now: b""
    flood.wake(rig.now)
    forged, answered = [], []

    def forge(sender, to, datagram, now):
        if sender is user:
            forged.append(rig.inject(datagram, victim.address, relay))
            return False
        if to == victim.address:
            answered.append(datagram)
        return True

    rig.taps.append(forge)
    rig.run(3)
    assert 0 < len(answered) <= len(forged)


def test_a_neighbour_cannot_aim_a_link_at_a_victim_by_answering_a_challenge_that_it_never_saw():
    rig, user, relay = pair()
    victim = rig.user()
    end = rig.steady(user, relay, 10)
    rig.run(3)

    def forge_source(sender, to, datagram, now):
        if sender is user:
            rig.inject(datagram, victim.address, relay)
        return sender is not user

    rig.taps.append(forge_source)
    for _ in range(5):
        end.link.send(CellKind.RESPONSE, 0, rig.random.randbytes(16), rig.now)
        rig.run(0.2)
    assert relay.node.sinks[end.id].link.address == user.address


def test_a_user_keeps_its_nat_open_and_unused_links_expire():
    rig, user, relay = pair()
    end = rig.circuit(user, relay)
    end.flow_queue.push(CellKind.CREATE, b"", rig.now)
    rig.run(500)
    relay.node.sinks[end.id].flow_queue.push(CellKind.DATA, b"", rig.now)
    rig.run(1)
    assert len(end.cells) == 2
    end.link.circuits.clear(), relay.node.sinks[end.id].link.circuits.clear()
    rig.run(2 * incoming.INCOMING_LINK_IDLE_TIMEOUT_S)
    assert user.node.status(rig.now)["links"] == relay.node.status(rig.now)["links"] == 0


def test_a_relay_reaches_itself_without_the_network():
    rig, _, relay = pair()
    end = rig.circuit(relay, relay)
    end.flow_queue.push(CellKind.CREATE, b"", rig.now)
    rig.run(0.01)
    assert end.cells
    assert relay.up.bytes == 0


@pytest.mark.parametrize("seed", range(3))
def test_a_saturated_uplink_does_not_hold_up_pings(seed):
    rig = LinkTestbed(seed, rtt=0.3, loss=0.05, burst=2)
    relay, other = rig.relay(5), rig.relay(100)
    other.node.links.on_unknown_circuit = lambda *_: None  # so nothing comes back but answers to pings
    ends = [rig.bulk(relay, other) for _ in range(200)]
    rig.run(40)
    assert ends[0].lost_at is None
    assert not relay.host.drops["stale in queue"]
