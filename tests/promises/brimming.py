"""Fills all of one relay's tables at the same time, and weighs its process. Other floods fill one each.

The relay is alone in a child process, on the attackers' virtual clock, so the machine's speed plays no part.
Its limits and rations are the real ones. Only proofs of work are waived.

    python -m tests.promises.brimming [SECONDS]
"""

import copy
import gc
import json
import multiprocessing
import re
import sys
from multiprocessing.connection import Connection
from pathlib import Path
from random import Random
from types import SimpleNamespace

from lanternfish.crypto import PrivateKey
from lanternfish.directory import Network, Relay, RelayList, Side, public_key_text
from lanternfish.host import Host, no_op_callback
from lanternfish.link import Links
from lanternfish.link.encrypted.incoming_links import MAX_INCOMING_LINKS
from lanternfish.node.relay import RelayNode
from lanternfish.onion import Circuit
from lanternfish.onion.layers import PING_COMMAND
from lanternfish.relay.admission import MAX_CIRCUITS_PER_RELAY
from lanternfish.rendezvous import proof_of_work
from lanternfish.rendezvous.messages import CLAIM_SECRET_SIZE, Announcement, ServiceRequest
from lanternfish.rendezvous.relay.descriptor_store import DescriptorStore
from lanternfish.rendezvous.topic import ENCRYPTED_DESCRIPTOR_SIZE, RING_POSITION_SIZE
from lanternfish.runtime.driver import GC_THRESHOLDS

UPLOAD = 50e6 / 8
KEY = PrivateKey(bytes(range(32)))
VICTIM = Relay(KEY.public, ("20.0.0.1", 7400), Side.SEED, int(UPLOAD))
LISTED = 3000
STEP_TIME = 0.02
ROUND_TIME, FLOOD_TIME = 140, 8  # each round ends in a flood of cells, which fills the queue
NOBODY = SimpleNamespace(on_circuit_opened=no_op_callback, on_circuit_ended=no_op_callback)


def serve(pipe: Connection, listed: list[Relay]) -> None:
    import lanternfish.cli  # noqa: F401  # as much code as the real command holds

    proof_of_work.proof_of_work_score = lambda *_: proof_of_work.MAX_POW_SCORE
    host = Host(Random(1))
    network = Network.create([f"{public_key_text(bytes(32))}@21.0.0.1:7400"], testing=False)
    node = RelayNode(host, network, KEY, VICTIM.address, UPLOAD, VICTIM.side, 0)
    node.directory_client.current = RelayList(1, listed)
    ring = next(each for each in gc.get_objects() if isinstance(each, DescriptorStore))
    gc.freeze()
    gc.set_threshold(*GC_THRESHOLDS)
    for now, batch in iter(pipe.recv, None):
        for datagram, source in batch:
            node.receive(datagram, source, now)
        while (due := host.timers.next_deadline()) < now + STEP_TIME:
            host.timers.fire_due_timers(max(due, now))
        fill = {
            "peak_mib": int(re.findall(r"VmHWM:\s*(\d+)", Path("/proc/self/status").read_text())[0]) // 1024,
            "links": node.links.status(now)["links"],
            "half_open": len(node.links._acceptor.half_open),
            "circuits": node.circuit_table.circuit_count,
            "announcements": ring.slot_count,
            "queued": node.links.uplink.queued,
        }
        pipe.send((host.outbox, fill))
        host.outbox.clear()
        host.events.clear()


