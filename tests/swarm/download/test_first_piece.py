"""The first seconds of a download: the piece that its hellos ask for."""

import pytest

from lab import Weather
from lab.world import Original, World
from lanternfish.manifest import Manifest, ManifestFile
from lanternfish.rendezvous import descriptors
from lanternfish.swarm import messages
from lanternfish.swarm.messages import (
    CHUNKS_IN_PARCEL,
    FIRST_PIECE_SHARES,
    MAX_SHARE_CHUNKS,
    DownloaderHello,
    FirstPieceShare,
)
from lanternfish.swarm.upload.connection import UploadConnection
from lanternfish.wire import parity

pytestmark = pytest.mark.skipif(not parity.AVAILABLE, reason="this Python has no wheel of the library")

LOSSY = Weather(rtt=0.19, loss=0.03)
PHOTO = Original.make("photo", [200_000])
ALBUM = Original.make("album", [20_000] * 30)  # its manifest does not fit in a greeting


def seeded(original: Original, seed: int = 1) -> World:
    world = World(seed, LOSSY)
    world.seeder(original)
    world.settle()
    return world


@pytest.mark.parametrize("original", [PHOTO, ALBUM], ids=lambda original: original.name)
def test_the_first_piece_is_verified_without_any_request_after_the_hellos(original, monkeypatch):
    monkeypatch.setattr(UploadConnection, "_on_message", lambda *_: None)
    world = seeded(original)
    reader = world.downloader(original)
    world.sim.run_until(lambda: reader.verified, 6)


def test_a_seeder_without_parity_is_never_asked_for_it(monkeypatch):
    monkeypatch.setattr(descriptors, "_PARITY", 0)
    monkeypatch.setattr(parity, "compute_parity_chunks", lambda parcel: pytest.fail("parity was asked for"))
    world = seeded(ALBUM)
    reader = world.downloader(ALBUM)
    world.sim.run_until(lambda: reader.saved_at, 20)


def test_a_download_of_chosen_files_asks_for_nothing_before_it_knows_where_they_are():
    world = seeded(ALBUM)
    pool = world.downloader(ALBUM, files=[29]).download.fetch.pool
    world.sim.run_until(lambda: pool.connections)
    assert not any(connection.share for connection in pool.connections)


def test_a_hello_does_not_tell_where_a_resumed_download_stands_or_what_a_reader_views():
    """A hello has no forward secrecy."""
    film = Original.make("film", [5_000_000])
    world = seeded(film)
    reader = world.downloader(film)
    world.sim.run_until(lambda: reader.verified)
    manifest = reader.download.manifest
    reader.machine.kill()
    reader.machine.restart()
    viewer = reader.machine.node.open_on_demand_fetcher(film.uri, world.sim.now, lambda now: None, manifest)
    viewer.want_pieces([13], world.sim.now)
    pools = reader.download.fetch.pool, viewer._fetch.pool
    world.sim.run_until(lambda: all(pool.connections for pool in pools))
    assert not any(connection.share for pool in pools for connection in pool.connections)


@pytest.mark.parametrize("size", [1, 5000, 100_000, 1 << 18, 1 << 30])
def test_the_shares_cover_a_piece_once(size):
    manifest = Manifest.build("one", [ManifestFile(("file",), size, bytes(32))])
    shares = [
        FirstPieceShare(0, part).parcel_and_chunks(manifest)[1] for part in range(1, FIRST_PIECE_SHARES + 1)
    ]
    count = messages.chunk_count(manifest.parcel_size(0))
    assert sum(shares).bit_count() == sum(share.bit_count() for share in shares)
    assert sum(shares) % (1 << CHUNKS_IN_PARCEL) == (1 << count) - 1
    assert all(0 < share.bit_count() <= MAX_SHARE_CHUNKS for share in shares)


def test_hellos_have_one_length():
    plain = DownloaderHello(bytes(8), 2, 0.5, False, False, False)
    asking = DownloaderHello(bytes(8), 2, 0.5, False, False, False, FirstPieceShare(7, 3))
    assert len(plain.encode()) == len(asking.encode())
    assert DownloaderHello.decode(asking.encode()) == asking
