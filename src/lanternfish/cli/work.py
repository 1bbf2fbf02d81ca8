"""Sends a command's requests to the API: the daemon's if one is running, or else that of a session."""

import contextlib
import itertools
import os
import signal
import sys
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click
from click.core import ParameterSource

from lanternfish.cli import full_disk
from lanternfish.cli.background_log import warning_in_background
from lanternfish.cli.options import CommonOptions
from lanternfish.cli.output import EventPrinter, print_event_json, print_notice
from lanternfish.cli.process import error_for_early_stop, heeding_signals, note_signal
from lanternfish.daemon.remote import DaemonClient
from lanternfish.directory import Network
from lanternfish.host import Event as Report
from lanternfish.runtime import Refused
from lanternfish.system.sockets import monotonic

if TYPE_CHECKING:
    from lanternfish.client.events import Event
    from lanternfish.client.limits import Limits
    from lanternfish.daemon.local import HomeNode
    from lanternfish.library.library import Library
    from lanternfish.library.requests import (
        OneShotRequest,
        PublishCatalogueRequest,
        ShareRequest,
        TransferRequest,
    )

EventHandler = Callable[[Report, float], object]

STOPPED_MESSAGE = "Stopped before the end. Run the same command again to resume."


def connect_to_running_daemon(common: CommonOptions, *, needs_network: bool = True) -> DaemonClient | None:
    """Returns a connection to the daemon of this home, or None if no daemon is running.

    Raises Refused if the command line has options that the daemon would not honour.
    """
    daemon = DaemonClient(common.home)
    if (network := daemon.get_network_file_text()) is None:
        return None
    if needs_network or common.network_if_configured:
        ensure_daemon_uses_same_network(common, daemon, network)
    for name in "upload_limit", "download_limit", "monthly_limit":
        if click.get_current_context().get_parameter_source(name) is ParameterSource.COMMANDLINE:
            raise Refused(f"A daemon is running here. Give --{name.replace('_', '-')} to the daemon instead.")
    daemon.pass_on_proxy()
    return daemon


@contextlib.contextmanager
def connect(
    common: CommonOptions, command: str, limits: "Limits | None" = None, *, needs_network: bool = True
) -> "Iterator[DaemonClient | HomeNode]":
    """Yields whoever answers this command's requests."""
    if daemon := connect_to_running_daemon(common, needs_network=needs_network):
        yield daemon
    else:
        with session(common, command, limits, needs_network=needs_network) as node:
            yield node


def connect_on_any_network(
    common: CommonOptions, command: str
) -> "contextlib.AbstractContextManager[DaemonClient | HomeNode]":
    """Like `connect`, for a request that concerns only the home, whatever network is named."""
    if (daemon := DaemonClient(common.home)).get_network_file_text() is not None:
        return contextlib.nullcontext(daemon)
    return session(common, command, needs_network=False)


@contextlib.contextmanager
def session(
    common: CommonOptions, command: str, limits: "Limits | None" = None, *, needs_network: bool = True
) -> "Iterator[HomeNode]":
    """Has the home's node work for this command, until the context exits or a signal stops it."""
    from lanternfish.client.events import event_to_json
    from lanternfish.client.limits import Limits
    from lanternfish.daemon.local import HomeNode

    try:
        network: Network | Refused = common.require_network()
    except Refused as refusal:
        if needs_network:
            raise
        network = refusal
    show = print_event_json if common.json else EventPrinter()
    node = HomeNode(
        common.home,
        command,
        limits or Limits(),
        network,
        can_ask=is_attended(common),
        on_wait=lambda wait: full_disk.show_if_there_is_room(show, event_to_json(wait), monotonic()),
    )
    with (
        warning_in_background(),
        heeding_signals(node.stop),
        contextlib.closing(node),
    ):
        yield node


def is_attended(common: CommonOptions) -> bool:
    """Whether a person, and not a script, is running this command."""
    return bool(sys.stdin and sys.stdin.isatty()) and not common.json


