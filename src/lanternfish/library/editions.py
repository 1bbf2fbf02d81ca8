"""Builds and signs a new edition of the user's catalogue, and commits it together with its links."""

import os
from collections import defaultdict
from collections.abc import Mapping
from datetime import UTC, datetime
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from lanternfish.archive.catalogue import (
    MAX_FILE_NAMES_BYTES,
    AllowedEdition,
    Catalogue,
    CatalogueEntry,
    Previews,
    file_names_that_fit,
)
from lanternfish.archive.covers import (
    MAX_COVER_BYTES,
    MAX_COVER_SOURCE_IMAGE_BYTES,
    MAX_TOTAL_COVER_BYTES,
    make_cover_thumbnail,
)
from lanternfish.archive.file_descriptions import with_descriptions_link
from lanternfish.archive.pointer import SignedEditionPointer
from lanternfish.archive.previews import PreviewCache
from lanternfish.archive.publisher import InMemoryEditionSource, sign_edition
from lanternfish.library import issued_links, links, taken_back
from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.cover_files import describe_unfit_cover
from lanternfish.library.described_files import FileDescriptions, next_descriptions, require_within_limits
from lanternfish.library.descriptions import CollectionMetadata, MetadataResolver
from lanternfish.library.gate import Gate, OwnCollection
from lanternfish.library.keys import load_or_create_signer, require_key_of_edition, signer_for_publishing
from lanternfish.library.lasting_names import choose_lasting_names, describe_new_names
from lanternfish.library.library import Library
from lanternfish.library.lineage import (
    describe_unlisted_later_folders,
    holds_newest_edition,
    last_published_catalogue,
    may_sign_unasked,
    require_consent_to_sign,
    require_previous_edition,
)
from lanternfish.library.publication import CANNOT_ALLOW_MESSAGE
from lanternfish.library.records import (
    SINGLE_ROW_KEY,
    PublishedCollection,
    PublishedEdition,
    Transfer,
    hashed_record_key,
)
from lanternfish.library.requests import PublishCatalogueRequest, seeder_visibility_of
from lanternfish.library.subscriptions import SubscriptionTable
from lanternfish.library.succession import Succession, find_succession, links_listed_for
from lanternfish.library.takedown import NOT_THE_NEWEST, counts_by_listed_link, ended_by_listed_link
from lanternfish.library.withdrawals import end_links_in_doubt
from lanternfish.manifest import shown
from lanternfish.manifest.citation import COLLECTION_ID_SIZE, is_collection_id
from lanternfish.runtime.errors import Refused
from lanternfish.store import SharedPath
from lanternfish.store.selection import join_truncated
from lanternfish.wire import Malformed

MAX_REMARKS_OF_A_KIND = 20


class UnsignedEdition(NamedTuple):
    """A catalogue edition that has been assembled but not yet signed."""

    catalogue: Catalogue
    entries: dict[str, CollectionMetadata]  # The metadata of each listed collection, by path.
    succession: Succession
    lasting_names: dict[str, str]
    ids: dict[str, str]
    described: dict[str, FileDescriptions]
    remarks: list[str]  # What its publisher should hear about, since it ends something.


