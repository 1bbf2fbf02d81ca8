"""In a real browser, a PDF shows the right page with all its text, and costs only what is read."""

import os

import pytest
from playwright.sync_api import expect

from lab.rigs.documents import document, stream
from tests.cli.browser import click, open_link, page, pdf, visit  # noqa: F401

# ruff: noqa: F811

pytestmark = pytest.mark.slow

CATALOG = b"<</Type/Catalog/Pages 2 0 R>>"
HAS_INK = "c => c.getContext('2d').getImageData(0, 0, c.width, c.height).data.some(value => value < 128)"
RED_IN_THE_MIDDLE = "c => c.getContext('2d').getImageData(c.width / 2, c.height / 2, 1, 1).data[0]"


@pytest.fixture
def read(page, reader, archivist):
    """Opens a PDF, and returns a list to which the size of each fetched range is added."""

    def read(content):
        fetched = []
        visit(page, reader)
        page.on(
            "response",
            lambda one: "/content/" in one.url and fetched.append(int(one.headers["content-length"])),
        )
        open_link(page, archivist.offer("books", {"book.pdf": content}))
        click(page, "Read book.pdf")
        return fetched

    return read


def turn_to(page, typed):
    """Returns the page's sheet, once it is drawn."""
    page.get_by_label("Page", exact=True).fill(str(typed))
    page.keyboard.press("Enter")
    sheet = page.frame_locator("#stage iframe").locator(f"[data-number='{str(typed).replace(',', '')}']")
    expect(sheet.locator("canvas")).to_be_in_viewport()
    return sheet


def search(page, words):
    page.get_by_label("Find in this document").fill(words)
    click(page, "Find the next")
    return page.locator("#found", has_text="found").inner_text()


def composite_font(encoding, ordering):
    return (
        f"/Subtype/Type0/BaseFont/Mincho/Encoding/{encoding}/DescendantFonts[<</Type/Font/BaseFont/Mincho"
        f"/Subtype/CIDFontType0/CIDSystemInfo<</Registry(Adobe)/Ordering({ordering})/Supplement 2>>"
        "/FontDescriptor<</Type/FontDescriptor/FontName/Mincho/Flags 6>>>>]"
    )


@pytest.mark.parametrize(
    ("words", "codec", "encoding", "ordering"),
    [
        ("港の会議録", "utf-16-be", "UniJIS-UCS2-H", "Japan1"),
        ("港の会議録", "shift-jis", "90ms-RKSJ-H", "Japan1"),
        ("港口会议", "gbk", "GBK-EUC-H", "GB1"),
        ("항구", "euc-kr", "KSC-EUC-H", "Korea1"),
    ],
)
def test_east_asian_text_is_drawn_and_found(page, read, words, codec, encoding, ordering):
    text = "".join(f"\\{byte:03o}" for byte in f"{words} harbour".encode(codec))
    read(pdf(text, font=composite_font(encoding, ordering)))
    assert turn_to(page, 1).locator("canvas").evaluate(HAS_INK)
    assert search(page, words) == "Found on page 1."


def test_a_typed_apostrophe_finds_a_printed_one_and_escape_only_leaves_the_box(page, read):
    read(pdf("It's late"))  # In this font's standard encoding, that character is a curly apostrophe.
    assert search(page, "It's") == "Found on page 1."
    page.get_by_label("Find in this document").press("Escape")
    expect(page.locator("#found")).to_have_count(0)
    expect(page.locator("#stage iframe")).to_be_focused()


def test_a_password_is_given_as_the_reason(page, read):
    lock = f"/Encrypt<</Filter/Standard/V 1/R 2/P -4/O<{'1' * 64}>/U<{'2' * 64}>>>/ID[<33><33>]/Root"
    read(pdf("Secret").replace(b"/Root", lock.encode()))
    assert "has a password" in page.locator("#stage .notice").inner_text()


@pytest.mark.parametrize("form", [None, "", "/Resources 3 0 R"])
def test_pages_that_share_one_list_of_pictures_cost_only_their_own(page, read, form):
    """LibreOffice writes such a list. A page may draw its picture through a form, which uses the list too."""
    numbers = range(100)
    kids = " ".join(f"{7 + 4 * n} 0 R" for n in numbers)
    named = "".join(f"/Im{n} {4 + 4 * n} 0 R/Fm{n} {5 + 4 * n} 0 R" for n in numbers)
    objects = [
        CATALOG,
        f"<</Type/Pages/Count 100/Kids[{kids}]>>".encode(),
        f"<</XObject<<{named}>>>>".encode(),
    ]
    for n in numbers:
        grey = "/Subtype/Image/Width 600/Height 500/ColorSpace/DeviceGray/BitsPerComponent 8"
        objects += [
            stream(grey, bytes([n]) * 300_000),
            stream(f"/Subtype/Form/BBox[0 0 1 1]{form or ''}", f"/Im{n} Do".encode()),
            stream("", f"300 0 0 400 0 0 cm /{'Im' if form is None else 'Fm'}{n} Do".encode()),
            b"<</Type/Page/Parent 2 0 R/MediaBox[0 0 300 400]/Resources 3 0 R/Contents %d 0 R>>"
            % (6 + 4 * n),
        ]
    fetched = read(album := document(objects))
    for number in 1, 60:
        assert turn_to(page, number).locator("canvas").evaluate(RED_IN_THE_MIDDLE) == number - 1
    assert sum(fetched) < len(album) / 4


