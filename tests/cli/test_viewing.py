"""A collection in a real browser: its tree of files, the viewer, choosing, and Back and Forward."""

import os
import re
import shutil

import pytest
from playwright.sync_api import expect

from tests.cli.browser import (
    TAPE_TIME,
    button,
    click,
    look,
    open_link,
    page,  # noqa: F401
    pdf,
    pick,
    picture,
    recording,
    visit,
    wait_until_ended,
    wait_until_played,
)
from tests.store.rig import put

# ruff: noqa: F811

pytestmark = pytest.mark.slow

# A test cannot tab onwards round the page, since Firefox's own controls lie on that way.
PRECEDES_THE_FOCUS = "node => document.activeElement.compareDocumentPosition(node) === 2"
HOSTILE_NAME = "<img src=x onerror=alert(1)>.html"


def tab_to(page, target):
    expect(target).to_be_visible()
    for _ in range(60):
        if target.evaluate("node => node === document.activeElement"):
            return
        page.keyboard.press("Shift+Tab" if target.evaluate(PRECEDES_THE_FOCUS) else "Tab")
    pytest.fail(f"the keyboard cannot reach {target}")


def press(page, role, name, key="Enter"):
    tab_to(page, page.get_by_role(role, name=name).last)
    page.keyboard.press(key)


def test_by_keyboard_alone_a_reader_chooses_files_and_seeks_in_a_recording(page, reader, archivist):
    files = {"tape.wav": recording(), "notes.txt": b"side A", HOSTILE_NAME: b"<b>", "drawing.svg": b"<svg>"}
    link = archivist.offer("talks", files)
    daemon = visit(page, reader, "--download-limit", "2Mbit")
    expect(page.get_by_text("Your library is empty")).to_be_visible()
    assert "#" not in page.url
    tab_to(page, page.get_by_label("Paste a link"))
    page.keyboard.insert_text(link[:-1])
    page.keyboard.press("Enter")
    expect(page.get_by_text("cut short or mistyped")).to_be_visible()
    look(page, "library-empty")
    page.keyboard.type(f"{link[-1]}\n")
    expect(page.get_by_text(HOSTILE_NAME)).to_be_visible()
    press(page, "button", "Select files")
    press(page, "checkbox", "All files", "Space")
    press(page, "checkbox", "notes.txt", "Space")
    press(page, "button", "Download 3 files")
    expect(page.locator("#state")).to_have_text("Downloading")
    press(page, "button", "Play tape.wav")
    wait_until_played(page, 0.2)
    page.locator("audio").evaluate(f"audio => audio.currentTime = {0.8 * TAPE_TIME}")
    wait_until_played(page, 0.8 * TAPE_TIME + 1)
    assert reader.transfer()["verified_bytes"] < 0.7 * 16000 * TAPE_TIME
    expect(page.locator("#figures")).to_contain_text(re.compile(r"\d+ (second|minute)s? left"))
    tab_to(page, page.get_by_text("Connection details"))
    page.keyboard.press("Enter")
    expect(page.locator("#pieces .all").first).to_be_visible()
    expect(page.locator("#circuits .circuit").first).to_be_attached()
    look(page, "downloading")
    press(page, "button", "Pause")
    expect(page.locator("#state")).to_have_text("Paused")
    press(page, "button", "Resume")
    expect(page.locator("#state")).to_have_text("Downloading")

    daemon.kill()
    wait_until_ended(page)
    expect(page.get_by_text("Lanternfish is not running")).to_be_visible()
    visit(page, reader)
    press(page, "button", "My collections")
    press(page, "button", "talks")
    expect(page.locator("#state")).to_have_text("Partly downloaded")
    expect(page.locator("#figures")).to_contain_text("3 of 4 files")
    expect(page.get_by_role("img", name="Received")).to_have_count(3)
    assert sorted(reader.has("downloads/talks")) == sorted([HOSTILE_NAME, "drawing.svg", "tape.wav"])
    press(page, "button", "Read notes.txt")
    press(page, "button", "Download this file")
    expect(page.locator("#state")).to_have_text("Downloaded")
    assert reader.has("downloads/talks") == files
    look(page, "downloaded")
    press(page, "button", "Remove…")
    look(page, "remove")
    press(page, "button", "Remove")
    expect(page.get_by_text("will be listed here")).to_be_visible()
    look(page, "transfers-empty")


