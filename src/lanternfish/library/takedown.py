"""Works out which links must leave the home's catalogue, and says how far that has got.

A takedown follows from the restrictions, so every transaction that changes them ends with `note`, whichever
interface it came from. The publication, or else a courier, then signs the last edition without those links,
and announces it until a mirror holds it. The edition's `listings` and `document` stay, so that `--keep` can
list a corrected collection.
"""

import contextlib
from collections.abc import Callable, Collection, Iterator, Mapping
from typing import Any

import msgspec
from msgspec.structs import replace

from lanternfish.archive.catalogue import Catalogue
from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.contents import content_of_hashed
from lanternfish.library.link_documents import LinkNameAndFileHashes
from lanternfish.library.records import (
    SINGLE_ROW_KEY,
    PublishedCollection,
    PublishedEdition,
    hashed_record_key,
)
from lanternfish.library.staying_copies import describe_staying_copies
from lanternfish.library.wording import MAX_NAMES_SHOWN
from lanternfish.manifest import shown
from lanternfish.store.selection import join_truncated
from lanternfish.wire import Malformed

ANNOUNCEMENT_PATIENCE_S = 45  # After this long, a caller is told that the mirrors do not know yet.
NOT_PUBLISHING = (
    "nothing in this home is publishing the catalogue. Publish it again, and keep that running until they"
    " have the new edition"
)
LEFT_UNFINISHED = (
    "No mirror has your last takedown yet. Unless a daemon or a publication stays online until one has,"
    " mirrors may go on serving what you took down."
)
NOT_THE_NEWEST = (
    "the catalogue has a newer edition, which this home did not sign. Repeat your exclusions on the computer"
    " that did, or publish here and confirm"
)


def note(load: Callable[[str], bytes | None], before: LibrarySnapshot, draft: LibrarySnapshot) -> None:
    """Adds to `taken_down` whatever a transaction's restrictions touch. `load` returns a document."""
    if not (edition := draft.published_edition):
        return
    taken_back = draft.current_settings.taken_back
    is_narrower = edition.taken_down is None or (
        before.paths != draft.paths and before.exclusions_version != draft.exclusions_version
    )
    is_new = not before.published_edition or before.published_edition.number != edition.number
    if not (is_narrower or (taken_back and (is_new or taken_back != before.current_settings.taken_back))):
        return

    def is_touched(listing: PublishedCollection, link: str) -> bool:
        if listing.root in taken_back or link in taken_back:
            return True
        return is_narrower and _has_excluded_file(load, before, draft, listing, link)

    allowed: dict[str, list[str]] = {}
    with contextlib.suppress(Malformed):  # A damaged edition is never served, and must block no transaction.
        entries = Catalogue.decode(load(edition.document) or b"").collections
        allowed = {one.link: [old.link for old in one.earlier] for one in entries if one.earlier}
    # Identical folders have one entry, which stays for as long as one of them does.
    stays: dict[str, bool] = {}
    for listing in edition.listings:
        for link in listing.link, *allowed.get(listing.link, ()):
            stays[link] = stays.get(link) or not is_touched(listing, link)
    for listing in (one for one in edition.listings if stays[one.link]):
        for link in _newly_touched_former_links(load, before, draft, listing, is_narrower):
            stays.setdefault(link, False)
    known = edition.taken_down or ()
    new = sorted({link for link in stays if not stays[link]}.difference(known))
    draft.editions[SINGLE_ROW_KEY] = replace(
        edition,
        taken_down=(*known, *new),
        takedown="unsigned" if new else edition.takedown,
        copies=describe_staying_copies(load, draft, {*known, *new}),
    )


def _newly_touched_former_links(
    load: Callable[[str], bytes | None],
    before: LibrarySnapshot,
    draft: LibrarySnapshot,
    listing: PublishedCollection,
    is_narrower: bool,
) -> Iterator[str]:
    """No mirror serves a link that has been replaced, but a follower may still seed it."""
    path = draft.record_at(listing.root)
    if len(path.past_links) < 2:
        return
    unlisted = {one.link for one in path.links if not one.listed}
    for link in draft.current_settings.taken_back.keys() - before.current_settings.taken_back.keys():
        if hashed_record_key(link) in path.past_links and link not in unlisted:
            yield link
    for link in (one.link for one in path.links if is_narrower and one.listed and one.link != listing.link):
        was, now = (_has_excluded_file(load, before, one, listing, link) for one in (before, draft))
        if now and not was:
            yield link


def counts_by_listed_link(choices: LibrarySnapshot) -> dict[str, int]:
    """Returns how many links of each collection have been taken down since the last publication.

    An older edition that has been ended by itself does not count.
    """
    ended = ended_by_listed_link(choices)
    return {
        link: len(own - ended.get(link, set())) for link, own in _taken_down_by_listed_link(choices).items()
    }


