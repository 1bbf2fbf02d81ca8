"""Single files' descriptions reach readers, mirrors and visitors, and go wherever their files go."""

import gzip
import unicodedata

import pytest

from lab.rigs.daemon import SimulatedDaemon
from lanternfish.archive import file_descriptions
from lanternfish.archive.file_descriptions import PartReader
from lanternfish.daemon.reading_room import NotOffered, ReadingRoom
from lanternfish.runtime import Refused
from tests.model.describing import titles_given_out
from tests.store.rig import put

SHEET = """folder,Filename,title,creator,date,rights,description
photos,,Dock photographs,,,,
photos,IMG_0042.tif,The strike at Pier Four,Zo\xeb Adler,1974,CC BY 4.0,Pickets at dawn
photos,roll 2\\caf\xe9.TIF,Members at the caf\xe9,Anon,,,
maps,north.tif,North quay,Survey Office,1890,,
"""
CAFE = unicodedata.normalize("NFD", "roll 2/caf\xe9.tif")
TITLES = {"The strike at Pier Four", "Members at the caf\xe9", "North quay"}


def publish(owner, **terms):
    photos = put(owner.folder / "photos", {"IMG_0042.tif": b"pier", CAFE: b"faces", "IMG_0043.tif": b"gull"})
    maps = put(owner.folder / "maps", {"north.tif": b"map"})
    return owner.agree("publish", paths=[str(photos), str(maps)], title="Harbour", **terms)["link"]


def update(reader, catalogue):
    return reader.stream("update_catalogues", links=[catalogue])


def found(ask, words):
    return [
        (one["name"], name["path"])
        for one in ask(words)["collections"]
        for name in one["names"][: one["matching_files"]]
    ]


def searching(daemon):
    return lambda words: daemon.call("search", words=words)


def titles_at(daemon):
    return titles_given_out(daemon.client.user_node._seedings.values())


def test_a_reader_sees_and_searches_them_and_no_link_changes(owner, reader):
    update(reader, catalogue := publish(owner))
    links = [one["link"] for one in reader.call("search")["collections"]]
    [photos] = (
        one
        for one in owner.call("preview_edition", keep=True, csv=SHEET)["collections"]
        if one["name"] == "photos"
    )
    assert (photos["status"], photos["described_files"]) == ("changed", 2)
    publish(owner, csv=SHEET)
    update(reader, catalogue)
    assert {one["link"] for one in reader.call("search")["collections"]} == {*links}
    assert owner.call("preview_edition", keep=True, csv=owner.call("export"))["counts"]["unchanged"] == 2

    owner.kill()  # A search and its hits need nothing from the network.
    for words in "zoe 1974", "picket", "dock strike", "cc by", "0042":
        assert found(searching(reader), words) == [("photos", "IMG_0042.tif")], words
    assert found(searching(reader), "adler anon") == found(searching(reader), "dock photographs") == []
    assert found(searching(reader), "survey") == [("maps", "north.tif")]
    assert not reader.call("search", words="survey", filters={"language": "cy"})["matches"]
    owner.start()
    link = reader.call("search", words="adler")["collections"][0]["link"]
    reader.call("look", link=link, patience=30)
    files = reader.call("files", id=link, described_by=catalogue)["files"]
    assert [one.get("about", {}).get("creator") for one in files] == ["Zo\xeb Adler", None, "Anon"]
    [file] = reader.call("files", id=link, indices=[0], described_by=catalogue)["files"]
    assert file["about"]["description"] == "Pickets at dawn"


@pytest.mark.parametrize(
    ("row", "fault"),
    [
        ("photos,IMG_42.tif,Lost,,,,", "Line 6: photos has no file 'IMG_42.tif'"),
        ("photos,roll 2,A folder,,,,", "has no file 'roll 2'"),
        ("photos,../maps/north.tif,Outside,,,,", "has no file"),
        ("maps,NORTH.tif,Again,,,,", "Line 6: north.tif has an earlier row"),
        (",north.tif,Nowhere,,,,", "is not among the collections"),
    ],
)
def test_a_bad_row_is_named_and_nothing_is_imported(owner, row, fault):
    with pytest.raises(Refused, match=f"{fault}.* Nothing was imported"):
        publish(owner, csv=SHEET + row)


def test_a_takedown_takes_them_from_the_publisher_a_mirror_and_a_gateway(world, owner, reader, tmp_path):
    mirror, catalogue = SimulatedDaemon(world, tmp_path / "mirror"), publish(owner, csv=SHEET)
    mirror.do("mirror", link=catalogue, to=str(mirror.folder / "copies"))
    world.sim.run_until(lambda: titles_at(mirror) == TITLES, 60)
    owner.kill()
    reader.call("subscribe", link=catalogue)
    room = ReadingRoom(reader.api, reader.client)

    def visit(words):
        return reader.run(room.answer("search", {"words": words}))

    while not found(visit, "members"):
        world.sim.run(2)
        assert world.sim.now < 600
    link = visit("members")["collections"][0]["link"]
    assert "Anon" in str(reader.run(room.answer("files", {"id": link, "described_by": catalogue})))

    owner.start()
    owner.call("exclude", path=str(owner.folder / "photos"), exclude=["roll 2"])
    assert titles_at(owner) <= {"North quay"}
    world.sim.run_until(lambda: titles_at(mirror) == {"North quay"}, 120)
    world.sim.run(30)
    assert not visit("members")["matches"] and visit("survey")["matches"]
    with pytest.raises(NotOffered):
        reader.run(room.answer("files", {"id": link, "described_by": catalogue}))
    owner.agree("publish", keep=True)
    world.sim.run_until(lambda: titles_at(mirror) == TITLES - {"Members at the caf\xe9"}, 120)

    [copy] = mirror.folder.glob("copies/*/maps")
    mirror.call("exclude", path=str(copy), exclude=["north.tif"])
    world.sim.run(10)
    assert not titles_at(mirror)
    mirror.kill()


