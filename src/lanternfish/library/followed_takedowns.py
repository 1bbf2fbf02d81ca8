"""Stops the seeding of a download once the catalogue that it came from has taken it down.

Only a catalogue that listed the link when it was requested counts, so a stranger's cannot list a link later
in order to silence its seeders. Only stored editions are read, and nothing here looks one up. An edition that
merely replaces the link stops nothing. Every function that takes the database blocks.
"""

from collections.abc import Collection

from msgspec.structs import replace

from lanternfish.library import rounds
from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.database import Database
from lanternfish.library.records import SourceEntry, Transfer
from lanternfish.library.requests import DownloadRequest


def find_sources(database: Database, request: DownloadRequest) -> dict[str, SourceEntry]:
    """Returns the entry that lists or allows a seeded link, in each followed catalogue that has one."""
    found = {}
    for catalogue, followed in database.choices.catalogues.items() if request.seed else ():
        # Imported here, so that downloads that use no catalogue start faster.
        from lanternfish.archive.catalogue import entry_with_link

        content = followed.document and database.load_document(followed.document)
        if followed.document and content and (entry := entry_with_link(content, request.link)):
            found[catalogue] = SourceEntry(
                followed.document, entry.id or "", entry.lasting_name, entry.takedowns or 0
            )
    return found


def has_unread_edition(choices: LibrarySnapshot, transfer: Transfer) -> bool:
    return any(
        (followed := choices.catalogues.get(catalogue)) and followed.document not in (None, source.document)
        for catalogue, source in transfer.sources.items()
    )


def obey(database: Database) -> None:
    """Compares each seeded download with the edition that is held now of the catalogues that it came from."""
    from lanternfish.archive.catalogue import EntryIndex
    from lanternfish.library.subscriptions import SubscriptionTable, holding_whole_editions

    with holding_whole_editions(), database.transaction(transfers_only=True) as draft:
        ids = [id for id, one in draft.transfers.items() if has_unread_edition(draft, one)]
        for catalogue in sorted({one for id in ids for one in draft.transfers[id].sources}):
            if not (document := (followed := draft.catalogues.get(catalogue)) and followed.document):
                continue
            edition = SubscriptionTable(database).load_edition(document)
            index = edition and EntryIndex(edition.collections)
            for id in (id for id in ids if catalogue in draft.transfers[id].sources):
                transfer = draft.transfers[id]
                source = replace(transfer.sources[catalogue], document=document)
                if index:  # A damaged edition says nothing.
                    listed = index.with_link(transfer.subject())
                    entry = listed or index.continuing(source.id, source.name)
                    if not listed and (not entry or (entry.takedowns or 0) != source.takedowns):
                        draft.transfers[id] = _stopped(transfer, catalogue)
                        continue
                    assert entry
                    source = SourceEntry(document, entry.id or "", entry.lasting_name, entry.takedowns or 0)
                draft.transfers[id] = replace(transfer, sources=transfer.sources | {catalogue: source})


def _stopped(transfer: Transfer, catalogue: str) -> Transfer:
    requests = [one for one in _requests_of(transfer) if one.seed]
    stopped = rounds.with_every_request(lambda one: replace(one, seed=False, public=False), transfer)
    if not requests:
        return replace(transfer, sources={})
    return replace(stopped, sources={}, taken_down_by=catalogue, was_public=requests[-1].public)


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
