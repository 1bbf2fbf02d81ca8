"""The page's controls work by pointer and by keyboard, and its links lead back to where they were made."""

import os

import pytest
from PIL import Image
from playwright.sync_api import expect

from lab.rigs.documents import book
from lanternfish.daemon.remote import DaemonClient
from lanternfish.runtime import Home
from tests.cli import tiffs
from tests.cli.browser import (
    allow_clipboard,
    button,
    click,
    look,
    open_link,
    page,  # noqa: F401
    recording,
    visit,
    wait_until_played,
)
from tests.store.rig import put

# ruff: noqa: F811

pytestmark = pytest.mark.slow


@pytest.fixture
def two_downloads(page, reader, archivist):
    visit(page, reader, "--download-limit=0.1Mbit")
    for name in "maps", "tapes":
        link = archivist.offer(name, {"content": os.urandom(5_000_000)})
        DaemonClient(Home(reader.home)).call("get", link=link, to=str(reader.folder / "downloads"))
        reader.transfer(name=name)
    click(page, "My collections")
    return page.locator("#transfers li")


def test_a_click_on_put_first_or_put_last_moves_the_row(page, two_downloads):
    for place, order in ("first", ["maps", "tapes"]), ("last", ["tapes", "maps"]):
        box = button(two_downloads.filter(has_text="maps"), f"Put {place}").bounding_box()
        page.mouse.click(box["x"] + box["width"] / 2, box["y"] + box["height"] / 2)
        expect(two_downloads.locator("h2")).to_have_text(order)
    look(page, "two-downloads")


def test_the_focus_follows_a_row_that_is_moved(two_downloads):
    for place, index in ("first", 0), ("last", 1), ("first", 0):
        (control := button(two_downloads.filter(has_text="maps"), f"Put {place}")).press("Enter")
        expect(two_downloads.nth(index)).to_contain_text("maps")
        expect(control).to_be_focused()


def test_the_focus_stays_nearby_when_its_button_goes(page, reader, archivist):
    visit(page, reader)
    open_link(page, archivist.offer("tapes", {"tape.wav": recording(300)}))
    click(page, "Play tape.wav")
    wait_until_played(page, 0.1)
    for name, then in ("Download all", "Settings"), ("Stop", "Library"):
        button(page, name).press("Enter")
        expect(button(page, name)).to_have_count(0)
        assert page.evaluate("document.activeElement.matches('main, main *')"), name
        click(page, then)


def test_a_limit_may_have_a_decimal_comma_and_a_doubtful_one_is_refused(page, reader):
    visit(page, reader)
    click(page, "Settings")
    field = page.get_by_label("Download speed")
    for typed in "1,5", "1,500", "9" * 20, "2 fast", "0":
        field.select_text()
        page.keyboard.insert_text(typed)
        field.press("Tab")
        expect(page.get_by_text("has been saved" if typed == "1,5" else "Type a number from")).to_be_visible()
        assert reader.ask("list")["download_limit"] == 1.5 * 125_000


def test_a_copied_link_opens_a_pdf_a_scan_and_a_recording_where_it_was_made(page, reader, archivist):
    def copied():
        button(page.locator("#viewer"), "Copy this file\u2019s link").click()
        expect(button(page, "Copied")).to_be_visible()
        return page.evaluate("navigator.clipboard.readText()")

    scan = tiffs.saved("L", save_all=True, append_images=[Image.new("L", (50, 50))])
    files = {"book.pdf": book(9, 100), "scan.tif": scan, "tape.wav": recording(400)}
    archivist.daemon()
    archivist.ask("catalogue", "publish", put(archivist.folder / "box", files), "--title", "Harbour")
    allow_clipboard(page)
    visit(page, reader)
    open_link(page, archivist.ask("catalogue", "browse")["lasting_link"])

    click(page, "Read book.pdf")
    box, frame = page.get_by_label("Page", exact=True), page.frame_locator("#stage iframe")
    links = []
    for number in 5, 2:
        box.fill(str(number))
        box.press("Enter")
        expect(frame.get_by_text(f"Page {number} of the book")).to_be_in_viewport()
        links.append(copied())
    open_link(page, links[0])
    expect(frame.get_by_text("Page 5 of the book")).to_be_in_viewport()

    click(page, "View scan.tif")
    click(page, "Next page")
    link = copied()
    click(page, "Previous page")
    open_link(page, link)
    expect(page.locator("#stage canvas")).to_have_attribute("width", "50")

    click(page, "Play tape.wav")
    wait_until_played(page, 0.1)
    page.locator("audio").evaluate("audio => audio.currentTime = 200")
    wait_until_played(page, 201)
    link = copied()
    page.locator("audio").evaluate("audio => audio.currentTime = 0")
    open_link(page, link)
    wait_until_played(page, 200)  # From its start, that would take longer than the test waits.


def test_a_lasting_link_that_is_wrapped_inside_its_names_opens_its_file(page, reader, archivist):
    archivist.daemon()
    folder = put(archivist.folder / "Odd scans", {"first notes.txt": b"Side A"})
    archivist.ask("catalogue", "publish", folder, "--title", "Harbour")
    link = archivist.ask("catalogue", "browse")["lasting_link"]
    visit(page, reader)
    open_link(page, link.replace("scans", "sc\nans") + "/first%20notes.txt")
    expect(page.locator("#stage pre")).to_have_text("Side A")
