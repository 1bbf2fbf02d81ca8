"""Runs a command's request in the daemon if one is running, and otherwise in the command's own process."""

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
from lanternfish.cli.options import CommonOptions
from lanternfish.cli.output import print_notice
from lanternfish.cli.process import NodeProcess, error_for_early_stop, note_signal
from lanternfish.daemon.remote import DaemonClient
from lanternfish.directory import Network
from lanternfish.host import Event as Report
from lanternfish.host import no_op_callback
from lanternfish.runtime import Refused
from lanternfish.system.sockets import monotonic

if TYPE_CHECKING:
    from lanternfish.client.client import Limits
    from lanternfish.client.events import Event
    from lanternfish.client.task import Task
    from lanternfish.client.tasks.one_shots import OneShotCoroutineFunction
    from lanternfish.library.library import Library
    from lanternfish.library.requests import (
        OneShotRequest,
        PublishCatalogueRequest,
        ShareRequest,
        TransferRequest,
    )

EventHandler = Callable[[Report, float], object]

# These commands count their traffic only if there is a monthly limit, because counting costs a disk write at
# start-up.
COMMANDS_WITHOUT_TRAFFIC_METER = ("get", "share", "files", "ping")
# Whether a command is over depends on all its tasks, so news is batched for this long for each hundred.
CHECK_DELAY_PER_100_TASKS_S = 0.05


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
    from lanternfish.library.validation import errors_as_refusals, refusal_after_withdrawal

    with contextlib.suppress(Refused):  # It is refused again below, once any files have been withdrawn.
        declare_moves(library.database, requests[0].moved if requests else ())
    is_excluding = all(paths) and any(map(takes_something_back, requests))
    code = os.urandom(8).hex()
    withdrawn: list[str] = []
    try:
        if is_excluding:
            with errors_as_refusals():
                report = TakedownReport(common, library)
                click.get_current_context().call_on_close(report.conclude)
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
        if not withdrawn:
            raise
        refused = refusal if isinstance(refusal, Refused) else Refused(str(refusal))
        raise refusal_after_withdrawal(refused, withdrawn) from None


def perform_transfers(
    common: CommonOptions,
    command: str,
    requests: "Sequence[TransferRequest]",
    limits: "Limits",
    show: EventHandler,
) -> None:
    """Runs transfers. Raises Refused at the first failure, or on a signal before all have succeeded.

    If there is no daemon to continue seeding, this process seeds until it is stopped.
    """
    output = full_disk.PatientOutput(show)
    _perform_transfers(common, command, requests, limits, output)
    output.flush()  # A command whose result cannot be written has failed.


def _perform_transfers(
    common: CommonOptions,
    command: str,
    requests: "Sequence[TransferRequest]",
    limits: "Limits",
    show: EventHandler,
) -> None:
    from lanternfish.library.requests import SharePathsRequest, ShareRequest

    # Scripts have been promised the status 1 for a `get` that is interrupted.
    stopped = Refused if command == "get" else error_for_early_stop
    if command == "get" and not _show_all(_waits_for_disks(requests), show):
        raise stopped("Stopped before the end. Run the same command again to resume.")
    if (daemon := connect_to_running_daemon(common)) is None:
        # An exclusion that cannot be recorded is refused. Its owner might take a wait for acceptance.
        excludes = any(map(_keeps_something_back, requests))
        run = run_on_in_process_node if excludes else full_disk.waits_for_room(run_on_in_process_node)
        if not run(common, command, limits, show, requests=requests):
            raise stopped("Stopped before the end. Run the same command again to resume.")
        return
    shares = [request for request in requests if isinstance(request, ShareRequest)]
    added = (
        daemon.send_request(SharePathsRequest(shares))
        if shares[1:]
        else [_send(daemon, request, show) for request in requests]
    )
    ids, rounds = [summary["id"] for summary in added], [summary.get("round") for summary in added]
    for id in [] if common.json else ids:
        print_notice(f"Lanternfish does this in the background. To end it, run: lanternfish remove {id}")
    if not _show_all(itertools.chain.from_iterable(map(daemon.stream_transfer_events, ids, rounds)), show):
        raise stopped("Stopped waiting, while the daemon carries on. Run the same command again to resume.")


