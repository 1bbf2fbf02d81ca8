"""One queue for pytest-xdist's workers, which starts the longest tests first and counts their cores.

`pytest -n auto --queue=FOLDER` uses it, and leaves each test's duration and each failure in that folder.
A test starts only when the cores that it declares with the marker `cores` are free. Tests on the real clock
get half of the machine, and take precedence over the simulations, most of which run at a lower priority.

`durations.txt` gives the order. It may be out of date, since a test that it does not name starts early.
`python -m tests.scheduling FOLDER` writes it anew from a run. See journal/one-queue-of-tests.md.
"""

import os
import sys
import time
from collections import Counter, deque
from pathlib import Path
from typing import NamedTuple

import pytest

from tests.tiers import function_of

DURATIONS = Path(__file__).with_name("durations.txt")
UNTIMED_S = 60
SIMULATION_NICENESS = 10
# A simulation that takes this long keeps its priority, since a crowded start could bring it to its timeout.
NEVER_YIELDS_S = 120
# The slow tests in these folders start real processes. Elsewhere, such a test has the marker `realtime`.
REAL_TIME_FOLDERS = "tests/cli/", "tests/defects/", "tests/operator/", "tests/system/", "tests/upgrade/"


class Demand(NamedTuple):
    """What a test needs of the machine."""

    cores: int
    is_real_time: bool


def demand_of(item: pytest.Item) -> Demand:
    is_real_time = (
        item.get_closest_marker("realtime")
        or "network_file" in item.fixturenames
        or (item.get_closest_marker("slow") and item.nodeid.startswith(REAL_TIME_FOLDERS))
    )
    declared = item.get_closest_marker("cores")
    return Demand(declared.args[0] if declared else 1, bool(is_real_time))


def read_durations() -> dict[str, float]:
    lines = (line.split(" ", 1) for line in DURATIONS.read_text(encoding="utf-8").splitlines())
    return {function: float(seconds) for seconds, function in lines}


