"""A scheduled fixity check that could not finish is repeated long before its next turn."""

import shutil
from pathlib import Path

import pytest

from lab.rigs.daemon import SimulatedDaemon
from lanternfish.archive.fixity_log import FixityLog
from tests.client.test_reconciling import VOICES, voices  # noqa: F401
from tests.store.rig import contents, edit, put, rot

# ruff: noqa: F811

MONTH = 30 * 86400


def logged(daemon):
    return [entry["event"] for entry in FixityLog(daemon.home / "fixity.log").read_entries()]


@pytest.mark.parametrize("restarts", [False, True])
def test_a_check_that_met_an_absent_disk_is_repeated_once_it_is_back(world, owner, voices, restarts):
    away = shutil.move(voices, owner.folder / "unplugged")
    owner.call("verify", paths=[voices], every=MONTH)
    world.sim.run(1000)
    assert set(logged(owner)) == {"failed"} and len(logged(owner)) <= 5
    shutil.move(away, voices)
    if restarts:
        owner.start()
    world.sim.run(1000)
    assert logged(owner)[-1] == "checked" and not owner.call("list")["warnings"]
    entries = logged(owner)
    world.sim.run(2000)
    assert logged(owner) == entries


def test_a_repair_that_was_killed_is_resumed_at_the_next_start(world, owner, voices, tmp_path):
    seeder = SimulatedDaemon(world, tmp_path / "seeder")
    link = seeder.do("share", path=voices)["link"]
    owner.do("get", link=link, to=str(owner.folder / "room"))
    seeder.kill()
    world.sim.run(1)  # A spare copy of the only piece is still on its way, and would do for the repair.
    rot((folder := owner.folder / "room/voices") / "interviews/names.csv")
    owner.call("verify", id="voices", every=MONTH)
    world.sim.run(5)
    assert logged(owner) == ["checked"]
    owner.kill()
    friend = SimulatedDaemon(world, tmp_path / "friend")
    friend.do("share", path=str(put(friend.folder / "voices", VOICES)))
    owner.start()
    world.sim.run(300)
    assert contents(folder) == VOICES
    owner.start()
    world.sim.run(300)
    assert logged(owner) == ["checked", "checked", "repaired"]


@pytest.mark.parametrize(("change", "repair"), [(edit, True), (rot, True), (rot, False)])
def test_a_check_that_leaves_damage_unrepaired_has_still_finished(world, owner, voices, change, repair):
    owner.do("share", path=voices)
    change(Path(voices, "tape"))
    owner.call("verify", id="voices", every=MONTH, repair=repair, patience=10)
    world.sim.run(300)
    owner.start()
    world.sim.run(300)
    assert logged(owner).count("checked") == 1
