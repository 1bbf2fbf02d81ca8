"""A share's warning about corrupted files lasts for as long as they are corrupted."""

import shutil
from pathlib import Path

from tests.client.test_reconciling import voices  # noqa: F401
from tests.store.rig import rot

# ruff: noqa: F811


def test_a_scans_warning_ends_with_the_repair_of_its_last_file(tmp_path, owner, voices):
    def notice():
        owner.sim.run(15)
        return owner.call("summary", id="voices")["notice"] or ""

    owner.call("remove", id=owner.do("share", path=voices)["id"])
    copy, files = shutil.copytree(voices, tmp_path / "copy"), ["interviews/names.csv", "tape"]
    for name in files:
        rot(Path(voices, name))
    shutil.rmtree(owner.home / "hashes")
    owner.do("share", path=voices)
    while files:
        assert f"Damaged, so readers cannot finish: {', '.join(files)}." in notice()
        shutil.copy2(copy / (name := files.pop()), tmp_path / "mended").replace(Path(voices, name))
    assert "cannot finish" not in notice()
