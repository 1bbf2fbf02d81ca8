from types import SimpleNamespace

from lanternfish.swarm.download.connection import PeerState
from lanternfish.swarm.download.connection_state import State
from lanternfish.swarm.download.stall_recovery import (
    ALARM_AFTER,
    ENOUGH_TRIED,
    FLOWING_CHUNKS,
    TRIAL_TIME,
    StallRecovery,
)


class Idle(SimpleNamespace):
    __hash__ = object.__hash__


class Alarm(StallRecovery):
    """With a retry budget that lets it invite nobody."""

    def __init__(self) -> None:
        circuits = SimpleNamespace(wait=lambda now: 1.0)
        super().__init__(None, circuits, 0, invite=None, on_unanswered=None)

    def rings(self, peers, connections, now):
        self.review(peers, connections, now)
        return self.alarmed


def test_it_rings_only_when_many_peers_were_tried_in_vain_and_stops_when_chunks_flow():
    alarm, peers = Alarm(), [PeerState(None) for _ in range(200)]
    connection = Idle(peer=peers[0], opened_at=0, delivered=0, state=State.SUSPECT)
    assert not alarm.rings(peers, [connection], 100)  # as behind a cut, where nobody can be invited
    for peer in peers[:ENOUGH_TRIED]:
        alarm.note_trial(peer, 100)
    assert not alarm.rings(peers, [connection], 100 + TRIAL_TIME - 1)
    assert alarm.rings(peers, [connection], 100 + TRIAL_TIME + 1)
    connection.delivered = FLOWING_CHUNKS
    assert not alarm.rings(peers, [connection], 110)
    assert not alarm.rings(peers, [connection], 110 + 2 * ALARM_AFTER)


def test_it_rings_when_the_ring_names_nobody():
    assert not Alarm().rings([], [], ALARM_AFTER - 1)
    assert Alarm().rings([], [], ALARM_AFTER)
