"""Keeps `make test` short, by giving the marker `long` to the tests that `long.txt` names.

`make test` runs each file's quickest tests until they add up to `FILE_ALLOWANCE_S`, and every test that is
quicker than `QUICK_S`. A new test is in that tier until `make tiers` has timed it.
"""

from collections import Counter
from collections.abc import Mapping
from pathlib import Path

import pytest

LONG_TESTS = Path(__file__).with_name("long.txt")
FILE_ALLOWANCE_S = 4.0
QUICK_S = 0.3


def function_of(test_id: str) -> str:
    return test_id.partition("[")[0]


def choose_long(seconds: Mapping[str, float]) -> list[str]:
    """Returns the test functions that are left out of `make test`, given what all the cases of each took."""
    spent, long = Counter(), []
    for name in sorted(seconds, key=seconds.get):
        file = name.partition("::")[0]
        spent[file] += seconds[name]
        if seconds[name] > QUICK_S and spent[file] > FILE_ALLOWANCE_S:
            long.append(name)
    return sorted(long)


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption(
        "--write-tiers", action="store_true", help="rewrite tests/long.txt from this run's times"
    )
    parser.addoption(
        "--part",
        nargs=2,
        type=int,
        default=(0, 1),
        metavar=("K", "N"),
        help="run every Nth test, from the Kth",
    )


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    first, step = config.getoption("part")
    items[:] = items[first::step]
    long = {*LONG_TESTS.read_text(encoding="utf-8").splitlines()}
    for item in items:
        if function_of(item.nodeid) in long:
            item.add_marker(pytest.mark.long)


def pytest_terminal_summary(terminalreporter: pytest.TerminalReporter, config: pytest.Config) -> None:
    if config.getoption("write_tiers"):
        seconds = Counter()
        for reports in terminalreporter.stats.values():
            for report in reports:
                if isinstance(report, pytest.TestReport):
                    seconds[function_of(report.nodeid)] += report.duration
        LONG_TESTS.write_text("".join(f"{name}\n" for name in choose_long(seconds)), encoding="utf-8")
