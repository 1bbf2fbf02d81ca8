"""Promises of the guides about mirrors, packing, a gateway's limits, and a home that awaits its owner."""

from random import Random

import pytest

from lanternfish.client.events import WaitingEvent
from lanternfish.manifest import PIECE_SIZE
from lanternfish.runtime import Refused
from tests.client.restoring import back_up, put_back
from tests.client.test_reconciling import voices  # noqa: F401
from tests.client.test_restored_homes import seed_something
from tests.daemon.test_player import read
from tests.daemon.test_reading_room import follow
from tests.store.rig import put

# ruff: noqa: F811


def test_a_mirror_fetches_its_collections_and_their_updates_in_the_background(owner, reader):
    def note_downloads(*_):
        seen.update((one, one.background) for one in reader.client.user_node._downloads)

    seen, folder = set(), put(owner.folder / "tapes", {"tape": Random(1).randbytes(300_000)})
    catalogue = owner.do("publish", paths=[str(folder)], title="Harbour")["link"]
    reader.sim.taps.append(note_downloads)
    reader.do("mirror", link=catalogue, to=str(reader.folder / "mirror"))
    put(folder, {"later": b"later"})
    owner.do("publish", keep=True)
    reader.sim.run_until(lambda: any((reader.folder / "mirror").glob("*/*/later")), 900, step=1)
    assert len(seen) >= 4  # Two editions of the catalogue, and two of its collection.
    assert all(is_background for _, is_background in seen)


@pytest.mark.parametrize("limit", ["upload_limit", "download_limit"])
@pytest.mark.parametrize("is_packable", [False, True])
def test_a_limit_on_speed_counts_packed_bytes(owner, reader, limit, is_packable):
    size, rate = 3_000_000, 100_000
    content = b"Harbour St" * (size // 10) if is_packable else Random(1).randbytes(size)
    link = owner.do("share", path=str(put(owner.folder / "papers", {"census": content})))["link"]
    (owner if limit == "upload_limit" else reader).call("configure", **{limit: rate})
    began = reader.sim.now
    reader.do("get", link=link, to=str(reader.folder / "room"))
    assert (reader.sim.now - began < 0.75 * size / rate) == is_packable


@pytest.fixture
def reels(owner, reader):
    """Returns the link of four files of a piece each, which the reader's gateway offers."""
    folder = put(owner.folder / "film", {str(n): Random(n).randbytes(PIECE_SIZE) for n in range(4)})
    follow(reader, owner.do("publish", paths=[str(folder)], title="Harbour")["link"])
    return reader.call("search")["collections"][0]["link"]


def test_a_gateways_cache_keeps_its_size_and_drops_what_was_read_longest_ago(reader, reels):
    reader.api.player.make_room(3 * PIECE_SIZE + 1, 32)
    for file in 0, 1, 2, 0, 3:
        assert read(reader, reels, file) == Random(file).randbytes(PIECE_SIZE)
    uri = reader.run(reader.api.player.fetch_manifest(reels)).uri
    assert reader.client.viewed_pieces.among(uri, range(4)).keys() == {0, 2, 3}


def test_at_the_monthly_limit_a_gateway_gives_only_what_it_has(reader, reels):
    first = read(reader, reels, 0)
    reader.client.set_network_suspended(WaitingEvent("limit", "the limit is reached", None), reader.sim.now)
    reader.sim.run(5)
    assert read(reader, reels, 0) == first
    with pytest.raises(Refused, match="the limit is reached"):
        read(reader, reels, 1)


@pytest.mark.parametrize("kind", ["download", "mirror"])
def test_an_unconfirmed_home_reports_only_that_it_waits_of_a_transfer_that_was_removed_later(
    owner, reader, voices, kind
):
    id = seed_something(owner, reader, voices, kind)
    backup = back_up(owner)
    owner.call("remove", id=id)
    owner.kill()
    put_back(backup, owner.home)
    owner.events.clear()
    owner.start()
    owner.sim.run(10)
    assert {one["stage"] for one in owner.events if one["event"] == "waiting"} == {"home"}
    owner.call("confirm_home")
    assert owner.call("summary", id=id)["state"] == "paused"
