"""`open` and `stop`: the daemon and its page, for those who do not keep a terminal open."""

import contextlib
import os
import subprocess
import sys
import time

import click

from lanternfish import system
from lanternfish.cli.options import LINK, Common, Parsed, common, link_text
from lanternfish.cli.output import emit, remark, result
from lanternfish.cli.work import agree_on_network
from lanternfish.daemon.remote import ABSENT, Remote
from lanternfish.runtime import Home, Refused, ask
from lanternfish.runtime.control_socket import daemon_socket

LOG = "daemon.log"  # of its latest start
PATIENCE = 120  # for the daemon to start or stop; a virus scanner may first read every library
POLL_INTERVAL = 0.1


def _parse_target(argument: str) -> object:
    """A collection's link, an invitation's link, or the path of an invitation file."""
    from lanternfish.archive.invitation import PREFIX
    from lanternfish.library.joining import open_invitation
    from lanternfish.manifest.share_uri import SCHEME

    text = link_text(argument)
    is_file = not text.lower().startswith(SCHEME) and os.path.isfile(text)
    if not (is_file or text.lower().startswith(PREFIX)):
        return LINK.convert(text, None, None)
    try:
        return open_invitation(text)
    except Refused as refusal:
        raise ValueError(str(refusal)) from None


@click.command("open")
@click.argument("link", metavar="[LINK_OR_INVITATION]", type=Parsed("link", _parse_target), required=False)
@click.option("--browser/--no-browser", default=True, help="Without, only print the page's address.")
@click.option("--handle-links/--no-handle-links", default=None, help="From now on, open clicked links.")
@click.option("--at-login/--no-at-login", default=None, help="From now on, start the daemon at login.")
@common
def open_(
    common: Common, link: object, browser: bool, handle_links: bool | None, at_login: bool | None
) -> None:
    """Open the web page, starting the daemon if need be.

    Given a link or an invitation, the page asks before anything is fetched or joined.
    """
    from lanternfish.library.library import Library
    from lanternfish.library.requests import Configure
    from lanternfish.library.settings import command_for, configure
    from lanternfish.system import desktop

    remote = Remote(common.home)
    network = remote.network()
    if handle_links is not None:
        # A stranger writes the link, so it comes after `--`, where nothing can be taken for an option.
        desktop.handle_links([*command_for("open", common.home), "--"] if handle_links else None)
        remark(f"A click on a link {'now opens' if handle_links else 'no longer opens'} Lanternfish.")
    if at_login is not None:
        request = Configure(at_login=at_login)
        configure(Library(common.home), request) if network is None else remote.send(request)
        remark(f"Lanternfish {'now starts' if at_login else 'no longer starts'} when you log in.")
    if {handle_links, at_login} - {None} == {False} and not link:
        return  # somebody who only turns things off is leaving
    if network is None:
        _start_daemon(common, remote, command_for("daemon", common.home))
    elif common.network_file:
        agree_on_network(common, remote, network)
    url = remote.call("page")["url"] + (f"&{link}" if link else "")
    if common.json:
        emit({"url": url})
    elif sys.stdout.isatty() or not browser:  # what a desktop starts may have its output logged
        result(url)
    if browser and not desktop.browse(url, common.home.folder("run")):
        remark("No browser could be started. Open the address that `lanternfish page` prints.")


def _start_daemon(common: Common, remote: Remote, command: list[str]) -> None:
    named = ["--network", str(common.network_file.absolute())] if common.network_file else []
    log = common.home.folder() / LOG
    system.touch_private(log)
    with open(log, "wb") as errors:
        daemon = subprocess.Popen(
            [*command, "--no-page", *named],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=errors,
            cwd=os.path.expanduser("~"),  # or it would keep a removable disk busy
            **system.DETACHED,
        )
    deadline = time.monotonic() + PATIENCE
    while remote.network() is None:
        # Ours may have ended because another `open` was quicker, as after a double click on a link.
        if daemon.poll() is not None and not _is_held(common.home):
            last = log.read_text("utf-8", "replace").strip().rpartition("\n")[2]
            raise Refused(last.removeprefix("lanternfish: ") or "The daemon ended as soon as it began.")
        if time.monotonic() > deadline:
            raise Refused(f"The daemon has not started. See {log}.")
        time.sleep(POLL_INTERVAL)


def _is_held(home: Home) -> bool:
    with contextlib.suppress(Refused), home.exclusive("daemon"):
        return False
    return True


@click.command()
@common
def stop(common: Common) -> None:
    """Stop the daemon. It carries on when it is next started."""
    running = Remote(common.home).network() is not None
    if running:
        with contextlib.suppress(*ABSENT):  # it may be gone before its answer is
            ask(daemon_socket(common.home), "stop")
        deadline = time.monotonic() + PATIENCE
        while _is_held(common.home):
            if time.monotonic() > deadline:
                raise Refused("The daemon has not stopped yet. It may be waiting for a disk.")
            time.sleep(POLL_INTERVAL)
    emit({"stopped": running}) if common.json else result("Stopped." if running else "It was not running.")


COMMANDS = (open_, stop)
