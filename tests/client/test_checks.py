"""Fixity checks of a user's own collections: which hashes they compare against, and what they report."""

import json
import os
import shutil
from pathlib import Path

import pytest

from lab.rigs.daemon import SimulatedDaemon
from lanternfish.archive.fixity_log import FixityLog
from lanternfish.client.tasks.fixity_check import FixityCheck
from lanternfish.daemon.checks import _read_logs
from lanternfish.library.library import Library
from lanternfish.library.requests import FixityCheckOptions
from lanternfish.runtime import Home, Refused
from tests.archive.plans import restore_files
from tests.client.test_reconciling import VOICES, voices  # noqa: F401
from tests.client.test_saved_downloads import checked, folder, get, later_edition  # noqa: F401
from tests.library.rig import offer, share
from tests.store.rig import contents, edit, link, put, rot

# ruff: noqa: F811


def restart_service(node, path):
    """Shares a folder as a `share` command does when it is started again, with nobody watching."""
    offer(Path(path), node.home)


def test_the_latest_check_result_is_shown_whichever_log_file_holds_it(world, owner, voices):
    owner.do("share", path=voices)
    owner.call("verify", id="voices", every=30 * 86400, log=str(log := owner.folder / "own.log"))
    world.sim.run(5)
    log.write_text(json.dumps(json.loads(log.read_text()) | {"time": "2020-01-01T00:00:00+00:00"}) + "\n")
    owner.call("verify", id="voices", every=90 * 365 * 86400, log=str(log))
    rot(Path(voices, "tape"))
    assert checked(owner, voices)["damaged"]
    owner.start()
    world.sim.run(5)
    assert owner.call("summary", id="voices")["fixity"]["state"] == "damaged"


def test_a_script_that_publishes_a_truncated_file_through_a_daemon_does_not_hide_it(owner, voices):
    owner.do("publish", paths=[voices], title="Harbour")
    checked(owner, voices)
    put(Path(voices), {"tape": b"pub"})
    with pytest.raises(Refused, match="--confirm"):
        owner.do("publish", keep=True)
    with pytest.raises(Refused, match="--confirm"):
        owner.do("share", path=voices)
    assert checked(owner, voices)["damaged"] == ["tape"]


def test_a_file_that_is_excluded_later_goes_on_being_checked(world, owner, voices, tmp_path):
    owner.do("share", path=voices)
    checked(owner, voices)
    put(Path(voices), {"more": b"public"})
    owner.do("share", path=voices, exclude=["*.csv"])
    friend = SimulatedDaemon(world, tmp_path / "friend")
    friend.do("share", path=str(shutil.copytree(voices, friend.folder / "voices")), exclude=["*.csv"])
    for name in "interviews/names.csv", "more":
        rot(Path(voices, name))
    assert checked(owner, voices)["damaged"] == ["interviews/names.csv", "more"]
    assert "names.csv is not part" in restore_files(owner, voices)["message"]
    assert Path(voices, "more").read_bytes() == b"public"


@pytest.mark.parametrize("was_checked", [False, True])
def test_rot_is_found_in_a_file_that_only_a_removed_share_had(owner, voices, was_checked):
    owner.do("publish", paths=[voices], title="Harbour")
    if was_checked:
        checked(owner, voices)
    put(Path(voices), {"rotten": b"rotten", "edited": b"edited", "sound": b"sound"})
    owner.call("remove", id=owner.do("share", path=voices)["id"])
    rot(Path(voices, "rotten"))
    put(Path(voices), {"edited": b"edited later"})
    entry, failure = (event["entry"] for event in owner.stream("inspect", path=voices) if "entry" in event)
    assert (entry["intact"], entry["damaged"]) == (False, ["edited", "rotten"])
    assert failure["changed"] == ["edited", "rotten"]
    os.utime(Path(voices, "rotten"), (1, 1))
    assert checked(owner, voices, accept=True)["intact"]


def test_a_check_counts_the_files_that_it_leaves_out(owner, voices):
    owner.do("share", path=voices, exclude=["*.csv"])
    assert checked(owner, voices)["left_out"] == 1


