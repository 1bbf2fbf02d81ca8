"""Ring relays that have just restarted, or were cut off, do not pass off an old edition as the newest."""

import os
from dataclasses import replace
from random import Random

import pytest

from lab.rigs.daemon import SimulatedDaemon, code_in
from lab.world import World
from lanternfish.archive.pointer import CatalogueUri
from lanternfish.archive.signer import CatalogueSigner
from lanternfish.client.tasks.announcing import POINTER_LOOKUP_GRACE_S, look_up_catalogue_pointer
from lanternfish.directory import Side
from lanternfish.library.keys import signer_for_publishing
from lanternfish.manifest import ShareUri
from lanternfish.rendezvous.client.lookup import _RingReader
from lanternfish.rendezvous.client.quorum_lookup import QUORUM_PATIENCE_S
from lanternfish.rendezvous.messages import DescriptorPage
from lanternfish.rendezvous.relay import descriptor_store
from lanternfish.rendezvous.service import Announcer, PublishedDescriptor
from lanternfish.rendezvous.topic import Topic, topic_day_number
from lanternfish.runtime import Home, Refused
from lanternfish.wire import Reader
from tests.store.rig import put


def test_a_returning_mirror_waits_for_restarted_relays_to_refill(world, owner, reader):
    folder = put(owner.folder / "voices", {"informants": b"Names", "tape": b"Sound"})
    catalogue = owner.do("publish", paths=[str(folder)], title="Harbour", public=True)["link"]
    id = reader.do("mirror", link=catalogue, to=str(reader.folder / "mirror"), public=True)["id"]
    reader.kill()
    owner.do("publish", keep=True, exclude=["informants"], public=True)
    newest = owner.client.transfers[owner.client.choices.publications()[0]].success_event.edition
    world.sim.run(3)
    for relay in world.relays:
        relay.restart()
        world.sim.run(0.7)
    reader.start()
    mirror = reader.client.transfers[id]
    world.sim.run_until(lambda: mirror.success_event, 180)
    assert mirror.success_event.edition == newest


def test_an_update_does_not_take_the_word_of_one_replica_that_was_cut_off(world, owner, reader, monkeypatch):
    def note(ring_reader, page, now):
        """Keeps only pages of pointers, since the edition's download reads the same relays."""
        if ring_reader._lookup.needs_whole_answer and DescriptorPage.read(Reader(page)).descriptors:
            old_pages.setdefault(ring_reader.relay_id, page)
        read(ring_reader, page, now)

    def read_as_in_a_rolling_outage(ring_reader, page, now):
        """The first replica to answer has missed the edition, and the others are away for a while."""
        is_publishers = ring_reader._lookup._host is owner.client.host
        if not (stale or is_publishers) and ring_reader.relay_id in old_pages:
            stale.append(ring_reader.relay_id)
        if now > back_at or is_publishers:
            read(ring_reader, page, now)
        elif ring_reader.relay_id in stale:
            read(ring_reader, old_pages[ring_reader.relay_id], now)

    folder, read, old_pages, stale = (
        put(owner.folder / "voices", {"tape": b"Sound"}),
        _RingReader._read,
        {},
        [],
    )
    catalogue = owner.do("publish", paths=[str(folder)], title="Harbour", public=True)["link"]
    monkeypatch.setattr(_RingReader, "_read", note)
    reader.stream("update_catalogues", links=[catalogue])
    put(folder, {"notes": b"Notes"})
    owner.do("publish", keep=True, public=True)
    back_at = world.sim.now + 15
    monkeypatch.setattr(_RingReader, "_read", read_as_in_a_rolling_outage)
    assert "have not answered" in str(reader.stream("update_catalogues", links=[catalogue]))
    assert (
        reader.client.choices.catalogues[catalogue].newest == owner.client.choices.published_edition.pointer
    )


