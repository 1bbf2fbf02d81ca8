"""Delivers one introduction to a seeder's introduction points.

It travels in the CREATE of a new circuit, which is closed as soon as the reply comes.
"""

import math
from collections.abc import Callable
from functools import partial

from lanternfish.host import Host, ignore
from lanternfish.onion import Circuit, Circuits, Closed
from lanternfish.rendezvous.descriptors import IntroCircuitAddress, SeederDescriptor
from lanternfish.rendezvous.introduction import weight
from lanternfish.rendezvous.messages import Delivery, Request, last_hop_failed
from lanternfish.rendezvous.proof_of_work import NO_SALT, Price, Proof, Search
from lanternfish.wire import Malformed, Reader
from lanternfish.wire.reader import sized

COPIES = 2  # the last leg, from the introduction point to the seeder, is one cell that nobody repeats
ACCEPTANCE_LASTS = 2.0  # if the seeder has not come by then, the introduction was lost or outbid
MIN_BID = 16
# This takes under a second of one core. Yet ten cores cannot outbid it for all that an introduction circuit
# carries.
MAX_BID = 2**13


class Introducer:
    def __init__(
        self,
        host: Host,
        circuits: Circuits,
        descriptor: SeederDescriptor,
        introduction: bytes,
        on_undeliverable: Callable[[float], None],
    ) -> None:
        self.reached_a_point = False
        self._host = host
        self._circuits = circuits
        self._introduction = introduction
        self._on_undeliverable = on_undeliverable  # called when every introduction circuit is gone
        self._intro_circuits = host.random.sample(
            list(dict.fromkeys(descriptor.intro_circuits)), len(set(descriptor.intro_circuits))
        )
        self._attempts: dict[IntroCircuitAddress, Circuit | Search] = {}
        self._accepted_at = -math.inf
        self._bid = 0

    def send(self, now: float, copies: int = COPIES) -> None:
        """Sends copies of the introduction, to each of the introduction circuits in turn."""
        if self._circuits.budget.strained(now):
            copies = 0 if self._attempts else 1
        for intro_circuit in [
            intro_circuit for intro_circuit in self._intro_circuits if intro_circuit not in self._attempts
        ]:
            if copies and self._post(intro_circuit, Proof(), now):
                copies -= 1
        if not self._intro_circuits and self._accepted_at == -math.inf:
            self._on_undeliverable(now)

    def follow(self, descriptor: SeederDescriptor, now: float) -> None:
        """Takes a newer descriptor, in which the seeder may have other introduction circuits."""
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

    def close(self, now: float) -> None:
        for attempt in self._attempts.values():
            if isinstance(attempt, Search):
                attempt.cancel()
            else:
                attempt.close(now)
        self._attempts.clear()

    def _post(self, intro_circuit: IntroCircuitAddress, proof: Proof, now: float) -> bool:
        paths = self._circuits.paths
        self._intro_circuits.remove(intro_circuit)
        relay = paths.listed(intro_circuit.relay_id)
        path = None if relay is None else paths.choose(now, last=relay, busy=self._circuits.busy)
        if path is None:  # it has left the list, or is our only guard
            return False
        self._intro_circuits.append(intro_circuit)
        self._attempts[intro_circuit] = self._circuits.build(
            path,
            bytes([Request.INTRODUCE]) + intro_circuit.id + proof.encode() + sized(self._introduction),
            now,
            on_open=partial(self._answered, intro_circuit, 0 if proof.salt == NO_SALT else self._bid),
            on_cell=ignore,
            on_close=partial(self._broke, intro_circuit),
            padded=True,
        )
        return True

    def _answered(self, intro_circuit: IntroCircuitAddress, bid: int, reply: bytes, now: float) -> None:
        self._finish(intro_circuit, now)
        self.reached_a_point = True
        reader = Reader(reply)
        try:
            delivery = reader.uint(1)
            price = Price.read(reader) if delivery != Delivery.NO_INTRO_CIRCUIT else None
        except Malformed:
            self._host.drops["malformed delivery report"] += 1
            delivery, price = Delivery.NO_INTRO_CIRCUIT, None
        if price is None:
            self._give_up_on(intro_circuit, now)
        elif delivery == Delivery.ACCEPTED and price.score <= bid:
            self._accepted_at = now
        else:
            self._outbid(intro_circuit, price, now)

    def _outbid(self, intro_circuit: IntroCircuitAddress, price: Price, now: float) -> None:
        # We bid only if no copy has been accepted or is on its way. An honest crowd fills introduction
        # circuits too, and must not raise the price for the sake of second copies.
        if self._attempts or now < self._accepted_at + ACCEPTANCE_LASTS:
            return
        self._bid = min(MAX_BID, max(MIN_BID, 2 * price.score, 2 * self._bid))
        subject, target = intro_circuit.id + self._introduction, self._bid * weight(self._introduction)
        self._attempts[intro_circuit] = Search(
            self._host, subject, price.salt, target, partial(self._proved, intro_circuit)
        )

    def _proved(self, intro_circuit: IntroCircuitAddress, proof: Proof, now: float) -> None:
        del self._attempts[intro_circuit]
        if not self._post(intro_circuit, proof, now):
            self.send(now, copies=1)

    def _broke(self, intro_circuit: IntroCircuitAddress, why: Closed, now: float) -> None:
        circuit = self._finish(intro_circuit, now)
        if last_hop_failed(circuit, why):
            self._give_up_on(intro_circuit, now)

    def _finish(self, intro_circuit: IntroCircuitAddress, now: float) -> Circuit:
        circuit = self._attempts.pop(intro_circuit)
        assert isinstance(circuit, Circuit)
        circuit.close(now)
        return circuit

    def _give_up_on(self, intro_circuit: IntroCircuitAddress, now: float) -> None:
        self._intro_circuits.remove(intro_circuit)
        self.send(now, copies=1)
