"""The introduction point, which forwards introductions along the circuits that seeders keep open to it.

The relay cannot decrypt the introductions. On a busy relay an introduction circuit may get only two cells a
second, so introductions are queued here and packed several to a cell. The cell rate also limits the work that
a flood can cause a seeder. The number of introduction circuits is bounded by the relay's overall limit on
circuits, and so is the number of roll calls that await an answer.
"""

from bisect import insort
from functools import partial

from lanternfish.host import Host, TokenBucket, budget, evict_oldest_entries
from lanternfish.onion import CircuitEnd
from lanternfish.rendezvous import proof_of_work
from lanternfish.rendezvous.descriptors import INTRO_CIRCUIT_ID_SIZE, intro_circuit_id
from lanternfish.rendezvous.introduction import (
    MAX_INTRODUCTION_BYTES,
    MIN_INTRODUCTION_BYTES,
    pow_bid_size_divisor,
)
from lanternfish.rendezvous.messages import (
    AWAITS_ANSWER,
    CLAIM_SECRET_SIZE,
    DEFER_UNTIL_CONFIRMED,
    LISTEN_ALONGSIDE,
    IntroduceStatus,
    ServiceCommand,
    act_when_confirmed,
)
from lanternfish.rendezvous.roll_call import ANSWER_SIZE, TICKET_SIZE
from lanternfish.wire import Malformed, Reader, sizes
from lanternfish.wire.reader import length_prefixed

MAX_INTRODUCTIONS_PER_CIRCUIT_PER_S = 4.0
INTRODUCTION_BURST_PER_CIRCUIT = 4.0

# When an introduction circuit's queue or the relay's total is full, a new introduction evicts that circuit's
# lowest bid if it bids more, and is refused otherwise.
MAX_QUEUED_PER_INTRO_CIRCUIT = 48
# The limit on queued introductions across all introduction circuits. Each circuit may always queue one, so
# that floods aimed at other seeders cannot block it.
MAX_QUEUED_INTRODUCTIONS = budget.INTRODUCTIONS.max_entries
# Used proofs of work are remembered so that each counts for only one bid. Beyond this many, the oldest are
# forgotten.
MAX_REMEMBERED_PROOFS = budget.SPENT_PROOFS.max_entries
# When more circuits than this listen with one claim, the oldest is closed.
MAX_LISTENERS_PER_CLAIM = 4


class _IntroCircuit:
    """One seeder's introduction circuit, with the introductions queued for it."""

    __slots__ = ("bucket", "listeners", "price", "timer", "waiting")

    def __init__(self, point: "IntroductionPoint", host: Host) -> None:
        self.listeners: dict[CircuitEnd, bool] = {}  # Oldest first, and whether each listens alongside.
        # Pairs of bid and introduction, sorted by highest bid and then by age.
        self.waiting: list[tuple[int, bytes]] = []
        self.price = 0  # The highest bid among the introductions that did not fit in the last cell sent.
        self.bucket = TokenBucket(INTRODUCTION_BURST_PER_CIRCUIT)
        self.timer = host.timer(partial(point._deliver, self))


