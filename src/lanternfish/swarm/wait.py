"""The reason why a transfer is waiting, in words for the user."""

from dataclasses import dataclass, field

from lanternfish.host import PathQueue
from lanternfish.manifest import shown


@dataclass(frozen=True, slots=True)
class WaitReason:
    """The reason why a transfer is waiting.

    Instances with the same reason compare equal, so that each reason is reported only once.
    """

    stage: str
    cause: str
    # The approximate number of seconds until the next attempt.
    retry_s: float | None = field(default=None, compare=False)


# A download that reports this is slow, but not stalled.
TRICKLING = WaitReason("transfer", "data is arriving, but too slowly to have completed a piece")


def silent_disk_reason(queue: str) -> WaitReason:
    """Returns the reason of whoever waits for a job queue that has stopped moving."""
    disk = f"the disk that holds {shown(queue.path)}" if isinstance(queue, PathQueue) else "a disk"
    return WaitReason("disk", f"{disk} has not answered. Check it and its connection")
