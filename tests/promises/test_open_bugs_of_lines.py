"""What still breaks the bound on a quiet circuit's delay on symmetric lines."""

import pytest

from tests.open_bugs import open_bug
from tests.promises.test_provoked_crowds import BOUND_MS, Scene


@pytest.mark.slow
@open_bug("first_seconds_of_a_crowd_fill_a_slow_line")
def test_the_first_seconds_of_a_crowd_on_symmetric_lines():
    scene = Scene(5, 5, loss=0.05)
    scene.add_crowd(over_s=30)
    assert scene.added_ms(15) <= BOUND_MS
