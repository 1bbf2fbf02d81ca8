"""Coroutines on a simulated machine."""

from types import SimpleNamespace

import pytest

from lab.simulator import Simulator
from lanternfish.host import ConditionVariable, Semaphore, TaskGroup


@pytest.fixture
def sim():
    return Simulator(0)


@pytest.fixture
def host(sim):
    return sim.machine("one").start(lambda host, now: SimpleNamespace(host=host)).host


def test_a_coroutine_sleeps_and_gets_the_results_and_errors_of_its_jobs(sim, host):
    async def steps():
        await host.sleep(5)
        with pytest.raises(ZeroDivisionError):
            await host.await_blocking_job("disk", lambda: 1 / 0)
        return await host.await_blocking_job("disk", lambda: "read"), round(host.now)

    endings = []
    host.spawn(steps(), lambda *ending: endings.append(ending))
    sim.run(10)
    assert endings == [(("read", 5), None)]


@pytest.mark.parametrize(("after", "expected"), [(0.5, []), (1.0001, ["acquired", "released"])])
def test_what_a_cancelled_coroutine_was_acquiring_is_released_before_any_later_job(
    sim, host, after, expected
):
    async def acquire():
        try:
            await host.await_blocking_job("disk", work, undo=lambda _: steps.append("released"))
            steps.append("resumed")
        finally:
            steps.append("cleaned up")

    def work():
        steps.append("acquired")
        host.report("news")  # which keeps the coroutine waiting for one more turn

    steps = []
    sim.machines["one"].job_seconds = 1
    task = host.spawn(acquire())
    sim.run(after)
    task.cancel(sim.now)
    assert steps.pop() == "cleaned up"
    host.run("disk", lambda: steps.append("later"), lambda *_: None)
    sim.run(10)
    assert steps == [*expected, "later"]


def test_a_signal_ends_a_wait_only_once_its_condition_holds_or_its_time_is_up(sim, host):
    async def wait():
        found.append((await signal.wait_until(lambda: box and box[0], 10), round(host.now)))
        found.append((await signal.wait_until(lambda: None, 10), round(host.now)))

    signal, box, found = ConditionVariable(host), [], []
    host.spawn(wait())
    sim.after(1, signal.notify)
    sim.after(2, lambda: (box.append("news"), signal.notify()))
    sim.run(20)
    assert found == [("news", 2), (None, 12)]


def test_a_failure_in_a_group_is_raised_in_its_parent_and_ends_the_others(sim, host):
    async def child(seconds):
        try:
            await host.sleep(seconds)
            raise KeyError(seconds)
        finally:
            ended.append((seconds, round(host.now)))

    async def parent():
        with TaskGroup(host) as group:
            for seconds in 7, 3:
                group.spawn(seconds, child(seconds))
            await host.sleep(100)

    ended = []
    host.spawn(parent(), lambda _, error: ended.append(repr(error)))
    sim.run(200)
    assert ended == [(3, 3), (7, 3), "KeyError(3)"]


def test_a_semaphore_admits_in_order_and_a_cancelled_task_gives_up_its_place(sim, host):
    async def visit(number):
        with await semaphore.acquire():
            admitted.append((number, round(host.now)))
            await host.sleep(10)

    semaphore, admitted = Semaphore(host, 2), []
    tasks = [host.spawn(visit(number)) for number in range(5)]
    sim.after(1, lambda: [tasks[number].cancel(sim.now) for number in (0, 2)])
    sim.run(100)
    assert admitted == [(0, 0), (1, 0), (3, 1), (4, 10)]


def test_a_task_that_cancels_itself_ends_when_it_next_waits(sim, host):
    async def quit():
        task.cancel(host.now)
        steps.append("cancelled")
        await host.sleep(1)
        steps.append("resumed")

    steps = []
    task = host.spawn(quit())
    sim.run(5)
    assert steps == ["cancelled"]


def test_an_exception_that_nobody_awaits_ends_the_node(sim, host):
    async def fail():
        raise KeyError

    host.spawn(fail())
    with pytest.raises(KeyError):
        sim.run(1)


def test_a_supervised_service_begins_again_after_a_failure(sim, host):
    async def service():
        starts.append(host.now)
        if len(starts) < 3:
            raise ZeroDivisionError

    starts, failures = [], []
    host.on_failed_service = failures.append
    host.supervise(service)
    sim.run(100)
    assert len(starts) == 3 and len(failures) == 2 and starts[1] > starts[0] + 1
