import subprocess
import sys
from pathlib import Path

import pytest

from tests.promises.everyday.__main__ import may_mount

pytestmark = [pytest.mark.slow, pytest.mark.realtime, pytest.mark.timeout(900)]


@pytest.mark.skipif(not may_mount(), reason="it needs mounts of its own")
def test_a_mirror_takes_up_what_becomes_popular_through_crashes_and_a_full_disk():
    command = [sys.executable, "-m", "tests.promises.mirroring"]
    with subprocess.Popen(command, cwd=Path(__file__).parents[2]) as story:
        try:
            assert story.wait() == 0
        finally:
            story.terminate()
