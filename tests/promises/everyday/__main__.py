"""A storm over everyday use: daemons, the page's player, catalogues, mirrors, bags, `verify` and edits.

    python -m tests.promises.everyday SEED [--command LANTERNFISH] [--record FILE]

The scenes play at once on one network, whose servers and seeders are killed and paused at random. The seed
fixes the contents and the faults, but not how they interleave. As root, disks are really unmounted.
It prints one line of JSON, and exits with 0 if every check was tried and held.
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path
from random import Random

from tests.promises.everyday import archives, daemons
from tests.promises.everyday.rig import Command, Rig, Stuck, make

STORM_TIME = 90  # the scenes then have calm in which to finish
MAX_OUTAGE = 6
UNSHARE = "unshare", "--mount"

# Each reader suffers one of these as well as kills and a pause, so that a hang cannot hide another defect.
READERS_HARMS = "rot", "rot_unheard", "unmount", "restart_without_disk", "clear", "spoil_home"
OWNERS_HARMS = "unmount", "unmount-all", "litter", "bad-bag", "crowd"

Scene = Callable[[Rig, str, Random], None]
Cast = tuple[dict[str, Scene], list[Command]]


def cast(rig: Rig, random: Random) -> Cast:
    """The scenes by their homes' names, and the seeders that they have in common."""
    shared_path = rig.root / "shelf"
    tapes, scans = (
        make(shared_path / "tapes", daemons.TAPES, random),
        make(shared_path / "scans", archives.SCANS, random),
    )
    tapes_seeder, tapes_link = rig.share("tapes-seeder", shared_path / "tapes")
    scans_seeder, scans_link = rig.share("scans-seeder", shared_path / "scans")

    def reader(rig: Rig, home: str, random: Random, harm: str) -> None:
        # The last harm has no restart after it, which would read everything again and so cover for it.
        harms = [*random.sample(["kill", "kill", "pause"], 3), harm]
        daemons.Reader(rig, home, random, tapes_link, tapes).play(harms)

    scenes = {
        **{f"reader-{harm}": partial(reader, harm=harm) for harm in READERS_HARMS},
        **{f"owner-{harm}": partial(daemons.owner_is_harmed, harm=harm) for harm in OWNERS_HARMS},
        "player": daemons.owner_changes_what_is_playing,
        "keeper": daemons.piece_writer_edits_what_it_seeds,
        "curator": partial(archives.curator_repairs, uri=scans_link, scans=scans),
        "records": partial(archives.curator_loses_records, uri=scans_link, scans=scans),
        "author": archives.author_accepts_edits,
        "mirror": archives.mirror_follows_a_catalogue,
    }
    return scenes, [tapes_seeder, scans_seeder]


def perform(scene: Scene, rig: Rig, home: str, random: Random) -> None:
    try:
        with contextlib.suppress(Stuck):
            scene(rig, home, random)
    except Exception:
        rig.record.add(home, "awaited", what="the scene's end", came=False, said=traceback.format_exc())


def blow(rig: Rig, random: Random, cast: Callable[[Rig, Random], Cast] = cast) -> None:
    servers = rig.network()
    scenes, seeders = cast(rig, random)
    threads = [
        threading.Thread(target=perform, args=(scene, rig, home, Random(random.random())), daemon=True)
        for home, scene in scenes.items()
    ]
    for thread in threads:
        thread.start()
    calm_at = time.monotonic() + STORM_TIME
    while time.monotonic() < calm_at:
        time.sleep(random.uniform(0, 2))
        victim, outage = random.choice(servers + seeders), MAX_OUTAGE * random.random() ** 2
        if random.random() < 0.5:
            victim.pause(outage)
        else:
            with victim.killed():
                time.sleep(outage)
    told = set()
    while any(thread.is_alive() for thread in threads):
        for key, complaint in rig.record.broken().items():
            if key not in told:
                told.add(key)
                print(*key, complaint, file=sys.stderr, flush=True)
        time.sleep(3)


def may_mount() -> bool:
    with contextlib.suppress(OSError):
        return os.geteuid() == 0 and subprocess.run([*UNSHARE, "true"], capture_output=True).returncode == 0
    return False


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("seed", type=int)
    parser.add_argument("--command", default=str(Path(sys.executable).with_name("lanternfish")))
    parser.add_argument("--record", type=Path, help="where to keep the record, as lines of JSON")
    parser.add_argument("--own-mounts", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not options.own_mounts and may_mount():
        os.execvp(UNSHARE[0], [*UNSHARE, sys.executable, "-m", __package__, *sys.argv[1:], "--own-mounts"])
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="lf") as root:
        rig = Rig(os.path.abspath(options.command), Path(root).resolve(), options.own_mounts)
        record = rig.record
        try:
            with contextlib.suppress(Stuck):
                blow(rig, Random(options.seed))
        finally:
            for number in signal.SIGTERM, signal.SIGINT:  # a second one must not leave commands running
                signal.signal(number, signal.SIG_IGN)
            rig.close()
            if options.record:
                options.record.write_text("".join(json.dumps(line) + "\n" for line in record.lines))
    untried = record.untried() - (set() if rig.mounts else {"bare_mount_points_stay_empty"})
    figures = {
        "seed": options.seed,
        "seconds": round(record.lines[-1]["t"]),
        "unmounts": rig.mounts,
        "harms": Counter(line["harm"] for line in record.find("harmed")),
        "evidence": record.evidence(),
        "untried": sorted(untried),
        "broken": [" ".join([*key, text]) for key, text in record.broken().items()],
    }
    print(json.dumps(figures))
    return bool(untried or figures["broken"])


if __name__ == "__main__":
    sys.exit(main())
