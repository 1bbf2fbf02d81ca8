"""The `open` and `stop` commands, which run the daemon in the background and open its web page."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from functools import partial

import click

from lanternfish import system
from lanternfish.cli.full_disk import NO_WAITING, find_waiting_daemon
from lanternfish.cli.mirrors import BRIEF_PATIENCE_S
from lanternfish.cli.options import (
    SHARE_LINK_PARAM_TYPE,
    CommonOptions,
    ParsedParamType,
    common,
    read_link_argument,
)
from lanternfish.cli.output import print_json, print_notice, print_result
from lanternfish.cli.work import ensure_daemon_uses_same_network
from lanternfish.daemon.remote import NO_DAEMON_ERRORS, DaemonClient
from lanternfish.runtime import Refused, call_api_method
from lanternfish.runtime.control_socket import daemon_socket_path, is_daemon_listening

# The file in the home that receives the daemon's error output. Each start overwrites it.
DAEMON_LOG_FILE = "daemon.log"
# Seconds to wait for the daemon to start or stop. A virus scanner may first read every library that it loads.
DAEMON_TIMEOUT_S = 120
POLL_INTERVAL_S = 0.1


def _parse_target(argument: str) -> object:
    """Parses the argument of `open`: a collection's link, an invitation link, or an invitation file."""
    from lanternfish.archive.invitation import INVITATION_PREFIX
    from lanternfish.library.joining import open_invitation
    from lanternfish.manifest.share_uri import SHARE_URI_SCHEME, mentions_scheme

    text = read_link_argument(argument)
    is_file = not text.lower().startswith(SHARE_URI_SCHEME) and os.path.isfile(text)
    if not (is_file or mentions_scheme(text, INVITATION_PREFIX)):
        return SHARE_LINK_PARAM_TYPE.convert(text, None, None)
    try:
        return open_invitation(text)
    except Refused as refusal:
        raise ValueError(str(refusal)) from None


@click.command("open")
@click.argument(
    "link", metavar="[LINK_OR_INVITATION]", type=ParsedParamType("link", _parse_target), required=False
)
@click.option("--browser/--no-browser", default=True, help="Start a browser, or only print the address.")
@click.option("--handle-links/--no-handle-links", default=None, help="From now on, open clicked links.")
@click.option("--at-login/--no-at-login", default=None, help="From now on, start the daemon at login.")
@common
def open_(
    common: CommonOptions, link: object, browser: bool, handle_links: bool | None, at_login: bool | None
) -> None:
    """Open the web page, starting the daemon if need be.

    Given a link or an invitation, the page asks before anything is fetched or joined.
    """
    from lanternfish.daemon.bookmark import hand_over_to_browser
    from lanternfish.library.library import Library
    from lanternfish.library.requests import ChangeSettings
    from lanternfish.library.settings import apply_settings_change, subcommand_argv
    from lanternfish.system import desktop

    remote = DaemonClient(common.home)
    network = remote.get_network_file_text()
    if handle_links is not None:
        # A clicked link is untrusted, so it is passed after `--`, where it cannot be parsed as an option.
        desktop.handle_links([*subcommand_argv("open", common.home), "--"] if handle_links else None)
        print_notice(f"A click on a link {'now opens' if handle_links else 'no longer opens'} Lanternfish.")
    if at_login is not None:
        request = ChangeSettings(at_login=at_login)
        apply_settings_change(Library(common.home), request) if network is None else remote.send_request(
            request
        )
        print_notice(f"Lanternfish {'now starts' if at_login else 'no longer starts'} when you log in.")
    if {handle_links, at_login} - {None} == {False} and not link:
        return  # The user only turned desktop integration off, so do not start the daemon.
    if network is None:
        _start_daemon(common, remote, subcommand_argv("daemon", common.home))
    elif common.network_file:
        ensure_daemon_uses_same_network(common, remote, network)
    remote.pass_on_proxy()
    url = remote.call("page", **({"link": str(link)} if link else {}))["url"]
    if common.json:
        print_json({"url": url})
    # The address contains a secret token. Desktop launchers may log standard output, so print it only to a
    # terminal or on request.
    elif sys.stdout.isatty() or not browser:
        print_result(url)
    if browser and not desktop.open_in_browser(url, partial(hand_over_to_browser, common.home)):
        print_notice("No browser could be started. Open the address that `lanternfish page` prints.")


