"""Runs a whole daemon in the simulator. Its files are in a real folder, and each disk job runs atomically."""

import re
import sqlite3
from pathlib import Path

from lab import MBIT
from lanternfish import system
from lanternfish.client.client import Client
from lanternfish.client.events import event_to_json
from lanternfish.client.limits import Limits
from lanternfish.client.shared_node import SharedNode
from lanternfish.daemon.daemon_api import DaemonApi
from lanternfish.library import database
from lanternfish.library.library import Library
from lanternfish.runtime import Home, Refused
from lanternfish.runtime.network_file import load_network_file

_RUNNING: dict[Path, "SimulatedDaemon"] = {}  # The simulated daemons that are running, by folder.
_lock, _open_database = system.lock_file, system.open_sqlite_database


def code_in(refusal: object) -> str | None:
    """Returns the code with which a refusal asks to be answered, if it is a question."""
    return (
        found[1]
        if (found := re.search(r"repeat the command with --confirm ([\w-]+)", str(refusal)))
        else None
    )


def answering(attempt):
    """Calls `attempt(confirm)`, and says yes to each question, as a person who has read it would."""
    given = [None]
    while True:
        try:
            return attempt(given[-1])
        except Refused as refusal:
            if (code := code_in(refusal)) in given:
                raise
            given.append(code)


class SimulatedDaemon:
    """A daemon on a simulated machine.

    Keep its files below `folder`, so that killing it releases their locks as the exit of a real process
    would.
    """

    def __init__(
        self,
        world,
        folder: Path,
        *,
        keep_circuits_ready_s: float = 60,
        joined: bool = True,
        down: float = 50 * MBIT,
    ) -> None:
        """With `joined`, the daemon uses the world's network, and otherwise the one saved in its home."""
        self.sim = world.sim
        self.folder = folder
        self.home = folder / "home"
        # While this is true, commits to the library's database fail as they would on a full disk.
        self.full = False
        self.events: list[dict] = []  # Every event that the daemon has reported, across all its restarts.
        self.machine = self.sim.machine(f"{folder.name} {len(self.sim.machines)}", up=20 * MBIT, down=down)
        self._network = world.network if joined else None
        self._stand_by = keep_circuits_ready_s
        self._closers = []
        system.lock_file = _tracked_lock
        system.open_sqlite_database = _tracked_database
        folder.mkdir(parents=True, exist_ok=True)
        self.sim.listeners.append(self._pass_on)
        self.start()

    def start(self) -> None:
        def make(host, now):
            network = self._network or load_network_file(library.home)
            self.client = Client(host, network, library, Limits(), now, SharedNode(host, self._stand_by))
            self.client.listeners.append(lambda event, tasks: self.events.append(event_to_json(event)))
            self.api = DaemonApi(self.client, self.folder, now)
            return self.client

        self.kill()
        _RUNNING[self.folder.resolve()] = self
        library = Library(Home(self.home), for_daemon=True)
        self.machine.start(make)

    def kill(self) -> None:
        """Kills the daemon without any cleanup. Its queued jobs are never run."""
        self.machine.kill()
        _RUNNING.pop(self.folder.resolve(), None)
        while self._closers:
            self._closers.pop()()

    def run(self, coroutine, timeout: float = 120):
        """Runs the simulator until a coroutine has ended on the daemon's loop."""
        endings = []
        task = self.client.host.spawn(coroutine, lambda *ending: endings.append(ending))
        try:
            self.sim.run_until(lambda: endings, timeout, step=0.002)
        finally:
            task.cancel(self.sim.now)
        [(result, error)] = endings
        if error:
            raise error
        return result

    def call(self, method: str, **params):
        return self.run(self.api.handle_request(method, params))

    def stream(self, method: str, timeout: float = 120, **params) -> list[dict]:
        """All the events of one of the API's streams. Raises Refused if it ends with an error."""

        async def read():
            lines, follower = [], await self.api.open_stream(method, params)
            try:
                while not lines or "event" in lines[-1]:
                    lines += await follower.wait_for_events()
            finally:
                follower.close(self.client.host.now)
            return lines

        *events, last = self.run(read(), timeout)
        if "error" in last:
            raise Refused.from_json(last)
        return events

    def follow(self, id: str, timeout: float = 120) -> list[dict]:
        return self.stream("follow", timeout, id=id)

    def do(self, method: str, **params) -> dict:
        """Adds a transfer as a command would, and returns its summary once it has done what was asked."""
        id = self.call(method, **params)["id"]
        self.follow(id)
        return self.call("summary", id=id)

    def agree(self, method: str, **params) -> dict:
        """Does as `do`, and says yes to each question that a share or a publication raises."""
        return answering(lambda confirm: self.do(method, **params, confirm=confirm))

    def _pass_on(self, machine, report) -> None:
        if machine is self.machine and machine.running:
            self.client.handle_node_event(report, self.sim.now)
            # An empty simulator event makes the machine process any output that handling the report produced.
            self.sim.after(0, lambda: None)


def _owner(path: Path) -> SimulatedDaemon | None:
    return (
        next((_RUNNING[above] for above in path.resolve().parents if above in _RUNNING), None)
        if _RUNNING
        else None
    )


def _tracked_lock(path: Path):
    unlock = _lock(path)
    if daemon := _owner(path):
        daemon._closers.append(unlock)
    return unlock


def _tracked_database(path: Path, **options):
    if not (daemon := _owner(path)):
        return _open_database(path, **options)
    if path.name != database.DATABASE_FILE:
        connection = _open_database(path, **options)
        daemon._closers.append(connection.close)
        return connection
    return _open_database(path, factory=_OnFullDisk if daemon.full else sqlite3.Connection, **options)


class _OnFullDisk(sqlite3.Connection):
    def commit(self) -> None:
        if self.total_changes:
            error = sqlite3.OperationalError("database or disk is full")
            error.sqlite_errorcode = sqlite3.SQLITE_FULL
            raise error
        super().commit()
