"""The commands and programs of a home share one node, and carry on when its process ends or stops."""

import json
import os
import signal
import subprocess
import sys
from subprocess import PIPE

import pytest

from lanternfish.api import Lanternfish
from lanternfish.runtime import Home, running_command_statuses
from tests.cli.conftest import Person, wait_for
from tests.store.rig import put

pytestmark = pytest.mark.slow

# Runs the command, and notes the first hop of each circuit. SIGUSR1 makes the node's event loop hang.
WATCHED = """
import os, runpy, signal, threading
from lanternfish.daemon.runner import NodeRunner
from lanternfish.onion.circuits import CircuitManager
from lanternfish.rendezvous.messages import ServiceRequest

def build(self, path, asked, *rest, real=CircuitManager.build, **more):
    kind = "join" if asked[:1] == bytes([ServiceRequest.JOIN]) and len(path) == 1 else "other"
    with open(os.environ["LANTERNFISH_HOME"] + ".hops", "a") as hops:
        print(kind, path[0].address[1], os.getpid(), file=hops)
    return real(self, path, asked, *rest, **more)

def begin(self, home, driver, *rest, real=NodeRunner.__init__):
    drivers.append(driver)
    real(self, home, driver, *rest)

drivers, CircuitManager.build, NodeRunner.__init__ = [], build, begin
signal.signal(signal.SIGUSR1, lambda *_: drivers[-1].call_soon_threadsafe(lambda _: threading.Event().wait()))
runpy.run_module("lanternfish", run_name="__main__")
"""


def first_hops(person):
    path = person.folder / "home.hops"
    return [line.split() for line in path.read_text().splitlines()] if path.exists() else []


def running(person):
    return running_command_statuses(Home(person.home))


def node_of(person, *commands):
    """Waits until exactly these commands have sessions, and returns the process of their node."""
    pids = {one.process.pid for one in commands}
    found = wait_for(lambda: (now := running(person)) and {one.get("pid") for one in now} == pids and now)
    [pid] = {one.get("node_pid", one["pid"]) for one in found}
    return pid


def seeded(person):
    return {share["name"] for one in running(person) for share in one.get("shares", ())}


def share(person, name, *options, files=None):
    folder = put(person.folder / name, files or {"file": os.urandom(1000)})
    command = person.start("share", folder, *options)
    command.link = command.wait_for("sharing")["link"]
    return command


def is_node_wait(event):
    return event["stage"] == "node"


@pytest.mark.parametrize("fate", ["killed", "paused", "hung", "relieved by a daemon"])
def test_no_relay_is_next_to_both_ends_across_a_takeover(reader, archivist, fate):
    reader.command = archivist.command = [sys.executable, "-c", WATCHED]
    maps = share(archivist, "maps", "--public", files={"sheet": os.urandom(40_000_000)})
    owner = reader.start("ping", maps.link)
    owner.wait_for("pong")
    get = reader.start("get", maps.link, "--to", reader.folder, "--circuits", 8, "--download-limit", "1Mbit")
    get.wait_for("progress", lambda event: event["verified_bytes"])
    notes = reader.start("share", put(reader.folder / "notes", {"note": os.urandom(99)}))
    notes.wait_for("sharing")
    assert node_of(reader, owner, get, notes) == owner.process.pid
    others = [get, notes]
    if fate == "relieved by a daemon":
        others += reader.daemon(), owner
    else:
        if fate != "killed":
            owner.process.send_signal(signal.SIGSTOP if fate == "paused" else signal.SIGUSR1)
            others.append(reader.start("share", put(reader.folder / "more", {"note": os.urandom(99)})))
            for one in others:
                one.wait_for("waiting", is_node_wait)
        assert {pid for *_, pid in first_hops(reader)} == {str(owner.process.pid)}
        owner.kill()
    assert node_of(reader, *others) != owner.process.pid
    before = get.said("progress")[-1]["verified_bytes"]
    get.wait_for("progress", lambda event: event["verified_bytes"] > before + 500_000)
    points = {port for kind, port, _ in first_hops(archivist) if kind == "join"}
    assert points and points.isdisjoint(port for _, port, _ in first_hops(reader))
    figures = [event["verified_bytes"] for event in get.said("progress")]
    assert figures == sorted(figures) and not get.said("saved")
    assert "notes" in seeded(reader)


def test_only_the_commands_that_still_run_go_on_seeding(archivist, reader):
    owner, ended, killed, last = (share(archivist, name) for name in ("owner", "ended", "killed", "last"))
    assert node_of(archivist, owner, ended, killed, last) == owner.process.pid
    assert ended.terminate() == 0
    assert seeded(archivist) == {"owner", "killed", "last"}
    owner.process.send_signal(signal.SIGSTOP)
    killed.kill()
    owner.kill()
    assert node_of(archivist, last) == last.process.pid
    reader.ask("get", last.link)
    assert seeded(archivist) == {"last"} and reader.has("last") == archivist.has("last")
    assert last.terminate() == 0 and len(last.said("sharing")) == 1


def test_a_command_that_a_daemon_serves_takes_its_seeding_with_it(archivist):
    first, second = share(archivist, "first"), share(archivist, "second")
    daemon = archivist.daemon()
    wait_for(lambda: seeded(archivist) == {"first", "second"})
    first.kill()
    wait_for(lambda: seeded(archivist) == {"second"})
    assert not archivist.overview()["transfers"] and daemon.terminate() == 0
    assert node_of(archivist, second) == second.process.pid