def test_viewing_saves_nothing_and_keeps_the_selection_while_back_and_forward_work(page, reader, archivist):
    files = {
        "tape.wav": recording(20),
        "letters/letter 10.txt": "Caf\xe9".encode("cp1252"),
        "letters/letter 2.txt": "Dear Zo\xeb".encode(),
        "letters/letter 1.txt": "Dear Sir".encode("utf-16"),
        "letters/letter 11.txt": b"",
        "letters/letter 12.txt": "\u20ac".encode() * 400_000,
        "minutes.pdf": pdf("The strike is called"),
        "broken.pdf": b"%PDF-1.4 no",
        "pier.png": picture("teal"),
        "tables.xyz": b"?",
    }
    visit(page, reader)
    open_link(page, archivist.offer("papers", files))
    expect(page.locator("#files ul bdi")).to_have_text([f"letter {n}.txt" for n in (1, 2, 10, 11, 12)])
    click(page, "Select files")
    page.get_by_role("checkbox", name="letter 2.txt").check()
    look(page, "selecting")

    click(page, "Read letter 1.txt")
    expect(page.locator("#stage pre")).to_have_text("Dear Sir")
    look(page, "text")
    for text in "Dear Zo\xeb", "Caf\xe9", "", re.compile("^\u20ac{1000}"):
        click(page, "Next")
        expect(page.locator("#stage pre")).to_have_text(text)
    expect(page.get_by_text("Only the first 1 MB is shown")).to_be_visible()
    click(page, "Read minutes.pdf")
    expect(page.frame_locator("#stage iframe").get_by_text("The strike is called")).to_be_visible()
    look(page, "pdf")
    click(page, "Play tape.wav")
    wait_until_played(page, 0.2)
    click(page, "View pier.png")
    expect(page.get_by_alt_text("pier.png")).to_have_js_property("naturalWidth", 900)

    page.go_back()
    expect(page.locator("#stage audio")).to_be_visible()
    page.go_back()
    expect(page.frame_locator("#stage iframe").get_by_text("The strike is called")).to_be_visible()
    page.go_forward()
    page.go_forward()
    expect(page.get_by_alt_text("pier.png")).to_be_visible()
    click(page, "Read broken.pdf")
    expect(page.get_by_text("This file could not be shown")).to_be_visible()
    look(page, "broken")
    click(page, "Open tables.xyz")
    expect(page.get_by_text("This kind of file cannot be shown")).to_be_visible()
    click(page, "Settings")
    page.go_back()
    expect(button(page, "Download 1 file, 9 B")).to_be_enabled()

    assert reader.ask("list")["transfers"] == []
    assert not (reader.folder / "downloads").exists()
    assert re.fullmatch(r"http://127(\.\d+){3}:\d+/", page.url) and page.title() == "Lanternfish"
    click(page, "Download 1 file, 9 B")
    expect(page.locator("#state")).to_have_text("Partly downloaded")
    click(page, "View pier.png")
    expect(page.get_by_alt_text("pier.png")).to_have_js_property("naturalWidth", 900)
    page.reload()
    expect(page.get_by_alt_text("pier.png")).to_have_js_property("naturalWidth", 900)
    assert [*reader.has("downloads/papers")] == ["letters/letter 2.txt"]


def test_photos_are_paged_through_and_the_next_is_fetched_ahead(page, reader, archivist):
    files = {f"photo{n}.png": picture("teal") + os.urandom(300_000) for n in (1, 2, 10)} | {"photo1.txt": b""}
    visit(page, reader)
    open_link(page, archivist.offer("album", files))
    asked = []  # the manifest's order is photo1.png, photo1.txt, photo10.png, photo2.png
    page.on("request", lambda request: "/content/" in request.url and asked.append(request.url[-1]))
    with page.expect_request_finished(lambda request: request.url.endswith("/3")):
        press(page, "button", "View photo1.png")
    assert asked == ["0", "3"]
    press(page, "button", "Next")
    expect(page.get_by_alt_text("photo2.png")).to_be_visible()
    expect(page.get_by_text("2 of 3")).to_be_visible()
    look(page, "gallery")
    page.keyboard.press("ArrowRight")
    expect(page.get_by_alt_text("photo10.png")).to_have_js_property("naturalWidth", 900)
    expect(button(page, "Next")).to_be_disabled()
    assert asked == ["0", "3", "2"]
    photo = page.get_by_alt_text("photo10.png")
    fitted = photo.bounding_box()
    click(page, "Full screen")
    page.wait_for_function("() => document.fullscreenElement")
    click(page, "Zoom in")
    expect(button(page, "Fit")).to_be_in_viewport()
    assert photo.bounding_box()["width"] > 2 * fitted["width"]
    expect(button(page, "Previous")).to_be_in_viewport()
    page.go_back()
    expect(page.locator("#viewer")).to_have_count(0)
    assert not (reader.folder / "downloads").exists()


