"""The daemon's fixity checks: one at a time, on a thread of their own, since each may read for hours.

`checks.json` says which are to be made, and the logs say how the last ones went.
"""

import contextlib
import logging
import threading
import time
from collections import deque
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

from lanternfish.archive.fixity import Log
from lanternfish.client.errands import FetchCopies
from lanternfish.daemon.followers import HEARTBEAT_INTERVAL, MAX_BACKLOG, Followers
from lanternfish.host import ignore
from lanternfish.manifest import ShareUri
from lanternfish.runtime.damage import set_aside
from lanternfish.runtime.errors import Refused, excuse, explain
from lanternfish.session.inspector import LOG, Entry, Inspector, Terms, due_at, open_log
from lanternfish.session.local import LocalSession
from lanternfish.store.selection import some
from lanternfish.swarm.download import store_queue

log = logging.getLogger(__name__)

ORDERS = "checks.json"
MAX_SLEEP = 60  # a sleep does not count the time for which the machine is suspended
WORST_FIRST = ["damaged", "failed", "unchecked", "recorded", "repaired", "intact"]


@dataclass(frozen=True, slots=True)
class _Order:
    terms: Terms = field(default_factory=Terms)
    every: float | None = None
    at_once: Terms | None = None  # for one more check, beside the schedule


@dataclass(eq=False, slots=True)
class _Check:
    path: str
    terms: Terms
    news: deque[dict[str, Any]] = field(default_factory=lambda: deque(maxlen=MAX_BACKLOG))
    over: threading.Event = field(default_factory=threading.Event)
    abandoned: bool = False
    error: str | None = None


