"""Whole networks of production nodes in the simulator, with their disks in memory.

world = World(seed, Weather(rtt=(0.08, 0.3), loss=0.03), relays=12)
talk = Original.make("talk", [1_000_000, 0, 500])
world.seeder(talk)
reader = world.downloader(talk)
world.sim.run_until(lambda: reader.saved_at)
"""

from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from itertools import cycle
from pathlib import Path
from typing import Any

from lab import originals
from lab.internet import MBIT, Weather
from lab.memory_disk import MemoryDisk
from lab.simulator import CALM, Machine, Nat, Simulator, Tap
from lanternfish.crypto import PrivateKey
from lanternfish.directory import Network, Side, format_address, public_key_text
from lanternfish.directory.keys import SAVED_SINCE_KEYGEN_KEY
from lanternfish.host import Event, Host, Node
from lanternfish.manifest import ShareUri
from lanternfish.node.authority import AuthorityNode
from lanternfish.node.relay import RelayNode
from lanternfish.node.user import UserNode
from lanternfish.store import DownloadDestination, SharedPath

SHARED, HASHES, OUT = Path("/shelf"), Path("/hashes"), Path("/out")
SETTLING_TIME = 300


@dataclass(frozen=True)
class Original:
    """A generated test collection, with the correct contents that downloads are compared against."""

    name: str
    files: dict[str, bytes] = field(repr=False)
    uri: ShareUri

    @classmethod
    def make(cls, name: str, sizes: Sequence[int]) -> "Original":
        files = {
            originals.file_path(n): b"".join(originals.content(name, n, size)) for n, size in enumerate(sizes)
        }
        return cls.of(name, files)

    @classmethod
    def of(cls, name: str, files: dict[str, bytes]) -> "Original":
        disk = MemoryDisk()
        disk.put(SHARED / name, files)
        return cls(name, files, SharedPath.open(SHARED / name, None, disk=disk).manifest.uri)

    def packable(self, *bits_per_byte: int) -> "Original":
        """Returns a copy whose files, in turn, keep only so many bits of each byte."""
        masks = cycle(bytes(value % 2**kept for value in range(256)) for kept in bits_per_byte)
        return self.of(self.name, {path: data.translate(next(masks)) for path, data in self.files.items()})


class User:
    """A simulated seeder or downloader.

    It raises an error, which ends the run, as soon as it saves wrong bytes or loses verified ones.
    """

    download: Any  # The download that the running node's `get` returned.

    def __init__(self, machine: Machine, wanted: Original | None = None) -> None:
        self.machine = machine
        self.wanted = wanted
        self.disk = MemoryDisk()
        self.seedings: list[Any] = []  # The seedings that the running node's `share` returned.
        # The most bytes verified so far. A test that damages the disk must reset this to zero.
        self.verified = 0
        self.saved_at: float | None = None

    def wipe(self) -> None:
        self.machine.wipe()
        if self.wanted:
            self.disk, self.verified = MemoryDisk(), 0

    def check(self, whole: bool = False) -> None:
        """Raises an error if any file under the collection's final name differs from the original."""
        assert self.wanted
        root = OUT / self.wanted.name
        found = self.disk.contents(root) if self.disk.stat(root) else {}
        if not found.items() <= self.wanted.files.items() or (whole and len(found) < len(self.wanted.files)):
            raise AssertionError(f"{self.machine.name} has wrong or missing files")

    def hear(self, event: Event) -> None:
        if event["event"] == "progress":
            if event["verified_bytes"] < self.verified:
                raise AssertionError(f"{self.machine.name} lost verified bytes")
            self.verified = event["verified_bytes"]
        elif event["event"] == "saved":
            self.check(whole=True)
            self.saved_at = self.saved_at or event["at"]


