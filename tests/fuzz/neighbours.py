"""Whole nodes against neighbours who complete every handshake, and then say whatever they like."""

import hashlib
from dataclasses import replace
from random import Random

from lab.rigs.directory import consensus_of, network_of, records_of, secret
from lanternfish.crypto import CellEncryptor, PrivateKey, hybrid
from lanternfish.directory import AuthoritySecret, Network, Relay, Side
from lanternfish.directory.authority.gossip import _bytes_to_sign
from lanternfish.directory.authority.votes import Vote
from lanternfish.directory.client import client as following
from lanternfish.directory.consensus import Consensus, SignatureSubject, statement_to_sign
from lanternfish.directory.enrolment import (
    authority_credential_to_sign,
    encode_any_address,
    encode_relay_description,
)
from lanternfish.directory.messages import (
    NO_DOCUMENT_ID,
    ConsensusPart,
    ConsensusRequest,
    MessageType,
    document_id,
)
from lanternfish.host import Host
from lanternfish.link import MAX_MESSAGE_BYTES, CellKind, Link, Links
from lanternfish.link.cell import CELL_KIND_SHIFT, TIMESTAMP_FLAG
from lanternfish.link.encrypted import handshake
from lanternfish.node.authority import AuthorityNode
from lanternfish.node.relay import RelayNode
from lanternfish.node.user import UserNode
from lanternfish.onion.handshake import MAX_SERVICE_REQUEST_BYTES, OriginatorHandshake
from lanternfish.onion.layers import encode_cell_plaintext
from lanternfish.rendezvous.messages import ServiceRequest
from lanternfish.wire import Address, Malformed, sizes
from tests.fuzz.decoders import nested_answer
from tests.fuzz.script import PAUSES, Loop, Script
from tests.fuzz.services import cheap_work, request

START = 1_800_000_000
NETWORK = network_of("abc", testing=True)
SECRETS = {name: AuthoritySecret(secret(name)) for name in "abc"}
KEYS = [PrivateKey(secret(number)) for number in range(3)]
RELAYS = [Relay(key.public, (f"40.{n}.0.1", 7000), list(Side)[n % 2], 200_000) for n, key in enumerate(KEYS)]
OURS, THEIRS, UNLISTED = RELAYS
CONSENSUS = consensus_of([OURS, THEIRS], START - 3, network=NETWORK)
NEXT = consensus_of(RELAYS, START, network=NETWORK)
# The attacker is two relays, one of them listed, and one authority.
FOES = {
    THEIRS.address: KEYS[1],
    UNLISTED.address: KEYS[2],
    ("30.99.0.1", 7000): PrivateKey(SECRETS["c"].link_secret),
}
SEAT = NETWORK.authority_index(SECRETS["c"].public)


