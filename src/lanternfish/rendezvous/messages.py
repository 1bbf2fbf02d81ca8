"""The messages between a user and the services at a circuit's last hop (docs/protocol.md, section 5)."""

import hashlib
from collections.abc import Callable
from dataclasses import dataclass, field
from enum import IntEnum

from lanternfish.host import Host
from lanternfish.onion import Circuit, CircuitEnd, CloseReason, LastHopService
from lanternfish.rendezvous.proof_of_work import ProofOfWork, ProofOfWorkQuote
from lanternfish.rendezvous.ring_place import DAY_NUMBER_SIZE, RingPlace
from lanternfish.rendezvous.topic import ENCRYPTED_DESCRIPTOR_SIZE, RING_POSITION_SIZE
from lanternfish.wire import Malformed, Reader, sizes

CLAIM_SECRET_SIZE = (
    16  # A claim is a secret that proves ownership of a descriptor slot or an introduction circuit.
)
# A claim's last bytes are the same for all of one home's slots in a topic, so that a tally counts them once.
CLAIM_OWNER_SIZE = 4
# A cookie is a secret that a rendezvous point uses to match the downloader's and the seeder's circuits.
RENDEZVOUS_COOKIE_SIZE = 16

# A guard can record a CREATE cell and replay it, or deliver it days late, and then watch for the effect. A
# request with a publicly visible effect therefore ends with this byte, which tells the relay to act only
# after the originator has sent a cell on the open circuit.
DEFER_UNTIL_CONFIRMED = b"\1"
# After that byte, a LISTEN with a claim from before a restart has this one. The circuit then displaces no
# other, because the seeder may be a copy of a home whose original is still listening.
LISTEN_ALONGSIDE = b"\1"
# An INTRODUCE that carries a roll call ends with this byte, and its circuit stays open for the answer.
AWAITS_ANSWER = b"\1"

# Ring relays refuse any announcement whose proof of work scores less than this.
MIN_ANNOUNCEMENT_POW_SCORE = 16
# How long a ring relay remembers a downloader's report that no announced seeder works. This exceeds the
# interval at which seeders re-announce to a full topic, so each of them sees the report.
FLOOD_ALARM_DURATION_S = 20.0
MAX_SLOT_LIFETIME_S = 4 * 3600  # A ring relay keeps an announcement for no longer than this.
_STORED_BUT_EXPOSED = 2
DESCRIPTORS_PER_REPLY = 3
MAX_TALLIES_PER_REQUEST = 30  # No more ring positions than this fit in one CREATE cell.
# Three serial numbers, the flag for a hot topic, and the number of descriptors.
PAGE_HEADER_BYTES = 3 * 4 + 2
DESCRIPTORS_PER_CELL = (sizes.CIRCUIT_PAYLOAD_SIZE - PAGE_HEADER_BYTES) // ENCRYPTED_DESCRIPTOR_SIZE


class ServiceRequest(IntEnum):
    """The first byte of the request in a CREATE cell, which selects the service at the last hop."""

    ANNOUNCE = 1
    LOOK_UP = 2
    LISTEN = 3
    INTRODUCE = 4
    WAIT = 5
    JOIN = 6
    TALLY = 7


class ServiceCommand(IntEnum):
    """The commands of the cells that rendezvous services exchange with a user on an open circuit."""

    POLL = 16
    PAGE = 17
    INTRODUCTIONS = 18
    GREETING = 19
    PRESENT = 20


class IntroduceStatus(IntEnum):
    """The first byte of an introduction point's reply to an INTRODUCE request.

    A `ProofOfWorkQuote` follows, unless the introduction circuit does not exist.
    """

    ACCEPTED = 0
    NO_INTRO_CIRCUIT = 1
    BUSY = 2


def handler_as_service(
    host: Host, handle: Callable[[CircuitEnd, Reader, float], bytes | None]
) -> LastHopService:
    """Wraps a request handler as a `LastHopService` that refuses and counts malformed requests."""

    def serve(circuit_end: CircuitEnd, request: bytes, now: float) -> bytes | None:
        try:
            return handle(circuit_end, Reader(request), now)
        except Malformed:
            host.drops["malformed rendezvous request"] += 1
            return None

    return serve


def ring_request_ending(day: int) -> bytes:
    """Returns the end of an ANNOUNCE or a LOOK_UP. The day says which order of the ring is meant."""
    return DEFER_UNTIL_CONFIRMED + day.to_bytes(DAY_NUMBER_SIZE)


def day_in(ending: bytes) -> int | None:
    day = ending[len(DEFER_UNTIL_CONFIRMED) :][:DAY_NUMBER_SIZE]
    return int.from_bytes(day) if len(day) == DAY_NUMBER_SIZE else None


def act_when_confirmed(
    circuit_end: CircuitEnd, rest_of_request: Reader, action: Callable[[float], bytes], now: float
) -> bytes:
    """Runs a request's action, either now or when the originator has confirmed the circuit.

    The action waits if the request ends with `DEFER_UNTIL_CONFIRMED`. Returns the reply for the CREATED cell,
    which is empty if the action was deferred.
    """
    if not rest_of_request.read_remaining().startswith(DEFER_UNTIL_CONFIRMED):
        return action(now)
    circuit_end.on_confirmed = action
    return b""


def shared_claim(position: bytes, sealed: bytes) -> bytes:
    """Returns the claim of a slot that anybody may renew, and whose content nobody can change."""
    return hashlib.sha256(b"lanternfish shared slot" + position + sealed).digest()[:CLAIM_SECRET_SIZE]


