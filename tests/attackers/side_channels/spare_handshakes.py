"""A peer measures for itself how many handshakes each candidate can spare, with the seeder idle and busy.

A guard divides its handshakes among its active users, so the attacker's part falls when the seeder builds
circuits there. The spy only keeps the attacker's own circuits away from the candidates. Nobody else uses the
network, which helps the attacker.
"""

import math
from collections import Counter
from functools import partial

from lanternfish.directory import Relay, Side
from lanternfish.link import CELL_WIRE_BYTES
from lanternfish.relay.admission import PER_USER_CIRCUIT_LIMITS
from tests.attackers.side_channels.rig import Hunt, Prober, Result, Setting, running

PACE = 1.6  # the attacker's circuits, over those that a candidate rations among its users
FILLING, SETTLING, COUNTING = 18, 3, 9
MEETINGS_PER_S = 20


def attack(setting: Setting) -> Result:
    """Makes one trial, at all the candidates together."""
    with running(setting) as net:
        sim, hunt, opened = net.sim, Hunt(net, Side.SEED), Counter[Relay]()

        def note(relay: Relay, took: float) -> None:
            opened[relay] += took < math.inf

        def ask(prober: Prober, relay: Relay, gap: float, now: float) -> None:
            prober.time([relay], partial(note, relay), now)
            prober.host.timer(partial(ask, prober, relay, gap), now + gap)

        for relay in net.candidates(Side.SEED):
            rationed = PER_USER_CIRCUIT_LIMITS.handshakes_per_cell * relay.capacity / CELL_WIRE_BYTES
            addresses = math.ceil(rationed / PER_USER_CIRCUIT_LIMITS.handshakes_per_second)
            for _ in range(addresses):
                prober = Prober(net)
                prober.low_retry = True
                ask(prober, relay, addresses / (PACE * rationed), sim.now)
        sim.run(FILLING)
        opened.clear()
        sim.run(COUNTING)
        idle = opened.copy()
        sim.after(SETTLING, opened.clear)
        hunt.provoke((SETTLING + COUNTING) * MEETINGS_PER_S, gap=1 / MEETINGS_PER_S, settle=0)
        return net.rank(hunt.victim, Side.SEED, lambda relay: -opened[relay] / max(1, idle[relay]))
