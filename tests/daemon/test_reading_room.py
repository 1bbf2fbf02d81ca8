"""A gateway's visitors get what the followed catalogues list, and nothing that is the operator's own."""

import asyncio
import contextlib
import io
import math
import shutil
from concurrent.futures import Future
from random import Random
from types import SimpleNamespace

import pytest
from aiohttp.test_utils import make_mocked_request
from PIL import Image

from lab.rigs.daemon import SimulatedDaemon
from lanternfish.client.events import WaitingEvent
from lanternfish.daemon import catalogues, reading_room
from lanternfish.daemon.page import gateway
from lanternfish.daemon.reading_room import NotOffered, ReadingRoom
from lanternfish.manifest import PIECE_SIZE
from lanternfish.runtime import Refused
from tests.store.rig import put

FILES = {"minutes.txt": b"Carried", "members.txt": b"Names and addresses"}


def publish(owner, name="papers", **terms):
    done = owner.agree("publish", paths=[str(put(owner.folder / name, FILES))], title="Harbour", **terms)
    return done["link"], owner.call("show", id=done["id"])["collections"][0]["link"]


def listed(daemon, room):
    return [one["link"] for one in daemon.run(room.answer("search", {}))["collections"]]


def follow(reader, catalogue):
    reader.call("subscribe", link=catalogue)
    reader.sim.run_until(lambda: reader.client.choices.catalogues[catalogue].document, 120)
    return ReadingRoom(reader.api, reader.client)


def test_what_is_offered_follows_new_editions_and_ends_with_the_subscription(owner, reader, monkeypatch):
    monkeypatch.setattr(reading_room, "UPDATE_INTERVAL_S", 20)
    catalogue, first = publish(owner)
    room = follow(reader, catalogue)
    assert reader.run(room.fetch_manifest(first)).name == "papers"
    _, second = publish(owner, "letters")
    reader.sim.run(40)
    assert listed(reader, room) == [second]
    with pytest.raises(NotOffered):
        reader.run(room.fetch_manifest(first))
    reader.call("unsubscribe", link=catalogue)
    with pytest.raises(NotOffered):
        reader.run(room.answer("look", {"link": second}))


@pytest.mark.parametrize("public", [False, True])
def test_a_homes_own_catalogue_is_offered_only_if_it_is_published_publicly(owner, public):
    catalogue, link = publish(owner, public=public)
    room = ReadingRoom(owner.api, owner.client)
    assert [one["link"] for one in owner.run(room.answer("catalogues", {}))] == [catalogue] * public
    assert listed(owner, room) == [link] * public
    if not public:
        with pytest.raises(NotOffered):
            owner.run(room.fetch_manifest(link))


def test_a_collection_with_a_file_that_the_operator_has_excluded_is_not_offered(owner, reader):
    catalogue, link = publish(owner)
    room = follow(reader, catalogue)
    copy = str(put(reader.folder / "papers", FILES))
    reader.do("share", path=copy)
    assert reader.run(room.fetch_manifest(link))
    reader.do("share", path=copy, exclude=["members.txt"])
    with pytest.raises(NotOffered):
        reader.run(room.fetch_manifest(link))


def test_a_hidden_edition_is_not_offered_while_a_public_request_is_unsigned(owner):
    id = owner.do("publish", paths=[str(put(owner.folder / "secret", {"a": b"a"}))], title="Hidden")["id"]
    owner.call("pause", id=id)
    owner.kill()
    (owner.home / "seeds-hidden").rename(owner.home / "seeds-public")
    owner.start()
    room = ReadingRoom(owner.api, owner.client)
    with contextlib.suppress(Refused):
        owner.call("publish", paths=[str(put(owner.folder / "open", {"b": b"b"}))], title="Open", public=True)
    found = owner.run(room.answer("search", {}))["collections"]
    assert "secret" not in [one["name"] for one in found]


