"""A stalled download asks the seeders of the catalogue through which its link came, and of no other."""

import pytest

from lab.rigs.daemon import SimulatedDaemon
from lanternfish.archive.pointer import CatalogueUri
from lanternfish.client.tasks.citations import resolve_link
from lanternfish.manifest.citation import Citation, ListedCollection
from tests.client import test_large_catalogues as large
from tests.client.test_large_catalogues import COUNT, can_get, publish, subscribe

small_is_large, backlog, looked_up = large.small_is_large, large.backlog, large.looked_up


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an exact link does not say where it was found")
def test_a_publisher_does_not_learn_that_a_follower_reads_a_link_from_elsewhere(
    owner, reader, backlog, looked_up
):
    catalogue, _, links = publish(owner)
    subscribe(reader, catalogue)
    can_get(reader, links[0])
    assert seeders_of(catalogue) not in looked_up
