"""Real commands, their daemons' API and removable disks, on loopback. All that passes goes into the record.

Nothing here imports the code on trial, so any build of the `lanternfish` command can be put through it.
"""

import contextlib
import itertools
import os
import resource
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Collection, Iterator, Mapping
from pathlib import Path
from random import Random
from typing import Any

from tests.promises.everyday.checks import CHECKS
from tests.promises.launcher import JsonLines, Launcher, call, found_network, own_loopback_address
from tests.promises.record import Record

TIMEOUT = 300  # a failed transfer is tried again every two minutes, so only a hang takes this long
RELAYS = 8  # the fewest that hide a seeder
DESCRIPTORS = 256  # for each daemon, as on macOS

Files = Mapping[str, bytes]


class Stuck(Exception):
    """Ends a scene. The record already says what never happened."""


class Command:
    """One that runs in the background. It can be started again, and `said` is then about the new life."""

    def __init__(self, rig: "Rig", home: str, *argv: object, lasting: bool = True) -> None:
        self.home, self.argv, self.lasting = home, [*map(str, argv)], lasting
        self._rig = rig
        self.start()
        rig.commands.append(self)

    def start(self) -> None:
        rig = self._rig
        self._out = rig.root / "logs" / f"{next(rig.serial)}-{self.home}.out"
        with rig.lock, open(self._out, "wb") as out, open(self._out.with_suffix(".err"), "wb") as err:
            if rig.closed:
                raise Stuck
            # In our own session, one that is paused would be hung up on if our shell ended meanwhile.
            self.process = rig.launcher(self.home).start(
                *self.argv, stdout=out, stderr=err, start_new_session=True
            )
            self._judged = False
        if self.argv[0] == "daemon":
            resource.prlimit(self.process.pid, resource.RLIMIT_NOFILE, (DESCRIPTORS, DESCRIPTORS))
        rig.record.add(self.home, "started" if self.argv[0] == "daemon" else "began", argv=self.argv)

    @property
    def ended(self) -> bool:
        return self.process.poll() is not None

    def said(self, kind: str) -> list[dict[str, Any]]:
        return [event for event in JsonLines(self._out).read_new() if event.get("event") == kind]

    def expect(self, kind: str, why: str = "") -> dict[str, Any]:
        what = f"`{self.argv[0]}` reports {kind} {why}".strip()
        return self._rig.expect(self.home, what, lambda: self.said(kind), self)[-1]

    def verified(self) -> int:
        return max((event["verified_bytes"] for event in self.said("progress")), default=0)

    def kill(self) -> None:
        by_itself = self.ended
        self.process.kill()
        self.process.wait()
        if not self._judged:
            self._judged = True
            log, early = self._out.with_suffix(".err").read_text(), by_itself and self.lasting
            status = self.process.returncode
            self._rig.record.add(self.home, "ended", argv=self.argv, status=status, early=early, log=log)

    @contextlib.contextmanager
    def killed(self) -> Iterator[None]:
        self.kill()
        self._rig.record.add(self.home, "harmed", harm="kill")
        yield
        self.start()

    def pause(self, seconds: float) -> None:
        process = self.process
        process.send_signal(signal.SIGSTOP)
        self._rig.record.add(self.home, "harmed", harm="pause")
        time.sleep(seconds)
        process.send_signal(signal.SIGCONT)


class Disk:
    """A folder that is mounted at `point`. Where mounting is not allowed, it is just a folder, and stays."""

    def __init__(self, rig: "Rig", home: str) -> None:
        self.point, self._medium = rig.root / home / "usb", rig.root / home / "medium"
        self._rig, self._home = rig, home
        for folder in self.point, self._medium:
            folder.mkdir(parents=True)
        self._mount()

    @contextlib.contextmanager
    def away(self) -> Iterator[None]:
        if not self._rig.mounts:
            yield
            return
        subprocess.run(["umount", "--lazy", self.point], check=True)
        self._rig.record.add(self._home, "harmed", harm="unmount")
        yield
        self._rig.record.add(self._home, "mount_point", holds=os.listdir(self.point))
        self._mount()

    def _mount(self) -> None:
        if self._rig.mounts:
            subprocess.run(["mount", "--bind", self._medium, self.point], check=True)


