"""The jobs of very many queues take turns, but one that hangs stops no other."""

import threading
import time
import weakref
from queue import SimpleQueue

from lanternfish.host import BlockingJob, no_op_callback
from lanternfish.runtime import workers


def run_on_separate_queues(threads, posted, work, count):
    for number in range(count):
        threads.submit(BlockingJob(str(number), work, no_op_callback, None))
    for _ in range(count):
        posted.get(timeout=60)(0.0)


def test_the_jobs_of_many_queues_run_one_at_a_time(monkeypatch):
    def work():
        running.append(None)
        time.sleep(0.001)
        at_once.append(len(running))
        running.pop()

    monkeypatch.setattr(workers, "MAX_TURN_S", 60)
    running, at_once, posted = [], [], SimpleQueue()
    threads = workers.WorkerThreads(posted.put)
    run_on_separate_queues(threads, posted, no_op_callback, 50)
    run_on_separate_queues(threads, posted, work, 50)
    assert at_once == [1] * 50


def test_jobs_that_hang_give_up_their_turns():
    released, finished, posted = threading.Event(), [], SimpleQueue()
    threads = workers.WorkerThreads(posted.put)
    for number in range(40):
        threads.submit(BlockingJob(f"hung {number}", released.wait, no_op_callback, None))
    run_on_separate_queues(threads, posted, lambda: finished.append(None), 5)
    released.set()
    assert len(finished) == 5


def test_a_thread_that_is_slow_to_resume_holds_no_job_once_the_workers_are_closed():
    def post(callback):
        posted.set()
        time.sleep(0.2)

    def work():
        pass

    posted, kept = threading.Event(), weakref.ref(work)
    threads = workers.WorkerThreads(post)
    threads.submit(BlockingJob("queue", work, no_op_callback, None))
    del work
    assert posted.wait(60)
    threads.close()
    assert kept() is None
