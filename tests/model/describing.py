"""An archivist who describes single files, and takes some of them down."""

import io

from hypothesis import strategies as st
from hypothesis.stateful import rule
from PIL import Image

from lanternfish.archive.file_descriptions import COMPANION_NAME, decode_part
from lanternfish.archive.previews import PREVIEWS_FOLDER
from tests.model.base import Scene, require

FILES = [f"{box}/{name}" for box in ("box-1", "box-2") for name in ("tape.wav", "diary.txt", "face.bmp")]
PICTURES = [name for name in FILES if name.endswith(".bmp")]

files = st.sampled_from(FILES)


def given_out(seedings, companion=COMPANION_NAME):
    """Returns the parts of the companions of that name among these seedings, as a peer would get them."""
    parts = {}
    for seeding in (one for one in seedings if one.manifest.name == companion and not one.closed):
        for piece in range(seeding.manifest.piece_count):
            for span, content in seeding.manifest.unpack_parcel(piece, seeding.source.read_piece(piece)):
                key = seeding, span.file
                parts[key] = parts.get(key, b"") + content
    return [*parts.values()]


def titles_given_out(seedings):
    return {about.title for part in given_out(seedings) for about in decode_part(part).values()}


class Describing(Scene):
    """A description or a preview is as private as its file. A description lasts until it is changed."""

    def __init__(self) -> None:
        super().__init__()
        self.titles: dict[str, str] = {}
        self.excluded: set[str] = set()
        for name in *FILES, "box-1/label", "box-2/label":
            self.files.write(self.disk / name, self.files.content(name))
        for number, name in enumerate(PICTURES):
            Image.new("L", (200, 200), 200 * number).save(picture := io.BytesIO(), "BMP")
            self.files.write(self.disk / name, picture.getvalue())
        self._publish(paths=[str(self.disk / "box-1"), str(self.disk / "box-2")])

    @rule(file=files, by_spreadsheet=st.booleans())
    def describe(self, file, by_spreadsheet):
        self.titles[file] = title = f"{file} at step {self.steps}"
        if by_spreadsheet:
            self._publish(keep=True, csv=f"folder,file,title\n{file.replace('/', ',')},{title}")
        else:
            self._publish(keep=True, descriptions={str(self.disk / file): {"title": title}})

    @rule(file=files)
    def clear(self, file):
        self.titles.pop(file, None)
        self._publish(keep=True, descriptions={str(self.disk / file): {"title": ""}})

    @rule(file=files)
    def exclude(self, file):
        box, name = file.split("/")
        self.ask("exclude", path=str(self.disk / box), exclude=[name])
        self.excluded.add(file)

    @rule()
    def publish_again(self):
        self._publish(keep=True)

    def would_confirm(self, listed_files: list[str]) -> bool:
        return True

    def check_nothing_is_leaked(self) -> None:
        leaked = {title for title in titles_given_out(self.seedings()) if title.split()[0] in self.excluded}
        require(not leaked, f"a file is leaked: by its description, {leaked}")
        for part in given_out(self.seedings(), PREVIEWS_FOLDER):
            name = PICTURES[Image.open(io.BytesIO(part)).getpixel((0, 0))[0] > 100]
            require(name not in self.excluded, f"a file is leaked: by its preview, {name}")

    def _publish(self, **params) -> None:
        self.ask("publish", title="Harbour", public=True, **params)
        self.paused["publish", ""] = False
        self.owner.follow(self.transfers()["publish", ""]["id"])
        wrong = titles_given_out(self.seedings()) ^ {
            self.titles[one] for one in self.titles.keys() - self.excluded
        }
        require(not wrong, f"a choice is lost: {wrong}")
