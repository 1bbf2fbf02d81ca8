"""Circuits to meeting relays, built before they are needed. A new channel then costs one introduction."""

from collections.abc import Callable

from lanternfish.directory import Relay
from lanternfish.host import Host, ignore
from lanternfish.onion import Circuits
from lanternfish.rendezvous.client.rendezvous_circuit import Meeting
from lanternfish.rendezvous.descriptors import Peer
from lanternfish.wire.sizes import CELL

MOST_BUILDING = 12

# Its relays' hints have gone stale by then, and nobody has wanted it.
SHELF_LIFE = 20.0

# After a failure, so that a dead network is not asked in a tight loop.
PAUSE = 0.25

# A build that takes longer is probably stuck at a relay in trouble, so another is begun beside it.
SLOW_BUILD = 2.0

JUST_CHOSEN = 0.7  # a path this new was chosen with the present trouble in mind

NEWS_WEIGHT = 0.25  # of each new circuit, in a geometric mean


class Spares:
    def __init__(self, host: Host, circuits: Circuits) -> None:
        self._host = host
        self._circuits = circuits
        self.on_ready: Callable[[float], None] = ignore
        self.on_failed: Callable[[Meeting, float], None] = ignore  # one that was taken
        self._seed_side: dict[Meeting, bool] = {}  # every spare, ready or not
        self._ready: dict[Meeting, float] = {}  # since when
        self._resume_at = 0.0
        self._built = 0
        self.rivals = 1.0  # how many bulk circuits a new one shares its narrowest relay with, lately

    def __len__(self) -> int:
        return len(self._ready)

    def stock(self, for_public: int, for_hidden: int, now: float, shelf_life: float = SHELF_LIFE) -> None:
        for meeting, since in list(self._ready.items()):
            if now > since + shelf_life:
                self._discard(meeting, now)
        if self._circuits.backlogged:
            return
        counted = [
            side
            for meeting, side in self._seed_side.items()
            if meeting in self._ready or now < meeting.begun_at + SLOW_BUILD
        ]
        for seed_side, wanted in (True, for_public), (False, for_hidden):
            for _ in range(wanted - counted.count(seed_side)):
                if now >= self._resume_at and len(self._seed_side) - len(self._ready) < MOST_BUILDING:
                    meeting = Meeting(
                        self._host,
                        self._circuits,
                        now,
                        seed_side=seed_side,
                        on_ready=self._became_ready,
                        on_failed=self._failed,
                    )
                    self._seed_side[meeting] = seed_side

    def freshen(self, now: float) -> None:
        """Gives each spare its whole shelf life again."""
        self._ready = dict.fromkeys(self._ready, now)

    def watch(self, interval: float, now: float) -> None:
        for meeting in self._ready:
            meeting.circuit.watch(interval, now)

    def take(self, peer: Peer) -> Meeting | None:
        """The spare whose relays have the most to give."""
        suitable = [meeting for meeting in self._ready if meeting.suits(peer)]
        if not suitable:
            return None
        best = max(suitable, key=lambda meeting: meeting.circuit.share)
        del self._ready[best], self._seed_side[best]
        return best

    def avoid(self, relay: Relay, now: float) -> None:
        for meeting in [meeting for meeting in self._seed_side if meeting.crosses(relay)]:
            if now > meeting.begun_at + JUST_CHOSEN:
                self._discard(meeting, now)

    def close(self, now: float) -> None:
        for meeting in list(self._seed_side):
            self._discard(meeting, now)

    def _discard(self, meeting: Meeting, now: float) -> None:
        del self._seed_side[meeting]
        self._ready.pop(meeting, None)
        meeting.close(now)

    def _became_ready(self, meeting: Meeting, now: float) -> None:
        self._ready[meeting] = now
        narrowest = min(relay.capacity for relay in meeting.circuit.path) / CELL
        rivals = max(1, narrowest / max(1, meeting.circuit.share))
        self._built += 1
        self.rivals *= (rivals / self.rivals) ** max(NEWS_WEIGHT, 1 / self._built)
        self.on_ready(now)

    def _failed(self, meeting: Meeting, now: float) -> None:
        if meeting in self._seed_side:
            self._discard(meeting, now)
            self._resume_at = now + PAUSE
        else:
            self.on_failed(meeting, now)
