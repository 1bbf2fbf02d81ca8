"""The `join` command, which accepts an invitation in a terminal."""

import contextlib
import sys
from typing import TYPE_CHECKING

import click

from lanternfish.cli.catalogue import fetch_newest_editions
from lanternfish.cli.options import (
    DURATION_PARAM_TYPE,
    TEST_NETWORK_WARNING,
    CommonOptions,
    common,
    limits,
    read_link_argument,
)
from lanternfish.cli.output import print_json, print_notice
from lanternfish.cli.work import connect_on_any_network
from lanternfish.runtime import Refused
from lanternfish.runtime.network_file import is_network_of_home, load_network_file

if TYPE_CHECKING:
    from lanternfish.archive.invitation import Invitation
    from lanternfish.client.limits import Limits


@click.command()
@click.argument("source", metavar="INVITATION")
# A false invitation exposes everything, so a person should compare the fingerprint (journal/first-start.md).
@click.option("--yes", is_flag=True, help="Join without being asked.")
# Without this guard, a stranger's invitation could have every share announced to that stranger's relays.
@click.option(
    "--leave-network", is_flag=True, help="Move this home, with all that it shares, to that network."
)
@click.option(
    "--patience", type=DURATION_PARAM_TYPE, default="2m", help="How long to wait for its catalogues."
)
@common
@limits
def join(
    common: CommonOptions, source: str, yes: bool, leave_network: bool, patience: float, limits: "Limits"
) -> None:
    """Accept an invitation, which is a text or a file: join its network, and follow its catalogues."""
    from lanternfish.archive.invitation import Invitation
    from lanternfish.library import joining
    from lanternfish.library.library import Library
    from lanternfish.library.own_links import holds_own_edition
    from lanternfish.library.requests import JoinByInvitation

    invitation = joining.open_invitation(read_link_argument(source))
    named = common.named_network if common.network_file else None
    if named and not is_network_of_home(common.home, named, invitation.network):
        raise Refused(
            "This invitation is to another network than the one named with --network. Leave out"
            " --network to join the invitation's network."
        )
    own = None if leave_network else load_network_file(common.home)
    if own and not is_network_of_home(common.home, own, invitation.network):
        raise Refused(joining.OTHER_NETWORK_MESSAGE)
    _present(invitation)
    if own and own != invitation.network:
        print_notice(
            "Some of its directories differ from this home's, as they do once one has been replaced. The home"
            " keeps its own. If you doubt the invitation that you first joined by, add --leave-network."
        )
    if not yes and not (sys.stdin.isatty() and click.confirm("Join?", err=True)):
        raise Refused("Nothing was joined. To join without being asked, add --yes.")
    # A file that the user has named is trusted before the invitation's.
    accepted = Invitation.create(invitation.name, named, invitation.catalogues) if named else invitation
    if leave_network:
        if not (unlock := common.home.lock_for_node()):
            raise Refused(f"A daemon or a command is already running in {common.home.path}. Stop it first.")
        with contextlib.ExitStack() as locked:
            locked.callback(unlock)
            joining.join_by_invitation(Library(common.home), accepted, leave=True)
    else:
        with connect_on_any_network(common, "join") as node:
            node.send_request(JoinByInvitation(str(accepted)))
    if common.json:
        print_json({"event": "joined", "name": invitation.name, "fingerprint": invitation.fingerprint})
    else:
        print_notice("Joined. Browse with `lanternfish open`.")
    choices = Library(common.home).database.read_snapshot()
    if others := [uri for uri in invitation.catalogues if not holds_own_edition(choices, str(uri))]:
        # Make a new options object, because the old one has cached the network from before joining.
        joined = CommonOptions(common.home, None, common.json)
        fetch_newest_editions(joined, others, patience, limits)


def _present(invitation: "Invitation") -> None:
    print_notice(f"This invitation says that it is from: {invitation.name}")
    print_notice(
        f"Its fingerprint is {invitation.fingerprint}. If in doubt, ask them for theirs, and compare."
    )
    for uri, title in invitation.catalogues.items():
        print_notice(f"  Catalogue: {title or '(no title given)'}, fingerprint {uri.fingerprint}")
    print_notice(
        "Whoever runs a network can learn what you read and share on it. Join only if you trust them."
    )
    if invitation.network.testing:
        print_notice(TEST_NETWORK_WARNING)


COMMANDS = (join,)
