"""Every format that a stranger can write. A decoder may raise its one exception, and nothing else."""

from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from random import Random

from lab.rigs.directory import NETWORK, consensus_of, fake_relay, network_of, records_of
from lanternfish.archive import invitation
from lanternfish.archive.catalogue import Catalogue, CatalogueEntry
from lanternfish.archive.covers import is_cover_safe_to_decode
from lanternfish.archive.dublin_core import DublinCore
from lanternfish.archive.pointer import CatalogueUri, SignedEditionPointer
from lanternfish.archive.search import SearchIndex, count_facets
from lanternfish.crypto import CellDecryptor, CellEncryptor, Initiator, PrivateKey, Responder
from lanternfish.crypto.sealing import REPLAY_WINDOW_CELLS
from lanternfish.directory import Network, Relay, Side
from lanternfish.directory.addresses import format_address, parse_address
from lanternfish.directory.authority.votes import Vote, merge_votes
from lanternfish.directory.consensus import Consensus, SignedHeader, decode_relay_records
from lanternfish.directory.enrolment import encode_relay_description, read_relay_description
from lanternfish.directory.messages import ConsensusPart, ConsensusRequest, OutagePage
from lanternfish.directory.records import decode_relay, encode_relay
from lanternfish.link.encrypted import handshake
from lanternfish.link.lines.meters import DelayMeter
from lanternfish.manifest import BadManifest, Manifest, ShareUri, verify_piece
from lanternfish.manifest.encoding import ManifestFile, encode_manifest
from lanternfish.manifest.names import shown
from lanternfish.onion import handshake as onion
from lanternfish.rendezvous.descriptors import IntroCircuitAddress, SeederDescriptor, SeederKeys
from lanternfish.rendezvous.introduction import Invitation
from lanternfish.rendezvous.messages import Announcement, AnnouncementReceipt, DescriptorPage
from lanternfish.rendezvous.proof_of_work import ProofOfWork, ProofOfWorkQuote
from lanternfish.rendezvous.ring_place import RingPlace
from lanternfish.rendezvous.topic import ENCRYPTED_DESCRIPTOR_SIZE, Topic
from lanternfish.swarm import bits, messages
from lanternfish.transport.frames import Ack
from lanternfish.wire import Malformed, Reader, packing, sizes
from lanternfish.wire.filters import Filter
from tests.fuzz.script import Script

KEY = PrivateKey(b"k" * 32)
URI = ShareUri(b"l" * 32, 100)
RELAYS = [
    fake_relay(1),
    fake_relay(2, family=b"f" * 8),
    fake_relay(3, address=("2001:db8::3", 7000)),
    fake_relay(4, address6=("2001:db8::4", 7000)),
]
CONSENSUS = consensus_of(RELAYS)
HANDOVER = consensus_of(RELAYS[1:], CONSENSUS.serial + 1, successor=network_of("abd"), after=CONSENSUS)
LATER = consensus_of(RELAYS[:3], CONSENSUS.serial + 2, by="ad", network=network_of("abd"), after=HANDOVER)
VOTE = Vote(records_of([*RELAYS[1:], fake_relay(5)]), bytes(16), bytes(16), network_of("abd"))
PEER = SeederKeys(b"s" * 32, URI).sign(False, True, [IntroCircuitAddress(b"r" * 16, b"m" * 12)])
TOPIC = Topic.for_day(URI, 1)
ABOUT = DublinCore(title="Canções", date="1920-1935", subject=("Songs", "Harbours"))
PUBLISHER = CatalogueUri.from_secret_key(b"p" * 32)

Format = tuple[Callable[[bytes], object], bytes]  # a decoder, and something that it accepts


def _formats(*formats: Format, refusal: type[Exception] = Malformed) -> Callable[[Script], None]:
    for decode, genuine in formats:
        decode(genuine)

    def target(script: Script) -> None:
        decode, genuine = script.pick(formats)
        with suppress(refusal):
            decode(script.rest() if script.flag() else script.spoil(genuine))

    return target


