"""Tests updating a download to a new edition: what is fetched, what is kept, and a crash at every step."""

import contextlib
import errno
import itertools
from pathlib import Path
from random import Random

import pytest

from lab.memory_disk import MemoryDisk
from lanternfish.manifest import PIECE_SIZE, merkle
from lanternfish.manifest.merkle import MERKLE_BLOCK_SIZE
from lanternfish.store import (
    REPLACED_FILES_FOLDER,
    STAGING_FOLDER,
    DownloadDestination,
    SharedPath,
    StoreError,
    downloads_saved_in_folder,
)
from lanternfish.store.place import sole_collection_saved_in
from tests.store.rig import Stopped, twice

OUT = Path("/home/out")
FINAL, KEPT = OUT / "maps", OUT / STAGING_FOLDER / REPLACED_FILES_FOLDER


def noise(seed, size):
    return Random(seed).randbytes(size)


def changed(content, at, size=1):
    return content[:at] + noise(at, size) + content[at + size :]


class Edition:
    def __init__(self, files, name="maps"):
        self.files, origin = files, MemoryDisk()
        origin.put(OUT / name, files)
        self.source = SharedPath.open(OUT / name, disk=origin)
        self.manifest = self.source.manifest

    def get(self, disk, replace=None, files=None, attempt=lambda call: call()):
        """Fills the store as a real download would. Returns the pieces that had to be fetched."""
        destination = attempt(lambda: DownloadDestination(self.manifest.uri, OUT, disk=disk, replace=replace))
        try:
            self.store = store = attempt(lambda: destination.open_piece_store(self.manifest, files))
        except StoreError:
            destination.close()
            raise
        reuse, fetched = destination.reuse, []
        asked = [] if reuse else list(store.wanted_pieces() - store.pieces())
        while asked or (reuse and reuse.has_work):
            if reuse and reuse.has_work:
                step = attempt(reuse.copy_next_batch)
                asked += step.absent
                for piece in step.probes:
                    reuse.queue_piece_head(
                        piece, self.source.read_piece(piece)[: self.manifest.piece_hashes_size(piece)]
                    )
                continue
            attempt(
                lambda asked=asked: store.write_pieces(
                    {piece: self.source.read_piece(piece) for piece in asked}
                )
            )
            fetched, asked = fetched + asked, []
        attempt(store.verify_and_move_into_place)
        assert all(
            store.read_piece(piece) == self.source.read_piece(piece) for piece in store.wanted_pieces()
        )
        attempt(lambda: destination.discard_drafts_taken_over(store))
        destination.close()
        return sorted(fetched)

    def begin(self, disk, pieces, replace=None):
        """Stores some pieces, as a download does before it loses its seeder."""
        with contextlib.closing(
            DownloadDestination(self.manifest.uri, OUT, disk=disk, replace=replace)
        ) as place:
            place.open_piece_store(self.manifest).write_pieces({n: self.source.read_piece(n) for n in pieces})


SAME = {"a/same": noise(1, 2 * PIECE_SIZE + 5), "a/small": b"small", "edited": b"theirs", "empty": b""}
FIRST = Edition(SAME | {"gone": b"gone", "tape": noise(2, 3 * PIECE_SIZE), "z/was": noise(3, PIECE_SIZE + 1)})
SECOND = Edition(
    SAME
    | {"new": b"new", "tape": changed(noise(2, 3 * PIECE_SIZE), PIECE_SIZE), "z/is": noise(3, PIECE_SIZE + 1)}
)
ADDED = {"notes/mine": b"notes", "a/too": b"too"}
MINE = ADDED | {"edited": b"my own", "new": b"in the way"}
LONE = Edition({"": noise(4, PIECE_SIZE + 9)}), Edition({"": changed(noise(4, PIECE_SIZE + 9), PIECE_SIZE)})