def draft_edition(
    library: Library, transfer: Transfer, readings: dict[str, links.ScannedPath], unix_time: float
) -> UnsignedEdition:
    """Assembles an unsigned edition from the hashed paths in `readings`, without changing anything.

    This is slow, because it makes the cover images.
    """
    request, last = transfer.request, last_published_catalogue(library.database)
    assert isinstance(request, PublishCatalogueRequest)
    succession = _succession_of(library, transfer, readings)
    names = choose_lasting_names(succession, [*transfer.roots], request.lasting_names)
    describer = MetadataResolver(request, last, succession)
    entries = {
        path: describer.metadata_for_path(
            path,
            _names(one.shared_path),
            one.shared_path.manifest.total_bytes,
            one.shared_path.read_verified_file,
        )
        for path, one in readings.items()
    }
    described = {
        path: next_descriptions(
            library.database.load_document,
            request.described_files.get(path),
            succession.predecessors.get(path),
            describer.last_entry(path),
            str(one.shared_path.manifest.uri),
            _names(one.shared_path),
        )
        for path, one in readings.items()
    }
    require_within_limits(described.values())
    ids = _choose_ids(succession, describer, names, request)
    room_for_names = MAX_FILE_NAMES_BYTES // max(1, len(readings))
    room_for_cover = min(
        MAX_COVER_BYTES, MAX_TOTAL_COVER_BYTES // max(1, sum(bool(one.cover) for one in entries.values()))
    )
    items, lapsed, choices = dict[str, CatalogueEntry](), list[str](), library.database.choices
    asked = {*request.allow_editions} - taken_back.firmly(choices)
    roots, today = {*transfer.roots.values()}, datetime.fromtimestamp(unix_time, UTC).date()
    is_newest = holds_newest_edition(library.database, choices)
    taken_down = choices.published_edition.taken_down if choices.published_edition else ()
    counts, singly = counts_by_listed_link(choices), ended_by_listed_link(choices)
    ended = {*choices.current_settings.taken_back, *request.end_editions, *(taken_down or ())}

    holders = _former_holders(succession, describer)

    def standing(path: str) -> tuple[bool, int]:
        """Of identical folders, the last gives the entry, so a bare copy must come first."""
        origin = succession.predecessors.get(path)
        history = links_listed_for(choices, origin.root) if origin else []
        return bool(entries[path].typed.specified_elements() or described[path].files), len(history)

    def claim_to_name(path: str) -> tuple[bool, bool, int]:
        """They have one link, and so one lasting name: a stated one, or else the one that was cited."""
        entry = describer.last_entry(path)
        return (
            path in request.lasting_names,
            bool(entry and entry.lasting_name == names[path]),
            -len(names[path]),
        )

    lacks_history = bool(
        transfer.supersedes
        or choices.current_settings.restored_at
        or (last and any(one.needs_id for one in last.collections))
    )

    def needs_id(path: str) -> bool:
        """Whether a link without an id may have been made for another collection of this name."""
        if path in request.lasting_names:
            return False
        if (entry := describer.last_entry(path)) and entry.lasting_name == names[path]:
            return bool(entry.needs_id)
        return lacks_history and path not in succession.predecessors

    cited_path = {
        str(readings[path].shared_path.manifest.uri): path for path in sorted(readings, key=claim_to_name)
    }
    for path in sorted(readings, key=standing):
        reading = readings[path]
        listing, before = succession.predecessors.get(path), describer.last_entry(path)
        cover = _cover(path, reading.shared_path, entries[path], listing, before, room_for_cover)
        item = _item(reading.shared_path, entries[path], cover, room_for_names)
        if previews := PreviewCache(library.home.path).open(reading.shared_path.manifest):
            item = replace(item, previews=Previews(str(previews.manifest.uri), previews.manifest.total_bytes))
        inherited = {old.link for old in (before and before.earlier) or ()} - ended - {item.link}
        # An edition that this home did not sign may have ended any of them.
        wanted = (asked - {item.link}) | (inherited if is_newest else set())
        earlier = _allowed_editions(library, reading, (listing and listing.root) or reading.root, wanted)
        # Another computer issued these, so their files are unknown. Any exclusion may concern them.
        if before and not (reading.rules.has_patterns or choices.withdrawn_contents):
            foreign = wanted.intersection(listing.foreign_links) if listing and listing.root else wanted
            earlier += tuple(
                old for old in before.earlier or () if old.link in foreign and old not in earlier
            )
        lapsed += sorted(inherited - {old.link for old in earlier})
        name = names[cited_path[item.link]]
        cited_as = msgspec.UNSET if name in (item.name, Path(path).name) else name
        takedowns = listing.takedowns + 1 if listing else 0  # A collection that has been away.
        if before:
            takedowns = (before.takedowns or 0) + max(counts.get(before.link, 0), before.link in ended)
        # Followers of the collection that had this id or name before must not take this one for a correction.
        heir = cited_path[item.link]
        for former in holders.get(ids[heir], []) + holders.get(name, []) * (heir in request.lasting_names):
            takedowns = max(takedowns, former.takedowns + counts.get(former.link, 0) + 1)
        items[item.link] = replace(
            item,
            earlier=earlier or msgspec.UNSET,
            cited_as=cited_as,
            id=ids[cited_path[item.link]],
            needs_id=needs_id(cited_path[item.link]) or msgspec.UNSET,
            takedowns=takedowns or msgspec.UNSET,
            added=before.added if before and before.files >= item.files else today,
            described=described[path].reference or msgspec.UNSET,
        )
        if before:
            older = singly.get(before.link, set()) | ended.intersection(before.links[1:])
            items[item.link] = items[item.link].ending(older, before.ended or ())
    if asked - {old.link for item in items.values() for old in item.earlier or ()}:
        raise Refused(CANNOT_ALLOW_MESSAGE)
    remarks = [describe_unlisted_later_folders(choices, roots)] if choices.outdating_version else []
    if dropped := [shown(one.path) for one in succession.dropped]:
        remarks.append(f"No longer listed: {join_truncated(dropped, MAX_REMARKS_OF_A_KIND)}.")
    if (
        choices.published_edition
        and choices.published_edition.copies
        and not choices.current_settings.taken_back.keys() & roots
    ):
        remarks.append(choices.published_edition.copies)
    still_allowed = {old.link for item in items.values() for old in item.earlier or ()}
    if lapsed := sorted({*lapsed} - still_allowed):
        remarks.append(f"Mirrors may no longer serve: {join_truncated(lapsed, MAX_REMARKS_OF_A_KIND)}.")
    if renamed := describe_new_names(succession, names):
        remarks.append(
            f"{join_truncated(renamed, MAX_REMARKS_OF_A_KIND, ' ')} To choose a name, use --cite-as."
        )
    if lost := [shown(path) for path, one in described.items() if one.is_lost]:
        remarks.append(
            f"This home lacks the descriptions of the files in {join_truncated(lost, MAX_REMARKS_OF_A_KIND)}."
            " Import them again."
        )
    listed = sorted(items.values(), key=lambda item: (item.name, item.link))
    publisher = (last.publisher if last else "") if request.publisher is None else request.publisher
    title = request.title or require_previous_edition(library.database).title
    parts = {one.reference.part: one.published for one in described.values() if one.reference}
    return UnsignedEdition(
        with_descriptions_link(Catalogue(title, publisher, tuple(listed)), parts.get),
        entries,
        succession,
        names,
        ids,
        described,
        remarks,
    )