def _stable(kind) -> Callable[[bytes], None]:
    """What was read can be written, and reads the same again."""

    def decode(data: bytes) -> None:
        value = kind.read(Reader(data))
        assert kind.read(Reader(value.encode())) == value

    return decode


def _text(parse, show=str) -> Callable[[bytes], None]:
    def decode(data: bytes) -> None:
        value = parse(data.decode(errors="replace"))
        assert parse(show(value)) == value

    return decode


def _record(data: bytes) -> None:
    assert encode_relay(decode_relay(data)) == data


def _document(data: bytes) -> None:
    consensus = CONSENSUS.parse_and_verify_next(data)
    assert consensus.header in (CONSENSUS.header, HANDOVER.header, LATER.header), "a forged list was believed"
    decode_relay_records(consensus.records, {})


def _vote(data: bytes) -> None:
    honest = Vote(CONSENSUS.records, bytes(16), bytes(16))
    _, records = merge_votes(
        CONSENSUS, {0: honest, 1: honest, 2: Vote.decode(data, CONSENSUS)}, CONSENSUS.serial + 1
    )
    assert records == CONSENSUS.records, "one vote changed the list"
    decode_relay_records(
        merge_votes(CONSENSUS, dict.fromkeys((0, 1), Vote.decode(data, CONSENSUS)), 1)[1], {}
    )


def _descriptor(data: bytes) -> None:
    # Anybody may sign with a key of their own, and zeros do for one of small order.
    descriptor = SeederDescriptor.decode(data)
    assert descriptor == PEER or descriptor.key != PEER.key, "a forged record was believed"


def _set(data: bytes) -> None:
    assert messages.read_seeder_greeting(data).bit_length() <= 1 << 22


def _spans(data: bytes) -> None:
    spans = messages.read_chunk_ranges(Reader(data))
    written = b"".join(
        message[1:]
        for message in messages.encode_chunk_range_messages(messages.DownloaderMessage.WANT, spans)
    )
    assert written == data


def _invitation(data: bytes) -> None:
    with suppress(ValueError):
        link = str(found := invitation.Invitation.decode(data))
        assert invitation.Invitation.parse(link) == found


def _catalogue(data: bytes) -> None:
    catalogue = Catalogue.decode(data)
    count_facets(SearchIndex([catalogue]).search("é"))
    for item in catalogue.collections:
        item.to_dublin_core()
    assert Catalogue.decode(catalogue.encode()) == catalogue


