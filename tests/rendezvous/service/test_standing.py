"""A seeder with many collections is found through its old descriptors after a restart."""

import re

import pytest

from lab.rigs.rendezvous import Downloader, Seeder, machine_of, ring_of, uri_for
from lab.world import World
from lanternfish.rendezvous.service import SeederListener, announcer, listener, standing

COLLECTIONS = [uri_for(number) for number in range(10)]
WANTED = COLLECTIONS[7]
DELISTING_S = 120


@pytest.fixture
def scene(monkeypatch):
    """Ten collections are renewed as rarely as thousands would be."""
    monkeypatch.setattr(announcer, "REANNOUNCEMENTS_PER_S", 0.1)
    monkeypatch.setattr(listener, "ALWAYS_ANNOUNCED_OFFERS", 0)
    world = World(1, relays=10)
    world.settle()
    seeder = Seeder(world)
    offers = offer_all(seeder)
    world.sim.run(15)
    return world.sim, seeder, Downloader(world, WANTED).search(), offers[WANTED].descriptor, world


def offer_all(seeder, uris=COLLECTIONS):
    seeder.findable.clear()
    offers = {uri: seeder.offer(uri) for uri in reversed(uris)}
    seeder.sim.run_until(lambda: len(seeder.findable) == len(uris), 15)
    return offers


def announced(offers):
    return [uri for uri, offer in offers.items() if offer.descriptor]


def test_only_the_descriptor_that_a_reader_has_used_is_replaced_at_once(scene):
    sim, seeder, reader, descriptor, _ = scene
    for _ in range(3):
        seeder.restart()
        offers = offer_all(seeder, COLLECTIONS[::-1])
        sim.run(3)
        assert announced(offers) in ([], [WANTED])
        reader.meet(descriptor)
        sim.run_until(lambda: offers[WANTED].descriptor, 10)  # noqa: B023
        assert reader.reach(offers[WANTED].key) < 10
        assert announced(offers) == [WANTED]
        descriptor = offers[WANTED].descriptor
        sim.run(15)


def test_an_introduction_that_was_answered_before_a_restart_is_not_answered_again(scene):
    sim, seeder, reader, descriptor, _ = scene
    recorded, answer = [], seeder.listener._answer

    def record(offer, introduction, now):
        recorded.append(introduction)
        return answer(offer, introduction, now)

    seeder.listener._answer = record
    reader.reach(descriptor.key)
    seeder.restart()
    seeder.hellos.clear()
    offer = offer_all(seeder)[WANTED]
    for _ in range(2):
        offer.answer_introduction(recorded[0], sim.now)
        sim.run(10)
    assert not seeder.hellos
    assert seeder.host.drops["introduction from before a restart"] == 2


def test_an_old_descriptor_does_not_bring_back_a_collection_that_is_no_longer_offered(scene):
    sim, seeder, reader, descriptor, _ = scene
    seeder.restart()
    offers = offer_all(seeder, [uri for uri in COLLECTIONS if uri != WANTED])
    sim.run(3)
    reader.meet(descriptor)
    sim.run(20)
    assert reader.failures and not announced(offers) and [*reader.peers] == [descriptor.key]


def test_repeated_restarts_do_not_let_the_descriptors_expire(scene):
    sim, seeder, _, _, _ = scene
    lifetime = 3 * seeder.listener._announcer.reannounce_interval_s
    renewed = set()
    for age in 0.3, 0.45, 0.6:
        seeder.restart()
        seeder.host.unix_offset += age * lifetime
        offers = offer_all(seeder)
        sim.run(2)
        renewed.update(announced(offers))
    assert renewed == set(COLLECTIONS)


@pytest.mark.parametrize("restarts_first", [False, True])
def test_a_descriptor_whose_replicas_have_left_the_list_is_announced_again(monkeypatch, restarts_first):
    monkeypatch.setattr(announcer, "REANNOUNCEMENTS_PER_S", 0.001)
    monkeypatch.setattr(listener, "ALWAYS_ANNOUNCED_OFFERS", 0)
    world = World(1, relays=16, authorities=1)
    world.settle()
    seeder = Seeder(world)
    offer = seeder.offer(WANTED)
    world.sim.run(25)
    replicas = ring_of(world, uri=WANTED)
    points = {address.relay_id for address in offer.descriptor.intro_circuits}
    assert sum(machine_of(world, point) in replicas for point in points) < 2
    seeder.machine.kill()
    if restarts_first:
        seeder.restart()
        offer = offer_all(seeder, [WANTED])[WANTED]
        assert not offer.descriptor
    for relay in replicas:
        relay.kill()
    world.sim.run(DELISTING_S)
    if not restarts_first:
        seeder.restart()
        offer = seeder.offer(WANTED)
    world.sim.run(40)
    reader = Downloader(world, WANTED).search()
    world.sim.run(15)
    assert offer.is_findable and reader.peers


def test_records_of_an_earlier_release_are_recognised_but_not_relied_on(scene):
    sim, seeder, reader, descriptor, _ = scene
    for key, rows in list(seeder.host._memory.items()):
        if re.fullmatch(r"standing \w+ \d+h", key):
            earlier = (
                standing._ROW_WITHOUT_HOLDERS.pack(*row[:-1]) for row in standing._ROW.iter_unpack(rows)
            )
            seeder.host.save_value(key[:-1], b"".join(earlier))
            seeder.host.save_value(key, b"")
    sim.run(1)
    seeder.restart()
    assert len(announced(offer_all(seeder))) == len(COLLECTIONS)
    reader.meet(descriptor)
    sim.run(5)
    assert seeder.host.drops["introduction from before a restart"]


def test_expired_records_are_erased_at_the_next_start(scene):
    def saved_pages():
        return [
            key for key, rows in seeder.host._memory.items() if rows and re.match(r"standing \w+ \d", key)
        ]

    seeder = scene[1]
    assert saved_pages()
    seeder.host.unix_offset += 86_400
    seeder._listen()
    assert not saved_pages()


def test_a_new_relay_list_reaches_every_descriptor_a_few_at_a_time(scene, monkeypatch):
    sim, seeder, _, _, _ = scene
    reviewed = set()
    monkeypatch.setattr(announcer, "DESCRIPTORS_PER_RING_REVIEW_STEP", 3)
    monkeypatch.setattr(
        announcer.PublishedDescriptor, "reassign_ring_relays", lambda one, _: reviewed.add(one)
    )
    seeder.listener._list_changed(sim.now)
    assert len(reviewed) == 3
    sim.run(0.5)
    assert len(reviewed) == len(COLLECTIONS)


def test_a_copy_of_the_home_takes_no_introductions_from_the_original(scene):
    _, seeder, reader, descriptor, world = scene
    copy = Seeder(world)
    for key, value in seeder.host._memory.items():
        if key.startswith("standing"):
            copy.host.save_value(key, value)
    copy.listener = SeederListener(copy.host, copy.circuits, copy.node.directory_client, seeder.secret, False)
    assert not announced(offer_all(copy))
    world.sim.run(5)
    assert reader.reach(descriptor.key) < 10
    assert seeder.hellos and not copy.hellos
