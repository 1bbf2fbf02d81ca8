"""Fake relays and consensuses, and small simulated networks, for testing the directory protocol."""

import hashlib
from dataclasses import replace
from random import Random

from lab import MBIT, Simulator, Weather
from lab.simulator import UNIX_TIME_AT_START, Machine
from lab.weather import ROUGH
from lanternfish.crypto import PrivateKey
from lanternfish.directory import AuthoritySecret, Network, Relay, RelayList, Side, format_address, relay_id
from lanternfish.directory.addresses import provider_subnet
from lanternfish.directory.client import DirectoryClient
from lanternfish.directory.consensus import NO_RANDOM_COMMITMENT, Consensus, ConsensusHeader, SignedHeader
from lanternfish.directory.enrolment import as_outbound_only
from lanternfish.directory.keys import SAVED_SINCE_KEYGEN_KEY
from lanternfish.directory.records import digest_records, encode_relay
from lanternfish.directory.relay import DirectoryCache
from lanternfish.directory.relays import SUBNET_EXTENSION_TYPE
from lanternfish.host import Host
from lanternfish.link import Links
from lanternfish.node.authority import AuthorityNode
from lanternfish.node.relay import RelayNode
from lanternfish.node.user import UserNode
from lanternfish.wire import sizes


def secret(name: object) -> bytes:
    return hashlib.sha256(str(name).encode()).digest()


def network_of(names: str, testing: bool = False) -> Network:
    members = (f"{AuthoritySecret(secret(name)).public.as_text}@30.{ord(name)}.0.1:7000" for name in names)
    return Network.create(members, testing)


NETWORK = network_of("abc")


def fake_relay(number: int, side: Side | None = None, capacity: int = 20 * MBIT, **more) -> Relay:
    more.setdefault("address", (f"{40 + number // 250}.{number % 250}.0.1", 7000))
    return Relay(secret(number), side=side or list(Side)[number % 2], capacity=capacity, **more)


def fake_outbound_relay(number: int, capacity: int = 20 * MBIT) -> Relay:
    return seen_outbound(fake_relay(number, capacity=capacity))


def seen_outbound(relay: Relay) -> Relay:
    """Returns a relay's record as outbound-only, with the subnet that the authorities would record for it."""
    seen_at = {SUBNET_EXTENSION_TYPE: provider_subnet(relay.address, testing=False)}
    return replace(as_outbound_only(relay), extensions=relay.extensions | seen_at)


def records_of(relays) -> tuple[bytes, ...]:
    return tuple(sorted(map(encode_relay, relays)))


def consensus_of(relays, serial=UNIX_TIME_AT_START, *, by="abc", network=NETWORK, successor=None, after=None):
    commitments = (NO_RANDOM_COMMITMENT,) * len((successor or network).authorities)
    header = ConsensusHeader(serial, network, successor, commitments, digest_records(records_of(relays)))
    signers = [AuthoritySecret(secret(name)) for name in by]
    signatures = {
        network.authority_index(signer.public): signer.sign(header.bytes_to_sign) for signer in signers
    }
    return (after or Consensus.empty(network)).build_successor(
        SignedHeader(header, signatures), records_of(relays)
    )


class OfflineDirectoryClient:
    """A directory client without a network, whose relay list a test sets directly."""

    def __init__(self, relays, seed: int = 1, memory=None, has_ipv4: bool = True) -> None:
        self.host = Host(Random(seed), UNIX_TIME_AT_START, memory)
        self.host.has_ipv4 = has_ipv4
        self.directory_client = DirectoryClient(self.host, Links(self.host), NETWORK, 0, caches=None)
        self.publish(relays)

    def publish(self, relays, at: int = 0) -> None:
        """Replaces the list with one that was signed `at` seconds after the start."""
        self.directory_client.current = RelayList(UNIX_TIME_AT_START + at, relays)


