"""The author of a link finds a reader's guards by the round trips of its lookups.

The author varies the collection until its one relay is a replica. That relay times each lookup, by forging a
cell and waiting for the DESTROY. The reader then comes back through a fresh middle. Nobody seeds, and the
reader does nothing but look. Without the fix, lookups are not padded.
"""

import itertools
from collections import defaultdict
from contextlib import nullcontext
from functools import partial
from unittest.mock import patch

from lab.rigs.rendezvous import Downloader, uri_for
from lanternfish.directory import Side
from lanternfish.link import CellKind
from lanternfish.relay import padding
from lanternfish.rendezvous.topic import DESCRIPTOR_REPLICAS, Topic, topic_day_number
from tests.attackers.side_channels.rig import Result, Setting, Spy, running
from tests.attackers.side_channels.round_trips import agreement, distance

FIRST_FORGERY_AFTER, FORGE_EVERY = 0.1, 1.2


class Forger:
    """Sends forged cells back along a circuit, and times the DESTROY that its originator answers with."""

    def __init__(self, host, hop, times: list[float], now: float) -> None:
        self.on_link_lost = hop.on_link_lost
        self._hop = hop
        self._times = times
        self._forged_at = None
        self._timer = host.timer(self._forge, now + FIRST_FORGERY_AFTER)

    def _forge(self, now: float) -> None:
        if not self._hop.closed:
            self._hop._flow_queue.push(CellKind.DATA, bytes(64), now)
            self._forged_at = now
            self._timer.set(now + FORGE_EVERY)

    def on_cell(self, kind, body, now) -> None:
        if kind is CellKind.DESTROY and self._forged_at:
            self._times.append(now - self._forged_at)
        self._hop.on_cell(kind, body, now)


def attack(setting: Setting) -> Result:
    with (
        running(setting) as net,
        nullcontext() if setting.fixed else patch.object(padding, "PADDED_RTT_S", 0),
    ):
        victim = Downloader(net)
        spy = Spy(net, victim, Side.DOWNLOAD)
        times = defaultdict(list)
        start = victim.host.unix_time(net.sim.now)

        def lands_on_the_spy(uri) -> bool:
            topics = {
                Topic.for_day(uri, topic_day_number(uri, at)) for at in (start, start + setting.seconds)
            }
            return all(
                spy.relay in net.listed.ring_successors(t.day, t.position, DESCRIPTOR_REPLICAS)
                for t in topics
            )

        spy.meddle = lambda hop, middle, now: Forger(spy.host, hop, times[middle], now)
        victim.uri = next(filter(lands_on_the_spy, map(uri_for, itertools.count())))
        victim.search()
        net.sim.run(setting.seconds)
        rtt = partial(distance, net, setting)
        beyond = {
            middle: [time - rtt(spy.relay, middle) for time in samples]
            for middle, samples in times.items()
            if samples
        }
        return net.rank(victim, Side.DOWNLOAD, partial(agreement, beyond, rtt))