directory_formats = _formats(
    (_stable(ConsensusRequest), ConsensusRequest.from_holder(CONSENSUS, bytes(8), (1, 2)).encode()),
    (_stable(ConsensusPart), ConsensusPart(bytes(8), 1, bytes(8), 2, 1, b"data").encode()),
    (_stable(OutagePage), OutagePage.of(bytes(32), 1, [True, False]).encode()),
    (_stable(Network), NETWORK.encode()),
    (_stable(SignedHeader), HANDOVER.signed.encode()),
    *((_record, encode_relay(relay)) for relay in RELAYS),
    (lambda data: read_relay_description(Reader(data)), encode_relay_description(RELAYS[0], "a family")),
    (_document, LATER.encode_document(CONSENSUS.serial, CONSENSUS.records)),
    (lambda data: Consensus.empty(NETWORK).parse_and_verify_next(data), CONSENSUS.encode_document()),
    (_vote, VOTE.encode(CONSENSUS)),
)
texts = _formats(
    (_text(Network.parse, Network.to_toml), NETWORK.to_toml().encode()),
    (_text(parse_address, format_address), b"[2001:db8::1]:7400"),
    (_text(ShareUri.parse), str(URI).encode()),
    (_text(CatalogueUri.parse), str(PUBLISHER).encode()),
    refusal=ValueError,
)
rendezvous_formats = _formats(
    (
        _stable(Announcement),
        Announcement(bytes(32), bytes(16), 9, ProofOfWork(), bytes(ENCRYPTED_DESCRIPTOR_SIZE)).encode(),
    ),
    (_stable(AnnouncementReceipt), AnnouncementReceipt(True, False, ProofOfWorkQuote(bytes(8), 3)).encode()),
    (
        _stable(DescriptorPage),
        DescriptorPage(
            0, 1, 2, False, (bytes(ENCRYPTED_DESCRIPTOR_SIZE),), place=RingPlace(8, 1, False, 9)
        ).encode(),
    ),
    (_stable(Invitation), Invitation(1, bytes(16), bytes(16), b"hello").encode()),
    (_descriptor, PEER.encode()),
    (TOPIC.decrypt_descriptor, TOPIC.encrypt_descriptor(PEER.encode(), Random(1))),
)
transport_formats = _formats(
    (Ack.parse, Ack(True, 1, 5, b"\x1f", ((4, 0.5),), 9, 0, (b"abc",)).encode()[:64])
)
swarm_formats = _formats(
    (messages.DownloaderHello.decode, messages.DownloaderHello(bytes(8), 1, 0.2, True, True, True).encode()),
    (_set, messages.encode_seeder_greeting(bits.bitset_of([1, 70, 900]))),
    (_spans, b"\0\0\1\2\3"),
)
archive_formats = _formats(
    (_catalogue, Catalogue("title", "us", (CatalogueEntry("name", str(URI), 1, 2, "text"),)).encode()),
    (
        _catalogue,
        Catalogue("title", "us", (CatalogueEntry("name", str(URI), 1, 2, "", (), ABOUT, b"jpeg"),)).encode(),
    ),
    (is_cover_safe_to_decode, bytes.fromhex("ffd8 ffe0 0004 0000 ffc0 0011 08 0010 0010")),
    (partial(SignedEditionPointer.decode, PUBLISHER), SignedEditionPointer.sign(b"p" * 32, 1, URI).encode()),
    (_invitation, invitation.Invitation.create("us", NETWORK, {PUBLISHER: "title"})._encoded),
)


def packings(script: Script) -> None:
    """Any bytes survive any filter, and a spoiled packing yields the parcel's size or is refused."""
    lags = tuple(script.number(3, script.byte()) or 1 for _ in range(script.byte() % (packing.MAX_LAGS + 1)))
    chosen = Filter(1 + script.byte() % packing.MAX_PLANES, lags, script.flag())
    parcel = script.take(1) + script.blob() * script.pick((1, 2, 70, 400))
    genuine = packing.pack(parcel) if script.byte() > 200 else packing.pack_with(chosen, 1, parcel)
    assert packing.unpack(genuine, len(parcel)) == parcel
    with suppress(Malformed):
        assert len(packing.unpack(script.spoil(genuine), len(parcel))) == len(parcel)


def link_formats(script: Script) -> None:
    """The datagrams outside a session, and the delay reports inside."""
    hello = handshake.encode_link_hello(
        KEY.public, bytes(handshake.NOISE_MESSAGE_SIZE), bytes(handshake.COOKIE_SIZE)
    )
    genuine = script.pick(
        (
            hello,
            handshake.encode_cookie_reply(hello, bytes(handshake.COOKIE_SIZE)),
            handshake.encode_link_reset(bytes(4), bytes(16)),
        )
    )
    datagram = script.spoil(genuine).ljust(sizes.CELL_SIZE, b"\0")
    handshake.read_link_hello(KEY.public, datagram)
    handshake.read_cookie_reply(hello, datagram)
    handshake.read_link_reset(datagram)
    meter, loop = DelayMeter(Random(1)), [0.0]

    def report() -> None:
        loop[0] += script.byte() ** 2 / 1000
        reading = meter.read(script.number(4, meter.report >> 24 << 12), script.flag(), loop[0])
        meter.measure_inward(meter.inward_ticks, round(100 * loop[0]), loop[0])
        assert 0 <= meter.inward_s < 5
        assert reading is None or 0 <= (meter.outward_s(reading[2], loop[0]) or 0) < 5

    script.play(report, lambda: meter.write_timestamp(1, loop[0]))


