"""The node's UDP sockets. No other code sends or receives circuit traffic.

There is one socket for each IP version. A single dual-stack socket would write IPv4 addresses as
`::ffff:a.b.c.d`, and translating them would slow down every cell.

Where `_batches.c` could be compiled, all the IPv4 datagrams of one loop iteration are sent in one system
call, and received in another, with the times at which the kernel received them.

A socket that listens on all of a machine's addresses answers each peer from the one that the peer last asked,
since a firewall or a home router drops an answer from any other.
"""

import contextlib
import errno
import math
import socket
import struct
from collections import Counter
from collections.abc import Callable
from functools import partial

from lanternfish.host import budget
from lanternfish.runtime.errors import Refused, describe_os_error
from lanternfish.system.sockets import (
    UDP_SEGMENT,
    allow_joined_datagrams,
    can_segment_udp,
    enlarge_socket_buffers,
    option_to_send_from,
    receive_noting_asked_address,
    report_arrival_times,
    report_asked_addresses,
)
from lanternfish.wire import Address, sizes

try:
    from lanternfish.runtime import _batches
    from lanternfish.runtime._batches import receive_and_measure
except ImportError:
    # The C module is absent if there was no compiler at installation, or if the system is not Linux. In a
    # checkout, it may also have been built from an earlier source.
    _batches = None  # type: ignore[assignment]

# The socket buffers are large enough to survive a pause of about 200 ms at 150 Mbit/s. The kernel may grant
# less.
SOCKET_BUFFER_BYTES = budget.SOCKET_BUFFER_MEMORY_SHARE.max_entries

# After this many datagrams, a few milliseconds of work, reading stops so that timers can run. Datagrams that
# the kernel has joined are read together, so a batch of those may be up to 2,048 longer.
MAX_RECEIVE_BATCH = 192

# Beyond this many peers, the addresses that they have asked are forgotten. Each peer's next datagram says it
# again.
MAX_ASKING_PEERS = 16_384

# The size of IPv6 and UDP headers. IPv4's are smaller, so a count of bytes is not lower than the provider's.
HEADER_BYTES = 48
MAX_DATAGRAM_BYTES = 65_535

# The control message that asks for UDP segmentation offload.
_SEGMENTING = [(socket.IPPROTO_UDP, UDP_SEGMENT, struct.pack("H", sizes.CELL_SIZE))]
MAX_GSO_SEGMENTS = 44

# The temporary port for an authority's reachability calls is replaced after this long. Answers still in
# flight to the old port are lost.
FRESH_PORT_LIFETIME_S = 10.0

# The errors that mean that there is no route to an address. Which one is raised depends on the operating
# system.
_NO_ROUTE = (errno.ENETUNREACH, errno.EINVAL, errno.EADDRNOTAVAIL)

_ADVICE = {
    errno.EADDRINUSE: "Stop the program that uses it, or choose another port.",
    errno.EADDRNOTAVAIL: "Give an address that belongs to this machine.",
    errno.EACCES: "Choose a port above 1023.",
}


