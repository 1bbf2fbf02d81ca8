"""The `catalogue` commands that tell a publisher whether it can switch off, and that prune a mirror."""

import contextlib
import os
import time
from typing import Any

import click

from lanternfish.cli.options import DURATION_PARAM_TYPE, CommonOptions, common, read_link_argument
from lanternfish.cli.output import describe_time, print_json, print_notice, print_result
from lanternfish.cli.work import connect, connect_on_any_network, is_attended
from lanternfish.daemon.remote import DaemonClient
from lanternfish.runtime import Home, Refused, running_command_statuses
from lanternfish.runtime.units import format_size
from lanternfish.system.sockets import monotonic

POLL_INTERVAL_S = 1.0
BRIEF_PATIENCE_S = 0.01  # Any patience has mirrors asked afresh, and they get the time to answer.
MAX_QUESTION_S = 60  # A longer wait asks again, since the publication may have started anew.
NOT_PUBLISHING_MESSAGE = (
    "Mirrors report only while your catalogue is being published. Run `lanternfish catalogue publish --keep`."
)


def find_report_on_mirrors(home: Home) -> dict[str, Any] | None:
    return next(filter(None, (one.get("mirrors") for one in running_command_statuses(home))), None)


def _ask_mirrors(common: CommonOptions, patience: float) -> dict[str, Any] | None:
    """Returns what the named mirrors show when they are asked now, or None if the publisher has stopped."""
    from lanternfish.daemon.api import AwaitMirrors

    question = AwaitMirrors(max(patience, BRIEF_PATIENCE_S))
    found: dict[str, Any] | None = None
    with contextlib.suppress(Refused), connect_on_any_network(common, "catalogue") as node:
        if isinstance(node, DaemonClient):  # It changes nothing, so an interruption needs no warning.
            found = node.call("mirrors", patience=question.patience)
        else:
            found = node.send_request(question)
    return found


@click.command()
@click.option("--rely-on", metavar="NAME", help="Count on the mirror of this name from now on.")
@click.option("--label", default="", help="What to call that mirror, such as whose it is.")
@click.option("--forget", metavar="NAME", help="Undo a --rely-on.")
@click.option(
    "--wait", type=DURATION_PARAM_TYPE, help="Wait this long until you can switch off, and fail otherwise."
)
@common
def mirrors(
    common: CommonOptions, rely_on: str | None, label: str, forget: str | None, wait: float | None
) -> None:
    """Show what mirrors hold of your catalogue, and whether you can switch off."""
    from lanternfish.library.requests import NameMirror

    if label and rely_on is None:
        raise click.UsageError("Say with --rely-on which mirror the label is for.")
    changes = [NameMirror(forget, forget=True)] if forget is not None else []
    changes += [NameMirror(rely_on, label)] if rely_on is not None else []
    if changes:
        with connect(common, "catalogue", needs_network=False) as node:
            for change in changes:
                node.send_request(change)
    deadline = monotonic() + (wait or 0)
    while True:
        if found := find_report_on_mirrors(common.home):
            found = _ask_mirrors(common, min(deadline - monotonic(), MAX_QUESTION_S))
        if (found and found["safe"]) or monotonic() >= deadline:
            break
        time.sleep(POLL_INTERVAL_S)
    if found:
        (print_json if common.json else _show)(found)
    elif changes and wait is None:
        print_notice(f"That is noted. {NOT_PUBLISHING_MESSAGE}")
    else:
        raise Refused(NOT_PUBLISHING_MESSAGE)
    if wait is not None and found and not found["safe"]:
        raise Refused("The mirrors that you rely on do not hold all of this edition yet.")


def _show(found: dict[str, Any]) -> None:
    print_result(found["message"])
    for one in found["named"]:
        holds = "has not reported lately"
        if one["reported"]:
            holds = f"holds {one['collections']:,} of {found['collections']:,} collections"
            holds += f" since {describe_time(one['since'])}, as of {describe_time(one['reported'])}"
        print_result(f"  {one['name']}{f' ({label})' if (label := one['label']) else ''} {holds}")
    if found["strangers"]:
        print_result(f"  Other mirrors: {found['strangers']:,}")
    if found["calling_for"]:
        print_result(f"  Calling mirrors to a crowd at: {', '.join(found['calling_for'])}")
    if not found["named"]:
        print_notice("Ask a mirror's operator for its name, and give that to --rely-on.")


@click.command()
@click.argument("link")
@click.option("--to", default="mirror", show_default=True, metavar="DIRECTORY", help="The mirror's folder.")
@click.option("--also", metavar="FILE", multiple=True, help="Delete this possible last copy too. Repeatable.")
@click.option("--confirm", metavar="CODE", help="Delete what was shown with this code.")
@common
def prune(common: CommonOptions, link: str, to: str, also: tuple[str, ...], confirm: str | None) -> None:
    """Show the copies that a mirror's catalogue no longer lists, and delete what current copies also have."""
    from lanternfish.library.requests import PruneMirror

    def ask(code: str | None) -> dict[str, Any]:
        with connect(common, "catalogue", needs_network=False) as node:
            found: dict[str, Any] = node.send_request(PruneMirror(link, os.path.abspath(to), code, also))
            return found

    link, also = read_link_argument(link), tuple(map(os.path.abspath, also))
    found = ask(confirm)
    if common.json:
        print_json(found)
        return
    for copy in found["copies"]:
        print_result(copy["path"])
        print_result(f"  Files that a current copy also has: {copy['duplicates']:,}")
        for file in copy["last_copies"]:
            fate = "to be deleted" if file["path"] in also else "stays unless you name it with --also"
            print_result(f"  A possible last copy ({format_size(file['bytes'])}, {fate}): {file['path']}")
    for copy in found["passed_over"]:
        print_result(f"{copy['path']}\n  {copy['message']}")
    if confirm is None:
        if not (also or any(copy["duplicates"] for copy in found["copies"])):
            if found["copies"]:
                print_notice("There is nothing that a current copy also has.")
            elif not found["passed_over"]:
                print_notice("No copy is old.")
            return
        if not is_attended(common):
            print_notice(f"Nothing has been deleted. To go ahead, add --confirm {found['code']}")
            return
        if not click.confirm("Delete them?", err=True):
            return
        found = ask(found["code"])
    print_notice(f"Files deleted: {found['deleted']:,}.")