def test_a_replicas_first_page_is_not_its_whole_answer(world, owner, reader, monkeypatch):
    def read_with_more_to_come(ring_reader, encoded, now):
        page = DescriptorPage.read(Reader(encoded))
        read(ring_reader, replace(page, latest=page.latest + 1).encode(), now)

    folder, read = put(owner.folder / "voices", {"tape": b"Sound"}), _RingReader._read
    uri = CatalogueUri.parse(owner.do("publish", paths=[str(folder)], title="Harbour", public=True)["link"])
    monkeypatch.setattr(_RingReader, "_read", read_with_more_to_come)
    lookup = look_up_catalogue_pointer(reader.client.user_node, uri, Side.DOWNLOAD, lambda *_: None)
    world.sim.run(15)
    assert lookup.answered and not lookup.ending(world.sim.now)


@pytest.mark.parametrize("cut_off", [3, 4, 5, 6])
def test_an_edition_that_only_the_reserves_hold_is_not_passed_over(
    world, owner, reader, monkeypatch, cut_off
):
    """With fewer than four ring relays left, it is not called published until a fourth returns."""
    monkeypatch.setattr(os, "urandom", Random(1).randbytes)  # The key decides the place on the ring.
    folder = put(owner.folder / "voices", {"tape": b"Sound"})
    catalogue = owner.do("publish", paths=[str(folder)], title="Harbour", public=True)["link"]
    reader.stream("update_catalogues", links=[catalogue])
    uri = CatalogueUri.parse(catalogue)
    lookup = look_up_catalogue_pointer(reader.client.user_node, uri, Side.DOWNLOAD, lambda *_: None)
    ring = [relay.address for relay in lookup._ring(lookup._topic(world.sim.now), cut_off)]
    replicas = {*ring}
    lookup.close(world.sim.now)
    if cut_off > 3:  # The publication then takes so long that the relays would be delisted.
        replicas |= {authority.address for authority in world.authorities}
    world.sim.taps.append(lambda _, to, *rest: to not in replicas)
    put(folder, {"notes": b"Notes"})
    id = owner.call("publish", keep=True, public=True)["id"]
    if cut_off > 4:
        task = owner.client.transfers[id]
        world.sim.run_until(
            lambda: "have stored the edition" in str(task.activity_status(world.sim.now)), 120
        )
        world.sim.run(30)
        assert not task.success_event
        replicas.difference_update(ring[4:])
    owner.follow(id)
    newest = owner.client.choices.published_edition.pointer
    owner.kill()
    replicas.clear()
    node, heard = reader.client.user_node, [set() for _ in range(12)]
    lookups = [
        look_up_catalogue_pointer(node, uri, Side.DOWNLOAD, lambda one, _, own=own: own.add(one.encode()))
        for own in heard
    ]
    world.sim.run(POINTER_LOOKUP_GRACE_S + 2)
    ended = [own for one, own in zip(lookups, heard, strict=True) if own and one.ending(world.sim.now)]
    assert ended and all(newest in own for own in ended)


@pytest.mark.parametrize("dead", [(4,), (4, 5), (0, 5, 7)])
def test_an_update_does_not_wait_out_its_patience_for_a_few_dead_reserves(world, owner, reader, dead):
    folder = put(owner.folder / "voices", {"tape": b"Sound"})
    uri = CatalogueUri.parse(owner.do("publish", paths=[str(folder)], title="Harbour", public=True)["link"])
    reader.stream("update_catalogues", links=[str(uri)])
    lookup = look_up_catalogue_pointer(reader.client.user_node, uri, Side.DOWNLOAD, lambda *_: None)
    ring = lookup._ring(lookup._topic(world.sim.now), 8)
    world.sim.taps.append(lambda _, to, *rest: all(to != ring[place].address for place in dead))
    world.sim.run_until(lambda: lookup.answered, 90)
    first_answer_at = world.sim.now
    world.sim.run_until(lambda: lookup.ending(world.sim.now), 90)
    assert lookup.ending(world.sim.now) == "quorum" and world.sim.now < first_answer_at + QUORUM_PATIENCE_S


