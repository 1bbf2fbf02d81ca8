"""Plays a scene of `lab.rigs.crowds`, and shows what the readers and one guard send meanwhile.

    python -m lab.experiments.jams narrow|starved|throttled [--seed 1] [--readers N] [--seconds S] [--trace]

`--trace` needs LANTERNFISH_PURE=1 for the kinds of cells. Apply one of the `jams_*.patch` files to compare.
"""

import argparse
from collections import Counter
from contextlib import suppress

from lab.rigs.crowds import Crowd, blames_udp, relays_contacted, throttled_readers
from lanternfish.link import CellKind
from lanternfish.link.encrypted.sealed import SealedLink
from lanternfish.onion import CircuitManager

STEP_S = 15
SCENES = {"narrow": (Crowd.at_narrow_guards, 320, 40), "starved": (Crowd.at_starved_guards, 160, 20)}


def count_cells(sim) -> Counter:
    """Counts what each host sends by kind, and how circuits end: + if open, and at which later hop."""
    counts: Counter = Counter()
    seal, ended = SealedLink._seal, CircuitManager.on_circuit_ended

    def count_seal(link, head, body):
        counts[link._host.instance_id.decode(), CellKind(head >> 24 & 15).name] += 1
        return seal(link, head, body)

    def count_end(circuits, circuit, why, now):
        name = (why.name if why else "closed") + "+" * circuit.has_opened
        counts["ends", f"{name}{circuit.failed_at or ''}"] += 1
        ended(circuits, circuit, why, now)

    with suppress(TypeError):
        SealedLink._seal = count_seal
    CircuitManager.on_circuit_ended = count_end
    sim.taps.append(lambda sender, *_: counts.update([(sender.name, "all")]))
    return counts


def show_rates(counts: Counter, *prefixes: str) -> None:
    for prefix in prefixes:
        kinds: Counter = Counter()
        for (name, kind), count in counts.items():
            kinds[kind] += count * name.startswith(prefix)
        print(f"    {prefix}/s:", *(f"{kind} {n / STEP_S:.1f}" for kind, n in kinds.most_common() if n))
    counts.clear()


def play_crowd(options) -> None:
    scene, readers, arriving_s = SCENES[options.scene]
    readers = options.readers or readers
    with scene(options.seed, options.size) as crowd:
        sim, guard, progress = crowd.world.sim, crowd.guards[0], []
        counts = count_cells(sim) if options.trace else Counter()
        if options.together:
            crowd.come_in_turn(readers, options.together)
        else:
            crowd.arrive(readers, options.arriving or arriving_s)
        while crowd.saved < readers and sim.now < crowd.began_at + options.seconds:
            sim.run(STEP_S)
            progress.append(crowd.saved)
            if options.trace:
                status = guard.node.status(sim.now)
                print(f"{sim.now - crowd.began_at:.0f} s: saved {crowd.saved}, load {guard.host.load:.2f}")
                print(f"    unread {len(guard._socket)}, {status['circuits']} circuits,", status["links"])
                print("   ", status["circuits_refused"], status["drops"])
                waits = (one.machine.reported("waiting") for one in crowd.readers if not one.saved_at)
                print("   ", Counter(each[-1]["cause"][:50] for each in waits if each).most_common(4))
                show_rates(counts, "downloader", guard.name, "ends")
        times = sorted(one.saved_at - crowd.began_at for one in crowd.readers if one.saved_at)
        marks = [(part, int(part * readers) - 1) for part in (0.5, 0.9, 1)]
        print(
            f"{options.scene} seed {options.seed}: {crowd.saved}/{readers},",
            *(f"{part:.0%} at {times[n]:.0f} s," for part, n in marks if n < len(times)),
            f"{sum(map(blames_udp, crowd.readers))} blamed UDP, by {STEP_S} s: {progress}",
        )


def play_throttled(options) -> None:
    world, readers = throttled_readers(options.seed, options.buffer)
    sim, began_at = world.sim, world.sim.now
    counts = count_cells(sim) if options.trace else Counter()
    while not all(one.saved_at for one in readers) and sim.now < began_at + options.seconds:
        sim.run(STEP_S)
        if options.trace:
            print(f"{sim.now - began_at:.0f} s: verified", [one.verified for one in readers], end=", queue ")
            print([round(max(0, one.machine.up.idle_at - sim.now), 1) for one in readers])
            show_rates(counts, "downloader0", "ends")
    print(
        f"throttled seed {options.seed}: saved at",
        [one.saved_at and round(one.saved_at - began_at) for one in readers],
        f"{sum(map(blames_udp, readers))} blamed UDP, relays contacted",
        [len(relays_contacted(world, one)) for one in readers],
    )


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("scene", choices=[*SCENES, "throttled"])
    defaults = {"seed": 1, "readers": 0, "arriving": 0, "together": 0, "seconds": 180, "size": 200_000}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--buffer", type=float, default=8.0)
    parser.add_argument("--trace", action="store_true")
    options = parser.parse_args()
    (play_throttled if options.scene == "throttled" else play_crowd)(options)


if __name__ == "__main__":
    main()
