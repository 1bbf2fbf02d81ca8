"""What the attacks share: a large network without authorities, a victim, and the attacker's tools."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from random import Random
from types import SimpleNamespace
from unittest.mock import patch

from lab import MBIT, Simulator, Weather
from lab.internet import Route
from lab.memory_disk import MemoryDisk
from lab.rigs.directory import NETWORK, secret, seen_outbound
from lab.rigs.lanes import lasting_middles
from lab.rigs.rendezvous import Downloader, Seeder, SimulatedUser
from lab.simulator import UNIX_TIME_AT_START, Machine
from lab.weather import ROUGH
from lab.world import SHARED, Original
from lanternfish.crypto import PrivateKey
from lanternfish.directory import Relay, RelayList, Side
from lanternfish.directory.client import DirectoryClient
from lanternfish.directory.client.rounds import FetchRounds
from lanternfish.directory.client.weights import PathWeights
from lanternfish.directory.relay.standing_links import StandingLinks
from lanternfish.host import no_op_callback
from lanternfish.link import CELL_WIRE_BYTES, CellKind
from lanternfish.node.relay import RelayNode
from lanternfish.onion import Circuit, CloseReason
from lanternfish.relay.downlink_survey import TRIED_UPLINKS
from lanternfish.rendezvous.messages import RENDEZVOUS_COOKIE_SIZE, ServiceRequest
from lanternfish.rendezvous.service.join import INITIAL_GREETING_RETRANSMIT_S
from lanternfish.store import DownloadDestination, SharedPath
from tests.attackers.hostile_peer import Stalker

BEST = 3  # the candidates that an attacker names
LINKS_PER_S = 40  # The rate at which a prober opens links to its candidates.


@dataclass(frozen=True)
class Setting:
    seed: int
    relays: int
    seconds: float  # that the attacker is given
    side: Side = Side.SEED  # the victim's
    fixed: bool = True
    weather: Weather = ROUGH
    outbound: int = 0  # further relays, behind symmetric NAT


@dataclass(frozen=True)
class Result:
    ranks: list[int]  # of the true guards, from 1
    candidates: int

    @property
    def hits(self) -> int:
        return sum(rank <= BEST for rank in self.ranks)

    @property
    def chance(self) -> float:
        return BEST * len(self.ranks) / self.candidates


class Cities(Weather):
    """Sixty cities on three continents. Delay is geography, and a tenth of it is particular to a pair."""

    def route(self, seed: int, one: str, other: str) -> Route:
        def place(name: str) -> tuple[float, float]:
            city = Random(f"{seed} {name}").randrange(60)
            random = Random(f"{seed} {city}")
            return city % 3 * 7000 + random.uniform(0, 3000), random.uniform(0, 2500)

        random = Random(f"{seed} {min(one, other)} {max(one, other)}")
        access = sum(Random(name).uniform(0.001, 0.015) for name in (one, other))
        rtt = access + math.dist(place(one), place(other)) * 1.4e-5 * random.uniform(0.95, 1.05)
        return Route(rtt / 2, random.uniform(0.01, 0.05), 0.005)


class Net:
    """Production relays of 5-150 Mbit/s, not `--testing`. Every node is handed the same list."""

    def __init__(self, setting: Setting) -> None:
        self.sim = Simulator(setting.seed, setting.weather, public=True)
        self.network = NETWORK
        self.machines: dict[Relay, Machine] = {}
        self._keys: dict[Relay, PrivateKey] = {}
        random = self.sim.random
        for number in range(setting.relays):
            up = 5 * MBIT * (1 - random.random() * (1 - (5 / 150) ** 0.8)) ** (-1 / 0.8)
            machine = self.sim.machine(f"relay{number}", up=up, down=4 * up, buffer=0.25)
            key, side = PrivateKey(random.randbytes(32)), list(Side)[number % 2]
            relay = Relay(key.public, machine.address, side, int(up))
            self.machines[relay], self._keys[relay] = machine, key
        self.hidden: dict[Relay, Machine] = {}
        for number in range(setting.outbound):
            machine = self.sim.machine(f"hidden{number}", up=15 * MBIT, down=60 * MBIT, buffer=0.25)
            machine.hide("symmetric")
            key = PrivateKey(secret(machine.name))
            relay = seen_outbound(Relay(key.public, machine.address, Side.SEED, 15 * MBIT))
            self.hidden[relay], self._keys[relay] = machine, key
        self.listed = RelayList(UNIX_TIME_AT_START, [*self.machines, *self.hidden])
        self.at = {relay.address: relay for relay in self.machines}

    def start(self, relay: Relay) -> None:
        key = self._keys[relay]
        machine = self.machines.get(relay) or self.hidden[relay]
        node = machine.start(
            lambda host, now: RelayNode(host, NETWORK, key, relay.address, relay.capacity, relay.side, now)
        )
        if relay.outbound_only:
            StandingLinks(node.host, node.links, node.directory_client, key).start(self.sim.now)

    def candidates(self, side: Side) -> list[Relay]:
        return list(PathWeights(self.listed).guards[side].relays)

    def rank(self, victim: SimulatedUser, side: Side, score: Callable[[Relay], float]) -> Result:
        """The highest score comes first, and ties fall at random."""
        candidates = self.candidates(side)
        self.sim.random.shuffle(candidates)
        candidates.sort(key=score, reverse=True)
        guards = victim.node.circuit_manager(side).paths.refresh_guards(self.sim.now)
        return Result([n for n, relay in enumerate(candidates, 1) if relay in guards], len(candidates))


def _unpublished(host, links, directory_client, identity, address, side, *_) -> SimpleNamespace:
    return SimpleNamespace(onion_keys=[identity], side=side)


def _already_surveyed(host, links, *_) -> SimpleNamespace:
    """The attacks begin long after the relays' start, whose trains would take minutes to simulate."""
    links.downlink.line.set_capacity(TRIED_UPLINKS * links.uplink.ceiling / CELL_WIRE_BYTES)
    return SimpleNamespace(on_new_list=no_op_callback)