class Queue:
    """Decides which test may start. Tests are known by their places in `demands`, which is longest first."""

    def __init__(self, demands: list[Demand], cores: int) -> None:
        self._demands, self._cores = demands, cores
        self._waiting = {True: deque(), False: deque()}
        self._used = Counter()
        for test, demand in enumerate(demands):
            self._waiting[demand.is_real_time].append(test)

    def __bool__(self) -> bool:
        return any(self._waiting.values())

    def take(self) -> int | None:
        """Returns a test that fits. Shorter ones never pass it, and one that can never fit runs alone."""
        is_real_time = self._fits(True, self._used[True], self._cores // 2)
        if not self._fits(is_real_time, self._used.total(), self._cores):
            return None
        test = self._waiting[is_real_time].popleft()
        self._used[is_real_time] += self._demands[test].cores
        return test

    def release(self, test: int) -> None:
        self._used[self._demands[test].is_real_time] -= self._demands[test].cores

    def _fits(self, is_real_time: bool, used: int, most: int) -> bool:
        waiting = self._waiting[is_real_time]
        return bool(waiting) and (not used or used + self._demands[waiting[0]].cores <= most)


class Scheduler:
    """Gives the queue's tests to idle workers, one at a time. This implements xdist's `Scheduling`."""

    def __init__(self, workers: int) -> None:
        self.numnodes = workers
        self.nodes = []
        self._collections = {}
        self._running = {}
        self._has_network = set()
        self._queue = None

    @property
    def collection_is_completed(self) -> bool:
        return self._queue is not None

    @property
    def tests_finished(self) -> bool:
        return self.collection_is_completed and not self.has_pending

    @property
    def has_pending(self) -> bool:
        return bool(self._queue or self._running)

    def add_node(self, node) -> None:
        self.nodes.append(node)

    def add_node_collection(self, node, collection, group_names) -> None:
        self._collections[node] = self._tests = list(collection)
        if any(other != self._tests for other in self._collections.values()):
            pytest.exit("The workers collected different tests.", returncode=pytest.ExitCode.INTERNAL_ERROR)
        if self._queue is None and len(self._collections) == self.numnodes:
            self._demands = [Demand(*map(int, name.split())) for name in group_names]
            self._queue = Queue(self._demands, self.numnodes)

    def mark_test_complete(self, node, item_index, duration=0) -> None:
        if self._running.get(node) == item_index:
            self._queue.release(self._running.pop(node))
            self.schedule()

    def remove_node(self, node) -> str | None:
        """Returns the test that the worker was running, if it crashed."""
        self.nodes = [other for other in self.nodes if other is not node]
        self._collections.pop(node, None)
        if (test := self._running.get(node)) is None:
            return None
        self.mark_test_complete(node, test)
        return self._tests[test]

    def schedule(self) -> None:
        idle = [node for node in self._collections if node not in self._running and not node.shutting_down]
        while idle and (test := self._queue.take()) is not None:
            # A worker keeps its network of real processes, so few workers should need one.
            is_real_time = self._demands[test].is_real_time
            node = max(idle, key=lambda node: (node in self._has_network) == is_real_time)
            idle.remove(node)
            if is_real_time:
                self._has_network.add(node)
            self._running[node] = test
            # A worker starts a test only once it knows its next one, which would then wait for a busy
            # worker. So each test is sent as its own successor, and `Worker` leaves out the repeat.
            node.send_runtest_some([test, test])


class Controller:
    """The hooks of the process that hands out the tests."""

    def __init__(self, folder: Path) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self._folder, self._began = folder, time.time()
        self._reports = {}
        for name in "times.txt", "failures.txt":
            (folder / name).write_text("")

    def pytest_xdist_make_scheduler(self, config: pytest.Config) -> Scheduler:
        return Scheduler(len(config.getoption("tx")))

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        """Writes at once, so that a run which is cut short has a record too."""
        self._reports.setdefault(report.nodeid, []).append(report)
        if report.failed:
            output = "".join(f"--- {title}\n{text}\n" for title, text in report.sections)
            self._append("failures.txt", f"=== {report.nodeid}\n{report.longreprtext}\n{output}")
        if report.when == "teardown":
            start = self._reports.pop(report.nodeid)[0].start
            line = f"{start - self._began:.0f} {report.stop - start:.1f} {report.nodeid}"
            self._append("times.txt", line)

    def _append(self, name: str, text: str) -> None:
        with open(self._folder / name, "a", encoding="utf-8", errors="backslashreplace") as file:
            print(text, file=file)


class Worker:
    """The hooks of a process that runs tests."""

    def __init__(self) -> None:
        self._seconds = read_durations()
        self._niceness = os.nice(0)
        # Where a lowered priority is for good, as it is without root, counting the cores must be enough.
        try:
            self._may_regain_priority = os.nice(-1) < os.nice(1)
        except PermissionError:
            self._may_regain_priority = False

    @pytest.hookimpl(trylast=True)
    def pytest_collection_modifyitems(self, items: list[pytest.Item]) -> None:
        items.sort(key=self._expected_seconds, reverse=True)
        for item in items:  # Of a test's markers, xdist tells the scheduler only the name of its group.
            item.add_marker(pytest.mark.xdist_group("{:d} {:d}".format(*demand_of(item))))

    @pytest.hookimpl(tryfirst=True)
    def pytest_runtest_protocol(self, item: pytest.Item, nextitem: pytest.Item | None) -> bool:
        if nextitem is item:
            if self._may_regain_priority:
                yields = not demand_of(item).is_real_time and self._expected_seconds(item) < NEVER_YIELDS_S
                os.setpriority(os.PRIO_PROCESS, 0, self._niceness + (SIMULATION_NICENESS if yields else 0))
            # The next test is not known yet, so only the session's fixtures are kept for it.
            item.config.pluginmanager.getplugin("runner").pytest_runtest_protocol(item, item.session)
        return True

    def _expected_seconds(self, item: pytest.Item) -> float:
        return self._seconds.get(function_of(item.nodeid), UNTIMED_S)


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--queue", type=Path, metavar="FOLDER", help="run the longest first, and keep a record")


def pytest_configure(config: pytest.Config) -> None:
    if not (folder := config.getoption("queue")):
        return
    if hasattr(config, "workerinput"):
        config.option.loadgroup = True
        config.pluginmanager.register(Worker())
    else:
        config.pluginmanager.register(Controller(folder))


def write_durations(folder: Path) -> None:
    """Keeps the time of each test function's longest case."""
    longest = Counter()
    for line in (folder / "times.txt").read_text(encoding="utf-8").splitlines():
        _, seconds, test = line.split(" ", 2)
        longest[function_of(test)] = max(longest[function_of(test)], round(float(seconds)))
    DURATIONS.write_text("".join(f"{longest[name]} {name}\n" for name in sorted(longest)), encoding="utf-8")


if __name__ == "__main__":
    write_durations(Path(sys.argv[1]))
