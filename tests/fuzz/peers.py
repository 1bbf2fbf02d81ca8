"""A downloader and a seeder against hostile peers and last hops, who hold the right keys.

Everything above a circuit is real. Circuits are stand-ins that do what the script says.
"""

import math
from contextlib import suppress
from dataclasses import replace
from functools import partial
from random import Random

from lab.memory_disk import MemoryDisk
from lab.rigs.directory import NETWORK, consensus_of, fake_relay
from lab.world import OUT, SHARED, Original
from lanternfish.crypto import CellDecryptor, CellEncryptor, Initiator, Responder, SessionKeys
from lanternfish.directory.client import client as following
from lanternfish.host import Host
from lanternfish.link.encrypted.link import LoopbackLink
from lanternfish.node.user import UserNode
from lanternfish.onion import END_TO_END_DATA_COMMAND, Circuit, CloseReason, circuits
from lanternfish.rendezvous.descriptors import IntroCircuitAddress, SeederKeys
from lanternfish.rendezvous.introduction import (
    COLLECTION_LABEL_SIZE,
    Invitation,
    collection_label,
    initiate_handshake,
    respond_to_handshake,
)
from lanternfish.rendezvous.messages import (
    AnnouncementReceipt,
    DescriptorPage,
    ServiceCommand,
    ServiceRequest,
)
from lanternfish.rendezvous.proof_of_work import ProofOfWorkQuote
from lanternfish.rendezvous.topic import Topic, topic_day_number
from lanternfish.store import DownloadDestination, SharedPath
from lanternfish.swarm import messages
from lanternfish.swarm.messages import DownloaderHello, DownloaderMessage, FirstPieceShare, SeederMessage
from lanternfish.swarm.packed_parcel import pack_parcel
from lanternfish.transport import Receiver, Sender, frames
from lanternfish.wire import Malformed, Reader, parity, sizes
from lanternfish.wire.reader import length_prefixed
from tests.fuzz.script import PAUSES, Loop, Script
from tests.fuzz.services import changed, cheap_work

START = 1_800_000_000
RELAYS = [fake_relay(number) for number in range(10)]
LIST = consensus_of(RELAYS, START).encode_document()
ORIGINAL = Original.make("talk", [270_000, 20_000, 0, 900]).packable(1, 4)
URI = ORIGINAL.uri
DAY = topic_day_number(URI, START)
TOPIC = Topic.for_day(URI, DAY)
PERSONAS = [SeederKeys(bytes([number]) * 32, URI) for number in range(3)]


def _shared_path() -> SharedPath:
    disk = MemoryDisk()
    disk.put(SHARED / ORIGINAL.name, ORIGINAL.files)
    return SharedPath.open(SHARED / ORIGINAL.name, None, disk=disk)


SOURCE = _shared_path()
PARCELS = [SOURCE.manifest.encoded, *map(SOURCE.read_piece, range(SOURCE.manifest.piece_count))]
PACKINGS = [(number, packed) for number, parcel in enumerate(PARCELS) if (packed := pack_parcel(parcel))]
if parity.AVAILABLE:
    PACKINGS += [(number + messages.PARITY_PARCEL_OFFSET, packed.parity()) for number, packed in PACKINGS]


