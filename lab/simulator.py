"""Runs production nodes in virtual time. The same seed gives the same run, datagram for datagram."""

import itertools
import math
from collections import deque
from collections.abc import Callable
from heapq import heappop, heappush
from random import Random
from typing import Any, Literal, TypeVar, cast

from lab.internet import HEADERS, MBIT, Fifo, Route, Weather
from lanternfish.host import BlockingJob, Event, Host, Node
from lanternfish.wire import Address

N = TypeVar("N", bound=Node)
Tap = Callable[["Machine", Address, bytes, float], object]
Nat = Literal["", "firewall", "symmetric"]

UNIX_TIME_AT_START = 1_800_000_000
PORT = 7000
NAT_TIMEOUT = 120.0  # The shortest NAT mapping timeout that RFC 4787 allows.
SHORT_NAT_TIMEOUT = 30.0  # The NAT mapping timeout of many real routers, which the yardstick also uses.
# The ports that a simulated machine uses for its NAT mappings and for an authority's reachability calls.
TEMPORARY_PORTS = range(32768, 65536)
SOCKET_BUFFER = 2048  # The number of datagrams that the simulated kernel buffers for a paused process.
LATEST_DUPLICATE = 0.5
CALM = Weather()


class Simulator:
    """A discrete-event simulation of machines that exchange UDP datagrams, in virtual time."""

    def __init__(
        self, seed: int, weather: Weather = CALM, *, timer_slack: float = 0.0002, public: bool = False
    ) -> None:
        """With `public`, machines get public addresses in 5,000 subnets, as a real network requires."""
        self.seed = seed
        self.weather = weather
        # Every simulated timer fires this many seconds late, as real timers do.
        self.timer_slack = timer_slack
        # The random generator for the scenario's own choices. Nodes and routes have separate generators.
        self.random = Random(seed)
        self.now = 0.0
        self.machines: dict[str, Machine] = {}
        # Callbacks that see each datagram and its destination machine's address. A callback drops the
        # datagram by returning False.
        self.taps: list[Tap] = []
        self.listeners: list[Callable[[Machine, Event], object]] = []
        self._chance = Random(f"{seed} routes")
        self.kind = Machine  # The class of the machines that are added from now on.
        self._at_address: dict[Address, Machine] = {}
        self._addresses = ((f"10.{n % 250 + 1}.{n // 250}.1", PORT) for n in itertools.count())
        if public:
            self._addresses = (
                (f"{n % 20 + 20}.{n // 20 % 250}.{n // 5000}.1", PORT) for n in itertools.count()
            )
        self._agenda: list[tuple[float, int, Callable[[Any], object], Any]] = []
        self._order = itertools.count()

    def machine(
        self,
        name: str,
        *,
        up: float = 1000 * MBIT,
        down: float = 1000 * MBIT,
        buffer: float = 0.1,
        nat: bool = False,
        kind: "type[Machine] | None" = None,
    ) -> "Machine":
        """Adds a machine. Its work takes no time, unless `kind` is a class from `lab.processor`."""
        if name in self.machines:
            raise ValueError(f"there is a machine called {name} already")
        self.machines[name] = (kind or self.kind)(self, name, Fifo(up, buffer), Fifo(down, buffer), nat)
        return self.machines[name]

    def route(self, sender: "Machine", receiver: "Machine") -> Route:
        """Returns the route in one direction between two machines, which the caller may modify."""
        if receiver not in sender._routes:
            sender._routes[receiver] = self.weather.route(self.seed, sender.name, receiver.name)
        return sender._routes[receiver]

    def connect(self, one: "Machine", other: "Machine", weather: Weather) -> None:
        """Gives one pair of machines its own delay, jitter and loss."""
        one._routes[other] = weather.route(self.seed, one.name, other.name)
        other._routes[one] = weather.route(self.seed, one.name, other.name)

    def inject(self, datagram: bytes, source: Address, to: "Machine") -> None:
        """Delivers a datagram now, from an address that may be forged."""
        self._schedule(self.now, to._arrive, (datagram, source, to.address))

    def after(self, seconds: float, action: Callable[[], object]) -> None:
        self._schedule(self.now + seconds, self._act, action)

    def run(self, seconds: float) -> None:
        self._collect()
        self._advance(self.now + seconds)

    def run_until(self, condition: Callable[[], object], timeout: float = 60, step: float = 0.01) -> float:
        """Runs until `condition` is true, and returns the virtual seconds that took.

        The condition is tested every `step` seconds, and must have no side effects.
        """
        started = self.now
        self._collect()
        while not condition():
            if self.now >= started + timeout:
                raise TimeoutError(f"still waiting after {timeout} s, in the run with seed {self.seed}")
            self._advance(self.now + step)
        return self.now - started

    def _advance(self, end: float) -> None:
        agenda = self._agenda
        try:
            while agenda and agenda[0][0] <= end:
                self.now, _, action, argument = heappop(agenda)
                action(argument)
        except Exception as error:
            error.add_note(f"at {self.now:.3f} s of the run with seed {self.seed}")
            raise
        self.now = end

    def _schedule(self, due: float, action: Callable[[Any], object], argument: object) -> None:
        heappush(self._agenda, (due, next(self._order), action, argument))

    def _act(self, action: Callable[[], object]) -> None:
        action()
        self._collect()

    def _collect(self) -> None:
        """Processes every node's pending output, because a scenario may have called any node directly."""
        for machine in list(self.machines.values()):
            if machine.running and not machine.paused:
                machine._end_turn()

    def _send(self, sender: "Machine", outbox: list[tuple[bytes, Address]], now: float) -> None:
        up, chance, agenda, order = sender.up, self._chance, self._agenda, self._order
        mangling = self.weather.garble or self.weather.duplicate
        for datagram, address in outbox:
            owner = address if address[1] not in TEMPORARY_PORTS else main_address(address)
            if self.taps and False in [tap(sender, owner, datagram, now) for tap in self.taps]:
                continue
            size = len(datagram) + HEADERS
            if sender.is_cut or up.admit(size, now) is None:
                continue
            receiver = self._at_address.get(owner)
            source = sender._map(address, now) if sender.nat else sender._fresh_address or sender.address
            if receiver is None or size > sender.mtu or size > receiver.mtu:
                continue
            route = sender._routes.get(receiver) or self.route(sender, receiver)
            arrival = route.carry(up.idle_at, chance)
            if arrival is None:
                continue
            # Adding the downlink's transmission time in advance saves one event whenever the downlink is
            # idle.
            arrival += size / receiver.down.rate
            if mangling and datagram and chance.random() < self.weather.garble:
                datagram = _flip_a_bit(datagram, chance)
            packet = (datagram, source, address)
            heappush(agenda, (arrival, next(order), receiver._arrive, packet))
            if mangling and chance.random() < self.weather.duplicate:
                self._schedule(arrival + chance.random() * LATEST_DUPLICATE, receiver._arrive, packet)


