"""Builds the API's descriptions of transfers. Work proportional to a collection's size runs off the loop."""

import os
from collections import deque
from collections.abc import Collection
from dataclasses import dataclass, field
from functools import reduce
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from lanternfish import system
from lanternfish.client.client import FAILED_TRANSFER_RETRY_S, Client
from lanternfish.client.task import TransferTask
from lanternfish.client.tasks.download import DownloadTask
from lanternfish.client.tasks.publish import PublishTask
from lanternfish.client.tasks.share import SeedingTask
from lanternfish.host import PathQueue
from lanternfish.library.requests import DownloadRequest, MirrorCatalogueRequest
from lanternfish.library.rounds import union_of_files
from lanternfish.library.subscriptions import SubscriptionTable
from lanternfish.manifest import PIECE_SIZE, Manifest
from lanternfish.manifest.names import composed
from lanternfish.runtime.traffic_meter import TrafficMeter
from lanternfish.store import LOCAL_DISK, LocalCollection, PieceSet, join_manifest_path
from lanternfish.store.saved import DownloadRecord
from lanternfish.swarm.wait import silent_disk_reason

# The seconds of rate history that are kept for each transfer's chart.
RATE_HISTORY_S = 120
ETA_WINDOW_S = 10  # A download's remaining time is estimated from its mean rate over this many seconds.
# No remaining time is estimated if the current rate has fallen below the mean rate divided by this factor.
ETA_MAX_SLOWDOWN_FACTOR = 4
MAX_PIECE_MAP_CELLS = 440  # The most cells in the page's map of a download's pieces.

# The only content types that the browser may display directly. SVG is absent because it can contain scripts.
MIME_TYPE_BY_EXTENSION = {
    "mp3": "audio/mpeg",
    "m4a": "audio/mp4",
    "aac": "audio/aac",
    "flac": "audio/flac",
    "wav": "audio/wav",
    "ogg": "audio/ogg",
    "oga": "audio/ogg",
    "opus": "audio/ogg",
    "mp4": "video/mp4",
    "m4v": "video/mp4",
    "mov": "video/mp4",
    "webm": "video/webm",
    "mkv": "video/webm",
    "png": "image/png",
    "jpg": "image/jpeg",
    "jpeg": "image/jpeg",
    "gif": "image/gif",
    "webp": "image/webp",
    "avif": "image/avif",
    "bmp": "image/bmp",
}

# These files are served as attachments. The page fetches their bytes, and renders them as plain text, or
# in a sandbox.
DOCUMENT_KIND_BY_EXTENSION = (
    {"pdf": "pdf"}
    | dict.fromkeys(["tif", "tiff", "jp2", "j2k", "jpf", "jpx"], "image")
    | dict.fromkeys(
        ["txt", "text", "md", "csv", "tsv", "json", "xml", "srt", "vtt", "log", "html", "htm", "svg"], "text"
    )
)


def mime_type_of_file(name: str) -> str | None:
    return MIME_TYPE_BY_EXTENSION.get(_extension(name))


def media_kind_of_file(name: str) -> str | None:
    return (mime_type_of_file(name) or "").partition("/")[0] or DOCUMENT_KIND_BY_EXTENSION.get(
        _extension(name)
    )


def _extension(name: str) -> str:
    return name.rpartition(".")[2].lower() if "." in name else ""


@dataclass(frozen=True, slots=True)
class TransferSnapshot:
    """A snapshot of a transfer's manifest, selected files and stored pieces, for use on another thread."""

    manifest: Manifest
    chosen: frozenset[int] | None
    held: Collection[int]
    staging: Path | None = None  # A download's staging folder, whose record says which files are saved.
    shared_path: Path | None = None  # For a share, the file or folder.


