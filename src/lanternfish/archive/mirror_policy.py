"""Decides which collections a mirror with limited disk space should hold. It does no I/O and reads no clock.

A collection's value is its download rate, which is also the number of bytes requested per byte of disk. The
value falls steeply with each other public seeder, so mirrors divide the work without coordinating.

A mirror first selects collections that have too few seeders, up to a fraction of its disk. Next it selects
the most valuable collections, until its disk or its uplink would be full, and then the remaining collections
with too few seeders. It deletes a copy only to make room for a selected collection, and deletes only a
limited amount per period, whatever statistics other nodes report.

A publisher's call does not wait for a period. It has an allowance of its own, and spares the scarce.
"""

from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import chain
from random import Random
from statistics import fmean, median_high
from typing import Generic, TypeVar

from lanternfish.rendezvous.messages import TopicTally

# journal/mirrors.md has the measurements behind these constants.
TARGET_SEEDER_COUNT = 2
# The fraction of the disk reserved for collections with too few seeders. Most of a large catalogue has only
# one seeder, so without a limit those collections would leave no room for popular ones.
DISK_FRACTION_FOR_RARE_COLLECTIONS = 0.2
DEMAND_AVERAGING_PERIODS = 24  # Demand is a moving average over this many periods, which is four days.
# Demand below this many downloads per period is indistinguishable from the noise in the relays' counts. One
# download adds about a sixteenth of this to the average.
MIN_DOWNLOADS_PER_PERIOD = 0.5
# A reported download count is capped at twice the current estimate plus this number, so that one false report
# has little effect.
MAX_EXCESS_DOWNLOADS = 32
VALUE_DIVISOR_PER_SEEDER = 6.0  # Each other public seeder divides the value of holding a copy by this factor.
# At most this many other public seeders are counted, since anybody can claim to be one.
MAX_PUBLIC_SEEDERS_COUNTED = 3
# A new collection must be this many times as valuable as the copy that it would displace, plus a margin for
# noise.
HELD_COPY_VALUE_FACTOR = 2.0
# The fraction of the disk that may be deleted per period, and the most unused allowance that can accumulate.
DELETE_FRACTION_PER_PERIOD = 0.01
MAX_ACCRUED_DELETE_FRACTION = 0.1
# Calls may together fetch, or delete, one disk at once, and then this fraction of it each day.
CALL_FRACTION_PER_DAY, DAY_S = 0.1, 86_400

# A mirror's download that stays below the minimum rate, in verified bytes per second, for a whole time slice
# gives up its slot to a waiting download, and resumes later.
DOWNLOAD_TIME_SLICE_S = 600.0
MIN_DOWNLOAD_BYTES_PER_S = 50_000
# A partly fetched manifest cannot be resumed, so the first time slice is extended as if the manifest arrived
# at this many bytes per second.
MIN_MANIFEST_BYTES_PER_S = 2000

CollectionKeyT = TypeVar("CollectionKeyT")


class DownloadTimeSlice:
    """Limits how long a slow download may occupy one of a mirror's few download slots."""

    def __init__(self, manifest_size: int, now: float) -> None:
        self._ends_at = now + DOWNLOAD_TIME_SLICE_S + manifest_size / MIN_MANIFEST_BYTES_PER_S
        self._verified_bytes = 0

    def has_expired(self, verified_bytes: int, now: float) -> bool:
        """Whether the time slice has expired.

        It is renewed whenever the download has made enough progress.
        """
        if verified_bytes >= self._verified_bytes + MIN_DOWNLOAD_BYTES_PER_S * DOWNLOAD_TIME_SLICE_S:
            self._verified_bytes = verified_bytes
            self.renew(now)
        return now > self._ends_at

    def renew(self, now: float) -> None:
        self._ends_at = now + DOWNLOAD_TIME_SLICE_S


