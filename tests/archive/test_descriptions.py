"""Dublin Core descriptions and covers, from the publisher's request to the reader's search."""

import base64
import io
import json
import os
import random
import shutil
from pathlib import Path

import bagit
import msgspec
import pytest
from click.testing import CliRunner
from PIL import Image

from lab.rigs.daemon import SimulatedDaemon
from lanternfish.archive.catalogue import Catalogue, CatalogueEntry
from lanternfish.archive.covers import (
    MAX_COVER_BYTES,
    MAX_TOTAL_COVER_BYTES,
    is_cover_safe_to_decode,
    make_cover_thumbnail,
)
from lanternfish.archive.dublin_core import MAX_METADATA_ELEMENT_CHARACTERS, MAX_SUBJECT_KEYWORDS, DublinCore
from lanternfish.archive.search import MAX_FACET_VALUES, MAX_INDEXED_FACET_VALUES, SearchIndex, count_facets
from lanternfish.cli.catalogue import catalogue
from lanternfish.cli.publishing import _descriptions
from lanternfish.library.keys import rotate_working_key
from lanternfish.library.library import Library
from lanternfish.library.requests import PublishCatalogueRequest
from lanternfish.library.subscriptions import SubscriptionTable
from lanternfish.manifest import ShareUri
from lanternfish.runtime import Home, Refused
from lanternfish.store import FileSelectionRules
from tests.library.rig import share
from tests.store.rig import put

CSV = """\ufeffFolder,dc.title,Creator,Date,Licence,Language,Subjects,Cover
voices,"Voices of the
harbour",Inês Duarte,1974,CC BY 4.0,Portuguese,Oral history; Strikes,photos/quay.png

holdings/maps,Street maps,,c. 1885-1901,Public domain,,Maps|oral history,
"""


def picture(colour="red", size=(900, 600), kind="PNG", **options):
    Image.new("RGB", size, colour).save(content := io.BytesIO(), kind, **options)
    return content.getvalue()


def colour_of(cover):
    red, _, blue = Image.open(io.BytesIO(base64.b64decode(cover.partition(",")[2]))).getpixel((5, 5))
    return "red" if red > blue else "blue"


@pytest.fixture
def owner(world, tmp_path):
    owner = SimulatedDaemon(world, tmp_path / "owner")
    owner.holdings = owner.folder / "holdings"
    owner.voices = str(put(owner.holdings / "voices", {"tape.wav": b"tape", "photos/quay.png": picture()}))
    owner.maps = str(put(owner.holdings / "maps", {"1890.tif": b"map", "Cover.JPG": picture("blue")}))
    return owner


def publish(owner, **params):
    keep = bool(owner.client.library.database.read_snapshot().published_edition)
    return owner.agree("publish", **{"title": "Harbour", "keep": keep} | params)["link"]


def listed(daemon, **params):
    return {one["name"]: one for one in daemon.call("search", **params)["collections"]}


def served_editions(owner):
    shares = (one for one in owner.client.user_node._shares if not one.closed)
    return [one for one in shares if one.manifest.name == "catalogue.json"]


def test_a_reader_searches_and_filters_what_was_imported(owner, reader):
    link = publish(owner, subfolders=[str(owner.holdings)], csv=CSV)
    reader.stream("update_catalogues", links=[link])
    voices, maps = listed(reader)["voices"], listed(reader)["maps"]
    assert voices["about"] == {
        "title": "Voices of the\nharbour",
        "creator": "Inês Duarte",
        "date": "1974",
        "rights": "CC BY 4.0",
        "language": "Portuguese",
        "subject": ("Oral history", "Strikes"),
    }
    assert [colour_of(one["cover"]) for one in (voices, maps)] == ["red", "blue"]
    assert [*listed(reader, words="ines strike 1974")] == [*listed(reader, link=voices["link"])] == ["voices"]
    assert [*listed(reader, filters={"subject": "ORAL HISTORY", "decade": "1890s"})] == ["maps"]
    assert not listed(reader, words="street", filters={"language": "Portuguese"})
    facets = reader.call("search")["facets"]
    assert facets["subject"][0]["count"] == 2
    assert [one["value"] for one in facets["decade"]] == ["1880s", "1890s", "1900s", "1970s"]


