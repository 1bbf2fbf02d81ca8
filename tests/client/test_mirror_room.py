"""Tests how a mirror counts its room, and what it does when its disk has none."""

import errno
from random import Random

import pytest

from lab.rigs.daemon import SimulatedDaemon
from lanternfish.archive import pointer
from lanternfish.client.tasks import catalogue_mirror
from lanternfish.store import LocalDisk
from tests.client.test_other_editions import with_a_real_period
from tests.store.rig import put, rot

TAPE = Random(1).randbytes(1_000_000)


def used_bytes(folder):
    return sum(
        {path.stat().st_ino: path.stat().st_size for path in folder.rglob("*") if path.is_file()}.values()
    )


def served(daemon):
    return {one.manifest.name for one in daemon.client.user_node._seedings.values() if not one.closed}


def test_editions_that_share_their_files_are_charged_for_them_once(world, owner, reader):
    folder, mirror = put(owner.folder / "voices", {"tape": TAPE, "notes": b"0"}), reader.folder / "mirror"
    link = owner.do("publish", paths=[str(folder)], title="Harbour")["link"]
    reader.do("mirror", link=link, to=str(mirror), disk=2_600_000)
    for count in 2, 3:
        owner.agree("publish", paths=[str(put(folder, {"notes": b"0" * count}))], title="Harbour")
        world.sim.run_until(lambda count=count: len([*mirror.glob("*/voices/notes")]) == count, 200, step=1)
    world.sim.run(30)
    *_, holdings = (one for one in reader.events if one["event"] == "holdings")
    assert used_bytes(mirror) <= holdings["total_bytes"] < 1_400_000


def test_deleting_an_edition_does_not_free_the_files_that_another_shares(world, owner, reader):
    folder, mirror = put(owner.folder / "voices", {"tape": TAPE}), reader.folder / "mirror"
    request = {"link": owner.do("publish", paths=[str(folder)], title="Harbour")["link"], "to": str(mirror)}
    reader.do("mirror", **request, disk=3_000_000)
    owner.do("publish", paths=[str(put(folder, {"notes": b"added"}))], title="Harbour")
    world.sim.run_until(lambda: [*mirror.glob("*/voices/notes")], 200, step=1)
    world.sim.run(5)
    reader.events.clear()
    reader.call("mirror", **request, disk=500_000)
    world.sim.run_until(lambda: any(one["event"] == "holdings" for one in reader.events), 200, step=0.1)
    [holdings] = (one for one in reader.events if one["event"] == "holdings")
    assert (holdings["total_bytes"] > len(TAPE)) == bool([*mirror.glob("*/voices/tape")])
    world.sim.run_until(lambda: used_bytes(mirror) < 500_000, 200, step=1)


def test_a_mirror_comes_down_to_a_limit_that_it_is_given_later(world, owner, reader):
    link = owner.do("publish", paths=[str(put(owner.folder / "film", {"reel": TAPE}))], title="Films")["link"]
    request = {"link": link, "to": str(mirror := reader.folder / "mirror")}
    reader.do("mirror", **request)
    reader.call("mirror", **request, disk=500_000)
    world.sim.run_until(lambda: used_bytes(mirror) < 500_000, 100, step=1)


@pytest.fixture
def fill(monkeypatch):
    """Makes every write below a folder fail for want of room, until `monkeypatch.undo`."""

    def fill_folder(folder):
        def failing(real):
            def operation(disk, path, *rest):
                if path.is_relative_to(folder) and (rest or not path.exists()):
                    raise OSError(errno.ENOSPC, "No space left on device", str(path))
                real(disk, path, *rest)

            return operation

        for name in "write", "make_folder":
            monkeypatch.setattr(LocalDisk, name, failing(getattr(LocalDisk, name)))

    return fill_folder


@pytest.mark.parametrize("is_home_full", [False, True])
def test_a_full_mirror_stops_serving_what_its_catalogue_withdraws(
    world, owner, reader, fill, monkeypatch, is_home_full
):
    maps, names = (str(put(owner.folder / name, {"a": name.encode()})) for name in ("maps", "names"))
    link = owner.do("publish", paths=[maps, names], title="Harbour")["link"]
    id = reader.do("mirror", link=link, to=str(reader.folder / "mirror"))["id"]
    fill(reader.folder / "mirror")
    reader.full = is_home_full
    owner.agree("publish", paths=[maps], title="Harbour")
    world.sim.run_until(lambda: "names" not in served(reader), 120, step=1)
    assert "maps" in served(reader) and reader.call("summary", id=id)["waiting"]["stage"] == "disk"
    if not is_home_full:
        reader.start()
        for _ in range(20):
            world.sim.run(0.5)
            assert "names" not in served(reader)
    monkeypatch.undo()
    reader.full = False
    world.sim.run_until(lambda: reader.client.transfers[id].goal_reached, 120, step=1)
    assert served(reader) & {"maps", "names"} == {"maps"} and not reader.call("summary", id=id)["waiting"]


def test_a_mirror_that_starts_on_a_full_disk_waits_and_says_so(world, owner, reader, fill, monkeypatch):
    link = owner.do("publish", paths=[str(put(owner.folder / "maps", {"a": b"a"}))], title="Harbour")["link"]
    fill(reader.folder / "mirror")
    id = reader.call("mirror", link=link, to=str(reader.folder / "mirror"))["id"]
    world.sim.run(25)
    assert reader.call("summary", id=id)["waiting"]["stage"] == "disk"
    assert not [one for one in reader.events if one["event"] == "failed"]
    monkeypatch.undo()
    world.sim.run_until(lambda: reader.client.transfers[id].goal_reached, 120, step=1)


