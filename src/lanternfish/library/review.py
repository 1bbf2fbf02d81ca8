"""Works out which files a request would share, before the request is committed. Every function here blocks.

Three rules prevent a file from being shared without its owner's knowledge.

1. A request shares only the files that existed when it was made, as they were then. However much later a
folder is hashed, `require_files_unchanged_since_review` refuses anything else.

2. Once anything has been excluded in a home, a request gives out only the files that were in their path's
previous link with the same name and content, or that the owner has confirmed. An exclusion matches paths, and
nothing can tell reliably that a new file is not a private one under another name. The request is refused with
a list of the new files, and the owner confirms by repeating it with a code, which is a hash of that list. A
script may waive that, but not for withdrawn content, nor for a file that another path may have excluded.

3. In any home, the present content of a file in doubt (see `store/hashes.py`) goes out only if the owner
answers a question about that alone. It then counts as an edit.
"""

import hashlib
import os
from collections.abc import Collection, Iterable, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from lanternfish.archive.bags import require_complete_bag
from lanternfish.archive.pointer import MAX_EDITION_VERSION
from lanternfish.library import lineage, withdrawals
from lanternfish.library.choices import COPIED_HOME_REASON, LibrarySnapshot
from lanternfish.library.contents import ContentId, content_of_hashed, read_content, size_of
from lanternfish.library.copied_files import (
    find_excluded_copied_files,
    newly_excluded_contents,
    record_copied_files,
)
from lanternfish.library.damage import Survey, survey_files
from lanternfish.library.database import Database
from lanternfish.library.excluded_files import ExcludedFiles
from lanternfish.library.exclusion_rules import EffectiveExclusionRules
from lanternfish.library.keys import refuse_to_share_secrets
from lanternfish.library.likeness import Folder
from lanternfish.library.moves import Move
from lanternfish.library.path_rules import rules_including_pending
from lanternfish.library.questions import (
    CODE_SEPARATOR,
    Question,
    damage_question,
    first_unanswered,
    match_question,
    privacy_question,
)
from lanternfish.library.records import (
    CopiedFile,
    PublishedCollection,
    SharedPathRecord,
    Transfer,
    hashed_record_key,
)
from lanternfish.library.requests import PublishCatalogueRequest, ShareRequest
from lanternfish.library.succession import Succession, match_folders
from lanternfish.library.unchanged import state_of_files, terms_of_scan
from lanternfish.library.validation import refuse_if_excluded_by_parent
from lanternfish.library.wording import MAX_NAMES_SHOWN
from lanternfish.manifest import shown
from lanternfish.runtime.errors import Refused, describe_os_error
from lanternfish.runtime.home import refuse_to_share_home
from lanternfish.store import LOCAL_DISK, FileSelectionRules, StoreError, join_manifest_path
from lanternfish.store.disk import FileStat
from lanternfish.store.hashes import HashesByPath
from lanternfish.store.selection import FileSelection, join_truncated, select_files_to_share

FILE_METADATA_HASH_BYTES = 8

_VOUCHED = b"overwritten with "  # Marks the stamp of a file in doubt whose present content is meant.
_WAS_EXCLUDED = "which you had excluded"
_WAS_WITHDRAWN = "the same as a file that you have withdrawn"
_IS_EXCLUDED_ELSEWHERE = "like a file that you have excluded from another folder"
_NEVER_WAIVED = _WAS_WITHDRAWN, _IS_EXCLUDED_ELSEWHERE


class FilesSelectedFromPath(NamedTuple):
    """The files that a request would share from one path, and the rules that selected them."""

    rules: FileSelectionRules
    selection: FileSelection
    fault: str | None  # Why the path cannot be shared, or None if it can.


class _NewFile(NamedTuple):
    """A file that the user must confirm before it is shared."""

    path: Path
    stat: FileStat
    remark: str | None


