"""The flood alarm, and the search for a working peer that precedes it."""

from unittest.mock import Mock

from lanternfish.swarm.download.connection import PeerState
from lanternfish.swarm.download.connection_state import ConnectionState
from lanternfish.swarm.download.progress import (
    MIN_PROGRESS_CHUNKS,
    PEERS_TRIED_BEFORE_ALARM,
    RAISE_FLOOD_ALARM_AFTER_S,
    STALLED_AFTER_S,
    TRIED_IN_VAIN_AFTER_S,
    ProgressWatch,
)


class Alarm(ProgressWatch):
    def rings(self, known_peers, connections, now):
        self.update(known_peers, connections, now)
        return self.alarmed


def test_it_rings_only_when_many_peers_were_tried_in_vain_and_stops_when_chunks_flow():
    alarm, connection = Alarm(0), Mock(opened_at=0, delivered=0)
    assert not alarm.rings(200, [connection], 100)  # as behind a cut, where nobody can be invited
    for _ in range(PEERS_TRIED_BEFORE_ALARM):
        alarm.on_tried(PeerState(None), 100)
    assert not alarm.rings(200, [connection], 100 + TRIED_IN_VAIN_AFTER_S - 1)
    assert alarm.rings(200, [connection], 100 + TRIED_IN_VAIN_AFTER_S + 1)
    connection.delivered = MIN_PROGRESS_CHUNKS
    assert not alarm.rings(200, [connection], 110)
    assert not alarm.rings(200, [connection], 110 + 2 * RAISE_FLOOD_ALARM_AFTER_S)


def test_with_no_retry_budget_nobody_is_invited_and_only_real_trials_ring_it(rig, connect):
    rig.circuits.budget.is_backing_off.return_value = True
    rig.circuits.build_delay_s.return_value = 1.0
    peers, dialler = [rig.announce_seeder(key) for key in range(200)], rig.pool.dialler
    connection = rig.add(connect(0, peers[0], new=True))
    connection.state = ConnectionState.SUSPECT

    def rings(now):
        dialler.review(True, now)
        assert not dialler.calls
        return dialler.lookup.flood_alarm_raised

    assert not rings(100)
    for peer in peers[:PEERS_TRIED_BEFORE_ALARM]:
        dialler.progress.on_tried(peer, 100)
    assert not rings(100 + TRIED_IN_VAIN_AFTER_S - 1)
    assert rings(100 + TRIED_IN_VAIN_AFTER_S + 1)
    connection.delivered = MIN_PROGRESS_CHUNKS
    assert not rings(110)
    assert not rings(110 + 2 * RAISE_FLOOD_ALARM_AFTER_S)


def test_it_rings_when_the_ring_names_nobody():
    assert not Alarm(0).rings(0, [], RAISE_FLOOD_ALARM_AFTER_S - 1)
    assert Alarm(0).rings(0, [], RAISE_FLOOD_ALARM_AFTER_S)


def test_the_search_starts_slowly_with_complete_peers_and_then_speeds_up(rig):
    for key in range(200):
        rig.announce_seeder(key, complete=key >= 195)
    made = rig.trials(range(int(STALLED_AFTER_S) + 7))
    assert sum(now < STALLED_AFTER_S + 2 for now, _ in made) <= 3
    assert len({peer for _, peer in made}) >= 50
    assert all(peer.descriptor.complete for _, peer in made[:3])


def test_chunks_that_are_never_verified_do_not_keep_the_alarm_from_ringing():
    alarm, connection = Alarm(0), Mock(opened_at=0, delivered=0)

    def rings_during(seconds: range) -> bool:
        for second in seconds:
            connection.delivered += MIN_PROGRESS_CHUNKS
            alarm.rings(2, [connection], second)
        return alarm.alarmed

    assert not rings_during(range(50))
    assert rings_during(range(50, 100))
    alarm.on_verified(100)
    assert not rings_during(range(100, 150))


def test_earlier_peers_are_left_to_their_turns_while_a_connection_that_seems_sound_withholds(rig, connect):
    for key in range(20):
        rig.announce_seeder(key, is_untried=False, visits=1)
    untried = rig.announce_seeder()
    rig.add(connect(50, rig.announce_seeder("withholder")))
    assert [peer for _, peer in rig.trials(range(60))] == [untried]
