"""What the daemon asks of the swarm: circuits in reserve, a late choice of files, and jumps in playback."""

from lab import MBIT
from lab.weather import ROUGH_WITHOUT_JITTER
from lab.world import OUT, Original, World
from lanternfish.store import DownloadDestination


def test_a_download_takes_over_the_reserve_which_is_then_made_good():
    world, tape = World(1, ROUGH_WITHOUT_JITTER, relays=8), Original.make("tape", [300_000, 5])
    world.seeder(tape)
    world.settle()
    sim, user = world.sim, world.seeder()
    node = user.machine.node

    def ready():
        return node.status(sim.now)["circuits_ready"]

    node.keep_circuits_ready(True, sim.now)
    sim.run_until(lambda: ready() == 4)
    download = node.start_download(
        tape.uri, DownloadDestination(tape.uri, OUT, disk=user.disk), sim.now, files=()
    )
    assert ready() == 0
    sim.run_until(lambda: download.manifest and ready() == 4)
    assert not download.held
    user.wanted = tape
    download.select_files(None, sim.now)
    sim.run_until(lambda: user.saved_at)
    node.keep_circuits_ready(False, sim.now)
    assert ready() == 0


def test_a_jump_is_served_before_what_lies_between_and_wastes_little():
    world, tape = World(1, ROUGH_WITHOUT_JITTER, relays=8), Original.make("tape", [8_000_000])
    world.seeder(tape, up=3 * MBIT)
    world.settle()
    sim, reader = world.sim, world.downloader(tape)
    sim.run_until(lambda: reader.verified)
    download, table = reader.download, reader.download.fetch.table
    while missing := [piece for piece in range(27, 31) if piece not in download.held]:
        download.prioritise_pieces(missing, sim.now)  # again and again, as a player does while it waits
        sim.run(0.1)
    assert len(download.held) < 22  # of 31
    sim.run_until(lambda: reader.saved_at, 120)
    assert table.wasted_chunks < 0.2 * table.received_chunks
