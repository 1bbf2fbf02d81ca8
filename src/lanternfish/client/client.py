"""A user's transfers, and which of them should be running.

The daemon keeps its library in `library.json`. A command that works alone has one too, and forgets it.
"""

import contextlib
import logging
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

from lanternfish.client.download_queue import MAX_CHECKS_AT_ONCE, DownloadQueue
from lanternfish.client.transfer_list import TransferList
from lanternfish.client.transfers import Get, ResumeData, Share, Transfer, new_id
from lanternfish.directory import Network, Side
from lanternfish.host import Event, ignore
from lanternfish.node.user import UserNode
from lanternfish.runtime.driver import Driver
from lanternfish.runtime.errors import Refused
from lanternfish.runtime.home import Home
from lanternfish.runtime.traffic_meter import TrafficMeter

log = logging.getLogger(__name__)

T = TypeVar("T")

# A disk may be plugged in again, or a folder cleared, with nobody there to say `resume`.
RETRY_AFTER = 120
REVIEW_INTERVAL = 10

# `changed` looks at every transfer, so for each hundred of them, news is gathered for this long first.
GATHERING_TIME = 0.005


@dataclass(frozen=True, slots=True)
class Limits:
    upload: float | None = None  # bytes a second
    download: float | None = None
    monthly: int | None = None  # bytes, in both directions together


