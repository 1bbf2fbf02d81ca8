"""Signs a new edition of the home's own catalogue. Its links and the edition are committed together."""

from lanternfish.archive import bags
from lanternfish.archive.catalogue import MAX_NAMES, MAX_NAMES_EACH, Catalogue, Item
from lanternfish.archive.publisher import EditionFile, issue
from lanternfish.library import links
from lanternfish.library.choices import LATEST, Edition, Listing, Transfer
from lanternfish.library.keys import has_key, signer_of
from lanternfish.library.library import Library
from lanternfish.library.requests import Publish
from lanternfish.library.subscriptions import Subscriptions
from lanternfish.runtime.errors import Refused
from lanternfish.store import SharedPath


def require_title(library: Library) -> Catalogue:
    """The home's last catalogue, from which a request that gives no title takes it."""
    known = has_key(library.home) and Subscriptions(library.database).get(signer_of(library.home).uri)
    if not (known and known.catalogue):
        raise Refused("A new catalogue needs a title. Give one with --title.")
    return known.catalogue


def answer_publish(
    library: Library, id: str, transfer: Transfer, readings: dict[str, links.Reading], unix_time: float
) -> None:
    """`readings` has one for each of the request's paths."""
    request, signer, subscriptions = (
        transfer.request,
        signer_of(library.home),
        Subscriptions(library.database),
    )
    assert isinstance(request, Publish)
    known = subscriptions.get(signer.uri)
    catalogue = _catalogue(request, readings, known.catalogue if known else None, library)
    content = catalogue.encode()
    pointer = issue(signer, content, known.newest if known else None, unix_time)
    with links.answering(library, id, transfer, *readings.values()) as draft:
        listings = tuple(
            Listing(path, reading.root, links.issue(library, draft, id, reading))
            for path, reading in readings.items()
        )
        document = library.database.add_document(content)
        size = sum(item.bytes for item in catalogue.collections)
        draft.editions[LATEST] = Edition(
            str(signer.uri), pointer.encode(), document, catalogue.title, size, listings
        )
        subscriptions.see_in(draft, pointer, catalogue)


def open_edition(library: Library, edition: Edition) -> tuple[EditionFile, Catalogue]:
    if not (content := library.database.document(edition.document)):
        raise Refused("The home's record of its last edition is damaged. Publish it again.")
    return EditionFile(content), Catalogue.decode(content)


def _catalogue(
    request: Publish, readings: dict[str, links.Reading], last: Catalogue | None, library: Library
) -> Catalogue:
    described = {item.name: item.description for item in last.collections} if last else {}
    room = min(MAX_NAMES_EACH, MAX_NAMES // len(readings))
    items = (
        _item(one.shared_path, request.descriptions.get(path), described, room)
        for path, one in readings.items()
    )
    listed = sorted({item.link: item for item in items}.values(), key=lambda item: (item.name, item.link))
    publisher = (last.publisher if last else "") if request.publisher is None else request.publisher
    return Catalogue(request.title or require_title(library).title, publisher, tuple(listed))


def _item(shared_path: SharedPath, text: str | None, earlier: dict[str, str], room: int) -> Item:
    """`room` is in bytes, for the names of its files. A description lasts until it is replaced."""
    manifest, names = shared_path.manifest, []
    if text is None:
        text = bags.description(shared_path.path) or earlier.get(manifest.name, "")
    for file in manifest.files:
        name = "/".join(file.path)
        if (room := room - len(name.encode()) - 8) < 0:  # with its quotes and indentation
            break
        names.append(name)
    return Item(
        manifest.name, str(manifest.uri), len(manifest.files), manifest.total_bytes, text, tuple(names)
    )
