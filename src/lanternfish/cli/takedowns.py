"""Says what a command has taken down from the catalogue, and waits until the mirrors can know of it."""

import contextlib
import sys
import time
from typing import Any

from lanternfish.cli.options import CommonOptions
from lanternfish.cli.output import print_json, print_notice
from lanternfish.cli.process import was_signalled
from lanternfish.daemon.remote import DaemonClient
from lanternfish.library import takedown
from lanternfish.library.library import Library
from lanternfish.runtime import Refused
from lanternfish.runtime.control_socket import running_command_statuses
from lanternfish.system.sockets import monotonic

POLL_INTERVAL_S = 0.25


class TakedownReport:
    """Follows the home's edition through one command. Create it before the command withdraws anything."""

    def __init__(self, common: CommonOptions, library: Library) -> None:
        self._common, self._library = common, library
        edition = library.database.read_snapshot().published_edition
        # A repeated command reports again on a takedown that the mirrors have not been told of.
        is_settled = edition and edition.takedown == "announced"
        self._named = {*(edition.taken_down or ())} if edition and is_settled else set[str]()
        self._is_open = bool(library.database.choices.outdating_version)

    def name_what_leaves(self) -> None:
        edition = self._library.database.read_snapshot().published_edition
        if edition and (new := {*(edition.taken_down or ())} - self._named):
            print_notice(takedown.describe_leaving(edition, new))
            self._named, self._is_open = self._named | new, True

    def wait_and_tell(self, *, may_print_event: bool = True) -> None:
        self.name_what_leaves()
        if not self._is_open:
            return
        self._is_open, deadline = False, monotonic() + takedown.ANNOUNCEMENT_PATIENCE_S
        with contextlib.suppress(KeyboardInterrupt):
            while (found := self._state()) and not (found["announced"] or found["obstacle"]):
                if was_signalled() or monotonic() > deadline:
                    break
                time.sleep(POLL_INTERVAL_S)
        if found := self._state():
            print_notice(takedown.describe_progress(found["announced"], found["obstacle"]))
            if self._common.json and may_print_event:
                print_json({"event": "takedown"} | found)

    def conclude(self) -> None:
        """Reports as the command ends. A success stays the last event, and no error is hidden."""
        has_failed = sys.exception() is not None
        with contextlib.suppress(OSError, Refused):
            self.wait_and_tell(may_print_event=has_failed)

    def _state(self) -> dict[str, Any] | None:
        """Returns None once a publication has taken the takedown's place."""
        return takedown.describe(self._library.database.read_snapshot(), self._obstacle())

    def _obstacle(self) -> str | None:
        from lanternfish.library.editions import why_takedown_is_not_signed

        home, choices = self._common.home, self._library.database.choices
        with contextlib.suppress(Refused):  # No daemon is running.
            for one in DaemonClient(home).call("list", kind="publish")["transfers"]:
                obstacle: str | None = one["takedown"] and one["takedown"]["obstacle"]
                return obstacle
        if not any(one["command"] == "publish" for one in running_command_statuses(home)):
            return takedown.NOT_PUBLISHING
        is_unsigned = choices.published_edition and choices.published_edition.takedown == "unsigned"
        return why_takedown_is_not_signed(self._library, choices) if is_unsigned else None
