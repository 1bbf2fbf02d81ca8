"""In a real browser: what viewing costs, scans and thumbnails, long PDFs, and listening at length."""

import io
import os

import pytest
from PIL import Image
from playwright.sync_api import expect

from lab.rigs.documents import book
from tests.cli.browser import (
    PHONE_WIDTH,
    button,
    click,
    look,
    open_link,
    page,  # noqa: F401
    picture,
    recording,
    traffic,
    visit,
    wait_until_played,
)

# ruff: noqa: F811

pytestmark = pytest.mark.slow

# The red of two pixels, one in each half of a canvas.
HALVES = "c => [1, 3].map(n => c.getContext('2d').getImageData(n * c.width / 4, 9, 1, 1).data[0])"


def scan(kind, mode, size=(1001, 600), **options):
    """Encodes a picture whose left half is black, and whose right half is white."""
    image = Image.new("L", size, 255)
    image.paste(0, (0, 0, size[0] // 2, size[1]))
    image = image.convert("I").point(lambda one: one * 257) if mode == "I;16" else image
    with io.BytesIO() as file:
        image.convert(mode).save(file, kind, **options)
        return file.getvalue()


@pytest.mark.cores(3)
def test_a_photo_and_some_seconds_of_sound_cost_little_more_than_themselves(page, reader, archivist):
    photos = {
        name: picture("teal") + os.urandom(size) for name, size in [("a.png", 700_000), ("b.png", 9 << 20)]
    }
    visit(page, reader)
    open_link(page, archivist.offer("album", photos | {"tape.wav": recording(3000)}))
    expect(button(page, "View a.png")).to_be_visible()
    before = traffic(reader)
    click(page, "View a.png")
    expect(page.get_by_alt_text("a.png")).to_have_js_property("complete", True)
    assert traffic(reader) - before < 1.5 * 700_000 + 1_000_000
    click(page, "Play tape.wav")
    wait_until_played(page, 4)
    assert traffic(reader) - before < 14_000_000  # The browser itself reads 3 MB ahead.


def test_at_the_monthly_limit_the_page_says_so_and_leads_to_its_own_setting(page, reader, archivist):
    visit(page, reader)
    link = archivist.offer("films", {"film.bin": os.urandom(6_000_000), "notes.txt": b"Side A"})
    click(page, "Settings")
    page.get_by_label("Download speed").fill("8")
    page.get_by_label("Data each month").fill("0.001")
    open_link(page, link)
    click(page, "Download all")
    expect(page.locator("#limit")).to_contain_text("You have used all of this month")
    expect(page.locator("#why")).to_contain_text("data is used up")
    assert "--monthly" not in page.content()
    look(page, "monthly-limit")
    click(page, "Open Settings")
    page.get_by_label("Data each month").fill("1")
    expect(page.locator("#limit")).to_have_count(0)
    page.go_back()
    expect(page.locator("#state")).to_have_text("Downloaded")


def test_tiff_and_jpeg_2000_are_shown_and_broken_ones_are_refused(page, reader, archivist):
    tiffs = [
        ("1", "group4"),
        ("1", "group3"),
        ("L", "tiff_lzw"),
        ("RGB", "tiff_adobe_deflate"),
        ("RGB", "jpeg"),
    ]
    tiffs += ("YCbCr", "jpeg"), ("CMYK", "packbits"), ("P", "raw"), ("I;16", "raw")
    files = {f"{mode} {how}.tif": scan("TIFF", mode, compression=how) for mode, how in tiffs}
    files |= {f"{mode}.jp2": scan("JPEG2000", mode) for mode in ("L", "RGB", "RGBA", "I;16")}
    files["bare.j2k"] = scan("JPEG2000", "RGB", (9001, 64), no_jp2=True)
    others = {
        "pages.tiff": scan("TIFF", "L", save_all=True, append_images=[Image.new("L", (50, 50), 99)]),
        "cut.jp2": files["L.jp2"][:60],
        "huge.tif": scan("TIFF", "L", (257, 257)).replace(b"\x01\x01\0\0", b"\xff\xff\0\0"),
        "markup.tif": b"<script>alert(1)</script>",
    }
    visit(page, reader)
    open_link(page, archivist.offer("scans", files | others))
    for name in files:
        click(page, f"View {name}")
        assert page.get_by_role("img", name=name, exact=True).evaluate(HALVES) == pytest.approx(
            [0, 255], abs=9
        ), name
    click(page, "View pages.tiff")
    click(page, "Next page")
    expect(page.locator("#stage canvas")).to_have_attribute("width", "50")
    assert page.locator("#stage canvas").evaluate(HALVES) == [99, 99]
    look(page, "scan")
    for name in "cut.jp2", "huge.tif", "markup.tif":
        click(page, f"View {name}")
        expect(page.get_by_text("This file could not be shown")).to_be_visible()
    [decoder] = page.main_frame.child_frames
    assert decoder.evaluate("fetch('en.json').then(() => 'loaded', () => origin)") == "null"
    page.surprises[:] = [one for one in page.surprises if "en.json" not in str(one)]


def test_thumbnails_are_made_only_on_screen_and_large_ones_only_when_asked(page, reader, archivist):
    kinds = [("png", "PNG"), ("tif", "TIFF"), ("jp2", "JPEG2000"), ("jpg", "JPEG")]
    small = [(ending, picture("olive", kind, (600, 500))) for ending, kind in kinds]
    files = {f"{n:02}.{ending}": content for n, (ending, content) in enumerate(small * 10, 1)}
    visit(page, reader)
    page.set_viewport_size({"width": PHONE_WIDTH, "height": 700})
    open_link(page, archivist.offer("album", files | {"00.png": picture("navy") + os.urandom(3_000_000)}))
    asked = set()
    page.on("request", lambda one: "/content/" in one.url and asked.add(int(one.url.rpartition("/")[2])))
    page.get_by_label("Show thumbnails").check()
    for name in "01.png", "02.tif", "03.jp2", "04.jpg", "40.jpg":
        button(page, f"View {name}").scroll_into_view_if_needed()
        expect(button(page, f"View {name}").locator("canvas")).to_have_attribute("width", "240")
        assert button(page, f"View {name}").locator("canvas").evaluate(HALVES) == pytest.approx(
            [128, 128], abs=9
        )
    assert not asked & {0, *range(14, 28)}
    expect(page.get_by_text("needs the whole file, of 3 MB")).to_be_visible()
    click(page, "Fetch large pictures too")
    button(page, "View 00.png").scroll_into_view_if_needed()
    expect(button(page, "View 00.png").locator("canvas")).to_be_visible()
    look(page, "thumbnails")


@pytest.mark.cores(3)
def test_a_long_pdf_is_read_by_ranges_with_a_page_box_zoom_search_and_the_keyboard(page, reader, archivist):
    visit(page, reader)
    open_link(page, archivist.offer("books", {"book.pdf": book(1000, 40_000)}))
    frame, box = page.frame_locator("#stage iframe"), page.get_by_label("Page", exact=True)

    def expect_page(number):
        expect(box).to_have_value(str(number))
        expect(frame.get_by_text(f"Page {number} of the book")).to_be_in_viewport()

    click(page, "Read book.pdf")
    expect_page(1)
    for key, number in ("ArrowRight", 2), ("End", 1000), ("ArrowLeft", 999), ("Home", 1):
        page.keyboard.press(key)
        expect_page(number)
    for key in "PageDown", "Home":
        page.keyboard.press(key)
    page.wait_for_timeout(500)  # An animation would have ended by now.
    expect_page(1)
    page.keyboard.press("PageDown")
    expect(frame.get_by_text("Page 1 of the book")).not_to_be_in_viewport()
    box.fill("500")
    box.press("Enter")
    expect_page(500)
    line = frame.get_by_text("Page 500 of the book")
    width = line.bounding_box()["width"]
    page.keyboard.press("+")
    reader.wait_for(lambda: (line.bounding_box() or {"width": 0})["width"] > 1.4 * width)
    expect_page(500)
    click(page, "Zoom out")
    line.click()
    page.keyboard.press("Control+f")
    expect(page.get_by_label("Find in this document")).to_be_focused()
    page.keyboard.type("7 OF the\n")
    expect_page(507)
    page.keyboard.press("Enter")
    expect_page(517)
    expect(frame.locator(".current")).to_have_text("Page 517 of the book")
    click(page, "Find the previous")
    expect_page(507)
    look(page, "book")
    assert traffic(reader) < 10_000_000  # The book has 40 MB.
    frame.get_by_text("Page 507 of the book").click()
    page.keyboard.press("Escape")
    expect(page.locator("#viewer")).to_have_count(0)
    click(page, "Read book.pdf")
    expect_page(507)


@pytest.mark.cores(3)
def test_searching_a_whole_pdf_costs_little_more_than_the_file(page, reader, archivist):
    visit(page, reader)
    open_link(page, archivist.offer("books", {"book.pdf": (content := book(200, 40_000))}))
    expect(button(page, "Read book.pdf")).to_be_visible()
    before = traffic(reader)
    click(page, "Read book.pdf")
    page.get_by_label("Find in this document").fill("lighthouse")
    click(page, "Find the next")
    expect(page.locator("#found")).to_contain_text("Not found")
    assert traffic(reader) - before < 1.5 * len(content) + 1_000_000


def test_a_recording_plays_on_while_one_browses_keeps_its_place_and_leads_to_the_next(
    page, reader, archivist
):
    files = {f"side {n}.wav": recording(300) for n in (1, 2, 10)} | {"notes.txt": b"Side A"}
    visit(page, reader)
    open_link(page, archivist.offer("tapes", files))
    audio, bar = page.locator("audio"), page.locator("#playing")
    click(page, "Play side 1.wav")
    wait_until_played(page, 0.2)
    audio.evaluate("audio => audio.currentTime = 200")
    wait_until_played(page, 200)
    expect(bar).to_be_hidden()
    click(page, "Read notes.txt")
    look(page, "playing")
    click(page, "Settings")
    then = audio.evaluate("audio => audio.currentTime")
    page.wait_for_function("then => document.querySelector('#playing audio').currentTime > then", arg=then)
    click(page, "side 1.wav")
    wait_until_played(page, then)
    click(page, "Close")
    expect(audio).to_have_count(0)
    page.reload()
    click(page, "Play side 1.wav")
    wait_until_played(page, 201)  # From its start, that would take longer than the test waits.
    audio.evaluate("audio => audio.currentTime = 299.5")
    expect(page.locator("#viewer h2")).to_have_text("side 2.wav")
    wait_until_played(page, 0.2)
    click(page, "Library")
    audio.evaluate("audio => audio.currentTime = 299.5")
    expect(bar).to_contain_text("side 10")
    click(page, "Stop")
    expect(audio).to_have_count(0)
