"""Scenes around a daemon: people who download, listen, share and edit while things go wrong."""

import contextlib
import http.client
import json
import os
import re
import socket
import threading
import time
from collections.abc import Callable
from random import Random
from urllib.parse import urlsplit

from tests.promises.everyday.rig import Command, Disk, Files, Rig, make, read, rot, until

# notes.txt is too large to share a piece with the labels, whose drafts would have it read back anyway.
TAPES = {"notes.txt": 250_000, "empty": 0, "side-a.wav": 6_000_000, "side-b.wav": 2_100_000} | {
    f"labels/{n}.txt": 1 + 3000 * n for n in range(8)
}
CHUNK = 65_536


def stream(
    rig: Rig, daemon: Command, id: str, path: str, content: bytes, start: int, midway: Callable[[], object]
) -> None:
    """Plays a file from `start`, as the page does. It may be refused or cut short, but never be wrong."""
    body = bytearray()
    with contextlib.suppress(OSError, http.client.HTTPException, LookupError):
        url = urlsplit(daemon.said("ready")[0]["page"])
        with contextlib.closing(http.client.HTTPConnection(url.hostname, url.port, timeout=20)) as page:

            def ask(method: str) -> dict:
                headers = {"Authorization": f"Bearer {url.fragment}"}
                page.request("POST", f"/api/{method}", json.dumps({"id": id}), headers)
                return json.loads(page.getresponse().read() or "{}")["result"]

            shown, indices = ask("show"), {file["path"]: file["index"] for file in ask("files")["files"]}
            page.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 * CHUNK)  # a player's own pace
            address = f"/content/{shown['id']}/{shown['ticket']}/{indices[path]}"
            page.request("GET", address, headers={"Range": f"bytes={start}-{len(content) - 1}"})
            response = page.getresponse()
            if response.status in (200, 206):
                body += response.read(CHUNK)
                midway()
                while more := response.read(CHUNK):
                    body += more
    right = content[start:].startswith(body)
    rig.record.add(daemon.home, "streamed", path=path, start=start, received=len(body), right=right)


class Reader:
    """Fetches one file with `--only`, and then the rest, to a removable disk. It listens all the while."""

    def __init__(self, rig: Rig, home: str, random: Random, uri: str, tapes: Files) -> None:
        self._rig, self._home, self._random, self._uri, self._tapes = rig, home, random, uri, tapes
        self._disk = Disk(rig, home)
        self._folder = self._disk.point / "tapes"
        self._daemon = rig.daemon(home, "--download-limit=3Mbit")
        self._spoilt: list[bytes] = []
        self._owed = True  # whether its verified bytes must survive
        self._enough = threading.Event()
        self._listener = threading.Thread(target=self._listen, args=[Random(random.random())], daemon=True)

    def play(self, harms: list[str]) -> None:
        self._get("--only", "notes.txt").expect("saved")
        self._rig.claim(self._home, "saved", self._folder, {"notes.txt": self._tapes["notes.txt"]}, "--only")
        self._ask()
        self._listener.start()
        try:
            for n, harm in enumerate(harms, 1):
                mark = 0.7 * sum(TAPES.values()) * n / len(harms)
                self._await(
                    f"progress after {harms[: n - 1]}", lambda it, mark=mark: it["verified_bytes"] > mark
                )
                getattr(self, harm)()
            self._await(f"saved after {harms}", lambda it: it["state"] == "saved")
            self._rig.claim(self._home, "saved", self._folder, self._tapes, harms)
        finally:
            self._stop_listening()

    def kill(self) -> None:
        with self._daemon.killed():
            time.sleep(self._random.uniform(0, 2))
        self._returned()

    def pause(self) -> None:
        self._daemon.pause(self._random.uniform(1, 8))

    def unmount(self) -> None:
        with self._disk.away():
            self._watch(self._random.uniform(3, 8))

    def restart_without_disk(self) -> None:
        with self._disk.away():
            self.kill()
            self._watch(10)

    def rot(self) -> None:
        """Of a file that is in view already. It is undone if it came too late for the download to see."""
        notes = self._folder / "notes.txt"
        if notes.exists():
            self._rig.record.add(self._home, "harmed", harm="rot")
            self._spoilt.append(rot(notes, self._random))
            summary = self._summary()
            if summary and summary["verified_bytes"] == sum(TAPES.values()):
                notes.write_bytes(self._tapes["notes.txt"])

    def rot_unheard(self) -> None:
        """Playing the file would find the damage for the download."""
        self._stop_listening()
        self.rot()

    def clear(self) -> None:
        """The user throws everything away, and asks again."""
        self._owed = False
        self._rig.record.add(self._home, "harmed", harm="empty")
        everything, trash = list(self._disk.point.iterdir()), self._disk.point / ".Trash"
        trash.mkdir()
        for path in everything:
            path.rename(trash / path.name)
        self._watch(5)
        self._ask()

    def spoil_home(self) -> None:
        """A bit flips in some text of each of the daemon's records. It may forget, but must start."""
        self._owed = False
        with self._daemon.killed():
            for path in sorted(self._rig.home(self._home).iterdir()):
                content = bytearray(path.read_bytes() if path.suffix in (".db", ".json", ".db-wal") else b"")
                if words := [word.start() for word in re.finditer(rb"[a-z-]{8,}", content)]:
                    content[self._random.choice(words)] ^= 0x80
                    path.write_bytes(content)
            self._rig.record.add(self._home, "harmed", harm="home")
        self._daemon.expect("ready", "with a damaged home")
        self._ask()

    def _get(self, *options: str) -> Command:
        return Command(
            self._rig, self._home, "get", self._uri, "--to", self._disk.point, *options, lasting=False
        )

    def _ask(self) -> None:
        def accepted() -> object:
            return self._rig.api(self._home, "get", link=self._uri, to=str(self._disk.point))

        self._rig.expect(self._home, "the API accepts `get`", accepted, self._daemon)

    def _returned(self) -> None:
        self._daemon.expect("ready")
        if self._owed:
            self._rig.record.add(self._home, "recalled", known=bool(self._summary()))

    def _summary(self) -> dict | None:
        summary = self._rig.api(self._home, "summary", id=self._uri)
        if summary and self._owed:
            self._rig.record.add(self._home, "progress", verified_bytes=summary["verified_bytes"])
        self._rig.look(self._home, self._folder, self._tapes, self._spoilt)
        return summary

    def _await(self, what: str, test: Callable[[dict], bool]) -> None:
        self._rig.expect(self._home, what, lambda: (it := self._summary()) and test(it), self._daemon)

    def _watch(self, seconds: float) -> None:
        until(lambda: self._summary() and False, seconds)

    def _stop_listening(self) -> None:
        self._enough.set()
        self._listener.join()

    def _listen(self, random: Random) -> None:
        while not self._enough.wait(0.5):
            path = random.choice([path for path, size in TAPES.items() if size])
            start = random.randrange(TAPES[path])
            content = self._tapes[path][: start + random.randint(1, 400_000)]
            stream(self._rig, self._daemon, self._uri, path, content, start, lambda: None)


