"""A storm over new editions: `get --update` beside repairs, other downloads and daemons that are killed.

    python -m tests.promises.updating SEED

It has the everyday storm's network, faults and checks. It exits with 0 if all held.
"""

import contextlib
import json
import os
import signal
import sys
import tempfile
import threading
import time
from collections import Counter
from functools import partial
from pathlib import Path
from random import Random

from tests.promises.everyday.__main__ import Cast, Scene, blow
from tests.promises.everyday.rig import Command, Rig, Stuck, make, read, rot, until

SIZES = {"kept.wav": 1_500_000, "changed.wav": 2_000_000, "dropped.txt": 3000, "notes/index.txt": 2000}
CHANGES = {"changed.wav": 2_000_000, "notes/index.txt": 2000, "added.wav": 2_000_000}
NOTE = b"the reader's own"
SLOWLY = "--download-limit=2Mbit"  # so that an update lasts long enough to be hit


class Reader:
    """Has the first of two editions, each with its own seeder, and has added a file to it."""

    def __init__(self, rig: Rig, home: str, random: Random, daemon: bool, changes=CHANGES) -> None:
        self.rig, self.home, self.random = rig, home, random
        self.out = rig.root / home / "out"
        self.folder = self.out / "tapes"
        first, second = (rig.root / f"{home}-{n}" / "tapes" for n in (1, 2))
        self.old = make(first, SIZES, random)
        make(second, SIZES, random)
        for path, content in self.old.items():
            (second / path).write_bytes(content)
        (second / "dropped.txt").unlink()
        make(second, changes, random)
        self.new = read(second)
        self.old_seeder, self.old_link = rig.share(f"{home}-1", first)
        self.new_seeder, self.new_link = rig.share(f"{home}-2", second)
        self.daemon = rig.daemon(home, SLOWLY) if daemon else None
        self.begin("get", self.old_link, "--to", self.out, *["--seed"] * daemon).expect("saved")
        self.own = {"mine.txt": NOTE}
        (self.folder / "mine.txt").write_bytes(NOTE)

    def begin(self, *argv: object) -> Command:
        return Command(self.rig, self.home, *argv, lasting=False)

    def update(self) -> Command:
        return self.begin("get", self.new_link, "--to", self.out, "--update", *[SLOWLY] * (not self.daemon))

    def spoil(self, path: str = "changed.wav") -> None:
        self.own[path] = rot(self.folder / path, self.random)
        self.rig.record.add(self.home, "harmed", harm="rot")

    def crash(self, command: Command) -> None:
        """Kills the command, and its daemon if it has one, and starts them again."""
        with command.killed():
            if self.daemon:
                with self.daemon.killed():
                    self.look()
                self.daemon.expect("ready")

    def look(self) -> None:
        """Through one descriptor, since the folder may be exchanged meanwhile."""
        found = {}
        with contextlib.suppress(FileNotFoundError):
            for top, _, names, folder in os.fwalk(self.folder):
                for name in names:
                    with open(name, "rb", opener=partial(os.open, dir_fd=folder)) as file:
                        found[str(Path(top, name).relative_to(self.folder))] = file.read()
        found = {path: content for path, content in found.items() if content != self.own.get(path)}
        wrong = min(sum(one.get(path) != found[path] for path in found) for one in (self.old, self.new))
        self.rig.record.add(self.home, "looked", seen=len(found), wrong=wrong)

    @contextlib.contextmanager
    def watched(self):
        over = threading.Event()

        def watch() -> None:
            while not over.wait(0.5):
                self.look()

        threading.Thread(target=watch, daemon=True).start()
        try:
            yield
        finally:
            over.set()

    def has(self, edition: dict[str, bytes], after: str) -> None:
        """Exactly that edition is there, it passes a check, and nothing of the reader's is lost."""
        rig, found, wanted = self.rig, read(self.folder), self.own | edition
        unsound = sorted(path for path in found | wanted if found.get(path) != wanted.get(path))
        rig.record.add(self.home, "claimed", word="saved", unsound=unsound, after=after)
        status = rig.run(self.home, "verify", self.folder, "--no-repair").returncode
        rig.record.add(self.home, "verdict", status=status, unsound=unsound, after=after)
        kept = read(self.out)
        for path, content in self.own.items():
            rig.record.add(self.home, "sought", edit=path, found=[n for n in kept if kept[n] == content])


def update_is_interrupted(rig: Rig, home: str, random: Random, daemon: bool) -> None:
    reader = Reader(rig, home, random, daemon)
    with reader.watched():
        update = reader.update()
        for _ in range(3):
            before = update.expect("progress")["verified_bytes"]
            until(lambda it=before: update.ended or update.verified() > it, 60)
            with reader.new_seeder.killed():
                time.sleep(random.uniform(0, 2))
                told = update.verified()
                reader.crash(update)
            resumed = rig.expect(home, "progress", lambda: update.said("progress") or update.ended, update)
            if resumed is not True:
                rig.record.add(home, "resumed", before=told, after=resumed[0]["verified_bytes"])
        update.expect("saved")
    reader.has(reader.new, "an update")


