"""The platform's clock, socket polling, and the local channel between Lanternfish commands."""

import contextlib
import os
import select
import socket
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from lanternfish.system.forks import keep_from_children

# A Unix socket's path is limited to 108 bytes on Linux, and to 104 on macOS.
MAX_UNIX_SOCKET_PATH_BYTES = 100

# Linux's option for splitting a buffer of up to 64 KB into equal datagrams. Python has no name for it.
UDP_SEGMENT = 103
UDP_GRO = 104  # Its counterpart for receiving.
_IP_PKTINFO, _IPV6_RECVPKTINFO, _IPV6_PKTINFO = 8, 49, 50  # Linux's options that carry a local address.
_SO_TIMESTAMPNS = 35  # Linux's option that says when a datagram arrived.
_OPTIONS_BYTES = 96

SocketOption = tuple[int, int, bytes]

# Before Python 3.13, `time.monotonic` on Windows has a resolution of 16 ms, which is too coarse to measure
# queueing delay.
monotonic = time.perf_counter if sys.platform == "win32" else time.monotonic


def make_socket_poller(descriptors: Sequence[int]) -> Callable[[int], list[tuple[int, int]]]:
    """Returns a function that waits up to a number of milliseconds for a readable socket, like `poll`."""
    if sys.platform != "linux":
        return lambda wait_ms: [(one, 0) for one in select.select(descriptors, (), (), wait_ms / 1000)[0]]
    poller = select.poll()
    for descriptor in descriptors:
        poller.register(descriptor, select.POLLIN)
    return poller.poll


def can_segment_udp(sock: socket.socket) -> bool:
    """Whether the kernel knows UDP_SEGMENT. Linux before 4.18 would ignore it, and send one huge datagram."""
    with contextlib.suppress(OSError):
        if sys.platform == "linux":
            sock.getsockopt(socket.IPPROTO_UDP, UDP_SEGMENT)
            return True
    return False


def allow_joined_datagrams(sock: socket.socket) -> None:
    """Lets Linux 5.0 and later deliver a sender's consecutive datagrams as one, which saves work for each."""
    with contextlib.suppress(OSError):
        sock.setsockopt(socket.IPPROTO_UDP, UDP_GRO, True)


def report_arrival_times(sock: socket.socket) -> bool:
    """Has a socket say when the kernel received each datagram. Returns False except on Linux."""
    with contextlib.suppress(OSError):
        if sys.platform == "linux":
            sock.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMPNS, True)
            return True
    return False


def report_asked_addresses(sock: socket.socket) -> bool:
    """Has a socket say to which local address each datagram was sent. Returns False except on Linux."""
    with contextlib.suppress(OSError):
        if sys.platform == "linux":
            if sock.family == socket.AF_INET6:
                sock.setsockopt(socket.IPPROTO_IPV6, _IPV6_RECVPKTINFO, True)
            else:
                sock.setsockopt(socket.IPPROTO_IP, _IP_PKTINFO, True)
            return True
    return False


def receive_noting_asked_address(
    sock: socket.socket, asked: dict[tuple[str, int], bytes], buffer: memoryview
) -> tuple[int, tuple[str, int]]:
    """Like `recvfrom_into`, but also notes under the sender the packed address to which it has sent."""
    if sys.platform == "win32":
        return sock.recvfrom_into(buffer)
    size, options, _, source = sock.recvmsg_into([buffer], _OPTIONS_BYTES)
    for _, kind, value in options:
        if kind in (_IP_PKTINFO, _IPV6_PKTINFO):
            asked[source[:2]] = value[4:8] if kind == _IP_PKTINFO else value[:16]
    return size, source


def option_to_send_from(packed: bytes) -> SocketOption:
    if len(packed) == 4:
        return socket.IPPROTO_IP, _IP_PKTINFO, bytes(4) + packed + bytes(4)
    return socket.IPPROTO_IPV6, _IPV6_PKTINFO, packed + bytes(4)


def enlarge_socket_buffers(sock: socket.socket, size: int) -> None:
    """Requests socket buffers of `size` bytes.

    Linux caps a size that is too large but macOS rejects it, so the request is halved until it succeeds.
    """
    for option in socket.SO_RCVBUF, socket.SO_SNDBUF:
        for halvings in range(8):
            with contextlib.suppress(OSError):
                sock.setsockopt(socket.SOL_SOCKET, option, size >> halvings)
                break


if sys.platform == "win32":
    from lanternfish.system.pipes import ControlChannel as ControlChannel
    from lanternfish.system.pipes import ControlChannelListener as ControlChannelListener
    from lanternfish.system.pipes import connect_control_channel as connect_control_channel
else:

    class ControlChannel:
        """One connection over a Unix socket, which sends and receives lines with a timeout."""

        def __init__(self, sock: socket.socket, timeout: float) -> None:
            self._socket = sock
            sock.settimeout(timeout)
            self._lines = sock.makefile("rb")
            self._forget = keep_from_children(sock.fileno())

        def send(self, line: bytes) -> None:
            self._socket.sendall(line)

        def receive(self, max_bytes: int) -> bytes:
            return self._lines.readline(max_bytes)

        def set_timeout(self, timeout: float) -> None:
            self._socket.settimeout(timeout)

        def shut_down(self) -> None:
            """Ends the connection, and so any other thread's `send` or `receive`."""
            with contextlib.suppress(OSError):
                self._socket.shutdown(socket.SHUT_RDWR)

        def close(self) -> None:
            self._forget()
            self._lines.close()
            self._socket.close()

    class ControlChannelListener:
        """Accepts connections on a Unix socket that only its owner can use.

        The socket file may be renamed.
        """

        def __init__(self, path: Path) -> None:
            with contextlib.ExitStack() as undo, _short_socket_path(path) as address:
                self._socket = undo.enter_context(socket.socket(socket.AF_UNIX))
                self._socket.bind(address)
                path.chmod(0o600)
                self._socket.listen()
                undo.pop_all()
            self._forget = keep_from_children(self._socket.fileno())

        def accept(self, timeout: float) -> ControlChannel:
            return ControlChannel(self._socket.accept()[0], timeout)

        def close(self) -> None:
            with contextlib.suppress(OSError):
                # The shutdown wakes any thread that is blocked in `accept`.
                self._socket.shutdown(socket.SHUT_RDWR)
            self._forget()
            self._socket.close()

    def connect_control_channel(path: Path, timeout: float) -> ControlChannel:
        """Connects to a control socket. Raises ConnectionRefusedError if its process has exited."""
        with contextlib.ExitStack() as undo, _short_socket_path(path) as address:
            sock = undo.enter_context(socket.socket(socket.AF_UNIX))
            channel = undo.enter_context(contextlib.closing(ControlChannel(sock, timeout)))
            sock.connect(address)
            undo.pop_all()
        return channel

    @contextlib.contextmanager
    def _short_socket_path(path: Path) -> Iterator[str]:
        """Yields a path to the socket that fits in a socket address, using a symbolic link if necessary."""
        if len(os.fsencode(path)) <= MAX_UNIX_SOCKET_PATH_BYTES:
            yield str(path)
            return
        import tempfile

        with tempfile.TemporaryDirectory(dir="/tmp") as nearby:
            os.symlink(path.parent, f"{nearby}/run")
            yield f"{nearby}/run/{path.name}"
