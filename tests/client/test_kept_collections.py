"""A limited mirror gives up nothing that it was told to keep, and counts all that is on its disk."""

import errno

import pytest

from lab.rigs.documents import scan
from lanternfish.library.reserve import DISK_RESERVE_FILE
from lanternfish.store import LocalDisk, StoreError
from tests.client.restoring import back_up, restore
from tests.client.test_mirror_room import TAPE, served, used_bytes
from tests.client.test_mirror_room import fill as fill
from tests.client.test_previews import previewed_at
from tests.store.rig import put

LIMIT = 1_600_000


@pytest.fixture
def terms(owner, reader):
    """Those of a mirror that keeps `voices`, and has no room for a second copy of it, or for `maps`."""
    paths = [str(put(owner.folder / name, {"tape": TAPE + name.encode()})) for name in ("voices", "maps")]
    terms = {"link": owner.do("publish", paths=paths, title="Harbour")["link"], "disk": LIMIT}
    terms["to"] = str(reader.folder / "mirror")
    reader.do("mirror", **terms, keep=["voices"])
    return terms


def watch(reader, seconds):
    """Requires that the mirror has the kept recording all the time, within its limit."""
    for _ in range(2 * seconds):
        reader.sim.run(0.5)
        tapes = [path.read_bytes() for path in reader.folder.glob("mirror/*/*/tape")]
        assert TAPE + b"voices" in tapes and used_bytes(reader.folder / "mirror") <= LIMIT


def notice_of(reader):
    return reader.call("list")["transfers"][0]["notice"]


def test_an_update_is_built_on_the_kept_copy_and_needs_room_only_for_what_is_new(owner, reader, terms):
    put(owner.folder / "voices", {"index": b"added"})
    owner.agree("publish", keep=True)
    watch(reader, 100)
    assert [*reader.folder.glob("mirror/*/voices/index")] and "voices" in served(reader)


@pytest.mark.parametrize("obstacle", ["size", "no hard links"])
def test_the_kept_copy_stays_if_its_update_does_not_fit(owner, reader, terms, monkeypatch, obstacle):
    def refuse(*_):
        raise OSError(errno.EPERM, "this disk has no hard links")

    if obstacle != "size":
        monkeypatch.setattr(LocalDisk, "link", refuse, raising=False)
    put(owner.folder / "voices", {"index": TAPE[::-1] if obstacle == "size" else b"added"})
    owner.agree("publish", keep=True)
    watch(reader, 200)
    assert "1 must wait for room" in notice_of(reader)


def test_a_collection_is_kept_through_renamings_and_restarts(owner, reader, terms):
    reader.do("mirror", **terms | {"disk": 10**7}, keep=["voices"])
    for old, new in ("voices", "speech"), ("speech", "talk"):
        (owner.folder / old).rename(owner.folder / new)
        owner.agree("publish", keep=True, moved=[[str(owner.folder / old), str(owner.folder / new)]])
        reader.sim.run_until(lambda new=new: new in served(reader), 200, step=1)
        reader.do("mirror", **terms | {"disk": 10**7}, keep=["speech"])
    reader.start()
    reader.do("mirror", **terms | {"disk": 500_000}, keep=["speech"])
    reader.sim.run(60)
    assert "talk" in served(reader) and "nothing called" not in notice_of(reader)


def test_a_restored_home_deletes_nothing_that_was_named_since(owner, reader, terms):
    backup = back_up(reader)
    reader.do("mirror", **terms, keep=["maps"])
    reader.sim.run_until(lambda: served(reader) & {"maps", "voices"} == {"maps"}, 200, step=1)
    restore(reader, backup)
    reader.sim.run(100)
    assert "maps" in served(reader) and "Nothing is deleted" in notice_of(reader)


