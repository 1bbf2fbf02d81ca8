"""What has been committed, as a value, and what follows from it. Nothing here does I/O.

`Choices.offers` is the only answer to the question of what a home gives out of its owner's files.
"""

import hashlib
import os
from collections.abc import Collection
from dataclasses import dataclass, field, fields
from functools import cached_property, lru_cache
from pathlib import Path, PurePath
from typing import NamedTuple, Self

import msgspec
from msgspec.structs import replace

from lanternfish.archive.catalogue import EditionChanges
from lanternfish.library.requests import Description, Publish, Share, TransferRequest, VerifyOptions
from lanternfish.manifest import Manifest
from lanternfish.manifest.names import collision_key
from lanternfish.store import UNCHANGED_RULES, PartialCopySize, SelectionRules, manifest_names
from lanternfish.store.selection import ANCHORED_PREFIX, Parts

LATEST = "latest"  # the only key of the tables that have one row

Bar = tuple[str, str]  # an outer folder, and one of its patterns that excludes the whole of an inner path
Waiver = tuple[str, Bar]  # a transfer that gives out the inner path all the same, as its owner has asked


class Record(msgspec.Struct, frozen=True, omit_defaults=True):
    """The base of all that the database stores in rows."""

    def __repr__(self) -> str:
        """Leaves out links and names, which must stay out of logs."""
        return f"<{type(self).__name__}>"


class Transfer(Record, frozen=True):
    """A download, share, publication or mirror that its owner wants."""

    request: TransferRequest
    paused: bool = False
    round: int = 1  # rises whenever its owner asks for something that makes its task begin again
    refusal: str | None = None  # why the latest request was not carried out, while earlier ones are
    # The rest is for shares and publications.
    roots: dict[str, str] = {}  # where each of the request's paths led, with symbolic links followed
    approvals: dict[str, bytes] = {}  # by root, the files that an unanswered round may give out (review.py)
    answered: int = 0  # the last round that ended, with new links or with a refusal. 0 until there are links
    follows: int = 0  # the `number` of the home's last edition when a publication was asked for

    @property
    def unanswered(self) -> bool:
        return self.answered < self.round


class ResumeData(Record, frozen=True):
    """What a download or a mirror has found out. It is no choice: its task can find it out again."""

    round: int = 0  # of the transfer, when its destination was last claimed
    name: str | None = None
    verified_bytes: int = 0
    total_bytes: int | None = None
    saved: str | None = None
    part: PartialCopySize | None = None  # how much was saved, unless all of it was
    mount: str | None = None  # where the disk that it saves to is mounted
    notice: str | None = None


class IssuedLink(Record, frozen=True):
    """A link that was given out for a path."""

    link: str
    name: str
    size: int
    document: str  # its files' hashes, which are all that it takes to serve the link
    public: bool
    listed: bool = False  # whether an edition of the catalogue has ever listed it
    whole: bool = True  # whether all its files were still there when the path was last read


class Proposal(Record, frozen=True):
    """The rules that a transfer has asked for. They replace a path's rules once its new link is issued."""

    transfer: str
    rules: SelectionRules
    waived: tuple[Waiver, ...] = ()


class OwnPath(Record, frozen=True):
    """A file or folder that has been shared or published. Its rules outlast its shares."""

    root: str | None = None  # earlier releases recorded only its hash, which is the key
    rules: SelectionRules | None = UNCHANGED_RULES  # None if they were lost to damage
    waived: tuple[Waiver, ...] = ()
    doubted: bool = False  # since damage that may have cost the exclusions of a folder above or inside it
    proposal: Proposal | None = None
    links: tuple[IssuedLink, ...] = ()  # the latest first
    past_links: tuple[str, ...] = ()  # `key_of` each link that it has had, even one that has been ended
    has_early_link: bool = False  # see `links.early_link`
    moved_to: str | None = None  # where a symbolic link now leads, once its exclusions have been copied there
    typed: Description | None = None  # as it was last listed, in case it has missed an edition since

    def located_at(self, root: str) -> "OwnPath":
        """Completes an earlier release's record, once its path is known."""
        if self.root:
            return self
        return replace(self, root=root, rules=self.rules and anchored(self.rules, root))

    def as_proposed_by(self, transfer: str | None) -> "OwnPath":
        if self.proposal and self.proposal.transfer == transfer:
            return replace(self, rules=self.proposal.rules, waived=self.proposal.waived, proposal=None)
        return self


