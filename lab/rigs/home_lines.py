"""A small network of real processes behind various NATs and firewalls. Needs root, iproute2 and nftables.

Every host is a network namespace on one isolated bridge. A host behind a router has a second namespace in
front of it, where the kernel translates addresses as it does in a home router.
"""

import contextlib
import json
import os
import shutil
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

PORT = 7400
PRIVATE_ADDRESS = "192.168.1.5"
COMMAND = (sys.executable, "-m", "lanternfish")

ONLY_REPLIES = """table inet firewall { chain in { type filter hook input priority 0;
    iifname "wan" meta l4proto udp ct state != { established, related } drop; }; }"""
MASQUERADE = """table ip nat {{ chain out {{ type nat hook postrouting priority 100;
    oifname "wan" masquerade {}; }}; }}"""
FORWARD_PORT = f"""table ip forwarding {{ chain in {{ type nat hook prerouting priority -100;
    iifname "wan" udp dport {PORT} dnat to {PRIVATE_ADDRESS}; }}; }}"""
DROP_UDP = """table {} blocked {{ chain in {{ type filter hook input priority 0;
    iifname "wan" meta l4proto udp drop; }}; }}"""
DROP_ADDRESS = """table ip moved {{ chain in {{ type filter hook prerouting priority -300;
    ip daddr {} drop; }}; }}"""

ROUTERS = {
    "cone": [MASQUERADE.format(""), ONLY_REPLIES],
    "symmetric": [MASQUERADE.format("fully-random"), ONLY_REPLIES],
    "forwarded": [MASQUERADE.format(""), ONLY_REPLIES, FORWARD_PORT],
}
FILTERS = {
    "open": [],
    "firewall": [ONLY_REPLIES],
    "no IPv4": [DROP_UDP.format("ip")],
    "no UDP": [DROP_UDP.format("inet")],
}


def can_run() -> bool:
    """Whether this machine lets us make network namespaces, and has the tools."""
    if not all(map(shutil.which, ("ip", "nft", "unshare", "nsenter"))):
        return False
    return not subprocess.run(["unshare", "--net", "nft", "list", "tables"], capture_output=True).returncode


def wait_for(condition: Callable[[], object], patience: float) -> float:
    """Waits until `condition` is true, and returns the seconds that took."""
    began = time.monotonic()
    while not condition():
        if time.monotonic() > began + patience:
            raise TimeoutError(f"still waiting after {patience} s")
        time.sleep(0.25)
    return time.monotonic() - began


