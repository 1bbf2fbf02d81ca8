"""Issues a link for a shared path, keeps its earlier links working, and tells the user what has changed.

`scan_path` does the slow hashing, and changes nothing. `issue_share_link` then records the link inside a
transaction, with the hashes needed to serve it. Nothing is served until that transaction has been committed.
"""

import contextlib
import errno
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from lanternfish import system
from lanternfish.archive.bags import open_shared_path_validating_bag
from lanternfish.archive.consent import withdraw_consent_to_repair
from lanternfish.archive.downloads import download_reached_by, refuse_to_share_corrupt_download
from lanternfish.library import withdrawals
from lanternfish.library.choices import (
    COPIED_HOME_REASON,
    IssuedLink,
    LastScan,
    LibrarySnapshot,
    ServableLink,
    SharedPathRecord,
    Transfer,
    hashed_record_key,
)
from lanternfish.library.contents import content_id, content_of_hashed, split_ids
from lanternfish.library.damage import (
    KnownDamage,
    by_place,
    contradicted_records,
    describe_altered_copies,
    hashes_of_latest_link,
)
from lanternfish.library.database import Database
from lanternfish.library.exclusion_rules import EffectiveExclusionRules
from lanternfish.library.library import Library
from lanternfish.library.path_table import components
from lanternfish.library.questions import damage_question
from lanternfish.library.requests import (
    DownloadRequest,
    MirrorCatalogueRequest,
    ShareRequest,
    exclusion_rules_for_path,
    seeder_visibility_of,
)
from lanternfish.library.review import approval_of, files_vouched_for, require_files_unchanged_since_review
from lanternfish.library.unchanged import state_of_files, terms_of_scan
from lanternfish.library.validation import refuse_if_excluded_by_parent
from lanternfish.manifest import Manifest, ManifestFile, shown
from lanternfish.manifest.names import file_name_collision_key
from lanternfish.runtime.errors import Refused
from lanternfish.store import (
    KEEP_STORED_RULES,
    LOCAL_DISK,
    ChangedFiles,
    FileSelectionRules,
    LocalCollection,
    SharedPath,
    StoreError,
    to_manifest_names,
)
from lanternfish.store.hashes import (
    HashesByPath,
    has_cached_hashes,
    hash_cache_path,
    read_checksummed_cache,
    restore_cached_hashes,
    update_cached_hashes,
)
from lanternfish.store.selection import FileSelection, join_truncated, select_files_to_share

# The most links kept for one path. Beyond this, links that can no longer be served are forgotten first, and
# then the oldest.
MAX_LINKS_PER_PATH = 32
MAX_PAST_LINKS = 256  # The most link hashes remembered for one path. Beyond this, the oldest are forgotten.
MAX_NAMES_SHOWN = 3

# What is stored for each issued link: the collection's name, and the hashes of its files.
LinkNameAndFileHashes = tuple[str, HashesByPath]


class ScanSupersededError(Exception):
    """Raised when the request or its rules changed while a path was being hashed, so it must be redone."""


@dataclass(frozen=True, slots=True)
class ScannedPath:
    """The result of hashing a shared path: its new manifest, and which earlier links remain valid."""

    root: str
    shared_path: SharedPath
    rules: EffectiveExclusionRules  # The exclusion rules with which the path was scanned.
    whole: dict[str, bool]  # For each earlier link, whether all of its files are still present.
    excluded: frozenset[str]  # The earlier links that contain a file which is now excluded.
    download: str | None  # The link of the download that is saved at the path, if any.
    remarks: str | None
    damage: KnownDamage
    state: str | None = None  # The `state_of_files`, unless the next request must scan them again.
    lasting_remarks: str | None = None
    kept: IssuedLink | None = None  # The link that the path keeps, if it was not scanned again.

    @property
    def notice(self) -> str | None:
        return " ".join(filter(None, [self.remarks, self.damage.notice])) or None

    def is_current(self) -> bool:
        """Whether none of the files that were hashed has gone or changed since. This blocks."""
        return _is_whole(self.shared_path)