def test_a_withdrawn_copy_is_kept_at_once_when_room_is_needed(owner, reader, terms):
    owner.agree("publish", keep=True, without=[str(owner.folder / "voices")])
    reader.sim.run_until(lambda: "voices" not in served(reader), 60, step=1)
    reader.events.clear()
    reader.call("mirror", **terms | {"disk": 500_000})
    reader.sim.run_until(lambda: any(one["event"] == "holdings" for one in reader.events), 30, step=1)
    assert "catalogue prune" in notice_of(reader) and [*reader.folder.glob("mirror/*/voices/tape")]


def test_previews_count_towards_the_limit_and_give_way_to_originals(owner, reader):
    maps = put(owner.folder / "maps", {f"{n}.tif": scan(n) for n in range(3)})
    terms = {
        "link": owner.do("publish", paths=[str(maps)], title="H")["link"],
        "to": str(mirror := reader.folder / "m"),
    }
    reader.do("mirror", **terms)
    reader.sim.run_until(lambda: previewed_at(reader), 60, step=1)
    limit = used_bytes(maps) + 130_000
    assert used_bytes(mirror) > limit
    reader.do("mirror", **terms, disk=limit)
    reader.sim.run(10)
    assert used_bytes(mirror) <= limit and "maps" in served(reader)
    assert "no room for the previews" in notice_of(reader)


def test_only_an_added_pictures_previews_are_fetched(owner, reader):
    def stored():
        return {
            path.name: path.stat().st_ino for path in reader.folder.glob("m/.previews/*/*/previews/large/*")
        }

    maps = put(owner.folder / "maps", {"quay.tif": scan(1)})
    reader.do(
        "mirror", link=owner.do("publish", paths=[str(maps)], title="H")["link"], to=str(reader.folder / "m")
    )
    reader.sim.run_until(stored, 60, step=1)
    with next(reader.folder.glob("m/.previews/*/*/previews/large/*")).open("rb"):  # This pins its number.
        before = stored()
        put(maps, {"pier.tif": scan(2)})
        owner.agree("publish", keep=True)
        reader.sim.run_until(lambda: len(previewed_at(reader)) == 2, 100, step=1)
        reader.sim.run(10)
        assert before.items() < stored().items() and len([*reader.folder.glob("m/.previews/*/*")]) == 1


def test_a_mirror_whose_home_is_full_remembers_a_takedown_after_a_restart(
    owner, reader, terms, fill, monkeypatch
):
    """Only the home's reserve has any room."""
    has_reserve = property(lambda daemon: daemon is reader and (daemon.home / DISK_RESERVE_FILE).exists())
    fill(reader.folder / "mirror")
    monkeypatch.setattr(type(reader), "full", has_reserve, raising=False)
    edition = owner.agree("publish", keep=True, without=[str(owner.folder / "voices")])
    reader.sim.run_until(lambda: "voices" not in served(reader), 120, step=1)
    reader.start()
    assert (
        reader.client.choices.catalogues[edition["link"]].newest
        == owner.client.choices.published_edition.pointer
    )


def test_a_restarted_mirror_keeps_its_previews_although_an_earlier_edition_is_allowed(owner, reader):
    maps = put(owner.folder / "maps", {"quay.tif": scan(1)})
    id = owner.do("publish", paths=[str(maps)], title="H")["id"]
    [old] = (one["link"] for one in owner.call("show", id=id)["collections"])
    put(maps, {"notes": b"added"})
    link = owner.agree("publish", keep=True, allow_editions=[old])["link"]
    reader.do("mirror", link=link, to=str(reader.folder / "m"))
    owner.kill()
    reader.start()
    reader.sim.run(60)
    assert previewed_at(reader) == {"quay.tif.jpg"}


