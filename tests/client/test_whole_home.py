"""A daemon and the commands beside it get one answer to each question about their home."""

import errno
from functools import partial
from pathlib import Path
from unittest.mock import Mock

import pytest

from lanternfish.client.client import Client
from lanternfish.client.limits import Limits
from lanternfish.client.permit import PERMIT_LIFETIME_S
from lanternfish.client.tasks.verify import inspect
from lanternfish.daemon.reading_room import ReadingRoom
from lanternfish.library.database import Database
from lanternfish.library.library import Library
from lanternfish.library.requests import DownloadRequest, FixityCheckOptions, ShareRequest
from lanternfish.runtime import Home
from lanternfish.store import LocalDisk
from tests.client.test_hung_disks import Hung, share
from tests.client.test_hung_disks import hang as hang
from tests.client.test_reconciling import served
from tests.client.test_tidy_mirrors import files_in
from tests.client.test_tidy_mirrors import mirror as mirror
from tests.daemon.test_reading_room import follow, listed, publish
from tests.store.rig import put, rot


def command_beside(daemon):
    own = daemon.client
    client = Client(own.host, own.network, Library(Home(daemon.home)), Limits(), daemon.sim.now, own.node)
    daemon.sim.listeners.append(
        lambda machine, report: machine is daemon.machine and client.handle_node_event(report, daemon.sim.now)
    )
    return client


def test_pruning_spares_a_copy_that_a_command_shares(reader, mirror):
    code = reader.call("prune", **mirror)["code"]
    [old] = {path.parent for path in reader.folder.glob("mirror/*/papers/names")}
    reader.run(command_beside(reader).add_transfer(ShareRequest(str(old))))
    shown = reader.call("prune", **mirror)
    assert shown["code"] != code and not reader.call("prune", **mirror, confirm=shown["code"])["deleted"]
    assert files_in(reader) == ["names", "notes", "tape", "tape"]


def test_an_idle_command_does_not_keep_a_limit_that_was_lifted(owner):
    owner.call("configure", download_limit=50_000, monthly_limit=5_000_000)
    command_beside(owner)
    owner.sim.run(1)
    assert owner.client.node.limits == Limits(None, 50_000, 5_000_000)
    owner.call("configure", download_limit=None, monthly_limit=None)
    assert owner.client.node.limits == Limits()


def test_a_repair_pauses_another_commands_download(owner, reader):
    link, command = share(owner, "maps")["link"], command_beside(reader)
    task, _ = reader.run(command.add_transfer(DownloadRequest(link, str(reader.folder), seed=True)))
    with reader.client.paused_for_repair(link):
        assert command.wait_reason(task, reader.sim.now).stage == "repair"
    reader.sim.run_until(lambda: task.goal_reached, 60)


def test_a_repair_that_waits_for_a_seeder_holds_up_no_other_commands_check(owner, reader):
    maps = Path(reader.do("get", link=share(owner, "maps")["link"], to=str(reader.folder))["saved"])
    owner.kill()
    rot(maps / "tape")
    reader.call("verify", paths=[str(maps)])
    reader.sim.run_until(lambda: reader.client.repairing, 60)
    check = command_beside(reader).start_one_shot(
        partial(inspect, maps, FixityCheckOptions(repair=False)), None
    )
    reader.sim.run_until(lambda: check.is_finished, 10)


def test_an_exclusion_takes_effect_while_a_download_is_resumed_on_a_hung_disk(
    owner, reader, hang, monkeypatch
):
    id = owner.call("get", link=share(reader, "films")["link"], to=str(owner.folder / "nas"))["id"]
    owner.call("pause", id=id)
    letters = str(put(owner.folder / "letters", {"letter": b"letter", "names": b"names"}))
    owner.do("share", path=letters)
    monkeypatch.setattr("lanternfish.library.library.has_staging_folder", Mock(side_effect=Hung))
    owner.client.host.spawn(owner.api.handle_request("resume", {"id": id}), print)
    owner.sim.run(2)
    Library(Home(owner.home)).accept_requests(ShareRequest(letters, exclude=("names",)))
    owner.sim.run(2)
    assert "names" not in served(owner)
    owner.do("share", path=letters)


@pytest.mark.parametrize("fault", [OSError(errno.EIO, "Input/output error"), Hung()], ids=["fails", "hangs"])
def test_nothing_is_served_while_the_exclusions_cannot_be_read(owner, reader, hang, monkeypatch, fault):
    def read(database):
        if database.home.path == owner.home:
            raise fault
        return real(database)

    link, real = share(owner, "maps")["link"], Database.read_snapshot
    with monkeypatch.context() as faulty:
        faulty.setattr(Database, "read_snapshot", read)
        owner.sim.run(PERMIT_LIFETIME_S)
        id = reader.call("get", link=link, to=str(reader.folder))["id"]
        owner.sim.run(30)
    assert not reader.call("summary", id=id)["saved"]
    assert sum("nothing is served" in event.get("cause", "") for event in owner.events) == 1
    if isinstance(fault, OSError):
        reader.follow(id)


def test_a_gateway_offers_nothing_while_the_exclusions_cannot_be_read(owner, reader, monkeypatch):
    follow(reader, publish(owner)[0])
    room = ReadingRoom(reader.api, reader.client)
    reader.sim.run(30)
    assert listed(reader, room)
    monkeypatch.setattr(reader.client.library, "reload_from_database", Mock(side_effect=OSError))
    reader.sim.run(PERMIT_LIFETIME_S + 1)
    assert not listed(reader, room)


def test_a_check_of_a_mirrors_failing_disk_fails_by_itself(reader, mirror, monkeypatch):
    def stat(disk, path):
        if path.is_relative_to(mirror["to"]):
            raise OSError(errno.ENOTCONN, "Transport endpoint is not connected")
        return real(disk, path)

    real, copy = LocalDisk.stat, next(reader.folder.glob("mirror/*/papers"))
    monkeypatch.setattr(LocalDisk, "stat", stat)
    reader.call("verify", paths=[str(copy)], every=60)
    reader.sim.run(5)
    assert "not connected" in (reader.home / "fixity.log").read_text()
