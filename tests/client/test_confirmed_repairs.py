"""A daemon changes a person's files only on that person's confirmation, whatever it has been through."""

import shutil
from pathlib import Path

import pytest

from lab.rigs.daemon import SimulatedDaemon
from lanternfish.runtime import Refused
from tests.archive.plans import confirmation, restore_files
from tests.archive.test_repair_plans import overwrite
from tests.client.restoring import back_up, restore
from tests.client.test_reconciling import VOICES, voices  # noqa: F401
from tests.client.test_saved_downloads import checked, folder, get  # noqa: F401
from tests.store.rig import contents, edit, put, rot
from tests.upgrade.rig import upgraded_choices

# ruff: noqa: F811


@pytest.fixture
def names(world, owner, voices):
    """Schedules the checks of a shared folder that a friend seeds too, and returns a file in it."""
    friend = SimulatedDaemon(world, owner.folder.parent / "friend")
    friend.do("share", path=str(shutil.copytree(voices, friend.folder / "voices")))
    owner.do("share", path=voices)
    owner.call("verify", paths=[voices], every=100)
    world.sim.run(5)
    return Path(voices, "interviews/names.csv")


def state_of(owner, id="voices"):
    return owner.call("summary", id=id)["fixity"]["state"]


@pytest.mark.parametrize("shared_by_colleague", [None, "interviews", ".", ".."])
@pytest.mark.parametrize("how", ["keeping size and date", "rewritten", "deleted"])
def test_a_schedule_undoes_no_redaction(world, owner, voices, names, how, shared_by_colleague):
    owner.kill()
    redacted = b"X" * (names.stat().st_size + (how == "rewritten"))
    if how == "deleted":
        names.unlink()
    else:
        overwrite(names, redacted) if how.startswith("keeping") else names.write_bytes(redacted)
    left = contents(Path(voices))
    if shared_by_colleague:
        colleague = SimulatedDaemon(world, owner.folder.parent / "colleague")
        colleague.do("share", path=str(Path(voices, shared_by_colleague).resolve()))
    owner.start()
    world.sim.run(150)
    assert contents(Path(voices)) == left and state_of(owner) == "damaged"
    assert [file["name"] for file in owner.call("plan", path=voices)["files"]] == ["interviews/names.csv"]


def test_a_restored_schedule_undoes_no_accepted_edit_although_no_trace_of_it_is_left(owner, voices, names):
    backup = back_up(owner)
    names.write_bytes(b"redacted")
    owner.stream("inspect", path=voices, accept=True)
    shutil.rmtree(Path(voices).with_name(".lanternfish"), ignore_errors=True)
    restore(owner, backup)
    owner.sim.run(150)
    assert names.read_bytes() == b"redacted"


def test_a_schedule_repairs_rot_in_a_download_by_itself(world, reader, get, folder):
    reader.do("get", **get)
    reader.call("verify", id="voices", every=100)
    rot(folder / "tape")
    world.sim.run_until(lambda: state_of(reader) == "repaired", 60)
    assert contents(folder) == VOICES


def test_a_plan_outlasts_a_restart_and_another_homes_share_of_an_unchanged_subfolder(
    world, owner, voices, names
):
    Path(voices, "tape").unlink()
    edit(names)
    world.sim.run(100)
    SimulatedDaemon(world, owner.folder.parent / "colleague").do("share", path=str(names.parent))
    owner.start()
    world.sim.run(5)
    codes = {file["name"]: file["code"] for file in owner.call("plan", path=voices)["files"]}
    owner.call("verify", paths=[voices], confirm=[codes["tape"]])
    world.sim.run(60)
    assert Path(voices, "tape").exists() and contents(Path(voices)) != VOICES
    [left] = owner.call("plan", path=voices)["files"]
    owner.call("verify", paths=[voices], confirm=[left["code"]])
    world.sim.run_until(lambda: state_of(owner) == "repaired", 60)
    assert contents(Path(voices)) == VOICES and owner.call("plan", path=voices) is None


@pytest.mark.parametrize("terms", [{"every": 100}, {"repair": False}, {"accept": True}])
def test_a_confirmation_is_for_one_repair(owner, voices, terms):
    with pytest.raises(Refused, match="confirm"):
        owner.call("verify", paths=[voices], confirm=["00000000"], **terms)
    assert not owner.client.choices.schedules


def test_a_confirmation_is_not_stored(owner, voices, names):
    names.unlink()
    terms = confirmation(owner, voices)
    owner.machine.job_seconds = 1
    owner.call("verify", paths=[voices], **terms)
    owner.kill()
    owner.machine.job_seconds = 0.001
    owner.start()
    owner.sim.run(60)
    assert not names.exists()


def test_a_stored_schedule_keeps_its_interval_but_not_its_permission(tmp_path):
    schedules = upgraded_choices("3331745e", "archivist", tmp_path).schedules
    [schedule] = [one for path, one in schedules.items() if path.endswith("maps")]
    assert schedule.every == 7 * 86400 and schedule.options.repair
    assert not (schedule.options.only or schedule.options.confirm)


@pytest.mark.parametrize("is_download", [False, True])
def test_files_that_are_exactly_the_current_edition_are_intact(
    owner, voices, reader, get, folder, is_download
):
    if is_download:
        reader.do("get", **get)
    node, path = (reader, folder) if is_download else (owner, Path(voices))
    node.do("publish", paths=[str(path)], title="Harbour")
    checked(node, path)
    edit(path / "tape")
    (path / "interviews/notes").unlink()
    assert not checked(node, path)["intact"]
    node.agree("publish", paths=[str(path)], title="Harbour")
    assert checked(node, path, accept=is_download)["accepted"] == ["interviews/notes", "tape"]
    assert checked(node, path)["intact"] and state_of(node, "Harbour") == "intact"
    rot(path / "tape")
    assert checked(node, path)["damaged"] == ["tape"]


def test_a_repair_restores_the_current_edition(world, owner, voices, names):
    owner.do("share", path=str(put(Path(voices), {"tape": b"corrected"})), add=[f"{voices}/tape"])
    follower = SimulatedDaemon(world, owner.folder.parent / "follower")
    follower.do("share", path=str(shutil.copytree(voices, follower.folder / "voices")))
    Path(voices, "tape").unlink()
    assert restore_files(owner, voices)["event"] == "repaired"
    assert Path(voices, "tape").read_bytes() == b"corrected"
