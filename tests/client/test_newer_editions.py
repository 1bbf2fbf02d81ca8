"""What becomes of a download when its publisher replaces it, and which downloads count as editions."""

from random import Random

import pytest

from lab.rigs.daemon import SimulatedDaemon
from lanternfish.runtime import Refused
from lanternfish.store import LOCAL_DISK
from lanternfish.store.unfinished import drafts_in_folder
from lanternfish.wire.sizes import CHUNK_SIZE
from tests.store.rig import contents, put

FILES = {"tape": Random(1).randbytes(6_000_000), "notes": b"wrong"}
CORRECTED = FILES | {"notes": b"right"}


def publish(owner, reader, files):
    """Publishes a folder called Manuals, and returns its link once the reader's catalogue has it."""
    folder = put(owner.folder / "Manuals", files)
    published = owner.agree("publish", paths=[str(folder)], title="Harbour")
    reader.stream("update_catalogues", links=[published["link"]])
    return owner.call("show", id=published["id"])["collections"][0]["link"]


def share(owner, name, files):
    return owner.do("share", path=str(put(owner.folder / name, files)))["link"]


def begin(world, reader, link, room):
    """Starts a download, and pauses it half way."""
    task = reader.client.transfers[reader.call("get", link=link, to=str(room))["id"]]
    world.sim.run_until(lambda: task.resume_data.verified_bytes > 3_000_000, step=0.02)
    reader.call("pause", id=task.id)
    world.sim.run(1)
    assert task.resume_data.verified_bytes < 5_000_000
    return task


def bytes_fetched_by(world, reader, **terms):
    task, counts = reader.client.transfers[reader.call("get", **terms)["id"]], [0]
    world.sim.run_until(
        lambda: counts.append(task.received_chunks) or task.goal_reached or task.error, step=0.01
    )
    assert not task.error
    return max(counts) * CHUNK_SIZE


@pytest.fixture
def room(reader):
    return reader.folder / "room"


@pytest.mark.parametrize("terms", [{}, {"update": True}, {"replace": "Manuals"}])
def test_a_stranded_download_is_told_and_its_pieces_are_not_fetched_again(world, owner, reader, room, terms):
    reader.do("get", link=share(owner, "other", {"a": b"a"}), to=str(room))
    old = begin(world, reader, publish(owner, reader, FILES), room)
    link, held = publish(owner, reader, CORRECTED), old.resume_data.verified_bytes
    reader.call("resume", id=old.id)
    reader.start()
    world.sim.run(20)
    summary = reader.call("summary", id=old.id)
    assert summary["waiting"] and summary["newer_edition"]["link"] == link
    [told] = [event for event in reader.events if event["event"] == "newer_edition"]
    assert told["newer_link"] == link and f"get {link}" in told["message"]
    assert reader.call("earlier_edition", link=link) == {
        "folder": str(room),
        "name": "Manuals",
        "saved": False,
    }

    fetched = bytes_fetched_by(world, reader, link=link, to=str(room), **terms)
    assert 0.9 < fetched / (6_000_000 - held) < 1.2
    assert contents(room / "Manuals") == CORRECTED and not drafts_in_folder(LOCAL_DISK, room)
    assert [one["name"] for one in reader.call("list")["transfers"]] == ["other", "Manuals"]


def test_an_update_that_is_stranded_in_its_turn_is_taken_over_too(world, owner, reader, room):
    reader.do("get", link=publish(owner, reader, {"notes": b"first"}), to=str(room))
    second = reader.call("get", link=publish(owner, reader, FILES), to=str(room), update=True)["id"]
    task = reader.client.transfers[second]
    world.sim.run_until(lambda: task.resume_data.verified_bytes > 3_000_000, step=0.02)
    reader.call("pause", id=second)
    link = publish(owner, reader, CORRECTED)
    reader.call("resume", id=second)
    assert bytes_fetched_by(world, reader, link=link, to=str(room), update=True) < 3_600_000
    assert contents(room / "Manuals") == CORRECTED and not drafts_in_folder(LOCAL_DISK, room)
    assert [one["link"] for one in reader.call("list")["transfers"]] == [link]


