"""Tests an update that takes over from an earlier edition whose download never finished."""

import contextlib
import errno
import itertools
from random import Random

import pytest

from lab.memory_disk import MemoryDisk
from lanternfish.manifest import PIECE_SIZE
from lanternfish.store import STAGING_FOLDER, DownloadDestination
from lanternfish.store.ledger import PieceLedger
from lanternfish.store.swap import EditionSwap
from lanternfish.store.unfinished import drafts_in_folder
from tests.store.rig import Stopped
from tests.store.test_editions import FINAL, KEPT, OUT, Edition, changed, noise

FILES = {"a": noise(1, 9 * PIECE_SIZE + 5), "b": noise(2, 11 * PIECE_SIZE), "c": b"c", "d": b"d"}
OLD = Edition(FILES)  # The pieces 0 to 9 are of "a", 10 to 20 of "b", and 21 has the small files.
NEW = Edition(FILES | {"b": changed(FILES["b"], 3 * PIECE_SIZE)})
CHANGED, EVERY = {13}, {*range(22)}


def unfinished(disk):
    return [draft.manifest.uri for draft in drafts_in_folder(disk, OUT)]


@pytest.mark.parametrize("count", [1, 6, 14, 22])
@pytest.mark.parametrize("seed", range(3))
def test_no_piece_that_the_editions_share_is_fetched_again(count, seed):
    disk, held = MemoryDisk(), {*Random(seed).sample(sorted(EVERY), count)}
    OLD.begin(disk, held)
    assert {*NEW.get(disk, "maps")} == (EVERY - held) | CHANGED
    assert disk.contents(FINAL) == NEW.files and not unfinished(disk)


def test_a_single_file_is_taken_over_too():
    disk, new = MemoryDisk(), Edition({"": FILES["b"] + b"more"})
    Edition({"": FILES["b"]}).begin(disk, [0, 3, 4, 10])
    assert new.get(disk, "maps") == [1, 2, 5, 6, 7, 8, 9, 11]


def test_a_saved_edition_and_an_update_that_stalled_both_contribute():
    disk, first = MemoryDisk(), Edition(FILES | {"b": b"none yet"})
    first.get(disk)
    OLD.begin(disk, range(10, 18), "maps")
    assert NEW.get(disk, "maps") == [13, 18, 19, 20]
    assert disk.contents(FINAL) == NEW.files and not unfinished(disk)


def test_a_draft_is_neither_read_nor_deleted_unless_its_name_was_given():
    disk, leaks = MemoryDisk(), Edition(FILES, "leaks")
    OLD.begin(disk, EVERY)
    assert {*leaks.get(disk, "leaks")} == {*NEW.get(disk)} == EVERY
    assert unfinished(disk) == [OLD.manifest.uri]


def test_a_rotten_piece_of_a_draft_is_fetched():
    disk = MemoryDisk()
    OLD.begin(disk, EVERY)
    [draft] = drafts_in_folder(disk, OUT)
    disk.rot(draft.path / "a", 2 * PIECE_SIZE)
    disk.rot(draft.path / "d", 0)
    assert NEW.get(disk, "maps") == [2, 13, 21]


def test_a_draft_is_kept_until_the_files_that_it_has_begun_have_been_chosen():
    disk = MemoryDisk()
    OLD.begin(disk, EVERY)
    assert NEW.get(disk, "maps", files=[0]) == []
    assert {*NEW.get(disk)} == CHANGED and not unfinished(disk)


def test_an_earlier_update_that_finishes_leaves_a_later_one_alone():
    disk = MemoryDisk()
    OLD.begin(disk, [0], "maps")
    NEW.begin(disk, [13], "maps")
    OLD.get(disk, "maps")
    assert unfinished(disk) == [NEW.manifest.uri]


