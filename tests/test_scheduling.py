"""The queue that runs the tests must run each once, report each failure, and never overfill the machine."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.scheduling import Demand, Queue

ROOT = Path(__file__).parents[1]
SAMPLE = """
import os, pytest

def note(line):
    with open("ran", "a") as file:
        print(line, file=file)

@pytest.fixture
def cleaned():
    yield
    note("cleaned")

@pytest.mark.parametrize("number", range(5))
def test_passes(number, cleaned):
    note(number)

@pytest.mark.cores(9)
def test_needs_more_than_there_is():
    note("large")

def test_crashes():
    os._exit(1)

@pytest.mark.realtime
def test_fails():
    assert "this" == "that"
"""


def simulation(cores=1):
    return Demand(cores, is_real_time=False)


def real_time(cores=1):
    return Demand(cores, is_real_time=True)


def started(queue):
    return list(iter(queue.take, None))


def test_a_test_waits_for_its_cores_and_no_shorter_one_passes_it():
    queue = Queue([simulation(2), simulation(3), simulation(), simulation()], cores=4)
    assert started(queue) == [0]
    queue.release(0)
    assert started(queue) == [1, 2]
    queue.release(2)
    assert started(queue) == [3] and not queue


def test_real_time_tests_go_first_and_leave_half_of_the_cores():
    queue = Queue([simulation()] * 5 + [real_time()] * 4, cores=4)
    assert started(queue) == [5, 6, 0, 1]
    queue.release(0)
    assert started(queue) == [2]
    queue.release(5)
    assert started(queue) == [7]


@pytest.mark.parametrize("cores", [1, 2])
def test_on_a_small_machine_a_large_test_runs_alone(cores):
    queue = Queue([simulation(8), real_time(3), simulation()], cores)
    for test in 1, 0, 2:
        assert started(queue) == [test]
        queue.release(test)
    assert not queue


@pytest.mark.slow
def test_every_test_runs_once_and_a_crash_or_a_failure_is_recorded(tmp_path):
    (tmp_path / "test_sample.py").write_text(SAMPLE)
    command = [sys.executable, "-m", "pytest", "-p", "tests.scheduling", "-n2", "--queue=record"]
    run = subprocess.run(
        command, cwd=tmp_path, env=os.environ | {"PYTHONPATH": str(ROOT)}, capture_output=True
    )
    assert run.returncode == 1 and b"2 failed, 6 passed" in run.stdout, run.stdout
    assert sorted((tmp_path / "ran").read_text().split()) == [*"01234", *["cleaned"] * 5, "large"]
    failures = (tmp_path / "record/failures.txt").read_text()
    assert "test_crashes" in failures and '"this" == "that"' in failures
    assert (tmp_path / "record/times.txt").read_text().count("test_passes") == 5
