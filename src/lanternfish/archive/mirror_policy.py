"""Which collections a mirror with a limited disk should hold. Nothing here does I/O or reads a clock.

A copy's worth is how often the collection is downloaded, which is also the bytes wanted for each byte of
disk. It falls steeply for each other public seeder, so mirrors divide the work without coordinating. A mirror
wishes first for what has too few seeders, up to a part of its disk; then for what is worth most, until its
disk or its uplink would be full; then for the rest of what has too few seeders. It deletes only to make room
for a wish, and only so much a period, whatever anybody tells it.
"""

from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import chain
from random import Random
from statistics import fmean, median_high
from typing import Generic, TypeVar

from lanternfish.rendezvous.messages import Tally

# journal/mirrors.md has the figures behind these.
ENOUGH_SEEDERS = 2
RESCUE_SHARE = 0.2  # of the disk. Most of a large catalogue has one seeder, and would leave room for no other
MEMORY = 24  # periods: four days
MIN_DEMAND = 0.5  # downloads a period. Less is lost in the ring's noise; one reader adds a sixteenth of it
MAX_SURPRISE = 32  # a tally counts for at most twice what we expect and this, so one lie is soon forgotten
RIVALRY = 6.0  # what each other public seeder divides a copy's worth by
MAX_RIVALS = 3  # more are not counted, since anybody can claim to be one
LOYALTY = 2.0  # a newcomer must be worth this many times the copy that it displaces, and the noise besides
TURNOVER = 0.01  # the part of the disk that may be deleted in a period
MAX_SAVED_TURNOVER = 0.1

# A download that verifies less than MIN_RATE for a whole turn makes way for a waiting one, and resumes later.
TURN = 600.0
MIN_RATE = 50_000
MIN_MANIFEST_RATE = 2000  # half a manifest cannot be resumed, so the first turn allows for a very slow line

K = TypeVar("K")


class Turn:
    """One download's hold on one of a mirror's few slots, which a trickling seeder must not keep for ever."""

    def __init__(self, manifest_size: int, now: float) -> None:
        self._ends_at = now + TURN + manifest_size / MIN_MANIFEST_RATE
        self._verified_bytes = 0

    def is_over(self, verified_bytes: int, now: float) -> bool:
        """Each time the download has verified a turn's worth of bytes, it gets a new turn."""
        if verified_bytes >= self._verified_bytes + MIN_RATE * TURN:
            self._verified_bytes = verified_bytes
            self._ends_at = now + TURN
        return now > self._ends_at


@dataclass(slots=True)
class Estimate:
    """What the ring has said of one collection. The mirror itself is left out of the seeders."""

    demand: float = 0.0  # downloads a period, as one ring relay sees them
    seeders: int = 0
    public: int = 0
    usual_seeders: float | None = None

    def update(self, tallies: Sequence[Tally], *, seeding: bool, public: bool) -> None:
        """Takes what each replica said. It is called once a period."""
        if not tallies:
            return
        limit = 2 * max(0.0, self.demand) + MAX_SURPRISE
        downloads = fmean(min(max(tally.downloads, -MAX_SURPRISE), limit) for tally in tallies)
        self.demand += (downloads - self.demand) / MEMORY
        self.seeders = max(0, median_high(tally.seeders for tally in tallies) - seeding)
        self.public = max(0, median_high(tally.public for tally in tallies) - (seeding and public))
        usual = self.seeders if self.usual_seeders is None else self.usual_seeders
        self.usual_seeders = usual + (self.seeders - usual) / MEMORY

    def is_scarce(self, held: bool) -> bool:
        """Whether it has too few seeders.

        They come and go, so the last count and the usual one must agree on a change.
        """
        few = self.seeders < ENOUGH_SEEDERS, round(self.usual_seeders or 0) < ENOUGH_SEEDERS
        return any(few) if held else all(few)

    def worth(self, held: bool) -> float:
        demand = LOYALTY * self.demand + MIN_DEMAND if held else self.demand
        return max(0.0, demand) / RIVALRY ** min(self.public, MAX_RIVALS)


@dataclass(frozen=True, slots=True)
class Plan(Generic[K]):
    take: list[K]  # they fit once the others are dropped
    drop: list[K]


class Policy(Generic[K]):
    def __init__(self, disk: int, random: Random) -> None:
        self.disk = disk
        self._random = random
        self.estimates: dict[K, Estimate] = {}
        self._turnover = 0.0  # bytes that may be deleted. One large collection may run it into debt

    def plan(
        self, offered: Mapping[K, int], held: Mapping[K, int], kept: Collection[K], upload: float
    ) -> Plan[K]:
        """Once a period. `offered` and `held` give sizes, and `kept` are those that must not be dropped.

        `upload` is the bytes that can be sent in a period.
        """
        self._turnover = min(self._turnover + TURNOVER * self.disk, MAX_SAVED_TURNOVER * self.disk)
        kept = {key for key in held if key in kept or not self.estimates[key].seeders}
        wishes = self._wishes(offered, held, kept, upload)
        spare = [key for key in held if key not in wishes]
        spare.sort(key=lambda key: (key in offered, self.estimates[key].worth(True)), reverse=True)
        plan: Plan[K] = Plan([], [])
        free = self.disk - sum(held.values())
        while free < 0 and spare:  # the operator has given us less than before
            plan.drop.append(spare.pop())
            free += held[plan.drop[-1]]
        # Mirrors that see the same figures have the same wishes. In this way they begin with different ones.
        new = [key for key in wishes if key not in held]
        self._random.shuffle(new)
        for key in new:
            if offered[key] > free and self._turnover <= 0:
                break  # what room there is must be saved for it
            while offered[key] > free:
                plan.drop.append(spare.pop())
                free += held[plan.drop[-1]]
                self._turnover -= held[plan.drop[-1]]
            plan.take.append(key)
            free -= offered[key]
        return plan

    def _wishes(
        self, offered: Mapping[K, int], held: Mapping[K, int], kept: Collection[K], upload: float
    ) -> dict[K, int]:
        estimates = self.estimates
        wishes = {key: size for key, size in held.items() if key in kept}

        def fill(keys: Iterable[K], limit: float) -> None:
            room, crowded = limit - sum(wishes.values()), False
            for key in (key for key in keys if key not in wishes):
                size = held.get(key, offered[key])
                # A copy that does not fit must not be deleted for a lesser one that happens to.
                crowded |= key in held and size > room
                if size <= room and (key in held or not crowded):
                    wishes[key] = size
                    room -= size

        def wanted(upload: float) -> Iterator[K]:
            for key in ranked:
                estimate = estimates[key]
                if upload > 0 and estimate.demand * (LOYALTY if key in held else 1) >= MIN_DEMAND:
                    yield key
                    upload -= estimate.demand * wishes.get(key, 0) / (1 + estimate.public)

        ranked = [key for key in offered if key in held or estimates[key].seeders]
        ranked.sort(key=lambda key: estimates[key].worth(key in held), reverse=True)
        scarce = [key for key in ranked if estimates[key].is_scarce(key in held)]
        # One rescue is not given up for another, nor for a copy that would be kept for its worth anyway.
        scarce = [key for key in reversed(scarce) if key in held] + [key for key in scarce if key not in held]
        fill(scarce, RESCUE_SHARE * self.disk)
        fill(chain(wanted(upload), scarce), self.disk)
        return wishes
