"""Nothing leaves a home without the gate's consent."""

import ast
from pathlib import Path

import pytest

import lanternfish
from lanternfish.daemon.reading_room import NotOffered, ReadingRoom
from lanternfish.library.gate import Gate
from lanternfish.runtime import Refused
from tests.archive.test_descriptions import picture
from tests.client.conftest import owner as owner
from tests.client.conftest import reader as reader
from tests.client.conftest import world as world
from tests.client.test_other_editions import confirm
from tests.client.test_reconciling import served
from tests.daemon.test_reading_room import FILES, follow, listed, publish
from tests.store.rig import put

SOURCE = Path(lanternfish.__file__).parent
# Each module above the node that starts to seed, how often it does, and the module that asks the gate for it.
WAYS_TO_PEERS = {
    "client/tasks/mirrored_companions.py": (2, "client/tasks/mirror.py"),  # Only for copies that it seeds.
    "client/seeds.py": (2, "client/seeds.py"),
    "client/anthologies.py": (1, "client/seeds.py"),  # An anthology serves only its members' open seedings.
    "client/tasks/companions.py": (1, "client/tasks/mirror.py"),
    "client/tasks/own_edition.py": (2, "client/tasks/publish.py"),  # The courier asks it too.
    "client/tasks/desk.py": (1, "client/tasks/publish.py"),  # It has no content, and closes with its edition.
    "client/tasks/download.py": (1, "client/tasks/download.py"),
    "client/tasks/catalogue_mirror.py": (3, "client/tasks/mirror.py"),
    "client/tasks/subscriber.py": (2, "client/tasks/mirror.py"),
}


def nodes(path, kind):
    return [node for node in ast.walk(ast.parse((SOURCE / path).read_bytes())) if isinstance(node, kind)]


def count_ways_to_peers(path):
    calls = [call for call in nodes(path, ast.Call) if any(word.arg == "seed" for word in call.keywords)]
    # Requests and settings have a field of that name too.
    starts = [call for call in calls if not ast.unparse(call.func).endswith(("Request", "replace"))]
    return len(starts) + sum(node.attr == "start_seeding" for node in nodes(path, ast.Attribute))


def test_every_way_to_peers_is_listed_and_asks_the_gate():
    found = {path.relative_to(SOURCE).as_posix(): count_ways_to_peers(path) for path in SOURCE.rglob("*.py")}
    assert {path: count for path, count in found.items() if count} == {
        path: count for path, (count, _) in WAYS_TO_PEERS.items()
    }
    for _, asker in WAYS_TO_PEERS.values():
        assert ".gate.why_withheld(" in (SOURCE / asker).read_text()


def test_every_way_to_visitors_is_among_those_that_the_next_test_tries():
    cases = nodes("daemon/reading_room.py", ast.MatchValue)
    assert {case.value.value for case in cases} == {
        "catalogues",
        "search",
        "look",
        "files",
        "picture",
        "cite",
        "resolve",
    }
    calls = nodes("daemon/page/gateway.py", ast.Call)
    routes = [call for call in calls if ast.unparse(call.func).startswith("web.") and len(call.args) > 1]
    assert {ast.unparse(route.args[-1]) for route in routes} == {
        "self._api",
        "self._content",
        "self._page",
        "self._feed",
    }


def test_a_closed_gate_lets_nothing_out(world, owner, reader, monkeypatch):
    catalogue, link = publish(owner)
    follow(reader, catalogue)
    reader.do("mirror", link=catalogue, to=str(reader.folder / "mirror"))
    reader.do("get", link=link, to=str(reader.folder / "downloads"), seed=True)
    reader.do("share", path=str(put(reader.folder / "mine", {"diary": b"Rain"})))
    assert served(owner) >= {*FILES} and served(reader) >= {*FILES, "diary"}
    monkeypatch.setattr(Gate, "why_withheld", lambda *_: "the gate is closed")
    for daemon in owner, reader:
        daemon.kill()
        daemon.start()
    world.sim.run(30)
    for daemon in owner, reader:
        assert all(seeding.closed for seeding in daemon.client.user_node._seedings.values())
    room = ReadingRoom(reader.api, reader.client)
    assert reader.run(room.answer("catalogues", {})) == listed(reader, room) == []
    named = {"link": link, "catalogue": catalogue, "name": "papers"}
    for asking in (
        room.answer("look", {"link": link}),
        room.answer("files", {"id": link}),
        room.fetch_manifest(link),
        room.require_address(link, 1),
        room.require_address(catalogue, 1),
        room.write_feed(catalogue),
        room.answer("picture", {"link": link, "catalogue": catalogue, "index": 0, "kind": "large"}),
        room.answer("resolve", {"link": link}),
        room.answer("resolve", {"link": reader.run(room.answer("cite", named))}),
    ):
        with pytest.raises(NotOffered):
            reader.run(asking)


