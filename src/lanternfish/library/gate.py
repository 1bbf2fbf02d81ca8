"""Decides what may leave this home, and for whom. Nothing here performs I/O.

Every way out asks `Gate.why_withheld` when it opens, and again after each change of the home's choices. A
gateway asks once more when its answer is ready. `tests/library/test_gate.py` lists the ways out.
"""

from collections.abc import Callable, Collection
from functools import cached_property
from typing import Literal, NamedTuple

from lanternfish.archive.pointer import EDITION_VERSION_BYTES
from lanternfish.host import evict_oldest_entries
from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.contents import ContentId, content_id
from lanternfish.library.records import hashed_record_key
from lanternfish.manifest import Manifest, shown

# Beyond this, the oldest verdict is worked out again. It is more than a home's mirrors may list.
MAX_REMEMBERED_VERDICTS = 150_000

# Peers reach the home through relays. A gateway's visitors know its address.
Audience = Literal["peers", "visitors"]


class OwnCollection(NamedTuple):
    """A link that this home has issued. `LibrarySnapshot.links_to_serve` applies its path's exclusions."""

    manifest: Manifest


class CopiedCollection(NamedTuple):
    """A collection that this home fetches from others, with as much as is known of it yet."""

    link: str
    manifest: Manifest | None = None
    places: tuple[str, ...] = ()  # The real paths at which transfers keep it, or are going to.


class Edition(NamedTuple):
    """An edition of a catalogue."""

    link: str
    version: int = 0  # This matters only if it is newer than the last edition that this home has signed.


