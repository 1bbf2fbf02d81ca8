"""Each conversion of stored choices is applied to each record exactly once."""

import sqlite3

import pytest

from lanternfish.library import conversions
from lanternfish.library.database import Database
from lanternfish.library.library import Library
from lanternfish.runtime import Home, Refused
from lanternfish.runtime.home import HOME_FORMAT_VERSION
from tests.upgrade.rig import unpack, upgraded_choices

DAY_S = 86400


@pytest.mark.parametrize("commit", ["c5145e2", "e2e0ed49", "3331745e", "a58953ad", "fc2e646a", "55dfe400"])
@pytest.mark.parametrize("person", ["archivist", "reader", "keeper"])
def test_an_earlier_home_opens_whole(tmp_path, commit, person):
    assert upgraded_choices(commit, person, tmp_path).transfers
    assert Home(tmp_path / person / "home").check_format() == HOME_FORMAT_VERSION
    assert not list(tmp_path.rglob("*.damaged-*"))


@pytest.fixture
def home(tmp_path, monkeypatch):
    """A home with checks every 7 and 30 days, and a conversion that doubles them."""

    def double(tables):
        for schedule in tables["schedules"].values():
            schedule["every"] *= 2

    monkeypatch.setattr(conversions, "CONVERSIONS", [*conversions.CONVERSIONS, double])
    unpack("3331745e", tmp_path)
    return Home(tmp_path / "archivist" / "home")


def days(database):
    return sorted(one.every / DAY_S for one in database.read_snapshot().schedules.values())


def test_a_conversion_is_stored_when_the_daemon_opens_the_home_and_never_repeated(home):
    Library(home)
    assert days(Database(home, for_daemon=True, is_onlooker=True)) == [14, 60]
    assert days(Library(home, for_daemon=True).database) == [14, 60]
    conversions.CONVERSIONS[-1] = None
    assert days(Library(home, for_daemon=True).database) == [14, 60]


@pytest.mark.parametrize("was_opened", [False, True])
def test_records_that_are_salvaged_are_converted_once_too(home, was_opened):
    if was_opened:
        Library(home, for_daemon=True)
    with open(home.path / "library.db", "r+b") as file:
        file.write(bytes(100))
    assert days(Library(home, for_daemon=True).database) == [14, 60]


def test_an_sqlite_that_is_too_old_is_named(home, monkeypatch):
    monkeypatch.setattr(sqlite3, "sqlite_version_info", (3, 22, 0))
    with pytest.raises(Refused, match=r"needs SQLite 3\.24"):
        Library(home, for_daemon=True)


def test_every_upsert_names_its_conflict_as_sqlite_3_34_requires(home, monkeypatch):
    statements, connect = [], sqlite3.connect

    def traced(*arguments, **options):
        (connection := connect(*arguments, **options)).set_trace_callback(statements.append)
        return connection

    monkeypatch.setattr(sqlite3, "connect", traced)
    Library(home, for_daemon=True)
    upserts = [one for one in statements if "ON CONFLICT" in one]
    assert upserts and all("ON CONFLICT (key)" in one for one in upserts)
