#!/usr/bin/env python3
"""Runs Tor on one of judge.py's workloads, with the same hosts, links, sizes, arrivals and faults, and the same ideal.

    peer_tor_workload.py workloads/duel-busy.json --seed 1 --tcp bbr --streams 8 --tuned

The workload's directories become Tor authorities, its relays become Tor relays weighted by their true uplinks, and its
hidden seeders become onion services. Each downloader is a Tor client with a small download manager, which fetches
HTTP ranges from all seeders of its collection over several isolated circuits.

Before the clock starts, and while the links lose nothing, the clients bootstrap and all TLS connections are opened.
Building circuits to the seeders is timed. Downloaders never seed, although the ideal counts on those marked `stay`.

The last line printed is the result, as JSON with judge.py's field names. The script needs what wan.py needs, and `tor`
and `tor-gencert` (0.4.9). They can be on the PATH, or unpacked with `dpkg -x` into the folder named by $TOR_ROOT,
together with any libraries that the machine lacks.
"""

import argparse
import asyncio
import contextlib
import json
import math
import mmap
import os
import random
import re
import signal
import socket
import sys
import tempfile
import time
from collections import defaultdict, deque
from pathlib import Path

import judge
from peer_tor import (
    AUTHORITY_TORRC,
    CLIENT_TORRC,
    COMMON_TORRC,
    CONSENSUS_FILE,
    HTTP_PORT,
    LIVE_PARAMS,
    STREAM_ERRORS,
    TUNED_PARAMS,
    Client,
)
from wan import Wan, send

PIECE_BYTES = 65536
# A stream keeps as many requests outstanding as it completed in the last PIPELINE_S seconds, and at least this many.
PIPELINE_S = 8
MIN_OUTSTANDING = 4
# A silent stream is replaced after a timeout, which doubles each time it expires. Opening may take twice as long.
INITIAL_TIMEOUT_S = 25
MAX_TIMEOUT_S = 100
# Users run without TestingTorNetwork, under which an onion service changes its introduction points every 10-30 s.
USER_TORRC = """
    ExtendAllowPrivateAddresses 1
    ClientRejectInternalAddresses 0
    ClientDNSRejectInternalAddresses 0
    PathsNeededToBuildCircuits 0.95
    ConfluxEnabled 0"""
SINGLE_ONION_TORRC = "HiddenServiceNonAnonymousMode 1\nHiddenServiceSingleHopMode 1\nSocksPort 0"


def mapped(path):
    """Maps a file into memory, so that all the emulated hosts share one copy."""
    with open(path, "rb") as file:
        return mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)


async def serve(*paths):
    """A seeder's web server: each collection is one file, and a connection may carry many range requests."""
    files = {Path(path).name: mapped(path) for path in paths}

    async def answer(reader, writer):
        with contextlib.suppress(*STREAM_ERRORS), contextlib.closing(writer):
            while request := (await reader.readuntil(b"\r\n\r\n")).decode():
                name, first, last = re.match(r"GET /(\S+) .*bytes=(\d+)-(\d+)", request, re.S).groups()
                body = files[name][int(first) : int(last) + 1]
                writer.write(b"HTTP/1.1 206 Partial Content\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body))
                await writer.drain()

    await (await asyncio.start_server(answer, "0.0.0.0", HTTP_PORT, backlog=4096)).serve_forever()


async def fetch(home, path, streams, *sources):
    """A download manager. It compares every piece with the original, and prints the events that the judge reads.

    A piece is identified by its offset in the file.
    """
    client = Client(Path(home))
    original = mapped(path)
    sources = deque(random.sample(sources, len(sources)))
    missing = dict.fromkeys(range(0, len(original), PIECE_BYTES), 0)  # missing piece -> streams that requested it
    queue = deque(missing)  # the pieces that no stream has requested
    verified = 0

    def say(event, **fields):
        print(json.dumps({"event": event, **fields}), flush=True)

    def choose(asked, window):
        """The next pieces to request. Once all are requested, an idle stream duplicates other streams' requests."""
        if queue or asked:
            return [queue.popleft() for _ in range(min(len(queue), window - len(asked)))]
        return sorted(reversed(missing), key=missing.get)[:2]

    async def pull(reader, writer, asked, timeout_s):
        """Pipelines range requests on one stream until the download is complete or the stream fails."""
        nonlocal verified
        recent = deque()
        while missing:
            while recent and recent[0] < time.monotonic() - PIPELINE_S:
                recent.popleft()
            for at in choose(asked, max(MIN_OUTSTANDING, len(recent))):
                asked.append(at)
                missing[at] += 1
                writer.write(
                    f"GET /{Path(path).name} HTTP/1.1\r\nRange: bytes={at}-{at + PIECE_BYTES - 1}\r\n\r\n".encode()
                )
            await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), timeout_s)
            wanted, body = original[asked[0] : asked[0] + PIECE_BYTES], b""
            while len(body) < len(wanted):
                if not (chunk := await asyncio.wait_for(reader.read(len(wanted) - len(body)), timeout_s)):
                    raise EOFError
                body += chunk
            if body != wanted:
                sys.exit("wrong bytes")
            recent.append(time.monotonic())
            if missing.pop(asked.popleft(), None) is None:
                say("duplicate", bytes=len(body))
            else:
                verified += len(body)
                say("progress", verified_bytes=verified)

    async def stream():
        """Keeps one stream open. After a failure, returns its requests to the queue and tries the next seeder."""
        timeout_s = INITIAL_TIMEOUT_S
        while missing:
            sources.rotate()
            asked = deque()
            try:
                reader, writer = await asyncio.wait_for(client.open(sources[0], HTTP_PORT), 2 * timeout_s)
                with contextlib.closing(writer):
                    await pull(reader, writer, asked, timeout_s)
            except STREAM_ERRORS as error:  # timeouts included
                say("retry", why=repr(error), was_open=bool(asked))
                if isinstance(error, TimeoutError):
                    timeout_s = min(2 * timeout_s, MAX_TIMEOUT_S)
                for at in missing.keys() & asked:
                    missing[at] -= 1
                    if not missing[at]:
                        queue.appendleft(at)
                await asyncio.sleep(0 if asked else 1)

    tasks = [asyncio.create_task(stream()) for _ in range(int(streams))]
    await next(asyncio.as_completed(tasks))
    say("saved")