def test_a_repair_does_not_revert_a_change_that_has_been_published(world, owner, voices, tmp_path):
    owner.do("share", path=voices)
    checked(owner, voices)
    friend = SimulatedDaemon(world, tmp_path / "friend")
    friend.do("share", path=str(put(friend.folder / "voices", VOICES)))
    put(Path(voices), {"interviews/names.csv": b"redacted"})
    owner.do("share", path=voices, add=[f"{voices}/interviews/names.csv"])
    Path(voices, "tape").unlink()
    assert restore_files(owner, voices)["files"] == ["tape"]
    assert Path(voices, "interviews/names.csv").read_bytes() == b"redacted" and Path(voices, "tape").exists()


def test_accepting_an_edit_does_not_accept_corruption_in_another_file(owner, reader, get, folder):
    reader.do("get", **get)
    checked(reader, own := put(reader.folder / "own", {"tape": b"tape", "interviews/notes": b"notes"}))
    shutil.rmtree(reader.home / "hashes")
    for path in folder, own:
        edit(path / "interviews/notes")
        rot(path / "tape")
        for _ in range(2):
            assert "tape changed" in checked(reader, path, accept=True)["message"]
        rot(path / "tape")
        assert checked(reader, path, accept=True)["intact"]


def test_a_file_published_and_lost_between_two_checks_is_reported_missing(owner, voices):
    owner.do("share", path=voices)
    checked(owner, voices)
    put(Path(voices), {"emptied": b"public", "deleted": b"public too"})
    owner.do("share", path=voices)
    put(Path(voices), {"emptied": b""}).joinpath("deleted").unlink()
    restart_service(owner, voices)
    entry = checked(owner, voices)
    assert (entry["damaged"], entry["missing"]) == (["emptied"], ["deleted"])


def test_accepting_changes_does_not_mistake_a_corrupt_copy_for_an_edit(owner, voices):
    checked(owner, voices)
    shutil.copytree(Path(voices).rename(owner.folder / "old disk"), voices)
    rot(Path(voices, "tape"))
    assert "tape changed" in checked(owner, voices, accept=True)["message"]


def test_accepting_keeps_an_excluded_file_in_the_checks(owner, voices):
    checked(owner, voices)
    owner.do("share", path=voices, exclude=["*.csv"])
    edit(Path(voices, "tape"))
    assert checked(owner, voices, accept=True)["intact"]
    rot(Path(voices, "interviews/names.csv"))
    assert checked(owner, voices)["damaged"] == ["interviews/names.csv"]
    assert "names.csv changed" in checked(owner, voices, accept=True)["message"]


@pytest.mark.parametrize("order", [1, -1])
def test_two_paths_to_one_folder_share_one_baseline_and_one_check_result(owner, voices, order):
    link(owner.folder / "shortcut", owner.folder / "holdings")
    first, second = [voices, str(owner.folder / "shortcut" / "voices")][::order]
    owner.do("share", path=first)
    checked(owner, first)
    put(Path(voices), {"tape": b""})
    restart_service(owner, first)
    assert checked(owner, second)["damaged"] == ["tape"]
    assert owner.call("summary", id="voices")["at_risk"]


def test_a_partial_copy_stays_partial_when_an_edit_is_accepted(reader, get, folder):
    reader.do("get", only=["tape"], **get)
    edit(folder / "tape")
    assert (
        checked(reader, folder, accept=True)["part"]["files"] == checked(reader, folder)["part"]["files"] == 1
    )


def test_a_lost_file_is_reported_even_if_the_folder_then_matches_its_first_link(owner, voices):
    owner.do("share", path=voices)
    checked(owner, voices)
    owner.do("share", path=str(put(Path(voices), {"more": b"public"})))
    Path(voices, "more").unlink()
    restart_service(owner, voices)
    assert checked(owner, voices)["missing"] == ["more"]


def test_files_that_are_published_from_a_download_are_checked(reader, get, folder):
    reader.do("get", **get)
    put(folder, {"rots": b"added", "goes": b"added too"})
    reader.do("publish", paths=[str(folder)], title="Harbour")
    rot(folder / "rots")
    (folder / "goes").unlink()
    entry = checked(reader, folder)
    assert (entry["damaged"], entry["missing"]) == (["rots"], ["goes"])


