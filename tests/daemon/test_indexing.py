import gc
import os
import sqlite3
import sys
from random import Random
from unittest.mock import Mock

import pytest

from lab.rigs.daemon import SimulatedDaemon
from lab.world import World
from lanternfish.archive import search
from lanternfish.archive.catalogue import Catalogue, CatalogueEntry
from lanternfish.archive.dublin_core import DublinCore
from lanternfish.archive.pointer import CatalogueUri, SignedEditionPointer
from lanternfish.archive.search import SearchIndex
from lanternfish.daemon import catalogues
from lanternfish.library.database import Database
from lanternfish.library.subscriptions import SubscriptionTable
from lanternfish.manifest import ShareUri
from lanternfish.runtime import Home, Refused
from lanternfish.runtime.control_socket import REQUEST_TIMEOUT_S

URI = ShareUri(bytes(32), 100)


def test_the_index_is_built_at_the_start_and_for_each_edition_without_waiting_for_a_search(
    tmp_path, monkeypatch
):
    def arrive(subscriptions, title):
        pointer = SignedEditionPointer.sign(os.urandom(32), 5, URI)
        subscriptions.store_if_newer(pointer, Catalogue(title, "", (CatalogueEntry(title, str(URI), 1, 1),)))

    def extend(index, editions, extend=SearchIndex.extend):
        if editions := [*editions]:
            built.append({one.title for one in editions})
            # Indexing must run as a worker job, so that it does not block the event loop.
            assert daemon.client.host.task is None
        extend(index, editions)

    built, world = [], World(1, relays=3)
    monkeypatch.setattr(SearchIndex, "extend", extend)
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
    assert built == [{"maps"}, {"talks"}]


def test_a_catalogue_that_cannot_be_indexed_does_not_end_the_daemon(tmp_path, monkeypatch):
    def index(editions, *database):
        if editions := [*editions]:
            raise MemoryError
        return SearchIndex(editions, *database)

    monkeypatch.setattr(catalogues, "SearchIndex", index)
    pointer = SignedEditionPointer.sign(os.urandom(32), 5, URI)
    SubscriptionTable(Database(Home(tmp_path / "home"))).store_if_newer(pointer, Catalogue("Talks", "", ()))
    daemon = SimulatedDaemon(World(1, relays=3), tmp_path)
    daemon.sim.run(1)
    assert daemon.call("list")["transfers"] == []


def follow(database, secret, title, version=5, collections=1):
    items = tuple(
        CatalogueEntry(f"{title} {n}", str(ShareUri(secret[:28] + n.to_bytes(4), 100)), 1, 1, title * 200)
        for n in range(collections)
    )
    SubscriptionTable(database).store_if_newer(
        SignedEditionPointer.sign(secret, version, URI), Catalogue(title, "", items)
    )
    return items


def test_no_catalogue_stays_in_memory_and_a_large_index_leaves_no_file(tmp_path, monkeypatch):
    monkeypatch.setattr(search, "MAX_CACHE_BYTES", 64 << 10)
    monkeypatch.setattr(catalogues, "MAX_PRELOADED_TITLES", 10)
    items = follow(Database(Home(tmp_path / "home")), bytes([1]) * 32, "maps", collections=500)
    daemon = SimulatedDaemon(World(1, relays=3), tmp_path)
    found = daemon.call("search", words="maps 499")["collections"]
    assert [one["link"] for one in found] == [items[-1].link]
    assert not any(isinstance(one, Catalogue) and one.collections == items for one in gc.get_objects())
    assert sys.platform == "win32" or not (tmp_path / "home" / catalogues.SEARCH_INDEX_FILE).exists()
    id = daemon.call("get", link=items[-1].link, to=str(tmp_path / "out"))["id"]
    daemon.sim.run(1)
    assert daemon.call("show", id=id)["title"] == "maps 499"


