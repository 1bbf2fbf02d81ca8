"""What a seeder can make a downloader hold or owe is bounded, and is released when its connection closes."""

import gc
import weakref
from unittest.mock import Mock

import pytest

from lab import MBIT, Weather
from lab.world import OUT, Original, World
from lanternfish.client.tasks.download import DownloadTask
from lanternfish.store import DownloadDestination
from lanternfish.swarm import messages
from lanternfish.swarm.download import connection as download_connection
from lanternfish.swarm.download.connection import (
    HOLDINGS_MESSAGE_BURST,
    MAX_HOLDINGS_MESSAGES_PER_S,
    PeerState,
)
from lanternfish.swarm.messages import SeederMessage
from lanternfish.swarm.upload.connection import UploadConnection
from lanternfish.wire import Malformed, Reader
from tests.swarm.hostile_seeders import Hostile, news, rewrite_headers

LOSSY = Weather(rtt=(0.08, 0.2), loss=0.02)


def test_closed_connections_are_freed_although_their_parcel_is_unfinished(hostile):
    world, atlas = World(1), Original.make("atlas", [200_000])
    hostile.add(world, atlas, Hostile.having(withholds_end=True, hangs_up_after_s=1))
    world.settle()
    reader, seen = world.downloader(atlas), weakref.WeakSet()
    pool = reader.download.fetch.pool
    world.sim.run_until(lambda: seen.update(pool.connections) or len(seen) > 30, 60)
    world.sim.run(30)
    gc.collect()
    assert reader.download.fetch.table.open and not list(seen)


def test_requests_that_a_seeder_never_confirms_do_not_pile_up(hostile, monkeypatch):
    monkeypatch.setattr(download_connection, "MAX_UNCONFIRMED_UPSTREAM_BYTES", limit := 4000, raising=False)

    class Deaf(Hostile.having(flap_s=0.25, withheld_one_in=2, claimed_rtt=60)):
        def announce_holdings_changes(self, now):
            if self.sent_chunks > 100 and not hasattr(self, "is_deaf"):
                self.is_deaf = rewrite_headers(self, confirmed=0)
            super().announce_holdings_changes(now)

    world, atlas = World(1), Original.make("atlas", [2_000_000])
    hostile.add(world, atlas, Deaf)
    world.settle()
    pool, backlogs = world.downloader(atlas).download.fetch.pool, [0]
    for _ in range(300):
        world.sim.run(0.2)
        backlogs += [each.receiver.unconfirmed_upstream_bytes for each in pool.connections]
    assert limit / 2 < max(backlogs) < 3 * limit


def test_a_seeder_that_keeps_taking_its_piece_back_does_not_use_up_the_download_limit(hostile):
    class Fickle(UploadConnection):
        sent, next_at = 0, 0.0

        def __init__(self, *args, **options):
            super().__init__(*args, **options)
            rewrite_headers(self, rtt=60)

        def _supply(self, now):
            if now < self.next_at:
                return self._sender._timer.set(self.next_at)
            # Six connections at this pace stay within the limit on a peer's messages.
            self.sent, self.next_at = self.sent + 1, now + 0.25
            if self.sent % 21 == 1:
                return messages.encode_chunk_messages(1, self._piece_reader._read(1), 1)[0]
            return news(SeederMessage.HAVE if self.sent % 2 else SeederMessage.LACK, 3)

    world = World(1, LOSSY)
    bait, wanted = Original.make("bait", [250_000]), Original.make("wanted", [1_000_000])
    hostile.add(world, bait, Fickle)
    world.seeder(wanted)
    world.settle()
    reader = world.seeder()
    del world.users[reader.machine]  # `World` can follow only one download for each user.
    node = reader.machine.node
    node.set_rate_limits(None, 1 * MBIT)
    node.start_download(bait.uri, DownloadDestination(bait.uri, OUT, disk=reader.disk), world.sim.now)
    world.sim.run(15)
    other = node.start_download(
        wanted.uri, DownloadDestination(wanted.uri, OUT, disk=reader.disk), world.sim.now
    )
    world.sim.run_until(lambda: other.saved, 25)


def test_a_set_that_names_a_piece_beyond_every_collection_is_refused_before_it_is_built():
    with pytest.raises(Malformed):
        messages.read_bitset(Reader(news(SeederMessage.HAVE, 1 << 64 * 65535)[1:]))


def test_a_seeder_can_make_a_downloader_handle_only_so_much_news(hostile, monkeypatch):
    class Boasting(UploadConnection):
        def _supply(self, now):
            return news(SeederMessage.HAVE, 2)

    handled = []
    monkeypatch.setattr(PeerState, "on_holdings_message", lambda *_: handled.append(1))
    world, talk = World(1, Weather(rtt=0.1), relays=8), Original.make("talk", [300_000])
    hostile.add(world, talk, Boasting)
    world.settle()
    world.downloader(talk)
    world.sim.run(10)
    assert 100 < len(handled) <= HOLDINGS_MESSAGE_BURST + 10 * MAX_HOLDINGS_MESSAGES_PER_S


def test_a_download_that_verifies_nothing_says_why_although_chunks_trickle_in(hostile):
    world, songs = World(1, Weather(rtt=(0.08, 0.2), loss=0.02)), Original.make("songs", [12_000_000])
    hostile.add(world, songs, Hostile.having(gap_s=1), public=False)
    world.settle()
    reader = world.downloader(songs)
    world.sim.run_until(lambda: reader.machine.reported("manifest"), 60)
    world.sim.run(10)
    said = len(reader.machine.reported("waiting"))
    world.sim.run(45)
    assert reader.verified or reader.machine.reported("waiting")[said:]


def test_a_download_that_trickles_keeps_its_place_in_the_queue_until_nothing_arrives(hostile):
    world, songs = World(1, Weather(rtt=(0.08, 0.2), loss=0.02)), Original.make("songs", [12_000_000])
    seeder = hostile.add(world, songs, Hostile.having(gap_s=1), public=False)
    world.settle()
    reader = world.downloader(songs)
    task = Mock(activity_status=reader.download.status, download=reader.download)
    world.sim.run_until(lambda: any("slowly" in e["cause"] for e in reader.machine.reported("waiting")), 90)
    assert not DownloadTask.is_stalled(task, world.sim.now)
    seeder.machine.kill()
    world.sim.run(10)
    assert DownloadTask.is_stalled(task, world.sim.now)
