"""A request changes only what it names, and a refused one keeps its restrictions and nothing else."""

import shutil
import time
from pathlib import Path

import pytest
from click.testing import CliRunner

from lanternfish.cli.catalogue import catalogue
from lanternfish.library import keys
from lanternfish.library.first_withdrawal import withdraw_before_reading
from lanternfish.library.library import Library
from lanternfish.library.publication import interpret_publication
from lanternfish.library.requests import PublishCatalogueRequest
from lanternfish.library.subscriptions import SubscriptionTable
from lanternfish.runtime import Home, Refused
from tests.archive.test_descriptions import picture
from tests.cli.publishers import signed
from tests.client.restoring import back_up, put_back, restore, start_and_confirm
from tests.client.test_reconciling import INVALID_BAG, question, served, settle, voices  # noqa: F401
from tests.store.rig import put

# ruff: noqa: F811


@pytest.fixture
def maps(owner, voices):
    maps = str(
        put(owner.folder / "holdings" / "maps", {"sheet": b"sheet", "interviews/names.csv": b"streets"})
    )
    owner.do("publish", paths=[voices, maps], title="Harbour", public=True)
    return maps


@pytest.mark.parametrize(
    ("cwd", "pattern", "reached"),
    [
        (".", "interviews/names.csv", ["voices"]),
        (".", "**/names.csv", ["voices"]),
        ("holdings/maps", "./interviews/names.csv", ["voices", "maps"]),
        ("holdings/maps", "./sheet", ["maps"]),
        ("holdings", "*/interviews/names.csv", ["voices", "maps"]),
        ("holdings", "maps/interviews/names.csv", ["maps"]),
        (".", "holdings/*/interviews", ["voices", "maps"]),
    ],
)
def test_an_exclusion_reaches_a_kept_folder_only_as_a_path_into_it(
    owner, voices, maps, cwd, pattern, reached
):
    library, request = (
        Library(Home(owner.home)),
        PublishCatalogueRequest([voices], keep=True, exclude=(pattern,)),
    )
    withdraw_before_reading(library.database, [request], owner.folder / cwd)
    at_once = filter(library.database.read_snapshot().own_exclusion_patterns, (voices, maps))
    for paths in at_once, interpret_publication(library.database, request, cwd=owner.folder / cwd).choices:
        assert [Path(path).name for path in paths] == reached


def test_a_pattern_that_only_a_kept_folder_has_is_refused(owner, voices, maps):
    for pattern, complaint in ("sheet", "matches nothing inside"), (maps, "matches all of"):
        with pytest.raises(Refused, match=complaint):
            owner.call("publish", paths=[voices], keep=True, exclude=[pattern], public=True)
    assert "sheet" in served(owner)


def test_an_empty_pattern_lifts_nothing_and_holds_up_no_withdrawal(owner, voices):
    owner.do("share", path=voices, exclude=["*.csv"])
    for as_is in False, True:
        with pytest.raises(Refused, match="is empty"):
            owner.call("share", path=voices, exclude=["", "notes"], exclude_as_is=as_is, all_new_files=True)
    assert owner.client.choices.own_exclusion_patterns(voices) == {"*.csv", "notes"}
    assert not settle(owner)


def test_a_folder_that_a_refused_request_left_out_stays_out_until_it_is_named(owner, voices, maps):
    with pytest.raises(Refused, match="no rows"):
        owner.call("publish", keep=True, without=[voices], csv="", public=True)
    owner.do("publish", keep=True, public=True)
    assert [*signed(owner)] == ["maps"]
    for paths in [voices], []:
        owner.agree("publish", keep=True, paths=paths, public=True)
        assert [*signed(owner)] == ["maps", "voices"]


