"""Tests that what a destination holds outranks what a home remembers, and that waiting work checks again."""

import errno
import os
import shutil
from pathlib import Path
from random import Random

import pytest

from lab.rigs.daemon import SimulatedDaemon
from lanternfish.archive.fixity_log import FixityLog
from lanternfish.client.check_logs import next_check_due_time
from lanternfish.client.tasks.fixity_check import FixityCheck
from lanternfish.daemon.checks import _read_logs
from lanternfish.library.library import Library
from lanternfish.library.requests import FixityCheckOptions
from lanternfish.runtime import Home, Refused
from lanternfish.store import LocalDisk, StoreError
from tests.archive.plans import EVERYTHING, confirmation, confirmed
from tests.client.restoring import put_back, restore, what_it_does_unconfirmed
from tests.client.test_reconciling import VOICES, voices  # noqa: F401
from tests.client.test_saved_downloads import checked, folder, get  # noqa: F401
from tests.daemon.test_player import read
from tests.library.rig import offer
from tests.store.rig import contents, link, linux_only, put, rot

# ruff: noqa: F811


def edition(world, tmp_path, number):
    """Returns the seeder and the link of an edition that has a file with its number."""
    seeder = SimulatedDaemon(world, tmp_path / f"seeder {number}")
    path = put(seeder.folder / "voices", {"edition": b"%d" % number})
    return seeder, seeder.do("share", path=str(path), public=True)["link"]


def copy_home(daemon, backup):
    daemon.kill()
    shutil.copytree(daemon.home, backup)
    daemon.start()


def share(owner, path):
    """Shares a path, and agrees to give out whatever it has gained."""
    try:
        return owner.do("share", path=str(path))
    except Refused as question:
        return owner.do("share", path=str(path), confirm=str(question).rpartition("--confirm ")[2].split()[0])


@pytest.mark.parametrize("restored", [False, True])
def test_a_waiting_update_does_not_undo_a_later_one(world, reader, folder, tmp_path, restored):
    (_, first), (seeder, second), (_, third) = (edition(world, tmp_path, number) for number in (1, 2, 3))
    update = {"to": str(folder.parent), "replace": "voices"}
    reader.do("get", link=first, to=update["to"])
    seeder.kill()
    id = reader.call("get", link=second, **update)["id"]
    copy_home(reader, tmp_path / "backup")
    (reader if restored else SimulatedDaemon(world, tmp_path / "other")).do("get", link=third, **update)
    if restored:
        restore(reader, tmp_path / "backup")
    seeder.start()
    world.sim.run_until(
        lambda: reader.client.transfers[id].error or reader.client.transfers[id].is_finished, 300
    )
    world.sim.run(150)  # A failed transfer is tried again.
    assert contents(folder) == {"edition": b"3"}
    assert "use --update again" in reader.call("summary", id=id)["error"]
    reader.do("get", link=second, **update)
    assert contents(folder) == {"edition": b"2"}


@pytest.mark.parametrize("overtaken", [False, True])
def test_an_update_that_an_earlier_release_stored_replaces_only_this_homes_edition(
    world, reader, folder, tmp_path, monkeypatch, overtaken
):
    (_, first), (seeder, second), (_, third) = (edition(world, tmp_path, number) for number in (1, 2, 3))
    update = {"to": str(folder.parent), "replace": "voices"}
    reader.do("get", link=first, to=update["to"])
    seeder.kill()
    with monkeypatch.context() as patch:
        patch.setattr("lanternfish.library.earlier_editions.edition_saved_as", lambda *_: None)
        id = reader.call("get", link=second, **update)["id"]
    reader.kill()
    if overtaken:
        SimulatedDaemon(world, tmp_path / "other").do("get", link=third, **update)
    reader.start()
    seeder.start()
    world.sim.run_until(
        lambda: reader.client.transfers[id].error or reader.client.transfers[id].is_finished, 300
    )
    assert contents(folder) == {"edition": b"3" if overtaken else b"2"}
    reader.do("get", link=second, **update)
    assert contents(folder) == {"edition": b"2"}


