"""A takedown is done once somebody else holds it, and whoever serves a catalogue's files obeys it."""

import contextlib
import shutil
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from lab.rigs.daemon import SimulatedDaemon
from lanternfish.client.courier import LINGERING_S
from lanternfish.client.tasks.catalogue_update import ABSENT_PUBLISHER_NOTICE
from lanternfish.directory import Side
from lanternfish.library.first_withdrawal import withdraw_before_reading
from lanternfish.library.library import Library
from lanternfish.library.requests import ShareRequest
from lanternfish.library.reserve import DISK_RESERVE_FILE
from lanternfish.runtime import Home, Refused
from lanternfish.store import FileSelectionRules
from tests.client.test_reconciling import served, settle, voices  # noqa: F401
from tests.client.test_takedowns import listed, maps, seeding_follower, takedown  # noqa: F401
from tests.open_bugs import open_bug
from tests.store.rig import put

# ruff: noqa: F811


def mirrored(owner, reader, *paths):
    """Returns the publication, once the publisher has heard from its mirror."""
    publication = owner.do("publish", paths=[*paths], title="Harbour")
    reader.do("mirror", link=publication["link"], to=str(reader.folder / "mirror"))
    owner.sim.run_until(lambda: owner.client.choices.has_mirrors, 120)
    return publication


def is_seeding_anything(daemon):
    return any(not one.closed for one in daemon.client.user_node._seedings.values())


def second_computer(world, owner, catalogue):
    laptop = SimulatedDaemon(world, owner.folder.parent / "laptop")
    shutil.copy(owner.home / "catalogue.key", laptop.home)
    listed(laptop, catalogue)
    return laptop


@pytest.mark.parametrize("is_away", [False, True])
def test_a_takedown_reaches_the_mirror_after_the_publication_was_removed(
    owner, reader, voices, maps, is_away
):
    owner.call("remove", id=mirrored(owner, reader, voices, maps)["id"])
    if is_away:
        reader.kill()
    assert not owner.call("exclude", path=voices, exclude=["*.csv"])["obstacle"]
    if is_away:
        owner.sim.run(300)
        owner.start()
        assert not settle(owner)  # Only the edition is served.
        assert any("No mirror has it yet" in one for one in owner.call("list")["warnings"])
        reader.start()
    owner.sim.run_until(lambda: not owner.client.choices.has_unfinished_takedown, 120)
    assert served(reader) == {"quay"} and owner.call("takedown")["held"]
    assert not settle(owner) and not is_seeding_anything(owner)


def test_without_mirrors_the_courier_stops_soon_and_a_publication_takes_its_place(
    owner, reader, voices, maps
):
    publication = owner.do("publish", paths=[voices, maps], title="Harbour")
    owner.call("remove", id=publication["id"])
    owner.call("exclude", path=voices, exclude=["*.csv"])
    assert owner.call("takedown", patience=45)["announced"]
    assert listed(reader, publication["link"]).keys() == {"maps"}
    owner.sim.run(LINGERING_S)
    assert not is_seeding_anything(owner)
    owner.call("exclude", path=maps, whole=True)
    assert owner.call("takedown", patience=45)["carrying"]
    owner.do("publish", keep=True)
    assert listed(reader, publication["link"]).keys() == {"voices"} and not owner.client.courier.is_busy


@pytest.mark.parametrize("way", ["exclude", "answer"])
def test_a_publication_inherits_a_takedown_that_no_mirror_holds(owner, reader, voices, maps, way):
    mirrored(owner, reader, voices, maps)
    reader.kill()
    owner.agree("publish", **{"keep": True, "exclude": ["*.csv"]} if way == "exclude" else {"paths": [maps]})
    owner.sim.run(60)
    assert takedown(owner)["announced"] and "stay online" in takedown(owner)["message"]
    reader.start()
    owner.sim.run_until(lambda: not owner.client.choices.has_unfinished_takedown, 120)
    assert takedown(owner) is None and "names.csv" not in served(reader)


def test_a_stranger_does_not_end_a_takedown_that_a_named_mirror_lacks(owner, reader, voices, maps):
    mirrored(owner, reader, voices, maps)
    owner.call("name_mirror", name="abcd-" * 5 + "abcd")
    owner.call("exclude", path=voices, whole=True)
    owner.sim.run(120)
    assert served(reader) == {"quay"} and not takedown(owner)["finished"]