@pytest.mark.parametrize("redact", [edit, Path.unlink])
def test_a_repair_does_not_undo_a_published_redaction_of_a_download(reader, get, folder, redact):
    reader.do("get", **get)
    redact(folder / "interviews/names.csv")
    reader.do("publish", paths=[str(folder)], title="Harbour")
    redacted = contents(folder)
    (folder / "tape").unlink()
    restore_files(reader, folder)
    assert contents(folder) == redacted
    restore_files(reader, folder, only=("interviews/names.csv",))
    assert contents(folder) == VOICES


def test_downloading_the_same_link_again_does_not_forget_accepted_files(reader, get, folder):
    reader.do("get", **get)
    put(folder, {"mine": b"added"})
    checked(reader, folder, accept=True)
    for record in (reader.home / "fixity").iterdir():  # The clock for files is coarse.
        os.utime(record, (1, 1))
    reader.do("get", **get)
    rot(folder / "mine")
    assert checked(reader, folder)["damaged"] == ["mine"]


@pytest.mark.parametrize("by_person", [False, True])
def test_a_stale_restore_is_not_called_intact_unless_it_is_accepted(owner, voices, by_person):
    owner.do("share", path=voices)
    checked(owner, voices)
    put(Path(voices), {"tape": b"corrected"})
    owner.do("share", path=voices, add=[f"{voices}/tape"]) if by_person else restart_service(owner, voices)
    put(Path(voices), VOICES)
    assert checked(owner, voices)["damaged" if by_person else "changed"] == ["tape"]
    checked(owner, voices, accept=True)
    assert checked(owner, voices)["intact"]


def test_a_file_that_is_corrupted_again_after_its_repair_is_repaired_again(world, owner, voices, tmp_path):
    owner.do("share", path=voices)
    friend = SimulatedDaemon(world, tmp_path / "friend")
    friend.do("share", path=str(put(friend.folder / "voices", VOICES)))
    for _ in range(2):
        rot(Path(voices, "tape"))
        restore_files(owner, voices, only=())
        assert contents(Path(voices)) == VOICES


def test_an_interrupted_acceptance_is_not_repeated_after_a_restart(world, owner, voices):
    owner.do("share", path=voices)
    checked(owner, voices)
    owner.machine.job_seconds = 1
    owner.call("verify", id="voices", accept=True)
    owner.kill()
    Path(voices, "tape").unlink()
    owner.machine.job_seconds = 0.001
    owner.start()
    world.sim.run(10)
    assert owner.call("summary", id="voices")["fixity"]["state"] == "damaged"


def test_a_catalogues_schedule_covers_the_collections_that_it_gains(world, owner, voices):
    owner.do("publish", paths=[voices], title="Harbour")
    owner.call("verify", id="Harbour", every=100, repair=False)
    maps = put(owner.folder / "maps", {"sheet": b"sheet"})
    owner.do("publish", keep=True, paths=[str(maps)])
    rot(maps / "sheet")
    world.sim.run(200)
    fixity = owner.call("summary", id="Harbour")["fixity"]
    assert (fixity["state"], fixity["every_s"]) == ("damaged", 100)
    owner.call("verify", paths=[str(maps)], every=0)
    assert owner.call("summary", id="Harbour")["fixity"]["every_s"] is None


def test_a_schedule_for_a_path_outlasts_its_transfer(world, reader, get, folder):
    reader.do("get", **get)
    reader.call("verify", paths=[str(folder)], every=100, repair=False)
    reader.call("remove", id="voices")
    rot(folder / "tape")
    world.sim.run(200)
    assert any("did not pass" in warning for warning in reader.call("list")["warnings"])


def test_a_schedule_for_a_transfer_ends_with_it(reader, get):
    reader.do("get", **get)
    reader.call("verify", id="voices", every=100)
    reader.call("remove", id="voices")
    assert not reader.client.choices.schedules


def test_a_failed_check_of_a_path_that_is_not_shared_is_a_warning(world, owner):
    owner.call("verify", paths=[str(owner.folder / "typo")], every=100)
    world.sim.run(10)
    assert "typo did not pass" in owner.call("list")["warnings"][0]


