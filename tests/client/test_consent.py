"""Only a code or a name lets a change out, and a home without its catalogue's history never signs unasked."""

import shutil

import pytest

from lab.rigs.daemon import code_in
from lanternfish.library.library import Library
from lanternfish.library.lineage import last_published_catalogue, may_sign_unasked
from lanternfish.library.requests import PublishCatalogueRequest
from lanternfish.runtime import Home, Refused
from tests.client.restoring import back_up, restore
from tests.client.test_other_editions import rekey
from tests.client.test_reconciling import settle
from tests.store.rig import put

VOICES = {"1.wav": b"first voice", "2.wav": b"second voice"}
CHANGES = {
    "truncated": lambda file: file.write_bytes(b""),
    "reverted": lambda file: file.write_bytes(b"first voice, and her address"),
    "missing": lambda file: file.unlink(),
}


@pytest.fixture
def top(owner):
    put(top := owner.folder / "holdings", {"maps/north.tif": b"north"})
    about = {str(put(top / "voices", VOICES)): {"title": "Dockers", "rights": "CC BY 4.0"}}
    owner.do("publish", **terms(top), descriptions=about)
    return top


def terms(top, **params):
    return {"subfolders": [str(top)], "title": "Harbour", "public": True} | params


def listed(daemon):
    return {
        one.name: one.link for one in last_published_catalogue(daemon.client.library.database).collections
    }


def refusal(daemon, method="publish", **params):
    with pytest.raises(Refused) as refused:
        daemon.call(method, **params)
    assert code_in(refused.value), refused.value
    return str(refused.value)


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("consent", ["code", "add"])
def test_no_script_publishes_a_changed_file_unless_it_is_named(owner, top, change, consent):
    before, file = listed(owner), top / "voices/1.wav"
    CHANGES[change](file)
    text = refusal(owner, **terms(top, all_new_files=True, unattended=False, add=[str(top / "voices/2.wav")]))
    assert f"--add {file}" in text and "“Dockers”, licence: CC BY 4.0" in text and "2.wav" not in text
    assert listed(owner) == before
    owner.do(
        "publish", **terms(top), **{"confirm": code_in(text)} if consent == "code" else {"add": [str(file)]}
    )
    assert listed(owner)["voices"] != before["voices"]


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("consent", ["code", "add"])
def test_no_script_shares_a_changed_file_of_a_listed_collection(owner, top, change, consent):
    share, file = {"path": str(top / "voices"), "public": True}, top / "voices/1.wav"
    CHANGES[change](file)
    text = refusal(owner, "share", **share, all_new_files=True)
    assert f"--add {file}" in text
    answer = {"confirm": code_in(text)} if consent == "code" else {"add": [str(file)]}
    assert owner.do("share", **share, **answer)["link"] != listed(owner)["voices"]


def test_a_script_shares_an_edit_of_a_folder_that_is_not_listed(owner, top):
    share = {"path": str(folder := put(owner.folder / "desk", VOICES)), "public": True}
    link = owner.do("share", **share)["link"]
    put(folder, {"1.wav": b"edited"})
    assert owner.do("share", **share)["link"] != link


def test_one_question_names_all_that_is_concerned_and_one_code_answers_it(owner, top):
    put(top, {"songs/a": b"a", "voices/secret": b"secret"})
    owner.do("publish", **terms(top, exclude=["secret"]))
    shutil.rmtree(top / "songs")
    put(top, {"voices/1.wav": b"", "maps/south.tif": b"south"})
    (top / "voices/2.wav").unlink()
    question = owner.call("preview_edition", **terms(top))["question"]
    for name in "songs", "1.wav (was 11 bytes, now 0)", "2.wav", "south.tif", "--moved":
        assert name in refusal(owner, **terms(top))
    assert sum(line.endswith(":") for line in question["lines"]) == 5
    owner.do("publish", **terms(top, confirm=question["code"]))
    assert listed(owner).keys() == {"maps", "voices"}


