"""One piece of a client's work, which can be started and stopped at any moment, and fails by itself.

Everything here runs on the loop, except what is handed to `_run`. The result of a job is ignored unless it
belongs to the current attempt.
"""

import contextlib
import os
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING, ClassVar, Protocol, TypeVar

from lanternfish.client.events import Event, Failed, Waiting, to_json
from lanternfish.client.storage import Role, Storage
from lanternfish.host import ignore
from lanternfish.node.user import UserNode
from lanternfish.runtime.errors import Refused, excuse, explain
from lanternfish.store import StoreError

if TYPE_CHECKING:
    from lanternfish.client.transfers import Transfer

T = TypeVar("T")


def new_id() -> str:
    """Short enough to type, and so not certain to be unique."""
    return os.urandom(3).hex()


class Owner(Protocol):
    user: UserNode
    storage: Storage

    def changed(self, now: float) -> None: ...

    def advanced(self, now: float) -> None: ...

    def with_link(self, uri: str) -> "Transfer | None": ...


class Task(ABC):
    outcome: ClassVar[type | None] = None  # the kind of event which says that it is settled

    def __init__(self, owner: Owner, id: str) -> None:
        self.id = id
        self.error: str | None = None
        self.failed_at = 0.0
        self.under_repair = False  # by `verify`, and then it keeps away from its files
        self._owner = owner
        self._host = owner.user.host
        self._attempt: object | None = None
        self._latest: dict[type, Event] = {}

    @property
    def running(self) -> bool:
        return self._attempt is not None

    @property
    @abstractmethod
    def finished(self) -> bool:
        """Whether there is nothing left to run for."""

    @property
    def settled(self) -> bool:
        """Whether it has done what was asked, though it may go on seeding."""
        return self.finished

    @property
    def paused(self) -> bool:
        return False

    @property
    def roles(self) -> list[Role]:
        """What it claims of the home while it runs."""
        return []

    @property
    def fetches(self) -> bool:
        """Whether it needs download-side relays while it runs."""
        return True

    def start(self, now: float) -> None:
        def claim() -> None:
            for role in roles:
                self._owner.storage.claim(self.id, role)

        self._attempt, self.error = object(), None
        self._latest.clear()
        if roles := self.roles:
            self._run("roles", claim, lambda _, now: self._begin(now))
        else:
            self._begin(now)

    def stop(self, now: float) -> None:
        if self.running and self.roles:
            self._host.run("roles", lambda: self._owner.storage.release(self.id), ignore, ignore)
        self._attempt = None

    def concerns(self, event: Event, link: str) -> bool:
        """Whether this event is about it. Asked of events that name a link, and no task."""
        return False

    def hear(self, event: Event, now: float) -> None:
        """Is told each of its own events, before anybody else."""
        self._latest.pop(Waiting, None)  # any news ends a wait
        self._latest.pop(type(event), None)
        self._latest[type(event)] = event

    def recap(self) -> list[Event]:
        """The last event of each kind since it started, for somebody who begins to listen late."""
        return [
            event
            for event in self._latest.values()
            if (self.running or not isinstance(event, Waiting))
            and (self.error or not isinstance(event, Failed))
        ]

    def report(self, event: Event) -> None:
        """Reports an event among the node's own, so that all are heard in their true order."""
        self._host.events.append(to_json(event) | {"task": self.id})

    def fail(self, message: str, now: float) -> None:
        self.stop(now)
        self.error, self.failed_at = message, now
        self.report(Failed(self.link, message))

    @property
    def link(self) -> str | None:
        return None

    @contextlib.contextmanager
    def contained(self, now: float) -> Iterator[None]:
        """Whatever goes wrong inside fails this task, and no other."""
        try:
            yield
        except OSError as error:
            self.fail(explain(error), now)
        except Exception as error:
            self.fail(str(error) if isinstance(error, StoreError | Refused) else excuse(error), now)

    @abstractmethod
    def _begin(self, now: float) -> None:
        """Starts the work, once the task has claimed its roles."""

    def _run(self, queue: str, work: Callable[[], T], done: Callable[[T, float], object]) -> None:
        attempt = self._attempt

        def succeeded(result: T, now: float) -> None:
            if attempt is self._attempt:
                with self.contained(now):
                    done(result, now)

        def failed(error: Exception, now: float) -> None:
            if attempt is self._attempt:
                with self.contained(now):
                    raise error

        self._host.run(queue, work, succeeded, failed)
