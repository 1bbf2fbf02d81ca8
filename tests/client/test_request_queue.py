"""The requests for one download run in order, each with its own terms and its own result."""

import contextlib
import re
import shutil

import pytest

from lanternfish.library import rounds
from lanternfish.manifest import ShareUri
from lanternfish.runtime import Refused
from lanternfish.store import DownloadDestination
from tests.client.test_reconciling import VOICES, voices  # noqa: F401
from tests.client.test_saved_downloads import folder, get  # noqa: F401
from tests.store.rig import contents, put

# ruff: noqa: F811


def outcome(reader, summary):
    return reader.stream("follow", 600, id=summary["id"], round=summary["round"])[-1]


@pytest.mark.parametrize("is_restarted", [False, True])
def test_each_request_is_told_what_it_has_saved(owner, reader, get, folder, is_restarted):
    owner.kill()
    part, whole = reader.call("get", only=["tape"], **get), reader.call("get", **get)
    if is_restarted:
        reader.start()
    owner.start()
    assert "part" not in outcome(reader, whole) and contents(folder) == VOICES
    reader.start()
    assert outcome(reader, part)["part"]["files"] == 1


def test_a_request_that_waits_its_turn_says_so(owner, reader, get):
    owner.kill()
    reader.call("get", only=["tape"], **get)
    stream = reader.run(reader.api.open_stream("follow", {"id": reader.call("get", **get)["id"]}))
    assert re.search(
        "an earlier request.*lanternfish remove", reader.run(stream.wait_for_events())[-1]["cause"]
    )


def test_a_script_that_keeps_retrying_does_not_fill_the_queue(owner, reader, get, monkeypatch):
    monkeypatch.setattr(rounds, "MAX_WAITING_REQUESTS", 1)
    owner.kill()
    asked = [reader.call("get", only=[name], **get)["round"] for name in ["tape", "interviews"] * 3]
    assert asked == asked[:2] * 3 and asked[0] != asked[1]
    with pytest.raises(Refused, match="Too many"):
        reader.call("get", **get)


def test_a_request_for_the_list_of_files_holds_up_no_other(reader, get):
    id = reader.call("get", files=[], seed=True, **get)["id"]
    reader.sim.run_until(lambda: reader.client.transfers[id].manifest)
    assert reader.do("get", **get)["state"] == "saved"


def test_chosen_files_keep_the_terms_of_the_request_for_their_list(reader, get, folder):
    listing = reader.call("get", files=[], seed=True, **get)
    reader.sim.run_until(lambda: reader.client.transfers[listing["id"]].manifest)
    reader.call("choose", id=listing["id"], files=[0])
    last = reader.call("choose", id=listing["id"], files=[2])
    assert [one["wanted"] for one in reader.call("files", id=last["id"])["files"]] == [True, False, True]
    assert outcome(reader, last)["part"]["files"] == len(contents(folder)) == 2
    assert outcome(reader, listing)["part"]["files"] == 1
    assert reader.call("summary", id=last["id"])["state"] == "seeding"


def test_a_failed_request_takes_nothing_from_those_before_it(reader, get, folder):
    reader.do("get", only=["tape"], seed=True, **get)
    put(folder, {"interviews/notes": b"my own notes"})
    with pytest.raises(Refused, match="other data"):
        reader.do("get", **get)
    for name in "tape", "interviews/notes":
        (folder / name).unlink()
    assert reader.do("get", only=["interviews/names.csv"], **get)["state"] == "seeding"
    assert contents(folder).keys() == {"tape", "interviews/names.csv"}


def test_turning_seeding_off_reaches_the_requests_that_wait(owner, reader, get):
    owner.kill()
    reader.call("get", only=["tape"], **get)
    last = reader.call("get", seed=True, **get)
    assert last["seed"]
    reader.call("configure", seed=False)
    owner.start()
    outcome(reader, last)
    assert reader.call("summary", id=last["id"])["state"] == "saved"


def test_another_request_restarts_one_whose_folder_has_gone(reader, get, folder):
    reader.machine.job_seconds = 0.1
    first = reader.call("get", only=["tape"], **get)
    reader.sim.run_until(lambda: reader.client.transfers[first["id"]].resume_data.verified_bytes, step=0.01)
    reader.call("pause", id=first["id"])
    reader.sim.run(5)
    shutil.rmtree(folder.parent)
    reader.do("get", **get)
    assert contents(folder) == VOICES and outcome(reader, first)["event"] == "saved"


def test_no_request_fails_for_want_of_room_in_the_home(owner, reader, get, folder):
    owner.kill()
    first, last = reader.call("get", only=["tape"], **get), reader.call("get", **get)
    reader.full = True
    owner.start()
    reader.sim.run_until(lambda: reader.client.transfers[last["id"]].manifest, 600)
    reader.sim.run(10)
    summary = reader.call("summary", id=last["id"])
    assert not summary["saved"] and summary["waiting"]["stage"] == "disk"
    reader.full = False
    assert outcome(reader, first)["event"] == outcome(reader, last)["event"] == "saved"
    assert contents(folder) == VOICES


def test_nor_does_one_fail_because_another_command_has_the_folder_for_a_while(owner, reader, get, folder):
    owner.kill()
    reader.call("get", only=["interviews"], seed=True, **get)
    last = reader.call("get", only=["tape"], **get)
    reader.kill()
    with contextlib.closing(DownloadDestination(ShareUri.parse(get["link"]), folder.parent)):
        reader.start()
        reader.sim.run(10)
        assert "another Lanternfish command" in reader.call("summary", id=last["id"])["waiting"]["cause"]
    owner.start()
    outcome(reader, last)
    assert contents(folder) == VOICES and reader.call("summary", id=last["id"])["state"] == "seeding"


def test_a_request_that_fails_ahead_of_another_leaves_a_notice_until_the_next(owner, reader, get, folder):
    owner.kill()
    reader.call("get", only=["interviews/notes", "mistyped"], **get)
    reader.call("get", only=["interviews/names.csv"], **get)
    last = reader.call("get", only=["tape"], **get)
    owner.start()
    outcome(reader, last)
    reader.start()
    assert "mistyped" in reader.call("summary", id=last["id"])["notice"]
    assert not reader.do("get", **get)["notice"]
