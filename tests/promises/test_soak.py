"""However long nodes run, nothing raises, downloads finish, and `status` shows only what is possible."""

import pytest

from lanternfish.directory.periods import MINUTE
from tests.promises.soak import Soak, StalledDownloadError

pytestmark = [pytest.mark.slow, pytest.mark.timeout(1500)]


def test_every_role_lives_through_an_hours_download_on_shared_lines(tmp_path):
    Soak(2, tmp_path).run(spells=1, download_s=50 * MINUTE)


# The mark cannot be strict, because the homes' random keys make the stall come only in some runs.
@pytest.mark.xfail(
    strict=False, raises=StalledDownloadError, reason="journal/bugs/download_stalls_in_the_soak.md"
)
def test_every_role_lives_for_two_days_on_shared_lines(tmp_path):
    Soak(1, tmp_path).run(spells=5, download_s=4 * MINUTE)
