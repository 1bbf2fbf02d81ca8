"""The client through which a command calls the daemon's API over its control socket."""

import contextlib
import itertools
import os
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, wait
from functools import partial
from typing import TYPE_CHECKING, Any

from lanternfish.daemon import standpoint
from lanternfish.host.streams import NO_PROXY_VARIABLES, PROXY_VARIABLES
from lanternfish.runtime import Home, Refused, call_api_method
from lanternfish.runtime.control_socket import STATUS_TIMEOUT_S, call_streaming_api_method, daemon_socket_path
from lanternfish.runtime.errors import Interrupted

if TYPE_CHECKING:
    from lanternfish.client.events import Event
    from lanternfish.library.requests import Request

# Seconds before reopening an event stream. A command whose stream is cut because the daemon has too many
# still shows progress twice a second.
RECONNECT_DELAY_S = 0.4
# How long to wait for an answer. The daemon may be listing a slow disk, and would still commit a change
# after the command had given up, so in effect there is no limit.
ANSWER_TIMEOUT_S = 30 * 24 * 3600
# While a call is unanswered, the daemon is asked this often whether it still answers at all.
LIVENESS_CHECK_INTERVAL_S = 1.0
# At one check in this many, it is also asked whether a disk hangs, which would explain the wait.
CHECKS_PER_QUESTION_ABOUT_DISKS = 10
NO_DAEMON_ERRORS = (FileNotFoundError, NotADirectoryError, ConnectionError)


class DaemonSilentError(Refused):
    """The daemon has stopped or is suspended, and the caller has chosen not to wait for it."""

    def __init__(self) -> None:
        super().__init__("it has stopped, or does not answer")


