import os

from lab.rigs.daemon import SimulatedDaemon
from lab.world import World
from lanternfish.archive.catalogue import Catalogue, CatalogueEntry
from lanternfish.archive.pointer import SignedEditionPointer
from lanternfish.archive.search import SearchIndex
from lanternfish.daemon import catalogues
from lanternfish.library.database import Database
from lanternfish.library.subscriptions import SubscriptionTable
from lanternfish.manifest import ShareUri
from lanternfish.runtime import Home

URI = ShareUri(bytes(32), 100)


def test_the_index_is_built_at_the_start_and_for_each_edition_without_waiting_for_a_search(
    tmp_path, monkeypatch
):
    def arrive(subscriptions, title):
        pointer = SignedEditionPointer.sign(os.urandom(32), 5, URI)
        subscriptions.store_if_newer(pointer, Catalogue(title, "", (CatalogueEntry(title, str(URI), 1, 1),)))

    def index(editions):
        if editions:
            built.append({one.title for one in editions})
            # Indexing must run as a worker job, so that it does not block the event loop.
            assert daemon.client.host.task is None
        return SearchIndex(editions)

    built, world = [], World(1, relays=3)
    monkeypatch.setattr(catalogues, "SearchIndex", index)
    arrive(SubscriptionTable(Database(Home(tmp_path / "home"))), "maps")
    daemon = SimulatedDaemon(world, tmp_path)
    assert not built
    world.sim.run_until(lambda: built)
    arrive(subscriptions := SubscriptionTable(daemon.client.library.database), "talks")
    world.sim.run_until(lambda: built[1:])
    subscriptions.store_if_newer(
        SignedEditionPointer.sign(os.urandom(32), 5, URI)
    )  # A new pointer arrives without its edition.
    assert daemon.call("search", words="talks")["matches"] == 1
    assert built == [{"maps"}, {"maps", "talks"}]


def test_a_catalogue_that_cannot_be_indexed_does_not_end_the_daemon(tmp_path, monkeypatch):
    def index(editions):
        if editions:
            raise MemoryError
        return SearchIndex(editions)

    monkeypatch.setattr(catalogues, "SearchIndex", index)
    pointer = SignedEditionPointer.sign(os.urandom(32), 5, URI)
    SubscriptionTable(Database(Home(tmp_path / "home"))).store_if_newer(pointer, Catalogue("Talks", "", ()))
    daemon = SimulatedDaemon(World(1, relays=3), tmp_path)
    daemon.sim.run(1)
    assert daemon.call("list")["transfers"] == []
