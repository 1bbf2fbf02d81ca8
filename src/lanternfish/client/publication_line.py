"""Commits publications in the order of their requests, without waiting for one whose disk hangs."""

from collections.abc import Callable

from lanternfish.host import Host, Semaphore, SilentDiskError, no_op_callback
from lanternfish.runtime.errors import Refused


class PublicationLine:
    """A publication that hangs is overtaken by the next, and is refused if its disk ever answers."""

    def __init__(self, host: Host) -> None:
        self._host = host
        self._turn = Semaphore(host, 1)
        self._overtaken = 0

    async def take_turn(self) -> tuple[str, Callable[[], None]]:
        """Returns the queue to use at once, and a check to make inside the transaction that commits."""

        def require_not_overtaken() -> None:
            if self._overtaken != earlier:
                raise Refused("A later publication went ahead while this one's disk did not answer.")

        with await self._turn.acquire():
            try:
                await self._host.await_job_unless_silent(self._queue, no_op_callback)
            except SilentDiskError:
                self._overtaken += 1
        earlier = self._overtaken
        return self._queue, require_not_overtaken

    @property
    def _queue(self) -> str:
        return f"validating publications {self._overtaken}"
