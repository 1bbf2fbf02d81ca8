"""What users and the last hops of their circuits say to each other (docs/protocol.md, section 5)."""

from collections.abc import Callable
from dataclasses import dataclass, field
from enum import IntEnum

from lanternfish.host import Host
from lanternfish.onion import Circuit, CircuitEnd, CloseReason, Service
from lanternfish.rendezvous.proof_of_work import BidQuote, Proof
from lanternfish.rendezvous.topic import POSITION_SIZE, SEALED_SIZE
from lanternfish.wire import Malformed, Reader, sizes

CLAIM_SIZE = 16  # a secret that proves who owns a slot or an introduction circuit
COOKIE_SIZE = 16  # a secret by which a rendezvous point matches two circuits

# A guard can record a CREATE and deliver it again, or for the first time, days later. So a request whose
# effect others could see ends with this byte, which asks the relay to act only once the originator has
# confirmed the circuit. Earlier releases neither send nor read it.
DEFER_UNTIL_CONFIRMED = b"\1"

MIN_ANNOUNCEMENT_POW_SCORE = 16  # the least work behind any announcement
ALARM_DURATION_S = 20.0  # longer than the interval at which origins announce to a full topic
DESCRIPTORS_PER_REPLY = 3
MAX_TALLIES_PER_REQUEST = 30  # in one request, which has room for no more positions
PAGE_HEADER_BYTES = 3 * 4 + 2  # three serial numbers, the hot flag and a count
DESCRIPTORS_PER_CELL = (sizes.PAYLOAD - PAGE_HEADER_BYTES) // SEALED_SIZE


class ServiceRequest(IntEnum):
    """The first byte of the request that a circuit is built with."""

    ANNOUNCE = 1
    LOOK_UP = 2
    LISTEN = 3
    INTRODUCE = 4
    WAIT = 5
    JOIN = 6
    TALLY = 7


class ServiceCommand(IntEnum):
    """Cells on an open circuit."""

    POLL = 16
    PAGE = 17
    INTRODUCTIONS = 18
    GREETING = 19


class IntroduceStatus(IntEnum):
    """The reply to `ServiceRequest.INTRODUCE`. A price follows, if there is an introduction circuit."""

    ACCEPTED = 0
    NO_INTRO_CIRCUIT = 1
    BUSY = 2


def service(host: Host, handle: Callable[[CircuitEnd, Reader, float], bytes | None]) -> Service:
    def serve(circuit_end: CircuitEnd, request: bytes, now: float) -> bytes | None:
        try:
            return handle(circuit_end, Reader(request), now)
        except Malformed:
            host.drops["malformed rendezvous request"] += 1
            return None

    return serve


def act_when_confirmed(
    circuit_end: CircuitEnd, rest_of_request: Reader, action: Callable[[float], bytes], now: float
) -> bytes:
    """Runs a request's action, either now or when the originator has confirmed the circuit.

    The action waits if the request ends with `DEFER_UNTIL_CONFIRMED`. Returns the reply for the CREATED cell,
    which is empty if the action was deferred.
    """
    if not rest_of_request.rest().startswith(DEFER_UNTIL_CONFIRMED):
        return action(now)
    circuit_end.on_confirmed = action
    return b""


def last_hop_failed(circuit: Circuit, why: CloseReason) -> bool:
    """Whether another path to the same last hop would fail too. A busy relay may soon accept."""
    return why is CloseReason.REFUSED or (
        why is not CloseReason.BUSY and circuit.failed_at == len(circuit.path) - 1
    )


@dataclass(frozen=True, slots=True)
class Announcement:
    position: bytes = field(repr=False)
    claim: bytes = field(repr=False)  # differs at each ring relay, so none can overwrite the slot at another
    lifetime: int  # seconds
    proof: Proof  # of work on `position + claim`
    sealed: bytes = field(repr=False)
    public: bool = False  # the seeder's own word, which the relay cannot check

    def encode(self) -> bytes:
        head = self.position + self.claim + self.lifetime.to_bytes(2) + self.proof.encode()
        return head + self.sealed + bytes([self.public])

    @classmethod
    def read(cls, reader: Reader) -> "Announcement":
        position, claim, lifetime = reader.take(POSITION_SIZE), reader.take(CLAIM_SIZE), reader.uint(2)
        proof, sealed = Proof.read(reader), reader.take(SEALED_SIZE)
        return cls(position, claim, lifetime, proof, sealed, bool(reader.uint(1)))


@dataclass(frozen=True, slots=True)
class AnnouncementReceipt:
    """The reply to an announcement."""

    stored: bool
    hot: bool
    price: BidQuote  # a score of 0 while there is room for all
    alarm: bool = False  # a downloader has lately reported that no seeder here serves it

    def encode(self) -> bytes:
        return bytes([self.stored, self.hot]) + self.price.encode() + bytes([self.alarm])

    @classmethod
    def read(cls, reader: Reader) -> "AnnouncementReceipt":
        return cls(bool(reader.uint(1)), bool(reader.uint(1)), BidQuote.read(reader), bool(reader.uint(1)))


@dataclass(frozen=True, slots=True)
class DescriptorPage:
    """A topic's announcements with serial numbers above `after`, up to and including `through`."""

    after: int
    through: int
    latest: int
    hot: bool
    descriptors: tuple[bytes, ...] = field(repr=False)

    def encode(self) -> bytes:
        serials = self.after.to_bytes(4) + self.through.to_bytes(4) + self.latest.to_bytes(4)
        return serials + bytes([self.hot, len(self.descriptors)]) + b"".join(self.descriptors)

    @classmethod
    def read(cls, reader: Reader) -> "DescriptorPage":
        after, through, latest, hot = reader.uint(4), reader.uint(4), reader.uint(4), bool(reader.uint(1))
        return cls(
            after, through, latest, hot, tuple(reader.take(SEALED_SIZE) for _ in range(reader.uint(1)))
        )


@dataclass(frozen=True, slots=True)
class TopicTally:
    """What one ring relay says of one topic."""

    seeders: int  # its slots, which any lookup could count
    public: int  # those of them that claim to be public
    downloads: int  # begun in the last whole period. The noise in it can make it negative

    def encode(self) -> bytes:
        downloads = min(self.downloads, 2**15 - 1)
        return bytes([self.seeders, self.public]) + downloads.to_bytes(2, signed=True)

    @classmethod
    def read(cls, reader: Reader) -> "TopicTally":
        return cls(reader.uint(1), reader.uint(1), int.from_bytes(reader.take(2), signed=True))