class IntroductionPoint:
    """Handles seeders' LISTEN requests and downloaders' INTRODUCE requests at a relay."""

    def __init__(self, host: Host) -> None:
        self._host = host
        self._salts = proof_of_work.SaltIssuer(host)
        self._intro_circuits: dict[bytes, _IntroCircuit] = {}
        self._spent: dict[proof_of_work.ProofOfWork, None] = {}
        self._roll_calls: dict[bytes, CircuitEnd] = {}  # By the introduction circuit's id and the ticket.
        self.waiting_count = 0

    def register_intro_circuit(self, circuit_end: CircuitEnd, request: Reader, now: float) -> bytes:
        id = intro_circuit_id(request.take(CLAIM_SECRET_SIZE))
        flags = request.read_remaining()
        is_alongside = flags.startswith(DEFER_UNTIL_CONFIRMED + LISTEN_ALONGSIDE)
        register = partial(self._register, id, circuit_end, is_alongside)
        return act_when_confirmed(circuit_end, Reader(flags), register, now)

    def _register(self, id: bytes, circuit_end: CircuitEnd, is_alongside: bool, now: float) -> bytes:
        """Registers a circuit in the place of any earlier one with its id, unless either listens alongside.

        A seeder may notice that its circuit has broken, and build a new one, before this relay notices.
        """
        if id not in self._intro_circuits:
            self._intro_circuits[id] = _IntroCircuit(self, self._host)
        listeners = self._intro_circuits[id].listeners
        for replaced in [end for end, stays in listeners.items() if not (stays or is_alongside)]:
            del listeners[replaced]
        listeners[circuit_end] = is_alongside
        if len(listeners) > MAX_LISTENERS_PER_CLAIM:
            del listeners[oldest := next(iter(listeners))]
            oldest.close(now)
        circuit_end.on_close = partial(self._circuit_closed, id, circuit_end)
        circuit_end.on_cell = partial(self._forward_answers, id)
        return b""

    def forward_introduction(self, circuit_end: CircuitEnd, request: Reader, now: float) -> bytes:
        id, proof, introduction = (
            request.take(INTRO_CIRCUIT_ID_SIZE),
            proof_of_work.ProofOfWork.read(request),
            request.read_length_prefixed(),
        )
        if not MIN_INTRODUCTION_BYTES <= len(introduction) <= MAX_INTRODUCTION_BYTES:
            raise Malformed("the introduction is too short or too long")
        intro_circuit = self._intro_circuits.get(id)
        if intro_circuit is None:
            return bytes([IntroduceStatus.NO_INTRO_CIRCUIT])
        waiting, bid = intro_circuit.waiting, self._bid(id, proof, introduction, now)
        price = proof_of_work.ProofOfWorkQuote(self._salts.current_salt(now), intro_circuit.price).encode()
        if len(waiting) >= MAX_QUEUED_PER_INTRO_CIRCUIT or (
            waiting and self.waiting_count >= MAX_QUEUED_INTRODUCTIONS
        ):
            self._host.drops["introduction outbid"] += 1
            if bid <= waiting[-1][0]:
                return bytes([IntroduceStatus.BUSY]) + price
            waiting.pop()
            self.waiting_count -= 1
        insort(waiting, (bid, introduction), key=lambda entry: -entry[0])
        self.waiting_count += 1
        intro_circuit.timer.set_no_later_than(now)
        if request.read_remaining().startswith(AWAITS_ANSWER):
            self._roll_calls[key := id + introduction[-TICKET_SIZE:]] = circuit_end
            circuit_end.on_close = partial(self._caller_left, key, circuit_end)
        return bytes([IntroduceStatus.ACCEPTED]) + price

    def _forward_answers(self, id: bytes, command: int, payload: bytes, now: float) -> None:
        if command == ServiceCommand.PRESENT:
            for start in range(0, len(payload), ANSWER_SIZE):
                answer = payload[start : start + ANSWER_SIZE]
                if caller := self._roll_calls.pop(id + answer[:TICKET_SIZE], None):
                    caller.send(ServiceCommand.PRESENT, answer, now)

    def _caller_left(self, key: bytes, circuit_end: CircuitEnd, now: float) -> None:
        if self._roll_calls.get(key) is circuit_end:
            del self._roll_calls[key]

    def _bid(self, id: bytes, proof: proof_of_work.ProofOfWork, introduction: bytes, now: float) -> int:
        if (
            proof.salt == proof_of_work.NO_POW_SALT
            or proof in self._spent
            or self._salts.expires_at(proof.salt, now) <= now
        ):
            return 0
        self._spent[proof] = None
        evict_oldest_entries(self._spent, MAX_REMEMBERED_PROOFS)
        return proof_of_work.proof_of_work_score(
            id + introduction, proof.salt, proof.nonce
        ) // pow_bid_size_divisor(introduction)

    def _deliver(self, intro_circuit: _IntroCircuit, now: float) -> None:
        if intro_circuit.bucket.available_tokens(MAX_INTRODUCTIONS_PER_CIRCUIT_PER_S, now) > 0:
            intro_circuit.bucket.spend()
            payload, waiting = b"", intro_circuit.waiting
            while waiting and len(payload) + 2 + len(waiting[0][1]) <= sizes.CIRCUIT_PAYLOAD_SIZE:
                payload += length_prefixed(waiting.pop(0)[1])
                self.waiting_count -= 1
            intro_circuit.price = waiting[0][0] if waiting else 0
            for circuit_end in list(intro_circuit.listeners):
                circuit_end.send(ServiceCommand.INTRODUCTIONS, payload, now)
        if intro_circuit.waiting:
            intro_circuit.timer.set(now + 1 / MAX_INTRODUCTIONS_PER_CIRCUIT_PER_S)

    def _circuit_closed(self, id: bytes, circuit_end: CircuitEnd, now: float) -> None:
        if (intro_circuit := self._intro_circuits.get(id)) is None:
            return
        intro_circuit.listeners.pop(circuit_end, None)
        if not intro_circuit.listeners:
            intro_circuit.timer.close()
            self.waiting_count -= len(intro_circuit.waiting)
            del self._intro_circuits[id]
