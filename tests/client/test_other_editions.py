"""Publishers and mirrors whose homes do not know of the newest edition, or know of one that is not theirs."""

import contextlib
import shutil
import sqlite3
from functools import partial
from pathlib import Path
from unittest import mock
from unittest.mock import Mock

import pytest

from lab.rigs.daemon import SimulatedDaemon
from lanternfish.archive.pointer import CatalogueUri, SignedEditionPointer, unix_time_of_version
from lanternfish.client.tasks import announcing, catalogue_mirror, publish
from lanternfish.client.tasks import mirror as mirroring
from lanternfish.client.tasks.curator import MirrorCurator
from lanternfish.library.keys import WORKING_KEY_FILE, rotate_working_key
from lanternfish.library.lineage import last_published_catalogue
from lanternfish.library.subscriptions import SubscriptionTable
from lanternfish.rendezvous.client import DescriptorLookup, QuorumLookup
from lanternfish.rendezvous.client.seen_descriptors import SeenDescriptors
from lanternfish.runtime import Refused
from lanternfish.store import LocalDisk
from tests.client.restoring import back_up, restore, roll_back
from tests.client.test_reconciling import confirm, question, served, settle, voices  # noqa: F401
from tests.store.rig import put

# ruff: noqa: F811


def rekey(daemon, path):
    library = daemon.client.library
    rotate_working_key(
        library.home, path, SubscriptionTable(library.database), daemon.client.host.unix_time(daemon.sim.now)
    )


def newest_known(daemon, link):
    return SignedEditionPointer.decode(
        CatalogueUri.parse(link), daemon.client.library.database.choices.catalogues[link].newest
    )


@pytest.mark.parametrize("consent", ["confirm", "waive"])
def test_a_restored_home_signs_over_a_newer_edition_only_with_consent(owner, voices, consent):
    id = owner.do("publish", paths=[voices], title="Harbour")["id"]
    owner.call("remove", id=id)
    backup = back_up(owner)
    put(Path(voices), {"informants": b"secret", "more": b"more"})
    link = owner.do("publish", keep=True, exclude=["informants", "*.csv"])["link"]
    newer = newest_known(owner, link)
    roll_back(owner, backup)
    with pytest.raises(Refused, match="newer edition"):
        owner.do("publish", keep=True, all_new_files=consent == "waive")
    assert settle(owner) == set() and newest_known(owner, link) == newer
    text, _ = question(owner, "publish", keep=True, all_new_files=consent == "waive")
    assert all(words in text for words in ("newer edition", "informants", "names.csv"))
    confirm(owner, "publish", keep=True, exclude=["informants"])
    assert newest_known(owner, link).version > newer.version and "more" in served(owner)
    owner.do("publish", keep=True)


def test_a_restored_daemon_stops_serving_its_editions_links_once_it_notices(owner, voices):
    owner.do("publish", paths=[voices], title="Harbour")
    backup = back_up(owner)
    owner.do("publish", keep=True, exclude=["*.csv"])
    roll_back(owner, backup)
    assert settle(owner) == set() and "newer edition" in owner.call("summary", id="Harbour")["error"]


def test_so_does_one_that_is_running_when_a_mirror_returns_with_the_newer_edition(owner, reader, voices):
    link = owner.do("publish", paths=[voices], title="Harbour")["link"]
    backup = back_up(owner)
    owner.do("publish", keep=True, exclude=["*.csv"])
    reader.do("mirror", link=link, to=str(reader.folder / "copies"))
    reader.kill()
    owner.kill()
    owner.sim.run(3600)  # The relays forget the newer edition.
    roll_back(owner, backup)
    assert "names.csv" in settle(owner)
    reader.start()
    owner.sim.run(200)
    assert not served(owner) and "newer edition" in owner.call("summary", id="Harbour")["error"]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/whole_disk_snapshot_goes_unnoticed.md"
)
def test_a_share_stays_withdrawn_after_a_snapshot_has_taken_the_whole_disk_back(owner, voices):
    owner.do("share", path=voices)
    backup = back_up(owner)
    owner.do("share", path=voices, exclude=["*.csv"])
    roll_back(owner, backup)
    assert "names.csv" not in settle(owner)


