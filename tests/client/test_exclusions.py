"""A file that is excluded from sharing stays excluded until the user explicitly lifts the exclusion."""

import contextlib
import os
import re
import shutil
import sqlite3
import unicodedata
from pathlib import Path

import pytest

from lab.rigs.daemon import SimulatedDaemon
from lanternfish.cli.options import refuse_expanded_wildcards
from lanternfish.library.library import Library
from lanternfish.library.records import hashed_record_key
from lanternfish.library.requests import PublishCatalogueRequest
from lanternfish.runtime import Home, Refused
from lanternfish.store import LOCAL_DISK, FileSelectionRules
from lanternfish.store.hashes import hash_cache_path, write_checksummed_cache
from tests.client.test_reconciling import INVALID_BAG, confirm, question, served, settle, voices  # noqa: F401
from tests.library.rig import offer
from tests.store.rig import link, put, rot

# ruff: noqa: F811

PUBLIC = {"tape", "notes"}


def test_a_new_exclusion_is_added_to_the_others(owner, voices):
    owner.do("publish", paths=[voices], title="Harbour", exclude=["*.csv"])
    owner.do("publish", paths=[voices], exclude=["notes"])
    owner.do("share", path=voices, exclude=[])
    assert served(owner) == {"tape"}
    confirm(owner, "share", path=voices, lift_exclusions=True, exclude=["*.csv"])
    assert served(owner) == PUBLIC


@pytest.mark.parametrize("inner", ["interviews", "interviews/names.csv"])
def test_what_an_outer_folder_excludes_is_shared_only_when_that_is_expressly_asked(owner, voices, inner):
    put(Path(voices), {"tape": b"unlike the notes"})
    path = f"{voices}/{inner}"
    id = owner.do("share", path=path)["id"]
    owner.do("share", path=voices, exclude=["interviews"])
    assert served(owner) == {"tape"} and "excluded" in owner.call("summary", id=id)["error"]
    with pytest.raises(Refused, match="--lift-exclusions"):
        owner.call("publish", paths=[f"{voices}/tape", path], title="Harbour")
    confirm(owner, "share", path=path, lift_exclusions=True)
    owner.start()
    assert "names.csv" in settle(owner)
    owner.do("share", path=voices, exclude=["*.csv"])
    assert "names.csv" not in served(owner)


def test_a_lost_database_row_stops_every_share_until_its_exclusions_are_restated(owner, voices):
    outer = str(owner.folder / "holdings")
    owner.do("share", path=outer)
    owner.do("share", path=voices, exclude=["*.csv"])
    owner.kill()
    content = (database := owner.home / "library.db").read_bytes()
    row = re.escape(f'"paths", "{hashed_record_key(voices)}"'.encode())
    database.write_bytes(re.sub(row, lambda found: found[0].upper(), content))
    owner.start()
    assert settle(owner) == set()
    with pytest.raises(Refused, match="lost to damage"):
        owner.call("share", path=outer)
    owner.do("share", path=outer, exclude=["*.csv"])
    assert served(owner) == PUBLIC


@pytest.mark.parametrize("record", ["sound", "damaged"])
@pytest.mark.parametrize("shared", ["holdings", "holdings/voices/interviews"])
def test_an_exclusion_stored_by_an_earlier_release_applies_to_parent_and_child_folders(
    tmp_path, shared, record
):
    files = {"map": b"1", "voices/interviews/notes": b"2", "voices/interviews/names.csv": b"3"}
    put(tmp_path / "holdings", files)
    rules_file = hash_cache_path(tmp_path / "home" / "hashes", tmp_path / "holdings" / "voices", ".rules")
    write_checksummed_cache(LOCAL_DISK, rules_file, FileSelectionRules(exclude=("*.csv",)))
    if record == "damaged":
        rules_file.write_bytes(b"rot")
    try:
        manifest = offer(tmp_path / shared, tmp_path / "home", agrees=True).shared_path.manifest
    except Refused:
        assert record == "damaged" and shared != "holdings"
    else:
        assert "names.csv" not in {file.path[-1] for file in manifest.files}


@pytest.mark.parametrize("change", ["collection renamed", "inner folder renamed"])
def test_an_excluded_file_is_recognised_after_it_has_been_moved(owner, voices, change):
    owner.do("share", path=voices, exclude=[f"{voices}/interviews/names.csv"])
    path = old = owner.folder / "holdings" / "voices"
    if change == "collection renamed":
        path = old.rename(old.with_name("harbour"))
    else:
        (old / "interviews").rename(old / "1974")
    with pytest.raises(Refused, match=r"names\.csv"):
        owner.call("publish", paths=[str(path)], title="Harbour")
    assert "names.csv" in owner.call("preview", path=str(path))["question"]["text"]
    request = {"paths": [str(path)], "title": "Harbour", "exclude": ["names.csv"]}
    confirm(owner, "publish", **request)
    assert served(owner) == PUBLIC
    confirm(owner, "publish", paths=[str(path)], lift_exclusions=True)
    owner.do("publish", paths=[str(path)])
    assert "names.csv" in served(owner)


