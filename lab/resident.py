"""One member of a cast, in a process of its own: the production node and driver, on an emulated link."""

import math
import os
import re
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

from lab.access import EmulatedUdp
from lab.activities import download_activity, relay_activity
from lab.internet import MBIT, Weather
from lab.layout import PORTS, secret
from lab.records import Recorder
from lab.workload import Member
from lanternfish.crypto import PrivateKey
from lanternfish.directory import Network, Side
from lanternfish.directory.keys import SAVED_SINCE_KEYGEN_KEY
from lanternfish.host import SAVED_CONSENSUS_KEY as RELAY_LIST
from lanternfish.host import Event, Node
from lanternfish.manifest import ShareUri
from lanternfish.node.authority import AuthorityNode
from lanternfish.node.relay import RelayNode
from lanternfish.node.user import UserNode
from lanternfish.runtime.driver import EventLoopDriver
from lanternfish.runtime.saved_state import SavedState
from lanternfish.store import DownloadDestination, SharedPath
from lanternfish.swarm.download.download import Download
from lanternfish.wire import Address

MEMORY_FILE = "memory.sqlite"
OBSERVATION_GAP_S = 0.5, 1.5  # It varies, so that it cannot fall into step with the node's own timers.
FAREWELL_TIME = 1.0  # A downloader that does not seed has this many seconds to close its circuits.


@dataclass(frozen=True)
class Site:
    """What the residents of one machine have in common."""

    network: Network
    weather: Weather
    seed: int
    homes: Path
    originals: Path
    links: dict[str, ShareUri]
    recorder: Recorder
    sample_s: float


class Resident:
    """Runs one node in the current process, and records its events and its use of resources."""

    def __init__(self, site: Site, member: Member, address: Address) -> None:
        self._site = site
        self._member = member
        self._parent = os.getppid()
        self._home = site.homes / member.name
        self._home.mkdir(parents=True, exist_ok=True)
        self._udp = EmulatedUdp(address, member, site.weather, site.seed)
        memory = SavedState(self._home / MEMORY_FILE)
        if member.role == "idler" and not memory.load():
            memory.queue_for_saving(_borrowed_list(site.homes))
            memory.save()
        self._driver = EventLoopDriver(self._udp, memory)
        self._driver.listeners.append(self._hear)
        self._download: Download | None = None
        self._seconds = dict.fromkeys(("observed_s", "disk_s", "connection_s"), 0.0)
        self._waits: defaultdict[str, float] = defaultdict(float)
        self._capacity: defaultdict[str, float] = defaultdict(float)  # A relay's bytes, used and unused.
        self._observed_at, self._observed_bytes = self._driver.now(), 0
        self._observe_timer = self._driver.host.timer(self._observe)
        if member.role != "idler":
            self._observe_timer.set(self._observed_at)
        self._node = self._assemble(address, self._driver.now())
        self._sample_timer = self._driver.host.timer(self._sample, self._driver.now())
        self._shape_timer = self._driver.host.timer(self._shape, self._driver.now())

    def run(self) -> None:
        self._driver.run(self._udp.attach(self._node, PORTS, stamped=True))
        self._sample(self._driver.now())

    def _assemble(self, address: Address, now: float) -> Node:
        site, member, host = self._site, self._member, self._driver.host
        if member.role == "directory":
            host.save_value(SAVED_SINCE_KEYGEN_KEY, b"\1")
            return AuthorityNode(host, site.network, secret(member), now)
        if member.role == "relay":
            wipes = sum(at <= site.recorder.now() for at in member.wiped_at)
            identity = PrivateKey(secret(member, wipes))
            return RelayNode(
                host, site.network, identity, address, member.up_mbit * MBIT, Side(member.side), now
            )
        user = UserNode(host, site.network, now)

        def note_first_list(now: float) -> None:
            user.directory_client.listeners.remove(note_first_list)
            host.report("online")

        user.directory_client.listeners.append(note_first_list)
        if user.directory_client.current:
            note_first_list(now)
        if member.role == "idler":
            user.circuit_manager(Side.DOWNLOAD)  # An idle user needs guards to fetch relay lists.
        for name in member.collections:
            if member.role == "seeder":
                shared_path = SharedPath.open(site.originals / name, site.originals / ".hashes")
                user.start_seeding(shared_path, self._driver.now(), public=member.public)
            else:
                uri = site.links[name]
                destination = DownloadDestination(uri, self._home / "out")
                self._download = user.start_download(
                    uri, destination, now, seed=member.stay, background=member.patient
                )
        return user

    def _hear(self, event: Event, now: float) -> None:
        self._site.recorder.write(self._member.name, **event)
        if event["event"] == "saved" and not self._member.stay:
            self._driver.stop(now + FAREWELL_TIME)

    def _shape(self, now: float) -> None:
        t = self._site.recorder.now()
        self._udp.shape(*self._member.capacity(t))
        changes = (at for outage in self._member.outages for at in (outage.start_s, outage.end_s) if at > t)
        self._shape_timer.set(now + min(changes, default=math.inf) - t)

    def _observe(self, now: float) -> None:
        """Charges the time since the last observation to whatever the node is doing now."""
        node, download = self._node, self._download
        seconds, self._observed_at = now - self._observed_at, now
        self._observe_timer.set(now + self._driver.host.random.uniform(*OBSERVATION_GAP_S))
        self._seconds["observed_s"] += seconds
        self._seconds["disk_s"] += seconds * bool(self._driver._workers._running)
        if isinstance(node, RelayNode):
            sent, self._observed_bytes = self._udp.up.bytes - self._observed_bytes, self._udp.up.bytes
            offered = seconds * self._member.capacity(self._site.recorder.now())[0] * MBIT
            self._capacity["sent"] += sent
            self._capacity[f"unused, {relay_activity(node)}"] += offered - sent
        elif isinstance(node, UserNode) and download and not download.saved:
            self._waits[download_activity(node, download, now)] += seconds
            self._seconds["connection_s"] += seconds * len(
                download.fetch.pool.connections if download.fetch else ()
            )

    def _sample(self, now: float) -> None:
        if os.getppid() != self._parent:
            self._driver.stop(now)
        udp = self._udp
        peak_kib = re.findall(r"VmHWM:\s*(\d+)", Path("/proc/self/status").read_text())[0]
        self._site.recorder.write(
            self._member.name,
            event="sample",
            peak_mib=int(peak_kib) / 1024,
            cpu_s=time.process_time(),
            runnable_s=int(Path("/proc/self/schedstat").read_text().split()[1]) / 1e9,
            **self._seconds,
            waits=self._waits,
            capacity=self._capacity,
            sent=udp.up.bytes,
            received=udp.down.bytes,
            released=udp.in_transit.released,
            late=udp.in_transit.late,
            drops=self._driver.host.drops,
            status=self._node.status(now) if self._member.role != "idler" else {},
        )
        self._sample_timer.set(now + self._site.sample_s * (3 if self._member.role == "idler" else 1))


def _borrowed_list(homes: Path) -> dict[str, bytes]:
    """Idle users are not newcomers. Each begins with a recent list, as if from its last visit."""
    for home in homes.glob("relay*"):
        if consensus := SavedState(home / MEMORY_FILE).load().get(RELAY_LIST):
            return {RELAY_LIST: consensus}
    return {}
