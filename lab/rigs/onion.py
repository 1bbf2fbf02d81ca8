"""Real links, circuits and relays in the simulator, with a fixed relay list in place of directories."""

from collections.abc import Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass, field
from types import SimpleNamespace
from unittest.mock import patch

from lab import MBIT, Simulator, Weather
from lab.simulator import UNIX_TIME_AT_START
from lanternfish.crypto import PrivateKey
from lanternfish.directory import Relay, RelayList, Side
from lanternfish.host import Host
from lanternfish.link import Links
from lanternfish.onion import Circuit, CircuitEnd, CircuitManager, CloseReason
from lanternfish.relay import CircuitTable

ECHO, REFUSE, ONCE, MEET = b"\1", b"\2", b"\3", b"\4"
SAY = 16


def without_dummy_handshakes() -> AbstractContextManager[object]:
    """Disables dummy handshakes, so that a relay uses an open link at once, whichever user opened it."""
    handshake = Links.handshake

    def only_if_needed(links, address, key, now, done):
        if (address, key) in links._outgoing:
            links.host.timer(lambda now: done(0.0, now), now)
        else:
            handshake(links, address, key, now, done)

    return patch.object(Links, "handshake", only_if_needed)


class BareRelay:
    """A relay with only links, a circuit table and a few test services, and no directory protocol."""

    def __init__(self, host: Host, identity: PrivateKey, directory_client, upload: float) -> None:
        self.host = host
        self.links = Links(host, identity=identity, ceiling=upload)
        self.links.is_relay = lambda address: directory_client.current.has_address(address)
        self.receive = self.links.receive
        self.requests: list[bytes] = []
        self.heard: list[bytes] = []
        self.ends_closed = 0
        self._waiting: dict[bytes, CircuitEnd] = {}
        services = {ECHO[0]: self._echo, REFUSE[0]: lambda *_: None, ONCE[0]: self._once, MEET[0]: self._meet}
        self.circuit_table = CircuitTable(host, self.links, [identity], directory_client, services)

    def _echo(self, circuit_end: CircuitEnd, request: bytes, now: float) -> bytes:
        def echo(command: int, payload: bytes, now: float) -> None:
            self.heard.append(payload.rstrip(b"\0"))
            circuit_end.send(command, payload, now)

        def closed(now: float) -> None:
            self.ends_closed += 1

        self.requests.append(request)
        circuit_end.on_cell, circuit_end.on_close = echo, closed
        return request[::-1]

    def _once(self, circuit_end: CircuitEnd, request: bytes, now: float) -> bytes:
        circuit_end.close(now)
        return request

    def _meet(self, circuit_end: CircuitEnd, cookie: bytes, now: float) -> bytes:
        if cookie in self._waiting:
            circuit_end.splice(self._waiting.pop(cookie))
        else:
            self._waiting[cookie] = circuit_end
        return b""


@dataclass
class RecordingPathSelector:
    """A stand-in for `PathSelector`, which records the failures that circuits report to it."""

    side: Side = Side.DOWNLOAD
    lane_delay: float | None = None
    in_use: list[Relay] = field(default_factory=list)
    shunned: list[Relay] = field(default_factory=list)
    lost_guards: list[Relay] = field(default_factory=list)
    failed_guards: list[Relay] = field(default_factory=list)

    def refresh_guards(self, now: float) -> list[Relay]:
        return self.in_use

    def secret_delay_s(self, path: Sequence[Relay]) -> float | None:
        return self.lane_delay

    def on_relay_failed(self, relay: Relay, now: float) -> None:
        self.shunned.append(relay)

    def on_guard_failed(self, relay: Relay, now: float) -> None:
        self.lost_guards.append(relay)

    def on_circuit_opened(self, path: Sequence[Relay], now: float) -> None:
        pass

    def on_loads_reported(self, path: Sequence[Relay], loads: Sequence[int], now: float) -> None:
        pass

    def penalise_relay(self, relay: Relay, now: float) -> None:
        pass

    def on_circuit_cut(self, guard: Relay, life_left: float) -> None:
        pass

    def on_own_circuits_closed(self, part: float) -> None:
        pass

    def on_failure_beyond_guard(self, guard: Relay, now: float, **circumstances: bool) -> None:
        self.failed_guards.append(guard)


class CircuitAttempt:
    """One attempt to build a circuit, with a record of its reply, its cells and why it closed."""

    def __init__(
        self,
        circuits: CircuitManager,
        path: Sequence[Relay],
        request: bytes,
        now: float,
        padded: bool = False,
    ) -> None:
        self.reply: bytes | None = None
        self.why: CloseReason | None = None
        self.cells: list[bytes] = []
        # The seconds from the start of building until the circuit first opened or closed.
        self.took: float | None = None
        self._started = now
        self.circuit: Circuit = circuits.build(
            path,
            request,
            now,
            on_open=self._opened,
            on_cell=self._heard,
            on_close=self._closed,
            padded=padded,
        )

    def _opened(self, reply: bytes, now: float) -> None:
        self.reply, self.took = reply, now - self._started

    def _heard(self, command: int, payload: bytes, now: float) -> None:
        self.cells.append(payload.rstrip(b"\0"))

    def _closed(self, why: CloseReason, now: float) -> None:
        assert self.why is None, "closed twice"
        self.why, self.took = why, self.took or now - self._started


class BareUser:
    """A user with only links and circuits, and no directory protocol."""

    def __init__(self, host: Host, now: float) -> None:
        self.host = host
        self.links = Links(host)
        self.receive = self.links.receive
        self.paths = RecordingPathSelector()
        self.circuits = CircuitManager(host, self.links, self.paths)


class CircuitTestbed:
    """A few simulated relays and a user, for testing how circuits are built and used."""

    def __init__(self, seed=1, weather=Weather(), relays=3, upload=50 * MBIT) -> None:  # noqa: B008
        self.sim = Simulator(seed, weather)
        self.directory_client = SimpleNamespace(current=None)
        self.machines = [self.sim.machine(f"relay{n}", up=upload, buffer=0.25) for n in range(relays)]
        self.identities = [PrivateKey.generate(self.sim.random) for _ in self.machines]
        self.relays: list[Relay] = []
        for machine, identity in zip(self.machines, self.identities, strict=True):
            machine.start(lambda host, now, key=identity: BareRelay(host, key, self.directory_client, upload))
            self.relays.append(Relay(identity.public, machine.address, Side.DOWNLOAD, int(upload)))
        self.directory_client.current = RelayList(UNIX_TIME_AT_START, self.relays)
        self.user = self.add_user("user")
        self.padded = False  # Whether new circuits ask their guards for delay padding.

    @property
    def held(self) -> list[int]:
        return [machine.node.circuit_table.circuit_count for machine in self.machines if machine.running]

    def add_user(self, name: str) -> BareUser:
        return self.sim.machine(name, nat=True).start(BareUser)

    def begin(self, request=ECHO, path=(0, 1, 2), user: BareUser | None = None) -> CircuitAttempt:
        return CircuitAttempt(
            (user or self.user).circuits, [self.relays[n] for n in path], request, self.sim.now, self.padded
        )

    def build(self, request=ECHO, path=(0, 1, 2), user: BareUser | None = None) -> CircuitAttempt:
        attempt = self.begin(request, path, user)
        self.sim.run_until(lambda: attempt.took, timeout=10)
        return attempt

    def say(self, attempt: CircuitAttempt, payload: bytes) -> None:
        attempt.circuit.send(SAY, payload, self.sim.now)
        self.sim.run(1.5)
