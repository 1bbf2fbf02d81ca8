"""Tells this home's own last edition from one that was signed elsewhere. Every function here blocks.

Another copy of the key may have signed an edition: on another computer, in this home before it was restored
from a backup, or in a thief's hands. Such an edition's text is not signed again, and it may have left out
files that this home does not know to be private.
"""

from collections.abc import Collection

from lanternfish.archive.catalogue import Catalogue
from lanternfish.archive.pointer import (
    CatalogueUri,
    SignedEditionPointer,
    format_version_date,
    key_generation_of_version,
)
from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.database import Database
from lanternfish.library.keys import has_catalogue_key, load_or_create_signer
from lanternfish.library.records import Transfer, hashed_record_key
from lanternfish.library.subscriptions import SubscriptionTable
from lanternfish.manifest import shown
from lanternfish.runtime.errors import Refused
from lanternfish.store.selection import join_truncated

MAX_LATER_FOLDERS_SHOWN = 100
NO_EDITION_FOUND = 1  # As `Transfer.supersedes`, the consent to start afresh. Every edition is newer.
_ASK_AGAIN = "Publish again, to see the files and confirm them."


def last_published_catalogue(database: Database) -> Catalogue | None:
    """Returns the edition from which the next one inherits its title, publisher, descriptions and covers."""
    choices = database.read_snapshot()
    while edition := choices.published_edition:
        # Another process may sign the next edition meanwhile, which deletes this one's document.
        found = SubscriptionTable(database).load_edition(edition.document)
        if found or (choices := database.read_snapshot()).published_edition == edition:
            return found
    if not has_catalogue_key(database.home):
        return None
    # A new computer has no edition of its own, and an earlier release kept no record of it. The edition that
    # is held will do, unless it was signed with a working key that has been replaced, perhaps after a theft.
    signer = load_or_create_signer(database.home)
    held = choices.catalogues.get(str(signer.uri))
    if held and held.version and key_generation_of_version(held.version) in (0, signer.generation):
        return SubscriptionTable(database).load_edition(held.document)
    return None


def require_previous_edition(database: Database) -> Catalogue:
    """Returns the previous edition, whose title a new one inherits. Raises Refused if there is none."""
    if not (last := last_published_catalogue(database)):
        raise Refused(
            "A new catalogue needs a title, and so does one that is new to this home. Give one with --title."
        )
    return last


def find_newer_edition(database: Database, choices: LibrarySnapshot) -> SignedEditionPointer | None:
    """Returns the newest known pointer of the home's catalogue, if this home did not sign it."""
    if not has_catalogue_key(database.home) or (choices.published_edition and not choices.outdating_version):
        return None
    try:
        uri = load_or_create_signer(database.home).uri
    except Refused:
        return None  # The key is damaged, which a request to publish reports.
    if not ((held := choices.catalogues.get(str(uri))) and held.newest):
        return None
    newest = SignedEditionPointer.decode(uri, held.newest)
    if not choices.published_edition and held.version == newest.version:
        # An earlier release kept no record of its edition, but it did record the links that it issued.
        issued = {hashed_record_key(one.link) for path in choices.paths.values() for one in path.links}
        catalogue = SubscriptionTable(database).load_edition(held.document)
        if catalogue and issued >= {hashed_record_key(item.link) for item in catalogue.collections}:
            return None
    return newest


def may_sign_unasked(database: Database, choices: LibrarySnapshot) -> bool:
    """Whether the home knows its catalogue's whole history. The relays' silence proves nothing.

    It does if it made the key or signed the last known edition, and has not been restored since.
    """
    if not has_catalogue_key(database.home):
        return not choices.own_catalogue
    settings = choices.current_settings
    if settings.restored_since_signing or database.is_unconfirmed or find_newer_edition(database, choices):
        return False
    if choices.published_edition:
        return True
    link = str(load_or_create_signer(database.home).uri)
    # An edition that is held, and is not newer, was signed here by a release that kept no record of it.
    return link == settings.made_key or bool(link in choices.catalogues and choices.catalogues[link].newest)


def require_consent_to_sign(database: Database, draft: LibrarySnapshot, transfer: Transfer) -> None:
    """Refuses to sign over what the request's question did not mention. Call this in the transaction."""
    newer = find_newer_edition(database, draft)
    if newer and newer.version > transfer.supersedes:
        raise refusal_for_newer_edition(newer)
    if not (transfer.supersedes or may_sign_unasked(database, draft)):
        raise Refused(f"{describe_missing_history(database, draft, transfer.roots.values())} {_ASK_AGAIN}")
    if newer:
        draft.mark_as_having_excluded()
    draft.change_settings(made_key=None, restored_since_signing=False)


def describe_missing_history(database: Database, choices: LibrarySnapshot, roots: Collection[str]) -> str:
    """Says why a home may not sign an edition of these real paths unasked."""
    if newer := find_newer_edition(database, choices):
        return f"{describe_newer_edition(newer)} {describe_unlisted_later_folders(choices, roots)}"
    is_restored = choices.current_settings.restored_since_signing or database.is_unconfirmed
    return (
        f"This home {'has been restored, and ' * is_restored}may lack the catalogue's history. It has found"
        " no newer edition so far, but there may be one that left out some of these files, or lists other"
        " collections. If another copy of the key may be in use, or the key was replaced after the backup,"
        " first run `lanternfish catalogue rekey`. To confirm is to start afresh. That ends the lasting"
        " link of each collection that is new to this home, unless you import an export with --csv, or give"
        " the link to --cite-as."
    )


def holds_newest_edition(database: Database, choices: LibrarySnapshot) -> bool:
    """Whether no edition is known to be newer than the `last_published_catalogue`."""
    if not (newer := find_newer_edition(database, choices)):
        return True
    return (
        not choices.published_edition
        and choices.catalogues[str(CatalogueUri(newer.key))].version == newer.version
    )


def links_allowed_elsewhere(database: Database) -> set[str]:
    """Returns the older editions that the catalogue allows, in a home that has yet to sign its first."""
    last = None if database.choices.published_edition else last_published_catalogue(database)
    return {one.link for one in last.allowed_editions()} if last else set()


def describe_newer_edition(newer: SignedEditionPointer) -> str:
    return (
        f"There is a newer edition, of {format_version_date(newer.version)}, that this home did not know."
        " If you made it, this home may lack exclusions that you added for it. If you did not, first run"
        " `lanternfish catalogue rekey`."
    )


def describe_unlisted_later_folders(choices: LibrarySnapshot, roots: Collection[str]) -> str:
    """Warns that an edition of these real paths would withdraw whatever a newer one has added.

    A restored home knows of its later folders from the record beside it, although it has never read them.
    """
    paths = (one for one in choices.paths.values() if one.root not in choices.current_settings.taken_back)
    unread = (one.root for one in paths if one.root and not (one.links or one.given_out or one.inventory))
    later = join_truncated(
        sorted(shown(root) for root in unread if root not in roots), MAX_LATER_FOLDERS_SHOWN
    )
    warning = "A collection that only the newer edition has is withdrawn, unless you publish its folder too."
    return f"{warning} You shared or published these after the backup: {later}." if later else warning


def refusal_for_newer_edition(newer: SignedEditionPointer) -> Refused:
    return Refused(f"{describe_newer_edition(newer)} {_ASK_AGAIN}")