def _former_holders(
    succession: Succession, describer: MetadataResolver
) -> dict[str, list[PublishedCollection]]:
    """Returns the collections that have left the catalogue or are leaving, by their ids and names."""
    holders = defaultdict(list)
    for one in _retired_after(succession):
        entry = describer.entry_of(one)  # On a new computer, only the catalogue knows.
        counted = replace(one, takedowns=max(one.takedowns, (entry and entry.takedowns) or 0))
        for mark in {one.cited_id or (entry and entry.id) or "", *one.lasting_names} - {""}:
            holders[mark].append(counted)
    return holders


def _choose_ids(
    succession: Succession,
    describer: MetadataResolver,
    names: Mapping[str, str],
    request: PublishCatalogueRequest,
) -> dict[str, str]:
    """Returns each path's id. A path that is given the name of a collection that has left gets its id too."""

    def id_of(one: PublishedCollection) -> str:
        entry = describer.entry_of(one)  # On a new computer, only the catalogue knows.
        return one.cited_id or (entry and not one.root and entry.id) or ""

    stated, continued = request.lasting_names, {one.key for one in succession.predecessors.values()}
    left = (one for one in (*succession.retired, *succession.listed) if one.key not in continued)
    freed = {name: id_of(one) for one in left for name in one.lasting_names} if stated else {}
    ids = {path: id for path, id in request.lasting_ids.items() if path in names and is_collection_id(id)}
    used = {"", *ids.values()}
    for path, name in [one for one in names.items() if one[0] not in ids]:
        before = succession.predecessors.get(path)
        is_anothers = path in stated and not (before and name in before.lasting_names)
        known = freed.get(name, "") if is_anothers else "", id_of(before) if before else ""
        ids[path] = next((id for id in known if id not in used), None) or os.urandom(COLLECTION_ID_SIZE).hex()
        used.add(ids[path])
    return ids


