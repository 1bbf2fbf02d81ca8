"""Keeps a mirror within its disk: once a period it surveys the ring, asks the policy, and makes room.

It acts by its own clock, and on the ring's old and blurred figures, so no fetch can be traced to one reader.
A copy is withdrawn first, and deleted only when another seeder has then served every piece of it. So of two
mirrors that give up one collection together, neither relies on the other's copy.
"""

import math
import struct
from collections.abc import Callable, Collection, Iterable
from functools import partial
from typing import Protocol

from lanternfish.archive.catalogue import CatalogueEntry
from lanternfish.archive.copies import MirroredCopy, MirrorFolder, disk_usage_bytes
from lanternfish.archive.mirror_policy import DemandEstimate, MirrorPolicy
from lanternfish.client.events import Event, Holdings, Kept, Released, Waiting
from lanternfish.client.task import error_message
from lanternfish.client.tasks.one_shots import query_tallies
from lanternfish.directory import Side
from lanternfish.host import ignore
from lanternfish.manifest import ShareUri
from lanternfish.node.user import UserNode
from lanternfish.rendezvous.messages import TopicTally
from lanternfish.store import StoreError
from lanternfish.swarm.download import store_queue

MIRROR_JOB_QUEUE = (
    "mirror claims"  # the job queue for claiming copies, and for scans, which must not overlap a claim
)
CURATOR_RETRY_S = 10.0  # after a survey that nobody answered, or a disk that could not be read
EVICTION_RETRY_PERIODS = 6  # periods before we try again to give up a copy that we could not

_SAVED_ESTIMATE_FORMAT = struct.Struct(
    ">8sff"
)  # the start of an info hash, its demand, and its usual seeders


class CopyKeeper(Protocol):
    """What fetches and seeds on a curator's behalf."""

    public: bool

    @property
    def started(self) -> Collection[ShareUri]: ...

    def hold(self, uris: Iterable[ShareUri]) -> None:
        """Fetches and seeds these, in order, and stops with any other."""


