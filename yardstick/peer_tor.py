#!/usr/bin/env python3
"""Measures Tor on the emulated internet, in a private Tor network of its own.

    peer_tor.py single    one 200 MB download over one or more streams, stopped after 120 s
    peer_tor.py crowd     many bulk circuits and one interactive circuit, all through the same three relays
    peer_tor.py cpu       the middle relay's processor time for each gigabyte, on fast links without loss

The last line printed is the result, as JSON. This module also holds the Tor settings and the SOCKS client that
peer_tor_workload.py uses. It needs what wan.py needs, and `tor` and `tor-gencert` (0.4.9) on the PATH. Tor runs only
inside emulated hosts, and never contacts the public Tor network.
"""

import argparse
import asyncio
import contextlib
import json
import os
import random
import re
import signal
import statistics
import struct
import sys
import tempfile
import time
from pathlib import Path
from time import monotonic as now

from wan import Wan

FILE_BYTES, HTTP_PORT, ECHO_PORT = 200_000_000, 80, 7
STREAM_ERRORS = OSError, EOFError
CONSENSUS_FILE = "cached-microdesc-consensus"

# Congestion control (proposal 324) and scheduler settings, as in a published consensus of the live network.
LIVE_PARAMS = """cc_alg=2 cc_cwnd_full_gap=4 cc_cwnd_full_minpct=25 cc_cwnd_inc=1 cc_cwnd_inc_rate=31 cc_cwnd_min=124
    cc_sscap_exit=600 cc_sscap_onion=475 cc_vegas_alpha_exit=186 cc_vegas_beta_onion=372 cc_vegas_delta_exit=310
    cc_vegas_delta_onion=434 cc_vegas_gamma_onion=248 CircuitPriorityHalflifeMsec=30000 KISTSchedRunInterval=3"""
# With --tuned, the queue targets of Tor's Vegas controller are at their maximum, and the KIST scheduler does not limit
# writes to sockets. With the defaults, both mechanisms treat the delay of TCP's retransmissions as congestion.
TUNED_PARAMS = "cellq_high=1000 circ_max_cell_queue_size=50000 " + " ".join(
    f"cc_vegas_alpha_{path}=940 cc_vegas_beta_{path}=1000 cc_vegas_gamma_{path}=1000 cc_vegas_delta_{path}=2000 "
    f"cc_sscap_{path}=2000"
    for path in ("exit", "onion")
)
COMMON_TORRC = """
    TestingTorNetwork 1
    AssumeReachable 1
    NumCPUs 2"""
AUTHORITY_TORRC = """
    AuthoritativeDirectory 1
    V3AuthoritativeDirectory 1
    ContactInfo none
    DirPort 9030
    TestingV3AuthInitialVotingInterval 1800
    TestingV3AuthInitialVoteDelay 2
    TestingV3AuthInitialDistDelay 2
    V3AuthVotingInterval 1800
    V3AuthVoteDelay 2
    V3AuthDistDelay 2
    AuthDirVoteStableGuaranteeMinUptime 0
    AuthDirVoteStableGuaranteeMTBF 0
    AuthDirFastGuarantee 0
    TestingDirAuthVoteGuard *
    TestingDirAuthVoteHSDir *"""
CLIENT_TORRC = """
    VanguardsLiteEnabled 0
    LearnCircuitBuildTimeout 0
    CircuitStreamTimeout 60
    MaxClientCircuitsPending 128"""


