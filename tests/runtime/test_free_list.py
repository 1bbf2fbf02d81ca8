"""The list of freed buffers changes no result, and holds only so many. Each test has a process of its own."""

import os
import subprocess
import sys

import pytest

from lanternfish.runtime import udp

MAX_KEPT = 1024
START = """
from lanternfish.runtime._free_list import count_kept, install
earlier = [bytes([n]) * (1100 + n) for n in range(200)]
install()
"""
CHURN = """
import random, threading
shared, wrong = earlier, []

def churn(seed):
    chance = random.Random(seed)
    for _ in range(30_000):
        shared.append(bytearray([chance.randrange(256)]) * chance.randrange(900, 1400))
        taken = shared.pop(chance.randrange(100))
        taken += taken[: chance.randrange(300)]
        if taken.count(taken[0]) != len(taken) or any(bytes(1200)):
            wrong.append(taken)

threads = [threading.Thread(target=churn, args=[seed]) for seed in (1, 2)]
for thread in threads:
    thread.start()
churn(3)
for thread in threads:
    thread.join()
shared.clear()
print(len(wrong), count_kept())
"""


def run(program, **variables):
    if not udp._batches:  # Without the C modules, Python's own allocator serves.
        program = program.replace(START.splitlines()[1], "install, count_kept = int, lambda: -1")
    printed = subprocess.check_output([sys.executable, "-c", program], env=os.environ | variables)
    return [*map(int, printed.split())]


def test_buffers_stay_whole_while_threads_make_resize_and_free_each_others():
    wrong, kept = run(START + CHURN)
    assert not wrong and (kept > 0) == bool(udp._batches)


@pytest.mark.parametrize(("allocator", "expected"), [("default", MAX_KEPT), ("debug", 0)])
def test_the_list_is_bounded_and_leaves_a_debugging_allocator_alone(allocator, expected):
    program = START + "cells = [b'x' * (1232 - n % 2) for n in range(5000)]\ndel cells\nprint(count_kept())"
    assert run(program, PYTHONMALLOC=allocator) == [expected if udp._batches else -1]
