"""Works out which files a request would share, and asks for consent. Every function here blocks.

Each path is compared with its previous link, and only a code or a name lets a difference out:

| difference                                                   | needs                                       |
|--------------------------------------------------------------|---------------------------------------------|
| A new file, in a home that never excluded anything           | nothing                                     |
| Any other new file                                           | the code, `add`, or `all_new_files` if no   |
|                                                              | exclusion can be meant for it               |
| An edited or missing file of a collection that is or will be | the code, or `add`                          |
| listed, or of any in a home that has excluded something      |                                             |
| A collection that would leave                                | the code, `without` or `drop_unnamed`       |
| What was withdrawn, excluded or left out, or may have been   | the code                                    |

The code is a hash of the list that a refusal or a preview shows. In any home, the present content of a file
in doubt (see `store/hashes.py`) goes out only if the owner answers a question about that alone.
"""

import dataclasses
import functools
import os
import shlex
from collections.abc import Collection, Iterable, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from lanternfish.archive.bags import require_complete_bag
from lanternfish.archive.dublin_core import DublinCore
from lanternfish.library import lineage, taken_back, withdrawals
from lanternfish.library.choices import COPIED_HOME_REASON, LibrarySnapshot
from lanternfish.library.contents import ContentId
from lanternfish.library.copied_files import (
    find_excluded_copied_files,
    newly_excluded_contents,
    record_copied_files,
)
from lanternfish.library.damage import survey_files
from lanternfish.library.database import Database
from lanternfish.library.descriptions import MetadataResolver
from lanternfish.library.differences import Comparer, Comparison, FilesSelectedFromPath
from lanternfish.library.excluded_files import ExcludedFiles
from lanternfish.library.inventories import find_deleted_excluded_files
from lanternfish.library.keys import refuse_to_share_secrets
from lanternfish.library.path_rules import rules_including_pending
from lanternfish.library.questions import (
    CODE_SEPARATOR,
    Difference,
    Question,
    consent_question,
    damage_question,
    digest_of,
    first_unanswered,
)
from lanternfish.library.records import (
    CopiedFile,
    PublishedCollection,
    Transfer,
    hashed_record_key,
)
from lanternfish.library.requests import PublishCatalogueRequest, ShareRequest
from lanternfish.library.succession import Succession, find_succession
from lanternfish.library.validation import absolute_path, errors_as_refusals, refuse_if_excluded_by_parent
from lanternfish.library.wording import MAX_NAMES_SHOWN
from lanternfish.manifest import shown
from lanternfish.runtime.errors import Refused, describe_os_error
from lanternfish.runtime.home import refuse_to_share_home
from lanternfish.store import LOCAL_DISK, StoreError
from lanternfish.store.selection import FileSelection, select_files_to_share

SharingRequest = ShareRequest | PublishCatalogueRequest
_CATALOGUE = "catalogue"  # No real path is like this.


