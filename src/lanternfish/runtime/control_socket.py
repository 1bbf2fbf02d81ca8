"""The private local socket on which a running command serves API requests (docs/api.md).

A connection carries one line of JSON as the request, and one line or a stream of events as the reply. It
may instead become a `Conversation`. The sockets are in the home's `run` folder, and file permissions are the
only access control.
"""

import contextlib
import json
import logging
import os
import sys
import threading
import time
from collections.abc import Callable, Generator, Iterator
from pathlib import Path
from queue import SimpleQueue
from typing import Any, Self

from lanternfish import system
from lanternfish.runtime.errors import (
    Refused,
    describe_os_error,
    describe_unexpected_error,
    is_due_to_full_disk,
)
from lanternfish.runtime.home import Home
from lanternfish.system.sockets import ControlChannel, ControlChannelListener, connect_control_channel

log = logging.getLogger(__name__)

# A function that takes an API method's name and parameters, and returns the result or raises Refused.
RequestHandler = Callable[[str, dict[str, Any]], Any]

MAX_REQUEST_BYTES = 64 << 20  # Large enough for a spreadsheet that describes 100,000 files.
MAX_FIXED_CIRCUITS = 64  # The largest fixed number of circuits that a user may request for one download.
MAX_CONTROL_CONNECTIONS = 64  # Further connections to the control socket wait in its listen backlog.
# Event streams have this many connection slots of their own. Further streams are closed the first time that
# they are idle, and their clients reconnect.
MAX_EVENT_STREAMS = 32
ACCEPT_RETRY_AFTER_S = 0.1
SOCKET_CHECK_INTERVAL_S = 1
REQUEST_TIMEOUT_S = 30
STATUS_TIMEOUT_S = 5
CONVERSATION_TIMEOUT_S = 30 * 24 * 3600  # Either end may be suspended, so in effect there is no limit.
NODE_SOCKET_NAME = "node"
NODE_SILENT_AFTER_S = 5.0
NODE_IS_SILENT_CAUSE = (
    "another command runs this home's node, and does not answer. If you have suspended one, resume it or end"
    " it"
)


def daemon_socket_path(home: Home) -> Path:
    return home.path / "run" / "daemon.sock"


def node_socket_path(home: Home) -> Path:
    return home.path / "run" / f"{NODE_SOCKET_NAME}.sock"


def is_daemon_listening(home: Home) -> bool:
    return _is_listening(daemon_socket_path(home))


def _is_listening(path: Path) -> bool:
    with contextlib.suppress(OSError):
        connect_control_channel(path, STATUS_TIMEOUT_S).close()
        return True
    return False