def update_overtakes_a_repair(rig: Rig, home: str, random: Random, daemon: bool, crash: bool = False) -> None:
    reader = Reader(rig, home, random, daemon)
    with reader.watched():
        with reader.old_seeder.killed():
            reader.spoil()
            repair = reader.begin("verify", reader.folder)
            repair.expect("checked")
            update = reader.update()
            if crash:
                update.expect("progress")
                with repair.killed():
                    reader.crash(update)
            update.expect("saved", "while the earlier edition is being repaired")
        rig.expect(home, "the repair ends", lambda: repair.ended, repair)
    reader.has(reader.new, "an update that overtook a repair")


def get_races_a_repair(rig: Rig, home: str, random: Random, daemon: bool) -> None:
    reader = Reader(rig, home, random, daemon)
    with reader.watched():
        with reader.old_seeder.killed():
            reader.spoil()
            repair = reader.begin("verify", reader.folder)
            repair.expect("waiting")
            again = reader.begin("get", reader.old_link, "--to", reader.out)
            time.sleep(random.uniform(2, 5))
            with again.killed():
                reader.crash(repair)
                repair.expect("checked")
        again.expect("saved")
        rig.claim(home, "saved", reader.folder, reader.old, "a get beside a repair")
        repair.expect("repaired")
    reader.has(reader.old, "a get beside a repair")


def update_replaces_what_cannot_be_mended(rig: Rig, home: str, random: Random) -> None:
    """The daemon has found damage in the first edition, which nobody seeds any more."""
    reader = Reader(rig, home, random, daemon=True)
    assert reader.daemon
    reader.old_seeder.kill()
    with reader.daemon.killed():
        reader.spoil()
    reader.daemon.expect("ready")
    rig.expect(home, "damage is found", lambda: not (reader.folder / "changed.wav").exists(), reader.daemon)
    reader.update().expect("saved", "while the earlier edition waits for a seeder")
    reader.has(reader.new, "an update of a damaged edition")


def update_is_made_behind_the_daemon(rig: Rig, home: str, random: Random) -> None:
    """The new edition only drops a file, so all that is there still fits the first."""
    reader = Reader(rig, home, random, daemon=True, changes={})
    assert reader.daemon
    (reader.folder / "mine.txt").unlink()
    reader.own.clear()
    with reader.daemon.killed():
        reader.update().expect("saved")
    reader.daemon.expect("ready")
    until(lambda: (reader.folder / "dropped.txt").exists(), 40)
    reader.has(reader.new, "the daemon of the earlier edition came back")


def later_update_overtakes_an_earlier(rig: Rig, home: str, random: Random) -> None:
    reader = Reader(rig, home, random, daemon=True)
    third = make(rig.root / f"{home}-3" / "tapes", SIZES, random)
    _, link = rig.share(f"{home}-3", rig.root / f"{home}-3" / "tapes")
    with reader.new_seeder.killed():
        stalled = reader.update()
        stalled.expect("waiting")
        reader.begin("get", link, "--to", reader.out, "--update").expect("saved")
    rig.expect(home, "the earlier update ends", lambda: stalled.ended, stalled)
    reader.has(third, "an update that was asked for earlier")


def cast(rig: Rig, random: Random) -> Cast:
    scenes: dict[str, Scene] = {
        "overtaken-crash": partial(update_overtakes_a_repair, daemon=True, crash=True),
        "unmendable": update_replaces_what_cannot_be_mended,
        "twice": later_update_overtakes_an_earlier,
        "behind": update_is_made_behind_the_daemon,
    }
    for name, daemon in ("alone", False), ("daemon", True):
        scenes[f"interrupted-{name}"] = partial(update_is_interrupted, daemon=daemon)
        scenes[f"overtaken-{name}"] = partial(update_overtakes_a_repair, daemon=daemon)
        scenes[f"raced-{name}"] = partial(get_races_a_repair, daemon=daemon)
    return scenes, []


def main(seed: int) -> int:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="lf") as root:
        rig = Rig(str(Path(sys.executable).with_name("lanternfish")), Path(root).resolve(), mounts=False)
        try:
            with contextlib.suppress(Stuck):
                blow(rig, Random(seed), cast)
        finally:
            rig.close()
    record = rig.record
    broken = [" ".join([*key, text]) for key, text in record.broken().items()]
    broken += [
        f"{line['node']} resumed from {line['after']} of {line['before']}"
        for line in record.find("resumed")
        if line["after"] < line["before"]
    ]
    figures = {
        "seed": seed,
        "seconds": round(record.lines[-1]["t"]),
        "harms": Counter(line["harm"] for line in record.find("harmed")),
        "resumptions": len(record.find("resumed")),
        "evidence": {check: trials for check, trials in record.evidence().items() if trials},
        "broken": broken,
    }
    print(json.dumps(figures))
    return bool(broken)


if __name__ == "__main__":
    sys.exit(main(int(sys.argv[1])))