class SharingReview(NamedTuple):
    """The files that some requests would share, and any question that the user must answer first."""

    selections: dict[str, FilesSelectedFromPath]  # The selected files of each shared path, by its real path.
    withdrawn: dict[str, set[ContentId]]  # The content that the requests' exclusions withdraw, by real path.
    copied: dict[str, set[CopiedFile]]  # Likewise, the files of downloads that they exclude.
    has_excluded: bool  # Whether the home has excluded anything, counting these requests.
    excluded: ExcludedFiles
    comparisons: Mapping[str, Comparison] = {}
    damage_question: Question | None = None
    consent_question: Question | None = None
    # The first of them that stops the requests. Its code includes the answers that they already have.
    question: Question | None = None
    # The real paths that go on serving their previous links, if the question is to make a service wait.
    waiting: frozenset[str] = frozenset()
    accepted: Mapping[str, tuple[str, ...]] = {}  # See `Transfer.accepted`.
    agreed: Mapping[str, str] = {}  # See `SharedPathRecord.agreed`.
    heirs: frozenset[str] = frozenset()  # The real paths into which one with exclusions may have been merged.
    scopes: Collection[str] = ()  # What an answer covers: the catalogue, or the real paths to share.
    supersedes: int = 0  # The version of the newer edition that the question warns of, if any.
    succession: Succession = Succession()  # Of the publication among the requests.

    def questions_as_json(self) -> dict[str, object]:
        """Returns the fields in which a preview has the questions."""
        asked = {"damage_question": self.damage_question, "question": self.consent_question}
        return {name: question.to_json() if question else None for name, question in asked.items()}

    def record_exclusions(self, database: Database, draft: LibrarySnapshot) -> None:
        """Records what the requests withdraw. Call this inside a transaction, once their rules are in it."""
        if self.has_excluded:
            draft.mark_as_having_excluded()
        withdrawals.record_withdrawals(database, draft, self.withdrawn)
        record_copied_files(draft, self.copied)
        self.excluded.record(draft)
        for root in self.selections:
            if path := draft.paths.get(key := hashed_record_key(root)):
                has_excluded = self.has_excluded and _has_had_exclusions(draft, root)
                if path.agreed or path.unreviewed or path.has_excluded != has_excluded:
                    draft.paths[key] = replace(
                        path, agreed=None, unreviewed=(), unreviewed_code=None, has_excluded=has_excluded
                    )

    def record_approval(self, database: Database, draft: LibrarySnapshot, ids: Sequence[str]) -> None:
        """Stores the approved files with the transfers. Call this in the transaction that adds them."""
        if self.consent_question and not self.question:
            self.excluded.note_answer(self.scopes)
        self.record_exclusions(database, draft)
        for id in ids:
            transfer = draft.transfers[id]
            if not isinstance(request := transfer.request, SharingRequest):
                continue
            if self.question and not self.waiting.isdisjoint(transfer.roots.values()):
                wait = str(self.question.to_refusal_error())
                draft.transfers[id] = replace(transfer, answered=transfer.round, unanswered=wait)
                draft.drop_pending_rules(id)
                continue
            # If a symbolic link was redirected since the review, its new target was not reviewed, so none of
            # the target's files is approved.
            found = {root: self.comparisons.get(root, Comparison()) for root in transfer.roots.values()}
            draft.transfers[id] = replace(
                transfer,
                request=replace(request, all_new_files=False, add=()),
                supersedes=self.supersedes,
                approvals={root: one.approval for root, one in found.items() if not one.unchanged_link},
                unchanged={root: one.unchanged_link for root, one in found.items() if one.unchanged_link},
                accepted={root: names for root in found if (names := self.accepted.get(root))},
                released=b"".join(content for one in found.values() for content in one.released),
            )
            if isinstance(request, PublishCatalogueRequest):
                leaving = {*request.left_out, *(one.root for one in self.succession.dropped if one.root)}
                taken_back.record(draft, sorted(leaving - found.keys()))
                if leaving:
                    draft.mark_as_having_excluded()
            for root in found:
                path = draft.paths[key := hashed_record_key(root)]
                if isinstance(request, ShareRequest):
                    path = replace(path, shared_despite=self.supersedes)
                if root in self.heirs:
                    path = replace(path, has_excluded=True)
                if path.copy_hold:
                    path = replace(path, copy_hold="accepted", held_by_restore="")
                draft.paths[key] = replace(path, agreed=self.agreed[root]) if root in self.agreed else path


