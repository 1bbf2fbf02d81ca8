"""Besieges one relay in real time, with its own event loop and sockets, and weighs its process and socket.

`siege.py` fills more of the tables, but on a virtual clock and with proofs of work waived. Here nothing is
replaced, so what piles up in a relay that falls behind is weighed too. All the strangers and the 3,000 other
relays are played by one socket, and some by streams, in a network namespace of its own, so this needs
`unshare`, `ip` and `ss`. It takes about eight minutes.

    python -m tests.promises.siege_on_sockets [OTHER_RELAYS]
"""

import contextlib
import copy
import gc
import json
import multiprocessing
import os
import re
import select
import socket
import struct
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from random import Random
from types import SimpleNamespace
from unittest.mock import patch

from lanternfish.crypto import PrivateKey, hybrid
from lanternfish.directory import Network, Relay, Side, consensus, keys, records
from lanternfish.directory.messages import ConsensusRequest, MessageType, document_id
from lanternfish.host import Host, no_op_callback
from lanternfish.link import CellKind, Links
from lanternfish.link.encrypted import handshake
from lanternfish.link.lines.meters import DelayMeter
from lanternfish.onion import Circuit
from lanternfish.onion.layers import PING_COMMAND
from lanternfish.rendezvous import proof_of_work
from lanternfish.rendezvous.messages import (
    CLAIM_SECRET_SIZE,
    MIN_ANNOUNCEMENT_POW_SCORE,
    Announcement,
    ServiceRequest,
)
from lanternfish.rendezvous.topic import ENCRYPTED_DESCRIPTOR_SIZE, RING_POSITION_SIZE
from lanternfish.runtime.saved_state import SavedState
from lanternfish.runtime.streams.framing import Framing
from lanternfish.runtime.streams.listener import MAX_SILENT_CONNECTIONS, MAX_STREAMS
from lanternfish.wire import Malformed, sizes
from tests.promises.brimming import NOBODY
from tests.promises.siege import ANNOUNCEMENTS, CIRCUITS, HALF_OPEN, LINKS, MAX_MIB, Deaf

ADDRESS, OUR_PORT = ("30.251.0.1", 7400), 7500
MAX_HOLDING_ROUNDS = 10
IP_PKTINFO = 8
WEB_REQUESTS, CIRCUITS_PER_STREAM = 1000, 4
WEB_REQUEST = (
    b"GET / HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nA: " + b"b" * 4000 + b"\r\n\r\n"
)
JUNK = f"""import socket, time
sock, end = socket.socket(type=socket.SOCK_DGRAM), time.time() + 8
while time.time() < end:
    sock.sendto(bytes({sizes.CELL_SIZE}), {ADDRESS})
"""


def announcement(_: int) -> bytes:
    position, claim = os.urandom(RING_POSITION_SIZE), os.urandom(CLAIM_SECRET_SIZE)
    while (
        proof_of_work.proof_of_work_score(position + claim, proof_of_work.NO_POW_SALT, nonce := os.urandom(8))
        < MIN_ANNOUNCEMENT_POW_SCORE
    ):
        pass
    proof = proof_of_work.ProofOfWork(proof_of_work.NO_POW_SALT, nonce)
    return Announcement(position, claim, 3600, proof, os.urandom(ENCRYPTED_DESCRIPTOR_SIZE)).encode()