def test_fifty_thousand_files_make_a_few_hundred_rows(page, reader, archivist):
    (folder := archivist.folder / "census").mkdir()
    for number in range(1, 50_001):
        (folder / f"sheet {number}.txt").write_bytes(b"found" * (number == 31_416))
    visit(page, reader)
    open_link(page, archivist.start("share", folder).wait_for("sharing")["link"])
    rows = page.locator("#files li")
    expect(rows).to_have_count(200)
    page.get_by_role("button", name="sheet 31251.txt to sheet 31500.txt").click()
    expect(rows).to_have_count(450)
    click(page, "Read sheet 31416.txt")
    expect(page.locator("#stage pre")).to_have_text("found")
    click(page, "Select files")
    page.get_by_label("All files").check()
    expect(button(page, "Download 50,000 files, 5 B")).to_be_enabled()
    page.get_by_label("Find a file").fill("SHEET 4999")
    expect(rows).to_have_count(15)
    page.get_by_label("All that match").uncheck()
    expect(button(page, "Download 49,985 files, 5 B")).to_be_enabled()
    look(page, "many-files")


def publish(archivist, name, files):
    """Publishes a collection through the archivist's daemon, and returns the catalogue's link and its own."""
    link = archivist.agree("catalogue", "publish", put(archivist.folder / name, files), "--title=Harbour")[
        "link"
    ]
    return link, archivist.ask("catalogue", "browse")["link"]


def test_only_the_same_entry_of_a_catalogue_is_offered_as_an_update(page, reader, archivist):
    visit(page, reader)
    archivist.daemon()
    for number in range(2):
        catalogue, link = publish(archivist, "talks", {"notes.txt": f"edition {number}".encode()})
        reader.ask("catalogue", "subscribe", catalogue)
        if number:
            click(page, "Open the new edition")
            expect(page.get_by_text("You have an earlier edition")).to_be_visible()
        else:
            open_link(page, link)
        click(page, "Download all")
        if number:
            look(page, "clash")
            click(page, "Update my copy")
        expect(page.locator("#state")).to_have_text("Downloaded")
    open_link(page, archivist.offer("stranger/talks", {"theirs.txt": b"unrelated"}))
    expect(button(page, "Read theirs.txt")).to_be_visible()
    click(page, "Download all")
    expect(page.get_by_role("dialog")).to_contain_text("Choose another folder")
    expect(page.get_by_text(re.compile("earlier edition|Update my copy"))).to_have_count(0)
    pick(page, reader.folder / "other")
    expect(page.locator("#state")).to_have_text("Downloaded")
    assert reader.has("downloads/talks") == {"notes.txt": b"edition 1"}
    assert reader.has("other/talks") == {"theirs.txt": b"unrelated"}


def test_a_download_that_a_correction_has_stranded_goes_on_with_the_new_edition(page, reader, archivist):
    visit(page, reader, "--download-limit=4Mbit")
    archivist.daemon()
    files = {"tape.bin": os.urandom(8_000_000), "notes.txt": b"wrong"}
    catalogue, link = publish(archivist, "talks", files)
    reader.ask("catalogue", "subscribe", catalogue)
    open_link(page, link)
    click(page, "Download all")
    held = reader.transfer(verified_bytes=bool)["id"]
    reader.ask("pause", held)
    publish(archivist, "talks", {"notes.txt": b"right"})
    reader.ask("resume", held)
    expect(page.locator("#why")).to_contain_text("if somebody still has this edition")
    look(page, "stranded")
    click(page, "Check for a new edition")
    expect(page.locator("#newer")).to_contain_text("may never finish")
    expect(page.get_by_text("by itself")).to_have_count(0)
    assert "replaced this edition" in reader.run("list").stdout
    look(page, "replaced")
    click(page, "Open the new edition")
    expect(page.get_by_text("keeps what has arrived")).to_be_visible()
    click(page, "Download all")
    expect(page.locator("#state")).to_have_text("Downloaded")
    assert reader.has("downloads/talks") == files | {"notes.txt": b"right"}
    reader.wait_for(lambda: len(reader.overview()["transfers"]) == 1)


def test_a_download_whose_folder_was_deleted_is_still_viewed_and_can_be_fetched_anew(page, reader, archivist):
    visit(page, reader)
    open_link(page, archivist.offer("diary", files := {"monday.txt": b"Rain"}))
    click(page, "Download all")
    expect(page.locator("#state")).to_have_text("Downloaded")
    shutil.rmtree(reader.folder / "downloads/diary")
    expect(page.locator("#why")).to_contain_text("no longer at")
    click(page, "Read monday.txt")
    expect(page.locator("#stage pre")).to_have_text("Rain")
    expect(page.get_by_role("img", name="Received")).to_have_count(0)
    look(page, "away")
    click(page, "Download all")
    expect(page.locator("#state")).to_have_text("Downloaded")
    assert reader.has("downloads/diary") == files


def test_without_its_token_the_page_says_what_to_do(page, reader):
    page.goto(reader.daemon("--page").said("ready")[0]["page"].partition("#")[0])
    wait_until_ended(page)
    expect(page.get_by_role("alert")).to_contain_text("lanternfish open")
    look(page, "no-token")
