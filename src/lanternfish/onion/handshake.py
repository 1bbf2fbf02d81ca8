"""The CREATE and CREATED cells, which build a whole circuit in one round trip.

CREATE holds one nested Noise handshake message for each hop, and CREATED holds the nested replies. The size
of each message depends only on the hop's depth, which is the number of hops after it. A relay therefore
learns nothing about the request to a later hop, or about that hop's reply.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field
from enum import IntEnum
from random import Random

from lanternfish.crypto import HANDSHAKE_OVERHEAD, Initiator, PrivateKey, Responder, SessionKeys
from lanternfish.directory import RELAY_ID_SIZE, Relay
from lanternfish.wire import Malformed, Reader, sizes
from lanternfish.wire.reader import length_prefixed

HOPS_AFTER_GUARD = sizes.HOPS_PER_CIRCUIT - 1
# A flag in the first byte of a CREATE cell, which asks the guard to pad its round trip to the middle. See
# `relay/padding.py`.
RTT_PADDING_FLAG = 0x80

# A class of load stands for a relay's room: see `relay/load.py`. Class 0 has at least this much, in cells per
# second, and the room halves with every second class.
AMPLE_ROOM_CELLS_PER_S = 512.0
CLASSES_PER_HALVING = 2
MAX_LOAD_CLASS = 15

# One byte for the class of load and the verdict, and two for the round-trip time in milliseconds.
_HOP_REPORT_BYTES = 1 + 2
_VERDICT_VALUES = 16
_CREATE_BYTES_PER_HOP = HANDSHAKE_OVERHEAD + RELAY_ID_SIZE
_CREATED_BYTES_PER_HOP = HANDSHAKE_OVERHEAD + _HOP_REPORT_BYTES

MAX_SERVICE_REQUEST_BYTES = (
    sizes.CELL_BODY_SIZE - 1 - HOPS_AFTER_GUARD * _CREATE_BYTES_PER_HOP - HANDSHAKE_OVERHEAD - 2
)
MAX_SERVICE_REPLY_BYTES = sizes.CELL_BODY_SIZE - 1 - sizes.HOPS_PER_CIRCUIT * _CREATED_BYTES_PER_HOP - 2


class CreatedStatus(IntEnum):
    """The first byte of a CREATED cell, which tells the neighbouring node how the build is going.

    This byte is outside the onion handshake, so a relay can send it without doing a key exchange.
    """

    ANSWERED = 0
    WAITING = 1  # The relay is alive, but is still waiting for the next hop to answer.
    BUSY = 2


class HopVerdict(IntEnum):
    """The result that each hop reports to the originator, inside its encrypted handshake reply."""

    ACCEPTED = 0
    REFUSED = 1  # The service at the last hop refused the request.
    NEXT_BUSY = 2
    NEXT_UNREACHABLE = 3
    NEXT_NOT_LISTED = 4


@dataclass(frozen=True, slots=True)
class HopReport:
    """One hop's decrypted part of a CREATED cell."""

    verdict: HopVerdict
    load: int
    rtt: float  # The round-trip time from this hop to the next, in seconds.
    keys: SessionKeys
    # The next hop's encrypted reply or, at the last hop, the service's reply.
    inner: bytes = field(repr=False)


def room_of_class(load: int) -> float:
    return AMPLE_ROOM_CELLS_PER_S * math.pow(0.5, load / CLASSES_PER_HALVING)


def _prologue(depth: int) -> bytes:
    return b"lanternfish hop 1" + depth.to_bytes()


def _first_message_size(depth: int) -> int:
    return HANDSHAKE_OVERHEAD + 2 + MAX_SERVICE_REQUEST_BYTES + depth * _CREATE_BYTES_PER_HOP


def created_reply_size(depth: int) -> int:
    return (depth + 1) * _CREATED_BYTES_PER_HOP + 2 + MAX_SERVICE_REPLY_BYTES


