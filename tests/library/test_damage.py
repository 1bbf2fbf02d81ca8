"""Tests that damage to a home's files loses only the damaged records, is reported, and is never misread."""

import contextlib
import json
import os
import shutil
import sqlite3

import pytest

from lanternfish.archive.catalogue import Catalogue
from lanternfish.archive.pointer import CatalogueUri, SignedEditionPointer
from lanternfish.host import SAVED_ONION_KEYS_KEY
from lanternfish.library.database import EXCLUSIONS_LOST_MARKER_FILE, Database
from lanternfish.library.library import Library
from lanternfish.library.path_rules import merged_rules_for_path
from lanternfish.library.records import Transfer
from lanternfish.library.requests import (
    ChangeSettings,
    DownloadRequest,
    ExcludeFiles,
    ShareRequest,
    SubscribeToCatalogue,
)
from lanternfish.library.rows import DATABASE_FILE
from lanternfish.library.settings import apply_settings_change
from lanternfish.library.subscriptions import SubscriptionTable
from lanternfish.manifest import ShareUri
from lanternfish.runtime import Home, Refused, SavedState
from lanternfish.runtime.traffic_meter import _add
from lanternfish.store import FileSelectionRules
from tests.library.rig import offer, served, share
from tests.store.rig import put

VALUES = {"entries-download": b"abc" * 8, "entries-seed": b"def" * 8, "side": b"seed"}
URI = ShareUri(bytes(32), 100)
OLD_GET = {"kind": "get", "path": "/talks", "link": str(URI), "id": "a", "files": [1]}
PARTS = 8  # The longest sweeps run in parts, which several cores can share.


