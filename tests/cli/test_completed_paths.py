"""Names and paths as a shell completes them."""

import pytest

from tests.store.rig import put

pytestmark = pytest.mark.slow


def test_a_completed_path_names_a_file_to_repair_and_a_share_to_remove(archivist):
    archivist.daemon()
    archivist.ask("share", letters := put(archivist.folder / "Letters", {"box/a": b"a", "b": b"b"}))
    (letters / "box/a").unlink()
    for only, said in ("Letters/box/a", "restore box/a"), ("elsewhere/a", "--only matches none"):
        done = archivist.run("verify", "Letters/", "--only", only)
        assert said in done.stdout + done.stderr
    assert archivist.ask("remove", "Letters/")["name"] == "Letters"
