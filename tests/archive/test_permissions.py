"""Checks and repairs by an account that permissions apply to. Other tests may run as root."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from lanternfish.library.library import Library
from lanternfish.runtime import Home
from lanternfish.store import LOCAL_DISK
from tests.archive.plans import EVERYTHING, plan_of
from tests.archive.test_every_disk_operation import ONE, get, verify
from tests.store.rig import linux_only, put, rot

pytestmark = linux_only

# Shares `maps`, runs the statement in its argument, and prints whether a confirmed `verify` then passes.
PROGRAM = """
import os, sys
from pathlib import Path
from lanternfish.library.library import Library
from lanternfish.manifest import ShareUri
from lanternfish.runtime import Home
from lanternfish.store import staging_folder_name
from tests.archive.plans import plan_of
from tests.archive.test_every_disk_operation import verify
from tests.library.rig import share
from tests.store.rig import rot

maps, library = Path(sys.argv[1], "holdings/maps"), Library(Home(Path(sys.argv[1], "home")))
share(library, maps)
[issued] = library.database.choices.issued_links_of_path(str(maps))
scratch = maps.parent / f".lanternfish/repair-{staging_folder_name(ShareUri.parse(issued.link))}"
exec(sys.argv[2])
try:
    print(verify(library, maps, confirm=(plan_of(library, maps)["code"],)))
except PermissionError:
    print("denied")
"""


@pytest.mark.parametrize(
    ("change", "outcome"),
    [
        ("(maps / 'lost+found').mkdir(0)", "True"),
        ("(maps / 'b').chmod(0)", "denied"),
        ("rot(maps / 'kept'); maps.parent.chmod(0o555)", "True"),
        ("rot(maps / 'kept'); (maps.parent / '.lanternfish').mkdir(0o555)", "True"),
        ("(maps / 'lost+found').mkdir(0); library = Library(Home(maps.parent / 'unshared'))", "True"),
        ("rot(maps / 'kept'); scratch.mkdir(0, parents=True)", "True"),
    ],
)
def test_only_the_permissions_of_the_collection_itself_stop_a_check(tmp_path, change, outcome):
    maps = put(tmp_path / "holdings/maps", ONE.files)
    command = [sys.executable, "-c", PROGRAM, tmp_path, change]
    if os.getuid() == 0:
        drop = ["setpriv", "--bounding-set", "-dac_override,-dac_read_search"]
        if not shutil.which("setpriv") or subprocess.run([*drop, "true"]).returncode:
            pytest.skip("root's privileges cannot be dropped here")
        command = [*drop, *command]
    top = Path(__file__).parents[2]
    said = subprocess.check_output(
        command, cwd=top, env=os.environ | {"PYTHONPATH": str(top / "src")}, text=True
    )
    assert said.strip() == outcome and (maps / "kept").read_bytes() == ONE.files["kept"]


@pytest.mark.parametrize("command", ["verify", "get"])
def test_roots_repair_leaves_a_file_to_its_owner(tmp_path, command):
    if os.getuid():
        pytest.skip("only root may give a file away")
    get(tmp_path / "room", ONE)
    maps, library = tmp_path / "room/maps", Library(Home(tmp_path / "home"))
    for path in maps, *maps.rglob("*"):
        os.chown(path, 1234, 5678)
    rot(maps / "kept")
    if command == "get":
        get(maps.parent, ONE)
    else:
        shutil.rmtree(maps / "b")
        assert verify(library, maps, only=EVERYTHING, confirm=(plan_of(library, maps, EVERYTHING)["code"],))
    assert (maps / "kept").read_bytes() == ONE.files["kept"]
    assert {(path.stat().st_uid, path.stat().st_gid) for path in maps.rglob("*")} == {(1234, 5678)}


@pytest.mark.parametrize("command", ["verify", "get"])
def test_root_leaves_nothing_of_its_own_in_a_services_home_or_downloads(tmp_path, command):
    if os.getuid():
        pytest.skip("only root may give a file away")
    get(room := tmp_path / "room", ONE)
    (home := tmp_path / "home").mkdir()
    for path in tmp_path.rglob("*"):
        os.chown(path, 1234, 5678)
    rot(room / "maps/kept")
    assert get(room, ONE) if command == "get" else verify(Library(Home(home)), room / "maps")
    get(room / "inner", ONE)
    LOCAL_DISK.open_database(room / "ledger").close()
    with Home(home).lock_role("daemon"):
        assert [path for path in tmp_path.rglob("*") if not path.stat().st_uid] == []


@pytest.mark.parametrize("command", ["verify", "get"])
def test_a_replaced_file_is_closed_to_other_accounts(tmp_path, command):
    get(room := tmp_path / "room", ONE)
    rot(room / "maps/kept")
    assert get(room, ONE) if command == "get" else verify(Library(Home(tmp_path / "home")), room / "maps")
    [kept] = (room / ".lanternfish/replaced").iterdir()
    assert kept.stat().st_mode & 0o777 == 0o700
