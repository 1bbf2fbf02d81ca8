"""Decides when a command must leave its node to a keeper, so that no other command's disk can hold it."""

import contextlib
import os
from collections.abc import Iterable
from pathlib import Path
from typing import TYPE_CHECKING

from lanternfish.client.task import OneShotTask, Task
from lanternfish.host import ConditionVariable, PathQueue, SilentDiskError
from lanternfish.store import disks_of

if TYPE_CHECKING:
    from lanternfish.daemon.runner import NodeRunner

POLL_INTERVAL_S = 0.25
# The work on these queues may take hours, and would begin again on another node.
_LONG_READINGS = "hashing ", "verifying "


def _would_lose_much(task: Task) -> bool:
    is_repair = isinstance(task, OneShotTask) and task.finishes_if_abandoned
    return is_repair or any(queue.startswith(_LONG_READINGS) for queue in task.awaited_queues() if queue)


class DiskSharing:
    """Follows the paths that the sessions of a command's node have named."""

    def __init__(self, runner: "NodeRunner") -> None:
        self._runner, self._host = runner, runner.driver.host
        self._unplaced: dict[str, None] = {}  # The paths whose disks have not been asked for.
        self._has_guest_work = self._is_leaving = self._has_given_up = False
        self._news = ConditionVariable(self._host)

    async def admit(self, paths: Iterable[str], *, is_guest: bool) -> None:
        """Returns once work on these paths may begin here. If the node moves instead, it never does."""
        if self._has_given_up or not (paths := dict.fromkeys(paths)):
            return
        self._unplaced |= paths
        self._has_guest_work |= is_guest
        if self._has_guest_work and not self._is_leaving and await self._uses_another_disk():
            if not self._is_leaving:
                self._host.supervise(self._leave)
            self._is_leaving = True
        while self._is_leaving and not (self._has_given_up or self._is_reading()):
            await self._news.wait_until(lambda: self._has_given_up, POLL_INTERVAL_S)

    async def _uses_another_disk(self) -> bool:
        def find() -> bool:
            home, *disks = (
                disks_of(Path(os.path.realpath(one))) for one in (str(self._runner.home.path), *paths)
            )
            return any({*its} - {home[0]} for its in disks)

        if not (paths := [*self._unplaced]):
            return False
        with contextlib.suppress(SilentDiskError):
            if not await self._host.await_job_unless_silent(PathQueue("placing", paths[-1]), find):
                for path in paths:
                    self._unplaced.pop(path, None)
                return False
        return True

    def _is_reading(self) -> bool:
        """A check of this process's own is no reason to stay, since it goes on without the node."""
        clients = (one.client for one in self._runner.sessions if one.is_guest or not one.is_self_contained)
        tasks = (task for one in clients for task in (*one.transfers.values(), *one.one_shot_tasks.values()))
        return any(_would_lose_much(task) for task in tasks if task.is_running and not task.silent_disk_wait)

    async def _leave(self) -> None:
        """The keeper asks for the node as a daemon does. If none can be had, the work stays here."""
        from lanternfish.daemon import keeper

        while self._is_reading():
            await self._host.sleep(POLL_INTERVAL_S)
        try:
            process = await self._host.await_blocking_job("keeper", lambda: keeper.start(self._runner.home))
            gives_up_at = self._host.now + keeper.START_PATIENCE_S
            while process and process.returncode is None and self._host.now < gives_up_at:
                await self._host.sleep(POLL_INTERVAL_S)
        finally:
            self._has_given_up = True
            self._news.notify()