@dataclass(slots=True)
class DemandEstimate:
    """One collection's demand and number of seeders, estimated from the counts that ring relays report.

    The seeder counts exclude this mirror.
    """

    demand: float = 0.0  # The average number of downloads per period, as seen by one ring relay.
    seeders: int = 0
    public: int = 0
    usual_seeders: float | None = None

    def update(self, tallies: Sequence[TopicTally], *, seeding: bool, public: bool) -> None:
        """Updates the estimate with the counts from each ring replica. Call this once per period."""
        if not tallies:
            return
        limit = 2 * max(0.0, self.demand) + MAX_EXCESS_DOWNLOADS
        downloads = fmean(min(max(tally.downloads, -MAX_EXCESS_DOWNLOADS), limit) for tally in tallies)
        self.demand += (downloads - self.demand) / DEMAND_AVERAGING_PERIODS
        self.count_seeders(tallies, seeding=seeding, public=public)
        usual = self.seeders if self.usual_seeders is None else self.usual_seeders
        self.usual_seeders = usual + (self.seeders - usual) / DEMAND_AVERAGING_PERIODS

    def count_seeders(self, tallies: Sequence[TopicTally], *, seeding: bool, public: bool) -> None:
        """Takes the latest counts of seeders, and leaves the averages as they are."""
        self.seeders = max(0, median_high(tally.seeders for tally in tallies) - seeding)
        self.public = max(0, median_high(tally.public for tally in tallies) - (seeding and public))

    def has_too_few_seeders(self, held: bool) -> bool:
        """Whether the collection has too few seeders.

        Seeders come and go, so the answer changes only when the latest count and the average count agree.
        """
        few = self.seeders < TARGET_SEEDER_COUNT, round(self.usual_seeders or 0) < TARGET_SEEDER_COUNT
        return any(few) if held else all(few)

    def value_of_holding_copy(self, held: bool) -> float:
        """Returns the value of holding a copy. A copy that is already `held` gets a bonus."""
        demand = HELD_COPY_VALUE_FACTOR * self.demand + MIN_DOWNLOADS_PER_PERIOD if held else self.demand
        return max(0.0, demand) / VALUE_DIVISOR_PER_SEEDER ** min(self.public, MAX_PUBLIC_SEEDERS_COUNTED)


@dataclass(frozen=True, slots=True)
class MirrorPlan(Generic[CollectionKeyT]):
    """The collections that a mirror should start to download, and those that it should delete."""

    take: list[CollectionKeyT]  # These fit on the disk once the collections in `drop` have been deleted.
    drop: list[CollectionKeyT]


