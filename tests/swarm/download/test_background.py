"""A background download leaves full relays to others, and uses those that have room."""

from statistics import fmean

from lab import MBIT, Weather
from lab.world import Original, World


def network(relay_up: float, wanted: Original) -> World:
    world = World(1, Weather(rtt=(0.08, 0.2), loss=0.02), relays=0)
    for _ in range(10):
        world.relay(up=relay_up)
    world.settle()
    world.seeder(wanted, up=100 * MBIT)
    world.settle()
    return world


def test_it_keeps_about_one_connection_on_full_relays_until_they_have_room():
    world = network(2 * MBIT, film := Original.make("film", [12_000_000]))
    waiting = [world.downloader(film, circuits=4) for _ in range(2)]
    patient = world.downloader(film, background=True)

    def connections(seconds: int) -> float:
        return fmean(world.sim.run(1) or len(patient.download.fetch.pool.connections) for _ in range(seconds))

    def received() -> list[int]:
        return [each.download.fetch.table.received_chunks for each in (*waiting, patient)]

    world.sim.run(20)
    before = received()
    assert connections(10) < 2
    *others, own = (after - earlier for after, earlier in zip(received(), before, strict=True))
    assert 0 < 1.5 * own < fmean(others)
    for reader in waiting:
        reader.machine.kill()
    world.sim.run_until(lambda: patient.download.fetch.pool.multipath.size > 1, 30, step=1)


def test_it_is_as_fast_as_any_other_on_idle_relays():
    def seconds(background: bool) -> float:
        world = network(10 * MBIT, book := Original.make("book", [5_000_000]))
        reader = world.downloader(book, background=background)
        return world.sim.run_until(lambda: reader.saved_at, 60)

    assert seconds(True) < 1.15 * seconds(False)
