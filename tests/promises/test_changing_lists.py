"""Storms with the real periods, in which the list grows and shrinks fivefold while archives take files down.

Archives, gateways and readers are whole daemons. Some relays and users hear of each list late.
"""

import os
from dataclasses import replace
from random import Random

import pytest

from lab.rigs.changeover import RealWorld, release_lists, withhold_lists
from lab.rigs.daemon import SimulatedDaemon, answering
from lab.weather import ROUGH_WITHOUT_JITTER
from lanternfish.daemon.reading_room import ReadingRoom
from lanternfish.directory import periods
from tests.store.rig import put

FEW, MANY = 8, 40
ARCHIVES = 4
LATEST_RELAY_S = 55  # No relay that the directories can reach goes a whole probe interval without the list.
LATEST_USER_S = 150
# A takedown must be published within this time, and reach the gateway and a newcomer within the next.
PUBLISHED_WITHIN_S, FOLLOWED_WITHIN_S = 300, 60


class Archive:
    """Publishes one collection for each change of the list to take down, and one that stays."""

    def __init__(self, storm: "Storm", number: int, changes: int) -> None:
        self.daemon = daemon = SimulatedDaemon(storm.world, storm.folder / f"archive{number}")
        names = [f"collection {number}.{place}" for place in range(changes + 1)]
        self.paths = [put(daemon.folder / name, {"page": name.encode()}) for name in names]
        summary = daemon.do("publish", paths=[*map(str, self.paths)], title="Harbour")
        self.link = summary["link"]
        self.kept = daemon.call("show", id=summary["id"])["collections"][0]["link"]
        self.task = self.withdrawn = self.published_at = None

    def take_down(self) -> None:
        def publish(confirm):
            return self.daemon.call(
                "publish", paths=[*map(str, self.paths)], title="Harbour", confirm=confirm
            )

        self.withdrawn, self.published_at = self.paths.pop().name, None
        self.task = self.daemon.client.transfers[answering(publish)["id"]]


class Storm:
    def __init__(self, seed: int, folder, first: int, changes: int) -> None:
        self.random, self.folder = Random(seed), folder
        self.world = RealWorld(seed, first, ROUGH_WITHOUT_JITTER)
        self.sim = self.world.sim
        self.archives = [Archive(self, number, changes) for number in range(ARCHIVES)]
        self.gateway = SimulatedDaemon(self.world, folder / "gateway")
        self.gateway.stream("update_catalogues", links=[archive.link for archive in self.archives])
        self.room = ReadingRoom(self.gateway.api, self.gateway.client)
        self.sim.run_until(lambda: len(self.offered()) == ARCHIVES * (changes + 1), 120, step=1)

    def offered(self) -> set[str]:
        return {one["name"] for one in self.gateway.run(self.room.answer("search", {}))["collections"]}

    def change_the_list(self) -> None:
        world, running = self.world, [relay for relay in self.world.relays if relay.running]
        if len(running) == FEW:
            world.add_relays(MANY - FEW)
            self.sim.run(320)
        else:
            world.run_until_before_list(300)
            for side in running[::2], running[1::2]:
                for relay in self.random.sample(side, (MANY - FEW) // 2):
                    relay.kill()
        world.run_until_before_list(1)
        for relay in self.random.sample([relay for relay in world.relays if relay.running], 3):
            self.delay(relay.node.directory_client, LATEST_RELAY_S)
        if len(running) == FEW:  # After a shrinking, a user has too few guards left to be kept waiting.
            late = self.random.choice([self.gateway, self.random.choice(self.archives).daemon])
            self.delay(late.client.user_node.directory_client, LATEST_USER_S)
        world.wait_for_list()

    def delay(self, client, longest_s: float) -> None:
        def release():
            release_lists(client)
            client.rounds.refresh_soon(self.sim.now)

        withhold_lists(client)
        self.sim.after(self.random.uniform(longest_s / 2, longest_s), release)

    def take_down_and_check(self) -> None:
        began, unchecked = self.sim.now, list(self.archives)
        for archive in self.archives:
            self.sim.run(self.random.uniform(0, 15))
            archive.take_down()
        while unchecked:
            self.sim.run(1)
            for archive in list(unchecked):
                if not archive.task.success_event:
                    assert self.sim.now < began + PUBLISHED_WITHIN_S, "a takedown was never published"
                    continue
                archive.published_at = archive.published_at or self.sim.now
                self.check_newcomer(archive)
                unchecked.remove(archive)
        self.sim.run(
            max(0, max(one.published_at for one in self.archives) + FOLLOWED_WITHIN_S - self.sim.now)
        )
        assert self.offered().isdisjoint(archive.withdrawn for archive in self.archives)
        wanted = {path.name for archive in self.archives for path in archive.paths}
        self.sim.run_until(lambda: self.offered() == wanted, PUBLISHED_WITHIN_S, step=2)

    def check_newcomer(self, archive: Archive) -> None:
        """A newcomer gets the new edition and the collection that is still shared."""
        newcomer = SimulatedDaemon(self.world, self.folder / f"newcomer{len(self.sim.machines)}")
        download = newcomer.call("get", link=archive.kept, to=str(newcomer.folder / "room"))["id"]
        newcomer.stream("update_catalogues", PUBLISHED_WITHIN_S, links=[archive.link])
        newest = archive.daemon.client.choices.published_edition.pointer
        assert newcomer.client.choices.catalogues[archive.link].newest == newest
        newcomer.follow(download, FOLLOWED_WITHIN_S)
        newcomer.kill()


@pytest.mark.slow
@pytest.mark.parametrize(("seed", "first", "changes"), [(1, FEW, 3), (2, MANY, 2), (3, FEW, 2)])
@pytest.mark.timeout(1500)
def test_takedowns_reach_everybody_while_the_list_grows_and_shrinks(
    tmp_path, monkeypatch, seed, first, changes
):
    monkeypatch.setattr(os, "urandom", Random(seed).randbytes)  # The keys decide the places on the ring.
    # A new relay would otherwise take days to join the ring.
    monkeypatch.setattr(periods, "PRODUCTION_TIMINGS", replace(periods.PRODUCTION_TIMINGS, stable_after=0))
    storm = Storm(seed, tmp_path, first, changes)
    for _ in range(changes):
        storm.change_the_list()
        storm.take_down_and_check()
