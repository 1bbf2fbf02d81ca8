"""The base classes for a client's work: coroutines that can be cancelled at any time, and fail separately."""

import contextlib
import math
from abc import ABC, abstractmethod
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, Protocol, TypeVar

from msgspec.structs import replace

from lanternfish import host
from lanternfish.client.agenda import Agenda
from lanternfish.client.events import DownloadSaved, Event, TaskFailed, WaitingEvent
from lanternfish.directory import Side
from lanternfish.host import ConditionVariable, Host, Semaphore
from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.gate import Gate
from lanternfish.library.library import Library
from lanternfish.library.records import ResumeData, Transfer
from lanternfish.library.roles import SeedingRole
from lanternfish.manifest import Manifest
from lanternfish.node.user import UserNode
from lanternfish.runtime.errors import (
    Refused,
    describe_os_error,
    describe_unexpected_error,
    is_due_to_full_disk,
)
from lanternfish.store import StoreError
from lanternfish.swarm.wait import silent_disk_reason

# After a start, answers wait this long for slow disks. A download that is still unread then shows no total.
LEDGER_READING_PATIENCE_S = 5.0
DISK_RETRY_S = 30
COMMIT_PATIENCE_S = 1.5  # A request that is stopped waits this long to report what it is committing.
# The job queue on which restrictions are committed and read. Its jobs must touch no disk but the home's.
RESTRICTIONS_QUEUE = "restrictions"

ResultT = TypeVar("ResultT")
ClosableT = TypeVar("ClosableT", bound=host.Closable)


@contextlib.contextmanager
def close_on_exit(node_host: Host, thing: ClosableT) -> Iterator[ClosableT]:
    """Closes `thing` when the context exits, passing it the host's current time."""
    try:
        yield thing
    finally:
        thing.close(node_host.now)


def user_message_for_error(error: Exception) -> str:
    """Returns the message to show to the user for an exception."""
    if isinstance(error, OSError):
        return describe_os_error(error)
    return str(error) if isinstance(error, StoreError | Refused) else describe_unexpected_error(error)


class ChecksInHome:
    """The fixity checks and repairs that are under way, for whichever command."""

    def __init__(self, node_host: Host) -> None:
        # Each disk has one fixity check at a time, because it is fastest when it is read sequentially.
        self.turns = defaultdict[str, Semaphore](lambda: Semaphore(node_host, 1))
        self.repairing: list[str] = []  # The link of each repair.
        self.unlogged_repairs = 0  # Those that were stopped, and have yet to log what they replaced.


class TaskContext(Protocol):
    """What every task may use of the `Client` that runs it, which documents each member."""

    host: Host
    library: Library
    choices: LibrarySnapshot
    gate: Gate
    news: ConditionVariable
    home_news: ConditionVariable
    checks: ChecksInHome
    repair_turns: defaultdict[str, Semaphore]
    paths_being_checked: set[Path]
    agenda: Agenda["TransferTask"]
    repairing: list[str]

    @property
    def user_node(self) -> UserNode: ...

    @property
    def transfers(self) -> Mapping[str, "TransferTask"]: ...

    @property
    def one_shot_tasks(self) -> Mapping[str, "OneShotTask"]: ...

    @property
    def why_not_seeded(self) -> Callable[[Transfer], str | None]: ...

    def transfers_in_home(self) -> Iterator["TransferTask"]: ...

    def publications_in_home(self) -> list["TransferTask"]: ...

    def dispatch_event(self, event: Event, tasks: Sequence["Task"]) -> None: ...

    def go_online(self) -> None: ...

    def schedule_reconcile(self) -> None: ...

    def reconcile_tasks(self, now: float) -> None: ...

    def start_one_shot(
        self, work: Callable[["OneShotTask"], Awaitable[object]], side: Side | None = Side.DOWNLOAD
    ) -> "OneShotTask": ...

    def release_one_shot(self, one_shot: "OneShotTask", now: float) -> None: ...

    def paused_for_repair(self, link: str) -> contextlib.AbstractContextManager[None]: ...

    async def run_library_transaction(self, change: Callable[[], ResultT], queue: str = ...) -> ResultT: ...

    async def save_resume_data(self) -> None: ...

    async def wait_out_full_disk(
        self, step: Callable[[], Awaitable[ResultT]], task: "Task | None"
    ) -> ResultT: ...

    async def lock_seeding_roles(
        self, *roles: SeedingRole, tentatively: bool = ..., task: "Task | None" = ...
    ) -> contextlib.ExitStack: ...


