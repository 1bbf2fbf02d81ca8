"""A catalogue's news lasts until the user has seen it, whatever has updated the catalogue meanwhile."""

from itertools import count

import pytest
from click.testing import CliRunner

from lab.rigs.daemon import SimulatedDaemon
from lab.world import World
from lanternfish.archive.catalogue import Catalogue, CatalogueEntry
from lanternfish.archive.pointer import CatalogueUri, SignedEditionPointer
from lanternfish.cli.catalogue import catalogue as catalogue_commands
from lanternfish.daemon.reading_room import ReadingRoom
from lanternfish.library.database import Database
from lanternfish.library.subscriptions import SubscriptionTable
from lanternfish.manifest import ShareUri
from lanternfish.runtime import Home

SECRET = bytes(32)
URI = CatalogueUri.from_secret_key(SECRET)
VERSIONS = count(1)


def arrive(table, *editions):
    """Each edition is a string of collections, such as "a1 b2": a name, and which contents it has."""
    for edition in editions:
        entries = (
            CatalogueEntry(one[0], str(ShareUri.for_manifest(one.encode())), 1, 1) for one in edition.split()
        )
        catalogue = Catalogue("Harbour", "", tuple(entries))
        pointer = SignedEditionPointer.sign(SECRET, next(VERSIONS), ShareUri.for_manifest(edition.encode()))
        table.store_if_newer(pointer, catalogue)


def news(table):
    known = table.get(URI)
    statuses = known.change_status_by_index().items()
    return {known.catalogue.collections[at].name: status for at, status in statuses}, known.news.removed


@pytest.fixture
def table(tmp_path):
    return SubscriptionTable(Database(Home(tmp_path)))


def test_the_news_of_editions_that_nobody_has_looked_at_adds_up(table):
    arrive(table, "a1 b1 c1 d1", "b2 c1 d1 e1 f1 g1", "b2 c2 e2 f1", "b2 c2 e2 f1 h1")
    assert news(table) == ({"b": "changed", "c": "changed", "e": "new", "f": "new", "h": "new"}, 2)


def test_news_that_was_seen_stays_until_the_next_edition_replaces_it(table):
    arrive(table, "a1", "a1 b1", "a1 b1 c1")
    table.note_news_seen({str(URI): table.get(URI).version})
    assert news(table) == ({"b": "new", "c": "new"}, 0)
    arrive(table, "a1 b1 c1 d1")
    assert news(table) == ({"d": "new"}, 0)


def test_an_edition_that_arrives_while_the_user_looks_is_not_seen(table):
    arrive(table, "a1", "a1 b1")
    shown = table.get(URI).version
    arrive(table, "a1 b1 c1")
    table.note_news_seen({str(URI): shown})
    arrive(table, "a1 b1 c1 d1")
    assert "c" in news(table)[0]


def test_only_the_users_own_search_for_news_counts_as_seeing_it(tmp_path):
    def names(found):
        return {one["name"] for one in found["collections"]}

    (world := World(1, relays=6)).settle()
    daemon = SimulatedDaemon(world, tmp_path)
    table = SubscriptionTable(daemon.client.library.database)
    arrive(table, "a1", "a1 b1", "a1 b1 c1")
    room = ReadingRoom(daemon.api, daemon.client)
    assert names(daemon.run(room.answer("search", {"only_news": True}))) == {"c"}
    assert daemon.run(room.answer("catalogues", {}))[0]["news"]["new"] == 1
    daemon.call("search")
    arrive(table, "a1 b1 c1 d1")
    assert daemon.call("catalogues")[0]["news"]["new"] == 3
    assert names(daemon.call("search", only_news=True)) == {"b", "c", "d"}
    arrive(table, "a1 b1 c1 d1 e1")
    assert names(daemon.call("search", only_news=True)) == {"e"}


def command(home, *words):
    return (
        CliRunner().invoke(catalogue_commands, [*words, "--home", str(home)], catch_exceptions=False).output
    )


def test_browsing_counts_as_seeing_the_news_and_listing_does_not(table, tmp_path):
    arrive(table, "a1", "a1 b1")
    assert "1 new" in command(tmp_path, "list")
    arrive(table, "a1 b1 c1")
    assert "2 new" in command(tmp_path, "browse", "--news")
    arrive(table, "a1 b1 c1 d1")
    assert "1 new" in command(tmp_path, "list")


def test_the_list_names_what_was_withdrawn_and_the_command_that_serves_a_held_edition(table, tmp_path):
    arrive(table, "a1 b1", "b1")
    table.store_if_newer(SignedEditionPointer.sign(SECRET, next(VERSIONS), ShareUri.for_manifest(b"lost")))
    listed = command(tmp_path, "list")
    assert "Withdrawn or replaced: a\n" in listed
    command(tmp_path, *listed.split("`")[1].split()[2:])
    assert "no collection is served" not in command(tmp_path, "list")
