from types import SimpleNamespace
from unittest.mock import MagicMock, Mock

from lanternfish.swarm.download import stall_recovery
from lanternfish.swarm.download.connection import PeerState
from lanternfish.swarm.download.connection_state import ConnectionState
from lanternfish.swarm.download.stall_recovery import (
    MIN_PROGRESS_CHUNKS,
    PEER_TRIAL_TIMEOUT_S,
    PEERS_TRIED_BEFORE_ALARM,
    RAISE_FLOOD_ALARM_AFTER_S,
    STALLED_AFTER_S,
    StallRecovery,
)


class Idle(SimpleNamespace):
    __hash__ = object.__hash__


class Alarm(StallRecovery):
    """With a retry budget that lets it invite nobody."""

    def __init__(self) -> None:
        circuits = SimpleNamespace(build_delay_s=lambda now: 1.0)
        super().__init__(None, circuits, 0, invite=None, on_unanswered=None)

    def rings(self, peers, connections, now):
        self.check_for_stall(peers, connections, now)
        return self.alarmed


def test_it_rings_only_when_many_peers_were_tried_in_vain_and_stops_when_chunks_flow():
    alarm, peers = Alarm(), [PeerState(SimpleNamespace(complete=True)) for _ in range(200)]
    connection = Idle(peer=peers[0], opened_at=0, delivered=0, state=ConnectionState.SUSPECT)
    assert not alarm.rings(peers, [connection], 100)  # as behind a cut, where nobody can be invited
    for peer in peers[:PEERS_TRIED_BEFORE_ALARM]:
        alarm.record_peer_trial(peer, 100)
    assert not alarm.rings(peers, [connection], 100 + PEER_TRIAL_TIMEOUT_S - 1)
    assert alarm.rings(peers, [connection], 100 + PEER_TRIAL_TIMEOUT_S + 1)
    connection.delivered = MIN_PROGRESS_CHUNKS
    assert not alarm.rings(peers, [connection], 110)
    assert not alarm.rings(peers, [connection], 110 + 2 * RAISE_FLOOD_ALARM_AFTER_S)


def test_it_rings_when_the_ring_names_nobody():
    assert not Alarm().rings([], [], RAISE_FLOOD_ALARM_AFTER_S - 1)
    assert Alarm().rings([], [], RAISE_FLOOD_ALARM_AFTER_S)


def test_the_search_starts_slowly_with_complete_peers_and_then_speeds_up(monkeypatch):
    monkeypatch.setattr(stall_recovery, "RendezvousCircuit", MagicMock())
    circuits = Mock(**{"build_delay_s.return_value": 0, "budget.is_backing_off.return_value": False})
    recovery = StallRecovery(Mock(), circuits, 0, invite=Mock(), on_unanswered=None)
    peers = [PeerState(Mock(complete=number >= 195)) for number in range(200)]
    for second in range(7):
        recovery.check_for_stall(peers, [], STALLED_AFTER_S + second + 0.01)
    tried = sorted((peer for peer in peers if peer.tried_at > 0), key=lambda peer: peer.tried_at)
    assert sum(peer.tried_at < STALLED_AFTER_S + 2 for peer in tried) <= 3
    assert len(tried) >= 50
    assert all(peer.descriptor.complete for peer in tried[:3])


def test_chunks_that_are_never_verified_do_not_keep_the_alarm_from_ringing():
    alarm, peers = Alarm(), [PeerState(SimpleNamespace(complete=True)) for _ in range(2)]
    connection = Idle(peer=peers[0], opened_at=0, delivered=0, state=ConnectionState.ACTIVE)

    def rings_during(seconds: range) -> bool:
        for second in seconds:
            connection.delivered += MIN_PROGRESS_CHUNKS
            alarm.rings(peers, [connection], second)
        return alarm.alarmed

    assert not rings_during(range(50))
    assert rings_during(range(50, 100))
    alarm.on_verified()
    assert not rings_during(range(100, 150))


def test_earlier_peers_are_left_to_their_turns_while_a_connection_that_seems_sound_withholds(monkeypatch):
    monkeypatch.setattr(stall_recovery, "RendezvousCircuit", MagicMock())
    circuits = Mock(**{"build_delay_s.return_value": 0, "budget.is_backing_off.return_value": False})
    recovery = StallRecovery(Mock(), circuits, 0, invite=Mock(), on_unanswered=None)
    earlier = [PeerState(Mock(complete=True), last_rate=50) for _ in range(20)]
    untried = PeerState(Mock(complete=True))
    withholder = Idle(peer=PeerState(Mock()), opened_at=0, delivered=1000, state=ConnectionState.ACTIVE)
    withholder.peer.connections.append(withholder)
    for second in range(60):
        recovery.check_for_stall([withholder.peer, *earlier, untried], [withholder], second)
    assert [peer for peer in [*earlier, untried] if peer.tried_at > 0] == [untried]