@dataclass(slots=True)
class _RateHistory:
    """The recent transfer rates of one transfer, or of the whole node."""

    # The bytes transferred in each recent second.
    history: deque[int] = field(default_factory=lambda: deque(maxlen=RATE_HISTORY_S))
    total: int = 0

    def record_total_bytes(self, total: int) -> None:
        self.history.append(max(0, total - self.total))
        self.total = total

    def mean_bytes_per_s(self, seconds: int) -> int:
        recent = list(self.history)[-seconds:]
        return sum(recent) // len(recent) if recent else 0


class TransferStatusViews:
    """Describes the node and its transfers for the API, and records the history of their rates."""

    def __init__(self, client: Client, meter: TrafficMeter | None, now: float) -> None:
        self._meter = meter
        self._client = client
        self._rates: dict[str, _RateHistory] = {}  # The rate history of each transfer, by id.
        self._up, self._down = _RateHistory(), _RateHistory()
        self._timer = client.host.timer(self._sample, now + 1)

    def describe_all_transfers(self, now: float) -> dict[str, Any]:
        client = self._client
        directory_client = client.user_node.directory_client if client.is_connected else None
        warnings = client.user_node.warnings(now) if client.is_connected else []
        relays = directory_client and directory_client.current
        return {
            "upgrade": directory_client and directory_client.upgrade_advice.warning,
            "blocked": directory_client.wait_reason
            if directory_client and directory_client.is_offline
            else None,
            "warnings": [*filter(None, [*warnings, client.library.database.warning])],
            "hung_disks": sorted(
                {
                    silent_disk_reason(one).cause
                    for one in client.host.watchdog.silent
                    if isinstance(one, PathQueue)
                }
            ),
            "relays": len(relays.relays) if relays else None,
            "transport": client.user_node.tcp_fallback.transport if client.is_connected else None,
            "download_rate": self._down.mean_bytes_per_s(3),
            "upload_rate": self._up.mean_bytes_per_s(3),
            "download_limit": client.limits.download,
            "upload_limit": client.limits.upload,
            "month": {
                "used_bytes": self._meter and self._meter.bytes_used_this_month,
                "limit_bytes": client.limits.monthly,
            },
        }

    def summarise_transfer(self, transfer: TransferTask, now: float) -> dict[str, Any]:
        request, known, activity = (
            transfer.transfer.request,
            transfer.resume_data,
            self._activity(transfer, now),
        )
        rates = self._rates.get(transfer.id, _RateHistory()) if transfer.is_running else _RateHistory()
        under_way = activity["state"] == "downloading" and known.verified_bytes
        pace = rates.mean_bytes_per_s(ETA_WINDOW_S) if under_way and not activity.get("waiting") else 0
        if rates.mean_bytes_per_s(3) * ETA_MAX_SLOWDOWN_FACTOR < pace:
            pace = 0
        is_away = isinstance(transfer, DownloadTask) and transfer.missing_files_event
        saved = known.saved if transfer.goal_reached and not is_away else None
        if isinstance(transfer, DownloadTask) and not (
            transfer.has_read_ledger or (saved and not known.part)
        ):
            known = replace(known, total_bytes=None)  # The figure that was last shown stands meanwhile.
        if isinstance(transfer, DownloadTask) and saved and transfer.request.files and not known.part:
            transfer.contents.load_manifest_and_pieces(now)
        notices = [known.notice or transfer.transfer.refusal]
        if isinstance(transfer, DownloadTask) and saved and (deleted := transfer.deletions):
            notices.append(deleted.notice)
            known = replace(known, part=deleted.rest)
        if error := transfer.transfer.passed_over:
            notices.append(f"An earlier request for it has failed, and is not tried again: {error}")
        if isinstance(transfer, DownloadTask):
            notices.append(transfer.takedown_notice)
            if transfer.is_running and (why := self._client.why_not_seeded(transfer.transfer)):
                notices.append(f"It is not seeded at present, since {why}.")
        newer = (
            self._client.newer_editions.by_link.get(request.link)
            if isinstance(request, DownloadRequest)
            else None
        )
        return {
            "id": transfer.id,
            "kind": request.__struct_config__.tag,
            "round": transfer.transfer.latest_round,
            "name": known.name,
            "link": transfer.link,
            "path": transfer.path,
            "saved": saved,
            "part": known.part if saved else None,
            "public": request.public,
            "seed": isinstance(transfer, DownloadTask) and any(one.seed for one in transfer.open_requests),
            "background": request.background
            if isinstance(request, DownloadRequest)
            else isinstance(request, MirrorCatalogueRequest),
            "verified_bytes": known.verified_bytes,
            "total_bytes": known.total_bytes,
            "state": activity["state"],
            "rate": rates.mean_bytes_per_s(3),
            "left_s": round(((known.total_bytes or 0) - known.verified_bytes) / pace) if pace else None,
            "waiting": activity.get("waiting"),
            "error": transfer.error,
            "question": transfer.late_question if isinstance(transfer, SeedingTask) else None,
            "newer_edition": newer and newer._asdict(),
            "notice": " ".join(filter(None, notices)) or None,
            "takedown": transfer.describe_takedown() if isinstance(transfer, PublishTask) else None,
            **transfer.extra_summary(),
            "taken_down_by": transfer.transfer.taken_down_by,
        }

    def transfer_details(
        self, transfer: TransferTask, contents: TransferSnapshot | None, now: float
    ) -> dict[str, Any]:
        """Returns the fields that `show` adds to a transfer's summary, except for the map of pieces."""
        collections = transfer.collection_paths_and_links if isinstance(transfer, PublishTask) else []
        return {
            "file_count": len(contents.manifest.files) if contents else None,
            "collections": [{"path": path, "link": link} for path, link in collections],
            "history": list(self._rates.get(transfer.id, _RateHistory()).history),
            "circuits": self._activity(transfer, now).get("circuits", []),
        }

    def snapshot_transfer(self, transfer: TransferTask, now: float) -> TransferSnapshot | None:
        files = None
        if isinstance(transfer, DownloadTask):
            transfer.contents.load_manifest_and_pieces(now)
            files = reduce(union_of_files, (one.files for one in transfer.open_requests))
        if transfer.manifest is None:
            return None
        held = (
            ()
            if isinstance(transfer, DownloadTask) and transfer.missing_files_event
            else transfer.stored_pieces()
        )
        if transfer.is_running and transfer.resume_data.verified_bytes and not held:
            # The piece store is still being opened. Reporting now would make the stored pieces seem lost.
            return None
        chosen = None if files is None else frozenset(files)
        staging = transfer.staging if isinstance(transfer, DownloadTask) else None
        return TransferSnapshot(
            transfer.manifest,
            chosen,
            held.copy() if isinstance(held, PieceSet) else held,
            staging,
            None if isinstance(transfer, DownloadTask) else Path(transfer.path),
        )

    def _activity(self, transfer: TransferTask, now: float) -> dict[str, Any]:
        if error := transfer.error:
            retry_s = (
                max(1, round(transfer.failed_at + FAILED_TRANSFER_RETRY_S - now))
                if transfer.failure
                else None
            )
            return {"state": "failed", "waiting": {"stage": "failed", "cause": error, "retry_s": retry_s}}
        if isinstance(transfer, DownloadTask) and (absence := transfer.missing_files_event):
            return {"state": "waiting", "waiting": absence.summary_fields()}
        if transfer.is_running:
            disk = transfer.full_disk_wait or transfer.silent_disk_wait
            return transfer.activity_status(now) | ({"waiting": disk.summary_fields()} if disk else {})
        if transfer.is_finished:
            return {"state": "saved"}
        if transfer.transfer.paused:
            return {"state": "paused"}
        wait = self._client.wait_reason(transfer, now)
        return {"state": "waiting", "waiting": wait and wait.summary_fields()}

    def _sample(self, now: float) -> None:
        self._timer.set(now + 1)
        if self._meter:
            self._up.record_total_bytes(self._meter.bytes_sent)
            self._down.record_total_bytes(self._meter.bytes_received)
        self._rates = {id: self._rates.get(id) or _RateHistory() for id in self._client.transfers}
        for id, transfer in self._client.transfers.items():
            activity = transfer.activity_status(now) if transfer.is_running else {}
            if "sent_bytes" in activity:
                self._rates[id].record_total_bytes(activity["sent_bytes"])
            else:
                self._rates[id].history.append(activity.get("rate", 0))


