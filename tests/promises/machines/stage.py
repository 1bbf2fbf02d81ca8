"""Machines with their own line, disk and clock, the processes on them, and the record.

Nothing here judges anything. Whatever happens is written to the record, one JSON object a line.
"""

import contextlib
import fcntl
import hashlib
import itertools
import json
import os
import shutil
import signal
import struct
import subprocess
import threading
import time
import traceback
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.promises import launcher

DISK_BYTES = 700_000_000
# What the kernel's own tests use for a power cut.
EXT4_SHUT_DOWN, WITHOUT_FLUSHING = 0x8004587D, struct.pack("I", 2)
IPV6_EXTRA_BYTES = 20  # A relay's quota counts every packet as if it had an IPv6 header.
REPLY_TIMEOUT_S = 200  # Longer than any pause, so that only a killed or hung daemon fails to reply.


class Over(Exception):
    """The time for this piece of work has run out."""


def sh(*argv):
    subprocess.run([*map(str, argv)], check=True)


def sha(content):
    return hashlib.sha256(content).hexdigest()[:20]


class Stage:
    def __init__(self, command, wan, root, record):
        self.command, self.wan, self.root = command, wan, root
        self.nodes = []
        self.over = threading.Event()
        self.on_event = lambda run, event: None
        # A child of the emulator dies with the thread that started it, so one lasting thread starts them all.
        self.spawner = ThreadPoolExecutor(1)
        self.watched = {}  # folder -> node
        self._last_look, self._digests = {}, {}
        self._record, self._record_lock = record, threading.Lock()
        self._began, self.numbers = time.monotonic(), itertools.count(1)

    def now(self):
        return round(time.monotonic() - self._began, 3)

    def note(self, kind, /, **fields):
        with self._record_lock:
            if not self._record.closed:
                self._record.write(json.dumps({"t": self.now(), "kind": kind, **fields}, default=str) + "\n")

    def close(self):
        with self._record_lock:
            self._record.close()

    def sleep(self, seconds):
        if self.over.wait(seconds):
            raise Over

    def until(self, test):
        while not (found := test()):
            self.sleep(0.05)
        return found

    def thread(self, function, *arguments):
        def guarded():
            try:
                function(*arguments)
            except Over:
                pass
            except Exception:
                if not self.over.is_set():
                    self.note("storm_error", text=traceback.format_exc())

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    @contextlib.contextmanager
    def task(self, node, what, **about):
        """Brackets something that has to finish. A task that is cut short by an exception has no `end`."""
        number = next(self.numbers)
        self.note("begin", task=number, node=node.name, what=what, **about)
        yield
        self.note("end", task=number)

    # Looking at folders.

    def look(self, node, folder, why, **about):
        """Records the digest of every file under `folder`. A passing look must see a change to count."""
        with node.hands_on_disk:
            if why == "passing" and folder not in self.watched:
                return
            files = self.contents(folder, fresh=why != "passing")
            if files is not None and (why != "passing" or files != self._last_look.get(folder)):
                self._last_look[folder] = files
                self.note("look", node=node.name, folder=folder, why=why, files=files, **about)

    def contents(self, folder, fresh=True):
        """Path -> digest, from a moment at which nothing was changing. A lone file has the path ''."""
        for _ in range(20):
            with contextlib.suppress(FileNotFoundError, NotADirectoryError):
                before = self._stamps(folder)
                for path, stamp in before.items():
                    if fresh or stamp not in self._digests:
                        self._digests[stamp] = sha((folder / path).read_bytes())
                if self._stamps(folder) == before:
                    return {path: self._digests[stamp] for path, stamp in before.items()}
            time.sleep(0.05)
        return None

    @staticmethod
    def _stamps(folder):
        paths = [Path(top, name) for top, _, names in os.walk(folder) for name in names]
        stats = {str(path.relative_to(folder)): path.stat() for path in paths}
        stats = {"": folder.stat()} if folder.is_file() else stats
        return {
            path: (s.st_dev, s.st_ino, s.st_size, s.st_mtime_ns, s.st_ctime_ns) for path, s in stats.items()
        }

    # Observers, which run until the end.

    def watch(self):
        for observer in self.watch_folders, self.watch_machines:
            self.thread(observer)
        for node in self.nodes:
            self.thread(self.watch_status, node)

    def watch_folders(self):
        while True:
            for folder, node in list(self.watched.items()):
                self.look(node, folder, "passing")
            self.sleep(0.5)

    def watch_machines(self):
        """Records each process's memory and open files, and the packets between each pair of machines."""
        before = defaultdict(int)
        while True:
            usage, packets, sent_bytes, line_bytes = {}, {}, {}, {}
            for node in self.nodes:
                for run in list(node.runs):
                    with contextlib.suppress(OSError, KeyError):
                        proc = Path(f"/proc/{run.process.pid}")
                        status = dict(
                            line.split(":", 1) for line in (proc / "status").read_text().splitlines()
                        )
                        mib = [int(status[field].split()[0]) // 1024 for field in ("VmRSS", "VmHWM")]
                        usage[run.number] = [*mib, len(os.listdir(proc / "fd"))]
            began = self.now()
            for node in self.nodes:
                stats = node.host.stats()
                sent_bytes[node.name], packets[node.name] = stats["up"]["bytes"], {}
                line_bytes[node.name] = sum(
                    stats[way]["bytes"] + IPV6_EXTRA_BYTES * stats[way]["packets"] for way in ("up", "down")
                )
                for other, total in zip(self.nodes, stats["sent_to"], strict=False):
                    if total > before[node, other]:
                        packets[node.name][other.name] = total - before[node, other]
                    before[node, other] = total
            self.note(
                "machines",
                began=began,
                usage=usage,
                packets=packets,
                sent_bytes=sent_bytes,
                line_bytes=line_bytes,
            )
            self.sleep(2)

    def watch_status(self, node):
        while True:
            for began, status in node.statuses():
                status.pop("pauses", None)
                self.note("status", node=node.name, began=began, status=status)
            self.sleep(4)


def call(path, request, timeout):
    """One request on a control socket. Returns None if no reply came."""
    with contextlib.suppress(OSError, ValueError):
        return launcher.call(path, request, timeout)


class Node:
    """A machine: a network namespace, a disk of its own, and a home on that disk."""

    def __init__(self, stage, name, role, up_mbit, disk_bytes=DISK_BYTES, **about):
        self.stage, self.name, self.role = stage, name, role
        self.host = stage.wan.host(name, up_mbit=up_mbit, down_mbit=100)
        self.host.narrow(1280)
        self.disk = stage.root / name
        self.disk.mkdir()
        self._image = stage.root / f"{name}.ext4"
        with open(self._image, "wb") as image:
            image.truncate(disk_bytes)
        sh("mkfs.ext4", "-q", "-m0", "-E", "lazy_itable_init=1,lazy_journal_init=1", self._image)
        self._mount()
        # Held whenever the storm itself uses the disk. That keeps looks in order, and a power cut away from
        # them.
        self.hands_on_disk = threading.RLock()
        self.home = self.disk / "home"
        self._clock = stage.root / f"{name}.clock"
        self._clock.write_bytes(bytes(8))
        self.launcher = launcher.Launcher(
            [stage.command],
            self.home,
            stage.root / "network.toml",
            self.host,
            HOME=self.disk,
            PYTHONPATH=Path(__file__).with_name("wrong_clock"),
            STORM_CLOCK=self._clock,
        )
        self.up, self.has_room = threading.Event(), threading.Event()
        self.up.set()
        self.has_room.set()
        self.lock = threading.RLock()  # Held while a process is started or signalled.
        # Held while the storm's own browser runs here, since the machine counts its connections too.
        self.browser = threading.Lock()
        self.under_fault = {part: threading.Lock() for part in ("processes", "line", "disk", "clock")}
        self.runs, self.service, self.service_argv = set(), None, None
        self.backups = []  # (time, folder), oldest first.
        # For each time that the home was replaced, the age that it went back to, or -1 if it was empty.
        self.rollbacks = []
        self.never_killed = False
        stage.nodes.append(self)
        stage.note("node", node=name, role=role, address=self.host.address, **about)

    def start(self, *argv, to_daemon=False, **about):
        """Starts a command once the machine is up. `argv` may be one function, which is called only then."""
        while True:
            self.stage.until(self.up.is_set)
            with self.lock:
                if self.up.is_set() and (not to_daemon or self._daemon_is_ready()):
                    return Run(self, argv[0]() if callable(argv[0]) else argv, to_daemon=to_daemon, **about)
            self.stage.sleep(0.1)

    def serve(self, *argv):
        """Keeps a long-running command going, as a service manager would."""
        self.service_argv = list(argv)

        def keep():
            while True:
                self.service = self.start(lambda: self.service_argv, service=True)
                if not self.service.wait().ended_by:
                    self.stage.sleep(3)

        self.stage.thread(keep)

    def said(self, kind):
        return self.service.said(kind) if self.service else []

    def statuses(self):
        """Yields the status of each command that answers, with the time at which it was asked."""
        with self.hands_on_disk:
            sockets = list(self.home.glob("run/*.sock")) if self.up.is_set() else []
        for path in sockets:
            began, found = self.stage.now(), (call(path, {"method": "status"}, 2) or {}).get("result") or []
            yield from ((began, status) for status in (found if isinstance(found, list) else [found]))

    def _daemon_is_ready(self):
        return self.service in self.runs and not self.service.ended_by and self.said("ready")

    def ask(self, method, subject=None, **params):
        """Sends the daemon one request once it is there. Returns the reply, or {} if none came."""
        self.stage.until(self._daemon_is_ready)
        daemon, began = self.service, self.stage.now()
        params = json.loads(json.dumps(params, default=str))
        reply = call(self.home / "run/daemon.sock", {"method": method, "params": params}, REPLY_TIMEOUT_S)
        self.stage.note(
            "request",
            node=self.name,
            daemon=daemon.number,
            began=began,
            method=method,
            params=params,
            subject=subject,
            reply=reply,
        )
        return reply or {}

    # What faults are made of.

    def signal(self, number):
        with self.lock:
            for run in list(self.runs):
                run.send(number)

    def set_clock(self, error_s):
        with open(self._clock, "r+b") as file:
            file.write(struct.pack("q", error_s))

    def crash(self):
        with self.lock:
            self.up.clear()
            runs = list(self.runs)
            for run in runs:
                run.send(signal.SIGKILL, "fault")
        for run in runs:
            run.ended.wait()

    def back_up_home(self):
        """Call this only while no process runs on the machine."""
        copy = self.stage.root / "backups" / f"{self.name}-{next(self.stage.numbers)}"
        if self.home.exists():
            sh("cp", "-a", self.home, copy)
            self.backups.append((self.stage.now(), copy))

    def replace_home(self, backups_kept, same_key=False):
        """Puts back the last of the first `backups_kept` backups, or with 0 leaves the home empty."""
        del self.backups[backups_kept:]
        shutil.rmtree(self.home, ignore_errors=True)
        age = -1
        if self.backups:
            age, copy = self.backups[-1]
            sh("cp", "-a", copy, self.home)
        self.rollbacks.append(age)
        self.stage.note("rollback", node=self.name, to=age, new_key=age < 0 and not same_key)

    def attempts_to_send(self):
        """Counts the datagrams and connections of the machine's programs, even while its line is cut."""
        lines = self.host.run(["cat", "/proc/net/snmp", "/proc/net/snmp6"], check=True).stdout.splitlines()
        rows = [line.split() for line in lines]
        counts = {row[0]: row[1] for row in rows if len(row) == 2}
        for names, values in itertools.pairwise(rows):
            if names[0] == values[0]:
                counts |= {names[0] + name: value for name, value in zip(names, values, strict=True)}
        return sum(int(counts[name]) for name in ("Udp:OutDatagrams", "Udp6OutDatagrams", "Tcp:ActiveOpens"))

    def remembers(self, rollbacks_before, confirmed_at):
        """Whether the home still has a change that was asked for after that many rollbacks."""
        return all(age > confirmed_at for age in self.rollbacks[rollbacks_before:])

    def cut_power(self):
        """Loses whatever has not reached the disk, which has no cache. No process may be running."""
        with self.hands_on_disk:
            top = os.open(self.disk, os.O_RDONLY)
            fcntl.ioctl(top, EXT4_SHUT_DOWN, WITHOUT_FLUSHING)
            os.close(top)
            while subprocess.run(["umount", self.disk], capture_output=True).returncode:
                self.stage.sleep(0.1)
            self._mount()

    def _mount(self):
        sh("mount", "-o", "loop,discard,noinit_itable,noauto_da_alloc", self._image, self.disk)

    def fill_disk(self):
        self.has_room.clear()
        with self.hands_on_disk, contextlib.suppress(OSError), open(self.disk / "ballast", "wb") as ballast:
            for step in 2**26, 2**20, 2**12:  # The space is only reserved, so it costs no memory.
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(ballast.fileno(), os.fstat(ballast.fileno()).st_size, step)
            os.fsync(ballast.fileno())

    def free_disk(self):
        with self.hands_on_disk:
            (self.disk / "ballast").unlink(missing_ok=True)
            sync(self.disk)
        self.has_room.set()


def sync(*paths):
    for path in paths:
        descriptor = os.open(path, os.O_RDONLY)
        os.fsync(descriptor)
        os.close(descriptor)


class Run:
    """One process of the command under test, with --json."""

    def __init__(self, node, argv, **about):
        self.node, self.stage, self.about = node, node.stage, about
        self.number, self.argv = next(self.stage.numbers), [*map(str, argv)]
        self.events, self.status, self.ended_by, self.ended = [], None, None, threading.Event()
        self.was_stopped = False
        self.errors = ""
        self.stage.note("start", node=node.name, run=self.number, argv=self.argv, **about)
        self.process = self.stage.spawner.submit(
            node.launcher.start,
            *self.argv,
            cwd=node.disk,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        ).result()
        node.runs.add(self)
        self.stage.thread(self._follow)

    def _follow(self):
        errors = self.stage.thread(self._follow_errors)
        try:
            for line in self.process.stdout:
                try:
                    event = dict(json.loads(line))
                except (ValueError, TypeError):
                    if line.endswith(b"\n"):  # Otherwise a kill cut the line short.
                        self.stage.note("garbage", node=self.node.name, run=self.number, text=line)
                    continue
                self.stage.note("event", node=self.node.name, run=self.number, event=event)
                self.stage.on_event(self, event)
                self.events.append(event)
        finally:
            self.status = self.process.wait()
            errors.join()
            self.process.stdout.close()
            self.process.stderr.close()
            self.stage.note(
                "exit", node=self.node.name, run=self.number, status=self.status, ended_by=self.ended_by
            )
            self.node.runs.discard(self)
            self.ended.set()

    def _follow_errors(self):
        for line in self.process.stderr:
            if b"--testing network" not in line:
                self.errors += (text := line.decode(errors="replace"))
                self.stage.note("stderr", node=self.node.name, run=self.number, text=text)

    def said(self, kind):
        return [event for event in self.events if event.get("event") == kind]

    def send(self, number, ended_by=None):
        self.ended_by = ended_by or self.ended_by
        if self.process.returncode is None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.process.pid, number)

    def wait(self, or_until=lambda: False):
        self.stage.until(lambda: self.ended.is_set() or or_until())
        return self

    def interrupt(self, number=signal.SIGINT):
        """Asks the command to stop, which it has to do."""
        with self.stage.task(self.node, "stop", run=self.number):
            self.send(number, "owner")
            self.wait()
