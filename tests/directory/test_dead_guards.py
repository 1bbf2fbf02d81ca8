"""Users recover from dead guards and lanes without a new list, and nobody can herd them by that."""

from itertools import pairwise
from unittest.mock import Mock

import pytest
from click.testing import CliRunner

from lab import MBIT, Weather
from lab.rigs.rendezvous import machine_of
from lab.weather import ROUGH_WITHOUT_JITTER
from lab.world import Original, World
from lanternfish.cli.home import home
from lanternfish.daemon.api import Api
from lanternfish.directory import Side
from lanternfish.directory.client.guard_sample import GUARD_SAMPLE_SIZE, MAX_ADOPTED_SPARES
from lanternfish.node.guard_recovery import NO_SPARE_LEFT_MESSAGE
from lanternfish.relay.admission import CircuitRefusal
from tests.open_bugs import open_bug

FILM = Original.make("film", [1_000_000])


class Scene:
    """A hidden seeder among relays whose directories have gone, so that no list can help anybody."""

    def __init__(self, downloading: Side | None = None, seed: int = 1) -> None:
        """With `downloading`, a transfer is under way, and `paths` belongs to its end on that side."""
        side, weather = downloading or Side.SEED, ROUGH_WITHOUT_JITTER if downloading else Weather(rtt=0.1)
        self.world = world = World(seed, weather, relays=0, authorities=1)
        for each in Side:
            for _ in range(14 if each is side else 8):
                world.relay(side=each, up=4 * MBIT)
        self.sim, self.seeder = world.sim, world.seeder(FILM, up=MBIT)
        world.settle()
        if downloading:
            self.reader = world.downloader(FILM)
            self.sim.run_until(lambda: self.reader.verified, 30)
        world.authorities[0].kill()
        self.paths = paths_of(self.seeder if side is Side.SEED else self.reader, side)

    def kill(self, relays) -> None:
        for relay in relays:
            machine_of(self.world, relay.id).cut()

    def longest_stall(self) -> float:
        """Runs the download to its end, and returns the longest time for which no chunk arrived."""
        arrivals, pool, before = [self.sim.now], self.reader.download.fetch.pool, 0
        while not self.reader.saved_at:
            assert self.sim.now < arrivals[0] + 120
            self.sim.run(0.1)
            if (delivered := sum(connection.delivered for connection in pool.connections)) > before:
                arrivals.append(self.sim.now)
            before = delivered
        return max(later - earlier for earlier, later in pairwise(arrivals))


def paths_of(user, side):
    return user.machine.node.circuit_manager(side).paths


def causes(user, since):
    return [event["cause"] for event in user.machine.reported("waiting") if event["at"] >= since]


@pytest.mark.parametrize("side", Side)
@pytest.mark.parametrize(("dead", "limit_s"), [(3, 15), (6, 60)])
def test_a_download_outlives_the_guards_of_either_end(side, dead, limit_s):
    scene = Scene(side)
    scene.kill(scene.paths.sample[:dead])
    assert scene.longest_stall() < limit_s


@pytest.mark.parametrize("side", Side)
def test_reserves_replace_three_dead_guards_within_five_seconds(side):
    scene = Scene(side)
    paths = scene.paths
    scene.kill(paths.sample[:3])
    scene.sim.run_until(lambda: paths.refresh_guards(scene.sim.now) == paths.sample[3:], 5)


def test_six_dead_lanes_give_no_guard_a_new_middle_and_do_not_pass_for_blocked_udp():
    scene = Scene(Side.SEED)
    paths, since = scene.paths, scene.sim.now
    lanes = dict(paths._lane_middles)
    scene.kill([*paths.sample[:3], *(lanes[guard.id] for guard in paths.sample[3:])])
    assert scene.longest_stall() < 60
    assert lanes.items() < paths._lane_middles.items() and len(paths.sample) == GUARD_SAMPLE_SIZE + 1
    assert not any("UDP" in cause for cause in causes(scene.seeder, since))


def test_guards_that_return_take_over_from_the_spare():
    scene = Scene()
    paths = scene.paths
    scene.kill(guards := paths.sample)
    scene.sim.run_until(lambda: paths.sample != guards, 60)
    for guard in guards:
        machine_of(scene.world, guard.id).heal()
    scene.sim.run_until(lambda: paths.refresh_guards(scene.sim.now) == guards[:3], 90)


