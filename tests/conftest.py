"""Makes the tests repeatable, so that neither chance nor a busy machine decides their results.

To look for new failures with other draws, run `pytest --hypothesis-profile=explore --draws=1`.
"""

import gc
import os
import re
import tempfile
from pathlib import Path
from random import Random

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


def pytest_addoption(parser):
    parser.addoption("--draws", type=int, default=0, help="the seed of the simulated homes' keys and ids")


# The tests in these folders give real homes to simulated nodes.
SIMULATED_HOMES = re.compile("tests/(archive|client|daemon|library|promises|upgrade)/")


@pytest.fixture(autouse=True)
def repeatable_draws(request):
    """A home draws its keys from the system, and they decide which relays list its catalogue."""
    from tests.scheduling import demand_of  # A plugin must not be imported before pytest loads it.

    test = request.node
    with pytest.MonkeyPatch.context() as patch:
        if SIMULATED_HOMES.match(test.nodeid) and not demand_of(test).is_real_time:
            patch.setattr(os, "urandom", Random(f"{request.config.option.draws} {test.nodeid}").randbytes)
        yield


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
