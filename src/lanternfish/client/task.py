"""One piece of a client's work: a coroutine that can be stopped at any moment, and that fails by itself."""

import contextlib
from abc import ABC, abstractmethod
from collections.abc import Awaitable, Callable, Collection, Iterator
from typing import TYPE_CHECKING, Any, TypeVar

from msgspec.structs import replace

from lanternfish import host
from lanternfish.client.events import Event, Failed, Waiting
from lanternfish.directory import Side
from lanternfish.library.choices import ResumeData, Transfer
from lanternfish.manifest import Manifest
from lanternfish.runtime.errors import Refused, describe_bug, describe_os_error
from lanternfish.store import StoreError

if TYPE_CHECKING:
    from lanternfish.client.client import Client


C = TypeVar("C", bound=host.Closable)


@contextlib.contextmanager
def closing(node_host: host.Host, thing: C) -> Iterator[C]:
    try:
        yield thing
    finally:
        thing.close(node_host.now)


def error_message(error: Exception) -> str:
    if isinstance(error, OSError):
        return describe_os_error(error)
    return str(error) if isinstance(error, StoreError | Refused) else describe_bug(error)


class Task(ABC):
    """Whatever goes wrong in `run` fails this task, and no other. Only the client starts and stops it."""

    def __init__(self, client: "Client", id: str) -> None:
        self.id = id
        self.client = client
        self.host = client.host
        self.news = host.Signal(client.host)  # notified of its own events, and of changes to its choices
        self.failure: str | None = None
        self.failed_at = 0.0
        self._coroutine: host.Task | None = None
        self._latest: dict[type, Event] = {}

    @abstractmethod
    async def run(self) -> object: ...

    @property
    def running(self) -> bool:
        return self._coroutine is not None

    @property
    def error(self) -> str | None:
        """Why it is not doing its work."""
        return self.failure

    @property
    def refusal(self) -> str | None:
        """What to tell somebody who waits for its latest request, if that will not be carried out."""
        return self.error

    @property
    @abstractmethod
    def finished(self) -> bool:
        """Whether there is nothing left to run for."""

    @property
    def outcome(self) -> Event | None:
        """The event that says that a transfer has done what was asked, once it has."""
        return None

    def is_outcome(self, event: Event) -> bool:
        """Whether an event would pass for its outcome, and so may be streamed only once that is committed."""
        return False

    @property
    def goal_reached(self) -> bool:
        """Whether it has done what was asked, though it may go on seeding."""
        return self.finished or self.outcome is not None

    @property
    @abstractmethod
    def uses_download_relays(self) -> bool:
        """Whether it needs download-side relays while it runs."""

    @property
    def link(self) -> str | None:
        return None

    def start(self) -> None:
        self._latest.clear()
        self._coroutine = self.host.spawn(self.run(), self._on_end)

    def stop(self, now: float) -> None:
        coroutine, self._coroutine = self._coroutine, None
        if coroutine:
            coroutine.cancel(now)

    def interrupt(self, message: str) -> None:
        """Raises Refused in the coroutine, at the place where it is waiting."""
        if self._coroutine:
            self._coroutine.interrupt(Refused(message))

    def fail(self, message: str) -> None:
        self.failure = message
        self.failed_at = self.host.now
        self.report(Failed(self.link, message))

    def report(self, event: Event) -> None:
        self.client.dispatch(event, [self])

    def handle_event(self, event: Event) -> None:
        """Is told each of its own events, before anybody else."""
        self._latest.pop(Waiting, None)  # any news ends a wait
        self._latest.pop(type(event), None)
        self._latest[type(event)] = event
        self.news.notify()

    def latest_events(self) -> list[Event]:
        """The last event of each kind since it started, for somebody who begins to listen late."""
        return [
            event
            for event in self._latest.values()
            if (self.running or not isinstance(event, Waiting))
            and (self.error or not isinstance(event, Failed))
        ]

    def _on_end(self, result: object, error: Exception | None) -> None:
        self.stop(self.host.now)
        if error:
            self.fail(error_message(error))
        self.client.changed()


class OneShotTask(Task):
    """Work that lasts only as long as somebody waits for it, and so is never written down."""

    def __init__(
        self, client: "Client", id: str, work: Callable[["OneShotTask"], Awaitable[object]], side: Side | None
    ) -> None:
        super().__init__(client, id)
        self.side = side  # whose relays it is using, if any
        self.abandoned = False  # by whoever was waiting for it
        self.finishes_if_abandoned = (
            False  # even then, since its result matters to others. It only stops fetching
        )
        self._work = work
        self._done = False

    async def run(self) -> None:
        await self._work(self)
        self._done = True

    @property
    def finished(self) -> bool:
        return self._done

    @property
    def uses_download_relays(self) -> bool:
        return self.side is Side.DOWNLOAD


class TransferTask(Task):
    """Carries out one committed transfer. It begins again whenever the transfer's round rises."""

    def __init__(self, client: "Client", id: str, transfer: Transfer) -> None:
        super().__init__(client, id)
        self.transfer = transfer  # the client keeps this up to date

    @property
    def link(self) -> str | None:
        return self.client.choices.link_of(self.transfer)

    @property
    def finished(self) -> bool:
        return False

    @property
    def resume_data(self) -> ResumeData:
        return self.client.library.resume_data.get(self.id) or ResumeData()

    def update_resume_data(self, **changes: Any) -> None:
        self.client.library.resume_data[self.id] = replace(self.resume_data, **changes)

    @property
    @abstractmethod
    def path(self) -> str:
        """The folder that it saves in, or what it shares."""

    @property
    @abstractmethod
    def collection_paths(self) -> list[str]:
        """Where its whole collections lie, to be checked."""

    @property
    @abstractmethod
    def seeded_links(self) -> Collection[str]:
        """The links of the collections that it is there to serve, once it does."""

    @abstractmethod
    def owns_event(self, event: Event, link: str) -> bool:
        """Whether one of the node's events, which names a link and no task, is about this one."""

    @abstractmethod
    def activity(self, now: float) -> dict[str, Any]:
        """While running: the state, and whichever of rate, sent_bytes, waiting and circuits apply."""

    def writes_to(self, link: str) -> bool:
        return False

    @property
    def manifest(self) -> Manifest | None:
        return None

    def held_pieces(self) -> Collection[int]:
        return ()
