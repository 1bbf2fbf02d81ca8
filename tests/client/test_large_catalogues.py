"""The collections of a large catalogue are reached through its seeders' one descriptor, and its anthology."""

from dataclasses import replace

import pytest

from lab.rigs.daemon import SimulatedDaemon
from lanternfish.archive import pointer
from lanternfish.client import seeds
from lanternfish.client.anthologies import AnthologyFetcher, AnthologySeeder
from lanternfish.client.catalogue_finder import note_origin
from lanternfish.directory.periods import PRODUCTION_TIMINGS
from lanternfish.manifest import ShareUri
from lanternfish.rendezvous.client import SeederLookup
from lanternfish.rendezvous.service import listener
from tests.open_bugs import open_bug
from tests.store.rig import put

COUNT = 6
FILES = [{"letter": b"letter %d" % n * 3000, "note": b"note %d" % n, "blank": b""} for n in range(COUNT)]


@pytest.fixture(autouse=True)
def small_is_large(monkeypatch):
    monkeypatch.setattr(pointer, "LARGE_CATALOGUE_COLLECTIONS", COUNT - 1)


@pytest.fixture
def backlog(monkeypatch):
    """No collection's own announcement gets its turn, as if thousands were ahead of it."""
    monkeypatch.setattr(listener, "MAX_FIRST_ANNOUNCEMENTS", 0)


@pytest.fixture
def looked_up(monkeypatch):
    uris, begin = [], SeederLookup.__init__

    def record(self, host, circuits, directory_client, uri, *rest):
        uris.append(uri)
        begin(self, host, circuits, directory_client, uri, *rest)

    monkeypatch.setattr(SeederLookup, "__init__", record)
    return uris


def publish(owner):
    paths = [str(put(owner.folder / f"box {n}", files)) for n, files in enumerate(FILES)]
    catalogue = owner.do("publish", paths=paths, title="Letters")["link"]
    return catalogue, paths, [one.link for one in owner.client.choices.published_edition.listings]


def subscribe(reader, catalogue):
    reader.stream("update_catalogues", links=[catalogue])


def mirror(daemon, catalogue):
    daemon.do("mirror", link=catalogue, to=str(daemon.folder / "mirror"))
    boxes = sorted((daemon.folder / "mirror").glob("*/box *"), key=lambda box: box.name)
    return [{file.name: file.read_bytes() for file in box.iterdir()} for box in boxes]


def can_get(reader, link, is_from_catalogue=True):
    """By default the link has come through the catalogue that the reader follows."""
    for catalogue in reader.client.choices.catalogues if is_from_catalogue else ():
        note_origin(reader.client.library.database, catalogue, link)
    id = reader.call("get", link=link, to=str(reader.folder / "saved"))["id"]
    reader.sim.run(20)
    return reader.client.transfers[id].goal_reached


def test_a_follower_gets_a_collection_that_has_not_been_announced(owner, reader, backlog):
    catalogue, _, links = publish(owner)
    subscribe(reader, catalogue)
    assert can_get(reader, links[0])
    owner.start()
    assert can_get(reader, links[1])


def test_a_restarted_archive_opens_the_collection_that_a_reader_awaits_first(owner, reader, monkeypatch):
    catalogue, paths, links = publish(owner)
    subscribe(reader, catalogue)
    monkeypatch.setattr(seeds, "MAX_SEEDS_PREPARING", 0)  # It is as if thousands were ahead of them.
    owner.start()
    owner.sim.run(2)
    owner.client.user_node.expected.hold(ShareUri.parse(links[0]), bool, owner.sim.now)
    assert can_get(reader, links[4])
    assert [
        at for at, key in enumerate(zip(paths, links, strict=True)) if owner.client.seeds.get(*key).seeding
    ] == [0, 4]


def test_a_follower_does_not_ask_the_catalogue_while_the_collection_has_a_seeder(owner, reader, looked_up):
    catalogue, _, links = publish(owner)
    subscribe(reader, catalogue)
    looked_up.clear()
    assert can_get(reader, links[0])
    assert looked_up == [ShareUri.parse(links[0])]


def test_the_catalogue_leads_to_nothing_that_it_does_not_list(owner, reader, backlog):
    catalogue, paths, links = publish(owner)
    subscribe(reader, catalogue)
    owner.call("share", path=paths[0])
    owner.agree("publish", paths=paths[1:], title="Letters")
    assert owner.client.seeds.served_files(links[0])
    assert not can_get(reader, links[0])
    assert can_get(reader, links[1])


