"""The records in which the database stores the user's choices, each an immutable value."""

import hashlib
import os
from functools import lru_cache
from pathlib import Path
from typing import Literal, NamedTuple, Self

import msgspec
from msgspec.structs import replace

from lanternfish.archive.catalogue import EditionChanges
from lanternfish.library.exclusion_rules import (
    ParentFolderExclusion,
    with_relative_exclusions,
)
from lanternfish.library.requests import (
    CollectionDescription,
    DownloadRequest,
    FixityCheckOptions,
    PublishCatalogueRequest,
    RequestResult,
    SeederVisibility,
    ShareRequest,
    TransferRequest,
    WaitingRequest,
    seeder_visibility_of,
)
from lanternfish.store import KEEP_STORED_RULES, FileSelectionRules, PartialCopySize
from lanternfish.store.hashes import HashesByPath

SINGLE_ROW_KEY = "latest"  # The key under which single-row tables, such as the settings, store their row.

# A transfer's id, and an outer folder's exclusion that the user has overridden by sharing the inner path
# explicitly.
ExclusionOverride = tuple[str, ParentFolderExclusion]


class StoredRecord(msgspec.Struct, frozen=True, omit_defaults=True):
    """The base class of all records that the database stores."""

    def __repr__(self) -> str:
        """Omits the fields, because links and file names must stay out of logs."""
        return f"<{type(self).__name__}>"


class SourceEntry(StoredRecord, frozen=True):
    """What an edition of a catalogue said of a seeded download's collection. See `followed_takedowns.py`."""

    document: str
    id: str
    name: str
    takedowns: int


class Transfer(StoredRecord, frozen=True):
    """The stored state of a download, share, published catalogue or mirror that the user has requested."""

    request: TransferRequest
    paused: bool = False
    round: int = 1  # The id of the running request. The task restarts when it changes. See `rounds.py`.
    repeats: tuple[int, ...] = ()  # The earlier rounds of that same request.
    results: tuple[RequestResult, ...] = ()  # Of the requests before it.
    # Why the latest request was refused. The results of earlier requests remain in effect.
    refusal: str | None = None
    # For an update, the edition that was saved when it was requested (see `store.place.edition_saved_as`).
    # For any other download, the edition that had already replaced it by then (see `successor_of` there).
    replaces_edition: str | None = None
    # For a mirror, the last round that a request began, and not a `resume`. Earlier releases left it 0.
    limit_set_in: int = 0
    # For a download: the requests that are still to run, and the terms that those before have established.
    waiting: tuple[WaitingRequest, ...] = ()
    kept: DownloadRequest | None = None
    asked: DownloadRequest | None = None  # `request` as it was made, without `kept` and matched files.
    passed_over: str | None = None  # Why a request failed while others waited, until another is made.
    rank: int = 0  # A download gives way to those of a lower rank.
    sources: dict[
        str, SourceEntry
    ] = {}  # By the link of each catalogue that listed it when it was requested.
    # The version that was held then of each other followed catalogue, until the next has been read. It is
    # None if the request's sources have never been sought, as by the first releases.
    possible_sources: dict[str, int] | None = None
    requested_at: int = 0  # A Unix time.
    taken_down_by: str | None = None  # The one of them for which its seeding has been stopped.
    was_public: bool = False  # How it had been seeding.
    # The remaining fields apply only to shares and published catalogues.
    roots: dict[str, str] = {}
    # For each real path, fingerprints of the files that existed when the pending request was made. Only those
    # may be shared (see review.py).
    approvals: dict[str, bytes] = {}
    # For each real path that had not changed since its last scan, the link that is approved instead.
    unchanged: dict[str, str] = {}
    # For each real path, the edited or missing files that the pending request's answer or `add` has named.
    accepted: dict[str, tuple[str, ...]] = {}
    # For each real path, the files of its latest link that were in doubt, and that still await a repair.
    in_doubt: dict[str, HashesByPath] = {}
    unanswered: str | None = None  # The question that keeps the pending request from being carried out.
    late_question: dict[str, str] | None = None  # The `text` and `code` of any question in `refusal`.
    released: bytes = b""  # The ids of the withdrawn content that the pending request may give out again.
    # The ids of the content whose links have been ended since that request was made.
    revoked: bytes = b""
    # The number of the last request that finished, with new links or a refusal. It is 0 until links have been
    # issued.
    answered: int = 0
    # The `number` of the catalogue's latest edition at the time when this publication was requested.
    follows: int = 0
    # The version of the newest edition from elsewhere that the user has agreed to sign over.
    supersedes: int = 0
    # Only format 5 set this: for a pending publication, the `key` of the collection that each path continues.
    predecessors: dict[str, str] | None = None
    link_name: str | None = None  # The name in a share's link, if its path has moved since that was issued.

    @property
    def has_pending_request(self) -> bool:
        return self.answered < self.round

    def as_answered(self) -> Self:
        done = replace(self, answered=self.round, approvals={}, unchanged={}, accepted={}, supersedes=0)
        return replace(done, released=b"", revoked=b"")

    @property
    def rounds(self) -> tuple[int, ...]:
        return *self.repeats, self.round

    @property
    def latest_round(self) -> int:
        return self.waiting[-1].round if self.waiting else self.round

    def subject(self) -> str:
        """Returns a download's or mirror's link, the key of a share's path, or "" for a publication."""
        if isinstance(self.request, ShareRequest):
            return "".join(map(hashed_record_key, self.roots.values()))
        return "" if isinstance(self.request, PublishCatalogueRequest) else self.request.link

    def shared_path(self) -> str | None:
        return self.request.path if isinstance(self.request, ShareRequest) else None

    def has_redirected_path(self) -> bool:
        return any(path != root for path, root in self.roots.items())

    def visibility(self) -> SeederVisibility | None:
        return seeder_visibility_of(self.request)

    def visibility_unless_paused(self) -> SeederVisibility | None:
        return None if self.paused else self.visibility()

    def is_seeded_from_catalogue(self) -> bool:
        return bool(self.sources and self.visibility_unless_paused())

    def result_of(self, round: int) -> RequestResult | None:
        return next((result for result in self.results if result.round == round), None)


