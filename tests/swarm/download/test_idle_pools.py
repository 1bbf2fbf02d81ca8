"""A daemon keeps a collection's connections for a while, so that the next request costs a round trip."""

import pytest

from lab import Weather
from lab.world import OUT, Original, World
from lanternfish.store import DownloadDestination
from lanternfish.swarm.download.idle_pools import IDLE_POOL_LIFETIME_S
from lanternfish.wire import parity

ALBUM = Original.make("album", [430_000] * 6)


class Daemon:
    """A user that stands by, near two seeders."""

    def __init__(self) -> None:
        self.world = World(1, Weather(rtt=0.19, loss=0.03))
        self.seeders = [self.world.seeder(ALBUM) for _ in range(2)]
        self.world.settle()
        self.sim = self.world.sim
        self.user = self.world.seeder()
        self.node = self.user.machine.node
        self.node.keep_circuits_ready(True, self.sim.now)
        self.sim.run(3)

    def begin(self, *files: int):
        destination = DownloadDestination(ALBUM.uri, OUT / str(files), disk=self.user.disk)
        return self.node.start_download(ALBUM.uri, destination, self.sim.now, files=files)

    def get(self, *files: int):
        download = self.begin(*files)
        pool = download.fetch.pool
        self.user.verified = 0
        self.user.check = lambda whole: None
        self.sim.run_until(lambda: download.saved if files else download.manifest)
        return download, pool

    @property
    def connections_at_seeders(self) -> int:
        return sum(seeder.seedings[0].status(self.sim.now)["channels"] for seeder in self.seeders)


def test_the_next_download_of_a_collection_takes_over_its_connections():
    daemon = Daemon()
    _, first = daemon.get(0)
    connections = list(first.connections)
    daemon.sim.run(IDLE_POOL_LIFETIME_S / 2)
    assert not first.dialler.lookup.flood_alarm_raised and not first.dialler.progress.stalled_for_s(
        daemon.sim.now
    )
    _, second = daemon.get(1)
    assert connections and second.connections[: len(connections)] == connections


@pytest.mark.skipif(not parity.AVAILABLE, reason="this Python has no wheel of the library")
def test_a_photo_comes_in_little_more_than_a_round_trip_after_the_list_of_files():
    daemon = Daemon()
    manifest = daemon.get()[0].manifest
    daemon.sim.run(5)
    viewer = daemon.node.open_on_demand_fetcher(ALBUM.uri, daemon.sim.now, lambda now: None, manifest)
    for photo in range(3):
        pieces = manifest.pieces_of_file(photo)
        viewer.want_pieces(pieces, daemon.sim.now)
        daemon.sim.run_until(lambda pieces=pieces: all(map(viewer.cached_parcel, pieces)), 3.5)
        daemon.sim.run(20)
        assert not viewer._fetch.pool.dialler.lookup.flood_alarm_raised


@pytest.mark.parametrize("why", ["time", "standing down"])
def test_idle_connections_are_closed_in_the_end(why):
    daemon = Daemon()
    _, pool = daemon.get(0)
    daemon.sim.run(5)
    assert daemon.connections_at_seeders
    if why == "time":
        daemon.sim.run(IDLE_POOL_LIFETIME_S)
    else:
        daemon.node.keep_circuits_ready(False, daemon.sim.now)
    assert not pool.connections


def test_a_download_that_is_stopped_midway_leaves_no_connections():
    daemon = Daemon()
    download = daemon.begin(*range(6))
    pool = download.fetch.pool
    daemon.sim.run_until(lambda: download.verified_bytes)
    download.close(daemon.sim.now)
    assert not pool.connections