@contextmanager
def running(setting: Setting) -> Iterator[Net]:
    net = Net(setting)
    with (
        patch.object(DirectoryClient, "_restore", lambda client, now: setattr(client, "current", net.listed)),
        patch.object(FetchRounds, "_advance", no_op_callback),
        patch("lanternfish.node.relay.RelayPublisher", _unpublished),
        patch("lanternfish.node.relay.DownlinkSurvey", _already_surveyed),
    ):
        for relay in net.machines | net.hidden:
            net.start(relay)
        if net.hidden:
            net.sim.run(30)  # for their standing links to open
        yield net


class Spy:
    """The attacker's relay. As a last hop, it notes each circuit's middle and its round trip to the user."""

    def __init__(self, net: Net, victim: SimulatedUser, side: Side, least_capacity: float = 0) -> None:
        paths = victim.node.circuit_manager(side).paths
        theirs = paths.refresh_guards(net.sim.now) + lasting_middles(paths, net.sim.now)
        usable = [relay for relay in net.machines if relay not in theirs and relay.capacity >= least_capacity]
        self.relay = min(usable, key=lambda relay: relay.capacity)
        self.round_trips: defaultdict[Relay, list[float]] = defaultdict(list)  # by middle
        self.host = net.machines[self.relay].host
        self.meddle = self._time  # given a last hop and its middle, returns what receives the hop's cells
        self._net, self._side = net, side
        links = net.machines[self.relay].node.links
        self._honestly, links.on_unknown_circuit = links.on_unknown_circuit, self._on_unknown_circuit

    def _on_unknown_circuit(self, link, kind, circuit_id, body, now) -> None:
        self._honestly(link, kind, circuit_id, body, now)
        middle, hop = self._net.at.get(link.address), link.circuits.get(circuit_id)
        if middle and hop and body[0] == 0:
            link.circuits[circuit_id] = self.meddle(hop, middle, now)

    def _time(self, hop, middle: Relay, now: float) -> "_Stopwatch":
        # Once its circuit opens, a seeder waits and then greets. A downloader closes an introduction's.
        sign, pause = (
            (CellKind.DATA, INITIAL_GREETING_RETRANSMIT_S)
            if self._side is Side.SEED
            else (CellKind.DESTROY, 0)
        )
        return _Stopwatch(hop, sign, now + pause, self.round_trips[middle])