def commit_published_edition(
    library: Library,
    id: str,
    transfer: Transfer,
    readings: dict[str, links.ScannedPath],
    edition: UnsignedEdition,
    unix_time: float,
) -> None:
    signer, subscriptions, catalogue = (
        signer_for_publishing(library.database),
        SubscriptionTable(library.database),
        edition.catalogue,
    )
    content = catalogue.encode()
    try:
        Catalogue.decode(content)
    except Malformed as error:
        raise Refused(f"Readers would refuse this edition, because {error}. Split it in two.") from None
    with links.request_completion_transaction(library, id, transfer, *readings.values()) as draft:
        require_consent_to_sign(library.database, draft, transfer)
        end_links_in_doubt(library.database, draft, [reading.root for reading in readings.values()])
        followed = draft.catalogues.get(str(signer.uri))
        newest = (
            SignedEditionPointer.decode(signer.uri, followed.newest) if followed and followed.newest else None
        )
        is_held = followed and newest and followed.version == newest.version
        held = subscriptions.load_edition(followed.document) if followed and is_held else None
        changed = catalogue.links_changed_since(held) if held else []
        pointer = sign_edition(
            signer, content, newest, unix_time, only_adds=bool(held and not changed), changed=changed
        )
        listings = []
        takedowns = {one.link: one.takedowns or 0 for one in catalogue.collections}
        previews = {one.link: one.previews.companion for one in catalogue.collections if one.previews}
        allowances = {
            one.link: [old.link for old in one.earlier] for one in catalogue.collections if one.earlier
        }
        for path, reading in readings.items():
            link, entry = links.issue_share_link(library, draft, id, reading), edition.entries[path]
            before = edition.succession.predecessors.get(path)
            typed_files, described_files = (
                library.database.add_document(part) if part else None for part in edition.described[path][:2]
            )
            listings.append(
                PublishedCollection(
                    path,
                    reading.root,
                    link,
                    entry.typed,
                    entry.cover,
                    entry.quoted,
                    draft.issued_links_of_path(reading.root)[0].document,
                    foreign_links=tuple(
                        one
                        for one in allowances.get(link, ())
                        if hashed_record_key(one)
                        not in draft.paths[hashed_record_key(reading.root)].past_links
                    ),
                    id=before.key if before else hashed_record_key(f"{pointer.version} {reading.root}"),
                    names=tuple(
                        dict.fromkeys(
                            (edition.lasting_names[path], *(before.lasting_names if before else ()))
                        )
                    ),
                    takedowns=takedowns[link],
                    cited_id=edition.ids[path],
                    typed_files=typed_files,
                    described_files=described_files,
                    previews=previews.get(link),
                )
            )
        document = library.database.add_document(content)
        size = sum(item.bytes for item in catalogue.collections)
        counts, last = counts_by_listed_link(draft), draft.published_edition
        is_unheld = draft.has_mirrors and draft.has_unfinished_takedown
        taken_back.record(draft, {one.root for one in draft.listings} - {one.root for one in listings})
        draft.editions[SINGLE_ROW_KEY] = PublishedEdition(
            str(signer.uri),
            pointer.encode(),
            document,
            catalogue.title,
            size,
            tuple(listings),
            seeder_visibility_of(transfer.request) == "public",
            draft.published_edition.number + 1 if draft.published_edition else 1,
            # A follower may have seen a count that only an edition between two publications had.
            tuple(
                replace(one, takedowns=one.takedowns + counts.get(one.link, 0))
                for one in _retired_after(edition.succession)
            ),
            taken_down=(),
            takedown="signed" if is_unheld else None,
            has_mirrors=bool(last and last.has_mirrors),
            signed_for=None if any(one.damage.files for one in readings.values()) else (id, transfer.round),
        )
        draft.remember_unsigned_publication(None)
        draft.transfers[id] = replace(draft.transfers[id], predecessors=None)
        allowed = (one.link for one in catalogue.allowed_editions())
        taken_back.note_signed(draft, [*allowed, *(one.root for one in listings)])
        subscriptions.store_if_newer_in_transaction(draft, pointer, catalogue, is_own=True)


