"""A seeder or downloader who has the link, runs one relay, and does what it likes with both."""

from dataclasses import replace

import pytest

from lab.rigs.lanes import lasting_middles
from lab.rigs.recording import Auditor
from lab.rigs.rendezvous import URI, Downloader, Seeder
from lab.weather import ROUGH_WITHOUT_JITTER
from lab.world import World
from lanternfish.directory import Relay, Side
from lanternfish.rendezvous.descriptors import IntroCircuitAddress, SeederKeys
from lanternfish.rendezvous.messages import ServiceRequest
from tests.attackers.hostile_peer import Stalker, listing


class Scene:
    def __init__(self, auditor):
        self.auditor = auditor
        self.world = World(1, ROUGH_WITHOUT_JITTER, relays=20)
        self.sim = self.world.sim
        self.contacted = set()
        for relay in self.world.relays:
            auditor.recruit(relay)

    def watch(self, victim):
        self.auditor.follow(victim.machine)
        self.sim.taps.append(
            lambda sender, to, *_: (sender is victim.machine and self.contacted.add(to)) or None
        )
        self.victim = victim
        self.sim.run(4)
        self.guards = victim.circuits.paths.refresh_guards(self.sim.now)

    def outsider(self):
        """A relay that is not one of the victim's guards."""
        relays = (listing(self.world, machine) for machine in self.world.relays)
        return next(relay for relay in relays if relay not in self.guards)

    def check(self, request, at_least):
        trails = [trail for trail in self.auditor.trails() if trail.user is self.victim.machine]
        assert sum(trail.request is request for trail in trails) >= at_least
        assert all(len(trail.relays) == 3 for trail in trails)
        allowed = {each.address for each in [*self.guards, *self.world.authorities]}
        assert self.contacted <= allowed
        assert not self.auditor.addresses_were_read()
        return trails


@pytest.fixture
def scene():
    auditor = Auditor()
    with auditor.reading_everything():
        yield Scene(auditor)


def test_breaking_connections_shows_a_hidden_seeder_s_middles_and_nothing_more(scene):
    seeder = Seeder(scene.world)
    offer = seeder.offer()
    scene.watch(seeder)
    Stalker(scene.world, scene.outsider()).pester(offer.descriptor, 80)
    trails = scene.check(ServiceRequest.JOIN, 60)
    assert len({(trail.relays[0], trail.relays[1]) for trail in trails}) == 3


def test_a_seeder_goes_to_its_own_guard_or_middle_as_to_any_other_rendezvous_point(scene):
    seeder = Seeder(scene.world)
    offer = seeder.offer()
    scene.watch(seeder)
    stalker = Stalker(scene.world, scene.outsider())
    scene.sim.run(2)
    for stalker.rendezvous_point in [
        *scene.guards,
        *lasting_middles(seeder.circuits.paths, scene.sim.now),
    ] * 2:
        stalker.meet(offer.descriptor)
        scene.sim.run(0.1)
    scene.sim.run_until(lambda: len(stalker.connections) == 12, 10)
    scene.check(ServiceRequest.JOIN, 12)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/a_seeders_last_hop_can_repeat_a_relay.md"
)
def test_a_hidden_seeder_s_circuits_cross_three_different_relays(scene):
    seeder = Seeder(scene.world)
    offer = seeder.offer()
    scene.watch(seeder)
    stalker = Stalker(scene.world, scene.guards[0])
    scene.sim.run(2)
    for _ in range(12):
        stalker.meet(offer.descriptor)
        scene.sim.run(0.1)
    scene.sim.run(4)
    assert {len(set(trail.relays)) for trail in scene.auditor.trails()} == {3}


def test_crowding_a_rendezvous_point_does_not_show_whether_it_is_the_seeder_s_guard(scene):
    seeder = Seeder(scene.world)
    offer = seeder.offer()
    scene.watch(seeder)
    stalker = Stalker(scene.world, scene.guards[0])
    scene.sim.run(2)
    for _ in range(30):
        stalker.meet(offer.descriptor)
        scene.sim.run(0.1)
    scene.sim.run(4)
    joins = [trail for trail in scene.check(ServiceRequest.JOIN, 25) if trail.request is ServiceRequest.JOIN]
    assert sum(trail.relays[0] is trail.relays[2] for trail in joins) >= 7  # a third would be 10


@pytest.mark.parametrize("public", [False, True])
def test_a_seeder_goes_to_no_rendezvous_point_that_is_unlisted_or_on_the_wrong_side(scene, public):
    seeder = Seeder(scene.world, public)
    offer = seeder.offer()
    scene.watch(seeder)
    wrong_side = next(r for r in seeder.node.directory_client.current.relays if r.side is Side.DOWNLOAD)
    trap = scene.sim.machine("trap")
    rendezvous_point = wrong_side if public else Relay(b"k" * 32, trap.address, Side.SEED, 10**6)
    stalker = Stalker(scene.world, rendezvous_point)
    stalker.invite_blindly(offer.descriptor)
    scene.sim.run(5)
    assert seeder.host.drops["rendezvous point not allowed"] > 0
    assert rendezvous_point.address not in scene.contacted and not seeder.hellos


def test_a_seeder_s_record_cannot_move_a_downloader(scene):
    """It names the attacker's relay, the victim's own guard and a relay that does not exist."""
    downloader = Downloader(scene.world)
    scene.watch(downloader)
    places = [
        IntroCircuitAddress(id, b"m" * 12) for id in (scene.outsider().id, scene.guards[0].id, b"x" * 16)
    ]
    for n in range(40):
        downloader.meet(SeederKeys(b"s" * 32, URI).sign(n % 2 == 0, True, places))
        scene.sim.run(0.2)
    scene.sim.run_until(lambda: len(downloader.failures) == 40, 20)
    scene.check(ServiceRequest.INTRODUCE, 40)


def test_breaking_circuits_does_not_walk_a_downloader_to_new_guards(scene):
    """The attacker's relay destroys or ignores whatever reaches it, and its seeder hangs up on everyone."""
    seeder = Seeder(scene.world)
    offer = seeder.offer()
    downloader = Downloader(scene.world)
    scene.watch(downloader)
    hostile = next(m for m in scene.world.relays if m.address == scene.outsider().address)
    descriptor = replace(
        offer.descriptor,
        intro_circuits=(
            IntroCircuitAddress(scene.outsider().id, b"m" * 12),
            *offer.descriptor.intro_circuits[:2],
        ),
    )
    for n in range(80):
        downloader.meet(descriptor)
        scene.sim.run(0.25)
        hostile.is_cut = n % 20 > 5
        for hop in list(hostile.node.circuit_table._admission.hops):
            hop.destroy(scene.sim.now)
        while seeder.connections:
            seeder.connections.pop().circuit.close(scene.sim.now)
    scene.check(ServiceRequest.WAIT, 50)
    assert downloader.circuits.paths.refresh_guards(scene.sim.now) == scene.guards
