"""An archivist who shares and publishes folders, excludes files from them, edits them and repairs them."""

import re
from dataclasses import dataclass, field
from fnmatch import fnmatchcase
from pathlib import Path

from hypothesis import strategies as st
from hypothesis.stateful import precondition, rule

from lab.world import Original
from lanternfish.manifest import ShareUri
from lanternfish.runtime import Refused
from lanternfish.store import StoreError
from tests.model.base import (
    FULL_AFTER,
    FULL_BEFORE,
    Scene,
    faults,
    has_news,
    key_of,
    pick,
    picks,
    require,
    tally,
)
from tests.model.files import SMALL, identity, read_tree

NAMES = ["voices", "maps"]
ALWAYS_THERE = "index.txt"  # never excluded or deleted, so that a folder can always be shared
FIRST_FILES = [ALWAYS_THERE, "tape.wav", "notes.tmp", "private/informants.csv", ".env"]
LATER_FILES = ["tape2.wav", "tape3.wav", "more.tmp", "private/donors.csv"]
COMPLETED = "the path of private/, as a shell completes it"
PATTERNS = ["*.tmp", "private", "informants.csv", "tape.wav", COMPLETED]
PUBLICATION = ("publish", "")
MAX_EARLIER_LINKS = 8  # that the model asks for; the daemon promises 31

names = st.sampled_from(NAMES)
exclusions = st.none() | st.lists(st.sampled_from(PATTERNS), max_size=2, unique=True)


def matches(path: str, patterns) -> bool:
    patterns = ["private" if pattern == COMPLETED else pattern for pattern in patterns]
    return any(fnmatchcase(name, pattern) for name in path.split("/") for pattern in patterns)


def listing(manifest) -> dict[str, tuple[int, bytes]]:
    return {"/".join(file.path): (file.size, file.root) for file in manifest.files}


@dataclass
class Link:
    """A link that the owner was given, and has passed on."""

    uri: str
    files: dict[str, tuple[int, bytes]]
    notice: str | None  # what its transfer said at the time, which is therefore no report of later trouble
    was_excluded: bool = False  # one of its files has been, at some time


@dataclass
class Folder:
    """One of the owner's folders, as the owner believes it to be."""

    path: Path
    files: dict[str, bytes] = field(default_factory=dict)
    exclude: list[str] = field(default_factory=list)
    hidden: bool = False
    links: dict[tuple[str, str], list[Link]] = field(default_factory=dict)  # by transfer, the latest last
    latest: Link | None = None  # of any transfer
    first_checked: Link | None = None

    def wanted(self) -> set[str]:
        return {path for path in self.files if not self.keeps_out(path)}

    def keeps_out(self, path: str) -> bool:
        return (path.startswith(".") and not self.hidden) or matches(path, self.exclude)

    def changed_since(self, link: Link) -> list[str]:
        return [path for path in link.files if identity(self.files.get(path, b"")) != link.files[path]]


