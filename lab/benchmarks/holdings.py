"""Times what the keeper of large holdings waits for, on real processes on loopback.

    python -m lab.benchmarks.holdings [SECTION ...] [--command PATH ...] [--trials N] [--scale FRACTION]

The sections are files, namesakes, hashing, downloads, collections, gateway, status and others. A `--command`
is the `lanternfish` program of one release. They take turns, and each trial has a new network and new homes.
A row has the elapsed seconds of each trial, and in brackets the processor seconds of the command and of its
home's daemon. Inputs are in the page cache, below TMPDIR, which should be on the disk that is to be measured.
"""

import contextlib
import json
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import time
import urllib.parse
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

from lab.benchmarks.routes import free_address
from lab.options import new_parser
from lanternfish.store import DownloadDestination, LocalDisk, SharedPath

RELAYS = 8
FILES_PER_FOLDER = 500
SETTLING_S = 3  # A file that has just been written is always read again.
PATIENCE_S = 600

Event = dict[str, Any]


class Trial:
    """One release's network, with the homes and the figures of one section."""

    def __init__(self, command: str, root: Path, stack: contextlib.ExitStack) -> None:
        self.root = root
        self.rows: dict[str, tuple[float, float]] = {}
        self.daemons: dict[str, subprocess.Popen[str]] = {}
        self._command = command
        self._stack = stack
        self._log = stack.enter_context((root / "log").open("a"))
        self._environment = os.environ | {"LANTERNFISH_NETWORK": str(root / "network")}

    def start_network(self) -> None:
        address = free_address()
        member = f"{self._output('founder', 'directory', 'keygen').strip()}@{address}"
        network = self._output("founder", "network", "create", "--testing", "--directory", member)
        (self.root / "network").write_text(network)
        wait_for(self.start("founder", "directory", "run", "--listen", address), "ready")
        relay, sides = ("relay", "--upload=1Gbit", "--listen"), ["seed", "download"] * (RELAYS // 2)
        for one in [self.start(f"r{n}", *relay, free_address(), "--side", at) for n, at in enumerate(sides)]:
            wait_for(one, "ready")

    def _output(self, home: str, *words: str) -> str:
        argv = [self._command, *words, f"--home={self.root / home}"]
        return subprocess.check_output(argv, text=True, stderr=subprocess.DEVNULL)

    def start(self, home: str, *words: object) -> subprocess.Popen[str]:
        argv = [self._command, *map(str, words), f"--home={self.root / home}", "--json"]
        process = subprocess.Popen(
            argv,
            env=self._environment,
            text=True,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=self._log,
        )
        self._stack.enter_context(process)
        self._stack.callback(process.kill)
        return process

    def start_daemon(self, home: str, *words: object) -> None:
        self.daemons[home] = daemon = self.start(home, *(words or ["daemon"]))
        wait_for(daemon, "ready")
        assert daemon.stdout
        self._stack.callback(subprocess.Popen("cat", stdin=daemon.stdout, stdout=subprocess.DEVNULL).kill)

    def stop_daemon(self, home: str) -> None:
        self.daemons[home].terminate()
        self.daemons.pop(home).wait()

    def run(self, home: str, *words: object) -> dict[str | None, Event]:
        """Runs a command to its end, and returns its last event of each kind."""
        process = self.start(home, *words)
        events = [json.loads(line) for line in process.stdout or () if line.startswith("{")]
        assert not process.wait(), (self.root / "log").read_text()[-2000:]
        return {event.get("event"): event for event in events}

    def call(self, home: str, method: str, **params: object) -> Any:
        with socket.socket(socket.AF_UNIX) as connection:
            connection.settimeout(PATIENCE_S)
            connection.connect(str(self.root / home / "run" / "daemon.sock"))
            connection.sendall(json.dumps({"method": method, "params": params}).encode() + b"\n")
            return json.loads(connection.makefile().readline())["result"]

    @contextlib.contextmanager
    def timed(self, row: str, home: str) -> Iterator[None]:
        def processor_s() -> float:
            daemon = self.daemons.get(home)
            return sum(os.times()[2:4]) + (processor_s_of(daemon.pid) if daemon else 0)

        used, began = processor_s(), time.monotonic()
        yield
        self.rows[row] = time.monotonic() - began, processor_s() - used
        print(f"{self._command}: {row}: {shown(self.rows[row])}", file=sys.stderr, flush=True)

    def time(self, row: str, home: str, *words: object) -> dict[str | None, Event]:
        with self.timed(row, home):
            return self.run(home, *words)


def processor_s_of(pid: int) -> float:
    """It includes the process's helpers, whether or not they have ended."""
    ticks = 0
    for status in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            fields = status.read_text().rpartition(")")[2].split()
            if str(pid) in (status.parent.name, fields[1]):
                ticks += sum(map(int, fields[11:15]))
    return ticks / os.sysconf("SC_CLK_TCK")


def wait_for(process: subprocess.Popen[str], kind: str) -> Event:
    return next(event for event in map(json.loads, process.stdout or ()) if event["event"] == kind)


def fill(folder: Path, count: int, size: int) -> Path:
    for number in range(count):
        path = folder / f"box {number // FILES_PER_FOLDER}" / f"pièce-{number}.bin"
        path.parent.mkdir(parents=True, exist_ok=True)
        with path.open("wb") as file:
            file.writelines(os.urandom(min(1 << 24, size - at)) for at in range(0, size, 1 << 24))
    return folder


def settle() -> None:
    os.sync()
    time.sleep(SETTLING_S)


Section = Callable[[Trial], None]


def files(inputs: Path, scale: float) -> Section:
    folder = fill(inputs / "scans", count := round(100_000 * scale), 1000)

    def measure(trial: Trial) -> None:
        trial.start_daemon("owner")
        share = "owner", "share", folder, "--public"
        link = trial.time(f"share {count:,} files of 1 kB", *share)["sharing"]["link"]
        trial.time("share them again", *share)
        trial.time("get them", "reader", "get", link, "--to", trial.root / "out")
        trial.time("get them again", "reader", "get", link, "--to", trial.root / "out")
        trial.time("verify the download", "reader", "verify", trial.root / "out" / folder.name)
        trial.time("verify the share", "owner", "verify", folder)

    return measure


def namesakes(inputs: Path, scale: float) -> Section:
    counts = round(1000 * scale), round(3000 * scale)
    for path in (inputs / f"{n}{part}/{item}/scan.tif" for n in counts for part in "ab" for item in range(n)):
        path.parent.mkdir(parents=True)
        path.write_bytes(os.urandom(1000))
        os.utime(path, (1.6e9, 1.6e9))

    def measure(trial: Trial) -> None:
        for count in counts:
            trial.start_daemon(home := f"owner{count}")
            trial.run(home, "share", inputs / f"{count}a")
            trial.time(f"share {count:,} namesakes of known files", home, "share", inputs / f"{count}b")

    return measure


def hashing(inputs: Path, scale: float) -> Section:
    films = fill(inputs / "films", 4, round(2e9 * scale))
    photos = fill(inputs / "photos", round(1000 * scale), 2_000_000)

    def measure(trial: Trial) -> None:
        trial.start_daemon("owner")
        trial.run("owner", "share", fill(trial.root / "first", 1, 1000))
        for folder, what in (
            (films, f"{8 * scale:g} GB in 4 files"),
            (photos, f"{2 * scale:g} GB of 2 MB each"),
        ):
            trial.time(f"share {what}", "owner", "share", folder)
            trial.time(f"verify {what}", "owner", "verify", folder)

    return measure


class UnsyncedDisk(LocalDisk):
    def sync(self, path: Path) -> None:
        pass


def downloads(inputs: Path, scale: float) -> Section:
    """Four fifths of the downloads are saved, and the others have no seeder. All are in one folder."""
    count, links = round(10_000 * scale), []
    for number in range(count + 1):
        source = SharedPath.open(fill(inputs / f"item {number}", 1, 100))
        links.append(str(source.manifest.uri))
        if number < 0.8 * count:
            with contextlib.closing(
                DownloadDestination(source.manifest.uri, inputs / "saved" / str(number), disk=UnsyncedDisk())
            ) as place:
                store = place.open_piece_store(source.manifest)
                store.write_pieces({0: source.read_piece(0)})
                store.verify_and_move_into_place()

    def measure(trial: Trial) -> None:
        to = str(trial.root / "Downloads")
        for folder in (inputs / "saved").iterdir():
            shutil.copytree(folder, to, dirs_exist_ok=True)
        trial.start_daemon("reader")
        with trial.timed(f"ask a daemon for {count:,} downloads", "reader"):
            for link in links[:-1]:
                trial.call("reader", "get", link=link, to=to)
        trial.stop_daemon("reader")
        with trial.timed("its first answer after a restart", "reader"):
            trial.start_daemon("reader")
            assert trial.call("reader", "list", limit=50)["total"] == count
        with trial.timed("one more `get` then", "reader"):
            trial.call("reader", "get", link=links[-1], to=to)
        for when in "next", "after that":
            with trial.timed(f"the ten seconds {when}, with a `list` each second", "reader"):
                for _ in range(10):
                    trial.call("reader", "list", limit=50)
                    time.sleep(1)
        with trial.timed("one `list` then", "reader"):
            trial.call("reader", "list", limit=50)

    return measure


def collections(inputs: Path, scale: float) -> Section:
    count = round(5000 * scale)
    shelf = [fill(inputs / f"item {number}", 3, 2700) for number in range(count)]

    def measure(trial: Trial) -> None:
        trial.start_daemon("owner")
        publish = "owner", "catalogue", "publish"
        done = trial.time(f"publish {count:,} collections", *publish, "--subfolders", inputs, "--title=Maps")
        trial.time("correct one title", *publish, "--keep", "--set", shelf[0], "title", "Another")
        trial.time("subscribe to them", "reader", "catalogue", "subscribe", done["published"]["link"])

    return measure


def gateway(inputs: Path, scale: float) -> Section:
    folder = fill(inputs / "film", 1, size := round(1e9 * scale))

    def measure(trial: Trial) -> None:
        trial.start_daemon("owner")
        done = trial.run("owner", "catalogue", "publish", folder, "--public", "--title=Films")
        address, limits = free_address(), ("--visitor-limit=100Gbit", "--cache=64MB")
        trial.start_daemon("mirror", "gateway", "--listen", address, *limits)
        to = trial.root / "copies"
        trial.run("mirror", "catalogue", "mirror", done["published"]["link"], "--to", to, "--public")
        url = f"http://{address}/content/{urllib.parse.quote(done['sharing']['link'])}/0"
        fetch = ["curl", "-sf", "--noproxy", "*", "-o", os.devnull, "-w", "%{size_download}", url]
        while trial.call("mirror", "list")["transfers"][0]["state"] != "seeding":
            time.sleep(1)
        time.sleep(SETTLING_S)
        subprocess.run([*fetch, "--range", "0-1", "--retry", "20", "--retry-all-errors"], capture_output=True)
        with trial.timed(f"a gateway serves {size * 8e-6:,.0f} Mbit of a mirrored file", "mirror"):
            assert int(subprocess.check_output(fetch)) == size

    return measure


def status(inputs: Path, scale: float) -> Section:
    folder = fill(inputs / "letters", 3, 1000)
    parcels = {"1 kB": fill(inputs / "note", 1, 1000), "20 MB": fill(inputs / "tape", 1, 20_000_000)}

    def measure(trial: Trial) -> None:
        trial.start_daemon("owner")
        link = trial.run("owner", "catalogue", "publish", folder, "--title=Letters")["published"]["link"]
        with trial.timed("`status`, ten times", "owner"):
            for _ in range(10):
                trial.run("owner", "status")
        trial.time("`catalogue subscribe`", "reader", "catalogue", "subscribe", link)
        for name, parcel in parcels.items():
            link = trial.run("owner", "share", parcel)["sharing"]["link"]
            with trial.timed(f"`get` {name} in a new home, five times", "nobody"):
                for home in (f"{parcel.name}{number}" for number in range(5)):
                    trial.run(home, "get", link, "--to", trial.root / f"to {home}")

    return measure


def others(inputs: Path, scale: float) -> Section:
    """The remaining commands, and the calls that fill the page. Two scales show which outgrow their input."""
    scans = fill(inputs / "scans", round(20_000 * scale), 300)
    for number in range(round(400 * scale)):
        fill(inputs / "shelf" / f"item {number}", 2, 300)

    def measure(trial: Trial) -> None:
        def time_each(home: str, *commands: Sequence[object]) -> None:
            for words in commands:
                name = " ".join(one for one in words if isinstance(one, str) and ":" not in one)
                trial.time(f"{home}: {name}", home, *words)

        def call_each(home: str, methods: str, **params: object) -> None:
            for method in methods.split():
                with trial.timed(f"{home}: the API's {method} {' '.join(params)}", home):
                    trial.call(home, method, **params)

        folder, out = Path(shutil.copytree(scans, trial.root / "scans")), trial.root / "out"
        trial.start_daemon("owner")
        call_each("owner", "preview browse", path=str(folder))
        link = trial.run("owner", "share", folder, "--public")["sharing"]["link"]
        time_each("reader", ["files", link], ["get", link, "--to", out, "--only", "box 0"])
        trial.start_daemon("reader")
        call_each("reader", "look resolve cite earlier_edition", link=link)
        time_each("reader", ["get", link, "--to", out], ["bag", out / "scans", "--to", trial.root / "bag"])
        id = trial.call("reader", "list")["transfers"][0]["id"]
        call_each("reader", "summary show files pause resume stop_repairs", id=id)
        call_each("reader", "files", id=id, search="9")
        time_each("other", ["verify", trial.root / "bag"])
        (folder / "added").write_text("a new file")
        shared = trial.time("owner: share one more file", "owner", "share", folder, "--public")
        update = ["get", shared["sharing"]["link"], "--to", out, "--update"]
        time_each("reader", update, ["verify", out / "scans", "--accept"])
        call_each("reader", "unsound plan", path=str(out / "scans"))
        publish = "catalogue", "publish", "--subfolders", inputs / "shelf", "--title=Maps", "--public"
        catalogue = trial.run("owner", *publish)["published"]["link"]
        call_each("owner", "list key export usage takedown mirrors home settings network folders")
        call_each("owner", "preview_edition", keep=True)
        time_each("owner", ["list"], ["status"], ["verify", inputs / "shelf" / "item 0"])
        time_each("owner", *(["catalogue", one] for one in ("export", "mirrors")))
        time_each("reader", ["catalogue", "subscribe", catalogue])
        call_each("reader", "catalogues search count_seeders")
        time_each("reader", *(["catalogue", one] for one in ("list", "browse", "update")))
        time_each("reader", ["catalogue", "search", "item"], ["catalogue", "unsubscribe", catalogue])
        time_each("reader", ["remove", Path("scans")], ["stop"])
        time_each("owner", ["share", folder, "--public", "--exclude", "box 0"], ["pause", Path("scans")])

    return measure


SECTIONS = {
    one.__name__: one for one in (files, namesakes, hashing, downloads, collections, gateway, status, others)
}


def shown(figures: tuple[float, float]) -> str:
    return f"{figures[0]:.2f} ({figures[1]:.2f})"


def main() -> None:
    parser = new_parser(__doc__, seeded=False)
    parser.add_argument("sections", nargs="*", default=[*SECTIONS])
    parser.add_argument("--command", action="append")
    parser.add_argument("--trials", type=int, default=3)
    parser.add_argument("--scale", type=float, default=1.0)
    arguments = parser.parse_args()
    commands = arguments.command or [str(Path(sys.executable).with_name("lanternfish"))]
    for name in arguments.sections:
        rows = defaultdict[str, defaultdict[str, list[str]]](lambda: defaultdict(list))
        with tempfile.TemporaryDirectory() as top:
            measure = SECTIONS[name](Path(top, "inputs"), arguments.scale)
            for command in commands * arguments.trials:
                settle()
                # Homes stay until the end, since ext4 is slow to make files while it has newly freed inodes.
                with contextlib.ExitStack() as stack:
                    trial = Trial(command, Path(tempfile.mkdtemp(dir=top)), stack)
                    trial.start_network()
                    measure(trial)
                for row, figures in trial.rows.items():
                    rows[row][command].append(shown(figures))
        for row, by_command in rows.items():
            print(row, *(f"    {', '.join(each)}  {one}" for one, each in by_command.items()), sep="\n")


if __name__ == "__main__":
    main()