class Network:
    """One directory authority, which carries no downloads, and the Tor nodes that use it."""

    def __init__(self, wan, root, options):
        self.wan, self.root, self.options, self.pids = wan, root, options, {}
        host, keys = self.host("authority", 100, 100), root / "authority" / "keys"
        keys.mkdir(mode=0o700)
        host.run(["tor-gencert", "--create-identity-key", "--passphrase-fd", 0], input="\n", cwd=keys, check=True)
        torrc = f"ORPort 9001\nDataDirectory {keys.parent}"
        host.run(["tor", "-f", "-", "--list-fingerprint"], input=torrc, check=True)
        identity = re.search(r"fingerprint (\w+)", (keys / "authority_certificate").read_text())[1]
        fingerprint = (keys.parent / "fingerprint").read_text().split()[1]
        self.authority_lines = (
            f"DirAuthority authority orport=9001 v3ident={identity} {host.address}:9030 {fingerprint}"
        )
        pairs = f"{LIVE_PARAMS} {TUNED_PARAMS if options.tuned else ''}".split()
        params = dict(pair.split("=") for pair in pairs)
        # Vote once, 30 s from now. Frequent votes would make the relays spend CPU and memory on compressing the result.
        vote = f"TestingV3AuthVotingStartOffset {int(time.time() + 30) % 1800}"
        self.relay(host, AUTHORITY_TORRC, vote, *(f"ConsensusParams {key}={value}" for key, value in params.items()))

    def host(self, name, up_mbit, down_mbit):
        """Adds an emulated host, with a data directory for Tor."""
        host = self.wan.host(name, up_mbit, down_mbit)
        # Select TCP's congestion control on the route, because a namespace may not be allowed to set the sysctl.
        host.run(["ip", "route", "replace", "10.0.0.0/8", "dev", "wan", "congctl", self.options.tcp], check=True)
        (self.root / name).mkdir(mode=0o700)
        return host

    def tor(self, host, *settings):
        """Writes a torrc with the given extra lines, and starts Tor on the host."""
        home = self.root / host.name
        own = f"DataDirectory {home}\nControlSocket {home}/control\nSocksPort unix:{home}/socks"
        scheduler = "Schedulers KISTLite" if self.options.tuned else "Schedulers KIST"
        (home / "torrc").write_text("\n".join([COMMON_TORRC, self.authority_lines, own, scheduler, *settings, ""]))
        self.pids[host.name] = host.spawn(["tor", "-f", home / "torrc"], log=home / "log").pid

    def relay(self, host, *settings):
        """Starts a relay. It is an exit if the host's name begins with `exit` or `any`."""
        policy = "ExitRelay 1\nExitPolicy accept *:*" if host.name.startswith(("exit", "any")) else "ExitRelay 0"
        idle = "__DisablePredictedCircuits 1"  # This also prevents a bandwidth self-test in the middle of a run.
        self.tor(host, f"Nickname {host.name}\nAddress {host.address}\nORPort 9001 IPv4Only", policy, idle, *settings)

    def client(self, host, *settings):
        self.tor(host, CLIENT_TORRC, f"ConfluxEnabled {self.options.conflux:d}", *settings)
        return Client(self.root / host.name)

    async def bootstrap(self):
        """Wait until every node holds the consensus. A relay without it would ignore the parameters."""
        while not (self.root / "authority" / CONSENSUS_FILE).exists():
            await asyncio.sleep(0.5)
        for pid in self.pids.values():
            os.kill(pid, signal.SIGHUP)  # A node that asked too early has backed off. This makes it ask again.
        while not all((self.root / name / CONSENSUS_FILE).exists() for name in self.pids):
            await asyncio.sleep(0.5)

    def cpu_s(self, name):
        """The processor time that one Tor process has used, in seconds."""
        fields = Path(f"/proc/{self.pids[name]}/stat").read_text().split()
        return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")

    def peak_rss_mb(self):
        """Each relay's peak resident memory since the previous call."""
        peaks = {}
        for name in "guard", "middle", "exit":
            process = Path(f"/proc/{self.pids[name]}")
            peaks[name] = round(int(re.search(r"VmHWM:\s*(\d+)", (process / "status").read_text())[1]) * 1024 / 1e6)
            (process / "clear_refs").write_text("5")
        return peaks

    def tcp_in_use(self):
        """The congestion control algorithms that the open sockets really use, as a check on `--tcp`."""
        sockets = "".join(host.run(["ss", "-Hti", "dst", "10.0.0.0/8"]).stdout for host in self.wan.hosts)
        return sorted(set(re.findall(r"\b(?:cubic|bbr|reno)\b", sockets)))


