"""Mirrors and gateways serve nothing while they may have missed a takedown, and say so."""

import contextlib
import os
from dataclasses import replace
from random import Random
from unittest import mock

import pytest

from lab.rigs.daemon import SimulatedDaemon
from lanternfish.archive.pointer import CatalogueUri, SignedEditionPointer, unix_time_of_version
from lanternfish.archive.publisher import sign_edition
from lanternfish.archive.signer import CatalogueSigner
from lanternfish.client import edition_watch
from lanternfish.client.events import WaitingEvent
from lanternfish.client.tasks.announcing import CataloguePointerAnnouncer, look_up_catalogue_pointer
from lanternfish.client.tasks.catalogue_update import INCOMPLETE_ANSWER_MESSAGE
from lanternfish.daemon.reading_room import CatalogueIsDark, NotOffered, ReadingRoom
from lanternfish.directory import Side
from lanternfish.host import no_op_callback
from lanternfish.library.editions import sign_takedown
from lanternfish.library.first_withdrawal import withdraw_before_reading
from lanternfish.library.keys import load_or_create_signer
from lanternfish.library.library import Library
from lanternfish.library.requests import PublishCatalogueRequest
from lanternfish.manifest import ShareUri
from lanternfish.manifest.citation import ListedCollection
from lanternfish.rendezvous import DESCRIPTOR_SIZE
from lanternfish.rendezvous.client.lookup import _RingReader
from lanternfish.runtime import Home, Refused
from lanternfish.wire import Malformed
from tests.store.rig import put


class Scene:
    """An archive of two collections, whose later editions are announced although nobody has them."""

    def __init__(self, world, owner, reader) -> None:
        self.world, self.sim, self.owner, self.holder = world, world.sim, owner, reader
        paths = [str(put(owner.folder / name, {"page": name.encode()})) for name in ("letters", "maps")]
        done = owner.do("publish", paths=paths, title="Harbour")
        self.catalogue = done["link"]
        self.letters, self.maps = (one["link"] for one in owner.call("show", id=done["id"])["collections"])
        self.signer = load_or_create_signer(Home(owner.home))
        pointer = owner.client.choices.published_edition.pointer
        self.first = self.last = SignedEditionPointer.decode(CatalogueUri.parse(self.catalogue), pointer)

    def mirror(self) -> None:
        self.id = self.holder.do("mirror", link=self.catalogue, to=str(self.holder.folder / "mirror"))["id"]

    def gateway(self) -> None:
        self.holder.stream("update_catalogues", links=[self.catalogue])
        self.room = ReadingRoom(self.holder.api, self.holder.client)
        assert self.offered() == {"letters", "maps"}

    def sign(self, *, only_adds: bool) -> SignedEditionPointer:
        self.last = sign_edition(self.signer, b"%d" % self.last.version, self.last, 0, only_adds=only_adds)
        return self.last

    def announce(self, pointer: SignedEditionPointer) -> None:
        herald = self.newcomer()
        announcer = CataloguePointerAnnouncer(herald.client.user_node, pointer, self.sim.now, no_op_callback)
        self.sim.run_until(lambda: announcer.findable, 60)

    def newcomer(self) -> SimulatedDaemon:
        return SimulatedDaemon(self.world, self.owner.folder.parent / f"newcomer{len(self.sim.machines)}")

    def ask_for(self, link: str):
        """Starts a download, and returns whether it has been saved so far."""
        daemon = self.newcomer()
        daemon.call("get", link=link, to=str(daemon.folder / "room"))
        return lambda: any(daemon.folder.glob("room/*/page"))

    def is_served(self, link: str) -> bool:
        has_arrived, deadline = self.ask_for(link), self.sim.now + 20
        self.sim.run_until(lambda: has_arrived() or self.sim.now > deadline)
        return has_arrived()

    def offered(self) -> set[str]:
        return {one["name"] for one in self.holder.run(self.room.answer("search", {}))["collections"]}

    def serve_first_edition(self) -> None:
        self.holder.call(
            "serve_edition", link=self.catalogue, edition=unix_time_of_version(self.first.version)
        )

    def summary(self) -> dict:
        return self.holder.call("summary", id=self.id)


