"""Times describing, fetching and searching many files, on simulated daemons. Times are processor seconds.

python -m lab.benchmarks.described_files [FILES]
"""

import contextlib
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from random import Random

from lab import Weather
from lab.rigs.daemon import SimulatedDaemon
from lab.world import World
from lanternfish.daemon.searching import search_files

FILES_PER_COLLECTION = 5000


@contextlib.contextmanager
def timed(step: str) -> Iterator[None]:
    began = time.process_time()
    yield
    print(f"{time.process_time() - began:7.2f} s  {step}", flush=True)


def write_archive(folder: Path, count: int) -> str:
    """Writes small files, and returns their spreadsheet."""
    random = Random(1)
    words = [
        "".join(random.choices("abcdefghijklmnopqrst\xe9", k=random.randint(3, 9))) for _ in range(20_000)
    ]
    rows = ["folder,file,title,creator,date,rights"]
    for number in range(count):
        box, name = f"box-{number // FILES_PER_COLLECTION}", f"IMG_{number:06}.dat"
        (folder / box).mkdir(parents=True, exist_ok=True)
        (folder / box / name).write_bytes(b"%d" % number)
        title, creator = " ".join(random.choices(words, k=6)), " ".join(random.choices(words[:300], k=2))
        rows.append(f"{box},{name},{title},{creator},{random.randint(1890, 1990)},CC BY 4.0")
    return "\n".join([*rows[:-1], rows[-1].replace("CC BY", "Zebra")])


def main(count: int) -> None:
    with tempfile.TemporaryDirectory() as scratch:
        world = World(1, Weather(rtt=0.02), relays=8, authorities=1)
        owner, reader = (SimulatedDaemon(world, Path(scratch, name)) for name in ("owner", "reader"))
        sheet = write_archive(owner.folder / "holdings", count)
        with timed("publish the files, undescribed"):
            link = owner.agree("publish", subfolders=[str(owner.folder / "holdings")], title="Harbour")[
                "link"
            ]
        with timed(f"publish again, with a spreadsheet of {len(sheet.encode()) / 1e6:.1f} MB"):
            owner.agree("publish", keep=True, csv=sheet)
        with timed("subscribe and index, with the whole network's work"):
            reader.stream("update_catalogues", links=[link], timeout=600)
            reader.call("search")
        database = reader.client.library.database
        parts = map(database.load_document, database.choices.catalogues[link].description_parts)
        print(f"The companion has {sum(len(part or b'') for part in parts) / 1e6:.1f} MB.")
        for words in "zebra", "1974 a", "cc":
            with timed(f"the daemon's search for {words!r}"):
                found = reader.call("search", words=words)["collections"]
            with timed(f"a command's, which finds {sum(one['matching_files'] for one in found):,} files"):
                search_files(database, words)
        with timed("export"):
            owner.call("export")
        owner.kill()
        reader.kill()


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 100_000)
