"""The lab's commands: `python -m lab --help`. docs/lab.md explains them."""

import json
import multiprocessing
import signal
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click
import msgspec

from lab import days, ledger, records
from lab import demo as demonstration
from lab.clerk import keep_digest
from lab.fingerprint import fingerprint as take_fingerprint
from lab.layout import Layout
from lab.performance import documents
from lab.population import population as make_population
from lab.rack import Rack
from lab.rehearsal import Rehearsal
from lab.report import MachineFault, Report
from lab.workload import Cast, Workload

FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
PATH = click.Path(path_type=Path)


@click.group(context_settings={"show_default": True})
def lab() -> None:
    """Lanternfish networks to experiment on."""
    # Both signals must also stop the nodes that this command starts, even if a shell started the command with
    # SIGINT ignored.
    for number in signal.SIGINT, signal.SIGTERM:
        signal.signal(number, signal.default_int_handler)


def casting(command: Callable[..., None]) -> Callable[..., None]:
    command = click.option("--scale", default=1.0, help="Multiplies every link's speed and file's size.")(
        command
    )
    command = click.option("--seed", type=int, help="Instead of the workload's own.")(command)
    return click.argument("workload", type=FILE)(command)


def draw_cast(path: Path, seed: int | None, scale: float) -> Cast:
    try:
        workload = Workload.load(path)
    except msgspec.DecodeError as error:
        raise click.ClickException(f"{path} is not a workload: {error}") from None
    if workload.mirrors:
        click.echo("Only yardstick/judge.py runs mirrors. This is the same workload without them.", err=True)
    return Cast(workload, workload.seed if seed is None else seed, scale)


def show_table(rows: list[dict[str, Any]]) -> None:
    lines = [list(row) for row in rows[:1]]
    lines += [
        [f"{cell:.2f}" if isinstance(cell, float) else str(cell) for cell in row.values()] for row in rows
    ]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    for line in lines:
        click.echo("  ".join(map(str.rjust, line, widths)))
    click.echo()


def conclude(figures: dict[str, Any]) -> None:
    click.echo(json.dumps(figures))
    sys.exit(bool(figures["violations"]))


@lab.command()
def demo() -> None:
    """Download through a small network on this machine, and lose a relay on the way."""
    sys.exit(not demonstration.demonstrate())


@lab.command()
@click.argument("folder", type=PATH)
@click.option("--browser", is_flag=True, help="Open the sample archive's invitation in a browser.")
def playground(folder: Path, browser: bool) -> None:
    """Run a small network and a sample archive until interrupted, with its files in FOLDER."""
    from lab.playground import play  # Pillow is slow to import

    play(folder, browser)


@lab.command()
@casting
@click.option("--brief", is_flag=True, help="Print only the last line.")
def simulate(workload: Path, seed: int | None, scale: float, brief: bool) -> None:
    """Play a workload in virtual time."""
    try:
        rehearsal = Rehearsal(draw_cast(workload, seed, scale))
    except TimeoutError as error:
        raise click.ClickException(f"some relay or seeder never became ready: {error}") from None
    rehearsal.play()
    if not brief:
        show_table(rehearsal.uplinks())
        show_table(rehearsal.downloads())
    conclude(rehearsal.figures())


@lab.command()
@casting
def fingerprint(workload: Path, seed: int | None, scale: float) -> None:
    """Play a workload in virtual time, and print one hash of every datagram that was sent."""
    click.echo(json.dumps(take_fingerprint(draw_cast(workload, seed, scale))))


@lab.command()
@click.argument("file", type=FILE)
@click.argument("picture", type=PATH)
@click.option("--download", type=int, help="Which of the file's downloads. By default, the last.")
def trace(file: Path, picture: Path, download: int | None) -> None:
    """Plot the decisions that a download wrote to FILE, which LANTERNFISH_TRACE named."""
    from lab import trace_plot  # matplotlib is slow to import

    events = [json.loads(line) for line in file.read_text().splitlines()]
    chosen = events[-1]["download"] if download is None else download
    trace_plot.draw([event for event in events if event["download"] == chosen], picture)


@lab.command()
@click.argument("part", type=float)
@click.option("--network-part", default=1.0, help="Has only this part of the relays and users, to rehearse.")
@click.option(
    "--mirrors", default=0.0, help="The percentage of users who keep a small mirror, for the judge."
)
def population(part: float, network_part: float, mirrors: float) -> None:
    """Print a workload: the target network, carrying PART of its peak, such as 0.2."""
    _print_workload(make_population(part, network_part, mirrors / 100))


