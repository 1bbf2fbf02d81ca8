"""Tests that previewing a collection starts no transfer, stores nothing, and avoids needless traffic."""

import asyncio
import os
import random
import shutil
from concurrent.futures import Future
from random import Random
from types import SimpleNamespace

import pytest
from aiohttp.test_utils import make_mocked_request

from lab.rigs.daemon import SimulatedDaemon
from lab.world import World
from lanternfish.client.events import WaitingEvent
from lanternfish.daemon import viewers as viewers_module
from lanternfish.daemon.page.playback import (
    MAX_READ_AHEAD_PIECES,
    MIN_READ_AHEAD_PIECES,
    MediaRequestHandler,
    PlayerPace,
)
from lanternfish.daemon.viewers import FIRST_TURN_S, MAX_ON_DEMAND_FETCHERS, ON_DEMAND_FETCHER_IDLE_TIMEOUT_S
from lanternfish.manifest import PIECE_SIZE, ShareUri
from lanternfish.runtime import Refused
from tests.client.test_hung_disks import hang as hang
from tests.open_bugs import open_bug
from tests.store.rig import put

FILES = {"a.txt": b"side A", "b.pdf": Random(1).randbytes(300_000), "c.wav": Random(2).randbytes(300_000)}


@pytest.fixture
def link(owner):
    return owner.do("share", path=str(put(owner.folder / "voices", FILES)))["link"]


def read(daemon, link, file):
    player = daemon.api.player
    manifest = daemon.run(player.fetch_manifest(link))
    content = b""
    for piece in manifest.pieces_of_file(file):
        parcel = daemon.run(player.fetch_piece(link, manifest, file, [piece]))
        content += b"".join(part for span, part in manifest.unpack_parcel(piece, parcel) if span.file == file)
    return content


def test_a_collection_is_listed_and_read_by_its_link_alone(reader, link):
    before = reader.client.choices
    assert read(reader, link, 2) == FILES["c.wav"]
    looked = reader.call("look", link=link)
    assert (looked["name"], looked["file_count"], looked["transfer"]) == ("voices", 3, None)
    files = reader.call("files", id=link, indices=[1, 0, 7])["files"]
    assert [(file["path"], file["media"], file["wanted"]) for file in files] == [
        ("b.pdf", "pdf", False),
        ("a.txt", "text", False),
    ]
    assert reader.client.choices == before


def test_files_that_were_looked_at_are_downloaded_in_one_request(reader, link):
    to = reader.folder / "saved"
    with pytest.raises(Refused, match="Call `look`"):
        reader.call("get", link=link, to=str(to), files=[1])
    reader.call("look", link=link, patience=30)
    with pytest.raises(Refused, match="no file with that index"):
        reader.call("get", link=link, to=str(to), files=[3])
    assert not reader.client.transfers
    reader.do("get", link=link, to=str(to), files=[1])
    assert [path.name for path in (to / "voices").iterdir()] == ["b.pdf"]


def test_viewing_more_collections_cuts_off_no_read(owner, reader):
    player, endings, manifests = reader.api.player, [], {}
    for n in range(MAX_ON_DEMAND_FETCHERS + 2):
        box = put(owner.folder / f"box{n}", {"reel": bytes([n]) * 100_000})
        link = owner.do("share", path=str(box))["link"]
        manifests[link] = reader.run(player.fetch_manifest(link))
    for link, manifest in manifests.items():
        reader.client.host.spawn(player.fetch_piece(link, manifest, 0, [0]), lambda *end: endings.append(end))
    reader.call("look", link=str(ShareUri(bytes(32), 100)), patience=1)
    reader.sim.run_until(lambda: len(endings) == len(manifests), 120)
    assert all(parcel and not error for parcel, error in endings)
    assert len(player._viewers) <= MAX_ON_DEMAND_FETCHERS


def test_a_gateways_further_collections_take_fewer_circuits(owner, reader):
    reader.api.player.make_room(128 * PIECE_SIZE, 32)
    for n in range(MAX_ON_DEMAND_FETCHERS + 1):
        owner.do("share", path=str(put(owner.folder / f"box{n}", {"note": b"x"})))
    for link in [task.link for task in owner.client.transfers.values()]:
        read(reader, link, 0)
    reader.sim.run(3)
    *_, fourth, fifth = (len(owner.call("show", id=id)["circuits"]) for id in owner.client.transfers)
    assert 0 < fifth <= fourth / 2


