"""What if relays repaired losses themselves? Twenty bulk connections and a quiet one share a whole path.

    python -m lab.experiments.congestion.hop_by_hop

"shared" delivers in order across all of a link's circuits, as Tor does over TCP. "per circuit" does so within
each, as in TCP-over-DTLS. Both are modelled optimistically: a loss is noticed after exactly one round trip of
the link, a hop's acknowledgements are free, and no hop ever slows down for loss. Senders are paced at a rate
known to fit, so no controller is being judged.
"""

import functools
from collections import Counter
from itertools import pairwise

from lab.experiments.congestion.controllers import Paced
from lab.path_model.model import MBIT, Connection, FlowQueue, Station, World
from lab.path_model.scenarios import AMPLE, PATHS, between, quantile, wiring

BULK = 20
RELAY_RATE = 20 * MBIT
LOAD = 0.92
START, END = 15, 75
PING_INTERVAL = 0.2


class Stream:
    """Cells that must leave a link in the order in which they entered it."""

    def __init__(self):
        self.entered = self.left = 0
        self.early = {}


class RepairingFlowQueue(FlowQueue):
    """A flow queue that retransmits lost cells on its own link, and delivers them in order."""

    def __init__(self, station, wire, to, deliver, *, streams, shared, held):
        super().__init__(station, wire, to, deliver)
        self.stream = streams((station, to) if shared else self)
        # For each station, the number of cells that it keeps for retransmission or holds for reordering.
        self.held = held

    def transmit(self, cell, now):
        if isinstance(cell, bytes):
            cell = (self.stream.entered, cell)
            self.stream.entered += 1
            self.held[self.station] += 1
        self.sent += 1
        world = self.station.world
        if (arrival := self.wire.cross(world.random, now)) is None:
            world.at(now + 2 * self.wire.delay + self.wire.jitter, self._resend, cell)
        else:
            world.at(arrival, self._arrive, cell)
            world.at(arrival + self.wire.delay, self._forget)

    def push(self, cell, now):
        self.cells.append((now, cell))  # Unlike the production flow queue, this one never drops a cell.
        self.wake(now)

    def _resend(self, cell, now):
        self.cells.appendleft((now, cell))
        self.wake(now)

    def _forget(self, _, now):
        self.held[self.station] -= 1

    def _arrive(self, cell, now):
        stream = self.stream
        stream.early[cell[0]] = self.deliver, cell[1]
        self.held[self.to] += 1
        while stream.left in stream.early:
            deliver, payload = stream.early.pop(stream.left)
            stream.left += 1
            self.held[self.to] -= 1
            deliver(payload, now)


class Steady(Paced):
    """A controller that sends at a fixed rate, whatever the acknowledgements say."""

    def __init__(self, fair_rate, rtt):
        super().__init__(fair_rate, rtt)
        self.rate = self.pace = fair_rate
        self.window = 20 * fair_rate * rtt

    def on_acknowledged(self, samples, rtt, now):
        pass


def run(path, scheme, bulk):
    world, held, wires = World(1), Counter(), wiring(path)
    links, _, loss, _, _ = PATHS[path]
    relays = [Station(world, RELAY_RATE) for _ in range(links - 1)]
    stations = [Station(world, AMPLE), *relays, Station(world, AMPLE)]
    streams = functools.cache(lambda key: Stream())
    flow_queue = functools.partial(RepairingFlowQueue, streams=streams, shared=scheme == "shared", held=held)
    # The rate is chosen so that the busiest relay has the same load in every scheme: from the cells that
    # survive one link, or from its own retransmissions.
    fair_rate = LOAD * RELAY_RATE / BULK * (1 / (1 - loss) if scheme == "end to end" else 1 - loss)
    options = {"flow_queue": FlowQueue if scheme == "end to end" else flow_queue}
    crowd = [
        Connection(world, stations, wires, fair_rate=fair_rate, controller=Steady, **options)
        for _ in range(bulk)
    ]
    quiet = Connection(world, stations, wires, stock=0, **options)
    sent_at, rtts, most_held = [], [], 0
    quiet.receiver.on_pong = lambda seq, now: rtts.append(now - sent_at[seq])
    world.run(START)
    before = sum(relay.sent for relay in relays)
    while world.now < END:
        sent_at.append(world.now)
        quiet.receiver.ping(len(sent_at) - 1, world.now)
        world.run(world.now + PING_INTERVAL)
        most_held = max(most_held, *(held[relay] for relay in relays))
    carried = sum(relay.sent for relay in relays) - before
    world.run(END + 10)
    row = f"{path:7}{scheme:12}{bulk:5}  ping p50 {quantile(rtts, 0.5):.2f}s p99 {quantile(rtts, 0.99):.2f}s"
    row += f" lost {1 - len(rtts) / len(sent_at):4.0%}"
    if bulk:
        delivered = sum(between(connection, START, END) for connection in crowd)
        gaps = [b - a for connection in crowd for a, b in pairwise(connection.arrivals) if a > START]
        row += f"  goodput {delivered / (END - START) / RELAY_RATE:.0%}  gap p99 {quantile(gaps, 0.99):.2f}s"
        row += f"  relay cells/message {carried / delivered:.2f}  held {most_held}"
    return row


def main():
    for path in "mid4", "mid6", "worst6":
        for scheme in "end to end", "per circuit", "shared":
            for bulk in 0, BULK:
                print(run(path, scheme, bulk), flush=True)


if __name__ == "__main__":
    main()