def recall_unchanged_paths(
    library: Library, id: str, transfer: Transfer, served: Mapping[tuple[str, str], SharedPath]
) -> dict[str, ScannedPath]:
    """Returns the last scan of each path that the review found unchanged, unless the choices have since.

    Only the home is read. `served` has the links that are in memory already, by real path and link.
    """
    assert not isinstance(transfer.request, DownloadRequest | MirrorCatalogueRequest)
    choices, found = library.database.read_snapshot(), {}
    for path, root in transfer.roots.items():
        record = choices.paths.get(hashed_record_key(root))
        if not (record and record.links and (last := record.last_scan)):
            continue
        latest = record.links[0]
        if (latest.link, latest.name) != (transfer.unchanged.get(root), components(path)[-1]):
            continue
        rules = library.rules_including_pending(choices, id, root)
        _refuse_if_overtaken(path, exclusion_rules_for_path(transfer.request, path), rules)
        if last.terms == terms_of_scan(record, rules, transfer.request.public) and (
            files := served.get((root, latest.link))
            or load_issued_link(library.database, root, latest.document)
        ):
            found[path] = ScannedPath(
                root,
                files,
                rules,
                {},
                frozenset(),
                latest.download,
                last.remarks,
                KnownDamage(files),
                last.files,
                last.remarks,
                latest,
            )
    return found


def scan_path(library: Library, id: str, transfer: Transfer, path: str) -> ScannedPath:
    """Hashes one of a transfer's paths. Raises StoreError or Refused if it cannot be shared."""
    assert not isinstance(transfer.request, DownloadRequest | MirrorCatalogueRequest)
    root, public = transfer.roots[path], transfer.request.public
    _adopt_early_link(library, path)
    choices = library.database.read_snapshot()
    _restore_cache(library, root)
    rules = library.rules_including_pending(choices, id, root)
    refuse_if_excluded_by_parent(root, rules)
    _refuse_if_overtaken(path, exclusion_rules_for_path(transfer.request, path), rules)
    links = choices.issued_links_of_path(root)
    earlier = {
        one.link: found for one in links if (found := load_issued_link(library.database, root, one.document))
    }
    excluded = frozenset(link for link, one in earlier.items() if _excluded_from(one.manifest, rules))
    if str(LOCAL_DISK.resolve(Path(path))) != root:
        raise StoreError(f"{shown(path)} no longer leads to {shown(root)}; share it again")
    cache = library.home.ensure_folder("hashes")
    shared_path = open_shared_path_validating_bag(Path(path), cache, rules, is_provisional=True)
    if vouched := files_vouched_for(shared_path.in_doubt, transfer.approvals.get(root, b"")):
        update_cached_hashes(LOCAL_DISK, cache, Path(root), vouched)
        shared_path = open_shared_path_validating_bag(Path(path), cache, rules, is_provisional=True)
        if vouched.keys() & shared_path.in_doubt:
            raise Refused(
                f"Cannot record the new content of {shown(path)}. See that the home's disk has room"
            )
    refuse_to_share_corrupt_download(Path(path), shared_path.manifest)
    if corruption := describe_corruption_known_to_other_shares(
        library, shared_path, earlier.values(), vouched
    ):
        raise Refused(f"{shown(root)} was not given out: {corruption} and share it again")
    if question := describe_altered_copies(library, shared_path, [transfer.request.confirm or ""]):
        raise Refused(f"{shown(root)} was not given out: {question}")
    # Any sooner, and the cache would vouch for corruption that was refused. A path's first cache needs no
    # sync, because the link's own record replaces it if it is lost.
    shared_path.save_hashes(
        durably=bool(shared_path.in_doubt) or has_cached_hashes(LOCAL_DISK, cache, Path(root))
    )
    library.known_files.note_hashed(Path(root))
    state = state_of_files(cache, Path(root), shared_path.listing)
    if library.can_ask and (in_doubt := by_place(Path(root), shared_path.in_doubt)):
        raise damage_question({at: content_of_hashed(one) for at, one in in_doubt.items()}).to_refusal_error()
    if root in transfer.approvals:
        require_files_unchanged_since_review(Path(root), shared_path.file_hashes(), transfer.approvals[root])
    elif approved := transfer.unchanged.get(root):
        if approved != str(shared_path.manifest.uri):
            approval = approval_of(earlier[approved].file_hashes() if approved in earlier else {})
            require_files_unchanged_since_review(Path(root), shared_path.file_hashes(), approval)
    else:
        _require_nothing_new(choices.paths.get(hashed_record_key(root)), earlier.values(), shared_path)
    withdraw_consent_to_repair(shared_path, earlier.get(links[0].link) if links else None)
    download = download_reached_by(Path(path))
    remarks = [*(lasting := _omissions(shared_path))]
    manifest = shared_path.manifest
    if choices.paths.get(hashed_record_key(root), SharedPathRecord()).copy_hold:
        # Only the new link's files have been confirmed, and an earlier link may also have hidden ones.
        excluded |= {link for link, one in earlier.items() if not {*one.manifest.files} <= {*manifest.files}}
    whole = {one.link: False for one in links}
    whole |= {
        link: link not in excluded and _has_all_files(one, shared_path) for link, one in earlier.items()
    }
    served = [one.link for one in links if whole.get(one.link) and one.public >= public]
    if links and links[0].link != str(manifest.uri):
        fate = "still" if links[0].link in served else "no longer"
        remarks.insert(0, f"{manifest.name} has changed, so it has a new link. The old one is {fate} served.")
    ended = [
        one for one in links[1:] if one.whole and one.link not in served and one.link != str(manifest.uri)
    ]
    if count := len(ended) + max(0, len({*served, str(manifest.uri)}) - MAX_LINKS_PER_PATH):
        remarks.append(
            f"{count} of the older links to {manifest.name} {'are' if count > 1 else 'is'} no longer served."
        )
    still_served = (file for link in served for file in earlier[link].manifest.files)
    warning = _hidden_files_warning("An earlier link still", still_served, shared_path.left_out)
    saved = str(download.manifest.uri) if download else None
    notice, damage = " ".join(remarks + warning) or None, KnownDamage(shared_path)
    # Whether an earlier link is whole may depend on hidden files, whose state the listing lacks.
    files = (file.path for one in earlier.values() for file in one.manifest.files)
    if shared_path.left_out.hidden and any(shared_path.left_out.hidden_above(files)):
        state = None
    return ScannedPath(
        root, shared_path, rules, whole, excluded, saved, notice, damage, state, " ".join(lasting) or None
    )


