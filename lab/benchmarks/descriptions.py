"""What descriptions and covers cost: the size of an edition, and the time to make, preview and search it.

    python -m lab.benchmarks.descriptions [--collections 200]

Each collection has one of the sample archive's pictures as its cover, and 50 small files. The daemon runs in
the simulator, so the times are those of the processor, and the publications include simulating the network.
"""

import itertools
import json
import shutil
import tempfile
import time
from pathlib import Path

from lab import sample_archive
from lab.options import new_parser
from lab.rigs.daemon import SimulatedDaemon
from lab.world import World


def main() -> None:
    parser = new_parser(__doc__)
    parser.add_argument("--collections", type=int, default=200)
    count = parser.parse_args().collections
    (world := World(1, relays=10)).settle()
    figures = {}

    def timed(name, call, method, **params):
        began = time.process_time()
        call(method, **params)
        figures[f"{name}_s"] = round(time.process_time() - began, 3)

    with tempfile.TemporaryDirectory(prefix="lanternfish-") as scratch:
        owner = SimulatedDaemon(world, Path(scratch, "owner"))
        sample_archive.write(Path(scratch))
        pictures, rows = itertools.cycle(sorted(Path(scratch).rglob("*.jpg"))), ["folder,title,date,subject"]
        for number in range(count):
            (box := owner.folder / "holdings" / f"box{number}").mkdir(parents=True)
            shutil.copy(next(pictures), box / "cover.jpg")
            for file in range(50):
                (box / f"item {file}.txt").write_text(f"{number} {file}")
            rows.append(f"{box.name},Box {number},{1900 + number % 100},Harbours; Series {number % 20}")
        holdings = {"subfolders": [str(owner.folder / "holdings")], "public": True}
        timed("first_edition", owner.do, "publish", title="Boxes", csv="\n".join(rows), **holdings)
        (box / "accession.txt").write_text("new")
        timed("preview", owner.call, "preview_edition", **holdings)
        timed("second_edition", owner.do, "publish", **holdings)
        owner.call("search")
        timed("search", owner.call, "search", words="box", filters={"subject": "Harbours"})
        database = owner.client.library.database
        edition = database.load_document(database.read_snapshot().published_edition.document)
    covers = sum(len(item.get("cover", "")) for item in json.loads(edition)["collections"])
    print(json.dumps({"collections": count, "edition_bytes": len(edition), "cover_bytes": covers} | figures))


if __name__ == "__main__":
    main()