def review_files_to_share(
    database: Database,
    before: LibrarySnapshot,
    draft: LibrarySnapshot,
    ids: Sequence[str],
    can_ask: bool,
    only_excluding: bool = False,
) -> SharingReview:
    """Lists the files that some requests would share, and finds those that need confirmation.

    `draft` has the rules that the requests propose. `ids` are those of their transfers.
    A request that is `only_excluding` gives out nothing, so it raises no question.
    """
    home, stated = os.path.realpath(database.home.path), [draft.transfers[id] for id in ids]
    transfers = {root: id for id in ids for root in draft.transfers[id].roots.values()}
    selections = {root: _select_files(database, draft, id, root, home) for root, id in transfers.items()}
    withdrawn = withdrawals.find_withdrawals(
        database, before, draft, {root: (one.rules, one.selection) for root, one in selections.items()}
    )
    copied_files = {
        root: find_excluded_copied_files(draft, root, one.selection) for root, one in selections.items()
    }
    for root, files in copied_files.items():
        if files and (contents := newly_excluded_contents(before, root, files, selections[root].selection)):
            withdrawn.setdefault(root, set()).update(contents)
    publication = next((one for one in stated if isinstance(one.request, PublishCatalogueRequest)), None)
    left_out = {root: FileSelection(excluded=[()]) for root in _left_out_by(publication)}
    excluded = ExcludedFiles(
        database, before, left_out | {root: one.selection for root, one in selections.items()}
    )
    may_have_excluded = (
        before.has_excluded
        or database.were_exclusions_lost
        or bool(lineage.find_newer_edition(database, before))
        or any(map(before.may_lack_exclusions, selections))
        # A file that is excluded after it has gone may be back under another name.
        or any(withdrawals.excludes_only_what_has_gone(database, before, draft, root) for root in selections)
    )
    is_ending = any(
        isinstance(one.request, PublishCatalogueRequest) and one.request.end_editions for one in stated
    )
    has_excluded = may_have_excluded or draft.has_excluded or bool(left_out) or is_ending
    review = SharingReview(selections, withdrawn, copied_files, has_excluded, excluded)
    if only_excluding:
        return review
    asker = _Asker(database, before, draft, transfers, publication, review)
    review = asker.ask(can_ask, is_strict=may_have_excluded or asker.is_restored)
    # A refusal keeps a first restriction, so the request's repetition will be reviewed strictly.
    if has_excluded and review.consent_question and not may_have_excluded:
        return asker.ask(can_ask, is_strict=True)
    return review


