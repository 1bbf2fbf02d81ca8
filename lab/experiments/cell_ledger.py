"""Plays a workload in the simulator, and says what each cell that the relays sent was for.

    LANTERNFISH_PURE=1 python -m lab.experiments.cell_ledger small-day --seed 1
    LANTERNFISH_PURE=1 python -m lab.experiments.cell_ledger long-haul --seconds 30 90 --off hurry

A cell gets a label where it is made, which follows it from hop to hop. A label is lost where a timer holds
the cell, as on a levelled circuit, and such chunks count as "not followed". journal/waste.md has the results.
"""

import math
from collections import Counter
from collections.abc import Callable
from functools import partialmethod

import pytest

from lab.experiments.rules_off import load, switch_off
from lab.internet import MBIT
from lab.options import new_parser
from lab.rehearsal import Rehearsal
from lab.simulator import Machine
from lab.workload import Cast
from lanternfish.link import CELL_WIRE_BYTES, CellKind
from lanternfish.link.cell import CELL_KIND_SHIFT
from lanternfish.link.encrypted.link import LoopbackLink
from lanternfish.link.encrypted.sealed import SealedLink
from lanternfish.link.scheduling.uplink import FlowQueue
from lanternfish.onion.circuit import Circuit
from lanternfish.onion.layers import END_TO_END_DATA_COMMAND, PING_COMMAND
from lanternfish.swarm.download.connection_pool import ConnectionPool
from lanternfish.swarm.download.request_table import RequestTable
from lanternfish.transport.receiver import Receiver
from lanternfish.transport.sender import Sender
from lanternfish.wire.sizes import CHUNK_SIZE

FIRST_PIECE_CHUNKS = 500

cells: Counter[str] = Counter()  # Counted once for each relay that sends them.
chunks: Counter[str] = Counter()


class Label:
    """When the last copy of a cell is gone, the relays' work on it is booked under its purpose."""

    def __init__(self, purpose: str, is_content: bool = False) -> None:
        self.purpose, self.is_content, self.hops = purpose, is_content, 0

    def befall(self, fate: str) -> None:
        if self.is_content:
            self.purpose = fate

    def __del__(self) -> None:
        cells[self.purpose] += self.hops
        chunks[self.purpose] += self.is_content


class Labelled(bytes):
    label: Label | None = None


def labelled(body: bytes, label: Label | None) -> Labelled:
    copy = Labelled(body)
    copy.label = label
    return copy


class Current:
    """The cell that a node is handling, what the transport is making, and whether a relay is at work."""

    arriving: Label | None = None
    making = ""
    relays: tuple[Machine, ...] = ()


def wraps(owner: type, name: str) -> Callable:
    """Replaces a method with the decorated function, which is also given the original."""
    return lambda wrapper: setattr(owner, name, partialmethod(wrapper, getattr(owner, name)))


def label_cells_where_made() -> None:
    for owner, name, purpose in (
        (Sender, "_transmit", "content"),
        (Sender, "_control", "answers to acknowledgements"),
    ):

        @wraps(owner, name)
        def make(self, original, *arguments, purpose=purpose):
            Current.making = purpose
            return original(self, *arguments)

    @wraps(Receiver, "next_payload")
    def acknowledge(self, original, now):
        timing = "regular" if self._unreported >= self._every else "early" if self._unreported else "idle"
        Current.making = f"acknowledgements: {'copies' if self._runs else timing}"
        return original(self, now)

    @wraps(Circuit, "_add_layers")
    def wrap(self, original, command, payload, now):
        purposes = {END_TO_END_DATA_COMMAND: Current.making, PING_COMMAND: "pings of circuits"}
        purpose = purposes.get(command, "lookups, introductions and padding")
        return labelled(original(self, command, payload, now), Label(purpose, purpose == "content"))


def follow_cells() -> None:
    @wraps(FlowQueue, "push")
    def push(self, original, kind, body, *arguments):
        if kind is CellKind.DATA and type(body) is bytes:
            body = labelled(body, Current.arriving or Label("lookups, introductions and padding"))
            body.label.befall("dropped in a relay's queue")
        original(self, kind, body, *arguments)

    @wraps(SealedLink, "transmit")
    def transmit(self, original, head, body, now):
        original(self, head, body, now)
        label = getattr(body, "label", None) or Label(CellKind(head >> CELL_KIND_SHIFT & 15).name)
        label.hops += any(relay.host is self._host for relay in Current.relays)
        label.befall("lost on a link")
        datagram, address = self._host.outbox[-1]
        self._host.outbox[-1] = labelled(datagram, label), address

    @wraps(LoopbackLink, "transmit")
    def loop_back(self, original, head, body, now):
        original(self, head, body, now)
        arrived = self._other._arrived
        arrived[-1] = head, labelled(arrived[-1][1], getattr(body, "label", None))

    @wraps(LoopbackLink, "_deliver")
    def deliver_looped(self, original, head, body, now):
        Current.arriving = body.label
        original(self, head, body, now)
        Current.arriving = None

    @wraps(Machine, "_deliver")
    def deliver(self, original, packet):
        if label := getattr(packet[0], "label", None):
            label.befall("closed circuit, or not followed")
        Current.arriving = label
        original(self, packet)

    @wraps(Machine, "_end_turn")
    def end_turn(self, original):
        Current.arriving = None
        original(self)


def judge_chunks() -> None:
    @wraps(ConnectionPool, "_on_message")
    def on_message(self, original, *arguments):
        if Current.arriving:
            Current.arriving.befall("lists of pieces, and chunks before the manifest")
        original(self, *arguments)

    @wraps(RequestTable, "receive")
    def receive(self, original, *arguments):
        before = self.received_chunks
        phase = "first piece" if before < FIRST_PIECE_CHUNKS else "middle" if self.picker.unstarted else "end"
        whole = original(self, *arguments)
        if Current.arriving:
            Current.arriving.befall("useful" if self.received_chunks > before else f"duplicates: {phase}")
        return whole


if __name__ == "__main__":
    parser = new_parser(__doc__)
    parser.add_argument("workload")
    parser.add_argument("--off", default="none", help="rules to switch off, with + between")
    parser.add_argument("--seconds", type=float, nargs=2, default=(0, math.inf), help="the span to count")
    options = parser.parse_args()
    switch_off(options.off, pytest.MonkeyPatch())
    label_cells_where_made()
    follow_cells()
    judge_chunks()
    rehearsal = Rehearsal(Cast(load(options.workload), options.seed), kind=Machine)
    Current.relays = tuple(rehearsal.machines[relay] for relay in rehearsal.cast.of("relay"))
    start_s, end_s = options.seconds
    rehearsal.play(start_s)
    cells.clear()
    chunks.clear()
    rehearsal.play(end_s - start_s)
    for purpose, count in cells.most_common():
        print(f"{count / cells.total():7.2%}  {purpose}")
    cost = cells.total() * CELL_WIRE_BYTES / (chunks["useful"] * CHUNK_SIZE)
    mbit = chunks["useful"] * CHUNK_SIZE / MBIT / (rehearsal.now - start_s)
    print(f"{cost:.3f} relayed bytes for each useful one, at {mbit:.2f} Mbit/s")
    print(rehearsal.figures())
