"""What the store costs on a real disk.

    python -m lab.benchmarks.store FOLDER FILES BYTES_EACH

The originals are sparse, so only the copy takes room.
"""

import contextlib
import resource
import sys
import tempfile
import time
from pathlib import Path

from lanternfish.manifest import Manifest
from lanternfish.store import DownloadDestination, SharedPath

BATCH = 8  # The pieces in each commit, which is a quarter of a second of data at 64 Mbit/s.


@contextlib.contextmanager
def timed(what):
    began = time.perf_counter()
    yield
    peak = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024
    print(f"{what:26}{time.perf_counter() - began:8.3f} s   peak so far {peak:.0f} MiB", flush=True)


def main(root, files, size):
    for number in range(files):
        path = root / f"shelf/maps/box {number // 500}/{number}.bin"
        path.parent.mkdir(parents=True, exist_ok=True)
        with open(path, "wb") as file:
            file.truncate(size)
    with timed("hash"):
        SharedPath.open(root / "shelf/maps", root / "hashes")
    with timed("share again"):
        shared_path = SharedPath.open(root / "shelf/maps", root / "hashes")
    manifest = shared_path.manifest
    with timed("parse the manifest"):
        Manifest.parse(manifest.encoded, manifest.uri)

    commits = []
    with contextlib.closing(DownloadDestination(manifest.uri, root / "out")) as destination:
        store = destination.open_piece_store(manifest)
        for first in range(0, manifest.piece_count, BATCH):
            parcels = {
                piece: shared_path.read_piece(piece)
                for piece in range(manifest.piece_count)[first : first + BATCH]
            }
            began = time.perf_counter()
            store.write_pieces(parcels)
            commits.append(time.perf_counter() - began)
    commits.sort()
    median, slow = 1000 * commits[len(commits) // 2], 1000 * commits[len(commits) * 99 // 100]
    print(f"{'commit':26}{sum(commits):8.3f} s   each: median {median:.1f} ms, p99 {slow:.1f} ms")

    with timed("restart"):
        destination = DownloadDestination(manifest.uri, root / "out")
        store = destination.open_piece_store(destination.stored_manifest())
    with timed("audit"):
        assert not store.reverify_pieces(store.pieces_awaiting_audit())
    with timed("publish"):
        store.verify_and_move_into_place()
    destination.close()
    proofs = sum(manifest.parcel_size(piece) for piece in range(manifest.piece_count)) - manifest.total_bytes
    print(f"manifest {len(manifest.encoded):,} bytes, {manifest.piece_count:,} pieces, hashes {proofs:,}")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as scratch:
        main(Path(scratch), int(sys.argv[2]), int(sys.argv[3]))