@pytest.mark.parametrize(
    ("text", "complaint"),
    [
        (CSV + "letters,Letters,,,,,,\n", "Line 6: 'letters' is not among"),
        (
            CSV + "voices,Again,,,,,,\nmaps,too,few\n",
            "Line 6: voices has an earlier row, so keep only one. Line 7: the row has 3 cells",
        ),
        (CSV.replace("quay", "key"), "Line 2: voices has no file 'photos/key.png'"),
        (CSV.replace("Street", "x" * MAX_METADATA_ELEMENT_CHARACTERS), "Line 5: the title has more than"),
        (CSV.replace("Creator", "Donor's address"), "Line 1: 'donor's address' is not a known column"),
        (CSV.replace("Folder", "Source"), "Line 1: one column must be headed 'folder'"),
        (CSV[1:].encode("latin-1").decode(errors="replace"), "Line 2: the text is not in UTF-8"),
        (CSV.replace("Street maps", '"Street maps'), "Line 5: the row cannot be read"),
        ("folder;title\r\nmaps;a, b\r\nvoices\r\n", "Line 3: the row has 1 cells"),
        ("sep=;\nOur holdings\n\nfolder;title\nletters;Letters\n", "^Line 5: 'letters' is not among"),
        (b"PK\x03\x04\x14\x00\xa4\x9b".decode(errors="replace"), "^Line 1: the text is not in UTF-8"),
        ("", "no rows"),
    ],
)
def test_a_bad_row_is_named_by_its_line_and_nothing_is_imported(owner, text, complaint):
    before = owner.client.library.database.read_snapshot()
    for method in "preview_edition", "publish":
        with pytest.raises(Refused, match=complaint):
            owner.call(method, subfolders=[str(owner.holdings)], csv=text, title="Harbour")
    assert owner.client.library.database.read_snapshot() == before


@pytest.mark.parametrize("above", ["sep=;\r\n", "Holdings, by folder, 2024;\r\n;\r\n"])
def test_lines_above_the_heading_are_passed_over(owner, above):
    publish(owner, paths=[owner.maps], csv=f'{above}"Folder";Title\r\nmaps;Streets, old\r\n')
    assert listed(owner)["maps"]["about"] == {"title": "Streets, old"}


def test_a_description_that_cannot_be_decoded_is_named_and_not_published(owner):
    put(Path(owner.voices), {"bag-info.txt": "Title: Mémoires\r\n".encode("cp1252")})
    with pytest.raises(
        Refused, match=r"voices cannot be described, since its bag-info\.txt is not text in UTF-8"
    ):
        publish(owner, paths=[owner.maps, owner.voices])
    assert not owner.client.library.database.read_snapshot().published_edition


def test_what_is_typed_outranks_the_bag_and_lasts_until_it_is_replaced(owner):
    info = {"Title": "Bagged", "DC-Rights": "CC0", "Subject": ["Maps", "Quays"], "Contact-Phone": "555"}
    bagit.make_bag(owner.maps, info | {"External-Description": "A long text, " * 9 + "folded"})
    publish(owner, paths=[owner.maps], descriptions={owner.maps: {"title": "Typed", "date": "1890"}})
    owner.start()
    publish(owner, descriptions={owner.maps: {"rights": ""}})
    maps = listed(owner)["maps"]
    assert maps["about"].pop("description") == maps["description"] == "A long text, " * 9 + "folded"
    assert maps["about"] == {"title": "Typed", "date": "1890", "subject": ("Maps", "Quays")}
    assert colour_of(maps["cover"]) == "blue"

    moved = Path(owner.maps).rename(put(owner.folder / "new disk", {"a": b"a"}) / "maps")
    publish(
        owner, paths=[str(moved)], moved=[(owner.maps, str(moved))], descriptions={str(moved): {"cover": ""}}
    )
    assert (listed(owner)["maps"]["title"], listed(owner)["maps"]["cover"]) == ("Typed", None)