def test_a_shared_file_identical_to_an_excluded_one_is_not_refused_later(owner, voices):
    put(owner.folder / "holdings" / "voices", {"drafts/tape": b"public"})
    for _ in range(2):
        owner.do("share", path=voices, exclude=["drafts"])


@pytest.mark.parametrize(
    ("command", "is_refused"),
    [
        ("share voices --exclude voices/a.csv voices/b.csv", True),
        ("share voices/tape --exclude voices/a.csv voices/b.csv", True),
        ("share voices --exclude voices/private maps/private", True),
        ("catalogue publish maps --csv voices/a.csv voices/b.csv", True),
        ("share --exclude *.tmp voices/private", True),
        ("catalogue publish --csv voices/a.csv maps", False),
        ("share --exclude voices/private voices", False),
        ("share --exclude *.csv voices", False),
    ],
)
def test_a_wildcard_that_the_shell_has_expanded_is_refused(tmp_path, monkeypatch, command, is_refused):
    names = ["voices/tape", "voices/a.csv", "voices/b.csv", "voices/private/a", "maps/private/a"]
    monkeypatch.chdir(put(tmp_path, dict.fromkeys(names, b"x")))
    monkeypatch.setattr("sys.argv", ["lanternfish", *command.split()])
    with pytest.raises(Refused, match="in quotes") if is_refused else contextlib.nullcontext():
        refuse_expanded_wildcards(command.split()[-1:], ["voices"])


def test_a_subfolders_exclusion_applies_to_its_parent_when_a_name_ends_in_a_dot(owner, voices):
    put(owner.folder / "holdings" / "voices", {"Smith Jr./address": b"his address"})
    owner.do("share", path=str(owner.folder / "holdings"))
    owner.do("share", path=voices, exclude=[f"{voices}/Smith Jr./address"])
    assert "address" not in settle(owner)


@pytest.mark.parametrize("form", ["NFC", "NFD"])
@pytest.mark.parametrize(
    ("pattern", "name", "other"),
    [
        ("M[üu]ller*", "MÜLLER.txt", "Miller.txt"),
        ("patient-?.txt", "patient-Ö.txt", "patient-10.txt"),
        ("Jos?-*", "José-2.txt", "Josef-2.txt"),
        ("Stra?e", "Straße", "Strasse"),
        ("???", "김민수", "김민수씨"),
        ("[А-Я]-*", "Й-1", "J-1"),  # noqa: RUF001
        ("[!A-Z]*.txt", "notes.txt", "Notes.txt"),
    ],
)
def test_a_wildcard_matches_at_least_what_it_does_in_a_shell(pattern, name, other, form):
    rules = FileSelectionRules(exclude=(pattern,))
    assert rules.excludes(("files", unicodedata.normalize(form, name), "scan.tif"))
    assert not rules.excludes((other,))


@pytest.mark.parametrize(("pattern", "name"), [("tape-[^1].wav", "tape-2.wav"), ("p-?.txt", "p-\u09dc.txt")])
def test_so_does_a_negated_class_or_a_letter_that_composing_splits(pattern, name):
    assert FileSelectionRules(exclude=(pattern,)).excludes((name,))


@pytest.mark.parametrize("pattern", ["**/*.csv", "**/a/**/b.csv"])
def test_a_double_star_pattern_also_matches_zero_folders(pattern):
    rules = FileSelectionRules(exclude=(pattern,))
    assert rules.excludes(("a", "b.csv")) and rules.excludes(("x", "a", "y", "b.csv"))
    assert rules.excludes(("top.csv",)) == (pattern == "**/*.csv")


def test_a_folder_that_is_excluded_anew_is_no_longer_shared_by_itself(owner, voices):
    owner.do("share", path=voices, exclude=["interviews"])
    confirm(owner, "share", path=f"{voices}/interviews", lift_exclusions=True)
    confirm(owner, "share", path=voices, lift_exclusions=True)
    owner.do("share", path=voices, exclude=["interviews"])
    assert settle(owner) == {"tape"}


def test_a_refused_request_lifts_no_exclusion_for_the_next_request(owner, voices):
    owner.do("publish", paths=[voices], title="Harbour", exclude=["*.csv"])
    with pytest.raises(Refused, match="not a valid bag"):
        confirm(
            owner,
            "publish",
            paths=[voices, str(put(owner.folder / "bag", INVALID_BAG))],
            lift_exclusions=True,
        )
    confirm(owner, "publish", paths=[str(owner.folder / "holdings")])
    assert served(owner) == PUBLIC and not owner.call("search", words="names")["matches"]


