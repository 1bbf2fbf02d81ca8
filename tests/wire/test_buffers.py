"""Compiled, `copy_part` is the plane's only use of a pointer."""

import sys
from itertools import product

import pytest

from lanternfish.wire.buffers import copy_part, read_word

POSITIONS = [-sys.maxsize - 1, *range(-10, 11), sys.maxsize]


@pytest.mark.parametrize("data", [b"", b"\0", b"\xff\0\xfe\x80\0abc"])
def test_a_part_is_what_slicing_gives_whatever_its_bounds(data):
    for start, end in product(POSITIONS, POSITIONS):
        assert copy_part(data, start, end) == data[start:end]


def test_a_word_is_unsigned_and_never_read_past_the_end():
    assert read_word(b"\0\xff\xfe\x80\x81", 1) == 0xFFFE8081
    with pytest.raises(IndexError):
        read_word(bytes(4), 1)