@pytest.mark.parametrize("how", ["exclude", "unsubscribe"])
def test_a_gateways_open_response_ends_when_its_file_is_no_longer_offered(owner, reader, monkeypatch, how):
    files = {"members": Random(0).randbytes(6 * PIECE_SIZE), "minutes": b"Carried"}
    done = owner.do("publish", paths=[str(put(owner.folder / "papers", files))], title="Harbour")
    link = owner.call("show", id=done["id"])["collections"][0]["link"]
    room, sent = follow(reader, done["link"]), []
    # The operator's own folder has that file, under another link.
    copy = str(put(reader.folder / "mine", {"members": files["members"], "other": b"x"}))
    reader.do("share", path=copy)

    def submit(coroutine):
        future = Future()
        try:
            future.set_result(reader.run(coroutine))
        except (Refused, TimeoutError) as error:
            future.set_exception(Refused(str(error)))
        return future

    async def write(response, content):
        if not sent:
            if how == "exclude":
                reader.call("exclude", path=copy, exclude=["members"])
            else:
                reader.call("unsubscribe", link=done["link"])
        sent.append(len(content))

    monkeypatch.setattr(gateway, "_listen", lambda address: None)
    monkeypatch.setattr(gateway.GatewayServer, "_run", lambda *_: asyncio.sleep(0))
    monkeypatch.setattr(gateway.web.StreamResponse, "write", write)
    server = gateway.GatewayServer(
        room, SimpleNamespace(submit=submit), gateway.GatewaySettings(None, [], [], 1e9)
    )
    server._visitors = SimpleNamespace(
        of=lambda _: SimpleNamespace(wait_to_receive=lambda _: asyncio.sleep(0))
    )
    asyncio.run(server._content(make_mocked_request("GET", "/", match_info={"link": link, "file": "0"})))
    with pytest.raises(NotOffered):
        reader.run(room.fetch_manifest(link))
    assert 1 <= len(sent) <= 2


def assert_not_offered(daemon, room, link):
    for asking in (
        room.answer("look", {"link": link}),
        room.answer("files", {"id": link}),
        room.fetch_manifest(link),
    ):
        with pytest.raises(NotOffered):
            daemon.run(asking)


@pytest.mark.parametrize("shared", ["the copy", "its parent"])
@pytest.mark.parametrize(
    "copy", ["mirror", "download", "removed download", "deleted download", "renamed download"]
)
def test_a_file_that_is_excluded_from_any_copy_is_not_offered(owner, reader, copy, shared):
    catalogue, link = publish(owner)
    room, to = follow(reader, catalogue), reader.folder / "copies"
    if copy == "mirror":
        reader.do("mirror", link=catalogue, to=str(to))
    else:
        id = reader.do("get", link=link, to=str(to))["id"]
        if copy != "download":
            reader.call("remove", id=id)
    assert reader.run(room.fetch_manifest(link)) and listed(reader, room) == [link]
    [place] = to.glob("*/papers" if copy == "mirror" else "papers")
    if copy == "renamed download":
        place = place.rename(place.with_name("Harbour papers"))
    reader.do("share", path=str(place if shared == "the copy" else place.parent), exclude=["members.txt"])
    if copy == "deleted download":
        shutil.rmtree(to)
    assert listed(reader, room) == []
    assert_not_offered(reader, room, link)


def test_leaving_a_whole_copy_out_of_a_share_does_not_withdraw_it(owner, reader):
    catalogue, link = publish(owner)
    room, to = follow(reader, catalogue), put(reader.folder / "copies", {"notes": b"Mine"})
    reader.do("get", link=link, to=str(to))
    reader.do("share", path=str(to), exclude=["papers"])
    assert reader.run(room.fetch_manifest(link)) and listed(reader, room) == [link]


def test_an_edition_that_quotes_a_withdrawn_file_is_not_offered(owner):
    folder = put(owner.folder / "papers", {"bag-info.txt": b"External-Description: Told by a witness\n"})
    publish(owner, public=True)
    room = ReadingRoom(owner.api, owner.client)
    assert "witness" in str(owner.run(room.answer("search", {})))
    owner.do("share", path=str(folder), exclude=["bag-info.txt"], public=True)
    assert owner.run(room.answer("catalogues", {})) == listed(owner, room) == []
    owner.do("publish", keep=True, public=True)
    assert listed(owner, room) and "witness" not in str(owner.run(room.answer("search", {})))


@pytest.mark.parametrize("change", ["a hidden edition is signed", "the catalogue is unsubscribed"])
def test_a_search_heeds_what_changes_while_it_runs(owner, reader, monkeypatch, change):
    catalogue, link = publish(owner)
    room, answers, search = follow(reader, catalogue), [], reader.api.catalogues.search
    is_signed, has_changed = change == "a hidden edition is signed", False

    async def slow_search(*query):
        early = await search(*query)
        while not has_changed:
            await reader.client.host.sleep(1)
        return await search(*query) if is_signed else early

    async def visit():
        answers.append(await room.answer("search", {}))

    monkeypatch.setattr(reader.api.catalogues, "search", slow_search)
    reader.client.host.spawn(visit())
    reader.call("list")
    reader.sim.run(3)
    if is_signed:
        publish(reader, "accounts")
    else:
        reader.call("unsubscribe", link=catalogue)
    has_changed = True
    reader.sim.run_until(lambda: answers, 30)
    assert [one["link"] for one in answers[0]["collections"]] == [link] * is_signed