class Namespace:
    """A network namespace, which lasts until `cleanup` is closed."""

    def __init__(self, cleanup: contextlib.ExitStack) -> None:
        argv = ["unshare", "--net", "sh", "-c", "echo; exec cat"]
        holder = cleanup.enter_context(subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        assert holder.stdout
        holder.stdout.readline()
        self.pid = holder.pid
        self.enter = ["nsenter", "--target", str(self.pid), "--net"]

    def ip(self, *commands: str) -> None:
        self.run("ip", "-batch", "-", stdin="\n".join(commands))

    def run(self, *argv: str, stdin: str = "") -> None:
        subprocess.run([*self.enter, *argv], input=stdin, text=True, check=True, stdout=subprocess.DEVNULL)


class Line:
    """One host and its internet connection. `kind` is a key of ROUTERS or of FILTERS."""

    def __init__(self, internet: "Internet", kind: str, command: Sequence[str]) -> None:
        self._internet = internet
        self._command = command
        number = len(internet.lines) + 1
        self.folder = internet.folder / f"host{number}"
        self.folder.mkdir()
        self.address = f"30.{number}.0.1"
        self.address6 = f"2600:{number}::1"
        self._host = self._edge = Namespace(internet.cleanup)
        if kind in ROUTERS:
            self._edge = Namespace(internet.cleanup)
            self._join_router()
        internet.bridge.ip(
            f"link add line{number} type veth peer wan netns {self._edge.pid}",
            f"link set line{number} master internet up",
        )
        self._edge.ip(
            f"address add {self.address}/8 dev wan",
            f"address add {self.address6}/16 dev wan nodad",
            "link set wan up",
        )
        self._edge.run("nft", "-f", "-", stdin="\n".join((ROUTERS | FILTERS)[kind]) + "\n")
        self._edge.run("sysctl", *(f"net.netfilter.nf_conntrack_udp_timeout{s}=30" for s in ("", "_stream")))
        self.listen = f"{PRIVATE_ADDRESS if kind in ROUTERS else self.address}:{PORT}"

    def change_address(self) -> None:
        """Changes the host's public address without telling its programs, as an internet provider may."""
        old, self.address = self.address, self.address.replace(".0.1", ".7.1")
        self._edge.ip(f"address del {old}/8 dev wan", f"address add {self.address}/8 dev wan")
        # Packets to the old address are dropped explicitly, because other hosts still have it in their ARP
        # caches, and the router would forward them.
        self._edge.run("nft", "-f", "-", stdin=DROP_ADDRESS.format(old))

    def ask(self, *argv: str) -> str:
        full = [*self._host.enter, *self._command, *argv]
        return subprocess.run(
            full, env=self._environment(), capture_output=True, text=True, check=True
        ).stdout

    def start(self, *argv: str) -> subprocess.Popen[bytes]:
        full = [*self._host.enter, *self._command, *argv, "--json"]
        with open(self.folder / "events", "ab") as events:
            process = subprocess.Popen(full, env=self._environment(), stdout=events, cwd=self.folder)
        self._internet.cleanup.enter_context(process)
        self._internet.cleanup.callback(process.kill)
        return process

    def said(self, kind: str) -> list[dict[str, Any]]:
        *lines, _unfinished = (self.folder / "events").read_text().split("\n")
        return [event for event in map(json.loads, lines) if event["event"] == kind]

    def status(self) -> dict[str, Any]:
        status: dict[str, Any] = json.loads(self.ask("status", "--json"))
        return status

    def _join_router(self) -> None:
        self._edge.ip(
            f"link add lan type veth peer wan netns {self._host.pid}",
            "address add 192.168.1.1/24 dev lan",
            "link set lan up",
        )
        self._edge.run("sysctl", "net.ipv4.ip_forward=1")
        self._host.ip(
            f"address add {PRIVATE_ADDRESS}/24 dev wan",
            "link set wan up",
            "route add default via 192.168.1.1",
        )

    def _environment(self) -> dict[str, str]:
        network = self._internet.folder / "network.toml"
        return os.environ | {
            "LANTERNFISH_HOME": str(self.folder / "home"),
            "LANTERNFISH_NETWORK": str(network),
        }


class Internet:
    """An isolated network of namespaces, with three running authorities and any hosts added later."""

    def __init__(
        self,
        cleanup: contextlib.ExitStack,
        folder: Path,
        *,
        testing: bool = True,
        directories: Sequence[Sequence[str]] = (COMMAND,) * 3,
    ) -> None:
        self.cleanup = cleanup
        self.folder = folder
        self.lines: list[Line] = []
        self.bridge = Namespace(cleanup)
        self.bridge.ip("link add internet type bridge", "link set internet up")
        self.directories = [self.line("open", command) for command in directories]
        members = []
        for line in self.directories:
            key = line.ask("directory", "keygen").strip()
            members += ["--directory", f"{key}@{line.listen},[{line.address6}]:{PORT}"]
        network = self.directories[0].ask("network", "create", *members, *["--testing"] * testing)
        (folder / "network.toml").write_text(network)
        for line in self.directories:
            line.start("directory", "run", "--listen", line.listen, "--listen6", f"[{line.address6}]:{PORT}")

    def line(self, kind: str, command: Sequence[str] = COMMAND) -> Line:
        self.lines.append(Line(self, kind, command))
        return self.lines[-1]

    def relay(self, kind: str, side: str, command: Sequence[str] = COMMAND) -> Line:
        line = self.line(kind, command)
        second = ["--listen6", f"[{line.address6}]:{PORT}"] if kind == "open" else []
        line.start("relay", "--listen", line.listen, *second, "--upload", "10Mbit", "--side", side)
        return line

    def share(self, size: int, command: Sequence[str] = COMMAND) -> str:
        """Starts a public seeder of one file, and returns its link."""
        line = self.line("open", command)
        (line.folder / "talk").write_bytes(os.urandom(size))
        line.start("share", "talk", "--public")
        wait_for(lambda: line.said("sharing"), 120)
        return str(line.said("sharing")[0]["link"])