class Foe:
    """The hostile end of a connection."""

    def __init__(self, script: Script, keys: SessionKeys) -> None:
        self._script, self._sealer, self._opener = (
            script,
            CellEncryptor(keys.send, has_notes=True),
            CellDecryptor(keys.receive, has_notes=True),
        )
        self.heard: list[tuple[int, float]] = []
        self._messages = 0

    def hear(self, payload: bytes, now: float) -> None:
        assert len(payload) == sizes.CIRCUIT_PAYLOAD_SIZE and self._opener.open(payload)
        self.heard.append((self._opener.number, now))

    def data(self, message: bytes, honest: bool = False) -> bytes:
        head = frames.encode_frame_header(frames.DATA, 4, 0.02, 0.2, 0)
        if not honest:
            self._sealer.count = self._script.number(4, self._sealer.count)
            head = bytes(self._script.number(1, field) for field in head)
            head = bytes([head[0] ^ self._script.pick((0, 0, 0, 1, 2)) << 4]) + head[1:]
        return self._seal(head + message)

    def ack(self, said: list[bytes], now: float) -> bytes:
        script, heard = self._script, self.heard[-200:]
        lost, hurry = script.pick((0, 0, 2, 3, 10)), script.pick((1, 1, 0, 0.01, 5))
        heard = [(number, at * hurry) for number, at in heard if not lost or number % lost]
        end = heard[-1][0] + 1 if heard else 0
        bitmap = sum(1 << end - 1 - number for number, _ in heard).to_bytes(200)
        marks = [(number, at) for number, at in heard[-frames.MAX_ARRIVAL_TIMES_PER_ACK :]]
        if script.flag():
            marks = [(number, max(0, now * hurry - script.number(4) / 1e6)) for number, _ in marks]
        first, self._messages = script.number(4, self._messages), self._messages + len(said)
        max_rate = script.pick((math.inf, math.inf, 0, 3, 60_000))
        ack = frames.Ack(
            script.flag(),
            now * hurry,
            script.number(4, end),
            bitmap,
            tuple(marks),
            max_rate,
            first,
            tuple(said),
        )
        return self._seal(script.spoil(ack.encode()))

    def _seal(self, plaintext: bytes) -> bytes:
        return self._sealer.seal(
            plaintext[: frames.FRAME_PLAINTEXT_SIZE].ljust(frames.FRAME_PLAINTEXT_SIZE, b"\0")
        )


def transport(script: Script) -> None:
    """One sender and one receiver, with nothing above them."""
    host, keys = Host(Random(1)), SessionKeys(b"a" * 32, b"b" * 32)
    up, down = (Foe(script, SessionKeys(keys.receive, keys.send)) for _ in range(2))
    supply = [b"message"] * 50

    def carry() -> bool:
        for end, foe in (sender, up), (receiver, down):
            while payload := end.next_payload(loop.now):
                foe.hear(payload, loop.now)
        assert sender.rate > 0 and sender.rtt >= 0 and 0 <= receiver.loss <= 1
        return False

    def ignore(*_: object) -> None: ...

    loop = Loop(host, carry=carry)
    receiver = Receiver(host, keys, 0, wake=ignore, on_message=ignore, rtt=script.byte() / 100)
    sender = Sender(
        host,
        keys,
        0,
        wake=ignore,
        supply=lambda now: supply.pop() if supply else None,
        on_message=ignore,
        on_dead=ignore,
        fair_rate=script.number(2, 200),
        rtt=script.byte() / 100,
    )

    def acknowledge() -> None:
        loop.run(script.pick(PAUSES[:9]))
        sender.receive(up.ack([script.blob()] * (script.byte() % 3), loop.now), loop.now)

    def own_move() -> None:
        supply[:] = [b"message"] * script.byte()
        if script.byte() > 200:
            sender.cancel_messages(lambda _: True)
        sender.notify_data_ready(loop.now)
        receiver.send(
            bytes(min(script.byte() * 3, frames.MAX_UPSTREAM_MESSAGE_BYTES)), loop.now, urgent=script.flag()
        )
        receiver.acknowledge_early(loop.now)

    script.play(
        acknowledge,
        acknowledge,
        own_move,
        lambda: receiver.receive(down.data(script.blob()), loop.now),
        lambda: loop.run(script.pick(PAUSES)),
        then=loop.run,
    )