def flips(path, part=0, parts=1):
    """Yields once for each used byte of the file with a bit flipped, alone in an otherwise empty folder.

    The used bytes are cut into `parts` runs, and only those of run `part` are flipped.
    """
    content = path.read_bytes()
    used = [at for at, byte in enumerate(content) if byte or at < 128]
    for at in used[len(used) * part // parts : len(used) * (part + 1) // parts]:
        for mask in 0x80, 1 << at % 7:
            for other in path.parent.iterdir():
                shutil.rmtree(other) if other.is_dir() else other.unlink()
            path.write_bytes(content[:at] + bytes([content[at] ^ mask]) + content[at + 1 :])
            yield at


def transfers_in(home):
    return Database(Home(home), for_daemon=True).read_snapshot().transfers


def remembered(path):
    memory = SavedState(path)
    memory.queue_for_saving(VALUES)
    assert memory.save()
    return memory


def test_no_flipped_bit_makes_a_node_remember_what_it_never_knew(tmp_path):
    remembered(path := tmp_path / "user.db")
    for at in flips(path):
        values = SavedState(path).load()
        assert values.items() <= VALUES.items(), at
        assert values == VALUES or list(tmp_path.glob("*.damaged-1")), at
        assert SavedState(path).load() == values, at
        assert remembered(path).load() == VALUES, at


def test_entry_relays_outlast_damage_to_another_row(tmp_path, caplog):
    remembered(path := tmp_path / "user.db")
    path.write_bytes(path.read_bytes().replace(b"defdef", b"defdeg", 1))
    assert SavedState(path).load() == SavedState(path).load() == VALUES
    assert caplog.text.count("set aside") == 1


@pytest.mark.parametrize(
    "damage", ["another row", "the keys' row", "relay.db.damaged-1", ".draft-relay.db-0a"]
)
def test_a_damaged_database_does_not_keep_an_erased_onion_key(tmp_path, damage):
    old, new = b"old key " * 4, b"new key " * 4
    memory = remembered(path := tmp_path / "relay.db")
    memory.queue_for_saving({SAVED_ONION_KEYS_KEY: b"dates" + old})
    memory.save()
    if word := {"another row": b"defdef", "the keys' row": b"dates"}.get(damage):
        path.write_bytes(path.read_bytes().replace(word, word.upper(), 1))
    else:
        shutil.copy(path, tmp_path / damage)  # An earlier release or a killed repair has left it.
    memory = SavedState(path)
    assert memory.load()["side"] == b"seed"
    memory.queue_for_saving({SAVED_ONION_KEYS_KEY: new})
    assert memory.save()
    assert not [file.name for file in tmp_path.iterdir() if old in file.read_bytes()]


def test_a_home_of_the_first_release_keeps_all_that_it_had(tmp_path, caplog):
    with contextlib.closing(sqlite3.connect(tmp_path / "user.db")) as database, database:
        database.execute("CREATE TABLE memory (key TEXT PRIMARY KEY, value BLOB NOT NULL)")
        database.executemany("INSERT INTO memory VALUES (?, ?)", VALUES.items())
    memory = SavedState(tmp_path / "user.db")
    assert memory.load() == VALUES
    memory.queue_for_saving({"list": b"1"})
    assert memory.save()
    assert memory.load() == VALUES | {"list": b"1"}
    (tmp_path / "library.json").write_text(json.dumps([OLD_GET]))
    assert transfers_in(tmp_path) == {"a": Transfer(DownloadRequest(str(URI), "/talks", files=[1]))}
    assert not caplog.text
    path = tmp_path / "user.db"
    path.write_bytes(path.read_bytes().replace(b"defdef", b"defdeg"))
    # Loading has added checksums to the rows that an earlier release wrote.
    assert memory.load() == VALUES | {"list": b"1"} and "set aside" in caplog.text


@pytest.mark.slow
@pytest.mark.parametrize("part", range(PARTS))
def test_a_flipped_bit_in_the_library_costs_one_transfer_at_most(tmp_path, quick_disk, part):
    transfers = {
        "a": Transfer(DownloadRequest(str(URI), "/talks", files=[1, 2])),
        "b": Transfer(ShareRequest('/a 00000000 ["transfers", "c", {}]')),
    }
    with Database(Home(tmp_path), for_daemon=True).transaction() as draft:
        draft.transfers.update(transfers)
    for at in flips(tmp_path / DATABASE_FILE, part, PARTS):
        found = transfers_in(tmp_path)
        assert found, at
        assert all(transfers[id] == transfer for id, transfer in found.items()), at
        assert found == transfers or (tmp_path / f"{DATABASE_FILE}.damaged-1").exists(), at


@pytest.mark.slow
@pytest.mark.parametrize("part", range(PARTS))
def test_no_flipped_bit_gives_out_an_excluded_file(tmp_path, quick_disk, part):
    folder, home = put(tmp_path / "voices", {"tape": b"public", "names": b"private"}), tmp_path / "home"
    share(Library(Home(home), for_daemon=True), folder)
    share(Library(Home(home), for_daemon=True), folder, rules=FileSelectionRules(exclude=("names",)))
    for at in flips(home / DATABASE_FILE, part, PARTS):
        library = Library(Home(home), for_daemon=True)
        with contextlib.suppress(Refused):
            for one in served(library, library.database.choices):
                assert [file.path for file in one.shared_path.manifest.files] == [("tape",)], at
        with contextlib.suppress(Refused):
            assert merged_rules_for_path(library.database, library.database.choices, str(folder)).exclude == (
                "names",
            ), at


@pytest.mark.parametrize("damage", [os.remove, lambda path: os.truncate(path, 0)], ids=["removed", "emptied"])
def test_after_the_loss_of_the_library_a_path_is_shared_only_with_its_exclusions_stated(tmp_path, damage):
    folder, home = put(tmp_path / "voices", {"tape": b"public", "names": b"private"}), tmp_path / "home"
    link = offer(folder, home, rules=FileSelectionRules(exclude=("names",))).shared_path.manifest.uri
    damage(home / DATABASE_FILE)
    for _ in range(2):
        with pytest.raises(Refused, match="--exclude"):
            offer(folder, home)
    restated = offer(folder, home, rules=FileSelectionRules(exclude=("names",)), agrees=True)
    assert restated.shared_path.manifest.uri == link
    assert offer(folder, home).shared_path.manifest.uri == link
    other = put(tmp_path / "maps", {"map": b"public"})
    with pytest.raises(Refused, match=EXCLUSIONS_LOST_MARKER_FILE):
        offer(other, home)
    (home / EXCLUSIONS_LOST_MARKER_FILE).unlink()
    assert offer(other, home, all_new_files=True)


@pytest.mark.parametrize("bad", [{"link": "junk"}, {"link": None}, {"kind": "gut"}, {"path": "/a\0"}])
def test_an_old_record_that_cannot_be_run_is_set_aside(tmp_path, bad):
    records = [OLD_GET | bad, {"kind": "share", "path": "/maps", "id": "b"}]
    (tmp_path / "library.json").write_text(json.dumps(records))
    assert [transfer.request for transfer in transfers_in(tmp_path).values()] == [ShareRequest("/maps")]
    assert json.loads((tmp_path / "library.json.damaged-1").read_text()) == records


def test_the_months_count_begins_again_after_damage(tmp_path):
    (path := tmp_path / "relay-usage.db").write_bytes(b"not a database" * 100)
    assert [_add(path, 7, 5) for _ in range(3)] == [None, 5, 10]
    for _ in flips(path):
        _add(path, 7, 5)


@pytest.mark.slow
@pytest.mark.parametrize("part", range(PARTS))
def test_damage_to_subscriptions_is_told_of_and_never_makes_up_another(tmp_path, quick_disk, part):
    library, catalogue = Library(Home(tmp_path)), Catalogue("Talks", "A library", ())
    SubscriptionTable(library.database).store_if_newer(
        pointer := SignedEditionPointer.sign(os.urandom(32), 5, URI), catalogue
    )
    library.change_subscription(SubscribeToCatalogue(str(CatalogueUri.from_secret_key(bytes(32)))))
    followed = library.database.choices.catalogues
    for at in flips(tmp_path / DATABASE_FILE, part, PARTS):
        database = Database(Home(tmp_path))
        found = database.read_snapshot().catalogues
        assert all(followed[link] == record for link, record in found.items()), at
        assert found == followed or (tmp_path / f"{DATABASE_FILE}.damaged-1").exists(), at
        for known in SubscriptionTable(database).list_all():
            assert known.newest == pointer and known.catalogue in (catalogue, None), at


@pytest.fixture
def quick_disk(monkeypatch):
    """Turns off syncing for speed. The tests salvage thousands of damaged files, and cut no power."""
    monkeypatch.setattr("lanternfish.system.fsync_path", lambda path: None)
    monkeypatch.setattr("lanternfish.library.database.SQLITE_SYNC_MODE", "OFF")


@pytest.mark.parametrize("at", range(16, 100))
def test_no_flipped_bit_in_the_header_blocks_an_exclusion(tmp_path, at):
    folder, home = put(tmp_path / "voices", {"tape": b"public", "names": b"private"}), tmp_path / "home"
    offer(folder, home)
    content = bytearray((home / DATABASE_FILE).read_bytes())
    content[at] ^= 2
    (home / DATABASE_FILE).write_bytes(content)
    Library(Home(home)).exclude_files(ExcludeFiles(str(folder), ("names",)))
    assert Database(Home(home)).read_snapshot().own_exclusion_patterns(str(folder)) == {"names"}


def test_an_exclusion_is_not_confirmed_into_a_file_that_a_salvage_is_about_to_replace(tmp_path, monkeypatch):
    folder, home = put(tmp_path / "voices", {"tape": b"public", "names": b"private"}), tmp_path / "home"
    daemon, confirmed = Library(Home(home), for_daemon=True), []
    apply_settings_change(daemon, ChangeSettings(monthly_limit=10**12))
    (path := home / DATABASE_FILE).write_bytes(path.read_bytes().replace(b"monthly_limit", b"MONTHLY_LIMIT"))

    def exclude_during_the_salvage(*_, **__):
        with contextlib.suppress(Refused):
            confirmed.append(daemon.exclude_files(ExcludeFiles(str(folder), ("names",))))

    monkeypatch.setattr("lanternfish.library.database.BUSY_TIMEOUT_S", 0)
    monkeypatch.setattr("lanternfish.library.database.quarantine_damaged_file", exclude_during_the_salvage)
    assert bool(Database(Home(home)).read_snapshot().own_exclusion_patterns(str(folder))) == bool(confirmed)
    daemon.exclude_files(ExcludeFiles(str(folder), ("names",)))
    assert Database(Home(home)).read_snapshot().own_exclusion_patterns(str(folder)) == {"names"}
