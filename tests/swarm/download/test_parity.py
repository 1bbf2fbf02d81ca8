"""The erasure code, and who is blamed when a parcel that was restored with it proves wrong."""

import hashlib
from random import Random

import pytest

from lanternfish.swarm.download.partial_piece import PartialPiece
from lanternfish.swarm.messages import CHUNKS_IN_PARCEL
from lanternfish.wire import parity
from lanternfish.wire.sizes import CHUNK_SIZE, MAX_PARCEL_BYTES

pytestmark = pytest.mark.skipif(not parity.AVAILABLE, reason="this Python has no wheel of the library")

FIRST = CHUNKS_IN_PARCEL  # the index of a parcel's first parity chunk


def chunk(content: bytes, index: int) -> bytes:
    return content[index * CHUNK_SIZE : (index + 1) * CHUNK_SIZE].ljust(CHUNK_SIZE, b"\0")


def fill(piece: PartialPiece, parcel: bytes, indexes, sender) -> None:
    for index in indexes:
        piece.chunks[index], piece.senders[index] = chunk(parcel, index), sender
        piece.missing &= ~(1 << index)


def test_the_vector_of_the_protocol():
    parcel = bytes(n % 251 for n in range(3000))
    assert (
        hashlib.sha256(b"".join(parity.compute_parity_chunks(parcel))).hexdigest()[:32]
        == "8913d3b05c062fa34bfefdd48007b51f"
    )


@pytest.mark.parametrize("size", [1, CHUNK_SIZE, CHUNK_SIZE + 1, 200_000, MAX_PARCEL_BYTES])
@pytest.mark.parametrize("lost", [0.2, 1])
def test_any_chunks_restore_a_parcel_if_there_are_enough(size, lost, peer):
    random, piece = Random(size), PartialPiece(0, size)
    parcel, count = random.randbytes(size), len(piece.chunks)
    fill(piece, parcel, [index for index in range(count) if random.random() >= lost], peer())
    spares = parity.compute_parity_chunks(parcel)
    for index in random.sample(range(parity.PARITY_CHUNKS_PER_PARCEL), piece.missing.bit_count()):
        piece.parity.append((FIRST + index, peer(), spares[index]))
    assert piece.assemble_parcel() == parcel


def test_wrong_parity_is_blamed_on_its_sender_alone(peer):
    honest, liar = peer(), peer()
    parcel, piece = Random(1).randbytes(10 * CHUNK_SIZE - 5), PartialPiece(0, 10 * CHUNK_SIZE - 5)
    fill(piece, parcel, range(8), honest)
    piece.parity = [
        (FIRST + 3, honest, parity.compute_parity_chunks(parcel)[3]),
        (FIRST + 4, liar, bytes(CHUNK_SIZE)),
    ]
    assert piece.assemble_parcel() != parcel
    assert piece.discard_corrupt_ranges([range(len(parcel))]) == []
    assert (piece.missing, piece.lacking) == (0b11 << 8, 2)
    fill(piece, parcel, [8, 9], honest)
    assert piece.assemble_parcel() == parcel
    assert piece.peers_with_corrupt_chunks() == [liar]


def test_noise_after_the_last_chunk_does_not_spoil_what_is_restored(peer):
    parcel, piece = b"x" * (CHUNK_SIZE + 1), PartialPiece(0, CHUNK_SIZE + 1)
    fill(piece, parcel + b"noise", [1], peer())
    piece.parity = [(FIRST, peer(), parity.compute_parity_chunks(parcel)[0])]
    assert piece.assemble_parcel() == parcel
