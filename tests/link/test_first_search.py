"""A new seeder's search for the rate of its uplink."""

from lab import MBIT
from lab.rigs.link import LinkTestbed


def search(mbit):
    """Returns the seconds of the line that went unused, and the longest queue in the modem."""
    bed = LinkTestbed(rtt=0.03)
    user, longest_s = bed.user(up=mbit * MBIT, buffer=1), 0.0
    for _ in range(3):
        bed.bulk(user, bed.relay(1000))
    for _ in range(150):
        bed.run(0.02)
        longest_s = max(longest_s, user.up.delay(bed.now))
    return bed.now - user.up.bytes / (mbit * MBIT), longest_s


def test_a_fast_line_with_short_round_trips_is_soon_in_use():
    unused_s, queue_s = search(150)
    assert unused_s < 1.6 and queue_s < 0.3


def test_a_slow_line_is_searched_gently():
    assert search(8)[1] < 0.2
