"""Chooses which collections a mirror keeps, so that the mirror stays within its disk limit.

Once in each period, the curator asks the ring for every collection's seeders and demand, consults the mirror
policy, and deletes copies to make room. It runs on its own schedule and uses delayed, noisy counts, so a
mirror's download cannot be traced to any one reader's request. Only a call makes it act at once.

Before a copy is deleted, it is withdrawn from seeding, and the catalogue's publisher must then read and
verify every piece of its own. No other seeder counts, since none has undertaken to keep the collection.
"""

import math
import struct
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping
from functools import partial
from pathlib import Path
from typing import Protocol

from lanternfish.archive.catalogue import CatalogueEntry
from lanternfish.archive.copies import (
    HELD_BY_ANOTHER_HOME,
    MirroredCopy,
    MirrorFolder,
    UnfinishedDeletionError,
)
from lanternfish.archive.copy_sizes import estimate_disk_usage_bytes, estimate_previews_bytes
from lanternfish.archive.kept import KeptCollections
from lanternfish.archive.mirror_policy import DemandEstimate, MirrorPolicy
from lanternfish.client.events import (
    Event,
    MirrorCopyDeleted,
    MirrorCopyDeletionSkipped,
    MirrorHoldingsReport,
    WaitingEvent,
)
from lanternfish.client.task import user_message_for_error
from lanternfish.client.tasks.mirrored_companions import MirroredCompanions
from lanternfish.client.tasks.one_shots import query_tallies
from lanternfish.client.tasks.reporting import Reporter
from lanternfish.directory import Side
from lanternfish.host import ConditionVariable, Semaphore, TaskGroup, no_op_callback
from lanternfish.manifest import Manifest, ShareUri
from lanternfish.node.user import UserNode
from lanternfish.rendezvous.messages import TopicTally
from lanternfish.runtime.units import format_size
from lanternfish.store import StoreError
from lanternfish.swarm.download import check_availability, disk_job_queue_name

# The delay before retrying, when no ring relay answered or the disk could not be read.
CURATOR_RETRY_S = 10.0
# The choice among a new edition's collections waits this long, so that their seeders have been announced.
# Those without a seeder are then asked about again, after pauses that begin this long, and double.
NEW_EDITION_DELAY_S = 60.0
# After a copy could not be deleted, this many periods pass before the next attempt.
EVICTION_RETRY_PERIODS = 6
CALLED_COPY_KEPT_S = 86_400  # By then the ring's counts show what the collection is worth.
MAX_CONCURRENT_EVICTIONS = 4  # For one call. Each takes a few round trips to the publisher.
SEEDERS_TRIED_AT_ONCE = 3  # In the search for the publisher among a collection's seeders.

# One stored estimate: the first 8 bytes of the collection's info hash, its demand, and its usual number of
# seeders.
_SAVED_ESTIMATE_FORMAT = struct.Struct(">8sff")

SharedCopyFinder = Callable[[Iterable[ShareUri]], Awaitable[Collection[ShareUri]]]


class MirrorDownloadControl(Protocol):
    """The interface through which a curator tells its mirror which collections to download and seed."""

    public: bool
    job_queue: str
    saved: dict[ShareUri, Path]
    kept: KeptCollections
    reporter: Reporter
    companions: MirroredCompanions

    @property
    def started(self) -> Collection[ShareUri]: ...

    def set_wanted_collections(self, uris: Iterable[ShareUri]) -> None:
        """Downloads and seeds these collections, in this order, and stops all others."""

    def is_publishers_seeder(self, uri: ShareUri, key: bytes, voucher: bytes) -> bool: ...