def _waits_for_disks(requests: "Sequence[TransferRequest]") -> "Iterator[Event]":
    """Waits while a destination's disk is disconnected, since a request records what is saved there."""
    from lanternfish.client.events import WaitingEvent
    from lanternfish.library.requests import DownloadRequest
    from lanternfish.store import LOCAL_DISK, STAGING_FOLDER
    from lanternfish.store.source import DISCONNECTED_DISK_ERRORS

    for request in requests:
        while isinstance(request, DownloadRequest):
            try:
                LOCAL_DISK.stat(Path(request.to, STAGING_FOLDER))
                break
            except (OSError, ValueError) as error:
                if not (isinstance(error, OSError) and error.errno in DISCONNECTED_DISK_ERRORS):
                    break  # The request itself reports any other error.
                cause = f"{error.strerror}. Nothing is lost: check the disk and its connection"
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
    from lanternfish.client.one_shot_requests import coroutine_for_request

    if daemon := connect_to_running_daemon(common):
        return _show_all(daemon.run_one_shot(request), show)
    return run_on_in_process_node(common, command, limits, show, one_shot=coroutine_for_request(request))


def run_on_in_process_node(
    common: CommonOptions,
    command: str,
    limits: "Limits",
    show: EventHandler,
    *,
    requests: "Sequence[TransferRequest]" = (),
    one_shot: "OneShotCoroutineFunction | None" = None,
) -> bool:
    """Starts a node in this process and runs transfers or a one-shot task. Returns whether they finished."""
    from lanternfish.api.runner import ClientRunner
    from lanternfish.client.events import DownloadSaved, event_to_json
    from lanternfish.library.library import Library

    done = is_unsaved = False
    errors: list[str] = []

    def has_succeeded(task: "Task") -> bool:
        """A download reports being saved one turn of the event loop before it has reached its goal."""
        return task.goal_reached or any(isinstance(event, DownloadSaved) for event in task.latest_events())

    def stop(now: float) -> None:
        nonlocal done, is_unsaved
        done = done or all(map(has_succeeded, tasks))
        is_unsaved = is_unsaved or any(task.is_seeding_unsaved_files for task in tasks)
        errors.extend(filter(None, (task.refusal_reason for task in tasks)))
        client.stop(now)
        process.schedule_shutdown(now)

    async def note_success() -> None:
        nonlocal done
        done = bool(await client.news.wait_until(lambda: all(task.goal_reached for task in tasks)))

    async def stop_when_over() -> None:
        while not (any(task.refusal_reason for task in tasks) or all(task.is_finished for task in tasks)):
            await client.news.wait()
            if hundreds := len(tasks) // 100:
                await client.host.sleep(hundreds * CHECK_DELAY_PER_100_TASKS_S)
        stop(client.host.now)

    async def retry_output(output: full_disk.PatientOutput) -> None:
        while True:
            await client.host.sleep(full_disk.OUTPUT_RETRY_S)
            output.flush_if_there_is_room()

    network, library = common.require_network(), Library(common.home, at_terminal=is_attended(common))
    # Store the requests first, so that an invalid one is refused before the node sends any packet.
    ids = library.add_transfers(*requests)
    with NodeProcess(common, command) as process:
        process.show = no_op_callback
        runner = ClientRunner(
            process.driver, library, network, limits, metered=command not in COMMANDS_WITHOUT_TRAFFIC_METER
        )
        client = process.enter_context(contextlib.closing(runner)).client
        tasks: list[Task] = (
            [client.start_one_shot(one_shot, None)] if one_shot else [client.transfers[id] for id in ids]
        )
        client.listeners.append(lambda event, _: show(event_to_json(event), monotonic()))
        client.host.spawn(note_success())
        client.host.spawn(stop_when_over())
        if isinstance(show, full_disk.PatientOutput):
            client.host.spawn(retry_output(show))
        process.run(client, on_signal=stop)
    if errors:
        raise Refused(errors[0])
    return done and not is_unsaved


def _show_all(events: "Iterable[Event]", show: EventHandler) -> bool:
    from lanternfish.client.events import event_to_json

    def terminate(number: int, _: object) -> None:
        raise KeyboardInterrupt(number)

    before = signal.signal(signal.SIGTERM, terminate)
    try:
        for event in events:
            show(event_to_json(event), monotonic())
    except KeyboardInterrupt as stop:
        note_signal(stop.args[0] if stop.args else signal.SIGINT)
        return False
    finally:
        signal.signal(signal.SIGTERM, before)
    return True
