"""Links that name a file, or that follow a catalogue's editions."""

from urllib.parse import unquote

import pytest

from lanternfish.manifest import ShareUri
from lanternfish.manifest.citation import COLLECTION_URI_PREFIX, Citation, ListedCollection
from lanternfish.manifest.share_uri import format_uri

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


LASTING = [
    Citation(ListedCollection(bytes(32), name), *place)
    for name in ("maps-1890", "Odd scans", "Прото 1", "etc.")
    for place in ((None, None), ("box 1/quay.txt", 75))
]
LETTERS = ["{}", "Dear Ann, here it is:\n{}\n\nYours, Ben", "See {} for the docks.", "{}\nYours, Ben"]
BREAKS = ["\n", "\r\n", " \n", "\n> ", "\r\n>> > ", "\n    "]


def as_printed_by_0_2(cited):
    head = format_uri(COLLECTION_URI_PREFIX, cited.collection.catalogue_key)
    return f"{head}/{str(cited).partition('/')[2]}"


def broken(link, gaps):
    pieces = (link[:at] + gap + link[at:] for at in range(1, len(link)) for gap in gaps)
    wrapped = ("\n".join(link[at : at + n] for at in range(0, len(link), n)) for n in range(20, 100))
    return [letter.format(text) for text in (*pieces, *wrapped) for letter in LETTERS]


def readings(text):
    try:
        return Citation.find(text).readings()
    except ValueError:
        return []


@pytest.mark.parametrize("cited", LASTING, ids=range(len(LASTING)))
def test_a_lasting_link_is_refused_wherever_it_is_cut(cited):
    link = str(cited)
    for text in (letter.format(link[:at]) for at in range(len(link)) for letter in LETTERS):
        with pytest.raises(ValueError, match="link"):
            Citation.find(text)


@pytest.mark.parametrize("cited", LASTING, ids=range(len(LASTING)))
def test_a_lasting_link_is_mended_wherever_it_is_broken(cited):
    for text in broken(str(cited), [*BREAKS, " ", "-\n", "=\r\n", "\n\n", "\u00ad"]):
        assert Citation.find(text) == cited, text


@pytest.mark.parametrize("cited", [*LASTING, Citation(EXACT, "box-1/quay 2.tar.gz", 75)], ids=range(9))
def test_a_broken_link_without_a_checksum_is_never_taken_only_for_another(cited):
    link = str(cited) if cited.collection == EXACT else as_printed_by_0_2(cited)
    assert all(cited in readings(letter.format(link)) for letter in LETTERS[:3])
    for text in broken(link, BREAKS):
        assert cited in (readings(text) or [cited]), text


def test_a_lasting_link_may_be_decoded_or_given_a_path_but_not_another_name():
    assert Citation.find(unquote(str(LISTED))) == Citation(LISTED)
    assert Citation.find(f"{LISTED} has the docks") == Citation(LISTED)
    assert Citation.find(f"{LISTED}/Box 1/a.wav#7") == Citation(LISTED, "Box 1/a.wav", 7)
    assert Citation.find(f"{Citation(LISTED, 'a.wav')}#7") == Citation(LISTED, "a.wav", 7)
    assert not any(readings(f"{LISTED}{more}") for more in ("s", "-1890", "%202"))


def test_only_one_link_is_taken_at_a_time():
    first, second = map(as_printed_by_0_2, LASTING[::2][:2])
    assert Citation.find(f"[{first}]({first})") == Citation.find(f"{first} <{first}>") == LASTING[0]
    for pair in (first, second), LASTING[:2], (f"{EXACT}/a", f"{EXACT}/b"), (EXACT, LISTED):
        with pytest.raises(ValueError, match="several different links"):
            Citation.find("not {}\nbut {}".format(*pair))


@pytest.mark.parametrize(
    "line", ["2", "Thanks", "P.S. Call me", "2.5 GB", "www.harbour.example", "/Ben", "-1890"]
)
@pytest.mark.parametrize("before", ["", "Here it is:\n"])
def test_the_next_line_is_never_simply_joined_to_an_intact_link(before, line):
    maps, box = LASTING[0], Citation(EXACT, "box1")
    for cited, link in (maps, maps), (maps, as_printed_by_0_2(maps)), (box, box), (Citation(EXACT), EXACT):
        found = readings(f"{before}{link}\n{line}\n")
        assert cited in found or (not found and (cited == box or line == "/Ben"))