@pytest.mark.parametrize("how", ["the page", "a command", "a mirror"])
def test_a_catalogue_that_was_only_cited_is_offered_once_the_operator_subscribes(owner, reader, how):
    catalogue, link = publish(owner)
    reader.call("resolve", link=owner.call("cite", link=link, catalogue=catalogue, name="papers"))
    room = ReadingRoom(reader.api, reader.client)
    reader.stream("update_catalogues", links=[catalogue], only_followed=True)
    reader.call("subscribe", link=catalogue, only_followed=True)
    reader.sim.run(30)
    assert reader.run(room.answer("catalogues", {})) == listed(reader, room) == []
    assert_not_offered(reader, room, link)
    if how == "the page":
        reader.call("subscribe", link=catalogue)
    elif how == "a command":
        reader.stream("update_catalogues", links=[catalogue])
    else:
        reader.do("mirror", link=catalogue, to=str(reader.folder / "mirror"))
    reader.call("resolve", link=owner.call("cite", link=link, catalogue=catalogue, name="papers"))
    assert listed(reader, room) == [link]


def test_a_restored_home_offers_nothing_before_it_is_confirmed(owner, reader):
    catalogue, link = publish(owner)
    follow(reader, catalogue)
    reader.do("get", link=link, to=str(reader.folder / "downloads"), seed=True)
    reader.kill()
    backup = shutil.copytree(reader.home, reader.folder / "backup")
    shutil.rmtree(reader.home)
    backup.rename(reader.home)
    reader.start()
    assert reader.client.is_unconfirmed
    room = ReadingRoom(reader.api, reader.client)
    assert reader.run(room.answer("catalogues", {})) == listed(reader, room) == []
    assert_not_offered(reader, room, link)


def test_catalogues_beyond_the_limit_on_updates_get_their_turn(world, owner, reader, tmp_path, monkeypatch):
    other = SimulatedDaemon(world, tmp_path / "other")
    for archive in other, owner:
        reader.stream("update_catalogues", links=[publish(archive)[0]])
    links = {publish(other, "maps")[1], publish(owner, "letters")[1]}
    monkeypatch.setattr(catalogues, "MAX_CONCURRENT_UPDATES", 1)
    room = ReadingRoom(reader.api, reader.client)
    reader.call("list")
    world.sim.run(60)
    assert {*listed(reader, room)} == links


def test_an_exclusion_from_a_listed_download_needs_no_record_of_its_files(owner, reader, monkeypatch):
    """Earlier releases kept none."""
    catalogue, link = publish(owner)
    follow(reader, catalogue)
    monkeypatch.setattr("lanternfish.library.review.record_copied_files", lambda *_: None)
    reader.do("get", link=link, to=str(reader.folder / "copies"))
    reader.do("share", path=str(reader.folder / "copies/papers"), exclude=["members.txt"])
    reader.start()
    reader.sim.run(15)
    assert_not_offered(reader, ReadingRoom(reader.api, reader.client), link)


def correct(owner):
    put(owner.folder / "papers", {"minutes.txt": b"Not carried at %d" % owner.sim.now})
    return owner.call("show", id=owner.agree("publish", keep=True)["id"])["collections"][0]["link"]


@pytest.mark.parametrize("before", ["nothing", "a cut", "the monthly limit"])
def test_a_gateway_follows_a_correction_within_a_minute(owner, reader, before):
    room = follow(reader, publish(owner)[0])
    reader.sim.run(30)
    if before == "a cut":
        reader.machine.cut()
    elif before == "the monthly limit":
        reader.client.set_network_suspended(WaitingEvent("limit", "it is reached", None), reader.sim.now)
    reader.sim.run(100)
    corrected = correct(owner)
    reader.machine.heal()
    reader.client.set_network_suspended(None, reader.sim.now)
    reader.sim.run(60)
    assert listed(reader, room) == [corrected]


def test_catalogues_beyond_the_limit_are_watched_in_turn(world, owner, reader, tmp_path, monkeypatch):
    monkeypatch.setattr("lanternfish.client.edition_watch.MAX_WATCHED_CATALOGUES", 1)
    other = SimulatedDaemon(world, tmp_path / "other")
    reader.stream("update_catalogues", links=[publish(other)[0]])
    room = follow(reader, publish(owner)[0])
    world.sim.run(30)
    assert len(reader.client.one_shot_tasks) - len(reader.api.catalogues._updates) == 1
    links = {correct(other), correct(owner)}
    world.sim.run(60)
    assert {*listed(reader, room)} == links


