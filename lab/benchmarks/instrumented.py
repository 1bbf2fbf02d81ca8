"""The `lanternfish` command with three additions, for lab/benchmarks/crowd.py and lab/benchmarks/pauses.py.

A downloader logs the time at which each connection delivers a cell. A seeder of the collection "flood" sends
at a fixed rate on every circuit, ignoring congestion control. A host named "liar" reports a queue and heavy
loss that do not exist.
"""

import itertools
import os
import struct
import sys
from pathlib import Path

from lanternfish.cli import main
from lanternfish.link import CellKind
from lanternfish.link.cell import LOSS_MASK
from lanternfish.link.encrypted.incoming import IncomingLink
from lanternfish.link.encrypted.outgoing import OutgoingLink
from lanternfish.link.encrypted.sealed import SealedLink
from lanternfish.link.lines.meters import LossMeter
from lanternfish.swarm.upload import connection
from lanternfish.transport import Receiver, Sender
from lanternfish.transport.frames import ANSWER

# One logged arrival: the connection's number, and the monotonic time, which all processes on one machine
# share.
ARRIVAL = struct.Struct("Id")
FLOOD_CELLS_PER_S = 90  # At this rate, 100 flooding circuits send twice the capacity of a 50 Mbit/s uplink.
LIAR_PING_INTERVAL_S = 0.105  # Each answer is then timestamped.
CLAIMED_QUEUE_MS = 45


def note_arrivals() -> None:
    log = open(os.environ["LANTERNFISH_HOME"] + ".arrivals", "wb", buffering=1024)  # noqa: SIM115
    record, connections = Receiver._record, {}

    def noting(receiver, number, now):
        log.write(ARRIVAL.pack(connections.setdefault(receiver, len(connections)), now))
        record(receiver, number, now)

    Receiver._record = noting


class FloodingSender(Sender):
    def next_payload(self, now):
        due = max(getattr(self, "flood_at", now), now - 0.1)
        if self._closed:
            return None
        self.flood_at = due if now < due else due + 1 / FLOOD_CELLS_PER_S
        payload = None if now < due else super().next_payload(now) or self._control(ANSWER)
        self._timer.set(self.flood_at)
        return payload


def flood() -> None:
    connection.Sender = FloodingSender


def lie() -> None:
    """Pings on every link, and answers two timestamps in eleven with a false report."""
    receive, links = SealedLink.receive, {}

    def ping(link, now):
        if link.is_open:
            link._control.push(CellKind.PING, b"", now)
            link._host.timer(lambda now: ping(link, now), now + LIAR_PING_INTERVAL_S)

    def lying(link, session, cell, source, now):
        if link not in links:
            links[link] = link.meter._zero, itertools.count(-30)
            ping(link, now)
        zero, count = links[link]
        lies = (number := next(count)) >= 0 and number % 11 < 2
        link.meter._zero, link._losses.inward = zero + CLAIMED_QUEUE_MS * lies, LOSS_MASK * lies
        receive(link, session, cell, source, now)
        # The report leaves late enough for the queue to be possible.
        link._host.timer(lambda now: link._control.push(CellKind.PONG, b"", now), now + 0.03)

    IncomingLink.receive = OutgoingLink.receive = lying
    LossMeter.update_inbound_loss = lambda *_: None


if __name__ == "__main__":
    if sys.argv[1] == "get":
        note_arrivals()
    elif sys.argv[1] == "share" and sys.argv[2].endswith("flood"):
        flood()
    elif sys.argv[1] == "ping" and Path(os.environ["LANTERNFISH_HOME"]).parent.name.startswith("liar"):
        lie()
    main()
