"""How long a download can go without a verified piece, although it has a live source."""

import pytest

from lab import budget
from lab.rehearsal import Rehearsal
from lab.simulator import Machine
from lab.workload import Cast, Workload
from tests.open_bugs import open_bug
from tests.promises import waiting
from tests.promises.simulated import weather_a_storm

FIRST_PIECE_WITHIN_S = 130  # As in release 0.1.0, which had no line.
LAST_START_S = 20


@pytest.mark.slow
@open_bug("first_piece_is_late_under_overload")
def test_nearly_every_download_soon_has_a_piece_under_overload():
    rehearsal = Rehearsal(Cast(Workload.load(budget.FOLDER / "overload.json"), 1), kind=Machine)
    rehearsal.play(LAST_START_S + FIRST_PIECE_WITHIN_S)
    waits = [row["first_verified_s"] for row in rehearsal.downloads()]
    assert sum(wait <= FIRST_PIECE_WITHIN_S for wait in waits) >= 0.95 * len(waits)


@pytest.mark.slow
@open_bug("stalls_after_the_faults_have_ended")
def test_no_download_in_a_calm_goes_fifteen_seconds_without_a_piece(monkeypatch):
    for seed in range(2, 8):
        record = weather_a_storm(seed)
        with monkeypatch.context() as stricter:
            stricter.setattr(waiting, "MAX_STALL_IN_CALM_S", 15)
            assert not [trace for _, held, trace in waiting.stalls_end_with_the_faults(record) if not held]