def test_looking_says_what_it_waits_for(reader):
    link = str(ShareUri(bytes(32), 100))
    for _ in range(10):
        looked = reader.call("look", link=link)
    assert (looked["name"], looked["waiting"]["stage"]) == (None, "lookup")
    with pytest.raises(Refused, match="not arrived"):
        reader.call("files", id=link)


def test_a_saved_copy_is_read_from_the_disk_after_a_restart(owner, reader, link):
    id = reader.do("get", link=link, to=str(reader.folder / "saved"))["id"]
    owner.kill()
    reader.kill()
    reader.start()
    assert reader.call("look", link=link)["transfer"] == id
    assert read(reader, link, 1) == FILES["b.pdf"]
    assert not reader.client.one_shot_tasks


def test_what_a_paused_download_lacks_is_viewed_and_not_stored(reader, link):
    id = reader.call("get", link=link, to=str(reader.folder / "saved"))["id"]
    reader.call("pause", id=id)
    assert read(reader, link, 2) == FILES["c.wav"]
    assert reader.call("summary", id=id)["verified_bytes"] == 0


def test_an_owner_never_asks_the_network_for_its_own_share(owner, link):
    assert read(owner, link, 0) == FILES["a.txt"]
    owner.call("pause", id=link)
    assert owner.call("look", link=link)["name"] is None
    assert not owner.client.one_shot_tasks


def test_nor_for_a_collection_of_its_own_catalogue(owner):
    id = owner.do("publish", paths=[str(put(owner.folder / "voices", FILES))], title="Harbour")["id"]
    [listed] = owner.call("show", id=id)["collections"]
    assert read(owner, listed["link"], 0) == FILES["a.txt"]
    owner.call("pause", id=id)
    assert owner.call("look", link=listed["link"])["yours"]
    assert not owner.client.one_shot_tasks


def test_nor_for_a_link_that_it_gave_out_earlier(owner, link):
    id = owner.do("share", path=str(put(owner.folder / "voices", {"d.txt": b"side B"})))["id"]
    owner.call("pause", id=id)
    assert owner.call("look", link=link)["yours"]
    assert not owner.client.one_shot_tasks


def test_a_collection_that_was_left_is_no_longer_sought_while_another_is_read(world, reader, link):
    reader.call("look", link=str(ShareUri(bytes(32), 100)))
    for file in range(3):
        world.sim.run(ON_DEMAND_FETCHER_IDLE_TIMEOUT_S / 2)
        read(reader, link, file)
    assert len(reader.client.one_shot_tasks) == 1
    world.sim.run(ON_DEMAND_FETCHER_IDLE_TIMEOUT_S + 1)
    assert not reader.client.one_shot_tasks


def test_what_was_fetched_ahead_for_a_slow_reader_is_kept_while_a_quick_one_reads(owner, reader):
    reader.api.player.make_room(8 * PIECE_SIZE, 1)
    link = owner.do("share", path=str(put(owner.folder / "film", {"a.mp4": os.urandom(20 * PIECE_SIZE)})))[
        "link"
    ]
    player = reader.api.player
    manifest = reader.run(player.fetch_manifest(link))
    reader.run(player.fetch_piece(link, manifest, 0, [1]))
    for piece in range(2, 20):
        reader.run(player.fetch_piece(link, manifest, 0, [0, 1]))
        reader.sim.run(2)
        reader.run(player.fetch_piece(link, manifest, 0, [piece]))
        assert len(reader.client.user_node.viewed_pieces.among(manifest.uri, {0, 1})) == 2


