"""No request succeeds on the strength of a seeding that readers cannot find."""

from random import Random

import pytest

from lanternfish.client.events import WaitingEvent
from lanternfish.directory import Side
from tests.daemon.test_reading_room import FILES, publish
from tests.store.rig import put


def cut_off_from_seeding(world, daemon):
    """Returns the addresses that the daemon cannot reach. Clear them to end the outage."""
    listed = daemon.client.user_node.directory_client.current.relays
    blocked = {relay.address for relay in listed if relay.side is Side.SEED}
    world.sim.taps.append(lambda sender, to, *_: sender is not daemon.machine or to not in blocked)
    return blocked


def test_a_repeated_share_waits_until_it_can_be_found_again(world, owner):
    owner.do("share", path=(path := str(put(owner.folder / "papers", FILES))))
    blocked = cut_off_from_seeding(world, owner)
    world.sim.run(90)
    id = owner.call("share", path=path)["id"]
    with pytest.raises(TimeoutError):
        owner.follow(id, timeout=30)
    assert any(isinstance(one, WaitingEvent) for one in owner.client.transfers[id].latest_events())
    blocked.clear()
    assert owner.follow(id, timeout=300)[-1]["event"] == "sharing"


def test_a_mirror_that_can_only_download_does_not_say_mirrored(world, owner, reader):
    catalogue, _ = publish(owner)
    blocked = cut_off_from_seeding(world, reader)
    id = reader.call("mirror", link=catalogue, to=str(reader.folder / "mirror"))["id"]
    with pytest.raises(TimeoutError):
        reader.follow(id, timeout=90)
    assert [*reader.folder.glob("mirror/*/papers")]
    assert reader.call("summary", id=id)["waiting"]["stage"] == "announcing"
    blocked.clear()
    assert reader.follow(id, timeout=300)[-1]["event"] == "mirrored"


def test_nor_does_one_that_has_turned_to_tcp_since_it_announced(owner, reader, monkeypatch):
    catalogue, _ = publish(owner)
    monkeypatch.setattr(type(reader.client.user_node.tcp_fallback), "transport", "tcp")
    with pytest.raises(TimeoutError):
        reader.do("mirror", link=catalogue, to=str(reader.folder / "mirror"))
    assert [*reader.folder.glob("mirror/*/papers")]


def test_nor_does_one_that_has_lost_its_way_to_the_seed_relays_since(world, owner, reader):
    folder = put(owner.folder / "films", {"reel": Random(0).randbytes(1_500_000)})
    catalogue = owner.do("publish", paths=[str(folder)], title="Films")["link"]
    reader.call("configure", download_limit=15_000)
    id = reader.call("mirror", link=catalogue, to=str(reader.folder / "mirror"))["id"]
    world.sim.run(30)
    blocked = cut_off_from_seeding(world, reader)
    with pytest.raises(TimeoutError):
        reader.follow(id, timeout=150)
    assert [*reader.folder.glob("mirror/*/films")]
    assert reader.call("summary", id=id)["waiting"]["stage"] == "announcing"
    blocked.clear()
    assert reader.follow(id, timeout=300)[-1]["event"] == "mirrored"
