"""A reader who saves parts of two collections in one folder, and asks for every link with `--update`.

Small files share a piece, so a part's draft holds complete files that are not on show. Each edition drops one
of those. Each collection has its own seeder, who may be away while the other's links are asked for.
"""

from hypothesis import strategies as st
from hypothesis.stateful import precondition, rule

from lanternfish.runtime import Refused
from tests.model.base import Scene, faults, pick, picks, require, tally
from tests.model.files import read_tree

NAMES = ["letters", "maps"]
EDITIONS = 3
names = st.sampled_from(NAMES)
editions = st.integers(0, EDITIONS - 1)


class Sampling(Scene):
    def __init__(self) -> None:
        super().__init__()
        self.room = self.disk / "room"
        self.links = {name: [self._share(name, number) for number in range(EDITIONS)] for name in NAMES}
        self.name_of = {link: name for name, links in self.links.items() for link in links}
        self.asked: set[str] = set()  # the links that have been asked for
        self.updates: set[str] = set()  # those that have been asked for as updates
        self.discarded: set[bytes] = set()  # what the reader is having deleted just now

    def _share(self, name: str, number: int) -> str:
        folder = self.root / name / f"edition{number}" / name
        self.files.write(folder / "index", f"{name} index {number // 2}".encode())  # two editions share one
        self.files.write(folder / f"tape{number}", self.files.content(f"{name} tape"))
        return self.neighbour(name).do("share", path=str(folder), public=True)["link"]

    @rule(
        name=names,
        edition=editions,
        only=st.booleans(),
        how=st.sampled_from(["plain", "update", "update", "replace"]),
        fault=faults,
    )
    def get(self, name, edition, only, how, fault):
        link = self.links[name][edition]
        terms = {"plain": {}, "update": {"update": True}, "replace": {"replace": name}}[how]
        params = {"link": link, "to": str(self.room), "only": ["index"] * only}
        if self.ask("get", fault, may_refuse=True, **params, **terms):
            self.paused["get", link] = False
            self.asked.add(link)
            self.updates |= {link} if terms else set()
            self.suffer(fault)
            self.sim.run(2)

    @rule(name=names, edition=editions, only=st.booleans(), fault=faults)
    def sample_and_update(self, name, edition, only, fault):
        self.get(name, edition, True, "replace", None)
        self.check_nothing_is_lost()
        self.get(name, (edition + 1) % EDITIONS, only, "replace", fault)

    @rule(edition=editions, order=st.permutations(NAMES))
    def a_script_updates_everything(self, edition, order):
        for name in order:
            self.get(name, edition, False, "update", None)

    @rule(name=names)
    def a_seeder_leaves_or_returns(self, name):
        if name in self.away:
            self.neighbour(name)
            self.sim.run(20)
        else:
            self.neighbours[name].kill()
            self.away.add(name)

    @precondition(lambda self: self.paused)
    @rule(which=picks, discard=st.booleans(), fault=faults)
    def remove(self, which, discard, fault):
        _, link = pick(self.paused, which)
        name = self.name_of[link]
        own = read_tree(self.root / name / f"edition{self.links[name].index(link)}").values()
        self.discarded = {*own} if discard else set()
        try:
            super().remove(which, discard, fault)
            self.check_nothing_is_lost()
        finally:
            self.discarded = set()

    # The invariants.

    def call_and_confirm(self, method: str, params: dict):
        try:
            return super().call_and_confirm(method, params)
        except Refused as refusal:
            require("not to an edition of" not in str(refusal), f"a guess refused a request: {refusal}")
            raise

    def check_nothing_is_lost(self) -> None:
        """A complete file in a draft is the reader's too, until the reader discards it."""
        for content in self.discarded:
            if "/draft/" in self.held.get(content, ""):
                del self.held[content]
        super().check_nothing_is_lost()
        for path, content in read_tree(self.disk).items():
            if content in self.files.made and content not in self.held:
                tally["complete drafts seen"] += 1
                self.held[content] = path

    def check_choices(self, listed) -> None:
        updating = self.updates & {link for _, link in self.paused}
        for key in [*self.paused]:
            rivals = {*self.links[self.name_of[key[1]]]} - {key[1]}
            wait = listed.get(key, {}).get("waiting") or {}
            require(rivals & updating or wait.get("stage") != "update", "a guess stopped a download")
            # Even without an update, an edition takes the place of one whose saved files it has too.
            if key not in listed and rivals & self.asked:
                del self.paused[key]
        super().check_choices(listed)
