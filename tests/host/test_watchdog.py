"""The watchdog tells a job that hangs from one that is only long, and fails neither."""

import time
from queue import SimpleQueue
from random import Random

from lanternfish.host import Host
from lanternfish.host.watchdog import LOOKS_BEFORE_SILENT, WATCHDOG_INTERVAL_S
from lanternfish.runtime.workers import WorkerThreads


class SlowJob:
    """A job on a real thread, which makes the same blocking call again and again."""

    def __init__(self):
        self.host, self.results = Host(Random(1)), []
        self._posted, self._answers, self._calls = SimpleQueue(), SimpleQueue(), SimpleQueue()
        self._workers = WorkerThreads(self._posted.put)
        self.host.watchdog.position_of = self._workers.position_of
        self.host.run("disk", self._work, lambda result, now: self.results.append(result))
        self._workers.submit(self.host.jobs.pop())
        self._wait_until_blocked()

    def _work(self):
        answers = 0
        while self._calls.put(None) or self._answers.get():
            answers += 1
        return answers

    def _wait_until_blocked(self):
        self._calls.get()
        time.sleep(0.02)

    def answer(self):
        self._answers.put(True)
        self._wait_until_blocked()

    def finish(self):
        self._answers.put(False)
        self._posted.get()(self.host.now)

    def is_silent_at_next_look(self, after_s=WATCHDOG_INTERVAL_S):
        self.host.timers.fire_due_timers(self.host.now + after_s)
        return "disk" in self.host.watchdog.silent


def test_a_job_that_hangs_is_silent_until_it_moves_and_still_delivers_its_result():
    job = SlowJob()
    looks = [job.is_silent_at_next_look() for _ in range(2 * LOOKS_BEFORE_SILENT)]
    assert looks[-1] and not looks[0]
    job.answer()
    assert not job.is_silent_at_next_look()
    job.finish()
    assert job.results == [1] and not job.host.watchdog.busy_queues


def test_a_job_that_spends_all_its_time_on_a_slow_disk_is_never_silent():
    job = SlowJob()
    for _ in range(3 * LOOKS_BEFORE_SILENT):
        assert not job.is_silent_at_next_look()
        job.answer()
    job.finish()


def test_a_computer_that_has_slept_does_not_blame_its_disk():
    job = SlowJob()
    assert not job.is_silent_at_next_look()
    assert not job.is_silent_at_next_look(after_s=3600)
    job.finish()