def test_a_kill_while_an_update_is_linked_costs_no_other_collection(owner, reader, monkeypatch):
    def link_and_die(disk, original, new):
        link(disk, original, new)
        linked.append(new)
        raise StoreError("killed")

    voices = put(owner.folder / "voices", {f"tape{n}": TAPE[n:400_000] for n in range(3)})
    paths, link, linked = [str(voices), str(put(owner.folder / "maps", {"a": b"a"}))], LocalDisk.link, []
    catalogue = owner.do("publish", paths=paths, title="H")["link"]
    reader.do("mirror", link=catalogue, to=str(reader.folder / "mirror"), disk=LIMIT, keep=["voices"])
    put(voices, {"index": b"added"})
    with monkeypatch.context() as patch:
        patch.setattr(LocalDisk, "link", link_and_die)
        owner.agree("publish", keep=True)
        reader.sim.run_until(lambda: linked, 200)
    reader.start()
    reader.sim.run_until(
        lambda: "voices" in served(reader) and [*reader.folder.glob("mirror/*/*/index")], 60, step=1
    )
    assert "maps" in served(reader) and not [one for one in reader.events if one["event"] == "released"]


def test_a_mirror_that_may_delete_nothing_keeps_the_previews_too(world, owner, reader):
    link = owner.do("publish", paths=[str(put(owner.folder / "maps", {"a.tif": scan(1)}))], title="H")["link"]
    terms = {"link": link, "to": str(reader.folder / "m")}
    reader.do("mirror", **terms)
    reader.kill()
    second = type(reader)(world, reader.folder.with_name("second"))
    assert "Nothing is deleted" in second.do("mirror", **terms, disk=100_000)["notice"]
    world.sim.run(20)
    assert [*reader.folder.glob("m/.previews/*/*/previews/large/*")]


def test_a_pruned_edition_that_returns_needs_no_room_for_what_the_mirror_has(owner, reader, terms):
    def publish(index):
        put(owner.folder / "voices", {"index": index})
        owner.agree("publish", keep=True)
        watch(reader, 60)

    publish(b"first"), publish(b"a mistake")
    where = {"link": terms["link"], "to": terms["to"]}
    assert reader.call("prune", **where, confirm=reader.call("prune", **where)["code"])["deleted"]
    watch(reader, 30)
    publish(b"first")
    assert "voices" in served(reader)


def test_an_overtaken_update_makes_way_for_the_next(owner, reader):
    voices = put(owner.folder / "voices", {"tape": TAPE})
    link = owner.do("publish", paths=[str(voices)], title="H")["link"]
    reader.do("mirror", link=link, to=str(reader.folder / "mirror"), disk=3_800_000, keep=["voices"])
    owner.call("configure", upload_limit=40_000)
    put(voices, {f"new{n}": TAPE[n + 1 : 500_000] for n in range(4)})
    owner.agree("publish", keep=True)
    reader.sim.run_until(
        lambda: len([*reader.folder.glob("mirror/*/.lanternfish/*/draft/new*")]) > 3, 300, step=1
    )
    put(voices, {"index": b"added"})
    owner.agree("publish", keep=True)
    owner.call("configure", upload_limit=None)
    reader.sim.run_until(lambda: [*reader.folder.glob("mirror/*/voices/index")], 300, step=1)


def test_no_copy_is_deleted_for_an_edition_that_can_never_fit(owner, reader):
    voices = put(owner.folder / "voices", {"tape": TAPE})
    link = owner.do("publish", paths=[str(voices)], title="H")["link"]
    reader.do("mirror", link=link, to=str(reader.folder / "mirror"), disk=LIMIT)
    put(voices, {"more": TAPE[::-1]})
    owner.agree("publish", keep=True)
    reader.sim.run(150)
    assert [*reader.folder.glob("mirror/*/voices/tape")]


def test_one_pictures_previews_are_not_charged_for_every_file(owner, reader):
    maps = put(owner.folder / "maps", {"a.tif": scan(1)} | {f"{n}.txt": b"%d" % n for n in range(200)})
    link = owner.do("publish", paths=[str(maps)], title="H")["link"]
    reader.do("mirror", link=link, to=str(reader.folder / "m"), disk=used_bytes(maps) + 1_500_000)
    assert previewed_at(reader)