class Machine:
    """A simulated machine with one access link and at most one running node.

    Setting `up.rate` throttles it.
    """

    host: Host
    node: Any  # The node that `start` created, or None while the machine is down.

    def __init__(self, simulator: Simulator, name: str, up: Fifo, down: Fifo, nat: bool) -> None:
        self.name = name
        self.up = up
        self.down = down
        # A machine behind NAT receives datagrams only from addresses that it has recently sent to.
        self.nat = nat
        self.nat_timeout = NAT_TIMEOUT
        # Whether the machine keeps its external port across restarts behind NAT. A relay does, and a user
        # does not.
        self.keeps_port = False
        self.mtu = math.inf  # Packets larger than this are silently dropped, in both directions.
        self.node = None
        self.memory: dict[str, bytes] = {}
        # Every event that this machine's nodes have reported, each with its time under the key "at".
        self.events: list[Event] = []
        self.job_seconds = 0.001
        # The error, in seconds, in the wall clock of any node that is started from now on.
        self.clock_error = 0.0
        self.paused = False
        self.is_cut = False
        self.is_elsewhere = False  # Whether another process runs its node. See `lab.shards`.
        self._simulator = simulator
        self._make: Callable[[Host, float], Node] | None = None
        self._lives = 0
        self._routes: dict[Machine, Route] = {}
        self._spoke_to: dict[Address, float] = {}
        self._symmetric = False
        # The external address that a symmetric NAT shows to each peer.
        self._mappings: dict[Address, Address] = {}
        self._temporary_ports = itertools.count()
        # The temporary source address, which is set only while an authority's reachability calls are being
        # sent.
        self._fresh_address: Address | None = None
        self._queues: dict[str, deque[BlockingJob]] = {}
        # The datagrams and finished jobs that arrived while the machine was paused.
        self._held: list[tuple[Callable[[Any], object], Any]] = []
        self._wake_at = math.inf
        self.address = next(simulator._addresses)
        simulator._at_address[self.address] = self

    def __repr__(self) -> str:
        return f"<Machine {self.name}>"

    @property
    def running(self) -> bool:
        return self.node is not None

    def reported(self, event: str) -> list[Event]:
        return [each for each in self.events if each["event"] == event]

    def start(self, make: Callable[[Host, float], N]) -> N:
        """Starts the node that `make(host, now)` creates, replacing any node that was running here."""
        self.kill()
        if self.is_elsewhere:
            return cast(N, None)
        self._make = make
        self._lives += 1
        simulator = self._simulator
        if self.nat and self._lives > 1 and not self.keeps_port:
            self._move((self.address[0], self.address[1] + 1))
        random = Random(f"{simulator.seed} {self.name} {self._lives}")
        self.host = Host(random, UNIX_TIME_AT_START + self.clock_error, self.memory)
        self.host.saves_at_once = True
        self.host.instance_id = self.name.encode()
        self.node = node = make(self.host, simulator.now)
        return node

    def kill(self) -> None:
        """Kills the machine's node. Its unfinished jobs are never run."""
        self.node = None
        self.paused = False
        self._queues = {}
        self._held = []
        self._wake_at = math.inf

    def restart(self) -> Any:
        assert self._make is not None, "never started"
        return self.start(self._make)

    def wipe(self) -> None:
        """Kills the machine's node, and erases its saved state."""
        self.kill()
        self.memory = {}

    def pause(self) -> None:
        self.paused = self.running

    def resume(self) -> None:
        self.paused = False
        self._wake_at = math.inf
        held, self._held = self._held, []
        for action, argument in held:
            action(argument)
        if self.running:
            self._end_turn()

    def cut(self) -> None:
        self.is_cut = True

    def heal(self) -> None:
        self.is_cut = False

    def hide(self, kind: Nat) -> None:
        """Puts the machine behind a router that admits only replies. The kind "" removes the router.

        A "symmetric" router also shows each peer a different port.
        """
        self.nat = bool(kind)
        self.nat_timeout = SHORT_NAT_TIMEOUT
        self.keeps_port = True
        self._symmetric = kind == "symmetric"

    def change_address(self) -> None:
        """Gives the machine a new address without telling its node, as when a laptop changes networks."""
        self._move(next(self._simulator._addresses))

    def _move(self, address: Address) -> None:
        del self._simulator._at_address[self.address]
        self._simulator._at_address[address] = self
        self.address = address
        self._spoke_to = {}

    def _map(self, peer: Address, now: float) -> Address:
        """Opens or renews the NAT's mapping for a peer. Returns the address that the peer sees."""
        if self._symmetric and now - self._spoke_to.get(peer, -math.inf) > self.nat_timeout:
            self._mappings[peer] = self._temporary_address()
        self._spoke_to[peer] = now
        return self._mappings[peer] if self._symmetric else self.address

    def _temporary_address(self) -> Address:
        assert self.address[1] == PORT, "`main_address` could not find this machine"
        return self.address[0], TEMPORARY_PORTS[next(self._temporary_ports) % len(TEMPORARY_PORTS)]

    def _arrive(self, packet: tuple[bytes, Address, Address]) -> None:
        datagram, source, destination = packet
        now = self._simulator.now
        if self.is_cut or (self.nat and now - self._spoke_to.get(source, -math.inf) > self.nat_timeout):
            return
        if self._symmetric:
            if destination != self._mappings[source]:
                return
        elif destination != self.address and main_address(destination) != self.address:
            return
        turn = self.down.admit(len(datagram) + HEADERS, now)
        if turn == now:
            self._deliver(packet)
        elif turn is not None:
            self._simulator._schedule(turn, self._deliver, packet)

    def _deliver(self, packet: tuple[bytes, Address, Address]) -> None:
        if self.paused:
            if len(self._held) < SOCKET_BUFFER:
                self._held.append((self._deliver_late, (packet, self._simulator.now)))
        elif self.node is not None:
            self.node.receive(packet[0], packet[1], self._simulator.now)
            self._end_turn()

    def _deliver_late(self, waiting: tuple[tuple[bytes, Address, Address], float]) -> None:
        """Delivers a datagram that has waited in the socket, with the kernel's stamp of its arrival."""
        host = self.host
        packet, host.arrived_at = waiting
        self._deliver(packet)
        host.arrived_at = math.inf

    def _wake(self, due: float) -> None:
        if due == self._wake_at and not self.paused:
            self._wake_at = math.inf
            self._end_turn()

    def _finish_job(self, queue: deque[BlockingJob]) -> None:
        job, now = queue[0], self._simulator.now
        if self._queues.get(job.queue) is not queue:
            return  # The node that submitted this job has since been killed.
        if self.paused:
            self._held.append((self._finish_job, queue))
            return
        queue.popleft()
        if queue:
            self._simulator._schedule(now + self.job_seconds, self._finish_job, queue)
        else:
            del self._queues[job.queue]
        try:
            result = job.work()
        except Exception as error:
            if job.failed is None:
                raise
            job.failed(error, now)
        else:
            job.done(result, now)
        self._end_turn()

    def _end_turn(self) -> None:
        simulator, host = self._simulator, self.host
        now, timers = simulator.now, host.timers
        deadline = timers.next_deadline()
        if deadline <= now:
            timers.fire_due_timers(now)
            deadline = timers.next_deadline()
        deadline += simulator.timer_slack
        if deadline < self._wake_at:
            self._wake_at = deadline
            simulator._schedule(deadline, self._wake, deadline)
        if host.outbox:
            outbox = host.outbox.copy()
            host.outbox.clear()
            simulator._send(self, outbox, now)
        if host.jobs or host.events or host.unsaved or host.fresh_port_outbox:
            self._do_chores(host, now)

    def _do_chores(self, host: Host, now: float) -> None:
        if host.fresh_port_outbox:
            outbox, host.fresh_port_outbox = host.fresh_port_outbox, []
            self._fresh_address = self._temporary_address()
            self._simulator._send(self, outbox, now)
            self._fresh_address = None
        for job in host.jobs:
            queue = self._queues.setdefault(job.queue, deque())
            queue.append(job)
            if len(queue) == 1:
                self._simulator._schedule(now + self.job_seconds, self._finish_job, queue)
        host.jobs.clear()
        self.memory.update(host.unsaved)
        host.unsaved.clear()
        events = [event | {"at": now} for event in host.events]
        host.events.clear()
        self.events += events
        for event, listener in itertools.product(events, self._simulator.listeners):
            listener(self, event)


def main_address(address: Address) -> Address:
    """Returns a machine's main address, given that address or one of its temporary ports."""
    return (address[0], PORT) if address[1] in TEMPORARY_PORTS else address


def _flip_a_bit(datagram: bytes, random: Random) -> bytes:
    garbled = bytearray(datagram)
    garbled[random.randrange(len(garbled))] ^= 1 << random.randrange(8)
    return bytes(garbled)
