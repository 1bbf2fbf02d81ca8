"""The attack that no choice of paths stops: fill each candidate's queue, and see whose delays the victim.

The attacker keeps a few connections open, on which the seeder sends paced, timestamped cells, as in a slow
download. Each candidate gets one burst of junk, half as fast again as its downlink. The spy is the rendezvous
point, which only serves to leave the middles out of the ranking. Nobody else uses the network, which helps
the attacker.
"""

import struct
from collections import Counter, defaultdict
from functools import partial

from lanternfish.directory import Relay, Side
from lanternfish.host import no_op_callback
from lanternfish.link import CELL_WIRE_BYTES
from lanternfish.onion import END_TO_END_DATA_COMMAND
from lanternfish.wire import sizes
from tests.attackers.side_channels.rig import Hunt, Net, Result, Setting, running
from tests.attackers.side_channels.slow_handshakes import NOWHERE

CONNECTIONS = 9
CELLS_PER_S = 12  # on each
FLOOD = 1.5 * 4  # times a candidate's capacity. Its downlink is four times that
BURST, SLOT, STEP = 0.2, 0.6, 0.002  # each candidate's slot begins with its burst
LEAD = 0.2  # a cell that meets a burst may have left the seeder this long before it
TIME = struct.Struct("d")


def attack(setting: Setting) -> Result:
    with running(setting) as net:
        sim, hunt = net.sim, Hunt(net, Side.SEED)
        delays = _time_connections(net, hunt)
        candidates, started = net.candidates(Side.SEED), sim.now
        spent = 0
        for number, relay in enumerate(candidates):
            spent += _burst(net, relay)
            sim._advance(started + (number + 1) * SLOT)
        print(f"{spent / 1e9:.1f} GB in {sim.now - started:.0f} s")
        sim.run(2)
        scores = Counter()
        for samples in delays.values():
            least = min(delay for _, delay in samples)
            for sent, delay in samples:
                if 0 <= (slot := int((sent + LEAD - started) // SLOT)) < len(candidates):
                    scores[candidates[slot]] = max(scores[candidates[slot]], delay - least)
        return net.rank(hunt.victim, Side.SEED, lambda r: 0 if r in hunt.spy.round_trips else scores[r])


def _time_connections(net: Net, hunt: Hunt) -> dict[int, list[tuple[float, float]]]:
    """Opens the connections. From then on, the result gains each cell's time of sending and its delay."""
    delays = defaultdict(list)

    def note(number: int, payload: bytes, now: float) -> None:
        (sent,) = TIME.unpack(payload[: TIME.size])
        delays[number].append((sent, now - sent))

    def send(circuit, now: float) -> None:
        circuit.send(END_TO_END_DATA_COMMAND, TIME.pack(now), now)
        hunt.victim.host.timer(partial(send, circuit), now + 1 / CELLS_PER_S)

    for _ in range(CONNECTIONS):
        hunt._downloader.meet(hunt._offer.descriptor)
        net.sim.run(0.2)
    net.sim.run(8)
    for number, connection in enumerate(hunt._downloader.connections):
        connection.set_callbacks(partial(note, number), no_op_callback)
    for connection in hunt.victim.connections:
        send(connection.circuit, net.sim.now)
    net.sim.run(3)
    return delays


def _burst(net: Net, relay: Relay) -> int:
    """Floods one relay for a moment, and returns the bytes that it took."""
    junk, steps, cells = (
        bytes(sizes.CELL_SIZE),
        round(BURST / STEP),
        round(FLOOD * relay.capacity / CELL_WIRE_BYTES * STEP),
    )
    for _ in range(steps):
        for _ in range(cells):
            net.sim.inject(junk, NOWHERE, net.machines[relay])
        net.sim._advance(net.sim.now + STEP)
    return steps * cells * CELL_WIRE_BYTES
