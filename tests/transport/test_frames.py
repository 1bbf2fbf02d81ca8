import contextlib

import pytest
from hypothesis import given
from hypothesis import strategies as st

from lanternfish.transport import MAX_UPSTREAM_MESSAGE_BYTES, frames
from lanternfish.transport.frames import Ack
from lanternfish.transport.upstream import (
    UPSTREAM_WINDOW_CELLS,
    UPSTREAM_WINDOW_MESSAGES,
    UpstreamReorderBuffer,
    UpstreamSendQueue,
)
from lanternfish.wire import Malformed


def test_the_vectors_of_the_specification():
    assert frames.encode_frame_header(frames.DATA, 32, 0.512, 1.024, 259).hex() == "0a90a003"
    ack = Ack(False, 2.0, 10, b"\x03\xdf", ((9, 1.99),), 500, 3, (b"hi",))
    vector = "00 00000000001e8480 0000000a 5fd0 01 00000003 01 00000009 00002710 0002 6869 0002 03df"
    assert ack.encode() == bytes.fromhex(vector).ljust(frames.FRAME_PLAINTEXT_SIZE, b"\0")
    assert Ack.parse(ack.encode()) == ack


def test_the_bitmap_gives_up_its_oldest_bits_to_a_long_message():
    bitmap = bytes(range(256)) * 2
    marks = tuple((number, 1.0) for number in range(frames.MAX_ARRIVAL_TIMES_PER_ACK))
    encoded = Ack(
        True, 2.0, 9000, bitmap, marks, 0, 0, (bytes(frames.MESSAGE_BYTES_PER_ACK_FRAME - 2),)
    ).encode()
    assert len(encoded) == frames.FRAME_PLAINTEXT_SIZE
    assert Ack.parse(encoded).bitmap == bitmap[-192:]
    assert frames.MESSAGE_BYTES_PER_ACK_FRAME >= 2 + MAX_UPSTREAM_MESSAGE_BYTES


@given(st.binary(max_size=200))
def test_junk_is_at_worst_malformed(junk):
    with contextlib.suppress(Malformed):
        Ack.parse(junk)


def test_a_message_too_long_for_any_cell_is_our_own_bug():
    with pytest.raises(ValueError, match="does not fit"):
        UpstreamSendQueue().add(bytes(MAX_UPSTREAM_MESSAGE_BYTES + 1))


def test_what_was_never_sent_cannot_be_confirmed():
    outbox = UpstreamSendQueue()
    outbox.add(b"first")
    outbox.batches_to_send()
    outbox.add(b"second")
    assert not outbox.apply_confirmation(2)
    assert outbox.apply_confirmation(1)
    assert outbox.batches_to_send() == [(1, (b"second",))]


def test_a_seeder_holds_little_behind_a_message_that_never_comes():
    inbox = UpstreamReorderBuffer()
    for number in range(1, 2 * UPSTREAM_WINDOW_MESSAGES):
        assert inbox.insert_and_pop_ready(number, [bytes(MAX_UPSTREAM_MESSAGE_BYTES)]) == []
    assert 1 < len(inbox.insert_and_pop_ready(0, [b""])) <= UPSTREAM_WINDOW_CELLS + 2


@pytest.mark.parametrize("max_rate", [-1.0, float("-inf")])
def test_a_negative_max_rate_is_malformed(max_rate):
    with pytest.raises(Malformed):
        Ack.parse(Ack(False, 2.0, 10, b"", (), max_rate, 0, ()).encode())


@pytest.mark.parametrize(
    ("wanted", "sent"), [(1.5, 1), (80, 80), (95, 80), (96, 96), (200, 192), (9999, 320)]
)
def test_a_header_carries_the_widest_spacing_that_is_not_too_wide(wanted, sent):
    header = frames.encode_frame_header(frames.PONG, frames.round_spacing_down(wanted), 1, 1, 0)
    assert frames.decode_spacing(header[0]) == sent and header[0] >> 4 & 7 == frames.PONG
