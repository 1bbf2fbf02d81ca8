"""Each of the storm's checks of waiting catches its own forgery, and excuses a fault that is in force."""

import pytest

from tests.promises.record import Part, Record
from tests.promises.waiting import NOBODY_SEEDS, WAITING_CHECKS

SWARM, BLOCKED, ABSENT = ("meeting", "no answer"), ("blocked", "no UDP"), ("lookup", NOBODY_SEEDS)


@pytest.mark.parametrize(
    ("victim", "mended_at", "reason", "broken"),
    [
        ("seeder", 90, ABSENT, None),
        ("reader", 90, BLOCKED, None),
        ("seeder", 90, None, "standstills_are_explained"),
        ("seeder", 90, BLOCKED, "reasons_agree_with_the_faults"),
        ("seeder", 90, ("disk", "it is full"), "reasons_agree_with_the_faults"),
        ("seeder", 60, ABSENT, "reasons_agree_with_the_faults"),
        ("seeder", 40, SWARM, "stalls_end_with_the_faults"),
    ],
)
def test_a_standstill_of_100_s_is_judged_by_the_faults(victim, mended_at, reason, broken):
    record = Record(lambda: now, WAITING_CHECKS)
    record.parts = {"seeder": Part("seeder", "seeder"), "reader": Part("reader", "downloader")}
    now = 0
    record.add("reader", "started")
    record.add(victim, "harmed", harm="cut")
    if reason:
        record.add("reader", "waiting", stage=reason[0], cause=reason[1])
    now = mended_at
    record.add(victim, "mended")
    now = 100
    record.add("reader", "saved")
    assert {check for check, _ in record.broken()} == {broken} - {None}
