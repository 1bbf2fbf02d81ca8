"""A catalogue has room for as many collections as the archivist's guide says."""

from lab.world import Original
from lanternfish.archive.catalogue import MAX_CATALOGUE_BYTES, Catalogue, CatalogueEntry


def test_forty_thousand_collections_with_short_descriptions_fit_and_are_read_back():
    link, text = str(Original.make("box", [10]).uri), "Letters and minutes of the harbour branch." * 3
    entries = tuple(CatalogueEntry(f"box-{number}", link, 120, 10**9, text) for number in range(40_000))
    document = Catalogue("Harbour", "The Trust", entries).encode()
    assert len(document) <= MAX_CATALOGUE_BYTES
    assert Catalogue.decode(document).collections == entries
