"""Measures the traffic that a downloader needs for an update in which 1 MB of a 2 GB collection changes.

    python -m lab.benchmarks.editions [--gigabytes 2] [--files 1 2000 20000] [--header] [--seed 1]

The network is simulated, with the target's delay and loss. The files are real, and need three times their
size in the temporary folder. Every datagram to or from the reader is counted, from its start with a new home.
"""

import argparse
import contextlib
import shutil
import tempfile
from collections.abc import Callable
from pathlib import Path
from random import Random

from lab import MBIT
from lab.weather import ROUGH_WITHOUT_JITTER
from lab.world import World
from lanternfish.node.user import UserNode
from lanternfish.store import DownloadDestination, SharedPath

CHANGE = 1_000_000
HEADER_AT, HEADER_SIZE = 12, 626  # A Broadcast Wave description, added to a plain recording.
HEADERS = 28


def overwrite(paths: list[Path], size: int, random: Random) -> None:
    start = random.randrange(size * len(paths) - CHANGE)
    for at in range(start - start % size, start + CHANGE, size):
        with open(paths[at // size], "r+b") as file:
            file.seek(max(0, start - at))
            file.write(random.randbytes(min(start + CHANGE, at + size) - max(start, at)))


def insert_header(paths: list[Path], size: int, random: Random) -> None:
    old = paths[0].read_bytes()
    paths[0].write_bytes(old[:HEADER_AT] + random.randbytes(HEADER_SIZE) + old[HEADER_AT:size])


def measure(root: Path, total: int, files: int, seed: int, change: Callable = overwrite) -> str:
    random, size, shelf, out = Random(seed), total // files, root / "shelf/tapes", root / "out"
    shelf.mkdir(parents=True)
    paths = [shelf / f"{number:06}.wav" for number in range(files)]
    for path in paths:
        with open(path, "wb") as file:
            file.writelines(random.randbytes(min(CHANGE, size - at)) for at in range(0, size, CHANGE))
    shutil.copytree(shelf, out / "tapes")
    old = SharedPath.open(shelf).manifest
    with contextlib.closing(DownloadDestination(old.uri, out)) as destination:
        destination.open_piece_store(old).verify_and_move_into_place()

    change(paths, size, random)
    new = SharedPath.open(shelf)

    world = World(seed, ROUGH_WITHOUT_JITTER, relays=12)
    sim, uri = world.sim, new.manifest.uri
    seeder, reader = (sim.machine(name, up=20 * MBIT, down=50 * MBIT) for name in ("seeder", "reader"))
    seeder.start(lambda host, now: UserNode(host, world.network, now)).start_seeding(new, sim.now)
    sim.run_until(lambda: seeder.reported("sharing"), 120)
    moved = {"down": 0, "up": 0}

    def count(sender, to, datagram, *_) -> None:
        if sender is reader or to == reader.address:
            moved["up" if sender is reader else "down"] += len(datagram) + HEADERS

    sim.taps.append(count)
    began, node = sim.now, reader.start(lambda host, now: UserNode(host, world.network, now))
    node.start_download(uri, DownloadDestination(uri, out, replace="tapes"), began)
    sim.run_until(lambda: reader.reported("saved"), 3600)
    assert SharedPath.open(out / "tapes").manifest.uri == uri
    return (
        f"{files:6} files, seed {seed}: {moved['down'] / 1e6:.2f} MB down, {moved['up'] / 1e6:.2f} MB up,"
        f" manifest {uri.manifest_size / 1e6:.2f} MB, {sim.now - began:.0f} virtual seconds"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gigabytes", type=float, default=2)
    parser.add_argument("--files", type=int, nargs="+", default=[1, 2000, 20000])
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--header", action="store_true", help="insert 626 bytes into a file instead")
    options = parser.parse_args()
    change = insert_header if options.header else overwrite
    for files in options.files:
        with tempfile.TemporaryDirectory() as root:
            total = int(options.gigabytes * 1e9)
            print(measure(Path(root), total, files, options.seed, change), flush=True)


if __name__ == "__main__":
    main()