def test_an_update_fails_if_a_restored_publisher_signs_with_a_replaced_key(owner, reader, voices, tmp_path):
    link = owner.do("publish", paths=[voices], title="First")["link"]
    backup = back_up(owner)
    rekey(owner, tmp_path / "master.key")
    owner.do("publish", keep=True, title="Second")
    reader.stream("update_catalogues", links=[link])
    owner.kill()
    owner.sim.run(3600)
    (owner.home / WORKING_KEY_FILE).unlink()
    roll_back(owner, backup)
    owner.do("publish", keep=True, title="Third")
    with pytest.raises(Refused, match="has been replaced"):
        reader.stream("update_catalogues", links=[link])
    assert [one["title"] for one in reader.call("catalogues")] == ["Second"]


@pytest.mark.parametrize("is_signed", [False, True])
def test_an_edition_that_was_ended_after_the_backup_is_not_allowed_again(owner, voices, is_signed):
    owner.do("publish", paths=[voices], title="Harbour")
    old = owner.client.choices.published_edition.listings[0].link
    put(Path(voices), {"tape": b"redacted"})
    owner.agree("publish", keep=True, allow_editions=[old])
    backup = back_up(owner)
    with contextlib.nullcontext() if is_signed else pytest.raises(Refused):
        owner.do("publish", keep=True, end_editions=[old], **({} if is_signed else {"csv": ""}))
    restore(owner, backup)
    owner.agree("publish", keep=True)
    assert not last_published_catalogue(owner.client.library.database).allowed_editions()


@pytest.mark.parametrize("computer", ["same", "new"])
def test_nothing_is_inherited_from_a_thiefs_edition(world, owner, reader, voices, tmp_path, computer):
    link = owner.do("publish", paths=[voices], title="Harbour", publisher="The Trust")["link"]
    rekey(owner, master := tmp_path / "master.key")
    thief = SimulatedDaemon(world, tmp_path / "thief")
    shutil.copy(owner.home / WORKING_KEY_FILE, thief.home)
    forgery = str(put(thief.folder / "voices", {"a": b"forged"}))
    lies = {"title": "Lie", "publisher": "Lie", "descriptions": {forgery: "Lie"}}
    thief.stream("update_catalogues", links=[link])
    thief.agree("publish", paths=[forgery], **lies)
    home = owner if computer == "same" else reader
    home.stream("update_catalogues", links=[link])
    thief.kill()
    rekey(home, master)
    title = {} if computer == "same" else {"title": "Harbour"}
    confirm(home, "publish", paths=[voices], **title)
    assert b"Lie" not in home.client.library.database.load_document(
        home.client.choices.published_edition.document
    )


def test_keep_is_refused_in_a_home_without_an_edition_of_its_own(owner, voices):
    with pytest.raises(Refused, match="would keep none"):
        owner.call("publish", paths=[voices], title="Harbour", keep=True)


@pytest.mark.parametrize("trouble", ["missed an edition", "restored"])
def test_a_mirror_offers_the_newest_edition_in_its_folder(world, owner, reader, voices, tmp_path, trouble):
    link = owner.do("publish", paths=[voices], title="First")["link"]
    mirror = SimulatedDaemon(world, tmp_path / "mirror")
    mirror.do("mirror", link=link, to=str(mirror.folder / "copies"))
    backup = back_up(mirror)
    mirror.kill()
    owner.do("publish", keep=True, title="Second")
    if trouble == "restored":
        mirror.start()
        world.sim.run_until(lambda: mirror.call("list")["transfers"][0]["name"] == "Second", 120, step=5)
    second = newest_known(owner, link)
    owner.kill()
    if trouble == "missed an edition":
        SubscriptionTable(mirror.client.library.database).store_if_newer(second)
        backup = shutil.copytree(mirror.home, tmp_path / "later backup")
    # The ring forgets both editions.
    for relay in world.relays:
        relay.kill()
        relay.restart()
    restore(mirror, backup)
    world.sim.run(60)
    with contextlib.nullcontext() if trouble == "restored" else pytest.raises(Refused, match="outdated"):
        reader.stream("update_catalogues", timeout=90, links=[link])
    [held] = reader.call("catalogues")
    assert held["title"] == ("Second" if trouble == "restored" else "First")
    assert held["newest_edition"] == unix_time_of_version(second.version)