class DaemonClient:
    """Calls the API of the daemon that runs in a home."""

    def __init__(self, home: Home) -> None:
        self._home = home
        self._path = daemon_socket_path(home)
        self._has_resumed = False

    def get_network_file_text(self) -> str | None:
        """Returns the text of the daemon's network file.

        The text is empty if the daemon has not joined a network. Returns None if no daemon is running.
        """
        with contextlib.suppress(*NO_DAEMON_ERRORS):
            return str(call_api_method(self._path, "network"))
        return None

    def pass_on_proxy(self) -> None:
        """Tells the daemon of the proxy that this process's environment names, if any."""
        if variables := proxy_variables():
            # A daemon of an earlier release has no such method, and must still take the command itself.
            with contextlib.suppress(Refused):
                self.call("proxy", variables=variables)

    def call(self, method: str, **params: Any) -> Any:
        """Calls a method, and waits for its result for as long as the daemon answers other calls.

        Slow work, such as indexing catalogues for a search, is then not taken for a daemon that is stuck.
        """
        with self._refusing_if_silent():
            return self._wait_for_answer(method, params, partial(call_api_method, self._path, "network"))

    def _wait_for_answer(
        self, method: str, params: dict[str, Any], check_liveness: Callable[[], object]
    ) -> Any:
        def ask() -> None:
            try:
                answer.set_result(call_api_method(self._path, method, params, ANSWER_TIMEOUT_S))
            except BaseException as error:
                answer.set_exception(error)

        answer: Future[Any] = Future()
        threading.Thread(target=ask, daemon=True).start()
        told: set[str] = set()
        checks = itertools.count(1)
        while not wait([answer], LIVENESS_CHECK_INTERVAL_S).done:
            try:
                check_liveness()
            except (OSError, Refused):
                if not answer.done():
                    raise
            if not next(checks) % CHECKS_PER_QUESTION_ABOUT_DISKS:
                self._tell_of_hung_disks(told)
        return answer.result()

    def _tell_of_hung_disks(self, told: set[str]) -> None:
        with contextlib.suppress(OSError, Refused):
            for cause in call_api_method(self._path, "list", {"limit": 1}).get("hung_disks", ()):
                if cause not in told:
                    told.add(cause)
                    print(f"Still waiting for the daemon. It says that {cause}.", file=sys.stderr, flush=True)

    @contextlib.contextmanager
    def _refusing_if_silent(self) -> Iterator[None]:
        try:
            yield
        except NO_DAEMON_ERRORS:
            home = self._home.path
            raise Refused(f"No daemon is running in {home}. Start one with `lanternfish daemon`.") from None
        except TimeoutError:
            raise Refused("The daemon does not answer. See whether it is suspended, or restart it.") from None

    def change(self, method: str, **params: Any) -> Any:
        """Calls a method that changes something, and never reports a failure while it may still succeed."""
        # Give up on a daemon that does not answer now, while nothing has been sent.
        with self._refusing_if_silent():
            call_api_method(self._path, "network")
            self._require_same_standpoint({"method": method} | params)
        unknown = "so the request may take effect all the same. See `lanternfish list`."
        try:
            return self._wait_for_answer(method, params, lambda: None)
        except KeyboardInterrupt:
            raise Interrupted(f"Stopped waiting, while the daemon carries on, {unknown}") from None
        except (*NO_DAEMON_ERRORS, TimeoutError):
            raise Refused(f"The daemon stopped before it answered, {unknown}") from None

    def _require_same_standpoint(self, request: dict[str, Any]) -> None:
        may_send = standpoint.may_send(request)
        if not (may_send or standpoint.paths_named_by([request])):
            return
        own, its = standpoint.Standpoint.here(), standpoint.ask(partial(call_api_method, self._path))
        if may_send:
            own.require_route_of(its)
        if own.files != its.files:
            paths = standpoint.paths_used_by([request], self._home)
            sights = self.call(standpoint.REASON, paths=[*paths])["sights"]
            standpoint.require_same_files(own, its, paths, standpoint.look_at(paths), sights)

    def send_request(self, request: "Request") -> Any:
        method, params = _encoded(request)
        return self.change(method, **params)

    def stream_transfer_events(self, id: str, round: int | None = None) -> Iterator["Event"]:
        """Yields a transfer's events until it has done what was requested. Raises Refused if it fails."""
        return self._events("follow", {"id": id} | ({"round": round} if round else {}))

    def run_one_shot(self, request: "Request", *, waits: bool = True) -> Iterator["Event"]:
        """Runs a one-shot request in the daemon and yields its events.

        It is resent if the daemon restarts. Unless it `waits` for that, it raises DaemonSilentError instead.
        """
        return self._events(*_encoded(request), waits=waits)

    def _events(self, method: str, params: dict[str, Any], *, waits: bool = True) -> Iterator["Event"]:
        from lanternfish.client.events import WaitingEvent, event_from_json

        latest: dict[type, Event] = {}
        has_been_away = False
        if method == "inspect":
            params = params | {"stream": os.urandom(8).hex()}
        # A daemon may be away for days, so a check that is resumed must not accept any edit.
        # Nor may the checks of the same command's further paths.
        resumed = params | {"seen": []} if method == "inspect" else params
        if self._has_resumed:
            params = resumed
        while True:
            # Each new connection starts by repeating the task's current state. Skip the events that were
            # already yielded.
            told = dict(latest)
            cause = None if method == "follow" else "it has stopped, or too many commands are waiting for it"
            try:
                if method != "follow":
                    self._require_same_standpoint({"method": method} | params)
                with contextlib.closing(call_streaming_api_method(self._path, method, params)) as lines:
                    for line in lines:
                        if "over" in line:
                            return
                        if has_been_away:
                            self.pass_on_proxy()  # A daemon that has restarted has forgotten it.
                            has_been_away = False
                        event, params = event_from_json(line), resumed
                        latest[type(event)] = event
                        if told.pop(type(event), None) != event:
                            yield event
            except KeyboardInterrupt:
                late = map(event_from_json, self._finish(params["stream"]) if "stream" in params else ())
                yield from [event for event in late if latest.get(type(event)) != event]
                raise
            except (*NO_DAEMON_ERRORS, TimeoutError):
                if not waits:
                    raise DaemonSilentError from None
                cause, params = "it has stopped, and will carry on when it is started again", resumed
                has_been_away = True
            self._has_resumed = params is resumed
            if cause and latest.get(WaitingEvent) != (
                notice := WaitingEvent("daemon", cause, RECONNECT_DELAY_S)
            ):
                latest[WaitingEvent] = notice
                yield notice
            time.sleep(RECONNECT_DELAY_S)

    def _finish(self, stream: str) -> list[dict[str, Any]]:
        """The daemon would miss the connection only at its next heartbeat, and might commit meanwhile."""
        with contextlib.suppress(OSError, Refused):
            return list(call_api_method(self._path, "finish", {"stream": stream}, STATUS_TIMEOUT_S))
        return []


def proxy_variables() -> dict[str, str]:
    names = PROXY_VARIABLES + NO_PROXY_VARIABLES if any(map(os.environ.get, PROXY_VARIABLES)) else ()
    return {name: os.environ[name] for name in names if name in os.environ}


def _encoded(request: "Request") -> tuple[str, dict[str, Any]]:
    import msgspec  # Imported here, so that commands that send no requests, such as `relay`, start faster.

    params: dict[str, Any] = standpoint.with_umask(msgspec.to_builtins(request))
    return params.pop("method"), params
