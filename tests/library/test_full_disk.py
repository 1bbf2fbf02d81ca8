"""The library on a small file system of its own, which is really full."""

import subprocess
import sys
from pathlib import Path

import pytest

PROGRAM = """
import contextlib, sys
from pathlib import Path
from lanternfish.library.library import Library
from lanternfish.library.requests import DownloadRequest, PauseTransfer, RemoveTransfer, SubscribeToCatalogue
from lanternfish.archive.pointer import CatalogueUri
from lanternfish.manifest import ShareUri
from lanternfish.runtime import Home, Refused

disk = Path(sys.argv[1])
library = Library(Home(disk / "home"), for_daemon=True)
[id] = library.add_transfers(DownloadRequest(str(ShareUri(bytes(32), 100)), str(disk)))
for request in SubscribeToCatalogue(str(CatalogueUri(bytes(32)))), PauseTransfer(id), RemoveTransfer(id):
    with contextlib.suppress(OSError), open(disk / "filler", "ab", buffering=0) as filler:
        while filler.write(bytes(4096)):
            pass
    try:
        is_subscription = isinstance(request, SubscribeToCatalogue)
        (library.change_subscription if is_subscription else library.change_transfer)(request)
        print("done")
    except Refused:
        print("refused")
choices = Library(Home(disk / "home"), for_daemon=True).database.choices
print(len(choices.transfers), len(choices.catalogues), len(list(disk.glob("home/*damaged*"))))
"""

# For each number of free inodes, tries three times to change a home, or to adopt a copy of it.
WITH_FEW_INODES = """
import os, shutil, subprocess, sys
from pathlib import Path
from lanternfish.library.database import Database
from lanternfish.runtime import Home

disk = Path(sys.argv[1])

def leave_free(inodes):
    used = (now := os.statvfs(disk)).f_files - now.f_ffree
    subprocess.run(["mount", "-o", f"remount,nr_inodes={used + inodes}", disk], check=True)

def change(home):
    try:
        with Database(Home(home), for_daemon=True).transaction() as draft:
            draft.mark_as_having_excluded()
    except OSError:
        return False
    return True

for free in range(6):
    leave_free(100)
    Database(Home(home := disk / f"home-{free}"), for_daemon=True).read_snapshot()
    Database(Home(home)).open()
    for one in home, shutil.copytree(home, disk / f"copy-{free}"):
        leave_free(free)
        outcomes = []
        for _ in range(3):
            outcomes.append(change(one))
            leave_free(max(free, os.statvfs(disk).f_ffree))
        (database := Database(Home(one))).read_snapshot()
        print(one.name, outcomes[0], database.is_unconfirmed, len([*one.glob("stamp-*")]))
        shutil.rmtree(one)
"""

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="needs a mount namespace")


def run_on_a_small_disk(text, folder):
    mount = f'mount -t tmpfs -o size=1m none "{folder}"'
    if subprocess.run(["sh", "-c", f"unshare -rm {mount}"], capture_output=True).returncode:
        pytest.skip("mount namespaces are not allowed here")
    program = [sys.executable, "-c", text, str(folder)]
    command = ["unshare", "-rm", "sh", "-c", f'{mount} && exec "$@"', "sh", *program]
    return subprocess.check_output(command, cwd=Path(__file__).parents[2] / "src", text=True).splitlines()


def test_a_download_that_has_filled_the_homes_disk_can_be_paused_and_removed(tmp_path):
    assert run_on_a_small_disk(PROGRAM, tmp_path) == ["refused", "done", "done", "0 0 0"]


def test_stamps_neither_pile_up_nor_take_the_inode_that_a_change_needs(tmp_path):
    for name, was_changed, is_held, stamp_files in map(
        str.split, run_on_a_small_disk(WITH_FEW_INODES, tmp_path)
    ):
        assert is_held == str(name.startswith("copy")) and int(stamp_files) <= 4, name
        assert was_changed == "True" or name.startswith("copy") or name == "home-0", name
