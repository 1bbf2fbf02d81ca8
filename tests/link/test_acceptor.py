from random import Random

import pytest

from lab import MBIT
from lab.rigs.link import LinkCircuitEnd, LinkTestbed, arrivals, cells_per_second
from lanternfish.crypto import hybrid
from lanternfish.link import CellKind
from lanternfish.link.encrypted import acceptor, handshake, incoming_links
from lanternfish.link.encrypted.outgoing import OutgoingLink
from lanternfish.wire import sizes


def hello(key, random):
    message = hybrid.Initiator(key, handshake.LINK_NOISE_PROLOGUE, random).message
    return handshake.pad_to_cell_size(handshake.encode_link_hello(key, message, b""), random)


def flood(rig, relay, datagrams, per_second):
    def send():
        for _ in range(per_second // 100):
            rig.inject(rig.random.choice(datagrams), ("192.0.2.1", rig.random.randrange(65536)), relay)
        rig.after(0.01, send)

    send()


def test_under_a_flood_of_forged_hellos_circuits_keep_moving_and_newcomers_get_in(monkeypatch):
    monkeypatch.setattr(acceptor, "MAX_HALF_OPEN_LINKS", 300)
    rig = LinkTestbed(loss=0.03)
    relay, other, user = rig.relay(10, up=10 * MBIT), rig.relay(100), rig.user()
    bulk = rig.bulk(relay, other)
    flood(rig, relay, [hello(relay.key.public, rig.random) for _ in range(20)], 1000)
    rig.run(5)
    end = rig.circuit(user, relay)
    end.flow_queue.push(CellKind.CREATE, b"", rig.now)
    rig.run(5)
    assert end.link.is_open
    assert len(arrivals(bulk, other, since=5)) / 5 > 0.6 * cells_per_second(10)
    assert len(relay.node.links._acceptor.half_open) <= 300


def test_many_idle_links_cannot_ping_circuits_out_of_the_uplink():
    rig = LinkTestbed()
    relay, other, attacker = rig.relay(5, up=5 * MBIT), rig.relay(100), rig.relay(100)
    attacker.node.links.remove = lambda link: None
    idle = [OutgoingLink(attacker.node.links, relay.address, relay.key.public, rig.now) for _ in range(20)]
    bulk = rig.bulk(relay, other)
    for _ in range(120):
        for link in idle:
            link._liveness_timer.cancel()  # an attacker does not mind going unanswered
            link.send(CellKind.PING, 0, b"", rig.now)
        rig.run(0.05)
    assert sum(link.is_open for link in idle) > 15
    assert len(arrivals(bulk, other, since=3)) / 3 > 0.9 * cells_per_second(5)


def test_nothing_is_answered_with_more_than_it_brought():
    rig = LinkTestbed()
    relay, random = rig.relay(100), Random(1)
    answers = []
    rig.taps.append(lambda sender, to, datagram, now: answers.append(datagram))
    good = hello(relay.key.public, random)
    for datagram in (b"", good[:200], good + b"x", good, good, random.randbytes(sizes.CELL_SIZE)):
        rig.inject(datagram, ("192.0.2.1", 1), relay)
        rig.run(10)
        assert sum(map(len, answers)) <= len(datagram)
        answers.clear()


def test_a_busy_relay_exchanges_no_keys_until_its_cookie_comes_back(monkeypatch):
    rig, exchanges, respond = LinkTestbed(), [], hybrid.answer_hybrid_handshake
    monkeypatch.setattr(
        hybrid, "answer_hybrid_handshake", lambda *given: exchanges.append(rig.now) or respond(*given)
    )
    relay, user = rig.relay(100), rig.user()
    relay.host.load = 1
    rig.inject(hello(relay.key.public, Random(1)), ("192.0.2.1", 1), relay)
    end = rig.circuit(user, relay)
    rig.run_until(lambda: end.link.is_open)
    assert len(exchanges) == 1 and exchanges[0] > 0.19


@pytest.mark.parametrize(
    ("source", "admitted"), [(("192.0.2.1", 1), True), (("192.0.2.1", 2), False), (("192.0.2.2", 1), False)]
)
def test_a_cookie_proves_only_the_address_that_it_was_sent_to(source, admitted):
    rig, answers = LinkTestbed(), []
    relay, random = rig.relay(100), Random(1)
    relay.host.load = 1
    rig.taps.append(lambda sender, to, datagram, now: answers.append(datagram))
    message = hybrid.Initiator(relay.key.public, handshake.LINK_NOISE_PROLOGUE, random).message

    def cookie_in_answer(cookie, source):
        rig.inject(
            handshake.pad_to_cell_size(
                handshake.encode_link_hello(relay.key.public, message, cookie), random
            ),
            source,
            relay,
        )
        rig.run(1)
        return handshake.read_cookie_reply(message, answers.pop())

    cookie = cookie_in_answer(b"", ("192.0.2.1", 1))
    assert cookie
    assert (cookie_in_answer(cookie, source) is None) is admitted


def test_a_damaged_hello_does_not_take_the_place_of_its_sound_copy():
    rig, answers = LinkTestbed(), []
    relay, random = rig.relay(100), Random(1)
    rig.taps.append(lambda sender, to, datagram, now: answers.append(datagram))
    initiator = hybrid.Initiator(relay.key.public, handshake.LINK_NOISE_PROLOGUE, random)
    sound = handshake.pad_to_cell_size(
        handshake.encode_link_hello(relay.key.public, initiator.message, b""), random
    )
    for datagram in sound[:1200] + bytes(8) + sound[1208:], sound:
        rig.inject(datagram, ("192.0.2.1", 1), relay)
    rig.run(1)
    assert initiator.finish(answers[-1][4 : 4 + handshake.NOISE_REPLY_SIZE])


def test_two_relays_cannot_be_set_to_answering_each_other():
    rig = LinkTestbed()
    one, other = rig.relay(100), rig.relay(100)
    for datagram in (hello(one.key.public, Random(1)), Random(2).randbytes(sizes.CELL_SIZE)):
        rig.inject(datagram, other.address, one)
    rig.run(10)
    assert one.node.links.uplink.sent_cells + other.node.links.uplink.sent_cells <= 3


def test_a_forged_reset_is_ignored():
    rig = LinkTestbed()
    relay, user = rig.relay(100), rig.user()
    seen = []
    rig.taps.append(lambda sender, to, datagram, now: seen.append(datagram) if sender is user else None)
    end = rig.steady(user, relay, 10)
    rig.run(1)
    rig.inject(
        handshake.pad_to_cell_size(handshake.encode_link_reset(seen[-1][:4], bytes(16)), Random(1)),
        relay.address,
        user,
    )
    rig.run(1)
    assert end.lost_at is None


def test_a_token_that_a_stranger_collected_lapses():
    rig = LinkTestbed()
    relay, stranger, tokens = rig.relay(100), rig.user(), []
    rig.taps.append(lambda sender, to, datagram, now: tokens.append(handshake.read_link_reset(datagram)))
    for wait in 1, acceptor.RESET_TOKEN_PERIOD_S, 1:
        rig.inject(handshake.pad_to_cell_size(b"abcd", Random(1)), stranger.address, relay)
        rig.run(wait)
    assert tokens[0] == tokens[1] != tokens[2]


def test_one_address_gets_only_so_many_links_and_cannot_evict_those_in_use(monkeypatch):
    monkeypatch.setattr(incoming_links, "MAX_INCOMING_LINKS_PER_NETBLOCK", 3)
    rig = LinkTestbed()
    relay, user = rig.relay(100), rig.user()
    ends = []
    user.node.links.remove = lambda link: None
    for _ in range(6):
        ends.append(LinkCircuitEnd(OutgoingLink(user.node.links, relay.address, relay.key.public, rig.now)))
        ends[-1].flow_queue.push(CellKind.CREATE, b"", rig.now)
        rig.run(1)
    assert [bool(end.cells) and not end.lost_at for end in ends] == [True] * 3 + [False] * 3


def test_the_vector_in_the_protocol_document():
    datagram = handshake.encode_link_hello(bytes(range(32)), bytes(handshake.NOISE_MESSAGE_SIZE), b"")
    assert datagram == bytes(1216) + bytes.fromhex("7e13ae23c69422c2")