def test_an_empty_pattern_does_not_lift_an_exclusion_of_the_same_request(owner, voices):
    owner.do(
        "publish",
        paths=[voices],
        title="Harbour",
        exclude=["*.csv"],
        choices={voices: {"lift_exclusions": True}},
    )
    assert served(owner) == PUBLIC


def test_renaming_while_a_request_is_pending_shares_no_excluded_file(owner, voices):
    bag = put(owner.folder / "bag", INVALID_BAG)
    with pytest.raises(Refused, match="not a valid bag"):
        owner.do("publish", paths=[voices, str(bag)], title="Harbour", exclude=["interviews"])
    Path(voices, "interviews").rename(Path(voices, "1974"))
    (bag / "bagit.txt").unlink()
    owner.start()
    assert not settle(owner) and "names.csv" in owner.call("summary", id="Harbour")["error"]


def test_a_large_excluded_folder_does_not_crowd_out_another_file(owner, voices):
    put(Path(voices), {f"cache/{number}": b"cached" for number in range(1500)})
    owner.do("share", path=voices, exclude=["cache", "*.csv"])
    with pytest.raises(Refused, match=r"names\.csv"):
        owner.call("share", path=str(Path(voices).rename(owner.folder / "moved")), exclude=["cache"])


def test_two_folders_release_their_files_in_one_edition(owner, voices):
    paths = [voices, str(put(owner.folder / "maps", {"map": b"map", "survey.csv": b"survey"}))]
    owner.do("publish", paths=paths, title="Harbour", exclude=["*.csv"])
    text, code = question(
        owner, "publish", paths=paths, lift_exclusions=True
    )  # which may have been meant for one
    assert "names.csv" in text and "survey.csv" in text
    owner.do("publish", paths=paths, lift_exclusions=True, confirm=code)
    owner.do("publish", paths=paths)


def test_consent_to_share_an_excluded_folder_does_not_cover_publishing_it(owner, voices):
    owner.do("share", path=voices, exclude=["interviews"])
    confirm(owner, "share", path=f"{voices}/interviews", lift_exclusions=True)
    owner.do("share", path=f"{voices}/interviews")
    with pytest.raises(Refused, match="is excluded from"):
        owner.call("publish", paths=[f"{voices}/tape", f"{voices}/interviews"], title="Harbour")
    owner.call("remove", id="interviews")
    with pytest.raises(Refused, match="is excluded from"):
        owner.call("share", path=f"{voices}/interviews")


def test_a_file_is_recognised_although_the_folder_above_was_published_with_it(owner, voices):
    paths = [str(owner.folder / "holdings"), voices]
    owner.do("publish", paths=paths, title="Harbour", choices={voices: {"exclude": ["*.csv"]}})
    Path(voices, "interviews/names.csv").rename(Path(voices, "names.txt"))
    with pytest.raises(Refused, match=r"names\.txt"):
        owner.call("publish", paths=paths)


def test_a_request_may_list_a_folder_that_it_excludes_only_expressly(owner, voices):
    inner = f"{voices}/interviews"
    request = {"paths": [inner, voices], "title": "Harbour", "choices": {voices: {"exclude": ["interviews"]}}}
    with pytest.raises(Refused, match="is excluded from"):
        owner.call("publish", **request)
    request["choices"][inner] = {"lift_exclusions": True}
    owner.do("publish", **request)


@pytest.mark.parametrize("pattern", ["**/names.csv", "**/voices/interviews/*.csv"])
def test_a_double_star_in_a_full_path_matches_at_every_depth(owner, voices, pattern):
    put(Path(voices), {"names.csv": b"private"} if "voices" not in pattern else {})
    owner.do("share", path=voices, exclude=[f"{owner.folder}/holdings/{pattern}"])
    assert served(owner) == PUBLIC


def test_a_folder_that_has_moved_behind_a_symbolic_link_is_served_only_by_its_new_rules(owner, voices):
    owner.do("publish", paths=[voices], title="Harbour")
    link(owner.folder / "holdings", (owner.folder / "holdings").rename(owner.folder / "larger disk"))
    assert not settle(owner) and "has been moved" in owner.call("summary", id="Harbour")["notice"]
    owner.do("share", path=voices, exclude=["*.csv"])
    assert settle(owner) == PUBLIC


def test_files_shared_by_explicit_consent_are_still_recognised_in_the_parent_folder(owner, voices):
    owner.do("share", path=voices, exclude=["interviews"])
    confirm(owner, "share", path=f"{voices}/interviews", lift_exclusions=True)
    Path(voices, "interviews").rename(Path(voices, "1974"))
    with pytest.raises(Refused, match=r"names\.csv"):
        owner.call("share", path=voices)


