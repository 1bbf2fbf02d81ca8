"""Long-running commands whose home's disk is full when they start."""

import errno
import sys

import click
import pytest

from lanternfish.cli import full_disk
from lanternfish.cli.options import CommonOptions
from lanternfish.runtime import Refused
from lanternfish.runtime.home import Home
from tests.cli.test_volunteer import ON_A_FULL_DISK
from tests.store.rig import put

FILES = {"song": b"la" * 1000}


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
