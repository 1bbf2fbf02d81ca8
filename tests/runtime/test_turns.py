"""The event loop's turns, on a clock that moves only a little unless the loop sleeps."""

import socket
from collections import deque
from random import Random
from unittest.mock import Mock

from lanternfish.host import Host
from lanternfish.link import FlowQueue, Links
from lanternfish.link.encrypted.report_batch import MAX_BATCHED_REPORTS, REPORT_BATCH_S, ReportBatch
from lanternfish.link.scheduling.uplink import CellTransmitter
from lanternfish.runtime.interpreter_lock import BULK_DATAGRAMS_PER_S
from lanternfish.runtime.pauses import LoopPauseLog
from lanternfish.runtime.turns import Turns


class Machine(CellTransmitter):
    """Stands in for the clock, the sockets and one link."""

    def __init__(self):
        super().__init__()
        self.is_open, self.now = True, 0.0
        self.sockets, self.sent, self.received = {}, 0, 0
        self.can_try_segments = False

    def clock(self):
        self.now += 1e-5
        return self.now

    def sleep(self, seconds):
        self.now += seconds

    def transmit(self, head, body, now):
        self.sent += 1
        self.now += 5e-6


def test_a_sender_that_has_more_than_a_turn_takes_does_not_rest():
    """Resting after every 192 cells would let through at most 96,000 cells a second."""
    host, machine, totals = Host(Random(1)), Machine(), []
    flow_queue = FlowQueue(Links(host, ceiling=1e10).uplink, machine, 1)
    flow_queue.source = lambda now: b""
    flow_queue.wake(0)
    turns = Turns(host, machine, LoopPauseLog(host), deque(), Mock(), machine.clock, machine.sleep)
    host.timer(lambda now: totals.append(machine.sent), 0.3)
    host.timer(turns.halt, 0.4)
    with socket.socket(type=socket.SOCK_DGRAM) as wakeup:
        turns.run(Mock(), wakeup)
    assert host.turn and (machine.sent - totals[0]) / 0.1 > 150_000


def test_a_busy_relay_reads_every_report_within_the_batch_time_and_holds_only_so_many():
    host, reader = Host(Random(1)), Mock()
    host.turn = 0.004
    batch = ReportBatch(host, reader, True)
    batch.add_echo(("link", 0.9, 7, 12, 1.0), 1.0)
    assert not reader.on_echo.called
    host.timers.fire_due_timers(1.0 + REPORT_BATCH_S)
    reader.on_echo.assert_called_once_with("link", 0.9, 7, 12, 1.0, 1.0 + REPORT_BATCH_S)
    for number in range(1000):
        batch.add_timestamp(("link", 12, 0.0, 0, number, number, 2.0), 2.0)
    assert 1000 - MAX_BATCHED_REPORTS < reader.on_timestamp.call_count < 1000
    host.timers.fire_due_timers(2.0 + REPORT_BATCH_S)
    assert [call.args[4] for call in reader.on_timestamp.call_args_list] == list(range(1000))


def test_only_a_user_with_bulk_traffic_lengthens_the_slices_of_the_interpreters_lock():
    for is_reachable in False, True:
        host, machine, rates = Host(Random(1)), Machine(), []
        host.is_reachable, machine.sent = is_reachable, 10_000
        turns = Turns(host, machine, LoopPauseLog(host), deque(), Mock(), machine.clock, machine.sleep)
        turns.share_lock, machine.now = rates.append, 0
        host.timer(lambda now, machine=machine: machine.sleep(0.3), 0)
        host.timer(turns.halt, 0.2)
        with socket.socket(type=socket.SOCK_DGRAM) as wakeup:
            turns.run(Mock(), wakeup)
        assert (rates[-1] > BULK_DATAGRAMS_PER_S) != is_reachable
