"""A relay's mailboxes. It passes introductions, which it cannot read, down circuits that seeders hold open.

A mailbox's circuit may get as little as two cells a second, so introductions wait here and leave many to a
cell. That also limits what a flood can make a seeder do. There are no more mailboxes than circuits.
"""

from bisect import insort
from functools import partial

from lanternfish.host import Allowance, Host, budget, trim
from lanternfish.onion import Terminus
from lanternfish.rendezvous import proof_of_work
from lanternfish.rendezvous.descriptors import MAILBOX_ID_SIZE, mailbox_id
from lanternfish.rendezvous.introduction import LARGEST_INTRODUCTION, SMALLEST_INTRODUCTION, weight
from lanternfish.rendezvous.messages import CLAIM_SIZE, Command, Delivery
from lanternfish.wire import Malformed, Reader, sizes
from lanternfish.wire.reader import sized

CELLS_PER_SECOND = 4.0
CELL_BURST = 4.0

# At either limit, a newcomer displaces the mailbox's lowest bid if it bids more, and is refused otherwise.
MOST_WAITING_PER_MAILBOX = 48
# A mailbox may always hold one, or filling other mailboxes would shut it.
MOST_WAITING = budget.INTRODUCTIONS.entries
SPENT_PROOFS_KEPT = budget.SPENT_PROOFS.entries  # the oldest are forgotten


class _Mailbox:
    __slots__ = ("allowance", "price", "terminus", "timer", "waiting")

    def __init__(self, point: "IntroductionPoint", host: Host, terminus: Terminus) -> None:
        self.terminus = terminus
        self.waiting: list[tuple[int, bytes]] = []  # the highest bid first, then the oldest
        self.price = 0  # the highest bid that the last cell had no room for
        self.allowance = Allowance(CELL_BURST)
        self.timer = host.timer(partial(point._deliver, self))


class IntroductionPoint:
    def __init__(self, host: Host) -> None:
        self._host = host
        self._salts = proof_of_work.Salts(host)
        self._mailboxes: dict[bytes, _Mailbox] = {}
        self._spent: dict[proof_of_work.Proof, None] = {}
        self.waiting_count = 0

    def listen(self, terminus: Terminus, request: Reader, now: float) -> bytes:
        """A seeder often learns that its circuit broke before we do, so the newer circuit takes over."""
        id = mailbox_id(request.take(CLAIM_SIZE))
        if id in self._mailboxes:
            self._mailboxes[id].terminus = terminus
        else:
            self._mailboxes[id] = _Mailbox(self, self._host, terminus)
        terminus.on_close = partial(self._circuit_closed, id, terminus)
        return b""

    def introduce(self, terminus: Terminus, request: Reader, now: float) -> bytes:
        id, proof, introduction = (
            request.take(MAILBOX_ID_SIZE),
            proof_of_work.Proof.read(request),
            request.sized(),
        )
        if not SMALLEST_INTRODUCTION <= len(introduction) <= LARGEST_INTRODUCTION:
            raise Malformed("not the size of an introduction")
        mailbox = self._mailboxes.get(id)
        if mailbox is None:
            return bytes([Delivery.NO_MAILBOX])
        waiting, bid = mailbox.waiting, self._bid(id, proof, introduction, now)
        price = proof_of_work.Price(self._salts.current(now), mailbox.price).encode()
        if len(waiting) >= MOST_WAITING_PER_MAILBOX or (waiting and self.waiting_count >= MOST_WAITING):
            self._host.drops["introduction outbid"] += 1
            if bid <= waiting[-1][0]:
                return bytes([Delivery.BUSY]) + price
            waiting.pop()
            self.waiting_count -= 1
        insort(waiting, (bid, introduction), key=lambda entry: -entry[0])
        self.waiting_count += 1
        mailbox.timer.set_by(now)
        return bytes([Delivery.ACCEPTED]) + price

    def _bid(self, id: bytes, proof: proof_of_work.Proof, introduction: bytes, now: float) -> int:
        if (
            proof.salt == proof_of_work.NO_SALT
            or proof in self._spent
            or self._salts.lapses_at(proof.salt, now) <= now
        ):
            return 0
        self._spent[proof] = None
        trim(self._spent, SPENT_PROOFS_KEPT)
        return proof_of_work.score(id + introduction, proof.salt, proof.nonce) // weight(introduction)

    def _deliver(self, mailbox: _Mailbox, now: float) -> None:
        if mailbox.allowance.left(CELLS_PER_SECOND, now) > 0:
            mailbox.allowance.spend()
            payload, waiting = b"", mailbox.waiting
            while waiting and len(payload) + 2 + len(waiting[0][1]) <= sizes.PAYLOAD:
                payload += sized(waiting.pop(0)[1])
                self.waiting_count -= 1
            mailbox.price = waiting[0][0] if waiting else 0
            mailbox.terminus.send(Command.INTRODUCTIONS, payload, now)
        if mailbox.waiting:
            mailbox.timer.set(now + 1 / CELLS_PER_SECOND)

    def _circuit_closed(self, id: bytes, terminus: Terminus, now: float) -> None:
        mailbox = self._mailboxes.get(id)
        if mailbox is not None and mailbox.terminus is terminus:
            mailbox.timer.cancel()
            self.waiting_count -= len(mailbox.waiting)
            del self._mailboxes[id]
