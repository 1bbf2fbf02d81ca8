"""What spare circuits, and the meetings that use them, cost the relays."""

from unittest.mock import patch

from lab import Weather
from lab.rigs.rendezvous import Downloader, Seeder
from lab.world import World
from lanternfish.rendezvous.client import CircuitPool
from lanternfish.rendezvous.service.join import RendezvousJoin


def test_wanted_spares_are_kept_and_surplus_ones_are_closed():
    reader = Downloader(World(1, relays=6, authorities=1))
    sim, circuits = reader.sim, reader.circuits
    sim.run_until(lambda: reader.node.directory_client.current)
    pool = CircuitPool(reader.host, circuits)
    with patch.object(circuits, "build", wraps=circuits.build) as build:
        for second in range(45):
            pool.replenish(0, 2 if second else 5, sim.now)
            sim.run(1)
    assert (build.call_count, len(pool)) == (5, 2)


def test_a_seeder_does_not_repeat_its_greeting_before_an_answer_could_have_come():
    world = World(1, Weather(rtt=0.3), relays=6, authorities=1)
    offer = Seeder(world).offer()
    with patch.object(RendezvousJoin, "_retransmit_greeting") as repeat:
        Downloader(world).search().reach(offer.key)
        world.sim.run(0.8)
    assert not repeat.called
