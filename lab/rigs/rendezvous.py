"""Simulated users that only perform lookups and rendezvous, on a network of production relays."""

import hashlib
from collections.abc import Callable

from lab import MBIT
from lab.simulator import Machine
from lab.world import World
from lanternfish.directory import Side
from lanternfish.host import Host
from lanternfish.manifest import ShareUri
from lanternfish.node.user import UserNode
from lanternfish.rendezvous import Connection, SeederDescriptor
from lanternfish.rendezvous.client import RendezvousCircuit, SeederLookup
from lanternfish.rendezvous.service import OfferedCollection, SeederListener
from lanternfish.rendezvous.topic import Topic, topic_day_number


def uri_for(name: object) -> ShareUri:
    return ShareUri(hashlib.sha256(str(name).encode()).digest(), 1)


URI = uri_for("talk")


class SimulatedUser:
    """A user's node on a simulated machine, with the connections that it has opened."""

    def __init__(self, world: World, clock_error: float = 0) -> None:
        self.world = world
        self.sim = world.sim
        self.machine = self.sim.machine(
            f"user{len(self.sim.machines)}", up=20 * MBIT, down=100 * MBIT, nat=True
        )
        self.machine.clock_error = clock_error
        self.node = self.machine.start(lambda host, now: UserNode(host, world.network, now))
        self.connections: list[Connection] = []

    @property
    def host(self) -> Host:
        return self.machine.host


class Seeder(SimulatedUser):
    """A simulated user that announces collections and accepts connections, but serves no data."""

    def __init__(self, world: World, public: bool = False, clock_error: float = 0) -> None:
        super().__init__(world, clock_error)
        self.public = public
        self.hellos: list[bytes] = []
        self.findable: list[ShareUri] = []
        self._listen()

    def _listen(self) -> None:
        self.node._hide_unless(self.public)
        self.circuits = self.node.circuit_manager(Side.SEED)
        self.secret = hashlib.sha256(self.machine.name.encode()).digest()
        self.listener = SeederListener(
            self.host, self.circuits, self.node.directory_client, self.secret, self.public
        )

    def restart(self) -> None:
        self.node = self.machine.restart()
        self._listen()

    def offer(self, uri: ShareUri = URI, complete: bool = True) -> OfferedCollection:
        def admit(hello: bytes, now: float) -> bytes:
            self.hellos.append(hello)
            return b"welcome, " + hello

        return self.listener.offer(
            uri,
            complete,
            self.sim.now,
            admit=admit,
            on_open=lambda connection, now: self.connections.append(connection),
            on_findable=lambda now: self.findable.append(uri),
        )


class Downloader(SimulatedUser):
    """A simulated user that looks up seeders and connects to them, but downloads no data."""

    def __init__(self, world: World, uri: ShareUri = URI, clock_error: float = 0) -> None:
        super().__init__(world, clock_error)
        self.uri = uri
        self.peers: dict[bytes, SeederDescriptor] = {}
        self.failures: list[str] = []
        self.invited = 0
        self.circuits = self.node.circuit_manager(Side.DOWNLOAD)

    def search(self) -> "Downloader":
        def found(descriptor: SeederDescriptor, now: float) -> None:
            self.peers[descriptor.key] = descriptor

        self.finder = SeederLookup(
            self.host, self.circuits, self.node.directory_client, self.uri, self.sim.now, found
        )
        return self

    def meet(
        self,
        descriptor: SeederDescriptor,
        hello: bytes = b"hello",
        via: Callable[[bytes, float], None] | None = None,
    ) -> RendezvousCircuit:
        def ready(rendezvous: RendezvousCircuit, now: float) -> None:
            self.invited += 1
            rendezvous.invite(
                descriptor,
                self.uri,
                hello,
                now,
                via=via,
                on_open=lambda connection, now: self.connections.append(connection),
            )

        def failed(rendezvous: RendezvousCircuit, now: float) -> None:
            self.failures.append(rendezvous.cause)

        return RendezvousCircuit(
            self.host,
            self.circuits,
            self.sim.now,
            seed_side=descriptor.public,
            on_ready=ready,
            on_failed=failed,
        )

    def reach(self, key: bytes, timeout: float = 30) -> float:
        """Finds a seeder and opens one connection to it, retrying as a download would.

        Returns the virtual seconds that this took.
        """
        started, opened = self.sim.now, len(self.connections)
        self.sim.run_until(lambda: key in self.peers, timeout)
        while len(self.connections) == opened:
            failed = len(self.failures)
            self.meet(self.peers[key])
            self.sim.run_until(
                lambda: len(self.connections) > opened or len(self.failures) > failed,  # noqa: B023
                started + timeout - self.sim.now,
            )
        return self.sim.now - started


def machine_of(world: World, relay_id: bytes) -> Machine:
    listed = next(m for m in world.relays if m.running).node.directory_client.current.get_reachable(relay_id)
    return next(machine for machine in world.relays if machine.address == listed.address)


def topic_of(world: World, uri: ShareUri = URI) -> Topic:
    return Topic.for_day(uri, topic_day_number(uri, world.authorities[0].host.unix_time(world.sim.now)))


def ring_of(world: World, count: int = 4, uri: ShareUri = URI) -> list[Machine]:
    relays = next(m for m in world.relays if m.running).node.directory_client.current
    topic = topic_of(world, uri)
    return [machine_of(world, relay.id) for relay in relays.ring_successors(topic.day, topic.position, count)]