class _Comparison(NamedTuple):
    """How the files that are selected from one path differ from its previous link."""

    approval: bytes  # What `require_files_unchanged_since_review` is to accept.
    new_files: list[_NewFile]
    released: list[ContentId]  # The withdrawn content among the new files.
    survey: Survey
    # A hash of the new files. It is stored once they are agreed, so that an interrupted request is not
    # questioned again when it is repeated.
    digest: str | None
    unchanged_link: str | None = None  # The previous link, if the path keeps it without a scan.


class SharingReview(NamedTuple):
    """The files that some requests would share, and any question that the user must answer first."""

    selections: dict[str, FilesSelectedFromPath]  # The selected files of each shared path, by its real path.
    comparisons: dict[str, _Comparison]
    withdrawn: dict[str, set[ContentId]]  # The content that the requests' exclusions withdraw, by real path.
    copied: dict[str, set[CopiedFile]]  # Likewise, the files of downloads that they exclude.
    has_excluded: bool  # Whether the home has excluded anything, counting these requests.
    excluded: ExcludedFiles
    damage_question: Question | None = None
    privacy_question: Question | None = None
    # The first of them that stops the requests. Its code includes the answers that they already have.
    question: Question | None = None
    supersedes: int = 0  # The version of the newer edition that the question warns of, if any.
    is_strict: bool = False  # Whether every new file needs a confirmation or the waiver.
    succession: Succession = Succession()  # Of the publication among the requests.
    match_question: Question | None = None
    following: Mapping[
        str, FileSelectionRules
    ] = {}  # The restrictions that follow its folders, by real path.
    moves: Sequence[Move] = ()  # The review takes these for made. They are stored with its requests.

    def questions_as_json(self) -> dict[str, dict[str, str] | None]:
        """Returns the fields in which a preview has the questions."""
        asked = {"damage_question": self.damage_question, "question": self.privacy_question}
        asked["match_question"] = self.match_question
        return {name: question.to_json() if question else None for name, question in asked.items()}

    def record_exclusions(self, database: Database, draft: LibrarySnapshot) -> None:
        """Records what the requests withdraw. Call this inside a transaction, once their rules are in it."""
        if self.has_excluded:
            draft.mark_as_having_excluded()
        withdrawals.record_withdrawals(database, draft, self.withdrawn)
        record_copied_files(draft, self.copied)
        self.excluded.record(draft)
        for root in self.selections:
            if (path := draft.paths.get(key := hashed_record_key(root))) and (path.agreed or path.unreviewed):
                draft.paths[key] = replace(path, agreed=None, unreviewed=(), unreviewed_code=None)

    def record_approval(self, database: Database, draft: LibrarySnapshot, ids: Sequence[str]) -> None:
        """Stores the approved files with the transfers. Call this in the transaction that adds them."""
        self.record_exclusions(database, draft)
        for id in ids:
            transfer = draft.transfers[id]
            if not isinstance(request := transfer.request, ShareRequest | PublishCatalogueRequest):
                continue
            # If a symbolic link was redirected since the review, its new target was not reviewed, so none of
            # the target's files is approved.
            found = {root: self.comparisons.get(root, _UNREVIEWED) for root in transfer.roots.values()}
            keys = {path: one.key for path, one in self.succession.predecessors.items()}
            draft.transfers[id] = replace(
                transfer,
                predecessors=None if isinstance(request, ShareRequest) else keys,
                request=replace(request, all_new_files=False),
                supersedes=MAX_EDITION_VERSION if request.all_new_files else self.supersedes,
                approvals={root: one.approval for root, one in found.items() if not one.unchanged_link},
                unchanged={root: one.unchanged_link for root, one in found.items() if one.unchanged_link},
                released=b"".join(content for one in found.values() for content in one.released),
            )
            for key in map(hashed_record_key, found) if isinstance(request, ShareRequest) else ():
                draft.paths[key] = replace(draft.paths[key], shared_despite=self.supersedes)
            for root, one in found.items():
                if (path := draft.paths[key := hashed_record_key(root)]).copy_hold:
                    draft.paths[key] = replace(path, copy_hold="accepted", held_by_restore="")
                if self.is_strict and one.new_files:
                    draft.paths[key] = replace(draft.paths[key], needed_consent=True)
                elif not self.is_strict and path.needed_consent is None:
                    draft.paths[key] = replace(draft.paths[key], needed_consent=False)
            is_agreed = (self.has_excluded or self.is_strict) and not request.all_new_files
            for root, one in found.items() if is_agreed else ():
                key = hashed_record_key(root)
                draft.paths[key] = replace(draft.paths[key], agreed=one.digest)


