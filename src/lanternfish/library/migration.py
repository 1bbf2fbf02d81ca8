"""Imports the files in which earlier releases stored the user's choices into the database.

    library.json, progress.json   the daemon's transfers, and how far each download was
    checks.json                   the scheduled fixity checks
    catalogues.db                 the catalogues that were followed
    hashes/KEY.rules              a path's rules
    hashes/KEY.links/             the links that were given out for it
    hashes/KEY                    the first release's only record of a link

The database is renamed into place atomically, once it holds all of this. The old files are deleted only
afterwards, so a crash at any moment loses nothing.
"""

import contextlib
import json
import os
import re
import shutil
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from lanternfish import system
from lanternfish.archive.catalogue import Catalogue
from lanternfish.archive.pointer import CatalogueUri, SignedEditionPointer
from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.conversions import PlainTables, convert
from lanternfish.library.exclusion_rules import combine_rules_strictly, with_relative_exclusions
from lanternfish.library.link_documents import (
    LinkNameAndFileHashes,
    make_issued_link_record,
    rebuild_legacy_link,
)
from lanternfish.library.records import (
    SINGLE_ROW_KEY,
    PendingExclusionRules,
    PublishedCollection,
    PublishedEdition,
    ResumeData,
    SharedPathRecord,
    SubscriptionRecord,
    Transfer,
    hashed_record_key,
)
from lanternfish.library.requests import (
    DownloadRequest,
    MirrorCatalogueRequest,
    PublishCatalogueRequest,
    ShareRequest,
    TransferRequest,
)
from lanternfish.library.rows import DATABASE_FILE, TABLES, document_digest
from lanternfish.manifest import ShareUri
from lanternfish.runtime.control_socket import call_api_method, daemon_socket_path
from lanternfish.runtime.damage import DATABASE_ERRORS, is_database_corruption, quarantine_damaged_file
from lanternfish.runtime.errors import Refused
from lanternfish.runtime.home import Home
from lanternfish.runtime.units import MAX_PARSED_SIZE_BYTES
from lanternfish.store import (
    KEEP_STORED_RULES,
    LOCAL_DISK,
    FileSelectionRules,
    PartialCopySize,
    SharedPath,
)
from lanternfish.store.hashes import read_checksummed_cache
from lanternfish.wire import Malformed

# The home folder may also contain the user's own files, so an old file is deleted only if its first bytes
# match these patterns.
LEGACY_STATE_FILES = {
    "library.json": rb'\[\s*\{\s*"kind"',
    "progress.json": rb'\{"[0-9a-f]{6}": \[',
    "checks.json": rb'\{".*?":\{"terms":',
    "catalogues.db-wal": rb"\x37\x7f\x06|$",
    "catalogues.db": rb"SQLite format 3\0.*CREATE TABLE (catalogues|awaited) ",
    "edition/catalogue.json": rb'\{.*"title".*"publisher".*"collections"',
}
# The number of bytes read from the start of an old file to recognise it.
FILE_HEADER_BYTES = 8192
LEGACY_RECORD_NAME_PATTERN = re.compile(r"([0-9a-f]{32})(\.rules|\.links)?")


class _OldTransfer(msgspec.Struct):
    """One transfer as earlier releases stored it in library.json."""

    kind: str
    path: str
    id: str
    link: str | None = None
    public: bool = False
    seed: bool = False
    circuits: int | None = None
    files: list[int] | None = None
    only: list[str] = []
    paused: bool = False
    name: str | None = None
    total_bytes: int | None = None
    verified_bytes: int = 0
    saved: str | None = None
    part: PartialCopySize | None = None
    mount: str | None = None
    notice: str | None = None
    paths: list[str] = []
    links: list[str] = []
    publisher: str | None = None
    replace: str | None = None
    disk: int | None = None
    rules: FileSelectionRules = KEEP_STORED_RULES
    descriptions: dict[str, str] = {}
    choices: dict[str, FileSelectionRules] = {}


def needs_legacy_migration(home: Home) -> bool:
    return any((home.path / name).exists() for name in LEGACY_STATE_FILES) or bool(_old_records(home))


