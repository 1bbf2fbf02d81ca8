"""Makes every Hypothesis test repeatable, so that neither chance nor a busy machine decides its result.

To look for new failures with other examples, run `pytest --hypothesis-profile=explore`.
"""

import gc
import os
import re
import tempfile
from pathlib import Path

import pytest
from hypothesis import HealthCheck, settings

from lanternfish.compiled import COMPILED

pytest_plugins = ["tests.tiers", "tests.scheduling"]

settings.register_profile("explore", deadline=None, suppress_health_check=[HealthCheck.too_slow])
settings.register_profile("repeatable", settings.get_profile("explore"), derandomize=True, database=None)
settings.load_profile("repeatable")


def pytest_terminal_summary(terminalreporter):
    if COMPILED.why_unused:
        terminalreporter.line(f"Lanternfish ran uncompiled, as {COMPILED.why_unused}. See `make compiled`.")


def pytest_collection_finish():
    """With Python's defaults, the collector takes up to a fifth of a large simulation's time."""
    gc.freeze()
    gc.set_threshold(10_000, 10, 10)


# Words in the names of the slow tests that kill processes or fill disks, for which a sync must take its time.
NEEDS_A_DISK = re.compile("kill|crash|full_disk|test_processes|test_updating")


@pytest.fixture(autouse=True)
def real_disk(request):
    """`.ci/run` keeps the slow tests' files in memory, and names a real disk for all that need one."""
    needs_one = not request.node.get_closest_marker("slow") or NEEDS_A_DISK.search(request.node.nodeid)
    disk = os.environ.get("DISK_TMPDIR") if needs_one else None
    with pytest.MonkeyPatch.context() as patch:
        if disk:
            patch.setattr(tempfile, "tempdir", disk)
        yield disk


@pytest.fixture
def tmp_path(tmp_path, real_disk):
    return Path(tempfile.mkdtemp(dir=real_disk)) if real_disk else tmp_path
