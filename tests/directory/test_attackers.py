"""One hostile authority, and relays that lie, as modified nodes among honest ones."""

import hashlib
from dataclasses import replace

import pytest

from lab import MBIT, Weather
from lab.rigs.directory import Federation, directory_client, fake_relay, key_of, listing, records_of
from lanternfish.crypto import verify_signature
from lanternfish.directory import Network, Side
from lanternfish.directory.authority.bandwidth import (
    BANDWIDTH_CLAIM_TOLERANCE_FACTOR,
    SATURATED_CLAIM_TOLERANCE_FACTOR,
    PacketTrain,
)
from lanternfish.directory.authority.gossip import SignedMessage as Signed
from lanternfish.directory.authority.known_relays import MAX_ADMISSIONS_PER_DAY, KnownRelays
from lanternfish.directory.consensus import SignatureSubject, statement_to_sign
from lanternfish.directory.enrolment import encode_any_address
from lanternfish.directory.keys import AuthorityKey
from lanternfish.directory.messages import (
    CONSENSUS_PART_SIZE,
    DOCUMENT_ID_SIZE,
    ConsensusPart,
    ConsensusRequest,
    MessageType,
    document_id,
)
from lanternfish.directory.periods import HOUR, MINUTE
from lanternfish.directory.records import decode_relay
from lanternfish.link import CELL_WIRE_BYTES, CellKind
from lanternfish.wire import Reader


def only_to(cheat, victim, signed_message, now):
    """The cheat's gossip goes to nobody else."""
    gossip = cheat.node.authority.gossip
    private = type(gossip).__new__(type(gossip))
    private.__dict__.update(gossip.__dict__)
    private._locate = lambda member: member.address if member.address == victim.address else ("192.0.2.1", 9)
    type(gossip).broadcast(private, signed_message, now)


def variant(cheat, signed_message):
    """Another thing, as validly signed."""
    body = signed_message.body and signed_message.body[:56] + bytes(16) + signed_message.body[72:]
    digest = hashlib.sha256(body).digest()
    signed = statement_to_sign(
        signed_message.subject, directory_client(cheat).network, signed_message.serial, digest
    )
    signature = cheat.node.authority.voting._secret.sign(signed)
    return Signed(
        signed_message.subject, signed_message.serial, signed_message.author, digest, signature, body
    )


def lists_signed(federation, periods):
    serials = []
    directory_client(federation.a).on_consensus.append(
        lambda consensus, now: serials.append(consensus.serial)
    )
    federation.periods(periods)
    return len(serials)


def serve(machine, answer):
    """Replaces its cache."""

    def on_ask(link, body, now):
        ask = ConsensusRequest.read(Reader(body))
        for part in answer(ask):
            link.send_message(
                MessageType.PART, replace(part, echo=ask.digest[:DOCUMENT_ID_SIZE]).encode(), now
            )

    machine.node.links.message_handlers[MessageType.ASK] = on_ask


def test_a_cheat_can_neither_add_nor_drop_nor_promote_a_relay():
    federation = Federation().settled()
    honest = directory_client(federation.a).current.relays
    lies = [*(replace(relay, capacity=10**9) for relay in honest[1:]), *map(fake_relay, range(50))]
    federation.c.node.authority.voting._opinion = lambda now: records_of(lies)
    assert lists_signed(federation, 6) >= 5
    assert directory_client(federation.a).current.relays == honest


