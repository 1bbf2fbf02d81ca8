"""Floods of announcements, introductions and lookups. The attackers are in the modules beside this one."""

import tracemalloc
from itertools import count
from random import Random
from unittest.mock import patch

import pytest

from lab.rigs.floods import ATTACKS, modelled_work, newcomer_waits
from lab.rigs.rendezvous import Seeder, ring_of
from lab.weather import ROUGH_WITHOUT_JITTER
from lab.world import World
from lanternfish.relay import admission
from lanternfish.rendezvous.descriptors import intro_circuit_id
from lanternfish.rendezvous.introduction import MAX_INTRODUCTION_BYTES
from lanternfish.rendezvous.messages import AnnouncementReceipt, ServiceRequest
from lanternfish.rendezvous.proof_of_work import ProofOfWork, ProofOfWorkQuote
from lanternfish.rendezvous.relay import descriptor_store, introduction_point
from lanternfish.wire.reader import length_prefixed
from tests.attackers.flooded_relay import FLOODS, measure
from tests.rendezvous.services_rig import ServicesRig

QUICK = ("replica that names nobody", "replica that invents")


@pytest.mark.parametrize(
    "attack", [name if name in QUICK else pytest.param(name, marks=pytest.mark.slow) for name in ATTACKS]
)
def test_a_newcomer_gets_the_collection_within_a_minute(attack):
    assert newcomer_waits(attack, seed=1) < 60


@pytest.mark.slow
@pytest.mark.parametrize("seed", [7, 10])
def test_fakes_cannot_keep_the_work_from_a_real_seeder_whose_first_connection_broke(seed):
    assert newcomer_waits("siege, fakes that answer", seed) < 60


def test_one_ring_relay_cannot_set_a_seeder_to_work():
    with modelled_work():
        world = World(1, ROUGH_WITHOUT_JITTER, relays=8)
        services = ring_of(world, 1)[0].node.circuit_table._services
        prices = (ProofOfWorkQuote(n.to_bytes(8), 10**9) for n in count(1))
        services[ServiceRequest.ANNOUNCE] = lambda *_: AnnouncementReceipt(
            False, False, next(prices)
        ).encode()
        seeder = Seeder(world)
        seeder.offer()
        with patch.object(seeder.host, "run", wraps=seeder.host.run) as jobs:
            world.sim.run(30)
    assert next(prices).salt > (5).to_bytes(8) and seeder.findable
    assert jobs.call_count < 50  # a second of work


@pytest.mark.slow
@pytest.mark.parametrize("flood", FLOODS)
def test_a_flooded_relay_leaves_a_download_half_its_speed_and_lets_another_start(flood):
    share, wait = measure(flood, seed=1)
    assert share >= 0.5 and wait < 30


@pytest.mark.slow
def test_full_tables_weigh_little():
    """Three times what a relay will keep, with every introduction circuit that its circuits allow."""
    random, relay = Random(1), ServicesRig()
    tracemalloc.start()
    with modelled_work():
        for n in range(3 * descriptor_store.MAX_STORED_DESCRIPTORS):
            relay.announce(n, 16 << 32, position=random.randbytes(32))
        for _ in range(admission.MAX_CIRCUITS_PER_RELAY):
            relay.ask(ServiceRequest.LISTEN, claim := random.randbytes(16))
            for _ in range(
                3 * introduction_point.MAX_QUEUED_INTRODUCTIONS // admission.MAX_CIRCUITS_PER_RELAY
            ):
                letter = length_prefixed(random.randbytes(MAX_INTRODUCTION_BYTES))
                relay.ask(ServiceRequest.INTRODUCE, intro_circuit_id(claim) + ProofOfWork().encode() + letter)
    _, peak = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    print(f"{peak >> 20} MiB")
    assert relay.host.drops["announcement outbid"] and relay.host.drops["introduction outbid"]
    assert peak < 48 << 20
