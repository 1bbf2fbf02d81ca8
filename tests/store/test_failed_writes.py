"""A disk fails below its file system for a moment, and what was being written then is written again.

The scenes on a real disk get a process with mounts of its own, which runs this module.
"""

import contextlib
import errno
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from lanternfish.store import LocalDisk, download_saved_at_path
from lanternfish.store.dates import ModificationTimes
from tests.store.rig import Fetch, linux_only, twice

BLOCK_BYTES, BLOCKS = 4096, 2048


def test_a_failed_sync_leaves_no_other_files_error_for_the_next_batch(tmp_path):
    unreported = {*(paths := [tmp_path / str(number) for number in range(500)])}

    class Recovered(LocalDisk):
        def sync(self, path):
            if path in unreported:
                unreported.remove(path)
                raise OSError(errno.EIO, "an earlier write has failed")

    with pytest.raises(OSError, match="earlier write"):
        Recovered().sync_all(paths)
    Recovered().sync_all(paths)


class ForgetfulDisk(LocalDisk):
    """Like Linux, it reports a failed write once, and goes on reading the lost bytes from its cache."""

    def __init__(self, failing):
        self.failing, self.written, self.lost = failing, set(), set()

    def write(self, path, *arguments):
        super().write(path, *arguments)
        self.written.add(path)

    def sync(self, path):
        if path in self.written:
            self.written.remove(path)
            self.lost.discard(path)
            if path.name == self.failing:
                self.failing = None
                self.lost.add(path)
                raise OSError(errno.EIO, "the write has failed")


@pytest.mark.parametrize("record", ["manifest", "format", "dates", "saved"])
def test_a_record_that_is_only_in_the_cache_is_not_taken_for_saved(tmp_path, record):
    fetch, disk = Fetch(tmp_path), ForgetfulDisk(record)
    twice(lambda: fetch.fill(fetch.start(disk=disk)).verify_and_move_into_place())
    assert not (disk.failing or disk.lost)


def run(*command):
    return subprocess.run([*map(str, command)], check=True, capture_output=True, text=True).stdout


@contextlib.contextmanager
def thin_disk(host, disk):
    """Mounts ext4 from an image whose free blocks take no room yet, so that only writes of data can fail."""
    run("mount", "-t", "tmpfs", "none", host)
    (image := host / "image").touch()
    os.truncate(image, BLOCK_BYTES * BLOCKS)
    run(
        "mkfs.ext4", "-q", f"-b{BLOCK_BYTES}", "-E", "lazy_itable_init=0,lazy_journal_init=0,nodiscard", image
    )
    listed = " ".join(re.findall(r"^  Free blocks: (.*)$", run("dumpe2fs", image), re.M))
    ranges = (
        range(int(first), int(last or first) + 1) for first, last in re.findall(r"(\d+)-?(\d*)", listed)
    )
    with open(image, "r+b") as file:
        for block in {*range(BLOCKS)}.difference(*ranges):
            os.posix_fallocate(file.fileno(), block * BLOCK_BYTES, BLOCK_BYTES)
    run("mount", "-o", "loop", image, disk)
    yield image
    run("umount", disk)
    run("umount", "-l", host)


def leave_room(host, blocks):
    found = os.statvfs(host)
    size = (found.f_blocks - found.f_bfree) * found.f_bsize + blocks * BLOCK_BYTES
    run("mount", "-o", f"remount,size={size}", host)


def save_through_a_failure(root, blocks):
    """Returns whether the disk failed, after seeing that the download's records are on it."""
    fetch = Fetch(root, {"a": b"a" * 9000, "b": b"b"})
    (host := root / "host").mkdir()
    fetch.out.mkdir()
    with thin_disk(host, fetch.out) as image:
        run("sync", "-f", fetch.out)
        leave_room(host, blocks)
        has_failed = False
        try:
            fetch.fill(fetch.start()).verify_and_move_into_place()
        except OSError:
            has_failed = True
            leave_room(host, BLOCKS)
            for attempts_left in reversed(range(10)):  # Each of the records may report its failure late.
                try:
                    fetch.fill(fetch.start()).verify_and_move_into_place()
                    break
                except OSError:
                    if not attempts_left:
                        raise
        leave_room(host, BLOCKS)
        fetch.destination.close()
        run("umount", fetch.out)
        run("mount", "-o", "loop", image, fetch.out)
        assert (saved := download_saved_at_path(fetch.final)) and len(saved.files) == 2, blocks
        assert fetch.inside("format").read_bytes().strip(b"\0"), blocks
        assert all(ModificationTimes(LocalDisk(), fetch.inside(""), saved.manifest)._numbers), blocks
    return has_failed


@pytest.mark.slow
@linux_only
def test_a_record_whose_write_has_failed_is_written_again(tmp_path):
    if os.geteuid() or not os.path.exists("/dev/loop-control"):
        pytest.skip("it needs root, and a loop device")
    command = ["unshare", "--mount", sys.executable, "-m", __name__, tmp_path]
    subprocess.run(command, check=True, cwd=Path(__file__).parents[2])


if __name__ == "__main__":
    assert sum(save_through_a_failure(Path(sys.argv[1], str(blocks)), blocks) for blocks in range(24)) > 5