class Task(ABC):
    """One unit of a client's work, which only the client starts and stops.

    An exception in `run` fails this task without affecting any other.
    """

    def __init__(self, client: TaskContext, id: str) -> None:
        self.id = id
        self.client = client
        self.host = client.host
        # Notified after each of this task's events, and when the user changes the task's request.
        self.news = ConditionVariable(client.host)
        self.failure: str | None = None
        self.failed_at = 0.0
        self.full_disk_wait: WaitingEvent | None = None  # Set while the task waits for room in the home.
        self._last_error: dict[str, Any] = {"error": None}
        self._coroutine: host.Task | None = None
        self._latest: dict[type, Event] = {}
        self._reported_silence: WaitingEvent | None = None

    @abstractmethod
    async def run(self) -> object: ...

    @property
    def is_running(self) -> bool:
        return self._coroutine is not None

    def awaited_queues(self) -> Iterable[str | None]:
        """The job queues on which the task's work is waiting now."""
        return [self._coroutine.awaited_queue] if self._coroutine else []

    def watched_queues(self) -> Iterable[str | None]:
        """The job queues whose silence holds the task up. They include those that it uses in passing."""
        return self.awaited_queues()

    @property
    def silent_disk_wait(self) -> WaitingEvent | None:
        watchdog = self.host.watchdog
        if queue := watchdog.silent and self.is_running and watchdog.first_silent(self.watched_queues()):
            return WaitingEvent("disk", silent_disk_reason(queue).cause, None, self.link)
        return None

    def report_silent_disk(self) -> None:
        """Reports that the task's disk hangs, or withdraws that report once it is no longer true."""
        wait, reported = self.silent_disk_wait, self._reported_silence
        if wait and wait != self._latest.get(WaitingEvent):
            self.emit_event(wait)
        elif reported and not wait and reported == self._latest.get(WaitingEvent):
            del self._latest[WaitingEvent]
        self._reported_silence = wait

    @property
    def is_working_locally(self) -> bool:
        """Whether the task is waiting for work on this computer, such as hashing, and not for the network."""
        return any(self.awaited_queues()) and not self.silent_disk_wait

    @property
    def received_chunks(self) -> int:
        """The number of chunks that the task's current download has received."""
        return 0

    @property
    def error(self) -> str | None:
        """The reason that the task is not doing its work, or None if nothing is wrong."""
        return self.failure

    @property
    def refusal_reason(self) -> str | None:
        """The reason that the task's latest request will not be carried out, or None if it still may be."""
        return self.error

    @property
    @abstractmethod
    def is_finished(self) -> bool:
        """Whether the task has no work left, and so no longer needs to run."""

    @property
    def success_event(self) -> Event | None:
        """The event that reports the task's success, or None if the task has not succeeded yet."""
        return None

    def is_success_event(self, event: Event) -> bool:
        """Returns whether an event reports this task's success.

        Such an event may be sent to listeners only after the success has been recorded on disk.
        """
        return False

    @property
    def goal_reached(self) -> bool:
        """Whether the task has done what was requested. It may still be running in order to seed."""
        return self.is_finished or self.success_event is not None

    @property
    def is_seeding_unsaved_files(self) -> bool:
        """Whether the task is a seeding download that is not saved, as when it is repairing its files."""
        return False

    @property
    @abstractmethod
    def needs_download_guards(self) -> bool:
        """Whether the task needs guards on the download side while it runs."""

    @property
    def link(self) -> str | None:
        return None

    def start(self) -> None:
        self._latest.clear()
        self._coroutine = self.host.spawn(self.run(), self._on_end)

    def stop(self, now: float) -> None:
        self.client.agenda.reconsider(self)
        coroutine, self._coroutine = self._coroutine, None
        if coroutine:
            coroutine.cancel(now)

    def interrupt(self, message: str) -> None:
        """Raises `Refused` inside the task's coroutine, at the point where the coroutine is waiting."""
        if self._coroutine:
            self._coroutine.interrupt(Refused(message))

    async def wait_for_room(self, wait: WaitingEvent) -> None:
        self.full_disk_wait = wait
        try:
            self.emit_event(wait)
            await self.host.sleep(DISK_RETRY_S)
        finally:
            self.full_disk_wait = None

    def note_error(self, error: Exception) -> str:
        """Returns the message under which an error is stored and shown, and keeps its reason for callers."""
        details = error.to_json() if isinstance(error, Refused) else {}
        if is_due_to_full_disk(error):
            details.setdefault("reason", "full_disk")
        self._last_error = details | {"error": (message := user_message_for_error(error))}
        return message

    def refusal_for(self, message: str | None) -> Refused:
        """Returns the refusal for one of the task's errors. Only the latest still has its reason."""
        return (
            Refused.from_json(self._last_error) if self._last_error["error"] == message else Refused(message)
        )

    def fail(self, message: str) -> None:
        self.failure = message
        self.failed_at = self.host.now
        self.emit_event(TaskFailed(self.link, message))

    def emit_event(self, event: Event) -> None:
        self.client.dispatch_event(event, [self])

    def handle_event(self, event: Event) -> None:
        """Records one of this task's own events. It is called before any listener sees the event."""
        self._latest.pop(WaitingEvent, None)  # Any new event means that the previous wait has ended.
        self._latest.pop(type(event), None)
        self._latest[type(event)] = event
        self.news.notify()

    def latest_events(self) -> list[Event]:
        """Returns the latest event of each type since the task started, for a listener that connects late."""
        return [
            event
            for event in self._latest.values()
            if (self.is_running or not isinstance(event, WaitingEvent))
            and (self.error or not isinstance(event, TaskFailed))
        ]

    def note_told(self, event: Event) -> None:
        """Records that one of the daemon's callers has been given an event of this task."""
        return

    def _on_end(self, result: object, error: Exception | None) -> None:
        self.stop(self.host.now)
        if error:
            self.fail(self.note_error(error))
        self.client.schedule_reconcile()


