"""Times `share`, `get`, `verify` and a mirror's start through a command, the daemon and Python.

    python -m lab.benchmarks.routes [TRIALS]

Each trial has new homes and new bytes, on a network of real processes on loopback. A command's time includes
its own start, and the daemon's does not include the daemon's. Python's includes the start of its node.
"""

import contextlib
import json
import os
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from lanternfish.api import Lanternfish

COMMAND = [sys.executable, "-m", "lanternfish"]
RELAYS = 4
# How many folders there are, and the sizes of each one's files. They are all verified, and one is shared.
INPUTS = {"small": (1, [100_000]), "large": (100, [20_000] * 2000 + [40_000_000])}


def run(home: Path, *words: object) -> str:
    argv = [*COMMAND, *map(str, words), f"--home={home}"]
    return subprocess.check_output(argv, text=True, stderr=subprocess.DEVNULL)


def start(stack: contextlib.ExitStack, home: Path, *words: object) -> Callable[[str], dict[str, Any]]:
    """Starts a command, and returns a function that waits for one of its events."""
    argv = [*COMMAND, *map(str, words), f"--home={home}", "--json"]
    process = stack.enter_context(subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL))
    stack.callback(process.kill)
    events = map(json.loads, process.stdout or ())
    return lambda kind: next(event for event in events if event["event"] == kind)


def free_address() -> str:
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{probe.getsockname()[1]}"


def start_network(stack: contextlib.ExitStack, root: Path) -> None:
    founder, address = root / "directory", free_address()
    member = f"{run(founder, 'directory', 'keygen').strip()}@{address}"
    (root / "network").write_text(run(founder, "network", "create", "--testing", "--directory", member))
    os.environ["LANTERNFISH_NETWORK"] = str(root / "network")
    start(stack, founder, "directory", "run", "--listen", address)("ready")
    relay = "relay", "--upload=500Mbit", "--listen"
    sides = ("--side=seed", "--side=download") * (RELAYS // 2)
    for wait in [start(stack, root / f"r{n}", *relay, free_address(), side) for n, side in enumerate(sides)]:
        wait("ready")


def fill(folder: Path, sizes: list[int]) -> Path:
    folder.mkdir(parents=True)
    for number, size in enumerate(sizes):
        (folder / str(number)).write_bytes(os.urandom(size))
    return folder


def trial(root: Path, route: str, folders: int, sizes: list[int]) -> Iterator[str | None]:
    """Yields the name of each step as it ends, or None after work that is not timed."""
    source, others = fill(root / "maps", sizes), [fill(root / f"more/{n}", [1000]) for n in range(1, folders)]
    owner, reader, mirror, to = (root / name for name in ("owner", "reader", "mirror", "to"))
    with contextlib.ExitStack() as stack:
        for home in (owner, reader, mirror) if route == "daemon" else ():
            start(stack, home, "daemon")("ready")
        yield None
        if route == "python":
            link = stack.enter_context(Lanternfish(owner)).share(source, public=True)
            yield "share"
            saved = (node := stack.enter_context(Lanternfish(reader))).get(link, to)
            yield "get"
            if hasattr(node, "verify"):
                assert node.verify(saved)
                yield "verify"
                assert all(map(node.verify, others))
        else:
            link = start(stack, owner, "share", source, "--public")("sharing")["link"]
            yield "share"
            run(reader, "get", link, "--to", to)
            yield "get"
            run(reader, "verify", to / "maps")
            yield "verify"
            if others:
                run(reader, "verify", *others)
        yield f"verify {len(others)} more" if others else None
        publish = "catalogue", "publish", source, "--title=Maps", "--public"
        catalogue = start(stack, root / "publisher", *publish)("published")["link"]
        yield None
        if route != "python":
            start(stack, mirror, "catalogue", "mirror", catalogue, "--to", root / "copy", "--public")(
                "mirrored"
            )
            yield "mirror"
        elif hasattr(Lanternfish, "mirror"):
            stack.enter_context(Lanternfish(mirror)).mirror(catalogue, root / "copy", public=True)
            yield "mirror"


def main() -> None:
    times = defaultdict[tuple[str, str, str], list[float]](list)
    with tempfile.TemporaryDirectory() as top, contextlib.ExitStack() as stack:
        start_network(stack, Path(top))
        for name, (folders, sizes) in [*INPUTS.items()] * int(sys.argv[1] if sys.argv[1:] else 3):
            for route in "command", "daemon", "python":
                with tempfile.TemporaryDirectory(dir=top) as root:
                    began = time.monotonic()
                    for step in trial(Path(root), route, folders, sizes):
                        if step:
                            times[name, step, route].append(time.monotonic() - began)
                        began = time.monotonic()
    for key, each in sorted(times.items()):
        print(f"{' '.join(key):32}{statistics.median(each):6.2f} s  ({min(each):.2f} to {max(each):.2f})")


if __name__ == "__main__":
    main()