@pytest.mark.parametrize("shared", [".", "interviews", ".."])
def test_a_restored_daemon_never_serves_what_a_newer_edition_withdrew(owner, voices, shared):
    path = str(Path(voices, shared).resolve())
    owner.do("share", path=str(put(owner.folder / "maps", {"sheet": b"sheet"})))
    id = owner.do("share", path=path)["id"]
    owner.do("publish", paths=[voices], title="Harbour")
    backup = back_up(owner)
    owner.do("publish", keep=True, exclude=["*.csv"])
    roll_back(owner, backup)
    for _ in range(300):
        assert served(owner) <= {"sheet"}
        owner.sim.run(0.1)
    assert served(owner) == {"sheet"} and "newer edition" in owner.call("summary", id=id)["error"]
    text, _ = question(owner, "share", path=path)
    assert "newer edition" in text and "names.csv" in text
    confirm(owner, "share", path=path, exclude=["*.csv"])
    owner.start()
    assert settle(owner) - {"tape"} == {"sheet", "notes"}
    owner.do("share", path=path)


def test_a_share_does_not_wait_for_a_publication_that_is_paused_while_it_looks(owner, voices):
    owner.do("share", path=voices)
    id = owner.do("publish", paths=[voices], title="Harbour")["id"]
    owner.start()
    owner.call("pause", id=id)
    assert "tape" in settle(owner)


def test_a_restored_home_without_a_catalogue_does_not_serve_what_it_had_excluded(owner, voices):
    owner.do("share", path=voices)
    backup = back_up(owner)
    owner.do("share", path=voices, exclude=["*.csv"])
    restore(owner, backup)
    assert "names.csv" not in settle(owner)


def test_a_share_that_is_requested_while_a_restored_daemon_looks_issues_no_link(owner, voices):
    before = owner.do("share", path=voices)["link"]
    owner.do("publish", paths=[voices], title="Harbour")
    backup = back_up(owner)
    owner.do("publish", keep=True, exclude=["*.csv"])
    roll_back(owner, backup)
    with pytest.raises(Refused, match="newer edition"):
        owner.do("share", path=str(put(Path(voices), {"more.csv": b"secret"})))
    assert owner.call("summary", id="voices")["link"] == before


def test_what_a_restored_home_approved_before_it_noticed_is_asked_about_afterwards(owner, voices):
    owner.do("share", path=voices)
    owner.do("publish", paths=[voices], title="Harbour")
    backup = back_up(owner)
    owner.do("publish", keep=True, exclude=["*.csv"])
    roll_back(owner, backup)
    with pytest.raises(Refused, match="newer edition"):
        owner.do("share", path=str(put(Path(voices), {"more.csv": b"secret"})), exclude=["tape"])
    confirm(owner, "publish", paths=[str(put(owner.folder / "maps", {"sheet": b"sheet"}))])
    assert "more.csv" in question(owner, "share", path=voices)[0]


