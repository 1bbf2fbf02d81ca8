"""The one place where a client is put on a real loop, and held to its home's monthly limit."""

import contextlib
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

from lanternfish.client.client import Client, Limits
from lanternfish.client.events import Waiting
from lanternfish.client.transfers import ResumeData
from lanternfish.directory import Network
from lanternfish.runtime.driver import Driver
from lanternfish.runtime.errors import Refused
from lanternfish.runtime.home import Home
from lanternfish.runtime.traffic_meter import TrafficMeter
from lanternfish.session.storage import HomeStorage
from lanternfish.store import AS_BEFORE, LOCAL, Rules, StoreError
from lanternfish.store.exclusions import resolve_exclusions
from lanternfish.store.selection import remember_rules, select


def rules_by_path(
    paths: Sequence[str], asked: Rules, home: Home, cwd: Path | None = None
) -> dict[str, Rules]:
    """Each path's rules, with the exclusions resolved. Raises Refused if one matches nothing. It blocks."""
    from lanternfish.archive.sharing import rules_for

    if not asked.exclude:
        return dict.fromkeys(paths, asked)
    roots = [*map(Path, paths)]
    remembered: set[str] = set()
    for root in roots:
        with contextlib.suppress(StoreError):  # giving the exclusions again is how a damaged record is mended
            remembered.update(rules_for(root, home.folder("hashes")).exclude or ())
    try:
        patterns = resolve_exclusions(roots, asked.exclude, cwd=cwd, remembered=remembered)
    except StoreError as error:
        raise Refused(str(error)) from None
    return {path: replace(asked, exclude=patterns.get(Path(path))) for path in paths}


def vet(resume_data: ResumeData, home: Home) -> None:
    """Raises Refused for a transfer that must not be added, and otherwise records its rules. It blocks."""
    for path in resume_data.offered:
        home.refuse_to_share(Path(path))
    if strays := sorted({*resume_data.descriptions, *resume_data.choices} - {*resume_data.paths}):
        raise Refused(f"{strays[0]} is not among the paths to publish.")
    try:
        if resume_data.kind == "publish":
            _vet_additions(resume_data, home.folder("hashes"))
        if resume_data.offered:
            _record_rules(resume_data, home.folder("hashes"))
    except StoreError as error:
        raise Refused(str(error)) from None


def _record_rules(asked: ResumeData, cache: Path) -> None:
    """Records an exclusion before it is confirmed, and not when the folder's turn to be hashed comes."""
    from lanternfish.archive.sharing import rules_for

    chosen = {
        LOCAL.resolve(Path(path)): rules_for(Path(path), cache, asked.rules_of(path))
        for path in asked.offered
        if asked.rules_of(path) != AS_BEFORE
    }
    for root, rules in chosen.items():
        if not (selection := select(LOCAL, root, rules)).files:
            selection.require_usable(root, rules)
    for root, rules in chosen.items():
        remember_rules(cache, root, rules)


def _vet_additions(asked: ResumeData, cache: Path) -> None:
    """A new edition stops the last, so one that is bound to fail is refused first, with all its faults."""
    from lanternfish.archive.sharing import last_shared, rules_for

    faults = []
    for path in map(Path, asked.paths):
        if not last_shared(path, cache):  # or else it can still be served as it was
            root, rules = LOCAL.resolve(path), rules_for(path, cache, asked.rules_of(str(path)))
            try:
                select(LOCAL, root, rules).require_usable(root, rules)
            except StoreError as error:
                faults.append(str(error))
    if faults:
        raise Refused(". ".join(faults))


class LocalSession:
    def __init__(
        self,
        driver: Driver,
        home: Home,
        network: Network,
        limits: Limits,
        *,
        metered: bool,
        stand_by: float = 0,
    ) -> None:
        """Traffic is counted if there is a monthly limit, or if `metered` says so."""
        now = driver.now()
        self.driver = driver
        self.home = home
        self.storage = HomeStorage(home)
        self.client = Client(driver.host, network, self.storage, limits, now, stand_by=stand_by)
        self.meter: TrafficMeter | None = None
        driver.listeners.append(self.client.hear)
        if metered or limits.monthly:
            self.meter = TrafficMeter(driver, home, "user", limits.monthly, self._follow_meter)
            if self.meter.spent:
                self._follow_meter(now)

    def close(self) -> None:
        """Closes it, after the loop has ended."""
        if self.meter:
            self.meter.close()

    def _follow_meter(self, now: float) -> None:
        assert self.meter
        wait = self.meter.wait(now)
        self.client.suspend(Waiting(**wait) if wait else None, now)
