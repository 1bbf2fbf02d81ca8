"""Makes every Hypothesis test repeatable, so that neither chance nor a busy machine decides its result.

To look for new failures with other examples, run `pytest --hypothesis-profile=explore`.
"""

import gc

from hypothesis import HealthCheck, settings

from lanternfish.compiled import COMPILED

pytest_plugins = ["tests.tiers"]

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
