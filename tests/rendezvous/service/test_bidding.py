"""Origins work for their places when a reader needs them to, and not against each other."""

import pytest

from lab.rigs import throng as rig
from lab.rigs.floods import TRIES_PER_SECOND
from lab.rigs.throng import SeederCrowd
from lanternfish.rendezvous import proof_of_work
from lanternfish.rendezvous.relay import descriptor_store

IDLE = TRIES_PER_SECOND / 500  # of one core


@pytest.fixture(autouse=True)
def small_topics(monkeypatch):
    monkeypatch.setattr(descriptor_store, "MAX_SLOTS_PER_TOPIC", 12)
    monkeypatch.setattr(rig, "INCOMPLETE_SEEDERS", 4)


def test_more_origins_than_slots_do_next_to_no_work_and_all_become_known():
    with SeederCrowd.of(16, relays=8) as throng:
        throng.tries_per_second(proof_of_work.SALT_PERIOD_S / 2)
        assert throng.tries_per_second(proof_of_work.SALT_PERIOD_S) < IDLE
        assert throng.known_to_a_reader((60,)) == [(16, 4)]


@pytest.mark.slow
def test_an_alarm_sets_them_to_work_and_they_stop_when_it_does():
    with SeederCrowd.of(24, relays=8) as throng:
        throng.tries_per_second(30)
        throng.raise_alarm(60)
        assert throng.tries_per_second(60) > 10 * IDLE
        throng.tries_per_second(3 * proof_of_work.SALT_PERIOD_S)
        assert throng.tries_per_second(2 * proof_of_work.SALT_PERIOD_S) < IDLE
