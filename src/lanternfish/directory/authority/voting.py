"""How the directories agree on each period's list, in three timed steps.

1. Each sends its signed vote to the others.
2. Each passes on the votes that it was sent in step 1. A vote now counts only if somebody other than its
   author passes it on, so a cheat cannot slip one to a single directory at the last moment.
3. Each merges the votes, leaving out any directory that signed two, and sends its signature of the result.

That is Dolev and Strong's broadcast for one faulty member: the honest directories end with the same votes,
so they sign the same list. Lost messages, wrong clocks or more cheats can only cost a period.
"""

import hashlib
from collections.abc import Callable
from typing import Any

from lanternfish.directory.authority.gossip import Gossip, Testimony
from lanternfish.directory.authority.votes import Vote, commit, limit_changes, merge
from lanternfish.directory.client.client import Follower
from lanternfish.directory.consensus import (
    DIGEST_SIZE,
    DRAW_SIZE,
    Edition,
    Header,
    Signed,
    Subject,
    statement,
)
from lanternfish.directory.keys import DirectorySecret
from lanternfish.directory.network import Network
from lanternfish.directory.records import Records, by_key
from lanternfish.host import Host
from lanternfish.wire import Malformed, Reader

MEMORY = "last-vote"
FAILED_PERIODS_BEFORE_COMPLAINT = 3
SIGNATURES_WITHIN = 0.5  # of a step
FOUNDING_PATIENCE = 12  # periods
URGENT_CHANGE = 0.01  # of the relays have come or gone: then the next list does not wait until it is due


def _urgent(listed: Records, opinion: Records) -> bool:
    return len(by_key(listed).keys() ^ by_key(opinion).keys()) > URGENT_CHANGE * len(listed)


class Sitting:
    """What one directory has heard and made in one period."""

    def __init__(self, serial: int) -> None:
        self.serial = serial
        self.step = 0
        self.base: Edition | None = None
        self.heard: dict[tuple[Subject, int], list[Testimony]] = {}  # by author; a second one is proof
        self.outcome: tuple[Header, Records] | None = None

    def undisputed(self, subject: Subject) -> dict[int, Testimony]:
        return {
            seat: said[0] for (about, seat), said in self.heard.items() if about is subject and len(said) == 1
        }


