"""The options and counters of TCP sockets that differ between operating systems."""

import contextlib
import os
import socket
import struct
import sys
from collections.abc import Iterator
from typing import NamedTuple

# At 190 ms and 3% loss, BBR carries forty times as much as CUBIC (journal/readers-without-udp.md).
CONGESTION_CONTROL = b"bbr"
# A socket takes no more while this much is unsent, so that the backlog stays in the fair queue.
MAX_UNSENT_BYTES = 16 * 1024
# Where the kernel does not say how much a socket holds, its whole send buffer is limited instead.
UNMEASURED_SEND_BUFFER_BYTES = 128 * 1024
# This keeps packets within 1,280 bytes, as cells are, because some paths silently drop larger ones.
MAX_SEGMENT_BYTES = 1220

_SEGMENT_HEADER_BYTES = {socket.AF_INET: 52, socket.AF_INET6: 72}  # IP and TCP, with timestamps.
# From Linux's `tcp_info`: `bytes_acked`, `bytes_received`, `segs_out`, `segs_in` and `bytes_sent`.
_TCP_INFO = struct.Struct("=120xQQII56xQ")
_ROUND_TRIPS = struct.Struct("=68xI76xI")  # From the same: `rtt` and `min_rtt`.
_SO_MAX_PACING_RATE, _MAX_PACING_BYTES_PER_S = 47, 2**31 - 1  # Linux's.
# A Python that was built for an old C library has no name for it.
_TCP_NOTSENT_LOWAT = 25 if sys.platform == "linux" else getattr(socket, "TCP_NOTSENT_LOWAT", None)
# Linux's SO_MEMINFO: the memory of the receive queue, and of the send queue.
_SO_MEMINFO, _MEMORY_INFO = 55, struct.Struct("=I16xI")


class TcpUsage(NamedTuple):
    """A connection's traffic so far, with headers and retransmissions, and the kernel's memory for it."""

    sent_bytes: int
    received_bytes: int
    memory_bytes: int
    acknowledged_bytes: int  # Of those that were written.


def tune_for_cells(sock: socket.socket) -> None:
    sock.setblocking(False)
    options: list[tuple[int, int | bytes]] = [(socket.TCP_NODELAY, True)]
    if hasattr(socket, "TCP_MAXSEG"):
        options.append((socket.TCP_MAXSEG, MAX_SEGMENT_BYTES))
    if sys.platform == "linux":
        options.append((socket.TCP_CONGESTION, CONGESTION_CONTROL))
    for option, value in options:
        with contextlib.suppress(OSError):
            sock.setsockopt(socket.IPPROTO_TCP, option, value)
    limit_unsent_bytes(sock)


def limit_unsent_bytes(sock: socket.socket) -> None:
    if _TCP_NOTSENT_LOWAT:
        with contextlib.suppress(OSError):
            sock.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, MAX_UNSENT_BYTES)
    if measure_usage(sock) is None:
        with contextlib.suppress(OSError):
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, UNMEASURED_SEND_BUFFER_BYTES)


def limit_pacing_rate(sock: socket.socket, rate: float) -> None:
    """Makes the kernel space this socket's packets, retransmissions included. Only Linux can."""
    if sys.platform == "linux":
        with contextlib.suppress(OSError):
            sock.setsockopt(socket.SOL_SOCKET, _SO_MAX_PACING_RATE, int(min(rate, _MAX_PACING_BYTES_PER_S)))


def congestion_control_of(sock: socket.socket) -> str | None:
    with contextlib.suppress(OSError):
        if sys.platform == "linux":
            return sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16).rstrip(b"\0").decode()
    return None


def restart_rate_search(sock: socket.socket) -> None:
    """Makes BBR search for the path's rate as on a new connection. Other controllers are left alone."""
    with contextlib.suppress(OSError):
        if sys.platform == "linux" and congestion_control_of(sock) == "bbr":
            for name in b"reno", b"bbr":
                sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, name)


def measure_usage(sock: socket.socket) -> TcpUsage | None:
    """Asks the kernel, which answers only on Linux 4.19 and later."""
    with contextlib.suppress(OSError, struct.error):
        if sys.platform == "linux":
            info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
            acknowledged, received, segments_out, segments_in, sent = _TCP_INFO.unpack(info)
            memory = _MEMORY_INFO.unpack(sock.getsockopt(socket.SOL_SOCKET, _SO_MEMINFO, _MEMORY_INFO.size))
            header = _SEGMENT_HEADER_BYTES[sock.family]
            sent, received = sent + header * segments_out, received + header * segments_in
            return TcpUsage(sent, received, sum(memory), acknowledged)
    return None


def measure_queue_s(sock: socket.socket) -> float:
    """How far the connection's recent round trips exceed its shortest, or zero if the kernel does not say."""
    with contextlib.suppress(OSError, struct.error):
        if sys.platform == "linux":
            info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _ROUND_TRIPS.size)
            recent_us, least_us = _ROUND_TRIPS.unpack(info)
            return float(max(0, recent_us - least_us) / 1e6)
    return 0.0


def is_connected(sock: socket.socket) -> bool:
    """Whether a connection that was begun without blocking is now made. Raises OSError if it has failed."""
    if code := sock.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
        raise OSError(code, os.strerror(code))
    try:
        sock.getpeername()
        sock.send(b"")  # Windows names the peer before it has answered.
    except ConnectionError:
        raise
    except OSError:
        return False
    return True


def abort(sock: socket.socket) -> None:
    """Closes a connection so that the kernel keeps nothing of it, not even what the peer has yet to read."""
    reset_on_close(sock)
    sock.close()


def reset_on_close(sock: socket.socket) -> None:
    with contextlib.suppress(OSError):
        linger = struct.pack("HH" if sys.platform == "win32" else "ii", True, 0)
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)


@contextlib.contextmanager
def as_private_file(content: bytes) -> Iterator[str]:
    """Yields a path with the given content, since TLS loads keys only from files. Linux can use memory."""
    if sys.platform == "linux" and hasattr(os, "memfd_create"):
        with open(os.memfd_create("key"), "wb", buffering=0) as file:
            file.write(content)
            yield f"/proc/self/fd/{file.fileno()}"
    else:
        import tempfile

        with tempfile.TemporaryDirectory() as folder:
            with open(path := os.path.join(folder, "key"), "wb") as file:
                file.write(content)
            yield path
