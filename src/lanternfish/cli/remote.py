"""Commands as clients of the daemon."""

import dataclasses
import time
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any

import click
from click.core import ParameterSource

from lanternfish.cli.options import Common
from lanternfish.host import Event
from lanternfish.runtime import Refused, ask
from lanternfish.runtime.control_socket import daemon_socket

if TYPE_CHECKING:
    from lanternfish.client.client import Limits

POLL_INTERVAL = 0.2
ABSENT_POLL_INTERVAL = 1
ABSENT = (FileNotFoundError, NotADirectoryError, ConnectionError)


class Remote:
    def __init__(self, common: Common) -> None:
        self._common = common
        self._path = daemon_socket(common.home)

    def call(self, method: str, **params: Any) -> Any:
        try:
            return ask(self._path, method, params)
        except ABSENT:
            home = self._common.home.path
            raise Refused(f"No daemon is running in {home}. Start one with `lanternfish daemon`.") from None
        except TimeoutError:
            raise Refused("The daemon does not answer. See whether it is suspended, or restart it.") from None

    def takes_over(self) -> bool:
        """Whether a daemon runs here. If so, refuses what the user asked for and it would not honour."""
        try:
            network = ask(self._path, "network")
        except ABSENT:
            return False
        if self._common.network_file and self._common.network().to_toml() != network:
            raise Refused("The daemon in this home is on another network. Use another home, with --home.")
        for name in "upload_limit", "download_limit", "monthly_limit":
            if click.get_current_context().get_parameter_source(name) is ParameterSource.COMMANDLINE:
                raise Refused(
                    f"A daemon is running here. Give --{name.replace('_', '-')} to the daemon instead."
                )
        return True

    def completes(self, own: "Limits") -> "Limits":
        """Where a command has no limit of its own, it takes that of the daemon, if one is running."""
        try:
            overview = ask(self._path, "list")
        except (*ABSENT, TimeoutError):
            return own
        return dataclasses.replace(
            own,
            upload=own.upload or overview["upload_limit"],
            download=own.download or overview["download_limit"],
            monthly=own.monthly or overview["month"]["limit_bytes"],
        )

    def follow(self, id: str) -> Iterator[Event]:
        """Watches a transfer until it is saved or can be found, and makes the events that it would alone."""
        before: dict[str, Event] = {}
        while True:
            try:
                events = _events(ask(self._path, "summary", {"id": id}))
            except (*ABSENT, TimeoutError):
                cause = "it has stopped, and will carry on when it is started again"
                events = [
                    {"event": "waiting", "stage": "daemon", "cause": cause, "retry_s": ABSENT_POLL_INTERVAL}
                ]
                time.sleep(ABSENT_POLL_INTERVAL)
            for event in events:
                if (news := event | {"retry_s": None}) != before.get(event["event"]):
                    before[event["event"]] = news
                    yield event
                if event["event"] in ("saved", "sharing"):
                    return
            time.sleep(POLL_INTERVAL)


def _events(transfer: dict[str, Any]) -> list[Event]:
    if transfer["error"]:
        raise Refused(transfer["error"])
    events: list[Event] = []

    def add(event: str, *names: str, **fields: object) -> None:
        events.append({"event": event, **{name: transfer[name] for name in ("link", *names)}, **fields})

    if transfer["kind"] == "get" and transfer["name"]:
        add("manifest", "name")
        if transfer["verified_bytes"] or transfer["state"] == "downloading":
            add("progress", "verified_bytes", "total_bytes")
    if transfer["notice"]:
        add("set_aside" if transfer["kind"] == "get" else "changed", message=transfer["notice"])
    if transfer["waiting"]:
        add("waiting", **transfer["waiting"])
    if transfer["state"] == "paused":
        add("waiting", stage="paused", cause=f"go on with `lanternfish resume {transfer['id']}`")
    if transfer["saved"]:
        add("saved", path=transfer["saved"])
    if transfer["kind"] == "share" and transfer["state"] == "seeding":
        add("sharing", "name")
    return events
