"""Restores a home on real file systems, in several ways, with the disk full at each step in turn.

Each file system gets a process with mounts of its own, which runs this module and prints the outcomes.
"""

import contextlib
import itertools
import json
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from lanternfish.library.library import Library
from lanternfish.library.requests import ExcludeFiles
from lanternfish.library.restores import confirm_home, describe_home
from lanternfish.library.rollback import WITNESS_FILE
from lanternfish.runtime import Home, Refused
from tests.library.rig import share
from tests.store.rig import put

EXT4 = "truncate -s 16M image; mkfs.ext4 -qF -b 4096 -N 256 -m 0 image; mount -o loop image disk"
MOUNTS = {
    "tmpfs": "mount -t tmpfs -o size=8m,nr_inodes=256 none disk",
    "ext4": EXT4,
    "overlayfs": f"{EXT4}; mkdir disk/l disk/u disk/w;"
    " mount -t overlay -o lowerdir=disk/l,upperdir=disk/u,workdir=disk/w none disk",
    "btrfs": "truncate -s 48M image; mkfs.btrfs -q --mixed image; mount -o loop image disk",
    "exfat": "truncate -s 16M image; mkfs.exfat image; loop=$(losetup -f --show image);"
    " trap 'losetup -d $loop' EXIT; mount.exfat-fuse $loop disk",
}
# How the home is made, backed up and restored. `$1` is a folder on another disk.
WAYS = {
    "afresh": ("mkdir home", "tar -cf $1/tar home", "rm -r home; tar -xf $1/tar --no-same-owner"),
    "over the home": ("mkdir home", "cp -a home $1", "cp -r --preserve=timestamps $1/home ."),
    "database": ("mkdir home", "cp home/library.db $1", "cp $1/library.db home"),
    "snapshot": (
        "btrfs subvolume create home",
        "btrfs subvolume snapshot -r home monday",
        "btrfs subvolume delete home; btrfs subvolume snapshot monday home; btrfs subvolume delete monday",
    ),
}
FULL_AT = "no step", "exclusion", "first use", "confirmation", "plain confirmation"


def sh(script, folder, *arguments):
    subprocess.run(["sh", "-ec", script, "sh", *arguments], cwd=folder, check=True, stdout=subprocess.DEVNULL)


@contextlib.contextmanager
def full(disk):
    """Leaves no blocks, and only the one inode without which SQLite commits nothing."""
    (filler := disk / "filler").mkdir()
    with contextlib.suppress(OSError):
        for number in range(256):
            (filler / str(number)).touch()
    (filler / "1").unlink()
    with open(filler / "0", "ab", buffering=0) as file:
        for size in 1 << 20, 4096:
            with contextlib.suppress(OSError):
                while file.write(bytes(size)):
                    pass
    with contextlib.suppress(Refused, OSError):
        yield
    shutil.rmtree(filler)
    sh("sync -f .", disk)


def has_hard_link(kind, way):
    return kind != "exfat" and way != "snapshot"


def restore(root, kind, way, full_at):
    def step(name):
        return full(root / "disk") if name == full_at else contextlib.nullcontext()

    (place := root / "disk/state").mkdir()
    (backups := root / f"{way} {full_at}".replace(" ", "-")).mkdir()
    make, back_up, put_back = WAYS[way]
    sh(make, place)
    daemon = Library(Home(place / "home"), for_daemon=True)
    for name in "maps", "voices":
        share(daemon, root / name)
    assert (place / "home" / WITNESS_FILE).exists() == has_hard_link(kind, way)
    sh(back_up, place, backups)
    exclusion, is_excluded = ExcludeFiles(str(root / "voices"), ["names"]), False
    with step("exclusion"):
        daemon.exclude_files(exclusion)
        is_excluded = True
    daemon.reload_from_database() if is_excluded else daemon.exclude_files(exclusion)
    sh(put_back, place, backups)
    with step("first use"):
        Library(Home(place / "home"), for_daemon=True)
    daemon = Library(Home(place / "home"), for_daemon=True)
    is_noticed = not describe_home(daemon).confirmed
    would_be_held = all(one.stopped for one in describe_home(daemon).transfers)
    up_to_date = not has_hard_link(kind, way) and full_at != "plain confirmation"
    with step("confirmation"), step("plain confirmation"):
        confirm_home(daemon, up_to_date=up_to_date)
    confirm_home(daemon, up_to_date=up_to_date)
    served = [
        Path(link.root).name
        for link in daemon.database.choices.links_to_serve.values()
        if not link.exclusions.excludes(("names",))
    ]
    shutil.rmtree(place)
    assert would_be_held != has_hard_link(kind, way)
    return {"is_noticed": is_noticed, "served": served}


def main(kind, root):
    for name in "maps", "voices":
        put(root / name, {"index": name.encode(), "names": f"names in {name}".encode()})
    (root / "disk").mkdir()
    try:
        sh(MOUNTS[kind], root)
    except subprocess.CalledProcessError:
        return None
    try:
        ways = [way for way in WAYS if way != "snapshot" or kind == "btrfs"]
        return {
            ", full at ".join(case): restore(root, kind, *case) for case in itertools.product(ways, FULL_AT)
        }
    finally:
        sh("umount -l disk", root)


@pytest.mark.slow
@pytest.mark.skipif(sys.platform != "linux", reason="needs a mount namespace")
@pytest.mark.parametrize("kind", MOUNTS)
def test_a_restore_is_noticed_and_then_only_what_was_not_excluded_is_served(tmp_path, kind):
    if subprocess.run(["sh", "-c", "unshare -m true"], capture_output=True).returncode:
        pytest.skip("needs root")
    command = ["unshare", "-m", sys.executable, "-m", __name__, kind, tmp_path]
    if (outcomes := json.loads(subprocess.check_output(command, cwd=Path(__file__).parents[2]))) is None:
        pytest.skip(f"{kind} cannot be mounted here")
    held = {case for case in outcomes if "plain" in case and not has_hard_link(kind, case.partition(",")[0])}
    served = {case: [] if case in held else ["maps"] for case in outcomes}
    assert outcomes == {case: {"is_noticed": True, "served": served[case]} for case in outcomes} != {}


if __name__ == "__main__":
    print(json.dumps(main(sys.argv[1], Path(sys.argv[2]))))
