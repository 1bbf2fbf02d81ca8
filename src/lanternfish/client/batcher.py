"""Lets tasks share one performance of a step whose cost hardly depends on how many take part."""

from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

from lanternfish.host import ConditionVariable, Host

ItemT = TypeVar("ItemT")
Step = Callable[[list[ItemT]], Awaitable[object]]

MAX_BATCH_ITEMS = 256  # Further items begin another batch, so that no step keeps others waiting for long.


class _Batch(Generic[ItemT]):
    def __init__(self, host: Host) -> None:
        self.items: dict[object, ItemT] = {}  # By the task that waits for each.
        self.has_succeeded: bool | None = None
        self.news = ConditionVariable(host)


class Batcher(Generic[ItemT]):
    """Gathers items for a step that takes effect either for all of them or for none."""

    def __init__(self) -> None:
        self._open: _Batch[ItemT] | None = None

    async def perform(self, host: Host, item: ItemT, step: Step[ItemT], delay_s: float) -> None:
        """Performs the step for an item, together with those that arrive within `delay_s` of the first.

        If that fails, it is repeated for each item alone, so that only the task at fault gets the exception.
        """
        if not (delay_s and await self._join(host, item, step, delay_s)):
            await step([item])

    async def _join(self, host: Host, item: ItemT, step: Step[ItemT], delay_s: float) -> bool:
        if self._open is None or len(self._open.items) >= MAX_BATCH_ITEMS:
            self._open = _Batch(host)
            host.spawn(self._close_after(host, self._open, step, delay_s))
        batch, task = self._open, host.current_task()
        batch.items[task] = item
        try:
            await batch.news.wait_until(lambda: batch.has_succeeded is not None)
        finally:
            del batch.items[task]
        return bool(batch.has_succeeded)

    async def _close_after(self, host: Host, batch: _Batch[ItemT], step: Step[ItemT], delay_s: float) -> None:
        await host.sleep(delay_s)
        if self._open is batch:
            self._open = None
        try:
            if batch.items:
                await step([*batch.items.values()])
            batch.has_succeeded = True
        except Exception:
            batch.has_succeeded = False
        batch.news.notify()
