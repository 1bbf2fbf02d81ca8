"""The daemon's transfers on disk: `library.json` says what they are, and `progress.json` how far they are.

The second is apart because it is written before any figure is shown, and the first can run to megabytes.
"""

import contextlib
import json
import os
import re
import threading
import zlib
from collections.abc import Iterable, Iterator
from typing import Annotated, Any

import msgspec

from lanternfish.archive.pointer import CatalogueUri
from lanternfish.client.transfers import ResumeData
from lanternfish.manifest import ShareUri
from lanternfish.runtime.damage import set_aside
from lanternfish.runtime.errors import Refused, explain
from lanternfish.runtime.home import Home
from lanternfish.runtime.units import MAX_SIZE

RESUME_FILE = "library.json"
PROGRESS = "progress.json"

Size = Annotated[int, msgspec.Meta(ge=0)]


class TransferList:
    def __init__(self, home: Home) -> None:
        self._home = home
        self._noted = self._written = {RESUME_FILE: "", PROGRESS: ""}
        self._lines: dict[str, tuple[dict[str, Any], str]] = {}  # by id: a record, and its text
        self._writing = threading.Lock()

    def load(self) -> list[ResumeData]:
        """Loads the transfers, and blocks. Damage costs only the records that it touches."""
        path = self._home.path / RESUME_FILE
        try:
            text = path.read_bytes().decode(errors="replace")
        except FileNotFoundError:
            return []
        transfers = {resume_data.id: resume_data for resume_data in _sound_resume_data(text)}
        if len(transfers) != _count_records(text):
            advice = "Add again any collection that `lanternfish list` lacks; none of their data is lost."
            set_aside(path, advice, in_place=True)
        # Without this file the figures are merely a little old, until each download has opened its store.
        with contextlib.suppress(OSError, ValueError, msgspec.DecodeError):
            stored = (self._home.path / PROGRESS).read_bytes()
            for id, figures in msgspec.json.decode(stored, type=dict[str, tuple[Size, Size]]).items():
                if id in transfers and not transfers[id].saved and figures[0] <= figures[1]:
                    transfers[id].verified_bytes, transfers[id].total_bytes = figures
        return list(transfers.values())

    def note(self, transfers: Iterable[ResumeData]) -> None:
        transfers = list(transfers)
        # Encoding thousands of records for a change to one would hold up the loop.
        earlier, self._lines = self._lines, {}
        for record in msgspec.to_builtins(transfers):
            line = earlier.get(record["id"])
            if line is None or line[0] != record:
                line = record, json.dumps(record | {"crc": _crc(record)})
            self._lines[record["id"]] = line
        text = f"[{', '.join(text for _, text in self._lines.values())}]\n"
        self._noted = {RESUME_FILE: text, PROGRESS: _progress(transfers)}

    def note_progress(self, transfers: Iterable[ResumeData]) -> None:
        self._noted = self._noted | {PROGRESS: _progress(transfers)}

    @property
    def behind(self) -> bool:
        return self._noted != self._written

    def save(self) -> None:
        """Blocks until all that was noted is safely on disk."""
        if not self.behind:
            return
        with self._writing:
            for name, text in self._noted.items():
                if text != self._written[name]:
                    try:
                        self._home.write(name, text)
                    except OSError as error:
                        raise Refused(
                            f"A restart would forget the latest changes: {explain(error)}"
                        ) from None
                    self._written = self._written | {name: text}


def _progress(transfers: Iterable[ResumeData]) -> str:
    unfinished = (one for one in transfers if one.kind == "get" and one.total_bytes and not one.saved)
    return json.dumps({one.id: (one.verified_bytes, one.total_bytes) for one in unfinished}) + "\n"


def _crc(record: dict[str, Any]) -> int:
    """A record's checksum.

    Most flipped bits leave valid JSON, which then names another folder or other files.
    """
    return zlib.crc32(json.dumps(record, sort_keys=True).encode())


def _count_records(text: str) -> int | None:
    with contextlib.suppress(ValueError, RecursionError):
        if isinstance(records := json.loads(text), list):
            return len(records)
    return None


def _sound_resume_data(text: str) -> Iterator[ResumeData]:
    """Parses each record by itself. Quotes in a string are escaped, so no name can pass for a record."""
    decoder, unchecked = json.JSONDecoder(), '"crc":' not in text  # as the first release wrote it
    for start in re.finditer(r'\{\s*"kind"', text):
        with contextlib.suppress(ValueError, RecursionError, msgspec.ValidationError):
            record, _ = decoder.raw_decode(text, start.start())
            whole = record.pop("crc", None) == _crc(record) or unchecked
            resume_data = msgspec.convert(record, ResumeData)
            if resume_data.kind == "mirror":
                CatalogueUri.parse(resume_data.link or "")
                # Earlier releases accepted any number, and then failed on it at every start.
                resume_data.disk = resume_data.disk and min(resume_data.disk, MAX_SIZE)
            elif resume_data.kind == "get" or (resume_data.kind == "share" and resume_data.link):
                ShareUri.parse(resume_data.link or "")
            usable = os.path.isabs(resume_data.path) and b"\0" not in os.fsencode(resume_data.path)
            if usable and resume_data.kind in ("get", "share", "publish", "mirror") and whole:
                yield resume_data
