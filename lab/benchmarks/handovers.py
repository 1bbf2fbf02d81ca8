"""How long a piece's jobs take beside a busy event loop, and how long they stop it. Needs two idle cores.

    python -m lab.benchmarks.handovers

A worker hands the interpreter's lock over at each system call, and must then take it from the loop again.
"""

import contextlib
import os
import sys
import tempfile
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from time import perf_counter, sleep

from lanternfish.manifest import PIECE_SIZE, verify_piece
from lanternfish.runtime.interpreter_lock import GIL_SWITCH_INTERVAL_S
from lanternfish.store import DownloadDestination, SharedPath

PIECES = range(768)
BATCHES = [PIECES[at : at + 64] for at in PIECES[::64]]
MIN_STOP_S = 5e-6


def time_beside_loop(name: str, job: Callable, arguments: Sequence) -> None:
    loop_core, worker_core, *_ = cores = os.sched_getaffinity(0)

    def work() -> float:
        os.sched_setaffinity(0, {worker_core})
        took_s = 0.0
        for argument in arguments:
            sleep(0.001)
            began = perf_counter()
            job(argument)
            took_s += perf_counter() - began
        return took_s

    os.sched_setaffinity(0, {loop_core})
    with ThreadPoolExecutor(1) as worker:
        finished, stopped_s, last = [], 0.0, perf_counter()
        worker.submit(work).add_done_callback(finished.append)
        while not finished:
            now = perf_counter()
            if now - last > MIN_STOP_S:
                stopped_s += now - last
            last = now
    os.sched_setaffinity(0, cores)
    took_ms, stopped_ms = (1000 * seconds / len(PIECES) for seconds in (finished[0].result(), stopped_s))
    print(f"{name:8}takes {took_ms:.2f} ms a piece, and stops the loop for {stopped_ms:.2f} ms")


def main(root: Path) -> None:
    sys.setswitchinterval(GIL_SWITCH_INTERVAL_S)
    (root / "tape").write_bytes(os.urandom(len(PIECES) * PIECE_SIZE))
    shared = SharedPath.open(root / "tape", root / "hashes")
    manifest, parcels = shared.manifest, [*map(shared.read_piece, PIECES)]
    time_beside_loop("read", shared.read_piece, PIECES)
    time_beside_loop("check", lambda piece: verify_piece(manifest, piece, parcels[piece]), PIECES)
    with contextlib.closing(DownloadDestination(manifest.uri, root / "out")) as destination:
        store = destination.open_piece_store(manifest)
        commits = [{piece: parcels[piece] for piece in batch} for batch in BATCHES]
        time_beside_loop("write", store.write_pieces, commits)
        time_beside_loop("audit", store.reverify_pieces, BATCHES)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        main(Path(folder))
