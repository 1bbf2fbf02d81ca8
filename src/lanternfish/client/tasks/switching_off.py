"""Answers a publisher who asks whether it can switch off."""

from typing import Any

from lanternfish.archive.custody import ROLL_CALL_S
from lanternfish.client.task import TaskContext
from lanternfish.client.tasks.desk import Desk
from lanternfish.client.tasks.publish import PublishTask

POLL_INTERVAL_S = 0.25


async def wait_for_mirrors(client: TaskContext, patience: float) -> dict[str, Any] | None:
    """Says what mirrors hold of the edition that is being announced, or returns None if there is none.

    With any `patience`, only what named mirrors show from now on counts. If their last word was enough, they
    get the time of a roll call to repeat it.
    """

    def find_desk() -> Desk | None:
        return next((one.desk for one in client.publications_in_home() if isinstance(one, PublishTask)), None)

    host, desk = client.host, find_desk()
    found, asked_at = desk.describe() if desk else None, host.unix_time(host.now)
    deadline = host.now + (max(patience, ROLL_CALL_S) if patience and found and found["safe"] else patience)
    if desk and patience:
        desk.call_roll()
    while host.now < deadline:
        await host.sleep(min(POLL_INTERVAL_S, deadline - host.now))
        found = desk.describe() if (desk := find_desk()) else None
        if desk and found and found["safe"] and (found := desk.describe(asked_at))["safe"]:
            break
    return found