def test_an_excluded_file_is_served_neither_through_the_catalogue_nor_its_anthology(owner, reader, backlog):
    catalogue, paths, links = publish(owner)
    subscribe(reader, catalogue)
    fetcher = AnthologyFetcher(reader.client.user_node, owner.client.seeds.anthology.manifest)
    assert reader.run(fetcher.fetch(ShareUri.parse(links[1])))
    owner.call("share", path=paths[0], exclude=["note"])
    assert not reader.run(fetcher.fetch(ShareUri.parse(links[0])))
    assert not can_get(reader, links[0])


def test_an_anthology_stops_serving_a_collection_whose_seeding_has_closed(owner, reader):
    _, paths, links = publish(owner)
    fetcher = AnthologyFetcher(reader.client.user_node, owner.client.seeds.anthology.manifest)
    assert reader.run(fetcher.fetch(ShareUri.parse(links[1])))
    owner.client.seeds.get(paths[0], links[0]).seeding.close(owner.sim.now)
    assert not reader.run(fetcher.fetch(ShareUri.parse(links[0])))
    assert reader.run(fetcher.fetch(ShareUri.parse(links[2])))


def test_a_fetcher_outlasts_a_pause_of_its_machine(owner, reader):
    _, _, links = publish(owner)
    fetcher = AnthologyFetcher(reader.client.user_node, owner.client.seeds.anthology.manifest)
    owner.machine.pause()
    endings, host = [], reader.client.host
    host.spawn(fetcher.fetch(ShareUri.parse(links[0])), lambda _, error: endings.append(error))
    reader.sim.run(0.5)
    # An event that is reported first puts off every coroutine, but no timer.
    host.timer(lambda now: host.report("warning", message="awake"), reader.sim.now + 0.1)
    reader.machine.pause()
    reader.sim.run(12)
    reader.machine.resume(), owner.machine.resume()
    reader.sim.run_until(lambda: endings, 60)
    assert endings == [None]


def test_mirrors_look_up_none_of_the_small_collections(world, owner, reader, tmp_path, looked_up):
    catalogue, _, links = publish(owner)
    assert mirror(reader, catalogue) == FILES
    owner.kill()
    reader.start()
    assert mirror(SimulatedDaemon(world, tmp_path / "second"), catalogue) == FILES
    assert not {*map(str, looked_up)} & {*links}


def test_a_follower_reaches_a_mirror_that_has_only_just_finished(world, owner, reader, tmp_path, backlog):
    catalogue, _, links = publish(owner)
    subscribe(reader, catalogue)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(listener, "MAX_FIRST_ANNOUNCEMENTS", 1)
        mirror(SimulatedDaemon(world, tmp_path / "second"), catalogue)
    owner.kill()
    assert can_get(reader, links[3])


def test_a_mirror_refuses_a_false_anthology_and_fetches_each_collection(owner, reader, monkeypatch):
    read = AnthologySeeder.read_piece
    monkeypatch.setattr(AnthologySeeder, "read_piece", lambda self, piece: read(self, piece)[:-1] + b"?")
    assert mirror(reader, publish(owner)[0]) == FILES
    assert reader.client.host.drops["lying seeder"]


@open_bug("limited_mirror_skips_most_of_a_large_catalogue", TimeoutError)
@pytest.mark.usefixtures("backlog")
def test_a_limited_mirror_takes_collections_that_only_the_catalogues_seeders_offer(owner, reader):
    reader.do("mirror", link=publish(owner)[0], to=str(reader.folder / "mirror"), disk=100_000_000)
    assert len([*reader.folder.glob("mirror/*/box *")]) == COUNT


def test_a_limited_mirror_takes_collections_that_are_announced_after_its_choice(owner, reader, monkeypatch):
    directory_client = reader.client.user_node.directory_client
    directory_client.periods = replace(directory_client.periods, demand=PRODUCTION_TIMINGS.demand)
    with monkeypatch.context() as backlog:
        backlog.setattr(listener, "MAX_FIRST_ANNOUNCEMENTS", 0)
        catalogue = publish(owner)[0]
        reader.call("mirror", link=catalogue, to=str(reader.folder / "mirror"), disk=100_000_000)
        reader.sim.run(100)
    assert not [*reader.folder.glob("mirror/*/box *")]
    owner.kill()
    owner.start()
    reader.sim.run(150)
    assert len([*reader.folder.glob("mirror/*/box *")]) == COUNT