@pytest.mark.parametrize("attacker", ["blocks each guard", "floods each middle"])
def test_an_attacker_herds_a_seeder_through_two_spares_and_then_it_waits_and_says_why(attacker):
    scene, used = Scene(), set()
    for second in range(300):
        if second == 200:
            scene.seeder.machine.restart()
        paths, now = paths_of(scene.seeder, Side.SEED), scene.sim.now
        for guard, lane in paths.lanes_in_use(now):
            if lane.is_warm(now):
                used.add((guard.id, lane.middle_id))
                scene.kill([guard if attacker == "blocks each guard" else paths._lane_middles[guard.id]])
        scene.sim.run(1)
    assert len(used) == len(dict(used)) <= len(paths.sample) == GUARD_SAMPLE_SIZE + MAX_ADOPTED_SPARES
    assert causes(scene.seeder, 0)[-1] == NO_SPARE_LEFT_MESSAGE


def test_a_provider_that_lets_only_its_own_relay_through_gets_few_draws():
    scene, asked = Scene(), set()
    machine = scene.seeder.machine
    scene.sim.taps.append(lambda sender, to, *_: sender is not machine or bool(asked.add(to)))
    for _ in range(3):
        scene.sim.run(100)
        machine.restart()
    assert sum(relay.address in asked for relay in scene.world.relays) == 2 * GUARD_SAMPLE_SIZE


@pytest.mark.parametrize("outage_s", [4, 9, 35, 45])
def test_an_outage_of_the_users_own_line_adopts_no_spare_and_uses_no_reserve(outage_s):
    scene = Scene()
    paths = scene.paths
    guards = paths.sample
    scene.seeder.machine.cut()
    scene.sim.after(outage_s, scene.seeder.machine.heal)
    for _ in range(outage_s + 30):
        scene.sim.run(1)
        assert paths.sample == guards and set(paths.refresh_guards(scene.sim.now)) <= set(guards[:3])


def test_busy_middles_adopt_no_spare():
    scene = Scene()
    paths = scene.paths
    guards = paths.sample
    for middle in paths._lane_middles.values():
        admission = machine_of(scene.world, middle.id).node.circuit_table._admission
        admission.admit_or_refuse = lambda *_: CircuitRefusal.PROCESSOR
    for guard in guards:  # The lanes were dead at their last tests.
        paths.on_lane_failed(guard, scene.sim.now)
    scene.sim.run(60)
    assert len(paths.guards._faults) == GUARD_SAMPLE_SIZE and paths.sample == guards


@open_bug("dead_guards_and_spares_stop_a_download", TimeoutError)
def test_a_download_outlives_its_guards_and_all_their_spares():
    scene = Scene(Side.DOWNLOAD)
    scene.kill([*scene.paths.sample, *scene.paths.spare_guards(scene.sim.now)])
    scene.sim.run_until(lambda: scene.reader.saved_at, 120, step=1)


def test_the_owner_can_allow_a_running_download_one_further_draw(tmp_path, monkeypatch):
    scene = Scene(Side.DOWNLOAD)
    machine, asked = scene.reader.machine, set()
    (tmp_path / "user.db").touch()

    def send(common, request):
        """The command reaches the simulated node's API."""
        machine.host.spawn(Api(Mock(host=machine.host)).handle(request))

    monkeypatch.setattr("lanternfish.cli.home._send", send)
    scene.kill(dead := [*scene.paths.sample, *scene.paths.spare_guards(scene.sim.now)])
    scene.sim.taps.append(lambda sender, to, *_: sender is machine and asked.add(to))
    redraw = ["redraw", "download", "--home", str(tmp_path)]
    assert CliRunner().invoke(home, redraw).exit_code
    scene.sim.run(120)
    assert sum(relay.address in asked for relay in scene.world.relays) == len(dead)
    scene.sim.taps.clear()
    assert not CliRunner().invoke(home, [*redraw, "--yes"]).exit_code
    scene.sim.run_until(lambda: scene.reader.saved_at, 300, step=1)
