"""After a start, has each stored transfer compare the home's figures with its destination's.

There may be thousands. One that is started or shown reads its ledger at once, and the others take turns.
"""

from collections.abc import Awaitable, Callable, Collection, Iterable, Sequence
from functools import partial

from lanternfish.client.task import TaskContext, TransferTask

LEDGERS_PER_TURN = 64
MAX_TURN_S = 1.0  # The next turn then begins beside it, since its disk may hang.


def begin_reading_ledgers(
    client: TaskContext, tasks: Sequence[TransferTask]
) -> Callable[[], Awaitable[None]]:
    """Begins the first turn at once, and returns the service that runs the others."""

    async def read_in_turns() -> None:
        for at in range(LEDGERS_PER_TURN, len(tasks), LEDGERS_PER_TURN):
            await client.news.wait_until(partial(_have_looked, tasks[at - LEDGERS_PER_TURN : at]), MAX_TURN_S)
            _open(client, tasks[at : at + LEDGERS_PER_TURN])

    for task in tasks:
        task.ledger_awaited_until, task.has_read_ledger = None, False
    _open(client, tasks[:LEDGERS_PER_TURN])
    return read_in_turns


async def wait_for_ledgers(client: TaskContext, tasks: Collection[TransferTask]) -> bool:
    """Waits a while until these have read their own disks, and returns whether there was any to wait for."""
    _open(client, tasks)
    unread = [task for task in tasks if not task.has_looked_at_destination]
    left = max((task.ledger_awaited_until or 0 for task in unread), default=0) - client.host.now
    if is_due := bool(unread) and left > 0:
        await client.news.wait_until(partial(_have_looked, unread), left)
    return is_due


def _open(client: TaskContext, tasks: Iterable[TransferTask]) -> None:
    for task in tasks:
        if client.transfers.get(task.id) is task:
            task.read_progress_from_ledger()


def _have_looked(tasks: Iterable[TransferTask]) -> bool:
    return all(task.has_looked_at_destination for task in tasks)
