"""Clients on a simulated network. Their jobs run in virtual time, on a real folder."""

import os
from random import Random

import pytest

from lab.rigs.daemon import SimulatedDaemon
from lab.rigs.rendezvous import Downloader
from lab.weather import ROUGH_WITHOUT_JITTER
from lab.world import World
from lanternfish.archive.pointer import CatalogueUri
from lanternfish.client import events
from lanternfish.directory import Side
from lanternfish.host import Host
from lanternfish.manifest import PIECE_SIZE, ShareUri
from lanternfish.node.user import side_last_used
from lanternfish.runtime import Refused
from lanternfish.store import SharedPath
from lanternfish.wire.sizes import CHUNK_SIZE

STAND_BY = 60


class Person(SimulatedDaemon):
    """A simulated daemon that records the events that its client reports."""

    def __init__(self, world, folder):
        super().__init__(world, folder, keep_circuits_ready_s=STAND_BY)
        self.heard = []
        self.client.listeners.append(lambda event, tasks: self.heard.append((event, tasks)))

    def add(self, method, **params):
        task = self.client.transfers[self.do(method, **params)["id"]]
        self.sim.run(0.1)
        assert not task.error
        return task

    def share(self, name, **params):
        return self.add("share", path=self.write(name), **params)

    def get(self, link, **params):
        return self.add("get", link=link, to=str(self.folder), **params)

    def write(self, name):
        (self.folder / name).write_bytes(os.urandom(300_000))
        return str(self.folder / name)

    def said(self, kind, task):
        return [event for event, tasks in self.heard if isinstance(event, kind) and task in tasks]


@pytest.fixture
def world():
    world = World(1, ROUGH_WITHOUT_JITTER, relays=10)
    world.settle()
    return world


@pytest.fixture
def owner(world, tmp_path):
    return Person(world, tmp_path / "owner")


@pytest.fixture
def reader(world, tmp_path):
    return Person(world, tmp_path / "reader")


def test_one_client_shares_and_another_lists_and_gets(owner, reader):
    share = owner.share("tape")
    assert owner.said(events.ShareAnnounced, share) == [events.ShareAnnounced("tape", share.link)]
    assert reader.stream("list_files", link=share.link)[-1]["files"] == [("tape", 300_000)]
    get = reader.get(share.link)
    assert (reader.folder / "tape").read_bytes() == (owner.folder / "tape").read_bytes()
    recap = reader.client.latest_events(get, reader.sim.now)
    assert recap[-2:] == [
        events.Progress(share.link, 300_000, 300_000),
        events.DownloadSaved(share.link, str(reader.folder / "tape")),
    ]
    assert all(events.event_from_json(events.event_to_json(event)) == event for event, _ in reader.heard)


@pytest.mark.parametrize("lies", [False, True])
def test_an_update_survives_losing_its_seeder_and_rejects_false_piece_hashes(
    world, owner, reader, tmp_path, lies
):
    tape, received = bytearray(Random(0).randbytes(40 * PIECE_SIZE)), []
    (owner.folder / "tape").write_bytes(tape)
    reader.get(owner.add("share", path=str(owner.folder / "tape")).link)
    tape[23 * PIECE_SIZE] ^= 1
    (owner.folder / "tape").write_bytes(tape)
    shared = SharedPath.open(owner.folder / "tape")
    if lies:
        shared.read_piece = lambda piece, read=shared.read_piece: bytes(32) + read(piece)[32:]
    owner.client.user_node.start_seeding(shared, world.sim.now)
    world.sim.taps.append(lambda _, to, *rest: received.append(to == reader.machine.address))
    id = reader.call("get", link=str(shared.manifest.uri), to=str(reader.folder), replace="tape")["id"]
    update = reader.client.transfers[id]
    world.sim.run_until(
        lambda: reader.machine.host.drops["wrong block"] if lies else update.resume_data.verified_bytes, 60
    )
    owner.kill()
    assert not update.goal_reached and (reader.folder / "tape").read_bytes() != tape
    Person(world, tmp_path / "other").add("share", path=str(owner.folder / "tape"))
    reader.follow(id)
    assert hash((reader.folder / "tape").read_bytes()) == hash(bytes(tape))
    assert sum(received) * CHUNK_SIZE < 10 * PIECE_SIZE and list(reader.client.transfers.values()) == [update]