@pytest.mark.parametrize(("seed", "outage_s"), [(0, 20), (1, 20), (0, 90)])
def test_a_new_computer_does_not_sign_on_the_word_of_one_replica(
    world, owner, reader, monkeypatch, seed, outage_s
):
    monkeypatch.setattr(os, "urandom", Random(seed).randbytes)
    folder = str(put(owner.folder / "voices", {"tape": b"Sound", "informants": b"Names"}))
    uri = signer_for_publishing(owner.client.library.database).uri
    Home(reader.home).write_file_atomically("catalogue.key", (owner.home / "catalogue.key").read_text())
    world.sim.run(5)
    topic = Topic.for_day(
        uri.announcement_uri,
        topic_day_number(uri.announcement_uri, owner.client.host.unix_time(world.sim.now)),
    )
    ring = owner.client.user_node.directory_client.current.ring_successors(topic.day, topic.position, 5)
    directories = [authority.address for authority in world.authorities]  # So that nobody is delisted.
    cut_off = {ring[0].address, *directories}
    world.sim.taps.append(lambda _, to, *rest: to not in cut_off)
    owner.do("publish", paths=[folder], title="Harbour", exclude=["informants"])
    owner.kill()
    cut_off = {relay.address for relay in ring[1:]}.union(directories)
    with pytest.raises(Refused, match=r"may lack the catalogue's history.*informants") as question:
        reader.call("publish", paths=[folder], title="Harbour")
    # Even an owner who agrees to start afresh is told of an edition that a short outage has hidden.
    if is_short := outage_s < QUORUM_PATIENCE_S:
        id = reader.call("publish", paths=[folder], title="Harbour", confirm=code_in(question.value))["id"]
    world.sim.run(outage_s)
    cut_off = set()
    with pytest.raises(Refused, match="edition"):
        reader.follow(id) if is_short else reader.do("publish", paths=[folder], title="Harbour")
    assert not reader.client.choices.published_edition


@pytest.mark.parametrize("waits", [False, True])
def test_a_popular_catalogues_newest_pointer_is_found_among_many_old_ones(
    world, owner, reader, monkeypatch, waits
):
    """An update must find it at once, and a mirror, which is in no hurry, at its next visit."""

    def announce(version, slot):
        pointer = signer.sign_pointer(version, ShareUri.for_manifest(b"edition"))
        published = PublishedDescriptor(announcer, signer.uri.announcement_uri, slot, True, lambda _: None)
        published.publish(pointer, world.sim.now)

    def look_up(heard):
        return look_up_catalogue_pointer(
            reader.client.user_node, signer.uri, Side.DOWNLOAD, lambda one, _: heard.add(one.version)
        )

    monkeypatch.setattr(descriptor_store, "HOT_TOPIC_READERS", -1)
    signer, node = CatalogueSigner.from_master_key(bytes(32)), owner.client.user_node
    announcer = Announcer(node.host, node.circuit_manager(Side.SEED), node.directory_client, public=False)
    world.sim.run(5)
    for mirror in range(24):
        announce(1, bytes([mirror]) * 32)
    world.sim.run(20)
    heard = [set() for _ in range(4)]
    for lookup in map(look_up, heard if waits else ()):
        lookup.wants_more_seeders = False
    world.sim.run(10)
    announce(2, b"p" * 32)
    world.sim.run(130 if waits else 10)
    lookups = [*map(look_up, () if waits else heard)]
    world.sim.run(POINTER_LOOKUP_GRACE_S + 2)
    assert all(one.ending(world.sim.now) for one in lookups)
    assert all(2 in own for own in heard)


def test_a_hidden_publisher_on_four_relays_does_not_wait_for_those_that_it_cannot_ask(tmp_path):
    (world := World(1, relays=4)).settle()
    owner = SimulatedDaemon(world, tmp_path / "owner")
    owner.do("publish", paths=[str(put(owner.folder / "voices", {"tape": b"Sound"}))], title="Harbour")
    began = world.sim.now
    owner.do("publish", keep=True, title="Harbour voices")
    assert world.sim.now - began < QUORUM_PATIENCE_S