class TorNetwork(judge.Network):
    """The judge's network with Tor on every host. The hosts are drawn as usual, and nothing runs until begin()."""

    def __init__(self, wan, root, seed, options):
        self.options, self.sources = options, defaultdict(list)
        super().__init__(wan, [sys.executable, Path(__file__).absolute()], root, seed)
        self.links = defaultdict(str)

    # The judge calls the next three methods to set up and check Lanternfish nodes. Tor needs none of them.

    def ask(self, node, *argv):
        return ""

    def paused_seconds(self):
        return {}  # Tor does not report its pauses.

    def start_all(self, role, event):
        pass

    def compare(self, node, whole):
        pass  # fetch() has already compared every piece with the original.

    def add(self, role, group, **fields):
        node = super().add(role, group, **fields)
        (node.folder / "home").mkdir(mode=0o700)
        (node.folder / "events").touch()
        node.host.run(["ip", "route", "replace", "10.0.0.0/8", "dev", "wan", "congctl", self.options.tcp], check=True)
        return node

    def make_collection(self, name, files):
        """Also joins the collection's files into one, so that Tor pays nothing for each separate file."""
        super().make_collection(name, files)
        (self.root / "joined").mkdir(exist_ok=True)
        with open(self.root / "joined" / name, "wb") as file:
            file.writelines(path.read_bytes() for path in (self.root / "originals" / name).glob("*/*"))

    def start(self, node):
        """Starts a downloader's download manager, or Tor itself on any other node. Faults restart nodes with this."""
        if node.role != "downloader":
            node.process = self.tor(node)
            return
        name = node.collections[0]
        argv = ["fetch", node.folder / "home", self.root / "joined" / name, self.options.streams, *self.sources[name]]
        with open(node.folder / "events", "ab") as events:
            node.process = node.host.spawn([*self.command, *argv], node.folder / "log", stdout=events)

    def tor(self, node):
        return node.host.spawn(["tor", "-f", node.folder / "torrc"], node.folder / "log")

    def configure(self, node, *settings):
        """Writes the node's torrc, with the given extra lines."""
        home = node.folder / "home"
        scheduler = "Schedulers KISTLite" if self.options.tuned else "Schedulers KIST"
        lines = [f"DataDirectory {home}\nControlSocket {home}/control", scheduler, *settings]
        lines += [f"SocksPort unix:{home}/socks"] * (SINGLE_ONION_TORRC not in settings)
        (node.folder / "torrc").write_text("\n".join([*self.authority_lines, *lines, ""]))

    def until(self, what, nodes, ready):
        """Waits until `ready` is true of every node, and raises an error that names `what` if it never is."""
        if not self.wait(judge.START_TIMEOUT_S, lambda: self.violations or all(map(ready, nodes))) or self.violations:
            raise RuntimeError(f"not every node {what}: {self.violations[:2]}")

    def connect(self, node, relays):
        """Opens TLS connections ahead of need, as a Tor that has been in use for a while would have."""
        with socket.socket(socket.AF_UNIX) as control:
            control.connect(str(node.folder / "home" / "control"))
            commands = "".join(f"EXTENDCIRCUIT 0 {relay.host.name} purpose=controller\r\n" for relay in relays)
            control.sendall(f"AUTHENTICATE\r\n{commands}QUIT\r\n".encode())
            if (answer := control.makefile().read()).count("250 EXTENDED") < len(relays):
                print(f"{node.host.name} starts with fewer connections: {answer!r}", file=sys.stderr)

    def start_servers(self):
        """Starts the authorities, which carry no downloads, and the relays. One consensus serves the whole run."""
        authorities, relays, fingerprints = self.of("directory"), self.of("relay"), {}
        for node in authorities + relays:
            torrc = f"ORPort 9001\nDataDirectory {node.folder / 'home'}"
            node.host.run(["tor", "-f", "-", "--list-fingerprint"], input=torrc, check=True)
            fingerprints[node] = (node.folder / "home" / "fingerprint").read_text().split()[1]
        self.authority_lines = ["ExcludeNodes " + ",".join(fingerprints[node] for node in authorities)]
        for node in authorities:
            keys, host = node.folder / "home" / "keys", node.host
            host.run(["tor-gencert", "--create-identity-key", "--passphrase-fd", 0], input="\n", cwd=keys, check=True)
            identity = re.search(r"fingerprint (\w+)", (keys / "authority_certificate").read_text())[1]
            self.authority_lines += [
                f"DirAuthority orport=9001 v3ident={identity} {host.address}:9030 {fingerprints[node]}"
            ]
        weights = {node: round(node.shape[0] * 125) if node in relays else 1 for node in fingerprints}  # kB/s
        measured = "".join(f"node_id=${fingerprints[node]} bw={weight}\n" for node, weight in weights.items())
        (self.root / "bandwidths").write_text(f"{int(time.time())}\n{measured}")
        pairs = f"{LIVE_PARAMS} {TUNED_PARAMS * self.options.tuned} hsdir_interval=720".split()  # 24 voting intervals
        voting = [
            re.sub(r"Delay 2", "Delay 5", AUTHORITY_TORRC).replace("*", ",".join(node.host.name for node in relays)),
            "TestingDirAuthVoteGuardIsStrict 1\nTestingDirAuthVoteHSDirIsStrict 1\nExitRelay 0",
            f"TestingV3AuthVotingStartOffset {int(time.time() + 25) % 1800}\nV3BandwidthsFile {self.root}/bandwidths",
            *(f"ConsensusParams {key}={value}" for key, value in dict(pair.split("=") for pair in pairs).items()),
        ]
        policy = ["ExitRelay 1\nExitPolicy accept *:*" if self.options.public == "exit" else "ExitRelay 0"]
        for node in fingerprints:
            own = f"Nickname {node.host.name}\nAddress {node.host.address}\nORPort 9001 IPv4Only"
            role_settings = policy if node in relays else voting
            self.configure(node, COMMON_TORRC, own, "__DisablePredictedCircuits 1", *role_settings)
            self.start(node)
        self.until("voted", authorities, lambda node: (node.folder / "home" / CONSENSUS_FILE).exists())
        consensus = (authorities[0].folder / "home" / CONSENSUS_FILE).read_text()
        listed = dict(re.findall(r"^r (\w+) .*?^w Bandwidth=(\d+)", consensus, re.M | re.S))
        if any(listed.get(node.host.name) != str(weights[node]) for node in relays):
            raise RuntimeError(f"the consensus lacks a relay, or its true weight: {listed}")
        for node in relays:
            send(node.process, signal.SIGHUP)  # A relay that asked too early has backed off. This makes it ask again.
        self.until("got the relay list", relays, lambda node: any(node.folder.glob("home/cached-microdescs*")))

    def start_users(self):
        """Starts the seeders and the downloaders' Tor clients, and checks that every seeder can be reached."""
        guards = self.options.guards
        user = (
            CLIENT_TORRC,
            USER_TORRC,
            f"NumEntryGuards {guards}\nNumPrimaryGuards {guards}" if guards else "UseEntryGuards 0",
        )
        onions = [node for node in self.of("seeder") if not (node.public and self.options.public == "exit")]
        for node in self.of("seeder"):
            node.host.spawn([*self.command, "serve", *(self.root / "joined" / name for name in node.collections)])
        for node in onions:
            service = f"HiddenServiceDir {node.folder}/home/onion\nHiddenServicePort {HTTP_PORT}"
            self.configure(node, *user, service, *[SINGLE_ONION_TORRC] * node.public)
            self.start(node)
        for node in self.of("downloader"):
            self.configure(node, *user)
            self.tor(node)
        users = onions + self.of("downloader")
        self.until("bootstrapped", users, lambda node: "Bootstrapped 100%" in (node.folder / "log").read_text())
        addresses = {node: node.host.address for node in self.of("seeder")}
        addresses |= {node: (node.folder / "home/onion/hostname").read_text().strip() for node in onions}
        for node, address in addresses.items():
            for name in node.collections:
                self.sources[name].append(address)

        async def probe(client):
            async with asyncio.timeout(judge.START_TIMEOUT_S):
                for _, writer in await asyncio.gather(
                    *(client.open_with_retries(a, HTTP_PORT) for a in addresses.values())
                ):
                    writer.close()

        relays = self.of("relay")
        for rank, node in enumerate(relays):
            self.connect(node, relays[:rank])
        for node in [] if guards else users:
            self.connect(node, relays)
        self.wait(10)  # Meanwhile services publish their descriptors, and clients build spare circuits.
        asyncio.run(probe(Client(self.of("directory")[0].folder / "home")))

    def begin(self):
        """Sets Tor up with loss switched off and the arrivals and faults held back, and then starts the clock."""
        agenda, self.agenda, links = self.agenda, [], dict(self.wan.links)
        for pair, (rtt_ms, _) in links.items():
            self.wan.link(*pair, rtt_ms, 0)
        self.start_servers()
        self.start_users()
        for pair, figures in links.items():
            self.wan.link(*pair, *figures)
        self.agenda, self.setup_s = agenda, self.now()
        super().begin()

    def finish(self):
        """Returns the judge's figures without its final checks, which test Lanternfish's promises and not Tor's."""
        violations, downloaders = list(self.violations), self.of("downloader")
        result = super().finish() | {"violations": violations}
        del result["client_peak_mib"]
        repeated = sum(event["bytes"] for node in downloaders for event in node.said("duplicate"))
        return {
            "saved": sum(node.saved_s is not None for node in downloaders),
            "retries": sum(len(node.said("retry")) for node in downloaders),
            "duplicate_share": repeated / max(1, sum(node.verified for node in downloaders)),
            "setup_s": self.setup_s,
        } | result


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--seed", type=int, help="instead of the workload's own")
    parser.add_argument("--tcp", choices=["cubic", "bbr"], default="bbr")
    parser.add_argument("--streams", type=int, default=8, help="parallel streams per download, each on its own circuit")
    parser.add_argument(
        "--tuned", action="store_true", help="use settings suited to lossy links, not the live network's"
    )
    parser.add_argument("--guards", type=int, default=0, help="entry guards per user; 0 is fastest, but unsafe")
    parser.add_argument(
        "--public",
        choices=["exit", "onion"],
        default="exit",
        help="a public seeder is a web server to which every relay exits, or a single onion service",
    )
    parser.add_argument("--keep", type=Path, help="a new folder, with a short path, for logs and timeline.jsonl")
    options = parser.parse_args()
    workload = json.loads(options.workload.read_text())
    if any(group.get("corrupt_pct") for group in workload["seeders"]) or any(
        fault["do"] == "wipe" or (fault["role"] != "relay" and fault["do"] in ("kill", "pause"))
        for fault in workload.get("faults", [])
    ):
        parser.error("corrupt seeders and wipes are not supported, and only relays can be killed or paused")
    if os.environ.get("TOR_ROOT"):
        unpacked = Path(os.environ["TOR_ROOT"]).absolute()
        os.environ["PATH"] = f"{unpacked}/usr/bin:{os.environ['PATH']}"
        os.environ["LD_LIBRARY_PATH"] = ":".join(map(str, unpacked.glob("**/lib/*-linux-gnu")))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))  # so that the clean-up runs
    options.seed = workload["seed"] if options.seed is None else options.seed
    with tempfile.TemporaryDirectory() as scratch, Wan(options.seed, **workload["links"]) as wan:
        root = (options.keep or Path(scratch, "run")).absolute()
        root.mkdir()
        try:
            net = TorNetwork(wan, root, options.seed, options)
            result = judge.run_workload(net, workload) | net.finish()
        except (RuntimeError, TimeoutError) as error:
            result = {"violations": [repr(error)]}
    asked = {key: getattr(options, key) for key in ("seed", "tcp", "streams", "tuned", "guards", "public")}
    shown = {k: (round(v, 3) if math.isfinite(v) else None) if isinstance(v, float) else v for k, v in result.items()}
    print(json.dumps({"peer": "tor", "name": workload["name"], **asked, **shown}))
    sys.exit(bool(result["violations"]))


if __name__ == "__main__":
    if part := {"serve": serve, "fetch": fetch}.get("".join(sys.argv[1:2])):  # inside an emulated host
        asyncio.run(part(*sys.argv[2:]))
    else:
        main()
