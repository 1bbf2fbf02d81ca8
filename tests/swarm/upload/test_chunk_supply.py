"""Which bytes a connection's queue of chunks keeps in memory."""

import pytest

from lanternfish.swarm import bits
from lanternfish.swarm.upload.chunk_supply import MAX_COPIED_RUN_CHUNKS, cut_runs
from lanternfish.wire.sizes import CHUNK_SIZE

PARCEL = b"".join(index.to_bytes() * CHUNK_SIZE for index in range(100))[:-7]


def test_a_whole_parcel_is_not_copied():
    (run,) = cut_runs(1, 0, PARCEL, bits.lowest_n_bits(100))
    assert run.content is PARCEL and (run.index, run.end) == (0, 100)


@pytest.mark.parametrize(
    "indexes", [[99], [*range(99)], [*range(1, 100)], [3, *range(5, 30), *range(76, 100)]]
)
@pytest.mark.parametrize("first", [0, 40])
def test_a_part_is_copied_in_short_runs(indexes, first):
    runs = cut_runs(1, 0, PARCEL, bits.bitset_of(indexes) << first, first)
    assert [index - first for run in runs for index in range(run.index, run.end)] == indexes
    assert max(len(run.content) for run in runs) <= MAX_COPIED_RUN_CHUNKS * CHUNK_SIZE
    wanted = (PARCEL[index * CHUNK_SIZE : (index + 1) * CHUNK_SIZE] for index in indexes)
    assert b"".join(run.content for run in runs) == b"".join(wanted)
