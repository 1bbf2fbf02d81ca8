"""People and scripts give out one changing folder, over many editions, and checks must tell the truth."""

from hypothesis import strategies as st
from hypothesis.stateful import precondition, rule

from lanternfish.library.links import MAX_LINKS_PER_PATH
from tests.model.base import Scene, pick, picks, require, tally
from tests.model.files import read_tree

NAMES = "tape.wav", "notes.txt", "box/photo.jpg"


class Checking(Scene):
    """The model keeps the record as the guide describes it, and compares each check's findings with that."""

    def __init__(self) -> None:
        super().__init__()
        self.folder = self.disk / "voices"
        (self.folder / "box").mkdir(parents=True)
        self.writes = self.editions = 0
        self.record: dict[str, bytes] = {}
        # The files of the latest link and of the last edition. A removed share's link stays the latest.
        self.given: dict[str, dict[str, bytes]] = {}
        for name in "README", *NAMES:
            self._write(name)
        self.give_out("share", "api")

    def _write(self, name: str) -> None:
        self.writes += 1  # Each version has its own size, so none can be taken for rot.
        (self.folder / name).write_bytes(b"x" * self.writes)

    @rule(which=picks, is_lost=st.booleans())
    def change_a_file(self, which, is_lost):
        name = pick(NAMES, which)
        if name in self.given["share"] and name not in self.record:
            return  # A known issue: journal/bugs/new_file_under_a_removed_name_is_called_damaged.md.
        with self.by_hand():
            (self.folder / name).unlink(missing_ok=True) if is_lost else self._write(name)

    @rule(method=st.sampled_from(["share", "publish"]), who=st.sampled_from(["person", "script", "api"]))
    def give_out(self, method, who):
        path, files = str(self.folder), read_tree(self.folder)
        request = {"path": path} if method == "share" else {"paths": [path], "title": "Harbour"}
        self.owner.do(
            method, public=True, **request, **{} if who == "api" else {"unattended": who == "script"}
        )
        self.paused[method, path * (method == "share")] = False
        before = self.given.get(method, self.given.get("share", {}))
        if who == "person":
            self.record = {k: v for k, v in self.record.items() if before.get(k) == files.get(k)}
        self.record = files | self.record
        self.given |= {"share": files, method: files}
        self.editions += 1

    @precondition(lambda self: self.editions < MAX_LINKS_PER_PATH)
    @rule()
    def a_script_runs_for_a_month(self):
        for day in range(MAX_LINKS_PER_PATH):
            self._write(f"day {day}")
            self.give_out("share", "script")
        tally["folders with all their links"] += 1

    @rule()
    def remove_the_share(self):
        if share := self.transfers().get(("share", str(self.folder))):
            self.owner.call("remove", id=share["id"])
            del self.paused["share", str(self.folder)]

    @rule(accept=st.sampled_from([False, False, False, True]))
    def verify(self, accept):
        files = read_tree(self.folder)
        events = self.owner.stream("inspect", path=str(self.folder), repair=False, accept=accept)
        entry = next(event["entry"] for event in events if "entry" in event)
        unsound = {name for name, content in self.record.items() if files.get(name) != content}
        if accept:
            require({*entry["accepted"]} == unsound, f"an acceptance misnames {unsound}: {entry}")
            self.record, unsound = files, set()
        found = {*entry["damaged"], *entry["missing"]}
        require(unsound <= found, f"a check hides the damage to {unsound - found}")
        require(found <= unsound, f"a check calls {found - unsound} damaged")
        tally["checks that found damage"] += bool(found)
