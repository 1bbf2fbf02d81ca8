"""A reader who downloads parts of a collection, works in its folder, and updates it to other editions."""

import dataclasses
import re
from dataclasses import dataclass

from hypothesis import strategies as st
from hypothesis.stateful import precondition, rule

from tests.model.base import Scene, faults, job_counts, pick, picks, require, tally
from tests.model.files import LARGE, SMALL, block_hashes, read_tree

NAME = "talks"
MAX_EDITIONS = 6
OWN_NOTES = "mine.txt"  # no edition has a file of that name
REVISIONS = ["rewrite", "add", "drop", "swap", "twins", "folder for a file"]
AT_REST = ("saved", "failed", "paused")
CAUSES_OF_FAILURE = re.compile("holds other data|since it was saved|another edition|more files were saved")


@dataclass
class Edition:
    link: str
    files: dict[str, bytes]


@dataclass
class Request:
    round: int
    paths: set[str]
    is_update: bool


class Reading(Scene):
    def __init__(self) -> None:
        super().__init__()
        self.room = self.disk / "room"
        self.editions: list[Edition] = []
        self.requests: dict[str, list[Request]] = {}  # by link, without those that have failed
        self.replaced: set[str] = set()  # links whose files an update has replaced since the last `get`
        self.round = 0  # of the request that was confirmed last
        self.fetched: dict[str, bytes] = {}  # the folder's files that came from an edition
        self.handiwork: set[bytes] = set()  # edits, additions and rot
        self.touched: set[str] = set()
        self.edits: dict[str, bytes] = {}  # these stay in place until their owner asks to undo them
        self.notes: bytes | None = None

    @property
    def selections(self) -> dict[str, set[str]]:
        """The files that were asked for, by link."""
        return {link: {path for one in asked for path in one.paths} for link, asked in self.requests.items()}

    @property
    def may_replace(self) -> set[str]:
        """The links that have been asked for as updates."""
        return {link for link, asked in self.requests.items() if any(one.is_update for one in asked)}

    # The publisher, who may be hostile.

    @precondition(lambda self: len(self.editions) < MAX_EDITIONS)
    @rule(how=st.sampled_from(REVISIONS), which=picks)
    def an_edition_appears(self, how, which):
        files = dict(self._edition(-1).files)
        path, other = pick(files, which), pick(files, which + 1)
        if how == "rewrite":
            files[path] = self.files.content(path, len(files[path]))
        elif how == "add":
            files["notes.txt"] = self.files.content("notes.txt")
        elif how == "drop" and len(files) > 2:
            del files[path]
        elif how == "swap":
            files[path], files[other] = files[other], files[path]
        elif how == "twins":
            files = {path: block_hashes(old) if len(old) == LARGE else old for path, old in files.items()}
        elif path != "notes.txt":
            files[f"{path}/inner"] = self.files.content("inner", len(files.pop(path)))
        if how != "add":  # which is new enough as it is. No two editions may have the same link
            files = {path: content for path, content in files.items() if not path.startswith("edition.txt/")}
            files["edition.txt"] = self.files.content("edition.txt")
        tally["hostile editions"] += how in ("swap", "twins", "folder for a file")
        self._add_edition(files)

    @precondition(lambda self: self.editions)
    @rule()
    def the_seeder_leaves_or_returns(self):
        if "seeder" in self.away:
            self.neighbour("seeder")
        else:
            self.neighbours["seeder"].kill()
            self.away.add("seeder")

    # The reader's requests.

    @rule(which=picks, only=st.none() | picks, fault=faults)
    def get(self, which, only, fault):
        self._get(self._edition(which), only, None, fault)

    @precondition(lambda self: self.editions[1:] and (self.room / NAME).exists())
    @rule(which=picks, only=st.none() | st.none() | picks, fault=faults)
    def update(self, which, only, fault):
        self._get(self._edition(-1 - which), only, NAME, fault)

    @precondition(lambda self: self.editions[1:] and (self.room / NAME).exists())
    @rule(which=picks, jobs=job_counts)
    def abandon_an_update(self, which, jobs):
        edition = self._edition(-1 - which)
        if self._ask_for(edition, None, NAME, None):
            self.freeze_after(jobs)
            self.kill_and_start()
            if self.ask("remove", may_refuse=True, id=edition.link):
                del self.paused["get", edition.link]
            self.sim.run(0.1)

    @precondition(lambda self: self.selections)
    @rule(which=picks, file=picks, fault=faults)
    def select(self, which, file, fault):
        link = pick(self.selections, which)
        edition = next(one for one in self.editions if one.link == link)
        paths = sorted(edition.files, key=lambda path: path.split("/"))
        index = file % len(paths)
        if self.ask("choose", fault, may_refuse=True, id=link, files=[index]):
            self.requests[link].append(Request(self.round, {paths[index]}, is_update=False))
            self.suffer(fault)
            self._await(link)

    @precondition(lambda self: (self.room / NAME).exists())
    @rule(restore=st.sampled_from([None, "all"]), fault=faults)
    def verify_the_download(self, restore, fault):
        folder = self.room / NAME
        is_quiet = all(one["state"] in AT_REST for key, one in self.transfers().items() if key[0] == "get")
        before = read_tree(folder)
        if restore:
            self.edits.clear()
        entries = self.inspect(folder, fault, restore=restore)
        if not (is_quiet and entries):
            return  # a download, and not the repair, may have changed the files
        self.check_repair(folder, before, entries)
        after = read_tree(folder)
        if entries[0]["event"] == "checked":
            is_thorough = entries[0]["file_count"] >= len(self.fetched.keys() - self.touched)
            require(is_thorough, "a choice is lost: the download has shrunk, so verify skips files")
        if entries[-1]["event"] == "repaired" and not restore:
            for path, content in before.items():
                require(len(after[path]) == len(content), f"verify undid a change to {path} without asking")
        for edition in self._saved_editions(self.transfers()) if entries[-1].get("intact") else []:
            for path in self.selections[edition.link]:
                require(after.get(path) == edition.files[path], f"verify called {path} intact, and it is not")

    @precondition(lambda self: (self.room / NAME).exists())
    @rule(which=picks, how=st.sampled_from(["add", "notes", "rewrite", "same size", "delete", "rot"]))
    def work_in_the_download(self, which, how):
        folder = self.room / NAME
        present = read_tree(folder)
        present.pop(OWN_NOTES, None)
        path = {"add": OWN_NOTES, "notes": "notes.txt"}.get(how) or pick(present or [OWN_NOTES], which)
        self.touched.add(path)
        self.fetched.pop(path, None)
        self.edits.pop(path, None)
        with self.by_hand():
            if how == "rot" and path in present:
                self.handiwork.add(self.files.rot(folder / path))
            elif how == "delete" and len(present) > 1:
                (folder / path).unlink()
            else:
                size = len(present[path]) if how == "same size" and path in present else SMALL + 1
                content = self.files.content(f"my {path}", size)
                self.handiwork.add(content)
                if not self.may_replace:
                    self.edits[path] = content
                self.files.write(folder / path, content, in_place=how == "same size")
                self.notes = content if path == OWN_NOTES else self.notes

    # The invariants.

    def transfers(self) -> dict:
        """An answer takes a moment to arrive, and is asked for again if the folder has changed meanwhile."""
        while True:
            before, listed = read_tree(self.room / NAME), super().transfers()
            if read_tree(self.room / NAME) == before:
                return listed

    def check_choices(self, listed) -> None:
        # A later edition takes the place of the earlier one's transfer, and of updates that it overtakes.
        # If the update is removed just after it has replaced the files, that happens at the next start.
        for key in [key for key in self.paused if key[0] == "get" and key not in listed]:
            if key[1] in self.replaced or self.may_replace - {key[1]} or self._saved_editions(listed):
                del self.paused[key]
        self._forget_failed_requests(listed)
        self._check_the_folder(listed)
        links = {link for kind, link in self.paused if kind == "get"}
        self.requests = {link: asked for link, asked in self.requests.items() if link in links}
        for edition in self._saved_editions(listed):
            for request in self.requests[edition.link]:
                request.is_update = False
        for link in self.may_replace & {link for _, link in listed}:
            if max(self.requests[link], key=lambda one: one.round).is_update:
                self._check_still_an_update(listed["get", link]["error"] or "")
        super().check_choices(listed)

    def _forget_failed_requests(self, listed) -> None:
        """A request may be passed over only if it has failed, and only for a cause in the folder."""
        for link, asked in self.requests.items():
            transfer = self.owner.client.choices.transfers.get(listed.get(("get", link), {}).get("id"))
            for request in [*asked] if transfer else []:
                if (result := transfer.result_of(request.round)) and result.error:
                    require(CAUSES_OF_FAILURE.search(result.error), f"a choice is lost: {result.error}")
                    if request.is_update:
                        self._check_still_an_update(result.error)
                    asked.remove(request)
                    tally["failed requests passed over"] += 1

    def _check_still_an_update(self, error: str) -> None:
        if "if it is an earlier edition" in error:
            is_edited = any(path in error for path in self.touched)
            require(is_edited, "a choice is lost: an update has become a plain download")

    def _check_the_folder(self, listed) -> None:
        shown = read_tree(self.room / NAME)
        fetched = {path: content for path, content in shown.items() if content not in self.handiwork}
        is_one_edition = not fetched or bool(self._links_with(fetched))
        require(is_one_edition, f"editions are mixed: {[content[:20] for content in fetched.values()]}")
        updates = [one for one in self.editions if one.link in self.may_replace]
        for path in fetched.keys() & self.fetched.keys():
            permitted = [self.fetched[path], *(one.files.get(path) for one in updates)]
            require(fetched[path] in permitted, f"a choice is lost: {path} was replaced without an update")
        before, now = self._links_with(self.fetched), self._links_with(fetched)
        if self.fetched and now & self.may_replace:
            self.replaced |= before - now
        self.fetched = fetched
        for path, content in self.edits.items():
            require(shown.get(path) == content, f"a change to {path} was undone without asking")
        require(shown.get(OWN_NOTES) == self.notes, "a file is lost: an addition has left the folder")
        for edition in self._saved_editions(listed):
            for path in self.selections[edition.link] - self.touched:
                is_right = shown.get(path) == edition.files[path]
                require(is_right, f"a choice is lost: {path} was selected, and is not saved")
            summary = listed["get", edition.link]
            if edition.files.keys() - shown.keys() - self.touched:
                require(summary["part"], "a partial copy is shown as saved, without saying how much is there")
            if summary["part"]:
                there = len(dict(fetched.items() & edition.files.items()).keys() - self.touched)
                require(summary["part"]["files"] >= there, "a choice is lost: the download has shrunk")
            tally["saved downloads checked"] += 1

    def _links_with(self, files: dict[str, bytes]) -> set[str]:
        return {one.link for one in self.editions if files.items() <= one.files.items()}

    def _saved_editions(self, listed) -> list[Edition]:
        asked = [one for one in self.editions if one.link in self.selections and ("get", one.link) in listed]
        return [one for one in asked if listed["get", one.link]["state"] == "saved"]

    # Helpers.

    def call_and_confirm(self, method: str, params: dict):
        answer = super().call_and_confirm(method, params)
        if method in ("get", "choose", "resume"):
            self.round = answer["round"]
        # `resume` makes the last request again, if that has failed.
        if method == "resume" and (asked := self.requests.get(answer["link"])):
            asked.append(dataclasses.replace(max(asked, key=lambda one: one.round), round=self.round))
        return answer

    def _edition(self, which: int) -> Edition:
        if not self.editions:
            sizes = {"edition.txt": SMALL, "photo.jpg": SMALL, "talk.wav": LARGE, "text/talk.txt": SMALL}
            self._add_edition({path: self.files.content(path, size) for path, size in sizes.items()})
        return self.editions[which % len(self.editions)]

    def _add_edition(self, files: dict[str, bytes]) -> None:
        seeder = self.neighbour("seeder")
        folder = self.root / "seeder" / f"edition{len(self.editions)}" / NAME
        for path, content in files.items():
            self.files.write(folder / path, content)
        events = seeder.follow(seeder.call("share", path=str(folder), public=True)["id"])
        link = next(event["link"] for event in events if event["event"] == "sharing")
        self.editions.append(Edition(link, files))

    def _get(self, edition: Edition, only: int | None, replace: str | None, fault) -> None:
        if self._ask_for(edition, only, replace, fault):
            self.suffer(fault)
            self._await(edition.link)

    def _ask_for(self, edition: Edition, only: int | None, replace: str | None, fault) -> bool:
        paths = [] if only is None else [pick(edition.files, only)]
        params = {"link": edition.link, "to": str(self.room), "only": paths, "replace": replace}
        if not self.ask("get", fault, may_refuse=True, **params):
            return False
        self.paused["get", edition.link] = False
        self.replaced.discard(edition.link)
        request = Request(self.round, {*(paths or edition.files)}, is_update=bool(replace))
        self.requests.setdefault(edition.link, []).append(request)
        if replace:
            self.edits.clear()
        return True

    def _await(self, link: str) -> None:
        def state():
            summary = self.transfers().get(("get", link))
            return summary["state"] if summary else "failed"

        if "seeder" in self.away:
            self.sim.run(0.3)
        elif self.wait_until(lambda: state() in AT_REST):
            tally[f"downloads: {state()}"] += 1
        else:
            summary = self.transfers()["get", link]
            require(summary["waiting"] and len(self.selections) > 1, f"a download is stuck: {summary}")