def test_responses_from_one_collection_share_the_lead():
    """Otherwise each response would evict the others' pieces from the viewer's cache before their use."""
    leads = []

    class Bridge:
        def submit(self, _):
            return Future()  # This future never completes.

    async def respond_thrice():
        files, pieces = [(("a.pdf",), 200 * PIECE_SIZE, None)], range(200)
        manifest = SimpleNamespace(uri="link", files=files, pieces_of_file=lambda file: pieces)
        playback = MediaRequestHandler(
            Bridge(),
            SimpleNamespace(
                cache_pieces=2 * MAX_READ_AHEAD_PIECES,
                fetch_piece=lambda *asked: leads.append(len(asked[-1])),
            ),
        )
        for count in 3, 1:
            requests = [make_mocked_request("GET", "/") for _ in range(count)]
            responses = [asyncio.create_task(playback.respond(one, "id", manifest, 0)) for one in requests]
            await asyncio.sleep(0)
            for response in responses:
                response.cancel()
            await asyncio.wait(responses)

    asyncio.run(respond_thrice())
    assert leads == [
        MAX_READ_AHEAD_PIECES,
        MAX_READ_AHEAD_PIECES // 2,
        MAX_READ_AHEAD_PIECES // 3,
        MAX_READ_AHEAD_PIECES,
    ]


def test_nothing_more_is_fetched_ahead_for_a_reader_that_has_left(world, owner, reader):
    link = owner.do("share", path=str(put(owner.folder / "film", {"a.mp4": os.urandom(64 * PIECE_SIZE)})))[
        "link"
    ]
    player = reader.api.player
    manifest = reader.run(player.fetch_manifest(link))
    reading = reader.client.host.spawn(player.fetch_piece(link, manifest, 0, [*range(64)]))
    world.sim.run(0.3)
    reading.cancel(world.sim.now)
    world.sim.run(50)
    [seed] = owner.client.transfers.values()
    assert seed.activity_status(world.sim.now)["sent_bytes"] < 16 * PIECE_SIZE
    assert reader.run(player.fetch_piece(link, manifest, 0, [63]))


def test_a_recordings_lead_follows_its_players_pace_and_starts_afresh_at_a_seek():
    pace = PlayerPace()
    speech = [pace.lead_at("speech", piece, 1, 16 * piece) for piece in range(200)]
    film = [pace.lead_at("film", piece, 1, piece / 20) for piece in range(200)]
    assert {*speech, film[0], pace.lead_at("film", 900, 1, 10)} == {MIN_READ_AHEAD_PIECES}
    assert film[-1] >= MAX_READ_AHEAD_PIECES
    assert max(pace.lead_at("buffering", piece, 0.25, 0) for piece in range(12)) < 2 * MIN_READ_AHEAD_PIECES


@pytest.mark.parametrize("viewed", [range(8), range(1, 6)])
def test_a_later_download_does_not_fetch_again_what_was_viewed(world, owner, reader, viewed):
    scan = os.urandom(8 * PIECE_SIZE)
    link = owner.do("share", path=str(put(owner.folder / "scans", {"a.tif": scan})))["link"]
    manifest = reader.run(reader.api.player.fetch_manifest(link))
    reader.run(reader.api.player.fetch_piece(link, manifest, 0, [*viewed]))
    world.sim.run(ON_DEMAND_FETCHER_IDLE_TIMEOUT_S + 1)
    [seed] = owner.client.transfers.values()
    before = seed.activity_status(world.sim.now)["sent_bytes"]
    reader.do("get", link=link, to=str(reader.folder))
    assert (reader.folder / "scans/a.tif").read_bytes() == scan
    # The first piece is asked for in the handshakes, with as much parity.
    assert seed.activity_status(world.sim.now)["sent_bytes"] - before < (10.5 - len(viewed)) * PIECE_SIZE


