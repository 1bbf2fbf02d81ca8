"""Validates the user's requests, and commits them to the database.

A request is first checked against the file system, and converted to the form in which it is stored. It is
then applied to a copy of the stored choices, inside one transaction. A refusal at either step changes
nothing, apart from the request's restrictions.
"""

import contextlib
import copy
import os
import threading
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING

from msgspec.structs import replace

from lanternfish.library import followed_takedowns, rounds, taken_back
from lanternfish.library.changes import changed_keys
from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.database import Database, Rehearsal
from lanternfish.library.earlier_editions import edition_replaced_by, with_earlier_edition
from lanternfish.library.known_files import KnownFiles
from lanternfish.library.moves import locate_inner_paths, note_places, settle_places
from lanternfish.library.path_rules import (
    propose_rules_of,
)
from lanternfish.library.priorities import prioritised
from lanternfish.library.records import (
    FixityCheckSchedule,
    ResumeData,
    SubscriptionRecord,
    Transfer,
    hashed_record_key,
)
from lanternfish.library.repeats import asked_again, find_repeated_transfer
from lanternfish.library.requests import (
    AddFilesToDownload,
    DownloadRequest,
    ExcludeFiles,
    MirrorCatalogueRequest,
    PauseTransfer,
    PrioritiseDownload,
    PublishCatalogueRequest,
    RemoveTransfer,
    ResumeTransfer,
    ScheduleFixityChecks,
    ShareRequest,
    SubscribeToCatalogue,
    TransferChange,
    TransferRequest,
    UnsubscribeFromCatalogue,
    exclusion_rules_by_path,
    takes_something_back,
)
from lanternfish.library.reserve import make_reserve, release_reserve
from lanternfish.library.roles import MirrorRole, SeedingRoles, seeding_roles_of
from lanternfish.library.stated_rules import bind_rules
from lanternfish.library.validation import (
    absolute_path,
    errors_as_refusals,
    format_as_sentence,
    has_staging_folder,
    normalise_catalogue_link,
    require_readable_path,
    with_exact_link,
)
from lanternfish.library.withdrawals import (
    before_first_withdrawal,
    end_links_in_doubt,
    with_files_given_out,
)
from lanternfish.manifest import ShareUri
from lanternfish.runtime.disks import CallersDisk, missing_disk_message
from lanternfish.runtime.errors import Refused, describe_os_error
from lanternfish.runtime.home import Home
from lanternfish.store import (
    DownloadDestination,
    mount_point,
)
from lanternfish.store.source import FULL_DISK_ERRORS

if TYPE_CHECKING:
    from lanternfish.library.review import SharingReview

NO_SUCH_TRANSFER_MESSAGE = "There is no such collection. Give an id or name that `list` shows."


def new_transfer_id(taken: Collection[str]) -> str:
    """Returns an unused transfer id, which is short enough to type."""
    while (id := os.urandom(3).hex()) in taken:
        pass
    return id


def add_subscription(draft: LibrarySnapshot, link: str) -> None:
    followed = draft.catalogues.get(link, SubscriptionRecord())
    draft.catalogues[link] = replace(followed, awaited=followed.document is None, is_only_cited=False)


