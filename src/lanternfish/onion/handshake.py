"""The CREATE and CREATED that build a whole circuit in one round trip.

CREATE nests a Noise first message for each hop, and CREATED nests the replies. The size of each depends
only on the hop's depth, so no hop can tell what is asked of a later one, or what it answered.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field
from enum import IntEnum
from random import Random

from lanternfish.crypto import HANDSHAKE_OVERHEAD, Initiator, Keys, PrivateKey, Responder
from lanternfish.directory import ID_SIZE, Relay
from lanternfish.wire import Malformed, Reader, sizes
from lanternfish.wire.reader import sized

GUARD_DEPTH = sizes.HOPS - 1
PADDING_FLAG = 0x80  # a flag in the depth's byte, which asks a guard for padding: see `relay/padding.py`

_HOP_REPORT_BYTES = 1 + 2  # verdict, round trip
_CREATE_BYTES_PER_HOP = HANDSHAKE_OVERHEAD + ID_SIZE
_CREATED_BYTES_PER_HOP = HANDSHAKE_OVERHEAD + _HOP_REPORT_BYTES

MAX_REQUEST_BYTES = sizes.BODY - 1 - GUARD_DEPTH * _CREATE_BYTES_PER_HOP - HANDSHAKE_OVERHEAD - 2
MAX_REPLY_BYTES = sizes.BODY - 1 - sizes.HOPS * _CREATED_BYTES_PER_HOP - 2


class CreatedStatus(IntEnum):
    """The first byte of CREATED. It is for the neighbour alone, and costs the sender no handshake."""

    ANSWERED = 0
    WAITING = 1  # for the next hop; shows that this one is alive
    BUSY = 2


class HopVerdict(IntEnum):
    """What a hop tells the originator, under their handshake."""

    ACCEPTED = 0
    REFUSED = 1  # by the service
    NEXT_BUSY = 2
    NEXT_UNREACHABLE = 3
    NEXT_NOT_LISTED = 4


@dataclass(frozen=True, slots=True)
class HopReport:
    """One hop's part of CREATED."""

    verdict: HopVerdict
    rtt: float  # the round trip to its next hop
    keys: Keys
    inner: bytes = field(repr=False)  # the next hop's part; at the last hop, the service's reply


def _prologue(depth: int) -> bytes:
    return b"lanternfish hop 1" + depth.to_bytes()


def _first_message_size(depth: int) -> int:
    return HANDSHAKE_OVERHEAD + 2 + MAX_REQUEST_BYTES + depth * _CREATE_BYTES_PER_HOP


def reply_size(depth: int) -> int:
    return (depth + 1) * _CREATED_BYTES_PER_HOP + 2 + MAX_REPLY_BYTES


class OriginatorHandshake:
    """The originator's side of the handshakes."""

    __slots__ = ("_initiators", "create")

    def __init__(self, path: Sequence[Relay], request: bytes, random: Random, padded: bool = False) -> None:
        if len(request) > MAX_REQUEST_BYTES or not 1 <= len(path) <= sizes.HOPS:
            raise ValueError("the request or the path is too long for a CREATE")
        self._initiators: list[Initiator] = []  # by depth
        payload = sized(request).ljust(2 + MAX_REQUEST_BYTES, b"\0")
        for depth, relay in enumerate(reversed(path)):
            initiator = Initiator(relay.onion_key, _prologue(depth), payload, random)
            self._initiators.append(initiator)
            payload = relay.id + initiator.message
        self.create = (
            depth | PADDING_FLAG * (padded and depth == GUARD_DEPTH)
        ).to_bytes() + initiator.message

    def read(self, answer: bytes) -> list[HopReport]:
        """The reports, from the guard on. They stop after a refusal, or before one that is not authentic."""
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
        keys, payload = self._initiators[depth].finish(answer[: reply_size(depth)])
        reader = Reader(payload)
        verdict = reader.uint(1)
        # Only the last hop has a service to refuse, and only the others have a next hop to complain of.
        if verdict > max(HopVerdict) or (verdict and (verdict == HopVerdict.REFUSED) != (depth == 0)):
            raise Malformed("impossible verdict")
        rtt = reader.uint(2) / 1000
        return HopReport(HopVerdict(verdict), rtt, keys, reader.rest() if depth else reader.sized())


class HopHandshake:
    """A hop's side of its handshake. Raises `Malformed` unless the CREATE was made for this relay."""

    __slots__ = ("_responder", "depth", "inner", "next_id", "padded")

    def __init__(self, identity: PrivateKey, create: bytes) -> None:
        self.padded = create[0] == GUARD_DEPTH | PADDING_FLAG
        depth = self.depth = GUARD_DEPTH if self.padded else create[0]
        if depth > GUARD_DEPTH:
            raise Malformed("path too long")
        self._responder = Responder(identity, _prologue(depth), create[1 : 1 + _first_message_size(depth)])
        reader = Reader(self._responder.payload)
        self.next_id = reader.take(ID_SIZE) if depth else b""
        # The next hop's CREATE; at the last hop, the request for a service.
        self.inner = (depth - 1).to_bytes() + reader.rest() if depth else reader.sized()

    def answer(self, verdict: HopVerdict, rtt: float, inner: bytes, random: Random) -> tuple[Keys, bytes]:
        """The hop's keys, and the body of its CREATED. `inner` is as in `HopReport`."""
        room = reply_size(self.depth) - _CREATED_BYTES_PER_HOP
        if self.depth == 0 and len(inner) > MAX_REPLY_BYTES:
            raise ValueError("the reply is too long for a CREATED")
        payload = (
            verdict.to_bytes()
            + int(min(rtt * 1000, 2**16 - 1)).to_bytes(2)
            + (inner[:room] if self.depth else sized(inner)).ljust(room, b"\0")
        )
        keys, reply = self._responder.reply(payload, random)
        return keys, CreatedStatus.ANSWERED.to_bytes() + reply