class Puppet(Circuit):
    weight = 1.0

    def __init__(self, stage, host, owner, uri, path, request, now, on_open, on_cell, on_close, **_) -> None:
        self.path, self.request = tuple(path), request
        self.is_open = self.has_opened = self.closed = self.woken = self.spare = False
        self.rtt, self.failed_at, self.source = 0.0, None, None
        self.on_cell, self.on_close, self._on_open, self._owner = on_cell, on_close, on_open, owner
        self._sealers, self._openers = [], []
        self.foe: Foe | None = None
        stage.puppets.append(self)

    def open(self, reply: bytes, rtt: float, now: float) -> None:
        self.is_open, self.has_opened, self.rtt, self.loads = True, True, rtt, (0,) * len(self.path)
        self._owner.on_circuit_opened(self, now)
        self._on_open(reply, now)

    def deliver(self, command: int, payload: bytes, now: float) -> None:
        if self.is_open:
            self.on_cell(
                command, payload[: sizes.CIRCUIT_PAYLOAD_SIZE].ljust(sizes.CIRCUIT_PAYLOAD_SIZE, b"\0"), now
            )

    def send(self, command: int, payload: bytes, now: float) -> None:
        assert len(payload) <= sizes.CIRCUIT_PAYLOAD_SIZE

    def notify_data_ready(self, now: float) -> None:
        self.woken = True

    def confirm_to_last_hop(self, now: float, on_confirmed=lambda *_: None) -> None:
        on_confirmed(bytes(sizes.CIRCUIT_PAYLOAD_SIZE), now)

    def set_ping_interval(self, interval: float, now: float) -> None: ...

    def suspect_hops(self, now: float) -> tuple:
        return self.path

    def _end(self, why: CloseReason | None, now: float) -> None:
        if not self.closed:
            self.closed, self.is_open = True, False
            self._owner.on_circuit_ended(self, why, now)
            if why is not None:
                self.on_close(why, now)


class AnsweringLink(LoopbackLink):
    """Stands for the link to every guard. It carries no circuit, and answers each ping at once."""

    def ping(self, now: float) -> None:
        self.heard_at = now


class Stage:
    def __init__(self, script: Script) -> None:
        self.script, self.random = script, Random(2)
        self.host = Host(Random(1), START, {following.SAVED_CONSENSUS_KEY: LIST})
        self.node = UserNode(self.host, NETWORK, 0)
        self.node.directory_client.rounds._timer.cancel()
        self.node.directory_client.rounds.refresh_soon = lambda *_: None
        link = AnsweringLink(self.node.links, self.node.links.uplink, ("", 0), 0)
        self.node.links.connect = lambda *_: link
        self.puppets: list[Puppet] = []
        self.loop = Loop(self.host, carry=self._carry)

    def _carry(self) -> bool:
        self.puppets[:] = [puppet for puppet in self.puppets if not puppet.closed]
        for puppet in [puppet for puppet in self.puppets if puppet.woken]:
            while puppet.is_open and puppet.source and (payload := puppet.source(self.loop.now)):
                puppet.foe.hear(payload, self.loop.now)
            puppet.woken = False
        return False

    def built(self, kind: ServiceRequest) -> list[Puppet]:
        return [puppet for puppet in self.puppets if puppet.request[0] == kind and not puppet.closed]

    def open(self, kind: ServiceRequest, reply: bytes = b"") -> None:
        self.script.number(4)  # unused, but the corpus counts on it
        rtt = self.script.pick((0.1, 0.3, 0.0, 8.0))
        for puppet in self.built(kind):
            if not puppet.is_open and not puppet.closed:
                puppet.open(reply, rtt, self.loop.now)

    def connection(self) -> Puppet | None:
        connections = [puppet for puppet in self.puppets if puppet.foe and puppet.is_open]
        return self.script.pick(connections) if connections else None

    def price(self) -> ProofOfWorkQuote:
        return ProofOfWorkQuote(self.script.take(1) * 8, self.script.number(4))

    def play(self, *moves) -> None:
        script = self.script

        def wreck() -> None:
            if self.puppets:
                puppet = script.pick(self.puppets)
                puppet.failed_at = script.pick((None, *range(len(puppet.path))))
                puppet._end(script.pick(list(CloseReason)), self.loop.now)

        def any_cell() -> None:
            if self.puppets:
                script.pick(self.puppets).deliver(
                    script.pick((END_TO_END_DATA_COMMAND, *ServiceCommand)), script.blob(), self.loop.now
                )

        def wait() -> None:
            self.loop.run(script.pick(PAUSES[:-1]))

        self.loop.run()
        script.play(*moves, wreck, any_cell, wait, then=self.loop.run)
        self.loop.run(1)
        self.node.status(self.loop.now)