def render_piece_map(contents: TransferSnapshot | None) -> dict[str, Any]:
    """Draws a download's pieces as text, with one character for each group of adjacent pieces.

    `#` means all verified, `+` some verified, `.` none verified, and a space means not selected.
    """
    if contents is None:
        return {"map": "", "held": 0, "wanted": 0}
    manifest, held = contents.manifest, contents.held
    count = manifest.piece_count
    wanted: Collection[int] = range(count)
    if contents.chosen is not None:
        wanted = PieceSet(piece for file in contents.chosen for piece in manifest.pieces_of_file(file))
    marks = min(count, MAX_PIECE_MAP_CELLS)
    text, total = "", 0
    for mark in range(marks):
        run = [
            piece in held
            for piece in range(mark * count // marks, (mark + 1) * count // marks)
            if piece in wanted
        ]
        total += sum(run)
        text += " " if not run else "#" if all(run) else "+" if any(run) else "."
    return {"map": text, "held": total, "wanted": len(wanted)}


def list_files(
    contents: TransferSnapshot, indices: list[int] | None, search: str, offset: int, limit: int
) -> dict[str, Any]:
    manifest, search = contents.manifest, composed(search).casefold()
    matches: Collection[int] = range(len(manifest.files))
    if indices is not None:
        matches = [index for index in indices if index in matches]
    if search:
        matches = [
            index for index in matches if search in composed("/".join(manifest.files[index].path)).casefold()
        ]
    files = [_file(contents, index) for index in list(matches)[offset : offset + limit]]
    saved = _saved_files(contents, [one["index"] for one in files if one["verified_bytes"] == one["size"]])
    return {"matches": len(matches), "files": [one | {"saved": one["index"] in saved} for one in files]}


def with_descriptions(
    listing: dict[str, Any], table: SubscriptionTable, link: str, catalogue: str, *, in_full: bool
) -> dict[str, Any]:
    """Adds `about` to the described files. Unless it is `in_full`, that lacks the long `description`."""
    described = table.describe_files(link, [catalogue])
    for file in listing["files"]:
        if about := described.get(file["path"]):
            file["about"] = (about if in_full else replace(about, description=None)).specified_elements()
    return listing


def _saved_files(contents: TransferSnapshot, received: list[int]) -> set[int]:
    """Returns those of the received files that are in their folder now."""
    manifest, staging = contents.manifest, contents.staging
    if staging is None:
        if contents.shared_path is None:
            return {*received}
        shared = LocalCollection(contents.shared_path, manifest, received)
        return {i for i in received if os.path.exists(system.to_long_path_form(shared.path_of(i)))}
    collection = LocalCollection(join_manifest_path(staging.parent.parent, manifest.name), manifest, received)
    try:
        marks = DownloadRecord(LOCAL_DISK, staging, None).saved_file_flags(manifest)
        return {i for i in received if any(marks[i : i + 1]) and LOCAL_DISK.stat(collection.path_of(i))}
    except OSError:
        return set()


def _file(contents: TransferSnapshot, index: int) -> dict[str, Any]:
    path, size, _ = contents.manifest.files[index]
    pieces = enumerate(contents.manifest.pieces_of_file(index))
    return {
        "index": index,
        "path": "/".join(path),
        "size": size,
        "wanted": contents.chosen is None or index in contents.chosen,
        "verified_bytes": sum(
            min(PIECE_SIZE, size - at * PIECE_SIZE) for at, piece in pieces if piece in contents.held
        ),
        "media": media_kind_of_file(path[-1]),
    }