def test_a_code_lapses_when_another_file_goes(owner, top):
    put(top, {"voices/3.wav": b"third voice", "voices/1.wav": b"edited"})
    code = code_in(refusal(owner, **terms(top)))
    (top / "voices/2.wav").unlink()
    assert "2.wav" in refusal(owner, **terms(top, confirm=code))


def test_a_file_that_goes_between_the_request_and_the_reading_is_not_published_as_missing(owner, top):
    before = listed(owner)
    put(top, {"voices/3.wav": b"third voice"})
    owner.machine.job_seconds = 1
    id = owner.call("publish", **terms(top))["id"]
    (top / "voices/2.wav").unlink()
    with pytest.raises(Refused, match=r"lost after your request.*2\.wav"):
        owner.follow(id)
    assert listed(owner) == before


@pytest.mark.parametrize("consent", ["code", "without", "drop_unnamed"])
def test_a_vanished_folder_leaves_only_with_consent(owner, top, consent):
    shutil.rmtree(top / "voices")
    text = refusal(owner, **terms(top, all_new_files=True))
    assert f"withdrawn: {top / 'voices'} (“Dockers”" in text and "voices" in listed(owner)
    answers = {"code": {"confirm": code_in(text)}, "without": {"without": [str(top / "voices")]}}
    owner.do("publish", **terms(top), **answers.get(consent, {"drop_unnamed": True}))
    assert listed(owner).keys() == {"maps"}


def test_the_waiver_covers_only_collections_that_never_had_exclusions(owner, top):
    (top / "voices/private").mkdir()
    owner.call("exclude", path=str(top / "voices"), exclude=["private"])
    owner.do("publish", paths=[str(top / "voices")], keep=True, public=True, lift_exclusions=True)
    put(top, {"maps/south.tif": b"south", "songs/a": b"a", "voices/3.wav": b"third voice"})
    text = refusal(owner, **terms(top, all_new_files=True))
    assert "3.wav" in text and "south.tif" not in text and "songs" not in text
    owner.do("publish", **terms(top, all_new_files=True, add=[str(top / "voices/3.wav")]))
    assert {"south.tif", "a", "3.wav"} <= settle(owner)


def test_naming_a_file_does_not_let_out_excluded_content(owner, top):
    put(top, {"voices/secret": b"the informants"})
    owner.do("publish", **terms(top, exclude=["secret"]))
    renamed = (top / "voices/secret").rename(top / "voices/list")
    assert "list (like a file that you have excluded)" in refusal(owner, **terms(top, add=[str(renamed)]))


@pytest.mark.parametrize(("name", "error"), [("voices", "is a folder"), ("../other", "is not in any")])
def test_only_a_file_of_the_request_can_be_named(owner, top, name, error):
    with pytest.raises(Refused, match=error):
        owner.call("publish", **terms(top, add=[str(top / name)]))


@pytest.mark.parametrize("name", ["donors", "voices"])
def test_a_folder_that_was_left_out_stays_out_until_a_person_says_otherwise(owner, top, name):
    put(top / name, {"addresses.csv": b"addresses"})
    owner.do("publish", **terms(top, without=[str(top / name)]))
    for _ in range(2):
        owner.start()
        owner.do("publish", **terms(top, all_new_files=True))
        assert name not in listed(owner)
    assert owner.call("preview_edition", **terms(top))["left_out"] == [str(top / name)]
    files = [str(file) for file in (top / name).iterdir()]
    for method, request in ("publish", terms(top, paths=[str(top / name)])), ("share", {"path": str(top)}):
        text = refusal(owner, method, **request, all_new_files=True, add=files)
        assert "addresses.csv (which you had left out)" in text
    owner.agree("publish", **terms(top, paths=[str(top / name)]))
    owner.do("publish", **terms(top))
    assert name in listed(owner)


