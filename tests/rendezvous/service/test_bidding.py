"""Original seeders bid for slots when a downloader raises the alarm, and do not compete with each other."""

import pytest

from lab.rigs import throng as rig
from lab.rigs.floods import TRIES_PER_SECOND, newcomer_waits
from lab.rigs.throng import SeederCrowd
from lanternfish.rendezvous import proof_of_work
from lanternfish.rendezvous.relay import descriptor_store
from lanternfish.rendezvous.service import SeederListener
from lanternfish.rendezvous.service.copy_turns import COPY_TURN_INTERVAL_S, CopyTurns
from tests.open_bugs import open_bug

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


@pytest.mark.slow
def test_a_strangers_bids_do_not_hide_the_only_seeder_if_that_is_a_finished_download(monkeypatch):
    offer = SeederListener.offer

    def offer_as_a_copy(self, uri, complete, now, **options):
        offered = offer(self, uri, False, now, **options)
        offered.set_complete(complete, now)
        return offered

    monkeypatch.undo()
    monkeypatch.setattr(SeederListener, "offer", offer_as_a_copy)
    assert newcomer_waits("early announcements", seed=1) < 60


@pytest.mark.parametrize("patience_fraction", [0, 0.5, 1])
@pytest.mark.parametrize("has_readers", [False, True])
def test_a_copy_competes_for_a_fifth_of_the_time_at_most_whoever_reads_it(has_readers, patience_fraction):
    turns, running = CopyTurns(patience_fraction), []
    for now in range(24_000):
        if has_readers:
            turns.found_at = now
        turns.begin_if_due(now)
        running.append(turns.is_running(now))
    assert running.index(True) == has_readers * patience_fraction * COPY_TURN_INTERVAL_S
    assert 0.1 <= sum(running) / len(running) <= 0.2


@open_bug("hot_topic_hides_a_new_seeder")
def test_a_copy_competes_as_soon_as_a_reader_needs_it():
    turns = CopyTurns(0)
    for now in 0, 180:  # A false alarm comes first, and looks the same as the reader's.
        turns.begin_if_due(now)
    assert turns.is_running(180)
