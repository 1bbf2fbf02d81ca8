import pytest

from lanternfish.archive.catalogue import Catalogue, Item
from lanternfish.archive.search import Index, matching_names
from lanternfish.manifest import ShareUri

LINK = str(ShareUri(bytes(32), 100))
SONGS = Item("Canções", LINK, 2, 1, "Songs of the Straße", ("1974/side_a.wav", "notes.txt"))
TALK = Item("Talk", LINK, 1, 1, "東京の歴史, and some canções")
INDEX = Index([Catalogue("", "", (TALK,)), Catalogue("", "", (SONGS,))])


@pytest.mark.parametrize(
    ("query", "found"),
    [
        ("CANCOES strasse", [SONGS]),
        ("songs talk", []),
        ("canç", [SONGS, TALK]),
        ("side 1974", [SONGS]),
        ("歴史", [TALK]),
        ("", [TALK, SONGS]),
        ('" * ( -', []),
        ('title: "songs" OR\0\ud800', []),
    ],
)
def test_search_wants_every_word_in_any_case_and_puts_titles_first(query, found):
    assert [hit.item for hit in INDEX.search(query)] == found


def test_a_result_names_the_files_that_match():
    assert matching_names(SONGS, "songs NOTES") == ["notes.txt"]
    assert matching_names(SONGS, "songs") == [*SONGS.names]


def test_an_edition_without_names_encodes_as_it_was_signed():
    assert b"names" not in Catalogue("", "", (TALK,)).encode()
