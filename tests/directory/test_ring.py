"""The order of relays on the ring: nobody can foresee it in time, and everybody agrees on it."""

from dataclasses import replace

import pytest

from lab.rigs.directory import advance_wall_clocks, directory_client, fake_relay, secret
from lab.rigs.rendezvous import URI, Downloader, Seeder, ring_of, uri_for
from lab.weather import ROUGH
from lab.world import World
from lanternfish.directory import RelayList
from lanternfish.directory.periods import DAY, HOUR, PRODUCTION_TIMINGS
from lanternfish.directory.relays import MIN_RING_RELAYS
from lanternfish.directory.shared_random import MIN_SHARED_RANDOM_LEAD_TIME_S, NO_SHARED_RANDOM, SharedRandom
from lanternfish.rendezvous.topic import (
    DESCRIPTOR_REPLICAS,
    MAX_CLOCK_SKEW_S,
    RESERVE_DESCRIPTOR_REPLICAS,
    Topic,
    topic_day_number,
)

TODAY = 20_000
HONEST = [fake_relay(number) for number in range(100)]
TOPIC = Topic.for_day(URI, TODAY)


def test_the_ring_wraps_and_a_departure_moves_nothing_else():
    in_order = RelayList(1, HONEST).ring_successors(TODAY, b"", 200)
    assert len(set(in_order)) == len(in_order) == len(HONEST)
    assert RelayList(1, HONEST).ring_successors(TODAY, b"\xff" * 32, 200) == in_order
    first, *rest = RelayList(1, HONEST).ring_successors(TODAY, TOPIC.position, 100)
    assert RelayList(2, rest).ring_successors(TODAY, TOPIC.position, 100) == rest and first not in rest
    assert RelayList(3, []).ring_successors(TODAY, TOPIC.position, 4) == []


def test_relays_that_are_not_stable_only_make_up_the_number():
    relays = [replace(relay, stable=number < 3) for number, relay in enumerate(HONEST)]
    ring = RelayList(1, relays).ring_successors(TODAY, b"", 100)
    assert len(ring) == MIN_RING_RELAYS >= DESCRIPTOR_REPLICAS + RESERVE_DESCRIPTOR_REPLICAS and set(
        ring
    ) > set(relays[:3])


def replicas_taken(foreseen: SharedRandom, drawn: SharedRandom, stable: bool) -> int:
    """By an attacker who makes 20,000 keys, and lists the four that suit the value which it expects."""
    candidates = RelayList(1, map(fake_relay, range(100, 20_100)), foreseen).ring_successors(
        TODAY, TOPIC.position, DESCRIPTOR_REPLICAS
    )
    hostile = [replace(relay, stable=stable) for relay in candidates]
    return len(
        set(hostile)
        & set(
            RelayList(1, HONEST + hostile, drawn).ring_successors(TODAY, TOPIC.position, DESCRIPTOR_REPLICAS)
        )
    )


def test_nobody_can_place_relays_at_a_collection_in_advance():
    drawn = SharedRandom(((TODAY, secret("today")[:16]),))
    assert replicas_taken(NO_SHARED_RANDOM, drawn, stable=True) == 0  # early enough, but in ignorance
    assert replicas_taken(drawn, drawn, stable=False) == 0  # knowing the value, but too late
    # And with either defence taken away:
    assert replicas_taken(NO_SHARED_RANDOM, NO_SHARED_RANDOM, stable=True) == DESCRIPTOR_REPLICAS
    assert replicas_taken(drawn, drawn, stable=True) == DESCRIPTOR_REPLICAS


@pytest.mark.parametrize("outage", [0, 7, 23, 30, 49, 200])
def test_lists_hours_apart_agree_on_every_ring_in_use_whenever_the_authorities_return(outage):
    """Nor, unless they were down, is a value known for as long as a relay takes to become stable."""
    start, lists, shared, drawn_at = TODAY * DAY, [], NO_SHARED_RANDOM, {}
    for hour in range(500):
        time = start + hour * HOUR
        if not 100 <= hour < 100 + outage:
            shared = shared.with_next_value(secret(hour)[:16], time)
            drawn_at.setdefault(shared.values[-1][1], time)
        lists.append(shared)
        older = lists[max(0, hour - (MIN_SHARED_RANDOM_LEAD_TIME_S - MAX_CLOCK_SKEW_S) // HOUR)]
        for uri in map(uri_for, range(20)):
            for day in (
                topic_day_number(uri, time - MAX_CLOCK_SKEW_S),
                topic_day_number(uri, time + MAX_CLOCK_SKEW_S),
            ):
                assert older.value_for_day(day) == shared.value_for_day(day)
                assert (
                    outage
                    or hour < 60
                    or time - drawn_at[shared.value_for_day(day)]
                    < PRODUCTION_TIMINGS.stable_after - 12 * HOUR
                )


@pytest.mark.parametrize("authorities", ["up", "down", "returning"])
def test_a_collection_is_found_day_after_day(authorities):
    world = World(1, ROUGH, relays=20)
    seeder, sim, homes = Seeder(world), world.sim, []
    offer = seeder.offer()
    reader = Downloader(world)
    for step in range(8):
        for authority in world.authorities:
            if step == 2 and authorities != "up":
                authority.kill()
            if step == 6 and authorities == "returning":
                authority.restart()
        advance_wall_clocks(sim, DAY * 0.7)
        sim.run(10)
        seeder.restart()  # it checks the date only every few minutes, for which it has hours of slack
        offer = seeder.offer()
        sim.run_until(lambda step=step: len(seeder.findable) > step, 60)
        reader.peers.clear()
        reader.search().reach(offer.key)
        reader.finder.close(sim.now)
        homes.append(ring_of(world))
    assert directory_client(world.relays[0]).current.shared_random.values
    assert len({tuple(machine.name for machine in home) for home in homes}) >= 5


def test_a_reader_who_was_away_for_days_moves_to_the_right_relays_when_its_list_comes():
    world = World(2, ROUGH, relays=40)
    reader, sim = Downloader(world), world.sim
    sim.run(5)
    reader.machine.cut()
    for _ in range(4):
        advance_wall_clocks(sim, DAY)
        sim.run(7)
    seeder = Seeder(world, clock_error=4 * DAY)
    offer = seeder.offer()
    sim.run_until(lambda: seeder.findable, 60)
    reader.machine.heal()
    reader.search().reach(offer.key)
