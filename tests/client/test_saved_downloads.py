"""How a daemon behaves, and what it reports, when a saved download's folder or request changes."""

import contextlib
import itertools
import os
import shutil
import threading
from unittest.mock import Mock

import pytest

from lab.rigs.daemon import SimulatedDaemon
from lanternfish.archive.copies import MirrorFolder
from lanternfish.archive.downloads import download_reached_by
from lanternfish.archive.mirror_policy import MAX_ACCRUED_DELETE_FRACTION
from lanternfish.archive.pointer import CatalogueUri
from lanternfish.archive.repair import CollectionRepair, locked_for_change
from lanternfish.client.tasks.download import DownloadTask
from lanternfish.library.library import Library
from lanternfish.library.requests import UnsubscribeFromCatalogue
from lanternfish.runtime import Home, Refused
from lanternfish.store import STAGING_FOLDER, FileSelectionRules, LocalDisk, StoreError
from tests.archive.plans import restore_files
from tests.client.test_reconciling import VOICES, served, settle, voices  # noqa: F401
from tests.library.rig import share
from tests.store.rig import contents, edit, link, put, rot

# ruff: noqa: F811


@pytest.fixture
def get(owner, voices, reader):
    return {"link": owner.do("share", path=voices)["link"], "to": str(reader.folder / "room")}


@pytest.fixture
def folder(reader):
    return reader.folder / "room" / "voices"


def later_edition(owner, voices, get):
    put(owner.folder / "holdings" / "voices", {"more": b"added later"})
    return get | {"link": owner.do("share", path=voices)["link"]}


def checked(reader, folder, **options):
    events = reader.stream("inspect", path=str(folder), repair=False, **options)
    return [event["entry"] for event in events if event["event"] == "fixity"][-1]


@pytest.mark.parametrize("change", [edit, os.unlink])
def test_seeding_undoes_neither_an_edit_nor_a_removal(world, owner, reader, get, folder, tmp_path, change):
    id = reader.do("get", seed=True, **get)["id"]
    change(folder / "tape")
    changed = contents(folder)
    owner.kill()
    SimulatedDaemon(world, tmp_path / "stranger").call("get", link=get["link"], to=str(tmp_path / "theirs"))
    world.sim.run_until(lambda: reader.client.transfers[id].error)
    for restarted in owner, reader:
        restarted.start()
        world.sim.run(150)
        assert contents(folder) == changed
        assert "tape has" in reader.call("summary", id=id)["error"]
    (folder / "tape").unlink(missing_ok=True)
    reader.do("get", **get)
    assert contents(folder) == VOICES


def test_discarding_unfinished_data_keeps_the_record_of_the_saved_files(owner, reader, get, folder):
    id = reader.do("get", only=["tape"], **get)["id"]
    reader.call("pause", id=id)
    reader.call("choose", id=id, files=None)
    # Repeating the request would clear this field in the same way.
    reader.client.transfers[id].update_resume_data(saved=None)
    reader.call("remove", id=id, discard=True)
    rot(folder / "tape")
    entry = checked(reader, folder)
    assert entry["damaged"] == ["tape"] and entry["part"]["files"] == 1


def test_a_copy_is_checked_against_the_later_edition_whatever_its_dates(owner, voices, reader, get, folder):
    reader.do("get", **get)
    [earlier] = folder.parent.glob(f"{STAGING_FOLDER}/*/")
    reader.do("get", **later_edition(owner, voices, get))
    for path in earlier.iterdir():
        os.utime(path, (4e9, 4e9))
    rot(folder / "more")
    assert checked(reader, folder)["damaged"] == ["more"]


def test_a_download_is_called_saved_only_while_its_folder_is_there(world, reader, get, folder):
    id = reader.do("get", **get)["id"]
    rot(folder / "tape")
    checked(reader, folder)
    folder.rename(folder.with_name("away"))
    world.sim.run(20)
    summary = reader.call("summary", id=id)
    assert summary["at_risk"]
    assert (summary["state"], summary["saved"], summary["waiting"]["stage"]) == ("waiting", None, "disk")
    folder.with_name("away").rename(folder)
    world.sim.run(20)
    assert reader.call("summary", id=id)["state"] == "saved"
    shutil.rmtree(folder)
    world.sim.run(20)
    assert reader.do("get", **get)["state"] == "saved" and contents(folder) == VOICES