def test_a_file_that_cannot_be_read_is_not_deleted_as_unfinished(monkeypatch):
    disk, new = MemoryDisk(), Edition({"a": FILES["a"]})
    OLD.begin(disk, EVERY)
    read = disk.read

    def failing(path, *rest):
        if path.name == "b":
            raise OSError(errno.EIO, "Input/output error")
        return read(path, *rest)

    def attempt(call):
        with contextlib.suppress(OSError):
            return call()

    with monkeypatch.context() as patched:
        patched.setattr(disk, "read", failing)
        new.get(disk, "maps", attempt=attempt)
    assert disk.contents(FINAL) == new.files
    new.get(disk)
    assert sorted(disk.contents(KEPT).values()) == sorted(FILES[name] for name in "bcd")
    assert not unfinished(disk)


def test_a_power_cut_at_any_step_loses_no_piece_and_no_last_copy():
    old, new = (Edition({"a": FILES["a"][: 3 * PIECE_SIZE], "b": text}) for text in (b"wrong", b"right"))
    for step in itertools.count():
        disk, steps = MemoryDisk(), itertools.count()
        old.begin(disk, [0, 2, 3])

        def before(operation, path, steps=steps, step=step):
            if next(steps) == step:
                raise Stopped

        disk.before = before
        with contextlib.suppress(Stopped):
            new.get(disk, "maps")
        disk.before = None
        disk.cut_power(Random(step))
        assert {*new.get(disk, "maps")} <= {1, 3}
        assert disk.contents(FINAL) == new.files and not unfinished(disk)
        assert [*disk.contents(KEPT).values()] == [b"wrong"]
        if next(steps) <= step:
            break
    assert step > 30


def with_a_saved_part(pieces):
    """Returns a disk on which "c" was saved by itself, before more of its edition arrived."""
    disk = MemoryDisk()
    OLD.get(disk, files=[2])
    OLD.begin(disk, pieces)
    return disk


def kept_files(disk):
    found = disk.contents(KEPT) if disk.stat(KEPT) else {}
    return {path.rpartition("/")[2]: content for path, content in found.items() if STAGING_FOLDER not in path}


def test_complete_files_are_kept_although_a_part_of_their_edition_was_saved():
    disk = with_a_saved_part(range(15))
    Edition({"c": b"c", "new": b"new"}).get(disk, "maps")
    assert kept_files(disk) == {"a": FILES["a"], "d": b"d"} and not unfinished(disk)


def test_pieces_outlast_an_update_of_only_the_part_that_was_saved():
    disk = with_a_saved_part(EVERY)
    assert NEW.get(disk, "maps", files=[2]) == []
    assert {*NEW.get(disk)} == CHANGED and not unfinished(disk)
    assert kept_files(disk) == {"b": FILES["b"]}


def test_an_edition_whose_draft_has_outlasted_it_comes_back_with_the_pieces_of_that_draft():
    disk = with_a_saved_part(EVERY)
    NEW.get(disk, "maps", files=[2])
    assert OLD.get(disk, "maps") == [21]
    assert disk.contents(FINAL) == FILES and not unfinished(disk)


def test_a_draft_that_an_earlier_release_has_moved_aside_keeps_its_last_copies(monkeypatch):
    def move_whole(swap, record, kept):
        swap._disk.rename(record, kept)

    disk = with_a_saved_part(range(15))
    monkeypatch.setattr(EditionSwap, "_move_record", move_whole)
    (new := Edition({"c": b"c"})).get(disk, "maps")
    assert disk.contents(new.store.replaced) == {"a": FILES["a"], "d": b"d"}


def test_a_draft_is_kept_for_a_file_that_was_renamed_and_not_chosen():
    disk, renamed = MemoryDisk(), Edition({"c": b"c", "e": FILES["b"]})
    OLD.begin(disk, range(10, 18))
    renamed.get(disk, "maps", files=[0])
    assert len(renamed.get(disk)) == 3


