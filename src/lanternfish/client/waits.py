"""Says why a transfer is not running, and tells its listeners each time that the reason changes."""

from collections.abc import Iterable, Mapping, Sequence

from lanternfish.client.download_queue import MAX_ACTIVE_DOWNLOADS
from lanternfish.client.events import WaitingEvent
from lanternfish.client.task import Task, TransferTask

WAITING_FOR_NETWORK = WaitingEvent("network", "no invitation has been accepted yet", None)
WAITING_FOR_CONFIRMATION = WaitingEvent(
    "home",
    "this home has been copied or restored. See what it holds with `lanternfish home show`, and let it go on"
    " with `lanternfish home confirm`",
    None,
)


_WAITING_FOR_KEY = WaitingEvent(
    "queue", "another command, such as `rekey`, is using the catalogue's key", None
)
KEY_POLL_INTERVAL_S = 1.0


async def wait_for_catalogue_key(task: TransferTask) -> None:
    """Lets a publication that is resumed outlast a command without a node, which may hold the key's lock."""

    def is_taken() -> bool:
        return not library.roles.is_claimed_in_home("catalogue") and library.home.is_role_locked("catalogue")

    library, host = task.client.library, task.host
    while await host.await_blocking_job("roles", is_taken):
        if _WAITING_FOR_KEY not in task.latest_events():
            task.emit_event(_WAITING_FOR_KEY)
        await host.sleep(KEY_POLL_INTERVAL_S)


class Waits:
    """Remembers the stage at which each stopped transfer waits. `suspension` is the whole node's wait."""

    def __init__(self, repairing: Sequence[str]) -> None:
        self.suspended_at = 0.0
        self._repairing = repairing
        self._stages: dict[Task, str] = {}

    def obstacle(
        self, task: TransferTask, suspension: WaitingEvent | None, now: float
    ) -> WaitingEvent | None:
        """Returns why a transfer may not run, whatever its place in the queue."""
        if suspension is WAITING_FOR_CONFIRMATION:
            return suspension
        if task.transfer.paused:
            return WaitingEvent("paused", f"continue it with `lanternfish resume {task.id}`", None, task.link)
        if any(map(task.must_stop_for_repair, self._repairing)):
            return WaitingEvent("repair", "`verify` is repairing it", None, task.link)
        if cause := task.why_withheld():
            return WaitingEvent("excluded", cause, None, task.link)
        if suspension:
            retry_s = suspension.retry_s and round(suspension.retry_s - (now - self.suspended_at))
            return WaitingEvent(suspension.stage, suspension.cause, retry_s)
        return None

    def reason(self, task: Task, suspension: WaitingEvent | None, now: float) -> WaitingEvent | None:
        """Returns why a transfer is not running, or None if it is running, has failed or has finished."""
        if task.is_running or task.failure or task.is_finished or not isinstance(task, TransferTask):
            return None
        if wait := self.obstacle(task, suspension, now):
            return wait
        if self._stages.get(task) == "update":
            return WaitingEvent("update", "a new edition is about to replace it", None, task.link)
        if self._stages.get(task) != "queue":  # It is about to start.
            return None
        checks = "other saved downloads are being checked first"
        return WaitingEvent(
            "queue",
            checks if task.goal_reached else f"{MAX_ACTIVE_DOWNLOADS} downloads are running",
            None,
            task.link,
        )

    def reconsider(self, tasks: Iterable[Task], stages: Mapping[Task, str]) -> dict[Task, str | None]:
        """Forgets why these tasks wait, except for their new `stages`, and returns the former ones."""
        earlier = {task: self._stages.pop(task, None) for task in tasks}
        self._stages |= stages
        return earlier

    def report(self, task: Task, wait: WaitingEvent | None, earlier_stage: str | None) -> None:
        if wait and wait.link:
            self._stages[task] = wait.stage
            if earlier_stage != wait.stage:
                task.emit_event(wait)

    def forget(self, task: Task) -> None:
        self._stages.pop(task, None)