class Victim:
    """The real command. It starts with a list that we have signed, as its only authority."""

    def __init__(self, home: Path, others: list[Relay]) -> None:
        self._home = home
        word = self._run("directory", "keygen").strip()
        network = self._run("network", "create", "--directory", f"{word}@30.250.0.1:7400")
        (home / "network.toml").write_text(network)
        (home / "relay.key").write_text((secret := os.urandom(32)).hex())
        self.relay = Relay(PrivateKey(secret).public, ADDRESS, Side.SEED, 10**6)
        self.network = Network.parse(network)
        self.document = self._sign(self.network, [self.relay, *others])
        memory = SavedState(home / "relay.db")
        memory.queue_for_saving({"relay-list": self.document})
        memory.save()
        terms = "--listen", "{}:{}".format(*ADDRESS), "--upload", "50Mbit", "--side", "seed", "--json"
        command = self._command("relay", "--network", str(home / "network.toml"), *terms)
        self.process = subprocess.Popen(**command, stdout=subprocess.DEVNULL)
        while not list((home / "run").glob("*.sock")):
            assert self.process.poll() is None, "the relay did not start"
            time.sleep(0.05)

    def status(self) -> dict:
        return json.loads(self._run("status", "--json"))

    def weigh(self) -> tuple[float, float, float]:
        """In MiB: the total, the process, and what waits in its sockets."""
        status = Path(f"/proc/{self.process.pid}/status").read_text()
        resident = int(re.findall(r"VmRSS:\s*(\d+)", status)[0]) / 1024
        rows = [row.split() for row in Path("/proc/net/udp").read_text().splitlines()[1:]]
        queues = [row[4].split(":") for row in rows if row[1].endswith(f":{ADDRESS[1]:04X}")]
        queued = sum(int(size, 16) for both in queues for size in both) / 2**20
        streams = subprocess.check_output(["ss", "-Htmn", f"sport = :{ADDRESS[1]}"], text=True)
        queued += sum(map(int, re.findall(r"[(,][rw](\d+)", streams))) / 2**20
        return round(resident + queued, 1), round(resident, 1), round(queued, 1)

    def _sign(self, network: Network, relays: list[Relay]) -> bytes:
        rows = tuple(sorted(map(records.encode_relay, relays)))
        digest = records.digest_records(rows)
        header = consensus.ConsensusHeader(
            int(time.time()), network, None, (consensus.NO_RANDOM_COMMITMENT,), digest
        )
        signer = keys.AuthoritySecret(bytes.fromhex((self._home / "directory.key").read_text()))
        return consensus.Consensus(
            consensus.SignedHeader(header, {0: signer.sign(header.bytes_to_sign)}), rows
        ).encode_document()

    def _command(self, *words: str) -> dict:
        env = {name: value for name, value in os.environ.items() if not name.startswith("LANTERNFISH")}
        env["LANTERNFISH_HOME"] = str(self._home)
        return {"args": [sys.executable, "-m", "lanternfish", *words], "env": env}

    def _run(self, *words: str) -> str:
        return subprocess.check_output(**self._command(*words), text=True, timeout=120)


class StreamBot:
    """A stranger over TCP. What its links send before the stream has opened is lost."""

    def __init__(self, host: Host, number: int, key: bytes) -> None:
        self.sock = socket.create_connection(
            ADDRESS, source_address=(f"30.{150 + number % 50}.{number % 249}.1", 0)
        )
        self.sock.setblocking(False)
        self.codec, self.is_reading, self._unsent = Framing.dial(ADDRESS, key), True, b""
        host = copy.copy(host)
        host.outbox = SimpleNamespace(append=self._send)
        self.links = Links(host, ceiling=1e7)

    def turn(self) -> None:
        try:
            with contextlib.suppress(BlockingIOError):
                self._unsent += self.codec.take_output()
                self._unsent = self._unsent[self.sock.send(self._unsent) :]
            with contextlib.suppress(BlockingIOError):
                if self.is_reading:
                    for cell, _ in self.codec.receive(self.sock.recv(1 << 16), now := time.monotonic()):
                        self.links.receive(cell, ADDRESS, now)
        except (OSError, Malformed):
            self.sock.close()

    def _send(self, sent: tuple[bytes, object]) -> None:
        if self.codec.is_open and len(self._unsent) < 1 << 16:
            self._unsent += self.codec.send([sent[0]], time.monotonic())