def test_an_index_without_room_refuses_searches_and_still_lists_the_catalogues(tmp_path, monkeypatch):
    def full(home):
        (database := sqlite3.connect(":memory:")).execute("PRAGMA max_page_count = 20")
        return database

    for n, title in enumerate(["maps", "talks"]):
        follow(Database(Home(tmp_path / "home")), bytes([n]) * 32, title, collections=500)
    with monkeypatch.context() as patch:
        patch.setattr(catalogues, "_new_database", full)
        daemon = SimulatedDaemon(World(1, relays=3), tmp_path)
        with pytest.raises(Refused, match="Free some space"):
            daemon.call("search")
        assert {one["title"] for one in daemon.call("catalogues")} == {"maps", "talks"}
    assert daemon.call("search")["matches"] == 1000


def test_an_edition_that_arrives_while_the_index_is_built_hides_no_catalogue(tmp_path, monkeypatch):
    def load_edition(table, digest):
        monkeypatch.undo()
        loaded = table.load_edition(digest)
        for n in range(2):
            follow(Database(Home(tmp_path / "home")), bytes([n]) * 32, f"later {n}", version=6)
        return loaded

    daemon = SimulatedDaemon(World(1, relays=3), tmp_path)
    daemon.sim.run(1)
    for n in range(2):
        follow(Database(Home(tmp_path / "home")), bytes([n]) * 32, f"first {n}")
    monkeypatch.setattr(SubscriptionTable, "load_edition", load_edition)
    assert all(one["title"] for one in daemon.call("catalogues"))


def test_the_catalogues_are_listed_while_a_slow_index_is_built(tmp_path):
    follow(Database(Home(tmp_path / "home")), bytes([1]) * 32, "maps")
    daemon = SimulatedDaemon(World(1, relays=3), tmp_path)
    assert not daemon.call("catalogues")[0]["indexing"]
    follow(daemon.client.library.database, bytes([2]) * 32, "talks")
    daemon.machine.job_seconds, began = 100, daemon.sim.now
    listed = daemon.run(daemon.api.catalogues.describe_subscriptions())
    assert daemon.sim.now - began < REQUEST_TIMEOUT_S
    assert [(one["title"], one["updating"], one["indexing"]) for one in listed] == [
        ("maps", True, True),
        (None, True, True),
    ]
    daemon.machine.job_seconds = 0.001
    assert daemon.call("search")["matches"] == 2
    assert [(one["title"], one["updating"]) for one in daemon.call("catalogues")] == [
        ("maps", False),
        ("talks", False),
    ]


def test_an_index_that_an_earlier_daemon_left_goes_although_nothing_is_followed(tmp_path):
    Home(tmp_path / "home").ensure_folder("run")
    (left := tmp_path / "home" / catalogues.SEARCH_INDEX_FILE).write_text("a catalogue that was followed")
    SimulatedDaemon(World(1, relays=3), tmp_path).sim.run(1)
    assert not left.exists()


def test_an_index_that_has_filled_the_disk_is_given_up_at_once(tmp_path, monkeypatch):
    (full := sqlite3.connect(":memory:")).execute("PRAGMA max_page_count = 20")
    monkeypatch.setattr(catalogues, "_new_database", lambda home: full)
    follow(Database(Home(tmp_path / "home")), bytes(32), "maps", collections=500)
    SimulatedDaemon(World(1, relays=3), tmp_path).sim.run(1)
    with pytest.raises(sqlite3.ProgrammingError, match="closed"):
        full.execute("SELECT 1")


def test_counts_of_seeders_do_not_add_up_without_limit(tmp_path, monkeypatch):
    monkeypatch.setattr(catalogues, "MAX_REMEMBERED_COUNTS", 3)
    for n in range(4):
        follow(Database(Home(tmp_path / "home")), bytes([n]) * 32, "maps", collections=3)
    daemon = SimulatedDaemon(World(1, relays=12), tmp_path)
    daemon.sim.run(60)
    for one in daemon.call("catalogues"):
        daemon.call("count_seeders", catalogue=one["link"])
        daemon.sim.run_until(lambda: not daemon.call("catalogues")[0]["counting"], 600, step=1)
    assert len(daemon.api.catalogues.seeders) == len(daemon.api.catalogues._counted_at) == 6