@pytest.mark.parametrize("subject", [SignatureSubject.VOTE, SignatureSubject.LIST])
def test_signing_two_things_for_one_period_is_reported_with_proof_and_stops_nothing(subject):
    federation = Federation(weather=Weather(rtt=0.2)).settled()
    cheat = federation.c
    seat = federation.network.authority_index(cheat.node.authority.voting._secret.public)

    def two_faced(signed_message, now):
        if (signed_message.author, signed_message.subject) == (seat, subject):
            only_to(cheat, federation.a, signed_message, now)
            only_to(cheat, federation.b, variant(cheat, signed_message), now)

    cheat.node.authority.gossip.broadcast = two_faced
    assert lists_signed(federation, 5) == 5
    key = federation.network.authorities[seat].key
    for witness in federation.a, federation.b:
        report = witness.reported("equivocation")[0]
        one, other = ((bytes.fromhex(p["statement"]), bytes.fromhex(p["signature"])) for p in report["proof"])
        assert verify_signature(key.signing, *one) and verify_signature(key.signing, *other)
        assert one[0] != other[0] and one[0][:-32] == other[0][:-32]
        assert witness.node.status(federation.sim.now)["caught_cheating"] == [key.as_text]


@pytest.mark.parametrize("lateness", [0, 0.8, 0.9, 1.3, 1.75, 1.85])
def test_a_vote_slipped_to_one_authority_at_any_moment_does_not_split_the_other_two(lateness):
    federation = Federation(weather=Weather(rtt=0.2), relays=2).settled()
    cheat = federation.c
    seat = federation.network.authority_index(cheat.node.authority.voting._secret.public)

    def sly(signed_message, now):
        if (signed_message.author, signed_message.subject) == (seat, SignatureSubject.VOTE):
            cheat.host.timer(lambda now: only_to(cheat, federation.a, signed_message, now), now + lateness)

    cheat.node.authority.gossip.broadcast = sly
    assert lists_signed(federation, 5) == 5


def test_an_old_list_rolls_nobody_back():
    federation = Federation(relays=2).settled()
    old = directory_client(federation.c).consensus.encode_document()
    newcomer = federation.relay(side=Side.SEED)
    federation.settled()
    warm = federation.user()
    federation.sim.run(3)
    for liar in federation.c, federation.relays[0]:  # the latter is the only guard
        serve(liar, lambda ask: [ConsensusPart(b"", 2**40, document_id(old), 1, 0, old)])
    warm.restart()
    cold = federation.user()
    federation.sim.connect(cold, federation.c, Weather(rtt=0.01))
    federation.sim.run(2)
    for _ in range(5):
        assert listing(newcomer, warm) and listing(newcomer, cold)
        federation.periods(1)


def test_a_new_client_never_draws_its_guards_from_a_very_old_list():
    federation = Federation(relays=2).settled()
    old = directory_client(federation.c).consensus.encode_document()
    for authority in federation.a, federation.b, federation.c:
        authority.clock_error = 24 * HOUR
        authority.restart()
    federation.periods(5)
    serve(federation.c, lambda ask: [ConsensusPart(b"", 2**40, document_id(old), 1, 0, old)])
    cold = federation.user(clock_error=24 * HOUR)
    federation.sim.connect(cold, federation.c, Weather(rtt=0.01))
    federation.sim.run_until(lambda: directory_client(cold).current)
    assert directory_client(cold).status(federation.sim.now)["age_s"] < MINUTE


@pytest.mark.parametrize("trick", ["nothing newer", "garbage", "endless"])
def test_the_nearest_authority_cannot_keep_a_new_client_from_a_large_list(trick):
    federation = Federation(relays=0)
    many = records_of(map(fake_relay, range(400)))
    for authority in federation.a, federation.b, federation.c:
        authority.node.authority.voting._opinion = lambda now: many
        authority.node.authority.reachability._probe = lambda watch, now: None
        authority.node.authority.reachability._scanner._enqueue = lambda rating, now: None
    federation.sim.run_until(lambda: directory_client(federation.a).consensus.records)
    random = federation.sim.random
    answers = {
        "nothing newer": lambda ask: [ConsensusPart(b"", 0)],
        "garbage": lambda ask: [
            ConsensusPart(b"", 2**40, b"12345678", 9, n, random.randbytes(CONSENSUS_PART_SIZE))
            for n in ask.parts
        ],
        "endless": lambda ask: [ConsensusPart(b"", 2**40, random.randbytes(8), 900, 0, b"x")],
    }
    serve(federation.c, answers[trick])
    user = federation.user()
    federation.sim.connect(user, federation.c, Weather(rtt=0.02))
    assert federation.sim.run_until(lambda: directory_client(user).current) < 9
    assert len(directory_client(user).current.relays) == len(list(map(decode_relay, many)))


