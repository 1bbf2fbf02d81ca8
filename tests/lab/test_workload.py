import math
from pathlib import Path

import pytest

from lab.layout import Layout
from lab.population import population
from lab.workload import Cast, Workload

WORKLOADS = Path(__file__).parents[2] / "yardstick" / "workloads"
ONLY_FOR_THE_JUDGE = {WORKLOADS / f"{name}.json" for name in ("no-udp", "real-content", "single-tiff")}


@pytest.mark.parametrize(
    "path", sorted({*WORKLOADS.glob("*.json")} - ONLY_FOR_THE_JUDGE), ids=lambda path: path.stem
)
def test_scaling_a_workload_leaves_its_ideal_times_alone(path):
    casts = [Cast(Workload.load(path), 1, scale) for scale in (1, 0.1)]
    full, scaled = ([*cast.ideal_seconds(cast.of("downloader")).values()] for cast in casts)
    assert sorted(scaled) == pytest.approx(sorted(full), rel=0.01)


def test_the_ideal_of_one_download_is_its_size_over_the_seeders_goodput():
    cast = Cast(Workload.load(WORKLOADS / "single-hidden.json"), 1)
    [seconds] = cast.ideal_seconds(cast.of("downloader")).values()
    assert seconds == pytest.approx(10 + 200e6 / (2.5e6 * 0.9 * 0.97**4))


def test_every_machine_works_out_the_same_even_layout():
    def layout():
        return Layout(Cast(population(0.2, network_part=1 / 30), 3), machines=7, warmup_s=50)

    def plan(layout):
        return [[(each.name, each.start_s, each.outages) for each in members] for members in layout.machines]

    one = layout()
    assert plan(one) == plan(layout())
    assert sorted(each.name for members in one.machines for each in members) == sorted(
        each.name for each in one.cast.members
    )
    assert sum(map(len, one.machines)) == 3 + 100 + 1333
    assert {sum(each.role == "relay" for each in members) for members in one.machines} == {14, 15}
    assert all(-50 <= each.start_s <= 0 for each in one.cast.members if each.role != "downloader")
    assert any(each.outages and each.outages[0].end_s < math.inf for each in one.cast.of("relay"))
