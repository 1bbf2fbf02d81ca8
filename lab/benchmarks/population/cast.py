"""The machines of a large simulated network, which run production nodes without `--testing`."""

import itertools
import time

from lab import MBIT, Simulator
from lab.simulator import Machine
from lab.weather import ROUGH
from lanternfish.crypto import PrivateKey
from lanternfish.directory import Network, Side, format_address, public_key_text, relay_id
from lanternfish.manifest import ShareUri
from lanternfish.node.authority import AuthorityNode
from lanternfish.node.relay import RelayNode
from lanternfish.node.user import UserNode
from lanternfish.rendezvous import SeederDescriptor
from lanternfish.rendezvous.client import SeederLookup
from lanternfish.rendezvous.service import OfferedCollection, SeederListener

SLOWEST, FASTEST, PARETO_SHAPE = 5 * MBIT, 150 * MBIT, 0.8

# The seconds allowed for founding the network. A vote's size is limited, so the consensus grows by only a few
# hundred relays per period.
FOUNDING = 100 * 60


class Population:
    """A simulated network of thousands of relays, with real timers, whose relays can be replaced."""

    def __init__(self, seed: int, relays: int) -> None:
        self.sim = Simulator(seed, ROUGH, public=True)
        # The machines of the relays that are still running, by relay id.
        self.relays: dict[bytes, Machine] = {}
        self.cpu: dict[Machine, float] = {}  # The processor seconds that each authority has used.
        self._numbers = itertools.count()
        secrets = {self.machine(100 * MBIT, 100 * MBIT): self.sim.random.randbytes(32) for _ in range(3)}
        self.authorities = list(secrets)
        self.network = Network.create(
            f"{public_key_text(s)}@{format_address(m.address)}" for m, s in secrets.items()
        )
        for machine, secret in secrets.items():
            machine.start(lambda host, now, secret=secret: AuthorityNode(host, self.network, secret, now))
            self._time(machine)
        for started in range(relays):
            self.add_relay()
            if started % 10 == 0:
                self.sim.run(1)
        self.sim.run(FOUNDING)

    def machine(self, up: float, down: float, nat: bool = False) -> Machine:
        return self.sim.machine(str(next(self._numbers)), up=up, down=down, buffer=0.25, nat=nat)

    def remove(self, machine: Machine) -> None:
        machine.kill()
        del self.sim.machines[machine.name], machine.host
        machine.memory.clear()

    def add_relay(self) -> None:
        random = self.sim.random
        tail = random.random() * (1 - (SLOWEST / FASTEST) ** PARETO_SHAPE)
        up, side = SLOWEST * (1 - tail) ** (-1 / PARETO_SHAPE), list(Side)[len(self.relays) % 2]
        key = PrivateKey(random.randbytes(32))
        machine = self.relays[relay_id(key.public)] = self.machine(up, 4 * up)
        side = random.choice(list(Side)) if self.sim.now > FOUNDING else side
        machine.start(lambda host, now: RelayNode(host, self.network, key, machine.address, up, side, now))

    def replace_a_relay(self) -> None:
        """Kills a random relay without warning, and starts a new relay in its place."""
        self.remove(self.relays.pop(self.sim.random.choice(list(self.relays))))
        self.add_relay()

    def _time(self, machine: Machine) -> None:
        self.cpu[machine] = 0.0

        def timed(function):
            def wrapper(*arguments):
                started = time.thread_time()
                function(*arguments)
                self.cpu[machine] += time.thread_time() - started

            return wrapper

        machine.node.receive = timed(machine.node.receive)
        machine.host.timers.fire_due_timers = timed(machine.host.timers.fire_due_timers)


class User:
    """A user's node on its own machine in a large simulated network."""

    def __init__(self, population: Population, up: float = 10 * MBIT, down: float = 50 * MBIT) -> None:
        self.population = population
        self.machine = population.machine(up, down, nat=True)
        self.node = self.machine.start(lambda host, now: UserNode(host, population.network, now))
        self.started = population.sim.now

    def listen(self, public: bool) -> SeederListener:
        host = self.machine.host
        return SeederListener(
            host,
            self.node.circuit_manager(Side.SEED),
            self.node.directory_client,
            host.random.randbytes(32),
            public,
        )

    def search(self, uri: ShareUri, on_descriptor, now: float) -> SeederLookup:
        return SeederLookup(
            self.machine.host,
            self.node.circuit_manager(Side.DOWNLOAD),
            self.node.directory_client,
            uri,
            now,
            on_descriptor,
        )


def offer(listener: SeederListener, uri: ShareUri, complete: bool, now: float) -> OfferedCollection:
    """Offers a collection that accepts every downloader, and closes each connection after ten seconds."""

    def on_open(connection, now: float) -> None:
        connection.set_callbacks(lambda *_: None, lambda now: None)
        listener._host.timer(connection.circuit.close, now + 10)

    return listener.offer(
        uri, complete, now, admit=lambda *_: b"", on_open=on_open, on_findable=lambda now: None
    )


def is_live(descriptor: SeederDescriptor, offer: OfferedCollection, population: Population) -> bool:
    """Whether a descriptor names an introduction circuit that is still open, at a running relay."""
    return any(
        box in offer.descriptor.intro_circuits and box.relay_id in population.relays
        for box in descriptor.intro_circuits
    )
