"""Known issues whose tests also have a case without the trigger."""

import contextlib
import os
import shutil
from random import Random

import pytest

from lab.rigs.daemon import SimulatedDaemon, code_in
from lab.world import World
from lanternfish.directory import Side
from lanternfish.runtime import Refused
from tests.client.test_download_reports import share
from tests.client.test_moved_collections import publish, terms
from tests.client.test_other_editions import rekey
from tests.client.test_reconciling import settle
from tests.client.test_saved_downloads import checked
from tests.open_bugs import open_bug
from tests.store.rig import put

SCANS = {f"{n}.pdf": b"scan %d" % n for n in range(8)}


@pytest.fixture(autouse=True)
def same_keys(monkeypatch):
    monkeypatch.setattr(os, "urandom", Random(0).randbytes)


def cases(name, *, sound, faulty, raises=AssertionError):
    return [sound, pytest.param(faulty, marks=open_bug(name, raises))]


@pytest.mark.parametrize("name", ["box4", "box1"])
def test_a_collection_in_anothers_former_place_is_asked_about_that_ones_excluded_file(owner, name):
    top = owner.folder / "holdings"
    first = put(top / "box1", SCANS | {"names.csv": b"the informants"})
    second = put(top / "box2", {f"{n}.tif": b"photograph %d" % n for n in range(9)})
    publish(owner, top, exclude=[str(first / "names.csv")])
    first, second = first.rename(top / "box3"), second.rename(top / name)
    owner.agree("publish", **terms(top), exclude=[str(first / "names.csv")])
    shutil.copy2(first / "names.csv", second / "list.csv")
    with contextlib.suppress(Refused):
        publish(owner, top, all_new_files=True)
    assert "list.csv" not in settle(owner)


@pytest.mark.parametrize("accept", [False, True])
def test_an_edit_that_is_accepted_in_a_links_former_folder_is_not_expected_in_its_new_one(owner, accept):
    def point_to(folder):
        alias.unlink(missing_ok=True)
        alias.symlink_to(folder)

    first, alias = put(owner.folder / "first/scans", SCANS), owner.folder / "scans"
    point_to(first)
    checked(owner, alias)
    checked(owner, second := shutil.copytree(first, owner.folder / "second/scans"))
    point_to(second)
    checked(owner, alias)
    point_to(shutil.copytree(second, owner.folder / "third/scans"))
    checked(owner, put(second, {"1.pdf": b"a corrected scan"}), accept=accept)
    assert checked(owner, alias)["damaged"] == []


def first_two_hops(daemon):
    paths, now = daemon.client.user_node.circuit_manager(Side.SEED).paths, daemon.sim.now
    [(guard, _)] = paths.lanes_in_use(now)
    return {guard.id, paths._lane_middles[guard.id].id}


@pytest.mark.parametrize("are_apart", [False, True])
def test_a_new_computer_on_four_relays_finds_the_edition_whatever_its_lane(tmp_path, are_apart):
    (world := World(8, relays=4)).settle()
    old, files = SimulatedDaemon(world, tmp_path / "old"), {"tape": b"sound", "names": b"informants"}
    old.do("publish", paths=[str(put(old.folder / "voices", files))], title="Harbour", exclude=["names"])
    rekey(old, key := tmp_path / "master.key")

    def computers():
        for n in range(40):
            one = SimulatedDaemon(world, tmp_path / f"new{n}")
            one.do("share", path=str(put(one.folder / "notes", {"note": b"%d" % n})))  # This draws its lane.
            yield one

    new = next(one for one in computers() if first_two_hops(one).isdisjoint(first_two_hops(old)) == are_apart)
    rekey(new, key)
    request = {"paths": [str(put(new.folder / "voices", files))], "title": "Harbour"}
    with pytest.raises(Refused, match=r"may lack the catalogue's history.*names") as question:
        new.do("publish", **request)
    if not are_apart:  # Its lanes can reach the edition, so even an owner who agrees is told of it.
        with pytest.raises(Refused, match="There is a newer edition"):
            new.do("publish", **request, confirm=code_in(question.value))
    assert not new.client.choices.published_edition


@pytest.mark.parametrize("outage_s", [5, 110])
def test_a_mirror_that_reaches_only_directories_catches_up_before_it_serves(world, owner, reader, outage_s):
    def served():
        return {one.manifest.name for one in reader.client.user_node._seedings.values()}

    link = owner.do("publish", paths=[str(put(owner.folder / "film", {"a": b"reel"}))], title="Films")["link"]
    reader.do("mirror", link=link, to=str(reader.folder / "mirror"))
    reader.kill()
    owner.agree("publish", paths=[str(put(owner.folder / "maps", {"a": b"map"}))], title="Films")
    back_at, directories = world.sim.now + outage_s, {authority.address for authority in world.authorities}
    world.sim.taps.append(
        lambda sender, to, *_: sender is not reader.machine or to in directories or world.sim.now > back_at
    )
    reader.start()
    reader.sim.run_until(lambda: served() & {"film", "maps"}, 300, step=0.01)
    assert "film" not in served()


@pytest.mark.parametrize(
    "is_updating", cases("stalled_update_holds_up_the_saved_editions_repair", sound=False, faulty=True)
)
def test_an_update_without_a_seeder_lets_the_saved_edition_be_repaired(owner, reader, is_updating):
    files = {name: Random(name).randbytes(100_000) for name in "ab"}
    new = share(owner, "two", files | {"c": Random(0).randbytes(3_000_000)})
    [seeding] = owner.call("list")["transfers"]
    request = {"link": share(owner, "one", files), "to": str(shelf := reader.folder / "shelf")}
    reader.do("get", **request)
    if is_updating:
        id = reader.call("get", link=new, to=str(shelf), update=True)["id"]
        reader.sim.run_until(lambda: reader.client.transfers[id].manifest, 60, step=0.01)
    owner.call("remove", id=seeding["id"])
    reader.sim.run(5)
    (shelf / "scans/b").unlink()
    reader.call("get", **request, update=True)
    reader.sim.run(40)
    assert (shelf / "scans/b").exists()
