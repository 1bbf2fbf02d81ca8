"""However long nodes run, nothing raises, downloads finish, and `status` shows only what is possible."""

import pytest

from lanternfish.directory.periods import MINUTE
from tests.promises.soak import soak

pytestmark = [pytest.mark.slow, pytest.mark.timeout(1500)]


def test_every_role_lives_through_an_hours_download_on_shared_lines(tmp_path):
    soak(2, tmp_path, spells=1, download_s=50 * MINUTE)


def test_every_role_lives_for_two_days_on_shared_lines(tmp_path):
    soak(1, tmp_path, spells=5, download_s=4 * MINUTE)
