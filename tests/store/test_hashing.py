"""A large file is hashed and read in order."""

import errno
from pathlib import Path
from random import Random
from unittest.mock import Mock

import pytest

from lanternfish.manifest import PIECE_SIZE, merkle
from lanternfish.store.source import hash_pieces

TAPE = Random(1).randbytes(40 * PIECE_SIZE + 7)
OFFSETS = [*range(0, len(TAPE), PIECE_SIZE)]


@pytest.fixture
def disk():
    return Mock(read=Mock(side_effect=lambda _, at, size: TAPE[at : at + size]))


def test_the_hashes_and_the_reads_are_in_order(disk):
    rows = (merkle.leaf_hashes(TAPE[at : at + PIECE_SIZE]) for at in OFFSETS)
    assert hash_pieces(disk, Path("tape"), len(TAPE)) == b"".join(
        merkle.piece_hash(row, len(TAPE)) for row in rows
    )
    assert [call.args[1] for call in disk.read.call_args_list] == OFFSETS


def test_a_failed_read_is_raised_and_stops_the_reading(disk):
    with pytest.raises(OSError, match="shrank") as failure:
        hash_pieces(disk, Path("tape"), 2 * len(TAPE))
    assert failure.value.errno == errno.EIO and disk.read.call_count == len(OFFSETS)
