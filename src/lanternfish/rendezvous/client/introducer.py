"""Delivers a downloader's introductions to a seeder's introduction points.

An introduction travels in the CREATE cell of a new circuit, which is closed as soon as the reply arrives. A
download starts by sending several introductions to one seeder, and those are sent together as one bundle.
The circuit of a roll call stays open, since the seeder answers along it.
"""

import math
from collections.abc import Callable, Sequence
from functools import partial

from lanternfish.directory import Relay
from lanternfish.host import Host, no_op_callback
from lanternfish.manifest import ShareUri
from lanternfish.onion import Circuit, CircuitManager, CloseReason
from lanternfish.rendezvous.descriptors import IntroCircuitAddress, SeederDescriptor
from lanternfish.rendezvous.introduction import (
    MAX_INTRODUCTION_BYTES,
    bundle_introductions,
    pow_bid_size_divisor,
)
from lanternfish.rendezvous.messages import AWAITS_ANSWER, IntroduceStatus, ServiceRequest, last_hop_failed
from lanternfish.rendezvous.proof_of_work import NO_POW_SALT, ProofOfWork, ProofOfWorkQuote, ProofOfWorkSearch
from lanternfish.wire import Malformed, Reader
from lanternfish.wire.reader import length_prefixed

# Each introduction is sent to this many introduction points, because the cell from an introduction point to
# the seeder is never retransmitted. A bundle of more introductions than this gets one extra copy, because its
# loss would delay most of a download's connections. One that can wait for its retry gets one copy fewer.
INTRODUCTION_COPIES = 2
# If the seeder has not connected this long after an introduction point accepted the introduction, the
# introduction is assumed to have been lost or outbid.
ACCEPTED_INTRODUCTION_WAIT_S = 2.0
MIN_INTRODUCTION_BID = 16
# The highest proof-of-work bid for an introduction. It takes under a second on one core, yet an attacker with
# ten cores cannot fill an introduction circuit with higher bids.
MAX_INTRODUCTION_BID = 2**13


