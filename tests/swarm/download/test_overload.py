"""More downloads than the relays can serve at once. Each used to ask for more the less it got."""

import pytest

from lab import MBIT, Weather
from lab.world import Original, World
from lanternfish.onion import CircuitManager
from lanternfish.relay.admission import AdmissionControl, CircuitRefusal

LOSSY = Weather(rtt=(0.08, 0.3), loss=(0.01, 0.05))
NOTE = Original.make("note", [300_000])


def slow_network(seed: int) -> World:
    world = World(seed, LOSSY, relays=0)
    for _ in range(8):
        world.relay(up=2 * MBIT)
    world.settle()
    for _ in range(2):
        world.seeder(NOTE)
    world.settle()
    return world


@pytest.mark.slow
@pytest.mark.parametrize("seed", [1, 2])
def test_a_crowd_far_beyond_capacity_is_all_served_and_told_that_the_network_is_busy(seed):
    world, crowd = slow_network(seed), []
    before = sum(relay.up.bytes for relay in world.relays)
    for _ in range(80):
        crowd.append(world.downloader(NOTE))
        world.sim.run(0.1)
    # The content alone takes these relays 77 s.
    world.sim.run_until(lambda: all(reader.saved_at for reader in crowd), 300, step=1)
    assert sum(relay.up.bytes for relay in world.relays) - before < 16 * 80 * 300_000
    told = [
        reader for reader in crowd if any(e["stage"] == "busy" for e in reader.machine.reported("waiting"))
    ]
    assert len(told) > len(crowd) / 2


def builds_while_refused(monkeypatch: pytest.MonkeyPatch, refusing: int | None) -> tuple[World, object, list]:
    """`refusing` is how many of the reader's guards turn it away, or None for every relay."""
    world = slow_network(1)
    reader, built = world.downloader(NOTE), []
    pool = reader.download.fetch.pool
    build, consider = CircuitManager.build, AdmissionControl.admit_or_refuse

    def counting(circuits, *args, **options):
        built.extend([world.sim.now] * (circuits is pool._circuits))
        return build(circuits, *args, **options)

    def refuse(admission, link, now):
        guards = [guard.address for guard in pool._circuits.paths.refresh_guards(now)][:refusing]
        ours = [relay.host for relay in world.relays if relay.address in guards]
        if link.address == reader.machine.address and admission._host in ours:
            return CircuitRefusal.UPLINK
        return consider(admission, link, now)

    monkeypatch.setattr(CircuitManager, "build", counting)
    monkeypatch.setattr(AdmissionControl, "admit_or_refuse", refuse)
    return world, reader, built


def test_a_user_whom_every_guard_refuses_asks_ever_less_and_gets_in_once_they_relent(monkeypatch):
    world, reader, built = builds_while_refused(monkeypatch, None)
    world.sim.run(30)
    early = len(built)
    world.sim.run(60)
    assert early < 50 and len(built) - early < 25
    assert reader.machine.reported("waiting")[-1]["stage"] == "busy"
    monkeypatch.undo()
    world.sim.run_until(lambda: reader.saved_at, 60)


def test_one_guard_that_refuses_everything_does_not_slow_a_download(monkeypatch):
    world, reader, _ = builds_while_refused(monkeypatch, 1)
    world.sim.run_until(lambda: reader.saved_at, 20)
    assert all(event["stage"] != "busy" for event in reader.machine.reported("waiting"))


def test_a_user_whose_relays_have_died_is_not_told_that_they_refuse_circuits():
    world = slow_network(1)
    reader = world.downloader(NOTE)
    world.sim.run(5)
    for relay in world.relays[2:]:
        relay.kill()
    world.sim.run(60)
    causes = [event["cause"] for event in reader.machine.reported("waiting") if event["stage"] == "busy"]
    assert causes and all("do not answer" in cause for cause in causes)