def ensure_daemon_uses_same_network(common: CommonOptions, daemon: DaemonClient, its_network: str) -> None:
    """Checks that the daemon uses this command's network. A daemon with no network is made to join it."""
    if not its_network:
        from lanternfish.archive.invitation import Invitation

        daemon.change("join", text=str(Invitation.create("", common.require_network(), {})))
    elif common.network_file and common.require_network() != Network.parse(its_network):
        raise Refused("The daemon in this home is on another network. Use another home, with --home.")


@contextlib.contextmanager
def withdrawing_first(
    common: CommonOptions,
    library: "Library",
    requests: "Sequence[ShareRequest | PublishCatalogueRequest]",
    paths: Sequence[str],
) -> Iterator[str | None]:
    """Withdraws what the requests exclude, and only then checks that the typed paths exist.

    A refusal, here or inside the block, says which files were withdrawn. If any were, this yields the code
    for the request's `confirm`, without which the daemon would take it for a second exclusion.

    What leaves the catalogue is named at once. The command says whether the mirrors know before it ends.
    """
    from lanternfish.cli.takedowns import TakedownReport
    from lanternfish.library.first_withdrawal import take_back, withdraw_before_reading
    from lanternfish.library.moves import declare_moves, settle_places
    from lanternfish.library.requests import ShareRequest, takes_something_back
    from lanternfish.library.validation import errors_as_refusals

    with contextlib.suppress(Refused):  # It is refused again below, once any files have been withdrawn.
        declare_moves(library.database, requests[0].moved if requests else ())
    is_excluding = all(paths) and any(map(takes_something_back, requests))
    code = os.urandom(8).hex()
    withdrawn: list[str] = []
    try:
        if requests:
            with errors_as_refusals():
                report = TakedownReport(common, library, is_restricting=is_excluding)
            click.get_current_context().call_on_close(report.conclude)
        if is_excluding:
            with errors_as_refusals():
                withdrawn += withdraw_before_reading(library.database, requests, Path.cwd(), code)
                report.name_what_leaves()
                for request in requests:
                    withdrawn += take_back(library.database, request, follows_links=True)
                if isinstance(requests[0], ShareRequest):  # It signs no edition, and may never end.
                    report.wait_and_tell()
        for path in paths:
            click.Path(exists=True).convert(path, None, click.get_current_context())
        settle_places(library.database, requests)
        yield code if withdrawn else None
    except (Refused, click.BadParameter) as refusal:
        if not is_excluding:
            raise
        from lanternfish.library.restrictions import keep_restrictions

        refused = refusal if isinstance(refusal, Refused) else Refused(str(refusal))
        kept = keep_restrictions(library, requests, refused, withdrawn, Path.cwd())
        raise (refusal if kept is refused else kept) from None


def perform_transfers(
    common: CommonOptions,
    command: str,
    requests: "Sequence[TransferRequest]",
    limits: "Limits",
    show: EventHandler,
) -> None:
    """Runs transfers. Raises Refused at the first failure, or on a signal before all have succeeded.

    If there is no daemon to continue seeding, this command seeds until it is stopped.
    """
    output = full_disk.PatientOutput(show)
    # Scripts have been promised the status 1 for a `get` that is interrupted.
    stopped = Refused if command == "get" else error_for_early_stop
    if command == "get" and not show_events(_waits_for_disks(common, requests), output):
        raise stopped(STOPPED_MESSAGE)
    if daemon := connect_to_running_daemon(common):
        if not show_events(_store_and_follow(common, daemon, requests, output), output):
            raise stopped(
                "Stopped waiting, while the daemon carries on. Run the same command again to resume."
            )
    else:
        # An exclusion that cannot be recorded is refused. Its owner might take a wait for acceptance.
        excludes = any(map(_keeps_something_back, requests))
        run = _run_until_stopped if excludes else full_disk.waits_for_room(_run_until_stopped)
        if not run(common, command, requests, limits, output):
            raise stopped(STOPPED_MESSAGE)
    output.flush()  # A command whose result cannot be written has failed.