def test_a_reader_is_told_if_they_cannot_be_had_and_keeps_the_edition(owner, reader):
    catalogue = publish(owner, csv=SHEET)
    [companion] = (
        one for one in owner.client.user_node._seedings.values() if one.manifest.name == "descriptions"
    )
    companion.close(owner.sim.now)
    assert "have not arrived" in str(update(reader, catalogue))
    assert [one["described"]["awaited"] for one in reader.call("search")["collections"]] == [True, True]
    owner.kill()
    owner.start()
    update(reader, catalogue)
    assert found(searching(reader), "survey") == [("maps", "north.tif")]


@pytest.mark.parametrize(
    "rest", [b"[]\n", b'{"file": 1}\n', b"\xff\n", b'{"x":' * 9999, b" " * (1 << 20)], ids=len
)
def test_a_strangers_part_is_read_up_to_its_first_fault_and_within_the_limits(rest, monkeypatch):
    line = b'{"file": "a", "title": "A", "unknown": 1}\n'
    assert [one.title for one in PartReader().read(gzip.compress(line + rest + line))] == ["A"]
    assert not [*PartReader().read(rest)]
    monkeypatch.setattr(file_descriptions, "MAX_DESCRIBED_FILES", 3)
    reader = PartReader()
    assert [len([*reader.read(gzip.compress(line * 2))]) for _ in range(3)] == [2, 1, 0]


def test_an_export_describes_a_file_whose_name_begins_with_a_space_and_no_other(owner):
    maps = put(owner.folder / "maps", {" scan.tif": b"one", "scan.tif": b"other", "quay.tif": b"third"})
    terms = {"paths": [str(maps)], "title": "Harbour"}
    owner.agree("publish", **terms, descriptions={str(maps / " scan.tif"): {"rights": "CC0"}})
    owner.agree("publish", **terms, csv="folder,file,title\nmaps, quay.tif ,Quay\n")
    owner.agree("publish", **terms, csv=(exported := owner.call("export")))
    assert owner.call("export") == exported and '" scan.tif"' in exported and '"quay.tif"' in exported


def test_an_export_with_separators_in_its_subjects_or_garbled_text_imports_unchanged(owner):
    maps = put(owner.folder / "maps", {"quay.tif": b"quay", "bag-info.txt": "Title: Caf\ufffd\n".encode()})
    about = {"subject": ["Shipping | Docks", "C:\\", "Smith, John; 1870", "a\\;b"], "creator": "Zo\ufffd"}
    terms = {"paths": [str(maps)], "title": "Harbour"}
    owner.agree("publish", **terms, descriptions={str(maps): about, str(maps / "quay.tif"): about})
    before = owner.call("search")["collections"][0]["about"]
    owner.agree("publish", **terms, csv=(exported := owner.call("export")))
    assert (owner.call("export"), owner.call("search")["collections"][0]["about"]) == (exported, before)
    with pytest.raises(Refused, match="not in UTF-8"):
        owner.agree("publish", **terms, csv=exported.replace("Smith", "Sm\ufffdth"))


def test_a_sheet_whose_heading_has_been_sorted_among_its_rows_imports_nothing(owner):
    paths = [str(put(owner.folder / name, {"a": name.encode()})) for name in ("audio", "maps")]
    terms = {"paths": paths, "title": "Harbour"}
    with pytest.raises(Refused, match="Line 1: the row is above the heading"):
        owner.agree("publish", **terms, csv="audio,Tapes\nfolder,title\nmaps,Maps\n")
    owner.agree("publish", **terms, csv="maps,\nfolder,title\nmaps,Maps\n")


def test_a_publisher_gives_out_no_description_of_a_file_that_it_has_deleted(owner, reader):
    catalogue, deleted = publish(owner, csv=SHEET, public=True), owner.folder / "photos" / "IMG_0042.tif"
    room = ReadingRoom(owner.api, owner.client)
    deleted.unlink()
    owner.sim.run(20)
    assert not found(lambda words: owner.run(room.answer("search", {"words": words})), "strike")
    assert "have not arrived" in str(update(reader, catalogue)) and not found(searching(reader), "strike")
    deleted.write_bytes(b"pier")
    owner.sim.run(20)
    update(reader, catalogue)
    assert found(searching(reader), "strike")