class ResumeData(StoredRecord, frozen=True):
    """The stored progress of a download or mirror. It is only a cache, which the task can rebuild."""

    # The transfer's round when its destination was last locked, or when a mirror's limit was noted there.
    round: int = 0
    name: str | None = None
    verified_bytes: int = 0
    total_bytes: int | None = None
    saved: str | None = None
    part: PartialCopySize | None = None  # How much of the collection was saved, or None if all of it was.
    # The mount point of the disk that the download saves to, used to notice when that disk is missing.
    mount: str | None = None
    notice: str | None = None
    result: RequestResult | None = None  # A download's first success in a round, or else its last failure.
    # The path and message of each `set_aside` event that no command has been given yet.
    untold: tuple[tuple[str, str], ...] = ()


class IssuedLink(StoredRecord, frozen=True):
    """The record of a link that was issued for a shared path, with what is needed to keep serving it."""

    link: str
    name: str
    size: int
    document: str  # The digest of the stored document that has the hashes of the link's files.
    public: bool
    # If the shared path held a download when this link was issued, the share link of that download.
    download: str | None = None
    listed: bool = False  # Whether any edition of the user's catalogue has listed this link.
    whole: bool = True  # Whether all of the link's files were still present when the path was last scanned.
    by_person: bool = False  # Only format 4 set this, if a person issued the link.


class LastScan(StoredRecord, frozen=True):
    """Fingerprints of the inputs of the scan that gave a path its latest link. See `unchanged.py`."""

    files: str
    terms: str
    remarks: str | None = None  # Those that a repetition of the scan would make again.


class PendingExclusionRules(StoredRecord, frozen=True):
    """Exclusion rules that a transfer has requested. They take effect when its new link is issued."""

    transfer: str
    rules: FileSelectionRules
    waived: tuple[ExclusionOverride, ...] = ()


class CopiedFile(NamedTuple):
    """A file of a download, or of a mirror's copy, that lies in a shared path."""

    name: str  # Relative to that path.
    link: str
    content: bytes | None  # Its `ContentId`, unless it is empty.


