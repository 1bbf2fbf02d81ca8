import pytest
from hypothesis import given
from hypothesis import strategies as st

from lanternfish.wire import Malformed, Reader, sizes
from lanternfish.wire.reader import length_prefixed


def test_fields_are_read_in_order_and_big_endian():
    reader = Reader(bytes.fromhex("0102 0003 616263 ff 7a"))
    assert (reader.uint(2), reader.read_length_prefixed(), reader.take(1), reader.remaining) == (
        258,
        b"abc",
        b"\xff",
        1,
    )
    assert (reader.read_remaining(), reader.read_remaining()) == (b"z", b"")


@given(st.lists(st.binary(max_size=300)), st.integers(0, 20))
def test_sized_fields_survive_padding(fields, padding):
    reader = Reader(b"".join(map(length_prefixed, fields)) + bytes(padding))
    assert [reader.read_length_prefixed() for _ in fields] == fields
    assert reader.remaining == padding


@given(st.binary(max_size=300), st.data())
def test_a_field_cut_anywhere_is_malformed(field, data):
    encoded = length_prefixed(field)
    with pytest.raises(Malformed):
        Reader(encoded[: data.draw(st.integers(0, len(encoded) - 1))]).read_length_prefixed()


def test_a_cell_fits_the_promised_mtu_under_ipv6():
    assert sizes.CELL_SIZE + 40 + 8 <= 1280


def test_a_parcel_has_room_for_a_piece_and_its_proof():
    assert sizes.MAX_PARCEL_BYTES >= 256 * 1024 + (16 + 64) * 32