@lab.command()
@click.argument("number", type=int)
def day(number: int) -> None:
    """Print a workload: the busy hours of a generated day, for the simulator or the judge."""
    _print_workload(days.day(number))


def _print_workload(workload: Workload) -> None:
    fields = msgspec.to_builtins(workload)
    for group in fields["seeders"]:
        group.setdefault("public", False)  # The judge has no default for it.
    click.echo(json.dumps(fields))


@lab.command()
@casting
@click.option("--hosts", required=True, help="Every machine's IPv4 address, in order, with commas between.")
@click.option("--index", type=int, required=True, help="This machine's place among them, from 0.")
@click.option("--epoch", type=float, required=True, help="The Unix time at which downloads begin.")
@click.option("--warmup", default=60.0, help="The seconds before that, over which everyone else arrives.")
@click.option("--linger", default=90.0, help="The seconds to go on after any machine last had a download.")
@click.option("--folder", type=PATH, required=True, help="For the record, the digest and the originals.")
@click.option("--homes", type=PATH, required=True, help="For the nodes' state, and what they download.")
def machine(
    workload: Path,
    seed: int | None,
    scale: float,
    hosts: str,
    index: int,
    epoch: float,
    warmup: float,
    linger: float,
    folder: Path,
    homes: Path,
) -> None:
    """Run this machine's share of a workload, until all is saved. After a crash, run it again as it was."""
    addresses = hosts.split(",")
    layout = Layout(draw_cast(workload, seed, scale), len(addresses), warmup)
    end = epoch + layout.cast.workload.deadline_s
    rack = Rack(layout, addresses, index, folder, homes, epoch)
    # The layout is freed before forking, so that each node's process does not hold the whole population in
    # memory.
    del layout
    clerk = multiprocessing.get_context("fork").Process(
        target=keep_digest, args=(folder, homes, addresses, index, end, linger)
    )
    clerk.start()
    try:
        rack.run(until=lambda: not clerk.is_alive())
    finally:
        rack.close()
        clerk.kill()
        clerk.join()
        records.digest(folder, homes).save(folder / records.DIGEST_FILE)
    sys.exit(bool(clerk.exitcode))


@lab.command()
@click.option("--folder", type=PATH, required=True)
@click.option("--homes", type=PATH, required=True)
@click.option("--to", type=PATH, required=True, help="The file to write.")
def digest(folder: Path, homes: Path, to: Path) -> None:
    """Check this machine's downloads byte for byte, and sum up its record for `report`."""
    result = records.digest(folder, homes)
    result.save(to)
    downloads = [life for life in result.lives.values() if life.role == "downloader"]
    violations = sum(len(life.violations) for life in result.lives.values())
    click.echo(
        f"{sum(life.checked for life in downloads)} of {len(downloads)} saved, {violations} violations"
    )


@lab.command()
@casting
@click.argument("digests", type=FILE, nargs=-1, required=True)
@click.option("--machines", type=int, required=True, help="How many there were at the start.")
@click.option(
    "--away",
    type=MachineFault.parse,
    multiple=True,
    metavar="MACHINES@START[+SECONDS]",
    help="Machines that were destroyed, cut off or without power, such as 3,10-19@300+60.",
)
@click.option("--plot", type=PATH, help="A picture to write.")
def report(
    workload: Path,
    seed: int | None,
    scale: float,
    digests: tuple[Path, ...],
    machines: int,
    away: tuple[MachineFault, ...],
    plot: Path | None,
) -> None:
    """Merge the machines' digests into figures and plots."""
    layout = Layout(draw_cast(workload, seed, scale), machines)
    try:
        merged = Report(layout, map(records.Digest.load, digests), away)
    except ValueError as error:
        raise click.ClickException(str(error)) from None
    show_table([{"dropped": reason, "count": count} for reason, count in merged.drops().most_common(20)])
    for table in ledger.tables(merged):
        show_table(table)
    if plot:
        from lab import plots  # matplotlib is slow to import

        plots.draw(merged, plot)
    conclude(merged.figures())


@lab.command()
@click.argument("commit")
def results(commit: str) -> None:
    """Regenerate the tables and plots of docs/performance.md and the README from lab/results/COMMIT."""
    try:
        for path in documents.write(commit):
            click.echo(f"Wrote {path.relative_to(documents.ROOT)}")
    except ValueError as error:
        raise click.ClickException(str(error)) from None


if __name__ == "__main__":
    lab()
