"""The private socket on which a running command answers questions (docs/api.md).

A connection carries one line of JSON each way, or a stream of events back. The sockets are in the home's
`run` folder, and the system's permissions are the whole of the access control.
"""

import contextlib
import json
import sys
import threading
import time
from collections.abc import Callable, Generator
from pathlib import Path
from typing import Any

from lanternfish import system
from lanternfish.runtime.errors import Refused, describe_bug, describe_os_error
from lanternfish.runtime.home import Home
from lanternfish.system.sockets import Channel, Listener, connect

RequestHandler = Callable[[str, dict[str, Any]], Any]  # (method, parameters) -> result; raises Refused

MAX_REQUEST_BYTES = 16 << 20  # room to choose among 100,000 files
MAX_FIXED_CIRCUITS = 64  # that a download may be told to use
MAX_CONTROL_CONNECTIONS = 64  # any more wait in the socket's backlog
MAX_STREAMS = 32  # beside those; any more are cut at their first pause, and their commands reconnect
ACCEPT_RETRY_AFTER_S = 0.1
REQUEST_TIMEOUT_S = 30
STATUS_TIMEOUT_S = 5


def daemon_socket(home: Home) -> Path:
    return home.path / "run" / "daemon.sock"


class ControlServer:
    """Each connection gets a thread, on which `answer` is called."""

    def __init__(self, home: Home, name: str, answer: RequestHandler) -> None:
        self._answer = answer
        self._connection_slots = threading.Semaphore(MAX_CONTROL_CONNECTIONS)
        self._streams = threading.Semaphore(MAX_STREAMS)
        self._closed = False
        self._path = home.folder("run") / f"{name}.sock"
        # `running_commands` deletes sockets that refuse connections, so this one gets its name once it
        # accepts them.
        draft = self._path.with_suffix(".new")
        draft.unlink(missing_ok=True)
        self._listener = Listener(draft)
        system.replace(draft, self._path)
        threading.Thread(target=self._accept, daemon=True).start()

    def close(self) -> None:
        self._closed = True
        self._path.unlink(missing_ok=True)
        self._listener.close()

    def _accept(self) -> None:
        while self._connection_slots.acquire() and not self._closed:
            try:
                channel = self._listener.accept(REQUEST_TIMEOUT_S)
                threading.Thread(target=self._serve_connection, args=(channel,), daemon=True).start()
            except (OSError, RuntimeError):  # out of descriptors or threads, for the moment
                self._connection_slots.release()
                time.sleep(ACCEPT_RETRY_AFTER_S)

    def _serve_connection(self, channel: Channel) -> None:
        place = self._connection_slots
        try:
            with contextlib.suppress(OSError), contextlib.closing(channel):
                reply = self._reply(channel.receive(MAX_REQUEST_BYTES))
                if not isinstance(stream := reply.get("result"), Generator):
                    channel.send(_line(reply))
                    return
                if self._streams.acquire(blocking=False):
                    place.release()
                    place = self._streams
                _send_stream(stream, channel, may_pause=place is self._streams)
        finally:
            place.release()

    def _reply(self, line: bytes) -> dict[str, Any]:
        try:
            request = json.loads(line)
        except (ValueError, RecursionError):
            request = None
        match request:
            case {"method": str(method)} if isinstance(params := request.get("params", {}), dict):
                try:
                    return {"result": self._answer(method, params)}
                except Exception as error:
                    return _refusal(error)
        return {"error": 'Send one line of JSON, such as {"method": "status", "params": {}}.'}


def _refusal(error: Exception) -> dict[str, Any]:
    if isinstance(error, Refused):
        return {"error": str(error)}
    reason = describe_os_error(error) if isinstance(error, OSError) else describe_bug(error)
    return {"error": f"That failed: {reason}."}


def _send_stream(stream: Generator[Any, None, None], channel: Channel, may_pause: bool) -> None:
    """Sends a stream's events. It yields None when it has nothing to say, which is sent as an empty line."""
    with contextlib.closing(stream):
        try:
            for item in stream:
                if item is None and not may_pause:
                    return
                channel.send(b"\n" if item is None else _line(item))
        except OSError:
            raise
        except Exception as error:
            channel.send(_line(_refusal(error)))


def listen(path: Path, method: str, params: dict[str, Any]) -> Generator[dict[str, Any], None, None]:
    """Like `ask`, for a method that answers with a stream. It ends when the other side closes."""
    with contextlib.closing(connect(path, REQUEST_TIMEOUT_S)) as channel:
        channel.send(_line({"method": method, "params": params}))
        while (line := channel.receive(sys.maxsize)).endswith(b"\n"):
            if line.strip():
                if "error" in (item := json.loads(line)):
                    raise Refused(item["error"])
                yield item


def ask(
    path: Path, method: str, params: dict[str, Any] | None = None, timeout: float = REQUEST_TIMEOUT_S
) -> Any:
    """Calls a method. Raises Refused if it is refused, and OSError if there is no answer."""
    with contextlib.closing(connect(path, timeout)) as channel:
        channel.send(_line({"method": method, "params": params or {}}))
        line = channel.receive(sys.maxsize)
    if not line.endswith(b"\n"):
        raise ConnectionResetError("the command ended before it answered")
    reply = json.loads(line)
    if "error" in reply:
        raise Refused(reply["error"])
    return reply["result"]


def running_commands(home: Home) -> list[dict[str, Any]]:
    """The status of every command that is running in a home."""
    found = []
    for path in sorted((home.path / "run").glob("*.sock")):
        try:
            found.append(ask(path, "status", timeout=STATUS_TIMEOUT_S))
        except ConnectionRefusedError:
            path.unlink(missing_ok=True)  # left by a process that was killed
        except (TimeoutError, BlockingIOError):
            found.append({"command": path.stem.partition("-")[0], "answering": False})
        except (FileNotFoundError, ConnectionError):
            pass  # it has just ended
    return found


def _line(message: dict[str, Any]) -> bytes:
    return json.dumps(message).encode() + b"\n"
