"""The page shows a TIFF as an independent decoder reads it, or says that it cannot."""

import base64
import io

import numpy
import pytest
from PIL import Image
from playwright.sync_api import expect

from tests.cli import tiffs
from tests.cli.browser import button, click, open_link, page, visit  # noqa: F401

# ruff: noqa: F811

pytestmark = pytest.mark.slow


def view_each(page, reader, archivist, kinds):
    """Yields each kind's name and bytes, with the picture that is shown, or the words in its place."""
    kinds = {f"{number}.tif": kind for number, kind in enumerate(kinds)}
    visit(page, reader)
    open_link(page, archivist.offer("scans", {name: content for name, (_, content) in kinds.items()}))
    for name, (kind, content) in kinds.items():
        page.get_by_label(f"View {name}", exact=True).click()
        stage = page.locator(f'#viewer[aria-label="{name}"] #stage').locator("canvas, .notice")
        shown = stage.evaluate("one => one.toDataURL?.() ?? one.innerText")
        png = shown.partition("base64,")[2]
        yield kind, content, Image.open(io.BytesIO(base64.b64decode(png))) if png else shown


def on_grey(image):
    if image.mode.startswith("I;16"):  # Pillow's own conversion would clip these samples.
        image = Image.fromarray((numpy.asarray(image) >> 8).astype("u1"))
    image = image.convert("RGBA")
    return numpy.asarray(Image.alpha_composite(Image.new("RGBA", image.size, "grey"), image), int)


def is_alike(kind, content, shown):
    if isinstance(shown, str):
        return False
    ours, theirs = on_grey(shown), on_grey(Image.open(io.BytesIO(content)))
    if ours.shape != theirs.shape:
        return False
    # JPEG leaves it to each decoder how it rounds, and how it enlarges subsampled colours.
    errors = abs(ours - theirs)
    return (
        errors.mean() < 2
        if "subsampled" in kind
        else errors.max() <= (4 if "jpeg" in kind else 1 + (kind == "premultiplied"))
    )


@pytest.mark.parametrize("third", range(3))
def test_each_kind_that_is_shown_has_the_pixels_that_pillow_reads(page, reader, archivist, third):
    seen = view_each(page, reader, archivist, [*tiffs.shown_kinds()][third::3])
    assert [kind for kind, content, shown in seen if not is_alike(kind, content, shown)] == []


@pytest.mark.parametrize(
    ("kinds", "words"),
    [(tiffs.refused_kinds, "This kind of TIFF cannot"), (tiffs.damaged_kinds, "could not be shown")],
)
def test_other_kinds_and_damaged_files_get_a_notice(page, reader, archivist, kinds, words):
    seen = view_each(page, reader, archivist, kinds())
    assert [kind for kind, _, shown in seen if words not in str(shown)] == []


def test_a_fax_is_as_high_as_its_paper(page, reader, archivist):
    fax = tiffs.saved("1", compression="group3", dpi=(200, 100))
    [(_, _, shown)] = view_each(page, reader, archivist, [("fax", fax)])
    assert shown.size == (tiffs.SIZE[0], 2 * tiffs.SIZE[1])


def test_a_page_that_cannot_be_shown_hides_no_other_and_the_last_keeps_the_focus(page, reader, archivist):
    pages = tiffs.saved("LAB", save_all=True, append_images=[Image.new("L", (50, 50))])
    [(_, _, shown)] = view_each(page, reader, archivist, [("pages", pages)])
    assert "cannot be shown" in shown
    button(page, "Next page").press("Enter")
    expect(page.locator("#stage canvas")).to_have_attribute("width", "50")
    expect(button(page, "Next page")).to_be_disabled()
    expect(button(page, "Next page")).to_be_focused()