class MirrorCurator:
    """Periodically decides which collections a mirror should download and which it should delete."""

    def __init__(
        self,
        user: UserNode,
        link: str,
        keeper: MirrorDownloadControl,
        copies: MirrorFolder,
        disk: int,
        report: Callable[[Event], object],
        is_limit_recorded: bool = False,
        shared_among: SharedCopyFinder | None = None,
    ) -> None:
        """If this limit has been recorded in the folder, then a larger one there is from a later request.

        `shared_among` picks the copies that the home also shares or publishes, which are never deleted.
        """
        self._find_shared = shared_among
        self._is_limit_recorded = is_limit_recorded
        self._is_limit_outdated = False
        self.has_chosen = False  # Whether a choice has been made that considered all that is now listed.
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
        self._replaced = 0  # The bytes of damaged files that repairs have set aside.
        self._policy: MirrorPolicy[ShareUri] = MirrorPolicy(disk, user.host.random)
        self.waiting: WaitingEvent | None = None
        self._items: Mapping[ShareUri, CatalogueEntry] = {}
        self._earlier: Collection[ShareUri] = ()
        self._offered: dict[ShareUri, int] = {}  # The room that each needs, beyond that of its base.
        self._true_sizes: dict[ShareUri, int] = {}  # The same, where a download has found it to be more.
        self._held: dict[ShareUri, MirroredCopy] = {}
        self._to_fetch: list[ShareUri] = []
        self._withdrawn: set[ShareUri] = set()
        self._new_edition = ConditionVariable(user.host)
        self._kept_until: dict[ShareUri, float] = {}
        # The unfinished copies that were unlisted at the last review, which reserved no room for their rest.
        self._stranded: set[ShareUri] = set()
        self._trimmed: set[ShareUri] = set()
        self._called_until: dict[ShareUri, float] = {}
        # A call and a choice take turns at changing the holdings. A survey is no part of a turn.
        self._turns = Semaphore(user.host, 1)
        self._has_measured = self._has_unfinished_deletion = False

    def set_candidate_collections(
        self, items: dict[ShareUri, CatalogueEntry], earlier: Collection[ShareUri], reserved: int
    ) -> None:
        """Sets the collections that may be mirrored: those that the edition lists, or allows as `earlier`.

        `reserved` is the size in bytes of the edition itself, which counts against the disk limit.
        """
        self._keeper.kept.follow({uri: item for uri, item in items.items() if uri not in earlier})
        self.has_chosen &= items.keys() <= self._offered.keys()
        self._items, self._earlier, self._reserved, self._true_sizes = items, earlier, reserved, {}
        self._new_edition.notify()
        self._update_room()
        self._update_keeper()

    def reconsider(self) -> None:
        self.has_chosen = False
        self._new_edition.notify()

    @property
    def is_empty_handed(self) -> bool:
        """Whether it has chosen nothing that is listed, although a scarce collection is within its limit.

        That collection has no seeder, or its room is taken by copies that may not be deleted yet.
        """
        if self._new_copies_that_fit() or not self._held.keys().isdisjoint(self._offered):
            return False
        return any(
            size <= self._policy.disk and estimate.has_too_few_seeders(held=False)
            for uri, size in self._offered.items()
            if (estimate := self._policy.estimates.get(uri))
        )

    def _update_room(self) -> None:
        """Works out what each collection needs, and what all may take together."""
        policy, held, items = self._policy, self._held, self._items
        former = (uri for uri in held if held[uri].whole and (uri in self._earlier or uri not in items))
        latest = {held[uri].name: uri for uri in sorted(former, key=lambda uri: held[uri].saved_at)}
        self._offered, bases = {}, {}
        for uri, item in items.items():
            self._offered[uri] = size = estimate_disk_usage_bytes(uri, item.files, item.bytes)
            is_update = uri not in self._earlier and not (uri in held and held[uri].whole)
            if is_update and (base := latest.get(item.name)):
                # It hopes to reuse all of that copy, until its list of files has shown otherwise.
                need = self._true_sizes.get(uri, size - min(item.bytes, held[base].content_bytes))
                if held[base].size + need <= self._room:  # Otherwise it may take that one's place.
                    self._offered[uri], bases[uri] = need, base
                    continue
            self._offered[uri] = max(size, self._true_sizes.get(uri, 0))
        policy.bases = bases
        policy.named = self._keeper.kept.listed
        # The named collections' previews come before any further collection, but displace none.
        taken = sum(one.size for one in held.values()) + sum(
            self._offered[uri] for uri in policy.named if uri not in held
        )
        policy.disk = self._room - min(
            sum(map(self._size_of_previews, policy.named)), max(0, self._room - taken)
        )

    @property
    def _room(self) -> int:
        return max(0, self._disk - self._reserved - self._replaced)

    def _size_of_previews(self, uri: ShareUri) -> int:
        return (
            estimate_previews_bytes(item.previews) if (item := self._items.get(uri)) and item.previews else 0
        )

    def _previews_that_fit(self) -> dict[ShareUri, int]:
        """Returns the collections whose previews fit in the room that originals leave, with their sizes."""
        sizes, fitting = self._held_sizes | self._new_copies_that_fit(), {}
        free = self._room - sum(sizes.values())
        for uri in sorted(sizes, key=lambda uri: (uri not in self._policy.named, uri.info_hash)):
            if 0 < (size := self._size_of_previews(uri)) <= free:
                fitting[uri], free = size, free - size
        return fitting

    async def run(self) -> None:
        host, pause = self._host, NEW_EDITION_DELAY_S
        while True:
            ends_at = host.now + self._period
            if not await self._choose(is_periodic=True):
                await host.sleep(CURATOR_RETRY_S)
                continue
            while (left_s := ends_at - host.now) > 0:
                if await self._new_edition.wait_until(lambda: not self.has_chosen, min(pause, left_s)):
                    await host.sleep(min(NEW_EDITION_DELAY_S, ends_at - host.now))
                    pause = NEW_EDITION_DELAY_S
                    if host.now < ends_at:
                        await self._choose(is_periodic=False)
                elif pause >= left_s:
                    break
                else:
                    pause *= 2
                    if await self._find_late_seeders():
                        await self._choose(is_periodic=False)

    async def _find_late_seeders(self) -> bool:
        """Asks again about the collections that would fit, but had no seeder. Returns whether any has one.

        A large archive takes many minutes to announce all of its collections.
        """
        estimates = self._policy.estimates
        free = self._free_bytes - sum(self._new_copies_that_fit().values())
        unseeded = [
            uri
            for uri, size in self._offered.items()
            if size <= free and uri not in self._held and uri in estimates and not estimates[uri].seeders
        ]
        for uri, tallies in (await query_tallies(self._user, Side.DOWNLOAD, unseeded)).items():
            if tallies:
                estimates[uri].count_seeders(tallies, seeding=False, public=False)
        return any(estimates[uri].seeders for uri in unseeded)

    async def _choose(self, *, is_periodic: bool) -> bool:
        """Makes a choice of copies. Returns False if the disk or the ring could not be read.

        Between the periodic choices, it asks only about new collections, and only fills the free space.
        """
        with await self._turns.acquire():
            if not await self._measure():
                return False
        listed = {*self._offered}
        known = {} if is_periodic else self._policy.estimates
        asked = [uri for uri in (*self._offered, *self._held) if uri not in known]
        tallies = await query_tallies(self._user, Side.DOWNLOAD, asked)
        if tallies and not any(tallies.values()):
            if not self.has_chosen:
                cause = "none of the relays that count the collections' seeders has answered yet"
                retry_s = CURATOR_RETRY_S if is_periodic else NEW_EDITION_DELAY_S
                self._report(WaitingEvent("lookup", cause, retry_s, self._link))
            return False
        with await self._turns.acquire():
            # An estimate without new counts stays as it is.
            self._update_estimates(
                {uri: [] for uri in (*known, *self._held) if uri in listed or uri in self._held} | tallies
            )
            await self._carry_out_plan(is_periodic)
        self.has_chosen = self._offered.keys() <= listed
        self._update_keeper()
        self._report_holdings()
        return True

    async def answer_call(self, uri: ShareUri) -> bool:
        """Makes room for a collection and has it fetched, if the allowance for calls permits that."""
        await self._new_edition.wait_until(lambda: self._has_measured)
        with await self._turns.acquire():
            self._held |= {one: self._unfinished(one) for one in self._begun() if one not in self._held}
            self._to_fetch = [one for one in self._to_fetch if one not in self._held]
            if uri not in self._held:
                if not (size := self._offered.get(uri)) or not await self._make_room_for_call(size):
                    return False
                self._held[uri] = MirroredCopy(size, whole=False, ours=True)
                self._to_fetch = [one for one in self._to_fetch if one != uri]
            self._called_until[uri] = self._host.now + CALLED_COPY_KEPT_S
        self._update_keeper()
        self._report_holdings()
        return True

    async def _make_room_for_call(self, size: int) -> bool:
        kept = {*self._held} if self._is_limit_outdated else await self._kept()
        kept.update(self._held.keys() - self._policy.estimates.keys())
        host, policy, key = self._host, self._policy, f"calls {self._copies.name}"
        policy.calls_repaid_at = int.from_bytes(host.load_saved_value(key) or b"")
        drop = policy.plan_for_call(size, self._offered, self._held_sizes, kept, host.unix_time(host.now))
        host.save_value(key, math.ceil(policy.calls_repaid_at).to_bytes(8))
        if drop:
            self._to_fetch = []  # Nothing else may take the room. The next choice plans afresh.
            await self._evict(*drop)
            self._update_keeper()
        return drop is not None and size <= self._free_bytes and not self._has_unfinished_deletion

    async def _kept(self) -> set[ShareUri]:
        """Returns the copies that may not be deleted at present."""
        shared, now = await self._shared_among(*self._held), self._host.now
        self._kept_until = {uri: until for uri, until in self._kept_until.items() if until > now}
        others = (uri for uri, copy in self._held.items() if not copy.ours)
        # The publisher serves no collection that it has dropped, so it could not vouch for one.
        names = {item.name for item in self._items.values()}
        dropped = (
            uri for uri, copy in self._held.items() if uri not in self._items and copy.name not in names
        )
        return {*others, *shared, *dropped, *self._kept_until, *self._called_until, *self._irreplaceable()}

    def _irreplaceable(self) -> set[ShareUri]:
        """Returns the copies of the named collections, and those on which an update is being built."""
        held, kept = self._held, self._keeper.kept
        whole = {uri for uri, copy in held.items() if copy.whole}
        names = {held[uri].name for uri in whole}  # An overtaken update may go, if a whole copy stays.
        copies = {uri: one.name for uri, one in held.items() if one.whole or one.name not in names}
        earlier = kept.earlier_copies(copies, whole)
        is_over_limit = self._free_bytes < 0
        bases = (base for uri, base in self._policy.bases.items() if uri in held and not is_over_limit)
        return {*kept.listed, *earlier, *bases}

    @property
    def _held_sizes(self) -> dict[ShareUri, int]:
        return {uri: copy.size for uri, copy in self._held.items()}

    def _begun(self) -> list[ShareUri]:
        """Returns the downloads that keep their reserved space, although they may have stored nothing yet."""
        started = (uri for uri in self._to_fetch if uri in self._keeper.started)
        return [uri for uri in (*started, *self._called_until) if uri in self._offered]

    def _unfinished(self, uri: ShareUri) -> MirroredCopy:
        return MirroredCopy(self._offered[uri], whole=False, ours=True)

    async def _measure(self) -> bool:
        kept, notes = self._keeper.kept, self._copies.notes
        try:
            await self._host.await_blocking_job(
                self._keeper.job_queue, self._copies.discard_abandoned_repairs
            )
            self._replaced = await self._host.await_blocking_job(
                self._keeper.job_queue, self._copies.measure_replaced_files
            )
            kept.recall(await self._host.await_blocking_job(self._keeper.job_queue, notes.aliases))
            await self._host.await_blocking_job(
                self._keeper.job_queue, partial(notes.add_aliases, kept.aliases)
            )
            measured_for = self._offered
            found = await self._host.await_blocking_job(
                self._keeper.job_queue, partial(self._copies.list_copies, measured_for)
            )
            self._is_limit_outdated = self._is_limit_recorded and await self._host.await_blocking_job(
                self._keeper.job_queue, notes.is_request_outdated
            )
        except (OSError, StoreError) as error:
            self._report(WaitingEvent("disk", user_message_for_error(error), CURATOR_RETRY_S, self._link))
            return False
        while self._copies.refused_sizes:
            uri, self._true_sizes[uri] = self._copies.refused_sizes.popitem()
        self._stranded = {uri for uri, copy in found.items() if not (copy.whole or uri in measured_for)}
        self._called_until = {uri: at for uri, at in self._called_until.items() if at > self._host.now}
        chosen = [*self._to_fetch, *filter(self._offered.__contains__, self._held)]
        self._held = {uri: self._unfinished(uri) for uri in self._begun()} | found
        # Until the new choice has been made, a collection that is left out here has not been given up.
        self.has_chosen &= all(uri in self._held for uri in chosen)
        self._to_fetch = []
        self._update_room()
        self._update_keeper()
        self._has_measured, self._has_unfinished_deletion = True, False
        self._new_edition.notify()
        return True

    async def _carry_out_plan(self, is_periodic: bool) -> None:
        kept = await self._kept() if is_periodic else ()
        offered = {uri: size for uri, size in self._offered.items() if uri in self._policy.estimates}
        if not self._is_limit_outdated:
            await self._trim_stranded_copies(offered)
        upload = (self._user.links.uplink.ceiling or math.inf) * self._period
        if is_periodic and not self._is_limit_outdated:
            plan = self._policy.plan_downloads_and_deletions(offered, self._held_sizes, kept, upload)
        else:
            plan = self._policy.plan_downloads_into_free_space(offered, self._held_sizes, upload)
        self._to_fetch = plan.take
        if plan.drop:
            cause = (
                f"the publisher is being asked to vouch for copies whose room is needed ({len(plan.drop):,})"
            )
            self._report(waiting := WaitingEvent("lookup", cause, None, self._link))
            self.waiting = waiting
        for uri in plan.drop:
            await self._evict(uri)
        self.waiting = None

    async def _trim_stranded_copies(self, offered: dict[ShareUri, int]) -> None:
        """Gives up the odd pieces of unlisted editions, but only if a listed one needs their room."""
        unlisted = {uri: copy for uri, copy in self._held.items() if uri not in self._offered}
        self._trimmed &= unlisted.keys()
        stranded = [
            uri for uri, copy in unlisted.items() if copy.ours and not (copy.whole or uri in self._trimmed)
        ]
        free = self._free_bytes
        most, estimates = free + sum(unlisted[uri].size for uri in stranded), self._policy.estimates
        wishes = (size for uri, size in offered.items() if uri not in self._held and estimates[uri].seeders)
        if not any(free < size <= most for size in (0, *wishes)):
            return
        for uri in stranded:
            try:
                trim = partial(self._copies.trim_stranded_copy, uri)
                await self._host.await_blocking_job(
                    disk_job_queue_name(uri, self._copies.folder_of_copy(uri)), trim
                )
                self._trimmed.add(uri)
            except (OSError, StoreError) as error:
                self._report(self._skipped(uri, error))
        await self._measure_again()

    def _skipped(self, uri: ShareUri, error: Exception) -> Event:
        place, cause = self._copies.folder_of_copy(uri), user_message_for_error(error)
        return MirrorCopyDeletionSkipped(
            str(uri), f"Kept the copy in {place}, although its space is needed: {cause}."
        )

    async def _shared_among(self, *uris: ShareUri) -> Collection[ShareUri]:
        return await self._find_shared(uris) if self._find_shared else ()

    async def _evict(self, *uris: ShareUri) -> None:
        """Deletes each copy whose publisher proves to have all of it, and resumes seeding the others."""

        async def settle(uri: ShareUri) -> None:
            with await places.acquire():
                events[uri] = await self._delete_if_proven(uri)
            news.notify()

        events: dict[ShareUri, Event | None] = {}
        news, places = ConditionVariable(self._host), Semaphore(self._host, MAX_CONCURRENT_EVICTIONS)
        with TaskGroup(self._host) as group:
            for uri in uris:
                group.spawn(uri, settle(uri))
            await news.wait_until(lambda: len(events) == len(uris))
        gone = [uri for uri, event in events.items() if isinstance(event, MirrorCopyDeleted)]
        if gone and not self._has_unfinished_deletion:
            await self._measure_again()  # Files that another edition shares have not been freed.
        self._held = {uri: copy for uri, copy in self._held.items() if uri not in gone}
        self._withdrawn.clear()
        for event in filter(None, events.values()):
            self._report(event)

    async def _delete_if_proven(self, uri: ShareUri) -> Event | None:
        host, place = self._host, self._copies.folder_of_copy(uri)
        # Use the download's own job queue, so that the copy is moved only after the download has closed its
        # files.
        queue = disk_job_queue_name(uri, place)
        if await self._shared_among(uri) or uri in self._keeper.kept.listed:  # Since the choice began.
            return None

        async def withdraw() -> Manifest:
            self._withdrawn.add(uri)
            self._update_keeper()
            return await host.await_blocking_job(queue, partial(self._copies.mark_for_deletion, uri))

        try:
            is_witness = partial(self._keeper.is_publishers_seeder, uri)
            line = self._user.line_to_publisher(uri, is_witness, SEEDERS_TRIED_AT_ONCE)
            if not await check_availability(line, withdraw):
                raise StoreError("the catalogue's publisher did not prove to have a complete copy")
            if not await self._keeper.reporter.retract(uri):
                raise StoreError("the catalogue's publisher counts on it, and could not be told")
            if await self._shared_among(uri):
                raise StoreError("you share or publish it")
            await host.await_blocking_job(queue, partial(self._copies.delete_marked_copy, uri))
            event: Event = MirrorCopyDeleted(
                str(uri), f"Deleted the copy in {place} to make room. Its publisher seeds it."
            )
        except UnfinishedDeletionError as error:
            self._to_fetch, self._has_unfinished_deletion = [], True  # The room is not free yet.
            event = MirrorCopyDeleted(
                str(uri),
                f"Began to delete the copy in {place}, which its publisher seeds, and will finish later:"
                f" {user_message_for_error(error)}.",
            )
        except (OSError, StoreError) as error:
            self._policy.refund_deletion(uri)
            self._kept_until[uri] = host.now + EVICTION_RETRY_PERIODS * self._period
            event = self._skipped(uri, error)
        finally:
            # If the copy cannot be restored now, it is restored when it is next locked or the folder is next
            # scanned.
            host.run(queue, partial(self._copies.cancel_deletion, uri), no_op_callback, no_op_callback)
        await host.await_blocking_job(queue, no_op_callback)  # Wait for the job that restores the copy.
        return event

    async def _measure_again(self) -> None:
        try:
            found = await self._host.await_blocking_job(
                self._keeper.job_queue, partial(self._copies.list_copies, self._offered)
            )
        except (OSError, StoreError):
            found, self._to_fetch = {}, []
        self._held = {uri: found.get(uri, copy) for uri, copy in self._held.items()}

    def _update_estimates(self, tallies: dict[ShareUri, list[TopicTally]]) -> None:
        known, started = self._policy.estimates, self._keeper.started
        saved = b"" if known else self._host.load_saved_value(self._estimates_key) or b""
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
        self._host.save_value(
            self._estimates_key,
            b"".join(
                _SAVED_ESTIMATE_FORMAT.pack(uri.info_hash, estimate.demand, estimate.usual_seeders)
                for uri, estimate in estimates.items()
                if estimate.usual_seeders is not None
            ),
        )

    def _update_keeper(self) -> None:
        """Tells the mirror which collections to download and seed.

        Complete copies come first, so that they are served again soon after a restart.
        """
        wanted = sorted(self._held, key=lambda uri: not self._held[uri].whole)
        wanted = [uri for uri in wanted if uri in self._offered and uri not in self._withdrawn]
        wanted = [uri for uri in wanted if uri not in self._stranded]
        if self._free_bytes < 0:  # An unfinished copy must not grow until room has been made for all of it.
            wanted = [uri for uri in wanted if self._held[uri].whole or uri in self._keeper.saved]
        previews, may_delete = (
            self._previews_that_fit(),
            not (self._is_limit_outdated or self._copies.held_by),
        )
        self._keeper.companions.want_previews_of(
            previews if may_delete else self._held, may_delete=may_delete
        )
        self._copies.other_bytes = self._reserved + self._replaced + sum(previews.values())
        self._keeper.set_wanted_collections([*wanted, *self._new_copies_that_fit()])

    @property
    def _free_bytes(self) -> int:
        return self._policy.disk - sum(copy.size for copy in self._held.values())

    def _new_copies_that_fit(self) -> dict[ShareUri, int]:
        """Returns the newly chosen collections that fit in the space already free, with their sizes."""
        fitting, free = {}, self._free_bytes
        for uri in filter(self._offered.__contains__, self._to_fetch):
            if (free := free - self._offered[uri]) >= 0:
                fitting[uri] = self._offered[uri]
        return fitting

    def _report_holdings(self) -> None:
        sizes = {uri: copy.size for uri, copy in self._held.items()} | self._new_copies_that_fit()
        previews = self._previews_that_fit()
        used, unlisted = (
            sum(sizes.values()) + sum(previews.values()),
            sum(uri not in self._offered for uri in sizes),
        )
        message = (
            f"Keeping {len(sizes) - unlisted} of {len(self._offered)} collections,"
            f" in {(used + self._reserved + self._replaced) / self._disk:.0%} of the disk allowed."
        )
        if unlisted:
            message += (
                f" That includes the space used by {unlisted} more, which the catalogue no longer lists."
                " `lanternfish catalogue prune` shows them."
            )
        if bare := sum(uri not in previews and bool(self._size_of_previews(uri)) for uri in sizes):
            message += f" There is no room for the previews of {bare}."
        if lacking := sum(uri not in sizes for uri in self._policy.named):
            message += f" Of those that you named, {lacking} must wait for room or for a seeder."
        if self._is_limit_outdated:
            message += (
                " Nothing is deleted, since the mirror was later given more space than this home remembers,"
                " or more to keep, or the record of that cannot be read."
                " Run `lanternfish catalogue mirror` again, with the size and the names that you want."
            )
        if mark := self._copies.held_by:
            message += f" Nothing is deleted, since {HELD_BY_ANOTHER_HOME.format(mark)}."
        if self.is_empty_handed:
            message += " The mirror is waiting for a seeder or for room, and will choose again later."
        if self._replaced:
            message += (
                f" Damaged files that have been repaired take {format_size(self._replaced)} of that. To get"
                " the room back, delete each `.lanternfish/replaced` in the mirror's folder."
            )
        self._report(MirrorHoldingsReport(self._link, len(sizes), used, message))
