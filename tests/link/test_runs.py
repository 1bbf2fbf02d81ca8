"""A user whose processor is busy takes several cells from each source at a time."""

from collections import Counter
from itertools import groupby
from random import Random

from lanternfish.host import Host
from lanternfish.link import CELL_WIRE_BYTES, FlowQueue, Links
from lanternfish.link.scheduling.uplink import CELLS_PER_RUN, CellTransmitter

CELLS_PER_S = 20_000


class Recorder(CellTransmitter):
    def __init__(self):
        super().__init__()
        self.is_open, self.bodies = True, []

    def transmit(self, head, body, now):
        self.bodies.append(body)


def sent_in_second_second(load):
    host, link = Host(Random(1)), Recorder()
    host.load, uplink = load, Links(host, ceiling=CELLS_PER_S * CELL_WIRE_BYTES).uplink
    uplink.estimator.on_shaper_delay = lambda seconds, now: None  # No neighbour reports here.
    for name, weight in (b"a", 1), (b"b", 1), (b"c", 2):
        flow_queue = FlowQueue(uplink, link, name[0])
        flow_queue.source, flow_queue.weight = lambda now, name=name: name, weight
        flow_queue.wake(0)
    for step in range(2100):
        if step == 1100:
            link.bodies.clear()
        host.timers.fire_due_timers(step / 1000)
    return link.bodies


def longest_run(bodies):
    return max(len([*run]) for body, run in groupby(bodies) if body == b"a")


def test_runs_keep_the_shares_and_the_rate():
    idle, busy = sent_in_second_second(0), sent_in_second_second(0.9)
    assert longest_run(idle) == 1 and longest_run(busy) >= CELLS_PER_RUN
    assert len(busy) <= CELLS_PER_S
    for name, cells in Counter(idle).items():
        assert abs(busy.count(name) - cells) < 0.02 * cells


def test_waiting_for_the_shaper_counts_as_a_part_of_the_loops_idle_time():
    def reported_waits(load):
        host, waits = Host(Random(1)), []
        host.load, uplink = load, Links(host).uplink
        uplink.estimator.on_shaper_delay = lambda seconds, now: waits.append(seconds)
        flow_queue = FlowQueue(uplink, Recorder(), 1)
        flow_queue.source = lambda now: b""
        flow_queue.wake(0)
        host.timers.fire_due_timers(0)
        return sum(waits)

    assert reported_waits(0.75) == 4 * reported_waits(0) > 0