def test_an_authority_that_cries_wolf_does_not_keep_a_relay_from_newer_lists():
    federation = Federation(weather=Weather(rtt=0.1), relays=2).settled()
    cheat, victim = federation.c, federation.relays[0]
    serve(cheat, lambda ask: [ConsensusPart(b"", 0)])
    probe = cheat.node.authority.reachability._signed_credential(key_of(victim)) + (2**40).to_bytes(8)

    def cry(now):
        cheat.node.links.connect(victim.address, key_of(victim), now).send_message(
            MessageType.PROBE, probe, now
        )
        cheat.host.timer(cry, now + 0.02)

    cry(federation.sim.now)
    federation.periods(10)
    assert directory_client(victim).consensus.serial >= directory_client(federation.a).consensus.serial - 9


@pytest.mark.parametrize("real_mbit", [1, 10])
def test_a_relay_gains_little_by_claiming_bandwidth_that_it_lacks(real_mbit):
    federation = Federation(relays=0)
    liar = federation.relay(real_mbit * MBIT, claim=80 * MBIT)
    federation.settled()
    assert (
        real_mbit * MBIT
        <= listing(liar, federation.a).capacity
        <= 1.1 * BANDWIDTH_CLAIM_TOLERANCE_FACTOR * real_mbit * MBIT
    )


def test_a_few_cells_in_a_clump_prove_nothing():
    train = PacketTrain()
    for _ in range(10):
        train.on_cell(CellKind.DATA, b"", 5.0)
    assert train.rate < 200 * CELL_WIRE_BYTES


def test_a_relay_faster_than_the_authorities_links_is_believed_up_to_a_point():
    federation = Federation(relays=0)
    for name in "abc":
        federation.machines[name].down.rate = 10 * MBIT
        federation.start(name, federation.network, bandwidth=10 * MBIT)
    fast, boastful = federation.relay(30 * MBIT), federation.relay(30 * MBIT, claim=1000 * MBIT)
    federation.settled()
    assert listing(fast, federation.a).capacity == 30 * MBIT
    assert listing(boastful, federation.a).capacity <= 1.1 * SATURATED_CLAIM_TOLERANCE_FACTOR * 10 * MBIT


def test_a_stranger_cannot_make_a_relay_send_a_train():
    federation = Federation(weather=Weather(), relays=1).settled()
    relay, stranger, now = federation.relays[0], federation.user(), federation.sim.now
    link = stranger.node.links.connect(relay.address, key_of(relay), now)
    link.send_message(MessageType.GAUGE, bytes(65) + b"\0\0\1\0\1\0", now)
    federation.sim.run(2)
    assert relay.host.drops["malformed gauge"] == 1 and not stranger.host.drops["unknown circuit"]


def test_a_knock_cannot_aim_an_authority_at_somebody_else():
    federation = Federation(relays=0)
    stranger, victim = federation.user(), federation.d
    member = federation.network.authorities[0]
    link = stranger.node.links.connect(member.address, member.key.link, 0)
    for _ in range(5):
        link.send_message(MessageType.KNOCK, bytes(range(32)) + encode_any_address(victim.address), 0)
    federation.sim.run(10)
    assert not victim.down.packets


@pytest.mark.parametrize("absence", [0, 40])
def test_a_relay_cannot_change_sides(absence):
    federation = Federation(relays=2).settled()
    turncoat = federation.relays[0]
    turncoat.kill()
    federation.sim.run(absence)
    federation.run_relay(turncoat, Side.SEED)
    for _ in range(12):
        federation.periods(1)
        assert (listed := listing(turncoat, federation.a)) is None or listed.side is Side.DOWNLOAD
    assert not listed and "on the other side" in turncoat.reported("waiting")[-1]["cause"]


