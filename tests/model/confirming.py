"""An archivist who moves and copies private files, mirrors a partner, and restores the home from a backup."""

import copy
import shutil
from dataclasses import dataclass, field
from pathlib import Path

from hypothesis import strategies as st
from hypothesis.stateful import precondition, rule

from lab.rigs.daemon import code_in
from lanternfish.runtime import Refused
from tests.client.restoring import what_it_does_unconfirmed
from tests.model.base import Scene, files_in_question, job_counts, pick, picks, require, tally
from tests.model.files import identity, read_tree
from tests.model.sharing import listing, matches

FOLDERS = ["voices", "maps", "shortcut"]  # The last is a symbolic link.
NAMES = ["tape.wav", "names.csv", "private/notes.txt", "2027.txt"]
Content = tuple[int, bytes]
File = tuple[Path, Content]

answers = st.sampled_from(["confirm", "confirm", "decline", "waive"])
patterns = st.sampled_from([None, None, "*.csv", "private"])
kills = st.none() | job_counts


def restore_and_confirm(scene: Scene, restore) -> None:
    """Kills the daemon, restores its home, and sees that it does nothing until it is carelessly confirmed."""

    def restore_and_watch():
        restore()
        deeds = what_it_does_unconfirmed(scene.owner, seconds=3)
        require(not deeds, f"a home has not been confirmed, but {sorted(deeds)}")
        scene.owner.call("confirm_home")

    scene.kill_and_start(restore_and_watch)


@dataclass
class Records:
    """What the home can know. A backup has a copy of it."""

    has_excluded: bool = False
    exclusions: set[tuple[Path, str]] = field(default_factory=set)
    allowed: set[File] = field(default_factory=set)  # These were confirmed, or needed no confirmation.
    given_out: set[tuple[Path, File]] = field(default_factory=set)  # With the folder that was shared.
    previous: dict[tuple[str, Path], set[File]] = field(default_factory=dict)  # By method and folder.
    linked: dict[Path, set[File]] = field(default_factory=dict)  # All that each folder's links have had.
    withdrawn: set[Content] = field(default_factory=set)
    edition: bytes = b""


