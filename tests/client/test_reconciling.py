"""A daemon serves exactly what its stored choices allow, despite crashes, full disks and other commands."""

import contextlib
import shutil
import sqlite3
from functools import partial
from unittest.mock import patch

import pytest

from lab.rigs.daemon import SimulatedDaemon, answering
from lanternfish.library import editions, links
from lanternfish.library.library import Library
from lanternfish.library.requests import PublishCatalogueRequest, ShareRequest
from lanternfish.runtime import Home, Refused
from lanternfish.store import FileSelectionRules
from tests.library.rig import change_kind, share, with_whole_paths
from tests.store.rig import put

VOICES = {"tape": b"public", "interviews/names.csv": b"private", "interviews/notes": b"public"}
INVALID_BAG = {
    "bagit.txt": b"BagIt-Version: 1.0\nTag-File-Character-Encoding: UTF-8\n",
    "manifest-sha256.txt": b"0" * 64 + b"  data/a\n",
    "data/a": b"a",
}


@pytest.fixture
def voices(owner):
    return str(put(owner.folder / "holdings" / "voices", VOICES))


def served(daemon):
    """The names of all the files that the node is giving out, without its catalogue and its mirrors' desk."""
    manifests = [
        seeding.manifest for seeding in daemon.client.user_node._seedings.values() if not seeding.closed
    ]
    return {file.path[-1] for manifest in manifests for file in manifest.files} - {"catalogue.json", "desk"}


def question(owner, method, **params):
    """The text and the code of the question with which a request is refused."""
    with pytest.raises(Refused, match=r"(be|or) private") as refusal:
        owner.call(method, **params)
    return with_whole_paths(str(refusal.value)), str(refusal.value).split()[-1]


def confirm(owner, method, **params):
    return owner.do(method, confirm=question(owner, method, **params)[1], **params)


def settle(daemon):
    daemon.sim.run(20)
    return served(daemon)


def test_a_link_with_an_excluded_file_is_closed_before_the_exclusion_is_confirmed(owner, voices):
    owner.do("share", path=voices)
    owner.do("publish", paths=[voices], title="Harbour")
    owner.machine.job_seconds = 0.5
    owner.call("share", path=voices, exclude=["*.csv"])
    for _ in range(100):
        assert "names.csv" not in served(owner)
        owner.sim.run(0.1)
    assert settle(owner) == {"tape", "notes"}
    assert "leave the mirrors: voices" in owner.call("summary", id="Harbour")["notice"]


@pytest.mark.parametrize("jobs", range(8))
def test_a_confirmed_exclusion_holds_after_a_kill_between_any_two_jobs(owner, voices, jobs):
    owner.do("share", path=voices)
    owner.machine.job_seconds = 1
    owner.call("share", path=voices, exclude=["*.csv"])
    owner.sim.run(jobs)
    owner.machine.job_seconds = 0.001
    owner.start()
    assert settle(owner) == {"tape", "notes"}


def test_an_exclusion_applies_to_parent_and_child_folders(owner, voices):
    owner.do("share", path=f"{voices}/interviews")
    owner.do("share", path=voices, exclude=["*.csv"])
    assert settle(owner) == {"tape", "notes"}
    assert "names.csv, which you have excluded" in owner.call("summary", id="interviews")["error"]
    assert "Excluded from holdings" in confirm(owner, "share", path=str(owner.folder / "holdings"))["notice"]
    assert owner.do("share", path=f"{voices}/interviews")["state"] == "seeding"
    assert settle(owner) == {"tape", "notes"}


def test_an_exclusion_by_another_command_in_the_home_reaches_the_daemon(owner, voices):
    owner.do("share", path=voices)
    share(Library(Home(owner.home)), voices, rules=FileSelectionRules(exclude=("*.csv",)))
    owner.sim.run(2)
    assert served(owner) == {"tape", "notes"}


def test_a_publication_that_fails_lifts_no_exclusion_and_keeps_its_edition(owner, voices):
    before = owner.do("publish", paths=[voices], title="Harbour", exclude=["*.csv"])
    bag = str(put(owner.folder / "bag", INVALID_BAG))
    with pytest.raises(Refused, match="not a valid bag"):
        confirm(owner, "publish", paths=[voices, bag], title="Another", lift_exclusions=True)
    assert settle(owner) == {"tape", "notes"}
    after = owner.call("summary", id=before["id"])
    assert (after["state"], after["name"]) == ("seeding", "Harbour") and "not a valid bag" in after["notice"]
    owner.do("publish", paths=[voices])
    assert served(owner) == {"tape", "notes"}


def test_on_a_full_disk_every_change_is_refused_and_nothing_stops(owner, voices):
    id = owner.do("share", path=voices)["id"]
    before, owner.full = owner.client.choices, True
    for method, params in [
        ("share", {"path": voices, "exclude": ["*.csv"]}),
        ("publish", {"paths": [voices], "title": "Harbour"}),
        ("pause", {"id": id}),
        ("remove", {"id": id}),
        ("verify", {"id": id, "every": 60}),
    ]:
        with pytest.raises(Refused, match="nothing was changed"):
            owner.call(method, **params)
    assert settle(owner) == {"tape", "notes", "names.csv"}
    owner.start()
    assert owner.client.choices == before and settle(owner) == {"tape", "notes", "names.csv"}