def describe_corruption_known_to_other_shares(
    library: Library, found: SharedPath, earlier: Iterable[SharedPath] = (), confirmed: Iterable[str] = ()
) -> str | None:
    """Describes a file that is in doubt by the record of a path above or inside this one.

    Content that the owner has given out or confirmed is exempt.
    """
    others, hashes = [*_latest_shares_overlapping(library, found.path)], found.file_hashes()
    for key in confirmed:
        hashes.pop(key, None)
    for link in earlier:
        given = link.file_hashes() if hashes else {}
        hashes = {
            k: v for k, v in hashes.items() if k not in given or v.piece_hashes != given[k].piece_hashes
        }
    new = by_place(found.path, hashes)
    for link in others:
        for place, old in by_place(link.path, link.file_hashes()).items():
            if place in new and new[place].piece_hashes == old.piece_hashes:
                del new[place]
    for place, other in contradicted_records(library.home.ensure_folder("hashes"), found, new, others):
        return (
            f"{shown(place)} changed while the size and date did not, which usually means corruption."
            f" Repair it with `lanternfish verify {system.quote_for_shell(shown(other))}`. If it is an"
            " edit that kept the date, `touch` the file"
        )
    return None


def _refuse_if_overtaken(path: str, asked: FileSelectionRules, rules: FileSelectionRules) -> None:
    """Raises Refused if a later request for the same path has cancelled rules that this one asked for."""
    is_not_lifted = asked.clears_exclusions and {*filter(None, rules.exclude or ())} - {
        *(asked.exclude or ())
    }
    if is_not_lifted or (asked.hidden and not rules.hidden):
        raise Refused(
            f"A later request has changed what is left out of {shown(path)}. Share or publish it again"
        )


