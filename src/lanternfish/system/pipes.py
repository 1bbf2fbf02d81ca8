"""The control channel on Windows, where Python has no Unix sockets: a named pipe for its owner only.

The file that would be the socket contains the pipe's name instead. Any local user can list pipe names, and
can take a name over after its process has died. A client therefore checks who owns the pipe before sending
anything.
"""

import _winapi
import contextlib
import ctypes
import os
import sys
import threading
import time
from pathlib import Path
from typing import Any

from lanternfish.system import win32, windows

assert sys.platform == "win32"

_PREFIX = "\\\\.\\pipe\\lanternfish-"
_BUFFER = 1 << 16
_REJECT_REMOTE_CLIENTS = 8
# The flags SECURITY_SQOS_PRESENT and SECURITY_ANONYMOUS, which stop a pipe's server from impersonating the
# client.
_NO_IMPERSONATION = 0x00100000
_BUSY_RETRY_AFTER_S = 0.01


class ControlChannel:
    """One connection over a Windows named pipe, which sends and receives lines with a timeout."""

    def __init__(self, handle: int, timeout: float) -> None:
        self._handle = handle
        self._timeout = timeout
        self._unread = bytearray()
        self._is_shut = False

    def send(self, line: bytes) -> None:
        self._finish(_winapi.WriteFile(self._handle, line, overlapped=True)[0])

    def receive(self, max_bytes: int) -> bytes:
        unread = self._unread
        with contextlib.suppress(BrokenPipeError):
            while len(unread) < max_bytes and b"\n" not in unread:
                reading, _ = _winapi.ReadFile(
                    self._handle, min(_BUFFER, max_bytes - len(unread)), overlapped=True
                )
                self._finish(reading)
                unread += reading.getbuffer() or b""
        line, end, self._unread = unread.partition(b"\n")
        return bytes(line + end)

    def set_timeout(self, timeout: float) -> None:
        self._timeout = timeout

    def shut_down(self) -> None:
        """Ends any other thread's `send` or `receive`, and all later ones."""
        self._is_shut = True
        with contextlib.suppress(OSError):
            win32.CancelIoEx(self._handle, None)

    def close(self) -> None:
        _winapi.CloseHandle(self._handle)

    def _finish(self, operation: Any) -> None:
        if self._is_shut:
            _cancel(operation)
            raise BrokenPipeError("the control pipe has been shut down")
        if _winapi.WaitForSingleObject(operation.event, int(1000 * self._timeout)) == _winapi.WAIT_TIMEOUT:
            _cancel(operation)
            raise TimeoutError("the control pipe timed out")
        operation.GetOverlappedResult(True)


class ControlChannelListener:
    """Accepts connections on a private named pipe, whose name it writes to a file."""

    def __init__(self, path: Path) -> None:
        self._name = _PREFIX + os.urandom(16).hex()
        self._lock = threading.Lock()
        self._waiting: int | None = self._instance(_winapi.FILE_FLAG_FIRST_PIPE_INSTANCE)
        windows.create_owner_only_file(path)
        windows.to_long_path_form(path).write_text(self._name, "ascii")

    def accept(self, timeout: float) -> ControlChannel:
        with self._lock:
            if (handle := self._waiting) is None:
                raise ConnectionAbortedError("the control pipe has been closed")
            try:
                connecting = _winapi.ConnectNamedPipe(handle, overlapped=True)
            except BrokenPipeError:  # The client connected and has already disconnected.
                connecting = None
        if connecting:
            connecting.GetOverlappedResult(True)
        with self._lock:
            if self._waiting is None:
                raise ConnectionAbortedError("the control pipe has been closed")
            # A pipe's name exists only while an instance is open, so the next instance is created before this
            # one can be closed.
            self._waiting = self._instance()
        return ControlChannel(handle, timeout)

    def close(self) -> None:
        with self._lock:
            if self._waiting is not None:
                # Cancelling fails harmlessly if no thread is waiting in `accept`.
                with contextlib.suppress(OSError):
                    win32.CancelIoEx(self._waiting, None)
                _winapi.CloseHandle(self._waiting)
                self._waiting = None

    def _instance(self, flags: int = 0) -> int:
        return _winapi.CreateNamedPipe(
            self._name,
            _winapi.PIPE_ACCESS_DUPLEX | _winapi.FILE_FLAG_OVERLAPPED | flags,
            _REJECT_REMOTE_CLIENTS,
            _winapi.PIPE_UNLIMITED_INSTANCES,
            _BUFFER,
            _BUFFER,
            0,
            ctypes.addressof(win32.owner_only_security_attributes()),
        )


def connect_control_channel(path: Path, timeout: float) -> ControlChannel:
    name = windows.read_file_at_offset(path, 0, 256).decode(errors="replace")
    if not (name.startswith(_PREFIX) and name.removeprefix(_PREFIX).isalnum()):
        raise ConnectionRefusedError(f"{path} does not contain the name of a Lanternfish pipe")
    handle = _open(name, time.monotonic() + timeout)
    if not win32.is_owned_by_current_user(handle):
        _winapi.CloseHandle(handle)
        raise ConnectionRefusedError("the control pipe's name has been taken by another user")
    return ControlChannel(handle, timeout)


def _open(name: str, deadline: float) -> int:
    access, flags = _winapi.GENERIC_READ | _winapi.GENERIC_WRITE, _winapi.FILE_FLAG_OVERLAPPED
    while time.monotonic() < deadline:
        try:
            return _winapi.CreateFile(name, access, 0, 0, _winapi.OPEN_EXISTING, flags | _NO_IMPERSONATION, 0)
        except FileNotFoundError:
            raise ConnectionRefusedError("the process that owned the control pipe has ended") from None
        except OSError as error:
            if error.winerror != _winapi.ERROR_PIPE_BUSY:
                raise
        time.sleep(_BUSY_RETRY_AFTER_S)
    raise TimeoutError("the control pipe timed out")


def _cancel(operation: Any) -> None:
    """Cancels a pipe operation and waits for its end, because Windows may write to its buffer until then."""
    operation.cancel()
    with contextlib.suppress(OSError):
        operation.GetOverlappedResult(True)
