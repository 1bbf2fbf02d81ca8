"""Opens a reader's streams, when its `TcpFallback` wants them, and closes them when UDP returns.

The first datagram for an address begins a call. A call tries the node's own port and then port 443, through
the proxy if there is one and then directly. The first way that opens is kept, and is tried first next time.
"""

import contextlib
import os
import socket
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import Any, NamedTuple

from lanternfish.directory.addresses import is_public_address
from lanternfish.host import Host, evict_oldest_entries
from lanternfish.link.encrypted.streams import Stream
from lanternfish.node.tcp_fallback import CARRIES_NOTHING, MAX_TRACKED_NEIGHBOURS, DialFailure, TcpFallback
from lanternfish.runtime.streams.carrier import Outbox, StreamCarrier, describe_failure
from lanternfish.runtime.streams.connection import Codec, Connection
from lanternfish.runtime.udp import UdpSockets, has_route
from lanternfish.system.tcp import is_connected, measure_queue_s, tune_for_cells
from lanternfish.wire import Address, Malformed

HTTPS_PORT = 443
NEXT_WAY_AFTER_S = 1.5  # The earlier ways go on meanwhile.
CALL_TIMEOUT_S = 6.0  # A call fails this long after its last way was begun.
CALL_STEP_S = 0.01
# The pause after a failed call doubles within this range.
MIN_REDIAL_PAUSE_S, MAX_REDIAL_PAUSE_S = 1.0, 16.0
HELD_DATAGRAMS = 2  # The latest are sent when the stream opens, which saves waiting for a retransmission.
# An unused stream is closed before the other end would close it. A link in use sends more often than this.
DIALLED_IDLE_TIMEOUT_S = 45.0
# A stream whose link has ended is closed after this much silence. TCP would take minutes to find it dead.
UNLINKED_SILENCE_S = 2.5
# After UDP has returned, a stream is still read for this long, while the guard moves its link.
HANDOVER_S = 5.0


class _Way(NamedTuple):
    kind: tuple[bool, bool]  # Whether it goes through the proxy, and whether to port 443.
    connect_to: Address
    new_codec: Callable[[], Codec]


@dataclass
class _Call:
    ways: list[_Way] | None = None  # Those not yet begun. A worker thread finds them.
    begun_at: float = -CALL_TIMEOUT_S
    connecting: dict[socket.socket, _Way] = field(default_factory=dict)
    opening: dict[Connection, _Way] = field(default_factory=dict)
    held: deque[bytes] = field(default_factory=lambda: deque(maxlen=HELD_DATAGRAMS))
    failure: DialFailure = field(default_factory=DialFailure)


def _find_ways(
    address: Address, key: bytes, settings: list[dict[str, str]]
) -> tuple[list[_Way], DialFailure]:
    """Returns the ways to a node, and what is wrong with the proxy's setting. Blocks."""
    from lanternfish.runtime.streams.framing import Framing
    from lanternfish.runtime.streams.proxy import Proxy, Tunnel, find_proxy

    def tunnel(proxy: Proxy, target: Address) -> Codec:
        return Tunnel(proxy, target, Framing.dial(target, key))

    # On a private testing network, port 443 would be some other program's.
    targets = dict.fromkeys([address, (address[0], HTTPS_PORT)] if is_public_address(address) else [address])
    ways = [_Way((False, at != address), at, partial(Framing.dial, at, key)) for at in targets]
    proxies, failure = [], DialFailure()
    for environment in *settings, os.environ:
        try:
            proxies.append(find_proxy(address, environment))
        except Malformed as error:
            failure = DialFailure(True, True, text=str(error))
    tunnels = [
        _Way((True, at != address), proxy.address, partial(tunnel, proxy, at))
        for proxy in dict.fromkeys(filter(None, proxies))
        for at in targets
    ]
    return tunnels + ways, failure


