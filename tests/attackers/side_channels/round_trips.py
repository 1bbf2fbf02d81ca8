"""A peer with one relay matches the victim's round trips to those between relays.

From the spy, a round trip is d(spy, middle) + d(middle, guard) + d(guard, victim). Taking away the first two
leaves the same remainder at every middle, but only for a true guard. The attacker is given the exact round
trips between all relays, since it could measure them.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext
from functools import partial
from unittest.mock import patch

from lab.rigs.lanes import mesh
from lanternfish.directory import Relay
from lanternfish.relay import padding
from tests.attackers.side_channels.rig import Hunt, Net, Result, Setting, running

SAMPLES = 400
WINDOW = 0.012  # about the jitter of six links


@contextmanager
def _undefended() -> Iterator[None]:
    """Seeders have no lanes, and guards do not pad."""
    with mesh(), patch.object(padding, "PADDED_RTT_S", 0):
        yield


def attack(setting: Setting) -> Result:
    with nullcontext() if setting.fixed else _undefended(), running(setting) as net:
        hunt = Hunt(net, setting.side)
        hunt.provoke(SAMPLES, gap=setting.seconds / SAMPLES)
        rtt = partial(distance, net, setting)
        beyond = {
            middle: [time - rtt(hunt.spy.relay, middle) for time in times]
            for middle, times in hunt.spy.round_trips.items()
        }
        return net.rank(hunt.victim, setting.side, partial(agreement, beyond, rtt))


def distance(net: Net, setting: Setting, one: Relay, other: Relay) -> float:
    return 2 * setting.weather.route(setting.seed, net.machines[one].name, net.machines[other].name).delay


def agreement(beyond: dict[Relay, list[float]], rtt: Callable[[Relay, Relay], float], guard: Relay) -> float:
    """How many middles' samples leave one remainder. Each middle has one vote."""
    remainders = []
    for middle, times in beyond.items():
        between = rtt(guard, middle)
        remainders += [(time - between, 1 / len(times)) for time in times if time > between]
    remainders.sort()
    best, votes, first = 0.0, 0.0, 0
    for remainder, vote in remainders:
        votes += vote
        while remainders[first][0] < remainder - WINDOW:
            votes -= remainders[first][1]
            first += 1
        best = max(best, votes)
    return best