class Client:
    """A Tor client, reached through its Unix sockets."""

    def __init__(self, home):
        self.home, self.paths, self.used, self.controlled = home, {}, set(), set()

    async def open(self, address, port):
        """A stream on a circuit of its own: Tor isolates streams whose SOCKS 4a user names differ."""
        reader, writer = await asyncio.open_unix_connection(self.home / "socks", limit=1 << 20)
        writer.write(struct.pack("!BBHI", 4, 1, port, 1) + f"{os.urandom(8).hex()}\0{address}\0".encode())
        if (await reader.readexactly(8))[1] != 90:
            writer.close()
            raise ConnectionError("Tor refused the stream")
        return reader, writer

    async def open_with_retries(self, address, port):
        """Opens a stream, and tries again every two seconds until that succeeds."""
        while True:
            with contextlib.suppress(*STREAM_ERRORS):
                return await asyncio.wait_for(self.open(address, port), 60)
            await asyncio.sleep(2)

    async def watch(self):
        """Records which circuits carry streams, their paths, and which of them use congestion control.

        Tor reports a congestion window only for circuits that use congestion control.
        """
        reader, writer = await asyncio.open_unix_connection(self.home / "control")
        writer.write(b"AUTHENTICATE\r\nSETEVENTS STREAM CIRC_BW\r\n")
        async for line in reader:
            line = line.decode()
            if match := re.match(r"650 STREAM \d+ SUCCEEDED (\d+) .*SOCKS_USERNAME", line):
                self.used.add(match[1])
                writer.write(b"GETINFO circuit-status\r\n")
            elif match := re.match(r"650 CIRC_BW ID=(\d+) .* CWND=", line):
                self.controlled.add(match[1])
            elif match := re.search(r"(\d+) BUILT (\S+)", line):
                self.paths[match[1]] = ">".join(re.findall(r"~(\w+)", match[2]))


class Download:
    """One HTTP request for the whole file. The response is compared with the original as it arrives."""

    def __init__(self, content):
        self.content, self.received, self.first_byte_at, self.correct, self.broke = content, 0, None, True, False

    async def run(self, reader, writer):
        try:
            writer.write(b"GET /file HTTP/1.0\r\n\r\n")
            await reader.readuntil(b"\r\n\r\n")
            while self.received < FILE_BYTES and (chunk := await reader.read(1 << 20)):
                self.first_byte_at = self.first_byte_at or now()
                self.correct &= self.content.startswith(chunk, self.received)
                self.received += len(chunk)
        except STREAM_ERRORS:
            pass
        finally:
            writer.close()
        self.broke = self.received < FILE_BYTES


async def fetch(content, open_stream, count):
    """Downloads over `count` streams until they have received the file's size between them, or for 120 s.

    Summing the streams assumes that they could split the file perfectly. A single stream uses one of the circuits
    that Tor has built in advance. Tor builds too few for several streams, so those are opened before the clock starts.
    """
    asked = now()
    ready = await asyncio.gather(*(open_stream() for _ in range(count))) if count > 1 else []
    downloads, start = [Download(content) for _ in range(count)], now()

    async def run(download):
        await download.run(*(ready.pop() if ready else await open_stream()))

    running, received = [asyncio.create_task(run(download)) for download in downloads], 0
    while received < FILE_BYTES and now() < start + 120 and not all(task.done() for task in running):
        await asyncio.sleep(0.05)
        received = sum(download.received for download in downloads)
    for task in running:
        task.cancel()
    first_bytes = [round(download.first_byte_at - start, 2) for download in downloads if download.first_byte_at]
    return downloads, {
        "opening_s": round(start - asked, 2),
        "first_byte_s": min(first_bytes, default=None),
        "goodput_mbit": round(received * 8e-6 / (now() - start), 3),
    }


async def serve(file):
    """The seeder: an HTTP server for one file, and an echo server."""

    async def send_file(reader, writer):
        with contextlib.suppress(*STREAM_ERRORS), contextlib.closing(writer), open(file, "rb") as source:
            await reader.readuntil(b"\r\n\r\n")
            writer.write(f"HTTP/1.0 200 OK\r\nContent-Length: {FILE_BYTES}\r\n\r\n".encode())
            await asyncio.get_running_loop().sendfile(writer.transport, source)

    async def send_back(reader, writer):
        async for line in reader:
            writer.write(line)

    await asyncio.start_server(send_back, "0.0.0.0", ECHO_PORT)
    await (await asyncio.start_server(send_file, "0.0.0.0", HTTP_PORT, backlog=4096)).serve_forever()


