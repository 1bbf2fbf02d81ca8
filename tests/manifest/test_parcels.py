import hashlib
from pathlib import Path
from random import Random

import pytest

from lab.memory_disk import MemoryDisk
from lanternfish.manifest import (
    MAX_MANIFEST_BYTES,
    MERKLE_BLOCK_SIZE,
    PIECE_SIZE,
    Manifest,
    ManifestFile,
    ShareUri,
    merkle,
    verify_piece,
)
from lanternfish.store import SharedPath
from lanternfish.wire.sizes import MAX_PARCEL_BYTES

SIZES = [
    0,
    1,
    MERKLE_BLOCK_SIZE,
    0,
    MERKLE_BLOCK_SIZE + 1,
    5 * MERKLE_BLOCK_SIZE,
    PIECE_SIZE,
    PIECE_SIZE + 1,
    3,
    5 * PIECE_SIZE - 1,
    0,
]


def shelve(files: dict[str, bytes], name: str = "maps") -> SharedPath:
    disk = MemoryDisk()
    disk.put(Path("/", name), files)
    return SharedPath.open(Path("/", name), disk=disk)


def sample(seed: int) -> SharedPath:
    return shelve({f"{n:02}": Random(seed + n).randbytes(size) for n, size in enumerate(SIZES)})


def flipped(parcel: bytes, *places: int) -> bytes:
    changed = bytearray(parcel)
    for at in places:
        changed[at] ^= 1
    return bytes(changed)


def test_the_pieces_cover_every_byte_once():
    shared_path = sample(1)
    manifest, covered = shared_path.manifest, [0] * len(SIZES)
    for piece in range(manifest.piece_count):
        parcel = shared_path.read_piece(piece)
        assert len(parcel) == manifest.parcel_size(piece)
        assert verify_piece(manifest, piece, parcel) == []
        assert sum(span.size for span in manifest.file_spans(piece)) == manifest.piece_bytes(piece)
        for file, offset, size in manifest.file_spans(piece):
            assert offset == covered[file]
            assert piece in manifest.pieces_of_file(file)
            covered[file] += size
    assert covered == SIZES
    assert [len(manifest.pieces_of_file(file)) for file in range(len(SIZES))] == [
        0,
        1,
        1,
        0,
        1,
        1,
        1,
        2,
        1,
        5,
        0,
    ]


def test_any_wrong_byte_is_placed_within_a_block():
    shared_path, random = sample(1), Random(2)
    for piece in shared_path.pieces():
        parcel = shared_path.read_piece(piece)
        hashes = len(parcel) - shared_path.manifest.piece_bytes(piece)
        for at in [*range(0, hashes + 1, 32), len(parcel) - 1, *random.choices(range(len(parcel)), k=10)]:
            [wrong] = verify_piece(shared_path.manifest, piece, flipped(parcel, at))
            assert at in wrong
            assert len(wrong) <= MERKLE_BLOCK_SIZE
            assert (wrong.stop <= hashes) == (at < hashes)


@pytest.mark.parametrize(("pieces", "level"), [(3, 0), (5, 0), (5, 1), (6, 1), (9, 2)])
def test_a_tree_that_is_padded_with_anything_but_zeros_is_refused(monkeypatch, pieces, level):
    padding = list(merkle._PADDING)
    padding[merkle.PIECE_HEIGHT + level] = b"x" * 32
    with monkeypatch.context() as patch:
        patch.setattr(merkle, "_PADDING", padding)
        hostile = shelve({"tape": bytes(pieces * PIECE_SIZE)})
        last_parcel = hostile.read_piece(pieces - 1)
    assert verify_piece(hostile.manifest, pieces - 1, last_parcel)


def test_each_bad_block_is_named():
    shared_path = sample(1)
    piece = shared_path.manifest.pieces_of_file(9)[2]
    start = shared_path.manifest.parcel_size(piece) - PIECE_SIZE
    wrong = verify_piece(
        shared_path.manifest,
        piece,
        flipped(shared_path.read_piece(piece), start, start + 7 * MERKLE_BLOCK_SIZE),
    )
    assert wrong == [
        range(start, start + MERKLE_BLOCK_SIZE),
        range(start + 7 * MERKLE_BLOCK_SIZE, start + 8 * MERKLE_BLOCK_SIZE),
    ]


def test_a_parcel_is_good_only_in_its_own_place_and_at_its_own_length():
    ours, theirs = sample(1), sample(100)
    for piece in ours.pieces():
        parcel = ours.read_piece(piece)
        others = [ours.read_piece(other) for other in ours.pieces() - {piece}]
        for impostor in theirs.read_piece(piece), parcel[:-1], parcel + b"\0", b"", *others:
            assert verify_piece(ours.manifest, piece, impostor)


@pytest.mark.parametrize("sizes", [[2**38], [MERKLE_BLOCK_SIZE + 1] * 40, [1] * 1000, [PIECE_SIZE] * 3])
def test_every_parcel_fits_the_wire(sizes):
    manifest = Manifest.build("n", [ManifestFile((str(n),), size, bytes(32)) for n, size in enumerate(sizes)])
    assert (
        max(manifest.parcel_size(piece) for piece in range(min(3, manifest.piece_count))) <= MAX_PARCEL_BYTES
    )


def test_tiny_files_share_pieces():
    assert shelve({str(n): b"x" for n in range(513)}).manifest.piece_count == 3


def test_the_vectors_in_the_protocol_document():
    document = (Path(__file__).parents[2] / "docs/protocol.md").read_text()
    shared_path = shelve({"a": b"x", "b/c": b"y" * (PIECE_SIZE + 1), "b/d": b""}, "demo")
    assert str(shared_path.manifest.uri) in document
    assert shared_path.read_piece(0) == b"x"
    assert hashlib.sha256(shared_path.read_piece(2)).hexdigest() in document


def test_a_link_survives_a_change_of_case_but_no_slip_of_the_hand():
    uri = ShareUri.for_manifest(b"a manifest")
    text = str(uri)
    assert ShareUri.parse(f" {text.upper()}\n") == uri
    slips = [text[:at] + ("a" if text[at] != "a" else "b") + text[at + 1 :] for at in range(len(text))]
    too_large = str(ShareUri(uri.info_hash, MAX_MANIFEST_BYTES + 1))
    for bad in *slips, text[:-1], text + "a", text[:-1] + "é", "", "lanternfish:", too_large:
        with pytest.raises(ValueError, match="link"):
            ShareUri.parse(bad)


def test_a_link_hides_from_logs():
    assert repr(ShareUri.for_manifest(b"ab")) == "ShareUri(manifest_size=2)"
