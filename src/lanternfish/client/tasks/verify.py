"""Runs one fixity check, which verifies stored files against their hashes and can repair them.

The `verify` command and the daemon's scheduled checks both use this module.
"""

import contextlib
from collections.abc import Container, Iterable, Iterator
from dataclasses import replace
from datetime import UTC, datetime
from functools import partial
from pathlib import Path
from typing import Any

from lanternfish import system
from lanternfish.archive.downloads import as_spelled_on_disk, download_reached_by
from lanternfish.archive.fixity import (
    baseline_version,
    check_fixity,
    corrupted_added_files,
    damaged_files_outside_baseline,
    error_for_accepting_corruption,
    files_differing_from_latest_link,
    has_fixity_record,
    load_expected_collection,
    load_outdated_links,
    save_outdated_links,
)
from lanternfish.archive.fixity_log import MAX_ORDER_DIGITS, FixityLog
from lanternfish.archive.repair import (
    CollectionRepair,
    FileVersion,
    corrupted_since_shared,
    files_possibly_edited_by_user,
    listen_for_acceptances,
    locked_for_change,
    note_acceptances,
    place_of,
    refresh_saved_mtimes,
    tell_repairs_of_acceptance,
    versions_in,
)
from lanternfish.client.events import FixityCheckLogged, WaitingEvent
from lanternfish.client.task import OneShotTask, user_message_for_error
from lanternfish.client.tasks.one_shots import PatienceExhaustedError, fetch_copies
from lanternfish.directory import Side
from lanternfish.host import Semaphore, no_op_callback
from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.database import Database
from lanternfish.library.library import Library
from lanternfish.library.link_order import (
    Objection,
    files_shared_since_own_link,
    find_objections,
    latest_first,
    latest_link_marks,
    overlapping_link_marks,
)
from lanternfish.library.links import (
    describe_corruption_known_to_other_shares,
    earlier_manifests,
    last_shared_manifest_and_rules,
    latest_links_overlapping,
)
from lanternfish.library.requests import FixityCheckOptions
from lanternfish.library.validation import with_absolute_log_path
from lanternfish.manifest import Manifest, shown
from lanternfish.runtime.errors import Refused
from lanternfish.runtime.home import Home
from lanternfish.store import (
    LOCAL_DISK,
    FileSelectionRules,
    LocalCollection,
    PartialCopySize,
    SharedPath,
    StoreError,
    disks_of,
    download_saved_at_path,
    join_manifest_path,
    partial_copy_size,
    staging_folder_name,
    to_manifest_names,
)
from lanternfish.store.disk import FileStat
from lanternfish.store.hashes import refresh_cached_mtimes
from lanternfish.store.place import Place, settle_places_in
from lanternfish.store.selection import join_truncated
from lanternfish.store.source import matches_merkle_root
from lanternfish.swarm.download import disk_job_queue_name

FIXITY_LOG_NAME = "fixity.log"
FIXITY_COPIES_NAME = "fixity.copies"
FIXITY_ORDER_NAME = "fixity.order"
# These errors end a check, and are written to the log as its result.
FIXITY_CHECK_EXCEPTIONS = StoreError, Refused, OSError
FIXITY_LOG_ENTRY_PREFIX = b'{"event": '  # Every entry begins with these bytes.
# A repair asks for at most this many links, and the baseline's, since each that has no seeder costs its
# whole patience.
MAX_LINKS_TRIED_FOR_REPAIR = 4
# If there are several, each is first asked for only this long, so that a dead link delays a live one little.
FIRST_REPAIR_PATIENCE_S = 20.0
# A scheduled check that could not finish is repeated after at least this long, and this many times as long
# as it took.
MIN_RETRY_PAUSE_S = 60
RETRY_PAUSE_FACTOR = 10

FixityLogEntry = dict[str, Any]  # One line of the fixity log, which is a JSON object.