def _require_nothing_new(
    path: SharedPathRecord | None, earlier: Iterable[SharedPath], found: SharedPath
) -> None:
    """Holds an earlier release's request, which has no list of approved files, to what it had given out."""
    if not (path and hashed_record_key(str(found.manifest.uri)) in path.past_links):
        known = {file for one in earlier for file in one.manifest.files}
        if new := [file.path for file in found.manifest.files if file not in known]:
            raise Refused(
                f"{shown(found.path)} may have changed since an earlier release was asked to share it, so"
                f" these files were not given out: {_some(new)}. Share or publish it again"
            )


def issue_share_link(library: Library, draft: LibrarySnapshot, id: str, reading: ScannedPath) -> str:
    """Records and returns a scanned path's new link, and applies the transfer's pending rules."""
    request = draft.transfers[id].request
    assert not isinstance(request, DownloadRequest | MirrorCatalogueRequest)
    path = draft.paths.get(hashed_record_key(reading.root)) or SharedPathRecord(reading.root)
    if path.copy_hold == "found":
        raise Refused(f"{shown(reading.root)} was not given out, since {COPIED_HOME_REASON}. Ask again")
    last = path.last_scan
    if (
        reading.kept
        and last
        and last.terms == terms_of_scan(path, reading.rules, request.public)
        and path.links[0] == reading.kept
    ):
        new = reading.kept
    elif reading.kept:
        raise ScanSupersededError
    else:
        path = withdrawals.with_files_given_out(library, path, reading.shared_path.file_hashes())
        new = make_issued_link_record(reading.shared_path, request.public, library.database.add_document)
    earlier = path.links
    by_person = library.acts_for_person and not request.unattended
    by_person = earlier[0].by_person if earlier and earlier[0].link == new.link else by_person
    new = replace(new, download=reading.download, by_person=by_person)
    was_listed = any(one.listed for one in path.links if one.link == new.link)
    others = [
        replace(one, whole=reading.whole.get(one.link, one.whole))
        for one in path.links
        if one.link != new.link and one.link not in reading.excluded
    ]
    best = sorted(others, key=lambda one: not one.whole)[: MAX_LINKS_PER_PATH - 1]
    listings = draft.published_edition.listings if draft.published_edition else ()
    kept = [one for one in others if one in best or any(one.link == listing.link for listing in listings)]
    path = replace(
        path, links=(replace(new, listed=was_listed or not isinstance(request, ShareRequest)), *kept)
    )
    past = dict.fromkeys([*(hashed_record_key(one.link) for one in (new, *earlier)), *path.past_links])
    withdrawn = tuple(
        one for one in path.withdrawn_links if one in past and one != hashed_record_key(new.link)
    )
    path = replace(path, withdrawn_links=withdrawn, past_links=tuple(past)[:MAX_PAST_LINKS], copy_hold=None)
    if not reading.kept:
        terms = terms_of_scan(path, reading.rules, request.public)
        last = LastScan(reading.state, terms, reading.lasting_remarks) if reading.state else None
    path = replace(path.with_pending_rules_of(id), agreed=None, removed_document=None, last_scan=last)
    draft.paths[hashed_record_key(reading.root)] = path
    return new.link


