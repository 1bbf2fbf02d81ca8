"""Names the files that still go out although a takedown has covered the same content somewhere else.

Somebody who excludes a draft does not mean to stop the final copy, so such a file stays. But whoever takes a
photograph down must learn that it is also among the highlights. Only the home's records are read.
"""

import os
from collections.abc import Callable, Collection

import msgspec

from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.contents import ContentId, content_of_hashed, size_of
from lanternfish.library.link_documents import LinkNameAndFileHashes
from lanternfish.library.wording import MAX_NAMES_SHOWN
from lanternfish.manifest import shown
from lanternfish.store.selection import join_truncated


def describe_staying_copies(
    load: Callable[[str], bytes | None], choices: LibrarySnapshot, down: Collection[str]
) -> str | None:
    """`down` has the links that have been taken down, and `load` returns a document."""

    def files_of(document: str | None) -> dict[str, ContentId]:
        content = document and load(document)
        files = msgspec.msgpack.decode(content, type=LinkNameAndFileHashes)[1] if content else {}
        return {name: content_of_hashed(file) for name, file in files.items()}

    taken_back, leaving = choices.current_settings.taken_back, set[ContentId]()
    for listing in choices.listings if down else ():
        older = [
            one
            for one in choices.issued_links_of_path(listing.root)
            if one.link in down and one.link != listing.link
        ]
        if not (older or listing.link in down):
            continue
        present, rules = (
            files_of(choices.document_of_listing(listing)),
            choices.exclusions_in_force(listing.root),
        )
        is_whole = listing.root in taken_back or rules.barred_by
        leaving.update(
            one for name, one in present.items() if is_whole or rules.excludes(tuple(name.split("/")))
        )
        leaving |= {one for issued in older for one in files_of(issued.document).values()} - {
            *present.values()
        }
    if not (leaving := {*filter(size_of, leaving)} - choices.withdrawn_contents):
        return None
    shared = ((path.root, one) for path in choices.paths.values() for one in path.links[:1])
    # A listed link outlasts the collection's withdrawal by consent, if the folder is shared too.
    sharing = {root for one in choices.transfers.values() if one.shared_path() for root in one.roots.values()}
    going_on = (one for one in shared if one[1].link not in taken_back)
    documents = {root: one.document for root, one in going_on if root and (root in sharing or not one.listed)}
    listed = {
        one.root: choices.document_of_listing(one) for one in choices.listings if one.root not in taken_back
    }
    copies = []
    for root, document in (listed | documents).items():
        if alike := [name for name, one in files_of(document).items() if one in leaving]:
            rules = choices.exclusions_in_force(root)
            going = (
                name for name in alike if not (rules.barred_by or rules.excludes(tuple(name.split("/"))))
            )
            copies += [shown(os.path.join(root, name) if name else root) for name in going]
    if not copies:
        return None
    names = join_truncated(sorted(copies), MAX_NAMES_SHOWN)
    return f"The same content still goes out as {names}. To stop that too, exclude it."