class MirrorPolicy(Generic[CollectionKeyT]):
    """Chooses, once per period, which collections a mirror downloads and which it deletes."""

    def __init__(self, disk: int, random: Random) -> None:
        self.disk = disk
        self._random = random
        self.estimates: dict[CollectionKeyT, DemandEstimate] = {}
        self.named: Collection[CollectionKeyT] = ()  # What the operator wants held, before anything else.
        # For a new edition, the copy that it is built on. It is chosen only together with that copy.
        self.bases: Mapping[CollectionKeyT, CollectionKeyT] = {}
        # The bytes that may still be deleted. Deleting one large collection can make this negative.
        self._deletable_bytes = 0.0
        self._charged: dict[CollectionKeyT, int] = {}  # What the last plan has taken from that allowance.
        self.calls_repaid_at = 0.0  # The Unix time from which calls have their whole allowance again.

    def refund_deletion(self, key: CollectionKeyT) -> None:
        """Call this if a copy had to be kept. Its attempts could otherwise use up the allowance for ever."""
        self._deletable_bytes += self._charged.pop(key, 0)

    def plan_downloads_and_deletions(
        self,
        offered: Mapping[CollectionKeyT, int],
        held: Mapping[CollectionKeyT, int],
        kept: Collection[CollectionKeyT],
        upload: float,
    ) -> MirrorPlan[CollectionKeyT]:
        """Plans the next period's downloads and deletions.

        `offered` and `held` map the catalogue's collections and the mirror's copies to their sizes in bytes.
        Copies in `kept` must not be deleted. `upload` is the number of bytes that the mirror can send in a
        period.
        """
        self._deletable_bytes = min(
            self._deletable_bytes + DELETE_FRACTION_PER_PERIOD * self.disk,
            MAX_ACCRUED_DELETE_FRACTION * self.disk,
        )
        self._charged = {}
        kept = {key for key in held if key in kept or not self.estimates[key].seeders}
        ideal = self._ideal_holdings(offered, held, kept, upload)
        spare = [key for key in held if key not in ideal]
        spare.sort(
            key=lambda key: (key in offered, self.estimates[key].value_of_holding_copy(True)), reverse=True
        )
        plan: MirrorPlan[CollectionKeyT] = MirrorPlan([], [])
        free = self.disk - sum(held.values())
        while free < 0 and spare:  # The operator has lowered the disk limit below the space in use.
            plan.drop.append(spare.pop())
            free += held[plan.drop[-1]]
        # Mirrors that see the same statistics select the same collections. Shuffling makes them start with
        # different ones.
        new = [key for key in ideal if key not in held]
        self._random.shuffle(new)
        for key in new:
            if offered[key] > free and self._deletable_bytes <= 0:
                break  # Stop here, so that the free space is saved for this collection.
            while offered[key] > free:
                plan.drop.append(spare.pop())
                free += held[plan.drop[-1]]
                self._deletable_bytes -= held[plan.drop[-1]]
                self._charged[plan.drop[-1]] = held[plan.drop[-1]]
            plan.take.append(key)
            free -= offered[key]
        return plan

    def plan_downloads_into_free_space(
        self, offered: Mapping[CollectionKeyT, int], held: Mapping[CollectionKeyT, int], upload: float
    ) -> MirrorPlan[CollectionKeyT]:
        """Plans between two periods. However often that happens, nothing is deleted sooner."""
        new = [key for key in self._ideal_holdings(offered, held, held, upload) if key not in held]
        self._random.shuffle(new)
        return MirrorPlan(new, [])

    def plan_for_call(
        self,
        size: int,
        offered: Collection[CollectionKeyT],
        held: Mapping[CollectionKeyT, int],
        kept: Collection[CollectionKeyT],
        now: float,
    ) -> list[CollectionKeyT] | None:
        """Returns the copies to delete for a called collection of this size, or None to ignore the call."""

        def worth(key: CollectionKeyT) -> tuple[bool, float]:
            return key in offered, self.estimates[key].value_of_holding_copy(True)

        free, room_for_scarce = self.disk - sum(held.values()), DISK_FRACTION_FOR_RARE_COLLECTIONS * self.disk
        drop: list[CollectionKeyT] = []
        for key in sorted(
            (key for key in held if key not in kept and self.estimates[key].seeders), key=worth
        ):
            if (
                key in offered
                and self.estimates[key].has_too_few_seeders(True)
                and held[key] <= room_for_scarce
            ):
                room_for_scarce -= held[key]
            elif free < size:
                drop.append(key)
                free += held[key]
        cost = max(size, sum(held[key] for key in drop))
        whole_s = DAY_S / CALL_FRACTION_PER_DAY
        owed_s = min(max(0, self.calls_repaid_at - now), whole_s) + whole_s * cost / max(1, self.disk)
        if free < size or owed_s > whole_s:
            return None
        self.calls_repaid_at = now + owed_s
        return drop

    def _ideal_holdings(
        self,
        offered: Mapping[CollectionKeyT, int],
        held: Mapping[CollectionKeyT, int],
        kept: Collection[CollectionKeyT],
        upload: float,
    ) -> dict[CollectionKeyT, int]:
        """Returns the collections that the mirror would ideally hold, with their sizes."""
        estimates = self.estimates
        ideal = {key: size for key, size in held.items() if key in kept}

        def fill(keys: Iterable[CollectionKeyT], limit: float) -> None:
            room, crowded = limit - sum(ideal.values()), False
            for key in (key for key in keys if key not in ideal):
                sizes = {key: held.get(key, offered[key])}
                if (base := self.bases.get(key)) is not None and base in held and base not in ideal:
                    sizes[base] = held[base]
                size = sum(sizes.values())
                # When a held copy no longer fits, add no new collections of lower value, which would displace
                # it merely by being smaller.
                crowded |= key in held and size > room
                if size <= room and (key in held or not crowded):
                    ideal.update(sizes)
                    room -= size

        def wanted(upload: float) -> Iterator[CollectionKeyT]:
            for key in ranked:
                estimate = estimates[key]
                if (
                    upload > 0
                    and estimate.demand * (HELD_COPY_VALUE_FACTOR if key in held else 1)
                    >= MIN_DOWNLOADS_PER_PERIOD
                ):
                    yield key
                    upload -= estimate.demand * ideal.get(key, 0) / (1 + estimate.public)

        ranked = [key for key in offered if key in held or estimates[key].seeders]
        ranked.sort(key=lambda key: estimates[key].value_of_holding_copy(key in held), reverse=True)
        scarce = [key for key in ranked if estimates[key].has_too_few_seeders(key in held)]
        # Scarce collections that are already held come first, least valuable first. One scarce collection
        # then never displaces another, and the reserved space is not spent on copies that are popular enough
        # to be kept anyway.
        scarce = [key for key in reversed(scarce) if key in held] + [key for key in scarce if key not in held]
        named = [key for key in ranked if key in self.named]
        fill(named, self.disk)
        reserved = sum(ideal.get(key, 0) for key in named) + DISK_FRACTION_FOR_RARE_COLLECTIONS * self.disk
        fill(scarce, min(self.disk, reserved))
        fill(chain(wanted(upload), scarce), self.disk)
        return ideal