class OneShotTask(Task):
    """A task, such as listing files, that is not stored and lasts only while its requester waits for it."""

    def __init__(
        self,
        client: TaskContext,
        id: str,
        work: Callable[["OneShotTask"], Awaitable[object]],
        side: Side | None,
    ) -> None:
        super().__init__(client, id)
        # The side of the network whose guards the task is using, or None if it is not using the network.
        self.side = side
        self.abandoned = False  # Whether the requester has stopped waiting for the result.
        # If True, an abandoned task stops downloading, and then logs that its repair has failed.
        self.finishes_if_abandoned = False
        self.is_committing = False
        self.follows_takedowns = False  # If so, it may use the traffic that a gateway keeps for that.
        self._work = work
        self._done = False

    @contextlib.contextmanager
    def committing(self) -> Iterator[None]:
        """A caller that stops the task meanwhile waits a moment, in order to hear what it has done."""
        self.is_committing = True
        try:
            yield
        finally:
            self.is_committing = False
            self.client.news.notify()

    async def use_download_guards(self) -> None:
        """Turns to the network. Until then, a node that only seeds keeps away from the downloading side."""
        await self.host.sleep(0)  # The reconciliation that has started this task must end first.
        self.client.go_online()
        self.side = Side.DOWNLOAD
        self.client.reconcile_tasks(self.host.now)
        await self.host.raise_if_cancelled()

    async def run(self) -> None:
        await self._work(self)
        self._done = True

    @property
    def is_finished(self) -> bool:
        return self._done

    @property
    def needs_download_guards(self) -> bool:
        return self.side is Side.DOWNLOAD