def test_an_excluded_cover_or_bag_info_is_never_quoted(owner):
    put(Path(owner.maps), {"bag-info.txt": b"Title: Secret\n"})
    publish(owner, paths=[owner.maps], exclude=["bag-info.txt", "cover.jpg"])
    assert (listed(owner)["maps"]["about"], listed(owner)["maps"]["cover"]) == ({}, None)
    for cover in "Cover.JPG", "../voices/photos/quay.png", f"{owner.voices}/photos/quay.png", "1890.tif":
        with pytest.raises(Refused, match="cannot be the cover"):
            publish(owner, descriptions={owner.maps: {"cover": cover}})
        assert listed(owner)["maps"]["cover"] is None


@pytest.mark.parametrize("file", ["Cover.JPG", "bag-info.txt"])
@pytest.mark.parametrize("by", ["publish", "share", "the folder above", "another command"])
def test_an_edition_is_withdrawn_once_a_file_that_it_quotes_is_excluded(owner, reader, file, by):
    put(Path(owner.maps), {"bag-info.txt": b"Title: Secret\n"})
    link = publish(owner, paths=[owner.maps])
    [edition] = served_editions(owner)
    assert listed(owner)["maps"]["title"] == "Secret" and listed(owner)["maps"]["cover"]
    owner.machine.job_seconds = 0.5
    if by == "publish":
        owner.call("publish", keep=True, exclude=[file])
    elif by == "another command":
        share(Library(Home(owner.home)), Path(owner.maps), rules=FileSelectionRules(exclude=(file,)))
        owner.sim.run(3)
    else:
        owner.call("share", path=owner.maps if by == "share" else str(owner.holdings), exclude=[file])
    for step in range(200):
        assert edition.manifest.uri not in [one.manifest.uri for one in served_editions(owner)]
        owner.start() if step == 100 else owner.sim.run(0.2)
    if by != "publish":
        [summary] = [one for one in owner.call("list")["transfers"] if one["kind"] == "publish"]
        assert summary["takedown"]["collections"] == [owner.maps] and "maps" not in listed(owner)
    owner.machine.job_seconds = 0
    publish(owner)
    reader.stream("update_catalogues", links=[link])
    maps = listed(reader)["maps"]
    assert (maps["title"] == "Secret", bool(maps["cover"])) == (file == "Cover.JPG", file != "Cover.JPG")


def test_among_200_collections_only_the_changes_are_shown_to_the_owner_and_to_a_subscriber(owner, reader):
    boxes = [put(owner.folder / "boxes" / f"box {n}", {"a": b"%d" % n, "b": b"b"}) for n in range(200)]
    put(owner.folder / "boxes", {".git/config": b"hidden", "loose file": b"x"})
    (owner.folder / "boxes/link").symlink_to(owner.voices)
    every = {"subfolders": [str(owner.folder / "boxes")], "public": True}
    link = publish(owner, **every)
    reader.stream("update_catalogues", links=[link])
    assert reader.call("catalogues")[0]["news"] is None
    assert owner.call("preview_edition", **every)["counts"]["unchanged"] == 200

    put(boxes[1], {"a": b"edited", "c": b"added"})
    (boxes[1] / "b").unlink()
    put(owner.folder / "boxes/box 200", {"a": b"new"})
    boxes[3].rename(owner.folder / "elsewhere")
    every |= {"descriptions": {str(boxes[2]): {"title": "Two"}}}
    gone = owner.call("preview_edition", keep=True)["collections"][1]
    assert gone["name"] == "box 3" and "missing" in gone["trouble"]
    preview = owner.call("preview_edition", **every)
    assert preview["counts"] == {"new": 1, "changed": 2, "removed": 1, "unchanged": 197}
    keys = "name", "status", "added", "edited", "deleted", "described"
    assert [tuple(map(one.get, keys)) for one in preview["collections"][:4]] == [
        ("box 200", "new", 1, 0, 0, False),
        ("box 1", "changed", 1, 1, 1, False),
        ("box 2", "changed", 0, 0, 0, True),
        ("box 3", "removed", 0, 0, 0, False),
    ]
    publish(owner, keep=False, **every)
    for _ in range(2):  # Checking again, or restarting, must not clear the list of changes.
        reader.stream("update_catalogues", links=[link])
        reader.start()
        assert reader.call("catalogues")[0]["news"] == {"new": 1, "changed": 2, "removed": 1}
        news = {name: one["news"] for name, one in listed(reader, only_news=True).items()}
        assert news == {"box 1": "changed", "box 2": "changed", "box 200": "new"}


