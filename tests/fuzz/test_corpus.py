"""Replays what the fuzzer has kept. This needs no atheris."""

import tracemalloc

import pytest

from tests.fuzz.script import Script
from tests.fuzz.targets import TARGETS, corpus

MAX_MEMORY = 32 << 20  # for one input, both the victim's and its attackers'


@pytest.mark.parametrize("target", TARGETS)
def test_no_kept_input_crashes_or_spins(target):
    assert corpus(target)
    for data in corpus(target):
        TARGETS[target](Script(data))


@pytest.mark.slow
@pytest.mark.parametrize("target", TARGETS)
def test_no_kept_input_takes_much_memory(target):
    for data in corpus(target):
        tracemalloc.start()
        try:
            TARGETS[target](Script(data))
            assert tracemalloc.get_traced_memory()[1] < MAX_MEMORY
        finally:
            tracemalloc.stop()
