"""Links that name a file, or that follow a catalogue's editions."""

import pytest

from lanternfish.manifest import ShareUri
from lanternfish.manifest.citation import Citation, ListedCollection

EXACT, LISTED = ShareUri.for_manifest(b"files"), ListedCollection(bytes(range(32)), "Vozes do Pôrto (1974)")


@pytest.mark.parametrize("collection", [EXACT, LISTED], ids=["exact", "lasting"])
@pytest.mark.parametrize("place", [(None, None), ("Side A/50% #1?.wav", 75), ("etc.", None), ("a#3", None)])
@pytest.mark.parametrize(
    "prose", ["{}", " {}\n", "See {}.", "(at <{}>), or ask us.", 'It is "{}" and/or lost']
)
def test_a_link_is_read_back_from_prose(collection, place, prose):
    cited = Citation(collection, *place)
    assert Citation.find(prose.format(cited)) == cited


def test_a_link_to_a_whole_collection_is_what_it_always_was():
    assert str(Citation(EXACT)) == str(EXACT)
    assert Citation.find(f"{EXACT}/") == Citation(EXACT)


def test_a_path_may_be_typed_with_spaces_and_its_link_may_be_wrapped():
    assert Citation.find(f"{EXACT}/Box 1/Tape (2).wav").path == "Box 1/Tape (2).wav"
    assert Citation.find(f"> {str(EXACT)[:40]}\n> {str(EXACT)[40:].upper()}/Tape.wav").path == "Tape.wav"


@pytest.mark.parametrize(
    "text",
    [
        f"{EXACT}/../a",
        f"{EXACT}/%ff",
        f"{LISTED}/a%0Ab",
        str(LISTED).partition("/")[0],
        str(LISTED)[:50] + "/a",
    ],
    ids=range(5),
)
def test_a_damaged_link_is_refused(text):
    with pytest.raises(ValueError, match="copy the whole of it again"):
        Citation.find(text)
