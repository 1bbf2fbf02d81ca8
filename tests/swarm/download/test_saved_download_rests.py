"""A mirror has thousands of downloads that only seed. They rest, until one has to fetch again."""

from lab.world import OUT, Original, World
from lanternfish.swarm.download import Download

FILM = Original.make("film", [300_000])


def test_a_saved_download_seldom_checks_itself_until_it_needs_a_repair(monkeypatch):
    def check(download, now, real=Download._check_progress):
        if download is holder.download:
            checks.append(now)
        real(download, now)

    monkeypatch.setattr(Download, "_check_progress", check)
    world, checks = World(1, relays=6), []
    sim, origin = world.sim, world.seeder(FILM)
    world.settle()
    holder = world.downloader(FILM, seed=True)
    sim.run_until(lambda: holder.saved_at)
    origin.machine.kill()
    sim.run(10)
    checks.clear()
    sim.run(20)
    assert len(checks) == 4

    holder.disk.rot(OUT / FILM.name / next(iter(FILM.files)), 5)
    holder.verified = 0
    world.downloader(FILM)
    sim.run_until(lambda: holder.download.fetch)
    assert sim.now - holder.download.active_at < 0.1  # Its rest does not count as a stall.
    checks.clear()
    sim.run(3.5)
    assert len(checks) == 3
