"""A pool of disks may refuse to rename a file from the staging folder into the collection."""

import contextlib
import errno
import itertools
from random import Random

import pytest

from lab.memory_disk import MemoryDisk
from lanternfish.store import STAGING_FOLDER, StoreError, download_saved_at_path
from lanternfish.store.dates import ModificationTimes
from lanternfish.store.saved import staging_folder_name
from tests.store.rig import Stopped
from tests.store.test_editions import FINAL, FIRST, OUT, SECOND

CHOSEN = [
    index for index, file in enumerate(FIRST.manifest.files) if file.path[-1] in ("small", "empty", "was")
]


class Pool(MemoryDisk):
    def rename(self, old, new):
        if old.is_relative_to(FINAL) != new.is_relative_to(FINAL):
            raise OSError(errno.EXDEV, "Invalid cross-device link")
        super().rename(old, new)


def assert_is_saved(disk):
    names = ("a/small", "empty", "z/was")
    assert disk.contents(FINAL) == {name: FIRST.files[name] for name in names}
    saved = download_saved_at_path(FINAL, disk)
    dates = ModificationTimes(
        disk, OUT / STAGING_FOLDER / staging_folder_name(saved.manifest.uri), saved.manifest
    )
    assert [*saved.files] == CHOSEN
    assert not any(dates.may_be_edited(file, disk.stat(saved.path_of(file))) for file in CHOSEN)


def test_a_part_and_then_the_rest_are_copied_into_place():
    FIRST.get(disk := Pool(), files=CHOSEN)
    assert_is_saved(disk)
    FIRST.get(disk)
    assert disk.contents(FINAL) == FIRST.files


def test_a_power_cut_at_every_step_of_the_copies():
    for step in itertools.count():
        disk, steps = Pool(), itertools.count()

        def before(operation, path, step=step, steps=steps):
            if next(steps) == step:
                raise Stopped

        disk.before = before
        with contextlib.suppress(Stopped):
            FIRST.get(disk, files=CHOSEN)
        disk.before = None
        disk.cut_power(Random(step))
        FIRST.get(disk, files=CHOSEN)
        assert_is_saved(disk)
        if next(steps) <= step:
            return


def test_an_update_that_the_pool_cannot_swap_says_so_and_changes_nothing():
    disk = Pool()
    disk.can_exchange = False
    FIRST.get(disk, files=CHOSEN)
    with pytest.raises(StoreError, match=r"pool of disks.*another folder"):
        SECOND.get(disk, "maps")
    assert_is_saved(disk)