class Attackers:
    def __init__(self) -> None:
        self.random = Random(2)
        self.host = Host(self.random)
        self.sent: list = []
        self.bots: dict[tuple[str, int], Links] = {}
        self.listed = [VICTIM]
        for number in range(MAX_INCOMING_LINKS):
            key, address = PrivateKey.generate(self.random), (f"30.{number // 250}.{number % 250}.1", 7400)
            self.bots[address] = self._links_at(address, key if number < LISTED else None)
            self.listed += [Relay(key.public, address, Side.SEED, 10**6)] * (number < LISTED)
        self._turns = list(self.bots.values())
        self._held: list[Circuit] = []
        self._held_set, self._ended = set(), set()
        self._owner = SimpleNamespace(
            on_circuit_opened=no_op_callback, on_circuit_ended=lambda circuit, *_: self._ended.add(circuit)
        )
        self._count = 0

    def step(self, now: float, flooding: bool) -> None:
        for circuit in self._ended & self._held_set:
            self._held.remove(circuit)
            self._held_set.remove(circuit)
        self._ended.clear()
        for _ in range(6):
            self._count += 1
            if len(self._held) < MAX_CIRCUITS_PER_RELAY - 400 and self._count % 3 == 0:
                self._held.append(
                    self._build(
                        [VICTIM], ServiceRequest.LISTEN, self.random.randbytes(CLAIM_SECRET_SIZE), now
                    )
                )
                self._held_set.add(self._held[-1])
            elif self._count % 12 == 1:  # so that it opens a link to every listed relay
                self._build(
                    [VICTIM, self.listed[1 + self._count // 12 % LISTED]], ServiceRequest.LISTEN, b"", now
                )
            else:
                self._announce(now)
        deaf = self._links_at((f"40.0.{self._count % 250}.1", self._count % 60_000), None)
        deaf.connect(VICTIM.address, VICTIM.key, now)  # a handshake that is never finished
        for circuit in self.random.choices(self._held, k=300 * flooding):
            circuit.send(PING_COMMAND, b"", now)

    def _announce(self, now: float) -> None:
        position, claim, sealed = map(
            self.random.randbytes, (RING_POSITION_SIZE, CLAIM_SECRET_SIZE, ENCRYPTED_DESCRIPTOR_SIZE)
        )
        body = Announcement(
            position, claim, 3600, proof_of_work.ProofOfWork(proof_of_work.NO_POW_SALT, bytes(8)), sealed
        ).encode()
        circuit = self._build([VICTIM], ServiceRequest.ANNOUNCE, body, now)
        circuit._on_open = lambda reply, now: circuit.close(now)

    def _build(self, path: list[Relay], request: ServiceRequest, body: bytes, now: float) -> Circuit:
        self._turns.append(links := self._turns.pop(0))
        link = links.connect(VICTIM.address, VICTIM.key, now)
        return Circuit(
            links.host,
            self._owner,
            link,
            path,
            bytes([request]) + body,
            now,
            no_op_callback,
            no_op_callback,
            no_op_callback,
        )

    def _links_at(self, address: tuple[str, int], key: PrivateKey | None) -> Links:
        host = copy.copy(self.host)  # one clock for all, but each has its own address
        host.outbox = SimpleNamespace(append=lambda sent: self.sent.append((sent[0], address)))
        return Links(host, identity=key, ceiling=UPLOAD)


def measure(seconds: float) -> dict[str, int]:
    """The most that each table held."""
    attackers, (pipe, far_end) = Attackers(), multiprocessing.Pipe()
    spawn = multiprocessing.get_context("spawn")
    child = spawn.Process(target=serve, args=(far_end, attackers.listed), daemon=True)
    child.start()
    far_end.close()
    most: dict[str, int] = {}
    for step in range(int(seconds / STEP_TIME)):
        now = step * STEP_TIME
        attackers.step(now, flooding=now % ROUND_TIME > ROUND_TIME - FLOOD_TIME)
        attackers.host.timers.fire_due_timers(now)
        pipe.send((now, attackers.sent))
        attackers.sent.clear()
        outbox, fill = pipe.recv()
        for datagram, address in outbox:
            if address in attackers.bots:
                attackers.bots[address].receive(datagram, VICTIM.address, now + STEP_TIME)
        most = {key: max(value, most.get(key, 0)) for key, value in fill.items()}
    pipe.send(None)
    child.join()
    return most


if __name__ == "__main__":
    print(json.dumps(measure(float(sys.argv[1]) if sys.argv[1:] else ROUND_TIME)))
