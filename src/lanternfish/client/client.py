"""The reconciler, which starts and stops tasks until they match the user's stored choices.

A request never starts or stops a task directly. The library first commits the request to its database, and
`reconcile_tasks` then compares the stored choices with the running tasks and seeds. Startup uses the same
code, so a restarted node behaves like one that kept running.

The code that drives the node passes the node's reports to `handle_node_event`, and receives typed events
through `listeners`.
"""

import contextlib
import math
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterator, Sequence
from functools import cache, partial
from operator import attrgetter
from pathlib import Path
from typing import Any, TypeVar, cast

from lanternfish.client.agenda import Agenda
from lanternfish.client.courier import TakedownCourier
from lanternfish.client.download_order import DownloadOrder
from lanternfish.client.events import Event, ShareAnnounced, TaskFailed, WaitingEvent, event_from_json
from lanternfish.client.ledgers import begin_reading_ledgers
from lanternfish.client.limits import Limits
from lanternfish.client.newer_editions import NewerEditionWatcher
from lanternfish.client.permit import SeedingPermit
from lanternfish.client.publication_line import PublicationLine
from lanternfish.client.seeds import SeedManager
from lanternfish.client.shared_node import Needs, SharedNode
from lanternfish.client.silent_disks import report_silent_disks
from lanternfish.client.source_watch import SourceWatch
from lanternfish.client.submissions import store_change, store_requests
from lanternfish.client.task import DISK_RETRY_S, OneShotTask, Task, TransferTask
from lanternfish.client.task_table import TaskTable
from lanternfish.client.tasks.download import DownloadTask
from lanternfish.client.waits import (
    WAITING_FOR_CONFIRMATION,
    WAITING_FOR_NETWORK,
    Waits,
    wait_for_catalogue_key,
)
from lanternfish.directory import Network, Side
from lanternfish.host import ConditionVariable, Host, Semaphore, no_op_callback
from lanternfish.host import Event as Report
from lanternfish.library import requests
from lanternfish.library.changes import DerivedValues, keys_with
from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.gate import Gate
from lanternfish.library.library import NO_SUCH_TRANSFER_MESSAGE, Library, new_transfer_id
from lanternfish.library.roles import SeedingRole
from lanternfish.node.user import UserNode
from lanternfish.runtime.errors import HOME_DISK_FULL_CAUSE, Refused, is_due_to_full_disk
from lanternfish.store.saved import UpdateFinder, saved_updates_in

ResultT = TypeVar("ResultT")

# A failed transfer is retried after this long, because a disk may be reconnected or a folder cleared while
# nobody is present to run `resume`.
FAILED_TRANSFER_RETRY_S = 120
RECONCILE_INTERVAL_S = 10

# Transfers that have been set aside have their saved files checked too, but are looked at only this often.
SWEEP_INTERVAL_S = 5
# Changes are batched for this long for each hundred unfinished downloads, whose queue is examined whole.
RECONCILE_DELAY_PER_100_DOWNLOADS_S = 0.01
# A transaction copies every table, so those that only store progress are likewise spaced apart.
PROGRESS_DELAY_PER_100_TRANSFERS_S = 0.25

_SAVED_PATH = attrgetter("saved")

# A listener receives each event, with the tasks that the event is about, if any.
EventListener = Callable[[Event, Sequence[Task]], object]