@contextlib.contextmanager
def request_completion_transaction(
    library: Library, id: str, transfer: Transfer, *readings: ScannedPath
) -> Iterator[LibrarySnapshot]:
    """Opens the transaction that completes a share or publish request.

    Raises Superseded if a newer request has arrived, or if the rules have changed since the paths were
    scanned.
    """
    with library.database.transaction() as draft:
        latest = draft.transfers.get(id)
        if latest is None or latest.round != transfer.round:
            raise ScanSupersededError
        if any(library.rules_including_pending(draft, id, one.root) != one.rules for one in readings):
            raise ScanSupersededError
        # A file may have been withdrawn through another path since the request was reviewed.
        released, withdrawn = {*split_ids(latest.released)}, library.database.choices.withdrawn_contents
        for reading in readings if withdrawn else ():
            files = reading.shared_path.manifest.files
            contents = {content_id(file.size, file.root): file.path for file in files}
            if late := [path for one, path in contents.items() if one in withdrawn and one not in released]:
                raise Refused(
                    f"{shown(reading.root)} has the same content as a file that you have withdrawn, so it was"
                    f" not given out: {_some(late)}. Share or publish it again"
                )
        draft.release_withdrawn(released if readings else ())
        draft.transfers[id] = replace(
            latest, answered=latest.round, approvals={}, unchanged={}, released=b"", supersedes=0
        )
        yield draft
    for reading in (one for one in readings if not one.kept):
        with contextlib.suppress(OSError, Refused):  # The disk may have been full when they were hashed.
            cache, hashes = library.home.ensure_folder("hashes"), reading.shared_path.file_hashes()
            restore_cached_hashes(LOCAL_DISK, cache, Path(reading.root), hashes)
    if readings:
        # The link is committed, so this must not fail. Its seed records the kind too, before it serves.
        with contextlib.suppress(OSError, Refused):
            library.roles.acquire(*filter(None, [seeder_visibility_of(transfer.request)]))()


def commit_share(library: Library, id: str, transfer: Transfer, reading: ScannedPath) -> None:
    with request_completion_transaction(library, id, transfer, reading) as draft:
        if draft.may_lack_exclusions(reading.root):
            raise Refused(
                f"A newer edition of your catalogue, which this home did not sign, may have withdrawn files"
                f" from {shown(reading.root)}. Share it again, to see the files and confirm them"
            )
        link = issue_share_link(library, draft, id, reading)
        for other_id in draft.transfers_with_link(link):
            if other_id != id:
                other = draft.transfers[other_id]
                place = (
                    other.request.to
                    if isinstance(other.request, DownloadRequest)
                    else next(iter(other.roots))
                )
                raise Refused(
                    f"{next(iter(transfer.roots))} is the same collection as in {place}; keep only one"
                )


def record_request_refusal(library: Library, id: str, transfer: Transfer, refusal: str) -> None:
    """Completes a request with a refusal. The transfer keeps serving the links that it already had."""
    with library.using_reserve(), request_completion_transaction(library, id, transfer) as draft:
        draft.transfers[id] = replace(draft.transfers[id], refusal=refusal)
        draft.drop_pending_rules(id)


def open_servable_link(database: Database, offer: ServableLink) -> SharedPath:
    """Returns the files to serve for a link, or raises Refused if any of them is now excluded.

    Every link that is served from the user's own files passes through this check.
    """
    for outer, _ in offer.exclusions.barred_by:
        raise Refused(f"you have excluded all of it from {shown(outer)}")
    require_path_not_redirected(offer.root)
    shared_path = load_issued_link(database, offer.root, offer.document)
    if shared_path is None:
        raise Refused("the home's record of its link is damaged")
    if excluded := _excluded_from(shared_path.manifest, offer.exclusions):
        raise Refused(f"its link would give out {_some(excluded)}, which you have excluded since")
    return shared_path


def require_path_not_redirected(root: str) -> None:
    """Raises Refused if a shared folder's path now leads elsewhere through a symbolic link.

    Exclusions are stored by real path, so one stated after the move would not protect the earlier links.
    """
    if (place := str(LOCAL_DISK.resolve(Path(root)))) != root:
        raise Refused(f"it has been moved to {shown(place)}")


def last_shared_manifest_and_rules(
    library: Library, path: Path
) -> tuple[Manifest | None, FileSelectionRules | None]:
    """Returns the manifest of a path's latest link and its sharing rules, or Nones if it was never shared."""
    _adopt_early_link(library, str(path))
    choices, root = library.database.read_snapshot(), str(LOCAL_DISK.resolve(path))
    if not (known := choices.paths.get(hashed_record_key(root))):
        return None, None
    _restore_cache(library, root)
    shared_path = load_issued_link(library.database, root, known.links[0].document) if known.links else None
    return shared_path.manifest if shared_path else None, choices.effective_rules(
        root, known.rules or KEEP_STORED_RULES
    )