def test_a_file_that_is_excluded_from_a_mirrors_copy_stays_excluded_in_the_next_edition(world, owner, reader):
    catalogue, _ = publish(owner)
    reader.do("mirror", link=catalogue, to=str(reader.folder / "mirror"))
    [copy] = (reader.folder / "mirror").glob("*/papers")
    reader.do("share", path=str(copy), exclude=["members.txt"])
    put(owner.folder / "papers", {"agenda.txt": b"Any other business"})
    owner.do("publish", keep=True, paths=[str(put(owner.folder / "maps", {"quay": b"A map"}))])
    reader.stream("update_catalogues", links=[catalogue])
    world.sim.run(60)
    assert served(reader) == {"minutes.txt", "quay"}


@pytest.mark.parametrize("then", ["still seeding", "removed"])
def test_no_share_seeds_what_a_download_gave_out_and_its_owner_then_excluded(world, owner, reader, then):
    id = reader.do("get", link=publish(owner)[1], to=str(reader.folder / "copies"), seed=True)["id"]
    reader.do(
        "share", path=str(put(reader.folder / "notes", {"source": FILES["members.txt"], "essay": b"e"}))
    )
    if then == "removed":
        reader.call("remove", id=id)
    reader.do("share", path=str(reader.folder / "copies/papers"), exclude=["members.txt"])
    world.sim.run(10)
    assert served(reader) == {"minutes.txt"}


def test_an_exclusion_from_a_listed_download_can_be_lifted(owner, reader):
    reader.do("get", link=publish(owner)[1], to=str(reader.folder / "copies"))
    reader.do("share", path=(copy := str(reader.folder / "copies/papers")), exclude=["members.txt"])
    confirm(reader, "share", path=copy, lift_exclusions=True)
    assert not reader.client.choices.own_exclusion_patterns(copy)


@pytest.mark.parametrize("seed", [False, True])
def test_a_download_and_its_share_stay_independent_after_that(world, owner, reader, seed):
    request = {"link": publish(owner)[1], "to": str(reader.folder / "copies"), "seed": seed}
    download, copy = reader.do("get", **request)["id"], str(reader.folder / "copies/papers")
    reader.do("share", path=copy, exclude=["members.txt"])
    confirm(reader, "share", path=copy, lift_exclusions=True)
    reader.start()
    assert reader.do("get", **request)["id"] == download
    assert reader.do("share", path=copy)["link"] == request["link"] and served(reader) == {*FILES}
    reader.do("share", path=copy, exclude=["members.txt"])
    world.sim.run(10)
    assert served(reader) == {"minutes.txt"}


def test_a_listed_download_is_not_shared_a_second_time(owner, reader):
    reader.do("get", link=publish(owner)[1], to=str(reader.folder / "copies"))
    with pytest.raises(Refused, match="keep only one"):
        reader.do("share", path=str(reader.folder / "copies/papers"))


def test_a_cover_that_is_withdrawn_through_another_share_stops_the_edition(owner):
    photograph = {"cover.png": picture()}
    owner.do("publish", paths=[str(put(owner.folder / "voices", FILES | photograph))], title="T", public=True)
    press = str(put(owner.folder / "press", {"notes": b"notes"} | photograph))
    owner.do("share", path=press, public=True)
    assert (room := ReadingRoom(owner.api, owner.client)).offered_catalogues()
    owner.do("share", path=press, public=True, exclude=["cover.png"])
    assert not room.offered_catalogues()


def test_an_exclusion_that_is_lifted_after_a_move_is_lifted_for_visitors_too(owner):
    publish(owner, public=True)
    publish(owner, public=True, exclude=["members.txt"])
    (owner.folder / "disk").mkdir()
    terms = {"paths": [str((owner.folder / "papers").rename(owner.folder / "disk/papers"))], "public": True}
    owner.do("publish", **terms, moved=[[str(owner.folder / "papers"), *terms["paths"]]])
    confirm(owner, "publish", **terms, lift_exclusions=True)
    [link] = listed(owner, room := ReadingRoom(owner.api, owner.client))
    assert len(owner.run(room.fetch_manifest(link)).files) == 2


def test_excluding_a_downloads_drafts_leaves_the_identical_final_copies(owner, reader):
    put(owner.folder / "papers", {"drafts/minutes.txt": FILES["minutes.txt"]})
    reader.do("get", link=publish(owner)[1], to=str(reader.folder / "copies"))
    reader.do("share", path=str(reader.folder / "copies/papers"), exclude=["drafts"])
    assert served(reader) == {*FILES}


def test_ones_own_copy_of_a_downloads_withdrawn_file_is_asked_about(owner, reader):
    reader.do("get", link=publish(owner)[1], to=str(reader.folder / "copies"), seed=True)
    papers = put(reader.folder / "copies/papers", {"members - Copy.txt": FILES["members.txt"]})
    with pytest.raises(Refused, match="members - Copy"):
        reader.do("share", path=str(papers), exclude=["members.txt"])
