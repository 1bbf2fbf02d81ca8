"""A relay's request for short slices changes nothing else about how it is scheduled."""

import os
import re
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from lanternfish.system.scheduling import ask_for_short_slices


@pytest.mark.skipif(
    sys.platform != "linux" or tuple(map(int, re.findall(r"\d+", os.uname().release)[:2])) < (6, 12),
    reason="only Linux 6.12 and later take notice",
)
def test_short_slices_leave_the_operators_niceness_alone():
    def ask():
        thread = threading.get_native_id()
        os.setpriority(os.PRIO_PROCESS, thread, 19)
        ask_for_short_slices(0.0004)
        return os.getpriority(os.PRIO_PROCESS, thread), Path("/proc/thread-self/sched").read_text()

    with ThreadPoolExecutor(1) as pool:
        niceness, record = pool.submit(ask).result()
    assert niceness == 19 and re.search(r"se\.slice\s+:\s+400000\n", record)