@pytest.fixture
def scene(world, owner, reader, monkeypatch):
    monkeypatch.setattr(os, "urandom", Random(1).randbytes)  # The key decides the place on the ring.
    return Scene(world, owner, reader)


def test_a_pointer_names_the_last_edition_that_did_more_than_add():
    def sign(signer, last, **terms):
        pointer = sign_edition(signer, b"%d" % (last.version if last else 0), last, 100, **terms)
        return SignedEditionPointer.decode(signer.uri, pointer.encode())

    master = CatalogueSigner.from_master_key(bytes(32))
    first = sign(master, None, only_adds=True)
    third = sign(master, second := sign(master, first), only_adds=True)
    assert [one.last_change for one in (first, second, third)] == [100, 101, 101]
    assert third.only_adds_to(second.version) and not third.only_adds_to(first.version)
    working = CatalogueSigner.certify_working_key(master.secret, b"w" * 32, 0, 6000)
    rekeyed = sign(working, third, only_adds=True)
    assert not rekeyed.only_adds_to(third.version)
    assert sign(working, rekeyed, only_adds=True).only_adds_to(rekeyed.version)
    assert len(rekeyed.encode()) == len(first.encode())


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("only_adds", [False, True])
def test_only_an_edition_that_may_have_withdrawn_something_darkens_a_mirror(scene, only_adds, is_restarted):
    scene.mirror()
    scene.owner.kill()
    scene.announce(scene.sign(only_adds=only_adds))
    if is_restarted:
        scene.holder.start()
    scene.sim.run(2)
    assert scene.is_served(scene.letters) == only_adds
    assert ("may have withdrawn something" in str(scene.summary()["waiting"])) != only_adds


@pytest.mark.parametrize("has_deed", [False, True])
def test_nobody_else_can_change_the_edition_that_a_pointer_names_as_the_last_change(has_deed):
    signer = CatalogueSigner.from_master_key(bytes(32))
    if has_deed:
        signer = CatalogueSigner.certify_working_key(signer.secret, b"w" * 32, 0, 6000)
    takedown = sign_edition(signer, b"2", sign_edition(signer, b"1", None, 100), 200)
    addition = sign_edition(signer, b"3", takedown, 300, only_adds=True)
    for pointer, shift in (takedown, -100), (addition, -100), (addition, 100):
        with pytest.raises(Malformed):
            forged = replace(pointer, last_change=pointer.last_change + shift)
            SignedEditionPointer.decode(signer.uri, forged.encode())


@pytest.mark.parametrize("role", ["mirror", "restarted mirror", "reader"])
def test_a_takedown_whose_edition_never_arrives_darkens_only_what_it_took_down(scene, role):
    holder, owner = scene.holder, scene.owner
    if role == "reader":
        holder.stream("update_catalogues", links=[scene.catalogue])
        for link in scene.letters, scene.maps:
            holder.do("get", link=link, to=str(holder.folder), seed=True)
    else:
        scene.mirror()
    owner.kill()
    library = Library(Home(owner.home))
    withdraw_before_reading(
        library.database, [PublishCatalogueRequest(without=[str(owner.folder / "letters")])]
    )
    sign_takedown(library, unix_time_of_version(scene.first.version) + 1)
    uri = CatalogueUri.parse(scene.catalogue)
    scene.announce(SignedEditionPointer.decode(uri, library.database.choices.published_edition.pointer))
    if role == "restarted mirror":
        holder.start()
    for pause in 45, 200:  # By the second time, a mirror has stopped announcing what is dark.
        scene.sim.run(pause)
        assert scene.is_served(scene.maps) and not scene.is_served(scene.letters)


