"""Runs the real `relay` command in a child process, on the parent's virtual clock.

Only the event loop is replaced: datagrams and time arrive through a pipe. The process is therefore as heavy
as a real relay's, but what it admits does not depend on how fast or how busy the machine is.
"""

import gc
import multiprocessing
import os
import re
import subprocess
import sys
from multiprocessing.connection import Connection
from pathlib import Path
from random import Random

from lanternfish import cli
from lanternfish.directory.relay import DirectoryCache
from lanternfish.rendezvous import proof_of_work
from lanternfish.rendezvous.introduction import MAX_INTRODUCTION_BYTES
from lanternfish.rendezvous.relay.descriptor_store import DescriptorStore
from lanternfish.rendezvous.relay.introduction_point import (
    MAX_QUEUED_INTRODUCTIONS,
    MAX_QUEUED_PER_INTRO_CIRCUIT,
    IntroductionPoint,
)
from lanternfish.runtime import driver
from lanternfish.wire import Reader
from lanternfish.wire.reader import length_prefixed

STEP_S = 0.02


class LockstepRelay:
    """The parent's handle on the relay. Its proofs of work are waived, and its limits are the real ones."""

    def __init__(self, home: Path, *options: str) -> None:
        self._pipe, far_end = multiprocessing.Pipe()
        # A fresh interpreter is used, because a spawned process would also import the parent's main module.
        command = [sys.executable, "-m", __name__, str(far_end.fileno()), "--home", str(home), *options]
        environment = {
            name: value for name, value in os.environ.items() if not name.startswith("LANTERNFISH")
        }
        root = Path(__file__).parents[2]
        self._process = subprocess.Popen(command, cwd=root, env=environment, pass_fds=[far_end.fileno()])
        far_end.close()

    def step(self, now: float, datagrams: list) -> list:
        """Delivers datagrams, runs the relay for `STEP_S`, and returns what it sent."""
        return self._call("step", now, datagrams)

    def adopt(self, now: float, document: bytes) -> None:
        """Gives the relay a signed list, as if it had fetched it."""
        self._call("adopt", now, document)

    def status(self, now: float) -> dict:
        return self._call("status", now)

    def fill_introductions(self, now: float) -> None:
        """Fills the queue of introductions directly, as only a faster relay's admission would allow."""
        self._call("fill_introductions", now)

    def close(self) -> None:
        self._process.kill()
        self._process.wait()
        self._pipe.close()

    def _call(self, *request: object):
        self._pipe.send(request)
        return self._pipe.recv()


class _Loop:
    """Takes the place of the driver's event loop, in the child."""

    def __init__(self, loop: driver.EventLoopDriver, managed, tables: dict) -> None:
        self._driver, self._managed, self._tables = loop, managed, tables

    def step(self, now: float, datagrams: list) -> list:
        host, posted = self._driver.host, self._driver._posted
        for datagram, source in datagrams:
            self._managed.receive(datagram, source, now)
        while posted:
            posted.popleft()(now)
        while (due := host.timers.next_deadline()) < now + STEP_S:
            host.timers.fire_due_timers(max(due, now))
        sent = host.outbox.copy()
        host.outbox.clear()
        self._driver._flush_host(now)
        return sent

    def adopt(self, now: float, document: bytes) -> None:
        client = self._managed._node.directory_client
        client.caught_up = True
        self._driver.host.saves_at_once = True  # The real disk's speed must not show in virtual time.
        client.adopt_consensus(client.consensus.parse_and_verify_next(document), now)

    def fill_introductions(self, now: float) -> None:
        point = self._tables[IntroductionPoint]
        rest = proof_of_work.ProofOfWork().encode() + length_prefixed(bytes(MAX_INTRODUCTION_BYTES))
        for id, intro_circuit in point._intro_circuits.items():
            room = MAX_QUEUED_INTRODUCTIONS - point.waiting_count
            for _ in range(min(room, MAX_QUEUED_PER_INTRO_CIRCUIT - len(intro_circuit.waiting))):
                point.forward_introduction(None, Reader(id + rest), now)

    def status(self, now: float) -> dict:
        weights = dict(re.findall(r"(Vm\w+):\s*(\d+)", Path("/proc/self/status").read_text()))
        point, documents = self._tables[IntroductionPoint], self._tables[DirectoryCache]._documents
        return self._managed.status(now) | {
            "resident_mib": round(int(weights["VmRSS"]) / 1024, 1),
            "peak_mib": round(int(weights["VmHWM"]) / 1024, 1),
            "half_open": len(self._managed._node.links._acceptor.half_open),
            "announcements": self._tables[DescriptorStore].slot_count,
            "introductions": point.waiting_count,
            "spent_proofs": len(point._spent),
            "document_parts": sum(len(parts) for _, parts in documents.values()),
        }


def _run_command(pipe: Connection, options: list[str]) -> None:
    def serve(loop: driver.EventLoopDriver, managed) -> None:
        gc.unfreeze()  # Frozen objects are not listed.
        kinds = DescriptorStore, IntroductionPoint, DirectoryCache
        calls = _Loop(loop, managed, {type(each): each for each in gc.get_objects() if type(each) in kinds})
        gc.freeze()
        while True:
            name, *arguments = pipe.recv()
            pipe.send(getattr(calls, name)(*arguments))

    proof_of_work.proof_of_work_score = lambda *_: proof_of_work.MAX_POW_SCORE
    driver.monotonic, driver.SystemRandom = lambda: 0.0, lambda: Random(1)
    driver.EventLoopDriver._loop = serve
    sys.argv = ["lanternfish", "relay", *options]
    cli.main()


if __name__ == "__main__":
    _run_command(Connection(int(sys.argv[1])), sys.argv[2:])