def replay_window(script: Script) -> None:
    """Against a model: a genuine cell opens once, if it is not too late, and no other cell opens."""
    sealer, opener, opened = CellEncryptor(KEY.secret), CellDecryptor(KEY.secret), {-1}

    def send() -> None:
        step = script.pick((1, 1, 31, -31, REPLAY_WINDOW_CELLS, -REPLAY_WINDOW_CELLS, 2**31 - 200))
        number = sealer.count = max(0, max(opened) + step + script.byte() % 64 - 32)
        cell = sealer.seal(b"cell")
        sent = script.spoil(cell)
        fresh = sent == cell and number not in opened and number > max(opened) - REPLAY_WINDOW_CELLS
        assert (opener.open(sent) == b"cell") == fresh
        if fresh:
            opened.add(number)

    script.play(send)


_PATH = [Relay(KEY.public, ("192.0.2.1", 1), Side.SEED, 1)] * sizes.HOPS_PER_CIRCUIT
_PROPOSALS = [
    onion.OriginatorHandshake(_PATH[: depth + 1], b"request", Random(1))
    for depth in range(sizes.HOPS_PER_CIRCUIT)
]


def nested_answer(script: Script, create: bytes, keys: Sequence[PrivateKey], random: Random):
    """What hostile hops could answer to a CREATE: any plaintext, properly sealed. Also gives their keys."""
    request = onion.HopHandshake(keys[0], create)
    later, inner = [], script.blob()
    if request.depth:
        later, inner = nested_answer(script, request.inner, keys[1:], random)
    report = bytes([script.number(1)]) + script.number(4).to_bytes(4) + script.number(2).to_bytes(2)
    size = onion.created_reply_size(request.depth) - 48
    own, reply = request._responder.reply((report + inner).ljust(size, b"\0")[:size], random)
    return [own, *later], reply


def onion_formats(script: Script) -> None:
    depth, random = script.byte() % sizes.HOPS_PER_CIRCUIT, Random(1)
    if script.flag():
        proposal = _PROPOSALS[depth]
        proposal.read(
            script.spoil(nested_answer(script, proposal.create, [KEY] * sizes.HOPS_PER_CIRCUIT, random)[1])
        )
        return
    payload = script.blob().ljust(onion._first_message_size(depth) - 48, b"\0")
    message = Initiator(KEY.public, onion._prologue(depth), payload, random).message
    with suppress(Malformed):
        create = script.spoil(depth.to_bytes() + message, sizes.CELL_BODY_SIZE).ljust(
            sizes.CELL_BODY_SIZE, b"\0"
        )
        request = onion.HopHandshake(KEY, create)
        assert len(request.answer(onion.HopVerdict.ACCEPTED, 1, b"", random)[1]) <= sizes.CELL_BODY_SIZE
    with suppress(Malformed):
        Responder(KEY, b"", script.rest())


_NAMES = ("a", "A", "b", "..", "con", "é", "e\u0301", "a.", "x" * 255)


def manifest(script: Script) -> None:
    def name() -> str:
        return script.blob().decode(errors="replace") if script.flag() else script.pick(_NAMES)

    def file() -> ManifestFile:
        size = script.number(8, script.pick((0, 1, 1 << 14, 1 << 18, 1 << 20, 1 << 38)))
        return ManifestFile(tuple(name() for _ in range(1 + script.byte() % 4)), size, bytes(32))

    if script.flag():
        encoded = script.rest()
    else:
        encoded = script.spoil(
            encode_manifest(name(), [file() for _ in range(script.byte() % 5)], script.flag())
        )
    try:
        parsed = Manifest(encoded)
    except BadManifest as refusal:
        assert shown(refusal) == str(refusal)
        return
    assert encode_manifest(parsed.name, parsed.files, parsed.is_folder) == encoded
    for part in (part for file in parsed.files for part in (parsed.name, *file.path)):
        assert part.strip(". ") and "/" not in part and shown(part) == part
    if parsed.piece_count:
        piece = script.number(3) % parsed.piece_count
        assert parsed.parcel_size(piece) <= sizes.MAX_PARCEL_BYTES
        assert sum(span.size for span in parsed.file_spans(piece)) == parsed.piece_bytes(piece)
        assert verify_piece(parsed, piece, bytes(parsed.parcel_size(piece))), "a forged parcel passed"
