"""A publisher is told that it can switch off only while mirrors that it has named hold all of its edition."""

import shutil

import pytest

from lab.rigs.documents import scan
from lab.rigs.mirrors import FOLDER, Mirror, Publisher
from lab.world import Original
from lanternfish.archive import custody, previews
from lanternfish.archive.copies import mirrored_copy_folder
from lanternfish.client.tasks import companions
from lanternfish.client.tasks import publish as publishing
from lanternfish.runtime import Refused
from tests.client.test_described_files import SHEET, TITLES, publish, titles_at
from tests.client.test_previews import previewed_at
from tests.open_bugs import open_bug
from tests.store.rig import put

MAPS, TALK = Original.make("maps", [300_000]), Original.make("talk", [20_000])
LAPSE_S = custody.REPORT_LIFETIME_INTERVALS * custody.NAMED_REPORT_INTERVAL_S


@pytest.fixture
def publisher(world, tmp_path):
    publisher = Publisher(world, tmp_path / "publisher")
    publisher.publish(MAPS)
    return publisher


def wait_for(publisher, condition, patience=60):
    publisher.sim.run_until(
        lambda: (found := publisher.call("mirrors")) and condition(found), patience, step=1
    )
    return publisher.call("mirrors")


def named_mirror(world, publisher, home, **options):
    mirror = Mirror(world, publisher.link, home, **options)
    publisher.call("name_mirror", name=mirror.role.reporter.name, label="Library")
    assert publisher.call("mirrors", patience=100)["safe"]
    return mirror


def test_a_stranger_is_counted_but_only_a_named_mirror_makes_it_safe(world, publisher, tmp_path):
    assert publisher.call("mirrors")["held_collections"] == 0
    mirror = Mirror(world, publisher.link, tmp_path / "mirror")
    found = wait_for(publisher, lambda found: found["held_collections"])
    assert (found["safe"], found["strangers"], found["held_bytes"]) == (False, 1, 300_000)
    publisher.call("name_mirror", name=(name := mirror.machine.reported("edition")[0]["mirror"]))
    assert "You can switch off now" in publisher.call("summary", id=publisher.id)["mirrors"]["message"]
    assert publisher.client.status(world.sim.now)["mirrors"]["safe"]
    publisher.call("name_mirror", name=name, forget=True)
    assert not publisher.call("mirrors")["safe"]
    publisher.kill()
    reader = world.downloader(MAPS)
    world.sim.run_until(lambda: reader.saved_at, 60)


def test_a_new_edition_or_a_restart_needs_new_reports_and_a_silent_mirror_lapses(world, publisher, tmp_path):
    mirror = named_mirror(world, publisher, tmp_path / "mirror")
    mirror.machine.pause()
    publisher.publish(MAPS, TALK)
    assert not publisher.call("mirrors")["safe"]
    mirror.machine.resume()
    assert wait_for(publisher, lambda found: found["safe"])["named_collections"] == 2 and mirror.has(TALK)
    publisher.start()
    since = wait_for(publisher, lambda found: found["safe"], 45)["since"]
    assert wait_for(publisher, lambda found: found["named"][0]["reported"] > since, 90)["since"] == since
    mirror.machine.kill()
    wait_for(publisher, lambda found: not found["safe"], LAPSE_S + 1)
    world.sim.run(3)
    assert [one["safe"] for one in publisher.events if one["event"] == "custody"][-2:] == [True, False]


def test_a_mirror_that_only_claims_its_copy_fails_the_challenge(world, publisher, tmp_path):
    mirror = named_mirror(world, publisher, tmp_path / "mirror")
    store = mirror.role.stores[MAPS.uri]
    store.read_piece = lambda piece: bytes(store.manifest.parcel_size(piece))
    wait_for(publisher, lambda found: not found["held_collections"], custody.NAMED_REPORT_INTERVAL_S + 20)


def test_a_mirror_deletes_no_copy_that_its_publisher_still_counts_on(world, publisher, tmp_path):
    def is_gone():
        return not any(mirror.disk.stat(place) for place in (copy, copy.with_suffix(".withdrawn")))

    mirror = named_mirror(world, publisher, tmp_path / "mirror", limit=1_000_000)
    copy = mirrored_copy_folder(MAPS.uri, FOLDER)
    mirror.role._curator._disk = 1000
    world.sim.run_until(is_gone, 90)
    assert not publisher.client.status(world.sim.now)["mirrors"]["safe"]


@pytest.mark.parametrize("params", [{"name": "Library"}, {"name": "-".join(["abcd"] * 6), "forget": True}])
def test_a_wrong_name_is_refused(owner, params):
    with pytest.raises(Refused, match="mirror"):
        owner.call("name_mirror", **params)


def rely_on(owner, reader, link, **terms):
    id = reader.call("mirror", link=link, to=str(reader.folder / "mirror"), **terms)["id"]
    owner.sim.run(1)
    owner.call("name_mirror", name=reader.call("summary", id=id)["mirror_name"])
    return id


def has_said_mirrored(daemon):
    return any(one["event"] == "mirrored" for one in daemon.events)


