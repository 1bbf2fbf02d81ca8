"""Every role lives for simulated days, on a network with the real periods and on lines that households share.

    python -m tests.promises.soak --spells 14 --minutes 30 --seed 3

Nobody is restarted, because that would reset whatever grows. Twice a day comes a busy spell, in which the
publisher adds a collection, the mirror copies it, a visitor reads at the gateway, and a slow download runs.
The users' machines sleep between spells, because idle seeders cost fifty times as much to simulate as the
directory and the relays, which never sleep.
"""

import argparse
import json
import math
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path
from random import Random
from unittest.mock import patch

from lab import MBIT, Weather
from lab.internet import Fifo
from lab.rigs.daemon import SimulatedDaemon
from lab.world import World
from lanternfish.daemon.reading_room import ReadingRoom
from lanternfish.directory.periods import HOUR, MINUTE
from lanternfish.link.encrypted.incoming import INCOMING_LINK_IDLE_TIMEOUT_S
from lanternfish.runtime import Refused
from tests.store.rig import put

RELAYS = 8
SLEEP_S = 12 * HOUR
LOOK_INTERVAL_S = MINUTE
READER_BYTES_PER_S = 12_500
MAX_STALL_S = 10 * MINUTE  # A download with a live source verifies a piece at least this often.
# A search for a line's rate overshoots it, and a contest leaves room for the traffic to double.
MAX_ESTIMATE_OVER_LINE = 4
MAX_RTT_MS = 60_000
MAX_ABANDONED_LINK_S = 1.25 * INCOMING_LINK_IDLE_TIMEOUT_S


class StalledDownloadError(AssertionError):
    """A download with a live source has verified nothing for `MAX_STALL_S`."""


class HouseholdLine(Fifo):
    """A modem whose rate changes every few minutes, and whose queue another program fills for hours on end.

    That program is modelled by the sawtooth of delay that TCP causes, which costs nothing on an idle line.
    """

    def __init__(self, rate: float, random: Random) -> None:
        super().__init__(rate, 0.4)
        self.full_rate, self._random = rate, random
        self._rate_until = self._habit_until = 0.0
        self._is_shared = False

    def admit(self, size: int, now: float) -> float | None:
        if now > self._rate_until:
            self._rate_until = now + self._random.expovariate(1 / (5 * MINUTE))
            self.rate = self.full_rate * self._random.choice([1, 1, 0.5, 0.2])
        if now > self._habit_until:
            self._habit_until = now + self._random.expovariate(1 / HOUR)
            self._is_shared = self._random.random() < 0.3
        if self._is_shared and now % 19 < 15:  # It pauses between two files.
            self.idle_at = max(self.idle_at, now + 0.18 + now % 3 / 25)
        return super().admit(size, now)

    def share_for_good(self) -> None:
        self._is_shared, self._habit_until = True, math.inf


def figures_of(value: object, name: str = "") -> Iterator[tuple[str, float]]:
    """Yields every number in a status, with the name of its field."""
    if isinstance(value, dict):
        for key, each in value.items():
            yield from figures_of(each, key)
    elif isinstance(value, list):
        for each in value:
            yield from figures_of(each, name)
    elif isinstance(value, int | float):
        yield name, value