# Each case has the two editions, the files that the user wrote in between, which of those stay in place, and
# which files are moved aside.
STORIES = {
    "folder": (FIRST, SECOND, MINE, ADDED, {b"gone", FIRST.files["tape"], b"my own", b"in the way"}),
    "lone file": (*LONE, {}, {}, {LONE[0].files[""]}),
    "folder to file": (Edition({"a": b"a"}), LONE[0], {"a": b"edit", "b": b"b"}, {}, {b"edit", b"b"}),
    "only additions": (Edition(SAME), Edition(SAME | {"new": b"new"}), {}, {}, set()),
}


class Story:
    def __init__(self, name):
        self.old, self.new, mine, self.stays, self.kept = STORIES[name]
        self.disk = MemoryDisk()
        self.old.get(self.disk)
        self.disk.put(FINAL, mine)
        self.before = self.disk.contents(FINAL)

    def run_until(self, step, stop, **options):
        steps = itertools.count()

        def before(operation, path):
            if next(steps) == step:
                raise stop

        self.disk.before = before
        with contextlib.suppress(Stopped):
            self.new.get(self.disk, "maps", **options)
        self.disk.before = None
        return next(steps) > step

    def assert_no_mixture_and_no_loss(self):
        view = self.disk.contents(FINAL)
        is_new = self.new.files.items() <= view.items() <= (self.new.files | self.stays).items()
        assert is_new or not view or view == self.before
        assert set(self.before.values()) <= {*view.values(), *self.disk.contents(KEPT).values()}
        # The earlier edition's record must be gone, or `verify` would undo the update.
        assert not is_new or all(
            one.manifest.uri == self.new.manifest.uri for one in downloads_saved_in_folder(OUT, self.disk)
        )

    def assert_is_done(self):
        is_right = self.disk.contents(FINAL) == self.new.files | self.stays
        kept = {content for name, content in self.disk.contents(KEPT).items() if STAGING_FOLDER not in name}
        assert is_right and not kept ^ self.kept

    def assert_finishes(self, random):
        self.new.get(self.disk, sole_collection_saved_in(OUT, self.disk))
        self.disk.cut_power(random)
        self.assert_is_done()


@pytest.mark.parametrize("seed", [0, *(pytest.param(n, marks=pytest.mark.slow) for n in range(1, 10))])
@pytest.mark.parametrize("name", STORIES)
def test_a_power_cut_at_every_step_of_an_update(name, seed):
    for step in itertools.count():
        story, random = Story(name), Random(f"{seed} {step}")
        reached = story.run_until(step, Stopped())
        story.disk.cut_power(random)
        story.assert_no_mixture_and_no_loss()
        story.assert_finishes(random)
        if not reached:
            break
    assert step > 30


@pytest.mark.parametrize("seed", [0, *(pytest.param(n, marks=pytest.mark.slow) for n in range(1, 10))])
@pytest.mark.parametrize("name", STORIES)
def test_a_kill_at_every_step_of_an_update_and_a_power_cut_in_the_next_run(name, seed):
    for step in itertools.count():
        story, random = Story(name), Random(f"{seed} {step}")
        if not story.run_until(step, Stopped()):
            break
        story.disk.kill()
        story.assert_no_mixture_and_no_loss()
        story.run_until(random.randrange(70), Stopped())
        story.disk.cut_power(random)
        story.assert_no_mixture_and_no_loss()
        story.assert_finishes(random)


@pytest.mark.parametrize("name", STORIES)
def test_a_step_of_an_update_that_fails_can_be_tried_again(name):
    for step in itertools.count():
        story = Story(name)
        reached = story.run_until(step, OSError(errno.ENOSPC, "full"), attempt=twice)
        story.disk.cut_power(Random(step))
        story.assert_is_done()
        if not reached:
            break


def fetched_by_update(old, new, spoil=lambda disk: None):
    disk, second = MemoryDisk(), Edition(new)
    Edition(old).get(disk)
    spoil(disk)
    fetched = second.get(disk, "maps")
    is_right = new.items() <= disk.contents(FINAL).items()
    assert is_right
    return fetched


