"""The daemon and the commands that use it, as real processes on a real network."""

import dataclasses
import os
import time

import pytest
from msgspec.structs import replace

from lanternfish.client.download_queue import MAX_ACTIVE_DOWNLOADS
from lanternfish.client.tasks.claiming import MISSING_DISK_RETRY_S
from lanternfish.library.database import Database
from lanternfish.manifest import ShareUri
from lanternfish.runtime import Refused, call_api_method
from lanternfish.runtime.disks import remember_mount_point
from lanternfish.runtime.home import Home
from lanternfish.store import mount_point, mounts

pytestmark = pytest.mark.slow


@pytest.fixture
def link(archivist):
    return archivist.offer("talks", {"long.wav": os.urandom(4_000_000), "short.wav": os.urandom(300_000)})


def call(person, method, **params):
    return call_api_method(person.home / "run" / "daemon.sock", method, params)


def stored_choices(person):
    return dataclasses.replace(Database(Home(person.home), for_daemon=True).read_snapshot(), resume_data={})


def test_share_and_get_hand_over_to_daemons_and_both_carry_on_after_a_crash(reader, archivist):
    (archivist.folder / "tape").write_bytes(content := os.urandom(4_000_000))
    daemons = [archivist.daemon(), reader.daemon("--download-limit", "2Mbit")]
    link = archivist.ask("share", "tape")["link"]
    directory_client = reader.start("get", link, "--to", reader.folder)
    before = directory_client.wait_for("progress", lambda event: event["verified_bytes"])["verified_bytes"]
    for daemon in daemons:
        daemon.kill()
    directory_client.wait_for("waiting", lambda event: event["stage"] == "daemon")
    archivist.daemon()
    reader.daemon()
    assert directory_client.process.wait() == 0
    progress = [event["verified_bytes"] for event in directory_client.said("progress")]
    assert before < len(content)
    assert progress == sorted(progress)
    assert (reader.folder / "tape").read_bytes() == content
    assert reader.transfer(name="tape")["state"] == "saved"
    assert archivist.transfer(name="tape")["state"] == "seeding"


def test_a_pause_outlasts_a_restart(reader, archivist, link):
    daemon = reader.daemon("--download-limit", "2Mbit")
    id = reader.ask("get", link, "--detach")["id"]
    reader.transfer(verified_bytes=bool)
    paused = reader.ask("pause", "talks")
    daemon.kill()
    reader.daemon()
    assert reader.transfer(id=id) == paused
    assert paused["state"] == "paused"
    assert "paused" in reader.run("list").stdout
    reader.ask("resume", id)
    reader.transfer(state="saved")
    assert reader.has("talks") == archivist.has("talks")
    reader.ask("remove", id, "--discard")
    assert reader.ask("list")["transfers"] == []
    assert reader.has("talks") == archivist.has("talks")


def test_pausing_and_resuming_in_a_hurry_does_no_harm(reader, archivist, link):
    reader.daemon()
    id = reader.ask("get", link, "--detach")["id"]
    for _ in range(30):
        call(reader, "pause", id=id)
        call(reader, "show", id=id)
        call(reader, "resume", id=id)
    assert reader.transfer(state=lambda state: state in ("saved", "failed"))["error"] is None
    assert reader.has("talks") == archivist.has("talks")


def test_unfinished_data_is_deleted_only_on_request(reader, link):
    daemon = reader.daemon("--download-limit", "2Mbit")
    for options in (), ("--discard",):
        assert bool(reader.has("out")) == bool(options)
        reader.ask("get", link, "--to", "out", "--detach")
        reader.transfer(verified_bytes=bool)
        reader.ask("remove", "talks", *options)
    assert daemon.terminate() == 0
    assert reader.has("out") == {}


def test_asking_again_widens_the_choice(reader, archivist, link):
    reader.daemon()
    reader.ask("get", link, "--only", "short.wav")
    assert list(reader.has("talks")) == ["short.wav"]
    reader.ask("get", link, "--only", "long.wav")
    assert reader.has("talks") == archivist.has("talks")
    assert len(reader.ask("list")["transfers"]) == 1