def test_a_folder_that_a_release_dropped_without_a_note_stays_out(owner, top, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr("lanternfish.library.taken_back.record", lambda *_: None)
        owner.do("publish", paths=[str(top / "maps")], public=True, drop_unnamed=True)
    owner.do("publish", **terms(top, all_new_files=True))
    assert listed(owner).keys() == {"maps"}
    assert "1.wav" in refusal(owner, **terms(top, paths=[str(top / "voices")], all_new_files=True))


def test_no_script_revives_a_link_that_was_taken_down_by_sharing_its_folder(owner, top):
    owner.do("publish", **terms(top, without=[str(top / "voices")]))
    share = {"path": str(top / "voices"), "public": True}
    text = refusal(owner, "share", **share, all_new_files=True)
    assert "1.wav (which you had left out)" in text and "1.wav" not in settle(owner)
    owner.do("share", **share, confirm=code_in(text))
    owner.do("share", **share)
    assert "1.wav" in settle(owner)


def test_a_left_out_folder_is_recognised_under_another_name(owner, top):
    put(top, {"donors/addresses.csv": b"addresses"})
    owner.do("publish", **terms(top, without=[str(top / "donors")]))
    (top / "donors").rename(top / "friends")
    assert "addresses.csv" in refusal(owner, **terms(top, all_new_files=True))


def test_a_refused_request_still_leaves_a_new_folder_out(owner, top):
    put(top, {"donors/addresses.csv": b"addresses"})
    with pytest.raises(Refused, match="no such"):
        owner.call("publish", **terms(top, without=[str(top / "donors")], exclude=["no such"]))
    owner.do("publish", **terms(top, all_new_files=True))
    assert "donors" not in listed(owner)


def test_a_service_keeps_its_last_edition_and_approves_nothing(owner, top):
    owner.kill()
    (top / "voices/1.wav").unlink()
    library, request = Library(Home(owner.home)), PublishCatalogueRequest(**terms(top))
    [id] = library.add_transfers(request)
    transfer = library.database.choices.transfers[id]
    assert not transfer.has_pending_request and "1.wav" in transfer.unanswered
    assert len(library.database.choices.links_to_serve) == 2
    with pytest.raises(Refused, match="missing"):
        Library(Home(owner.home), can_ask=True).add_transfers(request)


def may_sign(daemon):
    return may_sign_unasked(database := daemon.client.library.database, database.read_snapshot())


@pytest.mark.parametrize("is_found", [False, True])
def test_a_new_computer_lists_every_file_and_no_flag_answers_for_it(owner, reader, top, tmp_path, is_found):
    rekey(owner, key := tmp_path / "master.key")
    if is_found:
        reader.call("subscribe", link=owner.client.choices.published_edition.link)
    owner.kill()
    owner.sim.run(200)  # The relays forget the edition.
    rekey(reader, key)
    files = [str(file) for file in top.glob("*/*")]
    text = refusal(reader, **terms(top, all_new_files=True, add=files, drop_unnamed=True))
    assert all(name in text for name in ("north.tif", *VOICES, "rekey"))
    assert ("There is a newer edition" if is_found else "found no newer edition") in text
    assert not may_sign(reader)
    reader.do("publish", **terms(top, confirm=code_in(text)))
    assert may_sign(reader)
    reader.do("publish", keep=True, public=True)


def test_a_home_whose_first_publication_failed_after_making_the_key_is_not_asked(owner, monkeypatch):
    def fail(*_, **__):
        raise Refused("It failed.")

    put(top := owner.folder / "holdings", {"maps/north.tif": b"north"})
    with monkeypatch.context() as patch, pytest.raises(Refused, match="It failed"):
        patch.setattr("lanternfish.library.editions.sign_edition", fail)
        owner.do("publish", **terms(top))
    assert (owner.home / "catalogue.key").exists()
    owner.do("publish", **terms(top))


def test_a_restored_home_is_asked_once_although_no_relay_knows_better(owner, top, tmp_path):
    backup = back_up(owner)
    rekey(owner, tmp_path / "master.key")
    restore(owner, backup)
    put(top, {"voices/1.wav": b""})
    text = refusal(owner, **terms(top, all_new_files=True))
    assert all(part in text for part in ("restored", "rekey", "north.tif", "1.wav (was 11 bytes, now 0)"))
    owner.do("publish", **terms(top, confirm=code_in(text)))
    owner.do("publish", **terms(top))