class UdpSockets:
    """A node's UDP sockets. The `sockets` dictionary is replaced whenever a socket opens or closes."""

    datagram_bytes = sizes.CELL_SIZE  # The lab's emulated sockets add a few bytes of their own to each cell.
    allows_streams = True  # TCP would bypass the lab's emulated lines, and their faults.

    def __init__(self, listen: Address | None = None, listen6: Address | None = None) -> None:
        """Opens an IPv4 and an IPv6 socket. The operating system picks the port where no address is given."""
        if listen6 and (":" not in listen6[0] or not listen or ":" in listen[0]):
            raise Refused(
                "To listen on IPv4 and IPv6, give --listen an IPv4 address and --listen6 an IPv6 one."
            )
        self.sent = 0  # The numbers of datagrams sent and received.
        self.received = 0
        self.sent_bytes = 0  # The sizes of those datagrams, with their headers.
        self.received_bytes = 0
        # When each datagram of the latest batch arrived, on the monotonic clock, if that is known.
        self.arrival_times: list[float] = []
        # While this is set, nothing is sent, and whatever arrives is counted and discarded.
        self.is_muted = False
        self._v4 = _open(socket.AF_INET, listen)
        self._v6 = _open(socket.AF_INET6, listen6 or listen)
        # If this is set, segmentation offload is used only for these addresses. Linux silently gives segments
        # wrong checksums if its own NAT rewrites them on the way into a tunnel, so only a node that is known
        # to be reachable should do without it.
        self.segments_only_to: set[Address] | None = None
        # If this is set and the machine loses the IPv4 address being listened on, the socket is rebound to
        # all addresses.
        self.rebinds_on_address_loss = False
        self.on_address_lost: Callable[[str], object] = lambda host: None  # Called after that has been done.
        self._buffer = memoryview(bytearray(MAX_DATAGRAM_BYTES))
        self._fresh: list[socket.socket] = []
        self._fresh_until = -math.inf
        self._listens = listen is not None
        self._asked: dict[Address, bytes] = {}  # The packed local address to which each peer last sent.
        self._index_sockets()
        if not self.sockets:
            raise Refused("Cannot open a UDP socket. Check that this program may use the network.")
        self.can_segment = all(map(can_segment_udp, self.sockets.values()))
        self.can_try_segments = self.can_segment and self.datagram_bytes == sizes.CELL_SIZE

    def receive(self, descriptor: int) -> list[tuple[bytes, Address]]:
        """Returns a batch of the datagrams that are waiting on one socket."""
        batch, size = self._read(self.sockets[descriptor])
        self.received += len(batch)
        self.received_bytes += size + HEADER_BYTES * len(batch)
        return [] if self.is_muted else batch

    def _read(self, sock: socket.socket) -> tuple[list[tuple[bytes, Address]], int]:
        """Returns the waiting datagrams, with the long ones cut short, and the sum of their true sizes."""
        read_bytes = self.datagram_bytes + 1  # The extra byte shows that a datagram is longer than a cell.
        if len(self._asked) > MAX_ASKING_PEERS:
            self._asked.clear()
        self.arrival_times = []
        if _batches and sock is self._v4:
            times = self.arrival_times if self._is_stamped else []
            return receive_and_measure(sock.fileno(), MAX_RECEIVE_BATCH, read_bytes, self._asked, times)
        noting = partial(receive_noting_asked_address, sock, self._asked)
        read, buffer = noting if sock in self._on_all_addresses else sock.recvfrom_into, self._buffer
        batch, total = [], 0
        for _ in range(MAX_RECEIVE_BATCH):
            try:
                size, source = read(buffer)
            except BlockingIOError:
                break
            except OSError:
                continue  # This is an ICMP error, caused by an earlier datagram.
            batch.append((bytes(buffer[: min(size, read_bytes)]), source[:2]))
            total += size
        return batch, total

    def send(self, outbox: list[tuple[bytes, Address]], drops: Counter[str]) -> None:
        """Sends datagrams.

        A datagram that the operating system rejects is counted as dropped instead of raising an error,
        because network outages are often temporary.
        """
        if self.is_muted:
            return
        self.sent_bytes += _wire_bytes(outbox)
        only_to = self.segments_only_to
        if _batches and self._v4:
            self.sent += len(outbox)
            cell_size = self.datagram_bytes if self.can_segment else 0
            outbox = _batches.send(self._v4.fileno(), outbox, cell_size, self._asked, only_to)
            self.sent -= len(outbox)
        refused = False
        runs: dict[Address, list[bytes]] = {}
        for datagram, address in outbox:
            if address in runs:
                runs[address].append(datagram)
            else:
                runs[address] = [datagram]
        for address, datagrams in runs.items():
            sock = self._v6 if ":" in address[0] else self._v4
            if sock is None:
                drops["send: no such address family"] += len(datagrams)
                self.sent_bytes -= sum(len(datagram) + HEADER_BYTES for datagram in datagrams)
                continue
            segments = self.can_segment and len(datagrams) > 1 and (only_to is None or address in only_to)
            done = self._send_segmented(sock, datagrams, address) if segments else 0
            for datagram in datagrams[done:]:
                try:
                    if not (address in self._asked and self._answer(sock, datagram, address)):
                        sock.sendto(datagram, address)
                    self.sent += 1
                except OSError as error:
                    drops[f"send: {error.strerror}"] += 1
                    self.sent_bytes -= len(datagram) + HEADER_BYTES
                    refused |= sock is self._v4 and error.errno in _NO_ROUTE
        if refused and self.rebinds_on_address_loss:
            self._replace_lost_address()

    def try_segments(self, runs: list[tuple[list[bytes], Address]]) -> None:
        """Sends each run of cells in segments. A run that the operating system refuses is lost."""
        for cells, address in runs:
            if (sock := self._v6 if ":" in address[0] else self._v4) and not self.is_muted:
                sent = self._send_segmented(sock, cells, address)
                self.sent_bytes += sent * (sizes.CELL_SIZE + HEADER_BYTES)

    def _answer(self, sock: socket.socket, datagram: bytes, address: Address) -> bool:
        """Sends from the address that was asked. Returns False if the machine no longer has that one."""
        try:
            sock.sendmsg([datagram], [option_to_send_from(self._asked[address])], 0, address)
        except OSError as error:
            if error.errno not in _NO_ROUTE:
                raise
            del self._asked[address]
            return False
        return True

    def _replace_lost_address(self) -> None:
        assert self._v4
        host, port = self._v4.getsockname()
        try:
            _bound(socket.AF_INET, (host, 0)).close()
        except OSError as error:
            if error.errno == errno.EADDRNOTAVAIL:
                self._v4.close()
                self._v4 = _open(socket.AF_INET, ("0.0.0.0", port))
                self._index_sockets()
                self.on_address_lost(host)

    def send_from_fresh_port(
        self, outbox: list[tuple[bytes, Address]], drops: Counter[str], now: float
    ) -> None:
        """Sends datagrams from a temporary port that was opened within the last few seconds."""
        if now >= self._fresh_until:
            self._replace_fresh_ports()
            self._fresh_until = now + FRESH_PORT_LIFETIME_S
        by_ipv6 = {sock.family == socket.AF_INET6: sock for sock in self._fresh}
        for datagram, address in outbox:
            try:
                by_ipv6[":" in address[0]].sendto(datagram, address)
                self.sent += 1
                self.sent_bytes += len(datagram) + HEADER_BYTES
            except (KeyError, OSError):
                drops["send: no fresh port"] += 1

    def _replace_fresh_ports(self) -> None:
        # The old sockets are closed after the new ones open, so that the operating system cannot reuse the
        # same ports.
        old, self._fresh = self._fresh, []
        for sock in filter(None, (self._v4, self._v6)):
            with contextlib.suppress(OSError):
                self._fresh.append(_bound(sock.family, (sock.getsockname()[0], 0)))
        for sock in old:
            sock.close()
        self._index_sockets()

    def _index_sockets(self) -> None:
        if _batches and self._v4:
            allow_joined_datagrams(self._v4)  # Only the C module can separate them again.
        self._is_stamped = bool(_batches and self._v4 and report_arrival_times(self._v4))
        self._on_all_addresses = [
            sock
            for sock in (self._v4, self._v6)
            if self._listens
            and sock
            and sock.getsockname()[0] in ("0.0.0.0", "::")
            and report_asked_addresses(sock)
        ]
        self.sockets = {sock.fileno(): sock for sock in (self._v4, self._v6, *self._fresh) if sock}

    def _send_segmented(self, sock: socket.socket, datagrams: list[bytes], address: Address) -> int:
        """Sends many cells per system call with UDP segmentation offload.

        Returns how many cells were sent.
        """
        done = 0
        if set(map(len, datagrams)) == {sizes.CELL_SIZE}:
            # An unsupported network device raises an error, and the caller then sends the cells one by one.
            asked = self._asked.get(address)
            options = [*_SEGMENTING, option_to_send_from(asked)] if asked else _SEGMENTING
            with contextlib.suppress(OSError):
                while run := datagrams[done : done + MAX_GSO_SEGMENTS]:
                    sock.sendmsg(run, options, 0, address)
                    done += len(run)
        self.sent += done
        return done

    def close(self) -> None:
        for sock in self.sockets.values():
            sock.close()


