from types import SimpleNamespace

from lanternfish.swarm.download.connection import PeerState
from lanternfish.swarm.download.flood_alarm import EARLIEST, ENOUGH_TRIED, FloodAlarm
from lanternfish.swarm.download.stall_recovery import FLOWING_CHUNKS, TRIAL_TIME


class Idle(SimpleNamespace):
    __hash__ = object.__hash__


def test_it_rings_only_when_many_peers_were_tried_in_vain_and_stops_when_chunks_flow():
    alarm, peers = FloodAlarm(0), [PeerState(None) for _ in range(200)]
    connection = Idle(peer=peers[0], opened_at=0, delivered=0)
    assert not alarm.rings(peers, [connection], 100)  # as behind a cut, where nobody can be invited
    for peer in peers[:ENOUGH_TRIED]:
        alarm.note_trial(peer, 100)
    assert not alarm.rings(peers, [connection], 100 + TRIAL_TIME - 1)
    assert alarm.rings(peers, [connection], 100 + TRIAL_TIME + 1)
    connection.delivered = FLOWING_CHUNKS
    assert not alarm.rings(peers, [connection], 110)
    assert not alarm.rings(peers, [connection], 110 + 2 * EARLIEST)


def test_it_rings_when_the_ring_names_nobody():
    assert not FloodAlarm(0).rings([], [], EARLIEST - 1)
    assert FloodAlarm(0).rings([], [], EARLIEST)
