"""The commands with which founders list relays and ban them, and the question before a costly `--require`."""

from collections.abc import Callable
from typing import TYPE_CHECKING, Any

import click

from lanternfish.cli.options import CommonOptions, common
from lanternfish.cli.output import print_json, print_notice, print_result
from lanternfish.directory.versions import CURRENT_RELEASE, OLDEST_COMPATIBLE_RELEASE, ReleaseVersion
from lanternfish.host import Host
from lanternfish.runtime import Refused
from lanternfish.wire import Reader

if TYPE_CHECKING:
    from lanternfish.api.directory import Directory

SAVED_REQUIREMENT_KEY = "required-release"

Row = dict[str, Any]


@click.command()
@common
def relays(common: CommonOptions) -> None:
    """List the relays, with their capacity, side, release and contact."""
    _print(common, _directory(common).relays(), _relay_line, "No relay is listed.")


@click.command()
@common
def bans(common: CommonOptions) -> None:
    """List every directory's bans, and say which of them hold."""
    _print(common, _directory(common).bans(), _ban_line, "No directory has banned anything.")


@click.command()
@click.argument("targets", metavar="RELAY...", nargs=-1, required=True)
@click.option("--reason", default="", help="A note for yourself. It is not sent to anybody.")
@common
def ban(common: CommonOptions, targets: tuple[str, ...], reason: str) -> None:
    """Vote to keep relays off the list. A ban holds once a majority of the directories have it.

    RELAY is an id from `directory relays`, an address such as 192.0.2.7, or a subnet such as 192.0.2.0/24.
    """
    _print(common, _directory(common).ban(*targets, reason=reason), _ban_line, "")


@click.command()
@click.argument("targets", metavar="RELAY...", nargs=-1, required=True)
@common
def unban(common: CommonOptions, targets: tuple[str, ...]) -> None:
    """Withdraw this directory's vote for a ban."""
    _print(common, _directory(common).unban(*targets), _ban_line, "No directory bans that now.")


def confirm_requirement(
    common: CommonOptions, host: Host, required: ReleaseVersion, confirm: str | None
) -> None:
    """Asks before a directory first votes for a requirement that most relays may not meet."""
    from lanternfish.cli.work import is_attended
    from lanternfish.directory.authority.census import count_saved_releases

    saved = host.load_saved_value(SAVED_REQUIREMENT_KEY)
    earlier = ReleaseVersion.read(Reader(saved)) if saved else OLDEST_COMPATIBLE_RELEASE
    older, total = count_saved_releases(host, older_than=required)
    is_new = required > max(earlier, OLDEST_COMPATIBLE_RELEASE) and confirm != str(required)
    if is_new and (required > CURRENT_RELEASE or 2 * older > total):
        harm = (
            f"{older} of the {total} relays that were last listed run an older one"
            if total
            else f"this directory itself runs {CURRENT_RELEASE}"
        )
        warning = f"Requiring release {required} may empty the list and stop the network, since {harm}."
        if not is_attended(common):
            raise Refused(
                f"{warning} Use --recommend, or add: --confirm {required}", "question", str(required)
            )
        print_notice(warning)
        if not click.confirm("Go ahead?", err=True):
            raise Refused("The directory was not started. To ask people to upgrade, use --recommend.")
    if required != earlier:
        host.save_value(SAVED_REQUIREMENT_KEY, required.encode())


def _directory(common: CommonOptions) -> "Directory":
    from lanternfish.api.directory import Directory

    return Directory(common.home.path)


def _print(common: CommonOptions, rows: list[Row], line: Callable[[Row], str], if_none: str) -> None:
    for row in rows:
        print_json(row) if common.json else print_result(line(row))
    if not (rows or common.json):
        print_notice(if_none)


def _relay_line(relay: Row) -> str:
    role = "outbound" if relay["outbound_only"] else "stable" if relay["stable"] else "new"
    notes = [
        relay["family"] and f"family {relay['family']}",
        relay["banned_by"] and f"banned by {', '.join(relay['banned_by'])}",
        relay["contact"] and f"contact: {relay['contact']}",
    ]
    return (
        f"{relay['id']}  {','.join(relay['addresses']) or '?':<21}  {relay['side']:<8}  {role:<8}"
        f"  {relay['capacity'] * 8 / 1e6:6.1f} Mbit/s  {relay['release'] or '?'}"
        f"  {'; '.join(filter(None, notes))}"
    ).rstrip()


def _ban_line(ban: Row) -> str:
    names = ban["banned_by"]
    if len(names) >= ban["needs"]:
        state = "holds"
    elif ban["holds"]:
        state = f"holds for {', '.join(ban['keeps_out'])}, together with other bans"
    else:
        state = f"does not hold, with {len(names)} of the {ban['needs']} votes needed"
    yours = "Yours" + (f": {ban['reason']}" if ban["reason"] else ".") if ban["yours"] else "Not yours."
    return f"{ban['target']}  {state} ({', '.join(names)}). {yours}"


SUBCOMMANDS = (relays, bans, ban, unban)
