"""When some of a downloader's connections fail, the seeder lets the others take over their rate at once."""

from unittest.mock import Mock

import pytest

from lanternfish.swarm.upload.seeding import UPLOAD_REVIEW_INTERVAL_S, Seeder
from lanternfish.transport.backlog import BacklogCongestionController
from lanternfish.transport.congestion import DeliverySample

RATE = 60  # Each connection's chunks per second before the failure.


def connection(token: bytes, missed_acks: float) -> Mock:
    return Mock(
        token=token,
        is_failing=False,
        delivery_fraction=None,
        newly_sent_chunks=RATE * UPLOAD_REVIEW_INTERVAL_S,
        **{"missed_acks.return_value": missed_acks},
    )


@pytest.mark.parametrize("is_uplink_full", [True, False])
def test_survivors_are_offered_their_downloaders_share_of_a_full_uplink_once(is_uplink_full):
    survivors, failed = [connection(b"a", 0) for _ in range(2)], [connection(b"a", 3) for _ in range(4)]
    stranger, seeder = connection(b"b", 0), Seeder(Mock(), Mock())
    seeder._connections = dict.fromkeys([*survivors, *failed, stranger])
    seeder._is_uplink_full = is_uplink_full
    for now in 1, 2:
        seeder._set_weights(now)
    for survivor in survivors:
        assert [call.args for call in survivor.expect_rate.mock_calls] == [(3 * RATE, 1)] * is_uplink_full
    assert not any(each.expect_rate.called for each in [*failed, stranger])


@pytest.mark.parametrize("delay_per_cell_s", [0, 0.01])
def test_the_offer_is_taken_only_on_a_path_that_shows_no_queue(delay_per_cell_s):
    controller, samples = BacklogCongestionController(2 * RATE, 0.5), []
    for number in range(1, 41):
        controller.on_cell_sent(sent := number / RATE)
        arrived = sent + 0.25 + number * delay_per_cell_s
        samples.append(DeliverySample(ordinal=number, received=number, sent=sent, arrived=arrived))
    controller.on_acknowledged(samples, 0.5, 1.5)
    controller.expect_rate(5 * RATE)
    assert (controller.rate == 5 * RATE) == (not delay_per_cell_s)
