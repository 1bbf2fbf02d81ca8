"""Runs one command or Python call in one way, and describes all that its caller could see of it.

A stage is reached by a gate, and never by timing. Whichever process first does that stage's work waits there.
"""

import contextlib
import json
import os
import re
import signal
import subprocess
import sys
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from itertools import groupby

from lanternfish.library.database import Database
from lanternfish.runtime import Home, running_command_statuses
from tests.cli.conftest import TIMEOUT, Person, Running, wait_for

CALLERS_UMASK, OTHERS_UMASK = 0o027, 0o070  # Each allows something that the other does not.

GATED = """
import os, runpy, signal, sys, threading, time
from lanternfish.host import watchdog
from lanternfish.library import links
from lanternfish.runtime import workers
from lanternfish.store import LocalDisk

gates, held = os.environ["LANTERNFISH_HOME"] + ".gates/", set()

def gate(stage, owner, name, applies):
    def gated(*arguments, real=getattr(owner, name), **named):
        if os.path.exists(gates + stage) and applies(*arguments):
            held.add(threading.get_ident())
            os.rename(gates + stage, gates + "reached")
            while not os.path.exists(gates + "open"):
                time.sleep(0.02)
        return real(*arguments, **named)
    setattr(owner, name, gated)

def perform(job, real=workers._perform):
    outcome = real(job)
    if threading.get_ident() in held:
        open(gates + "passed", "w").close()
    return outcome

gate("listing", LocalDisk, "list_folder", lambda _, folder: folder.name == "reels")
gate("reading", LocalDisk, "read", lambda _, path, *rest: path.name == "film")
gate("writing", LocalDisk, "write", lambda _, path, *rest: path.name == "film")
gate("committed", links, "_follow_up_request", lambda *_: True)
workers._perform = perform
watchdog.WATCHDOG_INTERVAL_S = 3600  # On a slow machine, it would take a gate for a hung disk.
signal.signal(signal.SIGINT, signal.default_int_handler)
os.umask(int(sys.argv.pop(1)))
if sys.argv[1] != "call":
    runpy.run_module("lanternfish", run_name="__main__")

import json
from lanternfish.api import Lanternfish

signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
with Lanternfish() as node:
    try:
        print(json.dumps({"event": "returned", "value": repr(eval(sys.argv[2]))}), flush=True)
    except KeyboardInterrupt:
        print(json.dumps({"event": "interrupted"}), flush=True)
    while True:
        time.sleep(0.1)
"""

# These depend on timing, or on how often a transfer has begun.
_PASSING_EVENTS = "progress", "reading", "manifest", "edition", "holdings", "custody", "repairing"
_WAITS_FOR_THE_HOME = "queue", "disk", "damaged", "question", "excluded", "home", "repair", "paused", "daemon"
_VARYING_FIELDS = "time", "order", "rtt_ms", "seq", "kept_in", "code", "plan", "crc", "signer"


@dataclass(frozen=True)
class Scene:
    """In `argv`, {files} stands for the caller's folder, and {link} and {catalogue} for the source's."""

    argv: tuple[str, ...]
    stages: tuple[str, ...] = ()
    until: str | None = None  # The event after which it goes on until it is stopped.
    prepare: Callable[["Trial"], object] = bool

    @property
    def is_call(self):
        return self.argv[0] == "call"