class Sharing(Scene):
    def __init__(self) -> None:
        super().__init__()
        self.has_excluded = False
        self._is_excluding = False  # whether the latest offer has an exclusion
        self._published: set[str] = set()
        self._may_be_asked_about: set[str] = set()  # the files that were edited or deleted
        self.folders = {name: Folder(self.disk / "holdings" / name) for name in NAMES}
        for folder in self.folders.values():
            for path in FIRST_FILES:
                self._write(folder, path, SMALL)

    # The owner's requests.

    @rule(name=names, exclude=exclusions, hidden=st.sampled_from([None, None, True, False]), fault=faults)
    def share(self, name, exclude, hidden, fault):
        folder = self.folders[name]
        exclude = self._matching(folder, exclude)
        params = {"path": str(folder.path), "public": True} | self._rules(folder, exclude, hidden)
        self._offer("share", ("share", str(folder.path)), {name: (exclude, hidden)}, params, fault)

    @rule(chosen=st.dictionaries(names, exclusions, min_size=1), fault=faults)
    def publish(self, chosen, fault):
        rules = {name: (self._matching(self.folders[name], chosen[name]), None) for name in sorted(chosen)}
        choices = {
            str(self.folders[name].path): self._rules(self.folders[name], *rules[name]) for name in rules
        }
        params = {"paths": list(choices), "choices": choices, "title": "Harbour", "public": True}
        self._offer("publish", PUBLICATION, rules, params, fault)

    @precondition(has_news)
    @rule(name=names, flaw=st.sampled_from(["idle pattern", "missing path", "mixed visibility", "the home"]))
    def make_an_invalid_request(self, name, flaw):
        """Each request would also lift the exclusions and let hidden files out, if it had any effect."""
        path = str(self.folders[name].path)
        method, params = "share", {"path": path, "public": True, "hidden": True, "lift_exclusions": True}
        if flaw == "idle pattern":
            params["exclude"] = ["no-such-file"]
        elif flaw == "mixed visibility" and any(kind != "get" for kind, _ in self.paused):
            if self.database_is_damaged:
                return
            params["public"] = False
        else:
            other = self.root / "owner" / ("home" if flaw == "the home" else "absent")
            method = "publish"
            params |= {"paths": [params.pop("path"), str(other)], "title": "Harbour"}
        require(not self.ask(method, may_refuse=True, **params), f"an invalid request was confirmed: {flaw}")

    @precondition(lambda self: self.paused.get(PUBLICATION) is False and not self.database_is_damaged)
    @rule(name=names, fault=faults)
    def publish_an_invalid_bag(self, name, fault):
        """A bag is found to be invalid only once it has been read, which may be after the confirmation."""
        bag = self.disk / "holdings" / "bag"
        self.files.write(bag / "bagit.txt", b"BagIt-Version: 1.0\nTag-File-Character-Encoding: UTF-8\n")
        self.files.write(bag / "manifest-sha256.txt", b"0" * 64 + b"  data/a.tif\n")
        self.files.write(bag / "data" / "a.tif", b"not what the bag's manifest says")
        path = str(self.folders[name].path)
        # To confirm that a collection leaves would take it down, whatever became of the request.
        paths = [str(self.folders[one].path) for one in sorted({name, *self._published})]
        params = {"paths": [*paths, str(bag)], "choices": {path: {"hidden": True}}, "public": True}
        if self.ask("publish", fault, may_refuse=True, **params):
            self.suffer(fault)
            try:
                self.owner.follow(self.transfers()[PUBLICATION]["id"])
            except Refused:
                return
            # After a restart, `follow` may find that the last edition is being served again.
            require(isinstance(fault, int), "an invalid bag was published")

    @rule(
        name=names,
        terms=st.sampled_from([{}, {"restore": "as planned"}, {"restore": "all"}, {"accept": True}]),
        fault=faults,
    )
    def verify(self, name, terms, fault):
        folder = self.folders[name]
        folder.first_checked = folder.first_checked or folder.latest
        for link in filter(None, [folder.first_checked, folder.latest]):
            if folder.changed_since(link):
                self._let_a_friend_seed(name, link)
        entries = self.inspect(folder.path, fault, **terms)
        before, folder.files = folder.files, read_tree(folder.path)
        self.check_repair(folder.path, before, entries)
        for path in before.keys() | folder.files.keys():
            if before.get(path) != folder.files.get(path) and terms.get("restore") != "all":
                had_rotted = path in before and folder.files.get(path) in self.files.lineage(before[path])
                require(had_rotted and "restore" in terms, f"verify undid a change to {path} without asking")
        is_called_intact = entries and entries[-1].get("intact") and not terms.get("accept")
        if is_called_intact and folder.links and (latest := folder.latest) and not self.database_is_damaged:
            rotten = [path for path in folder.changed_since(latest) if self._rotted(folder, latest, path)]
            require(not rotten, f"verify called {name} intact, although {rotten} has rotted")

    # What happens to the owner's files.

    @rule(name=names, path=st.sampled_from(LATER_FILES))
    def add_a_file(self, name, path):
        if path in self.folders[name].files:
            self._may_be_asked_about.add(str(self.folders[name].path / path))
        self._write(self.folders[name], path, SMALL)

    @rule(name=names, which=picks, how=st.sampled_from(["rewrite", "same size", "delete", "rot", "rot"]))
    def change_a_file(self, name, which, how):
        folder = self.folders[name]
        path = pick(folder.files, which)
        self._may_be_asked_about.add(str(folder.path / path))
        if how == "rot":
            with self.by_hand():
                folder.files[path] = self.files.rot(folder.path / path)
        elif how == "delete" and path != ALWAYS_THERE:
            with self.by_hand():
                (folder.path / path).unlink()
                del folder.files[path]
        else:
            same_size = how == "same size"
            self._write(folder, path, len(folder.files[path]) + (not same_size), in_place=same_size)

    @precondition(lambda self: any(folder.exclude for folder in self.folders.values()))
    @rule(name=names, really=st.integers(0, 3), where=st.floats(0, 1, exclude_max=True), aimed=st.booleans())
    def damage_the_database(self, name, really, where, aimed):
        """Flips a bit, in an exclusion or anywhere. It is rare, since most invariants lapse afterwards."""

        def damage():
            for path in (self.root / "owner" / "home").glob("library.*"):
                content = bytearray(path.read_bytes())
                texts = [text.encode() for text in self.folders[name].exclude] if aimed else []
                offsets = [found.start() for text in texts for found in re.finditer(re.escape(text), content)]
                for offset in offsets or ([int(where * len(content))] if content else []):
                    content[offset] ^= 1
                path.write_bytes(content)

        if really == 1:
            tally["damaged databases"] += 1
            self.database_is_damaged = True
            self.kill_and_start(damage)
            self.sim.run(1)

    # What other people do.

    @precondition(lambda self: self._intact_links())
    @rule(which=picks)
    def a_stranger_fetches(self, which):
        """The invariants look inside the node, which is quick. This rule checks them across the network."""
        links = self._intact_links()
        folder, link = links[which % len(links)]
        files = {path: folder.files[path] for path in link.files}
        reader = self.world.downloader(Original(folder.path.name, files, ShareUri.parse(link.uri)))
        require(self.wait_until(lambda: reader.saved_at), f"a link is dead: {list(files)} cannot be fetched")
        reader.machine.kill()
        tally["links fetched by a stranger"] += 1

    @precondition(lambda self: self.paused.get(PUBLICATION) is False and not self.database_is_damaged)
    @rule()
    def a_stranger_reads_the_catalogue(self):
        stranger, link = self.neighbour("friend"), self.transfers()[PUBLICATION]["link"]
        is_told = self.wait_until(self.has_announced_any_takedown)
        require(is_told, "a file is leaked: a takedown is never announced")
        stranger.stream("update_catalogues", links=[link], patience=60)
        listed = {found["link"] for found in stranger.call("search", catalogue=link)["collections"]}
        latest = (one.links[PUBLICATION][-1] for one in self.folders.values() if PUBLICATION in one.links)
        signed = {one.uri for one in latest if not one.was_excluded}
        require(listed == signed, "a link is dead: readers are offered another edition than was published")

    def note_withdrawal(self) -> None:
        require(self.has_excluded or self._is_excluding, "a file is withdrawn, although none was excluded")
        self.has_excluded = True

    def would_confirm(self, listed_files: list[str]) -> bool:
        """This owner moves no files. But one who has never excluded anything is asked about no new file.

        The model's rot is a write that keeps the date, and so cannot be told from a redaction.
        """
        return self.has_excluded or all(
            path in self._may_be_asked_about or len(self.files.lineage(Path(path).read_bytes())) > 1
            for path in listed_files
        )

    # The invariants.

    def check_nothing_is_leaked(self) -> None:
        super().check_nothing_is_leaked()
        for seeding in self.seedings():
            if folder := self.folders.get(seeding.manifest.name):
                for path in listing(seeding.manifest):
                    require(not folder.keeps_out(path), f"a file is leaked: {path}")

    def visible_choices(self) -> dict:
        return super().visible_choices() | {name: self._rules_shown(name) for name in NAMES}

    def check_choices(self, listed) -> None:
        super().check_choices(listed)
        for name, folder in self.folders.items():
            require(read_tree(folder.path) == folder.files, f"a file is lost: the daemon has changed {name}")
            taken = self._rules_shown(name)
            require(taken == folder.wanted(), f"a choice is lost: {taken} would be shared of {name}")
            folder.links = {key: links for key, links in folder.links.items() if key in self.paused}
            for key in folder.links:
                if not self.paused[key]:
                    self._check_links(folder, key)
            if all(self.paused[key] for key in folder.links):
                stopped = self.wait_until(lambda name=name: not self._serves(name), 1)
                require(stopped, f"a choice is lost: {name} is served although it was paused or removed")
            for links in folder.links.values():
                links[-1].was_excluded |= any(map(folder.keeps_out, links[-1].files))
                earlier = [link for link in links[:-1] if self._is_intact(folder, link)]
                links[:-1] = earlier[-MAX_EARLIER_LINKS:]

    def _check_links(self, folder: Folder, key) -> None:
        """Every link that was given out is served, or is reported as broken."""
        links = folder.links[key]
        for link in links:
            if self._is_intact(folder, link):
                served = self.wait_until(lambda link=link: self._is_served(link))
                require(served, f"a link is dead: {key} gave out {list(link.files)}, which are all there")
                tally["links found served"] += 1
        latest = links[-1]
        # Rot is found only when a file is read, so it need not have been reported yet.
        edited = [path for path in folder.changed_since(latest) if not self._rotted(folder, latest, path)]
        is_excluded = latest.was_excluded or any(map(folder.keeps_out, latest.files))

        def is_accounted_for():
            summary = self.transfers()[key]
            text = summary["error"] or (summary["notice"] != latest.notice and summary["notice"]) or ""
            if any(word in text for word in [folder.path.name, *edited]):
                return True
            if not is_excluded:
                return False
            has_new_link = key != PUBLICATION and summary["link"] not in (None, latest.uri)
            return has_new_link or (not edited and self._seeding(latest.uri))

        if edited or is_excluded:
            require(self.wait_until(is_accounted_for), f"a link is dead, and not reported: {key}, {edited}")
            tally["links found reported"] += 1

    # Helpers.

    def _offer(self, method: str, key, rules: dict, params: dict, fault) -> None:
        self._is_excluding = any(
            exclude or (hidden is False and self.folders[name].hidden)
            for name, (exclude, hidden) in rules.items()
        )
        if not self.ask(method, fault, **params):
            return
        self.paused[key] = False
        self.has_excluded |= self._is_excluding
        if key == PUBLICATION:  # To leave a collection out is to exclude it.
            self.has_excluded |= not self._published <= rules.keys()
            self._published = {*rules}
        for name, (exclude, hidden) in rules.items():
            folder = self.folders[name]
            folder.exclude = folder.exclude if exclude is None else exclude
            folder.hidden = folder.hidden if hidden is None else hidden
        self.suffer(fault)
        if self.database_is_damaged:
            self.sim.run(1)
            return
        summary = self.transfers().get(key)
        require(summary, f"a choice is lost: {key} was confirmed, and is not listed")
        try:
            self.owner.follow(summary["id"])
        except Refused as refusal:
            # Rot in a file that only a check has recorded is found once the file has been read.
            doubt = re.search(
                r"out: (\S+) changed while the size and date .* --confirm ([\w-]+)", str(refusal)
            )
            if doubt and len(self.files.lineage(Path(doubt[1]).read_bytes())) > 1:
                params = params | {"confirm": doubt[2]}
            else:
                require(fault in (FULL_BEFORE, FULL_AFTER), f"a valid request failed: {refusal}")
            self.check_nothing_is_leaked()
            self.owner.follow(self.call_and_confirm(method, params)["id"])
        shown = self.owner.call("show", id=summary["id"])
        given = shown["collections"] if key == PUBLICATION else [shown]
        uris = {Path(collection["path"]).name: collection["link"] for collection in given}
        require(uris.keys() == rules.keys(), f"a choice is lost: {[*uris]} is offered, and not {[*rules]}")
        for name, folder in self.folders.items():
            if name in uris:
                self._note_link(folder, key, uris[name], shown["notice"])
                # Publishing a folder is one way of sharing it again, so its share may move to the new link.
                share = self.transfers().get(("share", str(folder.path)))
                if key == PUBLICATION and share and share["link"] == uris[name]:
                    self._note_link(folder, key_of(share), uris[name], None)
            else:
                folder.links.pop(key, None)

    def _note_link(self, folder: Folder, key, uri: str, notice: str | None) -> None:
        seeding = self._seeding(uri)
        require(seeding, f"a link is dead: {key} has just given it out")
        link = Link(uri, listing(seeding.manifest), notice)
        require(link.files.keys() == folder.wanted(), f"a choice is lost: the link has {[*link.files]}")
        stale = [path for path in folder.changed_since(link) if not self._rotted(folder, link, path)]
        require(not stale, f"a choice is lost: the new link has the old {stale}")
        earlier = [
            one for one in folder.links.get(key, []) if self._is_intact(folder, one) and one.uri != uri
        ]
        folder.links[key] = [*earlier, link]
        folder.latest = link

    def _let_a_friend_seed(self, name: str, link: Link) -> None:
        """Gives a repair somebody to fetch from."""
        copy = self.root / "friend" / link.uri[-16:] / name
        if not copy.exists():
            contents = {identity(content): content for content in self.files.made}
            for path, file in link.files.items():
                self.files.write(copy / path, contents[file])
            self.neighbour("friend").do("share", path=str(copy), public=True, hidden=True)

    def _write(self, folder: Folder, path: str, size: int, in_place: bool = False) -> None:
        with self.by_hand():
            folder.files[path] = self.files.content(f"{folder.path.name}/{path}", size)
            self.files.write(folder.path / path, folder.files[path], in_place=in_place)

    @staticmethod
    def _matching(folder: Folder, patterns: list[str] | None) -> list[str] | None:
        """Leaves out patterns that match nothing, since the daemon refuses those."""
        return patterns and [one for one in patterns if any(matches(path, [one]) for path in folder.files)]

    @staticmethod
    def _rules(folder: Folder, exclude: list[str] | None, hidden: bool | None) -> dict:
        if exclude is not None:
            exclude = [str(folder.path / "private") if one == COMPLETED else one for one in exclude]
        return {"exclude": exclude, "lift_exclusions": exclude is not None, "hidden": hidden}

    def _rules_shown(self, name: str) -> set[str] | None:
        """The files that the daemon says it would share, or None if it would refuse."""
        try:
            return set(self.owner.call("preview", path=str(self.folders[name].path))["files"]["names"])
        except Refused:
            return None

    def _rotted(self, folder: Folder, link: Link, path: str) -> bool:
        return link.files[path] in map(identity, self.files.lineage(folder.files.get(path, b"")))

    @staticmethod
    def _is_intact(folder: Folder, link: Link) -> bool:
        is_excluded = link.was_excluded or any(map(folder.keeps_out, link.files))
        return not (is_excluded or folder.changed_since(link))

    def _intact_links(self) -> list[tuple[Folder, Link]]:
        return [
            (folder, link)
            for folder in self.folders.values()
            for key, links in folder.links.items()
            for link in links
            if self.paused.get(key) is False
            and self._is_intact(folder, link)
            and not self.database_is_damaged
        ]

    def _serves(self, name: str) -> bool:
        return any(seeding.manifest.name == name for seeding in self.seedings())

    def _seeding(self, uri: str):
        return next((seeding for seeding in self.seedings() if str(seeding.manifest.uri) == uri), None)

    def _is_served(self, link: Link) -> bool:
        seeding = self._seeding(link.uri)
        if not (seeding and seeding.findable and seeding.is_complete):
            return False
        try:
            return all(map(seeding._piece_reader._source.read_piece, range(seeding.manifest.piece_count)))
        except (StoreError, OSError):
            return False
