"""The network, its collections, and the things that everybody in the storm does."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import threading
from pathlib import Path
from random import Random

from lab.rigs.daemon import code_in
from tests.promises import planted
from tests.promises.launcher import found_network
from tests.promises.machines.stage import Node, Over, sha, sync

MB = 1_000_000


def harmless_code(run):
    """The code of a command's question, unless that names a private file."""
    return None if re.search(r"private-\d|informants", run.errors) else code_in(run.errors)


class GaveUp(Exception):
    """A person stops trying. The record already says why."""


def packable_files(random):
    """Files that keep from none to all of the bits of each byte, and so shrink by every amount."""
    masks = [bytes(value % 2**kept for value in range(256)) for kept in range(9)]
    return {
        f"{kept}-bits.{kind}": random.randbytes(size + kept).translate(mask)
        for kept, mask in enumerate(masks)
        for kind, size in (("tif", 2 * MB), ("txt", 40_000))
    }


class Town:
    def __init__(self, stage, seed, minutes):
        self.stage, self.seed, self.seconds = stage, seed, minutes * 60
        self.random = Random(seed)
        self.raging, self.calm = threading.Event(), threading.Event()
        self.links = {}  # The label of each collection that is always on offer -> its link.
        self.given = {}  # Link -> (node, its rollbacks before the request, when it was confirmed, name).
        self.withdrawn = []  # (link, name).
        self.catalogue, self.edition = None, 0
        self.turncoats = set()  # The relays that were set up again on the other side.
        # The archivists work unattended, so they give out new files unasked, in a version that would ask.
        usage = subprocess.run([stage.command, "share", "--help"], capture_output=True, text=True).stdout
        self.waiver = {"all_new_files": True} if "--all-new-files" in usage else {}
        self.can_name_files = "--add " in usage
        stage.on_event = self.on_event

    def cast(self, *roles):
        return [node for node in self.stage.nodes if node.role in roles]

    def within(self, seconds, *jobs):
        """Runs the jobs side by side, and raises Over unless all of them end well in time."""
        done, deadline = [], self.stage.now() + seconds

        def do(job):
            with contextlib.suppress(GaveUp):
                job()
                done.append(job)

        for thread in [self.stage.thread(do, job) for job in jobs]:
            thread.join(max(0, deadline - self.stage.now()))
        if len(done) < len(jobs):
            raise Over

    def repeat(self, work, node, random):
        while not self.calm.is_set():
            with contextlib.suppress(GaveUp):
                work(node, random)
            self.stage.sleep(0.5)

    # The network and its collections.

    def found_network(self):
        stage = self.stage
        (stage.root / "backups").mkdir()
        for n in range(3):
            Node(stage, f"directory{n}", "directory", 100)
        for n in range(18):
            mbit = self.random.choice([20, 30, 40])
            relay = Node(stage, f"relay{n}", "relay", mbit * self.random.choice([1, 2]), upload_mbit=mbit)
            side = ["--side", ("seed", "download")[n % 2]] if n < 12 else []
            side = ["--side", "seed"] if n >= 16 else side
            relay.service_argv = [
                "relay",
                "--listen",
                f"{relay.host.address}:7400",
                "--upload",
                f"{mbit}Mbit",
                *side,
            ]
            if n in (14, 15):
                relay.host.hide(("firewall", "symmetric")[n % 2])
        for name in ("hidden0", "hidden1", "public"):
            Node(stage, name, "seeder", 30, seeds=True)
        self.sharer = Node(stage, "sharer", "sharer", 20, seeds=True)
        self.publisher = Node(stage, "publisher", "publisher", 20, seeds=True)
        self.mirror = Node(stage, "mirror", "mirror", 20, seeds=True, downloads=True)
        for role, count in ("reader", 5), ("reseeder", 2), ("daemon", 3):
            for n in range(count):
                seeds = role == "reseeder" or (role, n) == ("daemon", 1)
                Node(stage, f"{role}{n}", role, 10, downloads=True, seeds=seeds).seeds = seeds
        self.prober = Node(stage, "prober", "visitor", 10, downloads=True)
        self.pinger = Node(stage, "pinger", "visitor", 10, downloads=True)
        self.newcomer = Node(stage, "newcomer", "visitor", 10, downloads=True)
        self.critic = Node(stage, "critic", "visitor", 10, downloads=True)
        self.editor = Node(stage, "editor", "editor", 20, seeds=True)
        self.household = Node(stage, "household", "household", 10, downloads=True, seeds=True)
        self.lender = Node(stage, "lender", "lender", 20, seeds=True)
        self.singer = Node(stage, "singer", "lender", 20, seeds=True)
        for n in range(2):
            Node(stage, f"rival{n}", "rival", 10, downloads=True)
        self.liar, self.flooder = (Node(stage, name, "hostile", 50) for name in ("liar", "flooder"))
        self.bad_seeders = [Node(stage, f"slow{n}", "hostile", 0.1) for n in range(2)]
        for name, bug in ("forger0", "lies"), ("forger1", "lies"), ("withholder", "withholds"):
            self.bad_seeders.append(Node(stage, name, "hostile", 10))
            self.bad_seeders[-1].launcher.command = [planted.command(stage.root, bug)]
        self.chorus = [Node(stage, f"chorister{n}", "hostile", 50) for n in range(3)]
        # These start only in the ordeals, so that nobody has met them before.
        self.tricksters = [Node(stage, f"trickster{n}", "hostile", 10) for n in range(4)]
        self.guests = [Node(stage, f"guest{n}", "guest", 20, seeds=True) for n in range(4)]
        self.traders = [Node(stage, f"trader{n}", "trader", 3, downloads=True, seeds=True) for n in range(2)]
        self.student = Node(stage, "student", "visitor", 10, downloads=True)
        self.student.host.hide("no-udp")
        self.sleeper = Node(stage, "sleeper", "visitor", 10, downloads=True)  # It fetches in the background.
        self.gateway = Node(stage, "gateway", "visitor", 10, downloads=True)
        for node in self.cast("relay")[:2] + self.cast("daemon")[:1]:
            node.never_killed = True  # So that a leak has time to show.
        stage.wan.mangle(garble_pct=0.1, duplicate_pct=0.3)
        directories = {f"{node.host.address}:7400": node.launcher.ask for node in self.cast("directory")}
        found_network(stage.root / "network.toml", directories)

    def start_network(self):
        for node in self.cast("directory"):
            node.serve("directory", "run", "--listen", f"{node.host.address}:7400")
        for node in self.cast("relay"):
            node.serve(*node.service_argv)
        self.stage.until(lambda: all(node.said("ready") for node in self.cast("relay")))

    def write(self, folder, files, random):
        """`files` gives each path its bytes, or how many random ones."""
        for path, content in files.items():
            (folder / path).parent.mkdir(parents=True, exist_ok=True)
            (folder / path).write_bytes(random.randbytes(content) if isinstance(content, int) else content)

    def write_private(self, folder, name, random):
        content = random.randbytes(700)
        self.stage.note("private", name=name, digest=sha(content))
        self.write(folder, {name: content}, random)

    def public_files(self, folder, without=()):
        """What a script names with `--add`, in a version that waives nothing beside an exclusion."""
        files = sorted(folder.rglob("*")) if self.can_name_files else []
        return [
            path
            for path in files
            if path.is_file() and not path.name.startswith("private-") and path.name not in without
        ]

    def note_original(self, folder, link=None, source=None, without=()):
        """Records what a reader of `folder` has to get."""
        files = self.stage.contents(folder)
        files = {
            path: files[path]
            for path in files
            if not path.startswith((".", "private-")) and path not in without
        }
        self.stage.note("original", name=folder.name, link=link, source=source and source.name, files=files)

    def start_seeders(self):
        random, shelf = Random(self.seed), self.stage.root / "originals"
        awkward = [0, 1, 16_383, 16_384, 16_385, 262_143, 262_144, 262_145]
        maps = {f"sheets/{n}.tif": random.randint(3 * MB, 5 * MB) for n in range(6)}
        maps |= {
            f"notes/{n % 7}/é {n}.txt": size
            for n, size in enumerate(awkward + random.sample(range(40_000), 90))
        }
        self.write(shelf / "maps/maps", maps, random)
        self.write(shelf / "recording", {"recording.wav": 36 * MB + 17}, random)
        self.write(
            shelf / "photos/photos", {f"{n}.jpg": random.randint(1, 800_000) for n in range(30)}, random
        )
        atlas = {f"plates/{n}.tif": random.randbytes(2 * MB + n) for n in range(6)}
        atlas |= {f"index/{n}.txt": random.randbytes(3000) for n in range(9)}
        for edition in range(3):  # Each edition changes some files, drops two, and adds one.
            self.write(shelf / f"atlas{edition}/atlas", atlas, random)
            for path in random.sample(sorted(atlas), 7):
                atlas[path] = random.randbytes(len(atlas[path]))
            for path in random.sample(sorted(atlas), 2):
                del atlas[path]
            atlas[f"plates/new{edition}.tif"] = random.randbytes(3 * MB)
        for n in range(2):  # These have one name, and no file in common.
            self.write(shelf / f"minutes{n}/minutes", {f"{n}-{page}.txt": 100 for page in range(400)}, random)
        for name, size in ("songs", 12 * MB), ("loans", 6 * MB), ("notes", 4 * MB):
            self.write(shelf / name / name, {"first.wav": size, "list.txt": 900}, random)
        self.write(shelf / "scans/scans", packable_files(Random(f"{self.seed} scans")), random)
        self.originals = {path.parent.name: path for path in shelf.glob("*/*")}
        self.write_private(self.originals["maps"], ".hidden-notes", random)
        offers = [
            ["recording", "atlas0", "minutes0", "scans"],
            ["maps", "atlas1", "minutes1"],
            ["maps", "photos", "atlas2", "scans"],
        ]
        offers = dict(zip(self.cast("seeder"), offers, strict=True))
        offers |= {self.singer: ["songs"], self.lender: ["loans"], self.household: ["notes"]}
        for n, node in enumerate(self.bad_seeders):
            labels = ["songs", "scans"] if node.name.startswith("forger") else ["songs"]
            node.serve("share", *map(self.originals.get, labels), *["--public"] * (n % 2))
        for node, labels in offers.items():
            for label in labels:
                self.stage.note(
                    "shared", folder=self.originals[label], files=self.stage.contents(self.originals[label])
                )
            node.serve(
                "share",
                *[self.originals[label] for label in labels],
                *["--public"] * (node.name in ("public", "lender")),
            )
        for node in [self.sharer, self.editor, *self.cast("daemon")]:
            node.serve("daemon")
        for node, labels in offers.items():
            links = self.links_of(node, len(labels))
            for label in labels:
                self.links[label] = links[self.originals[label].name]
                self.note_original(self.originals[label], self.links[label], node)
        self.pinger.serve("ping", self.links["recording"], "--interval", "2")

    def links_of(self, node, count):
        """Waits until a seeder shares that many collections, and returns their links by name."""
        self.stage.until(lambda: len({event["name"] for event in node.said("sharing")}) == count)
        return {event["name"]: event["link"] for event in node.said("sharing")}

    def start_publisher(self):
        random, self.holdings = Random(self.seed + 0.5), self.stage.root / "holdings"
        for name in ("harbour", "railway", "weavers"):
            self.write(self.holdings / name, {"tape.wav": 3 * MB, "about.txt": 900}, random)
        self.write_private(self.holdings / "harbour", "private-0.txt", random)
        self.patterns, self.patterns_known = ["private-0.txt"], (0, 0)
        self.publisher.serve("daemon")
        self.publish()
        (self.stage.root / "usb-stick").mkdir()
        self.insist(self.publisher, "catalogue", "backup", self.stage.root / "usb-stick", to_daemon=True)
        self.mirror.serve("catalogue", "mirror", self.catalogue, "--to", self.mirror.disk / "mirror")

    # Things that everybody does.

    def on_event(self, run, event):
        # A daemon's downloads are looked at by whoever asked for them, who may already be editing them by
        # now.
        is_news = event.get("event") == "saved" and run.argv[0] != "daemon"
        is_news &= not run.about.get("looked_at_later")
        if event.get("event") == "progress" and run.about.get("stop_at") and not run.was_stopped:
            run.was_stopped = event["verified_bytes"] >= run.about["stop_at"] * event["total_bytes"]
            if run.was_stopped:
                run.send(signal.SIGSTOP)
        if is_news and not re.search(r"/\.(catalogues|lanternfish)/", event["path"]):
            folder = Path(event["path"])
            if run.node.role == "mirror":
                self.stage.watched[folder] = run.node
            self.stage.look(run.node, folder, "saved", link=event["link"], part=event.get("part"))
        if event.get("event") == "progress" and event["verified_bytes"] == event["total_bytes"]:
            self.ambush(run.node, 0.4, run.about.get("folder"))
        if event.get("event") in ("saved", "published", "repaired"):
            self.ambush(run.node, 0.15)

    def insist(self, node, *argv, what=None, may_fail=False, worth_it=lambda: True, answers=False, **about):
        """Repeats a command until it succeeds, or with `may_fail` until it has given its answer.

        With `answers`, a person confirms what a restored home asks, unless that names a private file.
        """

        def words():
            return [*(argv[0]() if callable(argv[0]) else argv), *confirmation]

        failures, confirmation = 0, []
        with self.stage.task(
            node, what or " ".join(map(str, argv[:2] if argv[0] == "catalogue" else argv[:1])), **about
        ):
            while failures < 5 and worth_it():
                run = node.start(words, may_fail=may_fail, **about).wait(or_until=lambda: not worth_it())
                if not run.ended.is_set():
                    run.interrupt()
                elif run.status == 0 or (may_fail and run.status > 0):
                    return run
                elif answers and node.rollbacks and (code := harmless_code(run)) not in (None, *confirmation):
                    self.stage.note("answered", node=node.name, run=run.number)
                    confirmation = ["--confirm", code]
                elif run.status != -signal.SIGKILL:
                    failures += node.has_room.is_set()
                    self.stage.sleep(4)
        raise GaveUp

    def request(self, node, method, subject=None, **params):
        """Asks a daemon until it gives a result, or a refusal that a full disk does not explain."""
        while True:
            had_room = node.has_room.is_set()
            reply = node.ask(method, subject, **params)
            if "result" in reply:
                if subject:
                    self.ambush(node, 0.08)
                return reply["result"]
            if reply and had_room and node.has_room.is_set():
                raise GaveUp
            self.stage.sleep(2)

    def transfers_at(self, node, path):
        return [
            transfer for transfer in self.request(node, "list")["transfers"] if transfer["path"] == str(path)
        ]

    @contextlib.contextmanager
    def fresh_folder(self, node, name):
        """Yields DIR/NAME for one download, which is watched until the download is thrown away."""
        folder = node.disk / f"room{next(self.stage.numbers)}" / name
        self.stage.watched[folder] = node
        try:
            yield folder
        finally:
            with node.hands_on_disk:
                self.stage.look(node, folder, "last")
                del self.stage.watched[folder]
                if not self.stage.over.is_set():
                    shutil.rmtree(folder.parent, ignore_errors=True)

    def get(self, node, link, folder, *flags, **options):
        self.stage.note(
            "want", node=node.name, folder=folder, link=link, only=flags[1] if "--only" in flags else None
        )
        self.insist(node, "get", link, "--to", folder.parent, *flags, folder=folder, link=link, **options)

    def touch(self, node, folder, how, random):
        """Changes a saved download. "rot" is a disk's work, and "edit" and "add" are a person's."""
        with node.under_fault["disk"], node.hands_on_disk:
            paths = sorted(path for path in self.stage.contents(folder) if (folder / path).stat().st_size)
            path = (
                "mine/notes.txt"
                if how == "add"
                else random.choice([p for p in paths if not p.startswith("mine/")])
            )
            if how == "add":
                self.write(folder, {path: 500}, random)
            else:
                before = (folder / path).stat()
                with open(folder / path, "r+b") as file:
                    file.seek(at := random.randrange(before.st_size))
                    byte = file.read(1)[0]
                    file.seek(at)
                    file.write(bytes([byte ^ 1]) + (b"an edit" if how == "edit" else b""))
                if how == "rot":
                    os.utime(folder / path, ns=(before.st_atime_ns, before.st_mtime_ns))
            sync(folder / path, (folder / path).parent)
            self.stage.note(
                "touch", folder=folder, how=how, path=path, digest=sha((folder / path).read_bytes())
            )

    def note_keepsakes(self, node, folder):
        """Records what is in the download and in `replaced`, which must have kept the old files."""
        with node.hands_on_disk:
            files, replaced = map(self.stage.contents, [folder, folder.parent / ".lanternfish/replaced"])
            self.stage.note("kept", node=node.name, folder=folder, files=files, replaced=replaced)

    def verify(self, node, folder, *flags, **options):
        self.stage.look(node, folder, "before verify")
        run = self.insist(node, "verify", folder, *flags, folder=folder, **options)
        self.stage.look(node, folder, "verified", run=run.number, status=run.status)

    def rot_and_repair(self, node, link, folder, random, **options):
        self.verify(node, folder, **options)
        self.touch(node, folder, "rot", random)
        self.verify(node, folder, "--no-repair", may_fail=True, **options)
        if random.random() < 0.7 or options:
            self.verify(node, folder, **options)
        else:
            self.get(node, link, folder)
        self.note_keepsakes(node, folder)

    def is_given(self, link):
        return link in self.given and self.given[link][0].remembers(*self.given[link][1:3])
