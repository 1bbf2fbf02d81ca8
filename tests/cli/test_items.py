"""Single items are described in the page, and found at a terminal, from Python and by keyboard."""

import pytest
from playwright.sync_api import expect

from lanternfish.api import Lanternfish
from tests.cli.browser import button, click, look, page, picture, visit  # noqa: F401
from tests.cli.conftest import salted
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
    typed = "--set", photos / "IMG_0043.png", "title", "A gull"
    catalogue = archivist.ask("catalogue", "publish", photos, "--title=Harbour", *typed)["link"]
    click(page, "Publish")
    expect(button(page, "Import descriptions…")).to_be_enabled()
    page.locator("input[type=file]").set_input_files(sheet)
    expect(page.locator("#altered")).to_contain_text("2 described files")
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
