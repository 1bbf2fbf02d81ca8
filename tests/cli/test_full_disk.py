"""Long-running commands whose home's disk is full when they start."""

import errno
import io
import json
import subprocess
import sys

import click
import pytest

from lanternfish import system
from lanternfish.cli import desktop, full_disk
from lanternfish.cli.options import CommonOptions
from lanternfish.cli.output import print_event_json
from lanternfish.daemon.remote import DaemonClient
from lanternfish.library.database import Database
from lanternfish.runtime import Refused
from lanternfish.runtime.errors import is_due_to_full_disk
from lanternfish.runtime.home import Home
from tests.cli.conftest import TIMEOUT
from tests.cli.test_volunteer import ON_A_FULL_DISK
from tests.store.rig import put

FILES = {"song": b"la" * 1000}

# The command, with its first attempt failing only after the node's coroutines have been created.
WITHOUT_ROOM_FOR_A_SOCKET = """
import errno
from lanternfish import cli
from lanternfish.cli import full_disk
from lanternfish.daemon import runner

def fail(*arguments):
    raise OSError(errno.ENOSPC, "No space left on device")

def end_attempt(self, server=runner.ControlServer, close=runner.NodeRunner.close):
    runner.ControlServer = server
    close(self)

runner.ControlServer, runner.NodeRunner.close, full_disk.RETRY_S = fail, end_attempt, 0
cli.main()
"""

# The command, on a real disk that gets one more inode each time that the command says that it waits.
WITH_ONE_INODE_AT_A_TIME = """
import itertools, os, subprocess
from lanternfish import cli
from lanternfish.cli import catalogue, daemon, full_disk, output, publishing, transfers
from lanternfish.client import task

disk, inodes = os.path.dirname(os.environ["LANTERNFISH_HOME"]), itertools.count(1)

def mount(*options):
    subprocess.run(["mount", "-t", "tmpfs", "-o", ",".join(options), "none", disk], check=True)

def show(event, now):
    output.print_event_json(event, now)
    if event.get("stage") == "disk":
        mount("remount", f"nr_inodes={next(inodes)}")
    elif event.get("stage") == "announcing":  # The link is stored, and this wait is reported only once.
        mount("remount", "nr_inodes=1000")

mount(f"nr_inodes={next(inodes)}")
full_disk.RETRY_S = task.DISK_RETRY_S = 0.05
for module in catalogue, publishing, daemon, full_disk, transfers:
    module.print_event_json = show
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
def test_stop_ends_a_daemon_that_waits_for_room(reader, newcomer):
    reader.command = [sys.executable, "-c", ON_A_FULL_DISK.replace("+ 3", "+ 3600")]
    daemons = [reader.start("daemon") for _ in range(2)]
    for daemon in daemons:
        daemon.wait_for("waiting")
    assert not newcomer.ask("stop")["stopped"]
    assert reader.ask("status")["waiting_for"] == "disk"
    assert reader.ask("stop")["stopped"]
    assert [daemon.process.wait(TIMEOUT) for daemon in daemons] == [0, 0]
    assert not reader.ask("stop")["stopped"]


@pytest.mark.slow
def test_a_daemon_that_has_found_room_no_longer_counts_as_waiting(reader):
    reader.command = [sys.executable, "-c", WITHOUT_ROOM_FOR_A_SOCKET]
    assert waited_for_room(reader.daemon())
    assert [one.get("waiting_for") for one in reader.ask("status")["running"]] == [None]


@pytest.mark.slow
def test_a_download_that_had_to_start_again_prints_no_warning(archivist, reader):
    reader.command = [sys.executable, "-c", WITHOUT_ROOM_FOR_A_SOCKET]
    done = reader.run("get", archivist.offer("songs", FILES), "--to", "out", "--json")
    assert done.returncode == 0 and '"disk"' in done.stdout and "RuntimeWarning" not in done.stderr


@pytest.mark.slow
@pytest.mark.skipif(sys.platform != "linux", reason="needs a mount namespace")
@pytest.mark.parametrize("goal", ["ready", "sharing", "published"])
def test_a_command_waits_however_many_inodes_it_lacks(archivist, goal):
    (disk := archivist.folder / "disk").mkdir()
    if subprocess.run(["sh", "-c", f'unshare -rm mount -t tmpfs x "{disk}"'], capture_output=True).returncode:
        pytest.skip("mount namespaces are not allowed here")
    archivist.environment["LANTERNFISH_HOME"] = str(disk / "home")
    archivist.command = ["unshare", "-rm", sys.executable, "-c", WITH_ONE_INODE_AT_A_TIME]
    songs = put(archivist.folder / "songs", FILES)
    commands = {
        "ready": ["daemon"],
        "sharing": ["share", songs],
        "published": ["catalogue", "publish", songs, "--title", "Songs"],
    }
    archivist.start(*commands[goal]).wait_for(goal)


def test_a_database_that_cannot_be_opened_for_another_reason_is_not_waited_for(tmp_path, monkeypatch):
    open_database = system.open_sqlite_database
    monkeypatch.setattr(system, "open_sqlite_database", lambda path, **_: open_database(path / "absent"))
    with pytest.raises(OSError, match="unable to open") as raised:
        Database(Home(tmp_path), for_daemon=True).read_snapshot()
    assert not is_due_to_full_disk(raised.value)


@pytest.mark.slow
def test_leaving_out_a_collection_is_refused_too(archivist):
    archivist.command = [sys.executable, "-c", ON_A_FULL_DISK]
    folder = put(archivist.folder / "holdings", {"songs/song": b"la", "private/names": b"names"})
    publish = archivist.start(
        "catalogue", "publish", "--subfolders", folder, "--without", folder / "private", "--title", "Songs"
    )
    archivist.wait_for(lambda: publish.process.poll() or waited_for_room(publish))
    assert not waited_for_room(publish)


@pytest.mark.slow
@pytest.mark.skipif(sys.platform != "linux", reason="needs /dev/full")
def test_a_daemon_waits_and_runs_although_its_output_is_on_the_full_disk(reader):
    redirect = "import os; os.dup2(os.open('/dev/full', os.O_WRONLY), 1)"
    command, reader.command = reader.command, [sys.executable, "-c", redirect + WITHOUT_ROOM_FOR_A_SOCKET]
    daemon = reader.start("daemon")
    reader.command = command
    reader.wait_for(lambda: daemon.process.poll() is not None or reader.run("list").returncode == 0)
    assert daemon.process.poll() is None and reader.ask("list")["transfers"] == []


# The command, with stdout refusing every write while the file `full` exists beside the home.
WITH_OUTPUT_ON_A_FULL_DISK = """
import errno, io, os, pathlib, sys
from lanternfish import cli