def test_an_ending_outlasts_a_failed_allowance_and_overtakes_one_that_is_being_prepared(owner, voices, maps):
    old, terms = signed(owner)["voices"].link, {"keep": True, "public": True}
    put(Path(voices), {"tape": b"redacted"})
    owner.agree("publish", allow_editions=[old], **terms)
    with pytest.raises(Refused, match="no rows"):
        owner.call("publish", end_editions=[old], csv="", **terms)
    with pytest.raises(Refused, match="bag"):
        owner.do(
            "publish", paths=[str(put(owner.folder / "bag", INVALID_BAG))], allow_editions=[old], **terms
        )
    owner.do("publish", **terms)
    assert not signed(owner)["voices"].earlier

    id = owner.call("publish", allow_editions=[old], **terms)["id"]
    owner.call("pause", id=id)
    with pytest.raises(Refused, match="not been signed yet"):
        owner.call("publish", end_editions=[old], **terms)
    owner.do("resume", id=id)
    assert not signed(owner)["voices"].earlier
    owner.do("publish", allow_editions=[old], **terms)
    owner.do("publish", **terms)
    assert signed(owner)["voices"].earlier


def test_a_failed_requests_cover_does_not_fail_later_ones(owner, voices, maps):
    put(Path(maps), {"quay.png": picture()})
    typed = {maps: {"cover": "quay.png", "title": "Maps"}}
    with pytest.raises(Refused, match="bag"):
        bag = str(put(owner.folder / "bag", INVALID_BAG))
        owner.do("publish", keep=True, paths=[bag], descriptions=typed, public=True)
    Path(maps, "quay.png").unlink()
    owner.do("publish", keep=True, public=True)
    assert signed(owner)["maps"].about.title == "Maps"


def test_a_spreadsheets_cover_may_be_typed_in_any_spelling_but_must_be_shared(owner, maps):
    put(Path(maps), {"cafe\N{COMBINING ACUTE ACCENT}.png": picture()})
    terms = {"keep": True, "public": True, "csv": "folder,cover\nmaps,Caf\xe9.png\n"}
    with pytest.raises(Refused, match=r"Line 2: .* not among the files that are shared"):
        owner.call("publish", exclude=["*.png"], **terms)
    owner.agree("publish", paths=[maps], lift_exclusions=True, **terms)
    assert signed(owner)["maps"].cover


@pytest.mark.parametrize(
    "words",
    [
        "only the newer edition has is withdrawn",
        "/letters",
    ],
)
def test_a_restored_home_names_the_later_collection_that_keep_would_drop(owner, voices, maps, words):
    backup = back_up(owner)
    owner.do("publish", keep=True, paths=[str(put(owner.folder / "letters", {"a": b"letter"}))], public=True)
    restore(owner, backup)
    text, code = question(owner, "publish", keep=True, public=True)
    owner.do("publish", keep=True, public=True, confirm=code)
    assert words in text and words in owner.call("summary", id="Harbour")["notice"]


def answer_the_question(owner, **terms):
    asked = owner.call("preview_edition", **terms)["question"]
    with pytest.raises(Refused, match="may be private"):
        owner.call("publish", **terms)
    owner.do("publish", **terms, confirm=asked["code"])


def test_a_later_collection_keeps_its_exclusion_although_it_has_moved_since_the_restore(owner, voices, maps):
    backup = back_up(owner)
    letters = put(owner.folder / "old/letters", {"letter": b"letter", "senders": b"senders"})
    terms = {"keep": True, "paths": [str(letters)], "public": True, "all_new_files": True}
    owner.do("publish", **terms, exclude=["senders"])
    restore(owner, backup)
    moved = letters.parent.rename(owner.folder / "new") / "letters"
    assert "senders" in question(owner, "publish", keep=True, paths=[str(moved)], public=True)[0]
    answer_the_question(owner, keep=True, paths=[str(moved)], public=True, moved=[[str(letters), str(moved)]])
    assert settle(owner) & {"letter", "senders"} == {"letter"}


def test_a_restored_home_gives_no_later_collections_lasting_link_to_another(owner, voices, maps):
    def cited():
        return {one["lasting_name"]: one["link"] for one in owner.call("search")["collections"]}

    backup = back_up(owner)
    early, late = (
        str(put(owner.folder / year / "photos", {"a": year.encode()})) for year in ("1910", "1920")
    )
    for path in late, early:
        owner.do("publish", keep=True, paths=[path], public=True)
    owner.do("publish", keep=True, public=True, lasting_names={maps: "charts"})
    before = cited()
    restore(owner, backup)
    again = {"keep": True, "paths": [early, late], "public": True}
    answer_the_question(owner, **again)
    assert cited() == before and before.keys() >= {"photos", "2~photos", "charts"}


