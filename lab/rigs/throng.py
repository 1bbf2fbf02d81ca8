"""Many honest seeders of one collection, whose proof of work is modelled and counted."""

from collections.abc import Iterator
from contextlib import contextmanager
from unittest.mock import patch

from lab.rigs.floods import TRIES_PER_SECOND, modelled_work
from lab.rigs.rendezvous import Downloader, Seeder
from lab.weather import ROUGH_WITHOUT_JITTER
from lab.world import World
from lanternfish.rendezvous import proof_of_work

ARRIVAL_PERIOD_S = 20.0
# The number of downloaders that also seed. They occupy descriptor slots too, but never bid for them.
INCOMPLETE_SEEDERS = 60


class SeederCrowd:
    """A simulated network in which many seeders of one collection compete for descriptor slots."""

    def __init__(self, seed: int, relays: int) -> None:
        self.world = World(seed, ROUGH_WITHOUT_JITTER, relays=relays)
        self.origins: list[Seeder] = []
        self.guests: list[Seeder] = []
        self._tries = 0.0
        self._counted = 0.0, self.world.sim.now

    @classmethod
    @contextmanager
    def of(cls, origins: int, seed: int = 1, relays: int = 30) -> Iterator["SeederCrowd"]:
        throng = cls(seed, relays)
        with modelled_work():
            search = proof_of_work.ProofOfWorkSearch._try_from

            def counted(self, first):
                # Count the mean number of hashes in one job, which stops at its first success.
                throng._tries += self._target * (
                    1 - (1 - 1 / self._target) ** proof_of_work.POW_HASHES_PER_JOB
                )
                return search(self, first)

            with patch.object(proof_of_work.ProofOfWorkSearch, "_try_from", counted):
                kinds = [True] * origins + [False] * INCOMPLETE_SEEDERS
                throng.world.sim.random.shuffle(kinds)
                for origin in kinds:
                    throng.add(origin)
                    throng.world.sim.run(ARRIVAL_PERIOD_S / len(kinds))
                yield throng

    def add(self, origin: bool) -> None:
        seeder = Seeder(self.world)
        seeder.machine.job_seconds = proof_of_work.POW_HASHES_PER_JOB / TRIES_PER_SECOND
        seeder.offer(complete=origin)
        (self.origins if origin else self.guests).append(seeder)

    def tries_per_second(self, seconds: float) -> float:
        """Runs for `seconds`, and returns one complete seeder's mean hash rate since the last call."""
        self.world.sim.run(seconds)
        (tries, then), self._counted = self._counted, (self._tries, self.world.sim.now)
        return (self._tries - tries) / (self.world.sim.now - then) / len(self.origins)

    def raise_alarm(self, seconds: float) -> None:
        reader = Downloader(self.world).search()
        reader.finder.flood_alarm_raised = True
        self.world.sim.after(seconds, reader.machine.kill)

    def known_to_a_reader(self, waits: tuple[float, ...]) -> list[tuple[int, int]]:
        """Returns how many complete and incomplete seeders a new downloader knows after each wait."""
        reader, known = Downloader(self.world).search(), []
        for seconds in waits:
            self.world.sim.run(seconds)
            origins = sum(descriptor.complete for descriptor in reader.peers.values())
            known.append((origins, len(reader.peers) - origins))
        return known
