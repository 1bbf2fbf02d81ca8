"""Whatever a home has lost, a check gives the true verdict or refuses."""

import contextlib
import hashlib
import os
import shutil
import sqlite3
from random import Random

import pytest

from lanternfish.archive.earlier_baselines import find_baseline
from lanternfish.client.tasks.fixity_check import FixityCheck
from lanternfish.library.library import Library
from lanternfish.library.moves import declare_moves
from lanternfish.library.records import hashed_record_key
from lanternfish.library.requests import FixityCheckOptions
from lanternfish.library.restores import confirm_home
from lanternfish.library.rows import DATABASE_FILE, TABLES
from lanternfish.runtime import Home, Refused
from lanternfish.store import SharedPath, StoreError
from tests.client.restoring import copy_of, put_back
from tests.library.rig import share
from tests.library.test_damage import quick_disk  # noqa: F401
from tests.store.rig import link, put

pytestmark = pytest.mark.usefixtures("quick_disk")

NAMES = "shared", "checked", "both", "moved"
PAGE_BYTES = 4096


def check(home, path, **options):
    return FixityCheck(Library(Home(home)), path, FixityCheckOptions(**options)).verify_and_log()


def collection(path):
    return put(path, {"a": f"{path.name} one".encode(), "b": f"{path.name} two".encode()})


def make_archive(root):
    """Returns a home that has inventories of the `NAMES`, each of which has since lost the end of a file."""
    library = Library(Home(home := root / "state/home"), for_daemon=True)
    for name in "shared", "both", "box":
        share(library, collection(root / name))
    for path in collection(root / "checked"), root / "both":
        check(home, path)
    declare_moves(library.database, ((str(root / "box"), str((root / "box").rename(root / "moved"))),))
    for name in NAMES:
        os.truncate(root / name / "b", 1)
    return home


def passes(home, path):
    with contextlib.suppress(StoreError, Refused):
        return check(home, path)["intact"] is not False
    return False


def flip(path, at, random):
    with open(path, "r+b") as file:
        byte = os.pread(file.fileno(), 1, at)[0]
        os.pwrite(file.fileno(), bytes([byte ^ 1 << random.randrange(8)]), at)


def damage_file(path, how, random):
    used = [at for at, byte in enumerate(path.read_bytes()) if byte]
    if how == "deleted":
        path.unlink()
    elif how == "cut":
        os.truncate(path, random.randrange(path.stat().st_size or 1))
    elif how == "zeroed":
        path.write_bytes(bytes(path.stat().st_size))
    elif used:
        flip(path, random.choice(used), random)


def sweep(tmp_path, count_of, damage):
    """Damages each of a home's parts in turn, in an archive of its own."""
    for number in range(count_of(make_archive(tmp_path / "sample"))):
        what = damage(home := make_archive(root := tmp_path / str(number)), number)
        assert not [name for name in NAMES * 2 if passes(home, root / name)], what
        shutil.rmtree(root)


def files_of(home):
    return sorted(path for path in home.parent.rglob("*") if path.is_file())


@pytest.mark.parametrize("how", ["deleted", "cut", "zeroed", "flipped"])
def test_no_damaged_file_of_a_home_lets_a_truncation_pass(tmp_path, how):
    def damage(home, number):
        damage_file(path := files_of(home)[number], how, Random(number))
        return path.name

    sweep(tmp_path, lambda home: len(files_of(home)), damage)


@pytest.mark.parametrize("statement", ["DROP TABLE {}", "DELETE FROM {} WHERE rowid % 2"])
def test_nor_does_any_damaged_table(tmp_path, statement):
    tables = [*TABLES, "seals", "documents"]

    def damage(home, number):
        with contextlib.closing(sqlite3.connect(home / DATABASE_FILE)) as database, database:
            database.execute(statement.format(tables[number]))
        return tables[number]

    sweep(tmp_path, lambda _: len(tables), damage)


@pytest.mark.parametrize("seed", [None, 1, 2, 3])
def test_nor_does_any_damaged_page_even_without_the_caches(tmp_path, seed):
    def damage(home, page):
        content = (path := home / DATABASE_FILE).read_bytes()
        start, random = page * PAGE_BYTES, Random(f"{seed} {page}")
        if seed is None:
            path.write_bytes(content[:start] + bytes(PAGE_BYTES) + content[start + PAGE_BYTES :])
        elif used := [at for at in range(start, min(len(content), start + PAGE_BYTES)) if content[at]]:
            flip(path, random.choice(used), random)
        shutil.rmtree(home / "hashes")
        return page

    sweep(tmp_path, lambda home: (home / DATABASE_FILE).stat().st_size // PAGE_BYTES, damage)


def test_only_the_owner_ends_the_refusal_and_a_new_place_is_not_refused(tmp_path):
    ((home := make_archive(tmp_path)) / DATABASE_FILE).unlink()
    with pytest.raises(StoreError, match="--accept"):
        check(home, tmp_path / "checked")
    check(home, tmp_path / "checked", accept=True)
    assert check(home, tmp_path / "checked")["intact"]
    assert check(home, collection(tmp_path / "new"))["first"]


def test_a_lost_inventory_stays_lost_when_its_disk_is_replaced(tmp_path):
    check(home := tmp_path / "home", collection(tmp_path / "old/voices"))
    (home / DATABASE_FILE).unlink()
    (old := tmp_path / "old").rename(new := tmp_path / "new")
    declare_moves(Library(Home(home)).database, ((str(old), str(new)),))
    assert not passes(home, new / "voices")
    assert check(home, collection(old / "voices"))["first"]


def test_a_restored_home_knows_that_it_lacks_a_later_shares_inventory(tmp_path):
    library = Library(Home(home := tmp_path / "home"), for_daemon=True)
    share(library, collection(tmp_path / "earlier"))
    backup = copy_of(home, tmp_path / "backups/home")
    share(library, later := collection(tmp_path / "later"))
    os.truncate(later / "b", 1)
    confirm_home(Library(Home(put_back(backup, home))))
    assert passes(home, tmp_path / "earlier") and not passes(home, later)


def test_a_folder_whose_record_has_followed_a_symbolic_link_elsewhere_is_no_new_one(tmp_path):
    link(current := tmp_path / "current", first := collection(tmp_path / "1990"))
    check(home := tmp_path / "home", current)
    current.unlink()
    link(current, collection(tmp_path / "1991"))
    check(home, current, accept=True)
    os.truncate(first / "b", 1)
    assert not passes(home, first)


def as_only_checked_by_format_5(home, path):
    encoded, key = SharedPath.open(path).manifest.encoded, hashed_record_key(path)
    put(home / "fixity", {key: hashlib.sha256(encoded).digest() + encoded})
    assert find_baseline(home / "fixity", key)


@pytest.mark.parametrize("checked", ["masters", "masters/a", ""])
def test_a_move_takes_along_what_an_earlier_release_had_only_checked(tmp_path, checked):
    old, new, home = tmp_path / "old/holdings", tmp_path / "new/holdings", tmp_path / "home"
    collection(old / "masters")
    share(library := Library(Home(home)), collection(old / "voices"))
    as_only_checked_by_format_5(home, old / checked)
    old.parent.rename(new.parent)
    os.truncate(new / "masters/a", 1)
    declare_moves(library.database, ((str(old), str(new)),))
    assert check(home, new / checked)["intact"] is False
