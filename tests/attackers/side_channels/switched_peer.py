"""The scene of every attack on a guard's load: a peer switches its victim's transfer on and off.

The peer sets the number and the rate of the connections. As a seeder it sends what it likes, and as a reader
it asks for what it likes and acknowledges everything, so the scene leaves out the transport.
"""

from collections import Counter
from random import Random

from lab import MBIT
from lab.rigs.lanes import lasting_middles
from lab.rigs.rendezvous import Downloader, Seeder
from lab.simulator import Machine
from lanternfish.directory import Relay, Side
from lanternfish.onion import END_TO_END_DATA_COMMAND
from tests.attackers.hostile_peer import Stalker
from tests.attackers.side_channels.other_users import DEMANDS, OtherUsers
from tests.attackers.side_channels.rig import Net, Spy

ATTACKERS_LINE = 1000 * MBIT
CONNECTIONS, MEETING_S = 24, 10.0


def give_fast_line(machine: Machine) -> None:
    machine.up.rate = machine.down.rate = ATTACKERS_LINE
    uplink = machine.node.links.uplink
    uplink.ceiling = ATTACKERS_LINE
    uplink.estimator.resume_from_saved_rate(ATTACKERS_LINE)


class SwitchedPeer:
    """A victim, the attacker's connections to it, and the relays that may be its guards."""

    def __init__(
        self, net: Net, side: Side, load: str, cells_per_s: float, connections: int = CONNECTIONS
    ) -> None:
        """`cells_per_s` is the rate of the whole transfer while it is on."""
        self.net, self.is_on = net, False
        sim, self._gap_s = net.sim, 1 / cells_per_s
        self.victim = Seeder(net) if side is Side.SEED else Downloader(net)
        self.spy = Spy(net, self.victim, side)
        self.spy.meddle = lambda hop, *_: hop
        give_fast_line(net.machines[self.spy.relay])
        if side is Side.SEED:
            self._seeder, reader = self.victim, Stalker(net, self.spy.relay)
        else:
            self._seeder, reader = Seeder(net, public=True), self.victim
        give_fast_line((reader if side is Side.SEED else self._seeder).machine)
        self._seeder.node.links.uplink.estimator.resume_from_saved_rate(self._seeder.machine.up.rate)
        offer = self._seeder.offer()
        sim.run_until(lambda: self._seeder.findable, step=0.5)
        for _ in range(connections):
            reader.meet(offer.descriptor)
            sim.run(MEETING_S / connections)
        sim.run(6)
        self._circuits = [connection.circuit for connection in self._seeder.connections]
        if side is Side.SEED:  # The spy tells the lanes apart, so the attacker loads only the least used.
            (lane, _), *_ = reversed(Counter(circuit.path[:2] for circuit in self._circuits).most_common())
            self._circuits = [circuit for circuit in self._circuits if circuit.path[:2] == lane]
        for connection in reader.connections:
            connection.set_callbacks(lambda *_: None, lambda _: None)
        paths = self.victim.node.circuit_manager(side).paths
        self.guards: list[Relay] = paths.refresh_guards(sim.now)
        # The spy sees a seeder's middles, so the attacker does not take them for guards.
        known = [self.spy.relay, *(set(lasting_middles(paths, sim.now)) - set(self.guards))]
        self.candidates = [relay for relay in net.candidates(side) if relay not in known]
        if demands := DEMANDS[load]:
            for relay in self.candidates:
                random = Random(f"{sim.seed} {relay.address}")
                OtherUsers(net.machines[relay], random.uniform(*demands), random, sim.now)
        self._send_at = sim.now
        self._timer = self._seeder.host.timer(self._send, sim.now)

    def _send(self, now: float) -> None:
        circuit = self._circuits.pop(0)
        self._circuits.append(circuit)
        if self.is_on and circuit._flow_queue.queued_cell_count < 4:
            circuit.send(END_TO_END_DATA_COMMAND, b"", now)
        self._send_at += self._gap_s
        self._timer.set(self._send_at)
