"""Open bugs that a real browser shows. Once one is fixed, its test joins those of its part of the page."""

import pytest
from playwright.sync_api import expect

from tests.cli.browser import click, open_link, page, pdf, visit  # noqa: F401
from tests.cli.test_scans_and_recordings import scan
from tests.open_bugs import open_bug

# ruff: noqa: F811

pytestmark = pytest.mark.slow

REDS_OF_A_ROW = (
    "c => [...c.getContext('2d').getImageData(0, 9, c.width, 1).data].filter((_, at) => at % 4 == 0)"
)
JAPANESE_FONT = (
    "/Subtype/Type0/BaseFont/HeiseiMin-W3/Encoding/UniJIS-UCS2-H/DescendantFonts[<</Type/Font"
    "/Subtype/CIDFontType0/BaseFont/HeiseiMin-W3/CIDSystemInfo<</Registry(Adobe)/Ordering(Japan1)"
    "/Supplement 2>>/FontDescriptor<</Type/FontDescriptor/FontName/HeiseiMin-W3/Flags 6>>>>]"
)


@open_bug("sound_tiffs_are_shown_as_garbage")
def test_a_grey_scan_with_jpeg_compression_is_shown(page, reader, archivist):
    visit(page, reader)
    open_link(page, archivist.offer("scans", {"grey.tif": scan("TIFF", "L", compression="jpeg")}))
    click(page, "View grey.tif")
    reds = page.get_by_role("img", name="grey.tif", exact=True).evaluate(REDS_OF_A_ROW)
    assert max(reds[:480]) < 10 and min(reds[520:]) > 245


@pytest.mark.parametrize(
    ("document", "words"),
    [
        pytest.param(
            pdf("".join(f"\\000{letter}" for letter in "harbour"), font=JAPANESE_FONT),
            "harbour",
            marks=open_bug("japanese_pdf_loses_its_text"),
            id="a Japanese font",
        ),
        # In this font's standard encoding, that character is a curly apostrophe.
        pytest.param(pdf("It's late"), "It's", marks=open_bug("faults_of_the_page"), id="an apostrophe"),
    ],
)
def test_a_pdfs_words_are_found(page, reader, archivist, document, words):
    visit(page, reader)
    open_link(page, archivist.offer("books", {"book.pdf": document}))
    click(page, "Read book.pdf")
    page.get_by_label("Find in this document").fill(words)
    click(page, "Find the next")
    expect(answer := page.locator("#found")).to_contain_text("ound")
    assert "Not found" not in answer.inner_text()
