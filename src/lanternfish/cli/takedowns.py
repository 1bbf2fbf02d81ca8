"""Says what a command has taken down from the catalogue, and sees that it gets to the mirrors."""

import contextlib
import sys
import time
from typing import TYPE_CHECKING, Any

import click

from lanternfish.cli.options import CommonOptions
from lanternfish.cli.output import print_json, print_notice
from lanternfish.cli.process import error_for_early_stop, was_signalled
from lanternfish.cli.work import connect_on_any_network, is_attended
from lanternfish.daemon.remote import DaemonClient
from lanternfish.library import keys, takedown
from lanternfish.library.library import Library
from lanternfish.library.records import SharedPathRecord
from lanternfish.runtime import Refused
from lanternfish.system.sockets import monotonic

if TYPE_CHECKING:
    from lanternfish.daemon.local import HomeNode

POLL_INTERVAL_S = 0.25
# A script that has been refused must end. A mirror that is online has reported long before this.
UNATTENDED_WAIT_S = 120


class TakedownReport:
    """Follows the home's edition through one command. Create it before the command withdraws anything."""

    def __init__(self, common: CommonOptions, library: Library, *, is_restricting: bool) -> None:
        self._common, self._library = common, library
        self._before = choices = library.database.read_snapshot()
        edition = choices.published_edition
        # A repeated command reports again on a takedown that the mirrors have not been told of.
        is_settled = not (is_restricting and choices.has_unfinished_takedown)
        self._named = {*(edition.taken_down or ())} if edition and is_settled else set[str]()
        self._is_restricting = is_restricting
        self._is_open = False  # Whether it has named something, and has yet to say how far that has got.
        self._told: str | None = None
        self._error = ""
        self._last: dict[str, Any] | None = None

    def name_what_leaves(self) -> None:
        edition = self._library.database.read_snapshot().published_edition
        if edition and (new := {*(edition.taken_down or ())} - self._named):
            print_notice(takedown.describe_leaving(edition, new))
            self._named, self._told = self._named | new, None
            self._is_open = True

    def wait_and_tell(self) -> None:
        """For a command that is about to share, and so signs no edition, and may never end."""
        choices = self._library.database.choices
        is_shared = keys.has_catalogue_key(self._common.home) and takedown.may_have_another_signer(choices)
        if self._is_open or is_shared or choices.outdating_version:
            self._follow(may_print_event=True, is_last=False)
        if was_signalled():
            raise error_for_early_stop(
                "Stopped before anything was shared. What you have excluded stays excluded."
            )

    def conclude(self) -> None:
        """Reports as the command ends, and fails it if it leaves a takedown that nothing will finish.

        A success stays the last event, and no error is hidden.
        """
        error, found = sys.exception(), None
        has_failed = error is not None
        self._error = error.format_message() if isinstance(error, click.ClickException) else str(error or "")
        with contextlib.suppress(OSError, Refused):
            self.name_what_leaves()
            choices = self._library.database.choices
            if (
                self._is_open
                or (choices.has_unfinished_takedown and not has_failed)
                or (self._is_restricting and choices.outdating_version)
            ):
                found = self._follow(may_print_event=has_failed, is_last=True)
        found = found or self._last
        if found and found["obstacle"] and not (found["finished"] or has_failed) and self._is_responsible():
            raise error_for_early_stop(f"The takedown is not done. {takedown.describe_progress(found)}")

    def _follow(self, *, may_print_event: bool, is_last: bool) -> dict[str, Any] | None:
        from lanternfish.daemon.api import AwaitTakedown

        def ask(**terms: bool) -> dict[str, Any] | None:
            state: dict[str, Any] | None = node.send_request(AwaitTakedown(**terms))
            return state

        self._is_open, found = False, None
        with (
            contextlib.suppress(KeyboardInterrupt),
            connect_on_any_network(self._common, "catalogue") as node,
        ):
            is_stopped = was_signalled()
            found = ask(announce=not is_stopped, look_up=not (is_last or is_stopped))
            found = found if is_stopped else self._wait(node, found, is_last=is_last)
        if (
            found and found["carrying"] and not isinstance(node, DaemonClient)
        ):  # That has ended with its node.
            found = takedown.describe(
                self._library.database.read_snapshot(), takedown.NOT_PUBLISHING if is_last else None
            )
        if found:
            self._tell(found)
            if self._common.json and may_print_event:
                print_json(
                    {"event": "takedown"} | {name: one for name, one in found.items() if name != "carrying"}
                )
        self._last = found
        return found

    def _wait(
        self, node: "DaemonClient | HomeNode", found: dict[str, Any] | None, *, is_last: bool
    ) -> dict[str, Any] | None:
        """If only this command can announce the edition, it stays until one of the known mirrors has that."""
        from lanternfish.daemon.api import AwaitTakedown

        deadline = monotonic() + takedown.ANNOUNCEMENT_PATIENCE_S
        if found and found["carrying"] and self._error and not isinstance(node, DaemonClient):
            print_notice(f"This command has failed, and stays only to announce its takedown. {self._error}")
        with contextlib.suppress(KeyboardInterrupt, Refused):
            while found and not (found["obstacle"] or found["held"] or was_signalled()):
                is_needed = found["carrying"] and not isinstance(node, DaemonClient)
                if is_needed and is_last and self._library.database.choices.has_mirrors:
                    if found["announced"] or monotonic() > deadline:
                        self._tell(found)
                    if not is_attended(self._common) and monotonic() > deadline + UNATTENDED_WAIT_S:
                        break
                elif monotonic() > deadline or (found["announced"] and not is_needed):
                    break
                time.sleep(POLL_INTERVAL_S)
                found = node.send_request(AwaitTakedown())
        return found

    def _tell(self, found: dict[str, Any]) -> None:
        if (progress := takedown.describe_progress(found)) != self._told:
            print_notice(progress)
            self._told = progress

    def _is_responsible(self) -> bool:
        """Whether this command has restricted what the catalogue may list, or has been announcing that."""
        before, choices = self._before, self._library.database.choices
        if choices.has_unfinished_takedown:
            return self._is_restricting or was_signalled()
        changed = [
            path.root
            for key, path in choices.paths.items()
            if path.root and path.rules != before.paths.get(key, SharedPathRecord()).rules
        ]
        return self._is_restricting and any(
            not choices.published_edition or choices.overlaps_edition(root) for root in changed
        )
