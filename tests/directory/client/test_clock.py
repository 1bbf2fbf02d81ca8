"""A node takes the time from the signed list when, and only when, the list proves its own clock wrong."""

import pytest

from lab import Weather
from lab.rigs.directory import Federation, directory_client
from lab.simulator import UNIX_TIME_AT_START
from lanternfish.directory.periods import DAY, HOUR, MINUTE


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
