"""What every scene of the model has: a network, the owner's daemon, faults, and the common invariants."""

import contextlib
import errno
import os
import re
import shutil
import tempfile
from collections import Counter
from functools import partial
from pathlib import Path
from random import Random
from unittest.mock import patch

from hypothesis import strategies as st
from hypothesis.stateful import RuleBasedStateMachine, invariant, precondition, rule

from lab.internet import Weather
from lab.rigs.daemon import SimulatedDaemon
from lab.world import World
from lanternfish.runtime import Refused
from lanternfish.store import STAGING_FOLDER, LocalDisk
from tests.model.files import Files, read_tree

# The daemon tries a failed transfer again after two minutes, so it is given a little longer than that.
PATIENCE = 150
FULL_FOR = 1.0
JOBS_END_WITHIN = 6
MAX_IDLE_STEPS = 3

# What befalls a request: nothing, a disk that is full before or just after the request is confirmed, or a
# kill. A kill is a number, and comes when the daemon has run that many more jobs on its disk.
FULL_BEFORE, FULL_AFTER = "full before", "full after"
job_counts = st.sampled_from([0, 1, 2, 3, 4, 5, 6, 7, 8, 10, 12, 15, 20, 30])
FAULTS = [st.none()] * 5 + [st.sampled_from([FULL_BEFORE, FULL_AFTER])] + [job_counts] * 2
faults = st.sampled_from(FAULTS).flatmap(lambda fault: fault)
picks = st.integers(0, 11)

tally: Counter[str] = Counter()  # what all runs in this process have done, to show that they were not idle


class Violation(AssertionError):
    """An invariant does not hold."""


def require(condition: object, complaint: str) -> None:
    if not condition:
        raise Violation(complaint)


def pick(options, number):
    return sorted(options)[number % len(options)]


def files_in_question(text: str) -> list[str]:
    """The whole path of each file that a question lists, whether as new, changed, missing or damaged."""
    groups = re.findall(r"[:;] in (/[^:]*): (.*?)(?=; in /|\. [A-Z]|\.?$)", re.sub(r" \([^)]*\)", "", text))
    return [f"{folder}/{name}" for folder, names in groups for name in names.split(", ")]


def key_of(summary: dict) -> tuple[str, str]:
    """What identifies a transfer to its owner. A home has one publication."""
    kind = summary["kind"]
    return kind, {"share": summary["path"], "publish": ""}.get(kind, summary["link"])


def is_on_show(path: str) -> bool:
    """Whether a person would count on the file: it is in a collection, or has been set aside for them."""
    return STAGING_FOLDER not in path or f"{STAGING_FOLDER}/replaced/" in path


def has_news(scene: "Scene") -> bool:
    """Hypothesis disables random rules in each run, and would otherwise spend whole runs on idle steps."""
    return bool(scene.paused) and scene.steps - scene.last_news <= MAX_IDLE_STEPS


