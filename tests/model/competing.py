"""A daemon and a second process that share one destination, while the daemon's home is restored from backups.

The second process is a command with a home of its own. It runs between two of the daemon's jobs, takes its
pieces straight from the seeder's folder, and may be killed at any change that it makes to the disk.
"""

import contextlib
import itertools
import shutil
import sqlite3
from unittest.mock import patch

from hypothesis import strategies as st
from hypothesis.stateful import precondition, rule

from lanternfish.manifest import PIECE_SIZE, ShareUri
from lanternfish.store import (
    STAGING_FOLDER,
    DamagedPiecesError,
    DownloadDestination,
    LocalDisk,
    SharedPath,
    StoreError,
    staging_folder_name,
)
from tests.model.base import Scene, picks, require, tally
from tests.model.confirming import restore_and_confirm
from tests.model.files import read_tree
from tests.store.rig import Stopped

NAME = "talks"
EDITIONS = 3
OWN_NOTES = "mine.txt"
editions = st.integers(0, EDITIONS - 1)
CHANGES = "rename", "exchange", "remove"


def has_folder(scene: "Competing") -> bool:
    return scene.shown is not None


class Competing(Scene):
    def __init__(self) -> None:
        self.shown: int | None = None  # the edition in the folder
        super().__init__()
        self.room = self.disk / "room"
        self.folder = self.room / NAME
        common = {"talk.wav": self.files.content("talk", PIECE_SIZE + 1), "text": self.files.content("text")}
        self.editions = [common | {"edition": self.files.content("edition")} for _ in range(EDITIONS)]
        self.sources, self.links = [], []
        for number, files in enumerate(self.editions):
            folder = self.root / "seeder" / f"edition{number}" / NAME
            for path, content in files.items():
                self.files.write(folder / path, content)
            self.sources.append(SharedPath.open(folder))
            self.links.append(self.neighbour("seeder").do("share", path=str(folder), public=True)["link"])
        self.saved: set[str] = set()  # the files that have been in the folder
        self.permitted: set[tuple[int | None, int]] = set()  # each update that was asked for: from, and to
        self.notes: bytes | None = None
        self.is_interrupted = False  # whether no command has finished since one was killed
        self.reported: dict[str, int] = {}  # the verified bytes that the daemon has listed, by link
        self.backups = 0

    @rule(edition=editions, only=st.booleans(), seconds=st.sampled_from([0, 0.3, 6]))
    def the_daemon_is_asked(self, edition, only, seconds):
        self.permitted.add((self.shown, edition))
        self.reported.pop(self.links[edition], None)
        terms = {"link": self.links[edition], "only": ["edition"] * only, "replace": NAME}
        self.owner.call("get", to=str(self.room), **terms)
        # An earlier request may be saved before the daemon has taken this one.
        self._check_the_folder()
        self.permitted.add((self.shown, edition))
        self.time_passes(seconds)

    @rule(edition=editions, only=st.booleans(), killed_at=st.none() | st.integers(0, 9))
    def a_second_process_gets(self, edition, only, killed_at):
        self.permitted.add((self.shown, edition))
        self.reported.pop(self.links[edition], None)
        source, steps = self.sources[edition], itertools.count()

        def mortal(real):
            def change(*arguments):
                if killed_at is not None and next(steps) >= killed_at:
                    raise Stopped
                return real(*arguments)

            return change

        try:
            with contextlib.ExitStack() as process:
                destination = DownloadDestination(source.manifest.uri, self.room, replace=NAME)
                process.callback(destination.close)
                for name in CHANGES:
                    process.enter_context(patch.object(LocalDisk, name, mortal(getattr(LocalDisk, name))))
                store = destination.open_piece_store(source.manifest, [0] if only else None)
                store.reverify_pieces(store.pieces_awaiting_audit())
                self._check_the_folder()
                store.write_pieces({one: source.read_piece(one) for one in store.wanted_pieces()})
                store.verify_and_move_into_place()
        except Stopped:
            tally["second processes killed"] += 1
            self.is_interrupted = True
        except (StoreError, OSError, DamagedPiecesError) as error:
            tally["second processes refused"] += 1
            require("another" in str(error), f"a valid request was refused: {error}")
        else:
            tally["second processes saved"] += 1
            self.is_interrupted = False
            is_right = read_tree(self.folder).get("edition") == self.editions[edition]["edition"]
            require(is_right, "a command said saved, and another edition is in the folder")

    @rule(seconds=st.sampled_from([0.3, 6, 20]))
    def time_passes(self, seconds):
        self.sim.run(seconds)

    @rule()
    def the_seeder_leaves_or_returns(self):
        if "seeder" in self.away:
            self.neighbour("seeder")
            self.sim.run(20)
        else:
            self.neighbours["seeder"].kill()
            self.away.add("seeder")

    @rule()
    def the_home_is_backed_up(self):
        self.kill_and_start(lambda: shutil.copytree(self.owner.home, self.root / f"backup{self.backups}"))
        self.backups += 1

    @precondition(lambda self: self.backups)
    @rule(which=picks)
    def the_home_is_restored(self, which):
        def restore():
            shutil.rmtree(self.owner.home)
            shutil.copytree(self.root / f"backup{which % self.backups}", self.owner.home)

        tally["restored homes"] += 1
        restore_and_confirm(self, restore)

    @precondition(lambda self: has_folder(self) and not self.is_interrupted)
    @rule()
    def notes_are_written(self):
        with self.by_hand():
            self.notes = self.files.content("my notes")
            self.files.write(self.folder / OWN_NOTES, self.notes)

    @precondition(has_folder)
    @rule()
    def the_proofs_rot(self):
        def rot():
            for ledger in self.room.glob(".lanternfish/*/pieces.sqlite"):
                with contextlib.closing(sqlite3.connect(ledger)) as database, database:
                    database.execute("UPDATE pieces SET proof = zeroblob(length(proof))")

        self.reported.clear()
        self.kill_and_start(rot)

    @precondition(has_folder)
    @rule()
    def verify(self):
        last = self.inspect(self.folder, None, repair=False)[-1]
        require(last.get("intact"), f"verify does not find the folder intact: {last}")
        self.is_interrupted = False

    # The invariants.

    def _after_each_job(self, finish_job, queue) -> None:
        super()._after_each_job(finish_job, queue)
        if has_folder(self):
            self._check_the_folder()

    def check_choices(self, listed) -> None:
        self._check_the_folder()
        for (_, link), summary in listed.items():
            staging = self.room / STAGING_FOLDER / staging_folder_name(ShareUri.parse(link))
            if not (staging / "manifest").exists():
                self.reported.pop(link, None)  # another edition has replaced all that it had stored
                continue
            fell = summary["verified_bytes"] < self.reported.get(link, 0)
            require(not fell, f"progress has fallen from {self.reported.get(link)}: {summary}")
            self.reported[link] = summary["verified_bytes"]

    def _check_the_folder(self) -> None:
        present = read_tree(self.folder)
        notes = present.pop(OWN_NOTES, None)
        require(present or self.shown is None, "the saved copy is absent")
        require(self.saved <= present.keys(), f"saved files have left: {self.saved - present.keys()}")
        require(self.is_interrupted or notes == self.notes, "a file is lost: an addition has left the folder")
        self.saved = {*present}
        if "edition" in present:
            matching = [n for n, files in enumerate(self.editions) if present.items() <= files.items()]
            require(matching, "editions are mixed")
            if matching != [self.shown]:
                is_permitted = (self.shown, matching[0]) in self.permitted
                require(is_permitted, f"edition {matching[0]} replaced edition {self.shown} unasked")
                self.shown = matching[0]
                self.reported.clear()