def test_the_key_is_backed_up_only_where_nothing_would_give_it_out(owner):
    assert owner.call("key") is None
    link = publish(owner, paths=[owner.voices])
    assert (owner.call("key")["link"], owner.call("key")["needs_backup"]) == (link, True)
    (owner.folder / "shortcut").symlink_to(owner.voices)
    for folder in f"{owner.voices}/photos", owner.folder / "shortcut", owner.home, owner.folder / "absent":
        with pytest.raises(Refused, match="Choose a folder"):
            owner.call("back_up_key", folder=str(folder))
    key = owner.call("back_up_key", folder=owner.maps)
    assert not key["needs_backup"] and key == owner.call("back_up_key", folder=owner.maps)
    secret = (owner.home / "catalogue.key").read_text()
    assert Path(key["backup"]).read_text() == f"{secret}{key['fingerprint']}\n"
    shutil.copy(key["backup"], owner.home / "catalogue.key")
    renamed = Path(key["backup"]).rename(Path(owner.maps, "notes.txt"))
    owner.call("back_up_key", folder=str(owner.folder))
    for method, params in ("share", {"path": str(owner.holdings)}), ("publish", {"paths": [owner.maps]}):
        with pytest.raises(Refused, match="your secret key"):
            owner.call(method, lift_exclusions=True, **params)

    aside = renamed.rename(owner.folder / "aside")
    id = owner.call("share", path=owner.maps)["id"]
    aside.rename(renamed)  # The folder moves after the request was confirmed, but before it is hashed.
    with pytest.raises(Refused, match=r"after your request.*notes\.txt"):
        owner.follow(id)


def test_keeping_the_last_edition_does_not_undo_a_request_that_is_still_being_prepared(owner):
    publish(owner, paths=[owner.voices, owner.maps])
    id = owner.call("publish", keep=True, without=[owner.voices])["id"]
    owner.call("pause", id=id)
    with pytest.raises(Refused, match="not been signed yet"):
        owner.call("publish", keep=True)
    owner.do("resume", id=id)
    publish(owner)
    assert [*listed(owner)] == ["maps"]


def test_an_earlier_release_reads_an_edition_that_has_descriptions(owner):
    class EarlierItem(msgspec.Struct):  # A catalogue entry as the release at commit c5145e2 decodes it.
        name: str
        link: str
        files: int
        bytes: int
        description: str = ""
        names: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET

    publish(owner, paths=[owner.maps], descriptions={owner.maps: {"title": "Maps", "description": "Old"}})
    database = owner.client.library.database
    [item] = json.loads(database.load_document(database.read_snapshot().published_edition.document))[
        "collections"
    ]
    assert item["about"] == {"title": "Maps"} and msgspec.convert(item, EarlierItem).description == "Old"


