"""The progress bar of a download. It is imported only when needed, because `rich` is slow to load."""

import math
from collections import deque

from rich.console import Console
from rich.progress import BarColumn, Progress, SpinnerColumn, TextColumn
from rich.table import Column

from lanternfish.cli.output import (
    EventPrinter,
    describe_wait_reason,
    print_notice,
    replace_control_characters,
)
from lanternfish.host import Event
from lanternfish.runtime.units import format_duration, format_size

# The displayed download rate is averaged over this many seconds.
RATE_WINDOW_S = 5
LOG_INTERVAL_S = 10  # When stderr is not a terminal, a progress line is printed at this interval in seconds.


class ProgressBar:
    """Shows a download's events on stderr: as a progress bar on a terminal, and otherwise as lines."""

    def __init__(self) -> None:
        console = Console(stderr=True)
        self._print_event = EventPrinter()
        self._drawing = console.is_terminal
        self._progress = Progress(
            SpinnerColumn(),
            TextColumn("{task.description}", markup=False, table_column=Column(max_width=30, no_wrap=True)),
            BarColumn(bar_width=24),
            TextColumn("{task.fields[detail]}", markup=False, table_column=Column(no_wrap=False)),
            console=console,
            refresh_per_second=5,
            redirect_stdout=False,
        )
        self._task = self._progress.add_task("Looking", total=None, detail="")
        self._samples: deque[tuple[float, int]] = deque()
        self._reports = 0
        self._logged_at = -math.inf
        if self._drawing:
            self._progress.start()

    def __call__(self, event: Event, now: float) -> None:
        match event:
            case {"event": "manifest", "name": name}:
                self._progress.update(self._task, description=replace_control_characters(name), detail="")
            case {"event": "progress", "verified_bytes": verified, "total_bytes": total}:
                self._advance(verified, total, now)
            case {"event": "waiting"} if self._drawing:
                self._progress.update(
                    self._task, detail=replace_control_characters(describe_wait_reason(event))
                )
            case {"event": "saved"}:
                self.close()
                self._print_event(event, now)
            case {"event": "sharing"}:
                pass  # Do not print the link, which the user has just supplied.
            case _:
                self._print_event(event, now)

    def close(self) -> None:
        if self._drawing:
            self._drawing = False
            self._progress.stop()

    def _advance(self, verified: int, total: int, now: float) -> None:
        samples = self._samples
        self._reports += 1
        if self._reports == 2:
            samples.clear()  # Exclude the wait for the first piece, which would distort the rate estimate.
        samples.append((now, verified))
        while len(samples) > 2 and samples[1][0] < now - RATE_WINDOW_S:
            samples.popleft()
        since, before = samples[0]
        detail = f"{format_size(verified)} of {format_size(total)}"
        if before < verified < total and since < now - 1:
            rate = (verified - before) / (now - since)
            detail += f", {format_size(rate)}/s, {format_duration((total - verified) / rate)} left"
        self._progress.update(self._task, completed=verified, total=total, detail=detail)
        if not self._drawing and now >= self._logged_at + LOG_INTERVAL_S:
            self._logged_at = now
            print_notice(f"Verified {detail}")