class Listing(Record, frozen=True):
    """One collection in the home's own catalogue."""

    path: str
    root: str
    link: str
    typed: Description | None = None  # what its owner has stated. Earlier releases did not record that
    cover: str | None = None  # the file from which its cover was made
    quoted: tuple[str, ...] = ()  # the files from which the edition has taken its cover or description


class Edition(Record, frozen=True):
    """The edition that this home signed last."""

    link: str  # the catalogue's
    pointer: bytes
    document: str
    title: str
    size: int
    listings: tuple[Listing, ...]
    public: bool = False
    number: int = 1  # rises with each publication, even one that changes nothing


class Withheld(Record, frozen=True):
    """The files that exclusions have kept out: see `withheld.py`."""

    document: str


class Followed(Record, frozen=True):
    """A catalogue that the home follows. Until an edition is held, a daemon looks for one at each start."""

    newest: bytes | None = None  # the newest pointer that has ever been seen
    version: int | None = None  # of the edition that is held, which may be older
    document: str | None = None
    awaited: bool = False
    news: EditionChanges | None = None  # in the edition that is held, against the one that was held before it


class Schedule(Record, frozen=True):
    """The fixity checks that the daemon is to make of one path."""

    options: VerifyOptions = VerifyOptions()
    every: float | None = None
    at_once: VerifyOptions | None = None  # one more check, beside the regular ones
    asked: int = 0  # counts the requests for that, since one may come while a check is running


class Settings(Record, frozen=True):
    """The choices that concern the whole home."""

    folder: str | None = None  # which the page proposes for downloads
    download_limit: float | None = None
    upload_limit: float | None = None
    monthly_limit: int | None = None
    seed: bool = False  # whether the page asks for its downloads to be seeded
    at_login: bool = False
    invited_by: tuple[bytes, str] | None = None  # a network's digest, and the name in its first invitation
    key_backup: str | None = None  # the file to which the catalogue's key was last copied

    def name_of(self, network_digest: bytes) -> str | None:
        return self.invited_by[1] if self.invited_by and self.invited_by[0] == network_digest else None


@dataclass(frozen=True, slots=True)
class RulesInForce(SelectionRules):
    """A path's own rules, with the exclusions of the shared folders above it and inside it.

    An exclusion belongs to the files that it matches, so sharing their parent folder does not give them out.
    """

    top: Parts = ()
    others: tuple[tuple[Parts, SelectionRules], ...] = ()
    barred_by: tuple[Bar, ...] = ()  # without those that are waived

    def excludes(self, parts: Parts) -> bool:
        whole = self.top + parts
        folded = tuple(map(collision_key, whole)) if self.others else ()
        return SelectionRules.excludes(self, parts) or any(
            folded[: len(top)] == top and rules.excludes(whole[len(top) :]) for top, rules in self.others
        )


class Offer(NamedTuple):
    """A link that is to be served from a path, unless it has a file that the rules exclude."""

    root: str
    link: str
    document: str
    public: bool
    exclusions: RulesInForce