def test_a_search_does_not_wait_for_unchanged_catalogues_to_be_indexed_again(tmp_path, monkeypatch):
    follow(Database(Home(tmp_path / "home")), bytes([1]) * 32, "maps")
    daemon = SimulatedDaemon(World(1, relays=3), tmp_path)
    daemon.call("search")
    monkeypatch.setattr(search, "_texts", texts := Mock(wraps=search._texts))
    follow(daemon.client.library.database, bytes([2]) * 32, "talks")
    daemon.call("search")
    assert {call.args[0].name for call in texts.call_args_list} == {"talks 0"}


@pytest.mark.parametrize("seed", range(3))
def test_an_index_that_has_been_updated_answers_like_a_new_one(tmp_path, seed):
    def answers(service):
        service.seeders = {link: n % 3 for n, link in enumerate(links)}
        found = []
        for asked in questions:
            answer = daemon.run(service.search(catalogues.SearchCatalogues(limit=1000, **asked)))
            counts = [one["seeders"] for one in answer["collections"]]
            assert "scarce_first" not in asked or counts == sorted(counts)
            found.append((answer["facets"], sorted(answer["collections"], key=lambda one: one["link"])))
        listed = {link: service._links_in(link, service._index) for link in service._outlines}
        return found, listed, [*map(service.title_of, links)], daemon.run(service.describe_subscriptions())

    random, words, links = Random(seed), ["maps", "talks", "films"], []
    questions = [{}, {"words": "ma"}, {"filters": {"subject": "films"}}, {"only_news": True}]
    questions.append({"words": "talks", "scarce_first": True})
    daemon = SimulatedDaemon(World(1, relays=3), tmp_path)
    database = daemon.client.library.database
    for version in range(5, 35):
        pointer = SignedEditionPointer.sign(bytes([random.randrange(5)]) * 32, version, URI)
        if random.random() < 0.1:
            daemon.call("unsubscribe", link=str(CatalogueUri(pointer.key)))
        else:
            new = [str(ShareUri(random.randbytes(32), 100)) for _ in range(random.randrange(6))]
            items = tuple(
                CatalogueEntry(random.choice(words), link, 1, 1, about=DublinCore(subject=(subject,)))
                for link, subject in zip(new, random.choices(words, k=len(new)), strict=True)
            )
            SubscriptionTable(database).store_if_newer(pointer, Catalogue(str(version), "", items))
            links += new
        updated, fresh = daemon.api.catalogues, catalogues.CatalogueService(daemon.client)
        assert answers(updated) == answers(fresh)
        assert updated._index.size <= 2 * fresh._index.size


def test_an_index_without_room_for_two_editions_is_built_afresh(tmp_path):
    for n, title in enumerate(["maps", "talks"]):
        follow(Database(Home(tmp_path / "home")), bytes([n]) * 32, title, collections=200 - 100 * n)
    daemon = SimulatedDaemon(World(1, relays=3), tmp_path)
    daemon.call("search")
    (full := daemon.api.catalogues._index).database.execute("PRAGMA max_page_count = 1")
    follow(daemon.client.library.database, bytes([1]) * 32, "films", version=6, collections=300)
    assert [daemon.call("search", words=word)["matches"] for word in ("", "talks", "films")] == [500, 0, 300]
    assert daemon.api.catalogues._index is not full


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the index ends with its daemon")
def test_a_search_after_a_start_does_not_wait_for_the_catalogues_to_be_indexed_again(tmp_path, monkeypatch):
    follow(Database(Home(tmp_path / "home")), bytes([1]) * 32, "maps")
    daemon = SimulatedDaemon(World(1, relays=3), tmp_path)
    daemon.call("search")
    monkeypatch.setattr(search, "_texts", texts := Mock(wraps=search._texts))
    daemon.start()
    daemon.call("search")
    assert not texts.called