@pytest.mark.parametrize("has_deed", [False, True])
def test_a_pointer_names_the_links_that_have_changed_since_the_editions_before_it(has_deed):
    def sign(last, **terms):
        pointer = sign_edition(signer, b"%d" % (last.version if last else 0), last, 100, **terms)
        assert len(pointer.encode()) == DESCRIPTOR_SIZE
        return SignedEditionPointer.decode(signer.uri, pointer.encode())

    def spared(pointer, held):
        return [pointer.spares(held.version, one) for one in links[:3]]

    signer = CatalogueSigner.from_master_key(bytes(32))
    if has_deed:
        signer = CatalogueSigner.certify_working_key(signer.secret, b"w" * 32, 0, 6000)
    links = [ShareUri.for_manifest(b"%d" % number) for number in range(20)]
    third = sign(second := sign(first := sign(None), changed=[str(links[0])]), only_adds=True)
    assert spared(third, first) == [False, True, True] and all(spared(third, second))
    fourth = sign(third, changed=[str(links[1])])
    assert spared(fourth, first) == [False, False, True]
    crowded = sign(fourth, changed=[*map(str, links[3:])])
    assert not any(spared(crowded, third)) and any(spared(crowded, fourth))
    assert not any(spared(sign(fourth), fourth))
    for changed in None, fourth.changed._replace(bits=1), fourth.changed._replace(base=first.version - 1):
        with pytest.raises(Malformed):
            SignedEditionPointer.decode(signer.uri, replace(fourth, changed=changed).encode())


def test_an_addition_does_not_hide_the_takedown_before_it(scene):
    scene.mirror()
    scene.owner.kill()
    scene.sign(only_adds=False)
    scene.announce(scene.sign(only_adds=True))
    scene.sim.run(2)
    assert not scene.is_served(scene.letters)


def test_a_mirror_that_stays_dark_stops_announcing_until_its_operator_names_the_edition(scene):
    def announced():
        return {
            one.manifest.name for one in scene.holder.client.user_node._seedings.values() if not one.closed
        }

    scene.mirror()
    scene.owner.kill()
    scene.announce(scene.sign(only_adds=False))
    scene.sim.run(70)
    assert announced() == {"catalogue.json"}
    summary = scene.summary()
    assert summary["state"] == "looking" and summary["verified_bytes"] == summary["total_bytes"]
    assert f"{unix_time_of_version(scene.first.version)}`" in summary["waiting"]["cause"]
    with pytest.raises(Refused, match="only the edition that it has"):
        scene.holder.call("serve_edition", link=scene.catalogue, edition=5)
    scene.serve_first_edition()
    scene.sim.run(10)
    assert scene.is_served(scene.letters) and scene.summary()["state"] == "seeding"
    scene.announce(scene.sign(only_adds=False))
    scene.sim.run(2)
    assert not scene.is_served(scene.maps)


@pytest.mark.parametrize("absence", ["pause", "cut"])
def test_a_mirror_that_returns_serves_no_waiting_reader_before_it_has_caught_up(scene, absence):
    scene.mirror()
    scene.owner.kill()
    machine = scene.holder.machine
    getattr(machine, absence)()
    scene.announce(scene.sign(only_adds=False))
    readers = [scene.ask_for(scene.letters) for _ in range(3)]
    scene.sim.run(15)
    machine.resume() if absence == "pause" else machine.heal()
    scene.sim.run(40)
    assert not any(has_arrived() for has_arrived in readers)


def test_a_mirror_that_has_missed_nothing_serves_again_after_an_outage(scene):
    scene.mirror()
    scene.owner.kill()
    scene.holder.machine.cut()
    scene.sim.run(15)
    assert scene.summary()["waiting"]
    scene.holder.machine.heal()
    scene.sim.run_until(scene.ask_for(scene.letters), 60)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_mirror_names_what_it_has_stopped_serving(scene, is_restarted):
    scene.mirror()
    if is_restarted:
        scene.holder.kill()
    scene.owner.agree("publish", paths=[str(scene.owner.folder / "maps")], title="Harbour")
    if is_restarted:
        scene.holder.start()
    scene.sim.run(30)
    assert "withdrawn or replaced them: letters." in scene.summary()["notice"]
    assert "letters" in [one for one in scene.holder.events if one["event"] == "edition"][-1]["message"]