_UNREVIEWED = _Comparison(b"", [], [], Survey(), None)


def review_files_to_share(
    database: Database,
    before: LibrarySnapshot,
    draft: LibrarySnapshot,
    transfers: Mapping[str, str],
    can_ask: bool,
    only_excluding: bool = False,
    suspects: Collection[Path] = (),
) -> SharingReview:
    """Lists the files that some requests would share, and finds those that need confirmation.

    `draft` has the rules that the requests propose. `transfers` maps each shared path to its transfer's id.
    A request that is `only_excluding` gives out nothing, so it raises no question. The `suspects` are
    files to which another collection's exclusions may apply.
    """
    home = os.path.realpath(database.home.path)
    selections = {root: _select_files(database, draft, id, root, home) for root, id in transfers.items()}
    withdrawn = withdrawals.find_withdrawals(
        database, before, draft, {root: (one.rules, one.selection) for root, one in selections.items()}
    )
    excluded = ExcludedFiles(database, before, {root: one.selection for root, one in selections.items()})
    copied_files = {
        root: find_excluded_copied_files(draft, root, one.selection) for root, one in selections.items()
    }
    for root, files in copied_files.items():
        if files and (contents := newly_excluded_contents(before, root, files, selections[root].selection)):
            withdrawn.setdefault(root, set()).update(contents)
    requests = [draft.transfers[id].request for id in {*transfers.values()}]
    publication = next((one for one in requests if isinstance(one, PublishCatalogueRequest)), None)
    newer = lineage.find_newer_edition(database, before)
    doubted = {*filter(before.may_lack_exclusions, selections)}
    is_strict = before.has_excluded or database.were_exclusions_lost or bool(newer or doubted)
    copied = {path.root for path in before.restricted_paths().values() if path.copy_hold}
    # Only an answer to this very restore's question ends its hold, since a service repeats its flags.
    restore = "".join(sorted({_unanswered_restore(before, root, one) for root, one in selections.items()}))
    # A file that is excluded after it has gone may be back under another name.
    is_strict = is_strict or any(
        withdrawals.excludes_only_what_has_gone(database, before, draft, root) for root in selections
    )
    has_excluded = is_strict or draft.has_excluded or bool(publication and publication.left_out)
    is_strict = is_strict or bool(copied or before.current_settings.restored_at)
    if only_excluding:
        return SharingReview(selections, {}, withdrawn, copied_files, has_excluded, excluded)
    listings = _listings_by_root(before, [draft.transfers[id] for id in {*transfers.values()}])
    # The newer edition may have withdrawn any file, so none counts as having been given out already.
    warning = f"{lineage.describe_newer_edition(newer)} " if newer and (publication or doubted) else ""
    warning += (
        f"{lineage.describe_unlisted_later_folders(before, selections)} " if newer and publication else ""
    )
    warning += f"{COPIED_HOME_REASON.capitalize()}. " if restore or copied & selections.keys() else ""
    comparer = _Comparer(
        draft, before.withdrawn_contents.union(*withdrawn.values()), warning, excluded, suspects
    )

    def previous_document(root: str) -> str | None:
        """The hashes of the files that the path may give out again unasked."""
        if root in doubted or root in copied:
            return None
        # Before the first edition, no link was last listed. A share stands in for it only if its files needed
        # no consent, and so could have been published unasked, since consent to share is none to publish.
        record = before.paths.get(hashed_record_key(root), SharedPathRecord())
        needed_consent = is_strict if record.needed_consent is None else record.needed_consent
        is_share = isinstance(draft.transfers[transfers[root]].request, ShareRequest)
        if is_share or not (before.published_edition or newer or needed_consent):
            return next((one.document for one in record.links), None)
        return before.document_of_listing(listings[root]) if root in listings and not newer else None

    cache = database.home.path / "hashes"
    comparisons = {
        root: _UNREVIEWED._replace(unchanged_link=link)
        for root, one in selections.items()
        if (link := comparer.unchanged_link(cache, transfers[root], root, one, previous_document(root)))
    }
    changed = {root: one for root, one in selections.items() if root not in comparisons}
    surveys = {root: survey_files(database, before, root, one.selection) for root, one in changed.items()}
    in_doubt = {path: content for one in surveys.values() for path, content in one.in_doubt.items()}
    damage = damage_question(in_doubt) if in_doubt else None
    answers = {
        code
        for one in requests
        if isinstance(one, ShareRequest | PublishCatalogueRequest)
        for code in (one.confirm or "").split(CODE_SEPARATOR)
    }
    # A service that starts again after rot must serve its intact files. Rot never puts a new file in place.
    is_asked = can_ask or any(one.has_replacements for one in surveys.values())
    is_vouched = bool(damage and (is_asked or damage.code in answers))  # Unless the requests are refused.
    unconfirmed, unwaived = list[_NewFile](), list[_NewFile]()
    for root, selected in changed.items():
        request = draft.transfers[transfers[root]].request
        assert isinstance(request, ShareRequest | PublishCatalogueRequest)
        record = before.paths.get(hashed_record_key(root), SharedPathRecord())
        previous = database.file_hashes_of_link(document) if (document := previous_document(root)) else {}
        comparisons[root] = found = comparer.compare(
            transfers[root], root, selected.selection, previous, surveys[root], is_vouched
        )
        if found.digest != record.agreed:
            # The waiver is for new files, and undoes no withdrawal.
            unconfirmed += [file for file in found.new_files if file.remark == _WAS_WITHDRAWN]
            is_waived = request.all_new_files and not restore
            unwaived += [file for file in found.new_files if file.remark in _NEVER_WAIVED or not is_waived]
    unconfirmed = unwaived if is_strict else unconfirmed
    # A refusal commits a first exclusion that withdraws a file, so the repetition is reviewed strictly. The
    # code therefore also covers the new files that needed no confirmation, for as long as they are unchanged.
    covered = _digest(warning + restore, unwaived if withdrawn else unconfirmed)
    remarks = [(file.path, file.remark) for file in unconfirmed]
    privacy = privacy_question(warning, remarks, covered) if remarks else None
    succession = Succession()
    for transfer in (draft.transfers[id] for id in {*transfers.values()}):
        if isinstance(transfer.request, PublishCatalogueRequest):
            folders = {
                path: Folder(root, selections[root].selection.files, comparisons[root].survey.contents)
                for path, root in transfer.roots.items()
            }
            same = {(root, one.unchanged_link) for root, one in comparisons.items() if one.unchanged_link}
            succession = match_folders(database, before, folders, same, excluded)
    match = match_question(succession.doubts) if succession.doubts else None
    question = first_unanswered([damage if is_asked else None, match, privacy], answers)
    supersedes = newer.version if newer else before.outdating_version
    return SharingReview(
        selections,
        comparisons,
        withdrawn,
        copied_files,
        has_excluded,
        excluded,
        damage,
        privacy,
        question,
        supersedes,
        is_strict,
        succession=succession,
        match_question=match,
    )


