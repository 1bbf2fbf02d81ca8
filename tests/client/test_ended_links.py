"""A download that may never finish, because its owner has ended the link."""

import pytest

from tests.open_bugs import open_bug
from tests.store.rig import put


@pytest.fixture
def download(owner, reader):
    shared = owner.do("share", path=str(put(owner.folder / "maps", {"tape": b"tape"})))
    owner.call("remove", id=shared["id"])
    return reader.call("get", link=shared["link"], to=str(reader.folder / "shelf"))["id"]


def test_a_download_whose_link_has_ended_says_what_to_do(reader, download):
    reader.sim.run(30)
    assert "current link" not in reader.call("summary", id=download)["waiting"]["cause"]
    reader.sim.run(40)
    assert "ask the owner for its current link" in reader.call("summary", id=download)["waiting"]["cause"]


@open_bug("corrected_collection_leaves_a_download_waiting")
def test_a_download_whose_link_has_ended_fails(reader, download):
    reader.sim.run(120)
    assert reader.call("summary", id=download)["state"] == "failed"