def test_a_log_is_never_appended_to_another_kind_of_file(owner, voices):
    with pytest.raises(Refused, match="not a log"):
        owner.call("verify", paths=[voices], log=f"{voices}/tape")


def test_a_corrupted_download_is_not_given_a_link_and_is_repaired_from_its_own(reader, get, folder):
    reader.do("get", **get)
    put(folder, {"note": b"added"})
    for _ in range(2):
        rot(folder / "tape")
        with pytest.raises(Refused, match="tape"):
            reader.do("publish", paths=[str(folder)], title="Harbour")
        reader.stream("inspect", path=str(folder))
        assert (folder / "tape").read_bytes() == VOICES["tape"]
        reader.do("publish", paths=[str(folder)], title="Harbour")


def test_an_update_keeps_the_owners_own_files_in_the_checks(owner, voices, reader, get, folder):
    reader.do("get", **get)
    put(folder, {"mine": b"added"})
    reader.do("publish", paths=[str(folder)], title="Harbour")
    checked(reader, folder)
    reader.do("get", replace="voices", **later_edition(owner, voices, get))
    rot(folder / "mine")
    assert checked(reader, folder)["damaged"] == ["mine"]


def test_a_stale_restore_of_a_published_download_is_not_called_intact(reader, get, folder):
    reader.do("get", **get)
    put(folder, {"tape": b"redacted"})
    reader.do("publish", paths=[str(folder)], title="Harbour")
    put(folder, VOICES)
    assert checked(reader, folder)["changed"] == ["tape"]


def test_a_link_from_before_an_update_does_not_prevent_a_repair(owner, voices, reader, get, folder):
    reader.do("get", **get)
    reader.do("publish", paths=[str(folder)], title="Harbour")
    reader.do("get", replace="voices", **later_edition(owner, voices, get))
    (folder / "more").unlink()
    restore_files(reader, folder)
    assert (folder / "more").exists()


def test_a_schedule_is_ended_by_any_name_of_its_folder_and_a_miss_is_refused(world, owner, voices):
    owner.call("verify", paths=[voices], every=100)
    with pytest.raises(Refused, match="No check of"):
        owner.call("verify", paths=[str(Path(voices).parent)], every=0)
    link(owner.folder / "shortcut", Path(voices))
    owner.call("verify", paths=[str(owner.folder / "shortcut")], every=0)
    assert not owner.client.choices.schedules


def test_an_acceptance_covers_only_the_changes_that_the_check_found(world, owner, voices):
    owner.do("share", path=voices)
    put(Path(voices), {"interviews/notes": b"corrected"})
    checked(owner, voices)
    Path(voices, "tape").unlink()
    owner.call("verify", paths=[voices], accept=True)
    world.sim.run(10)
    fixity = owner.call("summary", id="voices")["fixity"]
    assert fixity["state"] == "damaged" and "tape changed too" in fixity["message"]
    assert checked(owner, voices, accept=True)["accepted"] == ["interviews/notes", "tape"]


def test_an_acceptance_after_a_repair_still_covers_only_what_was_seen(world, owner, voices, tmp_path):
    owner.do("share", path=voices)
    friend = SimulatedDaemon(world, tmp_path / "friend")
    friend.do("share", path=str(put(friend.folder / "voices", VOICES)))
    put(Path(voices), {"interviews/notes": b"corrected"})
    rot(Path(voices, "interviews/names.csv"))
    restore_files(owner, voices, only=())
    Path(voices, "tape").unlink()
    owner.call("verify", paths=[voices], accept=True)
    world.sim.run(10)
    assert owner.call("summary", id="voices")["fixity"]["state"] == "damaged"


def test_an_acceptance_names_a_lost_file_that_was_published_since_the_last_check(owner, voices):
    checked(owner, voices)
    put(Path(voices), {"later": b"later"})
    owner.do("share", path=voices)
    Path(voices, "later").unlink()
    assert checked(owner, voices, accept=True)["accepted"] == ["later"]


