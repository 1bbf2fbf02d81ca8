"""Two stored copies that are seeded from one home, by different processes, do not hide each other."""

import pytest

from lab.rigs.rendezvous import Downloader
from lab.world import HASHES, OUT, Original, World
from lanternfish.node.user import SAVED_SEEDER_SECRET_KEY
from lanternfish.rendezvous.service.announcer import Announcer
from lanternfish.store import SharedPath

MAPS = Original.make("maps", [3_000_000])


def twin_of(user, original):
    secret = original.machine.host.persistent_secret(SAVED_SEEDER_SECRET_KEY)
    user.machine.host.save_value(SAVED_SEEDER_SECRET_KEY, secret)
    return user


def test_a_partial_copy_does_not_hide_the_whole_one_from_itself_or_from_others():
    world = World(1)
    archive = world.seeder(MAPS)
    world.settle()
    twin = twin_of(world.downloader(MAPS, seed=True), archive)
    twin.machine.node.set_rate_limits(None, 200_000)
    world.sim.run_until(lambda: twin.download.seeding and twin.download.seeding.findable, 20)
    assert not twin.saved_at and twin.download.seeding.key != archive.seedings[0].key
    twin.machine.restart()
    reader = world.downloader(MAPS)
    world.sim.run_until(lambda: twin.saved_at and reader.saved_at, 60)


@pytest.mark.parametrize("public", [False, True])
def test_whole_copies_have_keys_of_their_own_which_their_home_recognises(public):
    world = World(1)
    archive, stranger = world.seeder(MAPS, public=public), world.seeder(MAPS, public=public)
    twin = twin_of(world.seeder(), archive)
    twin.disk.put(OUT / MAPS.name, MAPS.files)
    copy = SharedPath.open(OUT / MAPS.name, HASHES, disk=twin.disk)
    twin.seedings.append(twin.machine.node.start_seeding(copy, world.sim.now, public=public))
    world.settle()
    key = archive.seedings[0].key
    assert twin.seedings[0].key != key
    descriptors = [user.seedings[0]._offer.descriptor for user in (archive, twin, stranger)]
    assert [archive.machine.node._is_own_key(each) for each in descriptors] == [True, True, False]
    archive.machine.restart()
    assert archive.machine.node._is_own_key(descriptors[0])


def keys_on_the_ring(world: World) -> set[bytes]:
    reader = Downloader(world, MAPS.uri).search()
    world.sim.run(8)
    return set(reader.peers)


def test_cloned_machines_are_both_found_and_a_restart_leaves_no_old_announcement():
    world = World(1)
    archive = world.seeder(MAPS)
    clone = world.seeder(MAPS)
    secret = archive.machine.host.persistent_secret(SAVED_SEEDER_SECRET_KEY)
    clone.machine.memory[SAVED_SEEDER_SECRET_KEY] = secret
    clone.machine.restart()
    world.sim.run(8)
    archive.machine.restart()
    world.sim.run(8)
    keys = {user.seedings[0].key for user in (archive, clone)}
    assert archive.machine.node._is_own_key(clone.seedings[0]._offer.descriptor)
    assert len(keys) == 2 and keys_on_the_ring(world) == keys


def test_a_brief_second_command_with_the_same_path_does_not_hide_a_large_archive(monkeypatch):
    monkeypatch.setattr(Announcer, "reannounce_interval_s", 4800)
    world = World(1)

    def share(user):
        user.disk.put(OUT / MAPS.name, MAPS.files)
        copy = SharedPath.open(OUT / MAPS.name, HASHES, disk=user.disk)
        seeding = user.machine.node.start_seeding(copy, world.sim.now, public=True)
        world.sim.run(20)
        assert seeding.findable
        return seeding

    archive = world.seeder()
    key = share(archive).key
    share(archive).close(world.sim.now)
    keys = keys_on_the_ring(world)
    assert key in keys