class _Stopwatch:
    def __init__(self, hop, sign: CellKind, started: float, times: list[float]) -> None:
        self.on_link_lost = hop.on_link_lost
        self._hop, self._sign, self._started, self._times = hop, sign, started, times

    def on_cell(self, kind: CellKind, body: bytes, now: float) -> None:
        if kind is self._sign:
            self._times.append(now - self._started)
            self._sign = None
        self._hop.on_cell(kind, body, now)


class Hunt:
    """A victim, and a peer who can make it build circuits that end at the spy.

    Against a seeder, the peer names the spy as the rendezvous point. Against a downloader, it is a seeder
    with the spy as its introduction point, and never answers, so that the downloader asks again.
    """

    patience_s = 5  # The peer gives up each meeting after this long.

    def __init__(self, net: Net, side: Side, spy_capacity: float = 0) -> None:
        self._sim = net.sim
        self.victim = Seeder(net) if side is Side.SEED else Downloader(net)
        self.spy = Spy(net, self.victim, side, spy_capacity)
        if side is Side.SEED:
            seeder, self._downloader = self.victim, Stalker(net, self.spy.relay)
        else:
            seeder, self._downloader = Seeder(net, public=True), self.victim
            seeder.circuits.paths.pick_relay = lambda *_, **__: self.spy.relay
            seeder.listener._answer = no_op_callback
        self._offer = seeder.offer()
        net.sim.run_until(lambda: seeder.findable, step=0.5)

    def provoke(self, times: int, gap: float, settle: float = 5) -> None:
        host, now = self._downloader.host, self._sim.now
        for number in range(times):
            host.timer(self._meet, now + number * gap)
        self._sim.run(times * gap + settle)

    def _meet(self, now: float) -> None:
        self._downloader.host.timer(
            self._downloader.meet(self._offer.descriptor).close, now + self.patience_s
        )


class Prober(SimulatedUser):
    """An ordinary client, which builds whatever circuits it likes and times them."""

    low_retry = False  # with no second copy of a CREATE

    def time(
        self,
        path: Sequence[Relay],
        done: Callable[[float], object],
        now: float,
        keep: bool = False,
        on_busy: Callable[[], object] = no_op_callback,
    ) -> Circuit:
        """`done` gets the seconds that the build took, or infinity if it failed."""

        def opened(_reply: bytes, then: float) -> None:
            if not keep:
                self.host.timer(circuit.close, then)
            done(then - now)

        def failed(why: CloseReason, _then: float) -> None:
            if why is CloseReason.BUSY:
                on_busy()
            done(math.inf)

        link = self.node.links.connect(path[0].address, path[0].key, now)
        request = bytes([ServiceRequest.WAIT]) + self.host.random.randbytes(RENDEZVOUS_COOKIE_SIZE)
        circuit = Circuit(
            self.host,
            _Nobody,
            link,
            path,
            request,
            now,
            opened,
            no_op_callback,
            failed,
            low_retry=self.low_retry,
        )
        return circuit

    def dial(self, relays: Sequence[Relay]) -> None:
        """Opens links to these relays, slowly enough that no HELLO overflows the queue of handshakes."""
        for number, relay in enumerate(relays):
            connect = partial(self.node.links.connect, relay.address, relay.key)
            self.host.timer(connect, self.sim.now + number / LINKS_PER_S)
        self.sim.run(len(relays) / LINKS_PER_S + 6)


class _Nobody:
    on_circuit_opened = on_circuit_ended = no_op_callback


def sharing(net: Net, name: str, size: int = 12_000_000) -> tuple[SimulatedUser, Original]:
    actor, original, disk = SimulatedUser(net), Original.make(name, [size]), MemoryDisk()
    disk.put(SHARED / name, original.files)
    actor.node.start_seeding(SharedPath.open(SHARED / name, None, disk=disk), net.sim.now)
    return actor, original


def get(actor: SimulatedUser, original: Original):
    return actor.node.start_download(
        original.uri, DownloadDestination(original.uri, Path("/out"), disk=MemoryDisk()), actor.sim.now
    )
