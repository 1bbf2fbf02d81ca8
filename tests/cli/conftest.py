"""A network of real processes on loopback, and users who run the real command against it."""

import contextlib
import json
import os
import random
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest

import lanternfish
from lab.rigs.daemon import code_in
from lanternfish.cli.options import TEST_NETWORK_WARNING
from lanternfish.daemon.remote import DaemonClient
from lanternfish.runtime import Home
from tests.store.rig import put

TIMEOUT = 120
RELAYS = 8


def wait_for(condition, patience=TIMEOUT):
    deadline = time.monotonic() + patience
    while not (outcome := condition()):
        assert time.monotonic() < deadline, "gave up waiting"
        time.sleep(0.05)
    return outcome


def salted(content):
    """Makes a file's link new to the shared network, which remembers the seeders of earlier tests."""
    return content + os.urandom(8).hex().encode()


class Running:
    """A command in the background."""

    def __init__(self, argv, environment, events):
        self._events = events
        with open(events, "wb") as stdout:
            self.process = subprocess.Popen(argv, env=environment, stdout=stdout, stdin=subprocess.DEVNULL)

    def said(self, kind):
        lines = self._events.read_bytes().split(b"\n")[:-1]
        return [event for event in map(json.loads, lines) if event["event"] == kind]

    def wait_for(self, kind, test=lambda event: True):
        def found():
            ended = self.process.poll() is not None
            events = [event for event in self.said(kind) if test(event)]
            assert events or not ended, f"it ended without saying {kind}"
            return events

        return wait_for(found)[0]

    def terminate(self):
        self.process.terminate()
        return self.process.wait(TIMEOUT)

    def kill(self):
        self.process.kill()
        self.process.wait()


class Person(contextlib.ExitStack):
    """A user with a separate home. All processes that the user starts are killed at the end of the test."""

    wait_for = staticmethod(wait_for)

    def __init__(self, folder, network_file=None):
        super().__init__()
        self.folder, self.home = folder, folder / "home"
        self.command = [sys.executable, "-m", "lanternfish"]
        folder.mkdir(parents=True)
        self.environment = {name: value for name, value in os.environ.items() if "LANTERNFISH" not in name}
        self.environment["PYTHONPATH"] = str(Path(lanternfish.__file__).parent.parent)
        self.environment["LANTERNFISH_HOME"] = str(self.home)
        if network_file:
            self.environment["LANTERNFISH_NETWORK"] = str(network_file)

    def run(self, *argv, stdin="", **environment):
        return subprocess.run(
            [*self.command, *map(str, argv)],
            env=self.environment | environment,
            cwd=self.folder,
            input=stdin,
            capture_output=True,
            text=True,
            timeout=TIMEOUT,
        )

    def at_terminal(self, *argv, typed=b""):
        """Runs a command as a person does, and not as a script."""
        keyboard, terminal = os.openpty()
        with open(keyboard, "wb", 0) as typing, open(terminal) as stdin:
            typing.write(typed)
            command = [*self.command, *map(str, argv)]
            return subprocess.run(
                command, env=self.environment, stdin=stdin, capture_output=True, text=True, timeout=TIMEOUT
            )

    def ask(self, *argv, **details):
        """Runs a command that must succeed with --json, and returns its last line of output."""
        done = self.run(*argv, "--json", **details)
        assert done.returncode == 0, done.stderr
        return json.loads(done.stdout.splitlines()[-1])

    def agree(self, *argv):
        """Does as `ask`, and repeats the command with the code of each question that it raises."""
        given = []
        while (done := self.run(*argv, *given, "--json")).returncode:
            code = code_in(done.stderr)
            assert code and code not in given, done.stderr
            given = ["--confirm", code]
        return json.loads(done.stdout.splitlines()[-1])

    def confirmation(self, path, *only):
        """Has `verify` plan to restore a path's files, and returns the arguments that apply the plan."""
        argv = ["verify", path, *(word for pattern in only for word in ("--only", pattern))]
        return [*argv, "--confirm", self.run(*argv).stdout.split()[-1]]

    def refusal(self, *argv, **details):
        """Runs a command that must fail, and returns its one-line error message."""
        done = self.run(*argv, "--json", **details)
        assert done.returncode != 0
        [line] = [line for line in done.stderr.splitlines() if line != TEST_NETWORK_WARNING]
        assert line.startswith("lanternfish: ")
        return line

    def start(self, *argv):
        events = self.folder / f"events-{len(list(self.folder.glob('events-*')))}"
        command = [*self.command, *map(str, argv), "--json"]
        running = Running(command, self.environment, events)
        self.callback(running.kill)
        return running

    def daemon(self, *options):
        running = self.start("daemon", *options)
        running.wait_for("ready")
        return running

    def overview(self):
        """What `list --json` prints. Asking the daemon directly costs a three-hundredth as much."""
        return DaemonClient(Home(Path(self.environment["LANTERNFISH_HOME"]))).call("list")

    def transfer(self, **expected):
        """Waits until the daemon lists a transfer with the given field values, and returns it."""

        def matches(transfer):
            return all(
                want(transfer[k]) if callable(want) else transfer[k] == want for k, want in expected.items()
            )

        def found(overview):
            return list(filter(matches, overview["transfers"]))

        # The command runs only once there is something to see, and what it prints is what counts.
        return wait_for(lambda: found(self.overview()) and found(self.ask("list")))[0]

    def offer(self, name, files):
        """Writes a collection, shares it, and returns its link."""
        return self.start("share", put(self.folder / name, files)).wait_for("sharing")["link"]

    def has(self, name):
        """The files under a folder, by path."""
        root = self.folder / name
        return {
            path.relative_to(root).as_posix(): path.read_bytes() for path in root.rglob("*") if path.is_file()
        }