def test_a_wait_for_a_piece_ends_when_a_correction_ends_its_link(owner, reader):
    put(owner.folder / "papers", {"scan": Random(0).randbytes(3 * PIECE_SIZE)})
    catalogue, link = publish(owner)
    room = follow(reader, catalogue)
    manifest = reader.run(room.fetch_manifest(link))
    reader.sim.run(30)
    correct(owner)
    with pytest.raises(NotOffered):
        reader.run(room.fetch_piece(manifest, 2, [2], math.inf), 60)


def test_a_wait_for_a_silent_seeder_is_bounded_and_makes_no_catalogue_be_looked_up(
    owner, reader, monkeypatch
):
    put(owner.folder / "papers", {"scan": Random(0).randbytes(3 * PIECE_SIZE)})
    catalogue, link = publish(owner)
    room, lookups = follow(reader, catalogue), []
    manifest = reader.run(room.fetch_manifest(link))
    reader.sim.run(30)
    owner.kill()
    monkeypatch.setattr("lanternfish.client.tasks.announcing.QuorumLookup", lambda *one: lookups.append(one))
    with pytest.raises(Refused, match="is arriving"):
        reader.run(room.fetch_piece(manifest, 2, [2], 30), 35)
    assert not lookups


@pytest.mark.parametrize("copy", ["downloaded", "public"])
def test_a_collection_that_the_home_once_passed_on_is_served(owner, reader, copy):
    catalogue, link = publish(owner)
    follow(reader, catalogue)
    if copy == "downloaded":
        reader.call("remove", id=reader.do("get", link=link, to=str(reader.folder))["id"])
    else:
        put(reader.folder / "papers", FILES)
    shared = reader.do("share", path=str(reader.folder / "papers"), public=copy == "public")
    assert shared["link"] == link
    reader.call("pause", id=shared["id"])
    reader.start()
    room = ReadingRoom(reader.api, reader.client)
    manifest = reader.run(room.fetch_manifest(link))
    assert FILES["minutes.txt"] in reader.run(room.fetch_piece(manifest, 1, [0], 30))


def test_a_hidden_share_that_has_stopped_looks_like_any_that_nobody_seeds(owner, reader):
    catalogue, link = publish(owner)
    room = follow(reader, catalogue)
    reader.call("pause", id=reader.do("share", path=str(put(reader.folder / "papers", FILES)))["id"])
    looked = reader.run(room.answer("look", {"link": link}))
    assert (looked["name"], looked["waiting"]) == (None, {"stage": "lookup"})
    assert not reader.client.viewed_pieces.awaited


@pytest.mark.parametrize("name", ["papers", "letters"], ids=["a new edition", "another collection"])
def test_an_excluded_photograph_does_not_return_as_the_cover_of_a_new_link(owner, reader, name):
    def covers():
        reader.sim.run(30)
        return [bool(one["cover"]) for one in reader.run(room.answer("search", {}))["collections"]]

    def photograph(colour):
        Image.new("RGB", (64, 64), colour).save(file := io.BytesIO(), "JPEG")
        return {"cover.jpg": file.getvalue()}

    put(owner.folder / "papers", photograph("teal"))
    catalogue, link = publish(owner)
    room = follow(reader, catalogue)
    assert covers() == [True]
    reader.do("get", link=link, to=str(reader.folder))
    reader.call("exclude", path=str(reader.folder / "papers"), exclude=["cover.jpg"])
    put(owner.folder / name, photograph("teal") | {"notes": b"More"})
    publish(owner, name)
    reader.stream("update_catalogues", links=[catalogue])
    assert covers() == ([] if name == "papers" else [False])
    if name == "papers":
        put(owner.folder / name, photograph("red"))
        publish(owner)
        assert covers() == [True]


def test_the_operators_edit_of_a_download_does_not_keep_visitors_from_the_original(owner, reader):
    catalogue, link = publish(owner)
    room = follow(reader, catalogue)
    reader.do("get", link=link, to=str(reader.folder))
    put(reader.folder / "papers", {"minutes.txt": b"My own note"})
    manifest = reader.run(room.fetch_manifest(link))
    assert FILES["minutes.txt"] in reader.run(room.fetch_piece(manifest, 1, [0], 30))


@pytest.mark.parametrize("restarts", [False, True])
def test_a_shared_copy_that_has_gone_keeps_no_visitor_from_the_collection(owner, reader, restarts):
    catalogue, link = publish(owner)
    room, copy = follow(reader, catalogue), put(reader.folder / "usb/papers", FILES)
    assert reader.do("share", path=str(copy), public=True)["link"] == link
    copy.parent.rename(reader.folder / "unplugged")
    if restarts:
        reader.start()
        room = ReadingRoom(reader.api, reader.client)
    reader.sim.run(10)
    assert reader.run(room.fetch_piece(reader.run(room.fetch_manifest(link)), 0, [0], 60))
