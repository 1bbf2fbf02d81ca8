"""Clients on a simulated network. Their jobs run in virtual time, on a real folder."""

import os
from random import Random

import pytest

from lab import MBIT
from lab.weather import ROUGH_WITHOUT_JITTER
from lab.world import World
from lanternfish.client import events
from lanternfish.client.client import Client, Limits
from lanternfish.client.errands import FetchCopies, ListFiles, UpdateCatalogues
from lanternfish.client.transfers import ResumeData
from lanternfish.directory import Side
from lanternfish.manifest import PIECE
from lanternfish.runtime import Home, Refused
from lanternfish.session.storage import HomeStorage
from lanternfish.store import SharedPath
from lanternfish.wire.sizes import CHUNK

STAND_BY = 60


class Person:
    def __init__(self, world, folder):
        self.sim, self.folder, self.heard = world.sim, folder, []
        self.machine = self.sim.machine(folder.name, up=20 * MBIT, down=50 * MBIT)
        self.storage = HomeStorage(Home(folder / "home"))
        self.storage.folder()
        self.sim.listeners.append(self._pass_on)
        self.client = self.machine.start(
            lambda host, now: self._make(
                Client(host, world.network, self.storage, Limits(), now, stand_by=STAND_BY)
            )
        )

    def _make(self, client):
        client.listeners.append(lambda event, tasks, now: self.heard.append((event, tasks)))
        return client

    def _pass_on(self, machine, report):
        if machine is self.machine:
            self.client.hear(report, self.sim.now)

    def settle(self, task):
        self.sim.run_until(lambda: task.settled or task.error, 120)
        self.sim.run(0.1)
        assert not task.error
        return task

    def add(self, *fields, **more):
        return self.settle(self.client.add(ResumeData(*fields, **more), self.sim.now))

    def run(self, request):
        return self.settle(self.client.begin(request, self.sim.now))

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
    share = owner.add("share", owner.write("tape"))
    assert owner.said(events.Sharing, share) == [events.Sharing("tape", share.link)]
    assert reader.said(events.Listed, reader.run(ListFiles(share.link)))[0].files == [("tape", 300_000)]
    get = reader.add("get", str(reader.folder), share.link)
    assert (reader.folder / "tape").read_bytes() == (owner.folder / "tape").read_bytes()
    recap = reader.client.recap(get, reader.sim.now)
    assert recap[-2:] == [
        events.Progress(share.link, 300_000, 300_000),
        events.Saved(share.link, str(reader.folder / "tape")),
    ]
    assert all(events.from_json(events.to_json(event)) == event for event, _ in reader.heard)


@pytest.mark.parametrize("lies", [False, True])
def test_an_update_outlasts_its_seeder_and_believes_no_false_head(world, owner, reader, tmp_path, lies):
    tape, received = bytearray(Random(0).randbytes(40 * PIECE)), []
    (owner.folder / "tape").write_bytes(tape)
    reader.add("get", str(reader.folder), owner.add("share", str(owner.folder / "tape")).link)
    tape[23 * PIECE] ^= 1
    (owner.folder / "tape").write_bytes(tape)
    shared = SharedPath.open(owner.folder / "tape")
    if lies:
        shared.read = lambda piece, read=shared.read: bytes(32) + read(piece)[32:]
    owner.client.user.share(shared, world.sim.now)
    world.sim.taps.append(lambda _, to, *rest: received.append(to == reader.machine.address))
    asked = ResumeData("get", str(reader.folder), str(shared.manifest.uri), replace="tape")
    update = reader.client.add(asked, world.sim.now)
    world.sim.run_until(
        lambda: reader.machine.host.drops["wrong block"] if lies else asked.verified_bytes, 60
    )
    owner.machine.kill()
    assert not update.settled and (reader.folder / "tape").read_bytes() != tape
    Person(world, tmp_path / "other").add("share", str(owner.folder / "tape"))
    reader.settle(update)
    assert hash((reader.folder / "tape").read_bytes()) == hash(bytes(tape))
    assert sum(received) * CHUNK < 10 * PIECE and list(reader.client.transfers.values()) == [update]