@pytest.mark.parametrize("fault", ["old home", "full disk"])
def test_progress_does_not_fall_with_a_home_that_is_behind(world, owner, reader, tmp_path, fault):
    shared = owner.do(
        "share", path=str(put(owner.folder / "maps", {"sheet": Random(0).randbytes(6_000_000)})), public=True
    )
    reader.call("configure", download_limit=200_000)
    id = reader.call("get", link=shared["link"], to=str(reader.folder / "room"))["id"]
    copy_home(reader, tmp_path / "backup")
    reader.full = fault == "full disk"
    world.sim.run_until(lambda: reader.client.transfers[id].resume_data.verified_bytes > 1_000_000)
    reported = reader.call("summary", id=id)["verified_bytes"]
    reader.kill()
    owner.kill()
    reader.full = False
    restore(reader, tmp_path / "backup") if fault == "old home" else reader.start()
    assert reader.run(reader.api._summary(reader.client.transfers[id]))["verified_bytes"] >= reported


@pytest.mark.parametrize("disk", [None, 10_000_000])
def test_a_mirrors_progress_does_not_fall_while_it_checks_its_copies(world, owner, voices, reader, disk):
    catalogue = owner.do("publish", paths=[voices], title="Harbour")["link"]
    id = reader.do("mirror", link=catalogue, to=str(reader.folder / "mirror"), disk=disk)["id"]
    world.sim.run_until(lambda: reader.call("summary", id=id)["verified_bytes"], 300)
    reader.start()
    figures = []
    reader.client.listeners.append(lambda *_: figures.append(reader.client.transfers[id].resume_data))
    world.sim.run(60)
    assert {one.verified_bytes for one in figures} == {sum(map(len, VOICES.values()))}


def test_an_old_home_does_not_call_a_completed_copy_partial(reader, get, tmp_path):
    id = reader.do("get", only=["tape"], **get)["id"]
    copy_home(reader, tmp_path / "backup")
    reported = reader.do("get", **get)["verified_bytes"]
    restore(reader, tmp_path / "backup")
    summary = reader.call("summary", id=id)
    assert (summary["part"], summary["verified_bytes"]) == (None, reported)


def test_an_old_home_does_not_call_a_partial_copy_whole(reader, get, folder, tmp_path):
    id = reader.do("get", **get)["id"]
    copy_home(reader, tmp_path / "backup")
    reader.call("remove", id=id)
    shutil.rmtree(folder.parent)
    reader.do("get", only=["tape"], **get)
    restore(reader, tmp_path / "backup")
    assert reader.run(reader.api._summary(reader.client.transfers[id]))["saved"] is None


def test_a_confirmed_repair_does_not_undo_an_edit_that_another_home_accepts_while_it_waits(
    world, owner, voices, tmp_path
):
    def check_in_other_home(**terms):
        options = FixityCheckOptions(repair=False, **terms)
        return FixityCheck(Library(Home(tmp_path / "other home")), Path(voices), options).verify_and_log()

    friend = SimulatedDaemon(world, tmp_path / "friend")
    copy = shutil.copytree(voices, friend.folder / "voices")
    owner.call("remove", id=owner.do("share", path=voices)["id"])
    checked(owner, voices)
    put(Path(voices), {"tape": b"the corrected transcript"})
    owner.call("verify", paths=[voices], patience=100, **confirmation(owner, voices))
    world.sim.run_until(lambda: owner.client.repairing)
    world.sim.run(5)
    check_in_other_home(accept=True)
    friend.do("share", path=str(copy))
    world.sim.run_until(lambda: not owner.client.choices.schedules, 300)
    entry = [event for event in owner.events if event["event"] == "fixity"][-1]["entry"]
    assert "accepted, shared or updated meanwhile" in entry["message"]
    assert Path(voices, "tape").read_bytes() == b"the corrected transcript"
    assert check_in_other_home()["intact"]