class Council:
    def __init__(
        self,
        host: Host,
        gossip: Gossip,
        follower: Follower,
        secret: DirectorySecret,
        now: float,
        *,
        opinion: Callable[[float], Records],
        successor: Callable[[], Network | None],
    ) -> None:
        self._host, self._gossip, self._follower, self._secret = host, gossip, follower, secret
        self._opinion, self._successor = opinion, successor
        self._periods = follower.periods
        # We may have voted in this period before a crash that took our disk with it.
        self._last_vote = max(int.from_bytes(host.recall(MEMORY) or b""), self._serial(now))
        self._sittings: dict[int, Sitting] = {}  # this period's, and the next one's for faster clocks
        self._found_without_all_at = now + FOUNDING_PATIENCE * self._periods.edition
        self._failed_periods = 0
        self._cheats: list[str] = []
        self._timer = host.timer(self._on_time, now)
        gossip.on_testimony = self._on_testimony

    def status(self, now: float) -> dict[str, Any]:
        return {"periods_without_list": self._failed_periods, "caught_cheating": self._cheats}

    def _serial(self, now: float) -> int:
        return int(self._host.unix_time(now) // self._periods.edition * self._periods.edition)

    def _on_time(self, now: float) -> None:
        serial, step = self._serial(now), self._periods.step
        for old in [sitting for sitting in self._sittings.values() if sitting.serial < serial]:
            self._adjourn(old, now)
        sitting = self._sittings.setdefault(serial, Sitting(serial))
        elapsed = self._host.unix_time(now) - serial
        if sitting.step == 0:
            sitting.step = 1
            if elapsed < step / 2:
                self._vote(sitting, now)
        if sitting.step == 1 and elapsed >= step:
            sitting.step = 2
        if sitting.step == 2 and elapsed >= 2 * step:
            sitting.step = 3
            self._sign(sitting, now)
            self._host.timer(lambda now: self._keep_up(serial, now), now + step * SIGNATURES_WITHIN)
        until = self._periods.edition if sitting.step == 3 else sitting.step * step
        # A hair late, or rounding could wake us just before the step, again and again.
        self._timer.set(now + until - elapsed + 0.001)

    def _vote(self, sitting: Sitting, now: float) -> None:
        base = self._follower.edition
        if not self._follower.caught_up or sitting.serial <= max(self._last_vote, base.serial):
            return
        # With no list we may be founding the network, or have lost our disk. Only the others can say which.
        if not base.serial and not self._follower.all_answered and now < self._found_without_all_at:
            return
        opinion = self._opinion(now)
        if sitting.serial < self._next_due() and not _urgent(base.records, opinion):
            return
        sitting.base, self._last_vote = base, sitting.serial
        self._host.remember(MEMORY, sitting.serial.to_bytes(8))
        reveal, commitment = self._randomness(base.serial), commit(self._randomness(sitting.serial))
        records = limit_changes(base.records, opinion, sitting.serial)
        body = Vote(records, reveal, commitment, self._successor()).encode(base)
        self._testify(sitting, Subject.VOTE, hashlib.sha256(body).digest(), body, now)

    def _next_due(self) -> int:
        """Mirrors must see every list, or they cannot serve differences from it. So many relays get few."""
        edition = self._follower.edition
        return edition.serial + self._periods.edition * int(self._periods.stretch(len(edition.records)))

    def _randomness(self, serial: int) -> bytes:
        return self._secret.derive(b"draw" + serial.to_bytes(8))[:DRAW_SIZE]

    def _sign(self, sitting: Sitting, now: float) -> None:
        base = sitting.base
        if base is None or base is not self._follower.edition:
            return
        votes = {}
        for seat, testimony in sitting.undisputed(Subject.VOTE).items():
            try:
                votes[seat] = Vote.decode(testimony.body, base)
            except Malformed:
                self._host.drops["unusable vote"] += 1
        if len(votes) >= base.trusted.majority:
            sitting.outcome = merge(base, votes, sitting.serial)
            self._testify(sitting, Subject.LIST, sitting.outcome[0].digest, b"", now)

    def _keep_up(self, serial: int, now: float) -> None:
        """If the others signed without us, we need their list before the next vote, or we stay one behind."""
        if self._follower.edition.serial < serial:
            self._follower.hurry(now)

    def _testify(self, sitting: Sitting, subject: Subject, digest: bytes, body: bytes, now: float) -> None:
        network = self._follower.network
        seat = network.seat(self._secret.public)
        if seat is not None:
            signature = self._secret.sign(statement(subject, network, sitting.serial, digest))
            self._record(sitting, Testimony(subject, sitting.serial, seat, digest, signature, body), now)

    def _on_testimony(self, testimony: Testimony, sender: int, now: float) -> None:
        serial = self._serial(now)
        if testimony.serial not in (serial, serial + self._periods.edition):
            return
        sitting = self._sittings.setdefault(testimony.serial, Sitting(testimony.serial))
        if testimony.subject is Subject.VOTE:
            reader = Reader(testimony.body)
            if (reader.uint(8), reader.take(DIGEST_SIZE)) > self._follower.edition.rank:
                self._follower.hurry(now)
            if sitting.step > (1 if sender == testimony.author else 2):
                return
        self._record(sitting, testimony, now)

    def _record(self, sitting: Sitting, testimony: Testimony, now: float) -> None:
        heard = sitting.heard.setdefault((testimony.subject, testimony.author), [])
        if len(heard) == 2 or any(other.digest == testimony.digest for other in heard):
            return
        heard.append(testimony)
        self._gossip.spread(testimony, now)
        if len(heard) == 2:
            self._accuse(heard)
        if testimony.subject is Subject.LIST:
            self._count_signatures(sitting, now)

    def _count_signatures(self, sitting: Sitting, now: float) -> None:
        if sitting.outcome is None or sitting.base is None:
            return
        header, records = sitting.outcome
        signatures = {
            testimony.author: testimony.signature
            for heard in sitting.heard.values()
            for testimony in heard
            if testimony.subject is Subject.LIST and testimony.digest == header.digest
        }
        if len(signatures) >= header.network.majority:
            self._follower.accept(sitting.base.followed_by(Signed(header, signatures), records), now)

    def _accuse(self, both: list[Testimony]) -> None:
        network, first = self._follower.network, both[0]
        word = network.directories[first.author].key.word
        if word not in self._cheats:
            self._cheats.append(word)
        self._host.report(
            "equivocation",
            message=f"directory {word[:12]} signed two {first.subject.name.lower()}s for one period",
            directory=word,
            serial=first.serial,
            proof=[
                {"statement": one.statement(network).hex(), "signature": one.signature.hex()} for one in both
            ],
        )

    def _adjourn(self, sitting: Sitting, now: float) -> None:
        del self._sittings[sitting.serial]
        self._failed_periods = 0 if sitting.serial < self._next_due() else self._failed_periods + 1
        trouble = self._gossip.clock_trouble(now)
        if self._failed_periods == FAILED_PERIODS_BEFORE_COMPLAINT and not trouble:
            trouble = (
                "too few directories are answering to sign a new list; everybody keeps using the last one"
            )
        if trouble:
            self._host.report("waiting", stage="agreement", cause=trouble, retry_s=self._periods.edition)
