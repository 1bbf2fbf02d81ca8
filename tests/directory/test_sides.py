"""A subnet keeps its side, whatever happens to its relays and to the authorities."""

from collections import Counter
from dataclasses import replace
from functools import partial
from random import Random

import pytest

from lab import MBIT
from lab.rigs.directory import (
    NETWORK,
    UNIX_TIME_AT_START,
    Federation,
    OfflineDirectoryClient,
    consensus_of,
    directory_client,
    fake_relay,
    listing,
    records_of,
)
from lab.world import Original, World
from lanternfish.crypto import PrivateKey
from lanternfish.directory import Side
from lanternfish.directory.addresses import provider_subnet
from lanternfish.directory.authority.sides import MAX_SIDE_TABLE_BYTES, SideRegister
from lanternfish.directory.client import DirectoryClient
from lanternfish.directory.client.seen_sides import SeenSides
from lanternfish.directory.consensus import Consensus
from lanternfish.directory.enrolment import as_outbound_only
from lanternfish.directory.records import FAMILY_ID_SIZE
from lanternfish.directory.relays import side_of_subnet
from lanternfish.host import Host
from lanternfish.link import Links
from lanternfish.node.relay import RelayNode


@pytest.mark.parametrize("authorities", ["running", "restarted", "wiped in turn", "wiped together"])
@pytest.mark.parametrize("key", ["new", "old"])
def test_a_relay_that_returns_at_its_address_is_refused_on_the_other_side(authorities, key):
    federation = Federation().settled()
    sim, relay = federation.sim, federation.relays[0]
    side = listing(relay, federation.a).side
    relay.kill()
    sim.run_until(lambda: not listing(relay, federation.a), 60)
    for authority in (federation.a, federation.b, federation.c) if authorities != "running" else ():
        if authorities.startswith("wiped"):
            authority.wipe()
        authority.restart()
        federation.periods(0 if authorities == "wiped together" else 4)
    sim.run_until(lambda: listing(federation.relays[1], federation.c), 60)
    if key == "new":
        relay.wipe()
    federation.run_relay(relay, side.opposite)
    federation.periods(20)
    assert not listing(relay, federation.a)
    assert relay.node.publisher.status(sim.now)["directories"] == ["other side"] * 3

    federation.run_relay(relay, side)
    sim.run_until(lambda: listing(relay, federation.a), 60)


def test_a_new_relay_that_was_given_no_side_takes_that_of_its_subnet():
    federation = Federation().settled()
    relay = federation.relay()
    kept = side_of_subnet(provider_subnet(relay.address, testing=True)).opposite
    for side in kept, None:
        relay.wipe()
        relay.events.clear()
        federation.run_relay(relay, side)
        federation.settled()
        assert listing(relay, federation.a).side is kept


def test_a_key_keeps_its_side_at_a_new_address_after_the_authorities_restart():
    federation = Federation().settled()
    relay = federation.relays[0]
    side = listing(relay, federation.a).side
    relay.kill()
    federation.sim.run_until(lambda: not listing(relay, federation.a), 60)
    for authority in federation.a, federation.b, federation.c:
        authority.restart()
    relay.change_address()
    federation.run_relay(relay, side.opposite)
    federation.periods(20)
    assert directory_client(federation.a).current.relays and not listing(relay, federation.a)


def register_after_wipe(*lists):
    """Returns the register of a wiped authority, once these lists and then an empty one are signed."""
    node = OfflineDirectoryClient([])
    client = node.directory_client
    for relays in *lists, []:
        node.publish(relays)
        tables = SideRegister(node.host, client).proposed_tables()
        assert all(len(table) <= MAX_SIDE_TABLE_BYTES for table in tables.values())
        header = replace(client.consensus.header, extensions=tables)
        client.consensus = replace(client.consensus, signed=replace(client.consensus.signed, header=header))
    return SideRegister(OfflineDirectoryClient([]).host, client)


def on_derived_side(number):
    return fake_relay(number, side_of_subnet(provider_subnet(fake_relay(number).address, testing=False)))


def successor(relay, side):
    """A relay with a new key, on another machine of the same subnet."""
    return fake_relay(10_000, side, address=(relay.address[0] + "9", 7001))


def test_in_a_small_network_a_new_subnet_chooses_its_side():
    founders = [fake_relay(number) for number in range(20)]
    register = register_after_wipe(founders)
    assert all(register.allows(fake_relay(20, side)) for side in Side)
    assert not any(register.allows(successor(relay, relay.side.opposite)) for relay in founders)


