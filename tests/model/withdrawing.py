"""An archivist takes files down by every route, while a mirror, a gateway and a follower have copies."""

import contextlib
import shutil
from collections.abc import Iterator
from pathlib import Path

from hypothesis import strategies as st
from hypothesis.stateful import precondition, rule

from lab.rigs.daemon import SimulatedDaemon
from lab.world import Original
from lanternfish.daemon.reading_room import ReadingRoom
from lanternfish.manifest import ShareUri
from lanternfish.runtime import Refused
from tests.model.base import Scene, job_counts, pick, picks, require, tally
from tests.model.files import read_tree

INDEX, PRIVATE, HIDDEN = "index.txt", "names.csv", ".env"
FIRST_COLLECTIONS = {"voices": [INDEX, PRIVATE], "maps": [INDEX, PRIVATE, HIDDEN], "letter": [PRIVATE]}
MAX_COLLECTIONS = 6
PUBLICATION = ("publish", "")
# A node that was away for less may be like any other that has yet to ask the ring again.
MIN_ABSENCE = 60
# The ring still has a publisher's pointer after such a stall. Nobody could learn of one that it has lost.
STALL = 20

keepers = st.sampled_from(["mirror", "gateway"])
kills = st.none() | st.none() | job_counts


class Withdrawing(Scene):
    """A takedown is one request. It reaches every copy, and takes nothing else down.

    A link is *ended* once a takedown has touched it, and *spared* while none has touched its collection.
    """

    relays = 8

    def __init__(self) -> None:
        super().__init__()
        self.top, self.draft = self.disk / "holdings", self.disk / "draft"
        self.links: dict[str, Original] = {}  # All that any edition has listed.
        self.listed: dict[str, str] = {}  # The link of each collection in the newest edition.
        self.allowed: set[str] = set()  # Earlier links that mirrors may go on serving.
        self.ended: set[str] = set()
        self.spared: set[str] = set()
        self.kept_out: set[bytes] = set()
        self.left_out: set[str] = set()
        self.absent: dict[str, tuple[str, float]] = {}  # How each keeper went away, and when.
        self.seeded: set[str] = set()  # What the follower has asked to seed.
        self.stopped: set[str] = set()  # Those of them whose takedown it has heard of.
        self.resumed: set[str] = set()
        self.ended_again: set[str] = set()  # After they were resumed. The follower may stop or go on.

        for name, files in FIRST_COLLECTIONS.items():
            self._write(name, *files)
        for file in INDEX, PRIVATE:
            self.files.write(self.draft / file, self.files.content(f"draft/{file}"))
        # From now on the home asks before it gives out a new file.
        self.owner.call("exclude", path=str(self.draft), exclude=[PRIVATE])
        paths = [str(self.top / name) for name in FIRST_COLLECTIONS]
        self._answer(self.owner, paths=paths, title="Harbour", hidden=True, public=True)
        self.catalogue = self.owner.call("key")["link"]
        self.paused[PUBLICATION] = False
        self._read_the_edition(lambda listed: listed.keys() == FIRST_COLLECTIONS.keys())
        self.mirror, self.gateway, self.follower = map(self.neighbour, ["mirror", "gateway", "follower"])
        self.mirror.do("mirror", link=self.catalogue, to=str(self.mirror.folder / "copies"), public=True)
        self.gateway.stream("update_catalogues", links=[self.catalogue])
        self.room = ReadingRoom(self.gateway.api, self.gateway.client)
        self._check_keeper("gateway")

    # Other scenes check these. Here the publisher stays, so that somebody online knows of each takedown.
    pause_or_resume = remove = damage_the_cache = None

    # Takedowns.

    @precondition(lambda self: self._listed_with(PRIVATE))
    @rule(which=picks, route=st.sampled_from(["save", "publish", "refused publish"]), fault=kills)
    def exclude_a_file(self, which, route, fault):
        """The page's Save calls `exclude`. In `letter`, the file is the only one."""
        path = self.top / (name := pick(self._listed_with(PRIVATE), which))
        with self._takedown(name, self._keep_out(name, PRIVATE), fault):
            if route == "save":
                self.owner.call("exclude", path=str(path), exclude=[PRIVATE])
            else:
                self._publish(route == "publish", paths=[str(path)], exclude=[PRIVATE])

    @precondition(lambda self: self._listed_with(HIDDEN))
    @rule(is_answered=st.booleans(), fault=kills)
    def stop_giving_out_hidden_files(self, is_answered, fault):
        with self._takedown("maps", self._keep_out("maps", HIDDEN), fault):
            self._publish(is_answered, paths=[str(self.top / "maps")], hidden=False)

    @precondition(lambda self: self.listed)
    @rule(which=picks, is_answered=st.booleans(), fault=kills)
    def leave_a_collection_out(self, which, is_answered, fault):
        """It may be the last."""
        self.left_out.add(name := pick(self.listed, which))
        with self._takedown(name, {link for link, one in self.links.items() if one.name == name}, fault):
            self._publish(is_answered, without=[str(self.top / name)])

    @precondition(lambda self: self.allowed)
    @rule(which=picks, is_answered=st.booleans(), fault=kills)
    def end_an_allowed_edition(self, which, is_answered, fault):
        link = pick(self.allowed, which)
        with self._takedown(self.links[link].name, {link}, fault):
            self._publish(is_answered, end_editions=[link])

    # Editions that take nothing down.

    @precondition(lambda self: self._listed_with(INDEX))
    @rule(which=picks, allows_the_last=st.booleans())
    def revise_a_collection(self, which, allows_the_last):
        earlier = self.listed[name := pick(self._listed_with(INDEX), which)]
        self._write(name, INDEX)
        self._publish(True, allow_editions=[earlier] * allows_the_last)
        self._read_the_edition(lambda listed: listed.get(name, earlier) != earlier)
        self.allowed |= {earlier} if allows_the_last else set()

    @precondition(lambda self: len([*self.top.iterdir()]) < MAX_COLLECTIONS)
    @rule()
    def add_a_collection_and_stall(self):
        """The keepers hear of an edition that they cannot fetch. It only adds, so they go on."""
        earlier = {*self.listed.values()}
        self._write(name := f"box {self.steps}", INDEX, PRIVATE)
        self._publish(True, paths=[str(self.top / name)])
        with self._stall():
            for _ in range(STALL):
                self.sim.run(1)
                for keeper in sorted({"mirror", "gateway"} - self.absent.keys()):
                    dark = earlier - self._offered_by(keeper)
                    require(not dark, f"an edition that only adds has darkened the {keeper}")
        self._read_the_edition(lambda listed: name in listed)

    @precondition(lambda self: self._correctable())
    @rule(which=picks)
    def bring_a_collection_back(self, which):
        """A person names it, and answers. Without an exclusion, it has the link that it had."""
        self.left_out.discard(name := pick(self._correctable(), which))
        wanted = {*read_tree(self.top / name).values()} - self.kept_out
        revived = {link for link, one in self.links.items() if {*one.files.values()} == wanted}
        self.ended -= revived
        self.stopped -= revived
        self.spared |= revived - self.seeded
        self._publish(True, paths=[str(self.top / name)])
        self._read_the_edition(lambda listed: name in listed)

    @precondition(lambda self: self._listed_with(INDEX))
    @rule(which=picks, mishap=st.sampled_from([None, "truncated", "missing", "reverted"]))
    def the_nightly_script_runs(self, which, mishap):
        """It may be refused. It must not list a folder that was left out, or give out a mishap."""
        index = self.top / (name := pick(self._listed_with(INDEX), which)) / INDEX
        first = next(one for one in self.links.values() if one.name == name).files[INDEX]
        sound, before = index.read_bytes(), dict(self.listed)
        with self.by_hand():
            if mishap:
                index.rename(self.disk / "aside")
            if mishap in ("truncated", "reverted"):
                self.files.write(index, first if mishap == "reverted" else sound[:10])
        with contextlib.suppress(Refused):
            self.owner.do("publish", subfolders=[str(self.top)], public=True, all_new_files=True)
        self._read_the_edition(lambda listed: True)
        require(self.listed.get(name) == before[name], f"a script has published a {mishap} file")
        with self.by_hand():
            if mishap:
                (self.disk / "aside").replace(index)

    @rule(is_alone=st.booleans())
    def a_script_publishes_from_a_new_computer(self, is_alone):
        """It has the key and the folders, but not the history. The ring may be out of its reach."""
        computer = SimulatedDaemon(self.world, self.root / f"computer {self.steps}")
        shutil.copy(self.owner.home / "catalogue.key", computer.home)
        folder = shutil.copytree(self.top / "voices", computer.folder / "voices")
        if is_alone:
            computer.machine.cut()
        with contextlib.suppress(Refused, TimeoutError):
            computer.do("publish", paths=[str(folder)], title="Harbour", public=True, all_new_files=True)
        key = computer.call("key")
        computer.kill()
        require(not key["has_edition"], "a file is leaked: a home without the history has signed unasked")

    # The mirror and the gateway.

    @rule(keeper=keepers, how=st.sampled_from(["sleeps", "loses its line", "is killed"]))
    def a_keeper_goes_away(self, keeper, how):
        if keeper not in self.absent:
            daemon = self.neighbours[keeper]
            {"sleeps": daemon.machine.pause, "loses its line": daemon.machine.cut}.get(how, daemon.kill)()
            self.absent[keeper] = how, self.sim.now

    @precondition(lambda self: self.absent)
    @rule(which=picks, publisher_stalls=st.booleans())
    def a_keeper_returns(self, which, publisher_stalls):
        """Readers with ended links have been waiting for it."""
        how, since = self.absent[keeper := pick(self.absent, which)]
        daemon = self.neighbours[keeper]
        self.sim.run(max(0, since + MIN_ABSENCE - self.sim.now))
        with (
            self._readers_of(self.ended - (self.seeded - self.stopped), f"after the {keeper} {how}"),
            self._stall() if publisher_stalls else contextlib.nullcontext(),
        ):
            {"sleeps": daemon.machine.resume, "loses its line": daemon.machine.heal}.get(how, daemon.start)()
            if (keeper, how) == ("gateway", "is killed"):
                self.room = ReadingRoom(daemon.api, daemon.client)
            for _ in range(STALL):
                leaked = keeper == "gateway" and self.ended & self._offered_by(keeper)
                require(not leaked, f"a file is leaked: visitors get an ended link after the gateway {how}")
                self.sim.run(1)
        del self.absent[keeper]
        tally[f"keepers back after one {how}"] += 1

    # The follower.

    @precondition(lambda self: self.listed)
    @rule(which=picks)
    def the_follower_seeds(self, which):
        self.the_follower_updates()
        if (link := self.listed[pick(self.listed, which)]) not in self.seeded:
            self.follower.do("get", link=link, to=str(self._shelf(link)), seed=True, public=True)
            self.seeded.add(link)

    @rule()
    def the_follower_updates(self):
        self.follower.stream("update_catalogues", links=[self.catalogue])
        self.stopped |= self.ended & self.seeded - self.resumed - self.ended_again
        self.sim.run(1)

    @precondition(lambda self: self.seeded)
    @rule()
    def the_follower_restarts(self):
        self.follower.start()

    @precondition(lambda self: self.stopped)
    @rule(which=picks)
    def the_followers_owner_resumes(self, which):
        self.follower.call("resume", id=(link := pick(self.stopped, which)))
        self.stopped.remove(link)
        self.resumed.add(link)

    @precondition(lambda self: self.seeded & self.spared and "rival" not in self.neighbours)
    @rule(which=picks)
    def another_catalogue_lists_a_seeded_link_and_takes_it_down(self, which):
        original, rival = self.links[pick(self.seeded & self.spared, which)], self.neighbour("rival")
        for name, content in original.files.items():
            self.files.write(rival.folder / original.name / name, content)
        self.files.write(rival.folder / "own" / INDEX, self.files.content("the rival's own"))
        paths = [str(rival.folder / name) for name in (original.name, "own")]
        link = rival.do("publish", paths=paths, title="Union", hidden=True, public=True)["link"]
        self.follower.stream("update_catalogues", links=[link])
        self._answer(rival, keep=True, without=paths[:1], public=True)
        self.follower.stream("update_catalogues", links=[link])
        self.sim.run(1)
        rival.kill()

    # The invariants.

    def check_nothing_is_leaked(self) -> None:
        leaked = self.ended & _served_by(self.owner)
        require(not leaked, f"a file is leaked: the publisher serves {self._names(leaked)}")

    def check_choices(self, listed) -> None:
        super().check_choices(listed)
        for keeper in sorted({"mirror", "gateway"} - self.absent.keys()):
            self._check_keeper(keeper)
        self._check_follower()

    def _check_keeper(self, keeper: str) -> None:
        newest = {*self.listed.values()}
        self.wait_until(lambda: newest <= (offered := self._offered_by(keeper)) and not offered & self.ended)
        offered = self._offered_by(keeper)
        leaked = self._names(offered & self.ended)
        require(not leaked, f"a file is leaked: the {keeper} goes on serving {leaked}")
        require(newest <= offered, f"a link is dead: the {keeper} lacks {self._names(newest - offered)}")

    def _check_follower(self) -> None:
        leaked = self.stopped & _served_by(self.follower)
        require(not leaked, f"a file is leaked: the follower goes on seeding {self._names(leaked)}")
        for link in sorted(self.stopped):
            cause = self.follower.call("summary", id=link)["taken_down_by"]
            require(cause == self.catalogue, "the follower has stopped, and does not say why")
        wanted = self.seeded & self.spared | self.resumed
        is_seeding = self.wait_until(lambda: wanted <= _served_by(self.follower))
        require(is_seeding, f"a link is dead: the follower has stopped one of {self._names(wanted)}")
        for link in sorted(self.seeded):
            copy = read_tree(self._shelf(link) / self.links[link].name)
            require(copy == self.links[link].files, "a file is lost: the follower's copy has changed")
        tally["seeding followers found stopped"] += len(self.stopped)

    # Helpers.

    @contextlib.contextmanager
    def _takedown(self, name: str, links: set[str], fault) -> Iterator[None]:
        """The block makes one request. Nobody makes another, whatever its answer was."""
        others = {other: link for other, link in self.listed.items() if other != name}
        yield
        self.ended |= links
        self.allowed -= links
        self.ended_again |= self.resumed & links
        self.resumed -= links
        self.spared -= {link for link, one in self.links.items() if one.name == name}
        self.last_news = self.steps
        self.sim.run(0.1)
        self.check_nothing_is_leaked()
        self.suffer(fault)
        self._read_the_edition(lambda listed: links.isdisjoint(listed.values()))
        require(self.wait_until(self.has_announced_any_takedown), "a takedown is never called announced")
        require(others.items() <= self.listed.items(), f"a takedown in {name} has changed another collection")
        if name not in self.listed:
            self.allowed = {link for link in self.allowed if self.links[link].name != name}
        tally["takedowns"] += 1
        tally["empty editions"] += not self.listed

    def _publish(self, is_answered: bool, **params) -> None:
        """Without an answer, the request also names a new folder, and stops at the question about that."""
        params |= {"keep": True, "public": True}
        if is_answered:
            try:
                self._answer(self.owner, **params)
            except Refused as refusal:
                # A folder with no file left cannot be published. The exclusion must count all the same.
                is_empty = params.get("paths") == [str(self.top / "letter")] and "exclude" in params
                require(is_empty, f"a valid request was refused: {refusal}")
            return
        with contextlib.suppress(Refused):
            self.owner.call("publish", **params | {"paths": [*params.get("paths", []), str(self.draft)]})
            require(False, "a file is leaked: a takedown has let a new folder out unasked")

    def _answer(self, daemon: SimulatedDaemon, **params) -> None:
        """Publishes as a person does, who confirms whatever is asked."""
        try:
            daemon.do("publish", **params)
        except Refused as refusal:
            question, _, code = str(refusal).rpartition(" --confirm ")
            if not question or len(code) <= len(params.get("confirm", "")):
                raise
            self._answer(daemon, **params | {"confirm": code})

    def _read_the_edition(self, is_expected) -> None:
        """Waits until a reader is given an edition that `is_expected`, and notes what that lists."""
        reader = self.neighbour("reader")

        def read() -> bool:
            with contextlib.suppress(Refused):
                reader.stream("update_catalogues", links=[self.catalogue], patience=20)
            found = reader.call("search", catalogue=self.catalogue)["collections"]
            self.listed = {one["name"]: one["link"] for one in found}
            return is_expected(self.listed)

        require(self.wait_until(read), f"no such edition is announced: readers get {sorted(self.listed)}")
        for name, link in self.listed.items():
            require(name not in self.left_out, f"a file is leaked: {name} was left out, and is listed")
            if link not in self.links:
                names = [path for path, _ in reader.stream("list_files", link=link)[-1]["files"]]
                files = {path: (self.top / name / path).read_bytes() for path in names}
                self.links[link] = Original(name, files, ShareUri.parse(link))
                self.spared.add(link)
            leaked = self.kept_out & {*self.links[link].files.values()}
            require(not leaked, f"a file is leaked: {name} is listed with an excluded file")
            require(link not in self.ended, f"a file is leaked: an ended link of {name} is listed again")

    @contextlib.contextmanager
    def _readers_of(self, links: set[str], when: str) -> Iterator[None]:
        """Strangers ask for the links, and must get nothing before the block ends."""
        readers = [self.world.downloader(one) for link, one in self.links.items() if link in links]
        self.sim.run(5 * bool(readers))
        yield
        for reader in readers:
            require(not reader.verified, f"a file is leaked: a stranger gets {reader.wanted.name} {when}")
            reader.machine.kill()
            tally["strangers refused"] += 1

    @contextlib.contextmanager
    def _stall(self) -> Iterator[None]:
        self.owner.machine.pause()
        yield
        self.owner.machine.resume()

    def _offered_by(self, keeper: str) -> set[str]:
        if keeper == "mirror":
            return _served_by(self.mirror)
        offered = set()
        for link in self.links:
            with contextlib.suppress(Refused, TimeoutError):
                self.gateway.run(self.room.require_offered(link), timeout=1)
                offered.add(link)
        return offered

    def _keep_out(self, name: str, file: str) -> set[str]:
        """Returns the links that have the file."""
        self.kept_out.add(content := (self.top / name / file).read_bytes())
        return {link for link, one in self.links.items() if content in one.files.values()}

    def _listed_with(self, file: str) -> list[str]:
        return [name for name, link in self.listed.items() if file in self.links[link].files]

    def _correctable(self) -> list[str]:
        return [
            path.name
            for path in self.top.iterdir()
            if path.name not in self.listed and {*read_tree(path).values()} - self.kept_out
        ]

    def _shelf(self, link: str) -> Path:
        return self.follower.folder / f"shelf {[*self.links].index(link)}"

    def _names(self, links: set[str]) -> list[str]:
        return sorted(self.links[link].name for link in links)

    def _write(self, name: str, *files: str) -> None:
        with self.by_hand():
            for file in files:
                self.files.write(self.top / name / file, self.files.content(f"{name}/{file}"))


def _served_by(daemon: SimulatedDaemon) -> set[str]:
    seedings = daemon.client.user_node._seedings.values() if daemon.client.is_connected else ()
    return {str(seeding.manifest.uri) for seeding in seedings if not seeding.closed}
