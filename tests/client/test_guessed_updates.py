"""Tests that the collection which `--update` guesses is left alone until the link's manifest agrees."""

from random import Random

import pytest

from lab.rigs.daemon import SimulatedDaemon
from tests.daemon.test_player import read
from tests.store.rig import contents, put

MAPS = {"sheet": Random(1).randbytes(4_000_000)}


@pytest.fixture
def offer(world, tmp_path):
    """Shares a collection from a daemon of its own, and returns its link. `offer.seeders` has the daemon."""

    def share(name, files):
        seeder = SimulatedDaemon(world, tmp_path / f"seeder {len(share.seeders)}")
        link = seeder.do("share", path=str(put(seeder.folder / name, files)), public=True)["link"]
        share.seeders[link] = seeder
        return link

    share.seeders = {}
    return share


@pytest.fixture
def room(reader):
    reader.call("configure", download_limit=200_000)
    return reader.folder / "room"


def begin(world, reader, link, room, **terms):
    task = reader.client.transfers[reader.call("get", link=link, to=str(room), **terms)["id"]]
    world.sim.run_until(lambda: task.resume_data.verified_bytes)
    return task


@pytest.mark.parametrize("has_begun", [True, False])
def test_an_update_leaves_another_collections_download_on_the_list(world, reader, offer, room, has_begun):
    first, second, maps = offer("Letters", {"a": b"1"}), offer("Letters", {"a": b"2"}), offer("Maps", MAPS)
    reader.do("get", link=first, to=str(room))
    if has_begun:
        begin(world, reader, maps, room, update=True)
    offer.seeders[maps].kill()
    if not has_begun:
        reader.call("get", link=maps, to=str(room), update=True)
    reader.do("get", link=second, to=str(room), update=True)
    assert [one["link"] for one in reader.call("list")["transfers"]] == [maps, second]
    offer.seeders[maps].start()
    world.sim.run_until((room / "Maps").exists, 300)
    assert (contents(room / "Maps"), contents(room / "Letters")) == (MAPS, {"a": b"2"})


def test_an_update_whose_seeder_is_away_stops_no_download(world, reader, offer, room):
    offer.seeders[letters := offer("Letters", {"a": b"1"})].kill()
    task = begin(world, reader, offer("Maps", MAPS), room)
    reader.call("get", link=letters, to=str(room), update=True)
    world.sim.run_until(lambda: task.goal_reached, 120)
    offer.seeders[letters].start()
    world.sim.run_until((room / "Letters").exists, 300)
    assert contents(room / "Maps") == MAPS


def test_an_edition_that_is_saved_before_the_guess_proves_right_is_still_replaced(world, reader, offer, room):
    offer.seeders[second := offer("Maps", {"sheet": b"new"})].kill()
    task = begin(world, reader, offer("Maps", MAPS), room)
    update = reader.client.transfers[reader.call("get", link=second, to=str(room), update=True)["id"]]
    world.sim.run_until(lambda: task.goal_reached, 120)
    offer.seeders[second].start()
    world.sim.run_until(lambda: update.goal_reached or update.error, 300)
    assert contents(room / "Maps") == {"sheet": b"new"}
    assert [one["link"] for one in reader.call("list")["transfers"]] == [second]


def test_an_edition_stops_once_the_guess_has_proved_right(world, reader, offer, room):
    second = offer("Maps", {"other": Random(2).randbytes(4_000_000)})
    task = begin(world, reader, offer("Maps", MAPS), room)
    begin(world, reader, second, room, update=True)
    assert reader.call("summary", id=task.id)["waiting"]["stage"] == "update"


def test_an_update_that_proved_to_be_another_collection_can_be_repeated(world, reader, offer, room):
    reader.do("get", link=offer("Letters", {"a": b"1"}), to=str(room))
    begin(world, reader, maps := offer("Maps", MAPS), room, update=True)
    reader.do("get", link=maps, to=str(room), update=True)
    assert (contents(room / "Maps"), contents(room / "Letters")) == (MAPS, {"a": b"1"})


def test_playing_the_saved_edition_does_not_hold_up_its_update(world, reader, offer, room):
    first, second = offer("Letters", {"a": b"1"}), offer("Letters", {"a": b"2"})
    reader.do("get", link=first, to=str(room))
    world.sim.run(1)
    assert read(reader, first, 0) == b"1"
    reader.do("get", link=second, to=str(room), update=True)
    assert not [one for one in reader.events if one.get("stage") == "disk"]


def test_an_update_saves_a_renamed_collection_beside_the_others(owner, reader):
    maps, letters = (put(owner.folder / name, {"a": name.encode()}) for name in ("maps", "letters"))
    catalogue = owner.do("publish", paths=[str(maps), str(letters)], title="Harbour")["link"]

    def listed():
        reader.stream("update_catalogues", links=[catalogue])
        return {one["name"]: one["link"] for one in reader.call("search")["collections"]}

    for link in listed().values():
        reader.do("get", link=link, to=str(room := reader.folder / "room"))
    owner.agree("publish", keep=True, moved=[(str(maps), str(maps.rename(maps.with_name("charts"))))])
    reader.do("get", link=listed()["charts"], to=str(room), update=True)
    assert contents(room / "charts") == contents(room / "maps") == {"a": b"maps"}
