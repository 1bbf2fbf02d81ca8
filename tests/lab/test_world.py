from pathlib import Path

import pytest

from lab import Weather, originals
from lab.fingerprint import repeatable_kem
from lab.rehearsal import Rehearsal
from lab.weather import ROUGH
from lab.workload import Cast, Workload
from lab.world import OUT, Original, World

SMOKE = Path(__file__).parents[2] / "yardstick" / "workloads" / "smoke.json"


def download(seed):
    world = World(seed, ROUGH)
    talk = Original.make("talk", [300_000, 0, 500])
    world.seeder(talk)
    world.settle()
    datagrams = []
    world.sim.taps.append(lambda sender, to, datagram, now: datagrams.append((datagram, now)))
    reader = world.downloader(talk)
    world.sim.run_until(lambda: reader.saved_at)
    return reader, datagrams


@repeatable_kem()
def test_a_whole_network_repeats_datagram_for_datagram():
    assert download(1)[1] == download(1)[1]


def test_a_wrong_byte_in_a_saved_file_is_noticed():
    reader, _ = download(2)
    reader.disk.rot(OUT / "talk" / originals.file_path(2), 499)
    with pytest.raises(AssertionError, match="wrong or missing"):
        reader.check()


def test_the_smoke_workload_finishes_through_its_faults():
    rehearsal = Rehearsal(Cast(Workload.load(SMOKE), seed=1, scale=0.1))
    assert rehearsal.play()
    assert sum(len(relay.outages) for relay in rehearsal.cast.of("relay")) == 1
    assert rehearsal.figures()["relay_bytes_per_verified_byte"] > 5


def test_the_randomness_of_ml_kem_changes_nothing_but_ciphertext():
    def traffic():
        world, seen = World(1, Weather(rtt=0.1, loss=0.03, garble=0.02, duplicate=0.02), relays=8), []
        world.sim.taps.append(lambda by, to, datagram, now: seen.append((now, by.name, to, datagram[:4])))
        world.seeder(original := Original.make("talk", [100_000]))
        reader = world.downloader(original)
        world.sim.run_until(lambda: reader.saved_at)
        return seen

    assert traffic() == traffic()
