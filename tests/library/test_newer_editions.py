"""Tests which link the followed catalogues give as the newer edition of another."""

import itertools

import pytest

from lanternfish.archive.catalogue import Catalogue, CatalogueEntry
from lanternfish.archive.pointer import CatalogueUri, SignedEditionPointer
from lanternfish.library import subscriptions
from lanternfish.library.database import Database
from lanternfish.library.subscriptions import SubscriptionTable
from lanternfish.manifest import ShareUri
from lanternfish.runtime import Home

LINKS = [str(ShareUri(bytes([n]) * 32, 100)) for n in range(6)]


def follow(home, editions):
    """Stores editions such as "A maps=0 talk=1", which is signed by A and lists the first two links."""
    table, versions = SubscriptionTable(Database(Home(home))), itertools.count(1)
    for signer, *entries in map(str.split, editions):
        items = tuple(CatalogueEntry(one[:-2], LINKS[int(one[-1])], 1, 1) for one in entries)
        pointer = SignedEditionPointer.sign(signer.encode() * 32, next(versions), ShareUri.parse(LINKS[5]))
        table.store_if_newer(pointer, Catalogue("Harbour", "The Trust", items))
    return SubscriptionTable(Database(Home(home))).find_newer_editions(LINKS)


@pytest.mark.parametrize(
    ("editions", "newer"),
    [
        (["A maps=0 talk=1", "A talk=1 maps=2"], {0: 2}),
        (["A maps=0", "A maps=1", "A maps=1 talk=3", "A maps=2"], {0: 2, 1: 2}),
        (["A maps=0", "A maps=1", "A maps=0"], {1: 0}),
        (["A maps=0", "A maps=1", "A talk=2"], {}),
        (["A maps=0", "A", "A maps=1"], {0: 1}),
        (["A maps=0", "B maps=1"], {}),
        (["A maps=0", "B maps=1", "A maps=2", "B maps=3"], {0: 2, 1: 3}),
        # Two entries have one name.
        (["A maps=0", "A maps=0 maps=1"], {}),
        (["A maps=0 maps=1", "A maps=2 maps=0"], {1: 2}),
        (["A maps=0 maps=1", "A maps=2 maps=3"], {}),
        # B lists A's collection, and then a collection of its own in its place.
        (["A maps=0", "B maps=0", "B maps=1"], {}),
        (["B maps=0", "B maps=1", "A maps=0"], {}),
        (["A maps=0", "B maps=0", "A maps=2", "B maps=1"], {}),
        (["A maps=0", "B maps=0", "A", "B maps=1"], {}),
        (["A maps=0", "B maps=0", "B maps=1", "A maps=1"], {0: 1}),
    ],
)
def test_an_edition_is_the_same_entry_of_the_same_catalogue(tmp_path, editions, newer):
    found = follow(tmp_path, editions)
    assert {LINKS.index(old): LINKS.index(new.link) for old, new in found.items()} == newer


def test_a_catalogue_cannot_make_its_history_grow_for_ever(tmp_path, monkeypatch):
    monkeypatch.setattr(subscriptions, "MAX_FORMER_LINKS", 2)
    newest = LINKS[4], str(CatalogueUri.from_secret_key(b"A" * 32))
    assert follow(tmp_path, [f"A maps={n}" for n in range(5)]) == dict.fromkeys(LINKS[2:4], newest)