class ControlServer:
    """Serves API requests on a command's control socket.

    Each connection has a thread, which calls `answer`. If that returns a function, it gets the connection.
    """

    def __init__(self, home: Home, name: str, answer: RequestHandler) -> None:
        self._answer = answer
        self._connection_slots = threading.Semaphore(MAX_CONTROL_CONNECTIONS)
        self._streams = threading.Semaphore(MAX_EVENT_STREAMS)
        self._closed = threading.Event()
        self._path = home.ensure_folder("run") / f"{name}.sock"
        self._folder = self._path.parent.stat()
        self._replacing = threading.Lock()
        self._held = contextlib.ExitStack()
        try:
            self._listen()
        except OSError as error:
            if is_due_to_full_disk(error):
                raise
            raise Refused(
                f"The home {home.path} cannot hold the socket through which commands reach each other"
                f" ({error.strerror or error}). Disks with FAT or exFAT cannot, nor can many network drives."
                " Name a home on another disk, with --home. Collections may stay on this one."
            ) from None
        threading.Thread(target=self._accept, daemon=True).start()
        if self._path in (daemon_socket_path(home), node_socket_path(home)):
            is_deleted = self._held.enter_context(system.watch_for_deletion(self._path.parent))
            threading.Thread(target=self._stay_reachable, args=(is_deleted,), daemon=True).start()

    def close(self) -> None:
        with self._replacing:
            self._closed.set()
        self._answer = _refuse_as_closed  # The server's threads must not keep a node in memory.
        if self._is_in_own_folder():
            self._path.unlink(missing_ok=True)
        self._held.close()
        self._listener.close()

    def _is_in_own_folder(self) -> bool:
        with contextlib.suppress(OSError):
            return os.path.samestat(self._path.parent.stat(), self._folder)
        return False

    def _listen(self) -> None:
        # `running_command_statuses` deletes sockets that refuse connections, so the socket gets its final
        # name only after it is listening.
        draft = self._path.with_suffix(".new")
        draft.unlink(missing_ok=True)
        with contextlib.ExitStack() as undo:
            listener = undo.enter_context(contextlib.closing(ControlChannelListener(draft)))
            system.rename_replacing(draft, self._path)
            self._listener, self._identity = listener, _identity(self._path)
            undo.pop_all()

    def _stay_reachable(self, is_deleted: Callable[[], bool]) -> None:
        """Listens anew if the socket's file has been replaced, as by a backup copied over the home.

        A new folder at the same path belongs to another home, whose lock this process does not hold. Once its
        own folder has been deleted, nobody could ever reach it again, so it stops.
        """
        while not self._closed.wait(SOCKET_CHECK_INTERVAL_S):
            with contextlib.suppress(OSError, Refused):
                if is_deleted() and not self._closed.is_set():
                    if self._path.stem != NODE_SOCKET_NAME:  # A command begins again by itself.
                        log.warning("Stopping, since %s has been deleted. Start it again.", self._path.parent)
                    self._answer("stop", {})
                    return
                is_own = self._is_in_own_folder()
                if is_own and _identity(self._path) != self._identity and not _is_listening(self._path):
                    with self._replacing:
                        if not self._closed.is_set():
                            unreachable = self._listener
                            self._listen()
                            unreachable.close()

    def _accept(self) -> None:
        while self._connection_slots.acquire() and not self._closed.is_set():
            try:
                channel = self._listener.accept(REQUEST_TIMEOUT_S)
                threading.Thread(target=self._serve_connection, args=(channel,), daemon=True).start()
            except (OSError, RuntimeError):  # The process is temporarily out of file descriptors or threads.
                self._connection_slots.release()
                time.sleep(ACCEPT_RETRY_AFTER_S)

    def _serve_connection(self, channel: ControlChannel) -> None:
        place = self._connection_slots
        try:
            with contextlib.suppress(OSError), contextlib.closing(channel):
                reply = self._reply(channel.receive(MAX_REQUEST_BYTES))
                if callable(stream := reply.get("result")):
                    place.release()
                    place = threading.Semaphore()
                    stream(channel)
                    return
                if not isinstance(stream, Generator):
                    channel.send(_line(reply))
                    return
                if self._streams.acquire(blocking=False):
                    place.release()
                    place = self._streams
                with self._finishing_at_hang_up(reply.get("stream"), channel):
                    _send_stream(stream, channel, may_pause=place is self._streams)
        finally:
            place.release()

    @contextlib.contextmanager
    def _finishing_at_hang_up(self, name: object, channel: ControlChannel) -> Iterator[None]:
        """Only a failed heartbeat would show that a caller has gone, and its check might commit until then.

        This is only for a caller that has named its stream. Any other may just have shut its sending half.
        """

        def watch() -> None:
            with contextlib.suppress(OSError):
                channel.receive(1)
            with contextlib.suppress(OSError, Refused):
                if not is_over.is_set():
                    self._answer("finish", {"stream": name})

        if not name:
            yield
            return
        channel.set_timeout(CONVERSATION_TIMEOUT_S)
        is_over, watcher = threading.Event(), threading.Thread(target=watch, daemon=True)
        watcher.start()
        try:
            yield
        finally:
            is_over.set()
            channel.shut_down()
            watcher.join()

    def _reply(self, line: bytes) -> dict[str, Any]:
        try:
            request = json.loads(line)
        except (ValueError, RecursionError):
            request = None
        match request:
            case {"method": str(method)} if isinstance(params := request.get("params", {}), dict):
                try:
                    result = self._answer(method, params)
                    return {"result": result} | (
                        {"stream": params["stream"]}
                        if isinstance(result, Generator) and "stream" in params
                        else {}
                    )
                except ConnectionAbortedError:
                    raise  # The caller sees what it would have seen a moment later.
                except Exception as error:
                    return refusal_of(error)
        return {"error": 'Send one line of JSON, such as {"method": "status", "params": {}}.'}


