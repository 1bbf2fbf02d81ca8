"""A keeper who mirrors two catalogues into one folder, while their publishers revise, lose files or leave."""

from hypothesis import strategies as st
from hypothesis.stateful import precondition, rule

from lanternfish.store import LOCAL_DISK
from lanternfish.store.hashes import load_cached_hashes, update_cached_hashes
from tests.model.base import Scene, faults, is_on_show, pick, picks, require, tally
from tests.model.files import LARGE, SMALL, block_hashes, read_tree

PUBLISHERS = ["harbour", "union"]  # their first editions list the same collection
NAME = "songs"
AMPLE, TOO_SMALL = 50_000_000, 1000

publishers = st.sampled_from(PUBLISHERS)


class Mirroring(Scene):
    def __init__(self) -> None:
        super().__init__()
        self.mirror_folder = self.disk / "mirror"
        sizes = {"song.wav": LARGE, "words.txt": SMALL}
        self.first_edition = {path: self.files.content(path, size) for path, size in sizes.items()}
        self.catalogues: dict[str, str] = {}  # links, by publisher
        self.subscriptions: set[str] = set()
        self.has_had_a_limit = False

    # The keeper's requests.

    @rule(publisher=publishers, disk=st.sampled_from([AMPLE, TOO_SMALL, None]), fault=faults)
    def mirror(self, publisher, disk, fault):
        link = self._catalogue(publisher)
        if self.ask("mirror", fault, link=link, to=str(self.mirror_folder), disk=disk, public=True):
            self.paused["mirror", link] = False
            self.has_had_a_limit |= disk is not None
            self._note_what_others_have()
            self.suffer(fault)
            self.sim.run(1)
            self.wait_until(lambda: self.transfers().get(("mirror", link), {}).get("state") == "seeding", 10)

    @rule(publisher=publishers, fault=faults)
    def subscribe_or_unsubscribe(self, publisher, fault):
        link = self._catalogue(publisher)
        method = "unsubscribe" if link in self.subscriptions else "subscribe"
        if self.ask(method, fault, may_refuse=("mirror", link) in self.paused, link=link):
            self.subscriptions ^= {link}
            self.suffer(fault)
            if method == "unsubscribe" and not self.database_is_damaged:
                require(link not in self._followed(), "a choice is lost: a catalogue is still followed")

    @precondition(lambda self: self._mirrored_files())
    @rule(which=picks, how=st.sampled_from(["add", "rewrite", "same size", "rot"]))
    def work_in_the_mirror(self, which, how):
        path = self.mirror_folder / pick(self._mirrored_files(), which)
        with self.by_hand():
            if how == "rot":
                self.files.rot(path)
            else:
                size = path.stat().st_size if how == "same size" else SMALL + 1
                target = path.with_name("mine.txt") if how == "add" else path
                self.files.write(target, self.files.content("my work", size))

    @precondition(lambda self: self._mirrored_files())
    @rule(which=picks, restore=st.sampled_from([None, "all"]), fault=faults)
    def verify_a_mirrored_copy(self, which, restore, fault):
        place = pick(self._mirrored_files(), which).split("/")[0]
        self.inspect(self.mirror_folder / place / NAME, fault, restore=restore)

    # The publishers.

    @precondition(lambda self: self.catalogues)
    @rule(which=picks, how=st.sampled_from(["add", "rewrite", "twin"]))
    def a_publisher_revises(self, which, how):
        publisher = pick(self.catalogues, which)
        folder = self.root / publisher / NAME
        if how == "twin":
            tally["hostile editions"] += 1
            self.files.write(folder / "song.wav", block_hashes(self.first_edition["song.wav"]))
        else:
            path = "words.txt" if how == "rewrite" else "more.txt"
            self.files.write(folder / path, self.files.content(path))
        self._after_a_loss()
        self._publish(publisher)

    @precondition(lambda self: self.catalogues)
    @rule(which=picks, rot=st.booleans())
    def a_publisher_loses_a_file(self, which, rot):
        """The publisher's daemon goes on offering the collection."""
        path = self.root / (publisher := pick(self.catalogues, which)) / NAME / "words.txt"
        if rot and path.exists():
            self.files.rot(path)
            # The model's rot is a write, which would be asked about. Real rot leaves the change time alone.
            record = LOCAL_DISK, self.neighbours[publisher].home / "hashes", path.parent
            unnoticed = load_cached_hashes(*record)[path.name]._replace(
                identity=LOCAL_DISK.inode_and_ctime(path)
            )
            update_cached_hashes(*record, {path.name: unnoticed})
        else:
            path.unlink(missing_ok=True)
        self._after_a_loss()

    @precondition(lambda self: self.catalogues)
    @rule(which=picks)
    def a_publisher_leaves_or_returns(self, which):
        publisher = pick(self.catalogues, which)
        if publisher in self.away:
            self.neighbour(publisher)
            self._note_what_others_have()
        else:
            self.neighbours[publisher].kill()
            self.away.add(publisher)
            self._after_a_loss()

    # The invariants.

    def visible_choices(self) -> dict:
        mirrored = {link for kind, link in self.paused if kind == "mirror"}  # a mirror follows by itself
        return super().visible_choices() | {"followed": self._followed() - mirrored}

    def check_choices(self, listed) -> None:
        super().check_choices(listed)
        if self.subscriptions:
            require(self.subscriptions <= self._followed(), "a choice is lost: a catalogue is not followed")

    # Helpers.

    def _followed(self) -> set[str]:
        return {catalogue["link"] for catalogue in self.owner.call("catalogues") if not catalogue["yours"]}

    def _mirrored_files(self) -> list[str]:
        return [path for path in read_tree(self.mirror_folder) if f"/{NAME}/" in path and is_on_show(path)]

    def _catalogue(self, publisher: str) -> str:
        if publisher not in self.catalogues:
            for path, content in self.first_edition.items():
                self.files.write(self.root / publisher / NAME / path, content)
            self._publish(publisher)
        return self.catalogues[publisher]

    def _publish(self, publisher: str) -> None:
        daemon, folder = self.neighbour(publisher), self.root / publisher / NAME
        self.catalogues.setdefault(publisher, "")
        self._note_what_others_have()
        published = daemon.agree("publish", paths=[str(folder)], title=publisher, public=True)
        self.catalogues[publisher] = published["link"]

    def _note_what_others_have(self) -> None:
        """Only a mirror with a limit may delete, and only what a running publisher has on its disk."""
        present = self.catalogues.keys() - self.away if self.has_had_a_limit else []
        self.may_be_dropped = {
            content for publisher in present for content in read_tree(self.root / publisher / NAME).values()
        }

    def _after_a_loss(self) -> None:
        """A mirror that was served a file a moment before its publisher lost it cannot be blamed."""
        self.sim.run(1)
        self.check_nothing_is_lost()
        self._note_what_others_have()
