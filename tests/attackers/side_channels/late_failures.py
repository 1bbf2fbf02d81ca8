"""A guard lets every circuit open, and then destroys the nine in ten whose middle is not an accomplice.

The check for path bias counts only builds, so it sees a guard that never fails and has few circuits.

    python -m tests.attackers.side_channels.late_failures
"""

import statistics
from collections import Counter
from unittest.mock import patch

from lab.rigs.rendezvous import Downloader
from lab.weather import ROUGH_WITHOUT_JITTER
from lab.world import World
from lanternfish.host import ignore
from lanternfish.relay.forwarding import Transit
from lanternfish.rendezvous.client import RendezvousCircuit

ATTEMPTS, HELD, GAP = 240, 30, 0.2  # as in test_path_bias.py
SEEDS = range(1, 11)


def attack(seed: int, killed: float) -> tuple[float, int]:
    """The hostile guard's part of the later attempts, and the number of warnings."""
    world = World(seed, ROUGH_WITHOUT_JITTER, relays=24)
    sim, user = world.sim, Downloader(world)
    sim.run_until(lambda: user.circuits.paths.guards(sim.now))
    hostile = user.circuits.paths.guards(sim.now)[0]
    host = next(relay for relay in world.relays if relay.address == hostile.address).host
    conclude = Transit._conclude

    def then_destroy(transit: Transit, *arguments) -> None:
        conclude(transit, *arguments)
        ours = transit._table.host is host and transit._link.address == user.machine.address
        if ours and sim.random.random() < killed:
            host.timer(transit.destroy, sim.now + 0.05)

    held = []
    with patch.object(Transit, "_conclude", then_destroy):
        for number in range(ATTEMPTS):
            held.append(
                RendezvousCircuit(
                    user.host, user.circuits, sim.now, seed_side=False, on_ready=ignore, on_failed=ignore
                )
            )
            sim.run(GAP)
            if number >= HELD:
                held[number - HELD].close(sim.now)
    later = Counter(each.circuit.path[0] for each in held[ATTEMPTS // 2 :])
    return later[hostile] / later.total(), len(user.machine.reported("warning"))


if __name__ == "__main__":
    for killed in 0, 0.9:
        parts, warnings = zip(*(attack(seed, killed) for seed in SEEDS), strict=True)
        print(
            f"destroying {killed:.0%}, it gets {min(parts):.0%} to {max(parts):.0%} of attempts "
            f"(median {statistics.median(parts):.0%}), with {sum(warnings)} warnings"
        )
