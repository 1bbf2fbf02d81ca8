"""The archivist of `withdrawing`, whose files find their way back, and whose requests overlap or err."""

import contextlib
import io
import shutil

from hypothesis import strategies as st
from hypothesis.stateful import precondition, rule
from PIL import Image

from lab.rigs.daemon import SimulatedDaemon
from lanternfish.archive.previews import PREVIEWS_FOLDER
from lanternfish.daemon.reading_room import ReadingRoom
from lanternfish.runtime import Refused
from tests.model.base import pick, picks, require
from tests.model.files import read_tree
from tests.model.withdrawing import INDEX, MAX_COLLECTIONS, PRIVATE, Withdrawing, kills


class Returning(Withdrawing):
    """Every way of withdrawing is as good as any other, whenever it is asked for."""

    # The scene `withdrawing` has these. They take minutes, and would crowd the others out.
    a_keeper_goes_away = a_keeper_returns = add_a_collection_and_stall = None
    a_script_publishes_from_a_new_computer = stop_giving_out_hidden_files = None

    def _has_room(self) -> bool:
        return len([*self.top.iterdir()]) < 2 * MAX_COLLECTIONS

    def _whole(self) -> list[str]:
        """The listed collections that have a private file, and would have another without it."""
        return sorted({*self._listed_with(INDEX)} & {*self._listed_with(PRIVATE)})

    @precondition(lambda self: len(self.listed) > 1)
    @rule(which=picks, is_asked=st.booleans(), fault=kills)
    def drop_a_collection_and_rename_it(self, which, is_asked, fault):
        self.left_out.add(name := pick(self.listed, which))
        rest = [str(self.top / other) for other in self.listed if other != name]
        with self._takedown(name, self._links_of(name), fault):
            self._answer(self.owner, paths=rest, drop_unnamed=not is_asked, public=True)
        self.left_out.add(other := f"{name} (embargoed)")
        (self.top / name).rename(self.disk / "aside")
        # No pattern of the home's matches the new names, so nothing else makes the script ask.
        for number, content in enumerate(sorted({*read_tree(self.disk / "aside").values()} - self.kept_out)):
            self.files.write(self.top / other / f"scan {number}", content)
        self._run_the_nightly_script()
        with self.by_hand():
            shutil.rmtree(self.top / other, ignore_errors=True)
        (self.disk / "aside").rename(self.top / name)

    @precondition(lambda self: self._whole())
    @rule(which=picks, new_name=st.sampled_from([PRIVATE, "list"]), fault=kills)
    def end_an_edition_whose_file_comes_back(self, which, new_name, fault):
        folder = self.top / (name := pick(self._whole(), which))
        content, old = (folder / PRIVATE).read_bytes(), self.listed[name]
        with self.by_hand():
            (folder / PRIVATE).unlink()
        self._publish(True)
        self._read_the_edition(lambda listed: listed.get(name, old) != old)
        with self._takedown(name, {old}, fault):
            self._publish(True, end_editions=[old])
        before = self.listed[name]
        self.files.write(folder / new_name, content)
        self._run_the_nightly_script()
        require(self.listed[name] == before, "a file is leaked: a script has listed what was taken down")
        with self.by_hand():
            (folder / new_name).unlink()

    @precondition(lambda self: self._has_room())
    @rule()
    def exclude_a_file_while_its_edition_is_pending(self):
        self._write(name := f"box {self.steps}", INDEX, PRIVATE)
        terms = {"keep": True, "paths": [str(self.top / name)], "public": True}
        question = self.owner.call("preview_edition", **terms)["question"]
        self.owner.machine.job_seconds, usual = 1, self.owner.machine.job_seconds
        id = self.owner.call("publish", **terms, confirm=question and question["code"])["id"]
        self.owner.call("pause", id=id)
        self.owner.machine.job_seconds = usual
        with contextlib.suppress(Refused):
            self.owner.call("publish", keep=True, exclude=[str(self.top / name / PRIVATE)], public=True)
        self._keep_out(name, PRIVATE)
        self.owner.call("resume", id=id)
        self._read_the_edition(lambda listed: name in listed)

    @precondition(lambda self: len(self.listed) > 1)
    @rule()
    def give_a_pattern_that_matches_everything(self):
        self._publish(True)  # `keep` then has all that is listed, and nothing else.
        self._read_the_edition(lambda listed: True)
        before = dict(self.listed)
        with contextlib.suppress(Refused):
            self.owner.call("publish", keep=True, exclude=["*"], public=True)
        self.sim.run(10)
        self._read_the_edition(lambda listed: True)
        require(self.listed == before, "a request that was refused as a mistake has taken something down")

    @precondition(lambda self: self._whole() and self._has_room())
    @rule(which=picks)
    def exclude_a_file_that_is_also_a_highlight(self, which):
        """The copy may stop or stay, but it must not stay unmentioned."""
        private = self.top / (name := pick(self._whole(), which)) / PRIVATE
        self._write(other := f"highlights {self.steps}", INDEX)
        self.files.write(copy := self.top / other / "best", private.read_bytes())
        self._publish(True, paths=[str(self.top / other)])
        self._read_the_edition(lambda listed: other in listed)
        self._publish(True, exclude=[str(private)])
        said = self.transfers()["publish", ""]["notice"] or ""
        require(str(copy) in said, "a file is leaked: a takedown has not named the copy that stays")
        # The owner follows the advice.
        self._publish(True, exclude=[str(copy)])
        links = self._keep_out(name, PRIVATE)
        self.listed.pop(other)
        self.spared -= self._links_of(other)
        with self._takedown(name, links, None):
            pass

    @precondition(lambda self: self._has_room())
    @rule(how=st.sampled_from(["deleted", "redacted"]))
    def a_published_picture_is_altered_by_hand(self, how):
        Image.new("L", (200, 200), self.steps).save(picture := io.BytesIO(), "BMP")
        self._write(name := f"photos {self.steps}", "label")
        self.files.write(path := self.top / name / f"face {self.steps}.bmp", picture.getvalue())
        self._publish(True, paths=[str(path.parent)])
        self._read_the_edition(lambda listed: name in listed)
        self._check_keeper("mirror")
        require(self.wait_until(lambda: self._has_preview(path.name)), "a link is dead: there is no preview")
        with self.by_hand():
            path.unlink() if how == "deleted" else self.files.write(path, bytes(100))
        self.sim.run(20)
        require(not self._has_preview(path.name), f"a file is leaked: a {how} picture keeps its preview")
        with self.by_hand():
            self.files.write(path, picture.getvalue())

    @precondition(lambda self: self._whole() and self._has_room())
    @rule(which=picks)
    def a_cleaned_copy_takes_over_a_seeded_collections_name(self, which):
        name = pick(self._whole(), which)
        self.the_follower_seeds(sorted(self.listed).index(name))
        self.follower.kill()  # It never sees the edition in between.
        self.left_out.add(name)
        with self._takedown(name, self._links_of(name), None):
            self._publish(True, without=[str(self.top / name)])
        self._write(heir := f"{name} {self.steps}", INDEX)
        self._publish(True, paths=[path := str(self.top / heir)], lasting_names={path: name})
        self._read_the_edition(lambda listed: heir in listed)
        self.follower.start()
        self.the_follower_updates()

    @precondition(lambda self: self._has_room() and not self.seeded)
    @rule()
    def the_follower_seeds_a_link_before_it_has_the_edition(self):
        self.the_follower_updates()
        self._write(name := f"box {self.steps}", INDEX, PRIVATE)
        self._publish(True, paths=[str(self.top / name)])
        self._read_the_edition(lambda listed: name in listed)
        self.follower.do(
            "get", link=(link := self.listed[name]), to=str(self._shelf(link)), seed=True, public=True
        )
        self.seeded.add(link)
        self.the_follower_updates()
        self.exclude_a_file(sorted(self._listed_with(PRIVATE)).index(name), "publish", None)
        self.the_follower_updates()

    @precondition(lambda self: self.listed and not self.seeded and not self.allowed)
    @rule()
    def another_computer_takes_everything_down_for_a_while(self):
        """The publisher is a gateway too. Afterwards its owner confirms the folders there again."""

        def offered() -> list[str]:
            return [one["name"] for one in self.owner.run(room.answer("search", {}))["collections"]]

        self._publish(True)
        self._read_the_edition(lambda listed: True)
        room, before = ReadingRoom(self.owner.api, self.owner.client), dict(self.listed)
        laptop = SimulatedDaemon(self.world, self.root / f"laptop {self.steps}")
        shutil.copy(self.owner.home / "catalogue.key", laptop.home)
        laptop.stream("update_catalogues", links=[self.catalogue])
        self.files.write(laptop.folder / "own" / INDEX, self.files.content("the laptop's own"))
        self._answer(laptop, paths=[str(laptop.folder / "own")], title="Harbour", public=True)
        self.wait_until(lambda: self.owner.client.choices.outdating_version, 700)
        self.sim.run(30)
        require(before.keys().isdisjoint(offered()), "a file is leaked: by a former publisher's gateway")
        laptop.kill()
        self._publish(True)
        self.kill_and_start()
        self._read_the_edition(lambda listed: listed == before)

    def _run_the_nightly_script(self) -> None:
        with contextlib.suppress(Refused):
            self.owner.do("publish", subfolders=[str(self.top)], public=True, all_new_files=True)
        self._read_the_edition(lambda listed: True)

    def _links_of(self, name: str) -> set[str]:
        return {link for link, one in self.links.items() if one.name == name}

    def _has_preview(self, picture: str) -> bool:
        """Whether a peer could get any piece of it from the publisher."""
        for seeding in (one for one in self.seedings() if one.manifest.name == PREVIEWS_FOLDER):
            if (index := seeding.manifest.find_file(f"thumbnail/{picture}.jpg")) is not None:
                held = seeding._piece_reader.held >> seeding._piece_reader.parts
                return any(held >> at & 1 for at in seeding.manifest.pieces_of_file(index))
        return False
