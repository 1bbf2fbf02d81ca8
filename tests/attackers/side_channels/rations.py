"""A peer with one relay asks a seeder's middle which neighbours have used up their ration of handshakes.

Without the fix, a relay divides that ration among all its active neighbours. So the attacker sends a circuit
to the middle through each of many relays, after which a single circuit uses up a neighbour's part for many
seconds. Then it makes the seeder build, and tries the middle through every candidate. Those that are refused
have just been there. Other users cross the middle too, so it takes a few rounds.

The seeder here has a mesh of middles in place of lanes. A lane's middle is faster, which only makes the
attack cost more.
"""

import math
from collections import Counter
from contextlib import nullcontext
from dataclasses import replace
from functools import partial
from unittest.mock import patch

from lab.rigs.lanes import mesh
from lanternfish.directory import Relay, Side
from lanternfish.host import no_op_callback
from lanternfish.link import CELL_WIRE_BYTES
from lanternfish.relay import admission
from tests.attackers.side_channels.rig import Hunt, Prober, Result, Setting, running

PAUSE = 40  # after which every ration is whole again, and the seeder has forgiven the middle
CROWD = 900  # relays that are no candidates, and only make each neighbour's part small
PACE = 2.5  # the attacker's circuits, over those that the middle rations among its neighbours
MEETINGS = 120
OTHERS_PER_S = 2  # circuits that other users build through the middle


def attack(setting: Setting) -> Result:
    divided = patch.multiple(
        admission,
        PER_RELAY_CIRCUIT_LIMITS=replace(admission.PER_RELAY_CIRCUIT_LIMITS, max_sharing_sources=math.inf),
        ALL_RELAYS_HANDSHAKES_PER_CELL=1e6,
    )
    with nullcontext() if setting.fixed else divided, mesh(), running(setting) as net:
        sim, hunt, prober, others = net.sim, Hunt(net, Side.SEED), Prober(net), Prober(net)
        end, candidates, refused = sim.now + setting.seconds, net.candidates(Side.SEED), Counter[Relay]()
        hunt.provoke(MEETINGS, gap=0.05)
        middle = sorted(hunt.spy.round_trips, key=lambda relay: relay.capacity)[2]
        crowd = [relay for relay in net.machines if relay.side is Side.DOWNLOAD][:CROWD]
        guards = [relay for relay in candidates + net.candidates(Side.DOWNLOAD) if relay != middle]
        rationed = admission.PER_RELAY_CIRCUIT_LIMITS.handshakes_per_cell * middle.capacity / CELL_WIRE_BYTES

        def cross(now: float) -> None:
            others.time(
                [*sim.random.choices(guards, [g.capacity for g in guards]), middle], no_op_callback, now
            )
            others.host.timer(cross, now + 1 / OTHERS_PER_S)

        def sweep(relays: list[Relay], rate: float, note=no_op_callback) -> None:
            for number, relay in enumerate(relays):
                if relay != middle:
                    ask = partial(
                        prober.time, [relay, middle], no_op_callback, on_busy=partial(note, [relay])
                    )
                    prober.host.timer(ask, sim.now + number / rate)
            sim.run(len(relays) / rate)

        # The first few must make many handshakes to count as active. Each makes that cheaper for the next.
        ramp = [r for n, r in enumerate(crowd, 1) for _ in range(min(40, math.ceil(2 * PACE * rationed / n)))]
        cross(sim.now)
        sweep(crowd + candidates, rationed / 2)  # opens the links, which would be too slow later
        while sim.now < end - PAUSE:
            sim.run(PAUSE)
            sweep(ramp, PACE * rationed)
            hunt.provoke(MEETINGS, gap=0.025, settle=1)
            sweep(sim.random.sample(candidates, len(candidates)), PACE * rationed, refused.update)
        return net.rank(hunt.victim, Side.SEED, refused.__getitem__)
