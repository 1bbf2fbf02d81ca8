"""Packs a parcel into fewer bytes, with a filter and Zstandard, and unpacks it (docs/protocol.md, section 8).

The choice of filter depends on nothing but the parcel, so seeders with the same software pack it alike.
journal/packing.md has the measurements.
"""

import sys
from array import array
from collections.abc import Iterator
from functools import cache
from importlib import import_module
from typing import Any

from lanternfish.wire.filters import Filter
from lanternfish.wire.reader import Malformed, Reader

# A packing that exceeds these is malformed. With the parcel's size, they bound the cost of unpacking it.
MAX_PLANES = 32
MAX_LAGS = 4
MAX_WINDOW_LOG = 19

# The cheap look counts the distinct values among 256 bytes, at a few places. Compressed data has 162 of them,
# give or take 5. The bytes are taken at a step that keeps to one position within samples of any usual width.
LOOK_PLACES, LOOK_BYTES, LOOK_STEP_BYTES = 8, 256, 12
MIN_DISTINCT_VALUES_IN_NOISE = 130
MIN_PACKED_PARCEL_BYTES = LOOK_BYTES * LOOK_STEP_BYTES + LOOK_PLACES

# These suit the usual sizes of pixels, frames of sound and records.
FIRST_ORDER_FILTERS = (
    *(Filter(size, (size,)) for size in (1, 2, 3, 4, 6, 8, 12, 16)),
    *(Filter(size, (size,), across=True) for size in (3, 4)),
)
NEAR_TIE_RATIO = 1.02  # The earlier of two filters that are this close wins.
# These are always tried by compressing, because roughness misjudges a scan with few distinct colours.
COLOUR_FILTERS = Filter(3, (3,)), Filter(3, (3,), across=True)
COMMON_RECORD_MULTIPLE = 48
MAX_PIXEL_SIZE = 6
# Filters are compared on this many windows of the parcel.
SAMPLE_WINDOWS, SAMPLE_WINDOW_BYTES = 4, 40 * COMMON_RECORD_MULTIPLE
_ONE_BIT_PER_SIGNIFICANT_BIT = bytes(2 ** abs(value - 128).bit_length() - 1 for value in range(256))

# A picture's width is where this many of its pixels' differences recur best.
ROW_PROBE_PIXELS, MIN_ROW_PIXELS, MAX_ROW_PIXELS = 512, 64, 10_000
ROW_PROBE_PLACES = 8  # The pixels are taken from the roughest of so many places.
_CLIPPED_DIFFERENCE = bytes(min(max(value - 123, 0), 10) for value in range(256))

# What a filter leaves is mostly noise, on which a longer search for repeats only loses.
LEVEL_FOR_NOISE, LEVEL_FOR_REPEATS = 1, 3
# The sample shows neither distant repeats nor rows. So if its sizes with and without a filter are this close,
# both are tried on the whole parcel.
CLOSE_SIZE_RATIO = 1.25


def looks_packable(parcel: bytes) -> bool:
    """Whether packing is worth a try. This takes about a hundredth of the time of the try."""
    if len(parcel) < MIN_PACKED_PARCEL_BYTES:
        return False
    span = LOOK_BYTES * LOOK_STEP_BYTES
    return any(
        len(set(parcel[at + lane : at + lane + span : LOOK_STEP_BYTES])) < MIN_DISTINCT_VALUES_IN_NOISE
        for lane, at in enumerate(_places(len(parcel) - MIN_PACKED_PARCEL_BYTES, LOOK_PLACES))
    )


def pack(parcel: bytes) -> bytes:
    """Returns the smallest packing that a short search finds. It may be larger than the parcel."""
    return min((pack_with(each, level, parcel) for each, level in _finalists(parcel)), key=len)


def pack_with(chosen: Filter, level: int, parcel: bytes) -> bytes:
    planes, lags = chosen.apply(parcel), b"".join(lag.to_bytes(3) for lag in chosen.lags)
    # Noise has only chance repeats, which cost more than they save. No sample shows whether it has others.
    frame = min(_compress(planes, level), _compress(planes, LEVEL_FOR_NOISE, seeks_repeats=False), key=len)
    return bytes([chosen.planes, chosen.across, len(chosen.lags)]) + lags + frame


def unpack(packed: bytes, size: int) -> bytes:
    """Returns the `size` unverified bytes of a parcel, or raises `Malformed`. Padding is ignored."""
    reader, zstd = Reader(packed), _zstd()
    planes, across, lag_count = reader.take(3)
    if not 1 <= planes <= MAX_PLANES or across > 1 or lag_count > MAX_LAGS:
        raise Malformed("a packing names an unknown filter")
    used = Filter(planes, tuple(reader.uint(3) for _ in range(lag_count)), bool(across))
    if 0 in used.lags:
        raise Malformed("a packing's filter has a lag of zero")
    decompressor = zstd.ZstdDecompressor(options={zstd.DecompressionParameter.window_log_max: MAX_WINDOW_LOG})
    try:
        filtered = decompressor.decompress(reader.read_remaining(), used.filtered_size(size) + 1)
    except zstd.ZstdError as error:
        raise Malformed("a packing cannot be decompressed") from error
    if len(filtered) != used.filtered_size(size) or not decompressor.eof:
        raise Malformed("a packing does not have its parcel's size")
    return used.undo(filtered)[:size]


