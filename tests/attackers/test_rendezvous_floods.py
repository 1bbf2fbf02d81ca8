"""Floods of announcements, introductions and lookups. The attackers are in the modules beside this one."""

import tracemalloc
from random import Random

import pytest

from lanternfish.relay import admission
from lanternfish.rendezvous import introduction_point, ring_store
from lanternfish.rendezvous.introduction import LARGEST_INTRODUCTION
from lanternfish.rendezvous.messages import Request
from lanternfish.rendezvous.peer import mailbox_id
from lanternfish.rendezvous.work import Proof
from lanternfish.wire.reader import sized
from tests.attackers.flooded_relay import FLOODS, measure
from tests.attackers.floods import ATTACKS, modelled_work, newcomer_waits
from tests.rendezvous.counter import Counter

QUICK = ("late announcements", "replica that names nobody", "replica that invents")


@pytest.mark.parametrize(
    "attack", [name if name in QUICK else pytest.param(name, marks=pytest.mark.slow) for name in ATTACKS]
)
def test_a_newcomer_gets_the_collection_within_a_minute(attack):
    assert newcomer_waits(attack, seed=1) < 60


@pytest.mark.slow
@pytest.mark.parametrize("flood", FLOODS)
def test_a_flooded_relay_leaves_a_download_half_its_speed_and_lets_another_start(flood):
    share, wait = measure(flood, seed=1)
    assert share >= 0.5 and wait < 30


@pytest.mark.slow
def test_full_tables_weigh_little():
    """Three times what a relay will keep, with every mailbox that its circuits allow."""
    random, relay = Random(1), Counter()
    tracemalloc.start()
    with modelled_work():
        for n in range(3 * ring_store.MAX_SLOTS):
            relay.announce(n, 16 << 32, position=random.randbytes(32))
        for _ in range(admission.MOST_HOPS):
            relay.ask(Request.LISTEN, claim := random.randbytes(16))
            for _ in range(3 * introduction_point.MAX_WAITING // admission.MOST_HOPS):
                letter = sized(random.randbytes(LARGEST_INTRODUCTION))
                relay.ask(Request.INTRODUCE, mailbox_id(claim) + Proof().encode() + letter)
    _, peak = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    print(f"{peak >> 20} MiB")
    assert relay.host.drops["announcement outbid"] and relay.host.drops["introduction outbid"]
    assert peak < 48 << 20
