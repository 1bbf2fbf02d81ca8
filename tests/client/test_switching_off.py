"""A publisher is told that it can switch off only while mirrors that it has named hold all of its edition."""

import pytest

from lab.rigs.mirrors import FOLDER, Mirror, Publisher
from lab.world import Original
from lanternfish.archive import custody
from lanternfish.archive.copies import mirrored_copy_folder
from lanternfish.runtime import Refused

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
