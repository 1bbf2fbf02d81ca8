"""The open cases of two bugs: a restore undoes a change of network, or the choice to be hidden."""

import shutil
from pathlib import Path

import pytest

from lab.rigs.directory import NETWORK as ANOTHER_NETWORK
from lanternfish.runtime import Refused
from tests.client.test_other_editions import back_up, restore
from tests.client.test_reconciling import voices  # noqa: F401
from tests.client.test_restored_homes import join, may_seed, move_to
from tests.library.rig import offer
from tests.store.rig import put

# ruff: noqa: F811


def open_case(case, reason):
    return pytest.param(case, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only its seeding is refused.")
def test_a_restored_home_does_not_download_on_a_network_that_it_has_left(world, owner, reader, voices):
    move_to(world.network, owner)
    owner.start()
    owner.do("share", path=voices)
    link = reader.do("share", path=str(put(reader.folder / "maps", {"sheet": b"sheet"})))["link"]
    owner.call("get", link=link, to=str(owner.folder / "in"))
    owner.kill()
    backup = back_up(owner)
    move_to(ANOTHER_NETWORK, owner)
    restore(owner, backup)
    world.sim.run(60)
    assert not (owner.folder / "in/maps/sheet").exists()


@pytest.mark.parametrize(
    "case",
    [
        "plain",
        open_case("under a new name", "Moves are recorded by the name of the home's folder."),
        open_case("in another folder", "The record is out of reach."),
        open_case("moved by an earlier release", "That release recorded no move."),
    ],
)
def test_a_restored_home_refuses_to_seed_on_a_network_that_it_has_left(world, tmp_path, voices, case):
    join(home := tmp_path / "home", world.network)
    offer(Path(voices), home)
    backup = shutil.copytree(home, tmp_path / "backup")
    if case == "moved by an earlier release":
        (home / "network.toml").write_text(ANOTHER_NETWORK.to_toml())
    else:
        join(home, ANOTHER_NETWORK)
    shutil.rmtree(home)
    name = {"under a new name": "restored", "in another folder": "server/home"}.get(case, "home")
    assert not may_seed(shutil.copytree(backup, tmp_path / name))


@pytest.mark.parametrize(
    "case",
    [
        "plain",
        open_case("under a new name", "Hidden homes are recorded by the names of their folders."),
        open_case("in another folder", "The record is out of reach."),
        open_case("from an earlier release", "The backup has no key to the record."),
    ],
)
def test_a_backup_from_before_the_first_hidden_share_refuses_a_public_one(world, tmp_path, voices, case):
    join(home := tmp_path / "home", world.network)
    lacking = shutil.ignore_patterns("exclusions.*") if case == "from an earlier release" else None
    backup = shutil.copytree(home, tmp_path / "backup", ignore=lacking)
    offer(Path(voices), home)
    shutil.rmtree(home)
    name = {"under a new name": "restored", "in another folder": "server/home"}.get(case, "home")
    refusal = ""
    try:
        offer(Path(voices), shutil.copytree(backup, tmp_path / name), public=True)
    except Refused as error:
        refusal = str(error)
    assert "hidden shares" in refusal


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It looks like a restore under a new name.")
def test_a_copy_in_the_same_folder_is_not_refused_when_its_original_changes_network(world, owner, voices):
    move_to(world.network, owner)
    owner.start()
    owner.do("share", path=voices)
    copy = back_up(owner)
    move_to(ANOTHER_NETWORK, owner)
    assert may_seed(copy)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It still has its original's name.")
def test_a_copy_that_has_joined_again_is_not_refused_at_its_originals_next_move(world, owner, voices):
    move_to(world.network, owner)
    owner.start()
    owner.do("share", path=voices)
    copy = back_up(owner)
    move_to(ANOTHER_NETWORK, owner)
    join(copy, world.network)
    move_to(ANOTHER_NETWORK, owner)
    assert may_seed(copy)


@pytest.mark.parametrize("has_joined", [False, True])
def test_a_backup_that_is_restored_where_it_was_once_tried_out_is_refused(world, owner, voices, has_joined):
    move_to(world.network, owner)
    owner.start()
    owner.do("share", path=voices)
    owner.kill()
    backup = back_up(owner)
    trial = shutil.copytree(backup, owner.folder / "trial")
    if has_joined:
        join(trial, world.network)
    offer(put(owner.folder / "maps", {"sheet": b"sheet"}), trial)
    shutil.rmtree(trial)
    move_to(ANOTHER_NETWORK, owner)
    shutil.rmtree(owner.home)
    assert not may_seed(shutil.copytree(backup, trial))


def test_a_backup_from_while_the_home_had_another_name_is_refused(world, owner, voices):
    move_to(world.network, owner)
    owner.start()
    owner.do("share", path=voices)
    owner.kill()
    join(renamed := owner.home.rename(owner.folder / "renamed"), world.network)
    backup = shutil.copytree(renamed, owner.folder / "backup")
    join(renamed.rename(owner.home), ANOTHER_NETWORK)
    shutil.rmtree(owner.home)
    assert not may_seed(shutil.copytree(backup, renamed))