async def inspect(path: Path, options: FixityCheckOptions, one_shot: OneShotTask) -> None:
    """Checks a path. It waits only for checks that use one of its disks, since another disk may hang."""
    host, client = one_shot.host, one_shot.client
    disks = await host.await_blocking_job(f"validating {path}", partial(_disks_behind, path))
    job = partial(host.await_blocking_job, queue := f"verifying {disks[0]}")
    with contextlib.ExitStack() as locks:
        for disk in sorted({*disks}):
            locks.enter_context(await _take_turn(client.fixity_locks[disk], one_shot))
        one_shot.finishes_if_abandoned = True
        inspection = await job(
            partial(FixityCheck, one_shot.client.library, path, with_absolute_log_path(options))
        )
        inspection.job_queue = queue
        try:
            one_shot.emit_event(FixityCheckLogged(await job(inspection.verify_and_log)))
            if inspection.to_repair:
                with await _take_turn(client.repair_lock, one_shot):
                    await repair(inspection, one_shot)
            entry = await job(inspection.log_unrepaired_files)
        except FIXITY_CHECK_EXCEPTIONS as error:
            one_shot.side = None
            entry = await job(partial(inspection.log_failure, error))
        if entry:
            one_shot.emit_event(FixityCheckLogged(entry))


def _disks_behind(path: Path) -> list[str]:
    with contextlib.suppress(*FIXITY_CHECK_EXCEPTIONS):  # The check itself reports what is wrong.
        path = LOCAL_DISK.resolve(path)
    return disks_of(path)


async def _take_turn(lock: Semaphore, one_shot: OneShotTask) -> contextlib.AbstractContextManager[None]:
    if lock.is_full:
        one_shot.emit_event(WaitingEvent("queue", "another check is running", None))
    return await lock.acquire()


async def repair(inspection: "FixityCheck", one_shot: OneShotTask) -> None:
    """Repairs the damaged files from each link that has them in turn, until none is left."""
    refusals: list[Refused] = []
    for source, patience in inspection.repair_attempts():
        try:
            await _repair_from(source, patience, inspection, one_shot)
        except Refused as error:
            refusals.append(error)
            if one_shot.abandoned:
                break
    one_shot.side = None
    if entry := await one_shot.host.await_blocking_job(inspection.job_queue, inspection.log_repair):
        one_shot.emit_event(FixityCheckLogged(entry))
    if refusals and not inspection.is_repaired:
        is_exhausted = all(isinstance(one, PatienceExhaustedError) for one in refusals)
        inspection.has_waited_in_vain = is_exhausted and not one_shot.abandoned
        raise refusals[-1]


async def _repair_from(
    source: LocalCollection, patience: float, inspection: "FixityCheck", one_shot: OneShotTask
) -> None:
    """Downloads intact copies of damaged files to a scratch folder, and then swaps them into place."""
    host, uri = one_shot.host, source.manifest.uri
    job = partial(host.await_blocking_job, inspection.job_queue)
    with one_shot.client.paused_for_repair(str(uri)):
        # Wait until the stopped download has closed its files, which it does in its last job.
        await host.await_blocking_job(disk_job_queue_name(uri), no_op_callback)
        if (file_repair := await job(partial(inspection.prepare_repair, source))) is not None:
            if one_shot.abandoned:
                raise Refused("the files were not repaired, because the repair was stopped")
            one_shot.side = Side.DOWNLOAD
            one_shot.client.reconcile_tasks(host.now)
            await fetch_copies(uri, file_repair.scratch, file_repair.files, patience, one_shot)
            one_shot.side = None
        await job(partial(inspection.finish_repair, source, file_repair))


def open_fixity_log(home: Home, options: FixityCheckOptions) -> FixityLog:
    path = Path(options.log) if options.log else home.ensure_folder() / FIXITY_LOG_NAME
    if (
        options.log
        and path.is_file()
        and LOCAL_DISK.read(LOCAL_DISK.resolve(path), 0, len(FIXITY_LOG_ENTRY_PREFIX))
        not in (b"", FIXITY_LOG_ENTRY_PREFIX)
    ):
        raise Refused(f"{shown(path)} exists and is not a log of checks. Name another file with --log.")
    system.ensure_owner_only_file(path)
    path.touch()  # Fail now if the log cannot be written, and not after hours of reading.
    return FixityLog(path)


