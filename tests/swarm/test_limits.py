"""The limits that a user sets hold, and are also used: the lines here are many times faster."""

from lab import MBIT, Weather
from lab.world import OUT, Original, World
from lanternfish.directory import Side
from lanternfish.directory.client.lanes import MAX_SECRET_DELAY_S
from lanternfish.runtime.units import MIN_RATE_LIMIT_BYTES_PER_S
from lanternfish.store import DownloadDestination

LOSSY = Weather(rtt=(0.08, 0.2), loss=0.02)
ATLAS, DIARY = (Original.make(name, [4_000_000]) for name in ("atlas", "diary"))
LIMIT = 2 * MBIT
SECONDS = 15


def seeded():
    world = World(1, LOSSY)
    seeder = world.seeder(ATLAS, DIARY)
    world.settle()
    return world, seeder.machine


def test_a_hidden_seeder_still_delivers_at_the_lowest_upload_limit():
    world, note = World(1, LOSSY), Original.make("note", [300_000])
    world.seeder(note).machine.node.set_rate_limits(upload=MIN_RATE_LIMIT_BYTES_PER_S, download=None)
    world.settle()
    reader = world.downloader(note)
    world.sim.run_until(lambda: reader.saved_at, 240, step=1)


def test_a_hidden_seeder_delivers_below_the_lowest_recommended_upload_limit():
    world, note = World(1, LOSSY), Original.make("note", [300_000])
    world.seeder(note).machine.node.set_rate_limits(upload=50_000 / 8, download=None)
    world.settle()
    reader = world.downloader(note)
    world.sim.run_until(lambda: reader.saved_at, 240, step=1)


def test_a_seeder_whose_upload_limit_can_serve_nobody_says_so():
    world = World(1, LOSSY)
    seeder = world.seeder(Original.make("note", [1000])).machine
    seeder.node.set_rate_limits(upload=20_000 / 8, download=None)
    world.sim.run(15)
    assert "upload limit is too low" in seeder.reported("waiting")[-1]["cause"]
    seeder.node.set_rate_limits(upload=LIMIT, download=None)
    world.sim.run_until(lambda: seeder.node.status(world.sim.now)["shares"][0]["findable"], 30, step=1)


def test_the_upload_limit_holds_in_every_second_for_all_downloaders_together():
    world, seeder = seeded()
    seeder.node.set_rate_limits(upload=LIMIT, download=None)
    world.downloader(ATLAS)
    world.downloader(DIARY)
    sent = []
    for _ in range(SECONDS):
        before = seeder.up.bytes
        world.sim.run(1)
        sent.append(seeder.up.bytes - before)
    assert max(sent) <= LIMIT
    assert sum(sent[-10:]) > 0.9 * 10 * LIMIT


def test_the_upload_limit_holds_in_every_second_whichever_lanes_delay_the_cells():
    world, seeder = seeded()
    lanes = seeder.node.circuit_manager(Side.SEED).paths.lanes_in_use(world.sim.now)
    for (_, lane), delay in zip(lanes, (MAX_SECRET_DELAY_S, 0, 0), strict=True):
        lane.delay = delay
    seeder.node.set_rate_limits(upload=LIMIT, download=None)
    world.downloader(ATLAS)
    world.downloader(DIARY)
    totals = []
    for _ in range(100 * SECONDS):
        world.sim.run(0.01)
        totals.append(seeder.up.bytes)
    assert 0.95 * LIMIT < max(end - start for start, end in zip(totals, totals[100:], strict=False)) <= LIMIT


def test_the_download_limit_holds_for_all_downloads_together():
    world, _ = seeded()
    reader = world.seeder()  # of nothing: merely online
    node, began = reader.machine.node, world.sim.now
    node.set_rate_limits(upload=None, download=LIMIT)
    del world.users[reader.machine]  # its check of the promises expects one download
    downloads = [
        node.start_download(one.uri, DownloadDestination(one.uri, OUT, disk=reader.disk), began)
        for one in (ATLAS, DIARY)
    ]
    world.sim.run(5)
    before = reader.machine.down.bytes
    world.sim.run(SECONDS)
    assert 0.7 * LIMIT < sum(one.verified_bytes for one in downloads) / (world.sim.now - began) <= LIMIT
    # The limit counts content. Headers, repeats and lookups come on top, and the guide says so.
    assert (reader.machine.down.bytes - before) / SECONDS < 4 / 3 * LIMIT
