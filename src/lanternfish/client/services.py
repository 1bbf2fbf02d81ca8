"""What the client's background services may use of it. They belong to no request."""

from collections.abc import Awaitable, Callable
from typing import Protocol

from lanternfish.client.events import WaitingEvent
from lanternfish.client.seeds import SeedingContext
from lanternfish.client.task import OneShotTask
from lanternfish.directory import Side


class ServiceContext(SeedingContext, Protocol):
    """The `Client` documents each member."""

    @property
    def suspension(self) -> WaitingEvent | None: ...

    def start_one_shot(
        self, work: Callable[[OneShotTask], Awaitable[object]], side: Side | None = ...
    ) -> OneShotTask: ...

    def release_one_shot(self, one_shot: OneShotTask, now: float) -> None: ...
