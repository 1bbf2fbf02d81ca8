"""A gateway's visitors get what the followed catalogues list, and nothing that is the operator's own."""

import asyncio
import contextlib
from concurrent.futures import Future
from random import Random
from types import SimpleNamespace

import pytest
from aiohttp.test_utils import make_mocked_request

from lanternfish.daemon import reading_room
from lanternfish.daemon.page import gateway
from lanternfish.daemon.reading_room import NotOffered, ReadingRoom
from lanternfish.manifest import PIECE_SIZE
from lanternfish.runtime import Refused
from tests.store.rig import put

FILES = {"minutes.txt": b"Carried", "members.txt": b"Names and addresses"}


def publish(owner, name="papers", **terms):
    done = owner.do("publish", paths=[str(put(owner.folder / name, FILES))], title="Harbour", **terms)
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
