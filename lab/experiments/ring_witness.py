"""Measures whether a counter on the ring could tell a home that its whole disk has been rolled back.

    python -m lab.experiments.ring_witness

A seeder excludes a file, and announces a count of its withdrawals under a secret topic, as a publisher does
its pointer. It is later killed, and started from a snapshot, while a reader waits with the withdrawn link.
"""

import shutil
import tempfile
from pathlib import Path
from unittest.mock import patch

from lab.internet import Weather
from lab.rigs.daemon import SimulatedDaemon
from lab.world import World
from lanternfish.archive.signer import CatalogueSigner
from lanternfish.client.tasks.announcing import CataloguePointerAnnouncer, look_up_catalogue_pointer
from lanternfish.directory import Side
from lanternfish.host import no_op_callback
from lanternfish.manifest import ShareUri
from lanternfish.rendezvous.service import announcer

WITNESS = CatalogueSigner.from_master_key(bytes(range(32)))
PATIENCE_S = 60
# Whether announcements ask for the longest lifetime that relays allow, and the seconds that the home is away.
CASES = (False, 10), (False, 120), (True, 120), (True, 3 * 3600), (True, 5 * 3600)


def trial(folder: Path, away: float) -> dict[str, float]:
    """Returns how soon after the start the count is read, and how soon the reader has the withdrawn file."""
    world = World(1, Weather(), relays=8, authorities=1)
    sim, times = world.sim, dict[str, float]()
    owner = SimulatedDaemon(world, folder / "owner")
    Path(voices := str(folder / "voices")).mkdir()
    for name in "tape", "names":
        Path(voices, name).write_text(name)
    link = owner.do("share", path=voices)["link"]
    snapshot = shutil.copytree(owner.folder, folder / "snapshot")
    owner.do("share", path=voices, exclude=["names"])
    count = WITNESS.sign_pointer(1, ShareUri.for_manifest(b"unused"))
    CataloguePointerAnnouncer(owner.client.user_node, count, sim.now, no_op_callback)
    sim.run(20)
    owner.kill()
    sim.run(away)
    SimulatedDaemon(world, folder / "reader").call("get", link=link, to=str(folder / "room"))
    shutil.rmtree(owner.folder)
    snapshot.rename(owner.folder)
    owner.start()
    began = sim.now
    look_up_catalogue_pointer(
        owner.client.user_node, WITNESS.uri, Side.SEED, lambda _, now: times.update(noticed=now - began)
    )
    while sim.now < began + PATIENCE_S:
        sim.run(0.1)
        if (folder / "room/voices/names").exists():
            times.setdefault("leaked", sim.now - began)
    return times


if __name__ == "__main__":
    for is_longest, away in CASES:
        interval = announcer.MAX_REANNOUNCE_INTERVAL_S if is_longest else announcer.MIN_REANNOUNCE_INTERVAL_S
        with (
            tempfile.TemporaryDirectory() as folder,
            patch.object(announcer, "MIN_REANNOUNCE_INTERVAL_S", interval),
            patch("lanternfish.library.stamps.is_same_file", return_value=True),  # A snapshot keeps inodes.
        ):
            times = {name: round(at, 1) for name, at in trial(Path(folder), away).items()}
        print(f"renewed every {interval:.0f} s, away for {away} s: {times}", flush=True)
