"""Checks one path against its record, plans its repair, and logs the result. Everything here blocks."""

import contextlib
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import replace
from datetime import UTC, datetime
from itertools import chain, compress
from pathlib import Path
from typing import Any

from msgspec import structs

from lanternfish.archive.bags import require_valid_bags
from lanternfish.archive.consent import RepairConsent, withdraw_consent_to_repair
from lanternfish.archive.copies import other_mirrored_editions
from lanternfish.archive.downloads import as_spelled_on_disk, download_reached_by, record_folder_of
from lanternfish.archive.fixity import (
    FixityResult,
    check_fixity,
    corrupted_added_files,
    damaged_files_outside_manifest,
    error_for_accepting_corruption,
    load_expected_collection,
)
from lanternfish.archive.inventory import Inventory, with_download
from lanternfish.archive.repair import (
    CollectionRepair,
    FileVersion,
    corrupted_since_shared,
    error_for_change_during_repair,
    locked_for_change,
    refresh_saved_mtimes,
    versions_in,
)
from lanternfish.archive.repair_plan import (
    RepairPlan,
    Restoration,
    basis_of_plans,
    change_time_of,
    expire_codes,
    find_restorations,
    is_rot_in_download,
    shared_versions_at,
)
from lanternfish.client.check_logs import (
    CheckLogWriter,
    FixityLogEntry,
)
from lanternfish.client.task import user_message_for_error
from lanternfish.client.tasks.stored_download import match_patterns
from lanternfish.library.damage import AlteredCopiesError, refuse_altered_copies
from lanternfish.library.inventories import StoredInventory, load_inventory, store_inventory
from lanternfish.library.issued_links import (
    describe_corruption_known_to_other_shares,
    earlier_manifests,
    last_shared_manifest_and_rules,
    latest_links_overlapping,
)
from lanternfish.library.library import Library
from lanternfish.library.moves import follow_places
from lanternfish.library.requests import FixityCheckOptions
from lanternfish.manifest import Manifest, shown
from lanternfish.runtime.disks import CallersDisk
from lanternfish.store import (
    LOCAL_DISK,
    FileSelectionRules,
    LocalCollection,
    PartialCopySize,
    SharedPath,
    StoreError,
    download_saved_at_path,
    join_manifest_path,
    partial_copy_size,
    staging_folder_name,
    to_manifest_names,
)
from lanternfish.store.hashes import note_damage, refresh_cached_mtimes
from lanternfish.store.place import Place, settle_places_in
from lanternfish.store.selection import join_truncated

# A repair asks for at most this many links, and the inventory's, since each that has no seeder costs its
# whole patience.
MAX_LINKS_TRIED_FOR_REPAIR = 4
# If there are several, each is first asked for only this long, so that a dead link delays a live one little.
FIRST_REPAIR_PATIENCE_S = 20.0


