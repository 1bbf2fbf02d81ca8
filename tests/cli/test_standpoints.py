"""A command's request has that command's view of the computer, and no other command can hold it up."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from lanternfish.daemon import standpoint
from tests.cli.conftest import TIMEOUT, wait_for
from tests.cli.test_one_node import node_of, running, seeded, share
from tests.cli.ways import Scene, Trial, disk_other_than
from tests.open_bugs import open_bug
from tests.store.rig import put, rot

pytestmark = [pytest.mark.slow, pytest.mark.skipif(sys.platform != "linux", reason="it needs Linux")]
needs_root = pytest.mark.skipif(sys.platform != "linux" or os.geteuid(), reason="it needs root")


# Only the end of the connection can then show that a caller has gone.
WITHOUT_HEARTBEAT = """
from lanternfish.daemon import followers, server
followers.HEARTBEAT_INTERVAL_S = 3600
async def finish(*arguments, real=server.ApiServer._finish):
    await real(*arguments)
    open(gates + "finished", "w").close()
server.ApiServer._finish = finish
"""
COUNTING_CHECKS = """
from lanternfish.client.tasks.fixity_check import FixityCheck
def verify(check, real=FixityCheck.verify):
    with open(gates + "checks", "a") as checks:
        checks.write("!")
    real(check)
FixityCheck.verify = verify
"""


def also_running(trial, code):
    trial.command[2] = trial.command[2].replace("gates, held =", code + "gates, held =")


def start_node(person, kind):
    return person.daemon() if kind == "daemon" else share(person, "first", "--public")


def in_container(person, folder, at):
    person.command = [
        "unshare",
        "-m",
        "sh",
        "-c",
        'mount --bind "$0" "$1" && shift && exec "$@"',
        folder,
        at,
        *person.command,
    ]


@needs_root
@pytest.mark.parametrize("kind", ["command", "daemon"])
def test_a_path_that_leads_the_node_to_other_files_is_refused(archivist, kind):
    start_node(archivist, kind)
    data = put(archivist.folder / "data", {"box/donors": b"private", "whole/inner/donors": b"private"})
    # The node's own use of the folder keeps it from moving to the newcomer.
    archivist.start("share", put(data / "whole/inner/kept", {"file": os.urandom(9)}), "--public").wait_for(
        "sharing"
    )
    link, command = share(archivist, "maps", "--public").link, archivist.command
    in_container(archivist, put(archivist.folder / "own", {"box/poster": b"poster"}), data)
    for argv in (
        ("share", data / "box", "--public"),
        ("get", link, "--to", data / "in"),
        ("verify", data / "box"),
    ):
        assert "finds other files" in archivist.refusal(*argv)
    archivist.command = command
    in_container(archivist, archivist.folder / "own/box", data / "whole/inner")
    assert "finds other files" in archivist.refusal("share", data / "whole", "--public")
    assert archivist.ask("verify", data / "box")["file_count"] == 1
    assert not (data / "in").exists() and seeded(archivist) <= {"first", "maps", "kept"}


@needs_root
def test_a_share_is_not_taken_over_by_a_process_that_finds_other_files(archivist):
    data, command = put(archivist.folder / "data", {"poster": b"poster"}), archivist.command
    sharing = archivist.start("share", data, "--public")
    sharing.wait_for("sharing")
    in_container(archivist, put(archivist.folder / "own", {"poster": b"secret"}), data)
    archivist.daemon()
    archivist.command = command
    assert sharing.process.wait(TIMEOUT) == 1 and not seeded(archivist)


@needs_root
@pytest.mark.parametrize("kind", ["command", "daemon"])
def test_a_command_inside_a_vpn_sends_nothing_outside_it_and_can_still_exclude(archivist, kind):
    start_node(archivist, kind)
    link = share(archivist, "maps", "--public", files={"sheet": os.urandom(99), "names": os.urandom(99)}).link
    archivist.command = ["unshare", "-n", *archivist.command]
    for argv in ("get", link, "--to", archivist.folder / "in"), ("files", link), ("ping", link):
        assert "another network namespace" in archivist.refusal(*argv)
    assert archivist.ask("verify", archivist.folder / "maps", "--no-repair")["intact"]
    assert "another network namespace" in archivist.refusal(
        "share", archivist.folder / "maps", "--public", "--exclude", "names"
    )
    wait_for(lambda: "maps" not in seeded(archivist))


@pytest.mark.parametrize("kind", ["command", "daemon"])
def test_another_release_is_refused(archivist, kind):
    start_node(archivist, kind)
    other = "import lanternfish, runpy; lanternfish.__version__ += '1'; runpy.run_module('lanternfish')"
    archivist.command = [sys.executable, "-c", other.replace("')", "', run_name='__main__')")]
    assert "Another release" in archivist.refusal(
        "verify", put(archivist.folder / "maps", {"sheet": b"sheet"})
    )


@needs_root
def test_the_homes_owner_is_told_at_once_that_root_runs_its_node(archivist):
    share(archivist, "first", "--public")
    as_owner = f"""
