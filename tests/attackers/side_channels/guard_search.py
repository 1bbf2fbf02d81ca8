"""Compares the ways of reading every candidate guard's load while a peer switches its victim's transfer.

`bursts` times the attacker's own cells, which no design can prevent, and so sets the bar. `classes` reads the
class of load in CREATED. `trains` has the attacker's relay ask for trains, and reads their timestamps.
`light` times a few cells on a circuit that gives way. `double` and `fourfold` spread a burst over circuits.
journal/attacks-on-load.md has the results.

    python -m tests.attackers.side_channels.guard_search classes --load busy --connections 240 --jobs 8
"""

import math
from bisect import bisect
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from itertools import cycle, islice
from types import SimpleNamespace
from unittest.mock import patch

import click

from lanternfish.directory import Relay, Side
from lanternfish.host import no_op_callback
from lanternfish.link import CELL_WIRE_BYTES, CellKind, Link
from lanternfish.onion import END_TO_END_DATA_COMMAND, Circuit
from lanternfish.onion.layers import MAX_DEFERENCE, MAX_LEAD_CELLS
from lanternfish.relay import trains
from lanternfish.relay.load import LOAD_EPOCH_S
from tests.attackers.side_channels import other_users
from tests.attackers.side_channels.elimination import Candidate, best_within, searches
from tests.attackers.side_channels.other_users import DEMANDS
from tests.attackers.side_channels.rig import Prober, Setting, running
from tests.attackers.side_channels.switched_peer import CONNECTIONS, SwitchedPeer, give_fast_line

BUDGETS = 25, 50, 100, 200, 400  # In cells for each candidate.
SLOT_S = 0.005  # Between two candidates' readings.


class Probe:
    """One way of reading the candidates. Each reading is judged at several sizes, as if cut short."""

    sizes: tuple[int, ...]
    on_s: float  # The transfer is on for this long, and then off for the next.
    off_s: float
    toll_cells = 0  # What each candidate costs before its first reading.

    def __init__(self, peer: SwitchedPeer) -> None:
        self.peer, self.sim = peer, peer.net.sim

    @staticmethod
    def cells(size: int) -> float:
        """Returns what the attacker sends and receives for one reading."""
        raise NotImplementedError

    def run_phase(self) -> None:
        raise NotImplementedError

    def readings(self, relay: Relay, size: int) -> list[float]:
        raise NotImplementedError


