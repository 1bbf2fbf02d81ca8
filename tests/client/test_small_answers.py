"""Details of the daemon's answers, from journal/bugs/seven_small_wrong_answers.md."""

from pathlib import Path

from lanternfish.archive.catalogue import Catalogue, CatalogueEntry
from lanternfish.archive.pointer import CatalogueUri
from tests.client.test_reconciling import voices  # noqa: F401
from tests.store.rig import contents, put

# ruff: noqa: F811


def test_news_tells_apart_collections_of_one_name():
    def news(before, after):
        old, new = (
            Catalogue("", "", tuple(CatalogueEntry("photos", link, 1, 1) for link in links))
            for links in (before, after)
        )
        return new.changes_since(old).counts_by_kind()

    assert news("a", "ab") == {"new": 1, "changed": 0, "removed": 0}
    assert news("ab", "b") == {"new": 0, "changed": 0, "removed": 1}
    assert news("ab", "cb") == {"new": 0, "changed": 1, "removed": 0}


def test_turning_seeding_off_stops_a_download_that_seeds_by_its_own_request(owner, reader, voices):
    link = owner.do("share", path=voices)["link"]
    id = reader.do("get", link=link, to=str(reader.folder / "room"), seed=True)["id"]
    reader.call("configure", download_limit=None)
    assert reader.client.choices.transfers[id].request.seed
    reader.call("configure", seed=False)
    assert not reader.client.choices.transfers[id].request.seed


def test_a_shares_deleted_file_is_not_called_saved(owner, voices):
    id = owner.do("share", path=voices)["id"]
    Path(voices, "tape").unlink()
    assert [one["path"] for one in owner.call("files", id=id)["files"] if not one["saved"]] == ["tape"]


def test_a_files_own_name_is_not_read_as_a_wildcard(owner, reader):
    tapes = put(owner.folder / "tapes", {"tape[1]": b"wanted", "tape1": b"other"})
    reader.do("get", link=owner.do("share", path=str(tapes))["link"], to=str(reader.folder), only=["tape[1]"])
    assert contents(reader.folder / "tapes") == {"tape[1]": b"wanted"}


def test_a_mirror_says_that_it_cannot_find_its_catalogue(reader):
    link = str(CatalogueUri.from_secret_key(bytes(32)))
    id = reader.call("mirror", link=link, to=str(reader.folder / "mirror"))["id"]
    reader.sim.run(30)
    assert reader.call("summary", id=id)["waiting"]["stage"] == "catalogue"
