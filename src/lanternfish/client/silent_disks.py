"""Tells a client's listeners who is waiting for a disk that hangs."""

from collections.abc import Iterable

from lanternfish.client.events import WaitingEvent
from lanternfish.client.task import TaskContext
from lanternfish.host import PathQueue
from lanternfish.swarm.wait import silent_disk_reason


async def report_silent_disks(client: TaskContext, all_in_home: Iterable[TaskContext]) -> None:
    """Each task reports its own wait. Any other, such as a request's that has no task yet, is the node's."""
    watchdog, reported = client.host.watchdog, set[str]()
    while True:
        await watchdog.news.wait()
        unclaimed = {queue for queue in watchdog.silent if isinstance(queue, PathQueue)}
        for one in [*all_in_home]:
            for task in *one.transfers.values(), *one.one_shot_tasks.values():
                if one is client:
                    task.report_silent_disk()
                unclaimed.difference_update(task.watched_queues())
        # A daemon's followers wait for other disks, so there only the command that asks is told.
        for queue in () if client.library.database.for_daemon else sorted(unclaimed - reported):
            client.dispatch_event(WaitingEvent("disk", silent_disk_reason(queue).cause, None), [])
        reported = {*unclaimed}
