"""All that a client can say. In JSON, "event" names the class, and the other fields keep their names."""

from typing import Any, get_args

import msgspec

from lanternfish.host import Event as Report
from lanternfish.store import PartialCopySize


class _Event(msgspec.Struct, frozen=True, tag_field="event", omit_defaults=True):
    def __repr__(self) -> str:
        """Leaves out links and names, which must stay out of logs."""
        return f"<{type(self).__name__}>"


class Waiting(_Event, tag="waiting", frozen=True):
    stage: str
    cause: str
    retry_s: float | None
    link: str | None = None  # None if it holds up the whole node

    def described(self) -> dict[str, Any]:
        """The wait as a summary shows it."""
        return {"stage": self.stage, "cause": self.cause, "retry_s": self.retry_s}


class Failed(_Event, tag="failed", frozen=True):
    link: str | None
    message: str


class ManifestArrived(_Event, tag="manifest", frozen=True):
    link: str
    name: str
    files: int
    total_bytes: int


class Progress(_Event, tag="progress", frozen=True):
    link: str
    verified_bytes: int
    total_bytes: int


class Repairing(_Event, tag="repairing", frozen=True):
    link: str
    pieces: int
    message: str


class SetAside(_Event, tag="set_aside", frozen=True):
    link: str
    path: str
    message: str


class Saved(_Event, tag="saved", frozen=True):
    link: str
    path: str
    part: PartialCopySize | None = None  # None if the whole collection is there


class Reading(_Event, tag="reading", frozen=True):
    message: str


class Sharing(_Event, tag="sharing", frozen=True):
    name: str
    link: str


class Changed(_Event, tag="changed", frozen=True):
    link: str
    message: str


class Damaged(_Event, tag="damaged", frozen=True):
    name: str
    link: str
    pieces: int
    message: str


class Listed(_Event, tag="listed", frozen=True):
    name: str
    files: list[tuple[str, int]]  # each one's path and size


class Pong(_Event, tag="pong", frozen=True):
    seq: int
    rtt_ms: float


class Published(_Event, tag="published", frozen=True):
    link: str
    edition: int
    signer: str


class Outdated(_Event, tag="outdated", frozen=True):
    link: str
    message: str


class NewEdition(_Event, tag="edition", frozen=True):
    link: str
    edition: int
    message: str


class Mirrored(_Event, tag="mirrored", frozen=True):
    link: str
    edition: int
    message: str


class Holdings(_Event, tag="holdings", frozen=True):
    link: str
    collections: int
    total_bytes: int
    message: str


class Released(_Event, tag="released", frozen=True):
    link: str
    message: str


class Kept(_Event, tag="kept", frozen=True):
    link: str
    message: str


class Fixity(_Event, tag="fixity", frozen=True):
    entry: dict[str, Any]  # as it was added to the log


class Notice(_Event, frozen=True):
    """News of the node or the network, such as a cheating authority, that a client merely passes on."""

    report: Report


Event = (
    Waiting
    | Failed
    | ManifestArrived
    | Progress
    | Repairing
    | SetAside
    | Saved
    | Reading
    | Sharing
    | Changed
    | Damaged
    | Listed
    | Pong
    | Published
    | Outdated
    | NewEdition
    | Mirrored
    | Holdings
    | Released
    | Kept
    | Fixity
    | Notice
)

_CLASSES = {kind.__struct_config__.tag: kind for kind in get_args(Event) if kind is not Notice}


def from_json(report: Report) -> Event:
    """Fields that this version does not know are left out, since a daemon may be newer than a command."""
    if (kind := _CLASSES.get(report["event"])) is None:
        return Notice(report)
    event: Event = kind(**{name: report[name] for name in kind.__struct_fields__ if name in report})
    return event


def to_json(event: Event) -> dict[str, Any]:
    report: Report = event.report if isinstance(event, Notice) else msgspec.to_builtins(event)
    return report