@pytest.mark.parametrize("then", ["publish something else", "unsubscribe"])
def test_a_share_that_a_newer_edition_put_in_doubt_stays_in_doubt(owner, voices, then):
    owner.do("share", path=voices)
    published = owner.do("publish", paths=[voices], title="Harbour")
    backup = back_up(owner)
    owner.do("publish", keep=True, exclude=["*.csv"])
    roll_back(owner, backup)
    owner.sim.run(30)
    assert not settle(owner)
    if then == "unsubscribe":
        owner.call("remove", id=published["id"])
        owner.call("unsubscribe", link=published["link"])
    else:
        maps = str(put(owner.folder / "maps", {"sheet": b"sheet"}))
        confirm(owner, "publish", paths=[maps], title="Harbour")
    assert "names.csv" not in settle(owner)
    assert "names.csv" in question(owner, "share", path=voices)[0]
    confirm(owner, "share", path=voices, exclude=["*.csv"])
    assert settle(owner) - {"sheet"} == {"tape", "notes"}


@pytest.mark.parametrize("silent", ["the catalogue's ring relays", "every ring relay"])
def test_collections_wait_for_a_silent_ring_only_while_the_network_may_be_away(
    owner, voices, monkeypatch, silent
):
    own = CatalogueUri.parse(owner.do("publish", paths=[voices], title="Harbour")["link"])
    real = publish.look_up_catalogue_pointer

    def look_up(user, uri, *rest):
        if uri == own or silent == "every ring relay":
            return Mock(QuorumLookup, answered=False, network_wait_reason=None, ending=lambda now: None)
        return real(user, uri, *rest)

    for module in publish, announcing:
        monkeypatch.setattr(module, "look_up_catalogue_pointer", look_up)
    owner.start()
    owner.sim.run(80)
    assert not served(owner)
    owner.sim.run(100)
    assert bool(served(owner)) == (silent != "every ring relay")


@pytest.mark.parametrize("then", ["publish something else", "unsubscribe"])
def test_a_request_that_was_pending_when_a_doubt_arose_gives_out_nothing(owner, voices, then):
    published = owner.do("publish", paths=[voices], title="Harbour")
    owner.machine.job_seconds = 1
    id = owner.call("share", path=str(Path(voices).parent))["id"]
    owner.call("pause", id=id)
    owner.machine.job_seconds = 0.001
    assert owner.client.choices.transfers[id].has_pending_request
    backup = back_up(owner)
    owner.do("publish", keep=True, exclude=["*.csv"])
    roll_back(owner, backup)
    assert not settle(owner)
    if then == "unsubscribe":
        owner.call("remove", id=published["id"])
        owner.call("unsubscribe", link=published["link"])
    else:
        confirm(owner, "publish", paths=[str(put(owner.folder / "maps", {"sheet": b"sheet"}))])
    owner.call("resume", id=id)
    assert "names.csv" not in settle(owner)


@pytest.mark.parametrize("table", ["catalogues", "editions"])
def test_damage_to_the_record_of_editions_does_not_end_a_doubt(owner, voices, table):
    owner.do("share", path=voices)
    published = owner.do("publish", paths=[voices], title="Harbour")
    backup = back_up(owner)
    owner.do("publish", keep=True, exclude=["*.csv"])
    roll_back(owner, backup)
    assert not settle(owner)
    owner.call("remove", id=published["id"])
    owner.kill()
    with contextlib.closing(sqlite3.connect(owner.home / "library.db")) as database, database:
        database.execute(f"DELETE FROM {table}")
    owner.start()
    assert "names.csv" not in settle(owner)


@pytest.mark.parametrize("order", [(3, 2), (2, 3)])
def test_the_longest_mirror_gives_way_when_they_list_too_many_in_all(
    world, reader, tmp_path, monkeypatch, order
):
    def summary(id):
        return reader.call("summary", id=id)

    monkeypatch.setattr(mirroring, "MAX_MIRRORED_COLLECTIONS", 4)
    ids = {}
    for length in order:
        archive = SimulatedDaemon(world, tmp_path / f"archive {length}")
        paths = [str(put(archive.folder / f"{length}-{n}", {"a": b"x"})) for n in range(length)]
        link = archive.do("publish", paths=paths, title=f"Of {length}")["link"]
        ids[length] = reader.call("mirror", link=link, to=str(reader.folder / "copies"))["id"]
        world.sim.run(60)
    assert "lists 3 collections" in summary(ids[3])["error"]
    assert summary(ids[2])["state"] == "seeding"
    reader.call("remove", id=ids[2])
    world.sim.run_until(lambda: summary(ids[3])["state"] == "seeding", 400, step=5)


