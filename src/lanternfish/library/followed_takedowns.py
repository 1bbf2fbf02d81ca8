"""Stops the seeding of a download once the catalogue that it came from has taken it down.

Only a catalogue that listed the link when it was requested counts, so a stranger's cannot list a link later
in order to silence its seeders. The home may have been behind then, so each catalogue's next edition is asked
too. Only stored editions are read, and nothing here looks one up. An edition that merely replaces the link
stops nothing. Every function that takes the database blocks.
"""

from collections.abc import Collection
from typing import TYPE_CHECKING

from msgspec.structs import replace

from lanternfish.library import rounds
from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.database import Database
from lanternfish.library.records import SourceEntry, SubscriptionRecord, Transfer
from lanternfish.library.requests import DownloadRequest

if TYPE_CHECKING:
    from lanternfish.archive.catalogue import CatalogueEntry, EntryIndex


def with_sources(database: Database, transfer: Transfer, unix_time: float) -> Transfer:
    """Notes the entry that lists, allows or has replaced a seeded link, in each followed catalogue."""
    if not transfer.visibility():
        return transfer
    found, possible = {}, {}
    for catalogue, followed in database.choices.catalogues.items():
        # Imported here, so that downloads that use no catalogue start faster.
        from lanternfish.archive.catalogue import entry_with_link

        content = followed.document and database.load_document(followed.document)
        link, heir = transfer.subject(), followed.former_links.get(transfer.subject())
        entry = content and (entry_with_link(content, link) or (heir and entry_with_link(content, heir)))
        if followed.document and entry and not entry.has_ended(link):
            found[catalogue] = _as_source(followed.document, entry)
        elif link not in followed.former_links:  # Otherwise its owner seeds it in spite of a takedown.
            possible[catalogue] = followed.version or 0
    return replace(
        transfer, sources=found, possible_sources=possible, requested_at=int(unix_time) if possible else 0
    )


def has_unread_edition(choices: LibrarySnapshot, transfer: Transfer) -> bool:
    return bool(_unread_catalogues(choices, transfer))


def _unread_catalogues(choices: LibrarySnapshot, transfer: Transfer) -> list[str]:
    if not (isinstance(transfer.request, DownloadRequest) and choices.catalogues):
        return []
    possible = transfer.possible_sources
    if possible is None:
        possible = (
            dict.fromkeys(choices.catalogues, 0) if transfer.request.seed and not transfer.sources else {}
        )

    def is_unread(catalogue: str) -> bool:
        if not ((followed := choices.catalogues.get(catalogue)) and followed.document):
            return False
        source = transfer.sources.get(catalogue)
        return followed.document != source.document if source else followed.version != possible[catalogue]

    return [*filter(is_unread, possible | transfer.sources)]


def obey(database: Database) -> None:
    """Compares each seeded download with the edition that is held now of the catalogues that it came from."""
    from lanternfish.archive.catalogue import EntryIndex
    from lanternfish.library.subscriptions import SubscriptionTable, holding_whole_editions

    with holding_whole_editions(), database.transaction(transfers_only=True) as draft:
        unread = {
            id: found for id, one in draft.transfers.items() if (found := _unread_catalogues(draft, one))
        }
        for id in (
            id for id in unread if (one := draft.transfers[id]).possible_sources is None and not one.sources
        ):
            draft.transfers[id] = replace(draft.transfers[id], possible_sources=dict.fromkeys(unread[id], 0))
        for catalogue in sorted({one for found in unread.values() for one in found}):
            followed = draft.catalogues[catalogue]
            edition = SubscriptionTable(database).load_edition(followed.document)
            index = EntryIndex(edition.collections if edition else ())
            for id in (id for id in unread if catalogue in unread[id]):
                transfer = draft.transfers[id]
                if catalogue in (transfer.possible_sources or ()):
                    transfer = _adopting(transfer, catalogue, followed, index)
                if (source := transfer.sources.get(catalogue)) and followed.document:
                    listed = index.with_link(transfer.subject())
                    entry = listed or index.continuing(source.id, source.name)
                    # A damaged edition says nothing.
                    is_down = not entry or (entry.takedowns or 0) != source.takedowns
                    if (
                        edition
                        and not listed
                        and (is_down or (entry and entry.has_ended(transfer.subject())))
                    ):
                        transfer = _stopped(transfer, catalogue)
                    else:
                        source = (
                            _as_source(followed.document, entry)
                            if entry
                            else replace(source, document=followed.document)
                        )
                        transfer = replace(transfer, sources=transfer.sources | {catalogue: source})
                draft.transfers[id] = transfer


def _adopting(
    transfer: Transfer, catalogue: str, followed: SubscriptionRecord, index: "EntryIndex"
) -> Transfer:
    """Decides by its first edition since the request whether a catalogue is one of a download's sources.

    A link that no other catalogue has listed probably came from this one, even if it has been signed since.
    """
    from lanternfish.archive.pointer import unix_time_of_version

    link, sources = transfer.subject(), transfer.sources
    rest = {one: version for one, version in (transfer.possible_sources or {}).items() if one != catalogue}
    is_credible = not sources or unix_time_of_version(followed.version or 0) <= transfer.requested_at
    if catalogue not in sources and (is_credible or not transfer.requested_at):
        if entry := index.with_link(link):
            sources = sources | {catalogue: _as_source("", entry)}
        elif link in followed.former_links:  # The edition that listed it has come and gone unread.
            heir = index.with_link(followed.former_links[link] or "")
            former = (
                SourceEntry("", heir.id or "", heir.lasting_name, 0) if heir else SourceEntry("", "", "", 0)
            )
            sources = sources | {catalogue: former}
    return replace(transfer, sources=sources, possible_sources=rest)


def _as_source(document: str, entry: "CatalogueEntry") -> SourceEntry:
    return SourceEntry(document, entry.id or "", entry.lasting_name, entry.takedowns or 0)


def _stopped(transfer: Transfer, catalogue: str) -> Transfer:
    requests = [one for one in _requests_of(transfer) if one.seed]
    stopped = rounds.with_every_request(lambda one: replace(one, seed=False, public=False), transfer)
    if not requests:
        return replace(transfer, sources={}, possible_sources={})
    return replace(
        stopped, sources={}, possible_sources={}, taken_down_by=catalogue, was_public=requests[-1].public
    )


def _requests_of(transfer: Transfer) -> Collection[DownloadRequest]:
    assert isinstance(transfer.request, DownloadRequest)
    return [transfer.request, *(one.request for one in transfer.waiting)]


def resumed(transfer: Transfer, *, is_saved: bool) -> Transfer:
    """Seeds a download again, as its owner has decided to in spite of the takedown."""
    if not transfer.taken_down_by:
        return transfer
    public = transfer.was_public
    transfer = rounds.with_every_request(lambda one: replace(one, seed=True, public=public), transfer)
    return replace(transfer if is_saved else rounds.restarted(transfer), taken_down_by=None, was_public=False)
