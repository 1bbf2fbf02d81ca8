"""No mixture of editions, and no update held up, among real commands."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from tests.promises.everyday.rig import TIMEOUT

pytestmark = [pytest.mark.slow, pytest.mark.realtime, pytest.mark.timeout(3 * TIMEOUT)]


def test_updates_hold_beside_repairs_and_kills():
    command = [sys.executable, "-m", "tests.promises.updating", "1"]
    with subprocess.Popen(command, cwd=Path(__file__).parents[2], stdout=subprocess.PIPE) as storm:
        try:
            figures = json.load(storm.stdout)
        finally:
            storm.terminate()
    assert figures["broken"] == []
    assert figures["resumptions"]
