"""Recognises what this home has given out anonymously, so that the home answers for it, and not the network.

A lookup would go through guards on the downloading side, which could then identify the publisher.
"""

from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.database import Database
from lanternfish.library.issued_links import load_issued_link
from lanternfish.library.records import IssuedLink, hashed_record_key
from lanternfish.manifest import Manifest
from lanternfish.runtime.errors import Refused


def is_issued_anonymously(issued: IssuedLink) -> bool:
    """A home has nothing to hide about a link that it gave out publicly, or that it first downloaded."""
    return not issued.public and issued.download != issued.link


def load_anonymous_manifest(database: Database, link: str) -> Manifest | None:
    """Returns the manifest of a link that this home has issued anonymously, or else None. This blocks."""
    for root, path in database.choices.paths.items():
        for issued in path.links:
            if issued.link == link and is_issued_anonymously(issued):
                if shared := load_issued_link(database, root, issued.document):
                    return shared.manifest
                raise Refused("That link is this home's own, and its record is damaged. Share it again.")
    if has_ended_anonymous_link(database.choices, link):
        raise Refused(
            "That link is this home's own, and the home no longer serves it. Looking for other copies could"
            " show that you published it, so do that from another --home."
        )
    return None


def has_ended_anonymous_link(choices: LibrarySnapshot, link: str) -> bool:
    """Whether the home may have issued this link anonymously, and has since withdrawn or forgotten it."""
    key, paths = hashed_record_key(link), choices.paths.values()
    return any(one.has_been_anonymous and key in one.past_links for one in paths) and not any(
        link in one.issued_links() for one in paths
    )


def holds_own_edition(choices: LibrarySnapshot, catalogue: str) -> bool:
    """Whether the edition that the home holds of a catalogue is one that it has published itself."""
    own, held = choices.published_edition, choices.catalogues.get(catalogue)
    if not (own and held and held.version and own.link == catalogue):
        return False
    # Imported here, so that commands that use no catalogue start faster.
    from lanternfish.archive.pointer import CatalogueUri, SignedEditionPointer

    return held.version <= SignedEditionPointer.decode(CatalogueUri.parse(catalogue), own.pointer).version
