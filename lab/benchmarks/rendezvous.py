"""How long each step of finding a seeder takes, in virtual time, on the target's links.

python -m lab.benchmarks.rendezvous steps | faults | crowd | budget
"""

import statistics
from collections import Counter, defaultdict

from lab import MBIT
from lab.options import run_one_of
from lab.rigs.rendezvous import Downloader, Seeder, machine_of, ring_of, uri_for
from lab.weather import ROUGH_WITHOUT_JITTER
from lab.world import World
from lanternfish.manifest import ShareUri


def show(times: dict[str, list[float]]) -> None:
    for name, each in times.items():
        each.sort()
        p95 = each[int(0.95 * len(each))]
        print(
            f"{name:44} n={len(each):4} p50={statistics.median(each):5.2f} p95={p95:5.2f} max={each[-1]:5.2f}"
        )


def steps() -> None:
    times = defaultdict(list)
    for seed in range(10):
        world = World(seed, ROUGH_WITHOUT_JITTER, relays=30)
        for n in range(12):
            one_rendezvous(world, uri_for(n), "public" if n % 2 else "hidden", times)
    show(times)


def one_rendezvous(world: World, uri: ShareUri, kind: str, times: dict[str, list[float]]) -> None:
    sim = world.sim
    seeder, early = Seeder(world, kind == "public"), Downloader(world, uri).search()
    sim.run(6)
    offered_at, offer = sim.now, seeder.offer(uri)
    sim.run_until(lambda: early.peers or seeder.findable)
    times[f"{kind}: offer to findable, or found"].append(sim.now - offered_at)
    sim.run_until(lambda: early.peers)
    times[f"{kind}: offer to found by a running search"].append(sim.now - offered_at)
    late = Downloader(world, uri).search()
    times["cold start to relay list"].append(sim.run_until(lambda: late.node.directory_client.current))
    times["relay list to first peer"].append(sim.run_until(lambda: late.peers))
    late.meet(late.peers[offer.key])
    times["meeting circuit"].append(sim.run_until(lambda: late.invited or late.failures))
    times[f"{kind}: invitation to channel"].append(sim.run_until(lambda: late.connections or late.failures))
    times["meetings that failed"].append(len(late.failures))
    for actor in seeder, early, late:
        actor.machine.kill()


def faults() -> None:
    times = defaultdict(list)
    for seed in range(10):
        for fault in (
            "one point",
            "all points",
            "one ring relay",
            "all ring relays",
            "ring restart",
            "seeder restart",
        ):
            world = World(seed, ROUGH_WITHOUT_JITTER, relays=30)
            seeder = Seeder(world)
            offer = seeder.offer()
            world.sim.run(10 + 3 * seed)
            points = [
                machine_of(world, intro_circuit.relay_id) for intro_circuit in offer.descriptor.intro_circuits
            ]
            ring = ring_of(world)
            doomed = {
                "one point": points[:1],
                "all points": points,
                "one ring relay": ring[:1],
                "all ring relays": ring,
            }
            for machine in doomed.get(fault, []):
                machine.kill()
            if fault == "ring restart":
                for machine in ring:
                    machine.restart()
            if fault == "seeder restart":
                seeder.restart()
                seeder.offer()
            times[f"{fault}, then cold start to channel"].append(
                Downloader(world).search().reach(offer.key, 120)
            )
    show(times)


def crowd() -> None:
    """Measures forty downloaders that each open fifty connections in 30 seconds, on three relays."""
    world = World(1, ROUGH_WITHOUT_JITTER, relays=0)
    for _ in range(3):
        world.relay(up=50 * MBIT, down=200 * MBIT)
    world.settle()
    seeder = Seeder(world, public=True)
    seeder.machine.up.rate = 200 * MBIT
    offer = seeder.offer()
    users = [Downloader(world).search() for _ in range(40)]
    world.sim.run_until(lambda: all(user.peers for user in users))
    for step in range(2000):
        users[step % 40].meet(offer.descriptor)
        world.sim.run(30 / 2000)
    wait = world.sim.run_until(lambda: sum(len(user.connections + user.failures) for user in users) == 2000)
    failures = Counter(cause for user in users for cause in user.failures)
    print(
        f"{sum(len(user.connections) for user in users)} open {wait:.1f} s after the last began; {failures}"
    )


def budget() -> None:
    """Measures the traffic of an idle seeder that only keeps its collections announced."""
    for collections in 1, 1000:
        world = World(1, ROUGH_WITHOUT_JITTER, relays=30)
        seeder = Seeder(world)
        for n in range(collections):
            seeder.offer(uri_for(n))
        took = world.sim.run_until(lambda: len(seeder.findable) == collections, 900, 1)  # noqa: B023
        world.sim.run(60)
        machine, span = seeder.machine, 600 if collections == 1 else 5400
        before = machine.up.bytes, machine.down.bytes
        world.sim.run(span)
        up, down = (
            (n - was) * 8 / span / 1000
            for n, was in zip((machine.up.bytes, machine.down.bytes), before, strict=True)
        )
        print(
            f"{collections} collections: findable in {took:.0f} s; then {up:.1f} up, {down:.1f} down, kbit/s"
        )


if __name__ == "__main__":
    run_one_of(__doc__, steps, faults, crowd, budget)