class Siege:
    """One victim and its foes. These run the real link code, and are made to send anything through it."""

    def __init__(self, script: Script, make, address: Address, key: bytes | None) -> None:
        self.script, self.address, self.key = script, address, key
        self.host = Host(Random(1), START, {following.SAVED_CONSENSUS_KEY: CONSENSUS.encode_document()})
        self.victim = make(self.host)
        self.random = Random(2)
        self.foes = {at: Links(Host(self.random), identity=own, ceiling=1e7) for at, own in FOES.items()}
        self.loop = Loop(self.host, *(foe.host for foe in self.foes.values()), carry=self._carry)
        self.cells: list[tuple[Link, CellKind, int, bytes]] = []  # that the victim sent
        self.sent = [bytes(sizes.CELL_SIZE)]
        self.deaf = False
        for foe in self.foes.values():
            foe.on_unknown_circuit = lambda *cell: self.cells.append(cell[:4])
        self.loop.run()

    def _carry(self) -> bool:
        moved, now = bool(self.host.outbox), self.loop.now
        outbox = self.host.outbox.copy()
        self.host.outbox.clear()
        for datagram, address in outbox:
            assert len(datagram) == sizes.CELL_SIZE
            if address in self.foes and not self.deaf:
                self.foes[address].receive(datagram, self.address, now)
        for address, foe in self.foes.items():
            while foe.host.outbox:
                moved, (datagram, _) = True, foe.host.outbox.pop(0)
                self.sent.append(datagram)
                self.victim.receive(datagram, address, now)
        return moved

    def link(self) -> Link | None:
        """In either direction."""
        foe = self.script.pick(list(self.foes.values()))
        if self.key and not self.script.flag():
            link = foe.connect(self.address, self.key, self.loop.now)
            self.loop.run()
        else:
            link = next(iter(foe._incoming), None)
        return link if link and link.is_open else None

    def send(self, link: Link | None, kind: int, circuit_id: int, body: bytes) -> None:
        if link and link.is_open:
            link.transmit(kind << CELL_KIND_SHIFT | circuit_id, body[: sizes.CELL_BODY_SIZE], self.loop.now)

    def say(self, heading: MessageType, genuine: bytes) -> None:
        if link := self.link():
            link.send_message(heading, self.script.spoil(genuine, MAX_MESSAGE_BYTES), self.loop.now)

    def play(self, *moves) -> None:
        self.script.play(*moves, self.wait, self.any_cell, self.answer_ask, then=self.loop.run)
        self.loop.run(1)
        self.victim.status(self.loop.now)

    def wait(self) -> None:
        trouble = self.script.byte()
        self.deaf, self.host.load = trouble > 220, float(trouble % 8 == 7)
        self.loop.run(self.script.pick(PAUSES))

    def any_cell(self) -> None:
        script = self.script
        if link := self.link():
            head = script.byte() % 14 << CELL_KIND_SHIFT | script.number(3) | TIMESTAMP_FLAG * script.flag()
            link.meter.report = script.number(4, link.meter.report)
            link._host.outbox.append((link._seal(head, script.blob()), self.address))

    def any_datagram(self) -> None:
        source = self.script.pick([*FOES, ("2001:db8::1", 1)])
        self.victim.receive(self.script.spoil(self.script.pick(self.sent)), source, self.loop.now)

    def hello(self) -> None:
        message = hybrid.Initiator(self.key, handshake.LINK_NOISE_PROLOGUE, self.random).message
        message = self.script.spoil(message, handshake.NOISE_MESSAGE_SIZE).ljust(
            handshake.NOISE_MESSAGE_SIZE, b"\0"
        )
        self.sent.append(handshake.encode_link_hello(self.key, message, b"").ljust(sizes.CELL_SIZE, b"\0"))
        self.victim.receive(self.sent[-1], THEIRS.address, self.loop.now)

    def rekey(self) -> None:
        if (link := self.link()) and link.outgoing:
            link._initiator = link._initiator or link._initiate(handshake.REKEY_PROLOGUE)
            for body in handshake.split_rekey_message(link._initiator.message):
                self.send(link, CellKind.REKEY, 0, self.script.spoil(body))

    def forget(self) -> None:
        if link := self.link():
            link._end(self.loop.now)

    def ask(self) -> None:
        held = self.script.pick((CONSENSUS, Consensus.empty(NETWORK)))
        self.say(MessageType.ASK, ConsensusRequest.from_holder(held, NO_DOCUMENT_ID, (0, 1, 4)).encode())

    def answer_ask(self) -> None:
        script = self.script
        consensus = script.pick((NEXT, CONSENSUS))
        document = script.spoil(
            consensus.encode_document(CONSENSUS.serial, script.pick((None, CONSENSUS.records)))
        )
        count = script.number(2, 1)
        echo = script.pick((CONSENSUS, NEXT)).header.digest[:8]
        part = ConsensusPart(
            echo, script.number(8, consensus.serial), document_id(document), count, script.number(2), document
        )
        self.say(script.pick((MessageType.PART,) * 5 + (MessageType.BUSY,)), part.encode())

    def answer_cell(self) -> None:
        """As the next hops of a circuit that the victim began or extended."""
        if not self.cells:
            return
        script = self.script
        creates = [cell for cell in self.cells if cell[1] is CellKind.CREATE]
        link, kind, circuit_id, body = script.pick(
            (self.cells if script.flag() else creates or self.cells)[::-1]
        )
        keys = []
        if kind is CellKind.CREATE and script.byte() < 200:
            try:
                keys, answer = nested_answer(script, body, [KEYS[1]] * sizes.HOPS_PER_CIRCUIT, self.random)
            except Malformed:
                return
            self.send(link, CellKind.CREATED, circuit_id, script.spoil(b"\0" + answer))
        else:
            self.send(link, script.byte() % 4, circuit_id, script.blob())
        self._send_layered(
            link, circuit_id, [CellEncryptor(each.send, has_notes=True) for each in reversed(keys)]
        )

    def _send_layered(self, link: Link, circuit_id: int, sealers: list[CellEncryptor]) -> None:
        body = encode_cell_plaintext(self.script.pick((0, 1, 2, 16, 17, 18, 19)), self.script.blob())
        for sealer in sealers:
            body = sealer.seal(body)
        self.send(link, CellKind.DATA, circuit_id, self.script.spoil(body))


