"""Strangers make one relay hold all that they can, and its process is weighed.

`brimming.py` fills the tables with entries of the usual weight. Here each entry is made as heavy as it can
be: the strangers never echo a delay stamp, ask for keys that they never use, queue the longest introductions,
name every old relay list, and ask for the list 32 times at once. The 3,000 other relays echo stamps honestly.
The relay is the real command, on a virtual clock (`lockstep.py`), so the machine's speed plays no part.

    python -m tests.promises.siege
"""

import contextlib
import copy
import gc
import itertools
import json
import socket
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from random import Random
from types import SimpleNamespace
from unittest.mock import patch

from lab.rigs.directory import NETWORK, consensus_of, fake_relay
from lanternfish.crypto import PrivateKey, hybrid
from lanternfish.directory import Relay, Side
from lanternfish.directory.consensus import Consensus
from lanternfish.directory.messages import NO_DOCUMENT_ID, ConsensusRequest, MessageType, document_id
from lanternfish.directory.relay import cache
from lanternfish.directory.relays import ONION_KEY_EXTENSION_TYPE
from lanternfish.host import Host, budget, no_op_callback
from lanternfish.link import CellKind, Links
from lanternfish.link.encrypted import acceptor, handshake
from lanternfish.link.encrypted.incoming_links import MAX_INCOMING_LINKS
from lanternfish.link.encrypted.outgoing import OutgoingLink
from lanternfish.link.lines.meters import DelayMeter
from lanternfish.link.scheduling.uplink import MAX_QUEUED_CELLS
from lanternfish.onion import Circuit
from lanternfish.onion.layers import PING_COMMAND
from lanternfish.relay.hop import CIRCUIT_IDLE_TIMEOUT_S
from lanternfish.rendezvous.descriptors import intro_circuit_id
from lanternfish.rendezvous.introduction import MAX_INTRODUCTION_BYTES
from lanternfish.rendezvous.messages import CLAIM_SECRET_SIZE, Announcement, IntroduceStatus, ServiceRequest
from lanternfish.rendezvous.proof_of_work import NO_POW_SALT, ProofOfWork, ProofOfWorkQuote
from lanternfish.rendezvous.relay import introduction_point
from lanternfish.rendezvous.relay.descriptor_store import MAX_STORED_DESCRIPTORS
from lanternfish.rendezvous.topic import ENCRYPTED_DESCRIPTOR_SIZE, RING_POSITION_SIZE
from lanternfish.wire import Address, Extensions, Reader
from lanternfish.wire.reader import length_prefixed
from tests.promises.brimming import NOBODY
from tests.promises.lockstep import STEP_S, LockstepRelay

MAX_MIB = 200  # so that the promised 256 has slack
# No datagram passes through the relay's socket, so its receive buffer is taken to be full all the time.
FULL_SOCKET_MIB = 2 * budget.SOCKET_BUFFER_MEMORY_SHARE.max_entries / budget.MIB
KEY = PrivateKey(bytes(range(32)))
VICTIM = Relay(KEY.public, ("30.251.0.1", 7400), Side.SEED, 10**6)
PORT = 7500
OTHER_RELAYS, ANNOUNCEMENTS, LINKS, CIRCUITS, HALF_OPEN = 3000, 21_000, 5100, 5800, 2100
CHURN_PER_LIST = 25  # That is 5% an hour, with which the differences from old lists overfill the cache.
# Announcements and introductions arrive through a few of the other relays, whose allowance is the largest.
CARRIERS = 12
# That allowance is enough to keep the queues of this many introduction circuits full.
FLOODED_INTRO_CIRCUITS, INTRODUCTIONS_PER_S = 80, 420
RECOVERY_S = CIRCUIT_IDLE_TIMEOUT_S + 10  # The circuits of strangers who vanish must first expire.


class Deaf(OutgoingLink):
    """It returns the cookie, and never finishes its handshake."""

    def _finish(self, reply: bytes, now: float) -> bool:
        self._timer.cancel()
        return False


