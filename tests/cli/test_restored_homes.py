"""A restored home, and one on an unfit disk, as their owners meet them at the terminal and in the page."""

import contextlib
import errno
import os
import shutil
import socket
import stat
import sys
import time

import pytest
from playwright.sync_api import expect

from lanternfish.runtime import ControlServer, Home, Refused, control_socket
from tests.cli.browser import click, page, visit  # noqa: F401
from tests.cli.conftest import TIMEOUT
from tests.client.restoring import copy_of, put_back
from tests.store.rig import put

# ruff: noqa: F811


def restore(person):
    put_back(copy_of(person.home, person.folder / "backup"), person.home)


@pytest.mark.slow
def test_a_service_in_a_restored_home_waits_and_goes_on_once_the_home_is_confirmed(archivist):
    folder = put(archivist.folder / "voices", {"tape": b"tape", "names.csv": b"names"})
    link = (first := archivist.start("share", folder, "--exclude", "*.csv")).wait_for("sharing")["link"]
    first.kill()
    assert archivist.ask("home", "show")["confirmed"]
    restore(archivist)
    service = archivist.start("share", folder, "--exclude", "*.csv")
    assert (
        "lanternfish home confirm" in service.wait_for("waiting", lambda one: one["stage"] == "home")["cause"]
    )
    assert "home confirm" in archivist.refusal("files", link)
    assert "lanternfish home confirm" in archivist.run("doctor").stdout
    assert not service.said("sharing")
    confirmed = archivist.run("home", "confirm")
    assert confirmed.returncode == 0 and f"Excluded from {folder}: *.csv" in confirmed.stdout
    assert service.wait_for("sharing")["link"] == link
    assert "needs no confirmation" in archivist.run("home", "confirm").stderr


@pytest.mark.slow
def test_the_page_shows_what_a_restored_home_holds_and_confirms_it(archivist, page):
    daemon = archivist.daemon()
    folder = put(archivist.folder / "voices", {"tape": b"tape", "private [1].txt": b"me"})
    archivist.ask("share", folder, "--exclude", "//private [[]1].txt")
    daemon.kill()
    restore(archivist)
    visit(page, archivist)
    assert "voices: private [1].txt" in page.locator("#unconfirmed").inner_text()
    expect(page.locator("#unconfirmed")).to_contain_text(str(archivist.folder / "voices"))
    archivist.transfer(state="waiting")
    click(page, "Confirm and go on")
    expect(page.locator("#unconfirmed")).to_have_count(0)
    archivist.transfer(state="seeding")


def test_there_is_nothing_to_confirm_in_a_mistyped_home(newcomer):
    assert "no home" in newcomer.refusal("home", "confirm") and not newcomer.home.exists()


@pytest.mark.skipif(not hasattr(socket, "AF_UNIX"), reason="Windows keeps no socket in the home")
@pytest.mark.parametrize("number", [errno.EIO, errno.EPERM, errno.EOPNOTSUPP])
def test_a_disk_that_cannot_hold_a_socket_is_named_as_unfit_for_a_home(tmp_path, monkeypatch, number):
    def bind(*_):
        raise OSError(number, "as on exFAT")

    monkeypatch.setattr(socket.socket, "bind", bind)
    with pytest.raises(Refused, match=r"The home .* cannot hold the socket.*--home"):
        ControlServer(Home(tmp_path), "get", lambda *_: None)


@pytest.mark.skipif(sys.platform == "win32", reason="uses a Unix socket")
def test_stop_finds_a_daemon_whose_socket_a_backup_has_replaced(reader):
    daemon = reader.daemon()
    (path := reader.home / "run/daemon.sock").unlink()
    with contextlib.suppress(FileExistsError):  # The daemon may have been quicker.
        os.mknod(path, stat.S_IFSOCK | 0o600)
    assert reader.ask("stop") == {"stopped": True}
    assert daemon.process.wait(TIMEOUT) == 0


@pytest.mark.skipif(sys.platform == "win32", reason="renames a folder that is in use")
def test_the_daemon_of_a_home_that_was_set_aside_stays_out_of_a_new_one(tmp_path, monkeypatch):
    monkeypatch.setattr(control_socket, "SOCKET_CHECK_INTERVAL_S", 0.01)
    with contextlib.closing(ControlServer(home := Home(tmp_path / "home"), "daemon", lambda *_: None)):
        old = Home(home.path.rename(tmp_path / "old"))
        home.ensure_folder("run")
        time.sleep(0.3)
        assert [*map(control_socket.is_daemon_listening, (old, home))] == [True, False]


@pytest.mark.skipif(sys.platform == "win32", reason="deletes a folder that is in use")
def test_a_daemon_whose_home_is_deleted_and_restored_can_be_stopped(reader):
    daemon = reader.daemon()
    shutil.rmtree(reader.home / "run")
    (reader.home / "run").mkdir(0o700)
    reader.run("stop")
    assert daemon.process.wait(3) == 0