@pytest.mark.parametrize("seed", [False, True])
def test_a_download_with_a_deleted_file_is_shown_as_a_part(reader, get, folder, seed):
    reader.do("get", seed=seed, **get)
    (folder / "interviews" / "notes").unlink()
    for wait in lambda: reader.sim.run(20), reader.start:
        wait()
        [summary] = reader.call("list")["transfers"]
        assert summary["part"]["files"] == len(VOICES) - 1 and "notes is no longer" in summary["notice"]
    summary = reader.do("get", **get)
    assert contents(folder) == VOICES and (summary["part"], summary["notice"]) == (None, None)


def test_a_start_does_not_wait_for_a_count_of_more_files_than_are_allowed(reader, get, folder, monkeypatch):
    reader.do("get", **get)
    monkeypatch.setattr("lanternfish.client.tasks.saved_copy.MAX_FILES_COUNTED_PER_S", 0.1)
    monkeypatch.setattr("lanternfish.client.tasks.saved_copy.MANIFEST_COST_FILES", 0)
    (folder / "tape").unlink()
    reader.start()
    assert not reader.call("list")["transfers"][0]["part"]
    reader.sim.run(45)
    assert reader.call("list")["transfers"][0]["part"]


def test_a_download_is_whole_again_once_its_file_is_put_back(reader, get, folder):
    id = reader.do("get", **get)["id"]
    away = (folder / "tape").rename(reader.folder / "tape")
    reader.sim.run(20)
    assert reader.call("summary", id=id)["part"]
    away.rename(folder / "tape")
    reader.sim.run(20)
    assert not reader.call("summary", id=id)["part"]


def test_a_later_edition_does_not_inherit_the_result_of_a_check(owner, voices, reader, get, folder):
    reader.do("get", **get)
    assert checked(reader, folder)["intact"]
    assert reader.do("get", **later_edition(owner, voices, get))["fixity"]["state"] == "unchecked"


def test_a_later_edition_says_that_it_has_ended_the_seeding(owner, voices, reader, get):
    reader.do("get", seed=True, **get)
    assert "no longer seeded" in reader.do("get", **later_edition(owner, voices, get))["notice"]


def test_a_mistaken_update_leaves_the_existing_download_intact(reader, get):
    for _ in range(2):
        with pytest.raises(Refused, match="not to an edition of maps"):
            reader.do("get", replace="maps", **get)
        assert reader.do("get", **get)["state"] == "saved"


def test_an_update_of_one_file_keeps_the_others(owner, voices, reader, get, folder):
    reader.do("get", **get)
    reader.do("get", replace="voices", only=["more"], **later_edition(owner, voices, get))
    assert contents(folder) == VOICES | {"more": b"added later"}


def test_a_mirrors_corrupt_copy_is_still_included_in_its_check_result(world, owner, voices, reader):
    maps = str(put(owner.folder / "maps", {"map": b"map"}))
    link = owner.do("publish", paths=[voices, maps], title="Harbour")["link"]
    id = reader.do("mirror", link=link, to=str(reader.folder / "mirror"))["id"]
    owner.kill()
    rot(next(reader.folder.rglob("tape")))
    reader.start()
    world.sim.run(30)
    reader.call("verify", id=id, patience=5)
    world.sim.run(90)
    summary = reader.call("summary", id=id)
    assert summary["at_risk"] and summary["fixity"]["state"] == "damaged" and "voices" in summary["notice"]
    assert summary["verified_bytes"] < summary["total_bytes"]


@pytest.mark.parametrize("shared", ["room", "room/voices"])
def test_a_download_does_not_seed_a_file_that_has_been_excluded(reader, get, shared):
    id = reader.do("get", seed=True, **get)["id"]
    reader.call("share", path=str(reader.folder / shared), exclude=["*.csv"])
    assert "names.csv" not in served(reader)
    reader.start()
    assert "names.csv" not in settle(reader)
    assert reader.call("summary", id=id)["waiting"]["stage"] == "excluded"


