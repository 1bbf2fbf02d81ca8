"""Nodes that have only the link layer, and simple traffic to send over their links."""

import itertools

from lab import MBIT, Simulator, Weather
from lanternfish.crypto import PrivateKey
from lanternfish.directory import Relay, Side
from lanternfish.link import CELL_WIRE_BYTES, CellKind, Links
from lanternfish.relay.downlink_survey import DownlinkSurvey
from lanternfish.relay.trains import TrainSender

CELLS_PER_ACK = 16
_circuit_ids = itertools.count(1)


class Neighbour:
    """A link-layer node that accepts any circuit, and acknowledges its cells as a downloader would."""

    def __init__(self, host, key, ceiling):
        self.host = host
        self.links = Links(host, identity=key, ceiling=ceiling)
        self.links.on_unknown_circuit = self._adopt
        self.receive = self.links.receive
        self.status = self.links.status
        self.sinks = {}

    def _adopt(self, link, kind, circuit_id, body, now):
        self.sinks[circuit_id] = LinkCircuitEnd(link, circuit_id, acknowledges=True)
        self.sinks[circuit_id].on_cell(kind, body, now)


class LinkCircuitEnd:
    """One end of a test circuit on a link, which records the cells that it receives."""

    def __init__(self, link, circuit_id=None, acknowledges=False):
        self.id = circuit_id or next(_circuit_ids)
        self.link = link
        self.flow_queue = link.create_flow_queue(self.id)
        self.cells = []  # Each received cell's arrival time, and the first 8 bytes of its body as a number.
        self.lost_at = None
        self._acknowledges = acknowledges
        link.circuits[self.id] = self

    def on_cell(self, kind, body, now):
        self.cells.append((now, int.from_bytes(body[:8])))
        if kind is CellKind.CREATE:
            self.flow_queue.push(CellKind.CREATED, b"", now)
        elif self._acknowledges and len(self.cells) % CELLS_PER_ACK == 0:
            self.flow_queue.push(CellKind.DATA, b"", now)

    def on_link_lost(self, now):
        self.lost_at = now


class LinkTestbed(Simulator):
    """A simulator with helpers that create link-layer nodes and send traffic between them."""

    def __init__(self, seed=1, **weather):
        super().__init__(seed, Weather(**{"rtt": 0.19} | weather))

    def relay(self, ceiling=None, **shape):
        machine = self.machine(f"relay{len(self.machines)}", **{"buffer": 0.25} | shape)
        machine.key = PrivateKey.generate(self.random)
        machine.start(lambda host, now: Neighbour(host, machine.key, ceiling and ceiling * MBIT))
        return machine

    def user(self, **shape):
        machine = self.machine(f"user{len(self.machines)}", nat=True, **{"buffer": 0.25} | shape)
        machine.start(lambda host, now: Neighbour(host, None, None))
        return machine

    def let_measure(self, relay, senders=4, mbit=20):
        """Has a relay measure its downlink, as a listed one does. Returns the relays that send it trains."""
        others = [self.relay(mbit, up=mbit * MBIT) for _ in range(senders)]
        for other in others:
            other.node.links.is_relay = {relay.address}.__contains__
            TrainSender(other.host, other.node.links, lambda: senders + 1)
        listed = [Relay(other.key.public, other.address, Side.SEED, mbit * MBIT) for other in others]
        DownlinkSurvey(relay.host, relay.node.links, lambda: listed, lambda: bool(relay.node.sinks), self.now)
        return others

    def circuit(self, sender, receiver):
        return LinkCircuitEnd(sender.node.links.connect(receiver.address, receiver.key.public, self.now))

    def bulk(self, sender, receiver):
        """Creates a circuit that sends as fast as the sender's uplink allows."""
        end = self.circuit(sender, receiver)
        end.flow_queue.source = lambda now: b""
        end.flow_queue.wake(self.now)
        return end

    def steady(self, sender, receiver, per_second):
        return self.feed(sender, self.circuit(sender, receiver), per_second)

    def feed(self, sender, end, per_second):
        """Sends cells on a circuit at a fixed rate. Each cell contains its send time in microseconds."""
        batch = max(1, round(per_second / 200))

        def push(now):
            for _ in range(batch):
                end.flow_queue.push(CellKind.DATA, round(now * 1e6).to_bytes(8), now)
            end.timer.set(now + batch / per_second)

        end.timer = sender.host.timer(push, self.now + self.random.random() * batch / per_second)
        return end

    def mbit_sent(self, machine, seconds):
        """Runs for `seconds`, and returns the rate in Mbit/s that the machine's modem sent."""
        before = machine.up.bytes - machine.up.delay(self.now) * machine.up.rate
        self.run(seconds)
        return (machine.up.bytes - machine.up.delay(self.now) * machine.up.rate - before) / seconds / MBIT


def arrivals(end, receiver, since=0.0):
    return [cell for cell in receiver.node.sinks[end.id].cells if cell[0] >= since]


def delays(end, receiver, since=0.0):
    """Returns the sorted one-way delays of the cells that `feed` sent on a circuit."""
    return sorted(at - pushed / 1e6 for at, pushed in arrivals(end, receiver, since))


def cells_per_second(mbit):
    return mbit * MBIT / CELL_WIRE_BYTES


def neighbours(rig, sender, count, ceiling=100, **shape):
    """Adds relays to which `sender` has open, idle links, as it would before a transfer."""
    others = [rig.relay(ceiling, **shape) for _ in range(count)]
    for other in others:
        rig.circuit(sender, other).flow_queue.push(CellKind.CREATE, b"", rig.now)
    rig.run(3)
    return others