class MirrorCurator:
    """Chooses a mirror's copies for as long as `run` lasts."""

    def __init__(
        self,
        user: UserNode,
        link: str,
        keeper: CopyKeeper,
        copies: MirrorFolder,
        disk: int,
        report: Callable[[Event], object],
    ) -> None:
        self.has_chosen = False  # at least once
        self._link = link
        self._user = user
        self._host = user.host
        self._keeper = keeper
        self._copies = copies
        self._report = report
        self._estimates_key = f"demand {copies.name}"
        self._period = user.directory_client.periods.demand
        self._disk = disk
        self._reserved = 0
        self._policy: MirrorPolicy[ShareUri] = MirrorPolicy(disk, user.host.random)
        self._offered: dict[ShareUri, int] = {}
        self._held: dict[ShareUri, MirroredCopy] = {}
        self._to_fetch: list[ShareUri] = []
        self._withdrawn: ShareUri | None = None
        self._kept_until: dict[ShareUri, float] = {}

    def offer(self, items: dict[ShareUri, CatalogueEntry], reserved: int) -> None:
        """Takes what the newest edition lists. Nothing else is fetched or seeded.

        `reserved` is the size of the edition itself, which counts against the disk.
        """
        self._reserved = reserved
        self._policy.disk = max(0, self._disk - reserved)
        self._offered = {uri: disk_usage_bytes(uri, item.files, item.bytes) for uri, item in items.items()}
        self._update_keeper()

    async def run(self) -> None:
        while True:
            began_at = self._host.now
            if await self._run_period():
                await self._host.sleep(began_at + self._period - self._host.now)
            else:
                await self._host.sleep(CURATOR_RETRY_S)

    async def _run_period(self) -> bool:
        """Makes one period's choice. Returns False if the disk or the ring could not be read."""
        try:
            found = await self._host.job(MIRROR_JOB_QUEUE, partial(self._copies.scan, self._offered))
        except (OSError, StoreError) as error:
            self._report(Waiting("disk", error_message(error), CURATOR_RETRY_S, self._link))
            return False
        # A download with nothing to show keeps its room for one more period.
        begun = [uri for uri in self._to_fetch if uri in self._keeper.started and uri in self._offered]
        self._held = {uri: MirroredCopy(self._offered[uri], whole=False, ours=True) for uri in begun} | found
        self._to_fetch = []
        self._update_keeper()
        tallies = await query_tallies(self._user, Side.DOWNLOAD, [*self._offered, *self._held])
        if tallies and not any(tallies.values()):
            return False
        self._update_estimates(tallies)
        self._kept_until = {uri: until for uri, until in self._kept_until.items() if until > self._host.now}
        plan = self._policy.plan(
            offered={uri: size for uri, size in self._offered.items() if uri in tallies},
            held={uri: copy.size for uri, copy in self._held.items()},
            kept={uri for uri, copy in self._held.items() if uri in self._kept_until or not copy.ours},
            upload=(self._user.links.uplink.ceiling or math.inf) * self._period,
        )
        self._to_fetch = plan.take
        for uri in plan.drop:
            await self._evict(uri)
        self.has_chosen = True
        self._update_keeper()
        self._report_holdings()
        return True

    async def _evict(self, uri: ShareUri) -> None:
        """Deletes a copy if another seeder proves to have all of it, and otherwise puts it back."""
        host, place = self._host, self._copies.place(uri)
        queue = store_queue(uri)  # a copy may be moved only once its download has let go of it
        self._withdrawn = uri
        self._update_keeper()
        try:
            manifest = await host.job(queue, partial(self._copies.withdraw, uri))
            if not await host.called_back(partial(self._user.check_availability, manifest, host.now)):
                raise StoreError("no other seeder proved to have it")
            await host.job(queue, partial(self._copies.erase, uri))
            del self._held[uri]
            event: Event = Released(str(uri), f"Deleted the copy in {place} to make room. Others seed it.")
        except (OSError, StoreError) as error:
            self._kept_until[uri] = host.now + EVICTION_RETRY_PERIODS * self._period
            event = Kept(
                str(uri), f"Kept the copy in {place}, though its room is wanted: {error_message(error)}."
            )
        finally:
            # If the copy cannot be put back now, the next claim or scan does it.
            host.run(queue, partial(self._copies.put_back, uri), ignore, ignore)
        await host.job(queue, ignore)  # until that has been done
        self._withdrawn = None
        self._report(event)

    def _update_estimates(self, tallies: dict[ShareUri, list[TopicTally]]) -> None:
        known, started = self._policy.estimates, self._keeper.started
        saved = b"" if known else self._host.recall(self._estimates_key) or b""
        rows = _SAVED_ESTIMATE_FORMAT.iter_unpack(
            saved if len(saved) % _SAVED_ESTIMATE_FORMAT.size == 0 else b""
        )
        recalled = {name: DemandEstimate(demand, usual_seeders=usual) for name, demand, usual in rows}
        estimates = {
            uri: known.get(uri) or recalled.get(uri.info_hash[:8]) or DemandEstimate() for uri in tallies
        }
        for uri, estimate in estimates.items():
            estimate.update(tallies[uri], seeding=uri in started, public=self._keeper.public)
        self._policy.estimates = estimates
        self._host.remember(
            self._estimates_key,
            b"".join(
                _SAVED_ESTIMATE_FORMAT.pack(uri.info_hash, estimate.demand, estimate.usual_seeders)
                for uri, estimate in estimates.items()
                if estimate.usual_seeders is not None
            ),
        )

    def _update_keeper(self) -> None:
        """Tells the holder what to hold.

        Whole copies go first, so that they are soon served after a restart.
        """
        wanted = sorted(self._held, key=lambda uri: not self._held[uri].whole)
        wanted = [uri for uri in wanted if uri in self._offered and uri != self._withdrawn]
        self._keeper.hold([*wanted, *self._new_copies_that_fit()])

    def _new_copies_that_fit(self) -> dict[ShareUri, int]:
        """As many of the new ones as there is room for already."""
        fitting, free = {}, self._policy.disk - sum(copy.size for copy in self._held.values())
        for uri in filter(self._offered.__contains__, self._to_fetch):
            if (free := free - self._offered[uri]) >= 0:
                fitting[uri] = self._offered[uri]
        return fitting

    def _report_holdings(self) -> None:
        sizes = {uri: copy.size for uri, copy in self._held.items()} | self._new_copies_that_fit()
        used, unlisted = sum(sizes.values()), sum(uri not in self._offered for uri in sizes)
        message = (
            f"Keeping {len(sizes) - unlisted} of {len(self._offered)} collections,"
            f" in {(used + self._reserved) / self._disk:.0%} of the disk allowed."
        )
        if unlisted:
            message += f" That includes the room of {unlisted} more, which the catalogue no longer lists."
        self._report(Holdings(self._link, len(sizes), used, message))