def _staged(target):
    def run(script: Script, **options: bool) -> None:
        stage = Stage(script)
        with cheap_work(), changed(circuits, Circuit=partial(Puppet, stage)):
            target(script, stage, **options)

    return run


@_staged
def downloader(script: Script, stage: Stage, with_packing: bool = False) -> None:
    loop, disk = stage.loop, MemoryDisk()
    download = stage.node.start_download(
        URI,
        DownloadDestination(URI, OUT, disk=disk),
        0,
        seed=script.byte() > 200,
        circuits=script.pick((None, 2)),
    )

    if script.byte() > 230:
        stage.node.ping(URI, 0.5, 0)

    def announce() -> None:
        seeder_keys = script.pick(PERSONAS)
        seeder_keys._version = script.number(5)
        intro_circuits = [
            IntroCircuitAddress(script.pick(RELAYS).id, bytes(12)) for _ in range(script.pick((3, 1, 0)))
        ]
        record = seeder_keys.sign(script.flag(), script.flag(), intro_circuits).encode()
        page = DescriptorPage(
            0, 1, script.number(4, 1), script.byte() > 230, (TOPIC.encrypt_descriptor(record, stage.random),)
        )
        encoded = script.spoil(page.encode())
        for puppet in stage.built(ServiceRequest.LOOK_UP):
            puppet.deliver(ServiceCommand.PAGE, encoded, loop.now)
        stage.open(ServiceRequest.LOOK_UP, encoded)
        stage.open(ServiceRequest.WAIT)
        loop.run(0.5)

    def greet() -> None:
        greeting = script.spoil(
            messages.encode_seeder_greeting(script.pick((messages.FULL_BITSET, 0, 5))), 600
        )
        for introducer in stage.built(ServiceRequest.INTRODUCE):
            message = Reader(introducer.request[29:]).read_length_prefixed()[COLLECTION_LABEL_SIZE:]
            for seeder_keys in PERSONAS:
                with suppress(Malformed):
                    meet(
                        respond_to_handshake(URI, seeder_keys.key, seeder_keys.connection_key, message),
                        greeting,
                    )

    def meet(responder: Responder, greeting: bytes) -> None:
        cookie = Invitation.read(Reader(responder.payload)).cookie
        for puppet in stage.built(ServiceRequest.WAIT):
            if puppet.request[1:] == cookie and puppet.is_open and not puppet.foe:
                keys, reply = responder.reply(greeting, stage.random)
                puppet.foe = Foe(script, keys)
                puppet.deliver(ServiceCommand.GREETING, length_prefixed(reply), loop.now)

    def say() -> None:
        if puppet := stage.connection():
            news = bytes([script.pick(list(SeederMessage))]) + messages.encode_bitset(script.number(8), 9)[0]
            puppet.deliver(END_TO_END_DATA_COMMAND, puppet.foe.data(script.spoil(news)), loop.now)

    def serve() -> None:
        for number in script.pick(((0,), (1,), (2,), (3,), range(len(PARCELS)))):
            send(number)

    def send(number: int) -> None:
        if puppet := stage.connection():
            parcel, (start, step) = PARCELS[number], script.pick(((0, 1), (0, 1), (0, 2), (1, 2), (3, 99)))
            chunks = messages.encode_chunk_messages(
                number, parcel, (1 << messages.chunk_count(len(parcel))) - 1
            )
            chunks[0] = script.spoil(chunks[0])
            for chunk in chunks[start::step]:
                puppet.deliver(END_TO_END_DATA_COMMAND, puppet.foe.data(chunk, honest=True), loop.now)
            loop.run(0.11)

    def serve_packed() -> None:
        if puppet := stage.connection():
            number, packed = script.pick(PACKINGS)
            label, (start, step) = script.spoil(packed.label), script.pick(((0, 1), (0, 2), (1, 2), (3, 99)))
            every = (1 << messages.chunk_count(len(packed))) - 1
            chunks = messages.encode_chunk_messages(number, packed, every, SeederMessage.PACKED)
            chunks = [chunk.replace(packed.label, label, 1)[: len(chunk)] for chunk in chunks[start::step]]
            for chunk in [script.spoil(first, len(first)) for first in chunks[:1]] + chunks[1:]:
                puppet.deliver(END_TO_END_DATA_COMMAND, puppet.foe.data(chunk, honest=True), loop.now)
            loop.run(0.11)

    def report() -> None:
        stage.open(
            ServiceRequest.INTRODUCE, script.spoil(bytes([script.byte() % 3]) + stage.price().encode())
        )

    loop.run()
    announce()
    greet()
    stage.play(announce, greet, say, say, serve, serve, serve, report, *[serve_packed] * 5 * with_packing)
    assert not download.saved or disk.contents(download.saved) == ORIGINAL.files, "wrong bytes were saved"


