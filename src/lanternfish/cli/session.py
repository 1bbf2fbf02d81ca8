"""How a command gets its work done: by the daemon's client if one is running, or else by its own."""

import contextlib
import itertools
import signal
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING

import click
from click.core import ParameterSource

from lanternfish.cli.options import Common
from lanternfish.cli.output import remark
from lanternfish.cli.process import Process
from lanternfish.host import Event as Report
from lanternfish.host import ignore
from lanternfish.runtime import Refused
from lanternfish.session.remote import Remote
from lanternfish.system.sockets import monotonic

if TYPE_CHECKING:
    from lanternfish.client.client import Limits
    from lanternfish.client.errands import Request
    from lanternfish.client.events import Event
    from lanternfish.client.task import Task
    from lanternfish.client.transfers import ResumeData

Show = Callable[[Report, float], object]

# Counting costs a write to the home at the start, which these do without unless there is a monthly limit.
UNMETERED = ("get", "share", "files", "ping")


def daemon_of(common: Common) -> Remote | None:
    """If one runs here, this refuses whatever the user asked for that it would not honour."""
    daemon = Remote(common.home)
    if (network := daemon.network()) is None:
        return None
    if common.network_file and common.network().to_toml() != network:
        raise Refused("The daemon in this home is on another network. Use another home, with --home.")
    for name in "upload_limit", "download_limit", "monthly_limit":
        if click.get_current_context().get_parameter_source(name) is ParameterSource.COMMANDLINE:
            raise Refused(f"A daemon is running here. Give --{name.replace('_', '-')} to the daemon instead.")
    return daemon


def perform(
    common: Common, command: str, wanted: "Sequence[ResumeData | Request]", limits: "Limits", show: Show
) -> bool:
    """Returns whether all was done, and not cut short by a signal. Raises Refused at the first failure.

    Without a daemon to go on seeding, this does so itself, until it is stopped.
    """
    from lanternfish.client.events import to_json
    from lanternfish.client.transfers import ResumeData

    if (daemon := daemon_of(common)) is None:
        return perform_here(common, command, wanted, limits, show)
    streams = []
    for request in wanted:
        if isinstance(request, ResumeData):
            streams.append(daemon.follow(id := daemon.add(request)["id"]))
            if not common.json:
                remark(f"The daemon has this, as {id}. It carries on until you say `lanternfish remove`.")
        else:
            streams.append(daemon.run(request))
    before = signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        for event in itertools.chain(*streams):
            show(to_json(event), monotonic())
    except KeyboardInterrupt:
        return False
    finally:
        signal.signal(signal.SIGTERM, before)
    return True


def perform_here(
    common: Common, command: str, wanted: "Sequence[ResumeData | Request]", limits: "Limits", show: Show
) -> bool:
    from lanternfish.client.events import to_json
    from lanternfish.client.transfers import ResumeData
    from lanternfish.session.local import LocalSession, vet

    tasks: list[Task] = []
    done = False

    def stop(now: float) -> None:
        nonlocal done
        done = done or all(task.settled for task in tasks)
        client.stop(now)
        process.finish(now)

    def stop_if_over(now: float) -> None:
        if any(task.error for task in tasks) or all(task.finished for task in tasks):
            stop(now)

    def hear(event: "Event", concerned: "list[Task]", now: float) -> None:
        show(to_json(event), now)
        stop_if_over(now)

    for request in wanted:
        if isinstance(request, ResumeData):
            vet(request, common.home)
    with Process(common, command) as process:
        process.show = ignore
        driver, metered = process.driver, command not in UNMETERED
        session = LocalSession(driver, common.home, process.network, limits, metered=metered)
        client = process.enter_context(contextlib.closing(session)).client
        for request in wanted:
            if isinstance(request, ResumeData):
                tasks.append(client.add(request, driver.now()))
            else:
                tasks.append(client.begin(request, driver.now()))
        client.listeners.append(hear)
        client.on_change = stop_if_over
        process.run(client, on_signal=stop)
    for task in tasks:
        if task.error:
            raise Refused(task.error)
    return done
