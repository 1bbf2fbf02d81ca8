"""A large file is read in order, and has the same hashes with helpers, without them, and if they are lost."""

import errno
import sys
from pathlib import Path
from random import Random
from unittest.mock import Mock

import pytest

from lanternfish import system
from lanternfish.manifest import PIECE_SIZE, merkle
from lanternfish.store import LOCAL_DISK, LocalDisk, hashers, source
from lanternfish.store.source import hash_pieces

TAPE = Random(1).randbytes(40 * PIECE_SIZE + 7)
OFFSETS = [*range(0, len(TAPE), PIECE_SIZE)]


HASHES = b"".join(
    merkle.piece_hash(merkle.leaf_hashes(TAPE[at : at + PIECE_SIZE]), len(TAPE)) for at in OFFSETS
)

with_helpers = pytest.mark.parametrize("pool", [True], indirect=True)


@pytest.fixture(params=[False, True], ids=["alone", "with helpers"])
def pool(request, monkeypatch):
    if request.param and sys.platform != "linux":
        pytest.skip("only Linux has helpers")
    monkeypatch.setattr(system, "usable_cores", lambda: 2 if request.param else 1)
    monkeypatch.setattr(hashers, "BYTES_BEFORE_HELPERS_START", 0)
    monkeypatch.setattr(source, "HASHERS", pool := hashers.Hashers())
    yield pool
    pool._end()


@pytest.fixture
def started(monkeypatch):
    def start(*arguments, **options):
        started.append(popen(*arguments, **options))
        return started[-1]

    started, popen = [], hashers.subprocess.Popen
    monkeypatch.setattr(hashers.subprocess, "Popen", start)
    return started


@pytest.fixture
def disk(pool):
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
    assert hash_pieces(disk, Path("tape"), len(TAPE)) == HASHES  # No answer is left over for the next file.


@with_helpers
def test_helpers_do_the_hashing_and_end_when_idle(disk, pool, started, monkeypatch):
    monkeypatch.setattr(hashers, "IDLE_TIMEOUT_S", 0.01)
    monkeypatch.setattr(merkle, "hash_piece", None)
    assert hash_pieces(disk, Path("tape"), len(TAPE)) == HASHES
    assert len(started) == 2 and all(helper.wait(60) is not None for helper in started)


@with_helpers
@pytest.mark.parametrize("size", [4 * PIECE_SIZE, 9 * PIECE_SIZE + 1, len(TAPE)])
def test_a_real_file_is_read_straight_into_the_helpers_memory(pool, disk, tmp_path, monkeypatch, size):
    (path := tmp_path / "tape").write_bytes(TAPE[:size])
    with pytest.raises(OSError, match="shrank"):
        hash_pieces(LOCAL_DISK, path, size + 1)
    monkeypatch.setattr(LocalDisk, "read", None)
    assert hash_pieces(LOCAL_DISK, path, size) == hash_pieces(disk, path, size)


@with_helpers
def test_a_helper_that_is_killed_costs_only_time(disk, pool, started):
    def read(_, at, size):
        if at == OFFSETS[20]:
            started[0].kill()
            started[0].wait()
        return TAPE[at : at + size]

    disk.read.side_effect = read
    assert hash_pieces(disk, Path("tape"), len(TAPE)) == HASHES
    assert all(helper.poll() is not None for helper in started)


@with_helpers
def test_a_system_that_starts_no_helper_hashes_all_the_same(disk, pool, monkeypatch):
    monkeypatch.setattr(sys, "executable", "/absent/python")
    assert hash_pieces(disk, Path("tape"), len(TAPE)) == HASHES