@pytest.mark.parametrize("decision", ["accept", "share"])
def test_a_waiting_repair_does_not_undo_an_edit_that_was_kept_meanwhile(
    world, owner, voices, tmp_path, decision
):
    friend = SimulatedDaemon(world, tmp_path / "friend")
    copy = shutil.copytree(voices, friend.folder / "voices")
    owner.call("remove", id=owner.do("share", path=voices)["id"])
    checked(owner, voices)
    put(Path(voices), {"tape": b"the corrected transcript"})
    owner.call("verify", paths=[voices], patience=100, **confirmation(owner, voices))
    world.sim.run_until(lambda: owner.client.repairing)
    world.sim.run(5)
    if decision == "share":
        share(owner, voices)
    else:  # Another command in the same home.
        options = FixityCheckOptions(accept=True, repair=False)
        assert FixityCheck(Library(Home(owner.home)), Path(voices), options).verify_and_log()["accepted"]
    friend.do("share", path=str(copy))
    world.sim.run_until(lambda: not owner.client.choices.schedules, 300)
    assert Path(voices, "tape").read_bytes() == b"the corrected transcript"
    assert (
        "meanwhile" in [event for event in owner.events if event["event"] == "fixity"][-1]["entry"]["message"]
    )


@pytest.mark.parametrize("seeded", ["latest", "first"])
def test_rot_is_repaired_from_whichever_link_has_a_seeder(world, owner, voices, tmp_path, seeded):
    friend = SimulatedDaemon(world, tmp_path / "friend")
    owner.do("share", path=voices)
    checked(owner, voices)
    first = shutil.copytree(voices, friend.folder / "first" / "voices")
    put(Path(voices), {"interviews/names.csv": b"corrected"})
    share(owner, voices)
    latest = shutil.copytree(voices, friend.folder / "latest" / "voices")
    friend.do("share", path=str(latest if seeded == "latest" else first))
    rot(Path(voices, "tape"))
    owner.stream("inspect", path=voices, patience=30, **confirmation(owner, voices, only=()))
    assert contents(Path(voices)) == VOICES | {"interviews/names.csv": b"corrected"}


def test_a_file_that_is_withdrawn_and_published_again_is_checked(owner, voices):
    owner.do("share", path=voices)
    checked(owner, voices)
    Path(voices, "tape").rename(owner.folder / "withdrawn")
    share(owner, voices)
    checked(owner, voices, accept=True)
    (owner.folder / "withdrawn").rename(Path(voices, "tape"))
    share(owner, voices)
    checked(owner, voices)
    rot(Path(voices, "tape"))
    assert checked(owner, voices)["damaged"] == ["tape"]


@linux_only
def test_new_files_are_checked_although_a_name_has_changed_its_case(owner, voices):
    owner.do("share", path=voices)
    checked(owner, voices)
    share(owner, put(Path(voices), {"second": b"second", "third.WAV": b"third"}))
    Path(voices, "third.WAV").rename(Path(voices, "third.wav"))
    share(owner, voices)
    assert checked(owner, voices)["missing"] == ["third.WAV"]  # A script's link accepts no renaming.
    rot(Path(voices, "second"))
    assert checked(owner, voices)["damaged"] == ["second"]


@linux_only
def test_a_published_file_is_checked_although_its_name_collides_with_an_earlier_one(owner, voices):
    owner.do("share", path=voices)
    checked(owner, voices)
    Path(voices, "tape").rename(Path(voices, "TAPE"))
    offer(Path(voices), owner.home)  # The link of a service removes nothing from the record.
    rot(Path(voices, "TAPE"))
    assert checked(owner, voices)["changed"] == ["TAPE"]


