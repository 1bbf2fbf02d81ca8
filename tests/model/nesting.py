"""An archivist who shares folders that lie inside one another, adds to their exclusions, and renames them."""

from fnmatch import fnmatchcase
from pathlib import Path

from hypothesis import strategies as st
from hypothesis.stateful import rule

from lanternfish.runtime import Refused
from tests.model.base import Scene, faults, pick, picks, require, tally
from tests.model.files import read_tree

FILES = ["map.tif", "voices/tape.wav", "voices/names.csv", "voices/private/notes.txt", "voices/private/a.csv"]
RENAMES = [("private", "Smith Jr."), ("voices", "talks"), ("names.csv", "names.txt")]
PUBLICATION = ("publish", "")

patterns = st.lists(st.sampled_from(["", "*.csv", "private", "Smith*", "voices", "notes.txt"]), max_size=2)


def rules_for(exclude: list[str]) -> dict:
    """The empty pattern stands for lifting the earlier ones."""
    return {"exclude": [*filter(None, exclude)], "lift_exclusions": "" in exclude}


def matches(path: Path, root: Path, pattern: str) -> bool:
    return path.is_relative_to(root) and any(
        fnmatchcase(name, pattern) for name in path.relative_to(root).parts
    )


class Nesting(Scene):
    """Any request may be refused here. The scene asks only that no private file goes out."""

    def __init__(self) -> None:
        super().__init__()
        self.top = self.disk / "holdings"
        self.bag = self.disk / "bag"
        self.exclusions: set[tuple[Path, str]] = set()
        self.waivers: set[tuple] = set()  # a transfer, its folder, and an outer exclusion that it may ignore
        self.kept_out: set[bytes] = set()  # wherever they have been moved since
        for path in FILES:
            self.files.write(self.top / path, self.files.content(path))
        self.files.write(self.bag / "bagit.txt", b"not a valid bag")

    @rule(which=picks, exclude=patterns, fault=faults)
    def share_a_folder(self, which, exclude, fault):
        root = pick(self._folders(), which)
        self._offer(("share", str(root)), {root: exclude}, fault, path=str(root), **rules_for(exclude))

    @rule(chosen=st.dictionaries(picks, patterns, min_size=1, max_size=2), fails=st.booleans(), fault=faults)
    def publish_folders(self, chosen, fails, fault):
        stated = {pick(self._folders(), which): exclude for which, exclude in chosen.items()}
        choices = {str(root): rules_for(exclude) for root, exclude in stated.items()}
        paths = [*choices, *[str(self.bag)] * fails]
        self._offer(PUBLICATION, stated, fault, fails, paths=paths, choices=choices, title="Harbour")

    @rule(names=st.sampled_from(RENAMES))
    def rename(self, names):
        for old, new in names, names[::-1]:
            if path := next(self.top.rglob(old), None):
                with self.by_hand():
                    path.rename(path.with_name(new))
                return

    def would_confirm(self, listed_files: list[str]) -> bool:
        """This owner reads the list, so a private file goes out only if the list fails to name it."""
        private = (path for path, content in self._contents().items() if content in self.kept_out)
        return not any(str(path) in listed_files for path in private)

    def check_nothing_is_leaked(self) -> None:
        for seeding in self.seedings():
            if root := getattr(seeding._piece_reader._source, "path", None):
                waived = {bar for key, folder, bar in self.waivers if folder == root and key in self.paused}
                for path in (root.joinpath(*file.path) for file in seeding.manifest.files):
                    for bar in self.exclusions - waived:
                        require(not matches(path, *bar), f"a file is leaked: {path}, in spite of {bar}")

    def _offer(self, key, stated: dict[Path, list[str]], fault, fails: bool = False, **params) -> None:
        if not self.ask(key[0], fault, may_refuse=True, public=True, **params):
            return
        if key not in self.paused:
            self.waivers = {waiver for waiver in self.waivers if waiver[0] != key}
        self.paused[key] = False
        before = set(self.exclusions)
        added = {(root, pattern) for root, exclude in stated.items() for pattern in exclude if pattern}
        lifted = [root for root, exclude in stated.items() if "" in exclude and not fails]
        self.exclusions = {bar for bar in before if bar[0] not in lifted} | added
        self.waivers = {waiver for waiver in self.waivers if waiver[2] not in added - before}
        for root in lifted:
            self.waivers |= {(key, root, bar) for bar in self.exclusions if matches(root, *bar)}
        for path, content in self._contents().items():
            if any(path.is_relative_to(root) for root in lifted):
                self.kept_out.discard(content)
            elif any(matches(path, *bar) for bar in added) and not self.waivers:
                self.kept_out.add(content)
        self.suffer(fault)
        try:
            self.owner.follow(id := self.transfers()[key]["id"])
        except Refused:
            # The daemon might try again later, and lift the exclusions at a moment that is not known.
            if lifted and self.ask("remove", id=id):
                del self.paused[key]
            return
        shown, contents = self.owner.call("show", id=id), self._contents()
        for given in shown["collections"] if key == PUBLICATION else [shown]:
            for seeding in (one for one in self.seedings() if str(one.manifest.uri) == given["link"]):
                for path in (Path(given["path"], *file.path) for file in seeding.manifest.files):
                    is_private = not fails and contents.get(path) in self.kept_out
                    require(not is_private, f"a file is leaked: {path} was kept out under another name")
                tally["nested links checked"] += 1

    def _folders(self) -> list[Path]:
        return [self.top, *(path for path in self.top.rglob("*") if path.is_dir())]

    def _contents(self) -> dict[Path, bytes]:
        return {self.top / path: content for path, content in read_tree(self.top).items()}
