"""Reversible filters that turn pictures, sound and tables of numbers into bytes that compress well.

They parse no file format. Bytes are subtracted as one long little-endian integer, so a filter needs to know
neither how wide the samples are nor where they begin, and runs at the speed of Python's integers.
"""

from collections.abc import Sequence
from functools import lru_cache
from itertools import pairwise
from typing import NamedTuple

# Up to this lag, one long division undoes a difference faster than a loop over the rows does.
_MAX_DIVIDED_LAG_BYTES = 48


class Filter(NamedTuple):
    """Takes differences, and deals the bytes into planes."""

    planes: int = 1  # The bytes in one pixel, one frame of sound or one record.
    lags: tuple[int, ...] = ()  # For each of these, the data subtracts itself from so many bytes earlier.
    across: bool = False  # Whether each plane then subtracts the one before, as suits the colours of a pixel.

    def filtered_size(self, size: int) -> int:
        return size + -size % self.planes

    def apply(self, data: bytes) -> list[bytes]:
        """Returns the planes."""
        data = _subtract(data.ljust(self.filtered_size(len(data)), b"\0"), self.lags)
        planes = [data[plane :: self.planes] for plane in range(self.planes)]
        if self.across:
            planes[1:] = [_combine(plane, before, -1) for before, plane in pairwise(planes)]
        return planes

    def undo(self, filtered: bytes) -> bytes:
        """Returns the data whose planes were joined into `filtered`, with its padding."""
        data, length, before = bytearray(len(filtered)), len(filtered) // self.planes, b""
        for index in range(self.planes):
            plane = filtered[index * length : (index + 1) * length]
            data[index :: self.planes] = before = (
                _combine(plane, before, 1) if self.across and index else plane
            )
        return _accumulate(bytes(data), self.lags)


@lru_cache(maxsize=12)
def _bias_and_mask(size: int) -> tuple[int, int]:
    """The bias adds 128 to every byte, so that a small negative difference borrows from no neighbour."""
    return int.from_bytes(b"\x80" * size), (1 << 8 * size) - 1


def _combine(plane: bytes, other: bytes, sign: int) -> bytes:
    bias, mask = _bias_and_mask(len(plane))
    number = int.from_bytes(plane, "little") + sign * (int.from_bytes(other, "little") - bias)
    return (number & mask).to_bytes(len(plane), "little")


def _subtract(data: bytes, lags: Sequence[int]) -> bytes:
    if not lags:
        return data
    bias, mask = _bias_and_mask(len(data))
    number = int.from_bytes(data, "little")
    for lag in lags:
        number -= number << 8 * min(lag, len(data))
    return (number + bias & mask).to_bytes(len(data), "little")


def _accumulate(data: bytes, lags: Sequence[int]) -> bytes:
    """Undoes `_subtract`, by dividing by 1 - 256 ** lag modulo 256 ** size."""
    if not lags:
        return data
    size = len(data)
    bias, mask = _bias_and_mask(size)
    number = int.from_bytes(data, "little") - bias & mask
    for lag in lags:
        if lag <= _MAX_DIVIDED_LAG_BYTES:
            quotient, rest = divmod(number, 256**lag - 1)
            number = int.from_bytes(rest.to_bytes(lag, "little") * (size // lag + 1), "little") - quotient
        else:
            while lag < size:
                number += (number & mask >> 8 * lag) << 8 * lag
                lag *= 2
    return (number & mask).to_bytes(size, "little")
