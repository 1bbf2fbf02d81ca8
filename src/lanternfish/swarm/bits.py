"""Sets of small numbers as the bits of an int: one operation then covers every piece of a collection."""

from collections.abc import Iterable, Iterator
from random import Random


def first(count: int) -> int:
    """The set {0, ..., count - 1}."""
    return (1 << count) - 1


def of(numbers: Iterable[int]) -> int:
    # Or-ing bit by bit would copy the whole int for each of 80,000 pieces.
    packed = bytearray()
    for number in numbers:
        packed.extend(bytes(max(0, number // 8 + 1 - len(packed))))
        packed[number // 8] |= 1 << number % 8
    return int.from_bytes(packed, "little")


def lowest(bits: int) -> int:
    return (bits & -bits).bit_length() - 1


def runs(bits: int) -> Iterator[tuple[int, int]]:
    """Each run of consecutive members, as (first, count)."""
    while bits:
        start = lowest(bits)
        count = lowest(~(bits >> start))
        yield start, count
        bits &= ~first(start + count)


def members(bits: int) -> Iterator[int]:
    for start, count in runs(bits):
        yield from range(start, start + count)


def nth(bits: int, rank: int) -> int:
    """The member that has `rank` smaller ones."""
    number = 0
    while (width := bits.bit_length()) > 1:
        half = width // 2
        lower = bits & first(half)
        if rank < (count := lower.bit_count()):
            bits = lower
        else:
            bits, rank, number = bits >> half, rank - count, number + half
    return number


def head(bits: int, count: int) -> int:
    """The `count` smallest members."""
    return bits if count >= bits.bit_count() else bits & first(nth(bits, count))


def tail(bits: int, count: int) -> int:
    """The `count` largest members."""
    return bits ^ head(bits, max(0, bits.bit_count() - count))


def any_of(bits: int, random: Random) -> int:
    return nth(bits, random.randrange(bits.bit_count()))
