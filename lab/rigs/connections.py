"""Endless connections into one user's downlink. Only the last hop of each path is a real link."""

from collections import deque
from dataclasses import asdict

from lab import MBIT
from lab.internet import Route
from lab.rigs.link import LinkTestbed, neighbours
from lab.weather import ROUGH
from lanternfish.crypto import SessionKeys
from lanternfish.link import CellKind
from lanternfish.transport import DownlinkAllocator, Receiver, Sender
from lanternfish.wire.sizes import CIRCUIT_PAYLOAD_SIZE

GUARDS = 3
CONNECTIONS = 8
FAR_LINKS = 5  # The links between a hidden seeder and the user's guard.
REPLACE_EVERY_S = 10
RATE_HINT_CELLS_PER_S = 200


class Home:
    """A user whose oldest connection is regularly replaced. The guards together send at most `far`."""

    def __init__(self, seed, rate, buffer, far, background=False, weather=ROUGH, kind=None):
        self.rig = LinkTestbed(seed, **asdict(weather))
        self.user = self.rig.user(down=rate, buffer=buffer, kind=kind)
        self.guards = deque(neighbours(self.rig, self.user, GUARDS, ceiling=far / MBIT / GUARDS))
        self.downlink = DownlinkAllocator(self.user.host, self.user.node.links.downlink_witnesses.reading)
        self.background = bool(background)
        self.connections = deque()
        for number in range(CONNECTIONS):
            self.rig.after(number / 2, self._add)
        self.rig.after(REPLACE_EVERY_S, self._replace)

    def _add(self):
        self.guards.rotate()
        self.connections.append(_Connection(self, self.guards[0]))

    def _replace(self):
        self.connections.popleft().close()
        self._add()
        self.rig.after(REPLACE_EVERY_S, self._replace)


class _Connection:
    """A sender behind a lossy delay, whose cells then wait in a guard's fair queue."""

    def __init__(self, home, guard):
        self._rig, self._guard = rig, _ = home.rig, guard
        delay = sum(rig.random.uniform(*ROUGH.rtt) for _ in range(FAR_LINKS)) / 2
        last = rig.route(home.user, guard)
        self._down, self._up = Route(delay, 0.14, 0.01), Route(delay + last.delay, 0.14 + last.loss, 0.01)
        one, other, rtt = rig.random.randbytes(32), rig.random.randbytes(32), 2 * self._up.delay
        self._sender = Sender(
            guard.host,
            SessionKeys(one, other),
            rig.now,
            wake=lambda now: self._pull(self._sender, self._down, self._reach_guard),
            supply=lambda now: b"",
            on_message=lambda message, now: None,
            on_dead=lambda now: None,
            fair_rate=RATE_HINT_CELLS_PER_S,
            rtt=rtt,
        )
        self._receiver = Receiver(
            home.user.host,
            SessionKeys(other, one),
            rig.now,
            wake=lambda now: self._pull(self._receiver, self._up, self._reach_sender),
            on_message=lambda message, now: None,
            rtt=rtt,
            downlink=home.downlink,
        )
        self._receiver.is_background = lambda: home.background
        end = rig.circuit(home.user, guard)
        end.on_cell = lambda kind, body, now: self._receiver.receive(body[:CIRCUIT_PAYLOAD_SIZE], now)
        self._flow_queue = next(iter(guard.node.links._incoming)).create_flow_queue(end.id)
        # Acknowledgements bypass the link, so other cells keep it alive.
        self._keepalive = rig.feed(home.user, end, 2).timer

    def close(self):
        self._sender.close()
        self._keepalive.cancel()
        self._rig.after(self._receiver.rtt / 2, self._receiver.close)

    def _pull(self, end, route, deliver):
        rig = self._rig
        while payload := end.next_payload(rig.now):
            if arrival := route.carry(rig.now, rig.random):
                rig._schedule(arrival, deliver, payload)

    def _reach_guard(self, payload):
        self._flow_queue.push(CellKind.DATA, payload, self._rig.now)
        self._guard._end_turn()

    def _reach_sender(self, payload):
        self._sender.receive(payload, self._rig.now)
        self._guard._end_turn()