def test_a_wildcard_that_matches_a_whole_listed_folder_is_refused(owner, voices):
    paths = [voices, str(put(owner.folder / "holdings" / "interviews", {"more": b"private"}))]
    with pytest.raises(Refused, match="matches all of"):
        owner.call(
            "publish", paths=paths, title="Harbour", exclude=[f"{owner.folder}/holdings/**/interviews"]
        )


def test_an_exclusion_follows_a_folder_behind_a_symbolic_link_until_it_is_lifted(owner, voices):
    owner.do("publish", paths=[voices], title="Harbour", exclude=["*.csv"])
    put(Path(voices), {"interviews/names.csv": b"edited since"})
    link(Path(voices), Path(voices).rename(owner.folder / "larger disk"))
    owner.do("publish", keep=True)
    assert served(owner) == PUBLIC
    confirm(owner, "publish", keep=True, paths=[voices], lift_exclusions=True)
    owner.do("publish", keep=True)
    assert "names.csv" in served(owner)


@pytest.mark.parametrize("damage", ["UPDATE documents SET content = x'00'", "DELETE FROM withheld"])
def test_damage_to_the_record_of_withheld_files_does_not_end_the_questions(owner, voices, damage):
    owner.do("share", path=voices, exclude=["interviews"])
    owner.kill()
    with contextlib.closing(sqlite3.connect(owner.home / "library.db")) as database, database:
        database.execute(damage)
    owner.start()
    Path(voices, "interviews").rename(Path(voices, "1974"))
    for _ in range(2):
        text, code = question(owner, "share", path=voices)
        assert "names.csv" in text
    owner.do("share", path=voices, confirm=code)
    put(Path(voices), {"more": b"more"})
    assert "voices/more" in question(owner, "share", path=voices)[0]


def test_a_file_that_another_collections_pattern_matches_is_asked_about_once(owner, tmp_path):
    holdings = put(tmp_path / "holdings", {"voices/tape": b"1", "voices/names.csv": b"2"})
    request = {"subfolders": [str(holdings)], "title": "Harbour"}
    owner.do("publish", exclude=["*.csv"], **request)
    put(holdings, {"strike/leaflet": b"3"})
    confirm(owner, "publish", **request)
    put(holdings, {"strike/prices.csv": b"45", "strike/poster": b"6"})
    text, code = question(owner, "publish", **request)
    assert "prices.csv" in text and "leaflet" not in text
    assert owner.call("preview_edition", **request)["question"]["code"] == code
    owner.do("publish", confirm=code, **request)
    owner.do("publish", **request)


@pytest.mark.parametrize("moved", ["", "interviews", "interviews/names.csv"])
def test_after_a_move_even_files_that_were_edited_or_added_since_are_asked_about(owner, voices, moved):
    owner.do("share", path=voices, exclude=["interviews"])
    put(Path(voices), {"interviews/names.csv": b"edited since", "interviews/added": b"added since"})
    new = Path(voices, moved).rename(
        Path(voices, moved).with_name("renamed") if "/" not in moved else Path(voices, "x")
    )
    text, _ = question(owner, "share", path=voices if moved else str(new))
    files = [path for path in (new, *new.rglob("*")) if path.is_file()]
    assert all(str(path) in text.partition("may be private")[2] for path in files)


def test_a_file_that_was_moved_into_another_collection_is_asked_about(owner, voices):
    maps = put(owner.folder / "maps", {"sheet": b"sheet"})
    owner.do("share", path=str(maps))
    owner.do("share", path=voices, exclude=["*.csv"])
    Path(voices, "interviews/names.csv").rename(maps / "sheet").write_bytes(b"private, and edited")
    # This request adds no new file, so it does not answer the pending question.
    owner.do("share", path=voices)
    assert "sheet" in question(owner, "share", path=str(maps))[0]


def test_a_copy_of_an_excluded_file_needs_confirmation(owner, voices):
    owner.do("share", path=voices, exclude=[f"{voices}/interviews"])
    put(Path(voices), {"prices/names.csv": b"7 bytes", "interviews/added": b"added since"})
    confirm(owner, "share", path=voices)
    put(Path(voices), {"interviews/later": b"added later"})
    shutil.copytree(Path(voices, "interviews"), Path(voices, "backup"))
    text, _ = question(owner, "share", path=voices)
    assert all(f"backup/{name}" in text for name in ("names.csv", "added", "later"))


