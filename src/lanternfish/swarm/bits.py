"""Bitsets stored in Python integers, so that one operation covers every piece of a collection."""

from collections.abc import Iterable, Iterator
from random import Random


def lowest_n_bits(count: int) -> int:
    """Returns the bitset that contains the numbers from 0 to `count` - 1."""
    return (1 << count) - 1


def bitset_of(numbers: Iterable[int]) -> int:
    # The bits are packed into bytes first. Setting them one at a time would copy the whole integer for each
    # of up to 80,000 pieces.
    packed = bytearray()
    for number in numbers:
        packed.extend(bytes(max(0, number // 8 + 1 - len(packed))))
        packed[number // 8] |= 1 << number % 8
    return int.from_bytes(packed, "little")


def lowest_set_bit(bits: int) -> int:
    return (bits & -bits).bit_length() - 1


def set_bit_runs(bits: int) -> Iterator[tuple[int, int]]:
    """Yields each run of consecutive numbers in a bitset, as its first number and its length."""
    while bits:
        start = lowest_set_bit(bits)
        count = lowest_set_bit(~(bits >> start))
        yield start, count
        bits &= ~lowest_n_bits(start + count)


def set_bit_indexes(bits: int) -> Iterator[int]:
    for start, count in set_bit_runs(bits):
        yield from range(start, start + count)


def nth_set_bit(bits: int, rank: int) -> int:
    """Returns the number in a bitset that has exactly `rank` smaller numbers in the set."""
    number = 0
    while (width := bits.bit_length()) > 1:
        half = width // 2
        lower = bits & lowest_n_bits(half)
        if rank < (count := lower.bit_count()):
            bits = lower
        else:
            bits, rank, number = bits >> half, rank - count, number + half
    return number


def keep_lowest_bits(bits: int, count: int) -> int:
    """Returns the bitset of the `count` smallest numbers in a bitset."""
    return bits if count >= bits.bit_count() else bits & lowest_n_bits(nth_set_bit(bits, count))


def keep_highest_bits(bits: int, count: int) -> int:
    """Returns the bitset of the `count` largest numbers in a bitset."""
    return bits ^ keep_lowest_bits(bits, max(0, bits.bit_count() - count))


def random_set_bit(bits: int, random: Random) -> int:
    return nth_set_bit(bits, random.randrange(bits.bit_count()))