def transfers_of(program):
    """The tasks of a `Lanternfish` that runs its home's node."""
    [session] = program._node.runner.sessions
    return session.client.transfers


def free_addresses(count):
    # Where all of 127/8 is loopback, a random address stops parallel tests from competing for ports.
    host = (
        f"127.{random.randint(1, 254)}.{random.randint(1, 254)}.1" if sys.platform == "linux" else "127.0.0.1"
    )
    # The ports are below the ephemeral range. Otherwise any client, which binds to all addresses, could be
    # given one of them before the test uses it.
    free = (port for port in random.sample(range(20_000, 32_000), 1000) if _is_free(port))
    return [f"{host}:{next(free)}" for _ in range(count)]


def _is_free(port):
    with socket.socket(type=socket.SOCK_DGRAM) as sock, contextlib.suppress(OSError):
        sock.bind(("", port))
        return True
    return False


@contextlib.contextmanager
def running_network(root):
    """Yields the network file, and a function that restarts the relays, which forget all announcements."""

    def start_relays():
        for number, (volunteer, listen) in enumerate(zip(volunteers, others, strict=True)):
            if number in relays:
                relays[number].kill()
            side = ("seed", "download")[number % 2]
            relays[number] = volunteer.start(
                "relay", "--listen", listen, "--upload", "100Mbit", "--side", side
            )
        for relay in relays.values():
            relay.wait_for("ready")

    path = root / "network.toml"
    address, *others = free_addresses(1 + RELAYS)
    with contextlib.ExitStack() as stack:
        founder = stack.enter_context(Person(root / "directory", path))
        member = f"{founder.run('directory', 'keygen').stdout.strip()}@{address}"
        path.write_text(founder.run("network", "create", "--testing", "--directory", member).stdout)
        founder.start("directory", "run", "--listen", address).wait_for("ready")
        volunteers = [stack.enter_context(Person(root / f"relay{number}", path)) for number in range(RELAYS)]
        relays = {}
        start_relays()
        yield path, start_relays


@pytest.fixture(scope="session")
def network_file(tmp_path_factory):
    with running_network(tmp_path_factory.mktemp("network")) as (path, _):
        yield path


@pytest.fixture
def newcomer(tmp_path):
    """A user who has not joined any network."""
    with Person(tmp_path / "newcomer") as person:
        yield person


@pytest.fixture
def reader(tmp_path, network_file):
    with Person(tmp_path / "reader", network_file) as person:
        yield person


@pytest.fixture
def archivist(tmp_path, network_file):
    with Person(tmp_path / "archivist", network_file) as person:
        yield person
