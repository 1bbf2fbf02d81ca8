"""The `lanternfish` command with two additions, for lab/benchmarks/crowd.py.

A downloader logs the time at which each connection delivers a cell. A seeder of the collection "flood" sends
at a fixed rate on every circuit, ignoring congestion control.
"""

import os
import struct
import sys

from lanternfish.cli import main
from lanternfish.transport import Receiver, Sender
from lanternfish.transport.frames import ANSWER

# One logged arrival: the connection's number, and the monotonic time, which all processes on one machine
# share.
ARRIVAL = struct.Struct("Id")
FLOOD_CELLS_PER_S = 90  # At this rate, 100 flooding circuits send twice the capacity of a 50 Mbit/s uplink.


def note_arrivals() -> None:
    log = open(os.environ["LANTERNFISH_HOME"] + ".arrivals", "wb", buffering=1024)  # noqa: SIM115
    record, connections = Receiver._record, {}

    def noting(receiver, number, now):
        log.write(ARRIVAL.pack(connections.setdefault(receiver, len(connections)), now))
        record(receiver, number, now)

    Receiver._record = noting


def flood() -> None:
    poll = Sender.next_payload

    def flooding(sender, now):
        due = max(getattr(sender, "flood_at", now), now - 0.1)
        if sender._closed:
            return None
        sender.flood_at = due if now < due else due + 1 / FLOOD_CELLS_PER_S
        payload = None if now < due else poll(sender, now) or sender._control(ANSWER)
        sender._timer.set(sender.flood_at)
        return payload

    Sender.next_payload = flooding


if __name__ == "__main__":
    if sys.argv[1] == "get":
        note_arrivals()
    elif sys.argv[1] == "share" and sys.argv[2].endswith("flood"):
        flood()
    main()