async def echo(reader, writer, seconds, grace_s=10):
    """Sends a message every 200 ms, and returns the percentiles of the round-trip time.

    A message that never returns is counted at its age when the test ends, so the percentiles are then lower bounds.
    """
    waiting, trips = set(), []

    async def listen():
        async for line in reader:
            if line in waiting:
                waiting.remove(line)
                trips.append(now() - float(line))

    listener = asyncio.create_task(listen())
    for _ in range(seconds * 5):
        waiting.add(line := f"{now():31.6f}\n".encode())
        writer.write(line)
        await asyncio.sleep(0.2)
    deadline = now() + grace_s
    while waiting and now() < deadline:
        await asyncio.sleep(0.1)
    listener.cancel()
    cuts = statistics.quantiles(trips + [now() - float(line) for line in waiting], n=100, method="inclusive")
    return {
        "p50_ms": round(cuts[49] * 1e3),
        "p99_ms": round(cuts[98] * 1e3),
        "sent": seconds * 5,
        "unanswered": len(waiting),
        "stream_closed": reader.at_eof(),
    }


async def build(net, content, relay_mbit, end_mbit, client_count, loss_pct):
    """Start everything on lossless links, then turn the loss on. Returns the clients and the seeder's address."""
    (net.root / "file").write_bytes(content)
    seeder = net.host("seeder", *end_mbit)
    seeder.spawn([sys.executable, __file__, "serve", "--file", net.root / "file"])
    pool, anywhere = [f"any{n}" for n in range(net.options.relays)], "ExcludeNodes authority\nUseEntryGuards 0"
    if net.options.mode == "public":
        guards, middles = ("guard,guard2", "middle,middle2") if net.options.conflux else ("guard", "middle")
        relays, address = f"{guards},{middles},exit".split(","), seeder.address
        route = f"EntryNodes {guards}\nMiddleNodes {middles}\nExitNodes exit"
    else:  # Each side keeps to its own relays, so that no uplink carries the download twice.
        near, far = [f"near{n}" for n in range(4)], [f"far{n}" for n in range(5)]
        relays, route, onion = near + far, f"ExcludeNodes authority,{','.join(far)}", net.root / "onion"
        net.client(
            seeder,
            anywhere if pool else f"ExcludeNodes authority,{','.join(near)}",
            f"HiddenServiceDir {onion}",
            f"HiddenServicePort {HTTP_PORT}",
        )
        while not (onion / "hostname").exists():
            await asyncio.sleep(0.1)
        address = (onion / "hostname").read_text().strip()
    if pool:
        relays, route = pool, anywhere
    for name in relays:
        net.relay(net.host(name, *relay_mbit))
    clients = [net.client(net.host(f"client{n}", *end_mbit), route) for n in range(client_count)]
    await net.bootstrap()
    for _, writer in await asyncio.gather(*(client.open_with_retries(address, HTTP_PORT) for client in clients)):
        writer.close()
    for client in clients:
        client.watcher = asyncio.create_task(client.watch())
    await asyncio.sleep(10)  # Meanwhile Tor builds spare circuits, as it would have in ordinary use.
    for pair, (rtt_ms, _) in list(net.wan.links.items()):
        net.wan.link(*pair, rtt_ms, loss_pct)
    return clients, address


async def single(net, content):
    """One download on 20 Mbit/s uplinks, with 3% loss each way on every link."""
    clients, address = await build(net, content, (20, 100), (20, 100), client_count=1, loss_pct=3)
    downloads, result = await fetch(
        content, lambda: clients[0].open_with_retries(address, HTTP_PORT), net.options.streams
    )
    return clients, downloads, result


