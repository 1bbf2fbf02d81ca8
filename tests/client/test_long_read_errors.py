"""Read errors that last for more than a few seconds are taken for bad sectors until they end."""

import errno
from random import Random

import pytest

from lanternfish.store import LocalDisk
from tests.store.rig import put

PASSES_FOR_DAMAGE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="The errors cannot be told from bad sectors."
)
OUTAGES = pytest.mark.parametrize("outage_s", [2, pytest.param(30, marks=PASSES_FOR_DAMAGE)])


@pytest.fixture
def get(owner, reader):
    film = put(owner.folder / "film", {"reel": Random(0).randbytes(3_000_000)})
    return {"link": owner.do("share", path=str(film))["link"], "to": str(reader.folder / "room")}


def fail_reads(daemon, monkeypatch, outage_s):
    """Makes every read of the download's data fail for a while."""
    read, until = LocalDisk.read, daemon.sim.now + outage_s

    def failing(disk, path, *rest):
        if path.name == "reel" and daemon.sim.now < until:
            raise OSError(errno.EIO, "Input/output error")
        return read(disk, path, *rest)

    monkeypatch.setattr(LocalDisk, "read", failing)


@OUTAGES
def test_verified_bytes_do_not_fall_while_a_sound_draft_is_unreadable(
    owner, reader, get, monkeypatch, outage_s
):
    def verified():
        return reader.call("summary", id=id)["verified_bytes"]

    reader.call("configure", download_limit=100_000)
    id = reader.call("get", **get)["id"]
    reader.sim.run_until(lambda: verified() > 1_000_000, 120, step=1)
    owner.kill()
    reader.sim.run(10)
    before, figures = verified(), []
    fail_reads(reader, monkeypatch, outage_s)
    reader.start()
    for _ in range(60):
        reader.sim.run(1)
        figures.append(verified())
    assert min(figures) >= before


@OUTAGES
def test_a_sound_file_stays_in_its_folder_while_it_is_unreadable(owner, reader, get, monkeypatch, outage_s):
    reader.do("get", **get)
    owner.kill()
    fail_reads(reader, monkeypatch, outage_s)
    reader.call("get", **get)
    for _ in range(60):
        reader.sim.run(1)
        assert (reader.folder / "room/film/reel").exists()