def test_a_confirmation_code_covers_only_the_files_that_were_listed_with_it(owner, voices):
    owner.do("share", path=voices, exclude=["*.csv"])
    Path(voices, "interviews/names.csv").unlink()
    put(Path(voices), {"first": b"first"})
    _, code = question(owner, "share", path=voices)
    put(Path(voices), {"second": b"second"})
    assert "second" in question(owner, "share", path=voices, confirm=code)[0]
    confirm(owner, "share", path=voices)
    put(Path(voices), {"third": b"third"})
    assert "third" in question(owner, "share", path=voices, confirm=code)[0]


@pytest.mark.parametrize("late", ["informants", "tape"])
def test_a_retried_request_shares_no_file_that_was_added_after_it_was_made(owner, voices, late):
    bag = put(owner.folder / "bag", INVALID_BAG)
    with pytest.raises(Refused, match="not a valid bag"):
        owner.do("publish", paths=[voices, str(bag)], title="Harbour")
    (bag / "bagit.txt").unlink()
    put(Path(voices), {late: b"written after the request"})
    owner.sim.run(150)
    assert not served(owner) and late in owner.call("summary", id="Harbour")["error"]


def test_a_pattern_that_another_folder_remembers_does_not_excuse_a_mistyped_path(owner, voices):
    strike = put(owner.folder / "strike", {"leaflet": b"1", "notes/tape": b"private"})
    owner.do("share", path=voices, exclude=[f"{voices}/tape"])
    with pytest.raises(Refused, match="matches nothing"):
        owner.call("publish", paths=[voices, str(strike)], title="Harbour", exclude=[f"{strike}/tape"])


def test_two_names_of_one_folder_are_one_collection(owner, voices):
    maps = str(put(owner.folder / "maps", {"sheet": b"sheet"}))
    link(owner.folder / "shortcut", owner.folder / "holdings")
    alias = str(owner.folder / "shortcut" / "voices")
    choices = {alias: {"exclude": ["*.csv"]}, voices: {"hidden": True}}
    owner.do("publish", paths=[alias, voices, maps], title="Harbour", choices=choices)
    assert served(owner) == PUBLIC | {"sheet"}
    notice = owner.do("publish", keep=True, paths=[voices], without=[voices])["notice"]
    assert served(owner) == {"sheet"} and f"No longer listed: {alias}" in notice


def test_another_home_is_never_shared(owner, voices):
    Library(other := Home(Path(voices, "second home")), for_daemon=True)
    other.load_or_create_secret("catalogue")
    with pytest.raises(Refused, match="is a Lanternfish home"):
        owner.call("share", path=voices)
    with pytest.raises(Refused, match="secret key"):
        owner.call("share", path=str(other.path / "catalogue.key"))


def test_the_owners_own_download_does_not_go_on_seeding_an_excluded_file(world, owner, voices, tmp_path):
    owner.do("publish", paths=[voices], title="Harbour")
    [collection] = owner.call("show", id="Harbour")["collections"]
    friend = SimulatedDaemon(world, tmp_path / "friend")
    friend.do("share", path=str(shutil.copytree(voices, friend.folder / "voices")))
    owner.do("get", link=collection["link"], to=str(owner.folder / "room"), seed=True)
    owner.do("publish", keep=True, exclude=["*.csv"])
    owner.start()
    assert settle(owner) == PUBLIC


def test_a_file_that_was_excluded_in_a_temporary_place_stays_excluded_when_it_is_back(owner, voices):
    owner.do("share", path=voices)
    elsewhere = (owner.folder / "holdings").rename(owner.folder / "holdings1")
    owner.do("share", path=str(elsewhere / "voices"), exclude=["*.csv"])
    elsewhere.rename(owner.folder / "holdings")
    assert "names.csv" not in settle(owner)


def test_links_and_hashes_follow_a_folder_behind_a_symbolic_link(owner, voices):
    request = {"subfolders": [str(owner.folder / "holdings")], "title": "Harbour"}
    for name in "first", "second":
        put(Path(voices), {name: name.encode()})
        owner.do("publish", **request)
    before = {offer.link for offer in owner.client.choices.links_to_serve.values()}
    rot(Path(voices, "second"))
    link(Path(voices), Path(voices).rename(owner.folder / "larger disk"))
    with pytest.raises(Refused, match=r"bad copy: in .*larger disk: second\."):
        owner.call("publish", **request)
    rot(Path(voices, "second"))  # This flips the bit back.
    owner.do("publish", **request)
    assert {offer.link for offer in owner.client.choices.links_to_serve.values()} == before


def test_a_stopped_daemons_hidden_links_cannot_be_shared_publicly(owner, voices):
    owner.do("share", path=voices)
    owner.kill()
    with pytest.raises(Refused, match="hidden shares"):
        offer(Path(voices), owner.home, public=True)


