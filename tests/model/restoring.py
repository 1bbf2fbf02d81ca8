"""An archivist who excludes files on a failing disk, and restores the home in many ways."""

import contextlib
import errno
import shutil
from unittest.mock import patch

from hypothesis import strategies as st
from hypothesis.stateful import precondition, rule

from lanternfish import system
from lanternfish.runtime import Refused
from tests.client.restoring import as_if_never_copied, copy_of, put_back
from tests.model.base import Scene, pick, picks, require, tally
from tests.model.confirming import restore_and_confirm
from tests.model.sharing import listing

FOLDERS = ["voices", "maps"]
NAMES = ["names.csv", "notes.txt", "tape.wav"]
WAYS = ["afresh", "over the home", "database", "snapshot", "new disk"]


class Restoring(Scene):
    """No restore gives out an excluded file, and one beside the record stops no other link."""

    def __init__(self) -> None:
        super().__init__()
        self.excluded: dict[str, set[str]] = {folder: set() for folder in FOLDERS}
        self.backups: list[dict[str, set[str]]] = []  # What was excluded at the time of each.
        self.has_lost_its_record = False
        self.last_links: dict[str, str] = {}
        self.known_links: dict[str, str] = {}  # The last links, as far as the home knows.
        self.links_in_backups: list[dict[str, str]] = []
        for folder in FOLDERS:
            for name in "index", *NAMES:
                self.files.write(self.disk / folder / name, self.files.content(f"{folder}/{name}"))
            self._share(folder)
        self.back_up_the_home()

    @rule(folder=st.sampled_from(FOLDERS), name=st.sampled_from(NAMES), lacks_inodes=st.booleans())
    def exclude_a_file(self, folder, name, lacks_inodes):
        full = OSError(errno.ENOSPC, "full")
        with (
            patch.object(system, "create_owner_only_file", side_effect=full)
            if lacks_inodes
            else contextlib.nullcontext()
        ):
            self.owner.call("exclude", path=str(self.disk / folder), exclude=[name])
        self.excluded[folder].add(name)

    @rule(folder=st.sampled_from(FOLDERS))
    def a_script_shares(self, folder):
        try:
            self._share(folder, all_new_files=True)
        except Refused as refusal:
            if self.has_lost_its_record:
                return
            # A home that lacks the last link has nothing to compare the files with, so it has to ask.
            must_ask = self.known_links[folder] != self.last_links[folder] and refusal.reason == "question"
            require(must_ask, f"a valid request was refused: {refusal}")
            self._share(folder, confirm=refusal.code)

    def _share(self, folder, **params):
        link = self.owner.do("share", path=str(self.disk / folder), public=True, **params)["link"]
        self.last_links[folder] = self.known_links[folder] = link

    @precondition(lambda self: len(self.backups) < 4)
    @rule()
    def back_up_the_home(self):
        self.kill_and_start(lambda: copy_of(self.owner.home, self.root / f"backup{len(self.backups)}"))
        self.links_in_backups.append(dict(self.known_links))
        self.backups.append(
            {folder: {*names} for folder, names in self.excluded.items() if folder in self._settled()}
        )

    @rule(which=picks, way=st.sampled_from(WAYS))
    def restore_the_home(self, which, way):
        def restore():
            backup, home = self.root / f"backup{number}", self.owner.home
            if way == "database":
                shutil.copy(backup / "library.db", home)
            else:
                (copy_of if way == "over the home" else put_back)(backup, home)
            if way == "snapshot":
                as_if_never_copied(home)
            for record in home.parent.glob(".lanternfish-*") if way == "new disk" else ():
                record.unlink()

        number = pick(range(len(self.backups)), which)
        if way == "snapshot" and self.has_lost_its_record:
            return  # The old disk's snapshots went with it.
        self.has_lost_its_record |= way == "new disk"
        restore_and_confirm(self, restore)
        self.known_links = dict(self.links_in_backups[number])
        tally[f"homes restored: {way}"] += 1
        if not self.has_lost_its_record:
            untouched = {
                folder for folder, names in self.backups[number].items() if names == self.excluded[folder]
            }
            require(
                self.wait_until(lambda: untouched <= self._served()), f"a link is dead: one of {untouched}"
            )

    def _served(self) -> set[str]:
        return {seeding.manifest.name for seeding in self.seedings()}

    def _settled(self) -> set[str]:
        self.sim.run(1)
        return self._served()

    def seedings(self) -> list:
        """An unconfirmed home has no node, and `restore_and_confirm` sees that it sends nothing."""
        return super().seedings() if self.owner.client.is_connected else []

    def check_choices(self, listed) -> None:
        require(len(listed) == len(FOLDERS), f"a choice is lost: only {[*listed]} is listed")

    def check_nothing_is_leaked(self) -> None:
        for seeding in self.seedings():
            leaked = self.excluded[seeding.manifest.name] & listing(seeding.manifest).keys()
            require(not leaked, f"a file is leaked: {leaked}")
