"""A user's tasks, which of them should be running, and who hears of them.

Whoever drives the node passes its reports to `hear`, and gets typed events through `listeners`.
"""

import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Any

from lanternfish.client.download_queue import MAX_AT_ONCE, MAX_CHECKS_AT_ONCE, DownloadQueue
from lanternfish.client.errands import Errand, Request
from lanternfish.client.events import Event, Saved, Waiting, from_json
from lanternfish.client.storage import MIXED_SHARES, Storage
from lanternfish.client.task import Task, new_id
from lanternfish.client.transfers import Get, ResumeData, Share, Transfer
from lanternfish.directory import Network, Side
from lanternfish.host import Event as Report
from lanternfish.host import Host, ignore
from lanternfish.node.user import UserNode
from lanternfish.runtime.errors import Refused

# A disk may be plugged in again, or a folder cleared, with nobody there to say `resume`.
RETRY_AFTER = 120
REVIEW_INTERVAL = 10

# `changed` looks at every transfer, so for each hundred of them, news is gathered for this long first.
GATHERING_TIME = 0.005

Listener = Callable[[Event, list[Task], float], object]  # the tasks are those whose news it is, if any


@dataclass(frozen=True, slots=True)
class Limits:
    upload: float | None = None  # bytes a second
    download: float | None = None
    monthly: int | None = None  # bytes, in both directions together


