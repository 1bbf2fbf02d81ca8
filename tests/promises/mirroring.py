"""A collection becomes popular, and a mirror takes it up unasked, though it is killed and its disk fills.

    python -m tests.promises.mirroring

Real processes and commands, on loopback. The mirror's disk is a small tmpfs in a mount namespace of our own,
so this needs root. It takes some minutes, and prints what each verified byte cost the relays.
"""

import contextlib
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from pathlib import Path

from tests.cli.conftest import RELAYS, Person, free_addresses, wait_for

MB = 1_000_000
SIZE = 12 * MB
ALLOWED, DISK = 20 * MB, 30 * MB  # so there is room for one collection
READERS = 3
MAX_CROWD = 300  # downloads, by which time the mirror must have noticed


class Town(contextlib.ExitStack):
    def __init__(self, root):
        super().__init__()
        self.root, self.numbers = root, count()
        self.collections = {
            name: {"tape": random.randbytes(SIZE), "note": name.encode()} for name in ("talks", "maps")
        }

    def person(self):
        return self.enter_context(Person(self.root / str(next(self.numbers)), self.root / "network.toml"))

    def found(self):
        address, *others = free_addresses(1 + RELAYS)
        founder, self.volunteers = self.person(), [self.person() for _ in others]
        member = f"{founder.run('directory', 'keygen').stdout.strip()}@{address}"
        network = founder.run("network", "create", "--testing", "--directory", member).stdout
        (self.root / "network.toml").write_text(network)
        founder.start("directory", "run", "--listen", address).wait_for("ready")
        relays = [
            volunteer.start("relay", "--listen", listen, "--upload", "20Mbit", "--side", side)
            for volunteer, listen, side in zip(
                self.volunteers, others, ["seed", "download"] * RELAYS, strict=False
            )
        ]
        for relay in relays:
            relay.wait_for("ready")

    def publish(self):
        """Each collection has two hidden seeders, which is enough."""
        archivist, friend = self.person(), self.person()
        self.links = {name: friend.offer(name, files) for name, files in self.collections.items()}
        paths = [shutil.copytree(friend.folder / name, archivist.folder / name) for name in self.collections]
        return archivist.start("catalogue", "publish", *paths, "--title", "Harbour").wait_for("published")[
            "link"
        ]

    def read(self, name, only=None):
        reader, wanted = self.person(), self.collections[name]
        reader.ask("get", self.links[name], *(["--only", only] if only else []))
        assert reader.has(name) == ({only: wanted[only]} if only else wanted)
        shutil.rmtree(reader.folder)

    def read_together(self, name, only=None, meanwhile=lambda: None):
        with ThreadPoolExecutor(READERS) as pool:
            readings = [pool.submit(self.read, name, only) for _ in range(READERS)]
            meanwhile()
            for reading in readings:
                reading.result()

    def cost(self, name):
        def sent():
            return sum(volunteer.ask("status")["links"]["sent_bytes"] for volunteer in self.volunteers)

        before = sent()
        self.read_together(name)
        return (sent() - before) / (READERS * SIZE)

    def crowd(self, name, until):
        for downloads in range(0, MAX_CROWD, READERS):
            if until():
                return downloads
            self.read_together(name, only="note")
        raise AssertionError("the mirror took no notice")


def play(town, disk):
    town.found()
    catalogue, keeper = town.publish(), town.person()
    daemons = [keeper.daemon()]

    def said(kind, name):
        events = (event for daemon in daemons for event in daemon.said(kind))
        return [event for event in events if event.get("link") == town.links[name]]

    def crash():
        daemons[-1].kill()
        daemons.append(keeper.daemon())

    def holds(name):
        return [keeper.has(path) for path in disk.glob(f"*/{name}")] == [town.collections[name]]

    def sent():
        return sum((each["seeding"] or {}).get("sent_bytes", 0) for each in keeper.ask("status")["downloads"])

    keeper.ask("catalogue", "mirror", catalogue, "--public", "--disk", f"{ALLOWED}B", "--to", disk)
    (disk / "ballast").write_bytes(bytes(DISK - SIZE // 3))
    before = town.cost("talks")
    print(f"From hidden seeders, the relays sent {before:.2f} bytes for each verified one.")

    downloads = town.crowd("talks", until=lambda: said("manifest", "talks"))
    print(f"The mirror began after {downloads} more downloads.")
    wait_for(lambda: any(event["stage"] == "disk" for event in said("waiting", "talks")))
    crash()
    town.read("talks")
    assert not said("saved", "talks") and not list(disk.glob("*/talks"))
    (disk / "ballast").unlink()
    wait_for(lambda: said("progress", "talks")[-1]["verified_bytes"] > SIZE // 2)
    crash()
    wait_for(lambda: said("saved", "talks") and daemons[-1].said("mirrored"))
    verified = [event["verified_bytes"] for event in said("progress", "talks")]
    assert holds("talks") and verified == sorted(verified)
    print("It was killed with its disk full, and again while fetching, and has the collection.")

    wait_for(lambda: any(event["link"] == town.links["talks"] for event in daemons[-1].said("sharing")))
    after = town.cost("talks")
    print(f"With the mirror, they sent {after:.2f}.")
    assert after < 0.9 * before

    served = sent()
    town.read_together("talks", meanwhile=lambda: wait_for(lambda: sent() > served + MB) and crash())
    print("It was killed while serving, and its readers finished.")

    downloads = town.crowd("maps", until=lambda: said("released", "talks"))
    wait_for(lambda: said("saved", "maps"))
    assert holds("maps") and not list(disk.glob("*/talks")) and shutil.disk_usage(disk).used <= ALLOWED
    print(f"After {downloads} downloads of another collection, it holds that instead.")


def main():
    if "--own-mounts" not in sys.argv:
        os.execvp("unshare", ["unshare", "--mount", *sys.orig_argv, "--own-mounts"])
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory() as root, Town(Path(root)) as town:
        (disk := Path(root) / "disk").mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK}", "tmpfs", disk], check=True)
        town.callback(subprocess.run, ["umount", disk])
        play(town, disk)


if __name__ == "__main__":
    main()
