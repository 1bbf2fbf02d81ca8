"""A stalled download asks the seeders of the catalogue through which its link came, and of no other."""

from functools import partial

from lab.rigs.daemon import SimulatedDaemon
from lanternfish.archive.pointer import CatalogueUri
from lanternfish.client.anthologies import AnthologySeeder
from lanternfish.client.tasks.citations import resolve_link
from lanternfish.daemon.reading_room import ReadingRoom
from lanternfish.manifest.citation import Citation, ListedCollection
from tests.client import test_large_catalogues as large
from tests.client.test_large_catalogues import COUNT, publish, subscribe

small_is_large, backlog, looked_up = large.small_is_large, large.backlog, large.looked_up
can_get = partial(large.can_get, is_from_catalogue=False)


def seeders_of(catalogue):
    return CatalogueUri.parse(catalogue).seeders_topic(COUNT)


def resolve(reader, catalogue, name):
    cited = Citation(ListedCollection(CatalogueUri.parse(catalogue).key, name))
    return reader.run(resolve_link(reader.client, cited, None)).link


def test_a_lasting_link_asks_only_its_own_catalogue(world, tmp_path, owner, reader, backlog, looked_up):
    first, second = (publish(each)[0] for each in (owner, SimulatedDaemon(world, tmp_path / "second")))
    for catalogue in first, second:
        subscribe(reader, catalogue)
    owner.kill()
    assert can_get(reader, resolve(reader, second, "box 0"))
    assert seeders_of(first) not in looked_up


def test_a_catalogue_that_was_only_cited_hears_of_no_other_link(owner, reader, backlog, looked_up):
    catalogue, _, links = publish(owner)
    resolve(reader, catalogue, "box 0")
    can_get(reader, links[1])
    assert seeders_of(catalogue) not in looked_up
    assert can_get(reader, links[0])


def test_a_publisher_does_not_learn_that_a_follower_reads_a_link_from_elsewhere(
    owner, reader, backlog, looked_up
):
    catalogue, _, links = publish(owner)
    subscribe(reader, catalogue)
    can_get(reader, links[0])
    assert seeders_of(catalogue) not in looked_up


def test_a_search_that_shows_the_link_does_not_make_it_the_catalogues(owner, reader, backlog, looked_up):
    catalogue, _, links = publish(owner)
    subscribe(reader, catalogue)
    assert reader.call("search")["matches"] == COUNT
    reader.call("look", link=links[0], patience=0)
    assert not can_get(reader, links[0]) and seeders_of(catalogue) not in looked_up


def test_an_entry_that_is_opened_on_the_page_asks_its_catalogue(owner, reader, backlog):
    catalogue, _, links = publish(owner)
    subscribe(reader, catalogue)
    reader.call("look", link=links[0], catalogue=catalogue, patience=0)
    assert can_get(reader, links[0])


def test_a_gateway_asks_the_catalogue_that_it_offers(owner, reader, backlog):
    catalogue, _, links = publish(owner)
    subscribe(reader, catalogue)
    assert reader.run(ReadingRoom(reader.api, reader.client).fetch_manifest(links[0])).name == "box 0"


def test_a_mirror_asks_its_catalogue_when_the_anthology_fails(owner, reader, backlog, monkeypatch):
    read = AnthologySeeder.read_piece
    monkeypatch.setattr(AnthologySeeder, "read_piece", lambda self, piece: b"?" * len(read(self, piece)))
    assert large.mirror(reader, publish(owner)[0]) == large.FILES
