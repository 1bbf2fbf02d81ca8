"""Many small transfers between users who all both download and seed, while relays and circuits fail.

python -m lab.rigs.one_relay FIRST_SEED LAST_SEED [--without-sides] [--outbound]
"""

import sys
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from functools import partial
from pathlib import Path
from unittest.mock import patch

from lab.memory_disk import MemoryDisk
from lab.rigs.recording import Auditor
from lab.rigs.rendezvous import SimulatedUser
from lab.simulator import Machine
from lab.weather import ROUGH_WITHOUT_JITTER
from lab.world import SHARED, Original, World
from lanternfish.directory import Side
from lanternfish.directory.client import PathSelector, weights
from lanternfish.host import Event
from lanternfish.rendezvous.messages import ServiceRequest
from lanternfish.store import DownloadDestination, SharedPath

USERS = 12
TRANSFER_INTERVAL_S = 0.3
FAULT_INTERVAL_S = 2.0
SEED_AFTER_SAVING_S = 3.0  # A downloader that seeds keeps seeding for this many seconds after it has saved.


@contextmanager
def without_sides() -> Iterator[None]:
    """Disables the separation of sides, so that users choose their guards from all relays."""
    weigh = weights.PathWeights.__init__

    def weigh_carelessly(self, listed):
        weigh(self, listed)
        self.guards = dict.fromkeys(Side, self.others[None])

    with (
        patch.object(weights.PathWeights, "__init__", weigh_carelessly),
        patch.object(PathSelector, "_as_guard", lambda self, relay_id: self._listed.get_reachable(relay_id)),
    ):
        yield


class TransferScenario:
    """A simulated network in which users download from each other while relays and circuits fail."""

    def __init__(self, seed: int, auditor: Auditor, outbound: bool = False) -> None:
        self.auditor = auditor
        self.world = World(seed, ROUGH_WITHOUT_JITTER, relays=8 + seed % 5 * 3)
        if outbound:
            for nat in "firewall", "symmetric", "symmetric":
                self.world.relay(nat=nat)
            self.world.settle()
        self.sim = self.world.sim
        self.random = self.world.sim.random
        self.users = [SimulatedUser(self.world) for _ in range(USERS)]
        self.originals = [Original.make(f"note{n}", [500 * 2 ** (n % 6)]) for n in range(USERS)]
        self.running: dict[tuple[Machine, str], object] = {}
        self.saved = 0
        self.sim.listeners.append(self._hear)
        for relay in self.world.relays:
            auditor.recruit(relay)
        for number, (user, original) in enumerate(zip(self.users, self.originals, strict=True)):
            auditor.follow(user.machine)
            disk = MemoryDisk()
            disk.put(SHARED / original.name, original.files)
            shared_path = SharedPath.open(SHARED / original.name, None, disk=disk)
            user.node.start_seeding(shared_path, self.sim.now, public=number % 3 == 0)

    def trade(self, transfers: int) -> None:
        self.sim.after(FAULT_INTERVAL_S, self._fault)
        started = 0
        while started < transfers:
            self.sim.run(TRANSFER_INTERVAL_S)
            number, which = self.random.sample(range(USERS), 2)
            user, uri = self.users[number], self.originals[which].uri
            if (user.machine, str(uri)) not in self.running:
                destination = DownloadDestination(uri, Path("/out"), disk=MemoryDisk())
                seed, circuits = self.random.random() < 0.3, self.random.choice([1, 1, 2])
                download = user.node.start_download(
                    uri, destination, self.sim.now, seed=seed, circuits=circuits
                )
                self.running[user.machine, str(uri)] = download
                started += 1
        self.sim.run_until(lambda: self.saved == transfers, 300, step=0.5)

    def _hear(self, machine: Machine, event: Event) -> None:
        if event["event"] == "saved":
            self.saved += 1
            self.sim.after(
                SEED_AFTER_SAVING_S, lambda: self.running.pop((machine, event["link"])).close(self.sim.now)
            )

    def _fault(self) -> None:
        self.sim.after(FAULT_INTERVAL_S, self._fault)
        relay, user = self.random.choice(self.world.relays), self.random.choice(self.users).machine
        chance = self.random.random()
        if chance < 0.1:
            self.auditor.follow(user)
        elif chance < 0.35 and all(each.running for each in self.world.relays):
            relay.wipe() if chance < 0.2 else relay.kill()
            self.sim.after(self.random.uniform(0, 15), partial(self._restart, relay))
        elif relay.running:
            for hop in list(relay.node.circuit_table._admission.hops):
                if self.random.random() < 0.5:
                    hop.destroy(self.sim.now)

    def _restart(self, relay: Machine) -> None:
        relay.restart()
        self.auditor.recruit(relay)


def audit(seed: int, transfers: int, outbound: bool = False) -> Counter[str]:
    """Runs many transfers, and counts what relays could learn about their users.

    With `outbound`, three more relays are behind NAT.
    """
    auditor = Auditor()
    with auditor.reading_everything():
        TransferScenario(seed, auditor, outbound).trade(transfers)
    connections = auditor.connections()
    return Counter(
        {
            "transfers": transfers,
            "circuits": len(auditor.trails()),
            "channels": len(connections),
            "to public seeders": sum(len(far.relays) == 1 for _, far in connections),
            "short downloader paths": sum(len(near.relays) != 3 for near, _ in connections),
            "outbound middles of downloaders": sum(near.relays[1].nat for near, _ in connections),
            "outbound relays anywhere else": sum(
                relay.nat and (place, trail.request) != (1, ServiceRequest.WAIT)
                for trail in auditor.trails()
                for place, relay in enumerate(trail.relays)
            ),
            "megabytes read": auditor.decrypted_bytes // 10**6,
            "addresses read": int(auditor.addresses_were_read()),
            "next to both ends of a channel": auditor.next_to_both_ends_of_a_connection(),
            "next to both ends of anything": auditor.next_to_both_ends_of_anything(),
            "public ends at a guard of the downloader": auditor.at_a_guard_of_the_downloader(),
            "both users known to one relay": auditor.known_to_one_relay(),
        }
    )


if __name__ == "__main__":
    total: Counter[str] = Counter()
    with without_sides() if "--without-sides" in sys.argv else nullcontext():
        for seed in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
            total.update(audit(seed, 250, "--outbound" in sys.argv))
            print(f"up to seed {seed}: {dict(total)}", flush=True)
