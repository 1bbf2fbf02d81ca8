"""Downloads into a folder whose path is long, but legal."""

import pytest

from lanternfish.runtime import Refused
from tests.open_bugs import open_bug
from tests.store.rig import put


@pytest.mark.parametrize("depth", [1, 5])
def test_a_download_into_a_long_path_does_not_blame_the_disk(owner, reader, depth):
    link = owner.do("share", path=str(put(owner.folder / "maps", {"sheet": b"sheet"})))["link"]
    id = reader.call("get", link=link, to=str(reader.folder.joinpath(*depth * [100 * "a"])))["id"]
    reader.sim.run(30)
    assert "check the disk" not in str(reader.call("summary", id=id))


@pytest.mark.parametrize("is_linked", [False, True])
def test_a_download_into_too_long_a_path_fails_and_says_why(owner, reader, is_linked):
    link = owner.do("share", path=str(put(owner.folder / "maps", {"sheet": b"sheet"})))["link"]
    (to := reader.folder.joinpath(*5 * [100 * "a"])).mkdir(parents=True)
    if is_linked:
        (short := reader.folder / "short").symlink_to(to)
        to = short
    with pytest.raises(Refused, match=r"path is too long.*save to another folder"):
        reader.do("get", link=link, to=str(to))


@open_bug("very_long_folder_is_blamed_on_the_disk", Refused)
def test_a_download_is_saved_in_any_folder_that_the_disk_allows(owner, reader):
    link = owner.do("share", path=str(put(owner.folder / "maps", {"sheet": b"sheet"})))["link"]
    assert reader.do("get", link=link, to=str(reader.folder.joinpath(*5 * [100 * "a"])))["saved"]
