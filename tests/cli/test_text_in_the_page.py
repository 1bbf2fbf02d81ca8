"""People's files and letters in a real browser: nothing is garbled without a word."""

import pytest
from playwright.sync_api import expect

from tests.cli.browser import click, look, open_link, page, visit  # noqa: F401
from tests.store.rig import put

# ruff: noqa: F811

pytestmark = pytest.mark.slow


def test_a_spreadsheet_is_imported_as_it_was_written_or_refused_by_name(page, archivist):
    def import_in(encoding):
        content = "folder;title\r\nletters;Łódź\r\n".encode(encoding)
        table = {"name": "a.csv", "mimeType": "text/csv", "buffer": content}
        page.locator("input[type=file]").set_input_files(table)

    visit(page, archivist)
    archivist.ask("catalogue", "publish", put(archivist.folder / "letters", {"a": b"a"}), "--title", "Boxes")
    click(page, "Publish")
    expect(page.get_by_text("1 unchanged collection")).to_be_visible()
    import_in("cp1250")
    expect(page.get_by_text("a.csv is not a CSV file in UTF-8")).to_be_visible()
    expect(page.locator("#altered h3")).to_have_count(0)
    import_in("utf-16")
    expect(page.locator("#altered h3")).to_contain_text("Łódź")


def test_links_from_a_letter_open_and_the_reader_chooses_an_old_files_encoding(page, reader, archivist):
    def letter(link):
        return f"> See <{link[:40]} > {link[40:]}>, as promised."

    folder = put(archivist.folder / "towns", {"town.txt": "Łódź".encode("cp1250"), "other.txt": b"a"})
    archivist.daemon()
    catalogue = archivist.ask("catalogue", "publish", folder, "--title", "Gazetteer")["link"]
    visit(page, reader)
    open_link(page, letter(catalogue))
    expect(page.get_by_role("heading", name="Gazetteer")).to_be_visible()
    open_link(page, letter(archivist.ask("share", folder)["link"]))
    click(page, "Read town.txt")
    page.get_by_label("This file is not in UTF-8").select_option("windows-1250")
    expect(page.locator("#stage pre")).to_have_text("Łódź")
    look(page, "old-encoding")
