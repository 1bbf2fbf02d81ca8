"""A peer switches a fast download on and off, and times a burst of its own cells through every candidate.

The victim's cells take turns with the burst in the guard's fair queue, which stretches the burst. No fix is
known. Nobody else uses the network, which helps the attacker.
"""

import statistics
from collections.abc import Callable
from functools import partial

from lab import MBIT
from lab.rigs.rendezvous import SimulatedUser
from lanternfish.directory import Relay, Side
from lanternfish.host import no_op_callback
from lanternfish.link import Link
from lanternfish.onion import END_TO_END_DATA_COMMAND, Circuit
from tests.attackers.side_channels.rig import Net, Prober, Result, Setting, Spy, get, running, sharing

BURST_CELLS = 60
SLOT_S = 0.25  # between two candidates' bursts
ATTACKERS_LINE = 1000 * MBIT


class Bursts:
    """The attacker's user, with a circuit through each candidate to the attacker's relay."""

    def __init__(self, net: Net, victim: SimulatedUser, side: Side) -> None:
        self.net, self.prober, self.spy = net, Prober(net), Spy(net, victim, side).relay
        self.prober.machine.up.rate = net.machines[self.spy].down.rate = ATTACKERS_LINE
        self.prober.node.links.uplink.estimator.resume_from_saved_rate(ATTACKERS_LINE)
        candidates = [relay for relay in net.candidates(side) if relay != self.spy]
        self.prober.dial(candidates)
        self.circuits: dict[Relay, Circuit] = {}
        for relay in candidates:
            self.circuits[relay] = self.prober.time([relay, self.spy], no_op_callback, net.sim.now, keep=True)
            self.circuits[relay].weight = 2  # No grant paces such a circuit.
            net.sim.run(0.05)
        net.sim.run(3)

    def send(self, cells: int, after: Callable[[Relay, Link], object] = no_op_callback) -> None:
        """Sends each candidate a burst, and calls `after` a second later."""
        sim = self.net.sim
        for relay, circuit in self.circuits.items():
            for _ in range(cells):
                circuit.send(END_TO_END_DATA_COMMAND, b"", sim.now)
            for delay_s in 0.12, 0.24:  # A relay divides its budget only when a timestamp arrives.
                self.prober.host.timer(circuit._link.ping, sim.now + delay_s)
            sim.after(1, partial(after, relay, circuit._link))
            sim.run(SLOT_S)
        sim.run(1.5)
        for circuit in self.circuits.values():
            circuit.close(sim.now)


def compare(setting: Setting, measure: Callable[[Bursts], dict[Relay, float]]) -> Result:
    """Ranks the candidates by how much the download raises a measure of their load."""
    with running(setting) as net:
        downloader, (seeder, original) = SimulatedUser(net), sharing(net, "target", 100_000_000)
        victim = seeder if setting.side is Side.SEED else downloader
        net.sim.run(10)
        off = measure(Bursts(net, victim, setting.side))
        get(downloader, original)
        net.sim.run(12)
        on = measure(Bursts(net, victim, setting.side))
        return net.rank(victim, setting.side, lambda r: on[r] - off[r] if r in on and r in off else 0)


def stretch(bursts: Bursts) -> dict[Relay, float]:
    net = bursts.net
    times: dict[Relay, list[float]] = {relay: [] for relay in bursts.circuits}
    node = net.machines[bursts.spy].node
    honestly = node.receive

    def receive(datagram: bytes, source, now: float) -> None:
        times.get(net.at.get(source), []).append(now)
        honestly(datagram, source, now)

    node.receive = receive
    bursts.send(BURST_CELLS)
    node.receive = honestly
    quartiles = {relay: statistics.quantiles(each) for relay, each in times.items() if len(each) > 3}
    return {relay: (last - first) * relay.capacity for relay, (first, _, last) in quartiles.items()}


def attack(setting: Setting) -> Result:
    return compare(setting, stretch)
