"""The `home` commands, with which an owner looks at a copied or restored home, confirms it, or mends it."""

import sys
import time
from typing import TYPE_CHECKING, Any

import click

from lanternfish.cli.options import CommonOptions, common
from lanternfish.cli.output import print_json, print_notice, print_result
from lanternfish.cli.work import connect_on_any_network
from lanternfish.runtime import Refused
from lanternfish.runtime.units import format_size

if TYPE_CHECKING:
    from lanternfish.library.requests import Request

_VERBS = {"get": "Downloads to", "share": "Shares", "publish": "Publishes", "mirror": "Mirrors to"}
_STOPS = {"paused": "It is paused.", "held": "It is not served until you share or publish it again."}


@click.group()
def home() -> None:
    """Look at a copied or restored home, and confirm it."""


@home.command()
@common
def show(common: CommonOptions) -> None:
    """Show a home's date, network, shares and exclusions."""
    summary = _ask(common, confirm=False)
    print_json(summary) if common.json else _present(summary)


@home.command()
@click.option("--yes", is_flag=True, help="Do not ask, even at a terminal.")
@click.option("--up-to-date", is_flag=True, help="It lacks no later exclusion, so need not doubt its files.")
@common
def confirm(common: CommonOptions, yes: bool, up_to_date: bool) -> None:
    """Let a copied or restored home go on with what it holds."""
    summary = _ask(common, confirm=False)
    if not (common.json or summary["confirmed"]):
        _present(summary)
        if sys.stdin.isatty() and not (
            yes or summary["has_left_network"] or click.confirm("Go on?", err=True)
        ):
            raise Refused("The home has not been confirmed.")
    confirmed = _ask(common, confirm=True, up_to_date=up_to_date)
    if common.json:
        print_json(confirmed)
    else:
        print_notice("This home needs no confirmation." if summary["confirmed"] else "Confirmed.")


@home.command()
@click.argument("side", type=click.Choice(["download", "seed"]))
@click.option("--yes", is_flag=True, help="Do not ask.")
@common
def redraw(common: CommonOptions, side: str, yes: bool) -> None:
    """Try six more spare entry relays, if all of yours have gone.

    Somebody who blocks your relays on purpose wants you to do this, because each new one may be theirs.
    """
    from lanternfish.daemon.api import ForgetSpares
    from lanternfish.directory import Side

    if not common.home.has_had_a_user():
        raise Refused(f"There is no home at {common.home.path}. Name it with --home.")
    question = "Each new entry relay sees your address, and may be an attacker's. Go on?"
    if not (yes or (sys.stdin.isatty() and click.confirm(question, err=True))):
        raise Refused("Nothing has been changed. Confirm at a terminal, or add --yes.")
    _send(common, ForgetSpares(Side(side)))
    print_notice("New spares will be tried within four minutes, if all your entry relays are still dead.")


def _ask(common: CommonOptions, *, confirm: bool, up_to_date: bool = False) -> dict[str, Any]:
    from lanternfish.daemon.api import ConfirmHome, DescribeHome

    return dict(_send(common, ConfirmHome(up_to_date) if confirm else DescribeHome()))


def _send(common: CommonOptions, request: "Request") -> Any:
    if not common.home.path.is_dir():
        raise Refused(f"There is no home at {common.home.path}. Name it with --home.")
    with connect_on_any_network(common, "home") as node:
        return node.send_request(request)


def _present(summary: dict[str, Any]) -> None:
    if not summary["confirmed"]:
        print_result("This home has been copied or restored, and does nothing until it is confirmed.")
    if summary["changed_at"]:
        print_result(
            f"Last changed: {time.strftime('%Y-%m-%d %H:%M', time.localtime(summary['changed_at']))}"
        )
    print_result(
        f"Network: {summary['network'] or 'none'}" + ", which it has left" * summary["has_left_network"]
    )
    print_result(f"Seeds: {summary['kind'] or 'not so far, so it would accept --public'}")
    for one in summary["transfers"]:
        terms = f", seeding {one['seeds']}" if one["seeds"] else ""
        terms += f", within {format_size(one['disk'])}" if one["disk"] else ""
        line = f"{one['id']}  {_VERBS[one['kind']]} {', '.join(one['paths'])}{terms}."
        print_result(f"{line} {_STOPS.get(one['stopped'], '')}".rstrip())
    for path, patterns in summary["exclusions"].items():
        print_result(f"Excluded from {path}: {', '.join(patterns) or 'nothing'}")
    for link in summary["catalogues"]:
        print_result(f"Subscribes to {link}")
    if not summary["confirmed"]:
        print_notice(
            "First repeat any later `--exclude`, `remove`, `join`, `catalogue unsubscribe`, `catalogue rekey`"
            " or larger `--disk` that it lacks."
        )


COMMANDS = (home,)