class Bursts(Probe):
    """Sends a burst through each candidate to the spy, near the end of each phase."""

    sizes, on_s, off_s = (16, 24, 40, 60, 95), 3.0, 3.0
    CELLS, TIMED_S, CREDIT_CELLS = 100, 1.0, 9  # A circuit's first cells go ahead of the others.
    CIRCUITS = 1  # A burst that is spread over several has their joint weight.

    def __init__(self, peer: SwitchedPeer) -> None:
        super().__init__(peer)
        self._sent_at: dict[Relay, list[float]] = {relay: [] for relay in peer.candidates}
        self._times: dict[Relay, list[float]] = {relay: [] for relay in peer.candidates}
        self._connect()

    @staticmethod
    def cells(size: int) -> float:
        return 2 * size

    def run_phase(self) -> None:
        self.sim.run(self.on_s - self.TIMED_S)
        for number, relay in enumerate(self.peer.candidates):
            self._sent_at[relay].append(at := self.sim.now + number * SLOT_S)
            self._host.timer(partial(self._send, relay), at)
        self.sim.run(self.TIMED_S)

    def readings(self, relay: Relay, size: int) -> list[float]:
        """Returns the logarithm of how much slower than the relay's capacity each burst came."""
        times, capacity, readings = self._times[relay], relay.capacity / CELL_WIRE_BYTES, []
        for sent_at in self._sent_at[relay]:
            burst = [at for at in times[bisect(times, sent_at) :][:size] if at < sent_at + self.on_s]
            ahead = min(self.CIRCUITS * self.CREDIT_CELLS, size // 3)
            timed = [at for at in burst if at < burst[0] + self.TIMED_S][ahead:]
            rate = (len(timed) - 1) / max(1e-4, timed[-1] - timed[0]) if len(timed) > 3 else 5
            readings.append(math.log(capacity / min(1.5 * capacity, rate)) if burst else 0)
        return readings

    def _connect(self) -> None:
        peer, prober = self.peer, Prober(self.peer.net)
        give_fast_line(prober.machine)
        prober.dial(peer.candidates)
        honestly, peer.spy.meddle = (
            peer.spy.meddle,
            lambda hop, relay, _: _Timed(hop, self._times.get(relay, [])),
        )
        self._host, self._circuits = prober.host, {relay: list[Circuit]() for relay in peer.candidates}
        for relay in peer.candidates * self.CIRCUITS:
            circuit = prober.time([relay, peer.spy.relay], no_op_callback, self.sim.now, keep=True)
            circuit.weight = 2  # No grant paces such a circuit.
            self._circuits[relay].append(circuit)
        self.sim.run(4)
        peer.spy.meddle = honestly

    def _send(self, relay: Relay, now: float) -> None:
        for circuit in islice(cycle(self._circuits[relay]), self.CELLS):
            circuit.send(END_TO_END_DATA_COMMAND, b"", now)


class DoubleBursts(Bursts):
    CIRCUITS = 2


class FourfoldBursts(Bursts):
    CIRCUITS = 4


class _Timed:
    def __init__(self, hop, times: list[float]) -> None:
        self._hop, self._times, self.on_link_lost = hop, times, hop.on_link_lost

    def on_cell(self, kind, body: bytes, now: float) -> None:
        self._times.append(now)
        self._hop.on_cell(kind, body, now)


class Trains(Bursts):
    """Has the spy ask each candidate for a train at the highest rate, and times it by its own stamps."""

    @staticmethod
    def cells(size: int) -> float:
        return size + 2

    def readings(self, relay: Relay, size: int) -> list[float]:
        return [reading + math.log(trains.MAX_SPEED_FRACTION) for reading in super().readings(relay, size)]

    def _connect(self) -> None:
        spy = self.peer.net.machines[self.peer.spy.relay]
        self._host, self._links = spy.host, dict[Relay, Link]()
        for relay in self.peer.candidates:
            self._links[relay] = link = spy.node.links.connect(relay.address, relay.key, self.sim.now)
            end = SimpleNamespace(on_cell=partial(self._note, relay), on_link_lost=no_op_callback)
            link.circuits[trains.TRAIN_CIRCUIT_ID] = end
        self.sim.run(4)

    def _send(self, relay: Relay, now: float) -> None:
        request = trains.TRAIN_REQUEST_STRUCT.pack(2**31, self.CELLS)
        for _ in range(2):
            self._links[relay].send_message(trains.TRAIN_MESSAGE_TYPE, request, now)

    def _note(self, relay: Relay, kind: CellKind, body: bytes, now: float) -> None:
        (microseconds,) = trains.TRAIN_CELL_STRUCT.unpack_from(body)
        self._times[relay].append(self._sent_at[relay][-1] + (1 + microseconds) / 1e6)


class LightBursts(Bursts):
    """Sends just enough through each candidate to keep a circuit light, and times every second bunch."""

    sizes, toll_cells, CELLS = (3, 5, 8, 13), MAX_LEAD_CELLS, 13
    JITTER_S = 0.01

    @staticmethod
    def cells(size: int) -> float:
        return 2 * LightBursts.CELLS + size

    def run_phase(self) -> None:
        for number, relay in enumerate(self.peer.candidates):
            self._host.timer(partial(self._send, relay), self.sim.now + 0.5 + number * SLOT_S)
        super().run_phase()

    def readings(self, relay: Relay, size: int) -> list[float]:
        """Returns the logarithm of how long each bunch waited."""
        times, spacing_s = self._times[relay], CELL_WIRE_BYTES / relay.capacity
        bunches = (times[bisect(times, sent_at) :][:size] for sent_at in self._sent_at[relay])
        waits = (one[-1] - one[0] - (size - 1) * spacing_s if one else 0 for one in bunches)
        return [math.log1p(max(0, wait_s) / self.JITTER_S) for wait_s in waits]

    def _connect(self) -> None:
        super()._connect()
        for (circuit,) in self._circuits.values():
            circuit.defer(MAX_DEFERENCE)
            for number in range(2 * self.toll_cells):  # A fifth of these leak away while they are sent.
                send = partial(circuit.send, END_TO_END_DATA_COMMAND, b"")
                self._host.timer(send, self.sim.now + number / 40)
        self.sim.run(2 * self.toll_cells / 40)


class Classes(Probe):
    """Opens a circuit to each candidate in each of the epochs around the end of a phase."""

    sizes, on_s, off_s = (1, 2), 10.0, 30.0

    def __init__(self, peer: SwitchedPeer) -> None:
        super().__init__(peer)
        self._prober = Prober(peer.net)
        self._prober.dial(peer.candidates)
        self._polls: dict[Relay, list[list[Circuit]]] = {relay: [] for relay in peer.candidates}
        # The attacker is told when epochs begin, which it could learn from the changes of class.
        self.sim.run(-self.sim.now % LOAD_EPOCH_S)

    @staticmethod
    def cells(size: int) -> float:
        return 3 * size

    def run_phase(self) -> None:
        is_on, sim = self.peer.is_on, self.sim
        phase_s = self.on_s if is_on else self.off_s
        for relay, polls in self._polls.items():
            polls.append([])
            for epoch in range(max(self.sizes)):
                at = sim.now + phase_s + (epoch if is_on else -epoch) * LOAD_EPOCH_S + 1
                self._prober.host.timer(partial(self._poll, relay, polls[-1]), at)
        sim.run(phase_s)

    def readings(self, relay: Relay, size: int) -> list[float]:
        phases = [[each.loads[0] for each in polls if each.loads] for polls in self._polls[relay]]
        nearest = [classes[:size] if number % 2 else classes[-size:] for number, classes in enumerate(phases)]
        return [sum(classes) / max(1, len(classes)) for classes in nearest]

    def _poll(self, relay: Relay, polls: list[Circuit], now: float) -> None:
        polls.append(self._prober.time([relay], no_op_callback, now))


PROBES: dict[str, type[Probe]] = {
    "bursts": Bursts,
    "double": DoubleBursts,
    "fourfold": FourfoldBursts,
    "classes": Classes,
    "trains": Trains,
    "light": LightBursts,
}


@dataclass(frozen=True)
class Scene:
    side: Side = Side.SEED  # The victim's.
    load: str = "quiet"
    cells_per_s: float = 1900  # That is all of a simulated seeder's line.
    connections: int = CONNECTIONS
    cycles: int = 3
    relays: int = 120
    others_weight: float = other_users.MEAN_WEIGHT
    others_rate: float = other_users.MEDIAN_CELLS_PER_S


def measure(kind: type[Probe], scene: Scene, seed: int) -> dict[int, list[Candidate]]:
    """Returns one network's readings, at each size."""
    # The rig's relays hold no consensus, and would take their network for a tiny one.
    with (
        patch.object(trains, "SMALL_NETWORK_UPLINKS", 0),
        patch.multiple(other_users, MEAN_WEIGHT=scene.others_weight, MEDIAN_CELLS_PER_S=scene.others_rate),
        running(Setting(seed, scene.relays, 0, scene.side)) as net,
    ):
        peer = SwitchedPeer(net, scene.side, scene.load, scene.cells_per_s, scene.connections)
        probe = kind(peer)
        for phase in range(2 * scene.cycles + 1):
            peer.is_on = phase % 2 == 1
            probe.run_phase()
        net.sim.run(3)
        return {
            size: [
                Candidate(relay.capacity / CELL_WIRE_BYTES, relay in peer.guards, probe.readings(relay, size))
                for relay in peer.candidates
            ]
            for size in kind.sizes
        }


@click.command(context_settings={"show_default": True})
@click.argument("probe", type=click.Choice(list(PROBES)))
@click.option("--reader", is_flag=True, help="The victim is one, and not a hidden seeder.")
@click.option("--load", type=click.Choice(list(DEMANDS)), default=Scene.load)
@click.option("--rate", default=Scene.cells_per_s, help="Of the transfer, in cells a second.")
@click.option("--connections", default=Scene.connections)
@click.option("--cycles", default=Scene.cycles)
@click.option("--others-weight", default=Scene.others_weight, help="Of each honest circuit.")
@click.option("--others-rate", default=Scene.others_rate, help="Its median, in cells a second.")
@click.option("--seeds", default=8)
@click.option("--jobs", default=1)
def main(probe, reader, rate, seeds, jobs, **options) -> None:
    kind, scene = PROBES[probe], Scene(Side.DOWNLOAD if reader else Side.SEED, cells_per_s=rate, **options)
    with ProcessPoolExecutor(jobs, max_tasks_per_child=1) as pool:
        runs = list(pool.map(partial(measure, kind, scene), range(1, seeds + 1)))
    found = [
        search
        for size in kind.sizes
        for search in searches(
            [run[size] for run in runs], kind.cells(size), rate * kind.on_s, kind.toll_cells
        )
    ]
    for cells in BUDGETS:
        if best := best_within(found, cells):
            seconds = best.cycles * (kind.on_s + kind.off_s)
            click.echo(
                f"within {cells} cells: a guard is first with chance {best.chance:.2f}, in {seconds:.0f} s"
            )


if __name__ == "__main__":
    main()