def test_a_repairs_events_are_not_attributed_to_the_download_that_it_repairs(owner, reader):
    link = owner.share("tape").link
    get = reader.get(link, seed=True)
    reader.stream("fetch_copies", link=link, folder=str(reader.folder / "side"), files=[0], patience=60)
    assert (reader.folder / "side/tape").exists()
    assert get.resume_data.saved == str(reader.folder / "tape")
    assert len(reader.said(events.DownloadSaved, get)) == 1


def test_a_catalogue_is_published_followed_and_mirrored_beside_shares_of_the_same_link(owner, reader):
    path = owner.write("tape")
    link = owner.add("share", path=path).link
    publication = owner.add("publish", paths=[path], title="Harbour")
    [published] = owner.said(events.EditionPublished, publication)
    reader.stream("update_catalogues", links=[published.link])
    reader.get(link, seed=True)
    mirror = reader.add("mirror", to=str(reader.folder / "mirror"), link=published.link)
    assert [event.edition for event in reader.said(events.MirrorUpToDate, mirror)] == [published.edition]
    assert next(reader.folder.glob("mirror/*/tape")).read_bytes() == (owner.folder / "tape").read_bytes()


def test_a_public_mirror_stays_within_its_disk_limit_until_the_limit_is_raised(owner, reader):
    path = owner.write("tape")
    link = owner.add("publish", paths=[path], title="Harbour").link
    mirror = reader.add("mirror", to=str(reader.folder / "mirror"), link=link, public=True, disk=200_000)
    assert reader.said(events.MirrorHoldingsReport, mirror)[-1].collections == 0
    assert (
        reader.add("mirror", to=str(reader.folder / "mirror"), link=link, public=True, disk=10**6) is mirror
    )
    assert list(reader.folder.glob("mirror/*/tape")) and "1 of 1" in mirror.resume_data.notice
    with pytest.raises(Refused):
        reader.share("diary")


def test_an_idle_daemon_contacts_nobody_and_then_only_the_side_that_it_uses(world, tmp_path):
    owner, contacted = Person(world, tmp_path / "idle"), set()
    world.sim.taps.append(lambda sender, to, *_: contacted.add(to) if sender is owner.machine else None)
    world.sim.run(30)
    listed = owner.client.user_node.directory_client.current
    assert contacted and not any(map(listed.has_address, contacted))
    contacted.clear()
    world.sim.run(120)
    assert not contacted and not owner.client.user_node.directory_client.wait_reason
    owner.share("tape")
    assert contacted <= {relay.address for relay in listed.relays if relay.side is Side.SEED}
    assert owner.client.user_node.directory_client.current.serial > listed.serial + 100


def test_a_daemon_whose_only_share_is_paused_contacts_nobody(world, owner):
    owner.call("pause", id=owner.share("tape").id)
    world.sim.run(30)
    contacted = set()
    world.sim.taps.append(lambda sender, to, *_: contacted.add(to) if sender is owner.machine else None)
    world.sim.run(60)
    assert not contacted


def test_a_seeder_contacts_download_side_relays_only_during_and_soon_after_downloads(world, owner, reader):
    def sides_spoken_to():
        sides = {
            relay.address: relay.side for relay in owner.client.user_node.directory_client.current.relays
        }
        seen = set()
        world.sim.taps.append(
            lambda sender, to, *_: seen.add(sides.get(to)) if sender is owner.machine else None
        )
        world.sim.run(120)
        world.sim.taps.pop()
        return seen - {None}

    owner.share("tape")
    assert sides_spoken_to() == {Side.SEED}
    owner.get(reader.share("map").link)
    world.sim.run_until(lambda: owner.client.status(world.sim.now)["circuits_ready"], STAND_BY)
    world.sim.run(STAND_BY + 30)
    assert sides_spoken_to() == {Side.SEED}


@pytest.mark.parametrize("kind", ["share", "get", "mirror"])
def test_a_client_with_a_public_share_refuses_to_seed_anything_hidden(owner, kind):
    owner.share("tape", public=True)
    params = {
        "share": {"path": owner.write("diary")},
        "get": {"link": str(ShareUri(bytes(32), 100)), "to": str(owner.folder), "seed": True},
        "mirror": {"link": str(CatalogueUri.from_secret_key(bytes(32))), "to": str(owner.folder)},
    }
    with pytest.raises(Refused, match="--home"):
        owner.call(kind, **params[kind])
    assert len(owner.client.transfers) == 1


