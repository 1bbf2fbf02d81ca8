"""A peer with one slow relay asks which guards already have links to the victim's middles.

It builds the same circuit twice, from a candidate to a middle. If the first was no slower, the link was open.
Its own probes open the links, so it waits for them to close between rounds.
"""

from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from random import Random

from lab.rigs.lanes import mesh
from lab.rigs.onion import without_dummy_handshakes
from lanternfish.directory import Relay, Side
from lanternfish.link.encrypted.outgoing import KEEPALIVE_INTERVAL_S, OUTGOING_LINK_IDLE_TIMEOUT_S
from tests.attackers.side_channels.rig import Hunt, Prober, Result, Setting, running

OPEN_ANYWAY = 0.1  # of the links from guards to those middles, because of other users
MIDDLES = 8
COLD_ENOUGH = 3  # links, after which a candidate is left until the next round
NO_SLOWER = 0.04  # half of the shortest round trip
CANDIDATES_PER_S = 25


@contextmanager
def _undefended() -> Iterator[None]:
    """Seeders have no lanes, and relays use a link at once."""
    with mesh(), without_dummy_handshakes():
        yield


def attack(setting: Setting) -> Result:
    with nullcontext() if setting.fixed else _undefended(), running(setting) as net:
        sim, hunt, prober = net.sim, Hunt(net, setting.side), Prober(net)
        candidates, warm = net.candidates(setting.side), Counter[Relay]()

        def probe(guard: Relay, middles: list[Relay], beyond: list[Relay], cold: int) -> None:
            def compare(first: float, second: float) -> None:
                is_warm = abs(first - second) < NO_SLOWER
                warm[guard] += is_warm
                probe(guard, middles[1:], beyond, cold + (not is_warm))

            if middles and cold < COLD_ENOUGH:
                path = [guard, middles[0], *beyond]
                prober.time(path, lambda a: prober.time(path, lambda b: compare(a, b), sim.now), sim.now)

        end, beyond = sim.now + setting.seconds, [hunt.spy.relay]
        while sim.now < end:
            hunt.spy.round_trips.clear()
            hunt.provoke(60 if setting.side is Side.SEED else MIDDLES // 2, gap=0.25)
            middles = list(hunt.spy.round_trips)[:MIDDLES]
            for guard in candidates:
                for middle in middles:
                    if Random(guard.id + middle.id).random() < OPEN_ANYWAY:
                        net.machines[guard].node.links.connect(middle.address, middle.key, sim.now)
            prober.dial(candidates)
            for number, guard in enumerate(candidates):
                others = [middle for middle in middles if middle != guard]
                prober.host.timer(
                    lambda _, job=(guard, others, beyond, 0): probe(*job), sim.now + number / CANDIDATES_PER_S
                )
            sim.run(len(candidates) / CANDIDATES_PER_S + 25)
            sim.run(max(0, min(OUTGOING_LINK_IDLE_TIMEOUT_S + KEEPALIVE_INTERVAL_S, end - sim.now)))
            # A relay treats the two lengths differently, so rounds take turns with three hops and two.
            beyond = [] if beyond else [hunt.spy.relay]
        return net.rank(hunt.victim, setting.side, warm.__getitem__)