def test_a_cover_is_small_and_upright_and_has_no_metadata():
    exif = Image.Exif()
    exif.update({0x0112: 6, 0x013B: "The photographer"})  # The EXIF tags for orientation and artist.
    cover = make_cover_thumbnail(picture(kind="JPEG", exif=exif, comment="The photographer"), MAX_COVER_BYTES)
    assert Image.open(io.BytesIO(cover)).size == (320, 480) and b"photographer" not in cover
    Image.frombytes("RGB", (900, 600), random.Random(1).randbytes(1_620_000)).save(
        noise := io.BytesIO(), "BMP"
    )
    assert (
        is_cover_safe_to_decode(small := make_cover_thumbnail(noise.getvalue(), MAX_TOTAL_COVER_BYTES // 200))
        and len(small) <= 10_500
    )
    assert make_cover_thumbnail(noise.getvalue(), 100) is None
    Image.new("I;16", (900, 600), 0x4000).save(scan := io.BytesIO(), "TIFF")
    assert Image.open(io.BytesIO(make_cover_thumbnail(scan.getvalue(), MAX_COVER_BYTES))).getpixel(
        (5, 5)
    ) == (
        64,
        64,
        64,
    )


def test_a_strangers_covers_and_descriptions_are_bounded():
    huge = picture(size=(4000, 16), kind="JPEG")
    for cover in (
        huge,
        picture(size=(9, 9)),
        b"<svg onload='alert(1)'/>",
        huge[:30],
        b"\xff\xd8\xff\xff" + huge,
    ):
        assert not is_cover_safe_to_decode(cover)
    about = DublinCore(title="x" * 100_000, date="1000-2999", subject=tuple(map(str, range(100_000))))
    item = CatalogueEntry("name", str(ShareUri(bytes(32), 100)), 1, 1, about=about, cover=huge)
    [item] = Catalogue.decode(Catalogue("", "", (item,)).encode()).collections
    assert not item.cover
    assert (len(item.to_dublin_core().title), len(item.to_dublin_core().subject)) == (
        MAX_METADATA_ELEMENT_CHARACTERS,
        MAX_SUBJECT_KEYWORDS,
    )
    facets = count_facets(SearchIndex([Catalogue("", "", (item,))]).search(""))
    assert len(facets["subject"]) == len(facets["decade"]) == MAX_FACET_VALUES
    many = (CatalogueEntry("name", item.link, 1, 1, about=DublinCore(date="1000-2999")),) * 20_000
    indexed = SearchIndex([Catalogue("", "", many)]).database.execute("SELECT count(*) FROM facets")
    assert indexed.fetchone() == (MAX_INDEXED_FACET_VALUES,)


def test_folders_of_one_name_keep_their_own_descriptions(owner):
    paths = {
        year: str(put(owner.folder / year / "photos", {"a": year.encode()})) for year in ("1953", "1987")
    }
    publish(owner, paths=[paths["1953"]], descriptions={paths["1953"]: "The flood"})
    for more in [paths["1987"]], []:
        publish(owner, paths=more)
        rows = owner.call("preview_edition", keep=True)["collections"]
        assert {row["path"]: row["about"] for row in rows} == {
            paths["1953"]: {"description": "The flood"},
            paths["1987"]: {},
        }
        assert sorted(one["description"] for one in owner.call("search")["collections"]) == ["", "The flood"]


def test_a_new_computer_takes_the_key_from_its_backup_and_the_descriptions_from_the_last_edition(
    owner, reader
):
    link = publish(owner, subfolders=[str(owner.holdings)], csv=CSV)
    (stick := owner.folder / "stick").mkdir()
    backup = owner.call("back_up_key", folder=str(stick))["backup"]
    reader.stream("update_catalogues", links=[link])
    before = {name: one["about"] for name, one in listed(reader).items()}
    owner.kill()
    library = reader.client.library
    rotate_working_key(
        library.home,
        Path(backup),
        SubscriptionTable(library.database),
        reader.client.host.unix_time(reader.sim.now),
    )
    assert (
        publish(
            reader,
            subfolders=[str(shutil.copytree(owner.holdings, reader.folder / "restored"))],
        )
        == link
    )
    assert {name: one["about"] for name, one in listed(reader).items()} == before


def test_a_path_that_is_left_out_cannot_go_out_by_another_way(owner):
    with pytest.raises(Refused, match="still go out inside"):
        publish(owner, subfolders=[str(owner.holdings), owner.voices], without=[f"{owner.voices}/photos"])


def test_a_first_request_is_neither_kept_nor_replaced_in_silence(owner):
    owner.machine.job_seconds = 1
    id = owner.call("publish", paths=[owner.voices, str(owner.holdings), owner.maps], title="Harbour")["id"]
    follower = owner.run(owner.api.open_stream("follow", {"id": id}))
    with pytest.raises(Refused, match="not been signed yet"):
        owner.run(owner.client.add_transfer(PublishCatalogueRequest([owner.maps], "Harbour", keep=True)))
    owner.run(owner.client.add_transfer(PublishCatalogueRequest([owner.maps], "Harbour")))
    assert "not signed" in owner.run(follower.wait_for_events())[-1]["error"]


def test_a_description_outlasts_a_gap_and_does_not_go_to_a_namesake(owner):
    publish(owner, paths=[owner.maps], descriptions={owner.maps: {"rights": "No reuse"}})
    publish(owner, paths=[str(put(owner.folder / "1987" / "maps", {"other": b"other"}))], keep=False)
    assert listed(owner)["maps"]["about"] == {}
    publish(owner, paths=[owner.maps], keep=False)
    assert listed(owner)["maps"]["about"] == {"rights": "No reuse"}


def test_a_preview_shows_what_nested_folders_would_lift_together(owner):
    publish(owner, paths=[str(owner.holdings), owner.maps], exclude=["*.tif"])
    rows = owner.call("preview_edition", paths=[str(owner.holdings), owner.maps], lift_exclusions=True)[
        "collections"
    ]
    assert [row["added"] for row in rows] == [1, 1]


def test_descriptions_outlast_a_second_request_before_the_signature(owner):
    owner.machine.job_seconds = 1
    owner.call("publish", paths=[owner.voices, owner.maps], title="Harbour", csv=CSV)
    owner.run(
        owner.client.add_transfer(
            PublishCatalogueRequest([owner.voices, owner.maps], "Harbour", exclude=("*.tif",))
        )
    )
    owner.machine.job_seconds = 0.001
    owner.follow("Harbour")
    assert listed(owner)["maps"]["about"]["rights"] == "Public domain"


@pytest.mark.parametrize("content", [None, "00" * 32])
def test_a_lost_or_changed_key_does_not_begin_a_new_catalogue(owner, content):
    publish(owner, paths=[owner.voices])
    key = owner.home / "catalogue.key"
    key.write_text(content) if content else key.unlink()
    with pytest.raises(Refused, match="lost its catalogue's key"):
        publish(owner)
    with pytest.raises(Refused, match=r"lost its catalogue's key|no key to back up"):
        owner.call("back_up_key", folder=str(owner.folder))


def test_what_a_failed_request_typed_and_left_out_is_kept_for_the_next(owner):
    publish(owner, paths=[owner.voices, owner.maps])
    bag = str(put(owner.folder / "bag", {"bagit.txt": b"not valid"}))
    with pytest.raises(Refused, match="not a valid bag"):
        publish(owner, paths=[bag], without=[owner.maps], descriptions={owner.voices: "An hour of typing"})
    publish(owner)
    assert {name: one["description"] for name, one in listed(owner).items()} == {
        "voices": "An hour of typing"
    }


def test_a_new_computer_does_not_take_over_a_field_that_may_have_been_redacted(owner, reader):
    put(Path(owner.voices), {"bag-info.txt": b"Title: Voices\nContributor: Jane Roe\n"})
    reader.stream("update_catalogues", links=[publish(owner, paths=[owner.voices])])
    owner.kill()
    shutil.copy(owner.home / "catalogue.key", reader.home)
    put(Path(owner.voices), {"bag-info.txt": b"Title: Voices\n"})
    with pytest.raises(Refused, match="these fields: contributor"):
        publish(reader, paths=[owner.voices])
    publish(reader, paths=[owner.voices], descriptions={owner.voices: {"contributor": ""}})
    assert listed(reader)["voices"]["about"] == {"title": "Voices"}


def test_a_bag_is_not_shared_without_a_file_that_its_tag_manifest_lists(owner):
    bag = bagit.make_bag(owner.voices)
    put(Path(owner.voices), {"metadata/donors.csv": b"private"})
    bag.save()
    with pytest.raises(Refused, match="not be valid without metadata"):
        owner.call("share", path=owner.voices, exclude=["metadata"])


def test_a_typed_description_keeps_its_line_breaks_and_tabs():
    [typed] = _descriptions([("maps", "description", "One.\n\n\tTwo.\x1b\udcff")]).values()
    assert typed.description == "One.\n\n\tTwo.\ufffd\ufffd"


def test_a_command_does_not_undo_the_request_that_a_stopped_daemon_has_yet_to_sign(owner):
    publish(owner, paths=[owner.voices, owner.maps])
    owner.machine.job_seconds = 1
    owner.call("publish", keep=True, without=[owner.voices])
    owner.kill()
    done = CliRunner().invoke(catalogue, ["publish", "--keep", "--preview", "--home", str(owner.home)])
    assert "has not been signed yet" in str(done.exception)


def test_a_renamed_folder_keeps_its_description_and_a_stranger_does_not_get_it(owner):
    holdings = {"subfolders": [str(owner.holdings)], "keep": False}
    publish(owner, descriptions={owner.maps: {"title": "Typed"}, owner.voices: {"title": "Gone"}}, **holdings)
    put(Path(owner.maps).rename(owner.holdings / "charts"), {"1900.tif": b"added"})
    shutil.rmtree(owner.voices)
    for name in (files := {"tape.wav": b"TAPE", "photos/quay.png": picture()}):
        os.utime(put(owner.holdings / "other", {name: files[name]}) / name, (1, 1))
    holdings["moved"] = [[owner.maps, str(owner.holdings / "charts")]]
    rows = {row["name"]: row for row in owner.call("preview_edition", **holdings)["collections"]}
    assert (rows["charts"]["about"], rows["other"]["about"]) == ({"title": "Typed"}, {})
    publish(owner, **holdings)
    abouts = {name: one["about"] for name, one in listed(owner).items()}
    assert abouts == {"charts": {"title": "Typed"}, "other": {}}


def test_a_preview_says_that_an_exclusion_has_stopped_a_collection_until_the_next_edition(owner):
    publish(owner, paths=[owner.voices])
    owner.call("exclude", path=owner.voices, exclude=["tape.wav"])
    assert owner.call("preview_edition", keep=True)["collections"][0]["withdrawn"] == 1
    publish(owner)
    assert owner.call("preview_edition", keep=True)["collections"][0]["withdrawn"] == 0


@pytest.mark.parametrize(
    ("date", "decades"),
    [("1939-45", ["1930s", "1940s"]), ("1905-12", ["1900s"]), ("1 March 1905 - 31 March 1905", ["1900s"])],
)
def test_filters_ignore_accents_and_know_short_ranges_of_years(owner, date, decades):
    publish(owner, paths=[owner.maps], descriptions={owner.maps: {"creator": "José Núñez", "date": date}})
    found = owner.call("search", filters={"creator": "Jose Nunez"})
    assert [one["value"] for one in found["facets"]["decade"]] == decades
