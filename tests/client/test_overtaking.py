"""A request whose place another has taken is never reported as a success."""

import shutil
from pathlib import Path

import pytest

from lab.rigs.daemon import answering
from lanternfish.client.waits import WAITING_FOR_NETWORK
from lanternfish.runtime import Refused
from tests.client.test_reconciling import served, voices  # noqa: F401
from tests.store.rig import put

# ruff: noqa: F811


@pytest.mark.parametrize("flag", [{"hidden": True}, {"lift_exclusions": True}])
def test_a_request_fails_if_another_for_its_folder_has_cancelled_its_rules(owner, voices, flag):
    owner.do("share", path=str(put(Path(voices), {".htaccess": b"rules"})), exclude=["*.csv"])
    owner.client.set_network_suspended(WAITING_FOR_NETWORK, owner.sim.now)  # This holds up both requests.
    id = answering(lambda code: owner.call("share", path=voices, confirm=code, **flag))["id"]
    answering(lambda code: owner.call("publish", paths=[voices], title="Harbour", confirm=code))
    owner.client.set_network_suspended(None, owner.sim.now)
    with pytest.raises(Refused, match="later request"):
        owner.follow(id)


def test_a_follower_is_not_given_the_result_of_a_different_later_request(owner, voices):
    first = owner.call("share", path=voices, hidden=True)
    owner.do("share", path=voices, hidden=True, all_new_files=True)
    owner.stream("follow", id=first["id"], round=first["round"])
    owner.do("share", path=voices, hidden=False)
    with pytest.raises(Refused, match="later request"):
        owner.stream("follow", id=first["id"], round=first["round"])


def test_a_first_share_that_will_be_tried_again_is_not_reported_as_a_plain_failure(owner, voices):
    owner.machine.job_seconds = 1
    id = owner.call("share", path=voices)["id"]
    away = Path(voices).rename(f"{voices} unplugged")
    with pytest.raises(Refused, match=f"may yet be given out.*lanternfish remove {id}"):
        owner.follow(id)
    away.rename(voices)
    owner.sim.run(200)
    assert "tape" in served(owner)


@pytest.mark.parametrize("method", ["get", "share"])
def test_a_follower_is_not_given_an_earlier_result_by_a_restored_home(
    owner, reader, voices, tmp_path, method
):
    link = owner.do("share", path=voices)["link"]
    mine = put(reader.folder / "letters", {"first": b"first"})
    get = {"link": link, "to": str(reader.folder / "room")}
    reader.do(method, **(get | {"only": ["tape"]} if method == "get" else {"path": str(mine)}))
    reader.client.library.save_resume_data()
    backup = shutil.copy(reader.home / "library.db", tmp_path / "backup")
    put(mine, {"second": b"second"})
    later = reader.call(method, **(get if method == "get" else {"path": str(mine)}))
    reader.kill()
    shutil.copy(backup, reader.home / "library.db")
    reader.start()
    with pytest.raises(Refused, match="no longer has this request"):
        reader.stream("follow", id=later["id"], round=later["round"])


def test_nor_is_it_given_the_result_of_another_request_that_reached_its_round(
    owner, reader, voices, tmp_path
):
    get = {"link": owner.do("share", path=voices)["link"], "to": str(reader.folder / "room")}
    reader.do("get", only=["tape"], **get)
    reader.client.library.save_resume_data()
    backup = shutil.copy(reader.home / "library.db", tmp_path / "backup")
    whole = reader.call("get", **get)
    reader.kill()
    shutil.copy(backup, reader.home / "library.db")
    reader.start()
    reader.call("confirm_home")
    reader.do("get", only=["tape"], **get)
    with pytest.raises(Refused, match="no longer has this request"):
        reader.stream("follow", id=whole["id"], round=whole["round"])


def test_a_mirrors_follower_is_not_given_the_result_of_another_limit(owner, reader, voices):
    mirror = {"link": owner.do("publish", paths=[voices], title="Harbour")["link"], "to": str(reader.folder)}
    first = reader.call("mirror", **mirror)
    reader.call("mirror", disk=1, **mirror)
    with pytest.raises(Refused, match="later request"):
        reader.stream("follow", id=first["id"], round=first["round"])