def has_route(address: Address) -> bool:
    """Whether this machine has a route to an address. No packet is sent."""
    try:
        with socket.socket(
            socket.AF_INET6 if ":" in address[0] else socket.AF_INET, socket.SOCK_DGRAM
        ) as sock:
            sock.connect(address)
    except OSError:
        return False
    return True


def _wire_bytes(datagrams: list[tuple[bytes, Address]]) -> int:
    total = HEADER_BYTES * len(datagrams)
    for datagram, _ in datagrams:
        total += len(datagram)
    return total


def _open(family: socket.AddressFamily, listen: Address | None) -> socket.socket | None:
    if listen is None or (":" in listen[0]) != (family == socket.AF_INET6):
        try:
            return _bound(family, ("", 0))
        except OSError:
            return None  # This machine does not support that IP version.
    try:
        return _bound(family, listen)
    except OSError as error:
        raise Refused(describe_bind_error(listen, error)) from None


def describe_bind_error(address: Address, error: OSError, port_kind: str = "port") -> str:
    cause = describe_os_error(error).partition(" (while")[0]  # `create_server` repeats the address.
    advice = _ADVICE.get(error.errno or 0, "Check the address.")
    return f"Cannot listen on {address[0]} {port_kind} {address[1]}: {cause}. {advice}"


def _bound(family: socket.AddressFamily, address: Address) -> socket.socket:
    sock = socket.socket(family, socket.SOCK_DGRAM)
    try:
        sock.setblocking(False)
        if family == socket.AF_INET6:
            sock.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, True)
        enlarge_socket_buffers(sock, SOCKET_BUFFER_BYTES)
        sock.bind(address)
    except OSError:
        sock.close()
        raise
    return sock