class FixityCheck:
    """The steps of a fixity check that need no network.

    Each step blocks on the disk, so it must run as a job. Most steps return the entry that they have logged.
    """

    holding: LocalCollection
    job_queue = "verifying"  # The queue for these steps. A daemon has one for each disk.

    def __init__(
        self, library: Library, path: Path, options: FixityCheckOptions, logs: Sequence[Path] = ()
    ) -> None:
        """`logs` is the result of `logs_of_home`, for a caller that checks many paths."""
        self.options = options
        self.to_repair: list[Restoration] = []
        self.is_repair_due = False  # From the entry that finds damage, until the one for its repair.
        # A repair that has waited in vain for a seeder has done all that it can, unlike any other failure.
        self.has_waited_in_vain = False
        self._library = library
        self._path = path
        self._log = CheckLogWriter(library, options, logs)
        self._cache = library.home.ensure_folder("hashes")
        self._repair_notes = library.home.ensure_folder("fixity")
        self._rules: FileSelectionRules | None = None
        self._accepted: list[str] = []
        self._unsound: list[str] = []  # The files that differ from the inventory.
        self._recorded: set[FileVersion] = set()  # The versions that the inventory has of them.
        self._plan = RepairPlan([], None, "")
        self._confirmed: list[Restoration] = []
        self._consent: RepairConsent | None = None
        self._unlinked: list[str] = []  # Damaged files that cannot be downloaded, because no link has them.
        self._superseded: list[int] = []  # Files that match the inventory, but not the latest link.
        self._unconfirmed: list[int] = []  # Files that match an entry for which nobody has vouched.
        self._withdrawn: list[str] = []  # Missing files that their owner had excluded, and may have deleted.
        self._uncovered: list[str] = []  # Damaged files whose names conflict with those of earlier ones.
        self._forgotten: list[str] = []  # Damaged files that are in neither the inventory nor any link.
        # The links that have some of the files to repair, in the order in which they are tried.
        self._sources: list[LocalCollection] = []
        # The latest links of the shares inside and around the path. They are loaded only if it has changed.
        self._overlapping: list[LocalCollection] = []
        self._attempts: list[CollectionRepair] = []
        self._repaired: set[FileVersion] = set()
        self._premise: tuple[Inventory, str | None]  # The inventory and the download on which a repair rests.
        self._stored: StoredInventory
        self._findings: dict[str, Any]
        self._unchanging = contextlib.ExitStack()  # Holds the files in place, until an acceptance is stored.
        self._label = datetime.now(UTC).strftime("%Y-%m-%dT%H.%M.%S.%fZ")
        self._kept: Path | None = None
        self._subject = {} if (root := LOCAL_DISK.resolve(path)) == path else {"root": str(root)}

    def verify_and_log(self) -> FixityLogEntry:
        try:
            self.verify()
            return self.commit_and_log()
        finally:
            self._unchanging.close()

    def verify(self) -> None:
        """Reads the files. It records no verdict and accepts nothing, so it may be dropped at any point."""
        path, options = self._path, self.options
        follow_places(self._library.database, [str(path)])
        root = LOCAL_DISK.resolve(path)
        for place in as_spelled_on_disk(path), root:
            Place(LOCAL_DISK, place).settle()
            settle_places_in(place.parent)
        if options.confirm and options.repair and not options.accept:
            self._consent = RepairConsent(root)
        saved = self._saved_download()
        shared, rules = last_shared_manifest_and_rules(self._library, as_spelled_on_disk(path))
        self._rules = rules
        record = self._library.database.choices.record_at(root)
        issued = record.links
        # A link says nothing about the present files if a download or a removed share has come since.
        is_outdated = record.removed_document or (saved and issued and issued[0].download != _link_of(saved))
        latest = None if is_outdated else shared
        # Accepting takes the lock, so that a repair either sees the new inventory or has already finished.
        if options.accept:
            self._unchanging.enter_context(locked_for_change(path))
        self._stored = stored = self._load_inventory()
        self.holding, inventory = load_expected_collection(
            path,
            stored.inventory,
            self._cache,
            accept=options.accept,
            may_be_empty=bool(options.only) and not options.accept,
            rules=rules,
            before_accepting=self._before_accepting,
            before_first_record=self._refuse_to_record_corruption,
        )
        self._premise = inventory, _link_of(saved)
        # The first check of files that were never shared has no earlier hashes to compare with, so it cannot
        # call them intact.
        compared = options.accept or bool(stored.inventory) or inventory.download is not None
        first = not (
            options.accept or inventory.download or (stored.inventory and stored.inventory.is_checked)
        )
        # Record which download was checked, so that the result is not shown for another edition at the same
        # path.
        if download := self.holding if self.holding.downloaded else saved:
            self._subject["download"] = staging_folder_name(download.manifest.uri)
        findings = check_fixity(self.holding)
        self._uncovered = damaged_files_outside_manifest(self.holding, inventory)
        own = [name for name in findings.added if not (rules and rules.omits_path(tuple(name.split("/"))))]
        self._forgotten = corrupted_added_files(root, sorted({*own}.difference(self._uncovered)), self._cache)
        repairable: dict[str, FileVersion] = {}
        if own or findings.damaged_or_missing_files:
            self._overlapping = [*latest_links_overlapping(self._library, root)]
            added = {join_manifest_path(root, *name.split("/")): name for name in own}
            corrupted = corrupted_since_shared(self._overlapping, added.__contains__, self._cache)
            repairable = {added[at]: one for at, one in corrupted.items() if added[at] not in self._uncovered}
            self._forgotten = sorted({*self._forgotten, *repairable})
        self._note_damage(findings.damaged)
        if _link_of(self._saved_download()) != _link_of(saved):
            raise StoreError("the collection was updated or removed during the check; verify again")
        self._superseded = self._matching(inventory.superseded if latest else (), findings)
        gone = self._names(findings.missing)
        self._withdrawn = sorted(name for name in gone if rules and rules.excludes(tuple(name.split("/"))))
        self._unconfirmed = self._matching(inventory.unconfirmed, findings)
        if findings.damaged_or_missing_files or repairable:
            self._plan_repair(findings.damaged_or_missing_files, repairable, shared, saved, latest)
            if self.to_repair:  # The repair may fail, and the check then goes no further.
                self._refresh_dates()
        is_damaged = (
            findings.damaged_or_missing_files or self._superseded or self._uncovered or self._forgotten
        )
        manifest, files = self.holding.manifest, self.holding.files
        if not (is_damaged or self.holding.downloaded):  # An earlier release may have recorded a corrupt bag.
            require_valid_bags(self.holding.path, manifest, self._cache)
        self._accepted = sorted({*self._accepted, *(name or inventory.name for name in inventory.unlogged)})
        self._findings = {
            "intact": False if is_damaged or self._unconfirmed else compared or None,
            "first": first,
            "file_count": len(files),
            "bytes": sum(manifest.files[file].size for file in files),
            "damaged": self._names(findings.damaged + self._superseded) + self._uncovered + self._forgotten,
            "missing": self._names(findings.missing),
            "added": own,
            **({"unconfirmed": self._names(self._unconfirmed)} if self._unconfirmed else {}),
            **({"accepted": self._accepted} if options.accept or self._accepted else {}),
            **({"plan": self._plan.to_json()} if self._plan.files else {}),
            "left_out": len(findings.added) - len(own),
            "part": self._part(),
        }

    def commit_and_log(self) -> FixityLogEntry:
        """Stores what `verify` has found. The inventory names what it has accepted until a log does."""
        with self._unchanging:
            self._store_inventory(unlogged=tuple(self._accepted), is_accepting=self.options.accept)
        entry = self._record("checked", is_unfinished=bool(self.to_repair), **self._findings)
        if self._accepted:
            self._store_inventory()
        self.is_repair_due = bool(self.to_repair)
        return entry

    def close(self) -> None:
        """Releases all that the check holds, at whatever step it has ended."""
        self._unchanging.close()
        self._end_consent()

    def _load_inventory(self) -> StoredInventory:
        database, path = self._library.database, self._path
        names = str(LOCAL_DISK.resolve(path)), str(as_spelled_on_disk(path)), str(path)
        return load_inventory(database, database.read_snapshot(), *names)

    def _store_inventory(self, *, unlogged: tuple[str, ...] = (), is_accepting: bool = False) -> None:
        """A plain download needs none, since its own record lists its files."""
        stored, database = self._stored, self._library.database
        new = structs.replace(self._premise[0], unlogged=unlogged)
        if (stored.digest and new == stored.inventory) or (self.holding.downloaded and not stored.inventory):
            return
        try:
            with database.transaction() as draft:
                if store_inventory(database, draft, stored, new):
                    self._stored = stored._replace(
                        digest=draft.record_at(stored.root).inventory, inventory=new
                    )
                elif is_accepting:
                    raise StoreError("the folder was shared meanwhile, so nothing was accepted; verify again")
        except OSError:
            # A full home stops only a check that has hashes to record.
            if is_accepting or not stored.inventory:
                raise

    def _matching(self, names: Iterable[str], findings: FixityResult) -> list[int]:
        """Returns the indexes of those of an inventory's files that the check has found as recorded."""
        manifest, wanted = self.holding.manifest, {*names}
        files = {*self.holding.files}.difference(findings.damaged_or_missing_files) if wanted else ()
        return sorted(
            one for one in files if "/".join(manifest.files[one].path) * manifest.is_folder in wanted
        )

    def _note_damage(self, damaged: list[int]) -> None:
        root = LOCAL_DISK.resolve(self.holding.path)
        places = {one.place for one in versions_in(self.holding, damaged).values()}
        places.update(
            join_manifest_path(root, *name.split("/")) for name in self._uncovered + self._forgotten
        )
        for top in (root, *(link.path for link in self._overlapping)) if places else ():
            note_damage(LOCAL_DISK, self._cache, top, places)

    def _refresh_dates(self) -> None:
        for root in LOCAL_DISK.resolve(self.holding.path), *(link.path for link in self._overlapping):
            refresh_cached_mtimes(LOCAL_DISK, root, self._cache)
            self._library.known_files.note_hashed(root)
        if saved := self._saved_download():
            refresh_saved_mtimes(saved)
            self._library.known_files.renew_download(str(saved.manifest.uri), record_folder_of(saved))

    def _saved_download(self) -> LocalCollection | None:
        return download_reached_by(self._path)

    def _refuse_to_record_corruption(self, found: SharedPath) -> None:
        if corruption := describe_corruption_known_to_other_shares(self._library, found):
            raise StoreError(f"nothing was recorded: {corruption} and verify again")
        try:
            refuse_altered_copies(
                self._library.known_files, found, self.options.confirm, "nothing was recorded"
            )
        except AlteredCopiesError as question:
            raise StoreError(str(question)) from None

    def _before_accepting(self, found: SharedPath, changed: list[str]) -> None:
        self._refuse_unseen_changes(changed)
        self._refuse_corruption_in_overlapping_shares({*changed})
        if altered := self._library.known_files.find_altered(found):
            raise error_for_accepting_corruption(map(shown, altered))
        # What is no change to this home's inventory may be one to another's.
        withdraw_consent_to_repair(found)
        self._accepted += changed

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
        latest: Manifest | None,
    ) -> None:
        """Decides which damaged files to repair now, and which to leave to a person's confirmation.

        `added` has the corrupted files that are not in the inventory, but in an overlapping share's link.
        """
        holding, options = self.holding, self.options
        self._unsound, self._recorded = self._names(damaged), {*versions_in(holding, damaged).values()}
        links = self._with_own_link(shared, self._overlapping)
        found = find_restorations(holding, damaged, added, links, saved, self._cache)
        rot = [*compress(found, is_rot_in_download(found, holding if holding.downloaded else saved))]
        matches = match_patterns(holding.manifest, [*options.only]).values()
        matched = [*chain(*matches)]
        if saved and latest:  # A published change to a download may be a redaction. Only its name undoes it.
            changed = {*saved.manifest.files}.difference(latest.files)
            matched = [file for file in matched if holding.manifest.files[file] not in changed]
        only = {*options.only, *self._names(matched)} if options.only else None
        plan = RepairPlan(found, only, basis_of_plans(holding, self._repair_notes)).without(rot)
        wanted = [*rot, *filter(plan.includes, plan.files), *plan.confirmed_by(options.confirm)]
        linked = self._find_sources({one.version for one in wanted}, shared, saved)
        unlinked = [one for one in wanted if one.version not in linked]
        self._unlinked, self._plan = sorted({one.name for one in unlinked}), plan.without(unlinked)
        if options.repair and not options.accept:
            self._confirmed = self._plan.confirmed_by(options.confirm)
            self.to_repair = sorted(one for one in (*rot, *self._confirmed) if one.version in linked)
            if self._consent:
                self._consent.limit_to(one.version.place for one in self._confirmed)

    def _with_own_link(
        self, shared: Manifest | None, others: Iterable[LocalCollection]
    ) -> list[LocalCollection]:
        root = LOCAL_DISK.resolve(self.holding.path)
        return [LocalCollection(root, shared, range(len(shared.files))), *others] if shared else [*others]

    def _find_sources(
        self, wanted: set[FileVersion], shared: Manifest | None, saved: LocalCollection | None
    ) -> set[FileVersion]:
        """Chooses the links from which to download, and returns those `wanted` versions that they have."""
        holding = self.holding
        # Prefer the link from which the files were downloaded, because it has more seeders.
        links = [holding] if holding.downloaded else [saved] if saved else []
        mirrored = other_mirrored_editions(saved) if saved else []
        for manifest in filter(None, [shared, *earlier_manifests(self._library, holding.path), *mirrored]):
            if all(manifest.uri != link.manifest.uri for link in links):
                links.append(LocalCollection(holding.path, manifest, range(len(manifest.files))))
        own = [link for link in links if _with_only(link, wanted).files]
        # Another path's link is asked only for what this path's links lack.
        lacking = wanted - _versions_held_by(own, wanted)
        others = [link for link in self._overlapping if _with_only(link, lacking).files]
        self._sources = (own + others)[:MAX_LINKS_TRIED_FOR_REPAIR]
        # The same files give the same link everywhere, so somebody may be sharing the inventory itself.
        if not own and _with_only(holding, lacking).files:
            self._sources.append(holding)
        return _versions_held_by(self._sources, wanted)

    def repair_attempts(self) -> Iterator[tuple[LocalCollection, float]]:
        """Yields each link with those of its files that are still to be repaired, and how long to wait."""
        whole = self.options.patience
        is_hurried = len(self._sources) > 1 and whole > FIRST_REPAIR_PATIENCE_S
        for patience in [FIRST_REPAIR_PATIENCE_S, whole] if is_hurried else [whole]:
            for link in self._sources:
                wanted = {one.version for one in self.to_repair} - self._repaired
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
        as_checked = {one.version.place: one.found for one in self.to_repair}
        file_repair = CollectionRepair(source, files, self._cache, rules, as_checked, checked)
        file_repair.disk = CallersDisk(self.options.umask)
        self._attempts.append(file_repair)
        file_repair.salvage_intact_pieces()
        return file_repair

    def finish_repair(self, source: LocalCollection, file_repair: CollectionRepair | None) -> None:
        if file_repair:
            self._kept = file_repair.swap_in_repaired_files(self._label, self._refuse_if_owner_has_decided)
        self._repaired.update(versions_in(source, source.files).values())

    def _refuse_if_owner_has_decided(self) -> None:
        """Stops a repair if the folder has since been accepted or updated, or a file shared or edited."""
        left = {one.version.place: one for one in self.to_repair if one.version not in self._repaired}
        shared, _ = last_shared_manifest_and_rules(self._library, as_spelled_on_disk(self._path))
        overlapping = latest_links_overlapping(self._library, LOCAL_DISK.resolve(self._path))
        given = shared_versions_at(self._with_own_link(shared, overlapping), left)
        (checked, download), saved = self._premise, self._saved_download()
        now = self._load_inventory().inventory
        now = with_download(now, saved) if saved and checked.download else now or checked
        names = [one.name * ("" not in checked.files) for one in left.values()]
        is_withdrawn = self._confirmed and self._consent and not self._consent.stands()
        if (
            is_withdrawn
            or download != _link_of(saved)
            or any(now.files.get(name) != checked.files.get(name) for name in names)
            or any({*given[place]} not in (one.shared_versions, {one.version}) for place, one in left.items())
        ):
            raise StoreError(
                "the folder was accepted, shared or updated meanwhile, so nothing was repaired; verify again"
            )
        for one in self._confirmed:
            if (place := one.version.place) in left and change_time_of(place) != one.changed_at:
                raise error_for_change_during_repair(place)

    def log_repair(self) -> FixityLogEntry | None:
        """Logs the files that have been repaired, if there are any."""
        is_due, self.is_repair_due = self.is_repair_due, False
        if not (is_due and self._repaired):
            return None
        for attempt in self._attempts if self.is_repaired else ():
            attempt.discard_scratch()
        repaired = [one for one in self.to_repair if one.version in self._repaired]
        if not self._repaired.isdisjoint(one.version for one in self._confirmed):
            expire_codes(self.holding, self._repair_notes, self._label)
        self._plan = replace(
            self._plan.without(repaired), basis=basis_of_plans(self.holding, self._repair_notes)
        )
        return self._record(
            "repaired",
            is_unfinished=not self.is_repaired,
            files=[one.name for one in repaired],
            plan=self._plan.to_json(),
            kept_in=str(self._kept) if self._kept and self._kept.exists() else None,
            part=self._part(),
        )

    def log_unrepaired_files(self) -> FixityLogEntry | None:
        """Logs a failure that names any changed or damaged files that were not repaired."""
        self._end_consent()
        self._refresh_dates()
        options, repaired = self.options, {one.name for one in self.to_repair}
        # A shared edit that has been repaired still differs from the inventory, until its owner accepts it.
        as_recorded = {one.name for one in self.to_repair if one.version in self._recorded}
        left = sorted({*self._unsound} - as_recorded | {one.name for one in self._plan.files})
        left = left if options.repair or options.accept else []
        if names := self._names(self._superseded):
            message = (
                f"you have shared another version of {join_truncated(names, 3)}, and the earlier one is back;"
                " restore the later one, or share the folder again"
            )
            return self._record("failed", message=message, changed=names + left)
        if self._uncovered:
            message = (
                f"{join_truncated(self._uncovered, 3)} differs from the latest link, and cannot be repaired"
                " while its name conflicts with an earlier file's; restore it from a backup"
            )
            return self._record("failed", message=message, changed=self._uncovered)
        if names := self._names(self._unconfirmed):
            message = (
                f"an earlier release gave out several versions of {join_truncated(names, 3)}, and did not"
                " note which you meant; look at the present one, and keep it with --accept"
            )
            return self._record("failed", message=message, changed=sorted({*names, *left}))
        unlinked = self._unlinked if options.repair and not options.accept else []
        if left and left == self._withdrawn and not (options.only or options.confirm or self._forgotten):
            message = (
                f"you had excluded {join_truncated(left, 3)}, which has gone; if you deleted it, record that"
                " with --accept"
            )
            return self._record("failed", message=message, changed=left)
        if names := sorted({*self._forgotten}.difference(repaired, left).union(unlinked)):
            listed = join_truncated(names, 3)
            message = f"{listed} is not part of its latest link, so it must be restored from a backup"
            return self._record("failed", message=message, changed=sorted({*names, *left}))
        if not left:
            return None
        if options.accept:
            message = (
                f"{join_truncated(left, 3)} changed while the size and date did not, which usually means"
                " corruption; repair that by verifying without --accept, or `touch` the file and accept again"
            )
            return self._record("failed", message=message)
        message = f"{join_truncated(left, 3)} changed, and nothing is put back until you confirm a repair"
        if options.confirm and not self._confirmed:
            message += "; your confirmation was for other files, or they have changed since"
        return self._record("failed", message=message, changed=left)

    def log_failure(self, error: Exception) -> FixityLogEntry:
        self.close()
        is_unfinished = not self.has_waited_in_vain
        return self._record("failed", is_unfinished=is_unfinished, message=user_message_for_error(error))

    def _end_consent(self) -> None:
        if self._consent:
            self._consent.end()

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
        return ["/".join(self.holding.manifest.files[file].path) for file in files]

    def _record(self, event: str, *, is_unfinished: bool = False, **fields: Any) -> FixityLogEntry:
        """Logs an entry. One that leaves reading or a repair still to be done does not satisfy a schedule."""
        if is_unfinished:
            fields["unfinished"] = True
        return self._log.write(event, self._path, self._subject, fields)


def _link_of(collection: LocalCollection | None) -> str | None:
    return str(collection.manifest.uri) if collection else None


def _versions_held_by(links: list[LocalCollection], wanted: set[FileVersion]) -> set[FileVersion]:
    return {one for link in links for one in versions_in(link, _with_only(link, wanted).files).values()}


def _with_only(link: LocalCollection, wanted: set[FileVersion]) -> LocalCollection:
    contents = {version.root for version in wanted}
    alike = versions_in(link, (file for file in link.files if link.manifest.files[file].root in contents))
    return replace(link, files=[file for file, version in alike.items() if version in wanted])
