from collections import Counter

import pytest

from lanternfish.link.sources import SharedRation, netblock_of


def test_ipv6_addresses_are_counted_by_subscriber():
    assert netblock_of(("2001:db8::1", 1)) == netblock_of(("2001:db8::ffff:2", 2))
    assert netblock_of(("2001:db8::1", 1)) == netblock_of(("2001:db8:0:ffff::1", 1))
    assert netblock_of(("2001:db8::1", 1)) != netblock_of(("2001:db8:1::1", 1))
    assert netblock_of(("::ffff:192.0.2.1", 1)) == netblock_of(("192.0.2.1", 2))


@pytest.mark.parametrize("flooders", [1, 3, 20])
def test_a_ration_serves_a_modest_source_during_a_flood_and_everybody_after_it(flooders):
    ration, served = SharedRation(64), Counter()
    for tick in range(4000):
        for number in range(flooders):
            served["flood"] += ration.try_take(f"flooder {number}", 100, tick / 200)
        if tick >= 200 and tick % 200 == 0:
            served["modest"] += ration.try_take("modest", 100, tick / 200)
    assert served["modest"] == 19
    assert 1900 < served.total() <= 2064
    assert all(ration.try_take("flooder 0", 100, 25) for _ in range(32))