def test_three_thousand_subnets_keep_their_sides_with_no_disk_and_no_listed_relay():
    founders = [fake_relay(number) for number in range(100)]
    volunteers = [on_derived_side(number) for number in range(100, 3000)]
    register = register_after_wipe(founders, volunteers[:100], volunteers)
    for relay in founders + volunteers:
        assert register.allows(successor(relay, relay.side))
        assert not register.allows(successor(relay, relay.side.opposite))
    assert all(register.allows(as_outbound_only(fake_relay(4000, side))) for side in Side)
    second = ("2600:1::1", 7)
    assert all(register.allows(replace(relay, address6=second)) for relay in volunteers[:10])


def test_the_consensus_overrules_what_an_authority_remembers():
    relay, node = fake_relay(0, Side.SEED), OfflineDirectoryClient([fake_relay(0, Side.DOWNLOAD)])
    SideRegister(node.host, node.directory_client)
    register = SideRegister(node.host, register_after_wipe([relay])._directory_client)
    assert [side for side in Side if register.allows(successor(relay, side))] == [Side.SEED]


def test_a_large_network_from_before_the_tables_keeps_every_relay_on_its_side():
    relays = [fake_relay(number) for number in range(1000)]
    node = OfflineDirectoryClient(relays)
    SideRegister(node.host, node.directory_client)
    client = register_after_wipe(relays)._directory_client
    register = SideRegister(node.host, client)
    assert all(map(register.allows, relays))
    assert not any(register.allows(successor(relay, relay.side.opposite)) for relay in relays)


def usable_after(*lists):
    """Returns the relays that a user may use, once it has followed these lists, with an empty one between."""
    host = Host(Random(1), UNIX_TIME_AT_START, None)
    host.saves_at_once = True
    client = DirectoryClient(host, Links(host), NETWORK, 0, caches=lambda now: [])
    for number, relays in enumerate(each for one in lists for each in ([], one)):
        client.adopt_consensus(consensus_of(relays, UNIX_TIME_AT_START + number, after=client.consensus), 0)
    return set(client.current.relays + client.current.outbound)


def test_a_large_network_from_before_the_tables_keeps_its_sides_with_no_disk_and_no_listed_relay():
    relays = [fake_relay(number) for number in range(1000)]
    register = register_after_wipe(relays)
    successors = [replace(successor(relay, relay.side.opposite), key=relay.key[::-1]) for relay in relays]
    assert any(map(register.allows, successors)) and not usable_after(relays, successors)
    assert len(usable_after(relays, [replace(each, side=each.side.opposite) for each in successors])) == 1000


def test_a_delisted_key_keeps_its_side_in_a_new_subnet_after_the_authorities_are_wiped():
    relay, newcomer = fake_relay(0, Side.SEED), fake_relay(2, Side.DOWNLOAD)
    moved = replace(relay, address=fake_relay(1).address, side=Side.DOWNLOAD)
    assert usable_after([relay], [moved, newcomer]) == {newcomer}


def test_a_delisted_family_keeps_its_side_after_the_authorities_are_wiped():
    member = fake_relay(0, Side.SEED, family=bytes(range(FAMILY_ID_SIZE)))
    assert not usable_after([member], [fake_relay(1, Side.DOWNLOAD, family=member.family)])


def test_a_relay_that_has_been_on_both_sides_is_used_on_neither_except_as_outbound_only():
    relay = fake_relay(0, Side.SEED)
    turned = replace(relay, side=Side.DOWNLOAD)
    assert not usable_after([relay], [turned], [relay])
    assert usable_after([relay], [as_outbound_only(turned)])


def test_a_download_never_enters_through_the_seeders_former_guard_after_the_authorities_are_wiped():
    world, maps, sent = World(1, relays=10), Original.make("maps", [20_000_000]), Counter()
    sim, seeder = world.sim, world.seeder(maps)
    world.settle()
    reader = world.downloader(maps)
    reader.machine.node.set_rate_limits(None, 10_000)
    sim.taps.append(lambda sender, to, *_: sent.update([(sender, to)]))
    sim.run(10)
    turncoat = max(world.relays, key=lambda relay: sent[seeder.machine, relay.address])
    key = PrivateKey(turncoat.memory["identity"])
    turncoat.kill()
    sim.run(40)
    for authority in world.authorities:
        authority.wipe()
        authority.restart()
    sim.run(40)
    turncoat.change_address()
    turncoat.events.clear()
    turncoat.start(
        lambda host, now: RelayNode(host, world.network, key, turncoat.address, 20 * MBIT, Side.DOWNLOAD, now)
    )
    sim.run_until(lambda: turncoat.reported("ready"), 120)
    for relay in world.relays[1::2]:  # The reader's guards leave, and one honest relay comes.
        relay.kill()
    honest = world.relay(side=Side.DOWNLOAD)
    sim.run_until(lambda: any(sent[reader.machine, r.address] > 200 for r in (honest, turncoat)), 120)
    assert not reader.saved_at and not sent[reader.machine, turncoat.address]