class World:
    """A simulated network of authorities, relays and users.

    Rates are in bytes per second, and `Machine` has the methods that inject faults.
    """

    def __init__(
        self,
        seed: int,
        weather: Weather = CALM,
        *,
        relays: int = 12,
        authorities: int = 3,
        taps: Iterable[Tap] = (),
        testing: bool = True,
        sim: Simulator | None = None,
    ) -> None:
        """Starts a network, and returns once its relays are listed.

        For relays of different speeds, pass `relays=0`, add them with `relay`, and call `settle`. Without
        `testing`, the directory keeps its real periods, so a relay takes longer to be listed than that waits.
        """
        self.sim = sim or Simulator(seed, weather, public=not testing)
        self.sim.taps += taps
        self.sim.listeners.append(self._hear)
        self.relays: list[Machine] = []
        self.users: dict[Machine, User] = {}
        self._counts: Counter[str] = Counter()
        self.authorities = [
            self._machine("directory", 100 * MBIT, 100 * MBIT, 0.25) for _ in range(authorities)
        ]
        secrets = {machine: self.sim.random.randbytes(32) for machine in self.authorities}
        words = [
            f"{public_key_text(secret)}@{format_address(machine.address)}"
            for machine, secret in secrets.items()
        ]
        self.network = Network.create(words, testing=testing)
        for machine, secret in secrets.items():
            self._start_authority(machine, secret)
        for _ in range(relays):
            self.relay()
        self.settle()

    def relay(
        self,
        *,
        up: float = 20 * MBIT,
        down: float = 100 * MBIT,
        buffer: float = 0.25,
        side: Side | None = None,
        nat: Nat = "",
    ) -> Machine:
        machine = self._machine("relay", up, down, buffer)
        machine.hide(nat)
        its_side = side or (Side.SEED, Side.DOWNLOAD)[len(self.relays) % 2]
        self.relays.append(machine)

        def make(host: Host, now: float) -> Node:
            # The relay's key is kept in its saved state, so that a wiped relay returns with a new identity.
            secret = machine.memory.setdefault("identity", host.random.randbytes(32))
            return RelayNode(host, self.network, PrivateKey(secret), machine.address, up, its_side, now)

        machine.start(make)
        return machine

    def seeder(
        self,
        *shared: Original,
        public: bool = False,
        up: float = 20 * MBIT,
        down: float = 100 * MBIT,
        buffer: float = 0.25,
        **options: Any,
    ) -> User:
        """Adds a user who seeds the given collections. With no collections, the user is simply online."""
        user = self._user("seeder", up, down, buffer)
        for original in shared:
            user.disk.put(SHARED / original.name, original.files)

        def make(host: Host, now: float) -> Node:
            user.disk.kill()
            node = UserNode(host, self.network, now)
            if not shared:
                # This gives the idle user guards, through which it keeps its consensus up to date.
                node.circuit_manager(Side.DOWNLOAD)
            shared_paths = [
                SharedPath.open(SHARED / original.name, HASHES, disk=user.disk) for original in shared
            ]
            user.seedings = [
                node.start_seeding(shared_path, now, public=public, **options) for shared_path in shared_paths
            ]
            return node

        user.machine.start(make)
        return user

    def downloader(
        self,
        wanted: Original,
        *,
        up: float = 20 * MBIT,
        down: float = 100 * MBIT,
        buffer: float = 0.25,
        **options: Any,
    ) -> User:
        """Adds a user who downloads `wanted`. `options` are passed to `UserNode.start_download`."""
        user = self._user("downloader", up, down, buffer, wanted)

        def make(host: Host, now: float) -> Node:
            user.disk.kill()
            node = UserNode(host, self.network, now)
            user.download = node.start_download(
                wanted.uri, DownloadDestination(wanted.uri, OUT, disk=user.disk), now, **options
            )
            return node

        user.machine.start(make)
        return user

    def settle(self) -> None:
        """Runs until every running relay is listed, and every seeder can be found."""

        def settled() -> bool:
            return all(relay.reported("ready") for relay in self.relays if relay.running) and all(
                len(user.machine.reported("sharing")) >= len(user.seedings) for user in self.users.values()
            )

        self.sim.run_until(settled, SETTLING_TIME, step=0.1)

    def _start_authority(self, machine: Machine, secret: bytes) -> None:
        machine.memory[SAVED_SINCE_KEYGEN_KEY] = b"\1"
        machine.start(lambda host, now: AuthorityNode(host, self.network, secret, now))

    def _machine(self, role: str, up: float, down: float, buffer: float, nat: bool = False) -> Machine:
        self._counts[role] += 1
        return self.sim.machine(f"{role}{self._counts[role] - 1}", up=up, down=down, buffer=buffer, nat=nat)

    def _user(self, role: str, up: float, down: float, buffer: float, wanted: Original | None = None) -> User:
        user = User(self._machine(role, up, down, buffer, nat=True), wanted)
        self.users[user.machine] = user
        return user

    def _hear(self, machine: Machine, event: Event) -> None:
        if machine in self.users:
            self.users[machine].hear(event)