def test_a_home_restored_from_before_its_first_edition_begins_no_other_catalogue(owner, voices, tmp_path):
    owner.do("share", path=voices)
    backup = back_up(owner)
    link = owner.do("publish", paths=[voices], title="Harbour")["link"]
    key = Path(shutil.copy(owner.home / "catalogue.key", tmp_path / "master.key"))
    for _ in range(2):
        restore(owner, backup)
        with pytest.raises(Refused, match="lost its catalogue's key"):
            owner.do("publish", paths=[voices], title="Harbour")
    library = owner.client.library
    assert (
        str(keys.rotate_working_key(library.home, key, SubscriptionTable(library.database), time.time()))
        == link
    )


def test_a_copied_home_does_not_claim_that_its_cover_was_excluded(owner, voices):
    owner.do("publish", paths=[str(put(Path(voices), {"cover.png": picture()}))], title="Harbour")
    backup = back_up(owner)
    owner.kill()
    for record in owner.folder.glob(".lanternfish-*"):
        record.unlink()
    put_back(backup, owner.home)
    start_and_confirm(owner)
    settle(owner)
    error = owner.call("summary", id="Harbour")["error"]
    assert "restored" in error and "Publish it again" in error and "you have excluded" not in error


def test_a_whole_path_reaches_a_kept_folder_even_if_it_is_not_checked(owner, voices, maps):
    owner.do("publish", paths=[voices], keep=True, exclude=[f"{maps}/sheet"], exclude_as_is=True, public=True)
    assert "sheet" not in served(owner)


@pytest.mark.parametrize("mistake", [["--csv", "absent.csv"], ["--set", ".", "titel", "Maps"]])
@pytest.mark.parametrize("top", ["holdings", "alias"])
def test_no_mistake_in_a_command_lets_a_nightly_one_list_what_it_left_out(owner, voices, maps, mistake, top):
    (owner.folder / "alias").symlink_to(owner.folder / "holdings")
    words = ["publish", "--keep", "--without", str(owner.folder / top / "voices"), "--home", str(owner.home)]
    assert CliRunner().invoke(catalogue, words + mistake).exit_code
    nightly = {"subfolders": [str(owner.folder / "holdings")], "public": True}
    owner.do("publish", **nightly)
    owner.do("publish", **nightly)
    assert [*signed(owner)] == ["maps"] and voices in question(owner, "publish", paths=[voices], **nightly)[0]


@pytest.mark.parametrize("other", ["signed", "refused"])
def test_a_command_that_was_paused_does_not_keep_an_outdated_list(owner, voices, maps, other):
    request = PublishCatalogueRequest(keep=True, public=True, all_new_files=True)
    request = interpret_publication(Library(Home(owner.home)).database, request)
    if other == "signed":
        owner.do("publish", keep=True, paths=[str(put(owner.folder / "letters", {"a": b"a"}))], public=True)
    else:
        with pytest.raises(Refused, match="no rows"):
            owner.call("publish", keep=True, without=[voices], csv="")
    with pytest.raises(Refused, match="has changed the catalogue"):
        owner.run(owner.client.add_transfer(request))


@pytest.mark.parametrize("ending", ["end_editions", "exclude"])
def test_a_new_computer_goes_on_allowing_an_edition_until_it_is_ended(owner, reader, voices, maps, ending):
    old = signed(owner)["voices"].link
    put(Path(voices), {"tape": b"corrected"})
    link = owner.agree("publish", keep=True, allow_editions=[old], public=True)["link"]
    reader.stream("update_catalogues", links=[link])
    owner.kill()
    shutil.copy(owner.home / "catalogue.key", reader.home)
    for _ in range(2):
        reader.agree("publish", paths=[voices])
        assert [one.link for one in signed(reader)["voices"].earlier] == [old]
    reader.do("publish", keep=True, **{ending: [old if ending == "end_editions" else "tape"]})
    assert not signed(reader)["voices"].earlier


def test_a_single_picture_may_be_its_own_cover(owner):
    path = str(put(owner.folder / "maps", {"map.png": picture()}) / "map.png")
    owner.do("publish", paths=[path], title="Harbour", descriptions={path: {"cover": "map.png"}})
    assert signed(owner)["map.png"].cover