def logs_read_by_daemon(home: Home, choices: LibrarySnapshot) -> list[Path]:
    others = {one.options.log for one in choices.schedules.values() if one.options.log}
    return [home.path / FIXITY_LOG_NAME, home.path / FIXITY_COPIES_NAME, *map(Path, sorted(others))]


def next_entry_order(home: Home, logs: Iterable[Path]) -> int:
    """Returns a number above that of every entry that this home has written, to whichever log.

    The home's counter may have been restored or left unwritten, so the clock and the `logs` count too.
    """
    order = max(int(datetime.now(UTC).timestamp() * 1000), *(FixityLog(log).last_order() + 1 for log in logs))
    with contextlib.suppress(OSError, ValueError):
        # A longer number is damage. Its successor might also be passed over when the logs are searched.
        if len(counter := (home.path / FIXITY_ORDER_NAME).read_bytes()) < MAX_ORDER_DIGITS:
            order = max(order, int(counter) + 1)
    with contextlib.suppress(OSError, Refused):
        home.write_file_atomically(FIXITY_ORDER_NAME, str(order))
    return order


def fixity_check_passed(last: FixityLogEntry) -> bool:
    return last["event"] != "failed" and last.get("intact") is not False


def next_check_due_time(last_check: str | None, every: float, unix_time: float) -> float:
    """Returns the Unix time at which the next scheduled check is due, or 0 if there has been no check.

    The time is computed from the log, so a restart neither skips a check nor runs one early. A date that
    cannot be read counts as no check.
    """
    try:
        return due_time_after(datetime.fromisoformat(last_check or "").timestamp(), every, unix_time)
    except (ValueError, OverflowError, OSError):
        return 0


def due_time_after(checked_at: float, every: float, unix_time: float) -> float:
    """A check that is dated in the future was made under a wrong clock, so the next one is due now."""
    return checked_at + every if checked_at <= unix_time else 0


def pause_before_retry(last_pause: float, took: float, every: float) -> float:
    """Returns the wait after a check that could not finish. It doubles, so a lasting fault costs little."""
    return min(every, max(MIN_RETRY_PAUSE_S, 2 * last_pause, RETRY_PAUSE_FACTOR * took))