def examine_edition(library: Library) -> None:
    """Takes down what was excluded under an earlier release. Every transaction ends by looking for that."""
    with library.database.transaction():
        pass


def why_takedown_is_not_signed(library: Library, choices: LibrarySnapshot) -> str | None:
    """Returns why only a publication that its owner confirms can tell the mirrors."""
    if choices.outdating_version:
        return NOT_THE_NEWEST
    if not may_sign_unasked(library.database, choices):
        return (
            "this home has been restored since it last signed, and may not know the newest edition. Publish"
            " it again"
        )
    return None


def sign_takedown(library: Library, unix_time: float) -> None:
    """Signs the last edition without what has been taken down, if it may. This reads only the home.

    Look the catalogue up first. Only the newest edition is subtracted from, and only if it is this home's.
    """
    with library.using_reserve(), library.database.transaction() as draft:
        last = draft.published_edition
        if not (last and last.takedown == "unsigned") or why_takedown_is_not_signed(library, draft):
            return
        require_key_of_edition(library.home, last.link)
        signer = load_or_create_signer(library.home)
        catalogue = _load(library, last.document)[1].without(
            {*(last.taken_down or ())}, counts_by_listed_link(draft), ended_by_listed_link(draft)
        )
        catalogue = with_descriptions_link(catalogue, library.database.load_document)
        content = catalogue.encode()
        pointer = sign_edition(
            signer,
            content,
            SignedEditionPointer.decode(signer.uri, last.pointer),
            unix_time,
            changed=last.taken_down or (),
        )
        draft.editions[SINGLE_ROW_KEY] = replace(
            last,
            pointer=pointer.encode(),
            size=sum(item.bytes for item in catalogue.collections),
            reduced=library.database.add_document(content),
            takedown="signed",
        )
        SubscriptionTable(library.database).store_if_newer_in_transaction(
            draft, pointer, catalogue, is_own=True
        )


def note_takedown_announced(library: Library, pointer: bytes) -> None:
    with library.using_reserve(), library.database.transaction() as draft:
        if (last := draft.published_edition) and (last.pointer, last.takedown) == (pointer, "signed"):
            draft.editions[SINGLE_ROW_KEY] = replace(last, takedown="announced")


def note_edition_held(library: Library, pointer: bytes) -> None:
    """Records that a mirror has an edition, which ends any takedown that it has."""
    with library.using_reserve(), library.database.transaction() as draft:
        if last := draft.published_edition:
            is_done = last.pointer == pointer and last.takedown == "announced"
            stage = "held" if is_done else last.takedown
            draft.editions[SINGLE_ROW_KEY] = replace(last, takedown=stage, has_mirrors=True)