def test_a_relay_that_never_moved_is_told_to_check_its_side_option():
    """Its port was closed at first, so it has served on the wrong side as an outbound-only relay."""
    federation = Federation().settled()
    sim, relay = federation.sim, federation.relays[0]
    wrong_side = listing(relay, federation.a).side.opposite
    relay.kill()
    sim.run_until(lambda: not listing(relay, federation.a), 60)
    relay.wipe()
    relay.hide("firewall")
    federation.run_relay(relay, wrong_side)
    sim.run_until(lambda: relay.reported("reach"), 120)
    federation.periods(4)
    relay.hide("")
    relay.restart()
    sim.run_until(lambda: "other side" in relay.reported("reach")[-1]["message"], 120)
    assert "--side" in relay.reported("reach")[-1]["message"]


@pytest.mark.parametrize("nat", ["", "firewall"])
@pytest.mark.parametrize("number", [0, 1])
def test_a_key_that_is_restored_in_a_subnet_of_the_other_side_serves_as_outbound_only(number, nat):
    federation = Federation().settled()
    sim, relay, neighbour = federation.sim, federation.relays[number], federation.relays[1 - number]
    side, identity = listing(relay, federation.a).side, relay.memory["identity"]
    for machine in relay, neighbour:
        machine.kill()
    sim.run(60)
    neighbour.wipe()  # Its machine and its address now get the other relay's key.
    neighbour.memory["identity"] = identity
    neighbour.hide(nat)
    neighbour.events.clear()
    federation.run_relay(neighbour, None)
    sim.run_until(lambda: neighbour.reported("ready"), 240)
    status = neighbour.node.publisher.status(sim.now)
    assert status["outbound_only"] and status["side"] == side.value


def test_a_restarted_user_still_avoids_a_relay_that_has_changed_sides():
    others, turncoat = [fake_relay(number) for number in range(1, 5)], fake_relay(0, Side.SEED)
    host = Host(Random(1), UNIX_TIME_AT_START)
    start = partial(DirectoryClient, host, Links(host), NETWORK, 0, caches=lambda now: [])
    running = start()
    for serial, relay in enumerate([fake_relay(0, Side.DOWNLOAD), turncoat], UNIX_TIME_AT_START):
        running.adopt_consensus(consensus_of([relay, *others], serial), 0)
    assert start().current.get_reachable(turncoat.id) is None


@pytest.mark.parametrize("founded_again", [False, True])
def test_saved_sides_last_as_long_as_the_networks_founding(founded_again):
    host = Host(Random(1), UNIX_TIME_AT_START)
    SeenSides(host, Links(host), False).without_changed_sides([fake_relay(0, Side.DOWNLOAD)], 1)
    restarted = SeenSides(host, Links(host), False)
    restarted.without_changed_sides([], 0)  # Wiped authorities may sign an empty list first.
    kept = restarted.without_changed_sides([fake_relay(0, Side.SEED)], 1 + founded_again)
    assert bool(kept) == founded_again


@pytest.mark.parametrize("lists_between", [0, 3])
@pytest.mark.parametrize("returns_as", ["key", "subnet"])
def test_a_seeder_hangs_up_on_a_guard_that_a_newcomer_may_find_on_the_other_side(returns_as, lists_between):
    world, maps, sent = World(1, relays=10), Original.make("maps", [20_000_000]), Counter()
    sim, seeder = world.sim, world.seeder(maps)
    world.settle()
    reader = world.downloader(maps)
    reader.machine.node.set_rate_limits(None, 50_000)
    sim.taps.append(lambda sender, to, *_: sent.update([(sender, to)]))
    sim.run(10)
    client = seeder.machine.node.directory_client
    guard = max(client.current.relays, key=lambda relay: sent[seeder.machine, relay.address])
    others = [relay for relay in client.current.relays if relay != guard]
    changed = {"address": fake_relay(0).address} if returns_as == "key" else {"key": fake_relay(0).key}
    for authority in world.authorities:
        authority.kill()
    for relays in *[others] * lists_between, [*others, replace(guard, side=Side.DOWNLOAD, **changed)]:
        held = client.consensus
        header = replace(held.header, serial=held.serial + 1)
        client.adopt_consensus(Consensus(replace(held.signed, header=header), records_of(relays)), sim.now)
        sim.run(1)
    sent.clear()
    sim.run(10)
    assert not sent[seeder.machine, guard.address]
    reader.machine.node.set_rate_limits(None, None)
    verified = reader.verified
    sim.run_until(lambda: reader.verified > verified, 60)
