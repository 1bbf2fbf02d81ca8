"""The `daemon` command, and the commands that list and control the daemon's transfers."""

import contextlib
import logging
import math
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from lanternfish import system
from lanternfish.cli.full_disk import is_waiting_daemon, show_if_there_is_room, waits_for_room
from lanternfish.cli.options import CommonOptions, common, configurable_option, limits
from lanternfish.cli.output import (
    describe_partial_copy,
    describe_wait_reason,
    print_event_json,
    print_json,
    print_notice,
    print_result,
    replace_control_characters,
)
from lanternfish.cli.process import NodeProcess
from lanternfish.daemon.remote import DaemonClient
from lanternfish.host import Event, no_op_callback
from lanternfish.runtime import Home, Refused, call_api_method
from lanternfish.runtime.control_socket import (
    NODE_IS_SILENT_CAUSE,
    NODE_SILENT_AFTER_S,
    daemon_socket_path,
    node_socket_path,
)
from lanternfish.runtime.errors import HOME_DISK_FULL_CAUSE
from lanternfish.runtime.units import format_duration, format_size

if TYPE_CHECKING:
    from lanternfish.client.client import Client
    from lanternfish.client.limits import Limits
    from lanternfish.client.shared_node import Points
    from lanternfish.daemon.server import ApiServer

log = logging.getLogger(__name__)

# Seconds for which the daemon keeps circuits ready after a download, since users often start another. After
# that, an idle daemon keeps no circuits.
KEEP_CIRCUITS_READY_S = 60
LOCK_PATIENCE_S = 0.5  # Commands take the daemon's lock for a moment, to see whether it is free.
RETRY_S = 0.02

page_port_option = configurable_option(
    "--page-port", type=click.IntRange(0, 65535), default=0, help="By default, any free port."
)
downloads_option = configurable_option(
    "--downloads", type=click.Path(file_okay=False, path_type=Path), help="Where the page proposes to save."
)


@click.command()
# The page opens a local port that other accounts can reach, so it is served only when it is asked for.
@configurable_option("--page/--no-page", help="Serve the web page from the start, and print its address.")
@page_port_option
@downloads_option
@common
@limits
@waits_for_room
def daemon(
    common: CommonOptions, page: bool, page_port: int, downloads: Path | None, limits: "Limits"
) -> None:
    """Keep downloads and shares going, across restarts.

    While it runs, other commands in the same home hand their work to it.
    """

    def serve(server: "ApiServer", _: "Client") -> dict[str, str]:
        return {"page": server.start_page_and_get_url()} if page else {}

    run_daemon(common, limits, serve, page_port, downloads)


def run_daemon(
    common: CommonOptions,
    limits: "Limits",
    serve: Callable[["ApiServer", "Client"], dict[str, str]],
    page_port: int = 0,
    downloads: Path | None = None,
) -> None:
    """Runs the home's daemon. `serve` starts any web server, and returns the fields of the `ready` event."""
    import platformdirs

    from lanternfish.client.client import Client
    from lanternfish.client.events import event_to_json
    from lanternfish.daemon.daemon_api import DaemonApi
    from lanternfish.daemon.own_relay import OwnRelay
    from lanternfish.daemon.runner import NodeRunner
    from lanternfish.daemon.server import ApiServer
    from lanternfish.library.library import Library

    system.return_large_buffers_at_once()
    network, show = common.network_if_configured, print_event_json if common.json else _log
    with _taking_node(common.home, show) as points, NodeProcess(common, "daemon") as process:
        driver, library = process.driver, Library(common.home, for_daemon=True)
        runner = NodeRunner(common.home, driver, KEEP_CIRCUITS_READY_S)
        process.callback(runner.close)
        runner.node.inherit(points, driver.now())
        runner.add(client := Client(driver.host, network, library, limits, driver.now(), runner.node))
        runner.count_traffic()
        runner.listen()
        folder = (downloads or platformdirs.user_downloads_path()).expanduser().absolute()
        api = DaemonApi(client, folder, driver.now(), runner.meter, folder_is_fixed=downloads is not None)
        server = ApiServer(api, driver, common.home, client, page_port)
        process.enter_context(server.maintain_bookmark_file())
        process.callback(OwnRelay(api, client).close)
        process.host.report("ready", **serve(server, client))
        process.show = no_op_callback
        client.listeners.append(lambda event, _: show(event_to_json(event), driver.now()))
        process.run(client, on_signal=runner.stop, answer=server.handle_call)