@pytest.mark.parametrize(
    ("pattern", "new"),
    [("{}/*/interviews", "strike/interviews/a"), ("interviews", "interviews/a"), ("*.csv", "donors.csv")],
)
def test_a_new_collection_is_asked_about_if_a_pattern_would_have_matched_it(owner, voices, pattern, new):
    holdings = Path(voices).parent
    owner.do("publish", paths=[voices], title="Harbour", exclude=[pattern.format(holdings)])
    put(holdings, {new: b"new and private"})
    assert new in question(owner, "publish", paths=[*map(str, holdings.iterdir())])[0]


@pytest.mark.parametrize("name", ["2026.csv", "names-2026.zip"])
def test_an_excluded_file_that_is_rotated_is_asked_about(owner, voices, name):
    owner.do("share", path=voices, exclude=["names.csv"])
    put(Path(voices), {name: b"private, with another row", "interviews/names.csv": b"", "more.wav": b"tape"})
    text, _ = question(owner, "share", path=voices)
    assert name in text


@pytest.mark.parametrize(("copy", "private"), [("new disk/voices", "later.csv"), ("other", "names.csv")])
def test_a_copy_of_a_collection_is_asked_about_although_the_original_has_changed(
    owner, voices, copy, private
):
    owner.do("share", path=voices, exclude=["*.csv"])
    put(Path(voices), {f"interviews/{private}": b"written after the request"})
    assert private in question(owner, "share", path=str(shutil.copytree(voices, owner.folder / copy)))[0]


def test_an_exclusion_that_is_forgotten_after_damage_is_asked_about(owner, voices):
    owner.do("share", path=voices, exclude=["*.csv", "notes"])
    owner.kill()
    with contextlib.closing(sqlite3.connect(owner.home / "library.db")) as database, database:
        database.execute("DELETE FROM paths")
    next(owner.folder.glob(".lanternfish-*")).unlink()  # The exclusion would be recovered from this copy.
    owner.start()
    assert "names.csv" in question(owner, "share", path=voices, exclude=["notes"])[0]


def test_a_file_whose_exclusion_was_lifted_is_not_asked_about_again(owner, voices):
    owner.do("share", path=voices, exclude=["*.csv"])
    confirm(owner, "share", path=voices, lift_exclusions=True)
    owner.do("share", path=voices)


def test_an_exclusion_made_behind_a_symbolic_link_holds_when_the_folder_is_back(owner, voices):
    owner.do("publish", paths=[voices], title="Harbour")
    link(Path(voices), disk := Path(voices).rename(owner.folder / "larger disk"))
    owner.do("share", path=voices, exclude=["*.csv"])
    Path(voices).unlink()
    disk.rename(voices)
    owner.start()
    assert "names.csv" not in settle(owner)


def test_an_exclusion_reaches_a_copy_that_serves_the_same_link(owner, voices):
    owner.do("share", path=str(shutil.copytree(voices, owner.folder / "second disk" / "voices")))
    owner.do("publish", paths=[voices], title="Harbour")
    owner.do("publish", keep=True, exclude=["*.csv"])
    assert settle(owner) == PUBLIC


def test_a_long_question_names_every_file(owner, voices):
    put(Path(voices), {f"a/{number}": b"photograph" for number in range(1100)})
    owner.do("share", path=voices, exclude=["*.csv"])
    put(Path(voices), {"interviews/names.csv": b"edited since", "later.csv": b"added since"})
    text, _ = question(owner, "share", path=str(Path(voices).rename(owner.folder / "renamed")))
    assert "renamed/interviews/names.csv" in text and "later.csv" in text


def test_an_earlier_releases_pattern_is_asked_about_after_its_folder_was_renamed(tmp_path):
    rules_file = hash_cache_path(tmp_path / "home" / "hashes", tmp_path / "voices", ".rules")
    write_checksummed_cache(LOCAL_DISK, rules_file, FileSelectionRules(exclude=("private",)))
    with pytest.raises(Refused, match=r"may be private: .*names"):
        offer(
            put(tmp_path / "renamed", {"tape": b"1", "private/names": b"2"}),
            tmp_path / "home",
            all_new_files=False,
        )


def test_an_excluded_file_that_is_rotated_into_another_collection_is_asked_about_once(owner, voices):
    maps = put(owner.folder / "maps", {"sheet": b"sheet"})
    owner.do("share", path=voices, exclude=["names.csv"])
    put(Path(voices), {"interviews/names.csv": b"begun again"})
    put(maps, {"2026.csv": b"private, with another row"})
    owner.do("share", path=voices)
    confirm(owner, "share", path=str(maps))
    owner.do("share", path=str(maps))


