"""Takes one introduction to a seeder's mailboxes, in the CREATE of circuits that close on the reply."""

import math
from collections.abc import Callable
from functools import partial

from lanternfish.host import Host, ignore
from lanternfish.onion import Circuit, Circuits, Closed
from lanternfish.rendezvous.descriptors import Mailbox, Peer
from lanternfish.rendezvous.introduction import weight
from lanternfish.rendezvous.messages import Delivery, Request, last_hop_failed
from lanternfish.rendezvous.proof_of_work import NO_SALT, Price, Proof, Search
from lanternfish.wire import Malformed, Reader
from lanternfish.wire.reader import sized

COPIES = 2  # the last leg, from the introduction point to the seeder, is one cell that nobody repeats
ACCEPTANCE_LASTS = 2.0  # after that it was evidently lost, or pushed out
LOWEST_BID = 16
# Under a second of one core, and more than ten cores can pay for all of a mailbox's turns.
HIGHEST_BID = 2**13


class Courier:
    def __init__(
        self,
        host: Host,
        circuits: Circuits,
        peer: Peer,
        introduction: bytes,
        on_undeliverable: Callable[[float], None],
    ) -> None:
        self._host = host
        self._circuits = circuits
        self._introduction = introduction
        self._on_undeliverable = on_undeliverable  # every mailbox is gone
        self._mailboxes = host.random.sample(list(dict.fromkeys(peer.mailboxes)), len(set(peer.mailboxes)))
        self._errands: dict[Mailbox, Circuit | Search] = {}
        self._accepted_at = -math.inf
        self._bid = 0

    def send(self, now: float, copies: int = COPIES) -> None:
        """The mailboxes take turns."""
        for mailbox in [mailbox for mailbox in self._mailboxes if mailbox not in self._errands]:
            if copies and self._post(mailbox, Proof(), now):
                copies -= 1
        if not self._mailboxes and self._accepted_at == -math.inf:
            self._on_undeliverable(now)

    def follow(self, peer: Peer, now: float) -> None:
        """A newer record: the seeder has other mailboxes, or is back at those that it had left."""
        added = [mailbox for mailbox in dict.fromkeys(peer.mailboxes) if mailbox not in self._mailboxes]
        kept = [each for each in self._mailboxes if each in peer.mailboxes or each in self._errands]
        self._mailboxes = added + kept
        self.send(now)

    def close(self, now: float) -> None:
        for errand in self._errands.values():
            if isinstance(errand, Search):
                errand.cancel()
            else:
                errand.close(now)
        self._errands.clear()

    def _post(self, mailbox: Mailbox, proof: Proof, now: float) -> bool:
        paths = self._circuits.paths
        self._mailboxes.remove(mailbox)
        relay = paths.listed(mailbox.relay_id)
        path = None if relay is None else paths.choose(now, last=relay, busy=self._circuits.busy)
        if path is None:  # it has left the list, or is our only entry relay
            return False
        self._mailboxes.append(mailbox)
        self._errands[mailbox] = self._circuits.build(
            path,
            bytes([Request.INTRODUCE]) + mailbox.id + proof.encode() + sized(self._introduction),
            now,
            on_open=partial(self._answered, mailbox, 0 if proof.salt == NO_SALT else self._bid),
            on_cell=ignore,
            on_close=partial(self._broke, mailbox),
        )
        return True

    def _answered(self, mailbox: Mailbox, bid: int, reply: bytes, now: float) -> None:
        self._finish(mailbox, now)
        reader = Reader(reply)
        try:
            delivery = reader.uint(1)
            price = Price.read(reader) if delivery != Delivery.NO_MAILBOX else None
        except Malformed:
            self._host.drops["malformed delivery report"] += 1
            delivery, price = Delivery.NO_MAILBOX, None
        if price is None:
            self._give_up_on(mailbox, now)
        elif delivery == Delivery.ACCEPTED and price.score <= bid:
            self._accepted_at = now
        else:
            self._outbid(mailbox, price, now)

    def _outbid(self, mailbox: Mailbox, price: Price, now: float) -> None:
        # An honest crowd fills mailboxes too, and must not bid itself up for the sake of second copies.
        if self._errands or now < self._accepted_at + ACCEPTANCE_LASTS:
            return
        self._bid = min(HIGHEST_BID, max(LOWEST_BID, 2 * price.score, 2 * self._bid))
        subject, target = mailbox.id + self._introduction, self._bid * weight(self._introduction)
        self._errands[mailbox] = Search(
            self._host, subject, price.salt, target, partial(self._proved, mailbox)
        )

    def _proved(self, mailbox: Mailbox, proof: Proof, now: float) -> None:
        del self._errands[mailbox]
        if not self._post(mailbox, proof, now):
            self.send(now, copies=1)

    def _broke(self, mailbox: Mailbox, why: Closed, now: float) -> None:
        circuit = self._finish(mailbox, now)
        if last_hop_failed(circuit, why):
            self._give_up_on(mailbox, now)

    def _finish(self, mailbox: Mailbox, now: float) -> Circuit:
        circuit = self._errands.pop(mailbox)
        assert isinstance(circuit, Circuit)
        circuit.close(now)
        return circuit

    def _give_up_on(self, mailbox: Mailbox, now: float) -> None:
        self._mailboxes.remove(mailbox)
        self.send(now, copies=1)