def test_another_commands_exclusion_reaches_a_seeding_download(reader, get, folder):
    reader.do("get", seed=True, **get)
    share(Library(Home(reader.home)), folder, rules=FileSelectionRules(exclude=("*.csv",)))
    reader.sim.run(2)
    assert not served(reader)


def test_an_edition_is_not_called_saved_once_an_update_has_replaced_it(
    world, owner, voices, reader, get, folder
):
    earlier = reader.client.transfers[reader.do("get", **get)["id"]]
    reader.machine.job_seconds = 0.1
    reader.call("get", replace="voices", **later_edition(owner, voices, get))
    world.sim.run_until((folder / "more").exists, step=0.01)
    world.sim.run(0.02)
    assert earlier.id in reader.client.transfers and reader.api._describe(earlier)["state"] != "saved"


def test_a_seeding_download_obeys_an_exclusion_after_a_move_behind_a_symbolic_link(reader, get, folder):
    reader.do("get", seed=True, **get)
    link(folder.parent, folder.parent.rename(reader.folder / "larger disk"))
    reader.call("share", path=str(folder), exclude=["*.csv"])
    reader.sim.run(0.1)
    assert "names.csv" not in served(reader)


def test_a_seeded_download_that_has_been_deleted_is_not_shown_as_saved(world, reader, get, folder):
    id = reader.do("get", seed=True, **get)["id"]
    shutil.rmtree(folder)
    world.sim.run(30)
    summary = reader.call("summary", id=id)
    assert (summary["state"], summary["saved"]) == ("waiting", None)


@pytest.mark.parametrize("deleted", ["", "voices", "voices/tape"])
def test_a_mirror_fetches_again_what_has_been_deleted(world, owner, voices, reader, deleted):
    link = owner.do("publish", paths=[voices], title="Harbour")["link"]
    reader.do("mirror", link=link, to=str(reader.folder / "mirror"))
    [copy] = reader.folder.glob("mirror/*/voices")
    if deleted == "voices/tape":  # A single file is missed only when the mirror is asked for again.
        (copy / "tape").unlink()
        reader.do("mirror", link=link, to=str(reader.folder / "mirror"))
    else:
        shutil.rmtree(copy.parent / deleted)
        world.sim.run(90)
    assert contents(copy) == VOICES


@pytest.mark.parametrize("is_update", [False, True])
def test_a_request_with_one_mistyped_pattern_fetches_nothing(owner, voices, reader, get, folder, is_update):
    if is_update:
        reader.do("get", **get)
    before = contents(folder)
    later = later_edition(owner, voices, get) | ({"replace": "voices"} if is_update else {})
    with pytest.raises(Refused, match="typo"):
        reader.do("get", only=["more", "typo"], **later)
    for _ in range(2):
        reader.sim.run(150)
        assert contents(folder) == before
        reader.start()
    reader.do("get", only=["more"], **later)
    assert contents(folder) == before | {"more": b"added later"}


def mirror_with_rot(owner, reader):
    film = put(owner.folder / "film", {"reel": bytes(range(256)) * 4000})
    catalogue, mirror = (
        owner.do("publish", paths=[str(film)], title="Films")["link"],
        reader.folder / "mirror",
    )
    id = reader.do("mirror", link=catalogue, to=str(mirror), disk=1_500_000)["id"]
    reader.kill()
    rot(next(mirror.glob("*/film/reel")))
    reader.start()
    return id, mirror


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a repair reserves no room for the damaged file"
)
def test_a_repair_never_takes_a_mirror_over_its_disk(owner, reader):
    id, mirror = mirror_with_rot(owner, reader)
    for _ in range(200):
        reader.sim.run(0.5)
        assert sum(map(len, contents(mirror).values())) <= 1_500_000, reader.call("summary", id=id)


