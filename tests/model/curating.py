"""An archivist who moves, renames and describes collections, and gives flags to one of them with `keep`."""

import contextlib
import csv
import os
from dataclasses import dataclass, field
from pathlib import Path

from hypothesis import strategies as st
from hypothesis.stateful import rule

from lanternfish.library.lineage import last_published_catalogue
from lanternfish.runtime import Refused
from tests.model.base import Scene, Violation, require

FILES = ["tape.wav", "map.tif", "letter.txt", "diary.txt", "names.csv", "notes.bak"]
PLACES = ["holdings/box-1", "holdings/box-2", "holdings/box-3", "annex/box-1", "annex/box-2"]

boxes = st.integers(0, 2)


@dataclass
class Box:
    """A collection, as its owner thinks of it."""

    path: Path
    rights: str
    may_have_hidden: bool = False
    has_exclusion: bool = False
    link: str | None = None
    lasting_links: set[str] = field(default_factory=set)


class Curating(Scene):
    """A collection's licence, rules and lasting links are its own, wherever it and the others go."""

    def __init__(self) -> None:
        super().__init__()
        self.boxes = [Box(self.disk / place, f"The licence of {place}") for place in PLACES[:3]]
        for number, box in enumerate(self.boxes):
            for name in (*FILES, f"box {number}"):
                self.files.write(box.path / name, self.files.content(name))
        self._publish(descriptions={str(box.path): {"rights": box.rights} for box in self.boxes})

    @rule(
        which=boxes, place=st.sampled_from(PLACES), loses_dates=st.booleans(), script_runs_first=st.booleans()
    )
    def move(self, which, place, loses_dates, script_runs_first):
        """If the place is taken, the two collections change places."""
        box, target, aside = self.boxes[which], self.disk / place, self.disk / "aside"
        places = [one.path for one in self.boxes]
        with self.by_hand():
            target.parent.mkdir(exist_ok=True)
            box.path.rename(aside)
            for other in (one for one in self.boxes if one.path == target and one is not box):
                other.path = target.rename(box.path)
            box.path = aside.rename(target)
            for file in box.path.iterdir() if loses_dates else ():
                os.utime(file, (self.steps * 7, self.steps * 7))
        moved = [(old, one.path) for old, one in zip(places, self.boxes, strict=True) if old != one.path]
        if moved and script_runs_first:
            paths = [str(one.path) for one in self.boxes]
            with contextlib.suppress(Refused):
                self.owner.call("publish", paths=paths, public=True, all_new_files=True)
                raise Violation(f"a script has published a move that nobody declared: {moved}")
        self._publish(moved=[[str(old), str(new)] for old, new in moved])

    @rule(which=boxes)
    def change_a_licence(self, which):
        box = self.boxes[which]
        box.rights = f"The licence of step {self.steps}"
        self._publish(keep=True, descriptions={str(box.path): {"rights": box.rights}})

    @rule(which=boxes, hidden=st.sampled_from([None, True, False]), excludes=st.booleans())
    def give_flags_to_one(self, which, hidden, excludes):
        box, links = self.boxes[which], [one.link for one in self.boxes]
        box.may_have_hidden = box.may_have_hidden if hidden is None else hidden
        box.has_exclusion |= excludes
        self._publish(keep=True, paths=[str(box.path)], hidden=hidden, exclude=["names.csv"] * excludes)
        for other, link in zip(self.boxes, links, strict=True):
            require(other is box or other.link == link, f"a choice is lost: {other.path} changed unasked")

    def would_confirm(self, listed_files: list[str]) -> bool:
        """This owner confirms any list of files unread, but a declared move takes no collection away."""
        return bool(listed_files)

    def _publish(self, **params) -> None:
        if not params.get("keep"):
            params["paths"] = [str(box.path) for box in self.boxes]
        self.ask("publish", title="Harbour", public=True, **params)
        self.paused["publish", ""] = False
        self.owner.follow(self.transfers()["publish", ""]["id"])
        entries = last_published_catalogue(self.owner.client.library.database).collections
        cited = {
            row["link"]: row["lasting_link"] for row in csv.DictReader(self.owner.call("export").splitlines())
        }
        for number, box in enumerate(self.boxes):
            [entry] = (one for one in entries if f"box {number}" in one.names)
            rights, box.link = entry.to_dublin_core().rights, entry.link
            require(rights == box.rights, f"a choice is lost: {box.path} is published under {rights}")
            require(box.may_have_hidden or "notes.bak" not in entry.names, f"a file is leaked: in {box.path}")
            require(
                not (box.has_exclusion and "names.csv" in entry.names), f"a file is leaked: in {box.path}"
            )
            box.lasting_links.add(cited[box.link])
            for lasting in sorted(box.lasting_links):
                require(self._resolve(lasting) == box.link, f"{lasting} does not lead to {box.path}")

    def _resolve(self, lasting: str) -> str | None:
        try:
            return self.owner.call("resolve", link=lasting)["link"]
        except Refused:
            return None