def test_a_small_file_costs_its_own_piece_though_it_shifts_all_the_others():
    old = {f"{n:03}": noise(n, 50_000) for n in range(1, 60)}
    assert fetched_by_update(old, old | {"000": b"x" * 30_000}) == [0]


TAPE = noise(5, 37 * PIECE_SIZE + 7)


@pytest.mark.parametrize("piece", [0, 1, 21, 31, 36, 37])
def test_a_change_in_a_large_file_costs_only_its_piece(piece):
    fetched = fetched_by_update({"tape": TAPE}, {"tape": changed(TAPE, piece * PIECE_SIZE + 3)})
    assert fetched == [piece]


@pytest.mark.parametrize("sizes", [(16, 37), (37, 20), (2, 33), (1, 3), (3, 1)])
def test_a_file_that_has_grown_or_shrunk_keeps_most_of_its_start(sizes):
    old, new = ({"tape": TAPE[: size * PIECE_SIZE]} for size in sizes)
    assert len(fetched_by_update(old, new)) <= max(0, sizes[1] - sizes[0]) + 3


@pytest.mark.parametrize("at", [1, 36, 20 * PIECE_SIZE + 5])
def test_an_insertion_or_a_deletion_costs_its_own_piece_and_the_last(at):
    plain, headed = {"tape": TAPE}, {"tape": TAPE[:at] + noise(1, 626) + TAPE[at:]}
    assert fetched_by_update(plain, headed) == fetched_by_update(headed, plain) == [at // PIECE_SIZE, 37]


def test_a_seeder_cannot_probe_at_other_offsets_or_for_less_than_a_piece():
    guesses = TAPE[100 : 100 + 3 * PIECE_SIZE] + TAPE[-9:]
    assert fetched_by_update({"tape": TAPE}, {"tape": guesses}) == [0, 1, 2, 3]


def test_a_file_that_the_reader_has_edited_is_not_reused_at_another_offset():
    def annotate(disk):
        disk.put(FINAL, {"tape": edited})

    edited = changed(TAPE[: 4 * PIECE_SIZE], 5)
    old, new = {"tape": TAPE[: 4 * PIECE_SIZE]}, {"tape": b"header" + edited}
    assert fetched_by_update(old, new, annotate) == [0, 1, 2, 3, 4]


def test_a_rotten_file_is_fetched_and_not_copied():
    old = {"tape": TAPE[: 3 * PIECE_SIZE], "z": b"z"}

    def spoil(disk):
        disk.rot(FINAL / "tape", 9)
        disk.rot(FINAL / "z", 0)

    assert fetched_by_update(old, old | {"a": b""}, spoil) == [0, 1, 2, 3]


def test_a_seeder_cannot_probe_for_other_collections_or_for_the_readers_own_files():
    secrets = {name: noise(name, 2 * PIECE_SIZE) for name in ("leak", "diary", "edit")}
    old = {"edit": noise(0, 2 * PIECE_SIZE)}

    def has_them(disk):
        Edition({"leak": secrets["leak"]}, "leaks").get(disk)
        disk.put(FINAL, {"diary": secrets["diary"], "edit": secrets["edit"]})

    assert fetched_by_update(old, secrets, has_them) == fetched_by_update(old, secrets) == list(range(6))


def test_a_link_cannot_choose_which_collection_it_replaces():
    disk, leaks = MemoryDisk(), Edition({"leak": b"leak"}, "leaks")
    FIRST.get(disk)
    assert sole_collection_saved_in(OUT, disk) == "maps"
    leaks.get(disk)
    with pytest.raises(StoreError, match="--replace"):
        sole_collection_saved_in(OUT, disk)
    with pytest.raises(StoreError, match="not to an edition of maps"):
        Edition({"leak": b"leak", "bait": b"bait"}, "leaks").get(disk, "maps")
    assert disk.contents(OUT / "leaks") == leaks.files


def test_nothing_is_replaced_unasked_or_if_it_is_not_a_download():
    disk = MemoryDisk()
    FIRST.get(disk)
    with pytest.raises(StoreError, match="--update"):
        SECOND.get(disk)
    disk = MemoryDisk()
    disk.put(FINAL, FIRST.files)
    with pytest.raises(StoreError, match="holds other data"):
        SECOND.get(disk, "maps")


def test_an_update_waits_for_whoever_is_using_the_earlier_edition():
    story = Story("folder")
    DownloadDestination(FIRST.manifest.uri, OUT, disk=story.disk)
    with pytest.raises(OSError, match="another command"):
        SECOND.get(story.disk, "maps")
    story.disk.kill()
    story.assert_no_mixture_and_no_loss()
    story.assert_finishes(Random(0))


def test_going_back_and_forth_and_choosing_some_files_loses_nothing():
    disk = MemoryDisk()
    for edition in FIRST, SECOND, FIRST, SECOND:
        edition.get(disk, "maps")
        assert disk.contents(FINAL).keys() == edition.files.keys()
    FIRST.get(disk, "maps", files=[0])
    assert disk.contents(FINAL) == {name: FIRST.files[name] for name in FIRST.files.keys() & SECOND.files}
    assert {*SECOND.files.values()} <= {*disk.contents(OUT).values()}


def test_a_file_that_only_shares_a_root_does_not_stand_in_for_the_earlier_one():
    tape = noise(6, 2 * MERKLE_BLOCK_SIZE)
    disk, original, forgery = (
        MemoryDisk(),
        Edition({"tape": tape}),
        Edition({"tape": merkle.leaf_hashes(tape)}),
    )
    assert original.manifest.files[0].root == forgery.manifest.files[0].root
    original.get(disk)
    forgery.get(disk, "maps")
    assert disk.contents(forgery.store.replaced) == {"tape": tape}


def test_a_plain_download_does_not_finish_an_abandoned_update():
    disk = MemoryDisk()
    FIRST.get(disk)
    with contextlib.closing(
        DownloadDestination(SECOND.manifest.uri, OUT, disk=disk, replace="maps")
    ) as destination:
        store = destination.open_piece_store(SECOND.manifest)
        store.write_pieces({piece: SECOND.source.read_piece(piece) for piece in store.wanted_pieces()})
    with pytest.raises(StoreError, match="--update"):
        SECOND.get(disk)
    assert disk.contents(FINAL) == FIRST.files
    assert SECOND.get(disk, "maps") == []
    assert disk.contents(FINAL) == SECOND.files


@pytest.mark.parametrize("abandoned", [True, False])
def test_permission_to_replace_one_edition_does_not_extend_to_a_later_one(abandoned):
    disk, third = MemoryDisk(), Edition(SAME | {"new": b"newer"})
    FIRST.get(disk)
    destination = DownloadDestination(SECOND.manifest.uri, OUT, disk=disk, replace="maps")
    store = destination.open_piece_store(SECOND.manifest)
    store.write_pieces({piece: SECOND.source.read_piece(piece) for piece in store.wanted_pieces()})
    if abandoned:
        destination.close()
    third.get(disk, "maps")
    with pytest.raises(StoreError, match="--update"):
        SECOND.get(disk) if abandoned else store.verify_and_move_into_place()
    assert disk.contents(FINAL) == third.files
    if not abandoned:
        destination.close()
    SECOND.get(disk, "maps")
    assert disk.contents(FINAL) == SECOND.files


@pytest.mark.parametrize("lost", [None, "a/small"])
def test_choosing_one_file_of_a_larger_edition_keeps_the_files_that_were_saved(lost):
    disk = MemoryDisk()
    Edition(SAME).get(disk)
    if lost:
        disk.remove(FINAL / lost)
    larger = Edition(SAME | {"y": b"viewed", "z": b"not asked for"})
    larger.get(disk, files=[len(SAME)])
    assert disk.contents(FINAL) == SAME | {"y": b"viewed"}
    [holding] = [
        one for one in downloads_saved_in_folder(OUT, disk) if one.manifest.uri == larger.manifest.uri
    ]
    assert list(holding.files) == list(range(len(SAME) + 1))