def _store_and_follow(
    common: CommonOptions, daemon: DaemonClient, requests: "Sequence[TransferRequest]", show: EventHandler
) -> "Iterator[Event]":
    from lanternfish.library.requests import SharePathsRequest, ShareRequest

    shares = [request for request in requests if isinstance(request, ShareRequest)]
    added = (
        daemon.send_request(SharePathsRequest(shares))
        if shares[1:]
        else [_send(daemon, request, show) for request in requests]
    )
    ids, rounds = [summary["id"] for summary in added], [summary.get("round") for summary in added]
    for id in [] if common.json else ids:
        print_notice(f"Lanternfish does this in the background. To end it, run: lanternfish remove {id}")
    return itertools.chain.from_iterable(map(daemon.stream_transfer_events, ids, rounds))


def _run_until_stopped(
    common: CommonOptions,
    command: str,
    requests: "Sequence[TransferRequest]",
    limits: "Limits",
    output: full_disk.PatientOutput,
) -> bool:
    from lanternfish.daemon.commands import RunTransfers

    def events(node: "HomeNode") -> "Iterator[Event]":
        with node.opened(RunTransfers(requests), on_idle=output.flush_if_there_is_room) as opened:
            full_disk.note_that_node_has_started()
            yield from opened

    with session(common, command, limits) as node:
        return show_events(events(node), output)


def _waits_for_disks(common: CommonOptions, requests: "Sequence[TransferRequest]") -> "Iterator[Event]":
    """Waits while a destination's disk is absent, since a request records what is saved there."""
    from lanternfish.client.events import WaitingEvent
    from lanternfish.library.requests import DownloadRequest
    from lanternfish.runtime.disks import why_disk_is_unfit

    for one in (request for request in requests if isinstance(request, DownloadRequest)):
        while cause := why_disk_is_unfit(common.home, Path(one.to), one.replace, is_update=one.update):
            yield WaitingEvent("disk", cause, full_disk.RETRY_S)
            time.sleep(full_disk.RETRY_S)


def _keeps_something_back(request: "TransferRequest") -> bool:
    from lanternfish.library.requests import PublishCatalogueRequest, ShareRequest, exclusion_rules_by_path

    if isinstance(request, PublishCatalogueRequest) and (request.without or request.left_out):
        return True
    return isinstance(request, ShareRequest | PublishCatalogueRequest) and any(
        rules.hidden is False or any(rules.exclude or ())
        for rules in exclusion_rules_by_path(request).values()
    )


def _send(daemon: DaemonClient, request: "TransferRequest", show: EventHandler) -> Any:
    """Sends a request. A download waits for room on the home's disk, as it would once it had begun."""
    from lanternfish.library.requests import DownloadRequest

    while True:
        try:
            return daemon.send_request(request)
        except Refused as refusal:
            if not (isinstance(request, DownloadRequest) and refusal.reason == "full_disk"):
                raise
            show(full_disk.WAITING, monotonic())
            time.sleep(full_disk.RETRY_S)


def run_one_shot_request(
    common: CommonOptions, command: str, request: "OneShotRequest", limits: "Limits", show: EventHandler
) -> bool:
    """Runs a request that is not stored for later. Returns False if a signal interrupted it."""
    with connect(common, command, limits) as node:
        return show_events(node.run_one_shot(request), show)


def show_events(events: "Iterable[Event]", show: EventHandler) -> bool:
    """Shows a request's events. Returns False if the command was stopped before the request was over."""
    from lanternfish.client.events import event_to_json

    def terminate(number: int, _: object) -> None:
        raise KeyboardInterrupt(number)

    # A command's session has taken the signals, and ends the request itself.
    if not callable(before := signal.getsignal(signal.SIGTERM)):
        signal.signal(signal.SIGTERM, terminate)
    try:
        for event in events:
            show(event_to_json(event), monotonic())
    except KeyboardInterrupt as stop:
        note_signal(stop.args[0] if stop.args else signal.SIGINT)
        return False
    except Refused as refusal:
        if refusal.reason != "stopped":
            raise
        return False
    finally:
        signal.signal(signal.SIGTERM, before)
    return True