class TransferTask(Task):
    """Carries out one stored transfer, such as a download or a share.

    The task restarts whenever the transfer's `round` changes, as it does when another request begins.
    """

    def __init__(self, client: TaskContext, id: str, transfer: Transfer) -> None:
        super().__init__(client, id)
        self.transfer = transfer  # The client replaces this whenever the stored transfer changes.
        self.ledger_awaited_until: float | None = -math.inf  # None from a restart until its reading begins.
        self.has_read_ledger = True  # False while the home's figures await `read_progress_from_ledger`.

    def outcome_of(self, round: int) -> Event | None:
        """Returns the success of the request of this round, or None for now. Raises Refused if it failed."""
        if result := self.transfer.result_of(round):
            if not result.saved:
                raise self.refusal_for(result.error)
            return DownloadSaved(self.link or "", result.saved, result.part)
        if self.client.transfers.get(self.id) is not self:
            raise Refused("The transfer has been removed, or another has taken its place.")
        if self.is_waiting_for_turn(round):
            return None
        if round not in self.transfer.rounds:
            raise Refused(
                "The daemon no longer has this request, probably because its home was restored from a backup."
                " Run the command again."
            )
        if self.refusal_reason:
            raise self.refusal_for(self.refusal_reason)
        return self.success_event

    async def drop_pending_request(self) -> None:
        """Gives out nothing new for a request whose caller has gone. What was served before stays."""
        return

    def is_waiting_for_turn(self, round: int) -> bool:
        return any(one.round == round for one in self.transfer.waiting)

    def read_progress_from_ledger(self) -> None:
        """Replaces the home's figures, which may be old or unwritten, with the destination's own, once."""

        def finished(*_: object) -> None:
            self.has_read_ledger = True
            self.client.news.notify()

        if self.ledger_awaited_until is None:
            self.ledger_awaited_until = self.host.now + LEDGER_READING_PATIENCE_S
            self.host.spawn(self.catch_up_with_destination(), finished)

    def start(self) -> None:
        self.read_progress_from_ledger()  # Its job then runs before the task locks its destination.
        super().start()

    async def catch_up_with_destination(self) -> None:
        """Does the work of `read_progress_from_ledger`. After an error, the home's figures stand."""
        return

    @property
    def has_looked_at_destination(self) -> bool:
        return self.has_read_ledger

    @property
    def link(self) -> str | None:
        return self.client.choices.link_of_transfer(self.transfer)

    @property
    def is_finished(self) -> bool:
        return False

    def is_settled(self) -> bool:
        """Whether it has finished or is only seeding, and has no reason of its own to start or stop."""
        return self.is_finished and not (self.is_running or self.failure)

    @property
    def subject(self) -> str:
        """The link or real path of the transfer's only collection, or "" if it may have several."""
        return ""

    @property
    def resume_data(self) -> ResumeData:
        return self.client.library.resume_data.get(self.id) or ResumeData()

    def update_resume_data(self, **changes: Any) -> None:
        self.client.library.resume_data[self.id] = replace(self.resume_data, **changes)
        self.client.agenda.reconsider(self)

    @property
    @abstractmethod
    def path(self) -> str:
        """The folder in which the transfer saves its files, or the path that it shares."""

    @property
    @abstractmethod
    def collection_paths(self) -> list[str]:
        """The paths of the transfer's complete collections, on which fixity checks can be run."""

    @property
    @abstractmethod
    def seeded_links(self) -> Collection[str]:
        """The links of the collections that the transfer is seeding, once it has reached its goal."""

    @abstractmethod
    def is_subject_of_event(self, event: Event, link: str) -> bool:
        """Returns whether an event from the node, which names a link but no task, is about this transfer."""

    @abstractmethod
    def activity_status(self, now: float) -> dict[str, Any]:
        """Returns the running transfer's state, with rate, sent_bytes, waiting and circuits if relevant."""

    def extra_summary(self) -> dict[str, Any]:
        """Returns the fields that only this kind of transfer has in its summary."""
        return {}

    def why_withheld(self) -> str | None:
        """Returns why the gate does not let the transfer run at all, and what its owner can do."""
        return None

    def places_of(self, manifest: Manifest) -> tuple[str, ...]:
        """Returns the real paths at which the transfer keeps a copy of this collection, or would."""
        return ()

    def is_outdated_by_exclusions(self) -> bool:
        """Whether the task must restart, because it chose what to seed under exclusions that have changed."""
        return False

    def must_stop_for_repair(self, link: str) -> bool:
        return self.may_write_to_collection(link)

    def reopen_copy(self, link: str) -> None:
        """Tells a task that holds many collections that one of them is damaged, or is being repaired."""

    def may_write_to_collection(self, link: str) -> bool:
        """Returns whether the transfer may write to the files of the collection with this link."""
        return False

    @property
    def manifest(self) -> Manifest | None:
        return None

    def stored_pieces(self) -> Collection[int]:
        """Returns the indexes of the verified pieces that the transfer has on disk."""
        return ()