full = pathlib.Path(os.environ["LANTERNFISH_HOME"]).with_name("full")

class Output(io.FileIO):
    def write(self, data):
        if full.exists():
            full.with_name("refused").touch()
            raise OSError(errno.ENOSPC, "No space left on device")
        return super().write(data)

sys.stdout = io.TextIOWrapper(io.BufferedWriter(Output(1, "w")))
cli.main()
"""


@pytest.mark.slow
@pytest.mark.parametrize(
    ("command", "result"), [(["share"], "sharing"), (["verify", "--every", "1s"], "checked")]
)
def test_a_long_command_holds_its_output_back_until_there_is_room(reader, command, result):
    reader.command = [sys.executable, "-c", WITH_OUTPUT_ON_A_FULL_DISK]
    (reader.folder / "full").touch()
    running = reader.start(*command, put(reader.folder / "songs", FILES))
    reader.wait_for((reader.folder / "refused").exists)
    (reader.folder / "full").unlink()
    running.wait_for(result)
    assert running.process.poll() is None and not running.said("failed")


@pytest.mark.slow
def test_a_download_whose_result_cannot_be_written_is_saved_but_fails(archivist, reader):
    link = archivist.start("share", put(archivist.folder / "songs", FILES)).wait_for("sharing")["link"]
    reader.command = [sys.executable, "-c", WITH_OUTPUT_ON_A_FULL_DISK]
    (reader.folder / "full").touch()
    assert reader.run("get", link, "--json").returncode != 0
    assert (reader.folder / "songs" / "song").read_bytes() == FILES["song"]


@pytest.mark.slow
@pytest.mark.parametrize("step", ["Home.write_format_version", "FixityLog.append_entry"])
def test_periodic_checks_go_on_after_the_homes_disk_was_full(reader, step):
    program = f"""
import errno
from lanternfish import cli
from lanternfish.archive.fixity_log import FixityLog
from lanternfish.cli import full_disk
from lanternfish.runtime import Home

def fail_twice(*arguments, real={step}, calls=[]):
    calls.append(None)
    if len(calls) <= 2:
        raise OSError(errno.ENOSPC, "No space left on device")
    return real(*arguments)

{step}, full_disk.RETRY_S = fail_twice, 0
cli.main()
"""
    reader.command = [sys.executable, "-c", program]
    running = reader.start("verify", put(reader.folder / "songs", FILES), "--every", "30d")
    running.wait_for("checked")
    assert running.said("waiting")[0]["stage"] == "disk"


@pytest.mark.parametrize("is_buffered", [False, True])
@pytest.mark.parametrize("size", [10, 50_000])
@pytest.mark.parametrize("room", [0, 7])
def test_held_output_is_written_whole_whatever_its_size_and_buffering(monkeypatch, is_buffered, size, room):
    class File(io.RawIOBase):
        def writable(self):
            return True

        def write(self, data):
            if not (part := data[: room - len(written)]):
                raise OSError(errno.ENOSPC, "No space left on device")
            written.extend(part)
            return len(part)

    written, events = bytearray(), [{"event": "checked", "missing": name * size} for name in "ab"]
    stdout = io.TextIOWrapper(io.BufferedWriter(File()) if is_buffered else File(), write_through=True)
    monkeypatch.setattr(sys, "stdout", stdout)
    output = full_disk.PatientOutput(print_event_json)
    for event in events:
        output(event, 0)
    with pytest.raises(OSError, match="No space"):
        output.flush()
    room = 10**6
    output.flush()
    assert [*map(json.loads, written.splitlines())] == events


@pytest.mark.slow
def test_periodic_checks_go_on_after_a_daemon_that_started_later_has_failed_one(reader):
    running = reader.start("verify", put(reader.folder / "songs", FILES), "--every", "1s")
    running.wait_for("checked")
    program = f"""
import errno, os
from lanternfish import cli
from lanternfish.archive.fixity_log import FixityLog

def append_entry(*arguments, real=FixityLog.append_entry):
    if os.path.exists({str(full := reader.folder / "full")!r}):
        raise OSError(errno.ENOSPC, "No space left on device")
    return real(*arguments)

FixityLog.append_entry = append_entry
cli.main()
"""
    full.touch()
    reader.command = [sys.executable, "-c", program]
    reader.daemon()
    reader.wait_for(lambda: running.process.poll() is not None or "No space" in str(running.said("waiting")))
    assert running.process.poll() is None
    checks = len(running.said("checked"))
    full.unlink()
    reader.wait_for(lambda: len(running.said("checked")) > checks)
