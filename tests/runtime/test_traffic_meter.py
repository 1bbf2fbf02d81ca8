import calendar
import contextlib

import pytest

from lanternfish.runtime import EventLoopDriver, Home, UdpSockets
from lanternfish.runtime.traffic_meter import DATAGRAM_BYTES, TrafficMeter

LAST_MINUTE_OF_A_YEAR = calendar.timegm((2030, 12, 31, 23, 59, 0))


@pytest.fixture
def metered(tmp_path):
    """Makes meters in one home, on drivers whose turns the test takes by hand."""
    with contextlib.ExitStack() as stack:

        def make(datagrams_allowed):
            driver = EventLoopDriver(UdpSockets(), Home(tmp_path).open_saved_state("user"))
            stack.callback(driver.close)
            start = driver.now()
            driver.host.unix_offset = LAST_MINUTE_OF_A_YEAR - start
            changes = []
            meter = TrafficMeter(
                driver, Home(tmp_path), "user", datagrams_allowed * DATAGRAM_BYTES, changes.append
            )

            def turn(seconds):
                driver.host.timers.fire_due_timers(start + seconds)
                while driver.host.jobs:
                    job = driver.host.jobs.pop()
                    job.done(job.work(), start + seconds)

            return meter, driver.udp, turn, changes

        yield make


def test_both_directions_count_and_the_new_month_starts_afresh(metered):
    meter, udp, turn, changes = metered(100)
    udp.sent, udp.received = 50, 49
    turn(15)
    assert not meter.spent
    udp.received += 1
    turn(16)
    assert meter.spent
    assert meter.quota_renews_in_s(changes[0]) == pytest.approx(44)
    turn(61)
    assert (meter.spent, meter.bytes_used_this_month, len(changes)) == (False, 0, 2)


def test_the_count_outlasts_a_restart_and_is_shared_between_processes(metered):
    first, first_udp, first_turn, _ = metered(100)
    second, second_udp, second_turn, _ = metered(100)
    first_udp.sent = second_udp.sent = 60
    first_turn(15)
    second_turn(15)
    second_turn(16)
    assert second.spent
    first_udp.sent += 5
    first.close()
    restarted, *_ = metered(100)
    assert restarted.spent
    assert restarted.bytes_used_this_month == 125 * DATAGRAM_BYTES