class Federation:
    """A simulated network of three authorities, a, b and c, with slow relays that are quick to measure."""

    def __init__(
        self, seed: int = 1, weather: Weather = ROUGH, *, relays: int = 4, testing: bool = True
    ) -> None:
        self.sim = Simulator(seed, weather, public=True)
        self.machines = {name: self.sim.machine(name, up=100 * MBIT, down=100 * MBIT) for name in "abcd"}
        self.a, self.b, self.c, self.d = self.machines.values()
        self.network = self.network_of("abc", testing).replacing(None)
        self.relays: list[Machine] = []
        for name in "abc":
            self.start(name, self.network)
        for _ in range(relays):
            self.relay()

    def network_of(self, names: str, testing: bool = True) -> Network:
        words = {name: AuthoritySecret(secret(name)).public.as_text for name in names}
        return Network.create(
            (f"{words[n]}@{format_address(self.machines[n].address)}" for n in names), testing
        )

    def start(self, name: str, network: Network, **options) -> None:
        self.machines[name].memory[SAVED_SINCE_KEYGEN_KEY] = b"\1"
        self.machines[name].start(
            lambda host, now: AuthorityNode(host, network, secret(name), now, **options)
        )

    def relay(
        self, up=2 * MBIT, *, claim=None, side=None, family=None, address=None, nat="", **options
    ) -> Machine:
        machine = self.sim.machine(f"relay{len(self.relays)}", up=up, down=100 * MBIT, buffer=0.25)
        machine.hide(nat)
        if address:
            machine._move(address)
        self.run_relay(machine, side or list(Side)[len(self.relays) % 2], claim or up, family, **options)
        self.relays.append(machine)
        return machine

    def run_relay(self, machine: Machine, side: Side, claim=2 * MBIT, family=None, **options) -> None:
        def make(host: Host, now: float) -> RelayNode:
            key = PrivateKey(machine.memory.setdefault("identity", host.random.randbytes(32)))
            return RelayNode(host, self.network, key, machine.address, claim, side, now, family, **options)

        machine.start(make)

    def user(self, side: Side = Side.DOWNLOAD, clock_error: float = 0, has_ipv4: bool = True) -> Machine:
        def make(host: Host, now: float) -> UserNode:
            host.has_ipv4 = has_ipv4
            node = UserNode(host, self.network, now)
            node.circuit_manager(side)
            return node

        machine = self.sim.machine(f"user{len(self.sim.machines)}", up=5 * MBIT, down=20 * MBIT)
        machine.clock_error = clock_error
        machine.start(make)
        return machine

    def settled(self, timeout: float = 90) -> "Federation":
        self.sim.run_until(lambda: all(relay.reported("ready") for relay in self.relays), timeout, 0.1)
        return self

    def periods(self, count: float) -> None:
        self.sim.run(count * directory_client(self.a if self.a.running else self.b).periods.consensus)


def production_federation(relays: int, seed: int = 1) -> Federation:
    """Returns a settled federation with the production periods, because the testing ones hide some faults."""
    return Federation(seed, Weather(rtt=0.1), relays=relays, testing=False).settled(3600)


def run_to_second(sim: Simulator, second: float) -> None:
    """Runs to the given second of the next ten-minute period."""
    sim.run(600 - sim.now % 600 + second)


class ConsensusServer:
    """An authority that only serves its consensus, and does not probe the fake relays listed in it."""

    def __init__(self, name, network, bandwidth, host, now):
        key = PrivateKey(AuthoritySecret(secret(name)).link_secret)
        self.host = host
        self.links = Links(host, identity=key, ceiling=bandwidth)
        self.receive = self.links.receive
        directory_client = DirectoryClient(host, self.links, network, now, caches=None, authorities=list)
        DirectoryCache(host, self.links, directory_client, sheds_load=True)


class Newcomer:
    """A user that only fetches its first consensus, and then reports the event `listed`."""

    def __init__(self, network, host, now):
        self.host = host
        links = Links(host)
        self.receive = links.receive
        self.directory_client = DirectoryClient(host, links, network, now, caches=lambda now: [])
        self.directory_client.listeners.append(lambda now: host.report("listed"))


def directory_client(machine: Machine) -> DirectoryClient:
    return getattr(machine.node, "authority", machine.node).directory_client


def key_of(relay: Machine) -> bytes:
    return PrivateKey(relay.memory["identity"]).public


def listing(relay: Machine, seen_by: Machine) -> Relay | None:
    current = directory_client(seen_by).current
    return current and current.get_reachable(relay_id(key_of(relay)))


def advance_wall_clocks(sim: Simulator, seconds: float) -> None:
    """Advances every machine's wall clock at once, which is much faster than simulating days."""
    for machine in sim.machines.values():
        machine.clock_error += seconds
        if hasattr(machine, "host"):
            machine.host.unix_offset += seconds


def saturate(federation, relay, towards, flow_queues=200) -> None:
    """Fills a relay's uplink with `flow_queues` bulk flows that never run out of data."""
    node, now = relay.node, federation.sim.now
    link = node.links.connect(towards.address, key_of(towards), now)
    towards.node.links.on_unknown_circuit = lambda *_: None
    for circuit_id in range(1, flow_queues + 1):
        flow_queue = link.create_flow_queue(circuit_id)
        flow_queue.source = lambda now: bytes(sizes.CELL_BODY_SIZE)
        flow_queue.wake(now)
