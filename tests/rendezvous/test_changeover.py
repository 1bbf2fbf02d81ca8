"""Publishers, seeders and readers find each other, or know that they may not, whichever lists they hold."""

from dataclasses import replace

import pytest

from lab.rigs.changeover import RealWorld, release_lists, withhold_lists
from lab.rigs.rendezvous import Downloader, Seeder, SimulatedUser, machine_of, uri_for
from lanternfish.archive.signer import CatalogueSigner
from lanternfish.client.tasks.announcing import CataloguePointerAnnouncer, look_up_catalogue_pointer
from lanternfish.directory import Side
from lanternfish.host import no_op_callback

SIGNERS = [CatalogueSigner.from_master_key(bytes([number]) * 32) for number in range(12)]
EDITION = uri_for("edition")

pytestmark = pytest.mark.slow


class Publisher(SimulatedUser):
    def __init__(self, world) -> None:
        super().__init__(world)
        self.node.circuit_manager(Side.SEED)
        self.announcers = []

    def publish(self, version: int) -> None:
        for announcer in self.announcers:
            announcer.close(self.sim.now)
        pointers = (signer.sign_pointer(version, EDITION) for signer in SIGNERS)
        self.announcers = [
            CataloguePointerAnnouncer(self.node, pointer, self.sim.now, no_op_callback)
            for pointer in pointers
        ]

    @property
    def published(self) -> list[bool]:
        return [announcer.findable for announcer in self.announcers]


class Reader(SimulatedUser):
    def __init__(self, world) -> None:
        super().__init__(world)
        self.node.circuit_manager(Side.DOWNLOAD)

    def look_up(self) -> "Reader":
        self.heard = [set() for _ in SIGNERS]
        self.lookups = [
            look_up_catalogue_pointer(
                self.node, signer.uri, Side.DOWNLOAD, lambda one, _, own=own: own.add(one.version)
            )
            for signer, own in zip(SIGNERS, self.heard, strict=True)
        ]
        return self

    @property
    def quorums(self) -> list[bool]:
        return [lookup.ending(self.sim.now) == "quorum" for lookup in self.lookups]

    def misses(self, version: int, among: list[bool]) -> bool:
        return any(
            is_published and has_quorum and version not in heard
            for is_published, has_quorum, heard in zip(among, self.quorums, self.heard, strict=True)
        )


def about_to_grow(first: int = 8, later: int = 32) -> RealWorld:
    """Returns a network that has a list of `first` relays, 100 s before one with `later` more."""
    world = RealWorld(1, first)
    world.add_relays(later)
    world.run_until_before_list(100)
    return world


def never(world, condition, seconds: float) -> bool:
    end = world.sim.now + seconds
    world.sim.run_until(lambda: condition() or world.sim.now >= end, seconds + 1, step=0.25)
    return not condition()


@pytest.mark.parametrize("first", [5, 8])
@pytest.mark.parametrize("behind", ["publisher", "reader"])
def test_quorums_meet_although_one_side_is_kept_on_the_previous_list(behind, first):
    world = about_to_grow(first)
    publisher, reader = Publisher(world), Reader(world)
    world.sim.run(20)
    withhold_lists(kept := (publisher if behind == "publisher" else reader).node.directory_client)
    world.wait_for_list()
    world.sim.run(120)
    if behind == "publisher":
        reader = Reader(world)
    else:
        publisher = Publisher(world)
    publisher.publish(1)
    world.sim.run(30)
    published = publisher.published
    reader.look_up()
    assert never(world, lambda: reader.misses(1, published), 60)
    release_lists(kept)
    world.sim.run_until(lambda: all(publisher.published + reader.quorums) and all(reader.heard), 60)


def test_a_newcomer_misses_nothing_while_the_publisher_has_yet_to_move_to_the_new_ring():
    world = about_to_grow()
    publisher = Publisher(world)
    publisher.publish(1)
    world.sim.run_until(lambda: all(publisher.published), 60)
    withhold_lists(publisher.node.directory_client)
    world.wait_for_list()
    world.sim.after(45, lambda: release_lists(publisher.node.directory_client))
    world.sim.run(20)
    reader = Reader(world).look_up()
    assert never(world, lambda: reader.misses(1, publisher.published), 80)
    assert all(reader.quorums)