class Conversation:
    """A connection on which either end sends messages at any time. `send` never blocks, even in a signal."""

    def __init__(self, channel: ControlChannel) -> None:
        channel.set_timeout(CONVERSATION_TIMEOUT_S)
        self.abort = channel.shut_down
        self._channel = channel
        self._unsent: SimpleQueue[dict[str, Any] | None] = SimpleQueue()
        self._writer = threading.Thread(target=self._write, daemon=True)
        self._writer.start()

    @classmethod
    @contextlib.contextmanager
    def begin(cls, path: Path) -> Iterator[Self]:
        with contextlib.closing(connect_control_channel(path, 1)) as channel, cls(channel) as conversation:
            conversation.send({"method": "attach"})
            yield conversation

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.end()
        self._writer.join(STATUS_TIMEOUT_S)
        self.abort()
        self._writer.join()

    def send(self, message: dict[str, Any]) -> None:
        self._unsent.put(message)

    def end(self) -> None:
        """Ends the conversation, once everything has been sent."""
        self._unsent.put(None)

    @property
    def is_behind(self) -> bool:
        return not self._unsent.empty()

    def messages(self) -> Iterator[dict[str, Any]]:
        while (line := self._channel.receive(sys.maxsize)).endswith(b"\n"):
            yield json.loads(line)

    def _write(self) -> None:
        import msgspec  # A relay has no use for it.

        try:
            while (message := self._unsent.get()) is not None:
                self._channel.send(_line(msgspec.to_builtins(message)))
        except OSError:
            return  # The other end has gone, and its last words may be unread.
        except BaseException:
            self.abort()
            raise
        self.abort()


def _refuse_as_closed(method: str, params: dict[str, Any]) -> Any:
    raise ConnectionAbortedError


def _identity(path: Path) -> tuple[int, int] | None:
    with contextlib.suppress(FileNotFoundError):
        return (found := path.lstat()).st_ino, found.st_ctime_ns
    return None


def refusal_of(error: Exception) -> dict[str, Any]:
    if isinstance(error, Refused):
        return error.to_json()
    reason = describe_os_error(error) if isinstance(error, OSError) else describe_unexpected_error(error)
    return Refused(
        f"The request failed: {reason}.", "full_disk" if is_due_to_full_disk(error) else None
    ).to_json()


def _send_stream(stream: Generator[Any, None, None], channel: ControlChannel, may_pause: bool) -> None:
    """Sends a stream of events to a client.

    The stream yields None when idle, which is sent as an empty line.
    """
    with contextlib.closing(stream):
        try:
            for item in stream:
                if item is None and not may_pause:
                    return
                channel.send(b"\n" if item is None else _line(item))
        except OSError:
            raise
        except Exception as error:
            channel.send(_line(refusal_of(error)))


def call_streaming_api_method(
    path: Path, method: str, params: dict[str, Any]
) -> Generator[dict[str, Any], None, None]:
    """Calls an API method that replies with a stream, and yields its events until the server closes it."""
    with contextlib.closing(connect_control_channel(path, REQUEST_TIMEOUT_S)) as channel:
        channel.send(_line({"method": method, "params": params}))
        while (line := channel.receive(sys.maxsize)).endswith(b"\n"):
            if line.strip():
                if "error" in (item := json.loads(line)):
                    raise Refused.from_json(item)
                yield item


def call_api_method(
    path: Path, method: str, params: dict[str, Any] | None = None, timeout: float = REQUEST_TIMEOUT_S
) -> Any:
    """Calls an API method.

    Raises Refused if the server refuses, and OSError if the server does not answer.
    """
    with contextlib.closing(connect_control_channel(path, timeout)) as channel:
        channel.send(_line({"method": method, "params": params or {}}))
        line = channel.receive(sys.maxsize)
    if not line.endswith(b"\n"):
        raise ConnectionResetError("the command ended before it answered")
    reply = json.loads(line)
    if "error" in reply:
        raise Refused.from_json(reply)
    return reply["result"]


def running_command_statuses(home: Home) -> list[dict[str, Any]]:
    """Returns the status of every Lanternfish command that is running with the given home folder."""
    found: list[dict[str, Any]] = []
    for path in sorted((home.path / "run").glob("*.sock")):
        try:
            answer = call_api_method(path, "status", timeout=STATUS_TIMEOUT_S)
            sessions = answer.pop("sessions", [{}])
            found += (answer | session for session in sessions)
        except ConnectionRefusedError:
            path.unlink(missing_ok=True)  # The socket file was left behind by a process that was killed.
        except (TimeoutError, BlockingIOError):
            if path.stem != NODE_SOCKET_NAME or not any(one["command"] == "daemon" for one in found):
                found.append({"command": path.stem.partition("-")[0], "answering": False})
        except (FileNotFoundError, ConnectionError):
            pass  # The command exited while it was being queried.
    return found


def _line(message: dict[str, Any]) -> bytes:
    return json.dumps(message).encode() + b"\n"
