import pytest

from tests.promises import siege


@pytest.mark.slow
@pytest.mark.timeout(1800)  # It needs a few minutes of processor time, and may have to share its core.
def test_a_relay_under_siege_stays_within_its_memory_and_serves_newcomers_afterwards(tmp_path):
    assert siege.measure(tmp_path) < siege.MAX_MIB
