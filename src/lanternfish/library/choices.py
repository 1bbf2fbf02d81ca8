"""The user's committed choices as an immutable value, and what can be derived from them without I/O.

`LibrarySnapshot.links_to_serve` lists the user's own links that the transfers offer. `gate.py` decides what
may leave the home.
"""

from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass, field, fields
from functools import cached_property
from itertools import chain, compress
from operator import attrgetter
from pathlib import Path
from typing import Any, NamedTuple, Self

from msgspec.structs import replace

from lanternfish.archive.pointer import EDITION_VERSION_BYTES
from lanternfish.library.changes import DerivedValues, changed_keys, keys_with
from lanternfish.library.contents import ContentId, split_ids
from lanternfish.library.exclusion_rules import (
    EffectiveExclusionRules,
    ParentFolderExclusion,
)
from lanternfish.library.path_table import PathTable, components, folded_components, parents
from lanternfish.library.records import (
    SINGLE_ROW_KEY,
    CopiedFile,
    ExcludedFilesRecord,
    FixityCheckSchedule,
    IssuedLink,
    PublishedCollection,
    PublishedEdition,
    ResumeData,
    Settings,
    SharedPathRecord,
    SubscriptionRecord,
    Transfer,
    hashed_record_key,
)
from lanternfish.library.requests import (
    PublishCatalogueRequest,
    SeederVisibility,
    ShareRequest,
)
from lanternfish.store import KEEP_STORED_RULES, FileSelectionRules

COPIED_HOME_REASON = "this home has been moved, restored or damaged, and may lack later exclusions"


class ServableLink(NamedTuple):
    """A link that should be served from a local path, provided that none of its files is excluded."""

    root: str
    link: str
    document: str
    public: bool
    exclusions: EffectiveExclusionRules


class _Offers(NamedTuple):
    """The links that each transfer offers, by its id, with the choices from which they were worked out."""

    terms: object
    transfers: dict[str, Transfer]
    paths: dict[str, SharedPathRecord]
    main: dict[str, list[ServableLink]]
    earlier: dict[str, list[ServableLink]]


class _Derived(DerivedValues):
    """What a snapshot shares with its copies, each of which corrects it for the records that differ."""

    offers = _Offers(None, {}, {}, {}, {})


