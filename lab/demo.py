"""A small network of real processes on this machine, with the target's delay and loss: `make demo`."""

import contextlib
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import click

from lab import originals, records
from lab.layout import Layout
from lab.rack import Rack
from lab.workload import Cast, Collection, Files, Group, Links, Workload

NAME = "oral-histories"
START_TIMEOUT = 120
DOWNLOAD_TIMEOUT = 240
KILL_AFTER_BYTES = 12_000_000  # The demo kills a relay once the seeder has sent this many bytes.

WORKLOAD = Workload(
    name="demo",
    seed=1,
    deadline_s=DOWNLOAD_TIMEOUT,
    links=Links(rtt_ms=(80, 300), loss_pct=(1, 5)),
    relays=[Group(12, 30, 100)],
    collections=[Collection(NAME, [Files(3, (10_000_000, 14_000_000)), Files(20, (0, 40_000))])],
    seeders=[Group(1, 20, 100, collections=[NAME])],
    downloaders=[],
)


def demonstrate() -> bool:
    with tempfile.TemporaryDirectory(prefix="lanternfish-demo-") as scratch, network(Path(scratch)) as rack:
        folder = Path(scratch)
        say("Downloading as a new user, who knows only the link and the network file.")
        download = subprocess.Popen(_get(rack, folder))
        deadline = time.monotonic() + DOWNLOAD_TIMEOUT

        def over() -> bool:
            return download.poll() is not None or time.monotonic() > deadline

        try:
            rack.run(until=lambda: over() or _sent(folder).get("seeder0", 0) > KILL_AFTER_BYTES)
            if not over():
                sent = _sent(folder)
                busiest = max((name for name in sent if name.startswith("relay")), key=sent.__getitem__)
                rack.kill(busiest)
                say(f"\nKilled {busiest}, the relay that had carried the most.")
            rack.run(until=over)
        finally:
            download.kill()
            download.wait()
        wrong, missing = originals.compare(rack.site.originals / NAME, folder / "downloads" / NAME)
    if download.returncode or wrong or missing:
        say(f"The demo failed: status {download.returncode}, {wrong} wrong files, {missing} missing.")
        return False
    say("Every byte matches the seeder's original. The network is stopped, and its files are removed.")
    return True


@contextlib.contextmanager
def network(folder: Path) -> Iterator[Rack]:
    say("Starting 3 directories, 12 relays and a hidden seeder, each a process.")
    say("Every hop has a round trip of 80-300 ms, and loses 1-5% of its packets each way.")
    # Every address in 127.0.0.0/8 is local, so a random one avoids conflicts with other programs' ports.
    host = f"127.{random.randint(1, 254)}.{random.randint(1, 254)}.1"
    layout = Layout(Cast(WORKLOAD, WORKLOAD.seed), machines=1)
    rack = Rack(layout, [host], 0, folder, folder / "homes", time.time(), sample_s=1)
    (folder / "network.toml").write_text(rack.site.network.to_toml())

    def ready() -> bool:
        heard = {event["who"] for event in records.read(folder) if event["event"] in ("ready", "sharing")}
        return all(member.name in heard for member in layout.cast.members if member.role != "directory")

    try:
        rack.run(until=lambda: ready() or rack.recorder.now() > START_TIMEOUT)
        if not ready():
            raise click.ClickException("The network did not start. Is the machine overloaded?")
        yield rack
    finally:
        rack.close()


def _get(rack: Rack, folder: Path) -> list[str]:
    command = [sys.executable, "-m", "lanternfish", "get", str(rack.site.links[NAME])]
    places = {"--to": "downloads", "--home": "reader", "--network": "network.toml"}
    return command + [f"{flag}={folder / place}" for flag, place in places.items()]


def _sent(folder: Path) -> dict[str, int]:
    return {event["who"]: event["sent"] for event in records.read(folder) if event["event"] == "sample"}


def say(text: str) -> None:
    click.secho(text, bold=True, err=True)
