"""The generated days."""

import json

import msgspec
from click.testing import CliRunner

from lab.__main__ import lab
from lab.days import DOWNLOADS, day
from lab.workload import Cast, Workload


def test_a_number_always_prints_the_same_day_with_every_field_that_the_judge_needs():
    printed = CliRunner().invoke(lab.commands["day"], ["5"]).output
    assert msgspec.json.decode(printed, type=Workload) == day(5) != day(8)
    assert all("public" in group for group in json.loads(printed)["seeders"])


def test_every_day_mixes_small_and_large_downloads_that_somebody_seeds():
    for number in range(1, 7):
        cast = Cast(day(number), number)
        wanted = [member.collections[0] for member in cast.of("downloader")]
        assert len(wanted) == DOWNLOADS
        assert max(map(cast.size, wanted)) > 20 * min(map(cast.size, wanted))
        assert set(wanted) <= {name for seeder in cast.of("seeder") for name in seeder.collections}
