"""Relays and readers on home lines, as real processes behind the kernel's own NAT. It needs root.

    python -m lab.benchmarks.home_lines [--real-periods] [--older COMMAND]

It reports how each relay is listed, and how long each takes to recover from a change of address. With
`--real-periods` the network is made without `--testing`, and the run takes about 25 minutes.
With `--older`, that release runs one directory, two relays, the seeder and one reader.
"""

import contextlib
import json
import shlex
import shutil
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lab.options import new_parser
from lab.rigs.home_lines import COMMAND, Internet, Line, wait_for

TIMEOUT_S = 3600
# A relay counts as carrying circuits once it has received this many bytes, far more than an idle relay
# receives.
CARRYING_THRESHOLD_BYTES = 200_000


def report(**figures: object) -> None:
    print(json.dumps(figures), flush=True)


def download(reader: Line, link: str) -> float:
    shutil.rmtree(reader.folder / "out", ignore_errors=True)
    process = reader.start("get", link, "--to", "out")
    seconds = wait_for(lambda: process.poll() is not None, 300)
    assert process.returncode == 0
    return round(seconds, 1)


def seconds_to_carry_cells(relay: Line) -> float:
    """Changes a relay's address, and returns the seconds until it carries a new circuit's data again."""
    began = time.monotonic()
    relay.change_address()
    admitted = relay.status()["circuits_admitted"]
    wait_for(lambda: relay.status()["circuits_admitted"] > admitted, TIMEOUT_S)
    received = relay.status()["datagrams"]["received"]
    wait_for(
        lambda: relay.status()["datagrams"]["received"] > received + CARRYING_THRESHOLD_BYTES / 1232,
        TIMEOUT_S,
    )
    return round(time.monotonic() - began, 1)


def seconds_to_be_relisted(relay: Line) -> float:
    relay.change_address()
    return round(wait_for(lambda: len(relay.said("ready")) > 1, TIMEOUT_S), 1)


def play(internet: Internet, older: list[str] | None) -> None:
    reachable = {kind: internet.relay(kind, "seed") for kind in ("open", "forwarded")}
    hidden = {kind: internet.relay(kind, "download") for kind in ("firewall", "cone", "symmetric")}
    others = [internet.relay("open", side) for side in ("download", "download", "seed")]
    others += [internet.relay("open", side, older or COMMAND) for side in ("download", "seed")]
    everyone = [*reachable.values(), *hidden.values(), *others]
    report(all_ready_s=round(wait_for(lambda: all(line.said("ready") for line in everyone), TIMEOUT_S)))
    for kind, relay in (reachable | hidden).items():
        report(line=kind, outbound_only=relay.status()["registration"]["outbound_only"])

    link = internet.share(4_000_000, older or COMMAND)
    reader = internet.line("cone")
    report(reader="behind NAT", saved_s=download(reader, link))
    report(reader="no IPv4", saved_s=download(internet.line("no IPv4"), link))
    if older:
        report(reader="older release", saved_s=download(internet.line("cone", older), link))
    report(reader="no UDP", saved_s=download(internet.line("no UDP"), link))

    with ThreadPoolExecutor(len(everyone)) as threads:
        carrying = {kind: threads.submit(seconds_to_carry_cells, relay) for kind, relay in hidden.items()}
        while not all(future.done() for future in carrying.values()):
            download(reader, link)
        report(carries_again_s={kind: future.result() for kind, future in carrying.items()})
        relisted = threads.map(seconds_to_be_relisted, reachable.values())
        report(relisted_s=dict(zip(reachable, relisted, strict=True)))
    report(periods_without_list=[line.status()["periods_without_list"] for line in internet.directories])


def main() -> None:
    parser = new_parser(__doc__)
    parser.add_argument("--real-periods", action="store_true")
    parser.add_argument("--older", type=shlex.split, help="the command that starts an older release")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as cleanup:
        directories = [options.older or COMMAND, COMMAND, COMMAND]
        internet = Internet(cleanup, Path(folder), testing=not options.real_periods, directories=directories)
        play(internet, options.older)


if __name__ == "__main__":
    main()