class Scene(RuleBasedStateMachine):
    """One person's daemon on a simulated network, with real folders.

    The model knows only what the person knows: which files they made, and which requests were confirmed.
    """

    relays = 4

    def __init__(self) -> None:
        super().__init__()
        # Hypothesis replays runs, so keys, ids and paths must be the same each time. Syncing memory is free.
        temporary = "/dev/shm" if os.access("/dev/shm", os.W_OK) else tempfile.gettempdir()
        self.root = Path(temporary, f"lanternfish-model-{os.getpid()}").resolve()
        self.root.mkdir(0o700)
        self._cleanup = contextlib.ExitStack()
        self._cleanup.callback(shutil.rmtree, self.root)
        self._cleanup.enter_context(patch("os.urandom", Random(1).randbytes))
        self.world = World(1, Weather(rtt=(0.002, 0.004)), relays=self.relays, authorities=1)
        self.sim = self.world.sim
        self.files = Files()
        self.owner = SimulatedDaemon(self.world, self.root / "owner")
        self._jobs_left = 0
        self._is_asking = False
        self.owner.machine._finish_job = partial(self._after_each_job, self.owner.machine._finish_job)
        self.disk = self.root / "owner" / "disk"
        self.disk.mkdir(parents=True)
        self.neighbours: dict[str, SimulatedDaemon] = {}
        self.away: set[str] = set()

        self.steps = 0
        self.last_news = 0  # the step of the latest confirmed request, or change by hand

        self.paused: dict[tuple[str, str], bool] = {}  # for each transfer that was confirmed
        self.held: dict[bytes, str] = {}  # every content that must not be lost, with where it was last seen
        self.may_be_dropped: set[bytes] = set()  # by a mirror, since another seeder has them
        self.database_is_damaged = False  # choices may then be lost, but still no file may be lost or leaked

    def teardown(self) -> None:
        with self._cleanup:
            for daemon in self.owner, *self.neighbours.values():
                daemon.kill()

    # What the rules have in common.

    def neighbour(self, name: str) -> SimulatedDaemon:
        """Somebody else's daemon, which is started if it is new or has been away."""
        if name not in self.neighbours:
            self.neighbours[name] = SimulatedDaemon(self.world, self.root / name)
        elif name in self.away:
            self.away.remove(name)
            self.neighbours[name].start()
        return self.neighbours[name]

    def transfers(self) -> dict[tuple[str, str], dict]:
        return {key_of(summary): summary for summary in self.owner.call("list")["transfers"]}

    def has_announced_any_takedown(self) -> bool:
        """Whether the owner is told that the mirrors have nothing more to wait for."""
        takedown = self.transfers()["publish", ""]["takedown"]
        return not takedown or takedown["announced"]

    def seedings(self) -> list:
        """All that the owner's node would give to a stranger who had the link."""
        return [seeding for seeding in self.owner.client.user_node._seedings.values() if not seeding.closed]

    def wait_until(self, condition, patience: float = PATIENCE):
        """Returns the condition's last value."""
        deadline, pause = self.sim.now + patience, 0.05
        while not (outcome := condition()) and self.sim.now < deadline:
            self.sim.run(pause)
            pause = min(2 * pause, 5)
        return outcome

    @contextlib.contextmanager
    def by_hand(self):
        """Whatever vanishes from the owner's disk inside this block, the owner has destroyed."""
        self.check_nothing_is_lost()
        self.last_news = self.steps
        before = self._on_show()
        yield
        for content in before - self._on_show():
            self.held.pop(content, None)
        self.check_nothing_is_lost()

    def _on_show(self) -> set[bytes]:
        return {content for path, content in read_tree(self.disk).items() if is_on_show(path)}

    @contextlib.contextmanager
    def full_disk(self):
        write = LocalDisk.write

        def write_unless_full(disk, path, *arguments):
            if path.is_relative_to(self.root / "owner"):
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), str(path))
            write(disk, path, *arguments)

        tally["full disks"] += 1
        self.owner.full = True
        try:
            with patch.object(LocalDisk, "write", write_unless_full):
                yield
        finally:
            self.owner.full = False

    def visible_choices(self) -> dict:
        """Every choice that the daemon shows. Scenes add to it."""
        return {
            "transfers": {
                key: (summary["id"], summary["path"], summary["state"] == "paused")
                for key, summary in self.transfers().items()
            }
        }

    def ask(self, method: str, fault=None, *, may_refuse: bool = False, **params):
        """Makes a request, and returns whether it was confirmed. A refusal must change nothing."""
        may_refuse = may_refuse or fault == FULL_BEFORE or self.database_is_damaged
        if self.database_is_damaged:  # an earlier request was not waited for, and must not end meanwhile
            self.wait_until(lambda: all(one["state"] != "reading" for one in self.transfers().values()))
        before = self.visible_choices() if may_refuse else None
        self._is_asking = True
        try:
            with self.full_disk() if fault == FULL_BEFORE else contextlib.nullcontext():
                self.call_and_confirm(method, params)
        except Refused as refusal:
            tally["refused requests"] += 1
            require(may_refuse, f"a valid request was refused: {refusal}")
            after = self.visible_choices()
            # An update that ends meanwhile takes the earlier edition's transfer off the list.
            before["transfers"] = {
                key: shown
                for key, shown in before["transfers"].items()
                if key in after["transfers"] or key[0] != "get"
            }
            require(after == before, f"a refused request changed something: {before} became {after}")
            return False
        finally:
            self._is_asking = False
        tally["confirmed requests"] += 1
        self.last_news = self.steps
        return True

    def call_and_confirm(self, method: str, params: dict):
        try:
            return self.owner.call(method, **params)
        except Refused as refusal:
            if refusal.reason == "withdrawn":
                self.note_withdrawal()
            question, _, code = str(refusal).rpartition(" --confirm ")
            if not (question and self.would_confirm(files_in_question(question))):
                raise
            tally["questions confirmed"] += 1
            # Damage and privacy are asked about in turn. No question may come back once it is answered.
            if len(code) <= len(params.get("confirm", "")):
                raise
            return self.call_and_confirm(method, params | {"confirm": code})

    def note_withdrawal(self) -> None:
        """The owner is told that a refused request's exclusions are in force all the same."""

    def would_confirm(self, listed_files: list[str]) -> bool:
        """Whether the owner agrees to give out the files that the daemon has asked about."""
        return False

    def suffer(self, fault) -> None:
        """Inflicts a fault that follows a confirmed request."""
        if fault == FULL_AFTER:
            with self.full_disk():
                self.sim.run(FULL_FOR)
        elif isinstance(fault, int):
            self.freeze_after(fault)
            self.kill_and_start()
        self.check_nothing_is_leaked()

    def freeze_after(self, jobs: int) -> None:
        """Suspends the owner's daemon once it has run that many jobs, or seems to have no more to run."""
        self._jobs_left = jobs
        if jobs:
            self.wait_until(lambda: not self._jobs_left, JOBS_END_WITHIN)
        self._jobs_left = 0
        self.owner.machine.pause()

    def _after_each_job(self, finish_job, queue) -> None:
        finish_job(queue)
        if not self._is_asking:  # the model learns of a request only once it is confirmed
            self.check_nothing_is_leaked()
        if self._jobs_left:
            self._jobs_left -= 1
            if not self._jobs_left:
                self.owner.machine.pause()

    def kill_and_start(self, meanwhile=lambda: None) -> None:
        tally["kills"] += 1
        self.owner.kill()
        self.check_nothing_is_lost()
        meanwhile()
        self.owner.start()

    def inspect(self, path: Path, fault, restore=None, **terms) -> list[dict]:
        """Verifies a collection, and returns the entries of the log. After a fault they are not known.

        With `restore`, the owner first reads the plan, and confirms it as it is or for all its files.
        """
        if restore:
            self.inspect(path, None, repair=False)
            if plan := self.owner.call("plan", path=str(path)):
                codes = [plan["code"]] if restore == "as planned" else [one["code"] for one in plan["files"]]
                terms["confirm"] = [*filter(None, codes)]
        terms["patience"] = 3
        if fault is None:
            events = self.owner.stream("inspect", path=str(path), **terms)
            entries = [event["entry"] for event in events if event["event"] == "fixity"]
            tally.update(f"verify: {entry['event']}" for entry in entries)
            return entries
        if self.ask("verify", fault, paths=[str(path)], **terms):
            self.suffer(fault)
            is_over = self.wait_until(lambda: not self.owner.client.choices.schedules)
            require(is_over, "a choice is lost: a check was confirmed, and is never made")
        return []

    def check_repair(self, folder: Path, before: dict[str, bytes], entries: list[dict]) -> None:
        """A repair says which files it replaced, and where the old ones are."""
        for entry in entries:
            if entry["event"] == "repaired":
                after = read_tree(folder)
                replaced = {path for path in before if after.get(path) != before[path]}
                require(replaced <= set(entry["files"]), f"a repair did not say that it replaced {replaced}")
                kept = read_tree(Path(entry["kept_in"])).values() if entry["kept_in"] else []
                for path in replaced & set(entry["files"]):
                    require(before[path] in kept, f"a repair did not say where the old {path} is")

    # Rules that every scene has.

    @precondition(has_news)
    @rule(seconds=st.sampled_from([0.01, 0.3, 6, 20]))
    def wait(self, seconds):
        self.sim.run(seconds)

    @precondition(has_news)
    @rule()
    def kill(self):
        self.kill_and_start()

    @precondition(has_news)
    @rule(
        how=st.sampled_from(["delete", "flip", "truncate"]), stride=st.integers(1, 3), stopped=st.booleans()
    )
    def damage_the_cache(self, how, stride, stopped):
        def damage():
            cache = self.root / "owner" / "home" / "hashes"
            # An alias is named by an inode number, which a replay would not repeat.
            files = sorted(
                (content if name.endswith(".alias") else b"", name, content)
                for name, content in read_tree(cache).items()
            )
            for _, name, content in files[::stride]:
                if how == "delete":
                    (cache / name).unlink()
                elif how == "truncate" or not content:
                    os.truncate(cache / name, len(content) // 2)
                else:
                    (cache / name).write_bytes(content[:-1] + bytes([content[-1] ^ 1]))

        tally["damaged caches"] += 1
        if stopped:
            self.kill_and_start(damage)
        else:
            damage()

    @precondition(lambda self: self.paused)
    @rule(which=picks, fault=faults)
    def pause_or_resume(self, which, fault):
        key = pick(self.paused, which)
        if summary := self.transfers().get(key):
            method = "resume" if self.paused[key] else "pause"
            if self.ask(method, fault, id=summary["id"], may_refuse=key[0] == "get"):
                self.paused[key] = method == "pause"
                self.suffer(fault)

    @precondition(lambda self: self.paused)
    @rule(which=picks, discard=st.booleans(), fault=faults)
    def remove(self, which, discard, fault):
        key = pick(self.paused, which)
        summary = self.transfers().get(key)
        if summary and self.ask(
            "remove", fault, id=summary["id"], discard=discard, may_refuse=key[0] == "get"
        ):
            del self.paused[key]
            self.suffer(fault)

    # The invariants.

    @invariant()
    def after_every_step(self):
        tally["steps"] += bool(self.steps)  # the invariants are checked before the first step too
        self.steps += 1
        self.check_nothing_is_leaked()
        if not self.database_is_damaged:
            self.check_choices(self.transfers())
        self.check_nothing_is_lost()

    def check_nothing_is_lost(self) -> None:
        """No byte that a person made, and no last copy, is gone."""
        tree = read_tree(self.disk)
        present = set(tree.values())
        for content, path in list(self.held.items()):
            if content not in present:
                is_spare = (
                    path.startswith("mirror/") and self.files.lineage(content)[-1] in self.may_be_dropped
                )
                require(is_spare, f"a file is lost: {path}, which began {content[:30]!r}")
                tally["files dropped by a mirror"] += 1
                del self.held[content]
        for path, content in tree.items():
            if content in self.files.made and is_on_show(path):
                self.held[content] = path

    def check_nothing_is_leaked(self) -> None:
        """No excluded file can be fetched. The scene that shares files says what that means."""

    def check_choices(self, listed: dict[tuple[str, str], dict]) -> None:
        """Every confirmed request has survived, and no other has had an effect. Scenes add to it."""
        shown = {key: summary["state"] == "paused" for key, summary in listed.items()}
        # A download that is saved has nothing left to pause.
        shown |= {key: self.paused[key] for key in self.paused.keys() & listed.keys() if listed[key]["saved"]}
        require(shown == self.paused, f"a choice is lost: {self.paused} was confirmed, and {shown} is listed")
