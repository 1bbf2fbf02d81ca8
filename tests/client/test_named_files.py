"""Tests which files a link's path, or a typed name, selects."""

import unicodedata

import pytest

from lanternfish.runtime import Refused
from tests.store.rig import contents, put

TYPED = "r\N{LATIN SMALL LETTER E WITH ACUTE}cit"
ON_A_MAC = unicodedata.normalize("NFD", TYPED)
MAPS = {"plate1": b"1", "plate2": b"2", "plate[1]": b"bracket", f"{ON_A_MAC}/text": b"text"}


@pytest.fixture
def link(owner):
    return owner.do("share", path=str(put(owner.folder / "maps", MAPS)), public=True)["link"]


def saved(reader, link, **terms):
    reader.do("get", link=link, to=str(reader.folder / "room"), **terms)
    return [*contents(reader.folder / "room/maps")]


def test_the_daemon_fetches_only_the_file_that_a_link_names(reader, link):
    assert saved(reader, reader.call("cite", link=link, path="plate[1]")) == ["plate[1]"]
    with pytest.raises(Refused, match="names a file or folder already"):
        saved(reader, f"{link}/plate1", only=["plate2"])


def test_a_links_path_is_never_a_wildcard(reader, link):
    with pytest.raises(Refused, match="has no file or folder"):
        saved(reader, reader.call("cite", link=link, path="plate[12]"))
    assert not (reader.folder / "room/maps").exists()


@pytest.mark.parametrize(("path", "only"), [(f"/{TYPED}", []), ("", [f"{TYPED}/text"]), ("", [f"{TYPED}*"])])
def test_typed_accents_find_a_name_that_spells_them_apart(reader, link, path, only):
    assert saved(reader, link + path, only=only) == [f"{ON_A_MAC}/text"]
    assert reader.call("files", id=link, search=TYPED)["matches"] == 1
    [task] = reader.client.transfers.values()
    assert task.manifest.find_file(f"{TYPED}/text") == 3