def test_a_repair_is_not_taken_for_the_download_that_it_repairs(owner, reader):
    link = owner.add("share", owner.write("tape")).link
    get = reader.add("get", str(reader.folder), link, seed=True)
    reader.run(FetchCopies(link, str(reader.folder / "side"), [0], 60))
    assert (reader.folder / "side/tape").exists()
    assert get.resume_data.saved == str(reader.folder / "tape")
    assert len(reader.said(events.Saved, get)) == 1


def test_a_catalogue_is_published_followed_and_mirrored_beside_shares_of_the_same_link(owner, reader):
    path = owner.write("tape")
    link = owner.add("share", path).link
    publication = owner.add("publish", path, paths=[path], name="Harbour")
    [published] = owner.said(events.Published, publication)
    reader.run(UpdateCatalogues([published.link], None))
    reader.add("get", str(reader.folder), link, seed=True)
    mirror = reader.add("mirror", str(reader.folder / "mirror"), published.link)
    assert [event.edition for event in reader.said(events.Mirrored, mirror)] == [published.edition]
    assert next(reader.folder.glob("mirror/*/tape")).read_bytes() == (owner.folder / "tape").read_bytes()


def test_a_public_mirror_keeps_to_its_disk_until_it_is_given_more(owner, reader):
    path = owner.write("tape")
    link = owner.add("publish", path, paths=[path], name="Harbour").link
    mirror = reader.add("mirror", str(reader.folder / "mirror"), link, public=True, disk=200_000)
    assert reader.said(events.Holdings, mirror)[-1].collections == 0
    assert reader.add("mirror", str(reader.folder / "mirror"), link, public=True, disk=10**6) is mirror
    assert list(reader.folder.glob("mirror/*/tape")) and "1 of 1" in mirror.resume_data.notice
    with pytest.raises(Refused):
        reader.add("share", reader.write("diary"))


def test_a_seeder_speaks_to_download_side_relays_only_around_its_downloads(world, owner, reader):
    def sides_spoken_to():
        sides = {relay.address: relay.side for relay in owner.client.user.directory_client.current.relays}
        seen = set()
        world.sim.taps.append(lambda sender, to, *_: sender is owner.machine and seen.add(sides.get(to)))
        world.sim.run(120)
        world.sim.taps.pop()
        return seen - {None}

    owner.add("share", owner.write("tape"))
    assert sides_spoken_to() == {Side.SEED}
    owner.add("get", str(owner.folder), reader.add("share", reader.write("map")).link)
    world.sim.run_until(lambda: owner.client.status(world.sim.now)["circuits_ready"], STAND_BY)
    world.sim.run(STAND_BY + 30)
    assert sides_spoken_to() == {Side.SEED}


@pytest.mark.parametrize("kind", ["share", "get", "mirror"])
def test_a_client_with_a_public_share_takes_on_nothing_hidden(owner, kind):
    link = owner.add("share", owner.write("tape"), public=True).link
    with pytest.raises(Refused, match="--home"):
        owner.add(kind, "/elsewhere", None if kind == "share" else link[::-1], seed=kind == "get")
    assert len(owner.client.transfers) == 1


def test_an_errand_fails_at_the_monthly_limit_and_a_transfer_waits(owner, reader):
    link = owner.add("share", owner.write("tape")).link
    reader.client.suspend(events.Waiting("monthly limit", "it is used up", 1000), reader.sim.now)
    errand = reader.client.begin(ListFiles(link), reader.sim.now)
    get = reader.client.add(ResumeData("get", str(reader.folder), link), reader.sim.now)
    reader.sim.run(30)
    assert errand.error == "Stopped, since it is used up"
    assert reader.client.recap(get, reader.sim.now) == [events.Waiting("monthly limit", "it is used up", 970)]
    reader.client.suspend(None, reader.sim.now)
    reader.settle(get)


def test_a_transfer_whose_id_is_taken_gets_another(owner):
    added = [owner.client.add(ResumeData("share", owner.write(name), id="c0ffee"), 0) for name in "ab"]
    assert owner.client.transfers == {transfer.resume_data.id: transfer for transfer in added}
    assert len(owner.client.transfers) == 2