def ended_by_listed_link(choices: LibrarySnapshot) -> dict[str, set[str]]:
    """Returns the older editions of each collection that have been ended by name since then."""
    named = choices.current_settings.taken_back.keys()
    found = _taken_down_by_listed_link(choices).items()
    return {link: ended for link, own in found if (ended := (own & named) - {link})}


def _taken_down_by_listed_link(choices: LibrarySnapshot) -> dict[str, set[str]]:
    if not ((edition := choices.published_edition) and edition.taken_down):
        return {}
    down, found = {hashed_record_key(link): link for link in edition.taken_down}, dict[str, set[str]]()
    for one in edition.listings:
        keys = (
            *choices.record_at(one.root).past_links,
            *map(hashed_record_key, (one.link, *one.foreign_links)),
        )
        found.setdefault(one.link, set()).update(down[key] for key in keys if key in down)
    return found


def _has_excluded_file(
    load: Callable[[str], bytes | None],
    before: LibrarySnapshot,
    choices: LibrarySnapshot,
    listing: PublishedCollection,
    link: str,
) -> bool:
    rules, withdrawn = choices.exclusions_in_force(listing.root), choices.withdrawn_contents
    # An override counts although the transfer that holds it may be another process's.
    if {*rules.barred_by} - {bar for _, bar in choices.record_at(listing.root).waived}:
        return True
    if not (rules.has_patterns or withdrawn):
        return False
    issued = (one.document for one in choices.issued_links_of_path(listing.root) if one.link == link)
    document = choices.document_of_listing(listing) if link == listing.link else next(issued, None)
    if not (document and (content := load(document))):
        # Another computer issued it, or its record is damaged. So any new restriction may concern it.
        if link != listing.link and (edition := choices.published_edition) and edition.taken_down is None:
            return True  # An earlier release dropped the record of a link when it excluded one of its files.
        is_foreign = link != listing.link and not withdrawn <= before.withdrawn_contents
        return is_foreign or (rules.has_patterns and rules != before.exclusions_in_force(listing.root))
    _, files = msgspec.msgpack.decode(content, type=LinkNameAndFileHashes)
    return any(
        (name and rules.excludes(tuple(name.split("/")))) or content_of_hashed(file) in withdrawn
        for name, file in files.items()
    )


def describe(
    choices: LibrarySnapshot, obstacle: str | None, *, is_outdated: bool = False
) -> dict[str, Any] | None:
    """Describes the takedown since the last publication. `obstacle` is why nothing will announce it.

    The home's own edition says nothing of what mirrors serve under a newer one, so then there always is one.
    `is_outdated` says so for a home that has the key, and no edition of its own.
    """
    edition, is_outdated = choices.published_edition, is_outdated or bool(choices.outdating_version)
    links, stage = {*((edition and edition.taken_down) or ())}, edition and edition.takedown
    if not (is_outdated or (stage and links) or choices.has_unfinished_takedown):
        return None
    leaving = "What you exclude here stops only this home." if is_outdated else "This edition has a takedown."
    found = {
        "collections": [one.path for one in choices.listings if one.link in links],
        "older_editions": sorted(links - {one.link for one in choices.listings}),
        "announced": stage in ("announced", "held") and not is_outdated,
        "held": stage == "held" and not is_outdated,
        "finished": not (is_outdated or choices.has_unfinished_takedown),
        "obstacle": NOT_THE_NEWEST if is_outdated else None if stage == "held" else obstacle,
    }
    leaving = describe_leaving(edition, links) if edition and links else leaving
    return found | {"message": f"{leaving} {describe_progress(found)}"}


def may_have_another_signer(choices: LibrarySnapshot) -> bool:
    """Whether a home that has a catalogue's key did not make it, or has copied it."""
    settings = choices.current_settings
    return bool(settings.key_backup) or not (choices.published_edition or settings.made_key)


def describe_progress(found: Mapping[str, Any]) -> str:
    announced, obstacle = "The edition that tells the mirrors has been announced.", found["obstacle"]
    if found["held"]:
        return f"{announced} A mirror has it, and passes it on."
    if found["announced"] and obstacle:
        return f"{announced} Mirrors that have not fetched it yet cannot, since {obstacle}."
    if found["announced"]:
        return announced + " No mirror has it yet, so stay online until one has." * (not found["finished"])
    if obstacle:
        return f"Mirrors have not been told, since {obstacle}."
    return "Mirrors have not been told yet: the edition is announced as soon as the relays have answered."


def describe_leaving(edition: PublishedEdition, links: Collection[str]) -> str:
    names = [shown(one.name) for one in edition.listings if one.link in links]
    names += [
        f"the older edition {link}" for link in sorted({*links} - {one.link for one in edition.listings})
    ]
    leaving = f"Taken down, and to leave the mirrors: {join_truncated(names, MAX_NAMES_SHOWN)}."
    return " ".join(filter(None, [leaving, edition.copies]))
