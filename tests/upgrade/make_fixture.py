"""Runs a small network with an earlier release, kills it in mid-download, and packs up what it left.

    python -m tests.upgrade.make_fixture PATH/TO/OLD/lanternfish tests/upgrade/NAME.tar.xz

Do this for each release that changes a stored format, and keep every archive.
"""

import contextlib
import json
import subprocess
import sys
import tarfile
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

HOST = "127.79.9.1"
DIRECTORY = f"{HOST}:17400"
RELAYS = {f"relay{n}": (f"{HOST}:{17401 + n}", ("download", "seed")[n % 2]) for n in range(8)}
# Every piece differs, yet it packs into next to nothing.
FILES = {name: b"".join(f"{name} {n:9}\n".encode() * 1024 for n in range(256)) for name in ("alone", "queue")}


def record(command: str, root: Path, running: contextlib.ExitStack) -> dict:
    def argv(home: str, *words: object) -> list[str]:
        return [command, *map(str, words), "--home", str(root / home), "--json"]

    def ask(home: str, *words: object) -> dict:
        return json.loads(subprocess.check_output(argv(home, *words)).splitlines()[-1])

    def start(home: str, *words: object) -> Iterator[dict]:
        process = subprocess.Popen(argv(home, *words, "--network", network), stdout=subprocess.PIPE)
        running.callback(process.wait)
        running.callback(process.kill)
        return map(json.loads, process.stdout)

    def first(events: Iterator[dict], kind: str) -> dict:
        return next(event for event in events if event["event"] == kind)

    network, key = root / "network.toml", ask("directory", "directory", "keygen")["key"]
    created = ask("directory", "network", "create", "--testing", "--directory", f"{key}@{DIRECTORY}")
    network.write_text(created["network"])
    nodes = [start("directory", "directory", "run", "--listen", DIRECTORY)]
    for home, (address, side) in RELAYS.items():
        nodes.append(start(home, "relay", "--listen", address, "--upload", "20Mbit", "--side", side))
    for node in nodes:
        first(node, "ready")

    for name, content in FILES.items():
        (root / name).write_bytes(content)
    seeder = start("seeder", "share", *(root / name for name in FILES))
    links = {event["name"]: event["link"] for event in (first(seeder, "sharing") for _ in FILES)}

    first(daemon := start("daemon", "daemon", "--download-limit", "1Mbit"), "ready")
    nodes += [seeder, daemon, start("daemon", "get", links["queue"], "--to", root / "downloads")]
    get = start("reader", "get", links["alone"], "--to", root / "downloads", "--download-limit", "1Mbit")
    alone = next(event["verified_bytes"] for event in get if event.get("verified_bytes", 0) > 1 << 20)
    while (queue := ask("daemon", "list")["transfers"][0]["verified_bytes"]) < 1 << 19:
        time.sleep(0.2)
    return {"root": str(root), "key": key, "links": links, "verified": {"alone": alone, "queue": queue}}


def main(command: str, archive: str) -> None:
    def keep(entry: tarfile.TarInfo) -> tarfile.TarInfo | None:
        entry.uid, entry.gid, entry.uname, entry.gname = 0, 0, "", ""
        return None if entry.name in FILES else entry

    with tempfile.TemporaryDirectory() as folder:
        with contextlib.ExitStack() as running:
            facts = record(command, Path(folder), running)
        (Path(folder) / "facts.json").write_text(json.dumps(facts))
        with tarfile.open(archive, "w:xz") as tar:
            for path in sorted(Path(folder).iterdir()):
                tar.add(path, path.name, filter=keep)


if __name__ == "__main__":
    main(*sys.argv[1:])
