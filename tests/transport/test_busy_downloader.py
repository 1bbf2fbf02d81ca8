"""A download whose own processor is the bottleneck."""

import math
from random import Random
from unittest.mock import Mock

import pytest

from lanternfish.host import Host
from lanternfish.link.lines.line import Reading
from lanternfish.transport import DownlinkAllocator


def budget_after(*phases):
    """Each phase lasts three seconds, and has a rate of cells, a load and a loss."""
    host, now = Host(Random(1)), 0.0
    downlink = DownlinkAllocator(host, lambda now: Reading(now, 0.0, 0.0, loss))
    downlink.add_connection(member := Mock(rtt=0.01, loss=0.0, is_background=lambda: False))
    for member.rate, host.load, loss in phases:  # noqa: B007
        for _ in range(30):
            member.heard_at = now = now + 0.101
            downlink.arrived += round(0.101 * member.rate)
            downlink.max_rate(member, now)
            host.timers.fire_due_timers(now)
    return downlink.budget


def test_the_budget_is_what_the_loop_could_handle():
    assert budget_after((40_000, 0.8, 0.0)) == pytest.approx(50_000, rel=0.01)


def test_neither_an_idle_loop_nor_one_that_is_busy_with_other_work_sets_a_budget():
    assert budget_after((40_000, 0.5, 0.0)) == budget_after((2000, 1.0, 0.0)) == math.inf


def test_the_losses_of_a_saturated_loop_do_not_outlast_it_as_a_lines_would():
    assert budget_after((40_000, 1.0, 0.2), (40_000, 0.5, 0.0)) == math.inf
    assert budget_after((40_000, 0.5, 0.2), (40_000, 0.5, 0.0)) < 60_000