class SharedPathRecord(StoredRecord, frozen=True):
    """The record of a file or folder that has been shared. Its exclusions persist after sharing ends."""

    root: str | None = None  # The real path. None in records of earlier releases, which stored only its hash.
    # The path's exclusion rules, or None if they were lost when the database was damaged.
    rules: FileSelectionRules | None = KEEP_STORED_RULES
    waived: tuple[ExclusionOverride, ...] = ()
    # True after database damage that may have lost the exclusions of a folder above or inside this path.
    doubted: bool = False
    proposal: PendingExclusionRules | None = None
    links: tuple[IssuedLink, ...] = ()  # The links that have been issued for this path, most recent first.
    # The document of the latest link, if a removal has forgotten that link. It can complete the hash cache.
    removed_document: str | None = None
    # The hashes of all links ever issued for this path, including links that are no longer served.
    past_links: tuple[str, ...] = ()
    # Those of them in which an earlier release found a file that had been excluded since.
    withdrawn_links: tuple[str, ...] = ()
    # The document that names every file that this path has given out, and the ids of the content that has
    # been excluded since. See `withdrawals.py`.
    given_out: str | None = None
    withdrawn: bytes = b""
    copied: tuple[CopiedFile, ...] = ()  # Those that were excluded at the last review. See `copied_files.py`.
    amendments: str | None = None  # Only format 5 set this. The path's inventory is made from it.
    baseline_keys: tuple[str, ...] = ()  # The keys of the earlier release's baselines that it has used up.
    last_scan: LastScan | None = None
    agreed: str | None = None  # A hash of the new files of an approved request that has not issued its link.
    # The version of the newest edition from elsewhere in spite of which the user has shared this path.
    shared_despite: int = 0
    # Whether the first release left a link for this path in the hash cache. See `links.early_link`.
    has_early_link: bool = False
    # The metadata last entered for this path. Only formats up to 4 set this. See `retired_collections`.
    typed: CollectionDescription | None = None
    # The exclusions that were committed ahead of their request's review. See `first_withdrawal.py`.
    unreviewed: tuple[str, ...] = ()
    unreviewed_code: str | None = None  # The `confirm` that their request will carry, if a command made them.
    guarded_by: str | None = None  # Only format 3 set this, to name its home's key. See `earlier_homes.py`.
    # Set if the home was found to be a copy that may lack this path's later exclusions. Its links are not
    # served until a request that was accepted after that has issued one.
    copy_hold: Literal["found", "accepted"] | None = None
    held_by_restore: str = ""  # A random name for the restore, if no record vouched for it, until an answer.
    place: str | None = None  # The path as its owner first typed it, which may lead through symbolic links.
    # The old path in its last declared move, and the inode number that the new one had then.
    moved_from: tuple[str, int] | None = None
    inventory: str | None = None  # The document with the files that a check expects.
    has_excluded: bool = False  # Whether anything has ever been excluded from this collection.
    has_been_taken_down: bool = False  # Whether it has been left out, or a link of it has been ended.
    has_been_anonymous: bool = False  # Whether any of the `past_links` may identify a hidden publisher.
    excluded_files: str | None = None  # The document by which they are recognised. See `excluded_files.py`.

    def noting_anonymous(self, links: tuple[IssuedLink, ...]) -> "SharedPathRecord":
        is_anonymous = any(not (one.public or one.download) for one in links)
        return replace(self, has_been_anonymous=self.has_been_anonymous or is_anonymous)

    def has_redirected_place(self) -> bool:
        return self.place not in (None, self.root)

    def with_root_path(self, root: str) -> "SharedPathRecord":
        """Fills in the path of a record from an earlier release, which stored only the path's hash."""
        if self.root:
            return self
        return replace(self, root=root, rules=self.rules and with_relative_exclusions(self.rules, root))

    def documents(self) -> tuple[str | None, ...]:
        return (
            self.inventory,
            self.given_out,
            self.removed_document,
            self.amendments,
            self.excluded_files,
            *(link.document for link in self.links),
        )

    def is_only_checked(self) -> bool:
        """Whether the record holds only an inventory, since the path has been checked and never shared."""
        is_shared = self.links or self.past_links or self.proposal or self.has_early_link
        return bool(self.inventory) and self.rules == KEEP_STORED_RULES and not (is_shared or self.doubted)

    def may_exclude(self) -> bool:
        return not self.rules or bool(self.rules.exclude)

    def excluded_copied_files(self) -> list[CopiedFile]:
        rules = self.rules
        return [file for file in self.copied if not rules or rules.excludes(tuple(file.name.split("/")))]

    def is_restricted(self) -> bool:
        """Whether anything may be excluded, withdrawn or held back here, as in few of an archive's paths."""
        marks = self.doubted, self.copy_hold, self.withdrawn, self.withdrawn_links, self.unreviewed
        return self.may_exclude() or any(marks)

    def proposer(self) -> str | None:
        return self.proposal.transfer if self.proposal else None

    def issued_links(self) -> frozenset[str]:
        return frozenset(one.link for one in self.links)

    def with_pending_rules_of(self, transfer: str | None) -> "SharedPathRecord":
        if self.proposal and self.proposal.transfer == transfer:
            return replace(self, rules=self.proposal.rules, waived=self.proposal.waived, proposal=None)
        return self