class Trial(Person):
    """A fresh home, in which a scene is played once."""

    def __init__(self, folder, network_file, source, files=None):
        super().__init__(folder, network_file)
        self.source, self.files, self.gates = source, files or folder / "files", folder / "home.gates"
        self.files.mkdir(), self.gates.mkdir()
        self.is_handed_over = False  # Whether a daemon takes the caller's transfers.
        self.command = [sys.executable, "-c", GATED, str(OTHERS_UMASK)]

    def begin(self, scene, stage=None):
        if stage and stage != "done":
            (self.gates / stage).touch()
        argv = [word.format(files=self.files, **self.source) for word in scene.argv]
        self._output, self._until = self.folder / "output", scene.until
        command = [*self.command[:-1], str(CALLERS_UMASK), *argv, "--json"]
        self.caller = Running(command, self.environment, self._output)
        self.callback(self.caller.kill)
        if stage == "done":
            self.caller.wait_for(scene.until)
        elif stage:
            wait_for(lambda: (self.gates / "reached").exists() or self.caller.process.poll() is not None)

    def begin_other_command(self):
        (other := self.start("ping", self.source["link"])).wait_for("pong")
        return other

    def wait_until_moved_from(self, pid):
        """Also waits until the caller seeds again, if it did before."""

        def has_moved():
            found = [one for one in running_command_statuses(Home(self.home)) if one.get("pid") == caller.pid]
            return found and found[0]["node_pid"] != pid and self._seeds_in(found)

        caller = self.caller.process
        wait_for(lambda: caller.poll() is not None or has_moved())

    @staticmethod
    def _seeds_in(statuses):
        return any(one.get("shares") or one.get("downloads") for one in statuses)

    def open_gate(self, *, waits):
        (self.gates / "open").touch()
        if waits:
            wait_for((self.gates / "passed").exists)

    def end(self, scene):
        process = self.caller.process
        if scene.until:
            wait_for(lambda: self._has_said(scene.until, "interrupted") or process.poll() is not None)
            with contextlib.suppress(subprocess.TimeoutExpired):  # A command that a daemon serves just ends.
                process.wait(TIMEOUT if self.is_handed_over else 0)
            process.terminate()
        return process.wait(TIMEOUT)

    def interrupt(self, scene):
        self.caller.process.send_signal(signal.SIGINT)
        if scene.is_call:
            self.caller.wait_for("interrupted")
        else:
            self.caller.process.wait(TIMEOUT)

    def _has_said(self, *kinds):
        return any(line.get("event") in kinds for line in self._lines())

    def _lines(self):
        return [*map(json.loads, self._output.read_bytes().split(b"\n")[:-1])]

    def events(self):
        said = []
        for line in self._lines():
            kind = line.get("event")
            if not (
                kind in _PASSING_EVENTS or (kind == "waiting" and line["stage"] not in _WAITS_FOR_THE_HOME)
            ):
                said += [self._plain(line)] * (kind != "pong" or not said)
        # A publisher's or a copy's own announcement may come after the end, but must never come twice.
        late = [one for one in said if '"event": "sharing"' in one and said.count(one) == 1]
        return sorted(
            _without_repeated_checks(one for one in said if self._until == "sharing" or one not in late)
        )

    def traces(self):
        """The caller's files with their modes, and what the home has recorded."""
        choices, log = Database(Home(self.home)).read_snapshot(), self.home / "fixity.log"
        logged = log.read_text().splitlines() if log.exists() else []
        kept = (
            one
            for one in sorted(self.files.rglob("*"))
            if "/." not in str(one.relative_to(self.files.parent))
        )
        return {
            "files": [
                self._plain([str(one), oct(one.stat().st_mode), one.is_file() and one.stat().st_size])
                for one in kept
            ],
            "links": sorted(link.link for path in choices.paths.values() for link in path.links),
            "inventories": sum(bool(path.inventory) for path in choices.paths.values()),
            "edition": choices.published_edition and choices.published_edition.number,
            "followed": len(choices.catalogues),
            "log": _without_repeated_checks(self._plain(json.loads(line)) for line in logged),
        }

    def _plain(self, value):
        if isinstance(value, dict):
            value = {key: one for key, one in value.items() if key not in _VARYING_FIELDS}
        text = (
            json.dumps(value, sort_keys=True)
            .replace(str(self.files), "FILES")
            .replace(str(self.home), "HOME")
        )
        if own := Database(Home(self.home)).read_snapshot().published_edition:  # Each home has its own key.
            text = re.sub(r'"(edition|fingerprint)": [^,}]+', "", text.replace(own.link, "OWN"))
            text = re.sub(r"lanternfish:collection-\w+", "LASTING", text)
        return text


def _without_repeated_checks(entries):
    """A repair that is taken over begins with another check, which is truly made and logged."""
    return [one for entry, run in groupby(entries) for one in ([entry] if '"unfinished"' in entry else run)]


def disk_other_than(path):
    """Returns a folder for temporary files on another disk, or None if this computer has none."""
    folders = (one for one in ("/dev/shm", "/var/tmp", "/tmp") if os.path.isdir(one))
    return next((one for one in folders if os.stat(one).st_dev != os.stat(path).st_dev), None)


def require_alike(outcomes, model):
    def differences(field, found):
        if not isinstance(found, list):
            return f"{found}, and not {model[field]}"
        one, other = Counter(found), Counter(model[field])
        return f"{[*(one - other)]}, and not {[*(other - one)]}"

    wrong = [
        f"{way}: {field}: {differences(field, found)}"
        for way, outcome in outcomes.items()
        for field, found in outcome.items()
        if found != model[field]
    ]
    assert not wrong, "\n".join(wrong)
