"""Crowds fill a publisher's line, so that it calls its mirrors. It waits for their word, and switches off.

Volunteers' small disks are full, so each call makes them delete a copy. A volunteer or the publisher often
loses power in the middle of that.
"""

import contextlib
import functools
import os
from pathlib import Path

from tests.promises.machines.faults import FAULTS
from tests.promises.machines.record import FINISH_WITHIN_S
from tests.promises.machines.stage import Node
from tests.promises.machines.town import MB
from tests.promises.machines.village import CRASHES, Village

SIZE, DISK = 2 * MB, 7 * MB
CROWD, UPLOAD_LIMIT = 6, 125_000
OFF_FOR_S = 45


class Lenders(Village):
    checks = "mirrors_keep_within_their_disks", "nothing_is_deleted_without_the_publisher"
    checks += "switching_off_is_safe", "calls_are_answered", "mirror_stands_in"
    weather = (*Village.weather, ("volunteer", 40, FAULTS), ("keeper", 80, CRASHES))

    def settle(self):
        stage = self.stage
        self.publisher = Node(stage, "publisher", "publisher", 20, seeds=True)
        self.keeper = Node(stage, "keeper", "keeper", 1, seeds=True, downloads=True)
        for n in range(4):
            Node(stage, f"volunteer{n}", "volunteer", 20, seeds=True, downloads=True, disk=DISK)
        for n in range(CROWD):
            Node(stage, f"reader{n}", "reader", 10, downloads=True)

    def prepare(self):
        self.holdings = self.stage.root / "holdings"
        for node in self.publisher, self.keeper:
            node.serve("daemon")
        for _ in range(4):
            self.add_collection(self.random)
        self.list_all()
        for node in self.cast("volunteer"):
            node.serve(
                "catalogue",
                "mirror",
                self.catalogue,
                "--to",
                node.disk / "mirror",
                "--public",
                "--disk",
                f"{DISK}B",
            )
            self.stage.thread(self.watch_disk, node)
        self.stage.until(lambda: all(node.said("mirrored") for node in self.cast("volunteer")))
        self.request(self.keeper, "mirror", link=self.catalogue, to=self.keeper.disk / "mirror")
        name = self.stage.until(lambda: self.request(self.keeper, "list")["transfers"][0]["mirror_name"])
        self.insist(self.publisher, "catalogue", "mirrors", "--rely-on", name, to_daemon=True)
        self.request(self.publisher, "configure", upload_limit=UPLOAD_LIMIT)

    def habits(self):
        return [(self.play_round, self.publisher)]

    def add_collection(self, random):
        folder = self.holdings / f"series-{next(self.stage.numbers)}"
        self.write(folder, {"tape.wav": SIZE}, random)
        self.note_original(folder)
        return folder.name

    def list_all(self):
        argv = "catalogue", "publish", "--subfolders", self.holdings, "--title", "Archive", "--all-new-files"
        self.catalogue = self.insist(self.publisher, *argv, to_daemon=True).said("published")[-1]["link"]
        for one in self.request(self.publisher, "show", id=self.catalogue)["collections"]:
            self.links[Path(one["path"]).name] = one["link"]
            self.note_original(Path(one["path"]), one["link"], self.publisher)

    def watch_disk(self, node):
        """Records the size of the copies, and strikes while one is about to be deleted."""
        is_deleting = False
        while True:
            with node.hands_on_disk, contextlib.suppress(FileNotFoundError):
                paths = [Path(top, name) for top, _, names in os.walk(node.disk / "mirror") for name in names]
                sizes = {
                    found.st_ino: found.st_blocks * 512
                    for found in map(Path.stat, paths)
                    if found.st_size > MB / 2
                }
                self.stage.note("occupied", node=node.name, bytes=sum(sizes.values()))
                was_deleting, is_deleting = is_deleting, any(".withdrawn" in str(path) for path in paths)
                if is_deleting > was_deleting and self.raging.is_set() and self.random.random() < 0.4:
                    self.inflict("power cut", self.random.choice([node, self.publisher]), 3, self.random)
            self.stage.sleep(0.5)

    def play_round(self, publisher, random):
        stage, name, patience_s = self.stage, self.add_collection(random), self.seconds + FINISH_WITHIN_S + 5
        self.list_all()
        crowd = [stage.thread(self.download, [name], node, random) for node in self.cast("reader")]
        while any(reader.is_alive() for reader in crowd):
            if name in (self.request(publisher, "mirrors") or {}).get("calling_for", ()):
                stage.note("calling", node=publisher.name, link=self.links[name])
            stage.sleep(2)

        with publisher.under_fault["processes"]:
            self.insist(publisher, "catalogue", "mirrors", "--wait", "1h", to_daemon=True)
            stage.note("fault", node=publisher.name, fault="switched off")
            publisher.crash()
            with self.keeper.hands_on_disk:
                held = {
                    one: stage.contents(path)
                    for one in self.links
                    for path in self.keeper.disk.glob(f"mirror/*/{one}")
                }
            stage.note("safe", node=publisher.name, links=self.links, held=held)
            off_until, readers = stage.now() + OFF_FOR_S, self.cast("reader")
            names = [name, *random.sample(sorted(self.links), 2)]
            fetch = functools.partial(self.download, what="mirror stands in")
            self.within(
                patience_s,
                *(
                    functools.partial(fetch, [one], node, random)
                    for one, node in zip(names, readers, strict=False)
                ),
            )
            self.calm.wait(off_until - stage.now())
            stage.note("healed", node=publisher.name, fault="switched off")
            publisher.up.set()