def test_what_was_viewed_is_viewed_again_without_asking_anybody(world, reader, link):
    read(reader, link, 2)
    world.sim.run(ON_DEMAND_FETCHER_IDLE_TIMEOUT_S + 1)
    assert read(reader, link, 2) == FILES["c.wav"]
    assert not reader.client.one_shot_tasks


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_readers_who_jump_about_get_the_right_bytes_while_relays_and_the_seeder_die(tmp_path, seed):
    world, dice = World(seed, relays=12), random.Random(seed)
    world.settle()
    owner = SimulatedDaemon(world, tmp_path / "owner")
    film = dice.randbytes(24 * PIECE_SIZE)
    link = owner.do("share", path=str(put(owner.folder / "film", {"a.mp4": film})))["link"]
    readers = [SimulatedDaemon(world, tmp_path / f"reader{n}") for n in range(4)]
    for reader in readers:
        reader.run(reader.api.player.fetch_manifest(link))
    before = [(reader.client.choices, sorted(reader.folder.iterdir())) for reader in readers]
    endings = []

    async def watch(reader, order):
        """Before each piece, it begins to wait for another place in the film and then leaves that."""
        player, host = reader.api.player, reader.client.host
        manifest = await player.fetch_manifest(link)
        for piece in order:
            left = host.spawn(player.fetch_piece(link, manifest, 0, [*range(dice.randrange(24), 24)]))
            await host.sleep(dice.uniform(0, 2))
            left.cancel(host.now)
            parcel = await player.fetch_piece(link, manifest, 0, [*range(piece, min(24, piece + 2))])
            [(span, content)] = manifest.unpack_parcel(piece, parcel)
            assert content == film[span.offset : span.offset + PIECE_SIZE]

    for reader in readers * 2:  # Each user has two tabs open.
        reader.client.host.spawn(
            watch(reader, dice.sample(range(24), 24)), lambda _, error: endings.append(error)
        )
    world.sim.run(1)
    for relay in dice.sample(world.relays, 3):
        relay.kill()
    world.sim.run(1)
    owner.kill()
    world.sim.run(90)
    assert len(endings) < 8
    owner.start()
    world.sim.run_until(lambda: len(endings) == 8, 600)
    assert endings == [None] * 8
    assert [(reader.client.choices, sorted(reader.folder.iterdir())) for reader in readers] == before


@pytest.mark.parametrize("is_paused", [False, True])
def test_a_mirrors_own_copy_is_read_from_its_disk(owner, reader, link, is_paused):
    catalogue = owner.do("publish", paths=[str(owner.folder / "voices")], title="Harbour")["link"]
    id = reader.do("mirror", link=catalogue, to=str(reader.folder / "mirror"))["id"]
    if is_paused:
        reader.call("pause", id=id)
    owner.kill()
    reader.machine.cut()
    assert read(reader, link, 2) == FILES["c.wav"]


def test_a_download_that_waits_for_its_folder_does_not_keep_its_collection_from_being_read(reader, link):
    reader.do("get", link=link, to=str(reader.folder / "copy"), seed=True)
    shutil.rmtree(reader.folder / "copy")
    reader.sim.run(25)
    assert read(reader, link, 2) == FILES["c.wav"]
    reader.kill()
    reader.start()
    reader.sim.run(5)
    assert read(reader, link, 1) == FILES["b.pdf"]


def test_a_viewed_file_is_shown_again_without_its_seeder_after_other_collections(owner, reader, link):
    read(reader, link, 2)
    for number in range(MAX_ON_DEMAND_FETCHERS):
        read(reader, owner.do("share", path=str(put(owner.folder / str(number), {"a": b"a"})))["link"], 0)
    owner.kill()
    assert read(reader, link, 2) == FILES["c.wav"]


def test_lists_of_files_are_kept_within_their_share_of_the_memory(owner, reader):
    reader.api.player.make_room(PIECE_SIZE, 1)
    boxes = [put(owner.folder / name, {f"{n}.txt": b"%d" % n for n in range(150)}) for name in "abc"]
    links = [owner.do("share", path=str(box))["link"] for box in boxes]
    for link in links:
        read(reader, link, 0)
    assert [bool(reader.api.player.manifest_if_known(link)) for link in links] == [False, False, True]