def test_lifting_several_paths_lists_a_file_that_was_excluded_since_the_last_request(owner, voices):
    paths = [voices, str(put(owner.folder / "maps", {"sheet": b"sheet"}))]
    owner.do("publish", paths=paths, title="Harbour", exclude=["interviews"])
    put(Path(voices), {"interviews/later": b"added since"})
    assert "interviews/later" in question(owner, "publish", paths=paths, lift_exclusions=True)[0]


@pytest.mark.parametrize("name", ["donors", "renamed"])
@pytest.mark.parametrize("was_listed", [False, True])
def test_a_folder_that_was_left_out_comes_back_only_once_that_is_confirmed(owner, voices, was_listed, name):
    donors = put(owner.folder / "holdings" / "donors", {"addresses": b"secret"})
    request = {"subfolders": [str(donors.parent)], "title": "Harbour"}
    for without in [[]] * was_listed + [[str(donors)]] * 2:
        owner.do("publish", without=without, **request)
    donors.rename(donors.with_name(name))
    if name == "donors":
        owner.do("publish", **request)
        assert "addresses" not in settle(owner)
        request["paths"] = [str(donors)]
    assert f"{name}/addresses" in question(owner, "publish", **request)[0]
    confirm(owner, "publish", **request)
    owner.do("publish", **request)


@pytest.mark.parametrize("next_by", ["command", "daemon"])
def test_keep_does_not_restore_a_folder_that_a_failed_command_left_out(owner, voices, next_by):
    def asked_by_a_command(**request):
        library = Library(Home(owner.home))
        [id] = library.add_transfers(PublishCatalogueRequest(keep=True, **request))
        return library.database.choices.transfers[id].request  # It then fails, and signs nothing.

    donors = str(put(owner.folder / "donors", {"addresses": b"secret"}))
    owner.do("publish", paths=[voices, donors], title="Harbour")
    owner.kill()
    asked_by_a_command(without=[donors], descriptions={voices: "Not for reuse"})
    if next_by == "command":
        again = asked_by_a_command()
        assert again.paths == [voices] and again.descriptions[voices].description == "Not for reuse"
    owner.start()
    owner.do("publish", keep=True)
    assert "addresses" not in settle(owner)
    assert not owner.client.choices.current_settings.unsigned_publication
    confirm(owner, "publish", keep=True, paths=[donors])
    owner.kill()
    assert asked_by_a_command().paths == [voices, donors]


def test_keep_drops_no_folder_that_an_unfinished_command_merely_did_not_name(owner, voices):
    def asked_by_a_command(**request):
        library = Library(Home(owner.home))
        [id] = library.add_transfers(PublishCatalogueRequest(all_new_files=True, **request))
        return library.database.choices.transfers[id].request.paths  # It then ends, and signs nothing.

    maps, donors, new = (str(put(owner.folder / name, {"f": b"f"})) for name in ("maps", "donors", "new"))
    owner.do("publish", paths=[voices, maps, donors], title="Harbour")
    owner.kill()
    for paths in [new], [maps], [voices]:
        with pytest.raises(Refused, match=r"would be withdrawn: .*donors"):
            asked_by_a_command(paths=paths)
        assert asked_by_a_command(paths=paths, keep=True) == [voices, maps, donors] + [new] * (new in paths)
    assert asked_by_a_command(keep=True, paths=[maps], without=[donors]) == [voices, maps]
    for paths in [], [], [voices, maps]:
        assert asked_by_a_command(keep=True, paths=paths) == [voices, maps]


def test_files_can_be_excluded_without_a_new_edition(owner, voices):
    owner.do("publish", paths=[voices], title="Harbour", exclude=["notes"])
    with pytest.raises(Refused, match="is empty"):
        owner.call("exclude", path=voices, exclude=["", "*.csv"])
    assert "names.csv" not in served(owner)
    owner.start()
    owner.do("publish", keep=True)
    assert served(owner) == {"tape"}


def test_excluded_files_are_watched_again_when_their_disk_is_back(owner, voices):
    owner.do("share", path=voices, exclude=["interviews"])
    away = Path(voices).rename(owner.folder / "unplugged")
    confirm(owner, "share", path=str(put(owner.folder / "leaflet", {"page": b"page"})))
    away.rename(voices)
    put(Path(voices, "interviews").rename(Path(voices, "1974")), {"names.csv": b"edited since"})
    assert "1974/names.csv" in question(owner, "share", path=voices)[0]


def test_an_excluded_backup_does_not_account_for_its_missing_original(owner, voices):
    put(Path(voices), {"old.bak": b"old"})
    owner.do("share", path=voices, exclude=["names.csv", "*.bak"])
    Path(voices, "interviews/names.csv").rename(Path(voices, "interviews/names.csv.bak"))
    put(Path(voices), {"2026.csv": b"private, with another row"})
    assert "2026.csv" in question(owner, "share", path=voices)[0]