@contextlib.contextmanager
def _taking_node(home: Home, show: Callable[[Event, float], object]) -> Iterator["Points"]:
    """Locks the home, after having any command give up its node. Yields that node's rendezvous points."""
    with home.lock_role("daemon", LOCK_PATIENCE_S), contextlib.ExitStack() as locked:
        points, tell_at = dict[str, list[str]](), time.monotonic() + NODE_SILENT_AFTER_S
        while not (unlock := home.lock_for_node()):
            if is_waiting_daemon() and home.is_disk_full():  # Each attempt would interrupt the commands.
                raise Refused(HOME_DISK_FULL_CAUSE, "full_disk")
            with contextlib.suppress(OSError, Refused):
                points |= call_api_method(node_socket_path(home), "stop", timeout=NODE_SILENT_AFTER_S / 2)
            if time.monotonic() > tell_at:
                wait = {"event": "waiting", "stage": "node", "cause": NODE_IS_SILENT_CAUSE, "retry_s": None}
                show_if_there_is_room(show, wait, 0)
                tell_at = math.inf
            time.sleep(RETRY_S)
        locked.callback(unlock)
        yield points


def _log(event: Event, now: float) -> None:
    """Logs a daemon event. Logs are kept for a long time, so they never name what was shared or read."""
    match event:
        case {"event": "ready", "page": url}:
            print_notice("The daemon is running. Open this address in a browser, and keep it to yourself:")
            print_result(url)
        case {"event": "ready", "gateway": url}:
            print_notice("The gateway is running. Visitors can read the catalogues that you follow at:")
            print_result(url)
        case {"event": "ready"}:
            print_notice("The daemon is running. See `lanternfish list`, or `lanternfish page`.")
        case {"event": "waiting"} if "link" not in event:
            log.info("%s", replace_control_characters(describe_wait_reason(event)))
        case {"event": "transport" | "upgrade" | "warning", "message": message}:
            log.warning("%s", message)
        case {"event": "failed" | "damaged" | "changed" | "set_aside"}:
            log.warning("A collection needs attention. See `lanternfish list`.")


@click.command()
@common
def page(common: CommonOptions) -> None:
    """Print the address of the daemon's web page."""
    answer = DaemonClient(common.home).call("page")
    print_json(answer) if common.json else print_result(answer["url"])


@click.command("list")
# Whoever sees a link can read its collection, so links are shown only when they are asked for.
@click.option("--links", is_flag=True, help="Show each collection's link too.")
@common
def list_(common: CommonOptions, links: bool) -> None:
    """List the daemon's downloads and shares."""
    overview = DaemonClient(common.home).call("list")
    if common.json:
        print_json(overview)
        return
    row = "{:8}{:13}{:>20}{:>12}{:>9}  {}".format
    print_result(
        row("ID", "STATE", "VERIFIED", "SPEED", "LEFT", "NAME") if overview["transfers"] else "Nothing yet."
    )
    for one in overview["transfers"]:
        speed = f"{format_size(one['rate'])}/s" if one["rate"] else ""
        left = format_duration(one["left_s"]) if one["left_s"] else ""
        part = one.get("part")
        state = "partly saved" if part and one["state"] == "saved" else one["state"]
        print_result(row(one["id"], state, _amount(one), speed, left, one["name"] or ""))
        for note in (
            part and f"A partial copy: {describe_partial_copy(part)}",
            one["waiting"] and describe_wait_reason(one["waiting"]),
            one.get("background") and one["kind"] == "get" and not one["saved"] and "In the background.",
            one["notice"],
            one.get("mirrors") and one["mirrors"]["message"],
            one.get("served_bytes") and f"Served since it started: {format_size(one['served_bytes'])}.",
            one.get("mirror_name") and f"Its publisher can rely on it by the name {one['mirror_name']}.",
            _newer_edition(one, links),
            _check(one),
            links and one["link"],
        ):
            if note:
                print_result(f"{'':8}{note}")
    hung = (f"{cause[0].upper()}{cause[1:]}." for cause in overview.get("hung_disks", ()))
    for warning in *overview.get("warnings", ()), *hung:
        print_result(warning)
    month = overview["month"]
    limit = f" of {format_size(month['limit_bytes'])}" if month["limit_bytes"] else ""
    print_notice(f"Traffic this month: {format_size(month['used_bytes'])}{limit}.")


