"""The daemon's client, from another process."""

import contextlib
import time
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any

from lanternfish.runtime import Home, Refused, ask
from lanternfish.runtime.control_socket import daemon_socket, listen
from lanternfish.runtime.home import FORMAT

if TYPE_CHECKING:
    from lanternfish.client.events import Event
    from lanternfish.library.requests import Request

RECONNECT_AFTER = 0.4  # so that even one whose stream is cut for want of room shows progress twice a second
ABSENT = (FileNotFoundError, NotADirectoryError, ConnectionError)


class Remote:
    """Calls the API of the daemon that runs in a home."""

    def __init__(self, home: Home) -> None:
        self._home = home
        self._path = daemon_socket(home)

    def network(self) -> str | None:
        """The daemon's network file, which is empty until it has joined one. None if no daemon is running."""
        with contextlib.suppress(*ABSENT):
            return str(ask(self._path, "network"))
        return None

    def call(self, method: str, **params: Any) -> Any:
        try:
            return ask(self._path, method, params)
        except ABSENT:
            home = self._home.path
            raise Refused(f"No daemon is running in {home}. Start one with `lanternfish daemon`.") from None
        except TimeoutError:
            raise Refused("The daemon does not answer. See whether it is suspended, or restart it.") from None

    def send(self, request: "Request") -> Any:
        method, params = _encoded(request)
        try:
            return self.call(method, **params)
        except Refused as refusal:
            if self._home.check_format() == FORMAT or self.network() is None:  # a daemon of ours stamps it
                raise
            raise Refused(
                f"The daemon is of an earlier release, and said: {refusal} Restart it, with"
                " `lanternfish stop` and `lanternfish open`, and try again."
            ) from None

    def follow(self, id: str) -> Iterator["Event"]:
        """A transfer's events, until it has done what was asked. Raises Refused if it fails."""
        return self._events("follow", {"id": id})

    def run(self, request: "Request") -> Iterator["Event"]:
        """An errand's events, likewise. If the daemon restarts, the errand is begun again."""
        return self._events(*_encoded(request))

    def _events(self, method: str, params: dict[str, Any]) -> Iterator["Event"]:
        from lanternfish.client.events import Waiting, from_json

        latest: dict[type, Event] = {}
        while True:
            told = dict(latest)  # each connection begins with a recap, of which some is no news
            cause = None if method == "follow" else "it has stopped, or too many commands are waiting for it"
            try:
                with contextlib.closing(listen(self._path, method, params)) as lines:
                    for line in lines:
                        if "over" in line:
                            return
                        event = from_json(line)
                        latest[type(event)] = event
                        if told.pop(type(event), None) != event:
                            yield event
            except (*ABSENT, TimeoutError):
                cause = "it has stopped, and will carry on when it is started again"
            if cause and latest.get(Waiting) != (wait := Waiting("daemon", cause, RECONNECT_AFTER)):
                latest[Waiting] = wait
                yield wait
            time.sleep(RECONNECT_AFTER)


def _encoded(request: "Request") -> tuple[str, dict[str, Any]]:
    import msgspec  # not above, where a relay would wait for it

    params: dict[str, Any] = msgspec.to_builtins(request)
    return params.pop("method"), params