def test_a_takeover_gives_out_nothing_that_was_added_or_excluded_meanwhile(archivist, reader):
    owner = share(archivist, "owner")
    files = {"open": os.urandom(99), "names": os.urandom(99)}
    lifting = share(archivist, "lifting", "--lift-exclusions", "--all-new-files", files=files)
    growing = share(archivist, "growing", "--all-new-files")
    owner.process.send_signal(signal.SIGSTOP)
    put(archivist.folder / "growing", {"diary": b"private"})
    excluding = archivist.start("share", archivist.folder / "lifting", "--exclude", "names")
    excluding.wait_for("waiting", is_node_wait)
    assert excluding.terminate() == 1
    owner.kill()
    assert lifting.process.wait(120) == 1 and len(lifting.said("sharing")) == 1
    reader.ask("get", growing.link)
    assert [*reader.has("growing")] == ["file"] and seeded(archivist) == {"growing"}
    assert len(growing.said("sharing")) == 1


def test_a_program_withdraws_a_file_although_its_node_is_suspended(archivist, network_file):
    owner = share(archivist, "maps", files={"open": os.urandom(99), "names": os.urandom(99)})
    with Lanternfish(archivist.home, network_file, patience=1) as program:
        owner.process.send_signal(signal.SIGSTOP)
        with pytest.raises(TimeoutError, match="suspended"):
            program.share(archivist.folder / "maps", exclude=["names"])
    owner.process.send_signal(signal.SIGCONT)
    assert owner.process.wait(120) == 1


def test_a_takeover_signs_no_edition(archivist, reader):
    owner = share(archivist, "owner")
    maps = put(archivist.folder / "maps", {"sheet": os.urandom(99)})
    publisher = archivist.start("catalogue", "publish", maps, "--title", "Maps", "--all-new-files")
    published = publisher.wait_for("published")
    put(maps, {"diary": b"private"})
    owner.kill()
    assert node_of(archivist, publisher) == publisher.process.pid
    assert reader.ask("catalogue", "subscribe", published["link"])["edition"] == published["edition"]
    reader.ask("get", reader.ask("catalogue", "browse")["link"])
    assert [*reader.has("maps")] == ["sheet"] and publisher.terminate() == 0


def test_a_seeding_command_can_be_stopped_while_its_node_is_suspended(archivist):
    owner, guest = share(archivist, "owner"), share(archivist, "guest")
    owner.process.send_signal(signal.SIGSTOP)
    guest.wait_for("waiting", is_node_wait)
    assert guest.terminate() == 0
    owner.process.send_signal(signal.SIGCONT)
    wait_for(lambda: seeded(archivist) == {"owner"})


def test_a_programs_files_calls_and_shares_outlast_the_daemon(archivist, reader, tmp_path, network_file):
    tapes = share(archivist, "tapes", files={"tape": (tape := os.urandom(3_000_000)), "label": b"label"})
    daemon = reader.daemon()
    with Lanternfish(reader.home, network_file) as program, program.open(tapes.link, "tape") as remote:
        own = program.share(put(reader.folder / "own", {"note": os.urandom(99)}))
        assert program.files(tapes.link) == [("label", 5), ("tape", len(tape))]
        assert remote.read(10) == tape[:10]
        program.get(tapes.link, reader.folder, progress=lambda _: daemon.kill())
        assert remote.read() == tape[10:] and reader.has("tapes") == archivist.has("tapes")
        with Person(tmp_path / "third", network_file) as third:
            third.ask("get", own)
        assert reader.ask("files", tapes.link)["path"] == "tape"
    assert not running(reader)


FORKING_PROGRAM = """
import os, sys
from lanternfish.api import Lanternfish
Lanternfish().share(sys.argv[1])
os.fork() and print(flush=True)
sys.stdin.read()
os._exit(0)
"""


@pytest.mark.parametrize("is_first", [True, False])
def test_a_killed_programs_children_keep_neither_its_node_nor_its_shares(archivist, is_first):
    command = None if is_first else share(archivist, "command")
    argv = [sys.executable, "-c", FORKING_PROGRAM, put(archivist.folder / "own", {"note": os.urandom(99)})]
    with subprocess.Popen(argv, env=archivist.environment, stdin=PIPE, stdout=PIPE) as program:
        program.stdout.readline()
        command = command or share(archivist, "command")
        program.kill()
        assert node_of(archivist, command) == command.process.pid
        wait_for(lambda: seeded(archivist) == {"command"})


def test_downloads_that_start_together_all_finish_and_say_so_once(archivist, reader):
    folders = [put(archivist.folder / f"{n}", {"file": os.urandom(300_000 * 2**n)}) for n in range(5)]
    sharing = archivist.start("share", *folders)
    wait_for(lambda: len(sharing.said("sharing")) == len(folders))
    links = [one["link"] for one in sharing.said("sharing")]
    gets = [reader.start("get", link, "--to", reader.folder) for link in links]
    for get, link in zip(gets, links, strict=True):
        assert get.process.wait(120) == 0 and len(get.said("saved")) == 1
        events = map(json.loads, get._events.read_text().splitlines())
        assert {event.get("link") for event in events} <= {link, None}
    assert all(reader.has(one.name) == archivist.has(one.name) for one in folders)


def test_ping_counts_on_across_a_takeover(archivist, reader):
    link = share(archivist, "maps").link
    owner = reader.start("ping", link)
    owner.wait_for("pong")
    (guest := reader.start("ping", link, "--interval", "0.1")).wait_for("pong")
    owner.kill()
    assert node_of(reader, guest) == guest.process.pid
    count = len(guest.said("pong"))
    wait_for(lambda: len(guest.said("pong")) > count + 3)
    numbers = [event["seq"] for event in guest.said("pong")]
    assert len({*numbers}) == len(numbers)
