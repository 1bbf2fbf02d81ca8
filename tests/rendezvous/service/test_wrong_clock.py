"""Positions on the ring take their time from the signed list, if that proves the local clock wrong."""

import pytest

from lab import Weather
from lab.rigs.rendezvous import Downloader, Seeder
from lab.world import Original, World
from lanternfish.directory import Side
from lanternfish.rendezvous.service import announcer, listener

TALKS = [Original.make(f"talk{number}", [2000]) for number in range(6)]


@pytest.mark.parametrize(("seeder_hours", "reader_hours"), [(-8, 0), (0, -8), (14, 0), (0, 14), (-48, 48)])
def test_a_clock_in_the_wrong_time_zone_hides_nothing(seeder_hours, reader_hours):
    world = World(1, Weather(rtt=0.1), relays=8)

    def with_clock(user, hours):
        user.machine.clock_error = hours * 3600
        user.machine.restart()
        return user

    with_clock(world.seeder(*TALKS), seeder_hours)
    readers = [with_clock(world.downloader(talk), reader_hours) for talk in TALKS]
    world.sim.run_until(lambda: all(reader.saved_at for reader in readers), 120, step=1)


def test_while_no_new_list_shows_the_time_a_seeder_is_found_and_a_reader_is_told_about_its_clock():
    world = World(1, relays=4, authorities=1)
    seeder, ahead = Seeder(world, clock_error=48 * 3600), Downloader(world, clock_error=96 * 3600)
    reader = Downloader(world)
    world.sim.run_until(lambda: all(user.node.directory_client.current for user in (seeder, ahead, reader)))
    world.authorities[0].kill()
    world.sim.run(5)
    for user in seeder, ahead:
        user.node.directory_client.clock.__init__(user.host)  # As after a restart with a stored list.
        user.node.directory_client.clock.note_nothing_newer = lambda now: None
    offer = seeder.offer()
    ahead.search()
    reader.search().reach(offer.key)
    world.sim.run(5)
    assert "clock" in ahead.finder.wait_reason


def test_a_seeder_whose_clock_is_set_moves_its_descriptor_within_seconds(monkeypatch):
    world = World(1, relays=4, authorities=1)
    seeder = Seeder(world)
    offer = seeder.offer()
    world.sim.run_until(lambda: seeder.findable)
    days = {topic.day for topic in offer._published._topics}
    clock = seeder.node.directory_client.clock
    monkeypatch.setattr(clock, "error_s", lambda now: 3 * 86_400)
    world.sim.run(6)
    assert {topic.day for topic in offer._published._topics} == {day - 3 for day in days}


def test_a_late_copy_of_an_old_list_does_not_hide_a_seeder_whose_clock_is_right():
    """Three days into an outage of the directory, a relay returns with one more list than the rest."""
    world = World(1, relays=4, authorities=1)
    seeder, reader = (Seeder(world, public=True), Downloader(world))
    world.sim.run(30)
    for machine in seeder.machine, reader.machine, *world.relays[1:]:
        machine.kill()
    world.sim.run(5)
    for machine in world.authorities[0], world.relays[0]:
        machine.kill()
    for machine in seeder.machine, reader.machine, *world.relays:
        machine.clock_error = 3 * 86_400
    for machine in world.relays[1:]:
        machine.restart()
    seeder.restart()
    offer = seeder.offer()
    world.sim.run(20)
    world.relays[0].restart()
    world.sim.run_until(lambda: seeder.node.directory_client.clock.error_s(world.sim.now) > 0, 120)
    world.sim.run(120)  # The earlier announcements expire.
    reader.node = reader.machine.restart()
    reader.circuits = reader.node.circuit_manager(Side.DOWNLOAD)
    reader.node.directory_client.clock.note_nothing_newer = lambda now: None  # It is not misled itself.
    reader.search().reach(offer.key, 60)


def test_a_reader_that_a_late_list_has_misled_downloads_from_a_seeder_of_the_earlier_release(monkeypatch):
    def by_own_clock(directory_client, now):
        return [directory_client._host.unix_time(now)]

    monkeypatch.setattr(announcer, "plausible_times", by_own_clock)
    monkeypatch.setattr(listener, "plausible_times", by_own_clock)
    world = World(1, relays=8, authorities=1)
    world.seeder(TALKS[0], public=True)
    world.settle()
    reader = world.downloader(TALKS[0])
    clock = reader.machine.node.directory_client.clock
    monkeypatch.setattr(clock, "error_s", lambda now: 3 * 86_400)
    monkeypatch.setattr(clock, "may_be_right_after_all", lambda now: True)
    world.sim.run_until(lambda: reader.saved_at, 30)
