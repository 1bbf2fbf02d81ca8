from pathlib import Path

from lab.fingerprint import fingerprint
from lab.workload import Cast, Workload

SMOKE = Workload.load(Path(__file__).parents[2] / "yardstick" / "workloads" / "smoke.json")


def test_a_fingerprint_depends_on_the_seed_and_on_nothing_else():
    first, again, other = (fingerprint(Cast(SMOKE, seed, 0.05)) for seed in (1, 1, 2))
    assert first == again
    assert first["sha256"] != other["sha256"]