def test_the_monthly_limit_holds_across_a_restart_until_it_is_raised(reader, archivist, link):
    limits = "--download-limit", "4Mbit", "--monthly-limit", "1MB"
    daemon = reader.daemon(*limits)
    reader.ask("get", link, "--detach")
    wait_reason = reader.transfer(state="waiting")
    assert wait_reason["waiting"]["stage"] == "monthly limit"
    assert wait_reason["verified_bytes"] < 4_000_000
    assert daemon.terminate() == 0
    daemon = reader.daemon(*limits)
    assert reader.transfer()["state"] == "waiting"
    assert daemon.terminate() == 0
    reader.daemon("--monthly-limit", "1GB")
    reader.transfer(state="saved")
    assert reader.has("talks") == archivist.has("talks")


def test_circuits_are_kept_ready_only_around_downloads(reader, link):
    reader.daemon()
    # This lets some time pass, and shows that `doctor` can run beside the daemon.
    assert reader.run("doctor").returncode == 0
    assert not reader.ask("status")["circuits_ready"]
    reader.ask("get", link)
    assert reader.wait_for(lambda: reader.ask("status")["circuits_ready"])


def test_a_download_whose_disk_has_gone_is_not_begun_again(reader, link):
    daemon = reader.daemon("--download-limit", "2Mbit")
    reader.ask("get", link, "--to", "disk", "--detach")
    reader.transfer(verified_bytes=bool)
    daemon.terminate()
    (reader.folder / "disk").rename(reader.folder / "away")
    reader.daemon()
    assert "reconnect its disk" in reader.transfer(waiting=is_for_the_disk)["waiting"]["cause"]
    assert not (reader.folder / "disk").exists()
    (reader.folder / "away").rename(reader.folder / "disk")
    reader.transfer(state="saved")


def is_for_the_disk(waiting):
    return waiting and waiting["stage"] == "disk"


@pytest.mark.parametrize("restart", [False, True])
@pytest.mark.parametrize("command", ["resume", "get"])
def test_a_download_whose_folder_was_emptied_begins_again_when_asked(reader, link, command, restart):
    daemon = reader.daemon("--download-limit", "4Mbit")
    get = "get", link, "--to", "out", "--detach"
    reader.ask(*get)
    reader.transfer(verified_bytes=bool)
    if restart:
        daemon.terminate()
    (reader.folder / "out").rename(reader.folder / "trash")
    (reader.folder / "out").mkdir()
    if restart:
        reader.daemon()
    reader.transfer(waiting=is_for_the_disk)
    assert not os.listdir(reader.folder / "out")
    reader.ask(*(get if command == "get" else ("resume", "talks")))
    reader.transfer(state="saved")
    assert (reader.folder / "out/talks/long.wav").stat().st_size == 4_000_000


def test_not_even_when_asked_does_it_begin_under_a_bare_mount_point(reader, link):
    daemon = reader.daemon("--download-limit", "2Mbit")
    reader.ask("get", link, "--to", "usb", "--detach")
    before = reader.transfer(verified_bytes=bool)["verified_bytes"]
    daemon.terminate()
    # Reproduce the state that remains after a disk mounted at this path has been unmounted.
    (point := reader.folder / "usb").rename(reader.folder / "away")
    point.mkdir()
    with Database(Home(reader.home), for_daemon=True).transaction() as draft:
        [(id, resume_data)] = draft.resume_data.items()
        assert resume_data.mount == mount_point(point)
        draft.resume_data[id] = replace(resume_data, mount=str(point))
    reader.daemon()
    reader.transfer(waiting=is_for_the_disk)
    reader.ask("resume", "talks")
    time.sleep(2 * MISSING_DISK_RETRY_S)
    assert reader.transfer(waiting=is_for_the_disk)["verified_bytes"] >= before
    assert not os.listdir(point)
    (reader.folder / "away").rename(point)
    reader.transfer(state="saved")


def test_nor_does_a_get_that_works_alone_begin_where_its_disk_was(reader, link, monkeypatch):
    (point := reader.folder / "usb").mkdir()
    with monkeypatch.context() as mounted:
        mounted.setattr(mounts, "_listed", lambda: {str(point)})
        remember_mount_point(Home(reader.home), point)
    get = reader.start("get", link, "--to", point / "archive")
    assert str(point) in get.wait_for("waiting", is_for_the_disk)["cause"]
    assert not os.listdir(point)
    (point / "lost+found").mkdir()
    get.wait_for("saved")


