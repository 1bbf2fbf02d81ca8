"""A peer times a circuit that it makes a seeder build, while dozens of addresses send a candidate junk.

The spy is the rendezvous point, so nothing that the seeder does after sending its CREATE can hide a delay.
The attacker is told when that CREATE would reach the candidate, which it would otherwise have to find by
trials, and nobody else uses the network. Both help it.
"""

import math
import statistics
import sys
from collections import defaultdict
from functools import partial

from lab import MBIT
from lanternfish.directory import Relay, Side
from lanternfish.link import CellKind
from lanternfish.link.cell import CELL_KIND_SHIFT
from tests.attackers.side_channels.rig import Hunt, Net, Prober, Result, Setting, running

ADDRESSES, CELLS_PER_ADDRESS = 62, 10
TRIALS_PER_CANDIDATE = 24
SEEDER_ACTS_AFTER_S = 0.5
JUNK_LEADS_BY_S = 0.005


def _added_delays_s(net: Net, junk: CellKind) -> tuple[Hunt, dict[Relay, list[float]]]:
    """Returns how much later than is usual on its lane each circuit reached the spy, by candidate."""
    sim, hunt = net.sim, Hunt(net, Side.SEED)
    probers, answer = [Prober(net) for _ in range(ADDRESSES)], hunt.victim.listener._answer
    arrivals: list[tuple[Relay, Relay, float]] = []
    acted_at = math.inf

    def send_junk(prober: Prober, link, now: float) -> None:
        for _ in range(CELLS_PER_ADDRESS):
            link.transmit(junk << CELL_KIND_SHIFT | sim.random.getrandbits(23), sim.random.randbytes(9), now)

    def answer_behind_junk(offer, introduction: bytes, now: float) -> None:
        nonlocal acted_at
        if acted_at == math.inf:
            acted_at = now + SEEDER_ACTS_AFTER_S
            hunt.victim.host.timer(partial(answer, offer, introduction), acted_at)
            first_link_s = sim.weather.route(
                sim.seed, hunt.victim.machine.name, net.machines[candidate].name
            ).delay
            for prober, link in zip(probers, links, strict=True):
                due = acted_at + first_link_s - link.rtt / 2 - JUNK_LEADS_BY_S
                prober.host.timer(partial(send_junk, prober, link), due)

    def note_arrival(hop, middle: Relay, now: float):
        arrivals.append((candidate, middle, now - acted_at))
        return hop

    hunt.victim.listener._answer, hunt.spy.meddle = answer_behind_junk, note_arrival
    for prober in probers:
        prober.node.links.uplink.estimator.resume_from_saved_rate(20 * MBIT)
    for candidate in net.candidates(Side.SEED):
        links = [prober.node.links.connect(candidate.address, candidate.key, sim.now) for prober in probers]
        sim.run(3)
        for _ in range(TRIALS_PER_CANDIDATE):
            acted_at = math.inf
            hunt.provoke(1, gap=0, settle=4)
    by_lane, added = defaultdict(list), defaultdict(list)
    for _, middle, took in arrivals:
        by_lane[middle].append(took)
    for candidate, middle, took in arrivals:
        added[candidate].append(took - statistics.median(by_lane[middle]))
    return hunt, added


def attack(setting: Setting, junk: CellKind = CellKind.CREATE) -> Result:
    with running(setting) as net:
        hunt, added = _added_delays_s(net, junk)
        # Longer delays come from lost cells.
        return net.rank(hunt.victim, Side.SEED, lambda relay: sum(s for s in added[relay] if 0.01 < s < 0.25))


if __name__ == "__main__":  # The arguments are a seed, the number of relays, and CREATE or DESTROY.
    print(*sys.argv[1:], attack(Setting(int(sys.argv[1]), int(sys.argv[2]), 0), CellKind[sys.argv[3]]))