@linux_only
@pytest.mark.parametrize("how", ["link", "mount point"])
def test_a_download_on_another_disk_is_checked_and_repaired(reader, get, folder, monkeypatch, how):
    reader.do("get", **get)
    disk, rename = folder, LocalDisk.rename
    if how == "link":
        (disk := reader.folder / "other disk").mkdir()
        link(folder, folder.rename(disk / "moved"))

    def rename_within_one_disk(self, old, new):
        if old.resolve().is_relative_to(disk) != new.resolve().is_relative_to(disk):
            raise OSError(errno.EXDEV, os.strerror(errno.EXDEV))
        rename(self, old, new)

    monkeypatch.setattr("lanternfish.store.mounts._listed", lambda: {str(disk)})
    monkeypatch.setattr(LocalDisk, "rename", rename_within_one_disk)
    assert checked(reader, folder)["intact"]
    rot(folder / "tape")
    reader.stream("inspect", path=str(folder))
    assert (folder / "tape").read_bytes() == VOICES["tape"] and checked(reader, folder)["intact"]


def test_an_error_that_cannot_pass_ends_a_download_with_its_cause(reader, get, folder, monkeypatch):
    write = LocalDisk.write

    def write_unless_named_tape(disk, path, *arguments):
        if path.name == "tape":  # This is how exFAT refuses a name that it cannot store.
            raise OSError(errno.ENOENT, os.strerror(errno.ENOENT), str(path))
        write(disk, path, *arguments)

    with monkeypatch.context() as patch, pytest.raises(Refused, match=r"tape.*allows these names"):
        patch.setattr(LocalDisk, "write", write_unless_named_tape)
        reader.do("get", **get)
    reader.do("get", **get)
    assert contents(folder) == VOICES


def test_a_download_waits_for_room_to_make_its_folder(world, reader, get, folder, monkeypatch):
    def full(disk, path):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), str(path))

    with monkeypatch.context() as patch:
        patch.setattr(LocalDisk, "make_folder", full)
        id = reader.call("get", **get)["id"]
        world.sim.run(10)
        assert reader.call("summary", id=id)["waiting"]["stage"] == "disk"
    world.sim.run_until(lambda: reader.client.transfers[id].is_finished, 120)
    assert contents(folder) == VOICES


def test_scheduled_checks_go_on_after_the_clock_was_ahead(world, owner, voices, monkeypatch):
    owner.do("share", path=voices)
    owner.call("verify", id="voices", every=30, repair=False)
    with monkeypatch.context() as patch:
        unix_time = type(owner.client.host).unix_time
        patch.setattr(type(owner.client.host), "unix_time", lambda *a: unix_time(*a) + 365 * 86400)
        world.sim.run(70)
    rot(Path(voices, "tape"))
    world.sim.run(130)
    assert owner.call("summary", id="voices")["fixity"]["state"] == "damaged"


@pytest.mark.parametrize("later", ["more files", "another edition"])
def test_a_baseline_from_a_clock_that_was_ahead_hides_no_later_download(
    owner, voices, reader, get, folder, later
):
    reader.do("get", only=["tape"], **get)
    checked(reader, folder, accept=True)
    for record in (reader.home / "fixity").iterdir():
        os.utime(record, (4e9, 4e9))
    if later == "another edition":
        get |= {"link": share(owner, put(Path(voices), {"more": b"more"}))["link"], "replace": "voices"}
    reader.do("get", **get)
    rot(folder / "interviews/notes")
    assert checked(reader, folder)["damaged"] == ["interviews/notes"]


@pytest.mark.parametrize("logged", ["2999-01-01T00:00:00+00:00", "2027,01-01T00:00:00+00:00"])
def test_a_check_is_due_now_if_the_last_one_has_an_impossible_date(logged):
    assert next_check_due_time(logged, 3600, 2e9) == 0


def test_a_damaged_line_of_the_log_is_not_shown(world, reader, get, folder):
    reader.do("get", only=["tape"], **get)
    assert checked(reader, folder)["part"]
    log = reader.home / "fixity.log"
    log.write_text(log.read_text().replace("total_files", "uotal_files"))
    reader.start()
    world.sim.run(5)
    assert reader.call("summary", id="voices")["fixity"]["state"] == "unchecked"