def test_bad_requests_are_refused_and_change_nothing(reader, archivist, link):
    reader.daemon()
    id = call(reader, "get", link=link, to=str(reader.folder), files=[])["id"]
    reader.transfer(state="choosing")
    (reader.folder / "file").touch()
    before = stored_choices(reader)
    for method, params in [
        ("explode", {}),
        ("list", {"colour": "red"}),
        ("get", {"link": "lanternfish:abc", "to": "/tmp"}),
        ("get", {"link": link, "to": "relative"}),
        ("get", {"link": link, "to": "/\0"}),
        ("get", {"link": link, "to": "/\ud800"}),
        ("get", {"link": link, "to": str(reader.folder / "elsewhere")}),
        ("get", {"link": link, "to": str(reader.folder), "circuits": 65}),
        ("share", {"path": str(reader.folder / "missing")}),
        ("share", {"path": str(reader.folder)}),  # This folder contains the home, so it must not be shared.
        ("share", {"path": str(reader.home / "library.db")}),
        ("choose", {"id": id, "files": [2]}),
        ("choose", {"id": id, "files": [-1]}),
        ("choose", {"id": id, "files": []}),
        ("pause", {"id": "nothing"}),
        ("remove", {"id": 7}),
    ]:
        with pytest.raises(Refused):
            call(reader, method, **params)
    assert stored_choices(reader) == before
    assert "already running" in reader.refusal("daemon")
    assert "to the daemon" in reader.refusal("get", link, "--download-limit", "1Mbit")
    assert reader.transfer(id=id)["state"] == "choosing"


@pytest.mark.parametrize("with_daemon", [False, True])
def test_getting_again_leaves_an_edited_file_and_a_repair_says_where_it_went(reader, link, with_daemon):
    if with_daemon:
        reader.daemon()
    reader.ask("get", link)
    original = reader.has("talks")
    (reader.folder / "talks/short.wav").write_bytes(edit := bytes(300_000))
    again = reader.run("get", link)
    assert again.returncode == 1 and "short.wav has changed" in again.stderr
    assert reader.has("talks") == original | {"short.wav": edit}
    repair = reader.run(*reader.confirmation(reader.folder / "talks", "short.wav"))
    [kept] = reader.folder.glob(".lanternfish/replaced/*/talks/short.wav")
    assert repair.returncode == 0
    assert str(kept.parent.parent) in repair.stdout
    assert kept.read_bytes() == edit
    assert reader.has("talks") == original


def test_many_downloads_take_turns(reader, link):
    reader.daemon()
    lost = [str(ShareUri(os.urandom(32), 100)) for _ in range(MAX_ACTIVE_DOWNLOADS)]
    ids = [call(reader, "get", link=each, to=str(reader.folder))["id"] for each in lost]
    last = call(reader, "get", link=link, to=str(reader.folder))
    assert (last["state"], last["waiting"]["stage"]) == ("waiting", "queue")
    call(reader, "remove", id=ids[0])
    reader.transfer(id=last["id"], state="saved")


def test_sharing_again_after_a_change_gives_the_new_link(reader, archivist):
    (archivist.folder / "note").write_bytes(b"first draft")
    archivist.daemon()
    first = archivist.ask("share", "note")["link"]
    assert archivist.ask("share", "note")["link"] == first
    (archivist.folder / "note").write_bytes(b"second draft")
    second = archivist.ask("share", "note")["link"]
    assert second != first
    assert "new link" in archivist.transfer(name="note")["notice"]
    reader.ask("get", second)
    assert (reader.folder / "note").read_bytes() == b"second draft"


def test_commands_beside_the_daemon_keep_to_its_limits(reader, archivist):
    (tape := archivist.folder / "tape").write_bytes(content := os.urandom(4_000_000))
    catalogue = archivist.start("catalogue", "publish", tape, "--title", "Tapes").wait_for("published")[
        "link"
    ]
    daemon = reader.daemon("--download-limit", "2Mbit", "--monthly-limit", "2MB")
    mirror = reader.start("catalogue", "mirror", catalogue, "--to", reader.folder / "mirror")
    mirror.wait_for("waiting", lambda event: event["stage"] == "monthly limit")
    assert not mirror.said("mirrored")
    assert mirror.terminate() == 1

    (copy := reader.folder / "tape").write_bytes(content)
    reader.ask("verify", copy)
    copy.write_bytes(b"")
    repair = reader.confirmation(copy, "tape")
    assert "--monthly-limit" in reader.run(*repair).stdout
    assert "--monthly-limit" in reader.refusal("catalogue", "update")
    assert daemon.terminate() == 0
    assert reader.ask(*repair)["event"] == "repaired"
