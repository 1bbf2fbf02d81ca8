"""Previews show a large picture soon on a slow line, say nothing more, and go wherever their files go."""

import base64
import io
import shutil
import sys

import pytest
from PIL import Image

from lab import MBIT, Weather
from lab.rigs.daemon import SimulatedDaemon
from lab.rigs.documents import scan
from lab.world import World
from lanternfish.archive import previews
from lanternfish.archive.previews import SHAPES, make_previews
from lanternfish.client.tasks import previews as previewing
from lanternfish.daemon.reading_room import NotOffered, ReadingRoom
from lanternfish.manifest import ManifestFile
from tests.model.describing import given_out
from tests.store.rig import put


def publish(owner, files, **terms):
    done = owner.agree("publish", paths=[str(put(owner.folder / "maps", files))], title="Harbour", **terms)
    return {"catalogue": done["link"], "link": owner.call("show", id=done["id"])["collections"][0]["link"]}


def opened(url):
    return Image.open(io.BytesIO(base64.b64decode(url.partition(",")[2])))


def previewed_at(daemon):
    seedings = [one for one in daemon.client.user_node._seedings.values() if one.manifest.name == "previews"]
    return {file.path[-1] for one in seedings if not one.closed for file in one.manifest.files}


@pytest.mark.parametrize("kind", ["JPEG", "PNG", "TIFF", "WEBP", "JPEG2000"])
def test_a_preview_is_upright_and_has_nothing_but_pixels(kind):
    (exif := Image.Exif()).update({0x0112: 6, 0x013B: "Zoe Adler"})
    made = make_previews(scan(1, kind=kind, exif=exif, comment=b"Zoe Adler", quality=95) + bytes(1_000_000))
    assert made.keys() == SHAPES.keys()
    for preview in made.values():
        picture = Image.open(io.BytesIO(preview))
        assert b"Adler" not in preview and not picture.getexif()
        assert (picture.width < picture.height) == (kind != "JPEG2000")  # That format has no orientation.
    assert make_previews(b"Not a picture" * 10_000) == {}


@pytest.mark.slow
def test_at_512_kbit_a_screen_of_thumbnails_takes_15_s_and_a_50_mb_map_20_s(tmp_path):
    world = World(1, Weather(rtt=(0.05, 0.15)), relays=12, authorities=1)
    owner = SimulatedDaemon(world, tmp_path / "owner")
    files = {f"photo {n:02}.jpg": scan(n, kind="JPEG", quality=95) for n in range(36)}
    named = publish(owner, files | {"sheet.tif": scan(99, (4700, 3550))})
    for name, kind, indices, limit_s in ("a", "thumbnail", range(36), 15), ("b", "large", [36], 20):
        reader = SimulatedDaemon(world, tmp_path / name, down=0.512 * MBIT)
        reader.stream("update_catalogues", links=[named["catalogue"]])
        began = world.sim.now
        assert reader.call("look", patience=30, **named)["total_bytes"] > 50e6
        pictures = [opened(reader.call("picture", index=index, kind=kind, **named)) for index in indices]
        print(f"{kind}: {world.sim.now - began:.1f} s, {pictures[0].size}")
        assert (
            world.sim.now - began < limit_s and pictures[0].width >= {"thumbnail": 200, "large": 2048}[kind]
        )
        reader.kill()
    owner.kill()


def test_they_go_with_a_takedown_at_the_publisher_a_mirror_and_a_gateway(world, owner, reader, tmp_path):
    named = publish(owner, {"faces.tif": scan(1), "quay.tif": scan(2), "tiny.png": b"x"})
    mirror, asked = SimulatedDaemon(world, tmp_path / "mirror"), named | {"index": 0, "kind": "large"}
    mirror.do("mirror", link=named["catalogue"], to=str(mirror.folder / "copies"))
    world.sim.run(30)
    assert previewed_at(owner) == previewed_at(mirror) == {"faces.tif.jpg", "quay.tif.jpg"}
    assert opened(owner.call("picture", **asked)).size == (700, 500)
    assert not owner.client.one_shot_tasks  # The publisher has looked nothing up.
    owner.kill()
    reader.stream("update_catalogues", links=[named["catalogue"]])
    rooms = [(one, ReadingRoom(one.api, one.client)) for one in (reader, mirror)]
    for daemon, room in rooms:
        assert opened(daemon.run(room.answer("picture", asked))).size == (700, 500)
        assert daemon.run(room.answer("picture", asked | {"index": 2})) is None

    owner.start()
    world.sim.run_until(lambda: previewed_at(owner), 60)
    owner.call("exclude", path=str(owner.folder / "maps"), exclude=["faces.tif"])
    assert not previewed_at(owner)
    world.sim.run_until(lambda: not previewed_at(mirror), 120)
    world.sim.run(30)
    for daemon, room in rooms:
        with pytest.raises(NotOffered):
            daemon.run(room.answer("picture", asked))
    owner.agree("publish", keep=True)
    world.sim.run_until(lambda: [*mirror.folder.rglob("thumbnail/quay.tif.jpg")], 120)
    assert previewed_at(owner) == previewed_at(mirror) == {"quay.tif.jpg"}
    assert not [*mirror.folder.rglob("faces.tif.jpg")] and len([*owner.home.glob("previews/*")]) == 1

    [copy] = (
        one.parent
        for one in mirror.folder.glob("copies/*/maps/quay.tif")
        if not (one.parent / "faces.tif").exists()
    )
    mirror.call("exclude", path=str(copy), exclude=["quay.tif"])
    world.sim.run(1)
    assert not previewed_at(mirror)
    mirror.kill()


@pytest.mark.parametrize("limit", [(previewing, "MAX_PREVIEWING_S", -1), (previews, "MIN_FREE_BYTES", 1e30)])
def test_an_edition_does_without_those_that_it_cannot_make_and_the_next_makes_them(owner, monkeypatch, limit):
    with monkeypatch.context() as patch:
        patch.setattr(*limit)
        named = publish(owner, {"quay.tif": scan(1)})
    assert "have no preview yet" in owner.call("list")["transfers"][0]["notice"]
    assert owner.call("picture", index=0, kind="thumbnail", **named) is None
    for damage in (
        (lambda path: None),
        (lambda path: path.write_bytes(b"")),
        (lambda path: shutil.rmtree(path.parent)),
    ):
        for path in [*owner.home.glob("previews/*")]:
            damage(path)
        owner.agree("publish", keep=True)
        owner.sim.run(1)
        assert len(given_out(owner.client.user_node._seedings.values(), "previews")) == 2


def test_a_picture_that_kills_its_decoder_twice_is_passed_over(tmp_path, monkeypatch):
    (tmp_path / "previews").mkdir()
    cache, file = previews.PreviewCache(tmp_path), ManifestFile(("a.tif",), 1, bytes(32))
    monkeypatch.setattr(previews, "make_previews", sys.exit)
    for _ in range(2):
        assert cache.lacking([file]) == [file]
        with pytest.raises(SystemExit):
            cache.add(file, b"x")
    cache.add(file, b"x")
    assert cache.parts_of(file) == {}