@dataclass(frozen=True)
class Choices:
    """Each field is a table of the database. Only a transaction's own copy may be changed."""

    transfers: dict[str, Transfer] = field(default_factory=dict)  # by id, oldest first
    resume_data: dict[str, ResumeData] = field(default_factory=dict)  # by id
    schedules: dict[str, Schedule] = field(default_factory=dict)  # by path
    paths: dict[str, OwnPath] = field(default_factory=dict)  # by `key_of` its root
    editions: dict[str, Edition] = field(default_factory=dict)
    withheld: dict[str, Withheld] = field(default_factory=dict)
    catalogues: dict[str, Followed] = field(default_factory=dict)  # by link
    settings: dict[str, Settings] = field(default_factory=dict)

    def copy(self) -> Self:
        return type(self)(*(dict(getattr(self, table.name)) for table in fields(self)))

    @property
    def edition(self) -> Edition | None:
        return self.editions.get(LATEST)

    @property
    def current_settings(self) -> Settings:
        return self.settings.get(LATEST) or Settings()

    def documents(self) -> set[str]:
        """The documents that are still needed."""
        holders: list[IssuedLink | Edition | Followed | Withheld] = [
            *self.editions.values(),
            *self.catalogues.values(),
        ]
        holders += self.withheld.values()
        holders += [link for path in self.paths.values() for link in path.links]
        return {holder.document for holder in holders if holder.document}

    def drop_proposals(self, transfer: str) -> None:
        """In a transaction: forgets what a request would have lifted, since it will not be carried out."""
        for key, path in self.paths.items():
            if path.proposal and path.proposal.transfer == transfer:
                self.paths[key] = replace(path, proposal=None)

    def drop_waivers(self, ended: Collection[Bar]) -> None:
        """In a transaction: makes patterns hold for the inner paths that had been shared in spite of them."""
        for key, path in self.paths.items():
            if any(bar in ended for _, bar in (path.proposal or path).waived):
                waived = tuple(one for one in (path.proposal or path).waived if one[1] not in ended)
                proposal = path.proposal and replace(path.proposal, waived=waived)
                kept = tuple(one for one in path.waived if one in waived)
                self.paths[key] = replace(path, waived=kept, proposal=proposal)

    def links_of(self, root: str) -> tuple[IssuedLink, ...]:
        path = self.paths.get(key_of(root))
        return path.links if path else ()

    def patterns_of(self, root: str) -> set[str]:
        """The exclusion patterns that were stated for this very path."""
        rules = self.paths.get(key_of(root), OwnPath()).rules
        return {*filter(None, (rules and rules.exclude) or ())}

    def in_force(
        self, root: str, own: SelectionRules, transfer: str | None = None, *, as_proposed: bool = False
    ) -> RulesInForce:
        """The rules for one transfer, or else for any. `as_proposed` takes all paths as it has proposed."""
        proposer, holders = (
            transfer if as_proposed else None,
            self.transfers if transfer is None else [transfer],
        )
        top, others, barred_by = manifest_names(PurePath(root).parts), [], []
        waivers = self.paths.get(key_of(root), OwnPath()).as_proposed_by(proposer).waived
        waived = [bar for holder, bar in waivers if holder in holders]
        for other_root, path in self._related_to(root).items():
            rules, other, patterns = path.as_proposed_by(proposer).rules, _folded(other_root), []
            for pattern in (
                filter(None, rules.exclude or ()) if rules else ["*"]
            ):  # lost rules may say anything
                if not SelectionRules(exclude=(pattern,)).excludes(top[len(other) :]):
                    patterns.append(pattern)
                elif (other_root, pattern) not in waived:
                    barred_by.append((other_root, pattern))
            if patterns:
                others.append((other, SelectionRules(exclude=tuple(patterns))))
        return RulesInForce(own.hidden, own.exclude, own.skip_bad_names, top, tuple(others), tuple(barred_by))

    @cached_property
    def exclusions(self) -> frozenset[tuple[str, SelectionRules | None]]:
        """The rules that exclude anything, by key. While these stay the same, so does what is excluded."""
        paths = self.paths.items()
        return frozenset((key, path.rules) for key, path in paths if not path.rules or path.rules.exclude)

    def excluded_from_copy(self, root: str, manifest: Manifest) -> str | None:
        """Returns an excluded file in a download, which may also be a copy of one of the owner's own links.

        Excluding the whole download only keeps it out of a share.
        """
        link = key_of(str(manifest.uri))
        originals = [path.root for path in self.paths.values() if path.root and link in path.past_links]
        for place in (root, *originals) if manifest.is_folder else ():
            rules = self.in_force(place, SelectionRules(exclude=tuple(self.patterns_of(place))))
            for file in manifest.files if rules.exclude or rules.others else ():
                if rules.excludes(file.path):
                    return "/".join(file.path)
        return None

    def _related_to(self, root: str) -> dict[str, OwnPath]:
        """The other known paths that lie above a root or inside it, by their own roots."""
        top, above = _folded(root), map(str, PurePath(root).parents)
        related = {
            parent: self.paths[key].located_at(parent)
            for parent in above
            if (key := key_of(parent)) in self.paths
        }
        for path in self.paths.values():
            if path.root and path.root != root and not (path.rules and not path.rules.exclude):
                other = _folded(path.root)
                if top[: len(other)] == other[: len(top)]:
                    related[path.root] = path
        return related

    def main_links(self, transfer: Transfer) -> list[tuple[str, str]]:
        """The roots and links that a share or a publication stands for."""
        if transfer.answered and isinstance(transfer.request, Share):
            [(path, root)] = transfer.roots.items()
            [name] = manifest_names([PurePath(path).name])
            return [(root, one.link) for one in self.links_of(root) if one.name == name][:1]
        if transfer.answered and isinstance(transfer.request, Publish) and self.edition:
            return [(listing.root, listing.link) for listing in self.edition.listings]
        return []

    def link_of(self, transfer: Transfer) -> str | None:
        """The link by which people know a transfer. A share or a publication has none at first."""
        match transfer.request:
            case Share():
                return next((link for _, link in self.main_links(transfer)), None)
            case Publish():
                return self.edition.link if transfer.answered and self.edition else None
            case request:
                return request.link

    def why_not_offered(self, root: str, link: str) -> str:
        """Explains why one of a transfer's own links is not among the `offers`."""
        if (path := self.paths.get(key_of(root))) is None or path.rules is None or path.doubted:
            return "a record of exclusions has been lost to damage"
        if any(one.link == link and not one.public for one in path.links):
            return "its link was last given out as a hidden one"
        return "its link has been ended by an exclusion or a removal"

    @cached_property
    def excluded_quotation(self) -> str | None:
        """A file that the last edition quotes, and that is now excluded. Such an edition is not served."""
        for listing in self.edition.listings if self.edition else ():
            path = self.paths.get(key_of(listing.root))
            for name in listing.quoted:
                if path and path.rules and not path.doubted:
                    rules = self.in_force(listing.root, SelectionRules(exclude=path.rules.exclude))
                    if not (rules.barred_by or rules.excludes(tuple(name.split("/")))):
                        continue
                return os.path.join(listing.root, name)
        return None

    @cached_property
    def offers(self) -> dict[tuple[str, str], Offer]:
        """What is to be served, by root and link: each transfer's own links, and their earlier ones."""
        main: list[Offer] = []
        earlier: dict[str, Offer] = {}
        shares = [one for one in self.transfers.values() if isinstance(one.request, Share)]
        paused = {root for one in shares if one.paused for root in one.roots.values()}
        for id, transfer in self.transfers.items():
            if transfer.paused or not isinstance(request := transfer.request, Share | Publish):
                continue
            for root, link in self.main_links(transfer):
                path = self.paths.get(key_of(root))
                if path is None or path.rules is None or path.doubted:
                    continue
                exclusions = self.in_force(root, SelectionRules(exclude=path.rules.exclude), id)
                # Those who hold a hidden link must not learn the address from a public seeder of it.
                for issued in (one for one in path.links if one.public or not request.public):
                    offer = Offer(root, issued.link, issued.document, request.public, exclusions)
                    if issued.link == link:
                        main.append(offer)
                    elif issued.whole and (issued.listed or isinstance(request, Share) or root not in paused):
                        earlier.setdefault(issued.link, offer)
        for offer in main:
            earlier.pop(offer.link, None)
        return {(offer.root, offer.link): offer for offer in (*main, *earlier.values())}