def _relay(script: Script) -> Siege:
    def make(host: Host) -> RelayNode:
        return RelayNode(host, NETWORK, KEYS[0], OURS.address, OURS.capacity, OURS.side, 0)

    return Siege(script, make, OURS.address, OURS.key)


def link(script: Script) -> None:
    siege = _relay(script)

    def age() -> None:
        siege.loop.now += script.pick((31, 121, 301, 601))  # as if the machines had slept

    def roam() -> None:
        ip, port = old = script.pick(list(siege.foes))
        siege.foes[ip, port + 1] = siege.foes.pop(old)

    siege.play(siege.any_cell, siege.any_datagram, siege.hello, siege.rekey, siege.forget, age, roam)


def relay(script: Script) -> None:
    siege = _relay(script)
    made: list[tuple[Link, int, OriginatorHandshake, list[CellEncryptor]]] = []

    def meet() -> None:
        create(bytes([ServiceRequest.WAIT]) + bytes(16))
        create(bytes([ServiceRequest.JOIN]) + bytes(18))

    def create(asked: bytes = b"") -> None:
        path = [OURS] + [script.pick(RELAYS) for _ in range(script.byte() % 3)]
        proposal = OriginatorHandshake(
            path, asked or request(script)[:MAX_SERVICE_REQUEST_BYTES], siege.random
        )
        if link := siege.link():
            made.append((link, script.number(3, len(made) + 1), proposal, []))
            siege.send(link, CellKind.CREATE, made[-1][1], script.spoil(proposal.create))

    def use() -> None:
        if not made:
            return
        link, circuit_id, proposal, sealers = script.pick(made)
        kind = script.pick((CellKind.DATA,) * 3 + (CellKind.CREATE, CellKind.CREATED, CellKind.DESTROY))
        if kind is not CellKind.DATA:
            siege.send(link, kind, circuit_id, proposal.create)
            return
        for cell in siege.cells:
            if not sealers and cell[:3] == (link, CellKind.CREATED, circuit_id):
                sealers += [
                    CellEncryptor(report.keys.send, has_notes=True)
                    for report in reversed(proposal.read(cell[3][1:]))
                ]
        siege._send_layered(link, circuit_id, sealers)

    def as_authority() -> None:
        badge = bytes([SEAT]) + SECRETS["c"].sign(authority_credential_to_sign(OURS.key))
        heading = script.pick((MessageType.PROBE, MessageType.GAUGE, MessageType.RULING))
        siege.say(heading, badge * (heading is not MessageType.RULING) + script.take(8))

    def leave() -> None:
        script.pick((siege.victim.begin_graceful_shutdown, siege.victim.cancel_shutdown))(siege.loop.now)

    with cheap_work():
        siege.play(create, meet, use, use, siege.answer_cell, siege.ask, as_authority, siege.forget, leave)


