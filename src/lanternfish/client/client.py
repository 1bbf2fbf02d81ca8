"""Makes what is running match what has been committed, and passes on what it says.

No request starts or stops anything itself. It is committed by the library, and `reconcile` then compares the
choices with the tasks and seeds. A restart takes the same path, so it cannot behave differently.

Whoever drives the node passes its reports to `handle_report`, and gets typed events through `listeners`.
"""

import contextlib
import math
from collections.abc import Awaitable, Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Any, TypeVar

from lanternfish.client.download_queue import MAX_ACTIVE_DOWNLOADS, MAX_CONCURRENT_RECHECKS, DownloadQueue
from lanternfish.client.events import Event, Failed, Waiting, from_json
from lanternfish.client.seeds import SeedManager
from lanternfish.client.task import OneShotTask, Task, TransferTask
from lanternfish.client.tasks.download import DownloadTask
from lanternfish.directory import Network, Side
from lanternfish.host import Event as Report
from lanternfish.host import Host, Semaphore, Signal, ignore
from lanternfish.library import requests
from lanternfish.library.choices import Choices, Transfer
from lanternfish.library.library import NO_SUCH_TRANSFER_MESSAGE, Library, new_id
from lanternfish.library.roles import Role
from lanternfish.library.validation import share_link
from lanternfish.manifest import ShareUri
from lanternfish.node.user import UserNode
from lanternfish.runtime.errors import Refused
from lanternfish.swarm.download import store_queue
from lanternfish.wire import Address

T = TypeVar("T")

# A disk may be plugged in again, or a folder cleared, with nobody there to say `resume`.
FAILED_TRANSFER_RETRY_S = 120
RECONCILE_INTERVAL_S = 10
LIBRARY_POLL_INTERVAL_S = 1  # for exclusions that another command in the home has committed

# `reconcile` looks at every transfer, so for each hundred of them, news is gathered for this long first.
RECONCILE_DELAY_PER_100_TRANSFERS_S = 0.005

WAITING_FOR_NETWORK = Waiting("network", "no invitation has been accepted yet", None)

EventListener = Callable[[Event, Sequence[Task]], object]  # the tasks are those whose news it is, if any


@dataclass(frozen=True, slots=True)
class Limits:
    """The most traffic that a node may cause. None is no limit."""

    upload: float | None = None  # bytes a second
    download: float | None = None
    monthly: int | None = None  # bytes, in both directions together