import os
from pathlib import Path
from lanternfish.client.limits import Limits
from lanternfish.daemon import api, local
from lanternfish.runtime import Home, Refused
import lanternfish.library.migration
os.chdir({str(archivist.folder)!r}), os.chroot("."), os.setuid(7400)
try:
    local.HomeNode(Home(Path("/home")), "get", Limits(), Refused("offline")).send_request(api.DescribeHome())
except Refused as refusal:
    print(refusal)
"""
    for path in archivist.folder, archivist.home, archivist.home / "run", archivist.home / "format":
        os.chown(path, 7400, 7400)
    done = subprocess.run([sys.executable, "-c", as_owner], capture_output=True, text=True, timeout=TIMEOUT)
    assert "such as root" in done.stdout, done.stderr


def suspend(command):
    command.process.send_signal(signal.SIGTSTP)
    assert os.WIFSTOPPED(os.waitpid(command.process.pid, os.WUNTRACED)[1])


def as_job(person):
    """The system ignores Ctrl-Z in a process group that has no parent to resume it."""
    person.command = [
        sys.executable,
        "-c",
        "import os, sys; os.setpgrp(); os.execv(sys.argv[1], sys.argv[1:])",
        *person.command,
    ]


def test_a_suspended_command_holds_up_no_other(archivist, reader):
    as_job(archivist)
    first = share(archivist, "first")
    suspend(first)
    second, third = share(archivist, "second"), share(archivist, "third")
    suspend(second)
    assert node_of(archivist, third) == third.process.pid
    for one in first, second:
        one.process.send_signal(signal.SIGCONT)
    assert node_of(archivist, first, second, third) == third.process.pid
    reader.ask("get", first.link)
    assert [one.terminate() for one in (first, second, third)] == [0, 0, 0]


def test_a_check_that_is_suspended_goes_on_where_it_was(tmp_path, network_file):
    with Trial(tmp_path / "trial", network_file, {}) as trial:
        put(trial.files / "tapes", {"film": b"film"})
        also_running(trial, COUNTING_CHECKS)
        as_job(trial)
        trial.begin(Scene(("verify", "{files}/tapes")), "reading")
        suspend(trial.caller)
        share(trial, "other")
        trial.caller.process.send_signal(signal.SIGCONT)
        trial.open_gate(waits=False)
        assert trial.caller.process.wait(TIMEOUT) == 0 and len(trial.caller.said("checked")) == 1
        assert (trial.gates / "checks").read_text() == "!"


def test_a_suspended_program_holds_up_no_command(tmp_path, network_file):
    with Trial(tmp_path / "trial", network_file, {}) as trial:
        as_job(trial)
        trial.begin(Scene(("call", "None"), until="returned"), "done")
        suspend(trial.caller)
        share(trial, "other")


def test_pruning_spares_what_a_suspended_command_shares(archivist, reader):
    def publish_and_mirror(*options):
        argv = "catalogue", "publish", papers, "--title", "Papers", "--public", *options
        link = (publisher := archivist.start(*argv)).wait_for("published")["link"]
        mirror = reader.start("catalogue", "mirror", link, "--to", reader.folder / "mirror", "--public")
        mirror.wait_for("mirrored")
        assert mirror.terminate() == publisher.terminate() == 0
        return link

    papers = put(archivist.folder / "papers", {"letter": os.urandom(99)})
    publish_and_mirror()
    [old] = reader.folder.glob("mirror/*/papers")
    put(papers, {"reply": os.urandom(99)})
    prune = "catalogue", "prune", publish_and_mirror("--all-new-files"), "--to", reader.folder / "mirror"
    assert reader.ask(*prune)["copies"]
    as_job(reader)
    (sharing := reader.start("share", old, "--public")).wait_for("sharing")
    suspend(sharing)
    reader.ask(*prune, "--confirm", reader.ask(*prune)["code"])
    assert (old / "letter").exists()


def test_a_daemon_accepts_nothing_for_a_command_that_has_been_killed(tmp_path, network_file):
    with Trial(tmp_path / "trial", network_file, {}) as trial:
        trial.ask("verify", tapes := put(trial.files / "tapes", {"film": b"film"}))
        put(tapes, {"film": b"cut"})
        also_running(trial, WITHOUT_HEARTBEAT)
        trial.daemon()
        trial.begin(Scene(("verify", "{files}/tapes", "--accept")), "reading")
        trial.caller.kill()
        wait_for(lambda: (trial.gates / "finished").exists(), 30)
        trial.open_gate(waits=True)
        assert trial.run("verify", tapes, "--no-repair").returncode == 1


@needs_root
def test_a_command_takes_the_node_from_one_that_cannot_serve_it(archivist):
    data, command = put(archivist.folder / "data", {"box/poster": b"poster"}), archivist.command
    in_container(archivist, put(archivist.folder / "own", {"box/donors": b"private"}), data)
    first = share(archivist, "first", "--public")
    archivist.command = command
    (second := archivist.start("share", data / "box", "--public")).wait_for("sharing")
    assert node_of(archivist, first, second) == second.process.pid
    wait_for(lambda: seeded(archivist) == {"first", "box"})


def test_a_folder_that_is_made_between_two_looks_is_the_same_folder(tmp_path):
    paths, here = {str(tmp_path / "new/inner"): True}, standpoint.Standpoint.here()
    before = standpoint.look_at(paths)
    (tmp_path / "new/inner").mkdir(parents=True)
    standpoint.require_same_files(here, here, paths, before, standpoint.look_at(paths))


@pytest.fixture
def freezer(tmp_path):
    """Yields a folder on a disk of its own, and a function that makes every write to that disk hang."""
    if not (shutil.which("mkfs.ext4") and shutil.which("fsfreeze")):
        pytest.skip("it needs mkfs.ext4 and fsfreeze")
    (disk := tmp_path / "usb").mkdir()
    with open(tmp_path / "usb.img", "wb") as image:
        image.truncate(100 << 20)
    subprocess.run(["mkfs.ext4", "-q", image.name], check=True)
    if subprocess.run(["mount", "-o", "loop", image.name, disk], check=False).returncode:
        pytest.skip("it needs a loop device")
    try:
        yield disk, lambda: subprocess.run(["fsfreeze", "-f", disk], check=True)
    finally:
        subprocess.run(["fsfreeze", "-u", disk], check=False, capture_output=True)
        subprocess.run(["umount", "-l", disk], check=True)


def node_pid(person):
    return next((one.get("node_pid") for one in running(person)), None)


def hung_download(person, link, freezer):
    get = person.start("get", link, "--to", freezer[0], "--download-limit", "300kB/s")
    get.wait_for("progress", lambda event: event["verified_bytes"])
    freezer[1]()
    tasks = Path(f"/proc/{wait_for(lambda: node_pid(person))}/task")
    wait_for(lambda: any(state_of(one) == "D" for one in tasks.iterdir()))
    get.wait_for("waiting", lambda event: event["stage"] == "disk")
    return get


def state_of(task):
    try:
        return (task / "stat").read_text().rpartition(")")[2].split()[0]
    except OSError:
        return None


@needs_root
def test_a_command_ends_although_another_ones_disk_hangs(archivist, reader, freezer):
    film = share(archivist, "film", "--public", files={"reel": os.urandom(30_000_000)})
    first = share(reader, "first", "--public")
    hung_download(reader, film.link, freezer)
    assert first.terminate() == 0
    reader.ask("get", share(archivist, "maps", "--public").link)


@needs_root
def test_a_command_that_is_killed_while_its_disk_hangs_leaves_the_node(archivist, reader, freezer):
    film = share(archivist, "film", "--public", files={"reel": os.urandom(30_000_000)})
    get = hung_download(reader, film.link, freezer)
    (ping := reader.start("ping", film.link)).wait_for("pong")
    get.process.kill()
    wait_for(lambda: node_pid(reader) == ping.process.pid)
    reader.ask("get", share(archivist, "maps", "--public").link)


def test_a_keeper_ends_with_the_last_command(archivist):
    if not (disk := disk_other_than(archivist.folder)):
        pytest.skip("it needs a second disk")
    first = share(archivist, "first")
    with tempfile.TemporaryDirectory(dir=disk) as far:
        second = archivist.start("share", put(Path(far, "second"), {"file": os.urandom(99)}))
        second.wait_for("sharing")
        wait_for(lambda: node_of(archivist, first, second) not in (first.process.pid, second.process.pid))
        keeper = node_of(archivist, first, second)
        assert first.terminate() == 0
        wait_for(lambda: seeded(archivist) == {"second"})
        assert second.terminate() == 0
    wait_for(lambda: state_of(Path(f"/proc/{keeper}")) in (None, "Z"))


@pytest.mark.parametrize("argv", [["share"], ["catalogue", "publish", "--title", "Tapes"]], ids=" ".join)
def test_a_service_that_waits_for_a_repair_still_waits_after_a_takeover(archivist, argv):
    tapes = put(archivist.folder / "tapes", {"reel": (reel := os.urandom(9000)), "notes": b"notes"})
    success = "sharing" if argv == ["share"] else "published"
    (earlier := archivist.start(*argv, tapes, "--public")).wait_for(success)
    earlier.kill()
    rot(tapes / "reel")
    assert archivist.run("verify", tapes, "--no-repair").returncode == 1
    first, service = share(archivist, "first", "--public"), archivist.start(*argv, tapes, "--public")
    service.wait_for("waiting", lambda event: event["stage"] == "damaged")
    waits = len(service.said("waiting"))
    first.terminate()
    node_of(archivist, service)
    wait_for(
        lambda: (
            service.said(success) or "damaged" in [one["stage"] for one in service.said("waiting")[waits:]]
        )
    )
    assert not service.said(success)
    (tapes / "reel").write_bytes(reel)
    service.wait_for(success)


def test_a_daemon_goes_on_while_nobody_reads_its_output(archivist):
    import fcntl

    argv = [*archivist.command, "daemon", "--json"]
    with subprocess.Popen(argv, env=archivist.environment, stdout=subprocess.PIPE) as daemon:
        try:
            assert any(json.loads(line)["event"] == "ready" for line in daemon.stdout)
            fcntl.fcntl(daemon.stdout, fcntl.F_SETPIPE_SZ, 4096)
            folders = [put(archivist.folder / f"{n}{'o' * 200}", {"file": os.urandom(9)}) for n in range(20)]
            archivist.ask("share", *folders, "--public")
            daemon.terminate()
            assert daemon.wait(TIMEOUT) == 0
        finally:
            daemon.kill()


@open_bug("hung_disk_of_one_command_holds_the_others")
def test_a_command_that_is_hashing_does_no_work_on_another_ones_disk(tmp_path, network_file):
    if not (disk := disk_other_than(tmp_path)):
        pytest.skip("it needs a second disk")
    with Trial(tmp_path / "trial", network_file, {}) as trial, tempfile.TemporaryDirectory(dir=disk) as far:
        put(trial.files / "tapes", {"film": b"film"})
        trial.begin(Scene(("share", "{files}/tapes", "--public")), "reading")
        guest = trial.start("share", put(Path(far, "maps"), {"sheet": os.urandom(99)}), "--public")
        guest.wait_for("sharing")
        assert node_of(trial, trial.caller, guest) != trial.caller.process.pid


@open_bug("takeover_makes_a_damaged_share_report_success")
def test_a_share_is_taken_over_although_a_file_has_come_while_it_was_hashed(tmp_path, network_file):
    with Trial(tmp_path / "trial", network_file, {}) as trial:
        first, tapes = share(trial, "first", "--public"), put(trial.files / "tapes", {"film": b"film"})
        trial.begin(Scene(("share", "{files}/tapes", "--public")), "reading")
        put(tapes, {"later": b"later"})
        first.kill()
        trial.caller.wait_for("sharing")
