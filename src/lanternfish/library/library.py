"""Validates the user's requests, and commits them to the database.

A request is first checked against the file system, and converted to the form in which it is stored. It is
then applied to a copy of the stored choices, inside one transaction. A refusal at either step changes
nothing.
"""

import contextlib
import dataclasses
import os
from collections.abc import Collection, Iterator, Sequence
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec
from msgspec.structs import replace

from lanternfish import system
from lanternfish.library.choices import (
    CheckSchedule,
    Choices,
    EffectiveRules,
    PendingRules,
    ResumeData,
    SharedPathRecord,
    SubscriptionRecord,
    Transfer,
    hashed_key,
    stricter,
)
from lanternfish.library.database import EXCLUSIONS_LOST_FILE, Database
from lanternfish.library.requests import (
    Choose,
    Get,
    Mirror,
    Pause,
    Publish,
    Remove,
    Resume,
    Share,
    Subscribe,
    TransferChange,
    TransferRequest,
    Unsubscribe,
    Verify,
    WithRules,
    rules_by_path,
    visibility_of,
)
from lanternfish.library.roles import MIXED_SHARES_MESSAGE, RoleLocks, roles_of
from lanternfish.library.validation import (
    absolute_path,
    catalogue_link,
    errors_as_refusals,
    readable_path,
    sentence,
    share_link,
)
from lanternfish.manifest import ShareUri, shown
from lanternfish.runtime.disks import missing_disk_message
from lanternfish.runtime.errors import Refused, describe_os_error
from lanternfish.runtime.home import Home
from lanternfish.store import (
    LOCAL,
    STAGING_FOLDER,
    UNCHANGED_RULES,
    Destination,
    SelectionRules,
    mount_point,
    staging_name,
)
from lanternfish.store.exclusions import resolve_exclusions
from lanternfish.store.hashes import HashesByPath

if TYPE_CHECKING:
    from lanternfish.library.review import SharingReview

NO_SUCH_TRANSFER_MESSAGE = "There is no such collection. Give an id or name that `list` shows."

# The most overrides of outer folders' exclusions that are stored for one path. Each command that runs without
# the daemon leaves its own, and the oldest are dropped.
MAX_EXCLUSION_OVERRIDES = 64

# A file that reserves disk space for the database. If a download fills the home's disk, this file is deleted
# to make room for the request that pauses or discards the download.
DISK_RESERVE_FILE = "library.reserve"
DISK_RESERVE_BYTES = 128 << 10


def new_id(taken: Collection[str]) -> str:
    """Returns an unused transfer id, which is short enough to type."""
    while (id := os.urandom(3).hex()) in taken:
        pass
    return id


def is_staged(request: Get) -> bool:
    """Whether a download's staging folder exists in its destination."""
    return system.native(
        Path(request.to, STAGING_FOLDER, staging_name(ShareUri.parse(request.link)))
    ).exists()


def refuse_if_excluded_by_parent(root: str, rules: EffectiveRules) -> None:
    """Raises Refused if the whole path is covered by an exclusion of a shared folder that contains it."""
    for outer, pattern in rules.barred_by:
        raise Refused(
            f"{shown(root)} is excluded from {shown(outer)}, by '{shown(pattern)}'. Leave it off the list of"
            " paths. To share it anyway, state its own exclusions again, beginning with --exclude ''"
        )


def add_subscription(draft: Choices, link: str) -> None:
    followed = draft.catalogues.get(link, SubscriptionRecord())
    draft.catalogues[link] = replace(followed, awaited=followed.document is None)