class PublishedCollection(StoredRecord, frozen=True):
    """The local record of one collection in the user's own catalogue."""

    path: str
    root: str
    link: str
    # The metadata that the user entered. Earlier releases did not record it.
    typed: CollectionDescription | None = None
    cover: str | None = None  # The file in the collection from which the cover image was made.
    # The files in the collection from which the catalogue's cover image or metadata were taken.
    quoted: tuple[str, ...] = ()
    document: str | None = None  # The hashes of the link's files. Earlier releases did not record it here.
    id: str | None = None  # See `key`. Earlier releases knew a collection only by its path.
    names: tuple[str, ...] = ()  # See `lasting_names`.
    foreign_links: tuple[str, ...] = ()  # The allowed editions that another computer issued.
    takedowns: int = 0  # As in its entry.
    # The `id` of its entry. The `key` would not do, since a guess at the path could be checked against it.
    cited_id: str = ""
    moved_from: str | None = None  # Its path in this edition, if it has moved since.
    # The documents with all its files' descriptions, and with those that the edition gives out.
    typed_files: str | None = None
    described_files: str | None = None
    previews: str | None = None  # The link of the companion that has its pictures' previews.

    @property
    def key(self) -> str:
        """Identifies the collection from one edition to the next, wherever its folder is."""
        return self.id or hashed_record_key(self.root)

    @property
    def name(self) -> str:
        return os.path.basename(self.path)

    @property
    def lasting_names(self) -> tuple[str, ...]:
        """Every name by which the collection could be cited, the latest first."""
        return self.names or (self.name,)


class PublishedEdition(StoredRecord, frozen=True):
    """The most recently signed edition of the user's own catalogue."""

    link: str  # The catalogue's permanent link.
    pointer: bytes
    document: str
    title: str
    size: int
    listings: tuple[PublishedCollection, ...]
    public: bool = False
    number: int = 1  # Incremented by every publication, even one that changes nothing.
    # The collections that only earlier editions listed. None if an earlier release signed this one.
    retired: tuple[PublishedCollection, ...] | None = None
    # The links that have been taken down since. None until an earlier release's edition has been examined.
    taken_down: tuple[str, ...] | None = None
    reduced: str | None = None  # The document of the edition that has been signed without them.
    # How far that edition has got. A publication inherits a takedown that its mirrors do not hold yet.
    takedown: Literal["unsigned", "signed", "announced", "held"] | None = None
    has_mirrors: bool = False  # Whether any mirror has ever reported on the catalogue.
    signed_for: tuple[str, int] | None = None  # The id and round of the request that it has met in full.
    copies: str | None = None  # Names the files that still go out, and have the content of one that has left.

    def listed(self) -> list[PublishedCollection]:
        gone = {*(self.taken_down or ())}
        return [one for one in self.listings if one.link not in gone]


class ExcludedFilesRecord(StoredRecord, frozen=True):
    """Marks a home in which something has been excluded or left out. It is never removed.

    Format 3 also had a row under each path's key, whose `revision` `earlier_homes.py` reads.
    """

    # Earlier releases kept a list of the excluded files here. They take a missing one for damage, and ask.
    document: str
    revision: int = 0