def fetch(rig: Rig, home: str, uri: str, *options: str) -> Command:
    return Command(rig, home, "get", uri, "--to", rig.root / home / "out", *options, lasting=False)


def owner_changes_what_is_playing(rig: Rig, home: str, random: Random) -> None:
    folder, daemon = rig.root / home / "talks", rig.daemon(home)
    size = 12 << 20  # more than the sockets between the page and a player can hold
    content = make(folder, {"m.wav": size}, random)["m.wav"]

    def add() -> None:
        make(folder, {"a.wav": size}, random)
        rig.share(home, folder)

    def overwrite() -> None:
        with open(folder / "m.wav", "r+b") as file:
            file.write(random.randbytes(size))

    for change in add, overwrite:
        newest = rig.share(home, folder)[1]
        stream(rig, daemon, newest, "m.wav", content, random.randrange(1 << 20), change)


def owner_is_harmed(rig: Rig, home: str, random: Random, harm: str) -> None:
    """A published link is served for as long as its bytes exist."""
    disk, daemon, owner = Disk(rig, home), rig.daemon(home), f"{home}-customer"
    folder = disk.point if harm == "unmount-all" else disk.point / "tapes"  # a bare mount point still exists
    files = make(folder, {"one.wav": 2_000_000, "two.wav": 1_500_000}, random)
    uri = rig.share(home, folder)[1]
    get = fetch(rig, owner, uri, "--download-limit=2Mbit")
    rig.expect(owner, "progress", get.verified, get)
    if harm.startswith("unmount"):
        with disk.away():
            time.sleep(random.uniform(5, 10))
    elif harm == "litter":
        with daemon.killed():
            make(folder, {".DS_Store": 6148}, random)
    elif harm == "bad-bag":
        make(gift := rig.root / home / "gift", {"data/a.txt": 100}, random)
        (gift / "bagit.txt").write_text("BagIt-Version: 1.0\n" * 2 + "Tag-File-Character-Encoding: UTF-8\n")
        rig.api(home, "share", path=str(gift))
    elif harm == "crowd":
        url = urlsplit(daemon.said("ready")[0]["page"])
        with contextlib.ExitStack() as crowd:
            with contextlib.suppress(OSError):
                for _ in range(300):
                    crowd.enter_context(socket.create_connection((url.hostname, url.port), timeout=3))
            rig.api(home, "list")
    if not harm.startswith("unmount"):
        rig.record.add(home, "harmed", harm=harm)
    rig.expect(owner, f"saved after its seeder's {harm}", lambda: get.said("saved"), daemon)
    rig.claim(owner, "saved", rig.root / owner / "out" / folder.name, files, harm)
    rig.expect(home, f"the API answers after {harm}", lambda: rig.api(home, "list"), daemon)


def piece_writer_edits_what_it_seeds(rig: Rig, home: str, random: Random) -> None:
    """Through a hard link, before and after a stranger's request makes the daemon notice."""
    source, stranger, out = rig.root / f"{home}-source" / "diary", f"{home}-stranger", rig.root / home / "out"
    files = make(source, {"transcript.txt": 400_000, "tape.wav": 600_000}, random)
    seeder, uri = rig.share(f"{home}-source", source)
    daemon, mine, edits = rig.daemon(home), rig.root / home / "mine.txt", []
    fetch(rig, home, uri, "--seed").expect("saved")
    daemon.expect("sharing")
    os.link(out / "diary" / "transcript.txt", mine)

    def edit() -> None:
        edits.append(f"edit {len(edits)}, {random.random()}")
        with open(mine, "a") as file:
            file.write(edits[-1])
        rig.record.add(home, "harmed", harm="edit")

    with seeder.killed():
        edit()
        get = fetch(rig, stranger, uri)
        daemon.expect("set_aside")
        edit()
    get.expect("saved")
    rig.claim(stranger, "saved", rig.root / stranger / "out" / "diary", files, "its seeder's edits")
    rig.expect(home, "the edited file is restored", lambda: read(out / "diary") == files, daemon)
    kept = read(out) | {mine.name: mine.read_bytes()}
    for text in edits:
        rig.record.add(
            home, "sought", edit=text, found=[path for path in kept if text.encode() in kept[path]]
        )