class Introducer:
    """Sends one introduction or bundle to a seeder, and retries while any of its invitations is pending."""

    def __init__(
        self,
        host: Host,
        circuits: CircuitManager,
        descriptor: SeederDescriptor,
        collection: ShareUri | None = None,
        on_answer: Callable[[int, bytes, float], None] | None = None,
    ) -> None:
        """`on_answer` is given only for a roll call, and gets the cells that come back."""
        self._collection = collection
        self._on_answer = on_answer
        self._awaiting_answer: list[Circuit] = []
        self.reached_intro_point = False
        self.is_seeder_listening = False  # Whether an introduction point still has a circuit to the seeder.
        self._host = host
        self._circuits = circuits
        # The introduction or bundle to deliver. It does not change after the first send.
        self._introduction = b""
        # For each introduction, the callback to run if all the seeder's introduction circuits turn out to be
        # gone.
        self._on_undeliverable: dict[bytes, Callable[[float], None]] = {}
        self._warm_paths: list[Sequence[Relay]] = []
        self._first_send = host.timer(self._send_first)
        self._can_wait = False
        self._intro_circuits = host.random.sample(
            list(dict.fromkeys(descriptor.intro_circuits)), len(set(descriptor.intro_circuits))
        )
        self._attempts: dict[IntroCircuitAddress, Circuit | ProofOfWorkSearch] = {}
        self._accepted_at, self._first_accepted_at = -math.inf, math.inf
        self._bid = 0

    def has_room_for(self, introduction: bytes) -> bool:
        """Returns whether another introduction can still be added to the bundle before it is first sent."""
        size = len(bundle_introductions([*self._on_undeliverable, introduction]))
        return self._first_send.armed and size <= MAX_INTRODUCTION_BYTES

    def add(self, introduction: bytes, on_undeliverable: Callable[[float], None]) -> None:
        self._on_undeliverable[introduction] = on_undeliverable
        self._introduction = bundle_introductions(list(self._on_undeliverable))

    def start(self, warm_paths: Sequence[Sequence[Relay]], can_wait: bool, now: float) -> None:
        """Schedules the first send for the end of this event-loop turn, so that the bundle can still grow.

        The first copies reuse the guards and middles of `warm_paths`, which saves a link handshake.
        """
        self._warm_paths, self._can_wait = list(warm_paths), can_wait
        self._first_send.set(now)

    def send(self, now: float, copies: int = INTRODUCTION_COPIES) -> None:
        """Sends copies of the introduction, rotating through the seeder's introduction circuits."""
        self._first_send.cancel()
        if self._circuits.is_sparing or self._circuits.budget.is_backing_off(now):
            copies = 0 if self._attempts else 1
        for intro_circuit in [
            intro_circuit for intro_circuit in self._intro_circuits if intro_circuit not in self._attempts
        ]:
            if copies and self._send_to(intro_circuit, ProofOfWork(), now):
                copies -= 1
        self._warm_paths = []
        if not self._intro_circuits and self._accepted_at == -math.inf:
            for on_undeliverable in list(self._on_undeliverable.values()):
                on_undeliverable(now)

    def update_descriptor(self, descriptor: SeederDescriptor, now: float) -> None:
        """Switches to the introduction circuits in a newer descriptor from the seeder, and sends again."""
        added = [
            intro_circuit
            for intro_circuit in dict.fromkeys(descriptor.intro_circuits)
            if intro_circuit not in self._intro_circuits
        ]
        kept = [
            each
            for each in self._intro_circuits
            if each in descriptor.intro_circuits or each in self._attempts
        ]
        self._intro_circuits = added + kept
        self.send(now)

    def withdraw(self, introduction: bytes, now: float) -> None:
        """Notes that an invitation is no longer pending, and cancels all sending if it was the last one."""
        self._on_undeliverable.pop(introduction, None)
        if self._on_undeliverable:
            return
        self._first_send.cancel()
        for attempt in self._attempts.values():
            if isinstance(attempt, ProofOfWorkSearch):
                attempt.cancel()
            else:
                attempt.close(now)
        self._attempts.clear()
        while self._awaiting_answer:
            self._awaiting_answer.pop().close(now)

    def _send_first(self, now: float) -> None:
        is_large = len(self._on_undeliverable) > INTRODUCTION_COPIES
        self.send(now, INTRODUCTION_COPIES + is_large - self._can_wait)

    def _send_to(self, intro_circuit: IntroCircuitAddress, proof: ProofOfWork, now: float) -> bool:
        self._intro_circuits.remove(intro_circuit)
        relay = self._circuits.paths.reachable_relay_by_id(intro_circuit.relay_id)
        path = None if relay is None else self._path_to(relay, now)
        if path is None:  # The introduction point is no longer listed, or is our only guard.
            return False
        self._intro_circuits.append(intro_circuit)
        self._attempts[intro_circuit] = self._circuits.build(
            path,
            bytes([ServiceRequest.INTRODUCE])
            + intro_circuit.id
            + proof.encode()
            + length_prefixed(self._introduction)
            + (AWAITS_ANSWER if self._on_answer else b""),
            now,
            on_open=partial(self._on_reply, intro_circuit, 0 if proof.salt == NO_POW_SALT else self._bid),
            on_cell=self._on_answer or no_op_callback,
            on_close=partial(self._on_circuit_failed, intro_circuit),
            padded=True,
        )
        return True

    def _path_to(self, point: Relay, now: float) -> Sequence[Relay] | None:
        paths = self._circuits.paths
        for place, warm in enumerate(self._warm_paths):
            if path := paths.replace_last_hop(warm, point, now):
                # The path is kept, because it may be the only one that suits a later introduction point.
                self._warm_paths.append(self._warm_paths.pop(place))
                return path
        busy = self._circuits.circuits_per_relay
        if (path := paths.choose_path(now, last=point, busy=busy)) and self._collection:
            # An introduction point sees these middles, so they are not those of the connections.
            return (
                paths.with_known_middle((ServiceRequest.INTRODUCE, self._collection), path, now, busy) or path
            )
        return path

    def _on_reply(self, intro_circuit: IntroCircuitAddress, bid: int, reply: bytes, now: float) -> None:
        circuit = self._take_attempt(intro_circuit)
        if self._on_answer and reply.startswith(bytes([IntroduceStatus.ACCEPTED])):
            circuit.on_close = no_op_callback
            self._awaiting_answer.append(circuit)
        else:
            circuit.close(now)
        self.reached_intro_point = True
        reader = Reader(reply)
        try:
            delivery = reader.uint(1)
            price = ProofOfWorkQuote.read(reader) if delivery != IntroduceStatus.NO_INTRO_CIRCUIT else None
        except Malformed:
            self._host.drops["malformed delivery report"] += 1
            delivery, price = IntroduceStatus.NO_INTRO_CIRCUIT, None
        self.is_seeder_listening |= price is not None
        if price is None:
            self._give_up_on(intro_circuit, now)
        elif delivery == IntroduceStatus.ACCEPTED and price.score <= bid:
            self._accepted_at, self._first_accepted_at = now, min(now, self._first_accepted_at)
        else:
            self._raise_bid(intro_circuit, price, now)

    def _raise_bid(self, intro_circuit: IntroCircuitAddress, price: ProofOfWorkQuote, now: float) -> None:
        # We bid only if no copy of the introduction is in flight or was recently accepted. A crowd of honest
        # downloaders can also fill an introduction circuit, and should not raise the price merely to deliver
        # duplicates. But a free copy can be accepted and then starve, so once others are paying, free copies
        # put off our first bid only once.
        has_starved = not self._bid and now > self._first_accepted_at + ACCEPTED_INTRODUCTION_WAIT_S
        may_arrive = self._attempts or now < self._accepted_at + ACCEPTED_INTRODUCTION_WAIT_S
        if may_arrive and not (has_starved and price.score):
            return
        self._bid = min(MAX_INTRODUCTION_BID, max(MIN_INTRODUCTION_BID, 2 * price.score, 2 * self._bid))
        subject, target = (
            intro_circuit.id + self._introduction,
            self._bid * pow_bid_size_divisor(self._introduction),
        )
        self._attempts[intro_circuit] = ProofOfWorkSearch(
            self._host, subject, price.salt, target, partial(self._on_proof_found, intro_circuit)
        )

    def _on_proof_found(self, intro_circuit: IntroCircuitAddress, proof: ProofOfWork, now: float) -> None:
        del self._attempts[intro_circuit]
        if not self._send_to(intro_circuit, proof, now):
            self.send(now, copies=1)

    def _on_circuit_failed(self, intro_circuit: IntroCircuitAddress, why: CloseReason, now: float) -> None:
        (circuit := self._take_attempt(intro_circuit)).close(now)
        if last_hop_failed(circuit, why):
            self._give_up_on(intro_circuit, now)

    def _take_attempt(self, intro_circuit: IntroCircuitAddress) -> Circuit:
        circuit = self._attempts.pop(intro_circuit)
        assert isinstance(circuit, Circuit)
        return circuit

    def _give_up_on(self, intro_circuit: IntroCircuitAddress, now: float) -> None:
        self._intro_circuits.remove(intro_circuit)
        self.send(now, copies=1)


