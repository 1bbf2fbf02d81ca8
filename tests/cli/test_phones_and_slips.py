"""The page on a phone, in a hurry, and after a slip such as a deleted file or a spent allowance."""

import os
import re

import pytest
from playwright.sync_api import expect

from lanternfish.daemon.remote import DaemonClient
from lanternfish.runtime import Home
from tests.cli.browser import (
    PHONE_WIDTH,
    button,
    click,
    look,
    open_link,
    page,  # noqa: F401
    picture,
    visit,
)
from tests.cli.conftest import salted
from tests.store.rig import put

# ruff: noqa: F811

pytestmark = pytest.mark.slow


def publish(archivist, *folders):
    titles = [word for one in folders for word in ("--set", one, "title", f"Harbour {one.name}")]
    return archivist.agree("catalogue", "publish", *folders, *titles, "--title=Harbour")["link"]


def expect_on_screen_with_the_focus(page, name):
    expect(page.locator("#viewer h2")).to_have_text(name)
    expect(page.locator("#viewer h2")).to_be_in_viewport()
    expect(page.locator("#viewer")).to_be_focused()


def test_a_reader_on_a_phone_opens_saves_deletes_and_runs_out_of_data(page, archivist, reader):
    photos = {f"quay {n}.png": salted(picture("teal")) for n in range(30)} | {"cover.png": picture("red")}
    photos["quay 28.png"] += os.urandom(1_000_000)  # The lowest monthly limit.
    photos["quay 3.png"] += os.urandom(300_000)  # It shares no piece with the others.
    folders = put(archivist.folder / "photos", photos), put(archivist.folder / "maps", {"a": os.urandom(8)})
    archivist.daemon()
    catalogue = publish(archivist, *folders)
    page.set_viewport_size({"width": PHONE_WIDTH, "height": 500})
    visit(page, reader)
    open_link(page, catalogue)
    for _ in "first", "again":
        page.get_by_role("searchbox").fill("quay 12")
        click(page, "View quay 12.png")
        expect(page.locator(".description .cover")).to_be_attached()
        expect_on_screen_with_the_focus(page, "quay 12.png")
        page.go_back()
    page.get_by_role("searchbox").fill(reader.ask("catalogue", "search", "quay")["link"])
    expect(page.get_by_text("No collection matches")).to_have_count(0)
    click(page, "Open this link")
    for name in "quay 28.png", "quay 29.png":
        click(page, f"View {name}")
        expect_on_screen_with_the_focus(page, name)
        click(page, "Download this file")
        expect(button(page, "Download this file")).to_have_count(0)
    reader.wait_for(lambda: len(reader.has("downloads/photos")) == 2)

    expect(page.locator("#state")).to_have_text("Partly downloaded")
    (saved := reader.folder / "downloads/photos/quay 29.png").unlink()
    click(page, "Download this file")
    reader.wait_for(saved.exists)

    put(folders[0], {"later.txt": b"More"})
    publish(archivist, *folders)
    reader.ask("catalogue", "update")
    expect(page.locator("#newer")).to_be_visible()
    click(page, "My collections")
    click(page, "Harbour photos")
    expect(page.locator("#newer")).to_be_visible()
    expect(page.get_by_role("heading", level=1)).to_have_text("Harbour photos")

    DaemonClient(Home(reader.home)).call("configure", monthly_limit=1_000_000)
    expect(page.locator("#limit")).to_be_visible()
    click(page, "View quay 3.png")
    expect(page.locator("#stage")).to_contain_text("this month\u2019s data is used up")
    click(page, "Library")
    click(page, "Harbour maps")
    click(page, "Download all")
    expect(page.locator("#why")).to_contain_text("This month\u2019s data is used up")


def test_every_damaged_collection_is_shown_and_a_count_has_its_age(page, archivist):
    folders = [put(archivist.folder / name, {f"{name}.txt": os.urandom(8)}) for name in ("maps", "tapes")]
    visit(page, archivist)
    publish(archivist, *folders)
    click(page, "Publish")
    click(page, "Checks and copies")
    expect(page.locator("#counted")).to_have_text(re.compile(r"counted [4-9] seconds ago"))
    click(page, "Count again")
    expect(page.locator("#counted")).to_have_text(re.compile(r"counted [1-3] seconds? ago"))
    for folder in folders:
        (folder / f"{folder.name}.txt").write_bytes(b"Edited")
    click(page, "Check and repair")
    expect(button(page, "I made these changes")).to_have_count(2)
    look(page, "two-damaged")
    assert all(name in archivist.run("list").stdout for name in ("maps.txt", "tapes.txt"))
    button(page.get_by_role("group", name=str(folders[1])), "I made these changes").click()
    expect(page.locator("#unsound")).to_have_text("maps.txt")
    expect(button(page, "I made these changes")).to_have_count(1)