@pytest.mark.parametrize("only_adds", [False, True])
def test_only_an_edition_that_may_have_withdrawn_something_darkens_a_gateway(scene, only_adds):
    scene.gateway()
    seeder = scene.newcomer()  # The publisher stops when it hears of an edition that it did not sign.
    seeder.do("get", link=scene.letters, to=str(seeder.folder), seed=True)
    scene.announce(scene.sign(only_adds=only_adds))
    scene.sim.run(2)
    assert bool(scene.offered()) == only_adds
    assert [one["dark"] for one in scene.holder.run(scene.room.answer("catalogues", {}))] == [not only_adds]
    if not only_adds:
        with pytest.raises(CatalogueIsDark):
            scene.holder.run(scene.room.fetch_manifest(scene.letters))
        assert "may have withdrawn" in str([one for one in scene.holder.events if one["event"] == "warning"])
        scene.serve_first_edition()
    assert scene.holder.run(scene.room.fetch_manifest(scene.letters)).name == "letters"


@pytest.mark.parametrize("absence", ["pause", "kill"])
def test_a_gateway_that_returns_lets_its_first_visitor_wait_until_it_has_caught_up(scene, absence):
    scene.gateway()
    holder = scene.holder
    holder.run(scene.room.fetch_manifest(scene.letters))
    holder.kill() if absence == "kill" else holder.machine.pause()
    scene.owner.agree("publish", paths=[str(scene.owner.folder / "maps")], title="Harbour")
    scene.sim.run(15)
    if absence == "kill":
        holder.start()
        scene.room = ReadingRoom(holder.api, holder.client)
    else:
        holder.machine.resume()
    with pytest.raises(NotOffered, match="does not offer"):
        holder.run(scene.room.fetch_manifest(scene.letters))
    assert scene.offered() == {"maps"}
    scene.sim.run(2)
    assert "no longer get some collections" in str(holder.events)
    assert holder.call("catalogues")[0]["withdrawn"] == ["letters"]


def test_a_gateway_that_starts_without_a_line_offers_nothing(scene):
    scene.gateway()
    scene.holder.machine.cut()
    scene.holder.start()
    scene.room = ReadingRoom(scene.holder.api, scene.holder.client)
    assert not scene.offered()
    scene.holder.machine.heal()
    scene.sim.run_until(lambda: not scene.room._watch.why_dark(scene.catalogue), 60)
    assert scene.offered() == {"letters", "maps"}


def test_a_gateway_without_its_line_offers_only_an_edition_that_its_operator_has_named(scene):
    scene.gateway()
    scene.holder.machine.cut()
    scene.sim.run(15)
    with pytest.raises(CatalogueIsDark):
        scene.holder.run(scene.room.require_offered(scene.letters))
    assert not scene.offered()
    scene.serve_first_edition()
    assert scene.offered() == {"letters", "maps"}


def test_an_update_says_so_if_most_of_the_ring_relays_stay_silent(scene):
    reader, uri = scene.holder, CatalogueUri.parse(scene.catalogue)
    assert "outdated" not in str(reader.stream("update_catalogues", links=[scene.catalogue]))
    lookup = look_up_catalogue_pointer(reader.client.user_node, uri, Side.DOWNLOAD, no_op_callback)
    silent = {relay.id for relay in lookup._replicas_and_reserves(lookup._topic(scene.sim.now))[2:]}
    lookup.close(scene.sim.now)
    read = _RingReader._read
    with mock.patch.object(
        _RingReader, "_read", lambda one, *page: one.relay_id in silent or read(one, *page)
    ):
        events = reader.stream("update_catalogues", links=[scene.catalogue])
    assert [one["message"] for one in events if one["event"] == "outdated"] == [INCOMPLETE_ANSWER_MESSAGE]


@pytest.mark.parametrize("role", ["mirror", "gateway", "publisher"])
def test_nothing_is_served_or_signed_on_the_word_of_less_than_a_quorum(scene, role):
    def works() -> bool:
        if role == "publisher":
            return scene.owner.client.choices.published_edition.number > 1
        return scene.is_served(scene.letters) if role == "mirror" else bool(scene.offered())

    reader, uri = scene.holder, CatalogueUri.parse(scene.catalogue)
    scene.mirror() if role == "mirror" else scene.gateway()
    lookup = look_up_catalogue_pointer(reader.client.user_node, uri, Side.DOWNLOAD, no_op_callback)
    silent = {relay.id for relay in lookup._replicas_and_reserves(lookup._topic(scene.sim.now))[2:]}
    lookup.close(scene.sim.now)
    read = _RingReader._read
    with mock.patch.object(
        _RingReader, "_read", lambda one, page, now: read(one, b"" if one.relay_id in silent else page, now)
    ):
        scene.owner.call("publish", keep=True)
        scene.owner.start() if role == "publisher" else scene.owner.kill()
        reader.start()
        scene.room = ReadingRoom(reader.api, reader.client)
        scene.sim.run(120)
        assert not works()
    scene.sim.run(90)
    assert works()