class IntroductionBatcher:
    """Groups the introductions that one download sends to the same seeder at the same time into bundles."""

    def __init__(
        self,
        host: Host,
        circuits: CircuitManager,
        warm_paths: Callable[[], Sequence[Sequence[Relay]]] = list,
        collection: ShareUri | None = None,
    ) -> None:
        """Creates the batcher for one download.

        `warm_paths` must return only the paths of padded circuits that belong to the same download. The
        seeder may run the introduction point, which sees the middle relay. If that middle also carried an
        unpadded connection, the seeder could identify the guard by timing. If it carried another download,
        the seeder could link the two downloads.
        """
        self._host = host
        self._circuits = circuits
        self.can_wait = False  # Whether the download loses little if an introduction has to be sent again.
        self._warm_paths = warm_paths
        self._collection = collection
        # The bundles that have not been sent yet, by the seeder's key.
        self._latest: dict[bytes, Introducer] = {}

    def send(
        self,
        descriptor: SeederDescriptor,
        introduction: bytes,
        on_undeliverable: Callable[[float], None],
        now: float,
    ) -> Introducer:
        self._latest = {key: each for key, each in self._latest.items() if each.has_room_for(introduction)}
        if descriptor.key not in self._latest:
            self._latest[descriptor.key] = Introducer(
                self._host, self._circuits, descriptor, self._collection
            )
            self._latest[descriptor.key].start(self._warm_paths(), self.can_wait, now)
        self._latest[descriptor.key].add(introduction, on_undeliverable)
        return self._latest[descriptor.key]
