"""`verify` and `bag`."""

import os
import time
from collections.abc import Sequence
from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click
from click.core import ParameterSource

from lanternfish import system
from lanternfish.cli.options import DURATION, Common, common, limits
from lanternfish.cli.output import Narrator, describe_size, emit, emit_event, remark, result
from lanternfish.cli.session import perform
from lanternfish.host import Event
from lanternfish.runtime import Refused, explain
from lanternfish.runtime.units import show_duration

if TYPE_CHECKING:
    from lanternfish.client.client import Limits
    from lanternfish.manifest import Manifest
    from lanternfish.store import Holding

NAMES_SHOWN = 10  # the log has them all
MAX_SLEEP = 60  # a sleep does not count the time for which the machine is suspended


@click.command()
@click.argument("paths", metavar="PATH...", nargs=-1, required=True, type=click.Path(path_type=Path))
@click.option(
    "--repair/--no-repair", default=True, help="Fetch damaged files again. What they replace is kept."
)
@click.option("--every", type=DURATION, help="Keep running, and check each path this often, such as 30d.")
@click.option(
    "--patience", type=DURATION, default="10m", help="Give up a repair that is stuck for this long."
)
@click.option("--accept", is_flag=True, help="Take your own edits as the new truth. It repairs nothing.")
@click.option(
    "--log", type=click.Path(dir_okay=False, path_type=Path), help="Instead of the home's fixity.log."
)
@common
@limits
def verify(
    common: Common,
    paths: tuple[Path, ...],
    repair: bool,
    every: float | None,
    patience: float,
    accept: bool,
    log: Path | None,
    limits: "Limits",
) -> None:
    """Check collections for damage, and repair them.

    Each PATH is a download or something that you share. Every byte is read, and the result is logged.
    """
    if accept and every:
        raise click.UsageError("--accept is for one occasion, and cannot be used with --every")
    inspector = _Inspector(
        common, log or common.home.folder() / "fixity.log", repair, patience, accept, limits
    )
    places = [Path(os.path.abspath(path)) for path in paths]
    if every:
        inspector.watch(places, every)
    elif unsound := sum(not inspector.inspect(path) for path in places):
        raise Refused(f"{unsound} of {len(places)} did not pass. The details are in {inspector.log.path}.")