class Client:
    def __init__(
        self,
        host: Host,
        network: Network,
        storage: Storage,
        limits: Limits,
        now: float,
        *,
        stand_by: float = 0,
    ) -> None:
        """For `stand_by` seconds after a download has been running, circuits are kept ready for the next."""
        self.host = host
        self.storage = storage
        self.limits = limits
        self.user = UserNode(host, network, now)
        self.user.limit(limits.upload, limits.download)
        self.receive = self.user.receive
        self.transfers: dict[str, Transfer] = {}  # by id, oldest first
        self.errands: dict[str, Errand] = {}
        self.listeners: list[Listener] = []
        self.on_change: Callable[[float], object] = ignore  # tasks or their resume data may have changed
        self._stand_by = stand_by
        self._downloading = False
        self._stand_by_until = -math.inf
        self._closed = False
        self._repairing: str | None = None
        self._outgoing: set[Task] = set()  # damaged downloads that are about to be replaced
        self._suspension: Waiting | None = None
        self._suspended_at = now
        self._held: dict[Task, str] = {}  # those that are paused or queued, with which of the two
        self._queue = DownloadQueue(Get.is_stuck)
        self._checks = DownloadQueue(Get.is_stuck, MAX_CHECKS_AT_ONCE)
        self._timer = host.timer(self._review, now)

    def restore(self, transfers: Iterable[ResumeData]) -> None:
        for resume_data in transfers:
            self._admit(resume_data)

    def add(self, resume_data: ResumeData, now: float) -> Transfer:
        """Adds a transfer.

        Asking again for one that exists resumes it, and widens it if more is asked for.
        """
        old = self._same_as(resume_data)
        for other in self.transfers.values():
            if {resume_data.visibility, other.resume_data.visibility} == {"public", "hidden"}:
                raise Refused(MIXED_SHARES.format(other.resume_data.visibility))
        if old is None:
            old = self._admit(resume_data)
        elif resume_data.kind == "publish":
            old.stop(now)
            last = old.resume_data
            resume_data.signed = dict(zip(last.paths, last.links, strict=False)) or last.signed
            resume_data.link, resume_data.name = last.link, resume_data.name or last.name
            resume_data.id, old.resume_data = old.id, resume_data
        elif (old.resume_data.kind, old.resume_data.path) != (resume_data.kind, resume_data.path):
            raise Refused(f"That collection is already in {old.resume_data.path}. First: remove {old.id}")
        elif resume_data.disk != old.resume_data.disk:
            old.stop(now)
            old.resume_data.disk = resume_data.disk
        elif isinstance(old, Get) and (resume_data.files != [] or resume_data.only):
            old.widen(resume_data, now)
            old.insist(now)
        elif isinstance(old, Share):
            old.read_again(resume_data.rules, now)
        excluding = {path for path in resume_data.offered if resume_data.rules_of(path).exclude}
        for other in self.transfers.values():
            if other is not old and excluding.intersection(other.resume_data.offered):
                other.stop(now)  # it starts again at once, and then obeys the new exclusions
        self.pause(old, False, now)
        return old

    def begin(self, request: Request, now: float) -> Errand:
        """Begins an errand, which is kept until it is removed, even once it has ended."""
        errand = Errand.of(request, self, self._unused(new_id()))
        self.errands[errand.id] = errand
        self.changed(now)
        return errand

    def pause(self, transfer: Transfer, paused: bool, now: float) -> None:
        if isinstance(transfer, Get) and transfer.running and not paused:
            transfer.insist(now)
        transfer.resume_data.paused, transfer.error = paused, None
        self.changed(now)

    def remove(self, task: Task, now: float, *, withdraw: bool = True) -> None:
        """With `withdraw`, a share's links are ended for good, unless another transfer gives them out."""
        task.stop(now)
        if isinstance(task, Share) and withdraw:
            others = [one.resume_data for one in self.transfers.values() if one is not task]
            task.withdraw([path for other in others for path in (*other.offered, *other.signed)])
        del (self.errands if isinstance(task, Errand) else self.transfers)[task.id]
        self.changed(now)

    def task(self, id: str) -> Task | None:
        return self.transfers.get(id) or self.errands.get(id)

    def with_link(self, uri: str) -> Transfer | None:
        return next((one for one in self.transfers.values() if one.resume_data.link == uri), None)

    def suspend(self, reason: Waiting | None, now: float) -> None:
        """Nothing runs until this is called with None. Errands, which somebody is waiting for, fail."""
        self._suspension, self._suspended_at = reason, now
        if reason:
            self.host.report("waiting", stage=reason.stage, cause=reason.cause, retry_s=reason.retry_s)
        self.changed(now)

    def yield_to_repair(self, link: str | None, now: float) -> None:
        """Stops whatever would write to that collection, until this is called with None."""
        self._repairing = link
        for transfer in self.transfers.values():
            transfer.under_repair = link is not None and transfer.writes(link)
            if transfer.under_repair:
                transfer.stop(now)  # even one that is not running may be open to be played
        self.changed(now)

    def held_back(self, task: Task, now: float) -> Waiting | None:
        """Why a task that has neither failed nor finished is not running."""
        if task.running or task.error or task.finished:
            return None
        if task.paused:
            return Waiting("paused", f"go on with `lanternfish resume {task.id}`", None, task.link)
        if task.under_repair:
            return Waiting("repair", "`verify` is repairing it", None, task.link)
        if task in self._outgoing:
            return Waiting("update", "a new edition is about to replace it", None, task.link)
        if reason := self._suspension:
            retry_s = reason.retry_s and round(reason.retry_s - (now - self._suspended_at))
            return Waiting(reason.stage, reason.cause, retry_s)
        checks = "other saved downloads are being checked first"
        return Waiting(
            "queue", checks if task.settled else f"{MAX_AT_ONCE} downloads are running", None, task.link
        )

    def recap(self, task: Task, now: float) -> list[Event]:
        """What somebody who begins to listen now has missed, in short."""
        wait = self.held_back(task, now)
        return task.recap() + ([wait] if wait else [])

    def hear(self, report: Report, now: float) -> None:
        event = from_json(report)
        if "task" in report:
            if (task := self.task(report["task"])) is None:
                return
            tasks = [task]
        else:
            link = report.get("link")
            tasks = [one for one in self.transfers.values() if one.concerns(event, link)] if link else []
        if isinstance(event, Saved):
            self._retire_editions_before(event, [task for task in tasks if isinstance(task, Get)], now)
        for task in tasks:
            with task.contained(now):
                task.hear(event, now)
        for listener in self.listeners:
            listener(event, tasks, now)

    def changed(self, now: float) -> None:
        """Starts the tasks that should be running, and stops the others."""
        if self._closed:
            return
        tasks: list[Task] = [*self.transfers.values(), *self.errands.values()]
        unfinished = [task for task in tasks if not (task.error or task.finished)]
        if self._suspension:
            for errand in [task for task in unfinished if isinstance(task, Errand)]:
                errand.fail(f"Stopped, since {self._suspension.cause}", now)
        ready = [task for task in unfinished if not (self._suspension or task.paused or task.under_repair)]
        # An edition that waits to be mended keeps its lock, and would hold up its own update for ever.
        updates = [task for task in ready if isinstance(task, Get) and task.resume_data.replace]
        unsaved = {task for task in ready if not task.settled}.difference(updates)
        self._outgoing = {task for task in unsaved if any(update.replaces(task) for update in updates)}
        ready = [task for task in ready if task not in self._outgoing]
        fetching = [task for task in ready if isinstance(task, Get) and task.needs_seeders]
        checking = [task for task in ready if isinstance(task, Get) and task.needs_checking]
        wanted = set(ready) - self._queue.must_wait(fetching, now) - self._checks.must_wait(checking, now)
        for task in tasks:
            if (task in wanted) != task.running:
                with task.contained(now):
                    (task.start if task in wanted else task.stop)(now)
        self._explain_holds(unfinished, now)
        self._choose_sides(tasks, bool(fetching), now)
        self.on_change(now)

    def advanced(self, now: float) -> None:
        """Like `changed`, for news that nobody is waiting to have saved."""
        if delay := len(self.transfers) // 100 * GATHERING_TIME:
            self._timer.set_by(now + delay)
        else:
            self.changed(now)

    def status(self, now: float) -> dict[str, Any]:
        return self.user.status(now)

    def stop(self, now: float) -> None:
        self._closed = True
        self.user.stand_by(False, now)
        for task in *self.transfers.values(), *self.errands.values():
            task.stop(now)

    def _retire_editions_before(self, saved: Saved, savers: list[Get], now: float) -> None:
        """Removes the edition that was there, and updates that were asked for earlier and would undo this."""
        for saver in savers:
            transfers = list(self.transfers.values())
            overtaken = set(filter(saver.replaces, transfers[: transfers.index(saver)]))
            for other in transfers:
                if other in overtaken or (other.resume_data.saved == saved.path and other.link != saved.link):
                    self.remove(other, now)

    def _admit(self, resume_data: ResumeData) -> Transfer:
        kind: Callable[[Client, ResumeData], Transfer] = Get if resume_data.kind == "get" else Share
        if resume_data.kind in ("publish", "mirror"):
            from lanternfish.client import catalogues  # not above, where every download would wait for it

            kind = catalogues.Publication if resume_data.kind == "publish" else catalogues.Mirror
        resume_data.id = self._unused(resume_data.id)
        self.transfers[resume_data.id] = transfer = kind(self, resume_data)
        transfer.under_repair = self._repairing is not None and transfer.writes(self._repairing)
        return transfer

    def _unused(self, id: str) -> str:
        while self.task(id):
            id = new_id()
        return id

    def _same_as(self, asked: ResumeData) -> Transfer | None:
        if asked.link:
            return self.with_link(asked.link)
        alike = (one for one in self.transfers.values() if one.resume_data.kind == asked.kind)
        return next(
            (one for one in alike if asked.kind == "publish" or one.resume_data.path == asked.path), None
        )

    def _explain_holds(self, tasks: list[Task], now: float) -> None:
        before, self._held = self._held, {}
        for task in tasks:
            if (wait := self.held_back(task, now)) and (task.paused or not self._suspension):
                self._held[task] = wait.stage
                if before.get(task) != wait.stage:
                    task.report(wait)

    def _choose_sides(self, tasks: list[Task], downloading: bool, now: float) -> None:
        """Chooses the sides to keep links to.

        A guard can time its users' links, so a user that only seeds must have none to a download-side guard.
        """
        if downloading or self._downloading:
            self._stand_by_until = now + self._stand_by
        self._downloading = downloading
        standing_by = now < self._stand_by_until and not self._suspension
        self.user.stand_by(standing_by, now)
        seeds = any(one.resume_data.visibility for one in self.transfers.values())
        fetches = standing_by or any(task.running and task.fetches for task in tasks)
        # An idle node still needs some guards, or it would fetch each consensus from an authority.
        self.user.use_sides([Side.DOWNLOAD] * (fetches or not seeds) + [Side.SEED] * seeds, now)

    def _review(self, now: float) -> None:
        self._timer.set(now + REVIEW_INTERVAL)
        for transfer in self.transfers.values():
            if transfer.error and now >= transfer.failed_at + RETRY_AFTER and not transfer.paused:
                transfer.error = None
        self.changed(now)
