"""A storm over real `lanternfish` commands, sockets and disks, on loopback. It needs no root.

python -m tests.promises.processes FIRST_SEED LAST_SEED
"""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import asdict
from pathlib import Path
from random import Random

from lab import originals
from lab.layout import FIRST_PORT
from lab.world import Original
from tests.promises.launcher import JsonLines, Launcher, found_network, own_loopback_address
from tests.promises.record import Part, Record
from tests.promises.storm import Storm, figures, head_start, look, usual_cast

REPOSITORY = Path(__file__).parents[2]
SIZES = [3_000_000, 0, 1, 16_384, 262_145, 70_000, 1_000_000, 900]
TIMEOUT = 600  # only a hang takes this long, however busy the machine
FLOOD_CELLS = 150_000  # 200 MB: a relay that kept them would be far over its bound


class Command:
    def __init__(self, stage: "Processes", part: Part, address: tuple[str, int]) -> None:
        self.part, self.address, self.argv = part, address, []
        self.folder = stage.root / part.name
        self.disk = self.folder / "disk"
        self.disk.mkdir(parents=True)
        for path, content in head_start(stage.original).items() if part.returns else ():
            (self._shown() / path).parent.mkdir(parents=True, exist_ok=True)
            (self._shown() / path).write_bytes(content)
        self._stage, self._record = stage, stage.record
        self._process: subprocess.Popen | None = None
        self.launcher = Launcher(
            [sys.executable, "-m", "lanternfish"],
            self.disk / "home",
            stage.root / "network.toml",
            PYTHONPATH=REPOSITORY / "src",
        )
        self.notes = {
            name: JsonLines(self.folder / name) for name in ("events", "sent", "sent_many", "ports")
        }
        self._stamps: list[object] = []
        (self.folder / "part.json").write_text(
            json.dumps(asdict(part) | {"address": address, "seed": stage.seed})
        )

    @property
    def running(self) -> bool:
        return self._process is not None

    def start(self) -> None:
        with open(self.folder / "events", "wb") as events, open(self.folder / "log", "ab") as log:
            self._process = self._launch(stdout=events, stderr=log)
        self.notes["events"] = JsonLines(self.folder / "events")
        self._record.add(self.part.name, "started")

    def kill(self) -> None:
        self.pause(True)
        if self._process:
            self.weigh()
            self._process.kill()
            self._process.wait()
            self._process = None

    def pause(self, paused: bool) -> None:
        if self._process:
            os.kill(self._process.pid, signal.SIGSTOP if paused else signal.SIGCONT)
            if paused:
                os.waitid(os.P_PID, self._process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
                self.listen()

    def cut(self, off: bool) -> None:
        (self.folder / "cut").touch() if off else (self.folder / "cut").unlink()

    def hold(self, held: bool) -> None:
        (self.folder / "hold").touch() if held else (self.folder / "hold").unlink(missing_ok=True)

    def copy_disk(self) -> None:
        self.pause(True)
        shutil.copytree(self.disk, self.folder / "copy", True, ignore=shutil.ignore_patterns("run"))
        self.pause(False)

    def harm_disk(self, harm: str, random: Random) -> None:
        if harm in ("old", "empty"):
            shutil.rmtree(self.disk)
            shutil.copytree(self.folder / "copy", self.disk, True)
            (self.folder / "writes").write_text("")
        if harm == "old" and (self.disk / "home/library.db").exists():
            self._confirm_home()
        if harm == "empty":
            for path in [*self.disk.glob("home/*"), self.disk / "out"]:
                if path.is_dir():
                    shutil.rmtree(path)
                elif path.name != "directory.key":
                    path.unlink(missing_ok=True)
        elif harm == "power":
            self._lose_unsynced_writes()
        elif harm == "rot":
            for draft in sorted(self.disk.glob("out/.*/*/draft/*/*"), key=os.path.getsize)[-1:]:
                content = bytearray(draft.read_bytes())
                content[re.search(b"[^\0]|$", content).start() % len(content)] ^= 1
                draft.write_bytes(content)

    def _confirm_home(self) -> None:
        """Runs the command in its restored home first, where it must only wait, and send nothing."""
        sent = (self.folder / "sent").read_bytes()
        said, code = self._try_unconfirmed()
        if code:  # The record was restored too, so a seeder's owner must also confirm its files.
            assert not said, f"{self.part.name} asked about its files, but said {said}"
            self.argv = [*self.argv, "--confirm", code]
            said, _ = self._try_unconfirmed()
        events = {(event["event"], event.get("stage")) for event in map(json.loads, said)}
        assert events == {("waiting", "home")}, f"{self.part.name} was not confirmed, but said {events}"
        assert (self.folder / "sent").read_bytes() == sent, f"{self.part.name} was not confirmed, but sent"
        self.launcher.ask("home", "confirm", "--json")

    def _try_unconfirmed(self) -> tuple[list[bytes], str | None]:
        """Returns the command's first events, and the code of any question with which it has ended."""
        with self._launch(stdout=subprocess.PIPE, stderr=subprocess.PIPE) as unconfirmed:
            said = [unconfirmed.stdout.readline()]
            time.sleep(1)
            unconfirmed.kill()
            said += unconfirmed.stdout.readlines()
            asked = re.search(rb"--confirm (\w+)", unconfirmed.stderr.read())
        return [*filter(None, said)], asked and asked[1].decode()

    def _launch(self, **streams: object) -> subprocess.Popen:
        watched = [sys.executable, "-m", "tests.promises.watched", self.folder]
        return self.launcher.start(*self.argv, command=watched, cwd=REPOSITORY, **streams)

    def visible(self) -> dict[str, bytes]:
        return {str(path.relative_to(self._shown())): path.read_bytes() for path in self._files()}

    def listen(self) -> None:
        name, status = self.part.name, self._process.poll() if self._process else None
        for event in self.notes["events"].read_new():
            self._record.add(name, event["event"], **event)
            if event["event"] == "saved":
                look(self._stage, name)
        for host, port, size in self.notes["sent"].read_new():
            self._record.add(name, "sent", to=self._stage.name_of((host, port)), size=size)
        for host, port in self.notes["sent_many"].read_new():
            self._record.add(name, "sent_many", to=self._stage.name_of((host, port)))
        stamps = [(path, path.stat().st_size, path.stat().st_mtime_ns) for path in self._files()]
        if stamps != self._stamps:
            self._stamps = stamps
            look(self._stage, name)
        if status is not None:
            self._process = None
            self._record.add(name, "exited", status=status, log=(self.folder / "log").read_text()[-1500:])

    def weigh(self) -> None:
        for kib in re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{self._process.pid}/status").read_text()):
            self._record.add(self.part.name, "memory", mib=int(kib) / 1024)

    def _shown(self) -> Path:
        return self.disk / "out" / "box"

    def _files(self) -> list[Path]:
        return [Path(top, name) for top, _, names in os.walk(self._shown()) for name in names]

    def _lose_unsynced_writes(self) -> None:
        unsynced = defaultdict(list)
        for inode, *span in map(json.loads, (self.folder / "writes").read_text().splitlines()):
            unsynced[inode] = [*unsynced[inode], span] if span else []
        for path in filter(Path.is_file, self.disk.rglob("*")):
            with open(path, "r+b") as file:
                for offset, size in unsynced[path.stat().st_ino]:
                    os.pwrite(file.fileno(), bytes(size), offset)
        (self.folder / "writes").write_text("")


class Processes:
    def __init__(self, root: Path, cast: list[Part], seed: int) -> None:
        self.root, self.seed = root, seed
        self._began, self._weigh_at = time.monotonic(), 0.0
        self.record = Record(self.now)
        self.record.parts = {part.name: part for part in cast}
        box = Original.make("box", SIZES)
        self.original, self._uri = box.files, box.uri
        self.record.add("", "original", link=str(box.uri))
        originals.write(root / "box", SIZES)
        host = own_loopback_address()
        self.nodes = {part.name: Command(self, part, (host, FIRST_PORT + n)) for n, part in enumerate(cast)}
        self.names = {node.address: name for name, node in self.nodes.items()}
        for node in self.nodes.values():
            node.argv = self._arguments(node)

    def now(self) -> float:
        return time.monotonic() - self._began

    def wait(self, seconds: float) -> None:
        time.sleep(seconds)
        running = [node for node in self.nodes.values() if node.running]
        if self.now() > self._weigh_at:
            self._weigh_at = self.now() + 1
            for node in running:
                node.weigh()
        for node in running:
            node.listen()

    def name_of(self, address: tuple[str, int]) -> str:
        """Who holds that address. An authority also holds the fresh ports from which it calls relays."""
        if address not in self.names:
            for node in self._of("directory"):
                self.names |= dict.fromkeys(map(tuple, node.notes["ports"].read_new()), node.part.name)
        return self.names.get(address, "a stranger")

    def set_up(self) -> None:
        found_network(
            self.root / "network.toml", {node.argv[-1]: node.launcher.ask for node in self._of("directory")}
        )
        for nodes, event in (
            (self._of("directory", "relay"), "ready"),
            (self._of("seeder", "liar"), "sharing"),
        ):
            for node in nodes:
                node.start()
            while not all(self.record.find(event, node=node.part.name) for node in nodes):
                assert self.now() < TIMEOUT and not self.record.find("exited"), self.record.lines[-9:]
                self.wait(0.1)

    def _of(self, *roles: str) -> list[Command]:
        return [self.nodes[part.name] for part in self.record.cast(*roles)]

    def _arguments(self, node: Command) -> list[object]:
        part, listen, out = node.part, "{}:{}".format(*node.address), node.disk / "out"
        seeder = ["share", self.root / "box", *["--public"] * part.public]
        return {
            "directory": ["directory", "run", "--listen", listen],
            "relay": ["relay", "--listen", listen, "--upload", f"{part.up_mbit}Mbit", "--side", part.side],
            "seeder": seeder,
            "liar": seeder,
            "downloader": ["get", self._uri, "--to", out, *["--seed"] * part.stays],
            "waiter": ["get", Original.make("lost", [1]).uri, "--to", out],
            "pinger": ["ping", self._uri, "--interval", "0.2"],
            "flooder": [relay.address[1] for relay in self._of("relay") if relay.part.spared],
        }[part.role]


@contextlib.contextmanager
def network(cast: list[Part], seed: int) -> Iterator[Processes]:
    with tempfile.TemporaryDirectory() as root:
        stage = Processes(Path(root), cast, seed)
        try:
            stage.set_up()
            yield stage
        finally:
            for node in stage.nodes.values():
                node.kill()


def weather_a_storm(seed: int) -> Record:
    random = Random(seed)
    flooded = [Part("flooded", "relay", side="download", spared=True), Part("flooder", "flooder")]
    with network(usual_cast(9, 5, random) + flooded, seed) as stage:
        record, storm = stage.record, Storm(stage, random, gap_s=1.5, longest_s=12)

        def all_is_done() -> bool:
            flood = record.find("flooded")
            ended = all(
                part.stays or not stage.nodes[part.name].running for part in record.cast("downloader")
            )
            return storm.is_over() and ended and bool(flood) and flood[-1]["cells"] >= FLOOD_CELLS

        storm.blow(rounds=1)
        storm.wait(TIMEOUT, lambda: all_is_done() or any(line["status"] for line in record.find("exited")))
    return record


if __name__ == "__main__":
    for seed in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
        print(json.dumps({"seed": seed} | figures(weather_a_storm(seed))), flush=True)
