"""The loop's clock and its waiting, and the channel on which commands talk to each other."""

import contextlib
import os
import select
import socket
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

MAX_SOCKET_PATH = 100  # `sun_path` holds 108 bytes on Linux, and 104 on macOS

CAN_SEGMENT = sys.platform == "linux"  # cut one buffer into many datagrams

# Before Python 3.13, `time.monotonic` on Windows moves in steps of 16 ms, which would hide a queue's growth.
monotonic = time.perf_counter if sys.platform == "win32" else time.monotonic


def make_poller(descriptors: Sequence[int]) -> Callable[[int], list[tuple[int, int]]]:
    """Returns a function that waits so many milliseconds for a socket to be readable, like `poll`."""
    if sys.platform != "linux":
        return lambda wait_ms: [(one, 0) for one in select.select(descriptors, (), (), wait_ms / 1000)[0]]
    poller = select.poll()
    for descriptor in descriptors:
        poller.register(descriptor, select.POLLIN)
    return poller.poll


def enlarge_buffers(sock: socket.socket, size: int) -> None:
    """Asks for buffers of this size. macOS refuses one that Linux would just cap, so it is asked for less."""
    for option in socket.SO_RCVBUF, socket.SO_SNDBUF:
        for halvings in range(8):
            with contextlib.suppress(OSError):
                sock.setsockopt(socket.SOL_SOCKET, option, size >> halvings)
                break


if sys.platform == "win32":
    from lanternfish.system.pipes import Channel as Channel
    from lanternfish.system.pipes import Listener as Listener
    from lanternfish.system.pipes import connect as connect
else:

    class Channel:
        """Carries lines."""

        def __init__(self, sock: socket.socket, timeout: float) -> None:
            self._socket = sock
            sock.settimeout(timeout)
            self._lines = sock.makefile("rb")

        def send(self, line: bytes) -> None:
            self._socket.sendall(line)

        def receive(self, max_bytes: int) -> bytes:
            return self._lines.readline(max_bytes)

        def close(self) -> None:
            self._lines.close()
            self._socket.close()

    class Listener:
        """Makes a file by which only its owner can reach it. The file may be renamed."""

        def __init__(self, path: Path) -> None:
            self._socket = socket.socket(socket.AF_UNIX)
            with _short_socket_path(path) as address:
                self._socket.bind(address)
            path.chmod(0o600)
            self._socket.listen()

        def accept(self, timeout: float) -> Channel:
            return Channel(self._socket.accept()[0], timeout)

        def close(self) -> None:
            with contextlib.suppress(OSError):
                self._socket.shutdown(socket.SHUT_RDWR)  # wakes the thread in `accept`
            self._socket.close()

    def connect(path: Path, timeout: float) -> Channel:
        """Raises ConnectionRefusedError if the file has outlived its listener."""
        with contextlib.ExitStack() as undo, _short_socket_path(path) as address:
            sock = undo.enter_context(socket.socket(socket.AF_UNIX))
            channel = undo.enter_context(contextlib.closing(Channel(sock, timeout)))
            sock.connect(address)
            undo.pop_all()
        return channel

    @contextlib.contextmanager
    def _short_socket_path(path: Path) -> Iterator[str]:
        """A name for the socket that fits in an address, however deep the home lies."""
        if len(os.fsencode(path)) <= MAX_SOCKET_PATH:
            yield str(path)
            return
        import tempfile

        with tempfile.TemporaryDirectory(dir="/tmp") as nearby:
            os.symlink(path.parent, f"{nearby}/run")
            yield f"{nearby}/run/{path.name}"
