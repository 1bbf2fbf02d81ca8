"""The events that a client reports.

In JSON, the "event" field holds the class's tag, and the other fields keep their names.
"""

from typing import Any, get_args

import msgspec

from lanternfish.host import Event as Report
from lanternfish.store import PartialCopySize


class _Event(msgspec.Struct, frozen=True, tag_field="event", omit_defaults=True):
    """The base class of all events."""

    def __repr__(self) -> str:
        """Shows only the class name, because links and file names must not appear in logs."""
        return f"<{type(self).__name__}>"


class WaitingEvent(_Event, tag="waiting", frozen=True):
    """A task or the whole node cannot make progress at present, for the reason in `cause`."""

    stage: str
    cause: str
    retry_s: float | None
    link: str | None = None  # None if the whole node is waiting, and not just one transfer.

    def summary_fields(self) -> dict[str, Any]:
        """Returns the fields of this event that appear in a transfer's summary."""
        return {"stage": self.stage, "cause": self.cause, "retry_s": self.retry_s}


class TaskFailed(_Event, tag="failed", frozen=True):
    """A task has failed, or has failed to fetch one collection."""

    link: str | None
    message: str


class ManifestArrived(_Event, tag="manifest", frozen=True):
    """A download has received and verified its collection's list of files."""

    link: str
    name: str
    files: int
    total_bytes: int


class Progress(_Event, tag="progress", frozen=True):
    """The number of a download's bytes that have been verified and stored has changed."""

    link: str
    verified_bytes: int
    total_bytes: int


class RepairingPieces(_Event, tag="repairing", frozen=True):
    """A download has found damaged pieces on disk, and is fetching them again."""

    link: str
    pieces: int
    message: str


class FileMovedAside(_Event, tag="set_aside", frozen=True):
    """A file was moved to `path` instead of being overwritten or deleted."""

    link: str
    path: str
    message: str


class DownloadSaved(_Event, tag="saved", frozen=True):
    """A download has verified all its chosen files, and saved them at `path`."""

    link: str
    path: str
    # The size of the saved subset, or None if the whole collection was saved.
    part: PartialCopySize | None = None


class NewerEditionListed(_Event, tag="newer_edition", frozen=True):
    """A catalogue has replaced the collection that an unfinished download is fetching."""

    link: str
    newer_link: str
    message: str


class SeedingTakenDown(_Event, tag="taken_down", frozen=True):
    """A download is no longer seeded, because the catalogue that it came from has taken it down."""

    link: str
    catalogue: str
    message: str


class HashingStarted(_Event, tag="reading", frozen=True):
    """A path is being read and hashed so that it can be shared."""

    message: str


class ShareAnnounced(_Event, tag="sharing", frozen=True):
    """A collection has been announced, and downloaders can now find it by its link."""

    name: str
    link: str


class TransferChangedNotice(_Event, tag="changed", frozen=True):
    """A notice to the user that a transfer's files or links have changed."""

    link: str
    message: str


class SeededPiecesDamaged(_Event, tag="damaged", frozen=True):
    """Some pieces of a seeded collection no longer match their hashes, and are not being served."""

    name: str
    link: str
    pieces: int
    message: str


class FileListReceived(_Event, tag="listed", frozen=True):
    """The result of a request to list a collection's files."""

    name: str
    files: list[tuple[str, int]]  # Each file's path and its size in bytes.


class LinkResolved(_Event, tag="resolved", frozen=True):
    """The exact link for which a cited link stands, and the place that it names in that collection."""

    link: str
    path: str | None
    start: int | None
    newer_link: str | None = None  # The edition with which a followed catalogue has replaced it.
    notice: str | None = None


class PingReplyReceived(_Event, tag="pong", frozen=True):
    """A seeder has answered one probe of the `ping` command."""

    seq: int
    rtt_ms: float


class EditionPublished(_Event, tag="published", frozen=True):
    """An edition of the user's catalogue has been announced, and readers can now find it."""

    link: str
    edition: int
    signer: str


class CustodyChanged(_Event, tag="custody", frozen=True):
    """The mirrors that the publisher has named now hold all of its edition, or no longer do."""

    link: str
    safe: bool
    message: str


class OutdatedEditionOffered(_Event, tag="outdated", frozen=True):
    """Only an older edition was on offer, a newer one could not be recorded, or too few relays answered."""

    link: str
    message: str
    newest_edition: int | None = None  # The date of that newer one.


class MirrorFollowsNewEdition(_Event, tag="edition", frozen=True):
    """A mirror has started to follow an edition of its catalogue."""

    link: str
    edition: int
    message: str
    mirror: str | None = None  # The name by which the publisher can rely on this mirror.


class MirrorUpToDate(_Event, tag="mirrored", frozen=True):
    """A mirror has saved and is seeding everything that it chose from the current edition."""

    link: str
    edition: int
    message: str


class MirrorHoldingsReport(_Event, tag="holdings", frozen=True):
    """A mirror with a disk limit reports how many collections it is keeping, and their total size."""

    link: str
    collections: int
    total_bytes: int
    message: str


class MirrorCopyDeleted(_Event, tag="released", frozen=True):
    """A mirror has deleted its copy of a collection to make room for others."""

    link: str
    message: str


class MirrorCopyDeletionSkipped(_Event, tag="kept", frozen=True):
    """A mirror wanted to delete its copy of a collection to make room, but could not safely do so."""

    link: str
    message: str


class FixityCheckLogged(_Event, tag="fixity", frozen=True):
    """A fixity check, which verifies stored files against their hashes, has logged a result."""

    entry: dict[str, Any]  # The entry exactly as it was written to the fixity log.


class NodeNotice(_Event, frozen=True):
    """A report about the node or the network, such as a misbehaving authority, passed on unchanged."""

    report: Report


Event = (
    WaitingEvent
    | TaskFailed
    | ManifestArrived
    | Progress
    | RepairingPieces
    | FileMovedAside
    | DownloadSaved
    | NewerEditionListed
    | SeedingTakenDown
    | HashingStarted
    | ShareAnnounced
    | TransferChangedNotice
    | SeededPiecesDamaged
    | FileListReceived
    | LinkResolved
    | PingReplyReceived
    | EditionPublished
    | CustodyChanged
    | OutdatedEditionOffered
    | MirrorFollowsNewEdition
    | MirrorUpToDate
    | MirrorHoldingsReport
    | MirrorCopyDeleted
    | MirrorCopyDeletionSkipped
    | FixityCheckLogged
    | NodeNotice
)

_CLASSES = {kind.__struct_config__.tag: kind for kind in get_args(Event) if kind is not NodeNotice}


def event_from_json(report: Report) -> Event:
    """Converts a JSON report to an event.

    Unknown fields are ignored, because the daemon that sent the report may be newer than this program.
    """
    if (kind := _CLASSES.get(report["event"])) is None:
        return NodeNotice(report)
    event: Event = kind(**{name: report[name] for name in kind.__struct_fields__ if name in report})
    return event


def event_to_json(event: Event) -> dict[str, Any]:
    report: Report = event.report if isinstance(event, NodeNotice) else msgspec.to_builtins(event)
    return report