def test_a_file_that_a_repair_has_set_aside_counts_against_a_mirrors_disk(owner, reader):
    id, mirror = mirror_with_rot(owner, reader)
    reader.sim.run_until(lambda: any(event["event"] == "released" for event in reader.events), 3600, step=1)
    reader.sim.run(3 * reader.client.user_node.directory_client.periods.demand)
    assert 1_000_000 < sum(map(len, contents(mirror).values())) <= 1_500_000
    assert ".lanternfish/replaced" in reader.call("summary", id=id)["notice"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Damaged files count as a lowered limit.")
def test_repairs_do_not_make_a_mirror_delete_faster_than_its_daily_share(owner, reader):
    films = [put(owner.folder / f"film{n}", {"reel": bytes([n]) * 200_000}) for n in range(4)]
    catalogue = owner.do("publish", paths=[*map(str, films)], title="Films")["link"]
    reader.do("mirror", link=catalogue, to=str(mirror := reader.folder / "mirror"), disk=1_200_000)
    reader.kill()
    if len(reels := [*mirror.glob("*/film?/reel")]) != len(films):
        pytest.fail("the mirror does not hold every film")
    for reel in reels:
        rot(reel)
    reader.start()
    day, deleted_at = 6 * reader.client.user_node.directory_client.periods.demand, []
    for step in range(720):
        reader.sim.run(5)
        deleted_at += [5 * step] * (
            sum(event["event"] == "released" for event in reader.events) - len(deleted_at)
        )
        # A collection is deleted whole, so the last deletion of any span may overdraw the allowance.
        for (first, began), (last, ended) in itertools.combinations(enumerate(deleted_at), 2):
            allowance = 0.06 * (ended - began) / day + MAX_ACCRUED_DELETE_FRACTION
            assert (last - first) * 200_000 <= allowance * 1_200_000, deleted_at


def test_an_unsubscription_is_refused_while_a_stopped_daemon_has_a_mirror(owner, reader, voices):
    catalogue = owner.do("publish", paths=[voices], title="Voices")["link"]
    id = reader.do("mirror", link=catalogue, to=str(reader.folder / "mirror"))["id"]
    reader.kill()
    with pytest.raises(Refused, match=f"remove {id}"):
        Library(Home(reader.home)).change_subscription(UnsubscribeFromCatalogue(catalogue))


def test_a_later_request_does_not_carry_out_one_that_was_refused(owner, voices, reader, get, folder):
    reader.do("get", **get)
    put(owner.folder / "holdings" / "voices", {"tape": b"recorded again"})
    before, later = contents(folder), later_edition(owner, voices, get)
    with pytest.raises(Refused, match="typo"):
        reader.do("get", only=["more", "typo"], replace="voices", seed=True, **later)
    with pytest.raises(Refused, match="--update"):
        reader.do("get", only=["more"], **later)
    assert contents(folder) == before
    assert not any(task.request.seed for task in reader.client.transfers.values())


@pytest.mark.parametrize("was_repaired_before", [False, True])
def test_what_a_stopped_repair_has_fetched_does_not_undo_a_later_removal(
    reader, get, folder, monkeypatch, was_repaired_before
):
    reader.do("get", **get)
    if was_repaired_before:
        rot(folder / "tape")
        reader.stream("inspect", path=str(folder))
        [kept] = folder.parent.glob(".lanternfish/replaced/*/voices")
        os.utime(kept, (10**9, 10**9))
    rot(folder / "tape")
    with monkeypatch.context() as patched:
        patched.setattr(CollectionRepair, "swap_in_repaired_files", Mock(side_effect=StoreError("stopped")))
        reader.stream("inspect", path=str(folder))
    assert [*folder.parent.glob(".lanternfish/repair-*/voices/tape")]
    (folder / "tape").unlink()
    events = reader.stream("inspect", path=str(folder))
    assert not (folder / "tape").exists()
    assert [event["entry"] for event in events if event["event"] == "fixity"][-1]["changed"] == ["tape"]


def test_an_acceptance_is_not_shown_as_a_pass_of_the_next_edition(owner, voices, reader, get, folder):
    id = reader.do("get", **get)["id"]
    edit(folder / "tape")
    checked(reader, folder, accept=True)
    assert reader.call("summary", id=id)["fixity"]["state"] == "intact"
    id = reader.do("get", replace="voices", **later_edition(owner, voices, get))["id"]
    assert reader.call("summary", id=id)["fixity"]["state"] == "unchecked"


@pytest.fixture
def refused_update(owner, reader, monkeypatch):
    """The id and parameters of an update that was refused for permissions, which have since been given."""
    first, second = (
        owner.do("share", path=str(put(owner.folder / n / "maps", {"edition": n.encode()})))["link"]
        for n in "12"
    )
    reader.do("get", link=first, to=str(room := reader.folder / "room"))
    with monkeypatch.context() as patch:
        patch.setattr(LocalDisk, "permits", lambda _, path, **how: path != room / "maps")
        id = reader.call("get", link=second, to=str(room), replace="maps", seed=True)["id"]
        with pytest.raises(Refused, match="permissions of"):
            reader.follow(id)
    return id, {"link": second, "to": str(room)}


@pytest.mark.parametrize("is_restarted", [False, True])
def test_an_update_that_was_refused_for_permissions_does_not_go_ahead_later(
    reader, refused_update, is_restarted
):
    if is_restarted:
        reader.start()
    reader.sim.run(300)
    assert contents(reader.folder / "room" / "maps") == {"edition": b"1"}
    summary = reader.call("summary", id=refused_update[0])
    assert summary["state"] == "paused" and "permissions of" in summary["notice"]


@pytest.mark.parametrize("files", [None, []])
def test_a_plain_request_does_not_carry_out_an_update_that_was_refused(reader, refused_update, files):
    id, get = refused_update
    reader.call("get", files=files, **get)
    reader.sim.run(300)
    assert contents(reader.folder / "room" / "maps") == {"edition": b"1"}
    assert not reader.call("summary", id=id)["seed"]


def test_a_request_that_fails_does_not_carry_out_an_update_that_was_refused(reader, refused_update):
    reader.start()
    with pytest.raises(Refused, match="typo"):
        reader.do("get", replace="maps", only=["typo"], **refused_update[1])
    reader.start()
    reader.sim.run(300)
    assert contents(reader.folder / "room" / "maps") == {"edition": b"1"}


@pytest.mark.parametrize("is_resumed", [False, True])
def test_an_update_that_was_refused_goes_ahead_when_it_is_asked_for_again(reader, refused_update, is_resumed):
    id, get = refused_update
    summary = reader.do("resume", id=id) if is_resumed else reader.do("get", replace="maps", **get)
    assert contents(reader.folder / "room" / "maps") == {"edition": b"2"}
    assert "permissions" not in (summary["notice"] or "")


def test_two_commands_can_list_the_files_of_one_link_at_once(reader, get):
    first = reader.run(reader.api.open_stream("list_files", {"link": get["link"]}))
    [*_, second] = reader.stream("list_files", link=get["link"])
    reader.sim.run(60)
    assert reader.run(first.wait_for_events())[-2:] == [second, {"over": True}]


def test_what_a_failed_repair_has_left_does_not_keep_a_mirror_over_its_disk(owner, reader, monkeypatch):
    film = put(owner.folder / "film", {"reel": bytes(range(256)) * 4000})
    catalogue = owner.do("publish", paths=[str(film)], title="Films")["link"]
    id = reader.do("mirror", link=catalogue, to=str(mirror := reader.folder / "mirror"), disk=1_500_000)["id"]
    reader.call("pause", id=id)
    rot(reel := next(mirror.glob("*/film/reel")))
    with monkeypatch.context() as patched:
        patched.setattr(CollectionRepair, "swap_in_repaired_files", Mock(side_effect=StoreError("stopped")))
        reader.stream("inspect", path=str(reel.parent))
    rot(reel)  # The file is intact again, so only the repair's own copy takes extra room.
    assert sum(map(len, contents(mirror).values())) > 2_000_000
    reader.call("resume", id=id)
    reader.sim.run(10 * reader.client.user_node.directory_client.periods.demand)
    assert sum(map(len, contents(mirror).values())) <= 1_500_000
    assert reel.exists() and not [*mirror.glob(".mirror/*.keep")]


@pytest.mark.parametrize("is_lost", [False, True])
def test_a_mirrors_schedule_reports_a_lost_copy_but_not_one_that_it_deleted(owner, reader, is_lost):
    film = put(owner.folder / "film", {"reel": bytes(500_000)})
    request = {"link": owner.do("publish", paths=[str(film)], title="Films")["link"]}
    id = reader.do("mirror", **request, to=str(mirror := reader.folder / "mirror"), disk=1_500_000)["id"]
    reader.call("verify", id=id, every=100, repair=False)
    [copy] = mirror.glob("*/film")
    if is_lost:
        reader.call("pause", id=id)
        shutil.rmtree(copy.parent)
    else:
        reader.call("mirror", **request, to=str(mirror), disk=200_000)
        reader.sim.run_until(lambda: any(one["event"] == "released" for one in reader.events), 3600, step=1)
    reader.start()
    reader.sim.run(250)
    assert any("did not pass" in warning for warning in reader.call("list")["warnings"]) == is_lost


@pytest.mark.parametrize("lock", [None, "download", "swap"])
def test_a_mirror_discards_a_repairs_pieces_unless_it_is_running_and_deletes_no_copy_for_them(
    owner, reader, monkeypatch, lock
):
    film = put(owner.folder / "film", {"reel": bytes(range(256)) * 4000})
    catalogue = owner.do("publish", paths=[str(film)], title="Films")["link"]
    id = reader.do("mirror", link=catalogue, to=str(mirror := reader.folder / "mirror"), disk=1_500_000)["id"]
    reader.call("pause", id=id)
    rot(reel := next(mirror.glob("*/film/reel")))
    with monkeypatch.context() as patched:
        patched.setattr(CollectionRepair, "swap_in_repaired_files", Mock(side_effect=StoreError("stopped")))
        reader.stream("inspect", path=str(reel.parent))
    rot(reel)
    [scratch] = mirror.glob("*/.lanternfish/repair-*")
    periods = 3 * reader.client.user_node.directory_client.periods.demand
    with contextlib.ExitStack() as locks:
        if lock == "download":
            locks.callback(LocalDisk().lock(next(scratch.glob(".lanternfish/*/lock"))))
        elif lock == "swap":
            locks.enter_context(locked_for_change(reel.parent))
        reader.call("resume", id=id)
        reader.sim.run(periods)
        assert (scratch / "film" / "reel").exists() == bool(lock)
    reader.sim.run(periods)
    assert reel.exists() and not [*mirror.glob("*/.lanternfish/repair-*")]
    assert not any(event["event"] == "released" for event in reader.events)


def test_a_repair_whose_fetched_files_are_discarded_reports_no_success(reader, get, folder, monkeypatch):
    def discard_and_swap(repair, *arguments, swap=CollectionRepair.swap_in_repaired_files):
        repair.discard_scratch()
        return swap(repair, *arguments)

    reader.do("get", **get)
    (folder / "tape").unlink()
    monkeypatch.setattr(CollectionRepair, "swap_in_repaired_files", discard_and_swap)
    assert "nothing was repaired" in restore_files(reader, folder)["message"]


@pytest.mark.parametrize(("held_s", "is_repaired"), [(0.2, True), (60, False)])
def test_a_repair_waits_briefly_for_a_download_that_saves_at_the_same_moment(
    reader, get, folder, monkeypatch, held_s, is_repaired
):
    def lock_and_swap(repair, *arguments, swap=CollectionRepair.swap_in_repaired_files):
        locks.enter_context(locked_for_change(folder))
        release.start()
        return swap(repair, *arguments)

    reader.do("get", **get)
    (folder / "tape").unlink()
    monkeypatch.setattr(CollectionRepair, "swap_in_repaired_files", lock_and_swap)
    if not is_repaired:
        monkeypatch.setattr("lanternfish.archive.repair.SWAP_PATIENCE_S", 0.1)
    with contextlib.ExitStack() as locks:
        release = threading.Timer(held_s, locks.close)
        entry = restore_files(reader, folder)
        release.cancel()
    assert (folder / "tape").exists() == is_repaired
    assert entry["event"] == "repaired" if is_repaired else "another command" in entry["message"]


@pytest.mark.parametrize("how", ["by id", "by path", "removal"])
def test_ending_a_mirrors_schedule_starts_no_checks_of_its_deleted_copies(owner, reader, how):
    films = [put(owner.folder / f"film{one}", {"reel": bytes([one]) * 500_000}) for one in range(2)]
    link = owner.do("publish", paths=[*map(str, films)], title="Films")["link"]
    request = {"link": link, "to": str(mirror := reader.folder / "mirror")}
    id = reader.do("mirror", **request, disk=2_000_000)["id"]
    reader.call("verify", id=id, every=100, repair=False)
    assert len(reader.client.choices.schedules) == 2
    reader.call("mirror", **request, disk=900_000)
    reader.sim.run_until(lambda: any(one["event"] == "released" for one in reader.events), 3600, step=1)
    [kept] = mirror.glob("*/film?")
    if how == "removal":
        reader.call("remove", id=id)
        reader.sim.run(1)
        shutil.rmtree(mirror)
    else:
        reader.call("verify", every=0, **({"id": id} if how == "by id" else {"paths": [str(kept)]}))
    reader.sim.run(250)
    assert not any("did not pass" in warning for warning in reader.call("list")["warnings"])
    assert how == "by path" or not reader.client.choices.schedules


@pytest.mark.parametrize("left", ["lock", "accepted", "journal"])
def test_the_lock_of_a_repair_that_outlasted_a_mirrors_copy_is_nobodys_download(owner, reader, left):
    film = put(owner.folder / "film", {"reel": bytes(500_000)})
    catalogue = owner.do("publish", paths=[str(film)], title="Films")["link"]
    reader.do("mirror", link=catalogue, to=str(first := reader.folder / "first"), disk=1_500_000)
    copy, mirror = next(first.glob("*/film")).relative_to(first), reader.folder / "second"
    (staging := mirror / copy.parent / STAGING_FOLDER).mkdir(parents=True)
    with locked_for_change(mirror / copy):
        [lock] = staging.iterdir()
    lock.with_suffix(f".{left}").touch()
    uri = download_reached_by(first / copy).manifest.uri
    MirrorFolder(LocalDisk(), mirror, CatalogueUri.parse(catalogue)).open_copy(uri).close()
    assert bool([*mirror.glob(".mirror/*.keep")]) == (left == "journal")


@pytest.mark.parametrize("steps", [["choose"], ["resume", "choose"], ["resume", "get"]])
def test_choosing_or_resuming_does_not_carry_out_a_refused_update(owner, voices, reader, get, folder, steps):
    reader.do("get", **get)
    put(owner.folder / "holdings" / "voices", {"tape": b"recorded again"})
    before, later = contents(folder), later_edition(owner, voices, get)
    with pytest.raises(Refused, match="typo"):
        reader.do("get", only=["typo"], replace="voices", seed=True, **later)
    params = {"resume": {"id": later["link"]}, "choose": {"id": later["link"], "files": None}, "get": later}
    for step in steps:
        reader.call(step, **params[step])
        reader.sim.run(150)
    assert contents(folder) == before
    assert not any(task.request.seed for task in reader.client.transfers.values())
    reader.do("get", replace="voices", **later)
    assert contents(folder)["tape"] == b"recorded again"


@pytest.mark.parametrize(
    "requests",
    [
        [[], ["typo"]],
        [["typo"], []],
        [["tape"], ["typo"]],
        [[], ["typo"], []],
        [["typo"], ["tape"], ["tape", "typo"]],
        [["typo"], ["mistake"]],
    ],
)
def test_only_the_request_with_a_mistyped_pattern_fails(owner, reader, get, folder, requests):
    owner.kill()
    added = [reader.call("get", only=only, **get) for only in requests]
    reader.start()
    owner.start()
    for only, one in zip(requests, added, strict=True):
        if {*only} - {"tape"}:
            with pytest.raises(Refused, match="no file of voices matches"):
                reader.stream("follow", 600, id=one["id"], round=one["round"])
        else:
            assert reader.stream("follow", 600, id=one["id"], round=one["round"])[-1]["event"] == "saved"
            assert (folder / "tape").exists()


@pytest.fixture
def update_after_a_failed_get(owner, voices, reader, get):
    """A `get --seed` of a whole edition fails for want of `--update`. Returns an update of one file."""
    reader.do("get", only=["tape"], **get)
    put(owner.folder / "holdings" / "voices", {"tape": b"recorded again"})
    later = later_edition(owner, voices, get)
    with pytest.raises(Refused, match="--update"):
        reader.do("get", seed=True, **later)
    return reader.do("get", only=["tape"], replace="voices", **later)


def test_a_get_that_failed_for_want_of_update_does_not_make_the_update_seed(
    update_after_a_failed_get, folder
):
    assert not update_after_a_failed_get["seed"]
    assert contents(folder)["tape"] == b"recorded again"


def test_nor_does_it_widen_the_update(update_after_a_failed_get, folder):
    assert contents(folder) == {"tape": b"recorded again"}


def test_a_waiting_get_does_not_succeed_through_a_later_update(owner, voices, reader, get):
    reader.do("get", **get)
    put(owner.folder / "holdings" / "voices", {"tape": b"recorded again"})
    later = later_edition(owner, voices, get)
    owner.kill()
    first = reader.call("get", seed=True, **later)
    then = reader.call("get", replace="voices", **later)
    owner.start()
    reader.stream("follow", 600, id=then["id"], round=then["round"])
    with pytest.raises(Refused, match="--update"):
        reader.stream("follow", 600, id=first["id"], round=first["round"])
    assert not reader.call("summary", id=first["id"])["seed"]


def test_an_update_that_leaves_out_a_waiting_updates_typo_succeeds(owner, voices, reader, get):
    reader.do("get", **get)
    put(owner.folder / "holdings" / "voices", {"tape": b"recorded again"})
    later = later_edition(owner, voices, get)
    owner.kill()
    reader.call("get", only=["tape", "typo"], replace="voices", **later)
    then = reader.call("get", only=["tape"], replace="voices", **later)
    owner.start()
    reader.stream("follow", 600, id=then["id"], round=then["round"])


@pytest.mark.parametrize("second", [{}, {"only": ["tape"]}, {"only": ["tape"], "replace": "voices"}])
def test_a_mistyped_update_lends_nothing_to_the_next_get(owner, voices, reader, get, folder, second):
    reader.do("get", **get)
    put(owner.folder / "holdings" / "voices", {"tape": b"recorded again"})
    before, later = contents(folder), later_edition(owner, voices, get)
    owner.kill()
    first = reader.call("get", only=["typo"], replace="voices", seed=True, **later)
    then = reader.call("get", **second, **later)
    owner.start()
    with pytest.raises(Refused, match="typo"):
        reader.stream("follow", 600, id=first["id"], round=first["round"])
    if "replace" in second:
        assert reader.stream("follow", 600, id=then["id"], round=then["round"])[-1]["event"] == "saved"
        assert contents(folder)["tape"] == b"recorded again"
    else:
        reader.sim.run(60)
        assert contents(folder) == before
    assert not any(task.request.seed for task in reader.client.transfers.values())


def test_progress_does_not_fall_while_a_slow_disk_is_read_after_a_restart(reader, get, monkeypatch):
    id = reader.do("get", only=["tape"], **get)["id"]
    before = reader.call("summary", id=id)["verified_bytes"]
    monkeypatch.setattr(DownloadTask, "catch_up_with_destination", lambda task: task.host.sleep(60))
    reader.start()
    summary = reader.call("summary", id=id)
    assert summary["verified_bytes"] == before > 0 and summary["total_bytes"] is None
