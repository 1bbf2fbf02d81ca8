"""The promises, in everyday use of real commands. Without root, no disk is unmounted."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from tests.promises.everyday.rig import TIMEOUT

pytestmark = [pytest.mark.slow, pytest.mark.timeout(3 * TIMEOUT)]


def test_every_promise_is_tried_and_holds_in_everyday_use():
    command = [sys.executable, "-m", "tests.promises.everyday", "1"]  # it needs mounts of its own
    with subprocess.Popen(command, cwd=Path(__file__).parents[2], stdout=subprocess.PIPE) as storm:
        try:
            figures = json.load(storm.stdout)
        finally:
            storm.terminate()
    assert figures["broken"] == []
    assert figures["untried"] == []
