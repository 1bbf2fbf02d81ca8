"""Which machine runs which member, and when. Every machine works this out alone, and gets the same answer."""

import hashlib
import itertools
from collections.abc import Sequence
from random import Random

from lab.workload import Cast, Fault, Member, Role
from lanternfish.directory import Network, format_address, public_key_text
from lanternfish.wire import Address

CLERK_PORT, FIRST_PORT = 9999, 10_000
PORTS = range(FIRST_PORT, 16_000)  # These are well below the system's ephemeral ports.

# When each role starts, as shares of the warm-up that comes before the workload's time zero.
ARRIVALS: dict[Role, tuple[float, float]] = {
    "directory": (1, 1),
    "relay": (0.8, 1),
    "seeder": (0.2, 0.45),
    "idler": (0, 0.45),
}


class Layout:
    """Assigns the nodes of a workload to machines, and gives each node its start time and its faults."""

    def __init__(self, cast: Cast, machines: int, warmup_s: float = 0) -> None:
        self.cast = cast
        self.machines: list[list[Member]] = [[] for _ in range(machines)]
        random = Random(f"{cast.seed} layout")
        seeders = cast.of("seeder")
        random.shuffle(seeders)  # Otherwise a collection's seeders would fail together on adjacent machines.
        # Relays are dealt out in order of speed, so that every machine gets about the same work.
        dealt = cast.of("directory") + sorted(cast.of("relay"), key=lambda relay: -relay.up_mbit)
        dealt += seeders + cast.of("downloader") + cast.of("idler")
        for machine, member in zip(itertools.cycle(self.machines), dealt):
            machine.append(member)
        if len(self.machines[0]) > len(PORTS):
            raise ValueError(f"one machine can run {len(PORTS)} nodes at most: use more machines")
        for member in dealt:
            if member.role in ARRIVALS:
                member.start_s = -warmup_s * random.uniform(*ARRIVALS[member.role])
        for fault in sorted(cast.workload.faults, key=lambda fault: fault.at_s):
            self._aim(fault, random)

    def network(self, hosts: Sequence[str]) -> Network:
        words = [
            f"{public_key_text(secret(member))}@{format_address(address(host, index))}"
            for host, members in zip(hosts, self.machines, strict=True)
            for index, member in enumerate(members)
            if member.role == "directory"
        ]
        return Network.create(words, testing=True)

    def _aim(self, fault: Fault, random: Random) -> None:
        """Chooses a fault's victims. No machine knows which nodes are busiest, so the fastest are taken."""
        members = [
            member
            for member in self.cast.of(fault.role)
            if member.start_s <= fault.at_s and member.capacity(fault.at_s)[0]
        ]
        random.shuffle(members)
        if fault.pick == "busiest":
            members.sort(key=lambda member: -member.up_mbit)
        for member in members[: fault.count]:
            member.outages.append(self.cast.outage(fault))


def address(host: str, index: int) -> Address:
    return host, FIRST_PORT + index


def secret(member: Member, generation: int = 0) -> bytes:
    """Returns a node's secret key. Anyone can derive it, so a lab's network is for tests only."""
    return hashlib.sha256(f"lanternfish lab {member.name} {generation}".encode()).digest()
