"""Works out what to tell a follower about a catalogue's new edition."""

from lanternfish.archive.catalogue import Catalogue, EditionChanges

MAX_WITHDRAWN_NAMES = 20  # Further collections that an edition withdraws are not named.


def gathered_news(
    unseen: EditionChanges, held: Catalogue, news: EditionChanges, new: Catalogue
) -> EditionChanges:
    """Adds an edition's news to the unseen news of the `held` one. What is new stays new if it is changed."""
    were_new, were_changed = ([held.collections[at] for at in one] for one in (unseen.new, unseen.changed))
    new_links, changed_links = ({item.link for item in items} for items in (were_new, were_changed))
    new_names, changed = {item.name for item in were_new}, {*news.changed}
    still_new = {
        at
        for at, item in enumerate(new.collections)
        if item.link in new_links or (at in changed and item.name in new_names)
    }
    changed |= {at for at, item in enumerate(new.collections) if item.link in changed_links}
    added, never_seen = still_new.union(news.new), max(0, len(were_new) - len(still_new))
    removed = unseen.removed + max(0, news.removed - never_seen)
    return EditionChanges(tuple(sorted(added)), tuple(sorted(changed - added)), removed)


def withdrawn_names(held: Catalogue, new: Catalogue) -> tuple[str, ...]:
    """Names the first few collections that mirrors could serve under `held`, and may not under `new`."""
    allowed = {item.link for item in (*new.collections, *new.allowed_editions())}
    served = *held.collections, *held.allowed_editions()
    return tuple(dict.fromkeys(item.name for item in served if item.link not in allowed))[
        :MAX_WITHDRAWN_NAMES
    ]
