"""How a ring relay reports demand for a topic, and how it favours public seeders' descriptors."""

from collections import Counter
from statistics import fmean

import pytest

from lanternfish.directory.periods import PRODUCTION_TIMINGS
from lanternfish.rendezvous import proof_of_work
from lanternfish.rendezvous.messages import (
    MAX_TALLIES_PER_REQUEST,
    DescriptorPage,
    ServiceRequest,
    TopicTally,
)
from lanternfish.rendezvous.relay import demand
from lanternfish.rendezvous.relay.descriptor_store import MAX_DESCRIPTORS_PER_TOPIC, PREFERRED_PUBLIC_SLOTS
from lanternfish.wire import Reader
from lanternfish.wire.reader import length_prefixed
from tests.rendezvous.services_rig import HERE, THERE, FakeCircuitEnd, ServicesRig

MIRROR, FAKES = 5000, range(10_000, 10_500)


@pytest.fixture
def relay(monkeypatch):
    monkeypatch.setattr(
        proof_of_work, "proof_of_work_score", lambda subject, salt, nonce: int.from_bytes(nonce)
    )
    return ServicesRig()


def tally(relay, position=HERE):
    return TopicTally.read(Reader(relay.ask(ServiceRequest.TALLY, length_prefixed(position))))


def look_up(relay, first=False):
    end = FakeCircuitEnd()
    page = DescriptorPage.read(Reader(relay.ask(ServiceRequest.LOOK_UP, HERE + bytes([False, first]), end)))
    end.on_close(relay.now)
    return [int.from_bytes(descriptor) for descriptor in page.descriptors]


def test_a_download_shows_only_in_the_next_period_and_asking_again_tells_nothing_new(relay):
    before = tally(relay)
    for n in range(400):
        look_up(relay, first=n < 100)
        assert tally(relay) == before
    relay.wait(PRODUCTION_TIMINGS.demand)
    told = tally(relay).downloads
    assert 80 <= told <= 120 and told % demand.COUNT_ROUNDING_MULTIPLE == 0
    assert abs(tally(relay, THERE).downloads) <= 20
    look_up(relay, first=True)
    assert tally(relay).downloads == told
    relay.wait(2 * PRODUCTION_TIMINGS.demand)
    assert abs(tally(relay).downloads) <= 20


def test_the_count_for_a_topic_with_no_downloads_also_has_noise(relay):
    assert len({tally(relay, n.to_bytes(32)).downloads for n in range(100)}) >= 3


@pytest.mark.parametrize("padding", range(demand.COUNT_ROUNDING_MULTIPLE + 1))
def test_an_attacker_who_inflates_the_count_cannot_detect_one_more_reader(padding):
    chances = [(n + 0.5) / 100_000 for n in range(100_000)]
    without, with_one = ([demand.noisy_count(padding + n, chance) for chance in chances] for n in (0, 1))
    assert fmean(with_one) == pytest.approx(padding + 1, abs=0.15)
    a, b = Counter(without), Counter(with_one)
    assert all(1 / 1.7 < a[figure] / b[figure] < 1.7 for figure in a | b if a[figure] + b[figure] > 200)


def test_a_tally_counts_slots_and_topics_per_request_are_limited(relay):
    for n in range(5):
        relay.announce(n, public=n < 2)
    assert (tally(relay).seeders, tally(relay).public) == (5, 2)
    assert len(relay.ask(ServiceRequest.TALLY, length_prefixed(HERE * 100))) == MAX_TALLIES_PER_REQUEST * len(
        tally(relay).encode()
    )


@pytest.mark.parametrize("hot", [False, True])
def test_a_new_public_seeder_is_named_to_every_reader_among_hundreds(relay, hot):
    for n in range(300):
        relay.announce(n)
    relay.announce(MIRROR, public=True)
    for n in range(300):
        relay.announce(n)
    assert all(MIRROR in look_up(relay) for _ in range(200 if hot else 20))
    assert relay.announce(0).hot == hot


@pytest.mark.parametrize("hot", [False, True])
def test_false_claims_to_be_public_do_not_hide_other_seeders(relay, hot):
    for n in [*range(100), *FAKES, *range(100, 200)]:
        relay.announce(n, public=n in FAKES)
    assert (
        sum(n not in FAKES for n in set(relay.read_all()))
        == MAX_DESCRIPTORS_PER_TOPIC - PREFERRED_PUBLIC_SLOTS
    )
    replies = [look_up(relay) for _ in range(400 if hot else 20)]
    assert all(any(n not in FAKES for n in reply) for reply in replies[:20])
    assert fmean(n not in FAKES for reply in replies for n in reply) > 0.55

    # The false claims also do not exclude a real public seeder that announces later.
    relay.announce(MIRROR, public=True)
    for n in range(100):
        relay.announce(n)
    assert any(MIRROR in look_up(relay) for _ in range(60))


def test_a_claim_to_be_public_does_not_beat_a_bid(relay):
    salt = relay.announce(0).price.salt
    for n in range(MAX_DESCRIPTORS_PER_TOPIC):
        relay.announce(n, salt=salt)
    assert not relay.announce(FAKES[0], public=True).stored
