"""The real commands, for a reader to whom no UDP gets through."""

import contextlib
import os
import select
import socket
import socketserver
import sys
import threading
from pathlib import Path

import pytest
from playwright.sync_api import expect

from lanternfish.host.budget import MIB
from lanternfish.runtime.streams.listener import MAX_SILENT_CONNECTIONS, MAX_STREAMS
from tests.cli.browser import TIMEOUT_MS, visit, watched_tab
from tests.cli.conftest import Person, free_addresses

pytestmark = pytest.mark.slow

FILES = {"talk": os.urandom(3_000_000)}
# The command loses every UDP datagram that arrives, for as long as its first argument names a file.
BEHIND_A_FIREWALL = """
import os, sys
from lanternfish.cli import main
from lanternfish.runtime.udp import UdpSockets
firewall, read = sys.argv.pop(1), UdpSockets._read
UdpSockets._read = lambda *arguments: [read(*arguments), ([], 0)][os.path.exists(firewall)]
sys.exit(main())
"""


@pytest.fixture(scope="module")
def link(tmp_path_factory, network_file):
    with Person(tmp_path_factory.mktemp("seeder") / "archivist", network_file) as archivist:
        yield archivist.offer("talks", FILES)


@pytest.fixture
def firewall(reader):
    (path := reader.folder / "firewall").touch()
    reader.command = [sys.executable, "-c", BEHIND_A_FIREWALL, str(path)]
    reader.environment["LANTERNFISH_PROXY"] = "none"
    return path


class ProxyHandler(socketserver.StreamRequestHandler):
    """Tunnels to loopback addresses, for the user `ann` with the password `secret`."""

    def handle(self):
        request = list(iter(lambda: self.rfile.readline().strip().decode(), ""))
        if "Proxy-Authorization: Basic YW5uOnNlY3JldA==" not in request:
            self.wfile.write(b"HTTP/1.1 407 Proxy Authentication Required\r\n\r\n")
            return
        host, port = request[0].split()[1].split(":")
        assert host.startswith("127.")
        with contextlib.suppress(OSError), socket.create_connection((host, int(port))) as far:
            self.wfile.write(b"HTTP/1.0 200 Connection established\r\n\r\n")
            other = {far: self.request, self.request: far}
            while data := (ready := select.select(other, (), ())[0][0]).recv(65536):
                self.server.carried.append(len(data))
                other[ready].sendall(data)


@pytest.fixture
def proxy():
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), ProxyHandler) as server:
        server.daemon_threads, server.carried = True, []
        threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
        yield server
        server.shutdown()


def test_a_reader_downloads_through_a_proxy_and_the_doctor_says_how(reader, firewall, link, proxy):
    reader.environment["LANTERNFISH_PROXY"] = f"http://ann:secret@127.0.0.1:{proxy.server_address[1]}"
    done = reader.run("get", link, "--to", "out")
    assert reader.has("out/talks") == FILES and "use TCP" in done.stderr
    assert sum(proxy.carried) > len(FILES["talk"]) / 2
    doctor = reader.run("doctor", "--patience", "60")
    assert "warning  UDP: does not get through" in doctor.stdout and "ok       TCP: " in doctor.stdout
    assert "ok       circuits: " in doctor.stdout


def test_seeding_waits_until_udp_returns(reader, firewall, link):
    getting = reader.start("get", link, "--to", reader.folder / "out", "--seed")
    getting.wait_for("saved")
    getting.wait_for("warning", lambda event: "cannot share" in event["message"])
    assert reader.has("out/talks") == FILES and not getting.said("sharing")
    firewall.unlink()
    getting.wait_for("sharing")
    getting.wait_for("transport", lambda event: event["transport"] == "udp")
    reader.wait_for(lambda: reader.ask("status")["tcp"]["streams"] == 0)


def test_a_download_goes_on_when_udp_is_blocked_halfway(reader, firewall, link):
    firewall.unlink()
    reader.daemon("--download-limit", "2Mbit")
    getting = reader.start("get", link, "--to", reader.folder / "out")
    getting.wait_for("progress", lambda event: event["verified_bytes"])
    firewall.touch()
    getting.wait_for("saved")
    assert reader.has("out/talks") == FILES and reader.ask("list")["transport"] == "tcp"