def test_a_draft_is_kept_for_a_file_that_the_new_edition_has_only_begun():
    disk = MemoryDisk()
    OLD.begin(disk, range(9))
    NEW.begin(disk, [0], "maps")
    NEW.get(disk, "maps", files=[1])
    assert NEW.get(disk) == [9, 21]


@pytest.mark.parametrize(("start", "fetched"), [(b"header", [0, 4, 5, 9, 10, 11]), (None, [3, 4, 8, 9, 10])])
def test_an_unfinished_file_is_reused_after_its_start_has_grown_or_shrunk(start, fetched):
    disk, new = MemoryDisk(), Edition({"": start + FILES["b"] if start else FILES["b"][6:]})
    Edition({"": FILES["b"]}).begin(disk, [0, 1, 2, 3, 5, 6, 7, 8])
    assert new.get(disk, "maps") == fetched
    assert disk.contents(FINAL) == new.files


def test_the_byte_beside_a_hole_cannot_be_guessed():
    disk, guess = MemoryDisk(), bytes(2 * PIECE_SIZE - 1) + FILES["b"][2 * PIECE_SIZE :][:1]
    Edition({"": FILES["b"]}).begin(disk, [2])
    assert 1 in Edition({"": guess.ljust(len(FILES["b"]) - 1, b"x")}).get(disk, "maps")


def test_last_copies_are_set_aside_in_the_room_that_the_rest_of_their_draft_took():
    disk, cards = MemoryDisk(), {f"box{n}/card{n}": b"%d" % n for n in range(20)}
    Edition(cards | {f"same/{n}": b"same" for n in range(3)}).begin(disk, [0])
    room = 0

    def before(operation, path):
        nonlocal room
        if disk.before and FINAL.name in names():
            room += (operation == "remove") - (operation == "make_folder" and path.is_relative_to(KEPT))
            if room < 0:
                raise OSError(errno.ENOSPC, "No space left on device")

    def names():
        disk.before = None
        found, disk.before = disk.list_folder(OUT), before
        return found

    disk.before = before
    Edition({"same": b"same"}).get(disk, "maps")
    assert sorted(kept_files(disk).values()) == sorted(cards.values())


def test_a_power_cut_at_any_step_loses_no_last_copy_beside_a_saved_part():
    old, new = Edition({"index": b"index", "tape": b"tape"}), Edition({"index": b"index", "new": b"new"})
    for step in itertools.count():
        disk, steps = MemoryDisk(), itertools.count()
        old.get(disk, files=[0])

        def before(operation, path, steps=steps, step=step):
            if next(steps) == step:
                raise Stopped

        disk.before = before
        with contextlib.suppress(Stopped):
            new.get(disk, "maps")
        disk.before = None
        disk.cut_power(Random(step))
        new.get(disk, "maps")
        assert disk.contents(FINAL) == new.files and not unfinished(disk)
        assert kept_files(disk) == {"tape": b"tape"}
        if next(steps) <= step:
            break
    assert step > 30


def discard(disk):
    DownloadDestination(OLD.manifest.uri, OUT, disk=disk, begin=False).discard_partial_data()


def test_discarding_leaves_a_saved_small_file_verifiable():
    discard(disk := with_a_saved_part(range(15)))
    [draft] = drafts_in_folder(disk, OUT)
    assert disk.contents(draft.path) == {"d": b"d"}
    assert OLD.get(disk, files=[2]) == []


def test_discarding_makes_room_before_it_needs_any(monkeypatch):
    def remove(ledger, pieces, real=PieceLedger.remove):
        if disk.stat(draft.path / "a"):
            raise OSError(errno.ENOSPC, "No space left on device")
        real(ledger, pieces)

    [draft] = drafts_in_folder(disk := with_a_saved_part(range(15)), OUT)
    monkeypatch.setattr(PieceLedger, "remove", remove)
    discard(disk)
    assert {*OLD.get(disk)} == EVERY - {21}
