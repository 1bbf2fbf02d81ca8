"""Keeps a mirror within its disk: once a period it surveys the ring, asks the policy, and makes room.

It acts by its own clock, and on the ring's old and blurred figures, so no fetch can be traced to one reader.
A copy is withdrawn first, and deleted only when another seeder has then served every piece of it. So of two
mirrors that give up one collection together, neither relies on the other's copy.
"""

import math
import struct
from collections.abc import Callable, Collection, Iterable
from functools import partial
from typing import Protocol, TypeVar

from lanternfish.archive.catalogue import Item
from lanternfish.archive.copies import Copies, Copy, footprint
from lanternfish.archive.mirror_policy import Estimate, Policy
from lanternfish.archive.order import QUEUE
from lanternfish.archive.pointer import CatalogueUri
from lanternfish.directory import Side
from lanternfish.host import ignore
from lanternfish.manifest import Manifest, ShareUri
from lanternfish.node.user import UserNode
from lanternfish.rendezvous.client import Survey
from lanternfish.rendezvous.messages import Tally
from lanternfish.store import StoreError
from lanternfish.swarm.download import Witness, store_queue

RETRY = 10.0  # after a survey that nobody answered, or a disk that could not be read
KEEP_FOR = 6  # periods before we try again to give up a copy that we could not

_REMEMBERED = struct.Struct(">8sff")  # the start of an info hash, its demand, and its usual seeders

T = TypeVar("T")


class Holder(Protocol):
    """What fetches and seeds on a curator's behalf."""

    public: bool

    @property
    def started(self) -> Collection[ShareUri]: ...

    def hold(self, uris: Iterable[ShareUri], now: float) -> None:
        """Fetches and seeds these, in order, and stops with any other."""