class _Inspector:
    def __init__(
        self, common: Common, log: Path, repair: bool, patience: float, accept: bool, limits: "Limits"
    ) -> None:
        from lanternfish.archive.fixity import Log

        self.log = Log(log)
        self._common = common
        self._repair = repair
        self._insisted = (
            click.get_current_context().get_parameter_source("repair") is ParameterSource.COMMANDLINE
        )
        self._patience = patience
        self._accept = accept
        self._limits = limits
        common.home.stamp()
        self._cache = common.home.folder("hashes")
        system.touch_private(log)
        log.touch()  # so that a log that cannot be written is found before hours of reading

    def watch(self, paths: Sequence[Path], every: float) -> None:
        """The log says when each is due, so a restart neither skips a check nor brings it forward."""
        checked = self.log.last_checks()
        last = {p: datetime.fromisoformat(checked[str(p)]).timestamp() for p in paths if str(p) in checked}
        due = {path: min(last.get(path, -every), time.time()) + every for path in paths}
        while True:
            path = min(due, key=due.__getitem__)
            if not self._common.json and due[path] > time.time():
                remark(f"The next check is of {path}, in {show_duration(due[path] - time.time())}.")
            while (left := due[path] - time.time()) > 0:
                time.sleep(min(left, MAX_SLEEP))
            self.inspect(path)
            due[path] = time.time() + every

    def inspect(self, path: Path) -> bool:
        """Whether it is sound in the end."""
        from lanternfish.archive.downloads import spelled
        from lanternfish.archive.fixity import check, expected_at, is_known
        from lanternfish.archive.sharing import last_shared
        from lanternfish.store import StoreError

        try:
            baselines = self._common.home.folder("fixity")
            first = not (self._accept or is_known(path, baselines))
            shared = last_shared(spelled(path), self._cache)
            holding = expected_at(path, baselines, self._cache, accept=self._accept, shared=shared)
            findings = check(holding)
            size = sum(holding.manifest.files[file].size for file in holding.files)
            damaged, missing = _names(holding, findings.damaged), _names(holding, findings.missing)
            lists = {"damaged": damaged, "missing": missing, "added": findings.added}
            # A first check of files that were never shared has compared them only with themselves.
            compared = not first or shared is not None
            intact = False if findings.unsound else compared or None
            verdict = {True: "intact", False: "NOT INTACT", None: "recorded"}[intact]
            lines = [f"{path}: {verdict} ({describe_size(len(holding.files), size)})", *_listing(lists)]
            if intact is None:
                lines.append("  It was neither downloaded nor shared here, so this proves nothing yet.")
            if first:
                lines.append("  This was its first check. Later ones will hold it to these files.")
            self._record("checked", path, lines, intact=intact, first=first, bytes=size, **lists)
            if findings.unsound and self._accept:
                raise Refused(
                    "those files changed while their sizes and dates did not, as with rot, so they were left"
                    " alone; `touch` them and accept again, or mend them by verifying without --accept"
                )
            if findings.unsound and self._repair:
                if shared and not self._insisted and _published_since(holding, findings.unsound, shared):
                    raise Refused(
                        "it has been shared since with changes, so nothing was undone; keep them with"
                        " --accept, or undo them with --repair"
                    )
                kept = self._mend(holding, findings.unsound)
                note = f" What was replaced is in {kept}" if kept.exists() else ""
                files = _names(holding, findings.unsound)
                kept_in = str(kept) if note else None
                self._record("repaired", path, [f"{path}: repaired.{note}"], files=files, kept_in=kept_in)
            return self._repair or not findings.unsound
        except (StoreError, Refused, OSError) as error:
            message = explain(error) if isinstance(error, OSError) else str(error)
            self._record("failed", path, [f"{path}: {message}"], message=message)
            return False

    def _mend(self, holding: "Holding", files: list[int]) -> Path:
        from lanternfish.archive.repair import Repair
        from lanternfish.client.errands import FetchCopies

        narrate = emit_event if self._common.json else Narrator()

        def show(event: Event, now: float) -> None:
            # How the copy on the side ends is our own business.
            if event["event"] == "waiting" or (
                self._common.json and event["event"] not in ("saved", "failed")
            ):
                narrate(event, now)

        repair = Repair(holding, files, self._cache)
        repair.prepare()
        request = FetchCopies(str(holding.manifest.uri), str(repair.scratch), files, self._patience)
        if not perform(self._common, "verify", [request], self._limits, show):
            raise click.Abort
        return repair.finish(datetime.now(UTC).strftime("%Y-%m-%dT%H.%M.%S.%fZ"))

    def _record(self, event: str, path: Path, lines: list[str], **fields: Any) -> None:
        entry = {"event": event, "time": datetime.now(UTC).isoformat(timespec="seconds"), "path": str(path)}
        self.log.add(entry | fields)
        if self._common.json:
            emit(entry | fields)
        else:
            for line in lines:
                result(line)


def _published_since(holding: "Holding", files: list[int], shared: "Manifest") -> bool:
    """Whether mending these files would break the link that their owner gave out last."""
    return not {holding.manifest.files[file] for file in files} <= set(shared.files)


def _names(holding: "Holding", files: list[int]) -> list[str]:
    return ["/".join(holding.manifest.files[file].path) for file in files]


def _listing(lists: dict[str, list[str]]) -> list[str]:
    lines = []
    for kind, names in lists.items():
        lines += [f"  {kind:8}{name}" for name in names[:NAMES_SHOWN]]
        if len(names) > NAMES_SHOWN:
            lines.append(f"  {kind:8}and {len(names) - NAMES_SHOWN:,} more")
    return lines


@click.command()
@click.argument("path", type=click.Path(exists=True, path_type=Path))
@click.option("--to", type=click.Path(path_type=Path), help="The bag to make. By default, PATH.bag.")
@common
def bag(common: Common, path: Path, to: Path | None) -> None:
    """Copy a finished download into a BagIt bag."""
    from lanternfish.archive import bags
    from lanternfish.archive.downloads import download_at, spelled
    from lanternfish.store import StoreError

    path = spelled(path.resolve())
    target = to.resolve() if to else Path(f"{path}.bag")
    try:
        holding = download_at(path)
    except StoreError as error:
        raise Refused(f"{path}: {error}") from None
    if not holding:
        raise Refused(f"{path} was not saved there by `lanternfish get`. Give the path that it printed.")
    if not target.parent.is_dir():
        raise Refused(f"{target.parent} is not a folder. Name another place with --to.")
    if len(holding.files) < len(holding.manifest.files):
        remark(f"Only {len(holding.files):,} of its {len(holding.manifest.files):,} files were fetched.")
    try:
        bags.save(holding, target)
    except StoreError as error:
        raise Refused(str(error)) from None
    emit({"event": "bagged", "path": str(target)}) if common.json else result(f"Made the bag {target}")


COMMANDS = (verify, bag)
