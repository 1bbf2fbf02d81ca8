"""Simulates a crash at every disk write, in each scenario that a download can go through.

After each crash, every file at its final path must be correct, every confirmed piece must still be readable,
and a restart must finish the download.
"""

import errno
import itertools
import operator
from pathlib import Path
from random import Random

import pytest

from lab.memory_disk import MemoryDisk
from lanternfish.manifest import PIECE_SIZE
from lanternfish.store import DamagedPiecesError, DownloadDestination, SharedPath, retrying_reader
from tests.store.rig import Stopped, twice

OUT = Path("/home/out")
FINAL = OUT / "maps"
SIZES = {"a": 10, "b/empty": 0, "b/c/d": 20_000, "b/large": 2 * PIECE_SIZE + 1, "e/f": 5000}
FOLDER = {name: Random(name).randbytes(size) for name, size in SIZES.items()}
LONE = {"": Random(0).randbytes(PIECE_SIZE + 9)}


class BadSectorDisk(MemoryDisk):
    """A disk that fails to read certain contents, wherever their file is moved."""

    bad: tuple[bytes, ...] = ()

    def read(self, path, offset, size):
        if (content := super().read(path, offset, size)) in self.bad:
            raise OSError(errno.EIO, "Input/output error")
        return content


@pytest.fixture(autouse=True)
def read_errors_last_from_the_first(monkeypatch):
    monkeypatch.setattr(retrying_reader, "MAX_READ_ATTEMPTS", 1)


class Story:
    def __init__(self, name: str) -> None:
        self.files = LONE if name.startswith("lone") else FOLDER
        origin = MemoryDisk()
        origin.put(FINAL, self.files)
        shared_path = SharedPath.open(FINAL, disk=origin)
        self.manifest = shared_path.manifest
        self.parcels = {piece: shared_path.read_piece(piece) for piece in shared_path.pieces()}
        self.disk = BadSectorDisk()
        self.confirmed: set[int] = set()
        self.tolerated: dict[str, bytes] = {}  # Files that were already damaged before the scenario began.
        self.selections = [[0, 3], None] if name == "some files first" else [None]
        self.attempt = lambda call: call()
        if name == "adoption":
            self.disk.put(FINAL, {name: FOLDER[name] for name in ("a", "b/large")})
        if name.endswith("repair"):
            self.run()
            rotten = [""] if self.files is LONE else ["a", "b/large"]
            for file in rotten:
                self.disk.rot(FINAL / file, 5)
            self.tolerated = self.disk.contents(FINAL)
            self.confirmed -= {0, 1} if self.files is FOLDER else {0}
            if "bad sector" in name:
                self.disk.bad = tuple(self.tolerated[file][:PIECE_SIZE] for file in rotten)

    def run(self) -> None:
        for files in self.selections:
            destination = self.attempt(lambda: DownloadDestination(self.manifest.uri, OUT, disk=self.disk))
            store = self.attempt(
                lambda d=destination, f=files: d.open_piece_store(d.stored_manifest() or self.manifest, f)
            )
            assert self.confirmed <= store.pieces()
            assert not self.confirmed & {
                *self.attempt(lambda s=store: s.reverify_pieces(s.pieces_awaiting_audit()))
            }
            self.confirmed |= store.pieces()
            missing = sorted(store.wanted_pieces() - store.pieces(), reverse=True)
            for batch in missing[:1], missing[1:3], missing[3:]:
                self.attempt(
                    lambda s=store, b=batch: s.write_pieces({piece: self.parcels[piece] for piece in b})
                )
                self.confirmed.update(batch)
            assert self.attempt(store.verify_and_move_into_place) == FINAL
            assert all(store.read_piece(piece) == self.parcels[piece] for piece in store.pieces())
            destination.close()

    def run_until(self, step: int, stop: BaseException) -> bool:
        """Runs the scenario and crashes it at the given step. Returns whether that step was reached."""
        steps = itertools.count()

        def before(operation, path):
            if next(steps) == step:
                raise stop

        self.disk.before = before
        try:
            self.run()
        except Stopped:
            pass
        finally:
            self.disk.before = None
        return next(steps) > step

    def assert_view_is_right(self) -> None:
        for name, content in self.disk.contents(FINAL).items():
            assert content in (self.files[name], self.tolerated.get(name))

    def assert_finishes(self, random: Random) -> None:
        self.run()
        self.disk.cut_power(random)
        # Not `==`: when that fails, as it must in one test below, pytest takes minutes to diff the bytes.
        assert operator.eq(self.disk.contents(FINAL), self.files)


STORIES = ["folder", "lone file", "some files first", "adoption", "repair", "lone repair"]
STORIES += ["bad sector repair", "lone bad sector repair"]


def cut_power_at_every_step(name: str, seed: int) -> int:
    for step in itertools.count():
        story, random = Story(name), Random(f"{seed} {step}")
        reached = story.run_until(step, Stopped())
        story.disk.cut_power(random)
        story.assert_view_is_right()
        story.assert_finishes(random)
        if not reached:
            return step
    raise AssertionError


@pytest.mark.parametrize("seed", [0, 1, *(pytest.param(n, marks=pytest.mark.slow) for n in range(2, 25))])
@pytest.mark.parametrize("name", STORIES)
def test_a_power_cut_at_every_step(name, seed):
    assert cut_power_at_every_step(name, seed) > 15


@pytest.mark.parametrize("seed", [0, *(pytest.param(n, marks=pytest.mark.slow) for n in range(1, 25))])
@pytest.mark.parametrize("name", STORIES)
def test_a_kill_at_every_step_and_a_power_cut_in_the_next_run(name, seed):
    """The second run sees data that the first wrote but did not sync, and must not assume it is durable."""
    for step in itertools.count():
        story, random = Story(name), Random(f"{seed} {step}")
        if not story.run_until(step, Stopped()):
            break
        story.disk.kill()
        story.assert_view_is_right()
        finished = not story.run_until(random.randrange(60), Stopped())
        story.disk.cut_power(random)
        story.assert_view_is_right()
        assert not finished or story.disk.contents(FINAL) == story.files
        story.assert_finishes(random)


@pytest.mark.parametrize("name", STORIES)
def test_a_call_that_fails_at_any_step_can_be_tried_again(name):
    for step in itertools.count():
        story = Story(name)
        story.attempt = twice
        reached = story.run_until(step, OSError(errno.ENOSPC, "full"))
        story.disk.cut_power(Random(step))
        assert story.disk.contents(FINAL) == story.files
        if not reached:
            break


@pytest.mark.parametrize("spared", ["large", "d", "c", "draft", "out", ".lanternfish"])
def test_the_check_notices_a_missing_sync(monkeypatch, spared):
    sync = MemoryDisk.sync

    def careless(disk, path):
        if path.name != spared or not path.is_relative_to(OUT):
            sync(disk, path)

    monkeypatch.setattr(MemoryDisk, "sync", careless)
    with pytest.raises((AssertionError, DamagedPiecesError)):
        for seed in range(5):
            cut_power_at_every_step("folder", seed)


@pytest.mark.parametrize("name", ["repair", "lone repair"])
def test_a_changed_file_survives_a_power_cut_at_every_step_of_its_mending(name):
    for step in itertools.count():
        story, random = Story(name), Random(step)
        reached = story.run_until(step, Stopped())
        story.disk.cut_power(random)
        story.assert_finishes(random)
        changed = set(story.tolerated.values()) - set(story.files.values())
        assert set(story.disk.contents(OUT / ".lanternfish/replaced").values()) == changed
        if not reached:
            break
