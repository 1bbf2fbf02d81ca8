"""The `lanternfish` command on an emulated line, with what an outsider needs to watch it.

    python -m tests.promises.watched FOLDER ARGUMENT...

FOLDER/part.json says who this is. It is cut off while FOLDER/cut exists, and does not finish a download while
FOLDER/hold exists. It notes in FOLDER/sent each new address and size that it sends to, in FOLDER/sent_many
how much it sends there, in FOLDER/ports each fresh port that it opens, and in FOLDER/writes each write and
sync, for staging a power cut.
"""

import json
import os
import sys
import time
from collections import Counter
from contextlib import contextmanager
from pathlib import Path

from lab.access import EmulatedUdp
from lab.internet import Weather
from lab.layout import PORTS
from lab.workload import Member
from lanternfish import cli
from lanternfish.cli import process
from lanternfish.daemon import local
from lanternfish.runtime.driver import EventLoopDriver
from lanternfish.runtime.udp import UdpSockets
from lanternfish.store import PieceStore
from tests.promises import bugs, flood
from tests.promises.record import MANY_DATAGRAMS

WEATHER = Weather(rtt=(0.08, 0.2), loss=(0.01, 0.03))


def notebook(path: Path):
    """Unbuffered, so that SIGKILL loses nothing."""
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    return lambda *words: os.write(descriptor, json.dumps(words).encode() + b"\n")


@contextmanager
def watch_datagrams(folder: Path):
    note, seen = notebook(folder / "sent"), set()
    note_port = notebook(folder / "ports")
    note_many, counts = notebook(folder / "sent_many"), Counter()

    def send(real, udp, outbox, *rest):
        for new in {(*address, len(datagram)) for datagram, address in outbox} - seen:
            seen.add(new)
            note(*new)
        for _, address in outbox:
            counts[address] += 1
            if counts[address] % MANY_DATAGRAMS == 0:
                note_many(*address)
        real(udp, outbox, *rest)

    def open_ports(real, udp):
        real(udp)
        for sock in udp._fresh:
            note_port(*sock.getsockname()[:2])

    with (
        bugs.around(UdpSockets, "send", send),
        bugs.around(UdpSockets, "send_from_fresh_port", send),
        bugs.around(UdpSockets, "_replace_fresh_ports", open_ports),
    ):
        yield


def watch_writes(folder: Path) -> None:
    note, pwrite, fsync = notebook(folder / "writes"), os.pwrite, os.fsync

    def write(descriptor, content, offset):
        note(os.fstat(descriptor).st_ino, offset, len(content))
        return pwrite(descriptor, content, offset)

    def sync(descriptor):
        fsync(descriptor)
        note(os.fstat(descriptor).st_ino)

    os.pwrite, os.fsync = write, sync


def wait_for_harms(folder: Path):
    """Holds a download that has outrun its harms, which happens if the storm is short of processor time.

    Only the last disk job waits. The event loop must go on, to print the progress that the harms follow.
    """

    def publish(real, store):
        while (folder / "hold").exists():
            time.sleep(0.05)
        return real(store)

    return bugs.around(PieceStore, "verify_and_move_into_place", publish)


def emulate_the_line(folder: Path, part: dict):
    member = Member(part["name"], part["role"], part["up_mbit"], part["down_mbit"])
    for module in process, local:
        module.UdpSockets = lambda *_: EmulatedUdp(tuple(part["address"]), member, WEATHER, part["seed"])
    # The storms' datagrams carry no stamp, and the C module segments only datagrams of this size.
    EmulatedUdp.datagram_bytes = UdpSockets.datagram_bytes
    parent = os.getppid()

    def run(real, driver, node, **options):
        def obey(now):
            if os.getppid() != parent:
                os._exit(1)
            driver.udp.is_cut = (folder / "cut").exists()
            timer.set(now + 0.1)

        timer = driver.host.timer(obey, driver.now())
        real(driver, driver.udp.attach(node, PORTS), **options)

    return bugs.around(EventLoopDriver, "run", run)


if __name__ == "__main__":
    folder = Path(sys.argv.pop(1))
    part = json.loads((folder / "part.json").read_text())
    watch_writes(folder)
    with watch_datagrams(folder), emulate_the_line(folder, part), wait_for_harms(folder):
        if part["bug"]:
            getattr(bugs, part["bug"])().__enter__()
        if part["role"] == "flooder":
            flood.run(tuple(part["address"]), int(sys.argv[1]))
        else:
            cli.main()
