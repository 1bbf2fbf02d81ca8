"""Accepts readers' streams at a relay or an authority, within fixed limits on memory and work.

A connection that has sent nothing waits in a lobby, where it costs only a socket. Once it speaks, it needs
a turn at the ration of handshakes, and a place among the streams. In both tables, the subnet and then the
address that hold the most give way.
"""

import logging
import math
import socket
from collections import Counter
from collections.abc import Callable, Collection
from functools import partial
from typing import Any

from lanternfish.host import Host
from lanternfish.host.budget import KIB, MIB
from lanternfish.link import Uplink
from lanternfish.link.encrypted.streams import Stream, StreamAddress
from lanternfish.link.sources import SharedRation, Source, netblock_of, subnet_of
from lanternfish.runtime.errors import Refused
from lanternfish.runtime.streams.carrier import REVIEW_INTERVAL_S, Outbox, StreamCarrier
from lanternfish.runtime.streams.connection import Codec, Connection
from lanternfish.runtime.streams.pacer import StreamPacer
from lanternfish.runtime.udp import UdpSockets, describe_bind_error
from lanternfish.system.tcp import abort, congestion_control_of, measure_usage, tune_for_cells
from lanternfish.wire import Address

log = logging.getLogger(__name__)

# At either limit, a newcomer displaces a connection. Together they fit macOS's default of 256 open files.
MAX_STREAMS, MAX_SILENT_CONNECTIONS = 64, 96
# Streams that carry circuits give way only while they hold more than this fraction of the places.
PROTECTED_STREAMS_FRACTION = 0.75
ACCEPTED_AT_ONCE = 16
# A TLS handshake takes about a millisecond. Connections beyond either rate are closed.
TLS_HANDSHAKES_PER_S, TLS_HANDSHAKE_BURST = 40, 48
TLS_UPLINK_FRACTION, TLS_HANDSHAKE_BYTES = 0.05, 1500
TCP_HANDSHAKE_BYTES = 160  # What opening and resetting a connection cost each way, which the kernel omits.

# A connection is closed unless a link uses it within the first time, and then at least once in the second.
FIRST_CELL_TIMEOUT_S, STREAM_IDLE_TIMEOUT_S = 10.0, 60.0
RECEIVE_BUFFER_BYTES = 48 * KIB  # Readers send only acknowledgements and requests.
# Above this much memory in the kernel, a socket that has more than an equal share of it is given no more.
MAX_SOCKET_MEMORY_BYTES = 8 * MIB

LISTEN_RETRY_S = 30.0
ACCEPT_RETRY_S = 1.0