async def crowd(net, content):
    """The round-trip time of one interactive circuit, first alone and then beside many bulk circuits."""
    clients, address = await build(net, content, (50, 200), (1000, 1000), client_count=6, loss_pct=3)
    interactive, *bulk = clients
    echo_stream = await interactive.open_with_retries(address, ECHO_PORT)
    startup_rss = net.peak_rss_mb()
    idle, idle_rss = await echo(*echo_stream, 30), net.peak_rss_mb()
    opening = [
        asyncio.create_task(bulk[n % len(bulk)].open_with_retries(address, HTTP_PORT))
        for n in range(net.options.circuits)
    ]
    opened, late = await asyncio.wait(opening, timeout=120)
    for task in late:
        task.cancel()
    downloads = {Download(content): task.result() for task in opened}
    running = [asyncio.create_task(download.run(*stream)) for download, stream in downloads.items()]
    ramp = await echo(*echo_stream, 30, grace_s=0)
    before, start = sum(download.received for download in downloads), now()
    loaded = await echo(*echo_stream, 60)
    return (
        clients,
        downloads,
        {
            "bulk_circuits": len(running),
            "echo_idle": idle,
            "echo_ramp": ramp,
            "echo_loaded": loaded,
            "goodput_mbit": round(
                (sum(download.received for download in downloads) - before) * 8e-6 / (now() - start), 3
            ),
            "peak_rss_mb": {"startup": startup_rss, "idle": idle_rss, "loaded": net.peak_rss_mb()},
        },
    )


async def cpu(net, content):
    """Four clients download for 30 s through the same three relays, on gigabit links."""
    clients, address = await build(net, content, (1000, 1000), (1000, 1000), client_count=4, loss_pct=0)
    downloads, before, start = [], net.cpu_s("middle"), now()

    async def repeat(client):
        while True:
            downloads.append(download := Download(content))
            await download.run(*await client.open_with_retries(address, HTTP_PORT))

    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(asyncio.gather(*(repeat(clients[n % 4]) for n in range(net.options.circuits))), 30)
    received = sum(download.received for download in downloads)
    return (
        clients,
        downloads,
        {
            "middle_cpu_s_per_gb": round((net.cpu_s("middle") - before) / (received / 1e9), 2),
            "goodput_mbit": round(received * 8e-6 / (now() - start), 1),
        },
    )


async def measure(net):
    """Runs the chosen scenario, and adds the checks that apply to every scenario."""
    scenario = {"single": single, "crowd": crowd, "cpu": cpu}[net.options.scenario]
    async with asyncio.timeout(600):
        clients, downloads, result = await scenario(net, random.Random(net.options.seed).randbytes(FILE_BYTES))
    return result | {
        "bytes": sum(download.received for download in downloads),
        "bytes_correct": all(download.correct for download in downloads),
        "streams_broken": sum(download.broke for download in downloads),
        "circuits_used": sum(len(client.used) for client in clients),
        "circuits_with_cc": sum(len(client.used & client.controlled) for client in clients),
        "paths": sorted({client.paths.get(circuit, "?") for client in clients for circuit in client.used}),
        "tcp_in_use": net.tcp_in_use(),
        "lateness": net.wan.lateness(),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", choices=["single", "crowd", "cpu", "serve"], metavar="single|crowd|cpu")
    parser.add_argument("--tcp", choices=["cubic", "bbr"], default="bbr")
    parser.add_argument("--mode", choices=["public", "hidden"], default="public")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--circuits", type=int, help="bulk circuits: 500 in crowd and 4 in cpu unless given")
    parser.add_argument("--streams", type=int, default=1, help="parallel streams in single, each on its own circuit")
    parser.add_argument("--relays", type=int, default=0, help="in single: this many relays in any role, and no guards")
    parser.add_argument("--conflux", action="store_true", help="split a public stream over two guards and middles")
    parser.add_argument("--tuned", action="store_true", help="settings for one fast stream, not the live network's")
    parser.add_argument("--file", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.scenario == "serve":
        return asyncio.run(serve(options.file))
    if (options.mode == "hidden" or options.streams > 1 or options.relays) and options.scenario != "single":
        parser.error("only the single scenario has a hidden mode, --streams and --relays")
    options.circuits = options.circuits or (4 if options.scenario == "cpu" else 500)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))  # so that the clean-up runs
    rtt_ms, jitter_ms = (1, 0) if options.scenario == "cpu" else (190, 5)
    with tempfile.TemporaryDirectory(prefix="peer-tor-") as root:
        with Wan(options.seed, (rtt_ms, rtt_ms), (0, 0), jitter_ms) as wan:
            result = asyncio.run(measure(Network(wan, Path(root), options)))
    asked = "scenario", "tcp", "mode", "seed", "streams", "relays", "conflux", "tuned"
    print(json.dumps({"peer": "tor", **{key: getattr(options, key) for key in asked}, **result}))


if __name__ == "__main__":
    main()