class Client:
    """A user's node, with its tasks. It belongs to the loop, and no other thread may call it."""

    def __init__(
        self,
        host: Host,
        network: Network | None,
        library: Library,
        limits: Limits,
        now: float,
        *,
        keep_circuits_ready_s: float = 0,
    ) -> None:
        """Creates a client, and starts the transfers that the library has stored.

        Spare circuits are kept open for `keep_circuits_ready_s` after a download, for use by the next one. If
        `network` is None, every transfer waits until `connect` is called. Each field of `limits` that is not
        None overrides the stored setting.
        """
        self.host = host
        self.library = library
        self.override_limits = self.limits = limits
        self.network: Network | None = None
        self._user: UserNode | None = None
        self.receive: Callable[[bytes, Address, float], None] = self._receive_once_connected
        self.choices = Choices()  # those that the tasks and seeds were last made to match
        self.transfers: dict[str, TransferTask] = {}  # by id, oldest first
        self.one_shot_tasks: dict[str, OneShotTask] = {}
        self.seeds = SeedManager(self)
        self.listeners: list[EventListener] = []
        self.news = Signal(host)  # notified of every event, and whenever any task may have changed
        self.fixity_lock = Semaphore(host, 1)  # held for a fixity check, since a disk reads fastest in order
        self.repairing: str | None = None  # the link whose files a repair is exchanging
        self._keep_circuits_ready_s = keep_circuits_ready_s
        self._circuits_ready_until = -math.inf
        self._downloading = False
        self._closed = False
        self._reason_to_suspend: Waiting | None = None
        self._suspended_at = now
        self._wait_stages: dict[Task, str] = {}  # those that are held back, each with the stage of its wait
        self._queue = DownloadQueue(DownloadTask.is_stuck)
        self._rechecks = DownloadQueue(DownloadTask.is_stuck, MAX_CONCURRENT_RECHECKS)
        self._timer = host.timer(self._periodic_reconcile, now)
        if network:
            self.connect(network, now)
        self._sync_tasks_with_choices(now)
        host.spawn(self._watch_other_commands())

    def connect(self, network: Network, now: float) -> None:
        """Gives the client its network. It is called once at most."""
        assert self._user is None
        self.network, self._user = network, UserNode(self.host, network, now)
        self._user.limit(self.limits.upload, self.limits.download)
        self.receive = self._user.receive
        self._timer.set_by(now)

    @property
    def user(self) -> UserNode:
        if self._user is None:
            raise Refused(f"That needs a network, and {WAITING_FOR_NETWORK.cause}.")
        return self._user

    def _receive_once_connected(self, datagram: bytes, source: Address, now: float) -> None:
        """A loop that began before there was a network goes on calling this."""
        if self._user:
            self._user.receive(datagram, source, now)

    # Requests.

    async def add(self, request: requests.TransferRequest) -> TransferTask:
        return (await self.add_all(request))[0]

    async def add_all(
        self, request: requests.TransferRequest, *more: requests.TransferRequest
    ) -> list[TransferTask]:
        # Validating reads the disk. The queues are apart, so that a hung disk holds up no other path.
        match request:
            case requests.Get():  # one that was just removed lets go of its folder on this queue
                queue = store_queue(ShareUri.parse(link := share_link(request.link)))
                for task in list(self.transfers.values()) if request.only else ():
                    if isinstance(task, DownloadTask) and task.link == link:
                        await task.require_matches(request.only)
            case requests.Share():
                queue = f"validating {request.path}"
            case _:
                queue = f"validating {type(request).__name__}"
        return self._retry_transfers(*await self.host.job(queue, partial(self.library.add, request, *more)))

    async def change(self, request: requests.TransferChange) -> TransferTask:
        if (task := self.transfers.get(request.id)) is None:
            raise Refused(NO_SUCH_TRANSFER_MESSAGE)
        discards = isinstance(request, requests.Remove) and request.discard
        if discards and self.repairing and task.writes_to(self.repairing):
            raise Refused("It is being repaired. Discard it when that has ended.")
        if isinstance(request, requests.Choose):
            if not (isinstance(task, DownloadTask) and task.manifest):
                raise Refused("Files can be chosen only in a download whose list of files has arrived.")
            if request.files and max(request.files) >= len(task.manifest.files):
                raise Refused("There is no file with that index. Choose from what `files` lists.")
        resume_data = task.resume_data
        places = set(task.collection_paths if isinstance(request, requests.Remove) else ())
        if places & self.choices.schedules.keys():  # a folder that another transfer has goes on being checked
            places.difference_update(
                *(other.collection_paths for other in self.transfers.values() if other is not task)
            )
        await self.host.job("library", partial(self.library.change, request, places))
        if not isinstance(request, requests.Remove):
            return self._retry_transfers(request.id)[0]
        self.reconcile(self.host.now)
        if discards and isinstance(task, DownloadTask) and not resume_data.saved:
            await task.discard()
        return task

    def start_one_shot(
        self, work: Callable[[OneShotTask], Awaitable[object]], side: Side | None = Side.DOWNLOAD
    ) -> OneShotTask:
        """Starts a one-shot task, which is kept until `release_one_shot` is called, even after it ends."""
        one_shot = OneShotTask(self, new_id(self.one_shot_tasks.keys() | self.transfers.keys()), work, side)
        self.one_shot_tasks[one_shot.id] = one_shot
        self._timer.set_by(0)
        return one_shot

    def release_one_shot(self, one_shot: OneShotTask, now: float) -> None:
        one_shot.abandoned = True
        if one_shot.running and one_shot.finishes_if_abandoned:
            if one_shot.side:
                one_shot.interrupt("not repaired, since it was stopped")
        else:
            self.one_shot_tasks.pop(one_shot.id, None)
            one_shot.stop(now)
        self._timer.set_by(now)

    def _retry_transfers(self, *ids: str) -> list[TransferTask]:
        for task in filter(None, map(self.transfers.get, ids)):
            task.failure = None
        self.reconcile(self.host.now)
        if not all(id in self.transfers for id in ids):
            raise Refused("Another request has removed it meanwhile.")
        return [self.transfers[id] for id in ids]

    # What tasks need of the home.

    async def commit(self, change: Callable[[], T], queue: str = "library") -> T:
        """Runs one of the library's transactions, and returns once the node matches its result."""
        result = await self.host.job(queue, change)
        self.reconcile(self.host.now)
        await self.host.checkpoint()  # that may have stopped the caller itself
        return result

    async def save_resume_data(self) -> None:
        """Call this before a figure is shown, so that no crash takes it back."""
        if self.library.has_unsaved_resume_data:
            with contextlib.suppress(OSError, Refused):  # a full home must not hide the transfers as well
                await self.host.job("library", self.library.save_resume_data)

    async def claim(self, *roles: Role) -> contextlib.ExitStack:
        """Claims roles in the home, until the result is closed. Use it as `with await client.claim(...):`."""
        stack = contextlib.ExitStack()
        if roles:
            release = await self.host.job(
                "roles", partial(self.library.roles.claim, *roles), lambda undo: undo()
            )
            stack.callback(self.host.run, "roles", release, ignore, ignore)
        return stack

    @contextlib.contextmanager
    def paused_for_repair(self, link: str) -> Iterator[None]:
        """Stops whatever would write to that collection, for as long as a repair takes."""
        self.repairing = link
        try:
            for task in self.transfers.values():
                if task.writes_to(link):
                    task.stop(self.host.now)  # even one that is not running may be open to be played
            self.reconcile(self.host.now)
            yield
        finally:
            self.repairing = None
            self.changed()

    # Events.

    def handle_report(self, report: Report, now: float) -> None:
        self.host.now = now
        event = from_json(report)
        if "task" in report:
            task = self.transfers.get(report["task"]) or self.one_shot_tasks.get(report["task"])
            if task and isinstance(event, Failed):
                task.interrupt(event.message)
            elif task:
                self.dispatch(event, [task])
        elif link := report.get("link"):
            tasks = [task for task in self.transfers.values() if task.owns_event(event, link)]
            if (
                not self.seeds.notify_link_watchers(link) or tasks
            ):  # what a seed says is otherwise for its task to tell
                self.dispatch(event, tasks)
        else:
            self.dispatch(event, [])

    def dispatch(self, event: Event, tasks: Sequence[Task]) -> None:
        for task in tasks:
            task.handle_event(event)
        for listener in self.listeners:
            listener(event, tasks)
        self.news.notify()

    def latest_events(self, task: Task, now: float) -> list[Event]:
        """What somebody who begins to listen now has missed, in short."""
        wait = self.wait_reason(task, now)
        return task.latest_events() + ([wait] if wait else [])

    def status(self, now: float) -> dict[str, Any]:
        return self._user.status(now) if self._user else {"role": "user"}

    # The reconciler.

    def suspend(self, reason: Waiting | None, now: float) -> None:
        """Nothing uses the network until this is called with None. One-shot tasks that need it fail."""
        self._reason_to_suspend = reason
        self._suspended_at = now
        if reason:
            self.host.report("waiting", stage=reason.stage, cause=reason.cause, retry_s=reason.retry_s)
        self._timer.set_by(now)

    @property
    def _suspension(self) -> Waiting | None:
        return self._reason_to_suspend if self._user else WAITING_FOR_NETWORK

    def changed(self) -> None:
        """Notes that a task has reached a new state, which may give another its turn."""
        self._timer.set_by(self.host.now + len(self.transfers) // 100 * RECONCILE_DELAY_PER_100_TRANSFERS_S)
        self.news.notify()

    def reconcile(self, now: float) -> None:
        """Starts the tasks and seeds that should be running, and stops the others."""
        self.host.now = now
        self._sync_tasks_with_choices(now)
        if self._closed:
            return
        self.seeds.reconcile({} if self._suspension else self.choices.offers, now)
        ready = [task for task in self.transfers.values() if not (task.failure or task.finished)]
        ready = [task for task in ready if not self._reason_not_to_run(task, now)]
        downloads = [task for task in ready if isinstance(task, DownloadTask)]
        # An edition that waits to be mended keeps its lock, and would hold up its own update for ever.
        updates = [task for task in downloads if task.request.replace]
        unsaved = (task for task in downloads if not (task.goal_reached or task.request.replace))
        being_replaced = {task for task in unsaved if any(update.replaces(task) for update in updates)}
        downloads = [task for task in downloads if task not in being_replaced]
        fetching = [task for task in downloads if task.uses_download_relays]
        queued = self._queue.must_wait(fetching, now)
        queued |= self._rechecks.must_wait([task for task in downloads if task.needs_checking], now)
        wanted: set[Task] = {task for task in ready if task not in being_replaced and task not in queued}
        self.one_shot_tasks = {
            id: one for id, one in self.one_shot_tasks.items() if one.running or not one.abandoned
        }
        wanted |= {
            one_shot
            for one_shot in self.one_shot_tasks.values()
            if not (one_shot.failure or one_shot.finished)
        }
        earlier_stages, self._wait_stages = (
            self._wait_stages,
            dict.fromkeys(being_replaced, "update") | dict.fromkeys(queued, "queue"),
        )
        for task in *self.transfers.values(), *self.one_shot_tasks.values():
            if task in wanted and not task.running:
                task.start()
            elif task.running and task not in wanted:
                task.stop(now)
            if self._suspension and isinstance(task, OneShotTask) and task.side:
                task.interrupt(f"Stopped, since {self._suspension.cause}")
            if (wait := self.wait_reason(task, now)) and wait.link:
                self._wait_stages[task] = wait.stage
                if earlier_stages.get(task) != wait.stage:
                    task.report(wait)
        if self._user:
            self._choose_sides(bool(fetching), now)
        self.news.notify()

    def wait_reason(self, task: Task, now: float) -> Waiting | None:
        """Why a transfer that has neither failed nor finished is not running."""
        if task.running or task.failure or task.finished or not isinstance(task, TransferTask):
            return None
        if wait := self._reason_not_to_run(task, now):
            return wait
        if self._wait_stages.get(task) == "update":
            return Waiting("update", "a new edition is about to replace it", None, task.link)
        checks = "other saved downloads are being checked first"
        return Waiting(
            "queue",
            checks if task.goal_reached else f"{MAX_ACTIVE_DOWNLOADS} downloads are running",
            None,
            task.link,
        )

    def stop(self, now: float) -> None:
        self._closed = True
        if self._user:
            self._user.keep_circuits_ready(False, now)
        self.seeds.reconcile({}, now)
        for task in *self.transfers.values(), *self.one_shot_tasks.values():
            task.stop(now)

    def _sync_tasks_with_choices(self, now: float) -> None:
        """Makes one task for each transfer in the latest choices."""
        before, self.choices = self.choices, self.library.database.choices
        if before.settings != self.choices.settings:
            self._apply_limits()
        if (
            before.paths != self.choices.paths
            and self.choices.excluded_file_in_edition
            and not before.excluded_file_in_edition
        ):
            for one in self.transfers.values():
                if isinstance(one.transfer.request, requests.Publish):
                    one.stop(now)  # it begins again, without serving that edition
        if before.transfers == self.choices.transfers:
            return
        for id in [id for id in self.transfers if id not in self.choices.transfers]:
            self.transfers.pop(id).stop(now)
            self.library.resume_data.pop(id, None)
        for id, transfer in self.choices.transfers.items():
            if (task := self.transfers.get(id)) is None:
                if id in self.choices.resume_data:
                    self.library.resume_data.setdefault(id, self.choices.resume_data[id])
                self.transfers[id] = self._new_task(id, transfer)
            elif task.transfer is not transfer:
                seeded, seeds = (requests.visibility_of(one.request) for one in (task.transfer, transfer))
                if task.transfer.round != transfer.round or (seeded and not seeds):
                    task.stop(now)
                    task.failure = None
                task.transfer = transfer
                task.news.notify()

    def _apply_limits(self) -> None:
        given, stored = self.override_limits, self.choices.current_settings
        before, self.limits = (
            self.limits,
            Limits(
                given.upload or stored.upload_limit,
                given.download or stored.download_limit,
                given.monthly or stored.monthly_limit,
            ),
        )
        if self._user and self.limits != before:
            self._user.limit(self.limits.upload, self.limits.download)

    def _new_task(self, id: str, transfer: Transfer) -> TransferTask:
        if isinstance(transfer.request, requests.Get):
            return DownloadTask(self, id, transfer)
        # These are not imported above, where every download would wait for them.
        if isinstance(transfer.request, requests.Share):
            from lanternfish.client.tasks.share import ShareTask

            return ShareTask(self, id, transfer)
        from lanternfish.client.tasks.mirror import MirrorTask
        from lanternfish.client.tasks.publish import PublishTask

        return (PublishTask if isinstance(transfer.request, requests.Publish) else MirrorTask)(
            self, id, transfer
        )

    def _reason_not_to_run(self, task: TransferTask, now: float) -> Waiting | None:
        if task.transfer.paused:
            return Waiting("paused", f"go on with `lanternfish resume {task.id}`", None, task.link)
        if self.repairing and task.writes_to(self.repairing):
            return Waiting("repair", "`verify` is repairing it", None, task.link)
        if isinstance(task, DownloadTask) and (name := task.excluded_file()):
            cause = f"it would seed {name}, which you excluded. Remove it, and get it without --seed"
            return Waiting("excluded", cause, None, task.link)
        if reason := self._suspension:
            retry_s = reason.retry_s and round(reason.retry_s - (now - self._suspended_at))
            return Waiting(reason.stage, reason.cause, retry_s)
        return None

    def _choose_sides(self, downloading: bool, now: float) -> None:
        """Chooses the sides to keep links to.

        A guard can time its users' links, so a user that only seeds must have none to a download-side guard.
        """
        if downloading or self._downloading:
            self._circuits_ready_until = now + self._keep_circuits_ready_s
        self._downloading = downloading
        standing_by = now < self._circuits_ready_until and not self._suspension
        self.user.keep_circuits_ready(standing_by, now)
        seeds = any(requests.visibility_of(transfer.request) for transfer in self.choices.transfers.values())
        tasks = *self.transfers.values(), *self.one_shot_tasks.values()
        fetches = standing_by or any(task.running and task.uses_download_relays for task in tasks)
        # An idle node still needs some guards, or it would fetch each consensus from an authority.
        self.user.use_sides([Side.DOWNLOAD] * (fetches or not seeds) + [Side.SEED] * seeds, now)

    def _periodic_reconcile(self, now: float) -> None:
        self._timer.set(now + RECONCILE_INTERVAL_S)
        for task in self.transfers.values():
            if task.failure and now >= task.failed_at + FAILED_TRANSFER_RETRY_S and not task.transfer.paused:
                task.failure = None
            if isinstance(task, DownloadTask):
                task.check_saved_files(now)
        self.reconcile(now)
        if self.library.has_unsaved_resume_data:
            self.host.run("library", self.library.save_resume_data, ignore, ignore)

    async def _watch_other_commands(self) -> None:
        while not self._closed:
            await self.host.sleep(LIBRARY_POLL_INTERVAL_S)
            if any(requests.visibility_of(one.request) for one in self.choices.transfers.values()):
                with contextlib.suppress(OSError, Refused):  # the choices that were read last still hold
                    await self.host.job("library", self.library.refresh)
                if self.library.database.choices is not self.choices:
                    self.reconcile(self.host.now)