def authority(script: Script) -> None:
    ours = NETWORK.authorities[NETWORK.authority_index(SECRETS["a"].public)]
    siege = Siege(
        script, lambda host: AuthorityNode(host, NETWORK, secret("a"), 0), ours.address, ours.key.link
    )
    # No other node answers the victim's polls here, and it must vote for its merge to be tried.
    siege.victim.authority.voting._catch_up.may_vote = lambda now: True

    def enrol() -> None:
        relay = script.pick((THEIRS, UNLISTED))
        name = relay.key + encode_any_address(relay.address)
        address6 = script.pick((None, ("2001:db8::1", 1)))
        relay = replace(relay, capacity=script.number(4, 9), side=script.pick(list(Side)), address6=address6)
        heading = script.pick((MessageType.KNOCK, MessageType.DESCRIPTION))
        siege.say(heading, name + encode_relay_description(relay, None) * (script.byte() < 230))

    def train() -> None:
        link = siege.link()
        for outgoing in list(siege.victim.links._outgoing.values()):
            for circuit_id in list(outgoing.circuits) * (script.byte() % 20):
                siege.send(link, CellKind.DATA, circuit_id, b"")

    def gossip() -> None:
        """Two seats' keys, so that lists get signed too."""
        directory_client, signer = siege.victim.authority.directory_client, SECRETS[script.pick("cb")]
        network, seat = directory_client.network, NETWORK.authority_index(signer.public)
        serial = (START + int(siege.loop.now)) // 3 * 3 + script.pick((0, 0, 3, -3))
        subject = script.pick(list(SignatureSubject))
        body, digest = b"", script.take(1) * 32
        voting_round = siege.victim.authority.voting._round
        if subject is SignatureSubject.VOTE:
            successor: Network | None = script.pick((None, None, network_of("abd", True), network_of("d")))
            vote = Vote(records_of(RELAYS[: script.byte() % 4]), bytes(16), bytes(16), successor)
            body = script.spoil(vote.encode(directory_client.consensus), 1000)
            digest = hashlib.sha256(body).digest()
        elif voting_round.serial == serial and voting_round.outcome and not script.flag():
            digest = voting_round.outcome[0].digest
        label = bytes([subject, seat, 1]) + serial.to_bytes(8) + digest
        label += signer.sign(statement_to_sign(subject, network, serial, digest))
        content = script.spoil(bytes([seat]) + script.number(8, serial).to_bytes(8) + label + b"\0" + body)
        siege.say(MessageType.GOSSIP, signer.sign(_bytes_to_sign(ours, content)) + content)

    siege.play(enrol, enrol, train, gossip, gossip, siege.ask, siege.wait, siege.forget)


def circuit(script: Script) -> None:
    """A user whose every hop is hostile."""
    siege = Siege(script, lambda host: UserNode(host, NETWORK, 0), ("50.0.0.1", 1), None)
    circuits = siege.victim.circuit_manager(script.pick(list(Side)))
    built = []

    def build() -> None:
        def ignore(*_: object) -> None: ...

        path = [THEIRS] * script.pick((3, 1))
        built.append(
            circuits.build(path, b"", siege.loop.now, on_open=ignore, on_cell=ignore, on_close=ignore)
        )
        built[-1].set_ping_interval(script.pick((30, 1)), siege.loop.now)

    def use() -> None:
        if built and script.flag():
            script.pick(built).close(siege.loop.now)
        elif built:
            script.pick(built).send(0, b"", siege.loop.now)

    build()
    siege.loop.run(0.01)
    siege.play(build, use, siege.answer_cell, siege.answer_cell, siege.any_datagram, siege.forget)
