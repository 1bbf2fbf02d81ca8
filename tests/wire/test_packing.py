"""Filters and packings are reversible, find the structure of raw media, and survive hostile bytes."""

import math
import subprocess
import sys
import tracemalloc
from random import Random

import pytest
from hypothesis import given
from hypothesis import strategies as st

from lanternfish.wire import Malformed, packing
from lanternfish.wire.filters import Filter

SIZE = 2**18
LAGS = st.one_of(st.integers(1, 70), st.integers(1, 2**24 - 1))
FILTERS = st.builds(
    Filter,
    st.integers(1, packing.MAX_PLANES),
    st.lists(LAGS, max_size=packing.MAX_LAGS).map(tuple),
    st.booleans(),
)


def sound(width: int, channels: int) -> bytes:
    random, loudness = Random(1), 2 ** (8 * width - 3)
    return b"".join(
        round(loudness * math.sin(at / (301 + 77 * channel)) + random.gauss(0, 2)).to_bytes(
            width, "little", signed=True
        )
        for at in range(SIZE // width // channels)
        for channel in range(channels)
    )


def picture(width: int, channels: int) -> bytes:
    """Every row has the same rough texture, so only the row above predicts a pixel."""
    random = Random(2)
    texture = [random.randrange(100) for _ in range(width * channels)]
    return bytes(texture[at % len(texture)] + random.getrandbits(1) for at in range(SIZE))


@given(FILTERS, st.one_of(st.binary(min_size=1, max_size=300), st.integers(1, 300).map(b"\xff".__mul__)))
def test_every_filter_is_reversible_and_padding_is_ignored(chosen, data):
    assert packing.unpack(packing.pack_with(chosen, 1, data) + bytes(9), len(data)) == data


def test_the_protocols_vector():
    planes = Filter(2, (2,), True).apply(bytes.fromhex("0a14 0b16 09ff 10"))
    assert b"".join(planes).hex() == "8a817e888a816b79"


@pytest.mark.parametrize("offset", [0, 1, 5])
@pytest.mark.parametrize(
    ("make", "width", "channels"), [(sound, 2, 1), (sound, 3, 2), (picture, 701, 3), (picture, 5003, 1)]
)
def test_raw_media_halve_wherever_their_samples_begin(make, width, channels, offset):
    parcel = Random(3).randbytes(800 + offset) + make(width, channels)
    assert packing.looks_packable(parcel)
    packed = packing.pack(parcel)
    assert len(packed) < len(parcel) / 2
    assert packing.unpack(packed, len(parcel)) == parcel


@pytest.mark.parametrize("size", [packing.MIN_PACKED_PARCEL_BYTES, 3841, 4097, 6151, 9001, 20_011, 40_003])
def test_small_parcels_are_packed_too(size):
    for parcel in picture(301, 3)[:size], bytes(size):
        assert packing.unpack(packing.pack(parcel), size) == parcel


def test_noise_never_looks_packable():
    random = Random(4)
    assert not any(packing.looks_packable(random.randbytes(random.randrange(30_000))) for _ in range(1000))


@pytest.mark.parametrize("header", ["000000", "210000", "010200", "010005" + "000001" * 5, "010001000000"])
def test_a_filter_beyond_the_limits_is_refused(header):
    frame = packing.pack_with(Filter(), 1, bytes(33))[3:]
    with pytest.raises(Malformed):
        packing.unpack(bytes.fromhex(header) + frame, 33)


@pytest.mark.parametrize(("size", "cut"), [(999, 0), (1001, 0), (1000, 1), (1000, 1000)])
def test_a_packing_of_another_size_or_without_its_end_is_refused(size, cut):
    packed = packing.pack_with(Filter(), 1, bytes(size))
    with pytest.raises(Malformed):
        packing.unpack(packed[: -cut or None], 1000)


def test_neither_a_bomb_nor_the_longest_lags_take_much_memory():
    bomb = packing.pack_with(Filter(), 1, bytes(200 * SIZE))
    far = bytes([1, 0, 4]) + b"\xff" * 12 + packing.pack_with(Filter(), 1, bytes(SIZE))[3:]
    tracemalloc.start()
    try:
        with pytest.raises(Malformed):
            packing.unpack(bomb, SIZE)
        packing.unpack(far, SIZE)
        assert tracemalloc.get_traced_memory()[1] < 12 * SIZE
    finally:
        tracemalloc.stop()


def test_the_compressor_is_not_loaded_until_it_is_needed():
    code = "import sys, lanternfish.node.user; sys.exit(any('zstd' in name for name in sys.modules))"
    assert subprocess.run([sys.executable, "-c", code]).returncode == 0
