"""Original seeders bid for slots when a downloader raises the alarm, and do not compete with each other."""

import pytest

from lab.rigs import throng as rig
from lab.rigs.floods import TRIES_PER_SECOND
from lab.rigs.throng import SeederCrowd
from lanternfish.rendezvous import proof_of_work
from lanternfish.rendezvous.relay import descriptor_store

IDLE = TRIES_PER_SECOND / 500  # A negligible hash rate: 0.2% of one core.


@pytest.fixture(autouse=True)
def small_topics(monkeypatch):
    monkeypatch.setattr(descriptor_store, "MAX_DESCRIPTORS_PER_TOPIC", 12)
    monkeypatch.setattr(rig, "INCOMPLETE_SEEDERS", 4)


def test_more_original_seeders_than_slots_compute_few_proofs_and_are_all_found():
    with SeederCrowd.of(16, relays=8) as throng:
        throng.tries_per_second(proof_of_work.POW_SALT_PERIOD_S / 2)
        assert throng.tries_per_second(proof_of_work.POW_SALT_PERIOD_S) < IDLE
        assert throng.known_to_a_reader((60,)) == [(16, 4)]


@pytest.mark.slow
def test_original_seeders_bid_during_an_alarm_and_stop_when_it_ends():
    with SeederCrowd.of(24, relays=8) as throng:
        throng.tries_per_second(30)
        throng.raise_alarm(60)
        assert throng.tries_per_second(60) > 10 * IDLE
        throng.tries_per_second(3 * proof_of_work.POW_SALT_PERIOD_S)
        assert throng.tries_per_second(2 * proof_of_work.POW_SALT_PERIOD_S) < IDLE