def read_legacy_state(home: Home) -> tuple[LibrarySnapshot, dict[str, bytes]]:
    """Returns the choices stored in the old files, and the documents to which they refer."""
    with contextlib.suppress(OSError):
        call_api_method(daemon_socket_path(home), "network")
        if not (home.path / DATABASE_FILE).exists():
            raise Refused(
                "An earlier release's daemon is running in this home. End it with `lanternfish stop`."
            )
    reader = _LegacyImporter(home)
    reader.import_shared_paths()
    reader.import_catalogues()
    reader.import_transfers()
    reader.import_check_schedules()
    return reader.choices, reader.documents


def delete_legacy_files(home: Home) -> None:
    """Deletes the old files after a migration. Any that cannot be deleted are ignored from then on."""
    records = [home.path / "hashes" / found[0] for found in _old_records(home) if found[2]]
    for name, beginning in LEGACY_STATE_FILES.items():
        with contextlib.suppress(OSError):
            if re.match(beginning, LOCAL_DISK.read(home.path / name, 0, FILE_HEADER_BYTES), re.DOTALL):
                (home.path / name).unlink()
    for path in records:
        with contextlib.suppress(OSError):
            shutil.rmtree(path) if path.is_dir() else path.unlink()


def _old_records(home: Home) -> list[re.Match[str]]:
    cache = home.path / "hashes"
    return list(
        filter(
            None,
            map(
                LEGACY_RECORD_NAME_PATTERN.fullmatch, LOCAL_DISK.list_folder(cache) if cache.is_dir() else []
            ),
        )
    )


