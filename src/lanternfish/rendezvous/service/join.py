"""Builds a seeder's circuit to a rendezvous point, and resends its greeting until the downloader replies."""

from collections.abc import Callable
from functools import partial

from lanternfish.crypto import SessionKeys
from lanternfish.directory import Relay
from lanternfish.host import Host, no_op_callback
from lanternfish.onion import Circuit, CircuitManager, CloseReason
from lanternfish.rendezvous.connection import Connection
from lanternfish.rendezvous.introduction import Invitation
from lanternfish.rendezvous.messages import ServiceCommand, ServiceRequest, last_hop_failed
from lanternfish.wire.reader import length_prefixed

MAX_BUILD_ATTEMPTS = 3

# A build that has taken this long is probably stuck at a failing or overloaded relay. The failure would take
# seconds more to be reported, so another path is tried in parallel. The rendezvous point accepts whichever
# circuit arrives first.
PARALLEL_BUILD_DELAY_S = 1.5
BUSY_RELAY_BACKOFF_S = 1.0
# Added to each wait for the retry budget, so that the waiting joins do not all wake each time the budget
# allows one circuit.
RETRY_BUDGET_SLACK_S = 0.05
# After this long the downloader will have given up, so the seeder stops waiting for the retry budget.
RENDEZVOUS_JOIN_TIMEOUT_S = 8.0
# After this many retransmissions, the seeder leaves the connection to its own idle timeout.
MAX_GREETING_RETRANSMITS = 6
# The rendezvous point has sent two copies already, and the downloader's answer takes up to about a second.
INITIAL_GREETING_RETRANSMIT_S = 1.0
GREETING_BACKOFF_FACTOR = 1.5


class RendezvousJoin:
    """Answers one introduction, by building a circuit to the rendezvous point where the downloader waits.

    `done` receives the new connection, or None if every attempt failed.
    """

    def __init__(
        self,
        host: Host,
        circuits: CircuitManager,
        route: Callable[[float], tuple[Relay, ...] | None],
        invitation: Invitation,
        keys: SessionKeys,
        reply: bytes,
        greeting: bytes,
        now: float,
        done: Callable[["RendezvousJoin", Connection | None, float], None],
    ) -> None:
        self._circuits = circuits
        self._route = route
        self._invitation = invitation
        self._keys = keys
        self._reply = reply  # The second handshake message, which contains the encrypted greeting.
        self._greeting = greeting
        self._done = done
        self._deadline = now + RENDEZVOUS_JOIN_TIMEOUT_S
        self._builds = self._repeats = 0
        self._building: dict[int, Circuit] = {}
        self._circuit: Circuit | None = None
        self._build_timer = host.timer(self._build, now)
        self._greeting_timer = host.timer(self._retransmit_greeting)

    def abandon(self, now: float) -> None:
        self._build_timer.cancel()
        for circuit in self._building.values():
            circuit.close(now)

    def _build(self, now: float) -> None:
        if wait := self._circuits.build_delay_s(now):
            if now + wait < self._deadline:
                self._build_timer.set(now + wait + RETRY_BUDGET_SLACK_S)
            elif not self._building:
                self._done(self, None, now)
            return
        for circuit in self._building.values():
            self._circuits.penalise_suspect_hops(circuit, now)
        path = self._route(now)
        if path is None:
            if not self._building:
                self._done(self, None, now)
            return
        self._builds += 1
        self._building[self._builds] = self._circuits.build(
            path,
            bytes([ServiceRequest.JOIN]) + self._invitation.cookie + length_prefixed(self._reply),
            now,
            on_open=partial(self._on_circuit_open, self._builds),
            on_cell=no_op_callback,
            on_close=partial(self._on_circuit_failed, self._builds),
        )
        if len(path) > 1 and self._builds < MAX_BUILD_ATTEMPTS:
            self._build_timer.set(now + PARALLEL_BUILD_DELAY_S * self._builds)

    def _on_circuit_failed(self, build: int, why: CloseReason, now: float) -> None:
        if last_hop_failed(self._building.pop(build), why):
            self._builds = MAX_BUILD_ATTEMPTS
            self._build_timer.cancel()
        if self._builds < MAX_BUILD_ATTEMPTS:
            self._build_timer.set(now + (BUSY_RELAY_BACKOFF_S if why is CloseReason.BUSY else 0))
        elif not self._building:
            self._done(self, None, now)

    def _on_circuit_open(self, build: int, _reply: bytes, now: float) -> None:
        self._circuit = self._building.pop(build)
        self.abandon(now)
        self._circuit.on_close = no_op_callback
        self._greeting_timer.set(now + INITIAL_GREETING_RETRANSMIT_S)
        hello = self._invitation.hello
        self._done(
            self,
            Connection(self._circuit, self._keys, hello, self._greeting, self._greeting_timer.cancel),
            now,
        )

    def _retransmit_greeting(self, now: float) -> None:
        assert self._circuit is not None
        self._repeats += 1
        if self._circuit.is_open and self._repeats < MAX_GREETING_RETRANSMITS:
            self._greeting_timer.set(
                now + INITIAL_GREETING_RETRANSMIT_S * GREETING_BACKOFF_FACTOR**self._repeats
            )
        self._circuit.send(ServiceCommand.GREETING, length_prefixed(self._reply), now)