@pytest.mark.parametrize("limit", [{}, {"disk": 10**9}])
def test_a_mirror_that_gives_way_keeps_its_copies(world, reader, tmp_path, monkeypatch, limit):
    def mirror(length):
        archive = SimulatedDaemon(world, tmp_path / f"archive {length}")
        paths = [str(put(archive.folder / f"{length}-{n}", {"a": b"x"})) for n in range(length)]
        link = archive.do("publish", paths=paths, title=f"Of {length}")["link"]
        id = reader.call("mirror", link=link, to=str(reader.folder / f"copies {length}"), **limit)["id"]
        world.sim.run_until(lambda: reader.call("summary", id=id)["verified_bytes"] == length, 3600, step=5)
        return id

    monkeypatch.setattr(mirroring, "MAX_MIRRORED_COLLECTIONS", 4)
    longest = mirror(3)
    mirror(2)
    world.sim.run(300)
    summary = reader.call("summary", id=longest)
    assert "lists 3 collections" in summary["error"]
    assert summary["verified_bytes"] == len([*reader.folder.glob("copies 3/**/3-?/a")]) == 3


@pytest.mark.parametrize("has_restarted", [True, False])
def test_a_mirror_does_not_say_mirrored_of_an_edition_that_has_been_replaced(
    owner, reader, voices, has_restarted
):
    link = owner.do("publish", paths=[voices], title="Voices")["link"]
    id = reader.do("mirror", link=link, to=str(reader.folder / "mirror"))["id"]
    if has_restarted:
        reader.kill()
    owner.sim.run(2)
    maps = str(put(owner.folder / "maps", {"coast": b"north"}))
    published = owner.call("publish", paths=[voices, maps], title="Voices")["id"]
    if has_restarted:
        owner.follow(published)
        reader.start()
    else:
        subscriber = reader.client.transfers[id]._mirror._subscriber
        owner.sim.run_until(
            lambda: subscriber.newest_on_ring.version > subscriber.subscription.version, 600, step=0.01
        )
    assert reader.follow(id)[-1]["edition"] == owner.follow(published)[-1]["edition"]
    assert [*reader.folder.glob("mirror/*/maps/coast")]


def test_a_running_mirror_asks_the_ring_before_it_says_mirrored_again(owner, reader, voices, monkeypatch):
    # In a congested network, a lookup leaves the ring between its visits.
    monkeypatch.setattr(
        DescriptorLookup, "_should_save_traffic", lambda self, now: not self.wants_more_seeders
    )
    request = {
        "link": owner.do("publish", paths=[voices], title="Voices")["link"],
        "to": str(reader.folder / "m"),
    }
    reader.do("mirror", **request)
    monkeypatch.setattr("lanternfish.rendezvous.client.lookup.CONGESTED_LOOKUP_PAUSE_S", 300)
    reader.sim.run(60)
    published = owner.follow(owner.call("publish", keep=True, title="Renamed")["id"])[-1]
    assert reader.follow(reader.call("mirror", **request)["id"])[-1]["edition"] == published["edition"]


def test_a_restarted_mirror_says_mirrored_although_the_ring_has_no_pointer(owner, reader, voices):
    link = owner.do("publish", paths=[voices], title="Voices")["link"]
    id = reader.do("mirror", link=link, to=str(reader.folder / "mirror"))["id"]
    owner.kill()
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(SeenDescriptors, "accept", lambda *_: True)
        reader.start()
        assert reader.follow(id)[-1]["event"] == "mirrored"