@dataclass(frozen=True)
class LibrarySnapshot:
    """A snapshot of the database, with one field per table. Only a transaction may modify its own copy."""

    transfers: dict[str, Transfer] = field(default_factory=dict)  # By transfer id, oldest first.
    resume_data: dict[str, ResumeData] = field(default_factory=dict)  # By transfer id.
    schedules: dict[str, FixityCheckSchedule] = field(default_factory=dict)  # By the path to check.
    # By the hash of the real path, as computed by `hashed_record_key`.
    paths: dict[str, SharedPathRecord] = field(default_factory=dict)
    editions: dict[str, PublishedEdition] = field(default_factory=dict)
    withheld: dict[str, ExcludedFilesRecord] = field(default_factory=dict)
    catalogues: dict[str, SubscriptionRecord] = field(default_factory=dict)  # By the catalogue's link.
    settings: dict[str, Settings] = field(default_factory=dict)

    def __post_init__(self) -> None:
        object.__setattr__(self, "paths", self._path_table)

    @property
    def _path_table(self) -> PathTable:
        return self.paths if isinstance(self.paths, PathTable) else PathTable(self.paths)

    def remember_unsigned_publication(self, transfer: Transfer | None) -> None:
        """Stores a command's request to publish, or forgets the one that is stored."""
        request = transfer and transfer.request
        unsigned = None
        if transfer and isinstance(request, PublishCatalogueRequest):
            unsigned = transfer.follows, request
        self.change_settings(unsigned_publication=unsigned)

    def change_settings(self, **changes: object) -> None:
        """Call this inside a transaction."""
        if (changed := replace(self.current_settings, **changes)) != self.current_settings:
            self.settings[SINGLE_ROW_KEY] = changed

    def copy(self) -> Self:
        tables: dict[str, Any] = {table.name: dict(getattr(self, table.name)) for table in fields(self)}
        tables["paths"] = PathTable(self.paths)
        copy = type(self)(**tables)
        object.__setattr__(copy, "derived", self.derived)
        return copy

    @cached_property
    def derived(self) -> _Derived:
        return _Derived()

    def restricted_paths(self) -> dict[str, SharedPathRecord]:
        return self.derived.select(self.paths, SharedPathRecord.is_restricted)

    def transfers_about(self, *subjects: str) -> list[str]:
        """Returns the ids of the transfers with these subjects. See `Transfer.subject`."""
        return keys_with(self.derived.of(self.transfers, Transfer.subject), {*subjects})

    def publications(self) -> list[str]:
        return self.transfers_about("")

    def transfers_with_link(self, *links: str) -> list[str]:
        wanted, issued = {*links}, self.derived.of(self.paths, SharedPathRecord.issued_links)
        ids = self.transfers_about(*links, "", *compress(issued, map(wanted.intersection, issued.values())))
        return [id for id in ids if self.link_of_transfer(self.transfers[id]) in wanted]

    @cached_property
    def active_visibilities(self) -> frozenset[SeederVisibility | None]:
        """The ways in which the transfers that are not paused seed."""
        return frozenset(self.derived.of(self.transfers, Transfer.visibility_unless_paused).values())

    @cached_property
    def has_seeding_transfer(self) -> bool:
        return any(self.derived.of(self.transfers, Transfer.visibility).values())

    @property
    def published_edition(self) -> PublishedEdition | None:
        return self.editions.get(SINGLE_ROW_KEY)

    @property
    def listings(self) -> tuple[PublishedCollection, ...]:
        return edition.listings if (edition := self.published_edition) else ()

    @property
    def own_catalogue(self) -> str | None:
        """The link of the catalogue that this home is known to have published."""
        return (
            self.published_edition.link if self.published_edition else self.current_settings.later_catalogue
        )

    @property
    def outdating_version(self) -> int:
        """The version of a known edition that is newer than the last that this home signed, or else 0."""
        edition = self.published_edition
        followed = edition and self.catalogues.get(edition.link)
        if not (edition and followed and followed.newest):
            return 0
        newest, own = (one[:EDITION_VERSION_BYTES] for one in (followed.newest, edition.pointer))
        return int.from_bytes(newest) if newest > own else 0

    @property
    def has_mirrors(self) -> bool:
        """Whether the home's catalogue is known to be mirrored, or to have been."""
        edition = self.published_edition
        return bool(edition and (edition.has_mirrors or self.current_settings.named_mirrors))

    @property
    def has_unfinished_takedown(self) -> bool:
        """Whether a takedown has yet to be announced, or to reach any of the mirrors that are known of."""
        stage = self.published_edition and self.published_edition.takedown
        return stage in ("unsigned", "signed") or (stage == "announced" and self.has_mirrors)

    @cached_property
    def _listed_roots(self) -> frozenset[str]:
        return frozenset(one.root for one in self.listings)

    def retired_collections(self) -> tuple[PublishedCollection, ...]:
        """The collections that only earlier editions listed. Up to format 4, only their paths knew."""
        if not (edition := self.published_edition):
            return ()
        if edition.retired is not None:
            return edition.retired
        current = {hashed_record_key(one.root) for one in edition.listings}
        moved = {link for key in current & self.paths.keys() for link in self.paths[key].past_links}
        issuers = Counter(link for path in self.paths.values() for link in path.past_links)
        found = []
        for key, path in self.paths.items():
            link = next((one.link for one in path.links if one.listed), "")
            if (
                path.root
                and (link or path.typed)
                and key not in current
                and hashed_record_key(link) not in moved
            ):
                # If the collection has also been elsewhere, its description may have been retracted there.
                typed = path.typed if issuers[hashed_record_key(link)] < 2 else None
                found.append(PublishedCollection(path.root, path.root, link, typed))
        return tuple(found)

    def roots_by_spelling(self) -> dict[str, str]:
        """Returns the real path for each path through a symbolic link that a listing or a transfer has."""
        known = (one for last in self.editions.values() for one in (*(last.retired or ()), *last.listings))
        roots = {one.path: one.root for one in known if one.root and one.root != one.path}
        for transfer in self.derived.select(self.transfers, Transfer.has_redirected_path).values():
            roots |= {path: root for path, root in transfer.roots.items() if path != root}
        return roots

    def unsigned_places(self) -> dict[str, str]:
        """Returns the real path of each path that a publication is about to list, as far as it is known."""
        _, stored = self.current_settings.unsigned_publication or (None, None)
        roots = {place: root for root, place in self.places_by_root().items()} if stored else {}
        places = {path: roots.get(path, path) for path in (stored.paths if stored else ())}
        for transfer in map(self.transfers.__getitem__, self.publications()):
            places |= transfer.roots if transfer.has_pending_request else {}
        return places

    def places_by_root(self) -> dict[str, str]:
        """Returns the place of each collection that is reached through a symbolic link, by its real path."""
        places = {  # Up to format 4, only the listings and the transfers knew.
            root: path for path, root in self.roots_by_spelling().items() if not self.record_at(root).place
        }
        redirected = self.derived.select(self.paths, SharedPathRecord.has_redirected_place).values()
        return places | {one.root: one.place for one in redirected if one.root and one.place}

    def overlaps_edition(self, root: str) -> bool:
        """Whether a path is, contains or lies inside a collection of the last edition."""
        return root in self._listed_roots or not self._listed_roots.isdisjoint(self.related_paths(root))

    def may_lack_exclusions(self, root: str) -> bool:
        """Whether an edition that this home did not sign may have withdrawn some of a shared path's files."""
        path = self.record_at(root)
        return self.outdating_version > path.shared_despite and self.overlaps_edition(root)

    @property
    def current_settings(self) -> Settings:
        return self.settings.get(SINGLE_ROW_KEY) or Settings()

    def referenced_document_digests(self) -> set[str]:
        """Returns the digests of the stored documents that some record still refers to."""
        holders: list[PublishedEdition | PublishedCollection | SubscriptionRecord] = [
            *self.editions.values(),
            *self.catalogues.values(),
            *self.listings,
        ]
        holders += [listing for edition in self.editions.values() for listing in edition.retired or ()]
        digests = [holder.document for holder in holders] + [one.reduced for one in self.editions.values()]
        listings = (one for one in holders if isinstance(one, PublishedCollection))
        digests += [digest for one in listings for digest in (one.typed_files, one.described_files)]
        digests += chain.from_iterable(one.description_parts for one in self.catalogues.values())
        digests += chain.from_iterable(self.derived.of(self.paths, SharedPathRecord.documents).values())
        return {*filter(None, digests), *(mark.document for mark in self.withheld.values())}

    @property
    def has_excluded(self) -> bool:
        """Whether anything has ever been excluded or left out in this home, or may have been."""
        return SINGLE_ROW_KEY in self.withheld or any(
            path.doubted or not path.rules or any(path.rules.exclude or ())
            for path in self.restricted_paths().values()
        )

    def mark_as_having_excluded(self) -> None:
        """Makes `has_excluded` permanent. Call this inside a transaction."""
        self.withheld[SINGLE_ROW_KEY] = ExcludedFilesRecord("none")

    def release_withdrawn(self, contents: Collection[ContentId]) -> None:
        """Ends the withdrawal of content that its owner has decided to give out again, in a transaction."""
        for key, path in self.paths.items() if contents else ():
            rest = b"".join(one for one in split_ids(path.withdrawn) if one not in contents)
            if rest != path.withdrawn:
                self.paths[key] = replace(path, withdrawn=rest)

    def document_of_listing(self, listing: PublishedCollection) -> str | None:
        """Returns the digest of the document with the hashes of a listed link's files, if it is known."""
        issued = (one.document for one in self.issued_links_of_path(listing.root) if one.link == listing.link)
        return listing.document or next(issued, None)

    def drop_pending_rules(self, transfer: str) -> None:
        """Discards the rule changes that a transfer requested. Call this inside a transaction."""
        for key in keys_with(self.derived.of(self.paths, SharedPathRecord.proposer), {transfer}):
            self.paths[key] = replace(self.paths[key], proposal=None)

    def drop_exclusion_overrides(self, ended: Collection[ParentFolderExclusion]) -> None:
        """Makes these exclusions apply again to inner paths that were shared in spite of them.

        Call this inside a transaction.
        """
        for key, path in self._path_table.with_overrides().items():
            if any(bar in ended for _, bar in (path.proposal or path).waived):
                waived = tuple(one for one in (path.proposal or path).waived if one[1] not in ended)
                proposal = path.proposal and replace(path.proposal, waived=waived)
                kept = tuple(one for one in path.waived if one in waived)
                self.paths[key] = replace(path, waived=kept, proposal=proposal)

    def paths_scheduled_by(self, id: str) -> list[str]:
        """Returns the paths that have a transfer's schedule, including those that it no longer holds."""
        return [path for path, one in self.schedules.items() if one.transfer == id]

    def record_at(self, root: str | Path) -> SharedPathRecord:
        """Returns a real path's record, which is empty if the home has none."""
        return self.paths.get(hashed_record_key(root), SharedPathRecord())

    def issued_links_of_path(self, root: str) -> tuple[IssuedLink, ...]:
        return self.record_at(root).links

    def own_exclusion_patterns(self, root: str) -> set[str]:
        """Returns a path's own exclusion patterns, without those of folders above or inside it."""
        rules = self.record_at(root).rules
        return {*filter(None, (rules and rules.exclude) or ())}

    def exclusions_in_force(self, root: str, transfer: str | None = None) -> EffectiveExclusionRules:
        """These last until a request has been carried out, even if it lifts them."""
        own = FileSelectionRules(exclude=tuple(sorted(self.own_exclusion_patterns(root))))
        return self.effective_rules(root, own, transfer)

    def rules_after(self, root: str, asked: FileSelectionRules) -> EffectiveExclusionRules:
        stored = self.record_at(root).rules or KEEP_STORED_RULES
        return self.effective_rules(root, asked.applied_on_top_of(stored))

    def effective_rules(
        self, root: str, own: FileSelectionRules, transfer: str | None = None, *, as_proposed: bool = False
    ) -> EffectiveExclusionRules:
        """Returns the exclusion rules that apply to a path, including those of related shared folders.

        Only the overrides of `transfer` count, or those of all transfers if it is None. With `as_proposed`,
        the rule changes that this transfer has requested are treated as accepted.
        """
        proposer, holders = (
            transfer if as_proposed else None,
            self.transfers if transfer is None else [transfer],
        )
        top, others, barred_by = components(root), [], []
        waivers = self.record_at(root).with_pending_rules_of(proposer).waived
        waived = [bar for holder, bar in waivers if holder in holders]
        for other_root, path in self.related_paths(root).items():
            rules, other, patterns = (
                path.with_pending_rules_of(proposer).rules,
                folded_components(other_root),
                [],
            )
            # If a path's rules were lost, assume that they excluded everything.
            for pattern in filter(None, rules.exclude or ()) if rules else ["*"]:
                if not FileSelectionRules(exclude=(pattern,)).excludes(top[len(other) :]):
                    patterns.append(pattern)
                elif (other_root, pattern) not in waived:
                    barred_by.append((other_root, pattern))
            if patterns:
                others.append((other, FileSelectionRules(exclude=tuple(patterns))))
        return EffectiveExclusionRules(
            own.hidden, own.exclude, own.skip_bad_names, top, tuple(others), tuple(barred_by)
        )

    @cached_property
    def exclusion_rules_by_path(self) -> frozenset[tuple[str, FileSelectionRules | None]]:
        """All rules that exclude anything, by path key. Compare this to detect a change in exclusions."""
        paths = self.restricted_paths().items()
        return frozenset((key, path.rules) for key, path in paths if not path.rules or path.rules.exclude)

    @cached_property
    def withdrawn_links(self) -> frozenset[str]:
        """The hashes of the user's own links that contain a file which has since been excluded."""
        return frozenset(link for path in self.restricted_paths().values() for link in path.withdrawn_links)

    @cached_property
    def withdrawn_contents(self) -> frozenset[ContentId]:
        """The content that this home gave out and has since excluded."""
        return frozenset(
            one for path in self.restricted_paths().values() for one in split_ids(path.withdrawn)
        )

    @cached_property
    def excluded_copied_files(self) -> frozenset[CopiedFile]:
        """The files of downloads and mirrors' copies that are excluded."""
        paths = self.restricted_paths().values()
        return frozenset(file for path in paths for file in path.excluded_copied_files())

    @cached_property
    def exclusions_version(self) -> int:
        """A number that changes whenever the gate may give another verdict on a collection."""
        withdrawn = self.withdrawn_contents, self.withdrawn_links, self.excluded_copied_files
        return hash((self.exclusion_rules_by_path, *withdrawn))

    def related_paths(self, root: str) -> dict[str, SharedPathRecord]:
        """Returns the records of the other shared paths that contain this path or lie inside it."""
        related = {
            parent: self.paths[key].with_root_path(parent)
            for parent in parents(root)
            if (key := hashed_record_key(parent)) in self.paths
        }
        for path in self._path_table.above_or_within(folded_components(root)):
            if path.root and path.root != root:
                related[path.root] = path
        return related

    def current_paths_and_links(self, transfer: Transfer) -> list[tuple[str, str]]:
        """Returns the (path, link) pairs that a share or a published catalogue currently consists of."""
        if transfer.answered and isinstance(transfer.request, ShareRequest):
            [(path, root)] = transfer.roots.items()
            name = transfer.link_name or components(path)[-1]
            return [(root, one.link) for one in self.issued_links_of_path(root) if one.name == name][:1]
        if (
            transfer.answered
            and isinstance(transfer.request, PublishCatalogueRequest)
            and self.published_edition
        ):
            return [(listing.root, listing.link) for listing in self.published_edition.listings]
        return []

    def doubt_subscriptions(self) -> None:
        """Keeps the followed catalogues from visitors, until the user subscribes to each again."""
        chosen = {self.own_catalogue, *map(self.link_of_transfer, self.transfers.values())}
        for link, one in self.catalogues.items():
            if link not in chosen:
                self.catalogues[link] = replace(one, is_only_cited=True)

    def link_of_transfer(self, transfer: Transfer) -> str | None:
        """Returns a transfer's link, or None for a share or catalogue whose link has not been issued yet."""
        if isinstance(transfer.request, ShareRequest):
            return next((link for _, link in self.current_paths_and_links(transfer)), None)
        if isinstance(transfer.request, PublishCatalogueRequest):
            return self.published_edition.link if transfer.answered and self.published_edition else None
        return transfer.request.link

    def why_not_served(self, root: str, link: str) -> str:
        """Returns the reason, in words for the user, why one of a transfer's links is not being served."""
        if (path := self.paths.get(hashed_record_key(root))) is None:
            return "it has been moved, or its record has been lost to damage"
        if path.rules is None or path.doubted:
            return "a record of exclusions has been lost to damage"
        if path.copy_hold:
            return COPIED_HOME_REASON
        if link in self.current_settings.taken_back:
            return "you have taken its link down"
        if self.may_lack_exclusions(root):
            return "a newer edition of your catalogue, which this home did not sign, may have withdrawn files"
        if any(one.link == link and not one.public for one in path.links):
            return "its link was last given out as a hidden one"
        return "its link has been ended by an exclusion or a removal"

    @cached_property
    def links_to_serve(self) -> dict[tuple[str, str], ServableLink]:
        """The links to serve, by path and link: each transfer's current links, and valid earlier ones."""
        offers = self._offers()
        main = [*chain.from_iterable(filter(None, map(offers.main.get, self.transfers)))]
        earlier: dict[str, ServableLink] = {}
        for offer in chain.from_iterable(filter(None, map(offers.earlier.get, self.transfers))):
            earlier.setdefault(offer.link, offer)
        for link in earlier.keys() & map(attrgetter("link"), main):
            del earlier[link]
        main += earlier.values()
        return dict(zip(map(attrgetter("root", "link"), main), main, strict=True))

    def _offers(self) -> _Offers:
        """Works out the offers of the transfers that have changed, or of all if any exclusion has."""
        known, edition = self.derived.offers, self.published_edition
        exclusions = [(key, path.root, path.rules) for key, path in self.restricted_paths().items()]
        # Under a newer edition from elsewhere, a path's offers also depend on which other paths exist.
        terms = exclusions, edition, self.current_settings.taken_back, self.outdating_version and object()
        if terms != known.terms:
            known = _Offers(terms, {}, {}, {}, {})
        paths, ids = changed_keys(known.paths, self.paths), changed_keys(known.transfers, self.transfers)
        if paths or any((self.transfers.get(id) or known.transfers[id]).roots for id in ids):
            ids += self.transfers_about("", *paths)
        main, earlier = dict(known.main), dict(known.earlier)
        for id in dict.fromkeys(ids):
            if id in self.transfers:
                main[id], earlier[id] = self._offers_of(id)
            else:
                del main[id], earlier[id]
        self.derived.offers = offers = _Offers(terms, dict(self.transfers), dict(self.paths), main, earlier)
        return offers

    def _offers_of(self, id: str) -> tuple[list[ServableLink], list[ServableLink]]:
        """Returns a transfer's current links, and its valid earlier ones."""
        main, earlier, transfer = list[ServableLink](), list[ServableLink](), self.transfers[id]
        if transfer.paused or not isinstance(
            request := transfer.request, ShareRequest | PublishCatalogueRequest
        ):
            return main, earlier
        paused, taken_back = set[str](), self.current_settings.taken_back
        if isinstance(request, PublishCatalogueRequest):
            if self.outdating_version:
                return main, earlier  # The newer edition may have withdrawn files that these links have.
            shares = self.derived.select(self.transfers, Transfer.shared_path).values()
            paused = {root for one in shares if one.paused for root in one.roots.values()}
        for root, link in self.current_paths_and_links(transfer):
            path = self.paths.get(hashed_record_key(root))
            if path is None or path.rules is None or path.doubted:
                continue
            if path.copy_hold or self.may_lack_exclusions(root):
                continue
            if root in taken_back and isinstance(request, PublishCatalogueRequest):
                continue
            exclusions = self.effective_rules(root, FileSelectionRules(exclude=path.rules.exclude), id)
            # A link that was issued for anonymous seeding is never seeded publicly, because its holders
            # would learn this machine's address.
            for issued in (one for one in path.links if one.public or not request.public):
                offer = ServableLink(root, issued.link, issued.document, request.public, exclusions)
                if issued.link in taken_back:
                    continue
                if issued.link == link:
                    main.append(offer)
                elif issued.whole and (issued.listed or root not in paused):
                    earlier.append(offer)
        return main, earlier