@pytest.mark.parametrize("terms", [{}, {"disk": 10**8, "keep": ["maps"]}])
def test_neither_end_is_content_before_the_mirror_has_the_previews(world, owner, reader, terms, monkeypatch):
    maps = put(owner.folder / "maps", {"quay.tif": scan(1)})
    link = owner.do("publish", paths=[str(maps)], title="Harbour")["link"]
    monkeypatch.setattr(previews, "MIN_FREE_BYTES", 1e30)  # They cannot be made again for now.
    shutil.rmtree(owner.home / "previews")
    owner.start()
    id = rely_on(owner, reader, link, **terms)
    found = owner.call("mirrors", patience=110)
    assert not found["safe"] and "lack previews" in found["message"] and not has_said_mirrored(reader)
    assert "previews of maps" in reader.call("summary", id=id)["waiting"]["cause"]
    assert "have been lost" in owner.call("list")["transfers"][0]["notice"]
    monkeypatch.setattr(previews, "MIN_FREE_BYTES", 0)
    owner.start()
    assert owner.call("mirrors", patience=110)["safe"] and previewed_at(reader) == {"quay.tif.jpg"}
    assert has_said_mirrored(reader) and not reader.call("summary", id=id)["waiting"]


def test_neither_end_is_content_before_the_mirror_has_the_descriptions(world, owner, reader, monkeypatch):
    async def fail(*_):
        return "nobody who has them has answered"

    with monkeypatch.context() as patch:
        patch.setattr(companions, "fetch_descriptions", fail)
        rely_on(owner, reader, publish(owner, csv=SHEET))
        assert not owner.call("mirrors", patience=60)["safe"] and not has_said_mirrored(reader)
    assert owner.call("mirrors", patience=110)["safe"] and titles_at(reader) == TITLES
    assert has_said_mirrored(reader)


def test_it_is_not_safe_while_a_further_edition_is_being_prepared(world, publisher, tmp_path, monkeypatch):
    async def slowly(task, collections):
        await task.host.sleep(100)

    named_mirror(world, publisher, tmp_path / "mirror")
    monkeypatch.setattr(publishing, "make_previews", slowly)
    publisher.call("publish", keep=True, paths=[str(put(publisher.folder / "talk", TALK.files))])
    found = wait_for(publisher, lambda found: found["named_collections"])
    assert not found["safe"] and "being prepared" in found["message"]
    assert wait_for(publisher, lambda found: found["safe"], 200)["collections"] == 2


def test_an_empty_edition_is_safe_once_a_named_mirror_has_it(world, publisher, tmp_path):
    mirror = named_mirror(world, publisher, tmp_path / "mirror")
    mirror.machine.pause()
    publisher.agree("publish", keep=True, without=[str(publisher.folder / "maps")])
    assert not publisher.call("mirrors", patience=20)["safe"]
    mirror.machine.resume()
    found = publisher.call("mirrors", patience=100)
    assert found["safe"] and found["named"][0]["has_followed"] and not mirror.serves(MAPS)


@pytest.mark.parametrize("is_alive", [True, False])
def test_whoever_asks_gets_only_what_the_mirror_shows_from_then_on(world, publisher, tmp_path, is_alive):
    mirror = named_mirror(world, publisher, tmp_path / "mirror")
    for pause_s in 7, 31, 52:
        world.sim.run(pause_s)
        asked_at = world.sim.now
        assert publisher.call("mirrors", patience=0.01)["safe"] and world.sim.now < asked_at + 10
    if not is_alive:
        mirror.machine.kill()
    assert publisher.call("mirrors", patience=0.01)["safe"] == is_alive
    world.sim.run(1)
    assert publisher.client.status(world.sim.now)["mirrors"]["safe"] == is_alive


def test_a_mirror_that_has_just_been_named_is_asked_at_once(world, publisher, tmp_path):
    mirror = Mirror(world, publisher.link, tmp_path / "mirror")
    wait_for(publisher, lambda found: found["held_collections"])
    publisher.call("name_mirror", name=mirror.role.reporter.name)
    named_at = publisher.client.host.unix_time(world.sim.now)
    found = publisher.call("mirrors", patience=0.01)
    assert found["safe"] and found["named"][0]["reported"] >= int(named_at)


@open_bug("dead_mirror_still_makes_it_safe")
def test_a_mirror_with_one_rotten_piece_does_not_make_it_safe(world, publisher, tmp_path):
    """The rotten file is too small to be drawn at every question."""
    publisher.publish(MAPS, TALK)
    mirror = named_mirror(world, publisher, tmp_path / "mirror")
    store = mirror.role.stores[TALK.uri]
    store.read_piece = lambda piece: bytes(store.manifest.parcel_size(piece))
    assert not any(publisher.call("mirrors", patience=20)["safe"] for _ in range(10))


def test_a_report_from_before_its_mirror_was_named_counts_no_longer(world, publisher, tmp_path):
    mirror = Mirror(world, publisher.link, tmp_path / "mirror")
    wait_for(publisher, lambda found: found["held_collections"])
    mirror.machine.kill()
    world.sim.run(LAPSE_S + 1)
    publisher.call("name_mirror", name=mirror.role.reporter.name)
    assert not publisher.call("mirrors")["safe"]


def test_a_publisher_that_has_slept_soon_hears_from_its_mirror(world, publisher, tmp_path):
    named_mirror(world, publisher, tmp_path / "mirror")
    publisher.machine.pause()
    world.sim.run(1300)
    publisher.machine.resume()
    wait_for(publisher, lambda found: found["safe"], 90)