def _start_daemon(common: CommonOptions, remote: DaemonClient, command: list[str]) -> None:
    named = ["--network", str(common.network_file.absolute())] if common.network_file else []
    log = common.home.ensure_folder() / DAEMON_LOG_FILE
    system.ensure_owner_only_file(log)
    with open(log, "wb") as errors:
        daemon = subprocess.Popen(
            [*command, "--no-page", *named],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=errors,
            env=os.environ | {NO_WAITING: "1"},
            # Otherwise the daemon's working directory could prevent a removable disk from being ejected.
            cwd=os.path.expanduser("~"),
            **system.DETACHED_PROCESS_OPTIONS,
        )
    deadline = time.monotonic() + DAEMON_TIMEOUT_S
    while remote.get_network_file_text() is None:
        # Our daemon may have exited because another `open` started one first, as after a double click on a
        # link. In that case, keep waiting for the other daemon.
        if daemon.poll() is not None and not common.home.is_role_locked("daemon"):
            last = log.read_text("utf-8", "replace").strip().rpartition("\n")[2]
            raise Refused(
                last.removeprefix("lanternfish: ")
                or (
                    "The daemon exited as soon as it started. Run `lanternfish daemon` in a terminal to see"
                    " why."
                )
            )
        if time.monotonic() > deadline:
            raise Refused(f"The daemon has not started. See {log}.")
        time.sleep(POLL_INTERVAL_S)


def _wait_while(is_running: Callable[[], bool]) -> None:
    deadline = time.monotonic() + DAEMON_TIMEOUT_S
    while is_running():
        if time.monotonic() > deadline:
            raise Refused("The daemon has not stopped yet. It may be waiting for a disk. Try again later.")
        time.sleep(POLL_INTERVAL_S)


@click.command()
@common
def stop(common: CommonOptions) -> None:
    """Stop the daemon. Its transfers resume when it is next started."""
    home, running, mirrors = common.home, False, None
    while pid := find_waiting_daemon(home):
        running = True
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGTERM)
        _wait_while(lambda: find_waiting_daemon(home) == pid)
    # A daemon that is starting, or whose socket has been replaced, has its lock before it listens.
    _wait_while(lambda: not is_daemon_listening(home) and home.is_role_locked("daemon"))
    if DaemonClient(home).get_network_file_text() is not None:
        running = True
        with contextlib.suppress(*NO_DAEMON_ERRORS):  # The daemon may exit before its reply arrives.
            with contextlib.suppress(Refused):  # A daemon of an earlier release has no such method.
                mirrors = call_api_method(daemon_socket_path(home), "mirrors", {"patience": BRIEF_PATIENCE_S})
            call_api_method(daemon_socket_path(home), "stop")
    if running:
        _wait_while(lambda: home.is_role_locked("daemon"))
        _mention_unfinished_takedown(common)
    if common.json:
        print_json({"stopped": running} | ({"mirrors": mirrors} if mirrors else {}))
        return
    print_result("Stopped." if running else "It was not running.")
    if mirrors:
        print_result(mirrors["message"])


def _mention_unfinished_takedown(common: CommonOptions) -> None:
    from lanternfish.library.database import Database
    from lanternfish.library.takedown import LEFT_UNFINISHED

    with contextlib.suppress(OSError, Refused):
        if Database(common.home, is_onlooker=True).read_snapshot().has_unfinished_takedown:
            print_notice(LEFT_UNFINISHED)


COMMANDS = (open_, stop)