def test_a_one_shot_task_fails_at_the_monthly_limit_and_a_transfer_waits(owner, reader):
    link = owner.share("tape").link
    reader.client.set_network_suspended(
        events.WaitingEvent("monthly limit", "it is used up", 1000), reader.sim.now
    )
    with pytest.raises(Refused, match=r"^Stopped, since it is used up$"):
        reader.stream("list_files", link=link)
    get = reader.client.transfers[reader.call("get", link=link, to=str(reader.folder))["id"]]
    reader.sim.run(30)
    assert reader.client.latest_events(get, reader.sim.now) == [
        events.WaitingEvent("monthly limit", "it is used up", 970)
    ]
    reader.client.set_network_suspended(None, reader.sim.now)
    reader.follow(get.id)


def test_a_transfer_whose_id_is_taken_gets_another(owner, monkeypatch):
    draws = iter([b"\xc0\xff\xee"] * 2)
    monkeypatch.setattr(
        os, "urandom", lambda size, real=os.urandom: next(draws, real(3)) if size == 3 else real(size)
    )
    ids = [owner.call("share", path=owner.write(name))["id"] for name in "ab"]
    assert list(owner.client.transfers) == ids and ids[0] == "c0ffee" != ids[1]


def test_an_unexpected_exception_fails_only_its_own_transfer(owner, monkeypatch):
    def stumble(*_):
        raise AttributeError("no such thing")

    first = owner.share("tape")
    monkeypatch.setattr("lanternfish.library.links.scan_path", stumble)
    with pytest.raises(Refused, match="AttributeError: no such thing"):
        owner.share("map")
    assert [task.is_running for task in owner.client.transfers.values()] == [
        True,
        False,
    ] and first.goal_reached


@pytest.mark.parametrize("public", [False, True])
def test_a_share_is_public_only_if_its_owner_asked_for_that(world, owner, reader, public):
    share = owner.share("tape", public=public)
    stranger = Downloader(world, ShareUri.parse(share.link)).search()
    world.sim.run_until(lambda: stranger.peers)
    [descriptor] = stranger.peers.values()
    assert descriptor.public is public

    # A hidden seeder reaches a rendezvous point through its guards, and so contacts no other relay.
    guards = {
        guard.address
        for guard in owner.client.user_node.circuit_manager(Side.SEED).paths.refresh_guards(world.sim.now)
    }
    others, contacted = {relay.address for relay in world.relays} - guards, set()
    world.sim.taps.append(lambda sender, to, *_: contacted.add(to) if sender is owner.machine else None)
    reader.get(share.link)
    assert contacted.isdisjoint(others) is not public


def test_a_file_that_is_put_back_is_served_again_without_waiting_for_the_next_retry(
    owner, reader, monkeypatch
):
    monkeypatch.setattr("lanternfish.swarm.upload.piece_reader.UNREADABLE_PIECE_RETRY_S", 3600)
    share = owner.share("tape")
    tape = owner.folder / "tape"
    original = tape.read_bytes()
    tape.write_bytes(bytes(len(original)))
    reader.call("get", link=share.link, to=str(reader.folder))
    reader.sim.run(20)
    assert not (reader.folder / "tape").exists()
    tape.write_bytes(original)
    reader.sim.run_until((reader.folder / "tape").exists, 60, step=0.5)


def test_the_side_last_used_by_a_home_that_has_downloaded_and_now_only_seeds(owner, reader):
    host = owner.client.host
    assert side_last_used(host) is None
    owner.get(reader.share("diary").link)
    assert side_last_used(host) is Side.DOWNLOAD
    owner.share("tape")
    assert side_last_used(host) is Side.SEED


@pytest.mark.parametrize(("drawn", "used"), [(["download"], "download"), (["download", "seed"], "seed")])
def test_the_side_last_used_by_a_home_of_an_earlier_release(drawn, used):
    host = Host(Random(1), 0, {f"entries-{side}": bytes(8) for side in drawn})
    assert side_last_used(host) is Side(used)