def test_a_computer_that_has_never_signed_says_that_its_exclusion_stops_no_mirror(world, owner, voices):
    laptop = second_computer(world, owner, owner.do("publish", paths=[voices], title="Harbour")["link"])
    copy = str(shutil.copytree(voices, laptop.folder / "voices"))
    assert "not been told" in laptop.call("exclude", path=copy, exclude=["*.csv"])["message"]


def test_a_former_computer_asks_the_ring_before_it_says_that_nothing_is_to_be_done(
    world, owner, voices, maps
):
    publication = owner.do("publish", paths=[voices], title="Harbour")
    owner.call("back_up_key", folder=str(owner.folder.parent))
    laptop = second_computer(world, owner, publication["link"])
    owner.call("remove", id=publication["id"])
    laptop.agree("publish", paths=[str(shutil.copytree(maps, laptop.folder / "maps"))], title="Harbour")
    owner.call("exclude", path=maps, exclude=["quay"])
    assert "has a newer edition" in owner.call("takedown", look_up=True)["obstacle"]


def test_a_running_former_publisher_stops_within_seconds(world, owner, voices, maps):
    catalogue = owner.do("publish", paths=[voices, maps], title="Harbour")["link"]
    world.sim.run(500)
    laptop = second_computer(world, owner, catalogue)
    laptop.agree("publish", paths=[str(shutil.copytree(maps, laptop.folder / "maps"))])
    assert not settle(owner)


@open_bug("former_computer_signs_over_an_edition_that_nobody_announces")
def test_a_former_computer_does_not_list_again_what_an_unannounced_edition_took_down(
    world, owner, voices, maps
):
    publication = owner.do("publish", paths=[voices, maps], title="Harbour")
    laptop = second_computer(world, owner, publication["link"])
    owner.call("remove", id=publication["id"])
    laptop.agree("publish", paths=[str(shutil.copytree(maps, laptop.folder / "maps"))])
    laptop.kill()
    world.sim.run(400)
    with contextlib.suppress(Refused):
        owner.do("publish", keep=True)
    assert "names.csv" not in served(owner)


@pytest.mark.parametrize("absence", ["none", "killed", "cut off"])
def test_a_seeding_reader_serves_nobody_once_a_takedown_is_announced(
    world, owner, reader, voices, maps, absence
):
    _, download = seeding_follower(owner, reader, voices, maps)
    world.sim.run(100)
    assert Side.DOWNLOAD not in reader.client.user_node._sides
    {"killed": reader.kill, "cut off": reader.machine.cut}.get(absence, bool)()
    owner.call("exclude", path=voices, exclude=["*.csv"])
    assert owner.call("takedown", patience=45)["announced"]
    world.sim.run(10)
    stranger = SimulatedDaemon(world, owner.folder.parent / "stranger")
    stranger.call("get", link=download["link"], to=str(stranger.folder))
    world.sim.run(50)
    {"killed": reader.start, "cut off": reader.machine.heal}.get(absence, bool)()
    world.sim.run(60)
    assert not any(stranger.folder.rglob("names.csv")) and not served(reader)


def test_a_seeding_reader_goes_on_when_its_publisher_has_gone(world, owner, reader, voices):
    _, download = seeding_follower(owner, reader, voices)
    owner.kill()
    world.sim.run(400)
    reader.start()
    SimulatedDaemon(world, owner.folder.parent / "stranger").do(
        "get", link=download["link"], to=str(owner.folder)
    )


def test_a_subscriber_is_told_when_it_has_only_a_mirrors_word(world, owner, reader, voices):
    def warnings(name):
        events = SimulatedDaemon(world, owner.folder.parent / name).stream("update_catalogues", links=[link])
        return [one for one in events if ABSENT_PUBLISHER_NOTICE[-30:] in one.get("message", "")]

    link = mirrored(owner, reader, voices)["link"]
    assert not warnings("early")
    owner.kill()
    world.sim.run(400)
    assert warnings("late")


