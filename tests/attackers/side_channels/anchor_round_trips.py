"""A seeder with no relay finds a reader's guards, where the reader's middles are outbound-only relays.

The seeder knows each connection's rendezvous point and round trip, but not its middle. Behind one guard,
though, only a few dozen outbound-only relays can be the middle, and the list says which. So each candidate
predicts a few dozen possible round trips, and only a true guard's predictions keep coming true. The seeder
sends a little on each connection and then closes it, so that the reader builds another.

Like the other attacks, it is given the round trips between relays. Any user can measure those, since the
reply to a CREATE reports them.

Without the fix, the reader does not pad these circuits' round trips.
"""

from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from functools import cache, partial
from unittest.mock import patch

import numpy as np

from lab.memory_disk import MemoryDisk
from lab.rigs.rendezvous import SimulatedUser
from lab.world import SHARED, Original
from lanternfish.directory import Relay, Side
from lanternfish.directory.anchors import AnchorGuardAssignment
from lanternfish.onion import circuits
from lanternfish.store import SharedPath
from lanternfish.swarm.upload.seeding import Seeding
from tests.attackers.side_channels.rig import Net, Result, Setting, get, running

IDENTITIES = 16
CONNECTION_LASTS = 2.5
CELLS_PER_S = 25.0
SPREAD = 0.003  # of a connection's shortest round trip, from jitter
STEP = 0.001
BINS = 600
PART_OF_ONE_GUARD = 0.3  # of the reader's connections

Sample = tuple[Relay, float]  # a rendezvous point, and the shortest round trip through it


class Stopwatch:
    """Stands in for a connection's congestion controller. It sends slowly, and notes each round trip."""

    rate = CELLS_PER_S
    window = 100.0

    def __init__(self) -> None:
        self.round_trips: list[float] = []

    def on_cell_sent(self, now: float) -> float:
        return 1 / self.rate

    def on_app_limited(self) -> None: ...

    def expect_rate(self, rate: float) -> None: ...

    def set_receiver_rate_limit(self, rate: float, line_wait_s: float) -> None: ...

    def on_acknowledged(self, samples, rtt: float, now: float) -> None:
        self.round_trips.append(rtt)


@contextmanager
def reader_among_anchors(setting: Setting) -> Iterator[tuple[Net, SimulatedUser]]:
    """To save time, starts only the outbound-only relays that the reader could use."""
    start = Net.start
    with (
        patch.object(Net, "start", lambda net, relay: relay.outbound_only or start(net, relay)),
        running(setting) as net,
    ):
        reader, anchors = SimulatedUser(net), AnchorGuardAssignment(net.listed)
        guards = reader.node.circuit_manager(Side.DOWNLOAD).paths.refresh_guards(net.sim.now)
        for relay in dict.fromkeys(relay for guard in guards for relay in anchors.relays_anchored_at(guard)):
            start(net, relay)
        net.sim.run(30)
        yield net, reader


def collect(net: Net, reader: SimulatedUser, seconds: float) -> tuple[SimulatedUser, list[Sample]]:
    seeder, disk, bait = SimulatedUser(net), MemoryDisk(), Original.make("bait", [60_000_000])
    samples: list[Sample] = []

    def time_and_close(seeding: Seeding, established, now: float) -> None:
        seeding._on_open(established, now)
        connection = seeding._connections[-1]
        stopwatch = connection._sender._controller = Stopwatch()

        def close(now: float) -> None:
            if len(stopwatch.round_trips) >= 3:
                samples.append((established.circuit.path[-1], min(stopwatch.round_trips)))
            connection.close(now)

        seeder.host.timer(close, now + CONNECTION_LASTS)

    disk.put(SHARED / "bait", bait.files)
    source = SharedPath.open(SHARED / "bait", None, disk=disk)
    seedings = [seeder.node.start_seeding(source, net.sim.now, public=True) for _ in range(IDENTITIES)]
    for seeding in seedings:
        seeding._offer._on_open = partial(time_and_close, seeding)
    net.sim.run_until(lambda: all(seeding.findable for seeding in seedings), step=0.5)
    get(reader, bait)
    net.sim.run(seconds)
    return seeder, samples


def rank(
    net: Net, setting: Setting, seeder: SimulatedUser, reader: SimulatedUser, samples: list[Sample]
) -> Result:
    """Ranks candidates by the likelihood of the samples, at the best guess of the reader's own round trip."""
    anchors, outbound = AnchorGuardAssignment(net.listed), list(net.hidden)
    column = {relay: number for number, relay in enumerate(outbound)}

    def rtt(name: str, other: str) -> float:
        return 2 * setting.weather.route(setting.seed, name, other).delay

    @cache
    def to_outbound(point: Relay) -> np.ndarray:
        return np.array([rtt(net.machines[point].name, net.hidden[relay].name) for relay in outbound])

    beyond = np.array([trip - rtt(seeder.machine.name, net.machines[point].name) for point, trip in samples])
    behind = beyond[:, None] - np.array([to_outbound(point) for point, _ in samples])
    offsets = np.arange(*setting.weather.rtt, STEP * 2) + 0.015
    delays = [0]
    unexplained = (
        np.arange(BINS)[:, None] * STEP - offsets
    )  # The secret delay and jitter that each bin implies.
    kernel = sum(np.exp(-(((unexplained - delay) / SPREAD) ** 2) / 2) for delay in delays)
    kernel /= kernel.sum(axis=0) * STEP
    shortest, longest = setting.weather.rtt
    width = longest - shortest
    off_centre = beyond[:, None] - offsets - shortest - longest
    usual = sum(np.maximum(0, width - abs(off_centre - delay)) for delay in delays) / len(delays) / width**2
    usual = np.maximum(0.3, usual)

    def likelihood(guard: Relay) -> float:
        middles = anchors.relays_anchored_at(guard)
        if not middles:
            return 0
        links = np.array([rtt(net.machines[guard].name, net.hidden[middle].name) for middle in middles])
        remainders = behind[:, [column[middle] for middle in middles]] - links
        counts = np.zeros((len(samples), BINS))
        rows, places = np.nonzero((remainders > 0) & (remainders < (BINS - 1) * STEP))
        np.add.at(counts, (rows, np.rint(remainders[rows, places] / STEP).astype(int)), 1)
        density = counts @ kernel / len(middles)
        return np.log(1 - PART_OF_ONE_GUARD + PART_OF_ONE_GUARD * density / usual).sum(axis=0).max()

    return net.rank(reader, Side.DOWNLOAD, likelihood)


def attack(setting: Setting) -> Result:
    undelayed = nullcontext() if setting.fixed else patch.object(circuits, "LEVELLED_RTT_S", 0)
    with undelayed, reader_among_anchors(setting) as (net, reader):
        seeder, samples = collect(net, reader, setting.seconds)
        return rank(net, setting, seeder, reader, samples)
