"""The record of pauses, on clocks that the test moves by hand."""

import gc
from functools import partial
from random import Random
from types import SimpleNamespace

import pytest

from lanternfish.host import Host
from lanternfish.runtime import pauses
from lanternfish.runtime.pauses import LOOP_STEP_RECEIVING, LOOP_STEP_WRITING_EVENTS, LoopPauseLog


class Loop:
    """Stands in for the driver's loop, and for the clocks that the record reads."""

    def __init__(self):
        self.now = self.loop_cpu_time = self.threads_cpu_time = 0.0
        self.page_faults = 0
        self.log = LoopPauseLog(Host(Random(1), unix_offset=1000))

    def compute(self, seconds):
        self.now += seconds
        self.loop_cpu_time += seconds

    def turn(self, step=LOOP_STEP_RECEIVING, *, late=0.0, computing=0.0, waiting=0.0):
        self.now += late
        self.log.begin_iteration(late, self.now)
        self.compute(computing)
        self.now += waiting
        self.log.end_step(step)
        self.log.end_iteration(self.now)

    def longest(self):
        recorded = self.log.status(self.now)["longest"]
        return [(pause["duration_s"], pause["cause"], pause["longest_step"]) for pause in recorded]


@pytest.fixture
def loop(monkeypatch):
    loop = Loop()
    clocks = SimpleNamespace(
        thread_time=lambda: loop.loop_cpu_time,
        process_time=lambda: loop.loop_cpu_time + loop.threads_cpu_time,
    )
    monkeypatch.setattr(pauses, "time", clocks)
    monkeypatch.setattr(pauses, "monotonic", lambda: loop.now)
    monkeypatch.setattr(pauses.system, "major_page_faults", lambda: loop.page_faults)
    with loop.log:
        yield loop


def sweep(secret, now):
    pass


def test_ordinary_turns_are_not_recorded(loop):
    for _ in range(100):
        loop.turn(late=0.001, computing=0.004)
    assert loop.log.status(loop.now) == {"by_cause": {}, "total_s": 0, "longest_s": 0, "longest": []}


def test_long_work_is_named_without_its_arguments(loop):
    loop.turn(partial(sweep, "10.1.2.3"), computing=0.04)
    assert loop.longest() == [(0.04, "own work", "sweep")]


def test_time_in_which_the_process_did_not_run_is_put_down_to_the_host(loop):
    loop.turn(late=0.285, computing=0.002)
    loop.turn(computing=0.002, waiting=0.05)
    assert loop.longest() == [(0.287, "host", "waking up"), (0.052, "host", LOOP_STEP_RECEIVING)]
    assert loop.log.status(loop.now)["longest"][0]["at"] == 1000


def test_waiting_for_output_or_for_swapped_memory_is_put_down_to_the_disk(loop):
    loop.turn(LOOP_STEP_WRITING_EVENTS, waiting=0.2)
    loop.page_faults += 1
    loop.turn(waiting=0.1)
    assert loop.longest() == [(0.2, "disk", LOOP_STEP_WRITING_EVENTS), (0.1, "disk", LOOP_STEP_RECEIVING)]


def test_waiting_while_another_thread_computes_is_put_down_to_that_thread(loop):
    loop.threads_cpu_time += 0.09
    loop.turn(late=0.1)
    assert loop.longest() == [(0.1, "other threads", "waking up")]


def test_a_garbage_collection_is_not_blamed_on_the_step_that_set_it_off(loop):
    def take_time(phase, _details):
        loop.compute(0.06 if phase == "start" else 0)

    loop.log.begin_iteration(0, loop.now)
    gc.callbacks.append(take_time)
    gc.collect(0)
    gc.callbacks.remove(take_time)
    loop.log.end_step(LOOP_STEP_RECEIVING)
    loop.log.end_iteration(loop.now)
    assert loop.longest() == [(0.06, "garbage collector", LOOP_STEP_RECEIVING)]


def test_only_the_longest_pauses_of_the_last_day_are_kept_but_all_are_counted(loop):
    for milliseconds in range(100, 50, -1):
        loop.turn(late=milliseconds / 1000)
    assert [seconds for seconds, _, _ in loop.longest()] == [ms / 1000 for ms in range(100, 90, -1)]
    loop.now += pauses.PAUSE_RETENTION_S
    loop.turn(late=0.02)
    assert loop.longest() == [(0.02, "host", "waking up")]
    assert loop.log.status(loop.now)["by_cause"] == {"host": 51}
    assert loop.log.status(loop.now)["total_s"] == pytest.approx(sum(range(51, 101)) / 1000 + 0.02)
