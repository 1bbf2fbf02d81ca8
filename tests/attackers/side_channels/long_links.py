"""The attack by round trips, where some links are longer than the 300 ms to which guards pad them.

Without the fix, the victim has a padded mesh of middles. With it, the attacker knows that lanes are not
padded.
"""

import math
from collections import Counter
from collections.abc import Callable
from contextlib import nullcontext
from dataclasses import replace

from lab.rigs.lanes import mesh
from lanternfish.directory import Relay, Side
from lanternfish.relay.padding import PADDED_RTT_S
from tests.attackers.side_channels.rig import Hunt, Net, Result, Setting, running
from tests.attackers.side_channels.round_trips import SAMPLES, WINDOW

ROUND_TRIPS = 0.08, 0.4  # so three links in ten are too long


def attack(setting: Setting) -> Result:
    setting = replace(setting, weather=replace(setting.weather, rtt=ROUND_TRIPS))
    with nullcontext() if setting.fixed else mesh(), running(setting) as net:
        hunt = Hunt(net, setting.side)
        hunt.provoke(SAMPLES, gap=setting.seconds / SAMPLES)
        floor = 0 if setting.fixed and setting.side is Side.SEED else PADDED_RTT_S
        return rank(net, hunt, setting, lambda rtt: max(rtt, floor))


def rank(net: Net, hunt: Hunt, setting: Setting, padded: Callable[[float], float]) -> Result:
    """Ranks candidates by the samples that they explain at each middle.

    `padded` gives the round trip that a link seems to have.
    """

    def rtt(one: Relay, other: Relay) -> float:
        return 2 * setting.weather.route(setting.seed, net.machines[one].name, net.machines[other].name).delay

    def agreement(guard: Relay) -> float:
        remainders = []
        for number, (middle, times) in enumerate(hunt.spy.round_trips.items()):
            known = rtt(hunt.spy.relay, middle) + padded(rtt(guard, middle))
            remainders += [(time - known, number) for time in times if time > known]
        remainders.sort()
        best, first, middles = 0.0, 0, Counter[int]()
        for remainder, number in remainders:
            middles[number] += 1
            while remainders[first][0] < remainder - WINDOW:
                middles[remainders[first][1]] -= 1
                first += 1
            best = max(best, sum(map(math.log1p, middles.values())))
        return best

    return net.rank(hunt.victim, setting.side, agreement)