@pytest.mark.parametrize("pause_s", [0, 70])
def test_a_publisher_signs_without_a_quorum_only_if_it_was_listening_until_then(scene, pause_s):
    owner, read = scene.owner, _RingReader._read
    scene.sim.run(15)
    with mock.patch.object(_RingReader, "_read", lambda one, _, now: read(one, b"", now)):
        if pause_s:
            owner.call("pause", id="Harbour")
            scene.sim.run(pause_s)
        owner.call("publish", keep=True)
        scene.sim.run(45)
        assert owner.client.choices.published_edition.number == 1
        scene.sim.run(45)
        assert owner.client.choices.published_edition.number == (1 if pause_s else 2)


def test_a_gateway_at_its_monthly_limit_offers_what_it_holds_and_hears_of_takedowns(scene):
    scene.mirror()
    scene.gateway()
    limit = WaitingEvent("monthly limit", "it is reached", None)
    scene.holder.client.set_network_suspended(limit, scene.sim.now, has_reserve=True)
    scene.sim.run(200)
    assert scene.holder.run(scene.room.fetch_manifest(scene.maps)).name == "maps"
    scene.owner.call("exclude", path=str(scene.owner.folder / "letters"), whole=True)
    scene.sim.run(45)
    assert scene.offered() == {"maps"}
    scene.holder.client.set_network_suspended(limit, scene.sim.now)
    scene.sim.run(400)
    assert not scene.offered() and "since it is reached" in str(scene.holder.events)


@pytest.mark.parametrize("has_edition", [False, True])
def test_a_gateway_calls_no_address_unknown_that_a_lacking_edition_may_list(scene, has_edition):
    cited = str(ListedCollection(scene.first.key, "tapes"))
    if has_edition:
        scene.gateway()
        with pytest.raises(NotOffered) as refusal:
            scene.holder.run(scene.room.require_address(cited, 1))
        assert type(refusal.value) is NotOffered
    scene.owner.kill()
    scene.announce(scene.sign(only_adds=True))
    scene.holder.call("subscribe", link=scene.catalogue)
    room = ReadingRoom(scene.holder.api, scene.holder.client)
    scene.sim.run(20)
    for address in [cited] + [scene.catalogue] * (not has_edition):
        with pytest.raises(CatalogueIsDark):
            scene.holder.run(room.require_address(address, 1))


def test_a_gateway_whose_home_is_full_remembers_a_takedown(scene, monkeypatch):
    scene.gateway()
    library, reserve = scene.holder.client.library, scene.holder.client.library.using_reserve

    @contextlib.contextmanager
    def freeing_room():
        with reserve():
            scene.holder.full = False
            yield
            scene.holder.full = True

    monkeypatch.setattr(library, "using_reserve", freeing_room)
    scene.holder.full = True
    scene.announce(pointer := scene.sign(only_adds=False))
    scene.sim.run(20)
    assert (
        Library(Home(scene.holder.home)).database.read_snapshot().catalogues[scene.catalogue].newest
        == pointer.encode()
    )


def test_catalogues_that_take_turns_at_a_gateway_need_no_whole_turn_to_be_offered(scene, monkeypatch):
    monkeypatch.setattr(edition_watch, "MAX_WATCHED_CATALOGUES", 1)
    links = [scene.catalogue]
    for name in "deeds", "songs":
        other = scene.newcomer()
        paths = [str(put(other.folder / name, {"page": name.encode()}))]
        links.append(other.do("publish", paths=paths, title=name)["link"])
    scene.holder.stream("update_catalogues", links=links)
    scene.room, began = ReadingRoom(scene.holder.api, scene.holder.client), scene.sim.now
    assert scene.offered() == {"letters", "maps", "deeds", "songs"}
    assert scene.sim.now < began + edition_watch.TURN_S