class Checks:
    def __init__(self, session: LocalSession, followers: Followers) -> None:
        self._session = session
        self._home = session.home
        self._followers = followers
        self._change = threading.Condition()  # held by whoever changes what follows
        self._orders = self._load()  # by path
        self._awaited: deque[_Check] = deque()  # by commands, of which the socket admits only so many
        self._current: _Check | None = None
        self._results: dict[str, dict[str, Any]] = {}  # the last, by path
        threading.Thread(target=self._work, daemon=True).start()

    def order(self, paths: Sequence[str], terms: Terms, every: float | None) -> None:
        """Schedules checks. Without `every` they are made now, and keep their schedules. 0 ends those."""
        if every != 0:
            try:
                open_log(self._home, terms)
            except OSError as error:
                raise Refused(f"Cannot write the log: {explain(error)}.") from None
        with self._change:
            orders = dict(self._orders)
            for path in paths:
                old = orders.pop(path, _Order())
                new = replace(old, at_once=terms) if every is None else _Order(terms, every, old.at_once)
                if new.every or (new.at_once and every != 0):
                    orders[path] = new
            if orders != self._orders:
                self._save(orders)
            self._change.notify()

    def stream(self, path: str, terms: Terms) -> Iterator[dict[str, Any] | None]:
        """A check for a command that waits. It is given up if the command goes. None is a heartbeat."""
        check = _Check(path, terms)
        try:
            yield None  # so that a command for which the socket has no room begins nothing
            with self._change:
                self._awaited.append(check)
                self._change.notify()
                queued = self._current is not None
            if queued:
                yield {
                    "event": "waiting",
                    "stage": "queue",
                    "cause": "another check is running",
                    "retry_s": None,
                }
            while True:
                over = check.over.wait(HEARTBEAT_INTERVAL / 4)
                while check.news:
                    yield check.news.popleft()
                if check.error:
                    raise Refused(check.error)
                yield {"over": True} if over else None
                if over:
                    return
        finally:
            with self._change, contextlib.suppress(ValueError):
                check.abandoned = True
                self._awaited.remove(check)

    def describe(self, paths: Sequence[str]) -> dict[str, Any] | None:
        """The worst of their last results, and of those the oldest. It takes no lock, so the loop may ask."""
        if not paths:
            return None
        results = [self._results.get(path) or _result(path, "unchecked", None, None) for path in paths]
        orders, current = list(filter(None, map(self._orders.get, paths))), self._current
        running = current is not None and current.path in paths
        worst = min(results, key=lambda one: (WORST_FIRST.index(one["state"]), one["time"] or ""))
        return worst | {
            "checking": running or any(order.at_once for order in orders),
            "every_s": next((order.every for order in orders if order.every), None),
        }

    def _work(self) -> None:
        self._read_logs()
        while True:
            with self._change:
                self._current = check = self._next()
            try:
                tell, fetch = partial(self._tell, check), partial(self._fetch, check)
                Inspector(self._home, check.terms, tell, fetch, self._exclusively).inspect(Path(check.path))
            except Exception as error:  # such as a log that cannot be written, which must not end all checks
                check.error = explain(error) if isinstance(error, OSError) else excuse(error)
                self._note({"event": "failed", "path": check.path, "time": _now(), "message": check.error})
            with self._change, contextlib.suppress(Refused):  # at worst, a restart checks it again
                self._current = None
                check.over.set()
                order = self._orders.get(check.path)
                if order and order.at_once is check.terms:
                    rest = self._orders | {check.path: replace(order, at_once=None)}
                    self._orders = {path: one for path, one in rest.items() if one.every or one.at_once}
                    self._save(self._orders)

    def _next(self) -> _Check:
        while not self._awaited:
            now = time.time()
            due = {path: self._due(path, order, now) for path, order in self._orders.items()}
            path = min(due, key=due.__getitem__, default=None)
            if path and due[path] <= now:
                return _Check(path, self._orders[path].at_once or self._orders[path].terms)
            self._change.wait(min(due[path] - now, MAX_SLEEP) if path else None)
        return self._awaited.popleft()

    def _due(self, path: str, order: _Order, now: float) -> float:
        last = None if order.at_once else self._results.get(path)
        return due_at(last["time"] if last else None, order.every or 0, now)

    def _tell(self, check: _Check, entry: Entry) -> None:
        self._note(entry)
        check.news.append({"event": "fixity", "entry": entry})
        if self._results[check.path]["state"] in ("damaged", "failed"):
            log.warning("A collection did not pass its check. See `lanternfish list`.")

    def _fetch(self, check: _Check, request: FetchCopies) -> None:
        client = self._session.client
        for event in self._followers.stream(lambda now: client.begin(request, now)):
            if check.abandoned:
                raise Refused("not repaired, since it was stopped")
            if event and "over" not in event:
                check.news.append(event)

    @contextlib.contextmanager
    def _exclusively(self, link: str) -> Iterator[None]:
        driver, client, idle = self._session.driver, self._session.client, threading.Event()

        def take(now: float) -> None:
            client.yield_to_repair(link, now)
            # A stopped download lets go of its files in the last job on its queue.
            driver.host.run(store_queue(ShareUri.parse(link)), idle.set, ignore)

        driver.call(take)
        try:
            idle.wait()
            yield
        finally:
            driver.call(lambda now: client.yield_to_repair(None, now))

    def _read_logs(self) -> None:
        with self._change:
            others = {Path(order.terms.log) for order in self._orders.values() if order.terms.log}
        for path in self._home.path / LOG, *sorted(others):
            with contextlib.suppress(OSError):
                for entry in Log(path).entries():
                    with contextlib.suppress(KeyError, TypeError, ValueError):  # a line that has rotted
                        due_at(entry["time"], 0, 0)
                        self._note(entry)

    def _note(self, entry: Entry) -> None:
        path, state, message = entry["path"], entry["event"], entry.get("message")
        with self._change:
            last = self._results.get(path)
            if state == "checked":
                state = {True: "intact", False: "damaged", None: "recorded"}[entry["intact"]]
                if unsound := entry["damaged"] + entry["missing"]:
                    message = f"damaged or missing: {some(unsound, 3)}"
            elif state == "repaired":
                message = f"replaced with sound copies: {some(entry['files'], 3)}."
                if entry["kept_in"]:
                    message += f" The old files are in {entry['kept_in']}"
            elif state == "failed" and ("changed" in entry or (last and last["state"] == "damaged")):
                state = "damaged"  # a repair that fails must not hide why it was needed
            if state in WORST_FIRST:
                self._results[path] = _result(path, state, entry["time"], message) | {
                    "part": entry.get("part")
                }

    def _load(self) -> dict[str, _Order]:
        path = self._home.path / ORDERS
        try:
            return msgspec.json.decode(path.read_bytes(), type=dict[str, _Order])
        except FileNotFoundError:
            pass
        except (ValueError, msgspec.DecodeError):
            set_aside(path, "Schedule your checks again, with `lanternfish verify --every`.")
        return {}

    def _save(self, orders: dict[str, _Order]) -> None:
        try:
            self._home.write(ORDERS, msgspec.json.encode(orders).decode() + "\n")
        except (OSError, UnicodeError) as error:
            raise Refused(f"The checks could not be written down: {error}.") from None
        self._orders = orders


def _result(path: str, state: str, when: str | None, message: str | None) -> dict[str, Any]:
    return {"path": path, "state": state, "time": when, "message": message, "part": None}


def _now() -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%S+00:00", time.gmtime())