class Confirming(Scene):
    """Every path and content that is served was confirmed, or needed no confirmation."""

    def __init__(self) -> None:
        super().__init__()
        self.top = self.disk / "holdings"
        self.known, self.backup = Records(), None
        self.newest_edition = b""
        self.has_withdrawn = False  # Whether the last request that was declined said that it withdrew a file.
        for folder in FOLDERS[:2]:
            for name in "index", *NAMES[:3]:
                self.files.write(self.top / folder / name, self.files.content(f"{folder}/{name}"))
        self.files.write(self.disk / "elsewhere/index", self.files.content("elsewhere"))
        (self.top / "shortcut").symlink_to(self.disk / "elsewhere")

    @rule(folder=st.sampled_from(FOLDERS), pattern=patterns, answer=answers, fault=kills)
    def share_a_folder(self, folder, pattern, answer, fault):
        self._request("share", [self.top / folder], pattern, answer, fault, path=str(self.top / folder))

    @rule(
        folders=st.sets(st.sampled_from(FOLDERS), min_size=1), pattern=patterns, answer=answers, fault=kills
    )
    def publish_folders(self, folders, pattern, answer, fault):
        paths = [self.top / folder for folder in sorted(folders)]
        self._request("publish", paths, pattern, answer, fault, paths=[*map(str, paths)], title="Harbour")

    @rule(
        which=picks,
        how=st.sampled_from(["rename", "copy", "write"]),
        folder=st.sampled_from(FOLDERS),
        name=st.sampled_from(NAMES),
    )
    def put_a_file(self, which, how, folder, name):
        target = (self.top / folder).resolve() / name
        sources = [path for path, _ in self._files(self.top / "voices") | self._files(self.top / "maps")]
        source = pick([path for path in sources if path.name != "index"] or sources, which)
        with self.by_hand():
            target.parent.mkdir(exist_ok=True)
            if how == "rename" and source.name != "index":
                source.replace(target)
            else:
                self.files.write(target, source.read_bytes() if how == "copy" else self.files.content(name))

    @rule(number=st.integers(0, 1))
    def redirect_the_symbolic_link(self, number):
        """It leads to another copy of its folder, into which a private file has found its way."""
        if not (target := self.disk / f"disk{number}").exists():
            shutil.copytree((self.top / "shortcut").resolve(), target)
            self.files.write(target / "informants", self.files.content("informants"))
        (self.top / "shortcut").unlink()
        (self.top / "shortcut").symlink_to(target)

    @precondition(lambda self: "partner" not in self.neighbours)
    @rule()
    def mirror_a_partner_who_has_a_copy(self):
        partner = self.neighbour("partner")
        copied = shutil.copytree(self.top / "voices", partner.folder / "reprints")
        link = partner.do("publish", paths=[str(copied)], title="Union", public=True)["link"]
        self.owner.do("mirror", link=link, to=str(self.owner.folder / "mirror"), public=True)

    @rule()
    def back_up_or_restore_the_home(self):
        def restore():
            shutil.rmtree(self.owner.home)
            (self.root / "backup").rename(self.owner.home)
            later, self.known, self.backup = self.known, self.backup, None
            # The home catches up with what has been excluded since.
            self.known.has_excluded |= later.has_excluded
            self.known.exclusions |= later.exclusions
            self.known.withdrawn |= later.withdrawn
            self.known.given_out = {
                entry
                for entry in self.known.given_out
                if not self._is_excluded(entry[1][0], later.exclusions)
            }

        if self.backup:
            restore_and_confirm(self, restore)
            tally["homes restored"] += 1
        elif self.known.edition:
            self.kill_and_start(lambda: shutil.copytree(self.owner.home, self.root / "backup"))
            self.backup = copy.deepcopy(self.known)

    def check_choices(self, listed) -> None:
        """Other scenes check these. A restored home has lost some."""

    def seedings(self) -> list:
        """An unconfirmed home has no node, and `restore_and_confirm` sees that it sends nothing."""
        return super().seedings() if self.owner.client.is_connected else []

    def check_nothing_is_leaked(self) -> None:
        for seeding in self.seedings():
            source, files = seeding._piece_reader._source, listing(seeding.manifest)
            require(
                self.known.withdrawn.isdisjoint(files.values()), f"withdrawn content is leaked: {[*files]}"
            )
            if hasattr(source, "file_hashes"):
                for name, content in files.items():
                    path = source.path / name
                    require((path, content) in self.known.allowed, f"a file is leaked unconfirmed: {path}")
                    require(not self._is_excluded(path, self.known.exclusions), f"a file is leaked: {path}")

    def _request(self, method, folders, pattern, answer, fault, **params) -> None:
        known, roots = self.known, [folder.resolve() for folder in folders]
        files = {root: self._files(root) for root in roots}
        if pattern and any(self._is_excluded(path, {(roots[0], pattern)}) for path, _ in files[roots[0]]):
            params |= (
                {"exclude": [pattern]}
                if method == "share"
                else {"choices": {str(folders[0]): {"exclude": [pattern]}}}
            )
        else:
            pattern = None
        # Earlier links follow a symbolic link, with what they have already given out under it.
        for folder, root in zip(folders, roots, strict=True):
            known.allowed |= {(root / path, content) for path, content in known.linked.get(folder, ())}
        is_behind = method == "publish" and known.edition != self.newest_edition
        self.has_withdrawn = False
        listed = self._ask(method, answer, params | {"public": True, "all_new_files": answer == "waive"})
        everything = {file for root in roots for file in files[root]}
        if listed is None:
            if pattern and self.has_withdrawn:
                self._exclude(roots[0], pattern, everything)
            return
        confirmed = {file for file in everything if str(file[0]) in listed}
        kind = method if known.edition else "share"  # A first edition is compared with the shares.
        # A folder's previous link follows it behind a symbolic link, so it is compared by relative names.
        previous = {
            (root / path, content)
            for folder, root in zip(folders, roots, strict=True)
            for path, content in known.previous.get((kind, folder), set())
            | known.previous.get((kind, root), set())
        }
        if answer == "waive":  # That covers only new files, in a folder that has never had an exclusion.
            open_roots = {*roots} - {root for root, _ in known.exclusions}
            earlier = {path for path, _ in previous}
            confirmed |= {file for root in open_roots for file in files[root] if file[0] not in earlier}
        allowed = confirmed if is_behind else confirmed | previous if known.has_excluded else everything
        known.allowed |= allowed
        known.withdrawn -= {content for path, content in everything if str(path) in listed}
        if pattern:
            self._exclude(roots[0], pattern, everything)
        self.suffer(fault)
        try:
            self.owner.follow(id := self._id_of(method, folders[0]))
        except Refused:
            return
        self._note_links(method, dict(zip(folders, roots, strict=True)), id, allowed)

    def _ask(self, method: str, answer: str, params: dict) -> list[str] | None:
        """Returns the files that the owner confirmed, or None if the request was not accepted."""
        self._is_asking = True
        try:
            self.owner.call(method, **params)
            return []
        except Refused as refusal:
            require(code := code_in(refusal), f"a valid request was refused: {refusal}")
            if answer == "decline":
                self.has_withdrawn = refusal.reason == "withdrawn"
                return None
            # A restored home may hear of a newer edition while its owner reads the question.
            is_first = "confirm" not in params
            require(is_first or "newer edition" in str(refusal), f"an answer was refused: {refusal}")
            require(code != params.get("confirm"), f"a question has come back: {refusal}")
            tally["questions confirmed"] += 1
            return self._ask(method, answer, params | {"confirm": code}) or files_in_question(str(refusal))
        finally:
            self._is_asking = False

    def _exclude(self, root: Path, pattern: str, requested: set[File]) -> None:
        known = self.known
        known.has_excluded = True
        known.exclusions.add((root, pattern))
        kept = {content for path, content in requested if not self._is_excluded(path, known.exclusions)}
        hit = {entry for entry in known.given_out if self._is_excluded(entry[1][0], {(root, pattern)})}
        known.given_out -= hit
        for files in known.linked.values():
            files -= {(path.relative_to(folder), content) for folder, (path, content) in hit}
        # The daemon also spares content whose other copy has been edited since, without a change of size.
        kept |= {
            content for folder, (path, content) in known.given_out if any(path == one for one, _ in requested)
        }
        known.withdrawn |= {content for _, (_, content) in hit} - kept

    def _note_links(self, method: str, roots: dict[Path, Path], id: str, allowed: set[File]) -> None:
        known, shown = self.known, self.owner.call("show", id=id)
        if method == "publish":
            known.previous = {key: files for key, files in known.previous.items() if key[0] != "publish"}
            known.edition = self.newest_edition = self.owner.client.choices.published_edition.pointer
        manifests = {str(seeding.manifest.uri): seeding.manifest for seeding in self.seedings()}
        for given in shown["collections"] if method == "publish" else [shown]:
            root = roots[folder := Path(given["path"])]
            require(given["link"] in manifests, f"a link is dead: {folder} has just been given out")
            files = {(Path(name), content) for name, content in listing(manifests[given["link"]]).items()}
            for path, content in files:
                require((root / path, content) in allowed, f"a file is leaked unconfirmed: {root / path}")
                known.given_out.add((root, (root / path, content)))
            known.previous |= {(kind, place): files for kind in {method, "share"} for place in (folder, root)}
            known.linked.setdefault(folder, set()).update(files)
            tally["confirmed links checked"] += 1

    def _id_of(self, method: str, folder: Path) -> str:
        return self.transfers()[method, str(folder) if method == "share" else ""]["id"]

    @staticmethod
    def _files(root: Path) -> set[File]:
        return {(root / name, identity(content)) for name, content in read_tree(root).items()}

    @staticmethod
    def _is_excluded(path: Path, exclusions: set[tuple[Path, str]]) -> bool:
        return any(
            path.is_relative_to(root) and matches(path.relative_to(root).as_posix(), [pattern])
            for root, pattern in exclusions
        )
