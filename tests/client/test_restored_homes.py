"""A home that comes back from a backup catches up with later withdrawals, or else holds its links."""

import os
import shutil
from pathlib import Path

import pytest

from lab.rigs.daemon import SimulatedDaemon
from lanternfish.library.library import Library
from lanternfish.runtime import Home
from tests.client.test_other_editions import back_up, restore, roll_back
from tests.client.test_reconciling import confirm, question, served, settle, voices  # noqa: F401
from tests.library.rig import offer
from tests.store.rig import put

# ruff: noqa: F811


@pytest.fixture
def maps(owner):
    return str(put(owner.folder / "maps", {"sheet": b"sheet"}))


def test_only_what_was_withdrawn_after_the_backup_stops_being_served(owner, voices, maps):
    owner.do("share", path=maps)
    owner.do("publish", paths=[voices], title="Harbour")
    owner.do("share", path=str(put(owner.folder / "reprints", {"list": b"private"})))
    letters = owner.do("share", path=str(put(owner.folder / "letters", {"letter": b"letter"})))
    backup = back_up(owner)
    owner.call("exclude", path=f"{voices}/interviews", exclude=["*.csv"])
    owner.call("remove", id=letters["id"])
    for _ in range(2):
        restore(owner, backup)
        for _ in range(100):
            assert served(owner) <= {"sheet"}
            owner.sim.run(0.2)
        assert served(owner) == {"sheet"}
    owner.do("publish", keep=True, all_new_files=True)
    assert settle(owner) == {"sheet", "tape", "notes"}


def test_a_restored_home_catches_up_on_a_full_disk(owner, voices):
    owner.do("share", path=voices)
    backup = back_up(owner)
    owner.do("share", path=voices, exclude=["*.csv"])
    owner.full = True
    restore(owner, backup)
    assert not settle(owner)


def test_an_exclusion_that_is_lifted_after_a_restore_stays_lifted(owner, voices):
    owner.do("share", path=voices)
    backup = back_up(owner)
    owner.do("share", path=voices, exclude=["*.csv"])
    restore(owner, backup)
    confirm(owner, "share", path=voices, exclude=[""])
    owner.start()
    assert "names.csv" in settle(owner)


def test_the_record_beside_the_home_names_nothing_and_binds_no_new_home(owner, voices):
    owner.do("share", path=voices, exclude=["*.csv"])
    [record] = owner.folder.glob(".lanternfish-*")
    assert b"voices" not in record.read_bytes() and not record.stat().st_mode & 0o077
    owner.kill()
    shutil.rmtree(owner.home)
    assert len(offer(Path(voices), owner.home).shared_path.manifest.files) == 3


@pytest.mark.xfail(strict=True, reason="The machine is as it was when it rightly served the file.")
def test_a_home_that_is_rolled_back_in_place_does_not_serve_what_it_had_excluded(owner, voices):
    owner.do("share", path=voices)
    backup = back_up(owner)
    owner.do("share", path=voices, exclude=["*.csv"])
    roll_back(owner, backup)
    assert "names.csv" not in settle(owner)


def on_a_new_computer(world, owner, *, with_record):
    computer = SimulatedDaemon(world, owner.folder.parent / "new computer")
    world.sim.run(1)
    computer.kill()
    shutil.rmtree(computer.home)
    shutil.copytree(owner.home, computer.home, ignore=shutil.ignore_patterns("run"))
    for record in owner.folder.glob(".lanternfish-*") if with_record else ():
        shutil.copy2(record, computer.folder)
    return computer


@pytest.mark.parametrize("with_record", [False, True])
def test_a_copy_of_unknown_age_serves_nothing_until_its_owner_confirms(world, owner, voices, with_record):
    link = owner.do("share", path=voices)["link"]
    computer = on_a_new_computer(world, owner, with_record=with_record)
    owner.kill()
    for _ in range(2):
        computer.start()
        assert not settle(computer) and "restored" in computer.call("summary", id="voices")["error"]
    text, _ = question(computer, "share", path=voices)
    assert "restored" in text and "names.csv" in text
    assert confirm(computer, "share", path=voices)["link"] == link
    computer.start()
    assert "tape" in settle(computer)


def test_a_request_that_was_pending_in_the_copy_gives_out_nothing(world, owner, voices):
    owner.machine.job_seconds = 1
    owner.call("share", path=voices)
    owner.kill()
    computer = on_a_new_computer(world, owner, with_record=False)
    computer.start()
    assert not settle(computer)


def test_a_home_whose_files_only_changed_their_permissions_is_no_copy(owner, voices):
    owner.do("share", path=voices)
    owner.kill()
    for path in owner.home.iterdir():
        os.chmod(path, path.stat().st_mode)
    next(owner.folder.glob(".lanternfish-*")).unlink()  # As in a container that keeps only its volume.
    owner.start()
    assert "tape" in settle(owner)


def test_a_home_from_an_earlier_release_is_guarded_once_its_daemon_has_started(tmp_path):
    folder, home = put(tmp_path / "voices", {"tape": b"tape"}), tmp_path / "home"
    offer(folder, home)
    for path in *home.glob("exclusions.*"), *tmp_path.glob(".lanternfish-*"):
        path.unlink()
    Library(Home(home), for_daemon=True)
    assert list(tmp_path.glob(".lanternfish-*"))