class _Asker:
    """Applies the table above to the paths of one review."""

    def __init__(
        self,
        database: Database,
        before: LibrarySnapshot,
        draft: LibrarySnapshot,
        transfers: Mapping[str, str],
        publication: Transfer | None,
        review: SharingReview,
    ) -> None:
        self._database, self._before, self._draft, self._review = database, before, draft, review
        self._ids, self._publication = transfers, publication
        self._requests = {root: _request_of(draft.transfers[id]) for root, id in transfers.items()}
        stated = [draft.transfers[id] for id in dict.fromkeys(transfers.values())]
        self._stated = [*map(_request_of, stated or filter(None, [publication]))]  # An edition may be empty.
        self._answers = {code for one in self._stated for code in (one.confirm or "").split(CODE_SEPARATOR)}
        self._named = _files_named_by(self._stated, transfers)
        self._destroyed = {root: self._destroyed_files(root) for root in transfers}
        self._listings = {one.root: one for one in before.listings}
        self._newer = lineage.find_newer_edition(database, before)
        self._cannot_sign = bool(publication) and not lineage.may_sign_unasked(database, before)
        held = {path.root for path in before.restricted_paths().values() if path.copy_hold}
        self.is_restored = bool(held or before.current_settings.restored_at)
        restores = {root: _unanswered_restore(before, root, one) for root, one in review.selections.items()}
        self._restore = "".join(sorted({*restores.values()}))
        copied = {root for root in transfers if root in held or restores[root]}
        outdated = {*filter(before.may_lack_exclusions, transfers)}
        # Any file of these may have been excluded in a history that this home lacks.
        self._doubted = {*transfers} if self._cannot_sign else copied | outdated
        warnings = [f"{COPIED_HOME_REASON.capitalize()}."] if copied else []
        if self._cannot_sign:
            warnings.insert(0, lineage.describe_missing_history(database, before, transfers))
        elif self._newer and outdated:
            warnings.insert(0, lineage.describe_newer_edition(self._newer))
        self._warning = " ".join(warnings)

    def ask(self, can_ask: bool, *, is_strict: bool) -> SharingReview:
        comparisons, damage, is_damage_asked = self._compare(can_ask, is_strict)
        succession = self._succession()
        left_out = {*self._before.current_settings.taken_back, *_left_out_by(self._publication)}
        is_dropping = any(
            isinstance(one, PublishCatalogueRequest) and one.drop_unnamed for one in self._stated
        )
        dropped = [one for one in succession.dropped if one.root]
        leaving = [one for one in dropped if not (is_dropping or one.root in left_out)]
        # A collection that leaves may have moved into any other, and have left its exclusions behind.
        may_waive = not any(_has_had_exclusions(self._before, one.root) for one in dropped)
        asked, agreed = dict[str, list[Difference]](), {}
        for root, found in (one for one in comparisons.items() if one[1].differences):
            request, edition = self._requests[root], self._before.published_edition
            # An agreement to share is no agreement to publish, and either lapses with the next edition.
            purpose = type(request).__name__, edition and edition.number, self._warning
            digest = functools.cache(functools.partial(digest_of, purpose, found.differences))
            earlier = self._before.record_at(root).agreed
            if not (earlier and earlier == digest()):
                is_waived = request.all_new_files and may_waive and not _has_had_exclusions(self._draft, root)
                if files := self._needing_code(root, found, is_strict, is_waived):
                    asked[root] = files
            # Consent to sign over an unknown history is for one request, so no later script inherits it.
            is_lasting = not (request.all_new_files or self._cannot_sign)
            if is_lasting and (root in asked or is_strict or self._review.has_excluded):
                agreed[root] = digest()
        is_blind = self._cannot_sign and not self._ids
        consent = self._question(asked, leaving, succession) if asked or leaving or is_blind else None
        question = first_unanswered([damage if is_damage_asked else None, consent], self._answers)
        waiting = (
            self._waiting(asked, leaving)
            if question and question == consent and not can_ask
            else frozenset[str]()
        )
        accepted = {}
        for root, found in comparisons.items():
            seen = {one.path for one in asked.get(root, ())} | self._named | found.survey.in_doubt.keys()
            meant = (one.name for one in found.differences if not one.is_new and one.path in seen)
            accepted[root] = (*meant, *self._destroyed[root])
        version = self._newer.version if self._newer else self._before.outdating_version
        return self._review._replace(
            comparisons=comparisons,
            damage_question=damage,
            consent_question=consent,
            question=question,
            waiting=waiting,
            accepted=accepted,
            agreed=agreed,
            scopes=[_CATALOGUE] if self._publication else [*self._ids],
            heirs=frozenset(
                () if may_waive else (root for root, one in comparisons.items() if one.differences)
            ),
            supersedes=version or (lineage.NO_EDITION_FOUND if self._cannot_sign else 0),
            succession=succession,
        )

    def _destroyed_files(self, root: str) -> list[str]:
        """Returns the excluded files whose deletion is meant. It changes no link, so no question names them.

        Each has to be named, so that nobody hides the loss of a private master, unless a person has only just
        withdrawn it.
        """
        is_attended, rules = not self._requests[root].unattended, self._review.selections[root].rules
        if not ((is_attended or self._named) and _has_had_exclusions(self._draft, root)):
            return []
        gone = find_deleted_excluded_files(self._database, self._before, root, rules)
        return [
            name
            for name, is_fresh in gone.items()
            if (is_attended and is_fresh) or Path(root, name) in self._named
        ]

    def _needing_code(
        self, root: str, found: Comparison, is_strict: bool, is_waived: bool
    ) -> list[Difference]:
        excluded, is_listed = self._review.excluded, bool(self._publication) or root in self._listings
        # An answer says nothing of the new files elsewhere. A path without a link has only just appeared.
        scope = _CATALOGUE if self._publication else root if self._before.issued_links_of_path(root) else None
        is_waived = is_waived and not excluded.has_lost_track(scope)

        def needs_code(file: Difference) -> bool:
            if root in self._doubted or file.remark:
                return True
            if self._named and file.path in self._named:
                return False
            if file.is_new:
                parts = tuple((file.name or file.root.name).split("/"))
                return is_strict and (not is_waived or excluded.matches_a_pattern(parts))
            # The question about damage has named a file in doubt, but has not asked whether it is private.
            return is_strict or (is_listed and file.path not in found.survey.in_doubt)

        return [*filter(needs_code, found.differences)]

    def _previous_document(self, root: str, is_strict: bool) -> str | None:
        """The hashes of the files that the path may give out again unasked."""
        # Consent to share is none to publish. So a share stands in for an edition only if none is needed.
        if isinstance(self._requests[root], ShareRequest) or not (
            self._before.published_edition or is_strict
        ):
            return next((one.document for one in self._before.issued_links_of_path(root)), None)
        return self._before.document_of_listing(self._listings[root]) if root in self._listings else None

    def _compare(self, can_ask: bool, is_strict: bool) -> tuple[dict[str, Comparison], Question | None, bool]:
        """Also returns the question about the files in doubt, and whether it stops the requests."""
        database, before, review = self._database, self._before, self._review
        withdrawn = before.withdrawn_contents.union(*review.withdrawn.values())
        comparer, cache = Comparer(self._draft, withdrawn, review.excluded), database.home.path / "hashes"
        documents = {root: self._previous_document(root, is_strict) for root in self._ids}
        ended = before.current_settings.taken_back
        # A share of a left-out folder is asked about for as long as it would revive a link that was ended.
        returning = {
            root
            for root in taken_back.left_out_paths(before) & self._ids.keys()
            if self._publication or any(one.link in ended for one in before.issued_links_of_path(root)[:1])
        }
        listed_whole = self._doubted | returning
        comparisons = {
            root: Comparison(unchanged_link=link)
            for root, one in review.selections.items()
            if not (root in listed_whole or self._destroyed[root])
            and (link := comparer.unchanged_link(cache, self._ids[root], root, one, documents[root]))
        }
        changed = {root: one for root, one in review.selections.items() if root not in comparisons}
        surveys = {root: survey_files(database, before, root, one.selection) for root, one in changed.items()}
        in_doubt = {path: content for one in surveys.values() for path, content in one.in_doubt.items()}
        damage = damage_question(in_doubt) if in_doubt else None
        # A service that starts again after rot must serve its intact files. Rot never replaces a file.
        is_asked = can_ask or any(one.has_replacements for one in surveys.values())
        for root, selected in changed.items():
            comparisons[root] = comparer.compare(
                self._ids[root],
                root,
                selected,
                database.file_hashes_of_link(document) if (document := documents[root]) else {},
                surveys[root],
                is_vouched=bool(damage and (is_asked or damage.code in self._answers)),
                lists_all=root in listed_whole,
                is_strict=is_strict,
            )
        return comparisons, damage, is_asked

    def _succession(self) -> Succession:
        if not (publication := self._publication):
            return Succession()
        return find_succession(self._database, publication.roots, _request_of(publication).moved)

    def _question(
        self,
        asked: Mapping[str, list[Difference]],
        leaving: Sequence[PublishedCollection],
        succession: Succession,
    ) -> Question:
        files = [file for its in asked.values() for file in its]
        last = lineage.last_published_catalogue(self._database) if self._publication else None
        entries = {item.link: item for item in last.collections} if last else {}

        def with_terms(path: str, about: DublinCore | None) -> str:
            """Whoever confirms two swapped folders as edits would swap their licences, so these are shown."""
            if about is None:
                return f"{shown(path)} (new)"
            title = f"“{shown(about.title)}”" if about.title else "no title"
            rights = f"licence: {shown(about.rights)}" if about.rights else "no licence"
            return f"{shown(path)} ({title}, {rights})"

        def as_listed(one: PublishedCollection) -> str:
            entry = entries.get(one.link)
            return with_terms(one.path, entry.to_dublin_core() if entry else one.typed or DublinCore())

        def as_signed(path: str) -> str:
            assert describer
            files = self._review.selections[roots[path]].selection.files
            try:
                with errors_as_refusals():
                    about = describer.metadata_from_disk(path, files).about
            except Refused as refusal:  # Signing will be refused for the same reason.
                return f"{shown(path)} ({str(refusal).removesuffix('.')})"
            is_bare = path not in succession.predecessors and not about.specified_elements()
            return with_terms(path, None if is_bare else about)

        request = self._publication and self._publication.request
        describer = (
            MetadataResolver(request, last, succession)
            if isinstance(request, PublishCatalogueRequest)
            else None
        )
        roots = self._publication.roots if self._publication else {}
        collections = {
            "These collections would be withdrawn": [*map(as_listed, leaving)],
            "These collections would be published": [
                as_signed(path) for path in roots if roots[path] in asked
            ],
        }
        digest = digest_of((self._warning, self._restore, [one.root for one in leaving]), files)
        question = consent_question(self._warning, collections, files, digest)
        arrivals = [path for path in roots if path not in succession.predecessors]
        departures = [one.path for one in succession.dropped if one.root]
        hints = ["To list the last edition's collections too, add --keep."] if leaving else []
        # A collection that has changed may be another in its place, as when folders are renumbered.
        changed = sum(any(not one.is_new for one in its) for its in asked.values())
        if len(arrivals) == len(departures) == 1 and not changed:
            hints.append(
                f"If it has only moved, add --moved {_quoted(departures[0])} {_quoted(arrivals[0])}."
            )
        elif departures or changed > 1 or (changed and arrivals):
            hints.append("If a folder has moved, or two have changed places, say so with --moved OLD NEW.")
        if files:
            hints.append("Add an --exclude or --without for any that is private.")
        if files and self._doubted.isdisjoint(asked) and not any(file.remark for file in files):
            flags = " ".join(f"--add {_quoted(file.path)}" for file in files[:MAX_NAMES_SHOWN])
            more = ", and so on" * (len(files) > MAX_NAMES_SHOWN)
            advice = f"A script can name the files that it means, with {flags}{more}. {question.advice}"
            question = dataclasses.replace(question, advice=advice)
        return dataclasses.replace(question, hints=tuple(hints))

    def _waiting(
        self, asked: Mapping[str, list[Difference]], leaving: Iterable[PublishedCollection]
    ) -> frozenset[str]:
        """Returns the paths whose previous links a service is to serve, or none if it is to be refused.

        A service repeats its command at each start, and one lost file must not take its archive offline.
        """
        before, roots = self._before, frozenset(self._ids if self._publication else asked)
        has_links = all(map(before.issued_links_of_path, roots))
        if not (before.published_edition if self._publication else has_links):
            return frozenset()
        # Whatever else the command asks for is news from a person, who must hear that it was refused.
        unforeseen = (
            file.remark or (file.is_new and not self._requests[root].all_new_files)
            for root in asked
            for file in asked[root]
        )
        left_out = not self._listings.keys().isdisjoint(_left_out_by(self._publication))
        left_out = left_out or any(os.path.exists(one.path) for one in leaving)
        return (
            frozenset() if self._warning or self._review.withdrawn or left_out or any(unforeseen) else roots
        )


