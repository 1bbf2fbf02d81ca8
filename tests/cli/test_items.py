"""Single items' descriptions and previews, in the page, at a gateway, at a terminal and from Python."""

import io
import os

import pytest
from PIL import Image
from playwright.sync_api import expect

from lab.rigs.documents import scan
from lanternfish.api import Lanternfish
from tests.cli.browser import button, click, look, page, picture, traffic, visit  # noqa: F401
from tests.cli.conftest import salted
from tests.cli.test_gateway import serve
from tests.store.rig import put

# ruff: noqa: F811

pytestmark = pytest.mark.slow

SHEET = """folder;file;title;creator;date;rights;description
photos;IMG_0042.png;The <b>strike</b>;Zo\xeb Adler;1974;CC BY 4.0;Pickets at dawn
"""


def test_a_described_file_is_found_through_every_interface(page, archivist, reader, network_file):
    photos = put(archivist.folder / "photos", {f"IMG_004{n}.png": salted(picture("teal")) for n in (2, 3)})
    (sheet := archivist.folder / "items.csv").write_text(SHEET)
    visit(page, archivist)
    typed = "--set", photos / "IMG_0043.png", "creator", "A private name"
    catalogue = archivist.ask("catalogue", "publish", photos, "--title=Harbour", *typed)["link"]
    click(page, "Publish")
    expect(button(page, "Import descriptions…")).to_be_enabled()
    page.locator("input[type=file]").set_input_files(sheet)
    expect(page.locator("#altered")).to_contain_text("2 described files")
    click(page, "Describe a file of photos")
    page.get_by_label("Its path in this collection").fill("IMG_0044.png")
    click(page, "Save")
    expect(page.get_by_role("dialog")).to_contain_text("has no file 'IMG_0044.png'")
    page.get_by_label("Its path in this collection").fill("IMG_0043.png")
    page.get_by_label("Title", exact=True).fill("A gull")
    page.get_by_label("Remove all that was said").check()
    click(page, "Save")
    click(page, "Publish the new edition")
    expect(page.get_by_text("Nothing has changed")).to_be_visible()
    archivist.transfer(state="seeding")

    reader.ask("catalogue", "subscribe", catalogue)
    found = reader.run("catalogue", "search", "zoe").stdout
    assert "File: IMG_0042.png  The <b>strike</b>; Zo\xeb Adler; 1974; CC BY 4.0\n" in found
    with Lanternfish(home=reader.home, network=network_file) as program:
        [gull] = program.search_files("gull")
        assert program.describe_files(gull.collection)[gull.path] == gull.about == {"title": "A gull"}
    assert reader.ask("files", gull.lasting_link)["about"] == gull.about

    visit(page, reader)
    page.get_by_role("searchbox").fill("pickets 1974")
    button(page, "View The <b>strike</b>").press("Enter")
    expect(page.locator("#caption")).to_contain_text("Pickets at dawn")
    expect(page.locator("#caption dd")).to_have_text(["Zo\xeb Adler", "1974", "CC BY 4.0", "IMG_0042.png"])
    look(page, "described-file")
    page.get_by_label("Find a file").fill("gull")
    expect(page.locator("#files bdi")).to_have_text(["A gullIMG_0043.png"])


def test_a_map_is_previewed_and_its_original_waits_to_be_asked_for(page, archivist, reader, network_file):
    sheets = {"north.tif": scan(os.urandom(8), (2000, 1500)), "south.tif": scan(os.urandom(8))}
    _, url = serve(reader, archivist, {"maps": sheets})
    for address in url, reader.ask("page")["url"]:
        page.goto(address)
        before = traffic(reader)
        click(page, "maps")
        page.get_by_label("Show thumbnails").check()
        expect(page.locator("#files canvas")).to_have_count(2)
        click(page, "View north.tif")
        expect(page.locator("#stage img")).to_have_js_property("naturalWidth", 2000)
        assert traffic(reader) - before < 3_000_000
    look(page, "preview")
    button(page, "Show the original (9 MB)").press("Enter")
    expect(page.locator("#stage canvas")).to_be_visible()
    click(page, "Next")
    expect(button(page, "Show the original (1.1 MB)")).to_be_visible()

    listed = reader.ask("catalogue", "browse")
    assert reader.ask("files", listed["previews"]["companion"])["path"] == "thumbnail/south.tif.jpg"
    thumbnails = set()
    for person in reader, archivist:
        with Lanternfish(home=person.home, network=network_file) as program:
            thumbnails.add(program.preview(listed["link"], "north.tif"))
            assert program.preview(listed["link"], "west.tif") is None
    assert [Image.open(io.BytesIO(one)).format for one in thumbnails] == ["JPEG"]
