"""Accepts an invitation: saves its network in the home, and subscribes to its catalogues.

The network is stored in a file rather than in the database, since relays and earlier releases read it too.
That file is written inside the database transaction, so two invitations cannot both find that the home has no
network. A crash between the two writes leaves the network without the catalogues, and accepting the
invitation again adds them.
"""

import os
from pathlib import Path

from lanternfish.archive.invitation import INVITATION_PREFIX, Invitation
from lanternfish.directory import Network
from lanternfish.library.library import Library, add_subscription
from lanternfish.library.validation import errors_as_refusals, format_as_sentence
from lanternfish.manifest.share_uri import MAX_LINK_TEXT_CHARACTERS, mentions_scheme
from lanternfish.runtime.errors import Refused
from lanternfish.runtime.home import NETWORK_FILE_NAME
from lanternfish.runtime.network_file import (
    CATCH_UP_ADVICE,
    is_network_of_home,
    load_network_file,
    remembered_network,
)
from lanternfish.system.text import decode_leniently

OTHER_NETWORK_MESSAGE = (
    f"This invitation has other directories than this home knows, so nothing was changed. {CATCH_UP_ADVICE}"
    " For another network, use another home, or stop Lanternfish and run `lanternfish join --leave-network`."
)


def parse_invitation(text: str) -> Invitation:
    try:
        return Invitation.parse(text)
    except ValueError as error:
        raise Refused(format_as_sentence(str(error))) from None


def open_invitation(link_or_path: str | os.PathLike[str]) -> Invitation:
    if isinstance(link_or_path, str) and mentions_scheme(link_or_path, INVITATION_PREFIX):
        return parse_invitation(link_or_path)
    with errors_as_refusals(), open(Path(link_or_path), "rb") as file:
        content = file.read(4 * (MAX_LINK_TEXT_CHARACTERS + 2))  # A character has up to four bytes.
    return parse_invitation(decode_leniently(content))


def join_by_invitation(
    library: Library, invitation: Invitation, running_on: Network | None = None, *, leave: bool = False
) -> Network:
    """Joins the invitation's network, subscribes to its catalogues, and returns the home's network.

    Raises Refused if the home, or the running node (`running_on`), is on another network, unless `leave` is
    set. A home that is on the same network keeps its own file, even if the invitation's directories differ.
    """
    home, network = library.home, invitation.network
    path = home.path / NETWORK_FILE_NAME
    written, before = False, None
    try:
        with errors_as_refusals(), library.database.transaction() as draft:
            current = remembered_network(home) if leave else load_network_file(home)
            if not leave:
                if any(own and not is_network_of_home(home, own, network) for own in (current, running_on)):
                    raise Refused(OTHER_NETWORK_MESSAGE)
                network = current or running_on or network
            for uri in invitation.catalogues:
                add_subscription(draft, str(uri))
            # A later invitation to the same network may add catalogues, but it does not rename the network.
            if invitation.name and not draft.current_settings.federation_name_for_network(network.digest):
                draft.change_settings(invited_by=(network.digest, invitation.name))
            if leave:
                library.database.restamp("unconfirmed" if library.database.is_unconfirmed else "confirmed")
            if current != network or not path.exists():
                written, before = True, current if path.exists() else None
                home.write_file_atomically(NETWORK_FILE_NAME, network.to_toml())
    except Refused:
        if written:
            with errors_as_refusals():
                home.write_file_atomically(
                    NETWORK_FILE_NAME, before.to_toml()
                ) if before else home.delete_file(NETWORK_FILE_NAME)
        raise
    return network