def _request_of(transfer: Transfer) -> SharingRequest:
    assert isinstance(transfer.request, SharingRequest)
    return transfer.request


def _left_out_by(publication: Transfer | None) -> list[str]:
    request = publication and publication.request
    return request.left_out if isinstance(request, PublishCatalogueRequest) else []


def _quoted(path: str | Path) -> str:
    return shlex.quote(shown(path))


def _has_had_exclusions(choices: LibrarySnapshot, root: str) -> bool:
    """Whether anything in a path is or was excluded, by its own rules or those of a path above or inside."""
    own = choices.record_at(root)
    return any(
        path.has_excluded
        or path.may_exclude()
        or path.excluded_files
        or path.withdrawn
        or path.withdrawn_links
        for path in (own, *choices.related_paths(root).values())
    )


def _files_named_by(requests: Iterable[SharingRequest], roots: Collection[str]) -> set[Path]:
    """Returns the real paths of the files in `add`. They need not exist, since one may have been deleted."""
    named = set()
    for typed in {path for request in requests for path in request.add}:
        path = Path(os.path.realpath(absolute_path(typed)))
        if os.path.isdir(path):
            raise Refused(f"{shown(typed)} is a folder. Give each file its own --add.")
        if not any(str(one) in roots for one in (path, *path.parents)):
            raise Refused(f"{shown(typed)} is not in any of the paths to give out, so it cannot be added.")
        named.add(path)
    return named


def _unanswered_restore(choices: LibrarySnapshot, root: str, selected: FilesSelectedFromPath) -> str:
    """Names the restore that may have lost a path's exclusions, until the path's files have been confirmed.

    A path that the backup does not know may have been shared later, if a file is older than the restore.
    """
    path = choices.record_at(root)
    restored_at = choices.current_settings.restored_at
    if path.held_by_restore or path.past_links or not restored_at:
        return path.held_by_restore
    is_older = any(stat.modified <= restored_at for stat in selected.selection.files.values())
    return str(restored_at) if is_older else ""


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
