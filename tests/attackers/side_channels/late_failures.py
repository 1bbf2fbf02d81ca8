"""Circuits open, and then nine in ten of those through one guard are destroyed.

The guard does it to spares, before any peer has been told of them. Once a seeder has been invited, either the
guard or the seeder may do it, and the user cannot tell which.

    python -m tests.attackers.side_channels.late_failures
"""

import statistics
from collections import Counter
from typing import NamedTuple
from unittest.mock import patch

from lab.rigs.rendezvous import Downloader
from lab.weather import ROUGH_WITHOUT_JITTER
from lab.world import World
from lanternfish.host import no_op_callback
from lanternfish.relay.forwarding import ForwardingHop
from lanternfish.rendezvous.client import RendezvousCircuit

ATTEMPTS, HELD, GAP = 240, 30, 0.2  # as in test_path_bias.py
SEEDS = range(1, 11)


class Outcome(NamedTuple):
    part: float  # that guard's part of the later attempts
    warnings: int
    guards: int  # how many were ever used


def attack(seed: int, killed: float, *, spare: bool = True) -> Outcome:
    world = World(seed, ROUGH_WITHOUT_JITTER, relays=24)
    sim, user = world.sim, Downloader(world)
    sim.run_until(lambda: user.circuits.paths.refresh_guards(sim.now))
    hostile = user.circuits.paths.refresh_guards(sim.now)[0]
    host = next(relay for relay in world.relays if relay.address == hostile.address).host
    conclude = ForwardingHop._conclude

    def then_destroy(transit: ForwardingHop, *arguments) -> None:
        conclude(transit, *arguments)
        ours = transit._table.host is host and transit._link.address == user.machine.address
        if ours and sim.random.random() < killed:
            host.timer(transit.destroy, sim.now + 0.05)

    held = []
    with patch.object(ForwardingHop, "_conclude", then_destroy):
        for number in range(ATTEMPTS):
            held.append(
                RendezvousCircuit(
                    user.host,
                    user.circuits,
                    sim.now,
                    seed_side=False,
                    on_ready=no_op_callback,
                    on_failed=no_op_callback,
                )
            )
            if not spare:
                held[-1].circuit.spare = False  # as an invitation does
            sim.run(GAP)
            if number >= HELD:
                held[number - HELD].close(sim.now)
    first_hops = [each.circuit.path[0] for each in held]
    later = Counter(first_hops[ATTEMPTS // 2 :])
    warnings = user.machine.reported("warning")
    return Outcome(later[hostile] / later.total(), len(warnings), len(set(first_hops)))


if __name__ == "__main__":
    for killed, spare in (0, True), (0.9, True), (0.9, False):
        parts, warnings, _ = zip(*(attack(seed, killed, spare=spare) for seed in SEEDS), strict=True)
        print(
            f"with {killed:.0%} of its {'spares' if spare else 'circuits in use'} destroyed, it gets "
            f"{min(parts):.0%} to {max(parts):.0%} of attempts "
            f"(median {statistics.median(parts):.0%}), with {sum(warnings)} warnings"
        )
