"""Issues a link for a shared path, keeps its earlier links working, and tells the user what has changed.

`scan_path` does the slow hashing, and changes nothing. `issue_share_link` then records the link inside a
transaction, with the hashes needed to serve it. Nothing is served until that transaction has been committed.
"""

import contextlib
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from lanternfish.archive.bags import open_shared_path_validating_bag
from lanternfish.archive.consent import withdraw_consent_to_repair
from lanternfish.archive.downloads import download_reached_by, refuse_to_share_corrupt_download
from lanternfish.library import taken_back, withdrawals
from lanternfish.library.choices import COPIED_HOME_REASON, LibrarySnapshot
from lanternfish.library.contents import content_id, content_of_hashed, split_ids
from lanternfish.library.damage import (
    KnownDamage,
    by_place,
    refuse_altered_copies,
)
from lanternfish.library.differences import (
    approval_of,
    files_vouched_for,
    require_files_unchanged_since_review,
)
from lanternfish.library.exclusion_rules import EffectiveExclusionRules
from lanternfish.library.inventories import LinkEntry, prepare_link_entry
from lanternfish.library.issued_links import (
    adopt_early_link,
    describe_corruption_known_to_other_shares,
    load_issued_link,
    restore_cache,
)
from lanternfish.library.library import Library
from lanternfish.library.link_documents import (
    make_issued_link_record,
)
from lanternfish.library.path_rules import rules_including_pending
from lanternfish.library.path_table import components
from lanternfish.library.questions import damage_question
from lanternfish.library.records import (
    IssuedLink,
    LastScan,
    SharedPathRecord,
    Transfer,
    hashed_record_key,
)
from lanternfish.library.requests import (
    DownloadRequest,
    MirrorCatalogueRequest,
    ShareRequest,
    exclusion_rules_for_path,
    seeder_visibility_of,
)
from lanternfish.library.served_links import (
    excluded_from,
)
from lanternfish.library.unchanged import state_of_files, terms_of_scan
from lanternfish.library.validation import refuse_if_excluded_by_parent
from lanternfish.library.wording import describe_omissions, hidden_files_warning, some_names
from lanternfish.manifest import shown
from lanternfish.runtime.errors import Refused
from lanternfish.store import (
    LOCAL_DISK,
    FileSelectionRules,
    SharedPath,
    StoreError,
)
from lanternfish.store.hashes import (
    has_cached_hashes,
    restore_cached_hashes,
    update_cached_hashes,
)

# The most links kept for one path. Beyond this, links that can no longer be served are forgotten first, and
# then the oldest.
MAX_LINKS_PER_PATH = 32
MAX_PAST_LINKS = 256  # The most link hashes remembered for one path. Beyond this, the oldest are forgotten.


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
    entry: LinkEntry | None = None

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
        record = choices.record_at(root)
        if not (record.links and (last := record.last_scan)):
            continue
        latest = record.links[0]
        if (latest.link, latest.name) != (transfer.unchanged.get(root), components(path)[-1]):
            continue
        rules = rules_including_pending(library.database, choices, id, root)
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
                KnownDamage.found_in(files),
                last.files,
                last.remarks,
                latest,
            )
    return found