def test_an_allowed_edition_whose_record_an_earlier_release_dropped_is_taken_down(owner, voices):
    owner.do("publish", paths=[voices], title="Harbour")
    [old] = owner.client.choices.listings
    Path(voices, "interviews/names.csv").unlink()
    owner.agree("publish", keep=True, allow_editions=[old.link])
    owner.kill()
    with (
        mock.patch("lanternfish.library.takedown.note"),
        Library(Home(owner.home)).database.transaction() as draft,
    ):
        [(key, path)], [(row, edition)] = draft.paths.items(), draft.editions.items()
        draft.paths[key] = replace(
            path, rules=FileSelectionRules(exclude=("names.csv",)), links=path.links[:1]
        )
        draft.editions[row] = replace(edition, taken_down=None)
    owner.start()
    settle(owner)
    assert takedown(owner)["older_editions"] == [old.link]


def test_a_mirror_does_not_call_a_corrected_collection_unserved(owner, reader, voices, maps):
    def notice():
        owner.sim.run(30)
        return reader.call("list", kind="mirror")["transfers"][0]["notice"]

    mirrored(owner, reader, voices, maps)
    owner.call("exclude", path=voices, exclude=["*.csv"])
    assert "them: voices." in notice()
    owner.do("publish", keep=True)
    assert "them: the former edition of voices." in notice()


def test_a_reader_that_seeds_a_replaced_edition_obeys_a_later_takedown(owner, reader, voices, maps):
    catalogue, download = seeding_follower(owner, reader, voices, maps)
    put(Path(voices), {"more": b"more"})
    owner.do("publish", keep=True)
    listed(reader, catalogue)
    reader.call("remove", id=download["id"])
    reader.do("get", link=download["link"], to=str(reader.folder), seed=True, public=True)
    owner.do("publish", keep=True, exclude=["*.csv"])
    assert not settle(reader)


def test_no_pointer_spares_a_replaced_edition(owner, reader, voices, maps):
    catalogue, download = seeding_follower(owner, reader, voices, maps)
    put(Path(voices), {"more": b"more"})
    owner.do("publish", keep=True)
    listed(reader, catalogue)
    reader.full = True
    owner.call("exclude", path=voices, whole=True)
    owner.sim.run(30)
    assert "may have taken it down" in reader.client.why_not_seeded(
        reader.client.choices.transfers[download["id"]]
    )


@pytest.mark.parametrize("is_refused", [False, True])
def test_ending_one_edition_stops_only_the_seeders_of_that_one(owner, reader, voices, is_refused):
    catalogue, first = seeding_follower(owner, reader, voices)
    put(Path(voices), {"second": b"2"})
    owner.do("publish", keep=True)
    reader.do(
        "get", link=listed(reader, catalogue)["voices"], to=str(reader.folder / "2"), seed=True, public=True
    )
    put(Path(voices), {"third": b"3"})
    owner.do("publish", keep=True)
    with contextlib.suppress(Refused):
        owner.do("publish", keep=True, paths=[f"{voices}-typo"] * is_refused, end_editions=[first["link"]])
    for _ in range(2):
        assert "second" in settle(reader) and reader.call("summary", id=first["id"])["taken_down_by"]
        owner.do("publish", keep=True)


def test_consent_to_withdraw_a_collection_names_a_share_that_goes_on(owner, voices, maps):
    owner.do("share", path=voices)
    owner.do("publish", paths=[voices, maps], title="Harbour")
    notice = owner.do("publish", paths=[maps], drop_unnamed=True)["notice"]
    assert f"still goes out as {voices}/interviews/names.csv" in notice


def test_a_mirror_that_cannot_store_a_takedown_does_not_end_it(owner, reader, voices, maps):
    mirrored(owner, reader, voices, maps)
    reader.full = True
    owner.call("exclude", path=voices, whole=True)
    owner.sim.run(200)
    assert served(reader) == {"quay"} and not takedown(owner)["held"]


def test_a_restriction_is_recorded_in_the_reserved_room_of_a_full_home(owner, voices, monkeypatch):
    owner.do("share", path=voices)
    monkeypatch.setattr(
        SimulatedDaemon, "full", property(lambda one: (one.home / DISK_RESERVE_FILE).exists()), False
    )
    withdraw_before_reading(Library(Home(owner.home)).database, [ShareRequest(voices, exclude=("*.csv",))])
    assert not settle(owner)