@pytest.mark.parametrize("passed", ["2020", "8000"])
def test_a_clock_that_is_behind_does_not_hide_damage_behind_another_logs_earlier_pass(tmp_path, passed):
    logs = [FixityLog(tmp_path / name) for name in ("home", "other")]
    entry = {"event": "checked", "path": "/voices", "damaged": [], "missing": []}
    logs[1].append_entry(entry | {"time": f"{passed}-01-01T00:00:00+00:00", "intact": True})
    logs[0].append_entry(entry | {"time": "9000-01-01T00:00:00+00:00", "intact": False})
    assert _read_logs([log.path for log in logs])["/voices"]["state"] == "damaged"


def test_a_new_interval_keeps_a_schedules_other_terms(world, owner, voices):
    owner.do("publish", paths=[voices], title="Harbour")
    owner.call("verify", paths=[voices], every=100, log=str(owner.folder / "own.log"), repair=False)
    before = owner.client.choices.schedules[voices]
    owner.call("verify", id="Harbour", every=200, keep_options=True)
    after = owner.client.choices.schedules[voices]
    assert (after.options, after.every) == (before.options, 200)
    assert after.transfer


def test_a_new_interval_keeps_the_terms_that_a_catalogues_collections_inherit(world, owner, voices):
    maps, deeds, songs = (put(owner.folder / one, {"sheet": one.encode()}) for one in ("m", "d", "s"))
    owner.do("publish", paths=[voices], title="Harbour")
    owner.call("verify", id="Harbour", every=100, repair=False, log=str(log := owner.folder / "own.log"))
    options = owner.client.choices.schedules[voices].options
    owner.do("publish", keep=True, paths=[str(maps), str(songs)])
    owner.call("verify", paths=[str(songs)], every=100)
    owner.call("verify", id="Harbour", every=200, keep_options=True)
    owner.do("publish", keep=True, paths=[str(deeds)])
    world.sim.run(300)
    schedules = owner.client.choices.schedules
    assert (schedules[str(maps)].options, schedules[str(maps)].every) == (options, 200)
    assert (schedules[str(songs)].options.repair, schedules[str(songs)].every) == (True, 200)
    assert str(deeds) in {entry["path"] for entry in FixityLog(log).read_entries()}


@pytest.fixture
def dropped(world, owner, voices):
    """Returns a function that schedules a catalogue's checks, and then drops a folder that a friend seeds."""

    def drop(**terms):
        maps = put(owner.folder / "maps", {"sheet": b"sheet", "key": b"key"})
        friend = SimulatedDaemon(world, owner.folder.parent / "friend")
        friend.do("share", path=str(shutil.copytree(maps, friend.folder / "maps")))
        owner.do("publish", paths=[voices, str(maps)], title="Harbour")
        owner.call("verify", id="Harbour", every=100, **terms)
        world.sim.run(5)
        owner.agree("publish", paths=[voices], title="Harbour")
        return maps

    return drop


@pytest.mark.parametrize("keep_options", [False, True])
def test_a_new_interval_reaches_a_transfers_former_paths(owner, dropped, keep_options):
    maps = dropped(repair=False)
    owner.call("verify", id="Harbour", every=200, keep_options=keep_options)
    schedule = owner.client.choices.schedules[str(maps)]
    assert (schedule.every, schedule.options.repair) == (200, not keep_options)


def test_a_program_that_starts_again_cannot_hide_a_truncated_file(tmp_path):
    folder, library = (
        put(tmp_path / "maps", {"sheet": b"sheet"}),
        Library(Home(tmp_path / "home"), can_ask=True),
    )
    for damaged in [], ["sheet"]:
        share(library, folder)
        assert FixityCheck(library, folder, FixityCheckOptions()).verify_and_log()["damaged"] == damaged
        put(folder, {"sheet": b""})


def test_an_acceptance_covers_only_the_files_that_were_shown_although_a_later_check_found_more(
    world, owner, voices
):
    owner.do("share", path=voices)
    checked(owner, put(Path(voices), {"tape": b"edited"}))
    seen = owner.call("unsound", path=voices)
    assert seen == ["tape"]
    Path(voices, "interviews/notes").unlink()
    checked(owner, voices)
    owner.call("verify", paths=[voices], accept=True, seen=seen)
    world.sim.run(10)
    assert "interviews/notes changed too" in owner.call("summary", id="voices")["fixity"]["message"]
    assert checked(owner, voices)["missing"] == ["interviews/notes"]
