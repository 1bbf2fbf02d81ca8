"""Starts real `lanternfish` commands for every storm: on loopback, or on the yardstick's emulated machines.

Nothing here imports the code on trial, so any build of the command can be put through a storm.
"""

import contextlib
import json
import os
import socket
import subprocess
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any


class Launcher:
    """Runs the commands of one home. `machine` is a host of `yardstick.wan`, or None for this machine."""

    def __init__(self, command: list, home: Path, network: Path, machine=None, **variables: object) -> None:
        self.command, self.variables = command, {"LANTERNFISH_HOME": home, **variables}
        self._network, self._machine = network, machine

    def run(self, *argv: object, **options: Any) -> subprocess.CompletedProcess[str]:
        words, options["env"] = [*map(str, [*self.command, *argv])], self._environment()
        if self._machine:
            return self._machine.run(words, **options)
        return subprocess.run(words, capture_output=True, text=True, **options)

    def ask(self, *argv: object) -> str:
        """Returns the output of a command that has to succeed."""
        done = self.run(*argv)
        assert done.returncode == 0, f"{argv}: {done.stderr}"
        return done.stdout

    def start(self, *argv: object, command: list | None = None, **options: Any) -> subprocess.Popen[bytes]:
        """Starts a command with --json. `command` stands in for the home's usual program."""
        words = [*map(str, [*(command or self.command), *argv, "--json"])]
        spawn = self._machine.spawn if self._machine else subprocess.Popen
        return spawn(words, env=self._environment(), **options)

    def _environment(self) -> dict[str, str]:
        ours = self.variables | ({"LANTERNFISH_NETWORK": self._network} if self._network.exists() else {})
        others = {name: value for name, value in os.environ.items() if not _is_setting(name)}
        return others | {name: str(value) for name, value in ours.items()}


def _is_setting(variable: str) -> bool:
    """Whether a variable would change what a command does. LANTERNFISH_PURE only chooses the build."""
    return variable.startswith("LANTERNFISH") and variable != "LANTERNFISH_PURE"


def found_network(file: Path, directories: Mapping[str, Callable[..., str]]) -> None:
    """Writes a testing network's file. Each directory is given by its address, and its launcher's `ask`."""
    seats = [f"--directory={ask('directory', 'keygen').strip()}@{at}" for at, ask in directories.items()]
    ask = next(iter(directories.values()))
    file.write_text(ask("network", "create", "--testing", *seats))


def own_loopback_address() -> str:
    """Returns a random one, so that several networks can use the same ports at once."""
    return "127." + ".".join(str(1 + byte % 254) for byte in os.urandom(3))


def call(control_socket: Path, request: Mapping[str, object], timeout: float) -> dict[str, Any]:
    """Returns the reply to one request. Raises OSError or ValueError if none comes."""
    with socket.socket(socket.AF_UNIX) as connection:
        connection.settimeout(timeout)
        connection.connect(str(control_socket))
        connection.sendall(json.dumps(request).encode() + b"\n")
        return json.loads(connection.makefile("rb").readline())


class JsonLines:
    """Follows a file to which a process appends one JSON value a line."""

    def __init__(self, path: Path) -> None:
        self._path, self._offset = path, 0

    def read_new(self) -> list[Any]:
        with contextlib.suppress(FileNotFoundError), open(self._path, "rb") as file:
            file.seek(self._offset)
            *lines, unfinished = file.read().split(b"\n")
            self._offset = file.tell() - len(unfinished)
            return [json.loads(line) for line in lines]
        return []