class SubscriptionRecord(StoredRecord, frozen=True):
    """The stored state of a subscribed catalogue.

    Until an edition has been downloaded, the daemon looks for one at each start.
    """

    newest: bytes | None = None  # The newest signed pointer that has ever been seen for the catalogue.
    # The version of the downloaded edition, which may be older than the newest pointer's.
    version: int | None = None
    document: str | None = None
    awaited: bool = False
    is_only_cited: bool = False  # Whether it is followed only because a lasting link was opened.
    # The differences between the downloaded edition and the one downloaded before it.
    news: EditionChanges | None = None
    # The same since the last edition whose news the user has seen, if further editions have passed unseen.
    gathered_news: EditionChanges | None = None
    is_news_seen: bool = False
    withdrawn_names: tuple[
        str, ...
    ] = ()  # The first few collections of that one which may not be served now.
    # The version up to which the operator has chosen to do without editions that cannot be had.
    waived_version: int = 0
    # The links that earlier editions listed and this one does not, oldest first. Each maps to the link that
    # its entry has now, or to None if the entry has gone.
    former_links: dict[str, str | None] = {}
    dropped_names: dict[str, str] = {}  # For those whose entry has gone, a hash of its lasting name.
    successors_names: dict[str, str] = {}  # The folder's name of each link that has replaced one of them.
    # The link of the edition's companion of descriptions, its parts' documents, and whether those have come.
    descriptions: str | None = None
    description_parts: tuple[str, ...] = ()
    lacks_descriptions: bool = False


class FixityCheckSchedule(StoredRecord, frozen=True):
    """The fixity checks that the daemon has been asked to run on one path."""

    options: FixityCheckOptions = FixityCheckOptions()
    every: float | None = None
    transfer: str | None = None  # The transfer whose later collections are to be checked in the same way.
    # The options of a one-off check that is due now, in addition to the regular checks.
    at_once: FixityCheckOptions | None = None
    # Counts the requests for a one-off check, so that a request made while a check is running is not lost.
    asked: int = 0


class Settings(StoredRecord, frozen=True):
    """The user's stored settings, such as the download folder and traffic limits."""

    folder: str | None = None  # The folder that the web page suggests for downloads.
    download_limit: float | None = None
    upload_limit: float | None = None
    monthly_limit: int | None = None
    # `seed` adds this machine's uplink to the swarm. The gain was not measured by itself. It is off because
    # seeding exposes a user more than reading does
    # (journal/bugs/people_who_seed_and_download_share_relays.md). Turn it on to keep collections available,
    # if docs/threat-model.md says that you can afford to seed.
    seed: bool = False  # Whether downloads started from the web page are seeded.
    public: bool = False  # Whether they are seeded publicly.
    at_login: bool = False
    language: str | None = None  # That of the page, which otherwise follows the browser.
    # The digest of the joined network, and the federation's name from the first invitation to it.
    invited_by: tuple[bytes, str] | None = None
    network_move: int = 0  # Format 3 counted each `join --leave-network`. See `earlier_homes.py`.
    key_backup: str | None = None  # The file to which the catalogue's secret key was last backed up.
    # A command's publication that has not been signed, after the `number` of the edition that it follows.
    # Only the daemon stores its transfers, and the next attempt must not restore what this one left out.
    unsigned_publication: tuple[int, PublishCatalogueRequest] | None = None
    # The last edition's real paths and allowed links that requests have taken back. See `taken_back.py`.
    taken_back: dict[str, Literal["firmly", "unless named"]] = {}
    # When the home was restored without a record, in nanoseconds, until its owner says that it lacks nothing.
    restored_at: int = 0
    # For the key of each real path, how many declared moves have begun or ended there. A check notes that.
    moves: dict[str, int] = {}
    made_key: str | None = None  # The link of the catalogue whose key this home has made itself.
    restored_since_signing: bool = False  # Whether the home has been restored since it last signed.
    # The mirrors on which the publisher relies, by their names, each with its label.
    named_mirrors: dict[str, str] = {}
    later_catalogue: str | None = None  # The link that a restored home first published after its backup.

    def federation_name_for_network(self, network_digest: bytes) -> str | None:
        return self.invited_by[1] if self.invited_by and self.invited_by[0] == network_digest else None


@lru_cache(maxsize=1 << 16)
def hashed_record_key(root: str | Path) -> str:
    return hashlib.sha256(os.fsencode(root)).hexdigest()[:32]