class OriginatorHandshake:
    """The originator's side of the handshakes with all hops: it writes CREATE and reads CREATED."""

    __slots__ = ("_initiators", "create")

    def __init__(self, path: Sequence[Relay], request: bytes, random: Random, padded: bool = False) -> None:
        if len(request) > MAX_SERVICE_REQUEST_BYTES or not 1 <= len(path) <= sizes.HOPS_PER_CIRCUIT:
            raise ValueError("the request or the path does not fit in a CREATE cell")
        self._initiators: list[Initiator] = []  # Ordered from the last hop to the guard.
        payload = length_prefixed(request).ljust(2 + MAX_SERVICE_REQUEST_BYTES, b"\0")
        for depth, relay in enumerate(reversed(path)):
            initiator = Initiator(relay.onion_key, _prologue(depth), payload, random)
            self._initiators.append(initiator)
            payload = relay.id + initiator.message
        self.create = (
            depth | RTT_PADDING_FLAG * (padded and depth == HOPS_AFTER_GUARD)
        ).to_bytes() + initiator.message

    def read(self, answer: bytes) -> list[HopReport]:
        """Decrypts a CREATED cell, and returns the hops' reports, starting with the guard's.

        The list ends early after a hop that reports a failure, or before a reply that fails authentication.
        """
        reports = []
        for depth in reversed(range(len(self._initiators))):
            try:
                report = self._read_report(depth, answer)
            except Malformed:
                break
            reports.append(report)
            if report.verdict is not HopVerdict.ACCEPTED:
                break
            answer = report.inner
        return reports

    def _read_report(self, depth: int, answer: bytes) -> HopReport:
        keys, payload = self._initiators[depth].finish(answer[: created_reply_size(depth)])
        reader = Reader(payload)
        load, verdict = divmod(reader.uint(1), _VERDICT_VALUES)
        # Only the last hop can report a refusal by a service, and only the other hops can report a failure of
        # the next hop.
        if verdict > max(HopVerdict) or (verdict and (verdict == HopVerdict.REFUSED) != (depth == 0)):
            raise Malformed("a hop reported a verdict that is not valid at its position")
        rtt = reader.uint(2) / 1000
        return HopReport(
            HopVerdict(verdict),
            load,
            rtt,
            keys,
            reader.read_remaining() if depth else reader.read_length_prefixed(),
        )


class HopHandshake:
    """A relay's side of a circuit handshake: it decrypts its layer of CREATE, and writes CREATED.

    The constructor raises `Malformed` if the CREATE cell was not encrypted for this relay.
    """

    __slots__ = ("_responder", "depth", "inner", "next_id", "padded")

    def __init__(self, identity: PrivateKey, create: bytes) -> None:
        self.padded = create[0] == HOPS_AFTER_GUARD | RTT_PADDING_FLAG
        depth = self.depth = HOPS_AFTER_GUARD if self.padded else create[0]
        if depth > HOPS_AFTER_GUARD:
            raise Malformed("the CREATE cell asks for too many hops")
        self._responder = Responder(identity, _prologue(depth), create[1 : 1 + _first_message_size(depth)])
        reader = Reader(self._responder.payload)
        self.next_id = reader.take(RELAY_ID_SIZE) if depth else b""
        # The CREATE cell to send to the next hop or, at the last hop, the request for a service.
        self.inner = (
            (depth - 1).to_bytes() + reader.read_remaining() if depth else reader.read_length_prefixed()
        )

    def answer(
        self, verdict: HopVerdict, rtt: float, inner: bytes, random: Random, load: int = 0
    ) -> tuple[SessionKeys, bytes]:
        """Completes the handshake, and returns this hop's circuit keys and the body of its CREATED cell.

        `inner` is the next hop's encrypted reply or, at the last hop, the service's reply.
        """
        room = created_reply_size(self.depth) - _CREATED_BYTES_PER_HOP
        if self.depth == 0 and len(inner) > MAX_SERVICE_REPLY_BYTES:
            raise ValueError("the service's reply does not fit in a CREATED cell")
        payload = (
            (load * _VERDICT_VALUES + verdict).to_bytes()
            + int(min(rtt * 1000, 2**16 - 1)).to_bytes(2)
            + (inner[:room] if self.depth else length_prefixed(inner)).ljust(room, b"\0")
        )
        keys, reply = self._responder.reply(payload, random)
        return keys, CreatedStatus.ANSWERED.to_bytes() + reply