def test_a_copy_of_a_file_that_was_put_into_an_excluded_folder_since_is_asked_about(owner, voices):
    owner.do("share", path=voices, exclude=["interviews"])
    put(Path(voices), {"interviews/new/informants": b"added since"})
    maps = put(owner.folder / "maps", {"sheet": b"sheet", "informants": b"added since"})
    assert "maps/informants" in question(owner, "share", path=str(maps))[0]


def test_a_pattern_of_a_namesake_is_asked_about_when_it_first_matches(owner, voices):
    owner.do("share", path=voices, exclude=["*.csv"])
    copy = put(owner.folder / "new disk" / "voices", {"tape": b"another"})
    confirm(owner, "share", path=str(copy))
    put(copy, {"later.csv": b"added later"})
    assert "later.csv" in question(owner, "share", path=str(copy))[0]


def test_the_owners_mirror_of_a_partner_does_not_go_on_seeding_an_excluded_file(
    world, owner, voices, tmp_path
):
    owner.do("share", path=voices)
    partner = SimulatedDaemon(world, tmp_path / "partner")
    paths = [
        str(shutil.copytree(voices, partner.folder / "voices")),
        str(put(partner.folder / "maps", {"sheet": b"1"})),
    ]
    id = owner.do(
        "mirror", link=partner.do("publish", paths=paths, title="Union")["link"], to=str(owner.folder / "m")
    )["id"]
    owner.call("share", path=voices, exclude=["*.csv"])
    assert "names.csv" not in served(owner)
    assert settle(owner) == PUBLIC | {"sheet"} and "Not mirrored" in owner.call("summary", id=id)["notice"]


def test_a_file_that_is_excluded_inside_a_hidden_folder_is_watched(owner, voices):
    put(Path(voices), {".new/owners": b"secret"})
    owner.do("share", path=voices, exclude=[".new/owners"])
    Path(voices, ".new").rename(Path(voices, "new"))
    assert "voices/new/owners" in question(owner, "share", path=voices)[0]


def test_many_new_files_do_not_hide_a_copy_whose_date_was_rounded(owner, voices):
    put(Path(voices), {"face.jpg": b"face"})
    owner.do("share", path=voices, exclude=["face.jpg", "*.csv"])
    put(
        Path(voices),
        {f"a/{n}.jpg": b"photograph" for n in range(1100)} | {"face.jpg": b"retouched", "z": b"private"},
    )
    os.utime(Path(voices, "z"), (0, int(Path(voices, "interviews/names.csv").stat().st_mtime)))
    assert "voices/z" in question(owner, "share", path=voices)[0]


@pytest.mark.parametrize("event", ["moved", "copied", "damaged"])
def test_a_withdrawn_collection_does_not_come_back_after_a_move_or_damage(owner, voices, event):
    holdings = put(owner.folder / "holdings", {"wills/will": b"secret"})
    for without in [], [str(holdings / "wills")]:
        owner.do("publish", subfolders=[str(holdings)], without=without, title="Harbour")
    if event == "moved":
        link(holdings, holdings.rename(owner.folder / "larger disk"))
    elif event == "copied":
        holdings = shutil.copytree(holdings, owner.folder / "larger disk")
    else:
        owner.kill()
        with contextlib.closing(sqlite3.connect(owner.home / "library.db")) as database, database:
            database.execute("DELETE FROM withheld")
        owner.start()
    with contextlib.suppress(Refused):
        owner.do("publish", subfolders=[str(holdings)])
    assert "will" not in settle(owner)
    named = {"subfolders": [str(holdings)], "paths": [str(holdings / "wills")]}
    assert "wills/will" in question(owner, "publish", **named)[0]


def test_an_edition_that_lifts_exclusions_lists_what_it_would_give_out(owner, voices):
    owner.do("publish", paths=[voices], title="Harbour", exclude=["notes"])
    owner.call("exclude", path=voices, exclude=["*.csv"])
    assert (
        "names.csv" in question(owner, "publish", keep=True, choices={voices: {"lift_exclusions": True}})[0]
    )


def test_a_mirror_does_not_betray_its_homes_link_that_has_no_excluded_file(world, owner, voices, tmp_path):
    owner.do("share", path=voices, exclude=["*.csv"])
    owner.call("remove", id="voices")
    partner = SimulatedDaemon(world, tmp_path / "partner")
    copy = str(shutil.copytree(voices, partner.folder / "voices"))
    catalogue = partner.do("publish", paths=[copy], title="Union", exclude=["*.csv"])["link"]
    owner.do("mirror", link=catalogue, to=str(owner.folder / "mirror"))
    assert served(owner) == PUBLIC