class Siege:
    """Each attack yields after every step, so that `phase` can set its pace."""

    def __init__(self, victim: LockstepRelay) -> None:
        self.now = 0.0
        self.most: dict[str, float] = {}  # The most that each of the relay's tables has held.
        self.honest = False  # whoever is reading a cell
        self._victim = victim
        self._random = Random(2)
        self._host = Host(self._random)
        self._sent: list[tuple[bytes, Address]] = []
        self._bots: dict[Address, Links] = {}
        self._held: dict[int, Circuit] = {}
        self._lists: list[Consensus] = []
        keys = {address_of(200, number): PrivateKey.generate(self._random) for number in range(OTHER_RELAYS)}
        self._fellows = {address: self._links_at(address, key) for address, key in keys.items()}
        self._carriers = itertools.cycle(list(self._fellows.values())[:CARRIERS])
        self._listed = [
            Relay(key.public, address, Side.SEED, 10**6, extensions=onion_key(key.public))
            for address, key in keys.items()
        ]

    def phase(self, name: str, rate: float, steps: Iterator[object]) -> dict:
        began, began_really = self.now, time.monotonic()
        for count, _ in enumerate(steps, 1):
            self.run_until(began + count / rate)
        self.run_until(self.now + 1)
        status = self._look()
        took = f"{self.now - began:.0f} s ({time.monotonic() - began_really:.0f} s really)"
        print(f"{name}: {took}, {status['circuits']} circuits, {status['resident_mib']} MiB", flush=True)
        return status

    def run_until(self, end: float) -> None:
        while self.now + STEP_S <= end:
            self._host.timers.fire_due_timers(self.now)
            answers = self._victim.step(self.now, self._sent)
            self._sent.clear()
            self.now += STEP_S
            for datagram, address in answers:
                self.honest = address in self._fellows
                if links := (self._fellows if self.honest else self._bots).get(address):
                    links.receive(datagram, VICTIM.address, self.now)
            if self.now % 0.5 < STEP_S:
                self._look()

    def publish_lists(self) -> Iterator[object]:
        count = cache.MAX_CACHED_CONSENSUSES
        gone = [fake_relay(n, extensions=onion_key(bytes(32))) for n in range(CHURN_PER_LIST * (count - 1))]
        for age in reversed(range(count)):
            relays = [VICTIM, *gone[: CHURN_PER_LIST * age], *self._listed[CHURN_PER_LIST * age :]]
            self._lists.append(consensus_of(relays, int(time.time()) - 600 * age))
            yield self._victim.adopt(self.now, self._lists[-1].encode_document())

    def announce(self) -> Iterator[object]:
        for _ in range(ANNOUNCEMENTS):
            sizes = RING_POSITION_SIZE, CLAIM_SECRET_SIZE, ENCRYPTED_DESCRIPTOR_SIZE
            position, claim, sealed = map(self._random.randbytes, sizes)
            body = Announcement(position, claim, 3600, ProofOfWork(NO_POW_SALT, bytes(8)), sealed).encode()
            yield self._request(ServiceRequest.ANNOUNCE, body)

    def hold(self) -> Iterator[object]:
        """Asks for each circuit, and once more for those that were refused."""
        for number in list(range(CIRCUITS)) * 2:
            if number not in self._held or self._held[number].closed:
                links = self._bot(address_in_own_subnet(number % LINKS))
                self._held[number] = self._build(links, ServiceRequest.LISTEN, claim_of(number))
                yield

    def rekey(self) -> Iterator[object]:
        for links in self._bots.values():
            if (link := links.connect(VICTIM.address, VICTIM.key, self.now)).is_open:
                initiator = hybrid.Initiator(VICTIM.key, handshake.REKEY_PROLOGUE, self._random)
                for body in handshake.split_rekey_message(initiator.message):
                    yield link._control.push(CellKind.REKEY, body, self.now)

    def ping(self, rounds: int) -> Iterator[object]:
        for circuit in list(self._held.values()) * rounds:
            yield circuit.send(PING_COMMAND, b"", self.now)

    def extend(self) -> Iterator[object]:
        for links, other in zip(self._bots.values(), self._listed, strict=False):
            circuit = self._build(links, ServiceRequest.LISTEN, b"", other)
            yield self._host.timer(circuit.close, self.now + 0.3)

    def half_open(self) -> Iterator[object]:
        for number in range(HALF_OPEN):
            yield Deaf(self._bot(address_of(100, number)), VICTIM.address, VICTIM.key, self.now)

    def ask(self) -> Iterator[object]:
        """Each stranger asks for the difference from an old list, and then for the whole list."""
        whole = document_id(self._lists[-1].encode_document())
        question = ConsensusRequest.from_holder(Consensus.empty(NETWORK), whole, tuple(range(32))).encode()
        for links, old in zip(list(self._bots.values())[:LINKS], itertools.cycle(self._lists)):
            link = links.connect(VICTIM.address, VICTIM.key, self.now)
            first = ConsensusRequest.from_holder(old, NO_DOCUMENT_ID, (0,)).encode()
            for body in first, *[question] * 32:
                yield link.send_message(MessageType.ASK, body, self.now)

    def introduce(self) -> Iterator[object]:
        salt = NO_POW_SALT

        def hear(reply: bytes) -> None:
            nonlocal salt
            if reply[0] != IntroduceStatus.NO_INTRO_CIRCUIT:
                salt = ProofOfWorkQuote.read(Reader(reply[1:])).salt

        numbers = [number for number, circuit in self._held.items() if circuit.is_open][
            :FLOODED_INTRO_CIRCUITS
        ]
        for turn in range(int(1.3 * introduction_point.MAX_REMEMBERED_PROOFS)):
            start = (
                intro_circuit_id(claim_of(numbers[turn % len(numbers)]))
                + ProofOfWork(salt, turn.to_bytes(8)).encode()
            )
            yield self._request(
                ServiceRequest.INTRODUCE, start + length_prefixed(bytes(MAX_INTRODUCTION_BYTES)), hear
            )

    def with_all_introductions(self, steps: Iterator[object]) -> Iterator[object]:
        """Keeps the whole queue of introductions full meanwhile, which `introduce` fills only by half."""
        filled_at = 0.0
        for step in steps:
            if self.now >= filled_at + 0.1:
                self._victim.fill_introductions(filled_at := self.now)
            yield step

    def serves_newcomers_after_the_load(self) -> bool:
        """Everybody vanishes, and `RECOVERY_S` later ten new users each ask for a circuit."""
        self._bots, self._fellows, self._host = {}, {}, Host(self._random)
        self.run_until(self.now + RECOVERY_S)
        circuits = [
            self._build(
                self._bot(address_of(150, number)), ServiceRequest.LISTEN, claim_of(CIRCUITS + number)
            )
            for number in range(10)
        ]
        self.run_until(self.now + 2)
        return all(circuit.is_open for circuit in circuits) and self._look()["memory_room"] == 1

    def _look(self) -> dict:
        status = self._victim.status(self.now)
        for name, value in (status | status["links"]).items():
            if isinstance(value, int | float):
                self.most[name] = max(value, self.most.get(name, 0))
        return status

    def _bot(self, address: Address) -> Links:
        if address not in self._bots:
            self._bots[address] = self._links_at(address, None)
        return self._bots[address]

    def _links_at(self, address: Address, key: PrivateKey | None) -> Links:
        host = copy.copy(self._host)  # one clock for all, but each has its own address
        host.outbox = SimpleNamespace(append=lambda sent: self._sent.append((sent[0], address)))
        return Links(host, identity=key, ceiling=1e7)

    def _request(self, request: ServiceRequest, body: bytes, hear: Callable = no_op_callback) -> None:
        def answered(reply: bytes, now: float) -> None:
            hear(reply)
            circuit.close(now)

        circuit = self._build(next(self._carriers), request, body)
        circuit._on_open = answered

    def _build(self, links: Links, request: ServiceRequest, body: bytes, *beyond: Relay) -> Circuit:
        link, ignore = links.connect(VICTIM.address, VICTIM.key, self.now), no_op_callback
        path, inner = [VICTIM, *beyond], bytes([request]) + body
        return Circuit(links.host, NOBODY, link, path, inner, self.now, ignore, ignore, ignore)