def test_a_takedown_in_the_first_seconds_of_a_list_counts_only_once_the_old_ring_is_out_of_use():
    world = about_to_grow()
    reader = Reader(world)
    world.sim.run(20)
    withhold_lists(reader.node.directory_client)
    world.run_until_before_list(1)
    for relay in world.relays[:8]:  # These are the last to hear of the list.
        withhold_lists(client := relay.node.directory_client)
        world.sim.after(
            55, lambda client=client: (release_lists(client), client.rounds.refresh_soon(world.sim.now))
        )
    world.wait_for_list()
    (publisher := Publisher(world)).publish(1)
    world.sim.run(40)
    published = publisher.published
    reader.look_up()
    assert never(world, lambda: reader.misses(1, published), 14)
    world.sim.run_until(lambda: all(publisher.published), 60)


@pytest.mark.parametrize("is_kept_behind", [False, True])
def test_a_standing_quorum_lasts_through_a_changeover_unless_it_could_miss_a_takedown(is_kept_behind):
    world = about_to_grow()
    Publisher(world).publish(1)
    reader = Reader(world).look_up()
    world.sim.run_until(lambda: all(reader.quorums) and all(reader.heard), 60)
    for lookup in reader.lookups:
        lookup.wants_more_seeders = False
    if is_kept_behind:
        withhold_lists(reader.node.directory_client)
    world.wait_for_list()
    (publisher := Publisher(world)).publish(2)
    if not is_kept_behind:
        assert never(world, lambda: not all(reader.quorums), 70)
    world.sim.run_until(lambda: all(publisher.published), 100)
    world.sim.run(15)
    assert not reader.misses(2, publisher.published)


def test_newcomers_reach_a_seeder_that_had_the_previous_list():
    world = about_to_grow(later=56)
    seeder, uris = Seeder(world), [uri_for(number) for number in range(6)]
    offers = [seeder.offer(uri) for uri in uris]
    world.sim.run_until(lambda: len(seeder.findable) == len(uris), 60)
    world.wait_for_list()
    world.sim.run(30)
    for uri, offer in zip(uris, offers, strict=True):
        Downloader(world, uri).search().reach(offer.key, 10)


def test_a_seeder_that_is_kept_on_the_previous_list_does_not_call_itself_findable():
    world = about_to_grow(later=56)
    seeder, uris = Seeder(world), [uri_for(number) for number in range(12)]
    world.sim.run(20)
    withhold_lists(seeder.node.directory_client)
    world.wait_for_list()
    world.sim.run(70)
    offers = [seeder.offer(uri) for uri in uris]
    world.sim.run(20)
    readers = [Downloader(world, uri).search() for uri in uris]
    world.sim.run(40)
    assert all(reader.peers for reader, offer in zip(readers, offers, strict=True) if offer.is_findable)
    release_lists(seeder.node.directory_client)
    world.sim.run_until(lambda: len(seeder.findable) == len(uris), 40)


@pytest.mark.parametrize("relays", [6, 12])
@pytest.mark.parametrize("lie", [{"index": 8}, {"is_new": True}, {"ring_size": 255}], ids=str)
def test_a_ring_relay_that_claims_a_newer_list_holds_nobody_up(lie, relays):
    world = RealWorld(1, relays)
    publisher, reader = Publisher(world), Reader(world).look_up()
    world.sim.run(5)
    lookup = reader.lookups[0]
    liar = machine_of(world, lookup._ring(lookup._topic(world.sim.now), 1)[0].id)
    places = liar.node._descriptors._places
    places.place = lambda *topic, true=places.place: replace(true(*topic), counter=2**63, **lie)
    publisher.publish(1)
    newcomer = Reader(world).look_up()
    world.sim.run_until(lambda: all(publisher.published + newcomer.quorums) and all(newcomer.heard), 20)
    assert never(world, lambda: not all(reader.quorums + newcomer.quorums), 200)


@pytest.mark.parametrize("longer_at", ["nobody", "relays that missed the list", "all, for we shun one"])
def test_a_small_ring_that_loses_one_relay_holds_nobody_up(longer_at):
    world = RealWorld(1, 6)
    if longer_at == "all, for we shun one":
        shunned = world.signed.relays[0]
    else:
        shunned = None
        world.relays[5].kill()
        for relay in world.relays[: 2 * (longer_at != "nobody")]:
            withhold_lists(relay.node.directory_client)
        world.wait_for_list()
    world.sim.run(10)
    publisher, reader = Publisher(world), Reader(world)
    for user in (publisher, reader) if shunned else ():
        seen = user.node.directory_client._seen_sides
        seen._was_on_other_side = shunned.__eq__
    publisher.publish(1)
    world.sim.run_until(lambda: all(publisher.published), 20)
    reader.look_up()
    world.sim.run_until(lambda: all(reader.quorums) and all(reader.heard), 20)
