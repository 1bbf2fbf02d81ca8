"""One source cannot use up the answers that a relay gives to CREATE cells that are repeated or refused."""

import pytest

from lab import MBIT
from lab.rigs.onion import CircuitTestbed
from lanternfish.link import CellKind
from lanternfish.onion import CloseReason
from tests.relay.test_circuit_table import neighbours


def flood(bed, cells):
    """Makes the testbed's user send `cells()` to the first relay 500 times a second."""
    link = bed.user.links.connect(bed.relays[0].address, bed.relays[0].key, bed.sim.now)

    def send(now):
        link.send(CellKind.CREATE, *cells(), now)
        bed.user.host.timer(send, now + 0.002)

    bed.user.host.timer(send, bed.sim.now)
    bed.sim.run(3)


def test_a_user_is_told_that_a_relay_is_busy_although_another_floods_it():
    bed = CircuitTestbed(relays=1, upload=5 * MBIT)
    bed.machines[0].node.circuit_table.drain(bed.sim.now)
    flood(bed, lambda: (bed.sim.random.randrange(1, 1 << 20), b""))
    user = bed.add_user("other")
    user.links.connect(bed.relays[0].address, bed.relays[0].key, bed.sim.now)
    bed.sim.run(2)
    for _ in range(10):
        attempt = bed.begin(path=(0,), user=user)
        bed.sim.run(0.53)
        assert attempt.why is CloseReason.BUSY


@pytest.mark.parametrize(
    ("flooder_is_relay", "other_is_relay"),
    [
        (False, False),
        (False, True),
        (True, False),
        pytest.param(
            True,
            True,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="all relays are one source"),
        ),
    ],
)
def test_a_repeated_create_is_answered_although_another_source_floods(flooder_is_relay, other_is_relay):
    table, (flooder, other) = neighbours(2)
    flooder.neighbour_key = other.neighbour_key = b""
    table._links.is_relay = {flooder.address: flooder_is_relay, other.address: other_is_relay}.get
    answered = 0
    for tick in range(10_000):
        table.allows_repeat(flooder, tick / 1000)
        if tick % 500 == 499:
            answered += table.allows_repeat(other, tick / 1000)
    assert answered == 20