def earlier_manifests(library: Library, path: Path) -> Iterator[Manifest]:
    """Yields the manifests of a path's links other than the latest, newest first."""
    root = str(LOCAL_DISK.resolve(path))
    for issued in library.database.choices.issued_links_of_path(root)[1:]:
        if shared_path := load_issued_link(library.database, root, issued.document):
            yield shared_path.manifest


def latest_links_overlapping(library: Library, root: Path) -> Iterator[LocalCollection]:
    """Yields the latest link of each other shared path that is inside a real path, or contains it."""
    library.database.read_snapshot()
    for found in _latest_shares_overlapping(library, root):
        _restore_cache(library, str(found.path))
        yield LocalCollection(found.path, found.manifest, range(len(found.manifest.files)))


def _latest_shares_overlapping(library: Library, root: Path) -> Iterator[SharedPath]:
    """Loads those links from the home, without touching their folders."""
    for other, issued in overlapping_link_records(library.database.choices, root).items():
        if found := load_issued_link(library.database, other, issued.document):
            yield found


def overlapping_link_records(choices: LibrarySnapshot, root: Path) -> dict[str, IssuedLink]:
    """Returns the records of those links, by real path."""
    return {
        known.root: known.links[0]
        for known in choices.related_paths(str(root)).values()
        if known.root and known.links
        if Path(known.root).is_relative_to(root) or root.is_relative_to(known.root)
    }


def make_issued_link_record(
    shared_path: SharedPath, public: bool, add_document: Callable[[bytes], str]
) -> IssuedLink:
    manifest = shared_path.manifest
    document = add_document(msgspec.msgpack.encode((manifest.name, shared_path.file_hashes())))
    return IssuedLink(str(manifest.uri), manifest.name, manifest.total_bytes, document, public)


def rebuild_legacy_link(cache: Path, path: str) -> SharedPath | None:
    """Rebuilds the link that the first release issued for a path, from the hash cache that it left."""
    root = LOCAL_DISK.resolve(Path(path))
    hashes = read_checksummed_cache(LOCAL_DISK, hash_cache_path(cache, root), HashesByPath)
    return SharedPath(LOCAL_DISK, root, to_manifest_names([Path(path).name])[0], hashes) if hashes else None


def _adopt_early_link(library: Library, path: str) -> None:
    cache = library.home.path / "hashes"
    if not (shared_path := rebuild_legacy_link(cache, path)):
        return
    with library.database.transaction() as draft:
        if (known := draft.paths.get(hashed_record_key(shared_path.path))) and known.has_early_link:
            link = make_issued_link_record(shared_path, False, library.database.add_document)
            draft.paths[hashed_record_key(shared_path.path)] = replace(
                known, links=(link,), has_early_link=False
            )


def _restore_cache(library: Library, root: str) -> None:
    """Gives a path's hash cache whatever it lacks of the latest link's record.

    The cache may have been lost, or its disk may have been full when that link's files were hashed. Without a
    file's earlier modification time, corruption could not be distinguished from an edit.
    """
    if hashes := hashes_of_latest_link(library, library.database.choices, root):
        restore_cached_hashes(LOCAL_DISK, library.home.ensure_folder("hashes"), Path(root), hashes)


def load_issued_link(database: Database, root: str, digest: str) -> SharedPath | None:
    content = database.load_document(digest)
    return (
        SharedPath(LOCAL_DISK, Path(root), *msgspec.msgpack.decode(content, type=LinkNameAndFileHashes))
        if content
        else None
    )


def _excluded_from(manifest: Manifest, rules: FileSelectionRules) -> list[tuple[str, ...]]:
    return [file.path for file in manifest.files if manifest.is_folder and rules.excludes(file.path)]


def _has_all_files(old: SharedPath, new: SharedPath) -> bool:
    """Whether all of an old link's files still exist, including hidden ones that the new link omits."""
    beyond = [file.path for file in {*old.manifest.files}.difference(new.manifest.files)]
    if old.manifest.is_folder != new.manifest.is_folder:
        return False
    return not beyond or (all(new.left_out.hidden_above(beyond)) and _is_whole(old))