@cache
def _zstd() -> Any:
    """Imports the library at its first use, so that relays, and nodes with nothing to pack, never load it."""
    return import_module("compression.zstd" if sys.version_info >= (3, 14) else "backports.zstd")


def _compress(planes: list[bytes], level: int, seeks_repeats: bool = True) -> bytes:
    """Returns one frame in which each plane begins a block, and so gets a Huffman table of its own."""
    names = _zstd().CompressionParameter
    search = {} if seeks_repeats else {names.hash_log: 6, names.min_match: 7}  # The least that it allows.
    compressor = _zstd().ZstdCompressor(options={names.compression_level: level, **search})
    compressor.set_pledged_input_size(sum(map(len, planes)))
    blocks = [compressor.compress(plane, compressor.FLUSH_BLOCK) for plane in planes[:-1]]
    return b"".join([*blocks, compressor.compress(planes[-1], compressor.FLUSH_FRAME)])


def _places(room: int, count: int) -> list[int]:
    """Returns offsets spread evenly from 0 to `room`, all at the same position within a record."""
    offsets = (room * (2 * place + 1) // (2 * count) for place in range(count))
    return [offset - offset % COMMON_RECORD_MULTIPLE for offset in offsets]


def _sample(data: bytes) -> bytes:
    windows = min(SAMPLE_WINDOWS, len(data) // SAMPLE_WINDOW_BYTES - 1)
    places = _places(len(data) - SAMPLE_WINDOW_BYTES, windows)
    return b"".join(data[at : at + SAMPLE_WINDOW_BYTES] for at in places) or data


def _roughness(planes: list[bytes]) -> int:
    """Returns how many significant bits the differences have, which is much cheaper than compressing them."""
    return int.from_bytes(b"".join(planes).translate(_ONE_BIT_PER_SIGNIFICANT_BIT)).bit_count()


def _finalists(parcel: bytes) -> Iterator[tuple[Filter, int]]:
    """Yields the filters, with their levels of compression, that are worth trying on the whole parcel."""
    sample = _sample(parcel)
    roughness = cache(lambda candidate: _roughness(candidate.apply(sample)))
    compressed_size = cache(lambda candidate: len(_compress(candidate.apply(sample), LEVEL_FOR_NOISE)))
    good_enough = NEAR_TIE_RATIO * min(map(roughness, FIRST_ORDER_FILTERS))
    smoothest = next(each for each in FIRST_ORDER_FILTERS if roughness(each) <= good_enough)
    first_order = best = min(smoothest, *COLOUR_FILTERS, key=compressed_size)
    size = best.planes
    while len(best.lags) < MAX_LAGS and roughness(more := best._replace(lags=(*best.lags, size))) < roughness(
        best
    ):
        best = more
    filtered, unfiltered = compressed_size(best), compressed_size(Filter())
    if unfiltered < CLOSE_SIZE_RATIO * filtered:
        yield Filter(), LEVEL_FOR_REPEATS
    if filtered > CLOSE_SIZE_RATIO * unfiltered:
        return
    if size > MAX_PIXEL_SIZE:
        yield Filter(1, (size,)), LEVEL_FOR_REPEATS
    elif len(best.lags) <= 2 and (row := size * _row_pixels(parcel, size)):
        above, below = _sample(parcel[:-row]), _sample(parcel[row:])
        both = first_order._replace(lags=(size, len(above))).apply(above + below)
        with_rows = _compress([plane[len(plane) // 2 :] for plane in both], LEVEL_FOR_NOISE)
        if len(with_rows) < len(_compress(best.apply(below), LEVEL_FOR_NOISE)):
            best = first_order._replace(lags=(size, row))
    yield best, LEVEL_FOR_NOISE


def _row_pixels(parcel: bytes, pixel_size: int) -> int:
    """Guesses the width of the picture that the parcel may hold. Returns 0 if the parcel is too small."""
    probe_size, leftwards = ROW_PROBE_PIXELS * pixel_size, Filter(pixel_size, (pixel_size,))
    if len(parcel) < 8 * probe_size:
        return 0
    places = _places(len(parcel) // 2, ROW_PROBE_PLACES)
    at = max(places, key=lambda at: _roughness(leftwards.apply(parcel[at : at + probe_size])))
    part = parcel[at : at + probe_size + MAX_ROW_PIXELS * pixel_size]
    # The calmest plane that varies at all is neither the noise of low bytes nor a constant opacity.
    planes = leftwards.apply(part)
    edges = min(planes, key=lambda plane: (len(set(plane[1:ROW_PROBE_PIXELS])) - 3) % 256)
    # One multiplication of long integers, with 16 bits for each term, correlates the probe at every lag.
    terms = bytearray(2 * len(edges))
    terms[::2] = edges.translate(_CLIPPED_DIFFERENCE)
    product = int.from_bytes(terms, "little") * int.from_bytes(terms[: 2 * ROW_PROBE_PIXELS - 1], "big")
    sums = array("H", product.to_bytes(len(terms) + 2 * ROW_PROBE_PIXELS, "little"))
    if sys.byteorder == "big":
        sums.byteswap()
    by_lag = sums[ROW_PROBE_PIXELS - 1 + MIN_ROW_PIXELS : len(edges)]
    return MIN_ROW_PIXELS + by_lag.index(max(by_lag))