class Rig:
    def __init__(self, command: str, root: Path, mounts: bool) -> None:
        self.command, self.root, self.mounts = command, root, mounts
        began = time.monotonic()
        self.record = Record(lambda: time.monotonic() - began, CHECKS)
        self.commands: list[Command] = []
        self.serial, self.lock, self.closed = itertools.count(), threading.Lock(), False
        (root / "logs").mkdir()

    def network(self) -> list[Command]:
        host = own_loopback_address()
        found_network(
            self.root / "network.toml", {f"{host}:7400": lambda *argv: self.run("directory", *argv).stdout}
        )
        servers = [Command(self, "directory", "directory", "run", f"--listen={host}:7400")]
        for n in range(RELAYS):
            options = (
                f"--listen={host}:{7401 + n}",
                "--upload=100Mbit",
                f"--side={('seed', 'download')[n % 2]}",
            )
            servers.append(Command(self, f"relay{n}", "relay", *options))
        for server in servers:
            server.expect("ready")
        return servers

    def close(self) -> None:
        with self.lock:
            self.closed = True
        for command in self.commands:
            command.kill()
        for point in self.root.glob("*/usb") if self.mounts else ():
            subprocess.run(["umount", "--lazy", "--quiet", point])

    def home(self, name: str) -> Path:
        return self.root / name / "home"

    def launcher(self, home: str) -> Launcher:
        return Launcher([self.command], self.home(home), self.root / "network.toml")

    def run(self, home: str, *words: object) -> subprocess.CompletedProcess[str]:
        argv = [*map(str, words)]
        try:
            done = self.launcher(home).run(*argv, timeout=TIMEOUT)
        except subprocess.TimeoutExpired:
            self.record.add(home, "awaited", what=f"{argv} ends", came=False, said=[])
            raise Stuck from None
        fields = {"argv": argv, "status": done.returncode, "out": done.stdout, "log": done.stderr}
        self.record.add(home, "ended", early=False, **fields)
        return done

    def daemon(self, home: str, *options: object) -> Command:
        daemon = Command(self, home, "daemon", "--page", *options)
        daemon.expect("ready")
        return daemon

    def share(self, home: str, path: Path) -> tuple[Command, str]:
        seeder = Command(self, home, "share", path, "--public", lasting=False)  # a daemon may take it over
        return seeder, seeder.expect("sharing")["link"]

    def api(self, home: str, method: str, /, **params: object) -> dict[str, Any] | None:
        """The result. None if the daemon refused, or did not answer."""
        try:
            reply = call(self.home(home) / "run" / "daemon.sock", {"method": method, "params": params}, 20)
        except (OSError, ValueError) as error:
            reply = {"silence": str(error)}
        self.record.add(home, "asked", method=method, params=params, reply=reply)
        return reply.get("result")

    def expect(self, home: str, what: str, test: Callable[[], Any], doer: Command) -> Any:
        """Waits for something that was promised, for as long as the command that should do it lives."""
        found = until(lambda: test() or doer.ended, TIMEOUT)
        if doer.ended:
            found = test()
        self.record.add(home, "awaited", what=what, came=bool(found), said=doer.said("waiting")[-1:])
        if not found:
            raise Stuck
        return found

    def look(self, home: str, folder: Path, original: Files, spoilt: Collection[bytes] = ()) -> None:
        """`spoilt` is what the storm itself has put there."""
        found = {path: content for path, content in read(folder).items() if content not in spoilt}
        wrong = sum(content != original.get(path) for path, content in found.items())
        self.record.add(home, "looked", seen=len(found), wrong=wrong)

    def claim(self, home: str, word: str, folder: Path, original: Files, after: object = "") -> None:
        """Notes what was on the disk when a command called it saved, repaired, mirrored or bagged."""
        self.record.add(home, "claimed", word=word, unsound=unsound(folder, original), after=after)


def until(test: Callable[[], Any], seconds: float) -> Any:
    end = time.monotonic() + seconds
    while not (found := test()) and time.monotonic() < end:
        time.sleep(0.2)
    return found


def make(folder: Path, sizes: Mapping[str, int], random: Random) -> dict[str, bytes]:
    files = {path: random.randbytes(size) for path, size in sizes.items()}
    for path, content in files.items():
        (folder / path).parent.mkdir(parents=True, exist_ok=True)
        (folder / path).write_bytes(content)
    return files


def read(folder: Path) -> dict[str, bytes]:
    found = {}
    for top, _, names in os.walk(folder):
        for path in (Path(top, name) for name in names):
            with contextlib.suppress(FileNotFoundError):  # it has just been moved
                found[str(path.relative_to(folder))] = path.read_bytes()
    return found


def unsound(folder: Path, original: Files) -> list[str]:
    found = read(folder)
    return [path for path, content in original.items() if found.get(path) != content]


def rot(path: Path, random: Random) -> bytes:
    """Flips one bit, and leaves the date as it was, as a failing disk would. Returns the new content."""
    before, content = path.stat(), bytearray(path.read_bytes())
    at = random.randrange(len(content))
    content[at] ^= 1 << random.randrange(8)
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), content[at : at + 1], at)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
    return bytes(content)
