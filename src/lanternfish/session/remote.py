"""The daemon's client, from another process."""

import contextlib
import dataclasses
import time
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any

from lanternfish.runtime import Home, Refused, ask
from lanternfish.runtime.control_socket import daemon_socket, listen

if TYPE_CHECKING:
    from lanternfish.client.errands import Request
    from lanternfish.client.events import Event
    from lanternfish.client.transfers import ResumeData

RECONNECT_AFTER = 0.4  # so that even one whose stream is cut for want of room shows progress twice a second
ABSENT = (FileNotFoundError, NotADirectoryError, ConnectionError)

# The API's method for each kind of errand.
ERRANDS = {"ListFiles": "list_files", "FetchCopies": "fetch_copies", "UpdateCatalogues": "update_catalogues"}


class Remote:
    def __init__(self, home: Home) -> None:
        self._home = home
        self._path = daemon_socket(home)

    def network(self) -> str | None:
        """The daemon's network file, or None if no daemon is running."""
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

    def add(self, asked: "ResumeData") -> dict[str, Any]:
        """Adds a transfer, and returns its summary."""
        # The command has resolved the exclusions already, against all of its paths together.
        rules = dataclasses.asdict(asked.rules) | {"exclude_as_is": True}
        params: dict[str, dict[str, Any]] = {
            "get": {
                "link": asked.link,
                "to": asked.path,
                "only": asked.only,
                "seed": asked.seed,
                "circuits": asked.circuits,
                "replace": asked.replace,
            },
            "share": {"path": asked.path, "public": asked.public} | rules,
            "publish": {
                "paths": asked.paths,
                "title": asked.name,
                "publisher": asked.publisher,
                "public": asked.public,
                "descriptions": asked.descriptions,
                "choices": {path: dataclasses.asdict(one) for path, one in asked.choices.items()},
                **rules,
            },
            "mirror": {"link": asked.link, "to": asked.path, "public": asked.public, "disk": asked.disk},
        }
        return dict(self.call(asked.kind, **params[asked.kind]))

    def follow(self, id: str) -> Iterator["Event"]:
        """A transfer's events, until it has done what was asked. Raises Refused if it fails."""
        return self._events("follow", {"id": id})

    def run(self, request: "Request") -> Iterator["Event"]:
        """An errand's events, likewise. If the daemon restarts, the errand is begun again."""
        return self._events(ERRANDS[type(request).__name__], dataclasses.asdict(request))

    def inspect(self, path: str, terms: dict[str, Any]) -> Iterator["Event"]:
        return self._events("inspect", {"path": path} | terms)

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
