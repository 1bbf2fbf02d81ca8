"""The rig that drives browsers."""

import signal
import sys

import pytest

from tests.cli.browser import playwright_driver, signal_own_driver


@pytest.mark.slow
@pytest.mark.skipif(sys.platform != "linux", reason="it finds processes in /proc")
def test_a_driver_that_never_exits_holds_up_no_test():
    with playwright_driver(patience_s=0.1):
        signal_own_driver(signal.SIGSTOP)
    with playwright_driver() as playwright:
        assert playwright.chromium.name == "chromium"