class Gate:
    """The verdicts that follow from one state of a home."""

    def __init__(
        self,
        choices: LibrarySnapshot,
        *,
        is_unconfirmed: bool = False,
        earlier: "Gate | None" = None,
        is_current: Callable[[], bool] = lambda: True,
    ) -> None:
        """The `earlier` gate's searches of manifests are kept, unless the exclusions have changed since."""
        self._choices = choices
        self._is_unconfirmed, self._is_current = is_unconfirmed, is_current
        self._excluded_files: dict[tuple[str, tuple[str, ...]], str | None] = {}
        if earlier and earlier._choices.exclusions_version == choices.exclusions_version:
            self._excluded_files = earlier._excluded_files

    def why_withheld(
        self, item: OwnCollection | CopiedCollection | Edition, audience: Audience = "peers"
    ) -> str | None:
        """Returns the reason, in words for the owner, or None if the item may go to this audience."""
        if audience == "visitors" and self._is_unconfirmed:  # Until then, the home has no peers either.
            return "this home has not been confirmed"
        if audience == "visitors" and not self._is_current():  # The node itself keeps peers out meanwhile.
            return "the home's record of what you have excluded cannot be read"
        if isinstance(item, Edition):
            return self._why_edition_is_withheld(item, audience)
        if isinstance(item, OwnCollection):
            name = _file_with_content(item.manifest, self._choices.withdrawn_contents)
            return (
                name and f"its link would give out {shown(name)}, the same as a file that you have excluded"
            )
        if item.manifest and (name := self._excluded_file(item, item.manifest)):
            return f"it would seed {shown(name)}, which you excluded"
        withdrawn = self._choices.withdrawn_links
        if item.link in self._copied_links or (withdrawn and hashed_record_key(item.link) in withdrawn):
            return "it would seed a file which you excluded"
        if audience == "visitors" and not item.manifest and self._has_ended_by_withdrawal(item.link):
            return "you have withdrawn a file of it"
        return None

    def _has_ended_by_withdrawal(self, link: str) -> bool:
        """The list of files of a hidden link that has ended is never looked up, and so cannot be searched."""
        roots = self._roots_by_past_link.get(hashed_record_key(link), ())
        paths = [*map(self._choices.record_at, roots)]
        is_served = any(link in path.issued_links() for path in paths)
        return not is_served and any(path.has_been_anonymous and path.withdrawn for path in paths)

    def may_quote(self, item: CopiedCollection) -> bool:
        """Whether visitors may see what a catalogue has taken from a collection's files, such as a cover."""
        is_known = item.manifest is not None or not self._contents_kept_from_copies
        return is_known and not self.why_withheld(item, "visitors")

    @property
    def withheld_links(self) -> frozenset[str]:
        """The collections that are known so far to have an excluded file."""
        return self._copied_links.union(link for (link, _), name in [*self._excluded_files.items()] if name)

    def _why_edition_is_withheld(self, item: Edition, audience: Audience) -> str | None:
        choices, own = self._choices, self._choices.published_edition
        if own and own.link == item.link:
            is_own = item.version <= int.from_bytes(own.pointer[:EDITION_VERSION_BYTES])
            if is_own and (why := self._why_own_edition_is_withheld):
                return why
            # Until a public request has been signed, the last edition may still be a hidden one.
            asked = {choices.transfers[id].visibility_unless_paused() for id in choices.publications()}
            if audience == "visitors" and not (own.public and "public" in asked):
                return "it would give away its hidden publisher's address"
        followed = choices.catalogues.get(item.link)
        if audience == "visitors" and (not followed or followed.is_only_cited):
            return "you have not subscribed to it"
        return None

    @cached_property
    def _why_own_edition_is_withheld(self) -> str | None:
        choices, own = self._choices, self._choices.published_edition
        assert own
        if own.takedown == "unsigned":
            return "it lists what you have taken down"
        if own.taken_down is None and (choices.exclusion_rules_by_path or choices.withdrawn_contents):
            return "it has not been compared with your exclusions yet"
        # Where exclusions may have been lost, a cover or a description may be from an excluded file.
        for listing in (one for one in own.listed() if one.quoted or one.described_files):
            path = choices.paths.get(hashed_record_key(listing.root))
            if not (path and path.rules) or path.doubted or path.copy_hold:
                return choices.why_not_served(listing.root, listing.link)
        return None

    def _excluded_file(self, item: CopiedCollection, manifest: Manifest) -> str | None:
        if not (self._contents_kept_from_copies or self._choices.exclusion_rules_by_path):
            return None
        if (name := self._excluded_files.get(key := (item.link, item.places), "")) == "":
            name = _file_with_content(manifest, self._contents_kept_from_copies)
            self._excluded_files[key] = name = name or self._file_excluded_by_name(item, manifest)
            evict_oldest_entries(self._excluded_files, MAX_REMEMBERED_VERDICTS)
        return name

    def _file_excluded_by_name(self, item: CopiedCollection, manifest: Manifest) -> str | None:
        """Applies the exclusions of a copy's places, and of the folders that have issued its link."""
        choices, originals = self._choices, self._roots_by_past_link.get(hashed_record_key(item.link), ())
        # An exclusion of a whole copy is ignored, since it only keeps that folder out of a share.
        for place in (*item.places, *originals) if manifest.is_folder else ():
            rules = choices.exclusions_in_force(place)
            for file in manifest.files if rules.has_patterns else ():
                if rules.excludes(file.path):
                    return "/".join(file.path)
        return None

    @cached_property
    def _contents_kept_from_copies(self) -> frozenset[ContentId]:
        copied = (file.content for file in self._choices.excluded_copied_files)
        return self._choices.withdrawn_contents.union(filter(None, copied))

    @cached_property
    def _copied_links(self) -> frozenset[str]:
        return frozenset(file.link for file in self._choices.excluded_copied_files)

    @cached_property
    def _roots_by_past_link(self) -> dict[str, list[str]]:
        roots: dict[str, list[str]] = {}
        for path in self._choices.paths.values():
            for link in path.past_links:
                roots.setdefault(link, []).extend(filter(None, [path.root]))
        # A listed collection has brought along the exclusions of its former places, and may have lifted them.
        listed: dict[str, list[str]] = {}
        for one in self._choices.listings:
            listed.setdefault(hashed_record_key(one.link), []).append(one.root)
        return roots | listed


def _file_with_content(manifest: Manifest, contents: Collection[ContentId]) -> str | None:
    for file in manifest.files if contents else ():
        if content_id(file.size, file.root) in contents:
            return "/".join(file.path) or manifest.name
    return None
