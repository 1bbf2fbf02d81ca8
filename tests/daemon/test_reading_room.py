"""A gateway's visitors get what the followed catalogues list, and nothing that is the operator's own."""

import pytest

from lanternfish.daemon import reading_room
from lanternfish.daemon.reading_room import NotOffered, ReadingRoom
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