def test_the_page_says_that_tcp_is_in_use(reader, firewall):
    with watched_tab() as page:
        visit(page, reader)
        expect(page.get_by_text("Using TCP")).to_be_visible(timeout=TIMEOUT_MS)


@pytest.fixture
def volunteer(newcomer):
    """Starts a relay whose directory does not exist, so that it joins no other test's network."""
    listen, absent = free_addresses(2)
    member = f"{newcomer.run('directory', 'keygen').stdout.strip()}@{absent}"
    network = newcomer.folder / "network.toml"
    network.write_text(newcomer.run("network", "create", "--testing", "--directory", member).stdout)

    def start(*options):
        relay = newcomer.start(
            "relay", "--network", network, "--listen", listen, "--upload", "20Mbit", *options
        )
        newcomer.wait_for(lambda: '"relay"' in newcomer.run("status", "--json").stdout)
        return relay

    host, port = listen.split(":")
    newcomer.start_relay, newcomer.address = start, (host, int(port))
    return newcomer


def test_a_relay_runs_although_its_tcp_port_is_taken_and_can_add_another_or_have_none(volunteer):
    [further] = free_addresses(1)
    with socket.create_server(volunteer.address):
        relay = volunteer.start_relay("--tcp-listen", further)
        assert volunteer.ask("status")["tcp"]["ports"] == [int(further.split(":")[1])]
    relay.terminate()
    volunteer.start_relay("--no-tcp")
    assert volunteer.ask("status")["tcp"]["ports"] == []


@pytest.mark.skipif(sys.platform != "linux", reason="needs /proc and all of 127/8")
def test_thousands_of_idle_and_slow_connections_cost_a_relay_little_memory(volunteer):
    def peak_bytes():
        return int((process / "status").read_text().partition("VmHWM:")[2].split()[0]) * 1024

    process = Path(f"/proc/{volunteer.start_relay().process.pid}")
    before = peak_bytes()
    # The last is the start of a ClientHello of 128 KB, for which TLS sets aside a buffer.
    openings = b"", b"\x16", b"\x16\x03\x01\x10\x00\x01\x02\x00\x00" + bytes(4092)
    held, poller = {}, select.poll()
    with contextlib.ExitStack() as stack:
        for number in range(6000):
            source = f"127.{number % 250 + 1}.{number // 250}.2", 0
            sock = stack.enter_context(socket.create_connection(volunteer.address, source_address=source))
            with contextlib.suppress(ConnectionError):
                sock.sendall(openings[number % 3])
            held[sock.fileno()] = sock
            poller.register(sock, select.POLLHUP)
            # Only those that the relay has closed are let go.
            for descriptor, _ in poller.poll(2 if len(held) > MAX_STREAMS + MAX_SILENT_CONNECTIONS else 0):
                poller.unregister(descriptor)
                held.pop(descriptor).close()
        assert volunteer.ask("status")["drops"]["too many silent connections"] > 1000
        assert len(list((process / "fd").iterdir())) < 256
        assert peak_bytes() - before < 24 * MIB


def test_the_warning_that_udp_is_blocked_ends_with_the_block(reader, firewall, link):
    reader.daemon()
    getting = reader.start("get", link, "--to", reader.folder / "room", "--seed")
    reader.wait_for(lambda: reader.overview()["warnings"])
    firewall.unlink()
    getting.wait_for("sharing")
    assert reader.ask("list")["warnings"] == []


def test_a_commands_proxy_is_used_by_the_daemon(reader, firewall, link, proxy):
    reader.daemon()
    reader.environment["LANTERNFISH_PROXY"] = f"http://ann:secret@127.0.0.1:{proxy.server_address[1]}"
    done = reader.run("get", link, "--to", "room")
    done.check_returncode()
    assert proxy.carried


def test_open_tells_a_daemon_of_the_proxy(reader, firewall, link, proxy):
    reader.daemon()
    reader.environment["LANTERNFISH_PROXY"] = f"http://ann:secret@127.0.0.1:{proxy.server_address[1]}"
    reader.ask("open", "--no-browser")
    del reader.environment["LANTERNFISH_PROXY"]
    reader.run("get", link, "--to", "room").check_returncode()
    assert proxy.carried