@pytest.mark.parametrize(
    ("sound", "flipped"), [("false", "falsd"), ("/voices", "/voicer"), ("damaged", "eamaged")]
)
def test_a_damaged_line_of_the_log_does_not_bring_back_an_earlier_pass(
    world, reader, get, folder, sound, flipped
):
    reader.do("get", **get)
    checked(reader, folder)
    rot(folder / "tape")
    FixityCheck(Library(Home(reader.home)), folder, FixityCheckOptions(repair=False)).verify_and_log()
    log = reader.home / "fixity.log"
    *earlier, last = log.read_text().splitlines(keepends=True)
    assert sound in last
    log.write_text("".join([*earlier, last.replace(sound, flipped)]))
    reader.start()
    world.sim.run(5)
    assert reader.call("summary", id="voices")["fixity"]["state"] == "unchecked"


def test_a_pass_dated_in_the_future_does_not_hide_damage_in_another_log(tmp_path):
    logs = [FixityLog(tmp_path / name) for name in ("home", "other")]
    entry = {"event": "checked", "path": "/voices", "damaged": [], "missing": []}
    logs[0].append_entry(entry | {"time": "9000-01-01T00:00:00+00:00", "intact": True})
    logs[1].append_entry(entry | {"time": "2020-01-01T00:00:00+00:00", "intact": False})
    assert _read_logs([log.path for log in logs])["/voices"]["state"] == "damaged"


@pytest.mark.parametrize("only", [["tape"], []])
def test_only_a_seeder_of_everything_counts_as_another_copy(world, owner, reader, get, only):
    put(owner.folder / "holdings" / "voices", {"large": bytes(600_000)})
    shared = share(owner, owner.folder / "holdings" / "voices")
    reader.do("get", seed=True, only=only, **get | {"link": shared["link"]})
    world.sim.run(60)
    owner.call("count_seeders")
    world.sim.run(60)
    summary = owner.call("summary", id="voices")
    assert (summary["seeders"], summary["at_risk"]) == ((1, True) if only else (2, False))


def test_a_deleted_file_is_shown_from_the_network_and_is_not_ticked(reader, get, folder):
    id = reader.do("get", **get)["id"]
    (folder / "tape").unlink()
    reader.start()
    names = sorted(VOICES)
    assert {name: read(reader, get["link"], index) for index, name in enumerate(names)} == VOICES
    ticked = [file["path"] for file in reader.call("files", id=id)["files"] if file["saved"]]
    assert ticked == [name for name in names if name != "tape"]


def test_a_received_file_is_not_ticked_until_it_is_in_its_folder(world, owner, reader):
    path = put(
        owner.folder / "maps", {"a": Random(1).randbytes(300_000), "b": Random(0).randbytes(6_000_000)}
    )
    reader.call("configure", download_limit=200_000)
    link = owner.do("share", path=str(path), public=True)["link"]
    task = reader.client.transfers[reader.call("get", link=link, to=str(reader.folder / "room"))["id"]]
    world.sim.run_until(task.stored_pieces)
    read(reader, link, 0)
    first = reader.call("files", id=task.id)["files"][0]
    assert (first["verified_bytes"], first["saved"]) == (300_000, False)


def test_an_old_home_does_not_revive_a_download_that_an_update_has_replaced(world, reader, folder, tmp_path):
    (_, first), (_, second) = (edition(world, tmp_path, number) for number in (1, 2))
    saved = reader.do("get", link=first, to=str(folder.parent))
    copy_home(reader, tmp_path / "backup")
    reader.do("get", link=second, to=str(folder.parent), replace="voices")
    restore(reader, tmp_path / "backup")
    world.sim.run(60)
    listed = [one for one in reader.call("list")["transfers"] if one["id"] == saved["id"]]
    assert not listed, [(one["state"], one["verified_bytes"]) for one in listed]