class Client:
    """Runs a user's downloads, shares and other tasks on one node.

    A client is not thread-safe, and may be called only from its event loop's thread.
    """

    def __init__(
        self,
        host: Host,
        network: Network | None,
        library: Library,
        limits: Limits,
        now: float,
        node: SharedNode | None = None,
    ) -> None:
        """Creates a client, and starts the transfers that the library has stored.

        Without a `node`, it has one to itself. If `network` is None, every transfer waits until
        `connect_to_network` is called. Each field of `limits` that is not None overrides the stored setting.
        """
        self.host = host
        self.library = library
        library.unix_time = lambda: host.unix_time(host.now)
        self.override_limits = self.limits = limits
        self.network: Network | None = None
        # If set, it is called once a request needs the network, and calls `connect_to_network` or raises.
        self.connect_on_demand: Callable[[], object] | None = None
        self.node = node or SharedNode(host)
        host.now = now
        self.permit = SeedingPermit(self, self._must_follow_choices, self.catch_up_with_library)
        self.node.join(self, self.permit)
        self.transfers_in_home, self.publications_in_home = self.node.transfers, self.node.publications
        self.viewed_pieces, self.receive = self.node.viewed_pieces, self.node.receive
        self._user: UserNode | None = None
        # The stored choices as they were when the tasks and seeds were last reconciled.
        self.choices = LibrarySnapshot()
        self.is_unconfirmed = False  # Likewise, whether the home is a copy, and so must contact nobody.
        self.gate = Gate(self.choices)  # Says what may leave the home, under those two.
        self.has_visitors = False  # Whether it serves as a gateway.
        self.agenda = Agenda[TransferTask]()
        self._derived = DerivedValues()
        self._reconcile_delay = 0.0
        self.one_shot_tasks: dict[str, OneShotTask] = {}
        self.seeds = SeedManager(self)
        self.newer_editions = NewerEditionWatcher(self)
        self.courier, self.sources = TakedownCourier(self, self.node.couriers), SourceWatch(self)
        self.why_not_seeded = self.sources.why_dark
        self.listeners: list[EventListener] = []
        # Notified after every event, and whenever any task's state may have changed.
        self.news = ConditionVariable(host, self.node.news)
        self.home_news, self.checks = self.node.news, self.node.checks
        self.repairing = self.checks.repairing
        # A repair may wait long for a seeder, so these two must hold up no other command.
        self.repair_turns = defaultdict[str, Semaphore](lambda: Semaphore(host, 1))
        self.paths_being_checked: set[Path] = set()
        self.on_failure: Callable[[Exception], object] = host.on_failed_service  # Of a reconciliation.
        self._closed = False
        self.reason_to_suspend: WaitingEvent | None = None
        self._has_reserve = False
        self._full_disk_reported_at = self._swept_at = self._progress_due_at = -math.inf
        self._waits = Waits(self.repairing)
        self._table = TaskTable(self, self._waits.forget)
        self.transfers = self._table.by_id
        self._order = DownloadOrder()
        # One search serves all the downloads of a folder.
        self.updates_at_start = cast(UpdateFinder, cache(saved_updates_in))
        self._publications = PublicationLine(host)
        self._timer = host.timer(self._reconcile_on_timer, now)
        self._sync_tasks_with_choices(now)
        if network:
            self.connect_to_network(network, now)
        services: Sequence[Callable[[], Awaitable[object]]] = (
            begin_reading_ledgers(self, [*self.transfers.values()]),
            self.permit.keep_renewed,
            partial(report_silent_disks, self, self.node.clients),
            self.newer_editions.run,
            self.courier.run,
            self.sources.run,
        )
        self._watchers = [*map(host.supervise, services)]

    def connect_to_network(self, network: Network, now: float) -> None:
        """Connects the client to a network, as soon as its home is confirmed. Call this only once."""
        assert self.network is None
        self.network = network
        self._start_node_if_allowed(now)
        self._timer.set_no_later_than(now)

    def go_online(self) -> None:
        """Says that an accepted request needs the network. One that is refused then sends no packet."""
        if self.connect_on_demand and self.network is None:
            self.connect_on_demand()

    def _start_node_if_allowed(self, now: float) -> None:
        if self.network and not (self._user or self.is_unconfirmed):
            self._user = self.node.start(self.network, now)
            self.node.declare(self, Needs(self.override_limits), now)

    def use_proxy(self, variables: dict[str, str]) -> None:
        """Adds the proxy that a command's environment names to those that are tried where UDP is blocked."""
        if self.node.user:
            self.node.user.tcp_fallback.use_proxy_settings(variables)
        else:
            self.host.streams.add_proxy_settings(variables)

    @property
    def is_connected(self) -> bool:
        return self._user is not None

    @property
    def user_node(self) -> UserNode:
        if self._user is None:
            raise Refused(
                f"This request needs a network, but {(self.suspension or WAITING_FOR_NETWORK).cause}."
            )
        return self._user

    # Requests from the user.

    async def add_transfer(self, request: requests.TransferRequest) -> tuple[TransferTask, int]:
        return (await self.add_transfers(request))[0]

    async def add_transfers(
        self,
        *wanted: requests.TransferRequest,
        on_stored_too_late: Callable[[list[tuple[str, int]]], object] = no_op_callback,
    ) -> list[tuple[TransferTask, int]]:
        """Stores requests, and returns the task of each, with the round that its `outcome_of` takes.

        Nothing is stored after a cancellation. If that comes during the commit, the callback gets the ids.
        """
        rounds = await store_requests(
            self, wanted, self._table.by_subject, self._publications, on_stored_too_late
        )
        self.go_online()
        if any(isinstance(one, requests.ShareRequest) for one in wanted):
            self.courier.engage()
        return self._retry_transfers(*rounds)

    async def change_transfer(self, request: requests.TransferChange) -> tuple[TransferTask, int]:
        if (task := self.transfers.get(request.id)) is None:
            raise Refused(NO_SUCH_TRANSFER_MESSAGE, "no_such_transfer")
        resume_data = task.resume_data
        round = await store_change(self, task, request)
        if not isinstance(request, requests.RemoveTransfer):
            return self._retry_transfers((request.id, round))[0]
        self.reconcile_tasks(self.host.now)
        if request.discard and isinstance(task, DownloadTask) and not resume_data.saved:
            await task.discard_partial_data()
        return task, round

    def start_one_shot(
        self, work: Callable[[OneShotTask], Awaitable[object]], side: Side | None = Side.DOWNLOAD
    ) -> OneShotTask:
        """Starts a one-shot task, which is kept until `release_one_shot` is called, even after it ends."""
        one_shot = OneShotTask(
            self, new_transfer_id(self.one_shot_tasks.keys() | self.transfers.keys()), work, side
        )
        self.one_shot_tasks[one_shot.id] = one_shot
        self._timer.set_no_later_than(0)
        return one_shot

    def release_one_shot(self, one_shot: OneShotTask, now: float) -> None:
        one_shot.abandoned = True
        if one_shot.is_running and one_shot.finishes_if_abandoned:
            if one_shot.side:
                one_shot.interrupt("the files were not repaired, because the repair was stopped")
        else:
            self.one_shot_tasks.pop(one_shot.id, None)
            one_shot.stop(now)
        self._timer.set_no_later_than(now)

    def _retry_transfers(self, *rounds: tuple[str, int]) -> list[tuple[TransferTask, int]]:
        ids = [id for id, _ in rounds]
        for task in filter(None, map(self.transfers.get, ids)):
            task.failure = None
        self.reconcile_tasks(self.host.now)
        if not all(id in self.transfers for id in ids):
            raise Refused("Another request removed this transfer while it was being changed.")
        return [(self.transfers[id], round) for id, round in rounds]

    # Access to the library and the home folder, for tasks.

    async def run_library_transaction(self, change: Callable[[], ResultT], queue: str = "library") -> ResultT:
        """Runs a library transaction as a background job, and reconciles the tasks with its result."""
        result = await self.host.await_blocking_job(queue, change)
        self.reconcile_tasks(self.host.now)
        await self.host.raise_if_cancelled()  # Reconciling may have cancelled the calling task.
        return result

    def downloads_saved_at(self, path: str) -> list[DownloadTask]:
        ids = keys_with(self._derived.of(self.library.resume_data, _SAVED_PATH), {path})
        return [task for task in map(self.transfers.get, ids) if isinstance(task, DownloadTask)]

    def downloads_replaced_by(self, link: str) -> list[DownloadTask]:
        return self.newer_editions.downloads_replaced_by(link)

    async def save_resume_data(self) -> None:
        """Writes transfers' progress to disk.

        Call this before showing progress to the user, so that a crash cannot make a displayed figure go
        backwards.
        """
        if self.library.has_unsaved_resume_data:
            # The transfers must still be shown when the home folder's disk is full, or hangs.
            with contextlib.suppress(OSError, Refused):
                await self.host.await_job_unless_silent("library", self.library.save_resume_data)

    async def wait_out_full_disk(self, step: Callable[[], Awaitable[ResultT]], task: Task | None) -> ResultT:
        """Repeats a step that writes to the home, for as long as the home's disk is too full for it."""
        while True:
            try:
                return await step()
            except (OSError, Refused) as error:
                if not is_due_to_full_disk(error):
                    raise
            wait = WaitingEvent("disk", HOME_DISK_FULL_CAUSE, DISK_RETRY_S, task.link if task else None)
            if task:
                await task.wait_for_room(wait)
                continue
            if self.host.now >= self._full_disk_reported_at + DISK_RETRY_S:  # Thousands of seeds may wait.
                self._full_disk_reported_at = self.host.now
                self.dispatch_event(wait, [])
            await self.host.sleep(DISK_RETRY_S)

    async def lock_seeding_roles(
        self, *roles: SeedingRole, tentatively: bool = False, task: Task | None = None
    ) -> contextlib.ExitStack:
        """Claims roles, such as hidden seeding, until the returned context exits.

        Use it as `with await client.lock_seeding_roles(...):`. See `SeedingRoles.acquire`.
        """
        stack = contextlib.ExitStack()
        if "catalogue" in roles and isinstance(task, TransferTask) and task.transfer.answered:
            await wait_for_catalogue_key(task)
        if roles:
            acquire = partial(self.library.roles.acquire, *roles, tentatively=tentatively)
            release = await self.wait_out_full_disk(
                lambda: self.host.await_blocking_job("roles", acquire, lambda undo: undo()), task
            )
            stack.callback(self.host.run, "roles", release, no_op_callback, no_op_callback)
        return stack

    @contextlib.contextmanager
    def paused_for_repair(self, link: str) -> Iterator[None]:
        """Keeps every transfer from writing to this collection, until the context exits."""
        self.repairing.append(link)
        try:
            for task in self.transfers_in_home():
                task.reopen_copy(link)
                if task.must_stop_for_repair(link):
                    # A transfer that is not running may still have its files open for playback.
                    task.stop(self.host.now)
            for client in self.node.clients:
                client.reconcile_tasks(self.host.now)
            yield
        finally:
            self.repairing.remove(link)
            for client in self.node.clients:
                client.schedule_reconcile()

    # Delivery of events.

    def handle_node_event(self, report: Report, now: float) -> None:
        self.host.now = now
        event = event_from_json(report)
        if "task" in report:
            task = self.transfers.get(report["task"]) or self.one_shot_tasks.get(report["task"])
            if task and isinstance(event, TaskFailed):
                task.interrupt(event.message)
            elif task:
                self.dispatch_event(event, [task])
        elif link := report.get("link"):
            subjects = link, *self.seeds.roots_of(link), ""
            near = (task for subject in subjects for task in self._table.by_subject.get(subject, ()))
            tasks = [task for task in near if task.is_subject_of_event(event, link)]
            # A report about a seeded link is not dispatched unless a task claims it. The task that owns the
            # link has been woken, and reports the change itself. Any other may be another client's.
            is_for_others = self.seeds.notify_link_watchers(link) or self.node.clients[1:]
            if tasks or not (is_for_others or isinstance(event, ShareAnnounced)):
                self.dispatch_event(event, tasks)
        else:
            self.dispatch_event(event, [])

    def dispatch_event(self, event: Event, tasks: Sequence[Task]) -> None:
        for task in tasks:
            self.agenda.reconsider(task)
            task.handle_event(event)
        for listener in self.listeners:
            listener(event, tasks)
        self.news.notify()

    def latest_events(self, task: Task, now: float) -> list[Event]:
        """Returns the events that summarise a task's current state, for a newly connected listener."""
        return task.latest_events() + ([wait] if (wait := self.wait_reason(task, now)) else [])

    def status(self, now: float) -> dict[str, Any]:
        return self.node.status(now)

    # Reconciliation of the running tasks with the stored choices.

    def set_network_suspended(
        self, reason: WaitingEvent | None, now: float, *, has_reserve: bool = False
    ) -> None:
        """Stops all use of the network for the given reason, or resumes it if `reason` is None.

        One-shot tasks that need the network fail meanwhile. With `has_reserve`, a gateway still hears of
        takedowns, and so may go on offering what it holds.
        """
        self.reason_to_suspend, self._has_reserve = reason, has_reserve
        self._waits.suspended_at = now
        if reason:
            self.host.report("waiting", **reason.summary_fields())
        self._timer.set_no_later_than(now)

    @property
    def suspension(self) -> WaitingEvent | None:
        if self.is_unconfirmed:
            return WAITING_FOR_CONFIRMATION
        return self.reason_to_suspend if self._user else WAITING_FOR_NETWORK

    def schedule_reconcile(self) -> None:
        """Schedules a reconciliation, because a task's state has changed and a queued task may now run."""
        self._timer.set_no_later_than(self.host.now + self._reconcile_delay)
        self.news.notify()

    def reconcile_tasks(self, now: float) -> None:
        """Starts the tasks and seeds that should be running, and stops the others."""
        self.host.now = now
        self._sync_tasks_with_choices(now)
        if self._closed:
            return
        self._start_node_if_allowed(now)
        self.seeds.reconcile_seeds({} if self.suspension else self.choices.links_to_serve, now)
        if is_held_up := self.suspension or self.repairing:
            self.agenda.reconsider_all()
        due = self.agenda.due(self.transfers.values())
        transfers = [task for task in due if is_held_up or not task.is_settled()]
        ready = [task for task in transfers if not (task.failure or task.is_finished)]
        ready = [task for task in ready if not self._waits.obstacle(task, self.suspension, now)]
        downloads = [task for task in ready if isinstance(task, DownloadTask)]
        being_replaced, queued, fetching_count = self._order.arrange(downloads, now)
        self._reconcile_delay = fetching_count // 100 * RECONCILE_DELAY_PER_100_DOWNLOADS_S
        wanted: set[Task] = {task for task in ready if task not in being_replaced and task not in queued}
        self.one_shot_tasks = {
            id: one for id, one in self.one_shot_tasks.items() if one.is_running or not one.abandoned
        }
        wanted |= {
            one_shot
            for one_shot in self.one_shot_tasks.values()
            if not (one_shot.failure or one_shot.is_finished)
        }
        stages: dict[Task, str] = dict.fromkeys(being_replaced, "update")
        earlier_stages = self._waits.reconsider(due, stages | dict.fromkeys(queued, "queue"))
        may_listen = self._has_reserve and self.has_visitors and self.suspension is self.reason_to_suspend
        for task in *transfers, *self.one_shot_tasks.values():
            if task in wanted and not task.is_running:
                task.start()
            elif task.is_running and task not in wanted:
                task.stop(now)
            is_online = (
                isinstance(task, OneShotTask) and task.side and not (may_listen and task.follows_takedowns)
            )
            if self.suspension and is_online:
                task.interrupt(f"Stopped, since {self.suspension.cause}")
            self._waits.report(task, self.wait_reason(task, now), earlier_stages.get(task))
        for one in due:
            if (
                isinstance(one, DownloadTask)
                and one in queued
                and one.goal_reached
                and not one.request.replace
            ):
                self.agenda.keep_in_line(one, one.resume_data.mount)
            else:
                self.agenda.leave_line(one)
        if self._user:
            tasks = *transfers, *self.one_shot_tasks.values()
            fetches = any(task.is_running and task.needs_download_guards for task in tasks)
            seeds = frozenset(filter(None, (*self.choices.active_visibilities, self.courier.visibility)))
            needs = Needs(self.override_limits, seeds, fetches, fetching_count > 0, bool(self.suspension))
            self.node.declare(self, needs, now)
        self.news.notify()

    def wait_reason(self, task: Task, now: float) -> WaitingEvent | None:
        return self._waits.reason(task, self.suspension, now)

    def stop(self, now: float) -> None:
        self._closed = True
        self._timer.close()
        self.seeds.reconcile_seeds({}, now)
        for task in *self.transfers.values(), *self.one_shot_tasks.values():
            task.stop(now)
        for watcher in self._watchers:
            watcher.cancel(now)
        self.node.withdraw(self, now)

    def _sync_tasks_with_choices(self, now: float) -> None:
        """Loads the latest stored choices, and adds, updates or removes tasks to give each transfer one."""
        database, was_unconfirmed = self.library.database, self.is_unconfirmed
        # Another thread may be reading the database, so the flag is read on both sides of the choices.
        is_unconfirmed, before, self.choices = database.is_unconfirmed, self.choices, database.choices
        self.is_unconfirmed = is_unconfirmed or database.is_unconfirmed
        if self.is_unconfirmed and not was_unconfirmed:
            self.host.report("waiting", **WAITING_FOR_CONFIRMATION.summary_fields())
        if before is not self.choices or self.is_unconfirmed != was_unconfirmed:
            self.gate = Gate(
                self.choices,
                is_unconfirmed=self.is_unconfirmed,
                earlier=self.gate,
                is_current=lambda: self.permit.stands(self.host.now),
            )
        if before is not self.choices:
            self._apply_settings_and_exclusions(before, now)
        self._table.follow(self.choices, now)

    def _apply_settings_and_exclusions(self, before: LibrarySnapshot, now: float) -> None:
        if before.exclusions_version != self.choices.exclusions_version:
            self.agenda.reconsider_all()
        if before.settings != self.choices.settings:
            self._apply_limits()
        has_changed = (before.paths, before.editions) != (self.choices.paths, self.choices.editions)
        for one in self._table.by_subject.get("", ()) if has_changed else ():
            if one.is_outdated_by_exclusions():
                one.stop(now)  # It restarts without what the gate now withholds.

    def _apply_limits(self) -> None:
        stored = self.choices.current_settings
        if self.node.clients[:1] == [self]:  # Only a daemon changes them, and it is always the first.
            self.node.stored_limits = Limits(stored.upload_limit, stored.download_limit, stored.monthly_limit)
        self.limits = self.override_limits.or_else(self.node.stored_limits)

    def _reconcile_on_timer(self, now: float) -> None:
        try:
            self._periodic_reconcile(now)
        except Exception as error:
            self.on_failure(error)

    def _periodic_reconcile(self, now: float) -> None:
        if now >= self._swept_at + SWEEP_INTERVAL_S:
            self._swept_at = now
            self.agenda.reconsider_all()
        self._timer.set(self._swept_at + RECONCILE_INTERVAL_S)
        for task in (due := self.agenda.due(self.transfers.values())):
            if task.failure and now >= task.failed_at + FAILED_TRANSFER_RETRY_S and not task.transfer.paused:
                task.failure = None
            if isinstance(task, DownloadTask) and task.ledger_awaited_until is not None:
                task.check_saved_files(now)
        self.reconcile_tasks(now)
        for task in due:
            if task.id in self.transfers and task.is_settled():
                self.agenda.set_aside(task)
        if now < self._progress_due_at:
            self._timer.set_no_later_than(self._progress_due_at)
        elif self.library.has_unsaved_resume_data:
            self._progress_due_at = now + len(self.transfers) // 100 * PROGRESS_DELAY_PER_100_TRANSFERS_S
            self.host.run("library", self.library.save_resume_data, no_op_callback, no_op_callback)

    def _must_follow_choices(self) -> bool:
        is_serving = self.has_visitors or self.choices.has_seeding_transfer or bool(self.courier.visibility)
        return self.is_unconfirmed or is_serving

    def catch_up_with_library(self) -> None:
        """Reconciles the tasks and the gate, if any job has read or committed newer choices."""
        database = self.library.database
        if database.choices is not self.choices or database.is_unconfirmed != self.is_unconfirmed:
            self.reconcile_tasks(self.host.now)
