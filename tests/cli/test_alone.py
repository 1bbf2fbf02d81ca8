"""The commands without a daemon, as real processes on a real network."""

import contextlib
import json
import os
import random
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from lanternfish.archive.pointer import CatalogueUri
from lanternfish.manifest import ShareUri
from lanternfish.runtime import Home, SavedState
from lanternfish.runtime.network_file import load_network_file, remember_network
from tests.cli.conftest import Person, free_addresses
from tests.store.rig import put, rot

pytestmark = pytest.mark.slow

FILES = {
    "tapes/first.wav": random.Random(1).randbytes(3_000_000),
    "tapes/second.wav": random.Random(2).randbytes(700_000),
    "notes/index.txt": b"two tapes",
    "notes/empty": b"",
}


@pytest.fixture
def link(archivist):
    """Each test has a collection of its own, so that it finds no seeder left over from another."""
    return archivist.offer("talks", FILES | {"serial": os.urandom(8)})


def test_get_reads_the_link_from_stdin_and_the_network_file_is_remembered(
    newcomer, archivist, link, network_file
):
    done = newcomer.run("get", "-", "--network", network_file, stdin=f"{link}\n")
    assert (done.returncode, done.stdout) == (0, f"Saved {newcomer.folder / 'talks'}\n")
    assert newcomer.ask("get", link, "--to", "again")["event"] == "saved"
    assert newcomer.has("talks") == newcomer.has("again/talks") == archivist.has("talks")


def test_files_are_listed_first_and_only_the_chosen_are_fetched(reader, link):
    events = map(json.loads, reader.run("files", link, "--json").stdout.splitlines())
    listed = {event["path"]: event["size"] for event in events if event["event"] == "file"}
    assert listed == {path: len(content) for path, content in FILES.items()} | {"serial": 8}
    assert "no file of talks matches 'tape'" in reader.refusal("get", link, "--only", "tape")
    assert not (reader.folder / "talks").exists()
    reader.ask("get", link, "--only", "notes", "--only", "*/sec*")
    assert reader.has("talks") == {path: FILES[path] for path in FILES if "first" not in path}


