"""Damage to a home's files costs what it touched, is told of, and never becomes a wrong value."""

import contextlib
import dataclasses
import json
import os
import sqlite3

import pytest

from lanternfish.archive.catalogue import Catalogue
from lanternfish.archive.pointer import CatalogueUri, Pointer
from lanternfish.archive.subscriptions import Subscriptions
from lanternfish.client.transfers import ResumeData
from lanternfish.manifest import ShareUri
from lanternfish.runtime import Home, SavedState
from lanternfish.runtime.traffic_meter import _add
from lanternfish.session.transfer_list import TransferList

VALUES = {"entries-download": b"abc" * 8, "entries-seed": b"def" * 8, "side": b"seed"}
URI = ShareUri(bytes(32), 100)


def flips(path):
    """Damages one bit after another, in each byte that is in use, with nothing else in the folder."""
    content = path.read_bytes()
    for at in (at for at, byte in enumerate(content) if byte or at < 128):
        for mask in 0x80, 1 << at % 7:
            for other in path.parent.iterdir():
                other.unlink()
            path.write_bytes(content[:at] + bytes([content[at] ^ mask]) + content[at + 1 :])
            yield at


def remembered(path):
    memory = SavedState(path)
    memory.note(VALUES)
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
    assert SavedState(path).load().keys() == SavedState(path).load().keys() == {"entries-download", "side"}
    assert caplog.text.count("set aside") == 1


def test_a_home_of_the_first_release_keeps_all_that_it_had(tmp_path, caplog):
    with contextlib.closing(sqlite3.connect(tmp_path / "user.db")) as database, database:
        database.execute("CREATE TABLE memory (key TEXT PRIMARY KEY, value BLOB NOT NULL)")
        database.executemany("INSERT INTO memory VALUES (?, ?)", VALUES.items())
    memory = SavedState(tmp_path / "user.db")
    assert memory.load() == VALUES
    memory.note({"list": b"1"})
    assert memory.save()
    assert memory.load() == VALUES | {"list": b"1"}
    resume_data = ResumeData("get", "/talks", str(URI), files=[1])
    (tmp_path / "library.json").write_text(json.dumps([dataclasses.asdict(resume_data)]))
    assert TransferList(Home(tmp_path)).load() == [resume_data]
    assert not caplog.text
    path = tmp_path / "user.db"
    path.write_bytes(path.read_bytes().replace(b"defdef", b"defdeg"))
    assert "entries-seed" not in memory.load()  # the old rows have been given checksums


def test_a_flipped_bit_in_the_library_costs_one_record_at_most(tmp_path):
    transfers = [
        ResumeData("get", "/talks", str(URI), files=[1, 2]),
        ResumeData("share", '/a {"kind": "share"}'),
    ]
    register = TransferList(Home(tmp_path))
    register.note(transfers)
    register.save()
    for at in flips(tmp_path / "library.json"):
        found = TransferList(Home(tmp_path)).load()
        assert found, at
        assert all(resume_data in transfers for resume_data in found), at
        assert found == transfers or (tmp_path / "library.json.damaged-1").exists(), at


@pytest.mark.parametrize("bad", [{"link": "junk"}, {"link": None}, {"kind": "gut"}, {"path": "/a\0"}])
def test_a_record_that_cannot_be_run_is_set_aside(tmp_path, bad):
    good = ResumeData("share", "/maps")
    records = [dataclasses.asdict(ResumeData("get", "/talks", str(URI))) | bad, dataclasses.asdict(good)]
    (tmp_path / "library.json").write_text(json.dumps(records))
    assert TransferList(Home(tmp_path)).load() == [good]
    assert json.loads((tmp_path / "library.json.damaged-1").read_text()) == records


def test_the_months_count_begins_again_after_damage(tmp_path):
    (path := tmp_path / "relay-usage.db").write_bytes(b"not a database" * 100)
    assert [_add(path, 7, 5) for _ in range(3)] == [None, 5, 10]
    for _ in flips(path):
        _add(path, 7, 5)


def test_damaged_subscriptions_are_refused_in_words(tmp_path):
    secret, subscriptions = os.urandom(32), Subscriptions(tmp_path)
    subscriptions.see(pointer := Pointer.sign(secret, 5, URI))
    subscriptions.hold(pointer, Catalogue("Talks", "A library", ()))
    subscriptions.expect(awaited := CatalogueUri.of(bytes(32)))
    for _ in flips(tmp_path / "catalogues.db"):
        with contextlib.suppress(OSError):
            assert subscriptions.awaited() in ([awaited], [])
        with contextlib.suppress(OSError):
            [str(uri) for uri in subscriptions.links()]
            subscriptions.get(CatalogueUri.of(secret))
