import tracemalloc
from pathlib import Path

from hypothesis import given, settings
from hypothesis import strategies as st

from lab.memory_disk import MemoryDisk
from lanternfish.manifest import PIECE_SIZE, Manifest, ManifestFile
from lanternfish.manifest.manifest import MAX_PIECES_PER_COLLECTION
from lanternfish.store import DownloadDestination, PieceSet

pieces = st.lists(st.integers(0, 40))


@settings(derandomize=True)
@given(pieces, pieces, pieces)
def test_it_agrees_with_a_set(first, added, removed):
    ours = PieceSet(first)
    before = ours.copy()
    ours.update(added)
    left, model = ours - removed, {*first, *added} - {*removed}
    assert (list(left), len(left)) == (sorted(model), len(model))
    assert left.filter_members(range(-2, 50)) == sorted(model)
    assert (before, ours) == ({*first}, {*first, *added})


def test_a_manifest_that_claims_a_vast_file_costs_little():
    manifest = Manifest.build(
        "vast",
        [ManifestFile(("vast",), MAX_PIECES_PER_COLLECTION // 4 * PIECE_SIZE, bytes(32))],
        is_folder=False,
    )
    store = DownloadDestination(manifest.uri, Path("/"), disk=MemoryDisk()).open_piece_store(manifest)
    tracemalloc.start()
    assert len(store.wanted_pieces() - store.pieces()) == manifest.piece_count
    _, peak = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert peak < 4 * manifest.piece_count