def numbered_pages(shape, filler_bytes=0, padding=""):
    """In `shape`, None is a page, and a list is a subtree. Each page shows its number."""
    objects, numbers = [CATALOG], []

    def add(node, parent):
        objects.append(b"")
        own, before = len(objects), len(numbers)
        if node is None:
            numbers.append(own)
            objects.append(stream("", f"BT /F 18 Tf 30 360 Td (Leaf {len(numbers)}) Tj ET".encode()))
            objects.append(stream("", os.urandom(filler_bytes)))
            font = "/Resources<</Font<</F<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>>>>>"
            entries = f"/Type/Page/MediaBox[0 0 300 400]/Contents {own + 1} 0 R{font}"
            entries += " " * (own % 10)  # As in most documents, the pages' dictionaries differ in length.
        else:
            kids = " ".join(add(kid, f"/Parent {own} 0 R") for kid in node)
            entries = f"/Type/Pages/Kids[{kids}{padding}]/Count {len(numbers) - before}"
        objects[own - 1] = f"<<{entries}{parent}>>".encode()
        return f"{own} 0 R"

    add(shape, "")
    return document(objects)


def uneven(run):
    """As many children as pages, but the pages in the middle are one place further on."""
    return [*[None] * run, [], *[None] * (2 * run), [None, None], *[None] * run]


@pytest.mark.parametrize(("run", "filler_bytes", "padding"), [(2, 0, 0), (2, 200_000, 500), (25, 200_000, 0)])
def test_an_empty_subtree_shifts_no_page(page, read, run, filler_bytes, padding):
    read(numbered_pages(uneven(run), filler_bytes, " " * padding))
    assert turn_to(page, 2 * run).inner_text() == f"Leaf {2 * run}"
    expect(page.locator("#unproved")).to_have_count(0)


def test_a_number_that_is_too_dear_to_prove_is_marked_until_the_reader_has_it_checked(page, read):
    read(numbered_pages(uneven(25), 200_000, " " * 500))
    turn_to(page, 1)
    expect(page.locator("#unproved")).to_have_count(0)
    turn_to(page, 50)
    expect(page.locator("#unproved")).to_be_in_viewport()
    click(page, "Check the number")
    sheet = page.frame_locator("#stage iframe").locator("[data-number='50']")
    expect(sheet).to_have_text("Leaf 50")
    expect(sheet.locator("canvas")).to_be_in_viewport()
    expect(page.locator("#unproved")).to_have_count(0)


def test_a_typed_number_replaces_one_that_changed_after_the_box_was_entered(page, read):
    read(numbered_pages([[None] * 10] * 3))
    box, frame = page.get_by_label("Page", exact=True), page.frame_locator("#stage iframe")
    turn_to(page, 1)
    expect(page.locator("#stage iframe")).to_be_focused()
    box.focus()
    frame.locator("[data-number='2']").evaluate("sheet => scrollTo(0, sheet.offsetTop)")
    expect(box).to_have_value("2")
    page.keyboard.type("7")
    assert box.input_value() == "7"


def test_every_page_of_a_very_long_document_is_reached_at_any_zoom(page, read):
    read(numbered_pages([[None] * 100] * 120))
    assert page.locator("#page + small").inner_text() == "of 12,000"
    assert turn_to(page, "11,100").inner_text() == "Leaf 11100"
    for _ in range(4):
        click(page, "Zoom in")
    for number in 12_000, 1, 9000:
        assert turn_to(page, number).inner_text() == f"Leaf {number}"
    body = page.frame_locator("#stage iframe").locator("body")
    last = int(body.locator(".page").last.get_attribute("data-number"))
    body.locator(".page").last.evaluate("sheet => scrollTo(0, sheet.offsetTop)")
    expect(page.get_by_label("Page", exact=True)).to_have_value(str(last))
    expect(body.locator(f"[data-number='{last}'] canvas")).to_be_in_viewport()
    expect(body.locator(f"[data-number='{last + 1}']")).to_be_attached()