class Library:
    """Applies the user's requests to the stored choices.

    Only the daemon stores transfers on disk. Those of other commands end with their process.
    """

    def __init__(self, home: Home, *, for_daemon: bool = False, can_ask: bool = False) -> None:
        self.home = home
        self.unix_time: Callable[[], float] = float  # A client puts its host's clock here. Zero is unknown.
        self.fixity_log_lock = threading.Lock()  # Checks of different disks share one counter of entries.
        # Each log's entries are numbered and written under its own lock, so that they stay in order.
        self.locks_by_log: defaultdict[Path, threading.RLock] = defaultdict(threading.RLock)
        self.logs_of_daemon: list[Path] | None = None  # Kept by `logs_of_home`.
        # False for a command that may be a service starting again, which a refusal would keep from seeding.
        self.can_ask = for_daemon or can_ask
        self.waits_for_destinations = for_daemon  # Otherwise a download fails if its folder is in use.
        self.database = Database(home, for_daemon=for_daemon)
        self.known_files = KnownFiles(home, self.database)
        self.roles = SeedingRoles(self.database, self.snapshot_with_daemon_transfers)
        # The latest progress of each transfer, by id. Tasks update it in memory, and `save_resume_data`
        # writes it to the database.
        self.resume_data = dict(self.database.read_snapshot().resume_data) if for_daemon else {}
        self.database.open()
        self.known_files.forget_unlisted()
        self._make_reserve()

    def reload_from_database(self) -> None:
        """Reloads changes that other commands have committed, unless this home has never had a database."""
        if self.database.choices.paths or self.database.path.exists():
            self.database.read_snapshot()
            with contextlib.suppress(OSError, Refused):
                self.database.renew_record()

    def add_transfers(self, *requests: TransferRequest) -> list[str]:
        return [id for id, _ in self.accept_requests(*requests)]

    def accept_requests(
        self, *requests: TransferRequest, last_check: Callable[[], object] = bool
    ) -> list[tuple[str, int]]:
        """Stores requests atomically, and returns the id of each one's transfer, with its round.

        A refusal changes nothing, except that it never holds up the withdrawal of a file. `last_check` may
        refuse them just before they are committed.
        """
        for request in requests:
            if isinstance(request, ShareRequest | PublishCatalogueRequest) and takes_something_back(request):
                from lanternfish.library.first_withdrawal import take_back

                with errors_as_refusals():
                    take_back(self.database, request, follows_links=True)
        try:
            return self._add_transfers(requests, last_check)
        except Refused as refusal:
            offers = [one for one in requests if isinstance(one, ShareRequest | PublishCatalogueRequest)]
            if not any(map(takes_something_back, offers)):
                raise
            from lanternfish.library.restrictions import keep_restrictions

            raise keep_restrictions(self, offers, refusal) from None

    def _add_transfers(
        self, requests: Sequence[TransferRequest], last_check: Callable[[], object]
    ) -> list[tuple[str, int]]:
        with errors_as_refusals(), contextlib.ExitStack() as stack:
            settle_places(self.database, requests)
            validated = [self._validated(request) for request in requests]
            is_sharing = any(
                isinstance(one.request, ShareRequest | PublishCatalogueRequest) for one in validated
            )
            review = self._require_shareable(validated) if is_sharing else None
            roles = [role for one in validated for role in seeding_roles_of(one.request)]
            stack.callback(self.roles.acquire(*roles, tentatively=True))
            staged = [
                not isinstance(one.request, DownloadRequest) or has_staging_folder(one.request)
                for one in validated
            ]
            with self.database.transaction(transfers_only=review is None) as draft:
                last_check()
                added = [self._add(draft, *pair) for pair in zip(validated, staged, strict=True)]
                ids = [id for id, _ in added]
                if review:
                    review.record_approval(self.database, draft, ids)
                for transfer in (draft.transfers[id] for id in ids):
                    if isinstance(transfer.request, PublishCatalogueRequest):
                        draft.remember_unsigned_publication(None if self.database.for_daemon else transfer)
            return added

    def exclude_files(self, request: ExcludeFiles) -> None:
        """Stores more exclusions for a path. It removes none, and gives out nothing."""
        from lanternfish.library.restrictions import exclude_files

        exclude_files(self, request)

    def review_files_to_share(
        self, *requests: ShareRequest | PublishCatalogueRequest, only_excluding: bool = False
    ) -> "SharingReview":
        """Works out which files these requests would share if committed together, without committing them."""
        # Imported here, so that downloads, which need no review, start faster.
        from lanternfish.library.review import review_files_to_share

        transfers = [Transfer(request, roots=_roots_of(request)) for request in requests]
        locate_inner_paths(self.database, [root for one in transfers for root in one.roots.values()])
        before = before_first_withdrawal(self.database.read_snapshot(), transfers)
        draft, ids = before.copy(), list[str]()
        for transfer in transfers:
            id = find_repeated_transfer(draft, transfer.request) or new_transfer_id(draft.transfers)
            draft.transfers[id] = transfer
            propose_rules_of(self.database, draft, id, transfer)
            ids.append(id)
        return review_files_to_share(self.database, before, draft, ids, self.can_ask, only_excluding)

    def after_moves_of(self, request: ShareRequest | PublishCatalogueRequest) -> "Library":
        """Returns this library as it would be once a request's collections have moved, for a preview."""
        rehearsal = copy.copy(self)
        rehearsal.database = Rehearsal(self.database)
        before = rehearsal.database.choices
        settle_places(rehearsal.database, [request])
        return self if rehearsal.database.choices is before else rehearsal

    def snapshot_with_daemon_transfers(self) -> LibrarySnapshot:
        """Returns a database snapshot that includes the daemon's transfers, even if it is not running."""
        choices = self.database.read_snapshot()
        if isinstance(self.database, Rehearsal) or not self.database.path.exists():
            return choices
        return Database(self.home, for_daemon=True, is_onlooker=True).read_snapshot()

    def change_transfer(self, request: TransferChange, places: Collection[str] = ()) -> int:
        """Pauses, resumes, widens, moves or removes a transfer, and returns the round that is to be followed.

        Removing a transfer also cancels the scheduled fixity checks of the paths in `places`, except for
        regular checks that were requested by path.
        """
        known = self.database.choices.transfers.get(request.id)
        get = known.request if known and isinstance(request, ResumeTransfer) else None
        staged = not isinstance(get, DownloadRequest) or has_staging_folder(get)
        with (
            errors_as_refusals(),
            self.using_reserve(),
            self.database.transaction(transfers_only=True) as draft,
        ):
            if (transfer := draft.transfers.get(request.id)) is None:
                raise Refused(NO_SUCH_TRANSFER_MESSAGE, "no_such_transfer")
            progress, round = self.resume_data.get(request.id, ResumeData()), None
            match request, transfer.request:
                case PauseTransfer(), _:
                    transfer = replace(transfer, paused=True)
                case ResumeTransfer(), DownloadRequest(seed=seed):
                    was_paused = transfer.paused  # The end of a pause is no decision about a takedown.
                    transfer = replace(rounds.retried(transfer, progress), paused=False)
                    if not staged and (seed or not progress.saved):
                        transfer = rounds.restarted(transfer)
                    if not was_paused:
                        transfer = followed_takedowns.resumed(transfer, is_saved=bool(progress.saved))
                case ResumeTransfer(), _:
                    transfer = replace(transfer, paused=False)
                case AddFilesToDownload(files=files), DownloadRequest():
                    transfer, round = rounds.with_files_chosen(transfer, progress, files)
                case AddFilesToDownload(), _:
                    raise Refused("Files can be chosen only in a download.")
                case PrioritiseDownload() as change, _:
                    transfer = prioritised(transfer, change, draft.transfers.values())
                case RemoveTransfer(), _:
                    self._remove(draft, request.id, places)
                    return transfer.latest_round
            draft.transfers[request.id] = transfer
            return round or transfer.latest_round

    def schedule_fixity_checks(
        self,
        request: ScheduleFixityChecks,
        holders: Collection[str] = (),
        in_force: Mapping[str, FixityCheckSchedule] | None = None,
    ) -> None:
        """Stores a schedule of fixity checks. Without `every`, it adds one check and keeps the schedule.

        `holders` are the ids of the transfers that contain any of the paths. `in_force` includes the
        schedules that paths have inherited from a transfer, which are not stored.
        """
        with errors_as_refusals(), self.database.transaction(transfers_only=True) as draft:
            # When the user cancels a path's fixity checks, detach the schedules from the transfers that
            # contain the path. Otherwise the path would inherit its transfer's schedule again.
            for path, schedule in draft.schedules.items() if request.every == 0 else ():
                if schedule.transfer in holders:
                    draft.schedules[path] = replace(schedule, transfer=None)
            attached = draft.paths_scheduled_by(request.id) if request.id else []
            # A transfer's former paths follow its schedule.
            for path in {*attached}.difference(request.paths) if request.every else ():
                old = draft.schedules[path]
                options = old.options if request.keep_options else request.to_fixity_options
                draft.schedules[path] = replace(old, options=options, every=request.every)
            for path in request.paths:
                old = draft.schedules.pop(path, FixityCheckSchedule())
                if request.every is None:
                    draft.schedules[path] = replace(
                        old, at_once=request.to_fixity_options, asked=old.asked + 1
                    )
                elif request.every:
                    if request.keep_options and not old.every and in_force and path in in_force:
                        old = replace(in_force[path], at_once=old.at_once, asked=old.asked)
                    is_kept = request.keep_options and old.every
                    draft.schedules[path] = replace(
                        old,
                        options=old.options if is_kept else request.to_fixity_options,
                        every=request.every,
                        # One path's own terms must not displace those for a transfer's later collections.
                        transfer=old.transfer if is_kept and attached else request.id,
                    )

    def change_subscription(self, request: SubscribeToCatalogue | UnsubscribeFromCatalogue) -> None:
        link = normalise_catalogue_link(request.link)
        if isinstance(request, UnsubscribeFromCatalogue) and not self.database.for_daemon:
            self._require_no_stored_mirror(link)
        with errors_as_refusals(), self.database.transaction() as draft:
            if isinstance(request, SubscribeToCatalogue):
                add_subscription(draft, link)
            elif any(draft.link_of_transfer(transfer) == link for transfer in draft.transfers.values()):
                raise Refused(
                    "This home publishes or mirrors that catalogue. Remove that transfer first, and"
                    " then unsubscribe."
                )
            elif self.roles.is_claimed_in_home(MirrorRole(link)):
                raise Refused(
                    "A command in this home is mirroring that catalogue. Stop it first, and then unsubscribe."
                )
            else:
                if draft.published_edition and draft.published_edition.link == link:
                    end_links_in_doubt(self.database, draft)
                draft.catalogues.pop(link, None)

    def _require_no_stored_mirror(self, link: str) -> None:
        """Raises Refused if a daemon that is stopped would mirror the catalogue, and so subscribe again."""
        with errors_as_refusals():
            transfers = self.snapshot_with_daemon_transfers().transfers
        for id, transfer in transfers.items():
            if isinstance(transfer.request, MirrorCatalogueRequest) and transfer.request.link == link:
                raise Refused(
                    "This home's daemon mirrors that catalogue. Start the daemon, run"
                    f" `lanternfish remove {id}`, and then unsubscribe."
                )

    # Tasks call the next three methods to update a stored request as they carry it out.

    def amend_transfer(self, id: str, round: int, change: Callable[[Transfer], Transfer]) -> None:
        """Changes a transfer, unless another round has begun meanwhile."""
        with self.using_reserve(), self.database.transaction(transfers_only=True) as draft:
            if (transfer := draft.transfers.get(id)) and transfer.round == round:
                draft.transfers[id] = change(transfer)

    def record_edition_update(self, id: str, round: int, superseded: Collection[str]) -> None:
        """Records that a new edition has been saved, and removes the replaced editions' transfers."""
        with self.database.transaction(transfers_only=True) as draft:
            if (transfer := draft.transfers.get(id)) and transfer.round == round:
                assert isinstance(transfer.request, DownloadRequest)
                draft.transfers[id] = replace(
                    transfer, request=replace(transfer.request, replace=None, update=False)
                )
            for other in draft.transfers.keys() & superseded:
                self._remove(draft, other, ())
        self.known_files.forget_unlisted()

    def record_fixity_check_done(self, path: str, made: FixityCheckSchedule) -> None:
        with self.database.transaction(transfers_only=True) as draft:
            if (schedule := draft.schedules.get(path)) and schedule.asked == made.asked:
                draft.schedules[path] = replace(schedule, at_once=None)
                if not schedule.every:
                    del draft.schedules[path]

    @property
    def has_unsaved_resume_data(self) -> bool:
        return self.database.for_daemon and self.resume_data != self.database.choices.resume_data

    def save_resume_data(self) -> None:
        if self.has_unsaved_resume_data:
            with self.database.transaction() as draft:
                latest = self.resume_data.copy()
                for id in changed_keys(draft.resume_data, latest):
                    if id in latest and id in draft.transfers:
                        draft.resume_data[id] = latest[id]

    # Methods that validate a request before the transaction begins.

    def _validated(self, request: TransferRequest) -> Transfer:
        match request:
            case DownloadRequest():
                get = with_earlier_edition(self.database, self._validated_get(request))
                transfer = Transfer(get, replaces_edition=edition_replaced_by(self.database, get))
                return followed_takedowns.with_sources(self.database, transfer, self.unix_time())
            case MirrorCatalogueRequest():
                link, to = normalise_catalogue_link(request.link), absolute_path(request.to)
                return Transfer(replace(request, link=link, to=to), limit_set_in=1)
            case ShareRequest():
                request = self._validated_share(request)
            case PublishCatalogueRequest():
                request = self._validated_publish(request)
        return Transfer(request, roots=_roots_of(request))

    def _validated_share(self, request: ShareRequest) -> ShareRequest:
        request = replace(request, path=require_readable_path(request.path))
        rules = bind_rules(self.database, request, [request.path], as_is=request.exclude_as_is)
        return request.with_rules(rules[request.path])

    def _validated_get(self, request: DownloadRequest) -> DownloadRequest:
        request = with_exact_link(request)
        files = (request.files or []) if request.only else request.files
        request = replace(request, to=absolute_path(request.to), files=files)
        if request.public and not request.seed:
            raise Refused("Only seeding can be public, so `public` needs `seed`.")
        if request.seed:  # Exclusions also apply to a download that is seeded, so load the latest ones.
            self.reload_from_database()
        # Only the daemon checks the destination in advance. A command that runs by itself meets the same
        # errors immediately, and waits for a disconnected disk instead of refusing.
        if self.database.for_daemon and not find_repeated_transfer(self.database.choices, request):
            try:
                if cause := missing_disk_message(self.home, Path(request.to)):
                    raise Refused(format_as_sentence(cause))
                uri, disk = ShareUri.parse(request.link), CallersDisk(request.umask)
                DownloadDestination(uri, Path(request.to), disk=disk).close()
            except OSError as error:
                if error.errno not in FULL_DISK_ERRORS:  # The download waits for room.
                    raise Refused(
                        f"Cannot save in that folder: {describe_os_error(error)}. Choose another folder."
                    ) from None
        return request

    def _validated_publish(self, request: PublishCatalogueRequest) -> PublishCatalogueRequest:
        # Imported here, so that downloads start faster.
        from lanternfish.library import keys, lineage, publication

        request = publication.interpret_publication(self.database, request)
        if not (request.paths or (request.left_out and self.database.choices.published_edition)):
            raise Refused("A catalogue must list something. Give the path of a file or folder.")
        keys.require_key_of_edition(self.home, self.database.choices.own_catalogue)
        if not request.title:
            lineage.require_previous_edition(self.database)
        for path in request.descriptions:
            publication.require_fit_cover(self.database.choices, request, path)
        return request

    def _require_shareable(self, transfers: Sequence[Transfer]) -> "SharingReview":
        """Raises Refused if any path cannot be shared, or if possibly private files need confirmation."""
        requests = [
            one.request
            for one in transfers
            if isinstance(one.request, ShareRequest | PublishCatalogueRequest)
        ]
        review = self.review_files_to_share(*requests)
        if faults := [selected.fault for selected in review.selections.values() if selected.fault]:
            raise Refused(". ".join(fault.removesuffix(".") for fault in faults))
        for request in requests:
            if isinstance(request, PublishCatalogueRequest):
                from lanternfish.library.publication import require_possible_terms

                require_possible_terms(self.database, request, review.succession)
        if review.question and not review.waiting:
            raise review.question.to_refusal_error()
        return review

    # Methods that apply a validated request inside the transaction.

    def _add(self, draft: LibrarySnapshot, new: Transfer, staged: bool) -> tuple[str, int]:
        request = new.request
        if isinstance(request, PublishCatalogueRequest) and draft.published_edition:
            taken_back.require_same_edition(draft, request)
            request = replace(request, kept_from=None)
            new = replace(new, request=request, follows=draft.published_edition.number)
        if isinstance(request, PublishCatalogueRequest):
            taken_back.note_named_again(draft, {*new.roots.values(), *request.allow_editions})
        if (id := find_repeated_transfer(draft, request)) is None:
            id = new_transfer_id(draft.transfers)
            if isinstance(request, DownloadRequest):
                draft.resume_data[id] = ResumeData(mount=mount_point(Path(request.to)))
            draft.transfers[id], round = new, new.round
        else:
            progress = self.resume_data.get(id, ResumeData())
            draft.transfers[id], round = asked_again(id, draft.transfers[id], new, progress, staged)
        if isinstance(request, ShareRequest | PublishCatalogueRequest):
            propose_rules_of(self.database, draft, id, new)
            note_places(draft, new.roots)
        return id, round

    def _remove(self, draft: LibrarySnapshot, id: str, places: Collection[str]) -> None:
        transfer = draft.transfers.pop(id)
        draft.resume_data.pop(id, None)
        draft.drop_pending_rules(id)
        for place in places:
            if (schedule := draft.schedules.get(place)) and (schedule.transfer or not schedule.every):
                del draft.schedules[place]
        # When the daemon's share is removed, forget its links so that sharing the path again does not revive
        # them. A program that uses the Python interface keeps its links when it stops sharing.
        if self.database.for_daemon and isinstance(transfer.request, ShareRequest):
            [root] = transfer.roots.values()
            sharers = (one for one in draft.transfers.values() if isinstance(one.request, ShareRequest))
            if (path := draft.paths.get(hashed_record_key(root))) and all(
                root not in one.roots.values() for one in sharers
            ):
                # An earlier release has recorded what the path gave out only in the links themselves.
                path = path if path.given_out else with_files_given_out(self.database, path, {})
                if path.links and not path.links[0].listed:
                    path = replace(path.noting_anonymous(path.links), removed_document=path.links[0].document)
                draft.paths[hashed_record_key(root)] = replace(
                    path, links=tuple(one for one in path.links if one.listed), agreed=None
                )

    @contextlib.contextmanager
    def using_reserve(self) -> Iterator[None]:
        if self.database.for_daemon:
            release_reserve(self.home)
        try:
            yield
        finally:
            self._make_reserve()

    def _make_reserve(self) -> None:
        if self.database.for_daemon:
            make_reserve(self.home)


def _roots_of(request: ShareRequest | PublishCatalogueRequest) -> dict[str, str]:
    return {path: os.path.realpath(path) for path in exclusion_rules_by_path(request)}