def address_of(block: int, number: int) -> Address:
    return f"30.{block + number // 250}.{number % 250}.1", PORT


def address_in_own_subnet(number: int) -> Address:
    """Strangers who shared subnets would evict each other's links, and so lighten the relay."""
    return f"{40 + number // 250}.{number % 250}.0.1", PORT


def claim_of(number: int) -> bytes:
    return number.to_bytes(CLAIM_SECRET_SIZE)


def onion_key(public: bytes) -> Extensions:
    return Extensions({ONION_KEY_EXTENSION_TYPE: public})


def _free_port() -> int:
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


def measure(home: Path) -> float:
    """The most that the relay weighed, in MiB. Raises AssertionError if the siege did not fill the relay."""
    (home / "network.toml").write_text(NETWORK.to_toml())
    (home / "relay.key").write_text(KEY.secret.hex())
    options = "--listen", f"127.0.0.1:{_free_port()}", "--announce", "{}:{}".format(*VICTIM.address)
    with contextlib.ExitStack() as stack:
        victim = LockstepRelay(home, *options, "--upload", "50Mbit", "--side", "seed")
        stack.callback(victim.close)
        siege, read = Siege(victim), DelayMeter.read
        stack.enter_context(patch.object(DelayMeter, "read", lambda *a: read(*a) if siege.honest else None))
        gc.disable()
        stack.callback(gc.enable)
        siege.phase("eight hours of relay lists", 50, siege.publish_lists())
        siege.phase("announcements", 280, siege.announce())
        siege.phase("links and mailboxes", 180, siege.hold())
        siege.phase("new keys, never used", 500, siege.rekey())
        siege.phase("pings whose stamps are not echoed", 3600, siege.ping(56))
        siege.phase("a circuit towards each listed relay", 100, siege.extend())
        siege.phase("half-open handshakes", 150, siege.half_open())
        siege.phase("asking for old lists and the whole list", 1800, siege.ask())
        siege.phase("introductions", INTRODUCTIONS_PER_S, siege.introduce())
        admitted = siege.most["introductions"]
        status = siege.phase("flood", 50_000, siege.with_all_introductions(siege.ping(50)))
        print(json.dumps(status), json.dumps(siege.most), sep="\n")

        # A relay that turned an attack away at the door would be light for the wrong reason.
        assert status["circuits"] > 0.9 * CIRCUITS, "the circuits were not held"
        assert status["links"]["links"] > 0.9 * (LINKS + OTHER_RELAYS), "the links were not opened"
        assert status["links"]["links"] > 0.99 * (MAX_INCOMING_LINKS + OTHER_RELAYS), "links were evicted"
        assert admitted > 0.9 * FLOODED_INTRO_CIRCUITS * introduction_point.MAX_QUEUED_PER_INTRO_CIRCUIT
        limits = {
            "announcements": MAX_STORED_DESCRIPTORS,
            "half_open": acceptor.MAX_HALF_OPEN_LINKS,
            "document_parts": cache.MAX_CACHED_DOCUMENT_PARTS,
            "introductions": introduction_point.MAX_QUEUED_INTRODUCTIONS,
            "spent_proofs": introduction_point.MAX_REMEMBERED_PROOFS,
            "queued_cells": MAX_QUEUED_CELLS,
        }
        for name, limit in limits.items():
            assert siege.most[name] > 0.9 * limit, f"{name} reached only {siege.most[name]} of {limit}"
        assert siege.serves_newcomers_after_the_load()
        return siege.most["peak_mib"] + FULL_SOCKET_MIB


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        print("peak MiB, with a full socket:", peak := measure(Path(folder)))
    sys.exit(peak >= MAX_MIB)
