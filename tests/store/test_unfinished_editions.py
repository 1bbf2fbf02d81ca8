"""Tests an update that takes over from an earlier edition whose download never finished."""

import contextlib
import errno
import itertools
from random import Random

import pytest

from lab.memory_disk import MemoryDisk
from lanternfish.manifest import PIECE_SIZE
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
