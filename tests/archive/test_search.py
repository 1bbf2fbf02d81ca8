import tracemalloc

import pytest

from lanternfish.archive.catalogue import Catalogue, CatalogueEntry
from lanternfish.archive.search import SearchIndex
from lanternfish.manifest import ShareUri

LINK = str(ShareUri(bytes(32), 100))
SONGS = CatalogueEntry("Canções", LINK, 2, 1, "Songs of the Straße", ("1974/side_a.wav", "notes.txt"))
TALK = CatalogueEntry("Talk", LINK, 1, 1, "東京の歴史, and some canções")
INDEX = SearchIndex([Catalogue("", "", (TALK,)), Catalogue("", "", (SONGS,))])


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


@pytest.mark.parametrize(
    ("query", "title"),
    [("\u0131ş\u0131k", "Iş\u0131k"), ("lodz", "Łódź"), ("tromso", "Tromsø"), ("किताब", "मेरी किताबें")],
)
def test_search_finds_only_the_right_title_in_other_languages(query, title):
    items = tuple(CatalogueEntry(name, LINK, 1, 1) for name in (title, "बंगाल का तालाब"))
    assert [hit.item.name for hit in SearchIndex([Catalogue("", "", items)]).search(query)] == [title]


def test_a_soft_hyphen_does_not_cut_a_word():
    index = SearchIndex([Catalogue("", "", (CatalogueEntry("Bundes\u00adarchiv Berlin", LINK, 1, 1),))])
    assert index.search("Bundesarchiv") and index.search("Bundes\u00adarchiv")


def test_a_result_names_the_files_that_match():
    index = SearchIndex([Catalogue("", "", (SONGS,))])
    assert [*index.matching_files(0, "songs NOTES", None)[1]] == ["notes.txt"]
    assert index.matching_files(0, "songs", None) == (0, {})


def test_an_edition_without_names_encodes_as_it_was_signed():
    assert b"names" not in Catalogue("", "", (TALK,)).encode()


LIGATURE = "\ufdfa"  # A three-byte Arabic ligature, which Unicode normalisation expands into four words.


@pytest.mark.parametrize(("collections", "characters"), [(1, 200_000), (20, 10_000)])
def test_text_that_normalisation_multiplies_takes_little_memory(collections, characters):
    hostile = CatalogueEntry("Poems", LINK, 1, 1, LIGATURE * characters + " ending")
    tracemalloc.start()
    try:
        index = SearchIndex([Catalogue("", "", (hostile,) * collections)])
        _, peak = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak < 10 * 3 * characters * collections
    assert len(index.search(f"poems {LIGATURE}")) == collections
    assert not index.search("ending")


@pytest.mark.parametrize(
    "text", ["한국어 구술 기록 " * 5000, f"سيرة النبي {LIGATURE} في مكة والمدينة " * 5, "½ "]
)
def test_ordinary_text_that_normalisation_lengthens_is_indexed_to_its_end(text):
    assert SearchIndex([Catalogue("", "", (CatalogueEntry("", LINK, 1, 1, f"{text} ending"),))]).search(
        "ending"
    )
