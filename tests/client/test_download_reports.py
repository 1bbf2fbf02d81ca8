"""What a daemon says of a download that changed while nobody was looking."""

import shutil
from random import Random

import pytest

from tests.open_bugs import open_bug
from tests.store.rig import contents, put


def share(owner, folder, files):
    return owner.do("share", path=str(put(owner.folder / folder / "scans", files)))["link"]


def test_a_chosen_file_that_a_restored_folder_lacks_is_not_called_saved(owner, reader):
    link, shelf = (
        share(owner, "first", {"a": b"a", "b": b"b", "c": b"c", "empty": b""}),
        reader.folder / "shelf",
    )
    reader.do("get", link=link, to=str(shelf), only=["a", "empty"])
    backup = shutil.copytree(shelf, reader.folder / "backup")
    id = reader.do("get", link=link, to=str(shelf), only=["b"])["id"]
    reader.sim.run(20)
    assert reader.call("summary", id=id)["state"] == "saved"
    reader.kill()
    shutil.rmtree(shelf)
    shutil.copytree(backup, shelf)
    reader.start()
    summary = reader.call("summary", id=id)
    assert not summary["saved"] and "get it again" in summary["waiting"]["cause"]
    assert reader.do("get", link=link, to=str(shelf), only=["b"])["saved"]
    assert (shelf / "scans" / "b").read_bytes() == b"b"


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_repeated_update_says_where_the_unwatched_one_kept_an_edit(owner, reader, is_restarted):
    def update():
        events = reader.follow(reader.call("get", link=new, to=str(shelf), update=True)["id"])
        return [event["path"] for event in events if event["event"] == "set_aside"]

    old, new = (share(owner, name, {"notes": b"as typed", name: b"scan"}) for name in ("first", "second"))
    reader.do("get", link=old, to=str(shelf := reader.folder / "shelf"))
    (shelf / "scans" / "notes").write_bytes(b"a week of corrections")
    id = reader.call("get", link=new, to=str(shelf), update=True)["id"]
    reader.sim.run_until(lambda: reader.call("summary", id=id)["saved"], step=1)
    if is_restarted:
        reader.start()
    reader.call("get", link=new, to=str(shelf), update=True)
    reader.sim.run(10)
    notice = reader.call("summary", id=id)["notice"]
    [kept] = update()
    assert "replaced" in kept and kept in notice
    assert update() == []


def test_the_next_update_says_where_the_unwatched_one_kept_an_edit(owner, reader):
    links = [
        share(owner, name, {"notes": b"as typed", name: b"scan"}) for name in ("first", "second", "third")
    ]
    reader.do("get", link=links[0], to=str(shelf := reader.folder / "shelf"))
    (shelf / "scans" / "notes").write_bytes(edit := b"a week of corrections")
    id = reader.call("get", link=links[1], to=str(shelf), update=True)["id"]
    reader.sim.run_until(lambda: reader.call("summary", id=id)["saved"], step=1)
    told = reader.follow(reader.call("get", link=links[2], to=str(shelf), update=True)["id"])
    [kept] = (one for one in shelf.glob(".lanternfish/replaced/*/scans/notes") if one.read_bytes() == edit)
    assert kept.parts[-3] in str(told)


@open_bug("update_of_a_part_sets_aside_files_never_chosen")
def test_an_update_of_a_part_keeps_no_file_that_was_never_chosen(owner, reader):
    shelf = reader.folder / "shelf"
    first = share(owner, "first", {"index": b"index", "witnesses": b"names"})
    reader.do("get", link=first, to=str(shelf), only=["index"])
    reader.do(
        "get", link=share(owner, "second", {"index": b"new"}), to=str(shelf), only=["index"], update=True
    )
    assert not [*shelf.glob(".lanternfish/replaced/**/witnesses")]


@pytest.mark.parametrize("wish", ["repair", "more files"])
def test_an_update_does_not_wait_for_a_repeat_of_the_last_one(owner, reader, wish):
    files = {name: Random(name).randbytes(600_000) for name in "ab"}
    request = {"link": share(owner, "one", files), "to": str(shelf := reader.folder / "shelf")}
    reader.do("get", **request, only=[] if wish == "repair" else ["a"])
    owner.call("remove", id=owner.call("list")["transfers"][0]["id"])
    new = share(owner, "two", files | {"notes": b"notes"})
    (shelf / "scans/b").unlink(missing_ok=True)
    reader.call("get", **request, update=True)
    reader.sim.run(20)
    reader.do("get", link=new, to=str(shelf), update=True)
    assert contents(shelf / "scans") == files | {"notes": b"notes"}
    assert [one["link"] for one in reader.call("list")["transfers"]] == [new]