class Siege:
    """Each attack yields after every step, so that `phase` can set its pace."""

    def __init__(self, victim: Victim, others: dict[bytes, PrivateKey]) -> None:
        self.peak = victim.weigh()
        self.held: dict[int, Circuit] = {}
        self._victim = victim
        self._host = Host(Random(2))
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.setsockopt(socket.SOL_IP, IP_PKTINFO, 1)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        self._socket.bind(("", OUR_PORT))
        self._bots: dict[bytes, Links] = {}
        self._fellows = {ip: self._links_at(ip, key) for ip, key in others.items()}
        self._streams: list[StreamBot] = []
        self._silent: list[socket.socket] = []
        self.most_streams = 0
        self.honest = False  # whoever is reading a cell

    def phase(self, name: str, rate: float, steps: Iterator[object]) -> None:
        began = time.monotonic()
        for count, _ in enumerate(steps, 1):
            if count % 20 == 0:
                self._listen_until(max(began + count / rate, time.monotonic() + 10 / rate))
            if count % 500 == 0:
                self.peak = max(self.peak, self._victim.weigh())
        self._listen_until(time.monotonic() + 1)
        self.peak = max(self.peak, weight := self._victim.weigh())
        circuits = sum(circuit.is_open for circuit in self.held.values())
        print(f"{name}: {time.monotonic() - began:.0f} s, {circuits} circuits open, MiB {weight}", flush=True)

    def announce(self, bodies: list[bytes]) -> Iterator[object]:
        everyone = [self._bot(bytes([30, 0, number, 1])) for number in range(250)]
        for number, body in enumerate(bodies):
            circuit = self._build(everyone[number % len(everyone)], ServiceRequest.ANNOUNCE, body)
            circuit._on_open = lambda reply, now, circuit=circuit: circuit.close(now)
            yield

    def hold(self) -> Iterator[object]:
        """Asks again for the circuits that were refused, as they are while the relay's processor is busy."""
        for number in list(range(CIRCUITS)) * MAX_HOLDING_ROUNDS:
            if number not in self.held or self.held[number].closed:
                links = self._bot(bytes([30, *divmod(number % LINKS, 250), 1]))
                self.held[number] = self._build(links, ServiceRequest.LISTEN, os.urandom(CLAIM_SECRET_SIZE))
                yield

    def rekey(self) -> Iterator[object]:
        key = self._victim.relay.key
        for links in self._bots.values():
            if (link := links.connect(ADDRESS, key, now := time.monotonic())).is_open:
                initiator = hybrid.Initiator(key, handshake.REKEY_PROLOGUE, self._host.random)
                for body in handshake.split_rekey_message(initiator.message):
                    yield link._control.push(CellKind.REKEY, body, now)

    def ping(self, rounds: int) -> Iterator[object]:
        for circuit in list(self.held.values()) * rounds:
            yield circuit.send(PING_COMMAND, b"", time.monotonic())

    def extend(self, listed: list[Relay]) -> Iterator[object]:
        for links, other in zip(self._bots.values(), listed, strict=False):
            circuit = self._build(links, ServiceRequest.LISTEN, b"", other)
            yield self._host.timer(circuit.close, time.monotonic() + 0.3)

    def half_open(self) -> Iterator[object]:
        for number in range(HALF_OPEN):
            links = self._bot(bytes([30, 100 + number // 250, number % 250, 1]))
            yield Deaf(links, ADDRESS, self._victim.relay.key, time.monotonic())

    def ask(self) -> Iterator[object]:
        question = ConsensusRequest.from_holder(
            consensus.Consensus.empty(self._victim.network),
            document_id(self._victim.document),
            tuple(range(32)),
        ).encode()
        for links in list(self._bots.values())[:LINKS]:
            link = links.connect(ADDRESS, self._victim.relay.key, time.monotonic())
            for _ in range(32):
                yield link.send_message(MessageType.ASK, question, time.monotonic())

    def request_pages(self) -> Iterator[object]:
        for number in range(WEB_REQUESTS):
            self._streams.append(bot := StreamBot(self._host, number, self._victim.relay.key))
            bot.codec._websocket.writes = [WEB_REQUEST]
            self._listen_until(time.monotonic() + 0.03)
            yield

    def fill_streams(self) -> Iterator[object]:
        """Takes every place for connections. The streams then ask for echoes, and read none of them."""
        for number in range(MAX_STREAMS):
            self._streams.append(StreamBot(self._host, number, self._victim.relay.key))
            self._listen_until(time.monotonic() + 0.05)
        circuits = []
        for bot in self._streams * CIRCUITS_PER_STREAM:
            circuits.append(self._build(bot.links, ServiceRequest.LISTEN, os.urandom(CLAIM_SECRET_SIZE)))
            self._listen_until(time.monotonic() + 0.01)
        self._silent += [socket.create_connection(ADDRESS) for _ in range(MAX_SILENT_CONNECTIONS)]
        for bot in self._streams:
            bot.is_reading = False
        for circuit in circuits * 50:
            yield circuit.send(PING_COMMAND, b"", time.monotonic())
        self.most_streams = max(self.most_streams, self._victim.status()["tcp"]["streams"])

    def _bot(self, ip: bytes) -> Links:
        if ip not in self._bots:
            self._bots[ip] = self._links_at(ip, None)
        return self._bots[ip]

    def _links_at(self, ip: bytes, key: PrivateKey | None) -> Links:
        host, source = copy.copy(self._host), [(socket.SOL_IP, IP_PKTINFO, struct.pack("I4s4s", 0, ip, ip))]
        host.outbox = SimpleNamespace(append=lambda sent: self._socket.sendmsg([sent[0]], source, 0, ADDRESS))
        return Links(host, identity=key, ceiling=1e7)

    def _build(self, links: Links, request: ServiceRequest, body: bytes, *beyond: Relay) -> Circuit:
        now, path = time.monotonic(), [self._victim.relay, *beyond]
        link = links.connect(ADDRESS, path[0].key, now)
        return Circuit(
            links.host,
            NOBODY,
            link,
            path,
            bytes([request]) + body,
            now,
            no_op_callback,
            no_op_callback,
            no_op_callback,
        )

    def _listen_until(self, end: float) -> None:
        while True:
            with contextlib.suppress(BlockingIOError):
                for _ in range(500):
                    datagram, [(_, _, info)], _, source = self._socket.recvmsg(2000, 64, socket.MSG_DONTWAIT)
                    self.honest = (ip := info[8:12]) in self._fellows
                    if links := (self._fellows if self.honest else self._bots).get(ip):
                        links.receive(datagram, source, time.monotonic())
            self.honest = False
            for bot in self._streams:
                bot.turn()
            self._streams = [bot for bot in self._streams if bot.sock.fileno() >= 0]
            self._host.timers.fire_due_timers(now := time.monotonic())
            if now >= end:
                return
            select.select([self._socket], [], [], min(0.005, end - now))


def measure(home: Path, other_relays: int) -> float:
    """The most that the relay weighed, in MiB."""
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["ip", "route", "add", "local", "30.0.0.0/8", "dev", "lo"], check=True)
    with multiprocessing.get_context("fork").Pool(3) as pool:
        bodies = pool.map(announcement, range(ANNOUNCEMENTS), 100)
    addresses = [bytes([30, 200 + number // 250, number % 250, 1]) for number in range(other_relays)]
    others = {ip: PrivateKey(os.urandom(32)) for ip in addresses}
    listed = [Relay(others[ip].public, (socket.inet_ntoa(ip), OUR_PORT), Side.SEED, 10**6) for ip in others]
    with contextlib.ExitStack() as stack:
        victim = Victim(home, listed)
        stack.enter_context(victim.process)
        stack.callback(victim.process.kill)
        siege, read = Siege(victim, others), DelayMeter.read
        stack.enter_context(patch.object(DelayMeter, "read", lambda *a: read(*a) if siege.honest else None))
        gc.disable()
        print("MiB are (total, resident, socket). Idle:", siege.peak)
        siege.phase("announcements", 280, siege.announce(bodies))
        siege.phase("links and mailboxes", 180, siege.hold())
        siege.phase("new keys, never used", 500, siege.rekey())
        siege.phase("pings whose stamps are not echoed", 3600, siege.ping(56))
        siege.phase("a circuit towards each listed relay", 200, siege.extend(listed))
        siege.phase("half-open handshakes", 150, siege.half_open())
        siege.phase("asking for the relay list", 1800, siege.ask())
        siege.phase("requests for web pages", 1000, siege.request_pages())
        siege.phase("streams that stop reading", 4000, siege.fill_streams())
        siege.phase("flood", 50_000, siege.ping(25))
        with subprocess.Popen([sys.executable, "-c", JUNK]):
            siege.phase("flood, with junk to fill the socket", 50_000, siege.ping(25))
        status = victim.status()
        print({name: status.get(name) for name in ("circuits", "links", "circuits_refused", "memory_room")})
        print("pauses:", json.dumps(status["pauses"]))
        print("peak MiB:", siege.peak)
        # A relay that turned an attack away at the door would be light for the wrong reason.
        assert status["circuits"] > 0.9 * CIRCUITS, "the circuits were not held"
        assert status["links"]["links"] > 0.9 * (LINKS + min(other_relays, 3000)), "the links were not opened"
        assert siege.most_streams > 0.9 * MAX_STREAMS, "the streams were not opened"
        return siege.peak[0]


if __name__ == "__main__":
    if not os.environ.get("OWN_NETWORK"):
        os.environ["OWN_NETWORK"] = "1"
        os.execvp("unshare", ["unshare", "-n" if os.getuid() == 0 else "-rn", *sys.orig_argv])
    with tempfile.TemporaryDirectory() as folder:
        sys.exit(measure(Path(folder), int(sys.argv[1]) if sys.argv[1:] else 3000) >= MAX_MIB)