def test_a_real_network_limits_addresses_and_keeps_operators_on_one_side():
    federation = Federation(relays=0, testing=False)
    first = federation.relay(side=Side.SEED, address=("50.0.0.1", 1), family="the mill")
    federation.sim.run(MINUTE)
    second = federation.relay(side=Side.SEED, address=("50.0.0.1", 2))
    cousin = federation.relay(side=Side.SEED, family="the mill")
    federation.sim.run(MINUTE)
    refused = {
        "too many relays": federation.relay(side=Side.SEED, address=("50.0.0.1", 3)),
        "other side": federation.relay(side=Side.DOWNLOAD, address=("50.0.0.1", 4)),
        "subnet or": federation.relay(side=Side.DOWNLOAD, address=("50.0.200.7", 1)),
        "family is on the other side": federation.relay(side=Side.DOWNLOAD, family="the mill"),
        "not a public one": federation.relay(address=("10.0.0.1", 1)),
    }
    federation.sim.run(21 * MINUTE)
    assert len(directory_client(federation.a).current.relays) == 3 and second.reported("ready")
    assert listing(first, federation.a).family == listing(cousin, federation.a).family != b""
    for cause, relay in refused.items():
        assert cause in relay.reported("waiting")[-1]["cause"]
    federation.periods(6)
    latecomer = federation.relay()
    federation.sim.run(23 * MINUTE)
    assert listing(first, federation.a).stable and not listing(latecomer, federation.a).stable


def test_an_address_can_start_only_a_few_relays_a_day():
    known_relays, admitted = KnownRelays(testing=False), 0
    for attempt in range(24 * 6):
        relay = fake_relay(attempt, Side.SEED, address=(f"2600:1:2:{attempt + 1:x}::1", 7))
        admitted += known_relays.admit(relay, attempt * 10 * MINUTE) is None
        known_relays.remove(relay.key)
    assert admitted == MAX_ADMISSIONS_PER_DAY


@pytest.mark.parametrize("heading", [MessageType.PROBE, MessageType.GAUGE, MessageType.GOSSIP])
def test_forged_signatures_soon_go_unchecked_and_shut_nobody_out(heading, monkeypatch):
    federation, checked, signed = Federation().settled(), [], AuthorityKey.verify_signature
    forged, relay, member = b"f" * 64, federation.relays[0], federation.network.authorities[0]
    monkeypatch.setattr(
        AuthorityKey, "verify_signature", lambda *said: checked.append(said[2]) or signed(*said)
    )
    if heading is MessageType.GOSSIP:
        victim, body = (member.address, member.key.link), forged + bytes([1, *bytes(8), 1, 1, 1, *bytes(105)])
    else:
        victim, body = (relay.address, key_of(relay)), b"\0" + forged + bytes(8)
    forger = federation.user()
    for _ in range(1000):
        forger.node.links.connect(*victim, federation.sim.now).send_message(heading, body, federation.sim.now)
        federation.sim.run(0.01)
    assert 8 < checked.count(forged) < 50
    assert listing(relay, federation.a)
    assert directory_client(federation.a).status(federation.sim.now)["age_s"] < 9


def test_a_relay_cannot_keep_authorities_knocking_at_a_stranger_s_door():
    federation, knocks = Federation(relays=0), []
    members = [f"{member},[2600:{n + 1}::1]:7000" for n, member in enumerate(federation.network.authorities)]
    federation.network = Network.create(members, testing=True)
    for name in "abc":
        federation.machines[name].wipe()
        federation.start(name, federation.network)
    federation.sim.taps.append(lambda sender, to, datagram, now: knocks.append(to[0]) or ":" not in to[0])
    federation.relay(address6=("2600:99::1", 7000))
    federation.sim.run(40)
    eager = knocks.count("2600:99::1") / 40
    federation.sim.run(20)
    knocks.clear()
    federation.sim.run(200)
    assert 0 < knocks.count("2600:99::1") / 200 < eager / 3
