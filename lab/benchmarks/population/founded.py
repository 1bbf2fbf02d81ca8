"""A network without `--testing` whose relays are listed from the start, which saves hours of founding."""

from collections.abc import Callable
from random import Random

from lab import MBIT, Machine
from lab.population import RELAY_KINDS
from lab.processor import CpuLimitedMachine
from lab.rigs.directory import consensus_of, secret, seen_outbound
from lab.shards import Shard
from lab.simulator import SOCKET_BUFFER
from lanternfish.crypto import PrivateKey
from lanternfish.directory import AuthoritySecret, Network, Relay, Side, format_address
from lanternfish.directory.relays import ONION_KEY_EXTENSION_TYPE
from lanternfish.host import SAVED_CONSENSUS_KEY, SAVED_ONION_KEYS_KEY, Host, Node
from lanternfish.node.authority import AuthorityNode
from lanternfish.node.relay import RelayNode
from lanternfish.wire import NO_EXTENSIONS

RELAY_START_PERIOD_S = 20  # The relays start at random times within this many seconds.


class PrelistedNetwork:
    """A simulated network whose relays are already listed at the start, with limited processors."""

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
        hidden: float = 0,
    ) -> None:
        """`scale` multiplies the relays' links, processors and socket buffers.

        `hidden` is the capacity of additional relays behind symmetric NAT, as a fraction of the other relays'
        capacity.
        """
        self.sim = sim
        self._list_age = list_age
        self.authorities = [self._computer(name, authority_rate, authority_rate, 0.1) for name in "abc"]
        self.network = Network.create(
            f"{AuthoritySecret(secret(machine.name)).public.as_text}@{format_address(machine.address)}"
            for machine in self.authorities
        )
        self.relays: dict[Machine, Relay] = {}
        self._keys: dict[Machine, PrivateKey] = {}
        for number in range(relays):
            self._add_relay(f"relay{number}", sim.random, scale, relay_cores)
        records = list(self.relays.values())
        self.hidden: list[Machine] = []
        # The relays behind NAT use a separate random generator, so that adding them does not change the rest
        # of the run.
        random = Random(f"{sim.seed} hidden")
        missing = hidden * sum(relay.capacity for relay in records)
        while missing > 0:
            machine = self._add_relay(f"hidden{len(self.hidden)}", random, scale, relay_cores)
            machine.hide("symmetric")
            self.hidden.append(machine)
            relay = self.relays[machine]
            records.append(seen_outbound(relay))
            missing -= relay.capacity
        self.document = consensus_of(records, network=self.network).encode_document()
        for machine in self.authorities:
            machine.cores = authority_cores
            self.start(machine, 0, self._authority(secret(machine.name), authority_rate))
        for machine, relay in self.relays.items():
            starts = (random if machine.nat else sim.random).uniform(0, RELAY_START_PERIOD_S)
            self.start(machine, starts, self._relay(self._keys[machine], relay))

    def start(
        self, machine: Machine, after: float, make: Callable[[Host, float], Node], *, cold: bool = False
    ) -> None:
        """Schedules a node's start, if this shard owns its machine.

        Unless `cold` is set, the node starts with a saved consensus.
        """

        def start(_: None) -> None:
            machine.start(make)
            machine._end_turn()

        machine.clock_error = self._list_age
        if not cold:
            machine.memory[SAVED_CONSENSUS_KEY] = self.document
        if self.sim.owns(machine):
            # `Simulator.after` is avoided here because it visits every machine, which is slow with thousands
            # of them.
            self.sim._schedule(self.sim.now + after, start, None)

    def _add_relay(self, name: str, random: Random, scale: float, cores: float) -> Machine:
        _, up, down, buffer_ms = random.choices(RELAY_KINDS, [kind[0] for kind in RELAY_KINDS])[0]
        up, down = (random.uniform(*mbit) * MBIT * scale for mbit in (up, down))
        machine = self._computer(name, up, down, buffer_ms / 1000)
        machine.cores, machine.socket_buffer = cores * scale, round(SOCKET_BUFFER * scale)
        key = self._keys[machine] = PrivateKey.generate(random)
        side = random.choice(list(Side))
        onion_key = PrivateKey.generate(random)
        machine.memory[SAVED_ONION_KEYS_KEY] = bytes(16) + onion_key.secret
        extensions = NO_EXTENSIONS | {ONION_KEY_EXTENSION_TYPE: onion_key.public}
        self.relays[machine] = Relay(key.public, machine.address, side, round(up), extensions=extensions)
        return machine

    def _computer(self, name: str, up: float, down: float, buffer: float) -> Machine:
        return self.sim.machine(name, up=up, down=down, buffer=buffer, kind=CpuLimitedMachine)

    def _authority(self, key: bytes, rate: float) -> Callable[[Host, float], Node]:
        return lambda host, now: AuthorityNode(host, self.network, key, now, rate)

    def _relay(self, key: PrivateKey, relay: Relay) -> Callable[[Host, float], Node]:
        return lambda host, now: RelayNode(
            host, self.network, key, relay.address, relay.capacity, relay.side, now
        )