class Library:
    """Applies the user's requests to the stored choices.

    Only the daemon stores transfers on disk. Those of other commands end with their process.
    """

    def __init__(self, home: Home, *, for_daemon: bool = False) -> None:
        self.home = home
        self.database = Database(home, for_daemon=for_daemon)
        self.roles = RoleLocks(home)
        # The latest progress of each transfer, by id. Tasks update it in memory, and `save_resume_data`
        # writes it to the database.
        self.resume_data = dict(self.database.read().resume_data) if for_daemon else {}
        self._make_reserve()

    def refresh(self) -> None:
        """Reloads changes that other commands have committed, unless this home has never had a database."""
        if self.database.choices.paths or self.database.path.exists():
            self.database.read()

    def add(self, *requests: TransferRequest) -> list[str]:
        """Adds transfers atomically, and returns their ids.

        A request for a transfer that exists already resumes that transfer, and adds any newly selected files.
        """
        with errors_as_refusals(), contextlib.ExitStack() as stack:
            validated = [self._validated(request) for request in requests]
            review = self._require_shareable(validated) if any(one.roots for one in validated) else None
            stack.callback(self.roles.claim(*(role for one in validated for role in roles_of(one.request))))
            self._refuse_to_unmask_daemon(requests)
            staged = [not isinstance(one.request, Get) or is_staged(one.request) for one in validated]
            with self.database.transaction(transfers_only=review is None) as draft:
                if review:
                    validated = review.commit(self.database, draft, validated)
                return [self._add(draft, *pair) for pair in zip(validated, staged, strict=True)]

    def review(self, *requests: Share | Publish) -> "SharingReview":
        """Works out which files these requests would share if committed together, without committing them."""
        # Imported here, so that downloads, which need no review, start faster.
        from lanternfish.library.review import review

        transfers = [Transfer(request, roots=_roots_of(request)) for request in requests]
        self._follow_moves({Path(path).name for transfer in transfers for path in transfer.roots})
        for root in (root for transfer in transfers for root in transfer.roots.values()):
            self._locate_inner_paths(root)
        before = self.database.read()
        draft = before.copy()
        ids: dict[str, str] = {}
        for transfer in transfers:
            id = _same_as(draft, transfer.request) or new_id(draft.transfers)
            draft.transfers[id] = transfer
            self._propose_all(draft, id, transfer)
            ids |= dict.fromkeys(transfer.roots.values(), id)
        return review(self, before, draft, ids)

    def choices_with_daemons(self) -> Choices:
        """Returns the stored choices with the daemon's transfers, whether or not the daemon is running."""
        choices = self.database.read()
        return Database(self.home, for_daemon=True).read() if self.database.path.exists() else choices

    def hashes_in(self, document: str) -> HashesByPath:
        """Returns the hashes, size and date of each file of an issued link, unless they are damaged."""
        content = self.database.document(document)
        return msgspec.msgpack.decode(content, type=tuple[str, HashesByPath])[1] if content else {}

    def change(self, request: TransferChange, places: Collection[str] = ()) -> None:
        """Pauses, resumes, widens or removes a transfer.

        Removing a transfer also cancels the scheduled fixity checks of the paths in `places`.
        """
        known = self.database.choices.transfers.get(request.id)
        get = known.request if known and isinstance(request, Resume) else None
        staged = not isinstance(get, Get) or is_staged(get)
        with (
            errors_as_refusals(),
            self._using_reserve(),
            self.database.transaction(transfers_only=True) as draft,
        ):
            if (transfer := draft.transfers.get(request.id)) is None:
                raise Refused(NO_SUCH_TRANSFER_MESSAGE)
            match request, transfer.request:
                case Pause(), _:
                    transfer = replace(transfer, paused=True)
                case Resume(), Get(seed=seed) if not staged and (seed or not self._is_saved(request.id)):
                    transfer = replace(transfer, paused=False, round=transfer.round + 1)
                case Resume(), _:
                    transfer = replace(transfer, paused=False)
                case Choose(files=files), Get() as old:
                    transfer = _widened(transfer, replace(old, files=_union(old.files, files)))
                case Choose(), _:
                    raise Refused("Files can be chosen only in a download.")
                case Remove(), _:
                    self._remove(draft, request.id, places)
                    return
            is_asked_again = isinstance(transfer.request, Get) and not isinstance(request, Pause)
            draft.transfers[request.id] = replace(transfer, refusal=None) if is_asked_again else transfer

    def schedule(self, request: Verify, holders: Collection[str] = ()) -> None:
        """Stores a schedule of fixity checks. Without `every`, it adds one check and keeps the schedule.

        `holders` are the ids of the transfers that contain any of the paths.
        """
        with errors_as_refusals(), self.database.transaction(transfers_only=True) as draft:
            # When a path's checks are cancelled, stop it from inheriting its transfer's schedule again.
            for path, schedule in draft.schedules.items() if request.every == 0 else ():
                if schedule.transfer in holders:
                    draft.schedules[path] = replace(schedule, transfer=None)
            for path in request.paths:
                old = draft.schedules.pop(path, CheckSchedule())
                if request.every is None:
                    draft.schedules[path] = replace(old, at_once=request.options, asked=old.asked + 1)
                elif request.every:
                    draft.schedules[path] = replace(
                        old, options=request.options, every=request.every, transfer=request.id
                    )

    def follow(self, request: Subscribe | Unsubscribe) -> None:
        link = catalogue_link(request.link)
        with errors_as_refusals(), self.database.transaction() as draft:
            if isinstance(request, Subscribe):
                add_subscription(draft, link)
            elif any(draft.link_of(transfer) == link for transfer in draft.transfers.values()):
                raise Refused(
                    "This home publishes or mirrors that catalogue. Remove that transfer first, and"
                    " then unsubscribe."
                )
            else:
                draft.catalogues.pop(link, None)

    # Tasks call the next three methods to update a stored request as they carry it out.

    def replace_patterns_with_files(
        self, id: str, patterns: Collection[str], files: Sequence[int], refusal: str | None = None
    ) -> None:
        """Replaces a download's `--only` patterns with the indexes of the files that they match.

        `refusal` is the message for a pattern that matched nothing.
        """
        with self.database.transaction(transfers_only=True) as draft:
            if (transfer := draft.transfers.get(id)) and isinstance(get := transfer.request, Get):
                only = [pattern for pattern in get.only if pattern not in patterns]
                draft.transfers[id] = replace(
                    transfer,
                    request=replace(get, files=_union(get.files, files), only=only),
                    refusal=refusal or transfer.refusal,
                )

    def finish_update(self, id: str, round: int, superseded: Collection[str]) -> None:
        """Records that a new edition has been saved, and removes the replaced editions' transfers."""
        with self.database.transaction(transfers_only=True) as draft:
            if (transfer := draft.transfers.get(id)) and transfer.round == round:
                assert isinstance(transfer.request, Get)
                draft.transfers[id] = replace(transfer, request=replace(transfer.request, replace=None))
            for other in draft.transfers.keys() & superseded:
                self._remove(draft, other, ())

    def finish_check(self, path: str, made: CheckSchedule) -> None:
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
                draft.resume_data.update({id: latest[id] for id in draft.transfers if id in latest})

    # Methods that work out a path's exclusion rules.

    def rules_for(
        self, choices: Choices, root: str, asked: SelectionRules = UNCHANGED_RULES
    ) -> SelectionRules:
        """Returns a path's stored rules with a request's rules applied on top.

        Raises Refused if the stored rules may have been lost and the request states no exclusions.
        """
        path = choices.paths.get(hashed_key(root))
        known = path.located_at(root).rules if path else UNCHANGED_RULES
        is_doubted = (path is None or path.doubted) and self.database.exclusions_lost
        if (known is None or is_doubted) and not asked.exclude:
            way_out = (
                f". To end this caution, delete {self.home.path / EXCLUSIONS_LOST_FILE}" if known else ""
            )
            raise Refused(
                f"The record of what is excluded from {shown(root)} may have been lost to damage, so nothing"
                f" in it is shared. Share it with every --exclude that it needs, or --exclude '' for"
                f" none{way_out}"
            )
        return asked.over(known or UNCHANGED_RULES)

    def proposed_rules(self, choices: Choices, id: str, root: str) -> EffectiveRules:
        """Returns the rules with which a transfer's path is scanned, including its pending rule changes."""
        own, path = self.rules_for(choices, root), choices.paths.get(hashed_key(root))
        return choices.effective_rules(
            root, (path and path.with_pending_rules_of(id).rules) or own, id, as_proposed=True
        )

    def _follow_moves(self, names: Collection[str]) -> None:
        """Copies a shared path's exclusions and links to its new target, if a symbolic link now redirects it.

        Accessing a disk may hang, so a path without exclusions is examined only if its name is among `names`.
        """
        for key, path in self.database.read().paths.items():
            if not (path.root and path.rules and (path.rules.exclude or Path(path.root).name in names)):
                continue
            if (place := str(LOCAL.resolve(Path(path.root)))) not in (path.root, path.moved_to):
                with self.database.transaction() as draft:
                    new = draft.paths.get(hashed_key(place), replace(path, waived=()))
                    rules = new.rules and stricter(new.located_at(place).rules or new.rules, path.rules)
                    draft.paths[hashed_key(place)] = replace(
                        new, root=place, rules=rules, proposal=None, moved_to=None
                    )
                    draft.paths[key] = replace(draft.paths[key], moved_to=place)

    def _locate_inner_paths(self, root: str) -> None:
        """Finds which folders inside `root` have exclusions stored by an earlier release.

        Earlier releases recorded only a hash of each path, so this walks the folder and compares hashes.
        """
        known = self.database.read().paths
        if keys := {
            key for key, one in known.items() if not (one.root or (one.rules and not one.rules.exclude))
        }:
            folders = (folder for folder, _, _ in os.walk(root))
            if found := [folder for folder in folders if hashed_key(folder) in keys]:
                with self.database.transaction() as draft:
                    for folder in found:
                        draft.paths[hashed_key(folder)] = draft.paths.get(
                            hashed_key(folder), SharedPathRecord()
                        ).located_at(folder)

    def resolve(
        self, paths: Sequence[str], asked: SelectionRules, cwd: Path | None = None
    ) -> dict[str, SelectionRules]:
        """Converts typed exclusions into rules for each path. Refuses an exclusion that matches nothing."""
        if not asked.exclude:
            return dict.fromkeys(paths, asked)
        with errors_as_refusals():
            choices = self.database.read()
            remembered = {Path(path): choices.patterns_of(str(LOCAL.resolve(Path(path)))) for path in paths}
            patterns = resolve_exclusions([*map(Path, paths)], asked.exclude, cwd=cwd, remembered=remembered)
        return {path: dataclasses.replace(asked, exclude=patterns.get(Path(path))) for path in paths}

    # Methods that validate a request before the transaction begins.

    def _validated(self, request: TransferRequest) -> Transfer:
        match request:
            case Get():
                return Transfer(self._validated_get(request))
            case Mirror():
                return Transfer(
                    replace(request, link=catalogue_link(request.link), to=absolute_path(request.to))
                )
            case Share():
                request = replace(request, path=readable_path(request.path))
                if not request.exclude_as_is:
                    rules = self.resolve([request.path], request.rules)[request.path]
                    request = replace(request, exclude=rules.exclude)
            case Publish():
                request = self._validated_publish(request)
        return Transfer(request, roots=_roots_of(request))

    def _validated_get(self, request: Get) -> Get:
        files = (request.files or []) if request.only else request.files
        request = replace(request, link=share_link(request.link), to=absolute_path(request.to), files=files)
        if request.seed:  # Exclusions also apply to a download that is seeded, so load the latest ones.
            self.refresh()
        # Only the daemon checks the destination in advance. A command that runs by itself meets the same
        # errors immediately, and waits for a disconnected disk instead of refusing.
        if self.database.for_daemon and not _same_as(self.database.choices, request):
            try:
                if cause := missing_disk_message(self.home, Path(request.to)):
                    raise Refused(sentence(cause))
                Destination(ShareUri.parse(request.link), Path(request.to)).close()
            except OSError as error:
                raise Refused(
                    f"Cannot save in that folder: {describe_os_error(error)}. Choose another folder."
                ) from None
        return request

    def _validated_publish(self, request: Publish) -> Publish:
        # Imported here, so that downloads start faster.
        from lanternfish.library import descriptions, editions, keys

        request = descriptions.expand_publish_request(request, self.database.read())
        if not (paths := [*map(readable_path, request.paths)]):
            raise Refused("A catalogue must list something. Give the path of a file or folder.")
        keys.require_key_of_edition(self.home, self.database.choices.edition)
        if not request.title:
            editions.require_title(self)
        return self.with_rules_resolved(replace(request, paths=paths))

    def with_rules_resolved(self, request: Publish) -> Publish:
        """Converts a request's typed exclusions into rules for each path, stored in its `choices` field."""
        paths, own = request.paths, {path: choice.rules for path, choice in request.choices.items()}
        rules = dict.fromkeys(paths, request.rules)
        if not request.exclude_as_is:
            rules = self.resolve(paths, request.rules)
            own = {path: self.resolve([path], stated)[path] for path, stated in own.items()}
        asked = {path: own.get(path, UNCHANGED_RULES).beside(rules[path]) for path in paths}
        choices = {path: WithRules(**dataclasses.asdict(rules)) for path, rules in asked.items()}
        return replace(request, choices=choices, **dataclasses.asdict(UNCHANGED_RULES))

    def _require_shareable(self, transfers: Sequence[Transfer]) -> "SharingReview":
        """Raises Refused if any path cannot be shared, or if possibly private files need confirmation."""
        requests = [one.request for one in transfers if isinstance(one.request, Share | Publish)]
        review = self.review(*requests)
        if faults := [selected.fault for selected in review.selections.values() if selected.fault]:
            raise Refused(". ".join(fault.removesuffix(".") for fault in faults))
        if review.question and all(request.confirm != review.question.code for request in requests):
            raise review.question.refusal()
        return review

    def _refuse_to_unmask_daemon(self, requests: Sequence[TransferRequest]) -> None:
        """Refuses to seed publicly while the daemon has anonymous shares stored, even if it is stopped.

        A stopped daemon holds no role lock, but a public seeder here could still expose its anonymous links.
        """
        if not self.database.for_daemon and "public" in map(visibility_of, requests):
            stored = self.choices_with_daemons()
            if any(visibility_of(transfer.request) == "hidden" for transfer in stored.transfers.values()):
                raise Refused(MIXED_SHARES_MESSAGE.format("hidden"))

    # Methods that apply a validated request inside the transaction.

    def _add(self, draft: Choices, new: Transfer, staged: bool) -> str:
        request = new.request
        if isinstance(request, Publish) and draft.edition:
            new = replace(new, follows=draft.edition.number)
        for other in draft.transfers.values():
            if {visibility_of(request), theirs := visibility_of(other.request)} == {"public", "hidden"}:
                raise Refused(MIXED_SHARES_MESSAGE.format(theirs))
        if (id := _same_as(draft, request)) is None:
            id = new_id(draft.transfers)
            if isinstance(request, Get):
                draft.resume_data[id] = ResumeData(mount=mount_point(Path(request.to)))
            draft.transfers[id] = new
        else:
            draft.transfers[id] = replace(
                self._asked_again(id, draft.transfers[id], new, staged), paused=False, refusal=None
            )
        if new.roots:
            self._propose_all(draft, id, new)
        return id

    def _asked_again(self, id: str, old: Transfer, new: Transfer, staged: bool) -> Transfer:
        match old.request, new.request:
            case (Share(), Share()) | (Publish(), Publish()):
                return replace(new, round=old.round + 1, answered=old.answered)
            case Mirror() as before, Mirror() as again if before.to == again.to:
                return replace(new, round=old.round + 1)  # A new round checks every copy again.
            case Get() as before, Get() as again if before.to == again.to:
                # The new request asks only for the file list, which the existing download already covers.
                if again.files == [] and not again.only:
                    return old
                files, only = _union(before.files, again.files), before.only + again.only
                merged = replace(again, files=files, only=only, seed=before.seed or again.seed)
                name = self.resume_data.get(id, ResumeData()).name
                if name and again.replace not in (None, name):
                    raise Refused(
                        f"This link is to {name}, and not to an edition of {shown(again.replace)}."
                        " Check the link, or download it without --update or --replace."
                    )
                # A repeated request without `replace` does not cancel an update that is in progress.
                if not again.replace and name in (None, before.replace):
                    merged = replace(merged, replace=before.replace)
                # Restart the task, which also verifies again any files that were saved.
                if not staged or self._is_saved(id):
                    return replace(old, request=merged, round=old.round + 1)
                return _widened(old, merged)
        place = old.request.to if isinstance(old.request, Get | Mirror) else next(iter(old.roots))
        raise Refused(
            f"That collection is already in {place}. To put it somewhere else, first run: lanternfish"
            f" remove {id}"
        )

    def _propose_all(self, draft: Choices, id: str, transfer: Transfer) -> None:
        assert isinstance(transfer.request, Share | Publish)
        draft.drop_pending_rules(id)
        stated = {transfer.roots[path]: asked for path, asked in rules_by_path(transfer.request).items()}
        # Process outer folders first, so that an inner path can override their exclusions.
        for root in sorted(stated):
            self._propose(draft, id, root, stated[root])

    def _propose(self, draft: Choices, id: str, root: str, asked: SelectionRules) -> None:
        """Applies a request's rules to one path.

        New exclusions take effect immediately. Exclusions that the request removes stay in effect until its
        new link has been issued.
        """
        wanted = self.rules_for(draft, root, asked)
        path = replace(
            draft.paths.get(hashed_key(root), SharedPathRecord()).located_at(root),
            proposal=None,
            doubted=False,
        )
        earlier = (path.rules and path.rules.exclude) or ()
        draft.drop_overrides({(root, pattern) for pattern in wanted.exclude or () if pattern not in earlier})
        bars = draft.effective_rules(root, wanted, id).barred_by if asked.lifts_exclusions else ()
        waived = (*path.waived, *((id, bar) for bar in bars))[-MAX_EXCLUSION_OVERRIDES:]
        if (wanted, waived) != (path.rules, path.waived):
            rules = stricter(wanted, path.rules or UNCHANGED_RULES)
            path = replace(path, rules=rules, proposal=PendingRules(id, wanted, waived))
        draft.paths[hashed_key(root)] = path

    def _remove(self, draft: Choices, id: str, places: Collection[str]) -> None:
        transfer = draft.transfers.pop(id)
        draft.resume_data.pop(id, None)
        draft.drop_pending_rules(id)
        for place in places:
            draft.schedules.pop(place, None)
        # When the daemon's share is removed, forget its links so that sharing the path again does not revive
        # them. A program that uses the Python interface keeps its links when it stops sharing.
        if self.database.for_daemon and isinstance(transfer.request, Share):
            [root] = transfer.roots.values()
            sharers = (one for one in draft.transfers.values() if isinstance(one.request, Share))
            if (path := draft.paths.get(hashed_key(root))) and all(
                root not in one.roots.values() for one in sharers
            ):
                draft.paths[hashed_key(root)] = replace(
                    path, links=tuple(one for one in path.links if one.listed)
                )

    @contextlib.contextmanager
    def _using_reserve(self) -> Iterator[None]:
        if self.database.for_daemon:
            (self.home.path / DISK_RESERVE_FILE).unlink(missing_ok=True)
        try:
            yield
        finally:
            self._make_reserve()

    def _make_reserve(self) -> None:
        if self.database.for_daemon:
            with contextlib.suppress(OSError):
                system.touch_private(self.home.path / DISK_RESERVE_FILE)
                system.write(
                    self.home.path / DISK_RESERVE_FILE, 0, os.urandom(DISK_RESERVE_BYTES), DISK_RESERVE_BYTES
                )

    def _is_saved(self, id: str) -> bool:
        return bool((resume_data := self.resume_data.get(id)) and resume_data.saved)


def _roots_of(request: Share | Publish) -> dict[str, str]:
    return {path: str(LOCAL.resolve(Path(path))) for path in rules_by_path(request)}


def _same_as(choices: Choices, request: TransferRequest) -> str | None:
    """Returns the id of the existing transfer that a request repeats or conflicts with, if any."""
    for id, transfer in choices.transfers.items():
        match request, transfer.request:
            case Publish(), Publish():
                return id
            case Share(path=path), Share(path=other) if path == other:
                return id
            case Get(link=link) | Mirror(link=link), _ if link == choices.link_of(transfer):
                return id
    return None


def _union(files: Sequence[int] | None, more: Sequence[int] | None) -> list[int] | None:
    return None if files is None or more is None else sorted({*files, *more})


def _widened(transfer: Transfer, request: Get) -> Transfer:
    """Updates a download's request, and restarts its task if necessary.

    A download that has fetched only its file list takes its first selection of files without restarting.
    """
    before = transfer.request
    assert isinstance(before, Get)
    goes_on = request == (
        replace(before, files=request.files) if before.files == [] and not before.only else before
    )
    return replace(transfer, request=request, round=transfer.round + (not goes_on))
