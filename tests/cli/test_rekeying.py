"""`rekey` compares the clock with the network's, since keys are ranked by their dates."""

import sys

import pytest

from lanternfish.library.keys import WORKING_KEY_FILE, load_or_create_signer
from lanternfish.runtime import Home

pytestmark = pytest.mark.slow

A_YEAR_AHEAD = """
import runpy, time
real, time.sleep = time.time, lambda seconds, sleep=time.sleep: sleep(min(seconds, 0.1))
time.time = lambda: real() + 365 * 86400
runpy.run_module("lanternfish", run_name="__main__")
"""


def test_rekey_makes_no_key_by_a_clock_that_the_network_contradicts(archivist):
    load_or_create_signer(Home(archivist.home))
    archivist.command = [sys.executable, "-c", A_YEAR_AHEAD]
    rekey = "catalogue", "rekey", archivist.folder / "master.key"
    assert "ahead" in archivist.refusal(*rekey)
    assert not (archivist.home / WORKING_KEY_FILE).exists()
    assert archivist.ask(*rekey, "--trust-clock")["event"] == "rekeyed"
