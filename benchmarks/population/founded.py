"""A network without `--testing` whose relays are listed from the start, which saves hours of founding."""

from collections.abc import Callable

from lab import MBIT, Machine
from lab.population import RELAY_KINDS
from lab.processor import Computer
from lab.rigs.directory import consensus_of, secret
from lab.shards import Shard
from lab.simulator import SOCKET_BUFFER
from lanternfish.crypto import PrivateKey
from lanternfish.directory import AuthoritySecret, Network, Relay, Side, show_address
from lanternfish.directory.client.client import MEMORY
from lanternfish.directory.relay import onion_keys
from lanternfish.directory.relays import ONION_KEY
from lanternfish.host import Host, Node
from lanternfish.node.authority import AuthorityNode
from lanternfish.node.relay import RelayNode
from lanternfish.wire import NO_EXTENSIONS

STARTING = 20  # over which the relays come up


class Founded:
    def __init__(
        self,
        sim: Shard,
        relays: int,
        *,
        scale: float = 1,
        relay_cores: float = 1,
        authority_cores: float = 1,
        authority_rate: float = 100 * MBIT,
        list_age: float = 0,
    ) -> None:
        """`scale` multiplies the relays' links, processors and socket buffers."""
        self.sim, self._list_age = sim, list_age
        self.authorities = [self._computer(name, authority_rate, authority_rate, 0.1) for name in "abc"]
        self.network = Network.create(
            f"{AuthoritySecret(secret(machine.name)).public.word}@{show_address(machine.address)}"
            for machine in self.authorities
        )
        self.relays: dict[Machine, Relay] = {}
        keys = {}
        for number in range(relays):
            _, up, down, buffer_ms = sim.random.choices(RELAY_KINDS, [kind[0] for kind in RELAY_KINDS])[0]
            up, down = (sim.random.uniform(*mbit) * MBIT * scale for mbit in (up, down))
            machine = self._computer(f"relay{number}", up, down, buffer_ms / 1000)
            machine.cores, machine.socket_buffer = relay_cores * scale, round(SOCKET_BUFFER * scale)
            keys[machine], side = PrivateKey.generate(sim.random), sim.random.choice(list(Side))
            onion_key = PrivateKey.generate(sim.random)
            machine.memory[onion_keys.MEMORY] = bytes(16) + onion_key.secret
            extensions = NO_EXTENSIONS | {ONION_KEY: onion_key.public}
            self.relays[machine] = Relay(
                keys[machine].public, machine.address, side, round(up), extensions=extensions
            )
        self.document = consensus_of(self.relays.values(), network=self.network).document()
        for machine in self.authorities:
            machine.cores = authority_cores
            self.start(machine, 0, self._authority(secret(machine.name), authority_rate))
        for machine, relay in self.relays.items():
            self.start(machine, sim.random.uniform(0, STARTING), self._relay(keys[machine], relay))

    def start(
        self, machine: Machine, after: float, make: Callable[[Host, float], Node], *, cold: bool = False
    ) -> None:
        """Unless it is `cold`, the node remembers the list. Other shards' machines are left alone."""

        def start(_: None) -> None:
            machine.start(make)
            machine._end_turn()

        machine.clock_error = self._list_age
        if not cold:
            machine.memory[MEMORY] = self.document
        if self.sim.owns(machine):
            self.sim._schedule(self.sim.now + after, start, None)  # `after` would visit every machine

    def _computer(self, name: str, up: float, down: float, buffer: float) -> Machine:
        return self.sim.machine(name, up=up, down=down, buffer=buffer, kind=Computer)

    def _authority(self, key: bytes, rate: float) -> Callable[[Host, float], Node]:
        return lambda host, now: AuthorityNode(host, self.network, key, now, rate)

    def _relay(self, key: PrivateKey, relay: Relay) -> Callable[[Host, float], Node]:
        return lambda host, now: RelayNode(
            host, self.network, key, relay.address, relay.capacity, relay.side, now
        )
