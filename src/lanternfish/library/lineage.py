"""Tells this home's own last edition from one that was signed elsewhere. Every function here blocks.

Another copy of the key may have signed an edition: on another computer, in this home before it was restored
from a backup, or in a thief's hands. Such an edition's text is not signed again, and it may have left out
files that this home does not know to be private.
"""

from lanternfish.archive.catalogue import Catalogue
from lanternfish.archive.pointer import SignedEditionPointer, format_version_date, key_generation_of_version
from lanternfish.library.choices import LibrarySnapshot, hashed_record_key
from lanternfish.library.keys import has_catalogue_key, load_or_create_signer
from lanternfish.library.library import Library
from lanternfish.library.subscriptions import SubscriptionTable
from lanternfish.runtime.errors import Refused


def last_published_catalogue(library: Library) -> Catalogue | None:
    """Returns the edition from which the next one inherits its title, publisher, descriptions and covers."""
    choices = library.database.read_snapshot()
    if choices.published_edition:
        return _load(library, choices.published_edition.document)
    if not has_catalogue_key(library.home):
        return None
    # A new computer has no edition of its own, and an earlier release kept no record of it. The edition that
    # is held will do, unless it was signed with a working key that has been replaced, perhaps after a theft.
    signer = load_or_create_signer(library.home)
    held = choices.catalogues.get(str(signer.uri))
    if held and held.version and key_generation_of_version(held.version) in (0, signer.generation):
        return _load(library, held.document)
    return None


def find_newer_edition(library: Library, choices: LibrarySnapshot) -> SignedEditionPointer | None:
    """Returns the newest known pointer of the home's catalogue, if this home did not sign it."""
    if not has_catalogue_key(library.home) or (choices.published_edition and not choices.outdating_version):
        return None
    try:
        uri = load_or_create_signer(library.home).uri
    except Refused:
        return None  # The key is damaged, which a request to publish reports.
    if not ((held := choices.catalogues.get(str(uri))) and held.newest):
        return None
    newest = SignedEditionPointer.decode(uri, held.newest)
    if not choices.published_edition and held.version == newest.version:
        # An earlier release kept no record of its edition, but it did record the links that it issued.
        issued = {hashed_record_key(one.link) for path in choices.paths.values() for one in path.links}
        catalogue = _load(library, held.document)
        if catalogue and issued >= {hashed_record_key(item.link) for item in catalogue.collections}:
            return None
    return newest


def describe_newer_edition(newer: SignedEditionPointer) -> str:
    return (
        f"There is a newer edition, of {format_version_date(newer.version)}, that this home did not know."
        " If you made it, this home may lack exclusions that you added for it. If you did not, first run"
        " `lanternfish catalogue rekey`."
    )


def refusal_for_newer_edition(newer: SignedEditionPointer) -> Refused:
    return Refused(f"{describe_newer_edition(newer)} Publish again, to see the files and confirm them.")


def _load(library: Library, document: str | None) -> Catalogue | None:
    return SubscriptionTable(library.database).load_edition(document)
