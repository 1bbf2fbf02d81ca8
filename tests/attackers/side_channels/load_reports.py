"""A peer with no relay switches a transfer on and off, and asks every candidate how busy it is.

Relays used to say so in CREATED. Without the fix, the attacker is told each one's exact fair rate again. With
it, all that is left of the answer is the time that it took. Nobody else uses the network, which helps the
attacker.
"""

import math
import statistics
from collections import defaultdict
from functools import partial

from lab import MBIT
from lab.rigs.rendezvous import SimulatedUser
from lanternfish.directory import Relay, Side
from tests.attackers.side_channels.rig import Prober, Result, Setting, get, running, sharing

CYCLE = 180
POLLS = 3  # of each candidate, with the transfer on and with it off
UPLOAD = 2 * MBIT


def attack(setting: Setting) -> Result:
    with running(setting) as net:
        sim, downloader, prober = net.sim, SimulatedUser(net), Prober(net)
        seeder, original = sharing(net, "target")
        seeder.node.set_rate_limits(UPLOAD, None)
        candidates = net.candidates(setting.side)
        busy: defaultdict[tuple[Relay, bool], list[float]] = defaultdict(list)

        def note(relay: Relay, on: bool, took: float) -> None:
            if took < math.inf:
                fair_rate = net.machines[relay].node.links.uplink.fair_rate(sim.now)
                busy[relay, on].append(took if setting.fixed else -fair_rate)

        def poll(on: bool) -> None:
            for _ in range(POLLS):
                for number, relay in enumerate(candidates):
                    ask = partial(prober.time, [relay], partial(note, relay, on))
                    prober.host.timer(ask, sim.now + number / len(candidates))
                sim.run(1.5)

        end = sim.now + setting.seconds
        while sim.now < end:
            began = sim.now
            prober.dial(candidates)
            poll(on=False)
            download = get(downloader, original)
            sim.run(12)
            poll(on=True)
            download.close(sim.now)
            sim.run(min(began + CYCLE, max(end, sim.now)) - sim.now)

        def rise(relay: Relay) -> float:
            return statistics.median(busy[relay, True]) - statistics.median(busy[relay, False])

        return net.rank(seeder if setting.side is Side.SEED else downloader, setting.side, rise)