class FixityCheck:
    """The steps of a fixity check that need no network.

    Each step blocks on the disk, so it must run as a job. Most steps return the entry that they have logged.
    """

    holding: LocalCollection
    job_queue = "verifying"  # The queue for these steps. A daemon has one for each disk.

    def __init__(self, library: Library, path: Path, options: FixityCheckOptions) -> None:
        self.options = options
        self.to_repair: list[int] = []
        # A repair that has waited in vain for a seeder has done all that it can, unlike any other failure.
        self.has_waited_in_vain = False
        self._library = library
        self._path = path
        self._log = open_fixity_log(library.home, options)
        self._ordered_logs = {self._log.path, *logs_read_by_daemon(library.home, _with_schedules(library))}
        self._cache = library.home.ensure_folder("hashes")
        self._rules: FileSelectionRules | None = None
        self._accepted: list[str] = []
        self._left_alone: list[int] = []
        self._objections: dict[int, Objection] = {}  # Those of them that overlapping shares protect.
        # Those that look corrupted, but that an overlapping share gave out as edits which kept their dates.
        self._overwritten: dict[int, Objection] = {}
        self._versions: dict[int, FileVersion] = {}  # The version that a repair restores, for each file.
        # Damaged files that cannot be downloaded, because the latest link does not include them.
        self._unlinked: list[int] = []
        self._superseded: list[int] = []  # Files that match the baseline, but not the latest link.
        self._uncovered: list[str] = []  # Damaged files of the latest link that the baseline cannot hold.
        self._forgotten: list[str] = []  # Damaged files that are in neither the baseline nor any link.
        # The names of the added files that are to be repaired, by numbers beyond the baseline's indexes.
        self._added: dict[int, str] = {}
        # The links that have some of the files to repair, in the order in which they are tried.
        self._sources: list[LocalCollection] = []
        # The latest links of the shares inside and around the path. They are loaded only if it has changed.
        self._overlapping: list[LocalCollection] = []
        self._attempts: list[CollectionRepair] = []
        self._repaired: set[FileVersion] = set()
        # What the decision to repair rests on: the baseline, the path's links, and each file's size and date.
        self._premise: object = None
        self._links_as_checked: frozenset[str] = frozenset()
        self._undoes_edits = False
        self._as_checked: dict[Path, FileStat | None] = {}
        self._label = datetime.now(UTC).strftime("%Y-%m-%dT%H.%M.%S.%fZ")
        self._kept: Path | None = None
        self._subject = {} if (root := LOCAL_DISK.resolve(path)) == path else {"root": str(root)}

    def verify_and_log(self) -> FixityLogEntry:
        path, options, baselines = self._path, self.options, self._library.home.ensure_folder("fixity")
        root = LOCAL_DISK.resolve(path)
        for place in as_spelled_on_disk(path), root:
            Place(LOCAL_DISK, place).settle()
            settle_places_in(place.parent)
        if options.insist:  # Only such a repair undoes edits.
            listen_for_acceptances(path, baselines)
        first = not (options.accept or has_fixity_record(path, baselines))
        shared, rules = last_shared_manifest_and_rules(self._library, as_spelled_on_disk(path))
        self._rules = rules
        overlapping = overlapping_link_marks(self._library.database.choices, root)
        self._links_as_checked = latest_link_marks(self._library.database.choices, root)
        saved = self._saved_download()
        issued = self._library.database.choices.issued_links_of_path(str(root))
        is_current = not (saved and issued) or issued[0].download == _link_of(saved)
        # Accepting takes the lock, so that a repair either sees the new baseline or has already finished.
        with locked_for_change(path) if options.accept else contextlib.nullcontext():
            self.holding = load_expected_collection(
                path,
                baselines,
                self._cache,
                accept=options.accept,
                shared=shared,
                is_shared_current=is_current,
                earlier=earlier_manifests(self._library, as_spelled_on_disk(path)),
                rules=rules,
                before_accepting=self._before_accepting,
                before_first_record=self._refuse_to_record_corruption,
            )
        if options.accept or options.insist:
            note_acceptances(path, baselines)
        self._premise = self._acceptance_version(), shared and shared.uri, _link_of(saved)
        # Record which download was checked, so that the result is not shown for another edition at the same
        # path.
        if download := self.holding if self.holding.downloaded else saved:
            self._subject["download"] = staging_folder_name(download.manifest.uri)
        findings = check_fixity(self.holding)
        if not findings.damaged_or_missing_files:
            save_outdated_links(path, baselines, overlapping)
        if shared and is_current and not self.holding.downloaded:
            self._uncovered = damaged_files_outside_baseline(self.holding, shared)
        own = [name for name in findings.added if not (rules and rules.omits_path(tuple(name.split("/"))))]
        self._forgotten = corrupted_added_files(root, sorted({*own}.difference(self._uncovered)), self._cache)
        repairable: dict[str, FileVersion] = {}
        if own or findings.damaged_or_missing_files:
            self._overlapping = [*latest_links_overlapping(self._library, root)]
            added = {join_manifest_path(root, *name.split("/")): name for name in own}
            corrupted = self._versions_before_corruption(self._overlapping, added)
            repairable = {added[at]: one for at, one in corrupted.items() if added[at] not in self._uncovered}
            self._forgotten = sorted({*self._forgotten, *repairable})
        if _link_of(self._saved_download()) != _link_of(saved):
            raise StoreError("the collection was updated or removed during the check; verify again")
        if not is_current and issued[0].download is not None:
            shared = None  # The link was issued before an update, so it says nothing about the present files.
        superseded = files_differing_from_latest_link(path, baselines, self.holding, shared)
        self._superseded = sorted({*superseded}.difference(findings.damaged_or_missing_files))
        if options.accept:
            self._left_alone = findings.damaged_or_missing_files
        elif options.repair and (findings.damaged_or_missing_files or repairable):
            self._plan_repair(findings.damaged_or_missing_files, repairable, shared, saved)
            if self.to_repair:  # The repair may fail, and the check then goes no further.
                self._refresh_dates()
        # The first check of files that were never shared has no earlier hashes to compare with, so it cannot
        # call them intact.
        compared = not first or shared is not None
        is_damaged = (
            findings.damaged_or_missing_files or self._superseded or self._uncovered or self._forgotten
        )
        manifest, files = self.holding.manifest, self.holding.files
        return self._record(
            "checked",
            intact=False if is_damaged else compared or None,
            first=first,
            file_count=len(files),
            bytes=sum(manifest.files[file].size for file in files),
            damaged=self._names(findings.damaged + self._superseded) + self._uncovered + self._forgotten,
            missing=self._names(findings.missing),
            added=own,
            **({"accepted": self._accepted} if options.accept else {}),
            is_unfinished=bool(self.to_repair),
            left_out=len(findings.added) - len(own),
            part=self._part(),
        )

    def _refresh_dates(self) -> None:
        refresh_cached_mtimes(LOCAL_DISK, LOCAL_DISK.resolve(self.holding.path), self._cache)
        for link in self._overlapping:
            refresh_cached_mtimes(LOCAL_DISK, link.path, self._cache)
        if saved := self._saved_download():
            refresh_saved_mtimes(saved)

    def _saved_download(self) -> LocalCollection | None:
        return download_reached_by(self._path)

    def _refuse_to_record_corruption(self, found: SharedPath) -> None:
        if corruption := describe_corruption_known_to_other_shares(self._library, found):
            raise StoreError(f"nothing was recorded: {corruption} and verify again")

    def _before_accepting(self, changed: list[str]) -> None:
        self._refuse_unseen_changes(changed)
        self._refuse_corruption_in_overlapping_shares({*changed})
        tell_repairs_of_acceptance(self._path)
        self._accepted = changed

    def _refuse_corruption_in_overlapping_shares(self, changed: set[str]) -> None:
        root, rules = LOCAL_DISK.resolve(self._path), self._rules

        def is_recorded(place: Path) -> bool:
            if not place.is_relative_to(root):
                return False
            parts = to_manifest_names(place.relative_to(root).parts)
            return "/".join(parts) in changed or not (parts and rules and rules.omits_path(parts))

        links = [*latest_links_overlapping(self._library, root)]
        corrupted = corrupted_since_shared(links, is_recorded, self._cache)
        # The path's own link may have given out the present content, as a confirmed edit.
        if corrupted and (shared := last_shared_manifest_and_rules(self._library, root)[0]):
            own = LocalCollection(root, shared, range(len(shared.files)))
            corrupted = corrupted_since_shared([own, *links], corrupted.__contains__, self._cache)
        if corrupted:
            raise error_for_accepting_corruption(map(shown, corrupted))

    def _refuse_unseen_changes(self, changed: list[str]) -> None:
        if self.options.seen is not None and (unseen := sorted({*changed}.difference(self.options.seen))):
            raise StoreError(
                f"{join_truncated(unseen, 3)} changed too, or went missing, after the last check, so nothing"
                " was done; check again, and then decide"
            )

    def _plan_repair(
        self,
        damaged: list[int],
        added: dict[str, FileVersion],
        shared: Manifest | None,
        saved: LocalCollection | None,
    ) -> None:
        """Decides which damaged files to repair, and from which links to download them.

        `added` has the corrupted files that are not in the baseline, but in an overlapping share's link.
        """
        holding, files, rules = self.holding, self.holding.manifest.files, self._rules
        latest = {file: index for index, file in enumerate(shared.files)} if shared else {}
        expected = versions_in(holding, damaged)
        self._as_checked = {
            one.place: LOCAL_DISK.stat(one.place) for one in (*expected.values(), *added.values())
        }
        self._left_alone = files_possibly_edited_by_user(holding, damaged, self._cache, saved)
        self._overwritten = self._find_objections({*damaged} - {*self._left_alone}, look_corrupted=True)
        # Even when the user insists on a repair, a change that the user has since shared is not undone.
        if self.options.insist:
            self._refuse_unseen_changes(self._names(self._left_alone))
            changed = [file for file in self._left_alone if shared and files[file] not in latest]
            kept = {file for file in changed if not (rules and rules.omits_path(files[file].path))}
            kept -= files_shared_since_own_link(self._library, holding, kept)
            self._objections = self._find_objections({*self._left_alone} - kept)
            kept.update(self._objections)
            self._undoes_edits = not kept.issuperset(self._left_alone)
            self._left_alone = sorted(kept)
        self._versions = {file: expected[file] for file in sorted({*damaged}.difference(self._left_alone))}
        # An edit that has been corrupted since it was shared is restored to the shared version. The edit
        # itself is still reported, until the owner accepts it.
        root = LOCAL_DISK.resolve(holding.path)
        own = [LocalCollection(root, shared, range(len(shared.files)))] if shared else []
        edited = {expected[file].place: file for file in self._left_alone}
        corrupted = self._versions_before_corruption(own + self._overlapping, edited)
        self._versions |= {edited[place]: version for place, version in corrupted.items()}
        for file, objection in self._overwritten.items():
            del self._versions[file]
            if objection.version_to_restore:
                self._versions[file] = objection.version_to_restore
        self._left_alone = sorted({*self._left_alone, *self._overwritten})
        self._added = dict(enumerate(sorted(added), len(files)))
        self._versions |= {number: added[name] for number, name in self._added.items()}
        wanted = {*self._versions.values()}
        # Prefer the link from which the files were downloaded, because it has more seeders.
        links = [holding] if holding.downloaded else [saved] if saved else []
        for manifest in filter(None, [shared, *earlier_manifests(self._library, holding.path)]):
            if all(manifest.uri != link.manifest.uri for link in links):
                links.append(LocalCollection(holding.path, manifest, range(len(manifest.files))))
        sources = [link for link in links if _with_only(link, wanted).files]
        has_own_source = bool(sources)
        # Another path's link is asked only for what this path's links lack.
        wanted -= _versions_held_by(sources, wanted)
        sources += [link for link in self._overlapping if _with_only(link, wanted).files]
        self._sources = sources[:MAX_LINKS_TRIED_FOR_REPAIR]
        # The same files give the same link everywhere, so somebody may be sharing the baseline itself.
        if not has_own_source and _with_only(holding, wanted).files:
            self._sources.append(holding)
        linked = _versions_held_by(self._sources, {*self._versions.values()})
        self._unlinked = sorted(file for file, version in self._versions.items() if version not in linked)
        self.to_repair = sorted(self._versions.keys() - self._unlinked)

    def _versions_before_corruption(
        self, links: list[LocalCollection], places: Container[Path]
    ) -> dict[Path, FileVersion]:
        """After an edit that kept a file's size and date, several links fit the file. The latest counts."""
        ordered = latest_first(self._library.database.read_snapshot(), links)
        return corrupted_since_shared(ordered, places.__contains__, self._cache)

    def _find_objections(self, files: set[int], *, look_corrupted: bool = False) -> dict[int, Objection]:
        outdated = load_outdated_links(self._path, self._library.home.ensure_folder("fixity"))
        return find_objections(self._library, self.holding, files, outdated, look_corrupted=look_corrupted)

    def repair_attempts(self) -> Iterator[tuple[LocalCollection, float]]:
        """Yields each link with those of its files that are still to be repaired, and how long to wait."""
        whole = self.options.patience
        is_hurried = len(self._sources) > 1 and whole > FIRST_REPAIR_PATIENCE_S
        for patience in [FIRST_REPAIR_PATIENCE_S, whole] if is_hurried else [whole]:
            for link in self._sources:
                wanted = {self._versions[file] for file in self.to_repair} - self._repaired
                if (source := _with_only(link, wanted)).files:
                    yield source, patience

    @property
    def is_repaired(self) -> bool:
        return len(self._repaired) == len(self.to_repair)

    def prepare_repair(self, source: LocalCollection) -> CollectionRepair | None:
        """Prepares the repair, or returns None if the collection's download has already fixed the files."""
        if not (files := check_fixity(source).damaged_or_missing_files):
            return None
        rules, checked = self._rules, None
        if any(link.path == source.path for link in self._overlapping):
            rules, checked = last_shared_manifest_and_rules(self._library, source.path)[1], self.holding
        file_repair = CollectionRepair(source, files, self._cache, rules, self._as_checked, checked)
        self._attempts.append(file_repair)
        file_repair.salvage_intact_pieces()
        return file_repair

    def finish_repair(self, source: LocalCollection, file_repair: CollectionRepair | None) -> None:
        if file_repair:
            self._kept = file_repair.swap_in_repaired_files(self._label, self._refuse_if_owner_has_decided)
        self._repaired.update(versions_in(source, source.files).values())

    def _refuse_if_owner_has_decided(self) -> None:
        """Stops a repair if the owner has accepted, shared or updated the folder since the check."""
        shared, _ = last_shared_manifest_and_rules(self._library, as_spelled_on_disk(self._path))
        overlapping = latest_links_overlapping(self._library, LOCAL_DISK.resolve(self._path))
        new_links = [one for one in overlapping if _link_of(one) not in map(_link_of, self._overlapping)]
        # What was taken for corruption may since have been confirmed as an edit that kept its date.
        wanted = {one.place: one for one in self._versions.values() if one not in self._repaired}
        is_shared_elsewhere = any(
            self.options.insist
            or (wanted.get(one.place, one) != one and matches_merkle_root(LOCAL_DISK, *one))
            for link in new_links
            for one in versions_in(link, link.files).values()
        )
        # A link that is issued again shares the removal or reversal of whatever it lacks.
        marks = latest_link_marks(self._library.database.choices, LOCAL_DISK.resolve(self._path))
        if (
            is_shared_elsewhere
            or (self._undoes_edits and not marks <= self._links_as_checked)
            or (
                self._acceptance_version(),
                shared and shared.uri,
                _link_of(self._saved_download()),
            )
            != self._premise
        ):
            raise StoreError(
                "the folder was accepted, shared or updated meanwhile, so nothing was repaired; verify again"
            )

    def _acceptance_version(self) -> object:
        baseline = baseline_version(self._path, self._library.home.ensure_folder("fixity"))
        return baseline, place_of(self._path).acceptance_mark()

    def log_repair(self) -> FixityLogEntry | None:
        """Logs the files that have been repaired, if there are any."""
        if not self._repaired:
            return None
        for attempt in self._attempts if self.is_repaired else ():
            attempt.discard_scratch()
        return self._record(
            "repaired",
            is_unfinished=not self.is_repaired,
            files=self._names([file for file in self.to_repair if self._versions[file] in self._repaired]),
            kept_in=str(self._kept) if self._kept and self._kept.exists() else None,
            part=self._part(),
        )

    def log_unrepaired_files(self) -> FixityLogEntry | None:
        """Logs a failure that names any changed or damaged files that were not repaired."""
        self._refresh_dates()
        if names := self._names(self._superseded):
            message = (
                f"you have shared another version of {join_truncated(names, 3)}, and the earlier one is back;"
                " restore the later one, or share the folder again"
            )
            return self._record("failed", message=message, changed=names + self._names(self._left_alone))
        if self._uncovered:
            message = (
                f"{join_truncated(self._uncovered, 3)} differs from the latest link, and cannot be repaired"
                " while its name conflicts with an earlier file's; restore it from a backup"
            )
            return self._record("failed", message=message, changed=self._uncovered)
        if names := self._names(self._unlinked) + sorted({*self._forgotten} - {*self._added.values()}):
            listed = join_truncated(names, 3)
            message = f"{listed} is not part of its latest link, so it must be restored from a backup"
            return self._record("failed", message=message, changed=names + self._names(self._left_alone))
        if not (names := self._names(self._left_alone)):
            return None
        if self.options.accept:
            message = (
                f"{join_truncated(names, 3)} changed while the size and date did not, which usually means"
                " corruption; repair that by verifying without --accept, or `touch` the file and accept again"
            )
            return self._record("failed", message=message)
        if doubted := {file: one for file, one in self._objections.items() if not one.is_shared_since}:
            other = doubted[min(doubted)].shared_path
            refused = self._names(sorted(file for file, one in doubted.items() if one.shared_path == other))
            message = (
                f"{join_truncated(refused, 3)} was not restored, because the link of {shown(other)} has"
                " another version of it, or none, and may be your later decision; `get` the link that has the"
                " version you want into another folder and copy it back, or accept the change with --accept"
            )
        elif self._overwritten:
            other = self._overwritten[min(self._overwritten)].shared_path
            kept = self._names(
                sorted(file for file, one in self._overwritten.items() if one.shared_path == other)
            )
            message = (
                f"{join_truncated(kept, 3)} changed while the size and date did not, but you have shared the"
                f" change through {shown(other)}, so it was not undone; to keep it, `touch` the file and"
                " verify with --accept; if it is corruption, `get` the earlier link into another folder, copy"
                " the file back, and share again"
            )
        elif self.options.insist:
            message = (
                f"{join_truncated(names, 3)} changed and you have shared it since, so the change was not"
                " undone; keep it with --accept"
            )
        else:
            message = (
                f"{join_truncated(names, 3)} may have been changed on purpose, so nothing was undone there;"
                " keep the changes with --accept, or undo them with --repair"
            )
        return self._record("failed", message=message, changed=names)

    def log_failure(self, error: Exception) -> FixityLogEntry:
        is_unfinished = not self.has_waited_in_vain
        return self._record("failed", is_unfinished=is_unfinished, message=user_message_for_error(error))

    def _part(self) -> PartialCopySize | None:
        """Returns the size of the copy if it holds only some of the collection's files, or None.

        A partial download is still partial after the user has accepted edits to it, although it is then
        checked against its own recorded hashes.
        """
        holding = (
            self.holding
            if self.holding.downloaded
            else download_saved_at_path(self.holding.path) or self.holding
        )
        return partial_copy_size(holding.manifest, holding.files)

    def _names(self, files: list[int]) -> list[str]:
        return [self._added.get(file) or "/".join(self.holding.manifest.files[file].path) for file in files]

    def _record(self, event: str, *, is_unfinished: bool = False, **fields: Any) -> FixityLogEntry:
        """Logs an entry. One that leaves reading or a repair still to be done does not satisfy a schedule."""
        if is_unfinished:
            fields["unfinished"] = True
        with self._library.fixity_log_lock:
            return self._append(event, fields)

    def _append(self, event: str, fields: dict[str, Any]) -> FixityLogEntry:
        entry = {
            "event": event,
            "time": datetime.now(UTC).isoformat(timespec="seconds"),
            "path": str(self._path),
            "order": next_entry_order(self._library.home, self._ordered_logs),
        } | self._subject
        self._log.append_entry(entry | fields)
        # The daemon may never read another log. And a damaged line voids all passes until one follows it.
        for name in FIXITY_COPIES_NAME, FIXITY_LOG_NAME:
            own = FixityLog(self._library.home.path / name)
            with contextlib.suppress(OSError):  # A full home must not stop a check that has another log.
                if (self.options.log and name == FIXITY_COPIES_NAME) or own.ends_with_damage():
                    own.append_entry(entry | fields)
        return entry | fields


def _with_schedules(library: Library) -> LibrarySnapshot:
    """Returns the user's choices with the schedules, which only a daemon has already loaded."""
    database = library.database
    with contextlib.suppress(OSError, Refused):
        if not database.for_daemon and database.path.exists():
            return Database(library.home, for_daemon=True, is_onlooker=True).read_snapshot()
    return database.choices


def _link_of(collection: LocalCollection | None) -> str | None:
    return str(collection.manifest.uri) if collection else None


def _versions_held_by(links: list[LocalCollection], wanted: set[FileVersion]) -> set[FileVersion]:
    return {one for link in links for one in versions_in(link, _with_only(link, wanted).files).values()}


def _with_only(link: LocalCollection, wanted: set[FileVersion]) -> LocalCollection:
    contents = {version.root for version in wanted}
    alike = versions_in(link, (file for file in link.files if link.manifest.files[file].root in contents))
    return replace(link, files=[file for file, version in alike.items() if version in wanted])