def _unanswered_restore(choices: LibrarySnapshot, root: str, selected: FilesSelectedFromPath) -> str:
    """Names the restore that may have lost a path's exclusions, until the path's files have been confirmed.

    A path that the backup does not know may have been shared later, if a file is older than the restore.
    """
    path = choices.paths.get(hashed_record_key(root), SharedPathRecord())
    restored_at = choices.current_settings.restored_at
    if path.held_by_restore or path.needed_consent is not None or not restored_at:
        return path.held_by_restore
    is_older = any(stat.modified <= restored_at for stat in selected.selection.files.values())
    return str(restored_at) if is_older else ""


def _listings_by_root(
    choices: LibrarySnapshot, transfers: Iterable[Transfer]
) -> dict[str, PublishedCollection]:
    """Returns the last edition's collections, by the real paths to which the transfers' paths now lead."""
    roots = {path: root for transfer in transfers for path, root in transfer.roots.items()}
    listings = choices.published_edition.listings if choices.published_edition else ()
    return {one.root: one for one in listings} | {
        roots[one.path]: one for one in listings if one.path in roots
    }


class _Comparer:
    """Compares selected files with a previous link, reading only those whose size and date leave a doubt."""

    def __init__(
        self,
        draft: LibrarySnapshot,
        withdrawn: frozenset[ContentId],
        warning: str,
        excluded: ExcludedFiles,
        suspects: Collection[Path],
    ) -> None:
        self._excluded, self._suspects = excluded, suspects
        self._warning = warning
        self._draft = draft
        self._withdrawn = withdrawn
        self._withdrawn_sizes = {*map(size_of, withdrawn)}

    def _old_rules(self, id: str, root: str) -> EffectiveExclusionRules:
        """The rules that stay in force until the request has been carried out, even if it lifts them."""
        own = FileSelectionRules(exclude=tuple(self._draft.own_exclusion_patterns(root)))
        return self._draft.effective_rules(root, own, id)

    def unchanged_link(
        self, cache: Path, id: str, root: str, selected: FilesSelectedFromPath, document: str | None
    ) -> str | None:
        """Returns a path's latest link, if its last scan still holds and no file could raise a question."""
        record, request = self._draft.paths[hashed_record_key(root)], self._draft.transfers[id].request
        assert isinstance(request, ShareRequest | PublishCatalogueRequest)
        last, files = record.last_scan, selected.selection.files
        if not (last and record.links and record.links[0].document == document) or selected.fault:
            return None
        if last.terms != terms_of_scan(record, selected.rules, request.public):
            return None
        if last.files != state_of_files(cache, Path(root), selected.selection.digest()):
            return None
        if self._draft.exclusion_rules_by_path:
            old = self._old_rules(id, root)
            if old.barred_by or (old.has_patterns and any(map(old.excludes, files))):
                return None
        if self._withdrawn and any(stat.size in self._withdrawn_sizes for stat in files.values()):
            return None
        return record.links[0].link

    def compare(
        self,
        id: str,
        root: str,
        selection: FileSelection,
        previous: HashesByPath,
        survey: Survey,
        is_vouched: bool,
    ) -> _Comparison:
        """With `is_vouched`, the files in doubt count as edited."""
        draft, old_rules = self._draft, self._old_rules(id, root)
        stamps, new_files, released = [], [], []
        for parts, stat in sorted(selection.files.items()):
            name, path = "/".join(parts), join_manifest_path(Path(root), *parts)
            old = previous.get(name)
            old = old if old and old.size == stat.size else None
            content = survey.contents.get(name)
            if is_vouched and path in survey.in_doubt:
                content = survey.in_doubt[path]
                stamps.append(_stamp(name, stat.size, stat.modified, _VOUCHED + content))
            elif not content and (old or stat.size in self._withdrawn_sizes):
                content = read_content(path, stat)
            if content and content in self._withdrawn:
                released.append(content)
            if old_rules.barred_by or old_rules.excludes(parts):
                remark = _WAS_EXCLUDED
            elif content in self._withdrawn:
                remark = _WAS_WITHDRAWN
            elif old and content == content_of_hashed(old):
                stamps.append(_stamp(name, stat.size, stat.modified, content))
                continue
            elif path in self._suspects or self._excluded.is_excluded_elsewhere(root, path, stat):
                remark = _IS_EXCLUDED_ELSEWHERE
            else:
                remark = None
            stamps.append(_stamp(name, stat.size, stat.modified))
            new_files.append(_NewFile(path, stat, remark))
        # An agreement to share is no agreement to publish, and either lapses with the next edition.
        is_share, edition = isinstance(draft.transfers[id].request, ShareRequest), draft.published_edition
        kind = f"{'share' if is_share else 'publish'} after edition {edition.number if edition else 0}"
        digest = _digest(kind + self._warning, new_files) if new_files else None
        return _Comparison(b"".join(stamps), new_files, released, survey, digest)


