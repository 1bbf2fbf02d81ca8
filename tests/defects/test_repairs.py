"""A check repairs rot by itself, asks before it undoes an edit, and says what it replaced."""

from pathlib import Path

import pytest

from tests.cli.conftest import wait_for
from tests.store.rig import contents, rot

pytestmark = pytest.mark.slow

FILES = {"tape.wav": b"side A" * 1000, "transcript.txt": b"as first typed"}


def checked(user, **terms):
    """Does what the page's buttons do, and returns the outcome."""

    def outcome():
        fixity = user.api("summary", id="voices")["fixity"]
        return None if fixity["checking"] else fixity

    user.api("verify", id="voices", **terms)
    return wait_for(outcome)


def test_check_and_repair_mends_rot_and_undoes_an_edit_only_when_asked(archivist, keeper):
    folder = archivist.write("voices", FILES)
    keeper.start("share", keeper.write("voices", FILES)).wait_for("sharing")
    archivist.daemon()
    archivist.ask("share", folder)
    assert checked(archivist)["state"] == "intact"

    rot(folder / "tape.wav")
    (folder / "transcript.txt").write_bytes(b"as corrected by the archivist")
    fixity = checked(archivist)
    assert contents(folder) == FILES | {"transcript.txt": b"as corrected by the archivist"}
    assert fixity["state"] == "damaged"
    assert "transcript.txt" in fixity["message"]

    fixity = checked(archivist, insist=True)
    assert contents(folder) == FILES
    assert fixity["state"] == "repaired"
    assert "transcript.txt" in fixity["message"]
    kept = Path(fixity["message"].partition(" are in ")[2])
    assert contents(kept) == {"voices/transcript.txt": b"as corrected by the archivist"}
