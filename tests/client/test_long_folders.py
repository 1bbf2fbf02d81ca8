"""Downloads into a folder whose path is long, but legal."""

import pytest

from tests.store.rig import put

TOO_LONG_FOR_SQLITE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/very_long_folder_is_blamed_on_the_disk.md"
)


@pytest.mark.parametrize("depth", [1, pytest.param(5, marks=TOO_LONG_FOR_SQLITE)])
def test_a_download_into_a_long_path_does_not_blame_the_disk(owner, reader, depth):
    link = owner.do("share", path=str(put(owner.folder / "maps", {"sheet": b"sheet"})))["link"]
    id = reader.call("get", link=link, to=str(reader.folder.joinpath(*depth * [100 * "a"])))["id"]
    reader.sim.run(30)
    assert "check the disk" not in str(reader.call("summary", id=id))