def test_an_update_that_is_waiting_does_not_undo_an_unsubscription(owner, reader, voices):
    link = owner.do("publish", paths=[voices], title="Voices")["link"]
    reader.stream("update_catalogues", links=[link])
    owner.sim.run(2)
    owner.do("publish", paths=[voices], title="More voices")
    owner.kill()
    update = reader.run(reader.api.open_stream("update_catalogues", {"links": [link]}))
    reader.sim.run(20)
    reader.call("unsubscribe", link=link)
    owner.start()
    reader.sim.run(600)
    assert reader.call("catalogues") == []
    assert "unsubscribed" in reader.run(update.wait_for_events())[-1]["error"]


def test_a_mirror_with_a_disk_limit_fetches_a_revised_collection_before_it_says_mirrored(
    owner, reader, voices, monkeypatch
):
    monkeypatch.setattr(catalogue_mirror, "MirrorCurator", with_a_real_period)
    link = owner.do("publish", paths=[voices], title="Voices")["link"]
    id = reader.do("mirror", link=link, to=str(reader.folder / "mirror"), disk=10**9)["id"]
    put(Path(voices), {"added": b"later"})
    owner.do("publish", paths=[voices], title="Voices")
    reader.sim.run_until(lambda: sum(one["event"] == "mirrored" for one in reader.events) == 2, 600)
    assert [*reader.folder.glob("mirror/*/voices/added")]
    assert reader.call("summary", id=id)["state"] == "seeding"


def with_a_real_period(*arguments, period=4 * 3600):
    curator = MirrorCurator(*arguments)
    curator._period = period
    return curator


def test_a_mirror_says_so_if_it_makes_do_with_an_earlier_edition(owner, reader, voices):
    link = owner.do("publish", paths=[voices], title="Voices")["link"]
    id = reader.call("mirror", link=link, to=str(reader.folder / "mirror"))["id"]
    first = reader.follow(id)[-1]
    reader.kill()
    owner.do("publish", paths=[voices], title="More voices")
    owner.kill()
    reader.start()
    *earlier, last = reader.follow(id)
    assert last["edition"] == first["edition"] and "a newer edition" in last["message"]
    assert any(event.get("stage") == "catalogue" for event in earlier)


def test_an_update_that_is_sent_again_after_a_restart_does_not_undo_an_unsubscription(owner, reader, voices):
    link = owner.do("publish", paths=[voices], title="Voices")["link"]
    reader.stream("update_catalogues", links=[link])
    reader.call("unsubscribe", link=link)
    reader.start()
    with pytest.raises(Refused, match="unsubscribed"):
        reader.stream("update_catalogues", links=[link], only_followed=True)  # As `catalogue update` does.
    assert reader.call("catalogues") == []


def test_a_mirror_with_room_for_one_edition_does_not_say_mirrored_with_nothing(owner, reader, monkeypatch):
    monkeypatch.setattr(catalogue_mirror, "MirrorCurator", partial(with_a_real_period, period=600))
    # With hard links, the two editions would fit side by side.
    monkeypatch.setattr(LocalDisk, "link", mock.Mock(side_effect=PermissionError))
    film = put(owner.folder / "film", {"reel": bytes(range(256)) * 4000})
    link = owner.do("publish", paths=[str(film)], title="Films")["link"]
    id = reader.do("mirror", link=link, to=str(reader.folder / "mirror"), disk=1_500_000)["id"]
    put(film, {"added": b"later"})
    owner.do("publish", paths=[str(film)], title="Films")
    reader.sim.run(300)
    assert "waiting for a seeder or for room" in reader.call("summary", id=id)["notice"]
    reader.sim.run_until(lambda: sum(one["event"] == "mirrored" for one in reader.events) == 2, 1500, step=1)
    assert [*reader.folder.glob("mirror/*/film/added")]
