"""Faults that strike many nodes at once, or last for long. A download under way must still finish."""

from collections.abc import Callable

import pytest

from lab import MBIT, Machine, Weather
from lab.world import Original, World
from lanternfish.crypto import PrivateKey
from lanternfish.directory import Side
from lanternfish.node.relay import RelayNode

pytestmark = pytest.mark.slow

TALK = Original.make("talk", [2_000_000, 500])
TIMEOUT = 120


class Scene:
    def __init__(self, seed: int) -> None:
        self.world = world = World(seed, Weather(rtt=(0.08, 0.3), loss=(0.01, 0.05)), relays=10)
        self.sim, self.relays, self.authorities = world.sim, world.relays, world.authorities
        self.seeder = world.seeder(TALK, up=MBIT, public=seed % 3 == 2)
        world.settle()
        self.reader = world.downloader(TALK, seed=seed % 2 == 1)
        self.sim.run_until(lambda: self.reader.verified)
        self.users = [self.seeder.machine, self.reader.machine]
        self.everyone = [*self.authorities, *self.relays, *self.users]

    def outage(self, machines: list[Machine], harm: str, seconds: float) -> None:
        for machine in machines:
            getattr(machine, harm)()
        self.sim.run(seconds)
        for machine in machines:
            getattr(machine, {"cut": "heal", "pause": "resume"}.get(harm, "restart"))()

    def replace_the_relays(self) -> None:
        for relay in list(self.relays):
            relay.kill()
            self.world.relay()
        self.sim.run(30)


def every_relay_is_replaced_while_the_users_are_away(scene: Scene) -> None:
    for user in scene.users:
        user.kill()
    scene.replace_the_relays()
    scene.outage(scene.users, "kill", 0)


def authorities_return_with_disks_from_before_every_relay_was_replaced(scene: Scene) -> None:
    old = [dict(authority.memory) for authority in scene.authorities]
    scene.reader.machine.cut()
    scene.replace_the_relays()
    scene.outage([scene.reader.machine], "cut", 0)
    for authority, memory in zip(scene.authorities, old, strict=True):
        authority.memory = memory
        authority.restart()


def relays_return_on_the_other_side(scene: Scene) -> None:
    """They are refused there, so their operators start them again without naming a side."""
    keys = [PrivateKey.generate(scene.sim.random) for _ in scene.relays]

    def start(number: int, side: Side | None) -> None:
        relay = scene.relays[number]
        relay.start(
            lambda host, now: RelayNode(
                host, scene.world.network, keys[number], relay.address, 20 * MBIT, side, now
            )
        )

    for number, relay in enumerate(scene.relays):
        relay.wipe()
        relay.events.clear()
        start(number, (Side.DOWNLOAD, Side.SEED)[number % 2])
    scene.sim.run(30)
    assert not any(relay.reported("ready") for relay in scene.relays) and not scene.reader.saved_at
    for number in range(len(scene.relays)):
        start(number, None)


def authorities_stay_down_while_everybody_restarts(scene: Scene) -> None:
    for authority in scene.authorities:
        authority.kill()
    scene.outage([*scene.relays, *scene.users], "kill", 20)


def clock_jumps(who: Callable[[Scene], list[Machine]], seconds: float) -> Callable[[Scene], None]:
    def jump(scene: Scene) -> None:
        for machine in who(scene):
            machine.host.unix_offset += seconds
            machine.clock_error += seconds
        scene.outage(scene.users, "cut", 60)

    return jump


def authority_clocks_are_put_right(scene: Scene) -> None:
    clock_jumps(lambda scene: scene.authorities, 86400)(scene)
    clock_jumps(lambda scene: scene.authorities, -86400)(scene)


DISASTERS: dict[str, Callable[[Scene], None]] = {
    "everybody is killed": lambda scene: scene.outage(scene.everyone, "kill", 5),
    "everybody is cut off": lambda scene: scene.outage(scene.everyone, "cut", 400),
    "everybody is paused": lambda scene: scene.outage(scene.everyone, "pause", 400),
    "every home is emptied": lambda scene: scene.outage(scene.everyone, "wipe", 5),
    "every relay is emptied": lambda scene: scene.outage(scene.relays, "wipe", 5),
    "every server is emptied": lambda scene: scene.outage(scene.relays + scene.authorities, "wipe", 5),
    "the relays are cut off": lambda scene: scene.outage(scene.relays, "cut", 400),
    "the seeder is cut off": lambda scene: scene.outage([scene.seeder.machine], "cut", 1000),
    "the seeder is paused": lambda scene: scene.outage([scene.seeder.machine], "pause", 1000),
    "the downloader is cut off": lambda scene: scene.outage([scene.reader.machine], "cut", 1000),
    "every relay is replaced": Scene.replace_the_relays,
    "new relays, users away": every_relay_is_replaced_while_the_users_are_away,
    "new relays, old directories": authorities_return_with_disks_from_before_every_relay_was_replaced,
    "relays change sides": relays_return_on_the_other_side,
    "no directories": authorities_stay_down_while_everybody_restarts,
    "a week passes": clock_jumps(lambda scene: scene.everyone, 7 * 86400),
    "a year passes": clock_jumps(lambda scene: scene.everyone, 365 * 86400),
    "the users' clocks go back": clock_jumps(lambda scene: scene.users, -1200),
    "the directories' clocks go out and back": authority_clocks_are_put_right,
}


@pytest.mark.parametrize(("seed", "disaster"), [*enumerate(DISASTERS)])
def test_the_download_finishes(disaster, seed):
    scene = Scene(seed)
    DISASTERS[disaster](scene)
    scene.sim.run_until(lambda: scene.reader.saved_at, TIMEOUT, step=0.5)
