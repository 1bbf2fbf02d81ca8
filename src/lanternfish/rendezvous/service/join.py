"""Builds a seeder's circuit to a rendezvous point, and repeats the greeting until the downloader is heard."""

from collections.abc import Callable
from functools import partial

from lanternfish.crypto import Keys
from lanternfish.directory import Relay
from lanternfish.host import Host, ignore
from lanternfish.onion import Circuit, Circuits, Closed
from lanternfish.rendezvous.connection import Connection
from lanternfish.rendezvous.introduction import Invitation
from lanternfish.rendezvous.messages import Command, Request, last_hop_failed
from lanternfish.wire.reader import sized

BUILDS = 3

# A build that has taken this long is probably stuck at a relay that is dying or throttled. Its verdict would
# take seconds more, so another route is tried beside it. The rendezvous point takes whichever comes first.
SECOND_ROUTE_AFTER = 1.5
BUSY_PAUSE = 1.0
BUDGET_SLACK = 0.05  # so that the joins that wait for the retry budget do not all wake for every circuit
JOIN_TIMEOUT = 8.0  # by then the downloader will have left
GREETING_REPEATS = 6  # after these, the connection's own timeout applies
MIN_GREETING_GAP = 0.5
GREETING_GAP_GROWTH = 1.5


class Join:
    def __init__(
        self,
        host: Host,
        circuits: Circuits,
        route: Callable[[float], tuple[Relay, ...] | None],
        invitation: Invitation,
        keys: Keys,
        reply: bytes,
        greeting: bytes,
        now: float,
        done: Callable[["Join", Connection | None, float], None],
    ) -> None:
        self._circuits = circuits
        self._route = route
        self._invitation = invitation
        self._keys = keys
        self._reply = reply  # the handshake's second message, which holds the greeting
        self._greeting = greeting
        self._done = done
        self._deadline = now + JOIN_TIMEOUT
        self._builds = self._repeats = 0
        self._building: dict[int, Circuit] = {}
        self._circuit: Circuit | None = None
        self._builder = host.timer(self._build, now)
        self._greeter = host.timer(self._greet)

    def abandon(self, now: float) -> None:
        self._builder.cancel()
        for circuit in self._building.values():
            circuit.close(now)

    def _build(self, now: float) -> None:
        if wait := self._circuits.wait(now):
            if now + wait < self._deadline:
                self._builder.set(now + wait + BUDGET_SLACK)
            elif not self._building:
                self._done(self, None, now)
            return
        for circuit in self._building.values():
            self._circuits.doubt(circuit, now)
        path = self._route(now)
        if path is None:
            if not self._building:
                self._done(self, None, now)
            return
        self._builds += 1
        self._building[self._builds] = self._circuits.build(
            path,
            bytes([Request.JOIN]) + self._invitation.cookie + sized(self._reply),
            now,
            on_open=partial(self._opened, self._builds),
            on_cell=ignore,
            on_close=partial(self._broke, self._builds),
        )
        if len(path) > 1 and self._builds < BUILDS:
            self._builder.set(now + SECOND_ROUTE_AFTER * self._builds)

    def _broke(self, build: int, why: Closed, now: float) -> None:
        if last_hop_failed(self._building.pop(build), why):
            self._builds = BUILDS
            self._builder.cancel()
        if self._builds < BUILDS:
            self._builder.set(now + (BUSY_PAUSE if why is Closed.BUSY else 0))
        elif not self._building:
            self._done(self, None, now)

    def _opened(self, build: int, _reply: bytes, now: float) -> None:
        self._circuit = self._building.pop(build)
        self.abandon(now)
        self._circuit.on_close = ignore
        self._greeter.set(now + MIN_GREETING_GAP)
        hello = self._invitation.hello
        self._done(
            self, Connection(self._circuit, self._keys, hello, self._greeting, self._greeter.cancel), now
        )

    def _greet(self, now: float) -> None:
        assert self._circuit is not None
        self._repeats += 1
        if self._circuit.is_open and self._repeats < GREETING_REPEATS:
            self._greeter.set(now + MIN_GREETING_GAP * GREETING_GAP_GROWTH**self._repeats)
        self._circuit.send(Command.GREETING, sized(self._reply), now)
