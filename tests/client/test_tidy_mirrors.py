"""An operator prunes a mirror, names what it is to keep, and sees what it has served."""

from pathlib import Path

import pytest

from lab.rigs.daemon import SimulatedDaemon
from lanternfish.runtime import Refused
from lanternfish.store import download_saved_at_path
from tests.client.restoring import back_up, restore
from tests.client.test_saved_downloads import checked
from tests.store.rig import put

FILES = {"tape": b"tape" * 1000, "names": b"names", "notes": b"notes"}


def files_in(reader):
    return sorted(path.name for path in reader.folder.glob("mirror/*/papers/*"))


@pytest.fixture
def mirror(world, owner, reader):
    """A mirror with an old copy of three files, and a current one that has only the tape."""
    papers = put(owner.folder / "papers", FILES)
    terms = {"link": owner.do("publish", paths=[str(papers)], title="Harbour")["link"]}
    terms["to"] = str(reader.folder / "mirror")
    reader.do("mirror", **terms)
    (papers / "names").unlink(), (papers / "notes").unlink()
    owner.agree("publish", keep=True)
    world.sim.run_until(lambda: files_in(reader).count("tape") == 2, 60, step=1)
    world.sim.run(2)
    return terms


def test_pruning_deletes_duplicates_and_named_files_and_only_after_showing_them(reader, mirror):
    shown = reader.call("prune", **mirror)
    [old] = shown["copies"]
    names, notes = (one["path"] for one in old["last_copies"])
    assert old["duplicates"] == 1
    for wrong in {"confirm": "0"}, {"confirm": shown["code"], "also": [names, str(reader.folder)]}:
        with pytest.raises(Refused):
            reader.call("prune", **mirror, **wrong)
    assert files_in(reader) == ["names", "notes", "tape", "tape"]
    left = reader.call("prune", **mirror, confirm=shown["code"], also=[names])
    assert left["deleted"] == 2 and files_in(reader) == ["notes", "tape"]
    assert reader.call("prune", **mirror, confirm=left["code"], also=[notes])["copies"] == []
    [tape] = reader.folder.glob("mirror/*/papers/tape")
    assert tape.read_bytes() == FILES["tape"] and len([*reader.folder.glob("mirror/*/papers")]) == 1


def test_pruning_spares_an_edited_file_and_one_whose_duplicate_is_damaged(reader, mirror):
    [names] = reader.folder.glob("mirror/*/papers/names")
    [tape] = (path for path in reader.folder.glob("mirror/*/papers/tape") if path.parent != names.parent)
    reader.call("pause", id=mirror["link"])
    for path in names, tape:
        size = path.stat().st_size
        path.unlink(), path.write_bytes(bytes(size))
    code = reader.call("prune", **mirror)["code"]
    assert reader.call("prune", **mirror, confirm=code, also=[str(names)])["deleted"] == 0
    assert (names.parent / "tape").read_bytes() == FILES["tape"]


def test_a_named_collection_is_held_although_it_is_neither_scarce_nor_wanted(world, owner, reader):
    paths = [str(put(owner.folder / name, {"a": name.encode()})) for name in ("maps", "papers")]
    link = owner.do("publish", paths=paths, title="Harbour")["link"]
    other = type(owner)(world, owner.folder.with_name("other"))
    other.do("mirror", link=link, to=str(other.folder / "mirror"))
    terms = {"link": link, "to": str(reader.folder / "mirror"), "disk": 10_000_000}
    assert "nothing called paper." in reader.do("mirror", **terms, keep=["papers", "paper"])["notice"]
    assert [path.parent.name for path in reader.folder.glob("mirror/*/*/a")] == ["papers"]


def test_a_new_mirror_serves_an_allowed_earlier_link_once_its_publisher_may_switch_off(world, owner, reader):
    papers = put(owner.folder / "papers", FILES)
    id = owner.do("publish", paths=[str(papers)], title="Harbour")["id"]
    [old] = (one["link"] for one in owner.call("show", id=id)["collections"])
    put(papers, {"more": b"more"})
    link = owner.agree("publish", keep=True, allow_editions=[old])["link"]
    mirror = reader.do("mirror", link=link, to=str(reader.folder / "mirror"))
    owner.call("name_mirror", name=mirror["mirror_name"])
    assert owner.call("mirrors", patience=60)["safe"]
    owner.kill()
    later = type(owner)(world, owner.folder.with_name("later"))
    assert later.do("get", link=old, to=str(later.folder))["saved"]
    assert reader.call("summary", id=mirror["id"])["served_bytes"] == sum(map(len, FILES.values()))


def prune(daemon, terms):
    return daemon.call("prune", **terms, confirm=daemon.call("prune", **terms)["code"])


def test_what_was_pruned_leaves_the_copys_record(reader, mirror):
    [old] = prune(reader, mirror)["copies"]
    copy = download_saved_at_path(Path(old["path"]))
    assert sorted(copy.path_of(file).name for file in copy.files) == ["names", "notes"]
    assert checked(reader, old["path"])["intact"]


def test_a_pruned_edition_is_rebuilt_from_the_current_copy_once_it_is_allowed(world, owner, reader, mirror):
    [old] = prune(reader, mirror)["copies"]
    link = str(download_saved_at_path(Path(old["path"])).manifest.uri)
    owner.agree("publish", keep=True, allow_editions=[link])
    world.sim.run(30)
    owner.kill()
    reader.do("mirror", **mirror)
    later = SimulatedDaemon(world, owner.folder.with_name("later"))
    assert later.do("get", link=link, to=str(later.folder))["saved"]


def test_pruning_names_the_old_copies_that_it_may_not_delete(world, reader, mirror):
    reader.kill()
    second = SimulatedDaemon(world, reader.folder.with_name("second"))
    second.do("mirror", **mirror)
    found = second.call("prune", **mirror)
    [old] = found["passed_over"]
    assert not found["copies"] and Path(old["path"], "names").exists() and "another home" in old["message"]


def test_a_restored_home_prunes_nothing_before_it_has_caught_up_with_the_folder(world, owner, reader, mirror):
    reader.call("pause", id=mirror["link"])
    backup = back_up(reader)
    reader.call("resume", id=mirror["link"])
    put(owner.folder / "papers", {"notes": b"later"})
    owner.agree("publish", keep=True)
    world.sim.run_until(lambda: files_in(reader).count("tape") == 3, 60, step=1)
    world.sim.run(5)
    restore(reader, backup)
    with pytest.raises(Refused, match="later edition"):
        reader.call("prune", **mirror)