def last_hop_failed(circuit: Circuit, why: CloseReason) -> bool:
    """Returns whether a circuit failed because of its last hop, so that another path would fail too.

    A last hop that was only busy does not count, because it may accept a circuit soon afterwards.
    """
    return why is CloseReason.REFUSED or (
        why is not CloseReason.BUSY and circuit.failed_at == len(circuit.path) - 1
    )


@dataclass(frozen=True, slots=True)
class Announcement:
    """A seeder's request that a ring relay store its encrypted descriptor at a position on the ring."""

    position: bytes = field(repr=False)
    # Proves ownership of the slot. The seeder uses a different claim at each ring relay, so that one relay
    # cannot overwrite the seeder's slot at another.
    claim: bytes = field(repr=False)
    lifetime: int  # How long the relay should keep the descriptor, in seconds.
    proof: ProofOfWork  # A proof of work on `position + claim`.
    sealed: bytes = field(repr=False)
    public: bool = False  # Whether the seeder says that it is public. The relay cannot verify this.

    def encode(self) -> bytes:
        head = self.position + self.claim + self.lifetime.to_bytes(2) + self.proof.encode()
        return head + self.sealed + bytes([self.public])

    @classmethod
    def read(cls, reader: Reader) -> "Announcement":
        position, claim, lifetime = (
            reader.take(RING_POSITION_SIZE),
            reader.take(CLAIM_SECRET_SIZE),
            reader.uint(2),
        )
        proof, sealed = ProofOfWork.read(reader), reader.take(ENCRYPTED_DESCRIPTOR_SIZE)
        return cls(position, claim, lifetime, proof, sealed, bool(reader.uint(1)))


@dataclass(frozen=True, slots=True)
class AnnouncementReceipt:
    """A ring relay's reply to an announcement."""

    stored: bool
    hot: bool  # The topic is so popular that readers are being sent to further relays.
    price: ProofOfWorkQuote  # The current bid for a slot. Its score is 0 while there are free slots.
    alarm: bool = False  # A downloader has recently reported that none of the announced seeders serves it.
    # The relay's store is so full that the slot is not saved, and can be evicted once its lease has ended.
    exposed: bool = False
    # For this many seconds, nothing evicts the slot. Relays of earlier releases do not say.
    lease_s: int | None = None
    left_s: int | None = None  # How long the slot would have lasted without this announcement. Likewise.
    place: RingPlace | None = None  # Given if the announcement named its day.

    def encode(self) -> bytes:
        outcome = _STORED_BUT_EXPOSED if self.stored and self.exposed else self.stored
        times = b"".join(one.to_bytes(2) for one in (self.lease_s, self.left_s) if one is not None)
        place = self.place.encode() if self.place else b""
        return bytes([outcome, self.hot]) + self.price.encode() + bytes([self.alarm]) + times + place

    @classmethod
    def read(cls, reader: Reader) -> "AnnouncementReceipt":
        outcome, hot, price = reader.uint(1), bool(reader.uint(1)), ProofOfWorkQuote.read(reader)
        alarm, lease_s = bool(reader.uint(1)), reader.uint(2) if reader.remaining else None
        left_s = reader.uint(2) if reader.remaining else None
        exposed = outcome == _STORED_BUT_EXPOSED
        return cls(bool(outcome), hot, price, alarm, exposed, lease_s, left_s, RingPlace.read(reader))


@dataclass(frozen=True, slots=True)
class DescriptorPage:
    """A batch of a topic's encrypted descriptors, which a ring relay sends to a downloader.

    The page holds every descriptor whose serial number is above `after` and at most `through`. `latest` is
    the highest serial number that the relay has issued for the topic.
    """

    after: int
    through: int
    latest: int
    hot: bool
    descriptors: tuple[bytes, ...] = field(repr=False)
    refilling: bool = (
        False  # Whether the relay restarted so lately that seeders may have yet to announce again.
    )
    place: RingPlace | None = None  # Given if the lookup named its day.

    def encode(self) -> bytes:
        serials = self.after.to_bytes(4) + self.through.to_bytes(4) + self.latest.to_bytes(4)
        descriptors = bytes([len(self.descriptors)]) + b"".join(self.descriptors)
        ending = bytes([self.refilling]) + self.place.encode() if self.place else b"\1" * self.refilling
        return serials + bytes([self.hot]) + descriptors + ending

    @classmethod
    def read(cls, reader: Reader) -> "DescriptorPage":
        after, through, latest, hot = reader.uint(4), reader.uint(4), reader.uint(4), bool(reader.uint(1))
        descriptors = tuple(reader.take(ENCRYPTED_DESCRIPTOR_SIZE) for _ in range(reader.uint(1)))
        refilling = bool(reader.remaining and reader.uint(1))
        return cls(after, through, latest, hot, descriptors, refilling, RingPlace.read(reader))


@dataclass(frozen=True, slots=True)
class TopicTally:
    """One ring relay's counts of the seeders and the recent downloads of one collection."""

    seeders: int  # The number of homes that have slots.
    public: int  # The number of those seeders that say they are public.
    # The number of downloads started in the last complete counting period, plus random noise that can make
    # the figure negative.
    downloads: int

    def encode(self) -> bytes:
        downloads = min(self.downloads, 2**15 - 1)
        return bytes([self.seeders, self.public]) + downloads.to_bytes(2, signed=True)

    @classmethod
    def read(cls, reader: Reader) -> "TopicTally":
        return cls(reader.uint(1), reader.uint(1), int.from_bytes(reader.take(2), signed=True))
