"""Reads a fuzzer's input as an attacker's choices. Every input is valid: past its end, all choices are 0."""

from collections.abc import Callable, Sequence
from typing import TypeVar

from lanternfish.host import Host

T = TypeVar("T")

PAUSES = (0.0, 0.001, 0.005, 0.02, 0.05, 0.11, 0.3, 0.5, 1.0, 2.1, 4.0, 13.0)
MAX_MOVES = 80
MAX_TURNS = 200_000  # of a node's loop, for one input. More means that it spins
TIMER_SLACK = 0.0002


class Script:
    def __init__(self, data: bytes) -> None:
        self._data = data
        self._at = 0

    def take(self, size: int) -> bytes:
        self._at += size
        return self._data[self._at - size : self._at].ljust(size, b"\0")

    def rest(self) -> bytes:
        return self.take(max(0, len(self._data) - self._at))

    def byte(self) -> int:
        return self.take(1)[0]

    def flag(self) -> bool:
        return bool(self.byte() & 1)

    def pick(self, options: Sequence[T]) -> T:
        return options[self.byte() % len(options)]

    def number(self, size: int, near: int = 0) -> int:
        """One that fits `size` bytes: mostly close to the honest value, sometimes extreme."""
        how = self.byte()
        if how < 224:
            return (near + (0, 1, -1, how // 8 % 4, how // 8, -how // 8, 0, 0)[how % 8]) % 256**size
        return int.from_bytes(self.take(size)) if how < 248 else 256**size - 1

    def blob(self) -> bytes:
        return self.take(self.byte() % 64)

    def spoil(self, genuine: bytes, longest: int = 1 << 20) -> bytes:
        """Up to three edits. Chance alone would seldom get past the first field."""
        for _ in range(self.pick((0, 0, 0, 0, 1, 1, 2, 3))):
            at, patch = int.from_bytes(self.take(2), "little") % (len(genuine) + 1), self.blob()
            removed = self.pick((len(patch), len(patch), 0, 1, len(genuine)))
            genuine = genuine[:at] + patch + genuine[at + removed :]
        return genuine[:longest]

    def play(self, *moves: Callable[[], object], then: Callable[[], object] = lambda: None) -> None:
        for _ in range(MAX_MOVES):
            if self._at >= len(self._data):
                return
            self.pick(moves)()
            then()


class Loop:
    """Drives some hosts' timers and jobs. `carry` moves what they have sent, and says if there was any."""

    def __init__(self, *hosts: Host, carry: Callable[[], bool] = lambda: False) -> None:
        self.now = 0.0
        self._hosts = hosts
        self._carry = carry
        self._turns = 0

    def run(self, seconds: float = 0) -> None:
        end = self.now + seconds
        while True:
            self._turns += 1
            assert self._turns < MAX_TURNS, "the node spins"
            for host in self._hosts:
                host.timers.fire_due_timers(self.now)
                host.events.clear()  # Tasks wait until the driver has taken these.
            if any([self._work(host) for host in self._hosts]) | self._carry():  # noqa: C419
                continue
            due = min(host.timers.next_deadline() for host in self._hosts) + TIMER_SLACK
            self.now = min(due, end)
            if due > end:
                return

    def _work(self, host: Host) -> bool:
        jobs = host.jobs.copy()
        host.jobs.clear()
        for job in jobs:
            try:
                result = job.work()
            except Exception as error:
                if job.failed is None:
                    raise
                job.failed(error, self.now)
            else:
                job.done(result, self.now)
        return bool(jobs)
