"""One fixity check, from reading to repair, as both `verify` and the daemon make it. Every call blocks."""

import contextlib
from collections.abc import Callable
from dataclasses import dataclass, replace
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from lanternfish import system
from lanternfish.archive.downloads import spelled
from lanternfish.archive.fixity import Log, check, expected_at, is_known
from lanternfish.archive.repair import Repair, deliberate_changes
from lanternfish.archive.sharing import last_shared, rules_for
from lanternfish.client.errands import FetchCopies
from lanternfish.runtime import Home, Refused, explain
from lanternfish.store import Holding, StoreError, part_of
from lanternfish.store.selection import some

LOG = "fixity.log"

Entry = dict[str, Any]  # a line of the log


@dataclass(frozen=True, slots=True)
class Terms:
    repair: bool = True
    insist: bool = False  # on undoing even what looks like a deliberate edit or removal
    accept: bool = False
    patience: float = 600
    log: str | None = None  # instead of the home's


def open_log(home: Home, terms: Terms) -> Log:
    path = Path(terms.log) if terms.log else home.folder() / LOG
    system.touch_private(path)
    path.touch()  # so that a log that cannot be written is found before hours of reading
    return Log(path)


def has_passed(last: Entry) -> bool:
    return last["event"] != "failed" and last.get("intact") is not False


def due_at(last_check: str | None, every: float, unix_time: float) -> float:
    """The log says when each is due, so a restart neither skips a check nor brings it forward."""
    return min(datetime.fromisoformat(last_check).timestamp(), unix_time) + every if last_check else 0


class Inspector:
    def __init__(
        self,
        home: Home,
        terms: Terms,
        tell: Callable[[Entry], object],
        fetch: Callable[[FetchCopies], object],
        exclusively: Callable[[str], contextlib.AbstractContextManager[object]] = contextlib.nullcontext,
    ) -> None:
        """`exclusively` keeps whatever else would write to a link's files away from them."""
        self._home = home
        self._terms = terms
        self._tell = tell
        self._fetch = fetch
        self._exclusively = exclusively
        self._log = open_log(home, terms)
        self._cache = home.folder("hashes")

    def inspect(self, path: Path) -> None:
        try:
            self._inspect(path)
        except (StoreError, Refused, OSError) as error:
            self._record("failed", path, message=explain(error) if isinstance(error, OSError) else str(error))

    def _inspect(self, path: Path) -> None:
        terms, baselines = self._terms, self._home.folder("fixity")
        first = not (terms.accept or is_known(path, baselines))
        shared = last_shared(spelled(path), self._cache)
        holding = expected_at(path, baselines, self._cache, accept=terms.accept, shared=shared)
        findings = check(holding)
        part = part_of(holding.manifest, holding.files)
        rules = shared and rules_for(path, self._cache)
        added = [name for name in findings.added if not (rules and rules.leaves_out(tuple(name.split("/"))))]
        # A first check of files that were never shared has compared them only with themselves.
        compared = not first or shared is not None
        self._record(
            "checked",
            path,
            intact=False if findings.unsound else compared or None,
            first=first,
            file_count=len(holding.files),
            bytes=sum(holding.manifest.files[file].size for file in holding.files),
            damaged=_names(holding, findings.damaged),
            missing=_names(holding, findings.missing),
            added=added,
            part=part,
        )
        if findings.unsound and terms.accept:
            raise Refused(
                "those files changed while their sizes and dates did not, as with rot, so they were left"
                " alone; `touch` them and accept again, or mend them by verifying without --accept"
            )
        if findings.unsound and terms.repair:
            changed = [] if terms.insist else deliberate_changes(holding, findings.unsound, self._cache)
            if files := sorted(set(findings.unsound) - set(changed)):
                with self._exclusively(str(holding.manifest.uri)):
                    kept = self._mend(holding, files)
                self._record("repaired", path, files=_names(holding, files), kept_in=kept, part=part)
            if names := _names(holding, changed):
                message = (
                    f"{some(names, 3)} may have been changed on purpose, so nothing was undone there; keep"
                    " the changes with --accept, or undo them with --repair"
                )
                self._record("failed", path, message=message, changed=names)

    def _mend(self, holding: Holding, files: list[int]) -> str | None:
        """Returns where the replaced files are kept, if there were any."""
        if not (files := check(replace(holding, files=files)).unsound):
            return None  # its download got there first
        repair = Repair(holding, files, self._cache)
        repair.prepare()
        self._fetch(FetchCopies(str(holding.manifest.uri), str(repair.scratch), files, self._terms.patience))
        kept = repair.finish(datetime.now(UTC).strftime("%Y-%m-%dT%H.%M.%S.%fZ"))
        return str(kept) if kept.exists() else None

    def _record(self, event: str, path: Path, **fields: Any) -> None:
        entry = {"event": event, "time": datetime.now(UTC).isoformat(timespec="seconds"), "path": str(path)}
        self._log.add(entry | fields)
        self._tell(entry | fields)


def _names(holding: Holding, files: list[int]) -> list[str]:
    return ["/".join(holding.manifest.files[file].path) for file in files]