def files_vouched_for(in_doubt: HashesByPath, approval: bytes) -> HashesByPath:
    """Returns those of the files in doubt whose present content their owner has confirmed."""
    approved = _split_stamps(approval) if in_doubt else set()
    return {
        name: one
        for name, one in in_doubt.items()
        if _stamp(name, one.size, one.modified, _VOUCHED + content_of_hashed(one)) in approved
    }


def approval_of(hashes: HashesByPath) -> bytes:
    """Returns the approval of exactly these files."""
    return b"".join(
        _stamp(name, one.size, one.modified, content_of_hashed(one)) for name, one in hashes.items()
    )


def _split_stamps(approval: bytes) -> set[bytes]:
    return {
        approval[at : at + FILE_METADATA_HASH_BYTES]
        for at in range(0, len(approval), FILE_METADATA_HASH_BYTES)
    }


def require_files_unchanged_since_review(root: Path, hashes: HashesByPath, approval: bytes) -> None:
    """Raises Refused if a path has files that were added or changed after the request was reviewed."""
    approved = _split_stamps(approval)
    late = [
        name
        for name, one in hashes.items()
        if _stamp(name, one.size, one.modified) not in approved
        and _stamp(name, one.size, one.modified, content_of_hashed(one)) not in approved
    ]
    if late:
        names = join_truncated(sorted(shown(name or root.name) for name in late), MAX_NAMES_SHOWN)
        raise Refused(
            f"{shown(root)} has files that were added or changed after your request, so it was not given"
            f" out: {names}. Share or publish it again"
        )