class Curator:
    def __init__(self, user: UserNode, uri: CatalogueUri, holder: Holder, copies: Copies, disk: int) -> None:
        self.has_chosen = False  # at least once
        self._link = str(uri)
        self._user = user
        self._host = user.host
        self._holder = holder
        self._copies = copies
        self._memory = f"demand {copies.name}"
        self._period = user.directory_client.periods.demand
        self._disk = disk
        self._reserved = 0
        self._policy: Policy[ShareUri] = Policy(disk, user.host.random)
        self._offered: dict[ShareUri, int] = {}
        self._held: dict[ShareUri, Copy] = {}
        self._to_take: list[ShareUri] = []
        self._to_drop: list[ShareUri] = []  # the first has been withdrawn
        self._kept_until: dict[ShareUri, float] = {}
        self._step: Survey | Witness | None = None
        self._began_at: float | None = None
        self._closed = False
        self._timer = user.host.timer(self._begin)

    def offer(self, items: dict[ShareUri, Item], now: float, *, reserved: int = 0) -> None:
        """Takes what the newest edition lists. Nothing else is fetched or seeded.

        `reserved` is the size of the edition itself, which counts against the disk.
        """
        self._reserved = reserved
        self._policy.disk = max(0, self._disk - reserved)
        self._offered = {uri: footprint(uri, item.files, item.bytes) for uri, item in items.items()}
        if self._began_at is None:
            self._begin(now)
        else:
            self._instruct(now)

    def close(self, now: float) -> None:
        self._closed = True
        self._timer.cancel()
        if self._step:
            self._step.close(now)
        if self._to_drop:
            uri = self._to_drop[0]
            self._host.run(store_queue(uri), partial(self._copies.put_back, uri), ignore, ignore)

    def _begin(self, now: float) -> None:
        self._began_at = now
        self._run(partial(self._copies.scan, self._offered), self._on_scanned, self._on_unreadable)

    def _on_unreadable(self, cause: str, now: float) -> None:
        self._host.report("waiting", link=self._link, stage="disk", cause=cause, retry_s=RETRY)
        self._timer.set(now + RETRY)

    def _on_scanned(self, found: dict[ShareUri, Copy], now: float) -> None:
        # A download with nothing to show keeps its room for one more period.
        begun = [uri for uri in self._to_take if uri in self._holder.started and uri in self._offered]
        self._held = {uri: Copy(self._offered[uri], whole=False, ours=True) for uri in begun} | found
        self._to_take = []
        self._instruct(now)
        uris, user = [*self._offered, *self._held], self._user
        circuits = user.circuits(Side.DOWNLOAD)
        self._step = Survey(self._host, circuits, user.directory_client, uris, now, self._on_surveyed)

    def _on_surveyed(self, tallies: dict[ShareUri, list[Tally]], now: float) -> None:
        self._step = None
        if tallies and not any(tallies.values()):
            self._timer.set(now + RETRY)
            return
        self._learn(tallies)
        self._kept_until = {uri: until for uri, until in self._kept_until.items() if until > now}
        plan = self._policy.plan(
            offered={uri: size for uri, size in self._offered.items() if uri in tallies},
            held={uri: copy.size for uri, copy in self._held.items()},
            kept={uri for uri, copy in self._held.items() if uri in self._kept_until or not copy.ours},
            upload=(self._user.links.uplink.ceiling or math.inf) * self._period,
        )
        self._to_take, self._to_drop = plan.take, plan.drop
        self._drop_next(now)

    def _learn(self, tallies: dict[ShareUri, list[Tally]]) -> None:
        known, started = self._policy.estimates, self._holder.started
        saved = b"" if known else self._host.recall(self._memory) or b""
        rows = _REMEMBERED.iter_unpack(saved if len(saved) % _REMEMBERED.size == 0 else b"")
        recalled = {name: Estimate(demand, usual_seeders=usual) for name, demand, usual in rows}
        estimates = {uri: known.get(uri) or recalled.get(uri.info_hash[:8]) or Estimate() for uri in tallies}
        for uri, estimate in estimates.items():
            estimate.update(tallies[uri], seeding=uri in started, public=self._holder.public)
        self._policy.estimates = estimates
        self._host.remember(
            self._memory,
            b"".join(
                _REMEMBERED.pack(uri.info_hash, estimate.demand, estimate.usual_seeders)
                for uri, estimate in estimates.items()
                if estimate.usual_seeders is not None
            ),
        )

    def _drop_next(self, now: float) -> None:
        self._instruct(now)
        if self._to_drop:
            self._run(partial(self._copies.withdraw, self._to_drop[0]), self._seek_witness, self._keep)
        else:
            assert self._began_at is not None
            self._timer.set(max(now, self._began_at + self._period))
            self.has_chosen = True
            self._report_holdings()

    def _seek_witness(self, manifest: Manifest, now: float) -> None:
        self._step = self._user.witness(manifest, now, self._on_verdict)

    def _on_verdict(self, proven: bool, now: float) -> None:
        self._step = None
        if proven:
            self._run(partial(self._copies.erase, self._to_drop[0]), self._on_erased, self._keep)
        else:
            self._keep("no other seeder proved to have it", now)

    def _on_erased(self, _: None, now: float) -> None:
        uri = self._to_drop.pop(0)
        del self._held[uri]
        message = f"Deleted the copy in {self._copies.place(uri)} to make room. Others seed it."
        self._host.report("released", link=str(uri), message=message)
        self._drop_next(now)

    def _keep(self, cause: str, now: float) -> None:
        # If the copy cannot be put back now, the next claim or scan does it.
        kept = partial(self._on_kept, cause)
        self._run(partial(self._copies.put_back, self._to_drop[0]), kept, kept)

    def _on_kept(self, cause: str, _: object, now: float) -> None:
        uri = self._to_drop.pop(0)
        self._kept_until[uri] = now + KEEP_FOR * self._period
        message = f"Kept the copy in {self._copies.place(uri)}, though its room is wanted: {cause}."
        self._host.report("kept", link=str(uri), message=message)
        self._drop_next(now)

    def _instruct(self, now: float) -> None:
        """Tells the holder what to hold.

        Whole copies go first, so that they are soon served after a restart.
        """
        wanted = sorted(self._held, key=lambda uri: not self._held[uri].whole)
        wanted = [uri for uri in wanted if uri in self._offered and uri not in self._to_drop[:1]]
        self._holder.hold([*wanted, *self._fitting()], now)

    def _fitting(self) -> dict[ShareUri, int]:
        """As many of the new ones as there is room for already."""
        fitting, free = {}, self._policy.disk - sum(copy.size for copy in self._held.values())
        for uri in filter(self._offered.__contains__, self._to_take):
            if (free := free - self._offered[uri]) >= 0:
                fitting[uri] = self._offered[uri]
        return fitting

    def _report_holdings(self) -> None:
        sizes = {uri: copy.size for uri, copy in self._held.items()} | self._fitting()
        used, unlisted = sum(sizes.values()), sum(uri not in self._offered for uri in sizes)
        message = (
            f"Keeping {len(sizes) - unlisted} of {len(self._offered)} collections,"
            f" in {(used + self._reserved) / self._disk:.0%} of the disk allowed."
        )
        if unlisted:
            message += f" That includes the room of {unlisted} more, which the catalogue no longer lists."
        self._host.report(
            "holdings", link=self._link, collections=len(sizes), total_bytes=used, message=message
        )

    def _run(
        self, work: Callable[[], T], done: Callable[[T, float], None], failed: Callable[[str, float], None]
    ) -> None:
        def on_done(result: T, now: float) -> None:
            if not self._closed:
                done(result, now)

        def on_error(error: Exception, now: float) -> None:
            if not isinstance(error, OSError | StoreError):
                raise error
            if not self._closed:
                failed(str(error), now)

        # A scan must not overlap a claim, and a copy may be moved only once its download has let go of it.
        self._host.run(store_queue(self._to_drop[0]) if self._to_drop else QUEUE, work, on_done, on_error)