def scan_path(library: Library, id: str, transfer: Transfer, path: str) -> ScannedPath:
    """Hashes one of a transfer's paths. Raises StoreError or Refused if it cannot be shared."""
    assert not isinstance(transfer.request, DownloadRequest | MirrorCatalogueRequest)
    root, public = transfer.roots[path], transfer.request.public
    adopt_early_link(library, path)
    choices = library.database.read_snapshot()
    restore_cache(library, root)
    rules = rules_including_pending(library.database, choices, id, root)
    refuse_if_excluded_by_parent(root, rules)
    _refuse_if_overtaken(path, exclusion_rules_for_path(transfer.request, path), rules)
    links = choices.issued_links_of_path(root)
    earlier = {
        one.link: found for one in links if (found := load_issued_link(library.database, root, one.document))
    }
    excluded = frozenset(link for link, one in earlier.items() if excluded_from(one.manifest, rules))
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
    answers = [transfer.request.confirm or ""]
    refuse_altered_copies(library.known_files, shared_path, answers, f"{shown(root)} was not given out")
    # Any sooner, and the cache would vouch for corruption that was refused. A path's first cache needs no
    # sync, because the link's own record replaces it if it is lost.
    shared_path.save_hashes(
        durably=bool(shared_path.in_doubt) or has_cached_hashes(LOCAL_DISK, cache, Path(root))
    )
    library.known_files.note_hashed(Path(root))
    state = state_of_files(cache, Path(root), shared_path.listing)
    if library.can_ask and (in_doubt := by_place(Path(root), shared_path.in_doubt)):
        raise damage_question({at: content_of_hashed(one) for at, one in in_doubt.items()}).to_refusal_error()
    known = (file.path for one in earlier.values() for file in one.manifest.files)
    expected = ("/".join(parts) for parts in {*known} if parts and not rules.omits_path(parts))
    if root in transfer.approvals:
        require_files_unchanged_since_review(
            Path(root), shared_path.file_hashes(), transfer.approvals[root], expected
        )
    elif approved := transfer.unchanged.get(root):
        if approved != str(shared_path.manifest.uri):
            approval = approval_of(earlier[approved].file_hashes() if approved in earlier else {})
            require_files_unchanged_since_review(Path(root), shared_path.file_hashes(), approval, expected)
    else:
        _require_nothing_new(choices.record_at(root), earlier.values(), shared_path)
    withdraw_consent_to_repair(shared_path, earlier.get(links[0].link) if links else None)
    download = download_reached_by(Path(path))
    remarks = [*(lasting := describe_omissions(shared_path))]
    manifest = shared_path.manifest
    if choices.record_at(root).copy_hold:
        # Only the new link's files have been confirmed, and an earlier link may also have hidden ones.
        excluded |= {link for link, one in earlier.items() if not {*one.manifest.files} <= {*manifest.files}}
    whole = {one.link: False for one in links}
    whole |= {
        link: link not in excluded and _has_all_files(one, shared_path) for link, one in earlier.items()
    }
    down = choices.current_settings.taken_back
    served = [
        one.link for one in links if whole.get(one.link) and one.public >= public and one.link not in down
    ]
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
    warning = hidden_files_warning("An earlier link still", still_served, shared_path.left_out)
    saved = str(download.manifest.uri) if download else None
    answered = {*vouched, *transfer.accepted.get(root, ())}
    entry = prepare_link_entry(library.database, path, shared_path, rules, download, answered)
    notice, damage = " ".join(remarks + warning + entry.remarks) or None, KnownDamage.found_in(shared_path)
    # Whether an earlier link is whole may depend on hidden files, whose state the listing lacks.
    files = (file.path for one in earlier.values() for file in one.manifest.files)
    if entry.is_open or (shared_path.left_out.hidden and any(shared_path.left_out.hidden_above(files))):
        state = None
    return ScannedPath(
        root,
        shared_path,
        rules,
        whole,
        excluded,
        saved,
        notice,
        damage,
        state,
        " ".join(lasting) or None,
        entry=entry,
    )


def _refuse_if_overtaken(path: str, asked: FileSelectionRules, rules: FileSelectionRules) -> None:
    """Raises Refused if a later request for the same path has cancelled rules that this one asked for."""
    is_not_lifted = asked.clears_exclusions and {*filter(None, rules.exclude or ())} - {
        *(asked.exclude or ())
    }
    if is_not_lifted or (asked.hidden and not rules.hidden):
        raise Refused(
            f"A later request has changed what is left out of {shown(path)}. Share or publish it again"
        )


def _require_nothing_new(path: SharedPathRecord, earlier: Iterable[SharedPath], found: SharedPath) -> None:
    """Holds an earlier release's request, which has no list of approved files, to what it had given out."""
    if hashed_record_key(str(found.manifest.uri)) not in path.past_links:
        known = {file for one in earlier for file in one.manifest.files}
        if new := [file.path for file in found.manifest.files if file not in known]:
            raise Refused(
                f"{shown(found.path)} may have changed since an earlier release was asked to share it, so"
                f" these files were not given out: {some_names(new)}. Share or publish it again"
            )


def issue_share_link(library: Library, draft: LibrarySnapshot, id: str, reading: ScannedPath) -> str:
    """Records and returns a scanned path's new link, and applies the transfer's pending rules."""
    request = draft.transfers[id].request
    assert not isinstance(request, DownloadRequest | MirrorCatalogueRequest)
    if reading.entry:  # This comes first, since an earlier release's inventory is made from its links.
        reading.entry.commit(draft)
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
        path = withdrawals.with_files_given_out(library.database, path, reading.shared_path.file_hashes())
        new = make_issued_link_record(reading.shared_path, request.public, library.database.add_document)
    earlier = path.links
    new = replace(new, download=reading.download)
    was_listed = any(one.listed for one in path.links if one.link == new.link)
    others = [
        replace(one, whole=reading.whole.get(one.link, one.whole))
        for one in path.links
        if one.link != new.link and one.link not in reading.excluded
    ]
    best = sorted(others, key=lambda one: not one.whole)[: MAX_LINKS_PER_PATH - 1]
    kept = [one for one in others if one in best or any(one.link == its.link for its in draft.listings)]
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
    path = path.noting_anonymous((new, *earlier))
    draft.paths[hashed_record_key(reading.root)] = path
    taken_back.note_issued(draft, new.link)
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
        _complete_request(library, draft, id, transfer, *readings)
        yield draft
    _follow_up_request(library, transfer, *readings)