def _stamp(name: str, size: int, modified: int, content: ContentId | None = None) -> bytes:
    """Hashes a file as it was reviewed. A file that passed as unchanged is also held to its `content`."""
    return hashlib.sha256(ascii((name, size, modified)).encode() + (content or b"")).digest()[
        :FILE_METADATA_HASH_BYTES
    ]


def _select_files(
    database: Database, draft: LibrarySnapshot, id: str, root: str, home: str
) -> FilesSelectedFromPath:
    """Selects the files to share from one path, and finds the errors that can be found without hashing."""
    path, selection = Path(root), FileSelection()
    rules = rules_including_pending(database, draft, id, root)
    try:
        refuse_to_share_home(root, home)
        selection = select_files_to_share(LOCAL_DISK, path, rules)
        refuse_if_excluded_by_parent(root, rules)
        selection.require_shareable(path, rules)
        refuse_to_share_secrets(database.home, path, selection)
        require_complete_bag(path, selection)
    except (StoreError, Refused) as error:
        return FilesSelectedFromPath(rules, selection, str(error))
    except OSError as error:
        return FilesSelectedFromPath(rules, selection, describe_os_error(error))
    return FilesSelectedFromPath(rules, selection, None)


def _digest(purpose: str, files: Sequence[_NewFile]) -> str:
    subject = purpose, sorted((bytes(file.path), *file.stat[1:3], file.remark or "") for file in files)
    return hashlib.sha256(ascii(subject).encode()).hexdigest()