@pytest.mark.parametrize("backed_up", ["before it began", "while paused", "while seeding"])
def test_an_old_home_does_not_bring_back_a_file_that_an_update_dropped(
    world, reader, folder, tmp_path, backed_up
):
    seeders = [SimulatedDaemon(world, tmp_path / name) for name in ("first", "second")]
    first, second = (
        seeder.do("share", path=str(put(seeder.folder / "voices", files)), public=True)["link"]
        for seeder, files in zip(seeders, [{"a": b"a", "withdrawn": b"private"}, {"a": b"a"}], strict=True)
    )
    get = {"link": first, "to": str(folder.parent), "seed": backed_up == "while seeding"}
    id = (reader.do if get["seed"] else reader.call)("get", **get)["id"]
    if backed_up == "while paused":
        reader.call("pause", id=id)
    copy_home(reader, tmp_path / "backup")
    reader.do("get", **get)
    reader.do("get", link=second, to=get["to"], replace="voices")
    restore(reader, tmp_path / "backup")
    first_answer = reader.call("list")["transfers"]
    world.sim.run(60)
    assert contents(folder) == {"a": b"a"}
    assert first_answer == reader.call("list")["transfers"] == []


def test_an_old_home_does_not_revive_a_replaced_download_whose_disk_returns(world, reader, folder, tmp_path):
    (_, first), (_, second) = (edition(world, tmp_path, number) for number in (1, 2))
    reader.do("get", link=first, to=str(folder.parent), seed=True)
    copy_home(reader, tmp_path / "backup")
    reader.do("get", link=second, to=str(folder.parent), replace="voices")
    folder.parent.rename(tmp_path / "away")
    restore(reader, tmp_path / "backup")
    world.sim.run(10)
    [revived] = reader.call("list")["transfers"]
    assert reader.client.choices.transfers[revived["id"]].paused
    (tmp_path / "away").rename(folder.parent)
    reader.call("resume", id=revived["id"])
    world.sim.run(10)
    assert "another edition has replaced this" in reader.call("summary", id=revived["id"])["error"].lower()
    assert contents(folder) == {"edition": b"2"}


@pytest.mark.parametrize("how", ["update", "delete and get"])
def test_a_new_request_for_a_replaced_edition_survives_a_restart(world, reader, folder, tmp_path, how):
    (_, first), (_, second) = (edition(world, tmp_path, number) for number in (1, 2))
    reader.do("get", link=first, to=str(folder.parent))
    reader.do("get", link=second, to=str(folder.parent), replace="voices")
    if how != "update":
        shutil.rmtree(folder)
    id = reader.call("get", link=first, to=str(folder.parent), replace="voices" if how == "update" else None)[
        "id"
    ]
    reader.kill()
    reader.start()
    world.sim.run_until(lambda: reader.client.transfers[id].is_finished, 120)
    assert contents(folder) == {"edition": b"1"}


def test_an_old_home_does_not_revive_a_download_that_a_larger_edition_has_adopted(
    owner, voices, reader, get, tmp_path
):
    reader.do("get", **get)
    copy_home(reader, tmp_path / "backup")
    reader.do("get", **get | {"link": share(owner, put(Path(voices), {"more": b"more"}))["link"]})
    restore(reader, tmp_path / "backup")
    assert not reader.call("list")["transfers"]


def restore_after_an_earlier_releases_update(
    world, reader, folder, tmp_path, editions, erased=(), restore=restore
):
    seeders = [SimulatedDaemon(world, tmp_path / name) for name in ("first", "second")]
    first, second = (
        seeder.do("share", path=str(put(seeder.folder / "voices", files)), public=True)["link"]
        for seeder, files in zip(seeders, editions, strict=True)
    )
    reader.call("get", link=first, to=str(folder.parent))
    copy_home(reader, tmp_path / "backup")
    reader.do("get", link=first, to=str(folder.parent))
    reader.do("get", link=second, to=str(folder.parent), replace="voices")
    next(folder.parent.glob(".lanternfish/former-*")).unlink()
    for name in erased:
        next(folder.parent.glob(f".lanternfish/*/{name}")).unlink()
    restore(reader, tmp_path / "backup")
    world.sim.run(60)


