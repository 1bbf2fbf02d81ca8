"""More demand never means less done, and a reader never drowns in its own requests."""

import pytest

from lab.rigs.crowds import Crowd, blames_udp, relays_contacted, throttled_readers
from tests.open_bugs import open_bug

pytestmark = pytest.mark.slow

GUARDS_WITH_RESERVES = 6


def assert_worked_off(crowd, readers, arriving_s, limit_s):
    crowd.arrive(readers, arriving_s)
    crowd.world.sim.run(limit_s / 2)
    assert crowd.saved > readers / 8  # A jam is dear to simulate, so the test ends at the first sign of one.
    crowd.world.sim.run(limit_s / 2)
    assert crowd.saved == readers
    assert not any(map(blames_udp, crowd.readers))


@open_bug("crowd_jams_the_guards_with_its_own_retries")
def test_a_crowd_at_guards_with_narrow_lines_is_worked_off():
    with Crowd.at_narrow_guards(seed=1) as crowd:
        assert_worked_off(crowd, readers=320, arriving_s=40, limit_s=120)


@open_bug("slow_guards_never_work_off_a_crowd")
def test_a_crowd_at_guards_that_are_short_of_processor_time_is_worked_off():
    with Crowd.at_starved_guards(seed=1) as crowd:
        assert_worked_off(crowd, readers=160, arriving_s=20, limit_s=165)


def test_such_guards_can_serve_as_many_readers_in_that_time_if_they_come_eight_at_a_time():
    with Crowd.at_starved_guards(seed=1) as crowd:
        crowd.come_in_turn(160, at_a_time=8)
        crowd.world.sim.run_until(lambda: crowd.saved == 160, 165, step=1)


@pytest.mark.parametrize(
    "buffer_s", [0.3, pytest.param(8.0, marks=open_bug("slow_uplink_drowns_in_its_own_retries"))]
)
def test_readers_with_a_throttled_uplink_finish_and_contact_no_spare_guard(buffer_s):
    world, readers = throttled_readers(seed=1, buffer_s=buffer_s)
    world.sim.run(150)
    assert all(reader.saved_at for reader in readers)
    assert not any(map(blames_udp, readers))
    assert max(len(relays_contacted(world, reader)) for reader in readers) <= GUARDS_WITH_RESERVES
