"""The bound on a quiet circuit's delay, in whole networks where somebody or something provokes the relays.

There are three relays, so every circuit crosses all of them. A full crowd has 40 busy circuits for each
Mbit/s of a relay's uplink, as in the promise.
"""

from itertools import pairwise
from types import SimpleNamespace
from unittest.mock import patch

import pytest

from lab import MBIT, Weather
from lab.world import OUT, Original, World
from lanternfish.link.scheduling import grants
from lanternfish.store import DownloadDestination
from lanternfish.transport import Receiver
from tests.promises.bugs import around
from tests.promises.record import percentile

pytestmark = pytest.mark.slow

BOUND_MS = 50
GAP_BOUND_S = 3
AMPLE = {"up": 200 * MBIT, "down": 200 * MBIT}


class Scene:
    """Three relays, their seeders, and users who each send pings through one quiet circuit."""

    def __init__(self, mbit, down_mbit, pingers=10, ping_every_s=1.0, loss=0.03):
        self.mbit = mbit
        self.world = world = World(1, Weather(rtt=0.19, loss=loss, jitter=0.005), relays=0)
        self.sim = sim = world.sim
        self.bulk, self.note = Original.make("bulk", [mbit * 700_000]), Original.make("note", [1000])
        self.relays = [world.relay(up=mbit * MBIT, down=down_mbit * MBIT) for _ in range(3)]
        self.seeders = [world.seeder(self.bulk, public=True, **AMPLE).machine for _ in range(8)]
        world.seeder(self.note, public=True, **AMPLE)
        world.settle()
        self.pingers = [world.seeder(**AMPLE).machine for _ in range(pingers)]
        for pinger in self.pingers:
            pinger.node.ping(self.note.uri, ping_every_s, sim.now)
            sim.run(ping_every_s / pingers)
        sim.run(25)
        self.idle_ms = percentile(self.echoes(sim.now - 15), 99)

    def echoes(self, since):
        pongs = [pong for pinger in self.pingers for pong in pinger.reported("pong")]
        return [pong["rtt_ms"] for pong in pongs if pong["at"] - pong["rtt_ms"] / 1000 > since]

    def add_crowd(self, over_s):
        for _ in range(40):
            self.sim.after(
                self.sim.random.uniform(0, over_s),
                lambda: self.world.downloader(self.bulk, circuits=self.mbit, **AMPLE),
            )

    def add_fast_download(self):
        maps = Original.make("maps", [200_000_000])
        self.world.seeder(maps, public=True, **AMPLE)
        self.world.settle()
        self.world.downloader(maps, **AMPLE)

    def added_ms(self, seconds):
        """Runs, and returns the 99th percentile of the delay added to the pings that are sent from now on."""
        began = self.sim.now
        self.sim.run(seconds)
        echoes = self.echoes(began)
        assert len(echoes) > 5 * seconds, "the pings have stalled"
        return percentile(echoes, 99) - self.idle_ms


def test_downloads_that_keep_arriving_at_slow_relays():
    scene = Scene(5, 100, pingers=4, ping_every_s=0.5)
    for number in range(45):
        scene.sim.after(0.6 * number, lambda: scene.world.downloader(scene.bulk, circuits=8))
    assert scene.added_ms(37) <= BOUND_MS


def test_one_user_who_sends_bursts_on_a_hundred_idle_circuits():
    scene = Scene(10, 40)
    sim, user = scene.sim, scene.world.seeder(**AMPLE).machine
    pool = user.node.ping(scene.note.uri, 1000, sim.now)._pool
    pool.multipath.size = 100
    user.node.links.uplink.estimator.resume_from_saved_rate(20 * MBIT)
    sim.run_until(lambda: len(pool.connections) >= 100, 120, step=1)
    scene.add_crowd(over_s=20)
    sim.run(40)

    def burst():
        for connection in list(pool.connections) * 4:
            connection.receiver.ping(0, sim.now)
        sim.after(5.03, burst)

    burst()
    assert scene.added_ms(40) <= BOUND_MS


def test_seeders_that_all_pause_and_resume_together():
    scene = Scene(10, 40)
    scene.add_crowd(over_s=20)
    scene.sim.run(35)
    for at in 0, 8.3, 16.6:
        for seeder in scene.seeders:
            scene.sim.after(at, seeder.pause)
            scene.sim.after(at + 2, seeder.resume)
    assert scene.added_ms(25) <= BOUND_MS


def test_two_thousand_circuits_that_start_at_once():
    scene = Scene(50, 100)
    scene.add_crowd(over_s=0)
    assert scene.added_ms(20) <= BOUND_MS


def test_a_crowd_that_starts_at_once_on_slow_relays():
    scene = Scene(10, 20)
    scene.add_crowd(over_s=0)
    assert scene.added_ms(15) <= BOUND_MS


def test_established_users_who_start_downloads_at_once_on_slow_relays():
    scene = Scene(10, 40)
    sim, uri = scene.sim, scene.bulk.uri
    users = [scene.world.seeder(**AMPLE) for _ in range(40)]
    sim.run(10)
    for user in users:
        user.machine.node.ping(scene.note.uri, 10, sim.now)
    sim.run(35)
    for user in users:
        destination = DownloadDestination(uri, OUT, disk=user.disk)
        user.machine.node.start_download(uri, destination, sim.now, circuits=scene.mbit)
    assert scene.added_ms(15) <= BOUND_MS


def test_a_crowd_that_keeps_arriving_on_symmetric_lines():
    scene = Scene(5, 5, loss=0.05)
    scene.add_crowd(over_s=30)
    scene.sim.run(15)
    assert scene.added_ms(30) <= BOUND_MS


@pytest.mark.parametrize(("mbit", "loss", "over_s"), [(5, 0.05, 30), (50, 0.03, 20), (50, 0.03, 0)])
def test_the_first_seconds_of_a_crowd_on_symmetric_lines(mbit, loss, over_s):
    scene = Scene(mbit, mbit, loss=loss)
    scene.add_crowd(over_s)
    assert scene.added_ms(15) <= BOUND_MS


def test_one_download_on_symmetric_lines():
    scene = Scene(50, 50)
    scene.add_fast_download()
    scene.sim.run(15)
    assert scene.added_ms(15) <= BOUND_MS


def test_one_download_on_symmetric_lines_whose_users_ignore_grants():
    """Each grant reaches its link as the highest rate that a cell can name."""
    with patch.object(grants, "GRANT_STRUCT", SimpleNamespace(pack=lambda *_: b"\xff\xff\xff\xff")):
        test_one_download_on_symmetric_lines()


def test_the_start_of_a_download_on_symmetric_lines():
    scene = Scene(50, 50)
    scene.add_fast_download()
    assert scene.added_ms(10) <= BOUND_MS


@pytest.mark.parametrize("down_mbit", [20, 5])
def test_the_gaps_of_a_full_crowds_busy_circuits(down_mbit):
    scene, arrivals = Scene(5, down_mbit, loss=0.05), {}

    def note_arrival(real, receiver, number, now):
        arrivals.setdefault(receiver, []).append(now)
        real(receiver, number, now)

    scene.add_crowd(over_s=30)
    with around(Receiver, "_record", note_arrival):
        scene.sim.run(40)
        for _ in range(8):
            began = scene.sim.now
            scene.sim.run(10)
            gaps = [b - a for times in arrivals.values() for a, b in pairwise(times) if b > began]
            assert percentile(gaps, 99) <= GAP_BOUND_S