class StreamListener(StreamCarrier):
    """Listens on TCP for the node with the given link key."""

    def __init__(self, host: Host, udp: UdpSockets, uplink: Uplink, key: bytes) -> None:
        super().__init__(host, udp)
        self.socket_memory_bytes = 0
        self._uplink, self._key = uplink, key
        self._pacer = StreamPacer(host, uplink)
        self._listeners: list[socket.socket] = []
        self._new_codec: Callable[[], Codec] | None = None
        self._lobby: dict[socket.socket, float] = {}  # When each was accepted, oldest first.
        self._origins: dict[socket.socket, tuple[Source, str]] = {}  # The subnet and the netblock of each.
        self._handshakes = SharedRation(TLS_HANDSHAKE_BURST)
        self._resume_timer = host.timer(self._resume_accepting)
        self._lost_host: str | None = None
        udp.on_address_lost = lambda lost: host.timer(partial(self._move_from, lost), 0)

    def listen(self, address: Address) -> None:
        """Raises Refused if the address cannot be had."""
        if address[0] == self._lost_host:
            address = "0.0.0.0", address[1]
        family = socket.AF_INET6 if ":" in address[0] else socket.AF_INET
        try:
            sock = socket.create_server(address, family=family, backlog=MAX_SILENT_CONNECTIONS)
        except OSError as error:
            raise Refused(describe_bind_error(address, error, "TCP port")) from None
        tune_for_cells(sock)
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
        self._listeners.append(sock)
        self._watch(sock, partial(self._accept, sock))

    def listen_when_free(self, address: Address, now: float, *, has_warned: bool = False) -> None:
        """Like `listen`, but keeps trying, because a node is useful without TCP too."""
        try:
            self.listen(address)
        except Refused as refusal:
            if not has_warned:
                log.warning("%s Until then, only readers who have UDP are served.", refusal)
            self._host.timer(partial(self.listen_when_free, address, has_warned=True), now + LISTEN_RETRY_S)

    def status(self) -> dict[str, Any]:
        return super().status() | {
            "ports": sorted({sock.getsockname()[1] for sock in self._listeners}),
            "congestion_control": next(map(congestion_control_of, self._listeners), None),
        }

    def send(self, outbox: Outbox, now: float) -> Outbox:
        return super().send(outbox, now) if self._new_codec else outbox

    def close(self) -> None:
        super().close()
        for sock in *self._listeners, *self._lobby:
            sock.close()

    def _move_from(self, lost: str, now: float) -> None:
        """Follows the UDP socket from an address that the machine has lost to all that it has."""
        self._lost_host = lost
        for sock in [sock for sock in self._listeners if sock.getsockname()[0] == lost]:
            address = sock.getsockname()
            self._unwatch(sock)
            self._listeners.remove(sock)
            sock.close()
            self.listen_when_free(address, now)

    def _pause_accepting(self, until: float) -> None:
        for sock in self._listeners:
            self._unwatch(sock)
        if until < math.inf:
            self._resume_timer.set(until)

    def _resume_accepting(self, now: float) -> None:
        for sock in self._listeners:
            self._watch(sock, partial(self._accept, sock))

    def _prepare_tls(self) -> None:
        """Loads the libraries in a worker thread. Most relays never need their 4 MB."""

        def load() -> Callable[[], Codec]:
            from lanternfish.runtime.streams.framing import Framing, make_server_context

            return partial(Framing.accept, make_server_context(), self._key)

        def loaded(new_codec: Callable[[], Codec], now: float) -> None:
            self._new_codec = new_codec
            self._resume_accepting(now)

        def failed(error: Exception, now: float) -> None:
            log.warning("Cannot set up TLS for readers without UDP, and will try again: %s", error)
            self._pause_accepting(now + LISTEN_RETRY_S)

        self._pause_accepting(math.inf)
        self._host.run("streams", load, loaded, failed)

    def _accept(self, listener: socket.socket, now: float) -> None:
        if not self._new_codec:
            self._prepare_tls()
            return
        for _ in range(ACCEPTED_AT_ONCE):
            try:
                sock, peer = listener.accept()
            except (BlockingIOError, ConnectionError):
                return
            except OSError:  # The process is out of files, and the socket would stay ready for ever.
                self._pause_accepting(now + ACCEPT_RETRY_S)
                return
            address = StreamAddress((peer[0].partition("%")[0], peer[1]))
            netblock = netblock_of(address)
            self._lobby[sock], self._origins[sock] = now, (subnet_of(netblock), netblock)
            self._watch(sock, partial(self._admit, sock, address))
            self._review_timer.set_no_later_than(now + REVIEW_INTERVAL_S)
            if len(self._lobby) > MAX_SILENT_CONNECTIONS:
                self._turn_away(self._first_of_the_largest(self._lobby), "too many silent connections")

    def _turn_away(self, sock: socket.socket, why: str) -> None:
        self._host.drops[why] += 1
        self._unwatch(sock)
        del self._lobby[sock], self._origins[sock]
        usage = measure_usage(sock)
        self._udp.received_bytes += TCP_HANDSHAKE_BYTES + (usage.received_bytes if usage else 0)
        self._udp.sent_bytes += TCP_HANDSHAKE_BYTES + (usage.sent_bytes if usage else 0)
        abort(sock)

    def _admit(self, sock: socket.socket, address: Address, now: float) -> None:
        assert self._new_codec
        per_second = min(TLS_HANDSHAKES_PER_S, TLS_UPLINK_FRACTION * self._uplink.rate / TLS_HANDSHAKE_BYTES)
        if self._udp.is_muted or not self._handshakes.try_take(self._origins[sock][0], per_second, now):
            self._turn_away(sock, "too many TLS handshakes")
            return
        del self._lobby[sock]
        tune_for_cells(sock)
        self._add(Connection(sock, self._new_codec(), address, Stream(self._uplink), now), now)
        self._evict_surplus(now)

    def _evict_surplus(self, now: float) -> None:
        places = MAX_STREAMS * self._host.room
        while len(self._connections) > places:
            ranked = sorted(
                self._connections.values(), key=lambda each: max(each.began_at, each.stream.linked_at)
            )
            unused = [each for each in ranked if now > each.stream.used_at + STREAM_IDLE_TIMEOUT_S]
            if len(ranked) - len(unused) <= PROTECTED_STREAMS_FRACTION * places:
                ranked = unused
            loser = self._first_of_the_largest([each.sock for each in ranked])
            self._host.drops["too many streams"] += 1
            self._drop(self._connections[loser.fileno()], "", now)

    def _first_of_the_largest(self, socks: Collection[socket.socket]) -> socket.socket:
        origins = [self._origins[sock] for sock in socks]
        subnets, netblocks = Counter([subnet for subnet, _ in origins]), Counter(origins)
        largest = max(netblocks, key=lambda origin: (subnets[origin[0]], netblocks[origin]))
        return list(socks)[origins.index(largest)]

    def _write(self, connection: Connection, now: float, datagrams: list[bytes] | None = None) -> bool:
        self._pacer.watch(connection, now)
        return super()._write(connection, now, datagrams)

    def _drop(self, connection: Connection, why: str, now: float) -> None:
        self._pacer.forget(connection)
        del self._origins[connection.sock]
        super()._drop(connection, why, now)

    def _review(self, now: float) -> bool:
        for sock in [sock for sock, since in self._lobby.items() if now > since + FIRST_CELL_TIMEOUT_S]:
            self._turn_away(sock, "idle connection")
        self._evict_surplus(now)
        self.socket_memory_bytes = sum(each.usage.memory_bytes for each in self._connections.values())
        is_short = self.socket_memory_bytes > MAX_SOCKET_MEMORY_BYTES
        for each in list(self._connections.values()):
            each.is_over_memory = is_short and each.usage.memory_bytes > MAX_SOCKET_MEMORY_BYTES / MAX_STREAMS
            if now > max(each.began_at + FIRST_CELL_TIMEOUT_S, each.stream.linked_at + STREAM_IDLE_TIMEOUT_S):
                self._host.drops["idle connection"] += 1
                self._drop(each, "", now)
        return bool(self._lobby or self.socket_memory_bytes)