class Soak:
    def __init__(self, seed: int, folder: Path) -> None:
        self.world = world = World(
            seed, Weather(rtt=(0.04, 0.2), loss=0.01), relays=0, authorities=1, testing=False
        )
        self.sim, self._folder = world.sim, folder
        for _ in range(RELAYS):
            self._move_into_household(world.relay(up=3 * MBIT))
        self.sim.run_until(lambda: all(relay.reported("ready") for relay in world.relays), HOUR, step=10)
        self.daemons = [
            SimulatedDaemon(world, folder / role) for role in ("publisher", "mirror", "gateway", "reader")
        ]
        self.publisher, self.mirror, self.gateway, self.reader = self.daemons
        for daemon in self.daemons:
            daemon.machine.nat = True
            self._move_into_household(daemon.machine)
        for line in self.reader.machine.up, self.reader.machine.down:
            line.share_for_good()
        self._tapes: dict[str, bytes] = {}
        self._excess_links_since: dict[str, float] = {}
        self._links: list[str] = []
        catalogue, _ = self._publish_another(1000)
        self.mirror.call("mirror", link=catalogue, to=str(self.mirror.folder / "copies"), public=True)
        self.gateway.call("subscribe", link=catalogue)
        self._room = ReadingRoom(self.gateway.api, self.gateway.client)
        self.reader.call("configure", download_limit=READER_BYTES_PER_S)

    def run(self, spells: int, download_s: int) -> None:
        """Each spell's download would take `download_s` on untroubled lines."""
        for spell in range(spells):
            if spell:
                self._sleep(SLEEP_S)
            self._work(download_s * READER_BYTES_PER_S)

    def _work(self, size: int) -> None:
        _, link = self._publish_another(size)
        (_, earlier_tape), (name, tape) = [*self._tapes.items()][-2:]
        shelf = self.reader.folder / "shelf"
        task = self.reader.client.transfers[self.reader.call("get", link=link, to=str(shelf))["id"]]
        while not task.goal_reached:
            had = task.resume_data.verified_bytes
            self._live_until(
                lambda had=had: task.goal_reached or task.resume_data.verified_bytes > had,
                MAX_STALL_S,
                StalledDownloadError,
            )
        assert (shelf / name / "tape").read_bytes() == tape

        # The mirror and the gateway look for editions only now and then, so they may be one behind.
        copies = self.mirror.folder / "copies"
        self._live_until(lambda: earlier_tape in (path.read_bytes() for path in copies.rglob("tape")), HOUR)
        assert earlier_tape[:1000] in self.gateway.run(self._visit(self._links[-2]), HOUR)

    def _sleep(self, seconds: float) -> None:
        for daemon in self.daemons:
            daemon.machine.pause()
            daemon.machine.cut()
        self._live(seconds)
        for daemon in self.daemons:
            daemon.machine.heal()
            daemon.machine.resume()

    def _move_into_household(self, machine) -> None:
        machine.up, machine.down = (
            HouseholdLine(line.rate, Random(self.sim.random.random())) for line in (machine.up, machine.down)
        )

    def _publish_another(self, size: int) -> tuple[str, str]:
        """Returns the links of the catalogue and of its new collection."""
        name, publisher = f"box{len(self._tapes)}", self.publisher
        self._tapes[name] = self.sim.random.randbytes(size)
        put(publisher.folder / name, {"tape": self._tapes[name]})
        paths = [str(publisher.folder / each) for each in self._tapes]
        id = publisher.call("publish", paths=paths, title="Harbour")["id"]
        publisher.follow(id, HOUR)
        shown = publisher.call("show", id=id)
        [link] = {each["link"] for each in shown["collections"]} - {*self._links}
        self._links.append(link)
        return shown["link"], link

    async def _visit(self, link: str) -> bytes:
        """Reads a collection's first piece, and tries again if it is told to, as a visitor would."""
        while True:
            try:
                return await self._room.player.fetch_piece(
                    link, await self._room.fetch_manifest(link), 0, [0]
                )
            except Refused:
                await self.gateway.client.host.sleep(MINUTE)

    def _live_until(
        self, condition: Callable[[], object], patience_s: float, error: type[Exception] = AssertionError
    ) -> None:
        deadline = self.sim.now + patience_s
        while not condition():
            if self.sim.now >= deadline:
                raise error(f"still waiting at {self.sim.now:.0f} s")
            self._live(LOOK_INTERVAL_S)

    def _live(self, seconds: float) -> None:
        for _ in range(round(seconds / LOOK_INTERVAL_S)):
            self.sim.run(LOOK_INTERVAL_S)
            for machine in self.sim.machines.values():
                if not machine.paused:
                    self._check_status(machine)
            for daemon in self.daemons:
                failures = [event for event in daemon.events if event["event"] == "failed"]
                assert not failures, f"the {daemon.folder.name} said {failures} at {self.sim.now:.0f} s"
                daemon.events.clear()

    def _check_status(self, machine) -> None:
        now = self.sim.now
        status = machine.node.status(now)
        json.dumps(status, allow_nan=False)
        up, down = (getattr(line, "full_rate", line.rate) for line in (machine.up, machine.down))
        # Two machines need one link each way. One that a neighbour has abandoned stays until it expires.
        if status["links"]["links"] <= 2 * len(self.sim.machines):
            self._excess_links_since.pop(machine.name, None)
        else:
            since = self._excess_links_since.setdefault(machine.name, now)
            assert now - since <= MAX_ABANDONED_LINK_S, f"{machine.name} keeps too many links at {now:.0f} s"
        limits = {
            "uplink_rate": MAX_ESTIMATE_OVER_LINE * up,
            "share": up,
            "rated_capacity": up,
            "rate": MAX_ESTIMATE_OVER_LINE * max(up, down),
            "sent_bytes": up * now,
            "uplink_utilisation": 1,
            "loss": 1,
            "rtt_ms": MAX_RTT_MS,
            "relays": RELAYS,
        }
        for name, figure in figures_of(status):
            assert 0 <= figure <= limits.get(name, 2**53), (
                f"{machine.name}'s {name} is {figure} at {now:.0f} s"
            )


def soak(seed: int, folder: Path, spells: int, download_s: int) -> None:
    """Runs a soak in which the homes' keys follow the seed too, so that a failure can be replayed."""
    with patch("os.urandom", Random(seed).randbytes):
        Soak(seed, folder).run(spells, download_s)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--spells", type=int, default=6)
    parser.add_argument("--minutes", type=int, default=10, help="the least time that each download takes")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        soak(options.seed, Path(scratch), options.spells, options.minutes * MINUTE)
