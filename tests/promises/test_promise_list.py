"""Every promise in docs/promise-list.md has a check that can fail."""

import re
from pathlib import Path

from tests.mutations.__main__ import load
from tests.promises import bugs
from tests.promises.machines import report

LIST = Path(__file__).parents[2] / "docs" / "promise-list.md"
CHECKS_BY_PROMISE = dict(re.findall(r"^\| (P\d+) \|.*\| (.*) \|$", LIST.read_text(), re.MULTILINE))


def test_no_promise_has_gone():
    assert list(CHECKS_BY_PROMISE) == [f"P{number}" for number in range(1, len(CHECKS_BY_PROMISE) + 1)]
    assert len(CHECKS_BY_PROMISE) >= 95


def test_the_list_and_the_storm_agree_on_what_it_checks():
    listed = {
        (p, name) for p, text in CHECKS_BY_PROMISE.items() for name in re.findall(r"\*\*(\w+)\*\*", text)
    }
    assert listed == {(p, check.__name__) for check, promises, _ in report.CHECKS for p in promises.split()}


def test_each_promise_that_the_storm_does_not_reach_names_a_way_to_fail():
    """That a named test exists is checked with the other documents' tests."""
    known = {*map(str, load()), *vars(bugs)}
    for promise, text in CHECKS_BY_PROMISE.items():
        if "**" not in text:
            [name] = re.findall(r"Can fail: `([\w.-]+)`", text)
            assert name in known or name.startswith("test_"), promise
