"""The page and the gateway follow the browser's language, and have a switch."""

import pytest
from playwright.sync_api import expect

from tests.cli.browser import button, click, look, visit, wait_until_ended, watched_tab
from tests.cli.conftest import free_addresses, salted
from tests.store.rig import put

pytestmark = pytest.mark.slow


def test_an_arabic_browser_gets_arabic_until_its_user_chooses_otherwise(archivist):
    tapes = put(archivist.folder / "<b>Tapes (1974)", {f"{n}.txt": salted(b"tape") for n in range(2)})
    with watched_tab(locale="ar-EG") as page:
        daemon = visit(page, archivist)
        archivist.ask("share", tapes)
        expect(page.locator("html")).to_have_attribute("dir", "rtl")
        expect(page.locator("footer")).to_contain_text("ترجمة آلية")
        click(page, "مجموعاتي")
        click(page, tapes.name)
        expect(page.locator(".description")).to_contain_text("ملفان")  # The form for exactly two.
        expect(page.locator("main")).to_contain_text(f"\N{FIRST STRONG ISOLATE}{tapes}")
        look(page, "arabic")

        click(page, "الإعدادات")
        page.get_by_label("سرعة التنزيل").fill("٢\N{ARABIC DECIMAL SEPARATOR}٤")
        page.keyboard.press("Tab")
        expect(page.get_by_role("status")).to_have_text("حُفظ تغييرك.")
        assert archivist.overview()["download_limit"] == 300_000

        page.locator("#language select").select_option("fr")
        expect(button(page, "Réglages")).to_be_visible()
        expect(page.locator("html")).to_have_attribute("dir", "ltr")
        daemon.kill()
        wait_until_ended(page)
        visit(page, archivist)
        expect(button(page, "Réglages")).to_be_visible()


def test_a_gateways_visitor_keeps_a_chosen_language(reader):
    url = reader.start("gateway", "--listen", *free_addresses(1)).wait_for("ready")["gateway"]
    with watched_tab(locale="pt-BR") as page:
        page.goto(url)
        expect(page.locator("footer")).to_contain_text("tradução automática")
        page.locator("#language select").select_option("en")
        expect(page.locator(".brand")).to_have_text("Reading room")
        page.reload()
        expect(page.locator(".brand")).to_have_text("Reading room")
        expect(page.locator("footer")).not_to_contain_text("translation")
