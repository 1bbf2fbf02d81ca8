"""Keeps every role running for hours as real processes, on loopback, while relays die. It needs no root.

python -m tests.promises.hours FOLDER [MINUTES [GIGABYTES]]

One reader fetches a large collection. Meanwhile the archive publishes editions, a mirror follows them, a
daemon fetches each, and a visitor reads at a gateway. Every file is compared. The memory, threads and
descriptors of each lasting process must level off. FOLDER needs room for the large collection twice.
"""

import filecmp
import json
import os
import shutil
import subprocess
import sys
import time
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException, IncompleteRead
from pathlib import Path
from random import Random
from statistics import median
from typing import Any
from urllib.error import HTTPError

from tests.promises.launcher import JsonLines, Launcher, found_network, own_loopback_address

RELAYS, MORTAL_RELAYS = 12, 6
TAPE_BYTES, SCAN_BYTES = 100_000_000, 1_000_000
PATIENCE_S = 600
# How far the median of the last quarter may exceed the third's, besides a tenth of it.
SLACK = {"MiB": 8, "threads": 2, "descriptors": 4}


class Hours:
    def __init__(self, root: Path, minutes: float) -> None:
        self.root, self.seconds, self.ip = root, minutes * 60, own_loopback_address()
        self.scans, self.tapes = root / "holdings/scans", root / "holdings/tapes"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.samples: dict[str, list[dict[str, int]]] = defaultdict(list)
        self.done: Counter[str] = Counter()
        self.faults: list[str] = []
        self.random = Random(1)

    def home(self, name: str) -> Launcher:
        return Launcher([sys.executable, "-m", "lanternfish"], self.root / name, self.root / "network.toml")

    def start(self, name: str, *argv: object) -> None:
        with open(self.root / f"{name}.out", "wb") as out, open(self.root / f"{name}.log", "ab") as log:
            self.processes[name] = self.home(name).start(*argv, stdout=out, stderr=log)

    def wait_for(self, name: str, kind: str) -> None:
        events, deadline = JsonLines(self.root / f"{name}.out"), time.monotonic() + PATIENCE_S
        while not any(event.get("event") == kind for event in events.read_new()):
            assert time.monotonic() < deadline, f"{name} never said {kind}"
            time.sleep(0.2)

    def start_relay(self, number: int) -> None:
        address, side = f"{self.ip}:{7401 + number}", ("seed", "download")[number % 2]
        self.start(f"relay{number}", "relay", "--listen", address, "--upload", "100Mbit", "--side", side)

    def publish(self) -> str:
        (self.scans / f"{len(os.listdir(self.scans)):05}.tif").write_bytes(os.urandom(SCAN_BYTES))
        said = self.home("archive").ask(
            "catalogue", "publish", self.scans, self.tapes, "--title", "Hours", "--all-new-files", "--json"
        )
        return next(e["link"] for e in map(json.loads, said.splitlines()) if e["event"] == "published")

    def visit(self, path: str, body: bytes | None = None) -> bytes:
        headers = {"Content-Type": "application/json"}
        request = urllib.request.Request(f"http://{self.ip}:7480/{path}", body, headers)
        browser = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with browser.open(request, timeout=PATIENCE_S) as reply:
            return reply.read()

    def listed(self, folder: Path) -> dict[str, Any]:
        collections = json.loads(self.visit("api/search", b"{}"))["result"]["collections"]
        return next(each for each in collections if each["name"] == folder.name)

    def open(self, gigabytes: float) -> None:
        directory = f"{self.ip}:7400"
        found_network(self.root / "network.toml", {directory: self.home("directory").ask})
        self.start("directory", "directory", "run", "--listen", directory)
        for number in range(RELAYS):
            self.start_relay(number)
        self.scans.mkdir(parents=True)
        self.tapes.mkdir()
        for number in range(round(gigabytes * 1e9 / TAPE_BYTES)):
            (self.tapes / f"{number:03}.wav").write_bytes(os.urandom(TAPE_BYTES))
        self.start("archive", "daemon")
        self.start("regular", "daemon")
        self.start("gateway", "gateway", "--listen", f"{self.ip}:7480", "--cache", "32MB")
        for name in self.processes:
            self.wait_for(name, "ready")
        catalogue = self.publish()
        self.home("gateway").ask("catalogue", "subscribe", catalogue)
        self.start(
            "mirror", "catalogue", "mirror", catalogue, "--to", self.root / "mirrored", "--disk", "90MB"
        )
        limit = f"{gigabytes * 8000 / (self.seconds * 0.7):.1f}Mbit"
        link = self.listed(self.tapes)["link"]
        self.start("reader", "get", link, "--to", self.root / "large", "--seed", "--download-limit", limit)

    def kill_a_relay(self) -> None:
        number = self.random.randrange(MORTAL_RELAYS)
        self.processes[f"relay{number}"].kill()
        self.processes[f"relay{number}"].wait()
        time.sleep(self.random.uniform(0, 60))
        self.start_relay(number)

    def publish_an_edition(self) -> None:
        self.publish()
        self.home("gateway").ask("catalogue", "update")

    def read_at_the_gateway(self) -> None:
        listed = self.listed(self.scans)
        index = self.random.randrange(listed["files"])
        original = (self.scans / f"{index:05}.tif").read_bytes()
        while True:
            try:
                scan = self.visit(f"content/{listed['link']}/{index}")
                break
            except (IncompleteRead, HTTPError) as error:
                assert (
                    error.code == 404 if isinstance(error, HTTPError) else original.startswith(error.partial)
                )
                # A gateway must stop serving a link that is no longer listed. Nothing else excuses a failure.
                ended, listed = listed["link"], self.listed(self.scans)
                if listed["link"] == ended:
                    raise
                self.done["read again from a new edition"] += 1
        assert scan == original

    def fetch_an_edition(self) -> None:
        listed, regular, folder = self.listed(self.scans), self.home("regular"), self.root / "small"
        done = regular.run("get", listed["link"], "--to", folder, timeout=PATIENCE_S)
        assert done.returncode == 0, done.stderr
        assert count_identical(self.scans, folder) == listed["files"]
        regular.ask("remove", listed["link"])
        shutil.rmtree(folder)

    def weigh(self) -> None:
        for name in self.processes.keys() - {f"relay{number}" for number in range(MORTAL_RELAYS)}:
            assert self.processes[name].poll() is None, f"{name} has exited"
            folder = Path(f"/proc/{self.processes[name].pid}")
            resident = int((folder / "statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")
            sizes = resident >> 20, len(os.listdir(folder / "task")), len(os.listdir(folder / "fd"))
            self.samples[name].append(dict(zip(SLACK, sizes, strict=True)))
        (self.root / "samples.json").write_text(json.dumps(self.samples))

    def repeat(self, step: Callable[[], None], pause_s: float, end: float) -> None:
        while time.monotonic() + pause_s < end:
            time.sleep(pause_s)
            try:
                step()
                self.done[step.__name__] += 1
            except (AssertionError, OSError, HTTPException, subprocess.TimeoutExpired) as error:
                self.faults.append(f"{time.strftime('%X')} {step.__name__}: {error!r}")
                print(self.faults[-1], flush=True)

    def live(self) -> None:
        pauses = {
            self.weigh: 20,
            self.read_at_the_gateway: 5,
            self.fetch_an_edition: 60,
            self.kill_a_relay: 60,
            self.publish_an_edition: 100,
        }
        end = time.monotonic() + self.seconds
        with ThreadPoolExecutor(len(pauses)) as pool:
            list(pool.map(lambda step: self.repeat(step, pauses[step], end), pauses))

    def judge(self) -> None:
        print(dict(self.done))
        for original, copies in (self.tapes, "large"), (self.scans, "mirrored"):
            print(copies, count_identical(original, self.root / copies), "of", len(os.listdir(original)))
        if count_identical(self.tapes, self.root / "large") < len(os.listdir(self.tapes)):
            self.faults.append("the large download is unfinished")
        for name, samples in sorted(self.samples.items()):
            size = len(samples) // 4
            for figure, slack in SLACK.items():
                quarters = [median(s[figure] for s in samples[n * size :][:size]) for n in range(4)]
                print(name, figure, *quarters)
                if quarters[3] > quarters[2] * 1.1 + slack:
                    self.faults.append(f"{name} still gains {figure}: {quarters}")


def count_identical(original: Path, downloads: Path) -> int:
    """Counts the visible files of a collection's copy. Each must equal its original."""
    copies = [path for path in downloads.rglob(f"{original.name}/*") if ".lanternfish" not in path.parts]
    for copy in copies:
        assert filecmp.cmp(copy, original / copy.name, shallow=False), f"{copy} differs"
    return len(copies)


def main(root: Path, minutes: float = 120, gigabytes: float = 10) -> None:
    root.mkdir(0o700, parents=True)
    hours = Hours(root, minutes)
    try:
        hours.open(gigabytes)
        print(time.strftime("%X"), "every role is running", flush=True)
        hours.live()
    finally:
        for process in hours.processes.values():
            process.kill()
            process.wait()
    hours.judge()
    sys.exit("\n".join(hours.faults) or None)


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve(), *map(float, sys.argv[2:]))