def _complete_request(
    library: Library, draft: LibrarySnapshot, id: str, transfer: Transfer, *readings: ScannedPath
) -> None:
    latest = draft.transfers.get(id)
    if latest is None or latest.round != transfer.round:
        raise ScanSupersededError
    if any(rules_including_pending(library.database, draft, id, one.root) != one.rules for one in readings):
        raise ScanSupersededError
    # A file may have been withdrawn through another path since the request was reviewed.
    released, revoked = {*split_ids(latest.released)}, {*split_ids(latest.revoked)}
    withdrawn, released = library.database.choices.withdrawn_contents | revoked, released - revoked
    for reading in readings if withdrawn else ():
        files = reading.shared_path.manifest.files
        contents = {content_id(file.size, file.root): file.path for file in files}
        if late := [path for one, path in contents.items() if one in withdrawn and one not in released]:
            raise Refused(
                f"{shown(reading.root)} has the same content as a file that you have withdrawn, so it was"
                f" not given out: {some_names(late)}. Share or publish it again"
            )
    draft.release_withdrawn(released if readings else ())
    in_doubt = {one.root: one.damage.files for one in readings if one.damage.files}
    draft.transfers[id] = replace(latest.as_answered(), in_doubt=in_doubt if readings else latest.in_doubt)


def _follow_up_request(library: Library, transfer: Transfer, *readings: ScannedPath) -> None:
    for reading in (one for one in readings if not one.kept):
        with contextlib.suppress(OSError, Refused):  # The disk may have been full when they were hashed.
            cache, hashes = library.home.ensure_folder("hashes"), reading.shared_path.file_hashes()
            restore_cached_hashes(LOCAL_DISK, cache, Path(reading.root), hashes)
    if readings:
        # The link is committed, so this must not fail. Its seed records the kind too, before it serves.
        with contextlib.suppress(OSError, Refused):
            library.roles.acquire(*filter(None, [seeder_visibility_of(transfer.request)]))()


def commit_shares(library: Library, shares: list[tuple[str, Transfer, ScannedPath]]) -> None:
    """Issues the links of scanned shares in one transaction, or none of them if any is refused."""
    with library.database.transaction() as draft:
        issued = {}
        for id, transfer, reading in shares:
            _complete_request(library, draft, id, transfer, reading)
            if draft.may_lack_exclusions(reading.root):
                raise Refused(
                    "A newer edition of your catalogue, which this home did not sign, may have withdrawn"
                    f" files from {shown(reading.root)}. Share it again, to see the files and confirm them"
                )
            issued[issue_share_link(library, draft, id, reading)] = id
        _refuse_duplicates(library.database.choices, draft, issued)
    for _, transfer, reading in shares:
        _follow_up_request(library, transfer, reading)


def _refuse_duplicates(before: LibrarySnapshot, draft: LibrarySnapshot, ids_by_link: dict[str, str]) -> None:
    """A download's existing share may come to have its link, or no exclusion from it could be lifted."""
    for other_id in draft.transfers_with_link(*ids_by_link):
        other = draft.transfers[other_id]
        if (id := ids_by_link[draft.link_of_transfer(other) or ""]) != other_id:
            [(path, root)] = draft.transfers[id].roots.items()
            place = (
                other.request.to if isinstance(other.request, DownloadRequest) else next(iter(other.roots))
            )
            is_its_copy = isinstance(other.request, DownloadRequest) and Path(place) in (
                Path(path).parent,
                Path(root).parent,
            )
            if not (is_its_copy and before.link_of_transfer(draft.transfers[id])):
                raise Refused(f"{path} is the same collection as in {place}; keep only one")


def record_request_refusal(
    library: Library, id: str, transfer: Transfer, refusal: str, question: dict[str, str] | None = None
) -> None:
    """Completes a request with a refusal. The transfer keeps serving the links that it already had."""
    with library.using_reserve(), request_completion_transaction(library, id, transfer) as draft:
        draft.transfers[id] = replace(draft.transfers[id], refusal=refusal, late_question=question)
        draft.drop_pending_rules(id)


def _has_all_files(old: SharedPath, new: SharedPath) -> bool:
    """Whether all of an old link's files still exist, including hidden ones that the new link omits."""
    beyond = [file.path for file in {*old.manifest.files}.difference(new.manifest.files)]
    if old.manifest.is_folder != new.manifest.is_folder:
        return False
    return not beyond or (all(new.left_out.hidden_above(beyond)) and _is_whole(old))


def _is_whole(shared_path: SharedPath) -> bool:
    try:
        return not shared_path.find_changed_files().file_indexes
    except OSError:
        return False
