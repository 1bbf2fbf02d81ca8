"""Packs real files piece by piece, and prints the gain in chunks and the processor time for each kind.

python -m lab.benchmarks.packing FOLDER

FOLDER has a folder of files for each kind, as yardstick/corpus.py makes it. Every round trip is checked.
"""

import argparse
import time
from pathlib import Path

from lanternfish.manifest.manifest import PIECE_SIZE
from lanternfish.wire import packing
from lanternfish.wire.sizes import CHUNK_SIZE, PACKED_CHUNK_SIZE

MAX_PIECES_PER_KIND = 100


def measure(pieces: list[bytes]) -> str:
    before = after = 0
    seconds = [0.0, 0.0, 0.0]

    def timed(step, function, *arguments):
        began = time.process_time()
        result = function(*arguments)
        seconds[step] += time.process_time() - began
        return result

    for piece in pieces:
        chunks = -(-len(piece) // CHUNK_SIZE)
        before += chunks
        if timed(0, packing.looks_packable, piece):
            packed = timed(1, packing.pack, piece)
            assert timed(2, packing.unpack, packed, len(piece)) == piece
            chunks = min(chunks, -(-len(packed) // PACKED_CHUNK_SIZE))
        after += chunks
    scale = 1000 * PIECE_SIZE / sum(map(len, pieces))
    return " | ".join(f"{figure:.2f}" for figure in (before / after, *(scale * each for each in seconds)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    folder = parser.parse_args().folder
    print("| kind | gain | ms to look | to pack | to unpack |\n|---|---|---|---|---|")
    for kind in sorted(folder.iterdir()):
        files = (path.read_bytes() for path in sorted(kind.iterdir()))
        pieces = [data[at : at + PIECE_SIZE] for data in files for at in range(0, len(data), PIECE_SIZE)]
        print(f"| {kind.name} | {measure(pieces[:: 1 + len(pieces) // MAX_PIECES_PER_KIND])} |", flush=True)


if __name__ == "__main__":
    main()
