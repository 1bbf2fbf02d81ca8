"""People and scripts give out one changing folder, over many editions, and checks must tell the truth."""

from pathlib import Path

from hypothesis import strategies as st
from hypothesis.stateful import precondition, rule

from lab.rigs.daemon import code_in
from lanternfish.library.links import MAX_LINKS_PER_PATH
from lanternfish.runtime import Refused
from tests.model.base import Scene, files_in_question, pick, picks, require, tally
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
        self.unlogged: set[str] = set()  # What answers have accepted since the last check.
        # The files of the latest link and of the last edition.
        self.given: dict[str, dict[str, bytes]] = {}
        for name in "README", *NAMES:
            self._write(name)
        self.give_out("share", "script")

    def _write(self, name: str) -> None:
        self.writes += 1  # Each version has its own size, so none can be taken for rot.
        (self.folder / name).write_bytes(b"x" * self.writes)

    @rule(which=picks, is_lost=st.booleans())
    def change_a_file(self, which, is_lost):
        name = pick(NAMES, which)
        with self.by_hand():
            (self.folder / name).unlink(missing_ok=True) if is_lost else self._write(name)

    @rule(method=st.sampled_from(["share", "publish"]), who=st.sampled_from(["person", "script", "--add"]))
    def give_out(self, method, who):
        """A person answers whatever is asked. A script cannot, but may name the files that it means."""
        path, files = str(self.folder), read_tree(self.folder)
        if ("share", path) not in self.paused:  # Its links have gone with it.
            self.given["share"] = self.given.get("publish", {})
        before = self.given.get(method, self.given["share"])
        changed = {name for name, content in before.items() if files.get(name) != content}
        request = {"path": path} if method == "share" else {"paths": [path], "title": "Harbour"}
        request["add"] = [str(self.folder / name) for name in sorted(changed) if who == "--add"]
        is_listed = method == "publish" or "publish" in self.given
        needs_answer, is_answered = is_listed and changed and who != "--add", who == "--add"
        try:
            self.owner.do(method, public=True, **request)
            require(not needs_answer, f"a change to {changed} is published unasked")
        except Refused as refusal:
            require(needs_answer, f"a valid request was refused: {refusal}")
            listed = {str(Path(one).relative_to(self.folder)) for one in files_in_question(str(refusal))}
            require(listed == changed, f"a question names {listed}, and not {changed}")
            if not (is_answered := who == "person"):
                return
            self.owner.do(method, public=True, **request, confirm=code_in(refusal))
        self.paused[method, path * (method == "share")] = False
        if is_answered:
            self.unlogged |= {
                name for name in changed & self.record.keys() if files.get(name) != self.record[name]
            }
            self.record = {name: content for name, content in self.record.items() if name not in changed}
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
        accepted, self.unlogged = self.unlogged | (unsound if accept else set()), set()
        require({*entry.get("accepted", ())} == accepted, f"an acceptance misnames {accepted}: {entry}")
        if accept:
            self.record, unsound = files, set()
        found = {*entry["damaged"], *entry["missing"]}
        require(unsound <= found, f"a check hides the damage to {unsound - found}")
        require(found <= unsound, f"a check calls {found - unsound} damaged")
        tally["checks that found damage"] += bool(found)
