from types import SimpleNamespace

from lanternfish.swarm.download.connection import Supplier
from lanternfish.swarm.download.flood_alarm import EARLIEST, ENOUGH_TRIED, Alarm
from lanternfish.swarm.download.stall_recovery import FLOWING_CHUNKS, TRIAL_TIME


class Idle(SimpleNamespace):
    __hash__ = object.__hash__


def test_it_rings_only_when_many_peers_were_tried_in_vain_and_stops_when_chunks_flow():
    alarm, suppliers = Alarm(0), [Supplier(None) for _ in range(200)]
    feed = Idle(supplier=suppliers[0], opened_at=0, delivered=0)
    assert not alarm.rings(suppliers, [feed], 100)  # as behind a cut, where nobody can be invited
    for supplier in suppliers[:ENOUGH_TRIED]:
        alarm.note_trial(supplier, 100)
    assert not alarm.rings(suppliers, [feed], 100 + TRIAL_TIME - 1)
    assert alarm.rings(suppliers, [feed], 100 + TRIAL_TIME + 1)
    feed.delivered = FLOWING_CHUNKS
    assert not alarm.rings(suppliers, [feed], 110)
    assert not alarm.rings(suppliers, [feed], 110 + 2 * EARLIEST)


def test_it_rings_when_the_ring_names_nobody():
    assert not Alarm(0).rings([], [], EARLIEST - 1)
    assert Alarm(0).rings([], [], EARLIEST)