@_staged
def seeder(script: Script, stage: Stage, with_packing: bool = False) -> None:
    loop = stage.loop
    offer = stage.node.start_seeding(SOURCE, 0, public=script.flag())._offer
    latest: list[Initiator] = []

    def introduction() -> bytes:
        flags = script.byte()
        hello = DownloaderHello(
            script.take(1) * 8, script.number(2, 200), script.byte() / 10, *(flags >> n & 1 for n in range(3))
        )
        if flags & 8:
            hello = replace(hello, share=FirstPieceShare(script.number(3), script.byte() % 8))
        invitation = Invitation(DAY, script.pick(RELAYS).id, bytes(16), hello.encode()).encode()
        key = offer._seeder_keys.connection_key.public
        latest.append(initiate_handshake(URI, offer.key, key, script.spoil(invitation, 500), stage.random))
        return collection_label(URI, offer.key) + latest[-1].message

    def introduce() -> None:
        stage.open(ServiceRequest.LISTEN)
        for intro_circuit in stage.built(ServiceRequest.LISTEN)[:1]:
            intro_circuit.deliver(
                ServiceCommand.INTRODUCTIONS, script.spoil(length_prefixed(introduction())), loop.now
            )

    def join() -> None:
        for puppet in stage.built(ServiceRequest.JOIN):
            for initiator in latest if not puppet.foe else ():
                with suppress(Malformed):
                    puppet.foe = Foe(
                        script, initiator.finish(Reader(puppet.request[17:]).read_length_prefixed())[0]
                    )
                    break
        stage.open(ServiceRequest.JOIN)

    def message() -> bytes:
        kind = script.pick([DownloaderMessage.WANT, *DownloaderMessage])
        flags = script.byte() % 4 * messages.PLAIN_ONLY_FLAG if with_packing else 0  # The other is parity's.
        span = (script.number(3, 1) | flags).to_bytes(3) + bytes([script.number(1), script.byte()])
        return script.spoil(
            bytes([kind]) + (introduction() if kind is DownloaderMessage.INTRODUCE else span), 250
        )

    def ask() -> None:
        if puppet := stage.connection():
            said = [message() for _ in range(script.byte() % 3)]
            puppet.deliver(END_TO_END_DATA_COMMAND, puppet.foe.ack(said, loop.now), loop.now)
            loop.run(script.pick(PAUSES[:8]))

    def receipt() -> None:
        stage.open(
            ServiceRequest.ANNOUNCE,
            script.spoil(AnnouncementReceipt(script.flag(), script.flag(), stage.price()).encode()),
        )

    for move in loop.run, introduce, loop.run, join:
        move()
    stage.play(introduce, join, ask, ask, ask, ask, receipt)