def test_removing_a_share_ends_the_links_that_the_catalogue_never_listed(owner, voices):
    owner.do("publish", paths=[voices], title="Harbour")
    put(owner.folder / "holdings" / "voices", {"draft": b"new"})
    owner.call("remove", id=owner.do("share", path=voices)["id"])
    assert served(owner) == {"tape", "notes", "names.csv"}


def test_viewing_a_file_neither_chooses_nor_stores_it(world, owner, voices, tmp_path):
    link, reader = owner.do("share", path=voices)["link"], SimulatedDaemon(world, tmp_path / "reader")
    id = reader.call("get", link=link, to=str(reader.folder / "room"), files=[])["id"]
    world.sim.run_until(lambda: reader.client.transfers[id].manifest)
    manifest = reader.run(reader.api.player.fetch_manifest(id))
    parcel = reader.run(reader.api.player.fetch_piece(id, manifest, 2, [0]))
    assert [bytes(content) for span, content in manifest.unpack_parcel(0, parcel) if span.file == 2] == [
        b"public"
    ]
    assert reader.call("summary", id=id)["state"] == "choosing"
    assert not (reader.folder / "room" / "voices").exists()


def test_a_disk_that_fills_while_an_edition_is_read_leaves_the_last_one_announced(
    world, owner, voices, tmp_path
):
    link = owner.do("publish", paths=[voices], title="Harbour")["link"]
    owner.machine.job_seconds = 0.1
    id = owner.call("publish", paths=[voices], title="Another")["id"]
    owner.full, owner.machine.job_seconds = True, 0.001
    world.sim.run(100)
    reader = SimulatedDaemon(world, tmp_path / "reader")
    reader.stream("update_catalogues", links=[link], patience=60)
    assert reader.call("catalogues")[0]["title"] == "Harbour"
    owner.full = False
    owner.follow(id)
    assert owner.call("summary", id=id)["name"] == "Another"


def test_a_check_ends_with_its_command_and_the_next_one_reports_the_damage(owner, voices):
    owner.do("share", path=voices)
    put(owner.folder / "holdings" / "voices", {"tape": b"edited since"})
    owner.machine.job_seconds = 1
    follower = owner.run(owner.api.open_stream("inspect", {"path": voices}))
    owner.sim.run(1.5)
    follower.close(owner.sim.now)
    owner.sim.run(20)
    assert owner.call("summary", id="voices")["fixity"]["state"] == "unchecked"
    assert not owner.client.one_shot_tasks
    owner.stream("inspect", path=voices)
    assert (
        owner.call("summary", id="voices")["fixity"]["state"] == "damaged" and not owner.client.one_shot_tasks
    )


def test_a_daemon_whose_library_is_deleted_keeps_its_transfers_and_serves_nothing(owner, voices):
    owner.do("share", path=voices, exclude=["*.csv"])
    (owner.home / "library.db").unlink()
    assert settle(owner) == set() and "was damaged" in owner.call("list")["warnings"][0]
    owner.start()
    assert settle(owner) == set()
    assert "exclusions has been lost" in owner.call("summary", id="voices")["error"]
    confirm(owner, "share", path=voices, exclude=["*.csv"])
    assert served(owner) == {"tape", "notes"}


def test_a_folder_and_one_inside_it_can_change_their_exclusions_together(owner, voices):
    paths = [voices, f"{voices}/interviews"]
    owner.do("publish", paths=paths, title="Harbour", exclude=["*.csv"])
    confirm(owner, "publish", paths=paths, lift_exclusions=True)
    assert "names.csv" in served(owner)


def test_a_catalogue_stays_online_when_the_folders_in_its_home_are_deleted(world, owner, voices, tmp_path):
    link = owner.do("publish", paths=[voices], title="Harbour")["link"]
    for name in "hashes", "edition":
        shutil.rmtree(owner.home / name, ignore_errors=True)
    reader = SimulatedDaemon(world, tmp_path / "reader")
    reader.stream("update_catalogues", links=[link], patience=60)
    reader.do("get", link=reader.call("search")["collections"][0]["link"], to=str(reader.folder))


def test_a_home_folder_that_is_briefly_missing_is_not_recreated_empty(owner, voices):
    owner.do("share", path=voices, exclude=["*.csv"])
    owner.home.rename(owner.folder / "away")
    assert settle(owner) == {"tape", "notes"}
    with pytest.raises(Refused, match="home has gone"):
        owner.call("share", path=voices)
    shutil.rmtree(owner.home, ignore_errors=True)
    (owner.folder / "away").rename(owner.home)
    owner.do("share", path=voices)
    assert served(owner) == {"tape", "notes"}


def test_a_link_with_a_corrupt_record_is_reported_and_sharing_again_repairs_it(owner, voices):
    link = owner.do("share", path=voices)["link"]
    with contextlib.closing(sqlite3.connect(owner.home / "library.db")) as database, database:
        database.execute("UPDATE documents SET content = x'00'")
    owner.start()
    assert settle(owner) == set() and "is damaged" in owner.call("summary", id=link)["error"]
    assert owner.do("share", path=voices)["link"] == link


