"""A check of one's own folder asks before it changes a file, and says what it replaced."""

import contextlib
import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.cli.conftest import wait_for
from tests.store.rig import contents, put, rot

pytestmark = pytest.mark.slow

FILES = {"tape.wav": b"side A" * 1000, "transcript.txt": b"as first typed"}


def checked(user, **terms):
    """Does what the page's buttons do, and returns the outcome."""

    def outcome():
        fixity = user.api("summary", id="voices")["fixity"]
        return None if fixity["checking"] else fixity

    user.api("verify", id="voices", **terms)
    return wait_for(outcome)


def test_check_and_repair_mends_rot_and_undoes_an_edit_only_when_confirmed(archivist, keeper):
    folder = archivist.write("voices", FILES)
    keeper.start("share", keeper.write("voices", FILES)).wait_for("sharing")
    archivist.daemon()
    archivist.ask("share", folder)
    assert checked(archivist)["state"] == "intact"

    rot(folder / "tape.wav")
    (folder / "transcript.txt").write_bytes(b"as corrected by the archivist")
    damaged = contents(folder)
    assert checked(archivist)["state"] == "damaged" and contents(folder) == damaged
    fixity = checked(archivist, confirm=[archivist.api("plan", path=str(folder))["code"]])
    assert contents(folder) == FILES | {"transcript.txt": b"as corrected by the archivist"}
    assert fixity["state"] == "damaged"
    assert "transcript.txt" in fixity["message"]

    [edited] = archivist.api("plan", path=str(folder))["files"]
    fixity = checked(archivist, confirm=[edited["code"]])
    assert contents(folder) == FILES
    assert fixity["state"] == "repaired"
    assert "transcript.txt" in fixity["message"]
    kept = Path(fixity["message"].partition(" are in ")[2])
    assert contents(kept) == {"voices/transcript.txt": b"as corrected by the archivist"}


def test_rot_beside_a_corrected_file_is_repaired_from_a_mirror_of_the_latest_edition(archivist, keeper):
    folder = archivist.write("voices", files := {"tape.wav": os.urandom(2_000_000), "notes.txt": b"1972"})
    archivist.daemon()
    publish = "catalogue", "publish", folder, "--title", "Harbour", "--public"
    catalogue = archivist.ask(*publish)["link"]
    archivist.ask("verify", folder)
    (folder / "notes.txt").write_bytes(b"May 1973")
    assert archivist.at_terminal(*publish, typed=b"y\n").returncode == 0
    keeper.start("catalogue", "mirror", catalogue, "--to", keeper.folder, "--public").wait_for("mirrored")
    rot(folder / "tape.wav")
    archivist.ask(*archivist.confirmation(folder), "--patience", "40s")
    assert contents(folder) == files | {"notes.txt": b"May 1973"}


def test_a_waiting_repair_does_not_undo_an_edit_that_is_accepted_and_shared(archivist, keeper):
    folder = archivist.write("letters", files := {"a.txt": os.urandom(50_000), "b.txt": os.urandom(50_000)})
    (seeder := archivist.start("share", folder)).wait_for("sharing")
    seeder.kill()
    archivist.ask("verify", folder)
    (folder / "a.txt").write_bytes(edit := b"the corrected transcript")
    (repair := archivist.start(*archivist.confirmation(folder, "a.txt"))).wait_for("waiting")
    archivist.ask("verify", folder, "--accept")
    archivist.start("share", folder).wait_for("sharing")
    keeper.start("share", keeper.write("letters", files)).wait_for("sharing")
    assert repair.process.wait(60) == 1 and "meanwhile" in repair.said("failed")[-1]["message"]
    assert (folder / "a.txt").read_bytes() == edit


@pytest.mark.skipif(sys.platform != "linux" or os.geteuid(), reason="Mounting a disk needs root on Linux.")
def test_a_collection_at_the_top_of_its_disk_is_repaired_and_a_get_there_ends(archivist, keeper, reader):
    source = keeper.write("voices", files := {"tape.wav": os.urandom(2_000_000), "notes.txt": b"notes"})
    link = keeper.start("share", source).wait_for("sharing")["link"]
    own, empty = archivist.folder / "voices", reader.folder / "voices"
    with contextlib.ExitStack() as disks:
        for disk in own, empty:
            disk.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=20m", "none", disk], check=True)
            disks.callback(subprocess.run, ["umount", "--lazy", disk], check=True)
        archivist.ask("verify", put(own, files))
        rot(own / "tape.wav")
        archivist.ask(*archivist.confirmation(own), "--patience", "30s")
        assert (own / "tape.wav").read_bytes() == files["tape.wav"]
        reader.start("get", link, "--to", reader.folder).process.wait(40)