def test_a_download_that_had_not_begun_leaves_the_list_with_its_edition(world, owner, reader, room):
    old = publish(owner, reader, {"notes": b"wrong"})
    link = publish(owner, reader, {"notes": b"right"})
    reader.call("get", link=old, to=str(room))
    reader.do("get", link=link, to=str(room))
    world.sim.run(1)
    assert [one["link"] for one in reader.call("list")["transfers"]] == [link]


def test_another_publishers_collection_of_the_same_name_is_no_edition(world, owner, reader, room, tmp_path):
    stranger = SimulatedDaemon(world, tmp_path / "stranger")
    reader.do("get", link=publish(owner, reader, {"ours": b"1"}), to=str(room))
    for text in b"1", b"2":
        theirs = publish(stranger, reader, {"theirs": text})
        assert reader.call("earlier_edition", link=theirs) is None
    link = publish(owner, reader, {"ours": b"2"})
    assert reader.call("earlier_edition", link=link)["saved"]
    with pytest.raises(Refused, match="use --update"):
        reader.do("get", link=link, to=str(room))
    assert contents(room / "Manuals") == {"ours": b"1"}


def test_no_update_is_offered_where_another_collection_has_taken_the_name(world, owner, reader, room):
    begin(world, reader, publish(owner, reader, FILES), room)
    reader.do("get", link=share(owner, "stranger/Manuals", {"theirs": b"1"}), to=str(room))
    link = publish(owner, reader, CORRECTED)
    assert reader.call("earlier_edition", link=link) is None
    with pytest.raises(Refused, match="holds other data"):
        reader.do("get", link=link, to=str(room))
    assert contents(room / "Manuals") == {"theirs": b"1"}


def test_a_person_may_call_a_bare_link_an_update_of_an_unfinished_download(world, owner, reader, room):
    begin(world, reader, share(owner, "Manuals", FILES), room)
    link = share(owner, "Manuals", CORRECTED)
    assert reader.call("earlier_edition", link=link) is None
    assert bytes_fetched_by(world, reader, link=link, to=str(room), update=True) < 3_600_000
    assert contents(room / "Manuals") == CORRECTED


def test_an_update_beside_another_collection_replaces_nothing(owner, reader, room):
    reader.do("get", link=share(owner, "Manuals", {"a": b"a"}), to=str(room))
    link = share(owner, "maps", {"b": b"b"})
    for _ in range(2):
        assert reader.do("get", link=link, to=str(room), update=True)["saved"] == str(room / "maps")
    assert contents(room / "Manuals") == {"a": b"a"} and contents(room / "maps") == {"b": b"b"}
    assert [one["state"] for one in reader.call("list")["transfers"]] == ["saved", "saved"]


def test_a_bare_link_cannot_choose_which_unfinished_download_it_reads(world, owner, reader, room):
    reader.do("get", link=share(owner, "maps", {"b": b"b"}), to=str(room))
    begin(world, reader, share(owner, "Manuals", FILES), room)
    terms = {"link": share(owner, "Manuals", CORRECTED), "to": str(room)}
    with pytest.raises(Refused, match="--replace Manuals"):
        reader.do("get", update=True, **terms)
    assert bytes_fetched_by(world, reader, replace="Manuals", **terms) < 3_600_000


def test_an_earlier_edition_in_the_download_folder_is_found_although_it_is_not_listed(owner, reader, room):
    room.mkdir()
    reader.call("configure", folder=str(room))
    reader.call("remove", id=reader.do("get", link=publish(owner, reader, {"a": b"teh"}), to=str(room))["id"])
    assert reader.call("earlier_edition", link=publish(owner, reader, {"a": b"the."}))["folder"] == str(room)


def test_a_reader_who_saw_a_takedown_is_told_of_the_correction(owner, reader):
    olds = [publish(owner, reader, {"a": text}) for text in (b"t", b"teh")]
    other = str(put(owner.folder / "other", {"b": b"b"}))
    reader.stream("update_catalogues", links=[owner.agree("publish", paths=[other])["link"]])
    assert not reader.call("resolve", link=olds[0])["newer_link"]
    new = publish(owner, reader, {"a": b"the."})
    assert [reader.call("resolve", link=old)["newer_link"] for old in olds] == [new, new]
