"""A gateway's operator who follows, mirrors and publishes catalogues, and excludes files."""

import contextlib
from pathlib import Path

from hypothesis import strategies as st
from hypothesis.stateful import precondition, rule

from lanternfish.daemon.reading_room import NotOffered, ReadingRoom
from tests.client.restoring import copy_of, put_back
from tests.model.base import Scene, require, tally

COLLECTIONS = ["papers", "letters"]
PRIVATE = "members.txt"

collections = st.sampled_from(COLLECTIONS)


class Visiting(Scene):
    """Visitors get exactly the followed collections that have no excluded file, and no hidden ones."""

    relays = 8

    def __init__(self) -> None:
        super().__init__()
        self.links: dict[str, str] = {}  # Of every collection, by name.
        for folder in *(self.root / "archive" / name for name in COLLECTIONS), self.disk / "diary":
            for name in "index.txt", PRIVATE:
                self.files.write(folder / name, self.files.content(f"{folder.name}/{name}"))
        archive = self.neighbour("archive")
        self.catalogue = self._publish(archive, [archive.folder / name for name in COLLECTIONS])
        self.is_followed = False
        self.excluded: set[str] = set()  # The collections whose private file the operator has excluded.
        self.room = ReadingRoom(self.owner.api, self.owner.client)

    @rule()
    def subscribe_or_unsubscribe(self):
        method = "unsubscribe" if self.is_followed else "subscribe"
        if self.ask(method, may_refuse=("mirror", self.catalogue) in self.paused, link=self.catalogue):
            self.is_followed = not self.is_followed

    @rule(name=collections)
    def open_a_lasting_link(self, name):
        cited = self.neighbour("archive").call(
            "cite", link=self.links[name], catalogue=self.catalogue, name=name
        )
        self.owner.call("resolve", link=cited)

    @precondition(lambda self: not self.excluded)
    @rule()
    def mirror(self):
        self.owner.do("mirror", link=self.catalogue, to=str(self.disk / "mirror"))
        self.paused["mirror", self.catalogue], self.is_followed = False, True

    @precondition(lambda self: (self.disk / "mirror").exists())
    @rule(name=collections)
    def exclude_from_the_mirrors_copy(self, name):
        [copy] = (self.disk / "mirror").glob(f"*/{name}")
        self.owner.call("exclude", path=str(copy), exclude=[PRIVATE])
        self.excluded.add(name)

    @rule()
    def publish_without_showing_the_address(self):
        self._publish(self.owner, [self.disk / "diary"])
        self.paused["publish", ""] = False

    @rule()
    def move_the_home_by_copying_it(self):
        def move():
            put_back(copy_of(self.owner.home, self.root / f"copy{self.steps}"), self.owner.home)

        self.owner.call("configure", folder=str(self.disk))  # A home with no choices needs no confirmation.
        self.kill_and_start(move)
        require(not self._seen(), "a collection is leaked: the home has not been confirmed")
        self.owner.call("confirm_home")
        tally["gateways moved"] += 1

    def kill_and_start(self, meanwhile=lambda: None) -> None:
        super().kill_and_start(meanwhile)
        self.room = ReadingRoom(self.owner.api, self.owner.client)

    def check_choices(self, listed) -> None:
        allowed = {*COLLECTIONS} - self.excluded if self.is_followed else set()
        require((seen := self._seen()) <= allowed, f"a collection is leaked: visitors get {seen - allowed}")
        require(self.wait_until(lambda: self._seen() == allowed), f"a link is dead: one of {allowed}")
        tally["collections found at the gateway"] += len(allowed)

    def _seen(self) -> set[str]:
        """The collections that a visitor finds by a search, or whose files it can list by their links."""
        seen = {one["name"] for one in self.owner.run(self.room.answer("search", {}))["collections"]}
        for name, link in self.links.items():
            with contextlib.suppress(NotOffered):
                self.owner.run(self.room.answer("files", {"id": link}))
                seen.add(name)
        return seen

    def _publish(self, daemon, folders) -> str:
        terms = {"paths": [*map(str, folders)], "title": "Harbour"}
        question = daemon.call("preview_edition", **terms)["question"]
        done = daemon.do("publish", **terms, confirm=question and question["code"])
        self.links |= {
            Path(one["path"]).name: one["link"] for one in daemon.call("show", id=done["id"])["collections"]
        }
        return done["link"]