class Client:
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
            TrafficMeter(driver, home, "user", limits.monthly, self.changed)
            if lasting or limits.monthly
            else None
        )
        self._host = driver.host
        self._call = driver.call
        self._lasting = lasting
        self._closed = False
        self._held_back = False
        self._queue = DownloadQueue(Get.is_stuck)
        self._checks = DownloadQueue(Get.is_stuck, MAX_CHECKS_AT_ONCE)
        self._transfer_list = TransferList(home)
        self._timer = self._host.timer(self._review, now)
        driver.listeners.append(self._hear)
        if lasting:
            self._enter(Side.DOWNLOAD)
            for resume_data in self._transfer_list.load():
                self._admit(resume_data)

    def add(self, resume_data: ResumeData, now: float) -> Transfer:
        """Asking again for what is there already resumes it, and widens it if more is asked for."""
        if resume_data.kind == "share":
            self.home.refuse_to_share(Path(resume_data.path))
        old = self.with_link(resume_data.link) if resume_data.link else self._share_of(resume_data.path)
        if old is None:
            old = self._admit(resume_data)
        elif (old.resume_data.kind, old.resume_data.path) != (resume_data.kind, resume_data.path):
            raise Refused(
                f"That collection is already in {old.resume_data.path}. First: remove {old.resume_data.id}"
            )
        elif old.resume_data.public != resume_data.public:
            raise Refused(f"That is already shared, in the other way. First: remove {old.resume_data.id}")
        elif isinstance(old, Get) and (resume_data.files != [] or resume_data.only):
            self._widen(old, resume_data, now)
            old.insist(now)
        elif isinstance(old, Share):
            old.read_again(now)
        self.pause(old, False, now)
        return old

    def pause(self, transfer: Transfer, paused: bool, now: float) -> None:
        if isinstance(transfer, Get) and transfer.running and not paused:
            transfer.insist(now)
        transfer.resume_data.paused, transfer.error = paused, None
        self.changed(now)

    def remove(self, transfer: Transfer, now: float) -> None:
        transfer.stop(now)
        if isinstance(transfer, Share):
            transfer.withdraw()
        del self.transfers[transfer.resume_data.id]
        self.changed(now)

    def with_link(self, uri: str) -> Transfer | None:
        return next((one for one in self.transfers.values() if one.resume_data.link == uri), None)

    def limit_wait(self, now: float) -> dict[str, object] | None:
        """Why nothing is running, if the month's limit is the reason."""
        return self.meter.wait(now) if self.meter else None

    def changed(self, now: float) -> None:
        """Starts and stops whatever should be, and has the intents saved."""
        if self._closed:
            return
        wait = self.limit_wait(now)
        if wait and not self._held_back:
            self._host.report("waiting", **wait)
        self._held_back = bool(wait)
        ready = [
            t for t in self.transfers.values() if not (wait or t.resume_data.paused or t.error or t.finished)
        ]
        fetching = [transfer for transfer in ready if isinstance(transfer, Get) and transfer.needs_seeders]
        checking = [transfer for transfer in ready if isinstance(transfer, Get) and transfer.needs_checking]
        wanted = set(ready) - self._queue.must_wait(fetching, now) - self._checks.must_wait(checking, now)
        for transfer in self.transfers.values():
            if (transfer in wanted) != transfer.running:
                with transfer.contained(now):
                    (transfer.start if transfer in wanted else transfer.stop)(now)
        if self._lasting:
            self.user.stand_by(not wait, now)
            self._note_resume_data()
            if self._transfer_list.behind:
                self._host.run("library", self.save, ignore, lambda error, _: log.warning("%s", error))

    def advanced(self, now: float) -> None:
        """`changed`, for news that nobody is waiting to have saved."""
        if delay := len(self.transfers) // 100 * GATHERING_TIME:
            self._timer.set_by(now + delay)
        else:
            self.changed(now)

    def save(self) -> None:
        """Blocks until the intents, as they last changed, are safely on disk."""
        self._transfer_list.save()

    def tell(self, describe: Callable[[float], T]) -> T:
        """Off the loop. What `describe` saw on the loop is on disk before it is returned, so that no figure
        that somebody was shown is taken back by a crash."""

        def look(now: float) -> T:
            self._transfer_list.note_progress(one.resume_data for one in self.transfers.values())
            return describe(now)

        description = self._call(look)
        with contextlib.suppress(Refused):  # a full home must not hide the transfers as well
            self.save()
        return description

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
            self._note_resume_data()
            self.save()

    def _admit(self, resume_data: ResumeData) -> Transfer:
        self._enter(Side.DOWNLOAD if resume_data.kind == "get" else Side.SEED)
        while resume_data.id in self.transfers:
            resume_data.id = new_id()
        self.transfers[resume_data.id] = transfer = (Get if resume_data.kind == "get" else Share)(
            self, resume_data
        )
        return transfer

    def _enter(self, side: Side) -> None:
        """Even while nothing runs: a node with no guards would fetch each list from a directory."""
        self.user.circuits(side)

    def _share_of(self, path: str) -> Transfer | None:
        return next(
            (t for t in self.transfers.values() if isinstance(t, Share) and t.resume_data.path == path), None
        )

    @staticmethod
    def _widen(old: Get, asked: ResumeData, now: float) -> None:
        resume_data = old.resume_data
        if (
            resume_data.saved
            or asked.only
            or (asked.seed, asked.circuits) != (resume_data.seed, resume_data.circuits)
        ):
            old.stop(now)  # to be started afresh, which also checks again whatever was saved
        resume_data.seed, resume_data.circuits, resume_data.saved = (
            resume_data.seed or asked.seed,
            asked.circuits,
            None,
        )
        resume_data.only, resume_data.notice = resume_data.only + asked.only, None
        old.choose(asked.files, now)

    def _note_resume_data(self) -> None:
        self._transfer_list.note(one.resume_data for one in self.transfers.values())

    def _hear(self, event: Event, now: float) -> None:
        if "link" in event and isinstance(transfer := self.with_link(event["link"]), Get):
            with transfer.contained(now):
                transfer.hear(event, now)

    def _review(self, now: float) -> None:
        self._timer.set(now + REVIEW_INTERVAL)
        for transfer in self.transfers.values():
            if transfer.error and now >= transfer.failed_at + RETRY_AFTER:
                transfer.error = None
        self.changed(now)
