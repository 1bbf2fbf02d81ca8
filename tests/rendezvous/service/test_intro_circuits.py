"""A seeder's introduction circuits follow changes in the relay list, and are pinged sparingly."""

from lab.rigs.rendezvous import Downloader, Seeder, machine_of
from lab.world import World
from lanternfish.onion import CloseReason


def test_an_introduction_circuit_leaves_a_lane_whose_relays_have_become_one_family():
    world = World(1, relays=14)
    world.settle()
    seeder = Seeder(world)
    offer = seeder.offer()
    world.sim.run(20)
    members = offer._intro_circuits._members
    lane = [relay.id for relay in members[0].circuit.path[:2]]
    # The relays keep running, so that the circuit has no other reason to close.
    for id in lane:
        publisher = machine_of(world, id).node.publisher
        publisher._family = "one volunteer"
        publisher._set_own_record(publisher._relay)
    directory_client = seeder.node.directory_client
    world.sim.run_until(lambda: all(directory_client.current.get_reachable(id).family for id in lane), 120)
    world.sim.run(10)
    assert all(each.is_open and [relay.id for relay in each.circuit.path[:2]] != lane for each in members)
    Downloader(world).search().reach(offer.key)


def test_only_one_circuit_is_pinged_often_until_any_of_them_fails():
    world = World(1, relays=14)
    world.settle()
    members = Seeder(world).offer()._intro_circuits._members
    world.sim.run_until(lambda: all(each.is_open for each in members))
    assert [each.circuit._ping_after_s for each in members] == [5, 15, 15]
    members[0].circuit.abort(CloseReason.SILENT, world.sim.now)
    assert [each.circuit._ping_after_s for each in members[1:]] == [5, 5]
    world.sim.run_until(lambda: members[0].is_open)
    assert [each.circuit._ping_after_s for each in members] == [5, 15, 15]
