"""Chooses whether the node keeps links to guards for downloading, for seeding, or for both.

A guard can identify a seeder among its users by timing their links. A user that only seeds must
therefore have no link to a guard on the download side.
"""

import math
from collections.abc import Iterable

from lanternfish.client.task import Task
from lanternfish.directory import Side
from lanternfish.library.choices import LibrarySnapshot
from lanternfish.node.user import UserNode


class SideChooser:
    """Keeps only the sides that are in use, and spare circuits for a while after a download."""

    def __init__(self, keep_circuits_ready_s: float) -> None:
        self._keep_circuits_ready_s = keep_circuits_ready_s
        self._circuits_ready_until = -math.inf
        self._downloading = False

    def choose(
        self,
        user: UserNode,
        tasks: Iterable[Task],
        choices: LibrarySnapshot,
        now: float,
        *,
        downloading: bool,
        suspended: bool,
    ) -> None:
        if downloading or self._downloading:
            self._circuits_ready_until = now + self._keep_circuits_ready_s
        self._downloading = downloading
        standing_by = now < self._circuits_ready_until and not suspended
        user.keep_circuits_ready(standing_by, now)
        seeds = choices.active_visibilities
        fetches = standing_by or any(task.is_running and task.needs_download_guards for task in tasks)
        sides = [Side.DOWNLOAD] * fetches + [Side.SEED] * any(seeds)
        public = "public" in seeds and "hidden" not in seeds
        user.keep_guards_only_for(sides, now, public=public)