def test_a_stranded_draft_makes_way_for_its_successor_and_keeps_its_complete_files(world, owner, reader):
    folder = put(owner.folder / "voices", {"notes": b"teh", "tape": 4 * TAPE})
    link, mirror = owner.do("publish", paths=[str(folder)], title="Harbour")["link"], reader.folder / "mirror"
    rot(folder / "tape", 0)  # The mirror gets all but one piece.
    reader.call("mirror", link=link, to=str(mirror), disk=6_000_000)
    world.sim.run_until(lambda: any(one.get("verified_bytes", 0) > 3_737_856 for one in reader.events), 200)
    owner.agree("publish", paths=[str(put(folder, {"notes": b"the.", "tape": 4 * TAPE}))], title="Harbour")
    world.sim.run_until(lambda: [*mirror.glob("*/voices/tape")], 300, step=1)
    assert sorted(path.read_bytes() for path in mirror.rglob("notes")) == [b"teh", b"the."]
    assert used_bytes(mirror) < 6_000_000


def test_mirrored_is_not_said_while_a_chosen_collection_is_lacking(owner, reader):
    letters = put(owner.folder / "letters", {f"{n}/text": b"%d" % n for n in range(100)})
    link = owner.do("publish", paths=[str(letters), str(put(owner.folder / "maps", {"a": b"a"}))], title="H")[
        "link"
    ]
    reader.do("mirror", link=link, to=str(mirror := reader.folder / "mirror"), disk=700_000)
    *_, holdings = (one for one in reader.events if one["event"] == "holdings")
    assert holdings["collections"] == len([*mirror.glob("[!.]*/[!.]*")]) == 1


def test_a_restarted_mirror_serves_its_copies_before_it_waits_for_absent_ones(world, owner, reader):
    paths = [str(put(owner.folder / name, {"a": name.encode()})) for name in [*"abcdefghi", "voices"]]
    link = owner.do("publish", paths=paths, title="Harbour")["link"]
    for name in "abcdefghi":
        (owner.folder / name / "a").unlink()
    reader.call("mirror", link=link, to=str(reader.folder / "mirror"))
    world.sim.run_until(lambda: [*reader.folder.glob("mirror/*/voices")], 400, step=1)
    reader.start()
    world.sim.run_until(lambda: "voices" in served(reader), 40, step=1)


def test_a_mirror_announces_its_collections_once_its_catalogue_is_no_longer_large(
    world, owner, reader, tmp_path, monkeypatch
):
    monkeypatch.setattr(pointer, "LARGE_CATALOGUE_COLLECTIONS", 4)
    paths = [str(put(owner.folder / name, {"a": name.encode()})) for name in "abcd"]
    reader.do("mirror", link=owner.do("publish", paths=paths, title="H")["link"], to=str(reader.folder / "m"))
    listed = owner.call("show", id=owner.agree("publish", paths=paths[1:], title="H")["id"])["collections"]
    world.sim.run_until(
        lambda: len({one["edition"] for one in reader.events if one["event"] == "mirrored"}) == 2, 200
    )
    owner.kill()
    stranger = SimulatedDaemon(world, tmp_path / "stranger")
    for one in listed:
        stranger.call("get", link=one["link"], to=str(stranger.folder / "room"))
    world.sim.run_until(lambda: len([*stranger.folder.glob("room/*/a")]) == 3, 60, step=1)


def test_a_limited_mirror_leaves_the_copies_of_another_homes_unlimited_one(world, owner, reader, tmp_path):
    link = owner.do("publish", paths=[str(put(owner.folder / "film", {"reel": TAPE}))], title="Films")["link"]
    request = {"link": link, "to": str(mirror := reader.folder / "mirror")}
    id = reader.do("mirror", **request)["id"]
    second = SimulatedDaemon(world, tmp_path / "second")
    notice = second.do("mirror", **request, disk=500_000)["notice"]
    assert used_bytes(mirror) > len(TAPE) and not [one for one in second.events if one["event"] == "released"]
    reader.call("remove", id=id)
    [mark] = (path for path in mirror.glob(".mirror/*") if str(path) in notice)
    mark.unlink()
    world.sim.run_until(lambda: used_bytes(mirror) < 500_000, 100, step=1)


def test_a_draft_that_is_listed_again_does_not_grow_while_it_has_no_room(world, owner, reader, monkeypatch):
    monkeypatch.setattr(catalogue_mirror, "MirrorCurator", with_a_real_period)
    tapes = str(put(owner.folder / "tapes", {f"{n}": Random(n).randbytes(300_000) for n in range(20)}))
    maps, mirror = str(put(owner.folder / "maps", {"map": 2 * TAPE})), reader.folder / "mirror"
    link = owner.do("publish", paths=[tapes], title="Harbour")["link"]
    reader.call("configure", download_limit=50_000)
    reader.call("mirror", link=link, to=str(mirror), disk=6_500_000)
    world.sim.run_until(lambda: used_bytes(mirror) > 400_000, 100, step=1)
    reader.call("configure", download_limit=None)
    reader.kill()
    owner.agree("publish", paths=[maps], title="Harbour")
    reader.start()
    world.sim.run_until(lambda: [*mirror.glob("*/maps/map")], 200, step=1)
    owner.agree("publish", paths=[maps, tapes], title="Harbour")
    for _ in range(120):
        world.sim.run(1)
        assert used_bytes(mirror) <= 6_500_000