@pytest.mark.parametrize("stop", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_a_stopped_download_fails_and_then_resumes(reader, archivist, link, stop):
    first = reader.start("get", link, "--to", reader.folder, "--download-limit", "2Mbit")
    first.wait_for("progress", lambda event: event["verified_bytes"])
    assert "already being fetched" in reader.refusal("get", link)
    assert [one["command"] for one in reader.ask("status")["running"]] == ["get"]
    first.process.send_signal(stop)
    assert first.process.wait() != 0
    assert reader.ask("status") == {"running": []}
    second = reader.start("get", link, "--to", reader.folder)
    assert second.process.wait() == 0
    assert second.said("progress")[0]["verified_bytes"] >= first.said("progress")[-1]["verified_bytes"]
    assert reader.has("talks") == archivist.has("talks")


def test_two_downloads_share_a_home(reader, archivist, link):
    other = archivist.offer("other", {"file": os.urandom(500_000)})
    both = [reader.start("get", one, "--to", reader.folder) for one in (link, other)]
    assert [one.process.wait() for one in both] == [0, 0]
    assert reader.has("other") == archivist.has("other")


def test_other_data_under_the_name_is_left_alone(reader, link):
    (reader.folder / "talks").mkdir()
    (reader.folder / "talks" / "diary").write_bytes(b"mine")
    assert "talks" in reader.refusal("get", link)
    assert reader.has("talks") == {"diary": b"mine"}


def test_a_seeding_download_outlives_its_saving_and_ends_well(reader, link):
    seeding = reader.start("get", link, "--to", reader.folder, "--seed")
    seeding.wait_for("saved")
    seeding.wait_for("sharing")
    assert seeding.terminate() == 0


def test_a_seeding_download_that_is_stopped_during_a_repair_has_failed(reader, archivist, link):
    seeding = reader.start("get", link, "--to", reader.folder, "--seed")
    seeding.wait_for("saved")
    seeding.wait_for("sharing")
    archivist.close()
    rot(reader.folder / "talks" / "tapes" / "first.wav")
    archivist.start("get", link, "--to", archivist.folder / "again")
    seeding.wait_for("repairing")
    assert seeding.terminate() == 1
    assert "tapes/first.wav" not in reader.has("talks")


def test_ping(reader, link):
    pinger = reader.start("ping", link, "--interval", "0.1")
    assert pinger.wait_for("pong")["rtt_ms"] > 0
    assert pinger.terminate() == 0


def test_a_wait_for_a_seeder_is_explained(reader, archivist, link):
    archivist.close()
    wait = reader.start("get", link, "--to", reader.folder).wait_for("waiting")
    assert wait["stage"] in ("lookup", "meeting")
    assert wait["cause"]
    assert wait["retry_s"] > 0


def test_a_relay_says_how_many_circuits_it_holds(reader, link, network_file):
    relays = [reader.ask("status", "--home", home) for home in network_file.parent.glob("relay*/home")]
    assert sum(relay["circuits"] for relay in relays) >= 3


@pytest.mark.parametrize("history", ["downloaded", "shared", "neither"])
def test_the_doctor_finds_a_working_network_and_uses_no_side_that_the_home_does_not(reader, link, history):
    if history == "downloaded":
        reader.ask("files", link)
    elif history == "shared":
        sharing = reader.start("share", put(reader.folder / "notes", {"note": b"note"}))
        sharing.wait_for("sharing")
        sharing.terminate()
    done = reader.run("doctor", "--json")
    verdicts = {event["check"]: event["verdict"] for event in map(json.loads, done.stdout.splitlines())}
    assert done.returncode == 0
    assert {verdicts[check] for check in ("UDP", "clock", "relay list")} == {"ok"}
    assert verdicts["circuits"] == ("warning" if history == "neither" else "ok")
    saved = SavedState(reader.home / "user.db").load()
    assert ("entries-download" in saved) == (history == "downloaded")


def test_the_doctor_says_when_nobody_answers(newcomer):
    member = f"{newcomer.ask('directory', 'keygen')['key']}@127.0.0.1:9"
    network = newcomer.run("network", "create", "--testing", "--directory", member).stdout
    (newcomer.folder / "net").write_text(network)
    done = newcomer.run("doctor", "--network", "net", "--patience", "0.5")
    assert done.returncode == 1
    assert "firewall" in done.stdout


@pytest.mark.parametrize(("flag", "verdict"), [("--require", "problem"), ("--recommend", "warning")])
def test_the_doctor_says_that_the_network_asks_for_an_upgrade(newcomer, tmp_path, flag, verdict):
    network, (address, *others) = tmp_path / "net", free_addresses(4)
    with contextlib.ExitStack() as stack:
        founder = stack.enter_context(Person(tmp_path / "directory", network))
        member = f"{founder.ask('directory', 'keygen')['key']}@{address}"
        network.write_text(founder.run("network", "create", "--testing", "--directory", member).stdout)
        founder.start("directory", "run", "--listen", address, flag, "9.0.0", "--confirm=9.0.0").wait_for(
            "ready"
        )
        for number, listen in enumerate(others):
            volunteer = stack.enter_context(Person(tmp_path / f"relay{number}", network))
            relay = volunteer.start("relay", "--listen", listen, "--upload", "100Mbit")
        relay.wait_for("upgrade")
        done = newcomer.run("doctor", "--network", network, "--json")
    findings = {event["check"]: event for event in map(json.loads, done.stdout.splitlines())}
    assert findings["release"]["verdict"] == verdict and "9.0.0" in findings["release"]["advice"]
    assert ("circuits" in findings) == (verdict == "warning")


def test_the_shell_completes_commands_and_flags(newcomer):
    assert "complete -o nosort" in newcomer.run("completion", "bash").stdout
    asking = {
        "_LANTERNFISH_COMPLETE": "bash_complete",
        "COMP_WORDS": "lanternfish get --mon",
        "COMP_CWORD": "2",
    }
    assert newcomer.run(**asking).stdout == "plain,--monthly-limit\n"


def test_a_download_and_a_relay_load_nothing_that_only_people_or_the_page_need(newcomer):
    modules = (
        "lanternfish.cli, lanternfish.daemon.local, lanternfish.operator.volunteer, lanternfish.node.relay"
    )
    program = f"import sys, {modules}; print(*sys.modules)"
    loaded = subprocess.check_output([sys.executable, "-c", program], env=newcomer.environment, text=True)
    assert not {"aiohttp", "asyncio", "bagit", "rich", "lanternfish.daemon.page"} & set(loaded.split())


def test_a_relay_loads_none_of_the_code_that_stores_files(newcomer):
    modules = "lanternfish.cli, lanternfish.operator.volunteer, lanternfish.node.relay"
    program = f"import sys, {modules}; print(*sys.modules)"
    loaded = subprocess.check_output([sys.executable, "-c", program], env=newcomer.environment, text=True)
    assert "lanternfish.store" not in loaded.split()


# Runs the command, and delivers a stop signal in the very call that reports the event named by STOP_AT.
STOPPED_AT_AN_EVENT = """
import os, runpy
from lanternfish.client.client import Client
from lanternfish.client.events import event_to_json
from lanternfish.daemon.session import Session

def begin(self, *arguments, real=Session.__init__):
    handlers.append(self.stop)
    real(self, *arguments)

def report_and_stop(self, event, tasks, real=Client.dispatch_event):
    real(self, event, tasks)
    if event_to_json(event)["event"] == os.environ["STOP_AT"] and handlers:
        handlers.pop()(self.host.now)

handlers, Session.__init__, Client.dispatch_event = [], begin, report_and_stop
runpy.run_module("lanternfish", run_name="__main__")
"""


@pytest.mark.parametrize(("event", "status"), [("saved", 0), ("manifest", 1)])
def test_a_stopped_download_exits_with_zero_only_once_it_has_said_saved(reader, link, event, status):
    reader.command = [sys.executable, "-c", STOPPED_AT_AN_EVENT]
    done = reader.run("get", link, "--to", reader.folder, "--json", STOP_AT=event)
    assert done.returncode == status, done.stderr
    assert ("Stopped before" in done.stderr) == bool(status)
    assert ('"event": "saved"' in done.stdout) != bool(status)


@pytest.mark.parametrize("has_daemon", [False, True])
def test_ctrl_c_before_the_goal_gives_130_except_for_a_download(reader, has_daemon):
    if has_daemon:
        reader.daemon()
    # A shell starts background jobs with SIGINT ignored.
    heeding = "import signal; signal.signal(signal.SIGINT, signal.default_int_handler)"
    reader.command = [sys.executable, "-c", f"{heeding}; from lanternfish import cli; cli.main()"]
    absent = (ShareUri(number.to_bytes(32), 100) for number in range(10))
    commands = [
        (["get", next(absent), "--to", reader.folder / "out"], signal.SIGINT, 1),
        (["files", next(absent)], signal.SIGINT, 130),
        (["files", next(absent)], signal.SIGTERM, 1),
        (["ping", next(absent)], signal.SIGINT, 130),
        (["ping", next(absent)], signal.SIGTERM, 1),
        (
            ["catalogue", "mirror", CatalogueUri(bytes(32)), "--to", reader.folder / "mirror"],
            signal.SIGINT,
            130,
        ),
    ]
    for running, number, status in [(reader.start(*argv), *rest) for argv, *rest in commands]:
        running.wait_for("waiting")
        running.process.send_signal(number)
        assert running.process.wait(60) == status, running.process.args[3:]


def test_the_doctor_does_not_make_a_relays_home_a_users(reader, network_file):
    relay = Home(reader.home)
    relay.load_or_create_secret("relay")
    remember_network(relay, load_network_file(relay, network_file))
    assert reader.run("doctor").returncode == 0
    assert not relay.has_had_a_user()


def test_a_bag_says_that_it_is_partial_and_does_not_call_accepted_edits_damage(reader, link):
    saved = reader.ask("get", link, "--to", "room", "--only", "notes")
    assert reader.ask("bag", saved["path"])["part"] == saved["part"]
    put(Path(saved["path"]), {"notes/index.txt": b"three tapes"})
    reader.ask("verify", saved["path"], "--accept")
    refusal = reader.run("bag", saved["path"], "--to", "edited.bag").stderr
    assert "differs from its link" in refusal and "notes/index.txt" in refusal


def test_a_repair_that_sigterm_stops_has_failed_and_was_not_interrupted(reader, archivist, link):
    reader.ask("get", link, "--to", reader.folder)
    archivist.close()
    rot(reader.folder / "talks" / "serial")
    verifying = reader.start("verify", reader.folder / "talks")
    verifying.wait_for("waiting")
    assert verifying.terminate() == 1
