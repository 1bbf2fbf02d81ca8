"""A user's transfers, and which of them should be running.

The daemon keeps its library in `library.json`. A command that works alone has one too, and forgets it.
"""

import dataclasses
import json
import logging
import os
import threading
from dataclasses import dataclass
from pathlib import Path

import msgspec

from lanternfish.daemon.driver import Driver
from lanternfish.daemon.errors import Refused, explain
from lanternfish.daemon.home import Home
from lanternfish.daemon.meter import Meter
from lanternfish.daemon.transfers import Get, Record, Share, Transfer
from lanternfish.daemon.turns import Turns
from lanternfish.daemon.units import show_size
from lanternfish.directory import Network, Side
from lanternfish.host import Event, ignore
from lanternfish.node.user import UserNode

log = logging.getLogger(__name__)

FILE = "library.json"

# A disk may be plugged in again, or a folder cleared, with nobody there to say `resume`.
RETRY_AFTER = 120
REVIEW_INTERVAL = 10


@dataclass(frozen=True, slots=True)
class Limits:
    upload: float | None = None  # bytes a second
    download: float | None = None
    monthly: int | None = None  # bytes, in both directions together


class Library:
    def __init__(
        self, driver: Driver, home: Home, network: Network, limits: Limits, *, lasting: bool
    ) -> None:
        now = driver.now()
        self.home = home
        self.limits = limits
        self.user = UserNode(driver.host, network, now)
        self.user.limit(limits.upload, limits.download)
        self.transfers: dict[str, Transfer] = {}  # by id, oldest first
        self.meter = (
            Meter(driver, home, "user", limits.monthly, self.changed) if lasting or limits.monthly else None
        )
        self._host = driver.host
        self._lasting = lasting
        self._closed = False
        self._held_back = False
        self._turns = Turns(Get.is_stuck)
        self._text = self._written = ""
        self._writing = threading.Lock()
        self._timer = self._host.timer(self._review, now)
        driver.listeners.append(self._hear)
        if lasting:
            self._enter(Side.DOWNLOAD)
            for record in _load(home.path / FILE):
                self._admit(record)

    def add(self, record: Record, now: float) -> Transfer:
        """Asking again for what is there already resumes it, and widens it if more is asked for."""
        path, home = Path(os.path.realpath(record.path)), self.home.path.resolve()
        if record.kind == "share" and (home.is_relative_to(path) or path.is_relative_to(home)):
            raise Refused(f"{path} holds this node's keys and history. Share only folders that do not.")
        old = self.with_link(record.link) if record.link else self._share_of(record.path)
        if old is None:
            old = self._admit(record)
        elif (old.record.kind, old.record.path) != (record.kind, record.path):
            raise Refused(f"That collection is already in {old.record.path}. First: remove {old.record.id}")
        elif old.record.public != record.public:
            raise Refused(f"That is already shared, in the other way. First: remove {old.record.id}")
        elif isinstance(old, Get) and (record.files != [] or record.only):
            self._widen(old, record, now)
        self.pause(old, False, now)
        return old

    def pause(self, transfer: Transfer, paused: bool, now: float) -> None:
        transfer.record.paused, transfer.error = paused, None
        self.changed(now)

    def remove(self, transfer: Transfer, now: float) -> None:
        transfer.stop(now)
        del self.transfers[transfer.record.id]
        self.changed(now)

    def with_link(self, link: str) -> Transfer | None:
        return next((one for one in self.transfers.values() if one.record.link == link), None)

    def limit_wait(self, now: float) -> dict[str, object] | None:
        """Why nothing is running, if the month's limit is the reason."""
        if not (self.meter and self.meter.spent):
            return None
        cause = f"all of this month's {show_size(self.meter.limit or 0)} is used; --monthly-limit raises it"
        return {"stage": "monthly limit", "cause": cause, "retry_s": round(self.meter.renews_in(now))}

    def changed(self, now: float) -> None:
        """Starts and stops whatever should be, and has the records saved."""
        if self._closed:
            return
        wait = self.limit_wait(now)
        if wait and not self._held_back:
            self._host.report("waiting", **wait)
        self._held_back = bool(wait)
        ready = [t for t in self.transfers.values() if not (wait or t.record.paused or t.error or t.finished)]
        fetching = [transfer for transfer in ready if isinstance(transfer, Get) and transfer.needs_seeders]
        wanted = set(ready) - self._turns.must_wait(fetching, now)
        for transfer in self.transfers.values():
            if (transfer in wanted) != transfer.running:
                (transfer.start if transfer in wanted else transfer.stop)(now)
        if self._lasting:
            self.user.stand_by(not wait, now)
            self._note_records()
            if self._text != self._written:
                self._host.run("library", self.save, ignore, lambda error, _: log.warning("%s", error))

    def save(self) -> None:
        """Blocks until the records, as they last changed, are safely on disk."""
        with self._writing:
            if (text := self._text) != self._written:
                try:
                    self.home.write(FILE, text)
                except OSError as error:
                    raise Refused(f"A restart would forget the latest changes: {explain(error)}") from None
                self._written = text

    def stop(self, now: float) -> None:
        self._closed = True
        self.user.stand_by(False, now)
        for transfer in self.transfers.values():
            transfer.stop(now)

    def close(self) -> None:
        """After the loop has ended."""
        if self.meter:
            self.meter.close()
        if self._lasting:
            self._note_records()
            self.save()

    def _admit(self, record: Record) -> Transfer:
        self._enter(Side.DOWNLOAD if record.kind == "get" else Side.SEED)
        self.transfers[record.id] = transfer = (Get if record.kind == "get" else Share)(self, record)
        return transfer

    def _enter(self, side: Side) -> None:
        """Even while nothing runs: a node with no entry relays would fetch each list from a directory."""
        self.user.circuits(side)

    def _share_of(self, path: str) -> Transfer | None:
        return next(
            (t for t in self.transfers.values() if isinstance(t, Share) and t.record.path == path), None
        )

    @staticmethod
    def _widen(old: Get, asked: Record, now: float) -> None:
        record = old.record
        if record.saved or asked.only or (asked.seed, asked.circuits) != (record.seed, record.circuits):
            old.stop(now)  # to be started afresh, which also checks again whatever was saved
        record.seed, record.circuits, record.saved = record.seed or asked.seed, asked.circuits, None
        record.only, record.notice = record.only + asked.only, None
        old.choose(asked.files, now)

    def _note_records(self) -> None:
        self._text = json.dumps([dataclasses.asdict(one.record) for one in self.transfers.values()]) + "\n"

    def _hear(self, event: Event, now: float) -> None:
        if "link" in event and isinstance(transfer := self.with_link(event["link"]), Get):
            transfer.hear(event, now)

    def _review(self, now: float) -> None:
        self._timer.set(now + REVIEW_INTERVAL)
        for transfer in self.transfers.values():
            if transfer.error and now >= transfer.failed_at + RETRY_AFTER:
                transfer.error = None
        self.changed(now)


def _load(path: Path) -> list[Record]:
    try:
        return msgspec.convert(json.loads(path.read_bytes()), list[Record])
    except FileNotFoundError:
        return []
    except (ValueError, msgspec.ValidationError):
        raise Refused(
            f"{path} is damaged. Delete it and add the collections again; no data is lost."
        ) from None