class StreamDialler(StreamCarrier):
    """A reader's streams: at most one to each address."""

    def __init__(self, host: Host, udp: UdpSockets, fallback: TcpFallback) -> None:
        super().__init__(host, udp)
        self._fallback = fallback
        self._calls: dict[Address, _Call] = {}
        self._pauses: dict[Address, tuple[float, float]] = {}  # The end and the length of each.
        self._closing_at: dict[Connection, float] = {}
        self._best_kind: tuple[bool, bool] | None = None
        self._call_timer = host.timer(self._advance_calls)
        fallback.has_route, fallback.on_udp_returned = has_route, self._hand_over
        fallback.being_dialled = self._calls
        fallback.send_by_udp = lambda datagram, address: udp.send([(datagram, address)], host.drops)

    def send(self, outbox: Outbox, now: float) -> Outbox:
        others = super().send(outbox, now) if self._routes else outbox
        if others and not self._udp.is_muted and self._fallback.wants_streams:
            for datagram, address in others:
                if call := self._calls.get(address) or self._begin_call(address, now):
                    call.held.append(datagram)
        return others

    def status(self) -> dict[str, Any]:
        return super().status() | {"failure": self._fallback.failure.text or None}

    def close(self) -> None:
        super().close()
        for call in self._calls.values():
            for sock in call.connecting:
                sock.close()

    def _begin_call(self, address: Address, now: float) -> _Call | None:
        def found(result: tuple[list[_Way], DialFailure], now: float) -> None:
            call.ways = sorted(result[0], key=lambda way: way.kind != self._best_kind)
            call.failure = result[1]
            self._call_timer.set(now)

        if now < self._pauses.get(address, (now, 0))[0] or not (
            key := self._fallback.key_to_dial(address, now)
        ):
            return None
        call = self._calls[address] = _Call()
        self._host.run(
            "streams",
            partial(_find_ways, address, key, self._host.streams.proxy_settings),
            found,
            lambda error, now: found(([], DialFailure(text=str(error))), now),
        )
        self._call_timer.set(now)  # The event loop then turns again at once, and hands the job over.
        return call

    def _advance_calls(self, now: float) -> None:
        for address, call in list(self._calls.items()):
            if not self._fallback.wants_streams:
                self._end_call(address, now)
            elif call.ways is not None:
                self._advance(address, call, now)
                self._call_timer.set(now + CALL_STEP_S)

    def _advance(self, address: Address, call: _Call, now: float) -> None:
        for sock, way in list(call.connecting.items()):
            try:
                if not is_connected(sock):
                    continue
            except OSError as error:
                call.failure = max(call.failure, _describe(way, error))
                sock.close()
            else:
                stream = Stream(self._fallback.links.uplink)
                connection = Connection(sock, way.new_codec(), address, stream, now)
                call.opening[connection] = way
                self._add(connection, now)
                self._write(connection, now)
                # If the whole line has just come back, UDP is answered before the stream can open.
                self._udp.send([(datagram, address) for datagram in call.held], self._host.drops)
            del call.connecting[sock]
        waited_s = now - call.begun_at if call.connecting or call.opening else CALL_TIMEOUT_S
        if call.ways and waited_s >= NEXT_WAY_AFTER_S:
            self._connect(call, call.ways.pop(0), now)
        elif waited_s >= CALL_TIMEOUT_S:
            silent = [_describe(way, "") for way in (*call.connecting.values(), *call.opening.values())]
            failure = max([call.failure, *silent])
            self._end_call(address, now)
            self._pause(address, now)
            self._fallback.on_dial_failed(address, failure, now)

    def _connect(self, call: _Call, way: _Way, now: float) -> None:
        call.begun_at = now
        try:
            with contextlib.ExitStack() as undo:
                family = socket.AF_INET6 if ":" in way.connect_to[0] else socket.AF_INET
                sock = undo.enter_context(socket.socket(family))
                tune_for_cells(sock)
                with contextlib.suppress(BlockingIOError):
                    sock.connect(way.connect_to)
                call.connecting[sock] = way
                undo.pop_all()
        except OSError as error:
            call.failure = max(call.failure, _describe(way, error))

    def _pause(self, address: Address, now: float) -> None:
        ended_at, pause_s = self._pauses.pop(address, (now, 0))
        pause_s = 2 * pause_s if now < ended_at + DIALLED_IDLE_TIMEOUT_S else 0
        pause_s = min(max(pause_s, MIN_REDIAL_PAUSE_S), MAX_REDIAL_PAUSE_S)
        self._pauses[address] = now + pause_s, pause_s
        evict_oldest_entries(self._pauses, MAX_TRACKED_NEIGHBOURS)

    def _end_call(self, address: Address, now: float) -> None:
        call = self._calls.pop(address)
        for sock in call.connecting:
            sock.close()
        for connection in call.opening:
            self._drop(connection, "", now)

    def _on_open(self, connection: Connection, now: float) -> None:
        call = self._calls[address := connection.address]
        if not self._fallback.wants_streams:
            self._end_call(address, now)
            return
        self._best_kind = call.opening.pop(connection).kind
        self._end_call(address, now)
        self._pauses[address] = now + MIN_REDIAL_PAUSE_S, 0
        super()._on_open(connection, now)
        self._fallback.on_stream_opened(address, now)
        self._write(connection, now, list(call.held))

    def _drop(self, connection: Connection, why: str, now: float) -> None:
        super()._drop(connection, why, now)
        self._closing_at.pop(connection, None)
        if connection.stream.used_at >= connection.began_at:
            self._fallback.on_stream_lost(connection.address)
        if connection.was_open and not connection.has_carried and self._fallback.wants_streams:
            self._fallback.on_dial_failed(connection.address, DialFailure(text=CARRIES_NOTHING), now)
        if (call := self._calls.get(connection.address)) and (way := call.opening.pop(connection, None)):
            call.failure = max(call.failure, _describe(way, why))

    def _hand_over(self, now: float) -> None:
        for connection in list(self._routes.values()):
            self._unroute(connection)
            connection.stream.resume_links(now)
            self._closing_at[connection] = now + HANDOVER_S

    def _review(self, now: float) -> bool:
        linked = self._fallback.links.open_outgoing_addresses()
        for connection in list(self._connections.values()):
            connection.queue_s = measure_queue_s(connection.sock)
            due = connection.sent_at + DIALLED_IDLE_TIMEOUT_S
            if connection.stream.linked_at >= connection.began_at and connection.address not in linked:
                due = connection.read_at + UNLINKED_SILENCE_S
            if now > self._closing_at.get(connection, due):
                self._drop(connection, "", now)
        return False


def _describe(way: _Way, why: OSError | str) -> DialFailure:
    """`why` is the error of connecting, or what went wrong afterwards, or empty if nothing answered."""
    from lanternfish.runtime.streams.proxy import PASSWORD_REFUSED, PASSWORD_WANTED

    is_by_proxy = way.kind[0]
    if isinstance(why, OSError):
        why = "the proxy cannot be reached: " * is_by_proxy + describe_failure(why)
    text = why or "nothing answers" + " through the proxy" * is_by_proxy
    return DialFailure(text in (PASSWORD_WANTED, PASSWORD_REFUSED), *way.kind, text)