@pytest.mark.parametrize("dead", [MAX_ON_DEMAND_FETCHERS, 3 * MAX_ON_DEMAND_FETCHERS])
def test_collections_that_nobody_seeds_keep_no_other_from_being_viewed(reader, link, dead):
    async def insist(link):
        while True:
            await reader.api.player.describe_link(link, 30)

    for number in range(dead):
        reader.client.host.spawn(insist(str(ShareUri(bytes([number]) * 32, 100))))
    reader.call("list")
    reader.sim.run(FIRST_TURN_S * (dead // MAX_ON_DEMAND_FETCHERS - 1) + 1)
    assert read(reader, link, 2) == FILES["c.wav"]
    assert len(reader.client.one_shot_tasks) <= MAX_ON_DEMAND_FETCHERS


@pytest.mark.parametrize("had_an_outage", [False, True])
def test_collections_in_constant_demand_keep_no_other_from_its_turn(owner, reader, link, had_an_outage):
    async def insist(link):
        async def dawdle(viewer, patience):
            await viewer.fetch_manifest(patience)
            viewers._wanted[link]._heard_at = host.now
            await host.sleep(1)

        while True:
            await viewers.ask(link, None, dawdle, 30)

    host, viewers = reader.client.host, reader.api.player._viewers
    viewers.places = 1
    busy = owner.do("share", path=str(put(owner.folder / "busy", {"a": b"a"})))["link"]
    for _ in range(2):
        host.spawn(insist(busy))
    reader.call("list")
    reader.sim.run(10)
    viewers._wanted[link] = viewers_module._Wanted(empty_turns=5 * had_an_outage)
    assert reader.run(viewers.ask(link, None, lambda viewer, left: viewer.fetch_manifest(left), 30))


def test_a_read_that_has_lost_its_place_ends_when_its_seeder_returns(owner, reader, link):
    player, endings = reader.api.player, []
    player.make_room(128 * PIECE_SIZE, 1)
    manifest = reader.run(player.fetch_manifest(link))
    owner.kill()
    reading = player.fetch_piece(link, manifest, 2, [manifest.piece_count - 1])
    reader.client.host.spawn(reading, lambda _, error: endings.append(error))
    assert reader.call("look", link=str(ShareUri(bytes(32), 100)), patience=2 * FIRST_TURN_S)["waiting"]
    owner.start()
    reader.sim.run_until(lambda: endings, 60)
    assert endings == [None]


def test_a_mirrors_copy_is_read_at_the_monthly_limit_and_the_mirror_goes_on_afterwards(owner, reader, link):
    catalogue = owner.do("publish", paths=[str(owner.folder / "voices")], title="Harbour")["link"]
    id = reader.do("mirror", link=catalogue, to=str(reader.folder / "mirror"))["id"]
    reader.start()
    reader.client.set_network_suspended(WaitingEvent("limit", "the limit is reached", None), reader.sim.now)
    assert read(reader, link, 2) == FILES["c.wav"]
    reader.client.set_network_suspended(None, reader.sim.now)
    assert reader.follow(id, 30)[-1]["event"] == "mirrored"


def test_the_hung_disk_of_a_paused_mirror_holds_up_no_other_collection(owner, reader, link, monkeypatch):
    maps = owner.do("publish", paths=[str(put(owner.folder / "maps", {"a": b"a"}))], title="Harbour")["link"]
    reader.call("pause", id=reader.do("mirror", link=maps, to=str(reader.folder / "mirror"))["id"])
    host, hung = reader.client.host, []
    run = host.run
    monkeypatch.setattr(
        host, "run", lambda queue, *job: hung.append(job) if queue.startswith("mirror") else run(queue, *job)
    )
    assert read(reader, link, 2) == FILES["c.wav"]
    assert len(hung) == 1


def test_two_viewers_of_one_download_do_not_cancel_each_others_urgent_pieces(owner, reader):
    film = put(owner.folder / "film", {"a.mp4": os.urandom(64 * PIECE_SIZE)})
    link, player, urgent = owner.do("share", path=str(film))["link"], reader.api.player, []
    id = reader.call("get", link=link, to=str(reader.folder))["id"]
    manifest = reader.run(player.fetch_manifest(link))
    owner.kill()
    reader.client.transfers[id].download.prioritise_pieces = lambda pieces, now: urgent.append(pieces)
    for start in 40, 60:
        reader.client.host.spawn(player.fetch_piece(link, manifest, 0, [start, start + 1]))
    reader.run(reader.client.host.sleep(1))
    assert {*urgent[-1][:2]} == {40, 60} and len(urgent[-1]) == 4


def test_an_awaited_piece_comes_before_what_is_read_ahead_for_another_reader(owner, reader):
    film = put(owner.folder / "film", {"a.bin": random.Random(0).randbytes(65 * PIECE_SIZE)})
    link, player = owner.do("share", path=str(film))["link"], reader.api.player
    reader.call("configure", download_limit=500_000)
    manifest = reader.run(player.fetch_manifest(link))
    reader.run(player.fetch_piece(link, manifest, 0, [*range(64)]))
    reader.run(player.fetch_piece(link, manifest, 0, [64]))
    assert len(reader.client.viewed_pieces.among(manifest.uri, range(64))) < 32


def test_three_readers_who_fill_the_line_do_not_hold_up_a_fourth(owner, reader):
    film = put(owner.folder / "film", {"a.bin": random.Random(0).randbytes(121 * PIECE_SIZE)})
    link, player = owner.do("share", path=str(film))["link"], reader.api.player
    reader.call("configure", download_limit=500_000)
    manifest = reader.run(player.fetch_manifest(link))

    async def save(pieces):
        for at in range(len(pieces)):
            await player.fetch_piece(link, manifest, 0, [*pieces[at:]])

    for start in 0, 40, 80:
        reader.client.host.spawn(save(range(start, start + 40)))
    reader.run(reader.client.host.sleep(3))
    reader.run(player.fetch_piece(link, manifest, 0, [120]))
    assert len(reader.client.viewed_pieces.among(manifest.uri, range(120))) < 30


def test_a_mirrors_copy_is_read_after_a_restart_without_a_network(world, owner, reader, link):
    catalogue = owner.do("publish", paths=[str(owner.folder / "voices")], title="Harbour")["link"]
    reader.do("mirror", link=catalogue, to=str(reader.folder / "mirror"))
    for machine in *world.relays, *world.authorities:
        machine.kill()
    reader.start()
    reader.sim.run(10)
    assert read(reader, link, 2) == FILES["c.wav"]


@open_bug("one_deleted_file_closes_a_mirrors_collection_to_visitors", Refused)
def test_a_mirrors_other_files_are_read_without_a_network_once_one_is_deleted(world, owner, reader):
    files = {name: Random(name).randbytes(2 * PIECE_SIZE) for name in "abc"}
    published = owner.do("publish", paths=[str(put(owner.folder / "films", files))], title="Harbour")
    reader.do("mirror", link=published["link"], to=str(reader.folder / "mirror"))
    for machine in *world.relays, *world.authorities:
        machine.kill()
    next(reader.folder.glob("mirror/*/films/c")).unlink()
    reader.sim.run(45)
    assert read(reader, owner.client.choices.published_edition.listings[0].link, 0) == files["a"]


def test_a_viewed_piece_is_shown_at_the_monthly_limit_although_the_next_is_absent(owner, reader):
    film = put(owner.folder / "film", {"reel": Random(1).randbytes(12 * PIECE_SIZE)})
    manifest = reader.run(reader.api.player.fetch_manifest(owner.do("share", path=str(film))["link"]))
    first = reader.run(reader.api.player._read(manifest, 0, [*range(8)], False))
    reader.sim.run(20)
    reader.client.set_network_suspended(WaitingEvent("limit", "the limit is reached", None), reader.sim.now)
    reader.sim.run(5)
    assert reader.run(reader.api.player._read(manifest, 0, [0, 11], False)) == first


def test_a_read_by_link_ends_when_the_homes_own_link_does(owner, link):
    manifest = owner.run(owner.api.player.fetch_manifest(link))
    owner.agree("share", path=str(put(owner.folder / "voices", {"a.txt": b"side B"})))
    with pytest.raises(Refused, match="has changed"):
        owner.run(
            owner.api.player.fetch_piece(link, manifest, 2, [manifest.pieces_of_file(2)[0]]), timeout=20
        )


def test_a_download_on_a_hung_disk_does_not_keep_its_collection_from_being_read(owner, reader, hang):
    link = reader.do("share", path=str(put(reader.folder / "voices", FILES)))["link"]
    (nas := owner.folder / "nas").mkdir()
    owner.do("get", link=link, to=str(nas))
    hang()
    assert read(owner, link, 2) == FILES["c.wav"]


def test_a_download_that_is_gathering_an_earlier_edition_is_not_waited_for(owner, reader, link):
    reader.call("configure", download_limit=20_000)
    id = reader.call("get", link=link, to=str(reader.folder))["id"]
    task = reader.client.transfers[id]
    reader.sim.run_until(lambda: task.download and task.download.store, 60)
    piece = task.manifest.pieces_of_file(2)[-1]
    assert task.contents.can_supply_piece(2, piece)
    task.download = SimpleNamespace(
        closed=False, has_disk_trouble=False, store=None, is_reading_own_files=True
    )
    assert not task.contents.can_supply_piece(2, piece)
