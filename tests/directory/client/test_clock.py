"""A node takes the time from the signed list when, and only when, the list proves its own clock wrong."""

from random import Random

import pytest

from lab import Weather
from lab.rigs.directory import Federation, directory_client
from lab.simulator import UNIX_TIME_AT_START
from lanternfish.directory.client.clock import NetworkClock
from lanternfish.directory.periods import DAY, HOUR, MINUTE
from lanternfish.host import Host


def error_left(user, sim):
    return abs(directory_client(user).clock.unix_time(sim.now) - UNIX_TIME_AT_START - sim.now)


@pytest.mark.parametrize("error", [-2 * DAY, -8 * HOUR, 8 * HOUR, 2 * DAY])
def test_a_wrong_clock_is_corrected_until_somebody_sets_it_right(error):
    federation = Federation(1, Weather(rtt=0.1), testing=False).settled(HOUR)
    user, sim = federation.user(clock_error=error), federation.sim
    sim.run(MINUTE if error < 0 else 35 * MINUTE)
    assert error_left(user, sim) < 30 * MINUTE
    user.host.unix_offset -= error
    assert error_left(user, sim) < 1


def test_an_old_list_does_not_correct_a_right_clock():
    federation = Federation(1, Weather(rtt=0.1), testing=False).settled(HOUR)
    user, sim = federation.user(), federation.sim
    sim.run(MINUTE)
    user.kill()
    sim.run(30 * MINUTE)
    for authority in federation.a, federation.b, federation.c:
        authority.kill()
    sim.run(3 * HOUR)
    user.restart()
    sim.run(HOUR)
    assert error_left(user, sim) < 1


@pytest.mark.parametrize(("lists", "is_kept"), [(1, False), (3, False), (20, True)])
def test_a_clock_stays_put_back_in_an_outage_only_if_lists_had_gone_on_arriving(lists, is_kept):
    host = Host(Random(1))
    host.unix_offset = UNIX_TIME_AT_START + 3 * DAY
    clock = NetworkClock(host)
    for now in range(0, lists * 600, 600):
        clock.note_nothing_newer(now)
        clock.note_consensus(int(UNIX_TIME_AT_START + now), now)
        assert clock.error_s(now) == 3 * DAY
    assert clock.error_s(now + 2 * HOUR) == 3 * DAY  # A user who is idle has seen no outage.
    clock.note_nothing_newer(now + 2 * HOUR)
    assert clock.error_s(now + 2 * HOUR) == 3 * DAY * is_kept