def test_an_old_home_does_not_bring_back_a_file_that_an_earlier_releases_update_dropped(
    world, reader, folder, tmp_path
):
    editions = {"a": b"a", "withdrawn": b"private"}, {"a": b"a"}
    restore_after_an_earlier_releases_update(world, reader, folder, tmp_path, editions)
    assert (contents(folder), reader.call("list")["transfers"]) == ({"a": b"a"}, [])


def test_an_old_home_does_not_revive_a_download_that_a_lineage_names(world, reader, folder, tmp_path):
    editions = {"a": b"a"}, {"a": b"a", "b": b"b"}
    restore_after_an_earlier_releases_update(world, reader, folder, tmp_path, editions)
    assert not reader.call("list")["transfers"]


def test_an_old_home_whose_update_left_no_trace_lists_its_download_and_lets_it_be_removed_first(
    world, reader, folder, tmp_path
):
    editions = {"a": b"a"}, {"a": b"a", "b": b"b"}
    restore_after_an_earlier_releases_update(
        world, reader, folder, tmp_path, editions, ["lineage"], look_first
    )
    assert (contents(folder), reader.call("list")["transfers"]) == (editions[1], [])


def look_first(reader, backup):
    reader.kill()
    put_back(backup, reader.home)
    assert not what_it_does_unconfirmed(reader, seconds=60)
    [revived] = reader.call("home")["transfers"]
    reader.call("remove", id=revived["id"])
    reader.call("confirm_home")


@pytest.mark.parametrize("was_replaced_by", ["this home", "another home"])
def test_a_return_to_an_earlier_edition_may_be_repeated_and_paused(
    world, reader, folder, tmp_path, was_replaced_by
):
    links, to = [edition(world, tmp_path, number)[1] for number in (1, 2)], str(folder.parent)
    other = reader if was_replaced_by == "this home" else SimulatedDaemon(world, tmp_path / "other")
    reader.do("get", link=links[0], to=to)
    for _ in range(2):
        other.do("get", link=links[1], to=to, replace="voices")
        id = reader.call("get", link=links[0], to=to, replace="voices")["id"]
        reader.call("pause", id=id)
        reader.start()
        world.sim.run(5)
        reader.call("resume", id=id)
        world.sim.run_until(lambda id=id: reader.client.transfers[id].is_finished, 120)
        reader.start()
        world.sim.run(5)
        assert contents(folder) == {"edition": b"1"} and reader.call("summary", id=id)["saved"]


def test_a_repair_notices_an_acceptance_that_comes_just_after_its_check(owner, voices, tmp_path):
    intact = shutil.copytree(voices, tmp_path / "intact")
    owner.call("remove", id=owner.do("share", path=voices)["id"])
    checked(owner, voices)
    put(Path(voices), {"tape": b"the corrected transcript"})
    check = confirmed(Library(Home(owner.home)), voices, EVERYTHING)
    options = FixityCheckOptions(accept=True, repair=False)
    FixityCheck(Library(Home(owner.home)), Path(voices), options).verify_and_log()
    source, _ = next(check.repair_attempts())
    repair = check.prepare_repair(source)
    shutil.copytree(intact, repair.scratch / "voices", dirs_exist_ok=True)
    with pytest.raises(StoreError, match="accepted, shared or updated meanwhile"):
        check.finish_repair(source, repair)
    assert Path(voices, "tape").read_bytes() == b"the corrected transcript"


def test_an_empty_folder_is_not_taken_for_the_edition_that_once_replaced_a_download(
    world, reader, folder, tmp_path
):
    (seeder, first), (_, second) = (edition(world, tmp_path, number) for number in (1, 2))
    reader.do("get", link=first, to=str(folder.parent))
    reader.do("get", link=second, to=str(folder.parent), replace="voices")
    shutil.rmtree(folder)
    seeder.kill()
    reader.call("get", link=first, to=str(folder.parent))
    folder.mkdir()
    reader.start()
    seeder.start()
    world.sim.run(200)
    assert contents(folder) == {"edition": b"1"}