def _succession_of(
    library: Library, transfer: Transfer, readings: dict[str, links.ScannedPath]
) -> Succession:
    assert isinstance(transfer.request, PublishCatalogueRequest)
    hashed = {path: str(one.shared_path.manifest.uri) for path, one in readings.items()}
    found = find_succession(library.database, transfer.roots, transfer.request.moved, hashed)
    known, keys = {one.key: one for one in (*found.retired, *found.listed)}, transfer.predecessors or {}
    stored = {path: known[key] for path, key in keys.items() if key in known}
    return found._replace(predecessors=stored) if stored else found


def _retired_after(succession: Succession) -> tuple[PublishedCollection, ...]:
    continued = {one.key for one in succession.predecessors.values()}
    return *(one for one in succession.retired if one.key not in continued), *succession.dropped


def open_published_edition(
    library: Library, edition: PublishedEdition
) -> tuple[InMemoryEditionSource, Catalogue]:
    content, catalogue = _load(library, edition.reduced or edition.document)
    return InMemoryEditionSource(content), catalogue


def _load(library: Library, document: str) -> tuple[bytes, Catalogue]:
    catalogue = SubscriptionTable(library.database).load_edition(document)
    if not (catalogue and (content := library.database.load_document(document))):
        raise Refused("The home's record of its last edition is damaged. Publish it again.")
    return content, catalogue


def _allowed_editions(
    library: Library, reading: links.ScannedPath, origin: str, wanted: set[str]
) -> tuple[AllowedEdition, ...]:
    """Returns the wanted links that were listed from `origin`, and have nothing that is kept back."""
    choices, allowed = library.database.choices, []
    for issued in links_listed_for(choices, origin) if wanted else ():
        if issued.link in wanted and issued.link not in reading.excluded:
            old = issued_links.load_issued_link(library.database, reading.root, issued.document)
            if old is None or Gate(choices).why_withheld(OwnCollection(manifest := old.manifest)):
                continue
            if not (
                manifest.is_folder and any(reading.rules.omits_path(file.path) for file in manifest.files)
            ):
                allowed.append(AllowedEdition(issued.link, len(manifest.files), manifest.total_bytes))
    return tuple(allowed)


def _names(shared_path: SharedPath) -> list[str]:
    return ["/".join(file.path) for file in shared_path.manifest.files]


def _cover(
    path: str,
    shared_path: SharedPath,
    entry: CollectionMetadata,
    listing: PublishedCollection | None,
    item: CatalogueEntry | None,
    room: int,
) -> bytes | None:
    """Makes a collection's cover image, or reuses the previous edition's.

    An unreadable picture is an error if the user chose it, but is ignored if it merely has a default cover
    name.
    """
    if entry.cover is None:
        return None
    is_same = listing and (listing.link, listing.cover) == (str(shared_path.manifest.uri), entry.cover)
    if is_same and item and item.cover and len(item.cover) <= room:
        return item.cover
    try:
        return make_cover_thumbnail(
            shared_path.read_verified_file(entry.cover, MAX_COVER_SOURCE_IMAGE_BYTES), room
        )
    except ValueError as error:
        if entry.typed.cover is None:
            return None
        raise Refused(describe_unfit_cover(path, entry.cover, error)) from None


def _item(
    shared_path: SharedPath, entry: CollectionMetadata, cover: bytes | None, room: int
) -> CatalogueEntry:
    """Builds a collection's catalogue entry, listing as many file names as fit in `room` bytes."""
    manifest = shared_path.manifest
    # The description is stored in its own field, where earlier releases look for it.
    about = replace(entry.about, description=None)
    return CatalogueEntry(
        manifest.name,
        str(manifest.uri),
        len(manifest.files),
        manifest.total_bytes,
        entry.about.description or "",
        file_names_that_fit(_names(shared_path), room),
        about if about.specified_elements() else msgspec.UNSET,
        cover or msgspec.UNSET,
    )