@lru_cache(maxsize=1 << 16)
def _folded(root: str) -> Parts:
    """A root's names, in the form in which a disk that ignores case would compare them."""
    return tuple(map(collision_key, manifest_names(PurePath(root).parts)))


@lru_cache(maxsize=1 << 16)
def key_of(root: str | Path) -> str:
    return hashlib.sha256(os.fsencode(root)).hexdigest()[:32]


def stricter(one: SelectionRules, other: SelectionRules) -> SelectionRules:
    """Rules that give out only the files that both would. A name that cannot be shared is no secret."""
    exclude = tuple(dict.fromkeys(filter(None, (*(one.exclude or ()), *(other.exclude or ())))))
    return SelectionRules(one.hidden and other.hidden, exclude or None, one.skip_bad_names)


def anchored(rules: SelectionRules, root: str) -> SelectionRules:
    """Earlier releases ignored a pattern that a shell had completed. This adds what its author meant."""
    top, patterns = PurePath(root).parts, list(rules.exclude or ())
    for pattern in rules.exclude or ():
        parts = tuple(part for part in PurePath(pattern).parts if part != "..")
        if length := next((n for n in range(len(parts) - 1, 0, -1) if parts[:n] == top[-n:]), 0):
            patterns.append(ANCHORED_PREFIX + "/".join(parts[length:]))
    return SelectionRules(rules.hidden, tuple(dict.fromkeys(patterns)) or rules.exclude, rules.skip_bad_names)