def test_a_request_that_is_committed_while_the_daemon_stops_is_confirmed(owner, voices):
    owner.client.stop(owner.sim.now)
    id = owner.call("share", path=voices)["id"]
    assert settle(owner) == set()
    owner.start()
    owner.follow(id)


def test_an_earlier_link_that_cannot_be_served_is_reported(owner, voices):
    owner.do("share", path=voices)
    [earlier] = owner.client.choices.issued_links_of_path(voices)
    put(owner.folder / "holdings" / "voices", {"more": b"public"})
    owner.do("share", path=voices)
    with contextlib.closing(sqlite3.connect(owner.home / "library.db")) as database, database:
        database.execute("UPDATE documents SET content = x'00' WHERE digest = ?", [earlier.document])
    owner.start()
    settle(owner)
    assert "An earlier link to voices is not served" in owner.call("summary", id="voices")["notice"]


def test_a_new_edition_raises_no_false_alarm(owner, voices):
    owner.do("publish", paths=[voices], title="Harbour")
    put(owner.folder / "holdings" / "voices", {"more": b"public"})
    owner.do("publish", paths=[voices])
    assert not [event for event in owner.events if "not served" in event.get("message", "")]


def test_a_folder_is_checked_until_its_last_transfer_is_removed(owner, voices):
    owner.do("share", path=voices)
    owner.do("publish", paths=[voices], title="Harbour")
    owner.call("verify", id="Harbour", every=86400)
    owner.call("remove", id="voices")
    assert owner.call("summary", id="Harbour")["fixity"]["every_s"] == 86400
    owner.call("remove", id="Harbour")
    assert not owner.client.choices.schedules


def test_a_mistyped_pattern_leaves_a_downloads_file_selection_unchanged(world, owner, voices, tmp_path):
    link, reader = owner.do("share", path=voices)["link"], SimulatedDaemon(world, tmp_path / "reader")
    get = {"link": link, "to": str(reader.folder), "seed": True}
    reader.call("get", only=["tape"], **get)
    with pytest.raises(Refused, match="typo"):
        reader.do("get", only=["typo"], **get)
    world.sim.run(20)
    assert (reader.folder / "voices" / "tape").exists()
    reader.start()
    before = reader.client.choices
    with pytest.raises(Refused, match="another"):
        reader.call("get", only=["another"], **get)
    assert reader.client.choices == before
    assert reader.do("get", only=["tape"], **get)["state"] == "seeding"


def publish_without_the_daemon(owner, path):
    owner.kill()
    library = Library(Home(owner.home))
    request = partial(PublishCatalogueRequest, [path], "Harbour", drop_unnamed=True)
    [id] = answering(lambda code: library.add_transfers(request(confirm=code)))
    transfer = library.database.choices.transfers[id]
    readings = {path: links.scan_path(library, id, transfer, path)}
    draft = editions.draft_edition(library, transfer, readings, 0)
    editions.commit_published_edition(library, id, transfer, readings, draft, 1e9)
    owner.start()


@pytest.mark.parametrize("is_first", [True, False])
def test_an_abandoned_request_is_not_signed_over_a_later_edition(owner, voices, is_first):
    maps = str(put(owner.folder / "maps", {"map": b"map"}))
    if not is_first:
        owner.do("publish", paths=[maps], title="Harbour")
    owner.machine.job_seconds = 1
    owner.call("publish", paths=[voices], title="Harbour", drop_unnamed=True)
    owner.machine.job_seconds = 0.001
    publish_without_the_daemon(owner, maps)
    assert settle(owner) == {"map"} and "another edition" in owner.call("summary", id="Harbour")["notice"]


def test_a_hidden_edition_is_not_served_by_a_public_publication(owner, voices):
    owner.do("publish", paths=[voices], title="Harbour", public=True)
    change_kind(owner.home, "hidden")
    publish_without_the_daemon(owner, str(put(owner.folder / "maps", {"map": b"map"})))
    change_kind(owner.home, "public")
    owner.sim.run(20)
    assert all(seeding.closed for seeding in owner.client.user_node._shares)
    assert "hidden" in owner.call("summary", id="Harbour")["error"]


def test_pausing_a_share_stops_the_links_that_the_catalogue_never_listed(owner, voices):
    owner.do("publish", paths=[voices], title="Harbour")
    put(owner.folder / "holdings" / "voices", {"draft": b"new"})
    owner.call("pause", id=owner.do("share", path=voices)["id"])
    assert settle(owner) == {"tape", "notes", "names.csv"}


def test_a_transfer_gets_its_task_although_the_first_attempt_to_make_one_failed(owner, voices):
    client = owner.client
    client.library.add_transfers(ShareRequest(voices))
    with (
        patch.object(client._table, "_new_task", side_effect=OSError("no descriptors")),
        pytest.raises(OSError),
    ):
        client.reconcile_tasks(owner.sim.now)
    assert settle(owner) == {"tape", "names.csv", "notes"}
