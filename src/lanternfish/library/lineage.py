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
from lanternfish.library.records import hashed_record_key
from lanternfish.library.subscriptions import SubscriptionTable
from lanternfish.manifest import shown
from lanternfish.runtime.errors import Refused
from lanternfish.store.selection import join_truncated

MAX_LATER_FOLDERS_SHOWN = 100


def last_published_catalogue(database: Database) -> Catalogue | None:
    """Returns the edition from which the next one inherits its title, publisher, descriptions and covers."""
    choices = database.read_snapshot()
    if choices.published_edition:
        return _load(database, choices.published_edition.document)
    if not has_catalogue_key(database.home):
        return None
    # A new computer has no edition of its own, and an earlier release kept no record of it. The edition that
    # is held will do, unless it was signed with a working key that has been replaced, perhaps after a theft.
    signer = load_or_create_signer(database.home)
    held = choices.catalogues.get(str(signer.uri))
    if held and held.version and key_generation_of_version(held.version) in (0, signer.generation):
        return _load(database, held.document)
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
        catalogue = _load(database, held.document)
        if catalogue and issued >= {hashed_record_key(item.link) for item in catalogue.collections}:
            return None
    return newest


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
    unread = (one.root for one in choices.paths.values() if one.root and not (one.links or one.given_out))
    later = join_truncated(
        sorted(shown(root) for root in unread if root not in roots), MAX_LATER_FOLDERS_SHOWN
    )
    warning = "A collection that only the newer edition has is withdrawn, unless you publish its folder too."
    return f"{warning} You shared or published these after the backup: {later}." if later else warning


def refusal_for_newer_edition(newer: SignedEditionPointer) -> Refused:
    return Refused(f"{describe_newer_edition(newer)} Publish again, to see the files and confirm them.")


def _load(database: Database, document: str | None) -> Catalogue | None:
    return SubscriptionTable(database).load_edition(document)
