"""Long-running commands whose home's disk is full when they start."""

import errno
import sys

import click
import pytest

from lanternfish.cli import desktop, full_disk
from lanternfish.cli.options import CommonOptions
from lanternfish.daemon.remote import DaemonClient
from lanternfish.runtime import Refused
from lanternfish.runtime.home import Home
from tests.cli.test_volunteer import ON_A_FULL_DISK
from tests.store.rig import put

FILES = {"song": b"la" * 1000}

# The command, with the error that SQLite gives on a real disk when the database took the last inode.
WITHOUT_ROOM_FOR_A_JOURNAL = """
from lanternfish import cli, system
open_database = system.open_sqlite_database
system.open_sqlite_database = lambda path, **options: open_database(path / "journal", **options)
cli.main()
"""


def waited_for_room(running):
    return [wait for wait in running.said("waiting") if wait["stage"] == "disk"]


@pytest.mark.slow
def test_a_daemon_waits_for_room(reader):
    reader.command = [sys.executable, "-c", ON_A_FULL_DISK]
    assert waited_for_room(reader.daemon())


@pytest.mark.slow
def test_a_share_and_a_download_wait_for_room(archivist, reader):
    archivist.command = reader.command = [sys.executable, "-c", ON_A_FULL_DISK]
    share = archivist.start("share", put(archivist.folder / "songs", FILES))
    get = reader.start("get", share.wait_for("sharing")["link"], "--to", reader.folder / "out")
    get.wait_for("saved")
    assert waited_for_room(share) and waited_for_room(get)
    assert reader.has("out/songs") == FILES


@pytest.mark.slow
def test_an_exclusion_is_refused_instead(archivist):
    archivist.command = [sys.executable, "-c", ON_A_FULL_DISK]
    folder = put(archivist.folder / "songs", FILES | {"names": b"private"})
    assert "No space left" in archivist.refusal("share", folder, "--exclude", "names")


@pytest.mark.parametrize(
    ("error", "has_started"),
    [
        (OSError(errno.ENOSPC, "full"), True),
        (OSError(errno.EACCES, "denied"), False),
        (Refused("No."), False),
    ],
)
def test_no_other_failure_starts_a_command_again(tmp_path, monkeypatch, error, has_started):
    def command(common):
        if has_started:
            full_disk.note_that_node_has_started()
        raise error

    monkeypatch.setattr(full_disk.time, "sleep", lambda seconds: pytest.fail("it waited"))
    with click.Context(click.Command("relay")), pytest.raises(type(error)):
        full_disk.waits_for_room(command)(CommonOptions(Home(tmp_path), None, True))


@pytest.mark.slow
def test_leaving_out_hidden_files_is_refused_too(archivist):
    archivist.command = [sys.executable, "-c", ON_A_FULL_DISK]
    share = archivist.start("share", put(archivist.folder / "songs", FILES), "--no-hidden")
    archivist.wait_for(lambda: share.process.poll() or waited_for_room(share))
    assert not waited_for_room(share)


@pytest.mark.slow
def test_open_leaves_no_daemon_waiting_unseen(reader):
    command = [sys.executable, "-c", ON_A_FULL_DISK, "daemon", "--home", str(reader.home)]
    remote = DaemonClient(home := Home(reader.home))
    reader.callback(reader.run, "stop")
    with pytest.raises(Refused, match="No space left"):
        desktop._start_daemon(CommonOptions(home, None, True), remote, command)


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has no control socket yet")
def test_stop_ends_a_daemon_that_waits_for_room(reader):
    reader.command = [sys.executable, "-c", ON_A_FULL_DISK.replace("+ 3", "+ 3600")]
    reader.start("daemon").wait_for("waiting")
    assert reader.ask("stop")["stopped"]


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="SQLite does not say why it cannot open a file")
def test_a_daemon_waits_if_there_is_an_inode_for_its_database_but_none_for_the_journal(reader):
    reader.command = [sys.executable, "-c", WITHOUT_ROOM_FOR_A_JOURNAL]
    reader.start("daemon").wait_for("waiting", lambda wait: wait["stage"] == "disk")