class _LegacyImporter:
    """Reads an earlier release's files into a `LibrarySnapshot` value."""

    def __init__(self, home: Home) -> None:
        self.choices = LibrarySnapshot()
        self.documents: dict[str, bytes] = {}
        self._home = home
        self._cache = home.path / "hashes"

    def import_shared_paths(self) -> None:
        for key in dict.fromkeys(found[1] for found in _old_records(self._home)):
            rules_file, folder = self._cache / f"{key}.rules", self._cache / f"{key}.links"
            rules = (
                read_checksummed_cache(LOCAL_DISK, rules_file, FileSelectionRules)
                if LOCAL_DISK.stat(rules_file)
                else KEEP_STORED_RULES
            )
            names = LOCAL_DISK.list_folder(folder) if LOCAL_DISK.stat(folder) else []
            issued = []
            for name in read_checksummed_cache(LOCAL_DISK, folder / "order", list[str]) or [
                one for one in names if one != "order"
            ]:
                if document := read_checksummed_cache(LOCAL_DISK, folder / name, LinkNameAndFileHashes):
                    shared_path = SharedPath(LOCAL_DISK, Path(), *document)
                    issued.append(
                        make_issued_link_record(shared_path, name.endswith(".public"), self._add_document)
                    )
            has_early_link = (self._cache / key).exists() and not LOCAL_DISK.stat(folder)
            self.choices.paths[key] = SharedPathRecord(
                rules=rules, links=tuple(issued), has_early_link=has_early_link
            )

    def import_catalogues(self) -> None:
        if not (path := self._home.path / "catalogues.db").exists():
            return
        try:
            with contextlib.closing(system.open_sqlite_database(path)) as database:
                # Earlier releases wrote this database with exclusive locking, which needs no shared memory.
                database.execute("PRAGMA locking_mode = EXCLUSIVE")
                tables = {name for (name,) in database.execute("SELECT name FROM sqlite_master")}
                for (link,) in database.execute("SELECT link FROM awaited") if "awaited" in tables else ():
                    self.choices.catalogues[str(CatalogueUri.parse(str(link)))] = SubscriptionRecord(
                        awaited=True
                    )
                query = "SELECT key, pointer, held, document FROM catalogues"
                for key, pointer, held, document in database.execute(query) if "catalogues" in tables else ():
                    link = str(CatalogueUri(SignedEditionPointer.decode(CatalogueUri(key), pointer).key))
                    digest = None
                    # One catalogue that this release refuses must not cost the other subscriptions.
                    with contextlib.suppress(Malformed):
                        # The bytes are kept as they are, since the home may have signed them.
                        if document and Catalogue.decode(document):
                            digest = self._add_document(document)
                    awaited = link in self.choices.catalogues
                    self.choices.catalogues[link] = SubscriptionRecord(
                        pointer, int(held) if digest else None, digest, awaited
                    )
        except (*DATABASE_ERRORS, Malformed, ValueError, TypeError) as error:
            if not is_database_corruption(error):
                raise OSError(None, str(error), str(path)) from None
            quarantine_damaged_file(
                path, "Follow again any catalogue that `catalogue list` lacks.", in_place=True
            )

    def import_transfers(self) -> None:
        if not (path := self._home.path / "library.json").exists():
            return
        text = path.read_bytes().decode(errors="replace")
        figures = self._decoded("progress.json", dict[str, tuple[int, int]]) or {}
        for old, request in _intact_transfers(text):
            transfer = Transfer(request, old.paused)
            if isinstance(request, ShareRequest | PublishCatalogueRequest):
                transfer = self._with_links(old, transfer)
            else:
                verified, total = old.verified_bytes, old.total_bytes
                if old.id in figures and not old.saved and 0 <= figures[old.id][0] <= figures[old.id][1]:
                    verified, total = figures[old.id]
                resume_data = ResumeData(
                    1, old.name, verified, total, old.saved, old.part, old.mount, old.notice
                )
                self.choices.resume_data[old.id] = resume_data
            self.choices.transfers[old.id] = transfer
        transfers, progress = map(msgspec.to_builtins, (self.choices.transfers, self.choices.resume_data))
        self.choices.transfers.update(_converted("transfers", transfers, resume_data=progress))
        if len(self.choices.transfers) != _count_records(text):
            advice = "Add again any collection that `lanternfish list` lacks; none of their data is lost."
            quarantine_damaged_file(path, advice, in_place=True)

    def import_check_schedules(self) -> None:
        schedules = self._decoded("checks.json", dict[str, dict[str, Any]])
        try:
            for old in (schedules or {}).values():
                old["options"] = msgspec.convert(old.pop("terms", {}), dict[str, Any])
            self.choices.schedules.update(_converted("schedules", schedules or {}))
        except msgspec.ValidationError:
            schedules = None
        if schedules is None and (file := self._home.path / "checks.json").exists():
            quarantine_damaged_file(
                file, "Schedule your checks again, with `lanternfish verify --every`.", in_place=True
            )

    def _with_links(self, old: _OldTransfer, transfer: Transfer) -> Transfer:
        """Connects a migrated share or catalogue to the links that were issued for its paths.

        If a link is missing, the transfer's request stays pending, so its files are hashed to issue one.
        """
        is_share = isinstance(transfer.request, ShareRequest)
        paths = [old.path] if is_share else old.paths
        given = dict(zip(paths, [old.link] if is_share else old.links, strict=False))
        roots = {path: str(LOCAL_DISK.resolve(Path(path))) for path in paths}
        usable = [self._join(old, path, root, given.get(path)) for path, root in roots.items()]
        if not is_share and given:
            self._read_edition(old, roots)
        answered = all(usable) if is_share else bool(given and self.choices.published_edition)
        return replace(transfer, roots=roots, answered=int(answered))

    def _join(self, old: _OldTransfer, path: str, root: str, link: str | None) -> bool:
        """Merges an old transfer's rules into its path's record.

        Returns whether its link can still be served.
        """
        known = self.choices.record_at(root).with_root_path(root)
        if known.has_early_link and (early := rebuild_legacy_link(self._cache, path)):
            issued = make_issued_link_record(early, old.public, self._add_document)
            known = replace(known, links=(issued,), has_early_link=False)
        if old.kind == "publish":
            known = replace(known, links=tuple(replace(one, listed=True) for one in known.links))
        # Earlier releases stored the rules both with the transfer and with the path. Either copy may be
        # newer, so the exclusions of both are kept.
        stated = with_relative_exclusions(
            old.choices.get(path, KEEP_STORED_RULES).applied_on_top_of(old.rules), path
        )
        if known.rules is not None or stated.exclude is not None:
            recorded = known.rules or KEEP_STORED_RULES
            wanted = stated.applied_on_top_of(recorded)
            rules = (
                combine_rules_strictly(wanted, recorded)
                if (self._cache / f"{hashed_record_key(root)}.rules").exists()
                else wanted
            )
            known = replace(
                known, rules=rules, proposal=None if link else PendingExclusionRules(old.id, wanted)
            )
        if link:
            known = replace(known, past_links=(*known.past_links, hashed_record_key(link)))
        self.choices.paths[hashed_record_key(root)] = known
        document = next((one.document for one in known.links if one.link == link), None)
        if not (document and known.rules):
            return False
        _, hashes = msgspec.msgpack.decode(self.documents[document], type=LinkNameAndFileHashes)
        return not any(known.rules.excludes(tuple(name.split("/"))) for name in hashes if name)

    def _read_edition(self, old: _OldTransfer, roots: dict[str, str]) -> None:
        followed = self.choices.catalogues.get(old.link or "")
        if not (old.link and followed and followed.newest and followed.document):
            return
        if (
            SignedEditionPointer.decode(CatalogueUri.parse(old.link), followed.newest).version
            != followed.version
        ):
            return
        catalogue = Catalogue.decode(self.documents[followed.document])
        signed = {item.link for item in catalogue.collections}
        listings = []
        for (path, root), link in zip(roots.items(), old.links, strict=False):
            # The edition may have been signed by a command without the daemon, in which case it lists a newer
            # link than the daemon's record.
            known = (one.link for one in self.choices.issued_links_of_path(root))
            listings.append(
                PublishedCollection(path, root, next((one for one in known if one in signed), link))
            )
        size = sum(item.bytes for item in catalogue.collections)
        edition = PublishedEdition(
            old.link, followed.newest, followed.document, catalogue.title, size, tuple(listings), old.public
        )
        self.choices.editions[SINGLE_ROW_KEY] = edition

    def _add_document(self, content: bytes) -> str:
        self.documents[digest := document_digest(content)] = content
        return digest

    def _decoded(self, name: str, kind: Any) -> Any:
        with contextlib.suppress(FileNotFoundError, ValueError, msgspec.DecodeError):
            return msgspec.json.decode((self._home.path / name).read_bytes(), type=kind)
        return None