def _hidden_files_warning(subject: str, files: Iterable[ManifestFile], selection: FileSelection) -> list[str]:
    """Warns of a link that was issued with `--hidden`, or by a release that left out less."""
    if not (hidden := sorted({*filter(None, selection.hidden_above(file.path for file in files))})):
        return []
    return [
        f"{subject} gives out hidden files: {_some(hidden)}. To end it, add an --exclude for any of them."
    ]


def _is_whole(shared_path: SharedPath) -> bool:
    try:
        return not shared_path.find_changed_files().file_indexes
    except OSError:
        return False


def _omissions(shared_path: SharedPath) -> list[str]:
    left_out, name = shared_path.left_out, shared_path.manifest.name
    # Only a few are named. Litter repeats its names, so a rare one is the likeliest to be a real holding.
    counts = Counter(parts[-1] for parts in left_out.hidden)
    hidden = sorted(left_out.hidden, key=lambda parts: (counts[parts[-1]], parts[-1].startswith(".")))
    kinds = {
        f"Left out of {name} as hidden or system files": hidden,
        f"Excluded from {name}": left_out.excluded,
        f"Skipped in {name}, as they cannot be shared": list(left_out.unacceptable),
    }
    return [f"{what}: {_some(paths)}." for what, paths in kinds.items() if paths]


def unshared_file_warnings(shared_path: SharedPath, choices: LibrarySnapshot) -> str | None:
    """Returns warnings about added or hidden files, for a link that is served again without rehashing."""
    manifest, remarks, path = shared_path.manifest, [], choices.paths.get(hashed_record_key(shared_path.path))
    rules = choices.effective_rules(str(shared_path.path), (path and path.rules) or KEEP_STORED_RULES)
    ours = {tuple(map(file_name_collision_key, file.path)) for file in manifest.files}
    with contextlib.suppress(OSError, StoreError):
        there = select_files_to_share(LOCAL_DISK, shared_path.path, rules)
        if added := sorted(
            parts for parts in there.files if parts and tuple(map(file_name_collision_key, parts)) not in ours
        ):
            remarks.append(
                f"Added, and not part of its link: {_some(added)}. For a new link, share it again."
            )
        remarks += _hidden_files_warning("Its link", manifest.files, there)
    return " ".join(remarks) or None


class ShareHealth(NamedTuple):
    """How many bytes of a shared collection are intact, and advice for the user about the rest."""

    sound_bytes: int
    notice: str | None


def share_health(shared_path: SharedPath, *, public: bool = False) -> ShareHealth:
    manifest, where = shared_path.manifest, shown(shared_path.path)
    try:
        changes = shared_path.find_changed_files()
    except OSError as error:
        cause = "has gone" if error.errno == errno.ENODEV else f"cannot be read ({error.strerror})"
        return ShareHealth(0, f"{where} {cause}. Check its disk; it is served again as soon as it is back.")
    if not changes.file_indexes:
        return ShareHealth(manifest.total_bytes, None)
    is_edited = bool(changes.missing or changes.edited)
    argument = system.quote_for_shell(where)
    verify = f"lanternfish verify {argument}" + (
        f" --only {system.quote_for_shell('*')}" if is_edited else ""
    )
    notice = (
        f"Readers cannot finish {manifest.name}: {'; '.join(_clauses(manifest, changes))}. To keep its link,"
        f" put the originals back, or fetch them from others with `{verify}`."
    )
    if is_edited:
        flag = " --public" if public else ""
        notice += (
            f" To publish it as it is now, under a new link: `lanternfish share {argument}{flag}`, or"
            f" `lanternfish catalogue publish --keep{flag}` if your catalogue lists it."
        )
    return ShareHealth(
        manifest.total_bytes - sum(manifest.files[f].size for f in changes.file_indexes), notice
    )


def _clauses(manifest: Manifest, changes: ChangedFiles) -> Iterator[str]:
    kinds = {"changed": changes.edited, "gone": changes.missing, "been damaged": changes.damaged}
    for what, files in kinds.items():
        if files:
            yield f"{_some([manifest.files[f].path for f in files])} {'have' if files[1:] else 'has'} {what}"


def _some(paths: Sequence[tuple[str, ...]]) -> str:
    return join_truncated([shown("/".join(parts)) for parts in paths], MAX_NAMES_SHOWN)