def _newer_edition(transfer: dict[str, Any], with_link: bool) -> str | None:
    if not (newer := transfer.get("newer_edition")):
        return None
    fate = "" if transfer["saved"] else ", so it may never finish"
    link = newer["link"] if with_link else "see `lanternfish list --links`"
    return f"Its publisher has replaced this edition{fate}. Get the new one with --update: {link}"


def _check(transfer: dict[str, Any]) -> str | None:
    if not (last := transfer.get("fixity")) or not last["time"]:
        return None
    scope = f" ({describe_partial_copy(last['part'])})" if last.get("part") else ""
    state = last["state"]
    if last.get("differs_from_link") and state not in ("damaged", "failed"):
        state = "passed, but its files now differ from its link"
    messages = [
        last["message"],
        *(f"{one['path']}: {one['message']}" for one in last.get("other_failures", ())),
    ]
    return "; ".join([f"Checked {last['time'][:10]}{scope}: {state}", *filter(None, messages)])


def _amount(transfer: dict[str, Any]) -> str:
    verified, total = transfer["verified_bytes"], transfer["total_bytes"]
    if part := transfer.get("part"):
        verified, total = part["bytes"], part["total_bytes"]
    if total is None:
        return ""
    return format_size(total) if verified == total else f"{format_size(verified)} of {format_size(total)}"


def _complete(ctx: click.Context, _: click.Parameter, start: str) -> list[str]:
    try:
        transfers = call_api_method(daemon_socket_path(ctx.params.get("home") or Home()), "list", timeout=1)
    except (OSError, Refused):
        return []
    return [one["id"] for one in transfers["transfers"] if one["id"].startswith(start)]


which = click.argument("which", metavar="ID_OR_NAME", shell_complete=_complete)


def _act(common: CommonOptions, method: str, done: str, **params: Any) -> None:
    transfer = DaemonClient(common.home).change(method, **params)
    print_json(transfer) if common.json else print_result(done.format(transfer["name"] or transfer["id"]))


@click.command()
@which
@common
def pause(common: CommonOptions, which: str) -> None:
    """Pause one of the daemon's downloads or shares."""
    _act(common, "pause", "Paused {}.", id=which)


@click.command()
@which
@common
def resume(common: CommonOptions, which: str) -> None:
    """Resume a download or share that was paused, or that failed."""
    _act(common, "resume", "Resumed {}.", id=which)


@click.command()
@which
@click.option("--first", "place", flag_value="first", help="Put it ahead of your other downloads.")
@click.option("--last", "place", flag_value="last", help="Put it behind your other downloads.")
@click.option(
    "--background/--foreground", default=None, help="Whether it gives way while the network is full."
)
@common
def prioritise(common: CommonOptions, which: str, place: str | None, background: bool | None) -> None:
    """Reorder a download, or move it into or out of the background. By default, it goes first."""
    place = place or ("first" if background is None else None)
    _act(common, "prioritise", "Changed the priority of {}.", id=which, place=place, background=background)


@click.command()
@which
@click.option("--discard", is_flag=True, help="Also delete the data of a download that is not finished.")
@common
def remove(common: CommonOptions, which: str, discard: bool) -> None:
    """Remove a download or share from the daemon's list. Saved and shared files stay."""
    _act(common, "remove", "Removed {}.", id=which, discard=discard)


COMMANDS = (daemon, page, list_, pause, resume, prioritise, remove)