def _count_records(text: str) -> int | None:
    with contextlib.suppress(ValueError, RecursionError):
        if isinstance(records := json.loads(text), list):
            return len(records)
    return None


def _converted(table: str, records: dict[str, Any], **others: dict[str, Any]) -> dict[str, Any]:
    """Puts imported records through the conversions, like those of the first database."""
    tables: PlainTables = {name: {} for name in TABLES} | others | {table: records}
    convert(tables)
    return {key: msgspec.convert(record, TABLES[table]) for key, record in tables[table].items()}


def _intact_transfers(text: str) -> Iterator[tuple[_OldTransfer, TransferRequest]]:
    """Yields the intact records of library.json, parsing each separately to survive damage to others.

    Quotation marks inside a JSON string are escaped, so a file name cannot be mistaken for a record.
    """
    decoder, unchecked = json.JSONDecoder(), '"crc":' not in text  # The first release wrote no checksums.
    for start in re.finditer(r'\{\s*"kind"', text):
        with contextlib.suppress(ValueError, RecursionError, msgspec.ValidationError):
            record, _ = decoder.raw_decode(text, start.start())
            whole = record.pop("crc", None) == zlib.crc32(json.dumps(record, sort_keys=True).encode())
            old = msgspec.convert(record, _OldTransfer)
            if (whole or unchecked) and os.path.isabs(old.path) and b"\0" not in os.fsencode(old.path):
                request = _request(old)
                yield old, msgspec.convert(msgspec.to_builtins(request), type(request))


def _request(old: _OldTransfer) -> TransferRequest:
    match old.kind:
        case "get":
            link = str(ShareUri.parse(old.link or ""))
            return DownloadRequest(link, old.path, old.files, old.only, old.seed, old.circuits, old.replace)
        case "mirror":
            # Earlier releases accepted any disk limit, so it is clamped below.
            link = str(CatalogueUri.parse(old.link or ""))
            return MirrorCatalogueRequest(
                link, old.path, old.public, old.disk and min(old.disk, MAX_PARSED_SIZE_BYTES)
            )
        case "share":
            return ShareRequest(old.path, old.public)
        case "publish":
            return PublishCatalogueRequest(
                old.paths, old.name, old.publisher, {**old.descriptions}, public=old.public
            )
    raise ValueError("there is no such kind of transfer")
