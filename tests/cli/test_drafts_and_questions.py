"""In a real browser: how long an edition's draft lasts, and questions that only an attempt can raise."""

import os

import pytest
from playwright.sync_api import expect

from tests.cli.browser import Calls, button, click, decline_backup, page, pick, visit  # noqa: F401
from tests.cli.publishers import signed
from tests.client.test_reconciling import INVALID_BAG
from tests.store.rig import put, rot

# ruff: noqa: F811

pytestmark = pytest.mark.slow


def add(page, folder):
    click(page, "Publish")
    click(page, "Add a folder…")
    pick(page, folder)
    expect(page.locator("#altered")).to_contain_text(folder.name)


def test_a_draft_outlasts_its_tab_and_a_tiff_is_suggested_as_its_cover(page, archivist):
    visit(page, archivist)
    add(page, put(archivist.folder / "maps", {"quay.tif": b"II", "notes.txt": b""}))
    click(page, "Describe maps")
    expect(page.locator("#pictures option")).to_have_attribute("value", "quay.tif")
    page.get_by_role("dialog").get_by_label("Title").fill("Harbour maps")
    click(page, "Save")
    expect(page.locator("#altered")).to_contain_text("Harbour maps")
    other = page.context.new_page()
    page.close()
    other.goto(archivist.ask("page")["url"])
    click(other, "Publish")
    expect(other.locator("#altered")).to_contain_text("Harbour maps")


@pytest.mark.parametrize("how", ["an older tab", "a failed publication"])
def test_a_draft_is_not_lost(page, archivist, how):
    other = page.context.new_page()
    calls = Calls(other if how == "a failed publication" else page)
    visit(page, archivist)
    other.goto(archivist.ask("page")["url"])
    add(other, put(archivist.folder / "harbour-maps", INVALID_BAG))
    if how == "a failed publication":
        (page := other).get_by_label("The catalogue\u2019s title").fill("Quay")
        decline_backup(page)
        page.locator("#go").click()
        archivist.transfer(kind="publish", state="failed")
    click(page, "Publish")
    expect(page.locator("#go")).to_be_visible()
    expect(page.locator("#altered")).to_contain_text("harbour-maps")
    calls.wait_for_polls(3)
    assert page.locator("#altered").filter(has_text="harbour-maps").count()


def test_a_preview_that_a_colleague_has_overtaken_is_not_published(page, archivist):
    maps, names, tapes = (
        put(archivist.folder / one, {one: one.encode()}) for one in ("maps", "names", "tapes")
    )
    calls = Calls(page)
    visit(page, archivist)
    archivist.ask("catalogue", "publish", maps, names, "--title", "Harbour")
    click(page, "Publish")
    page.get_by_label("Published by").fill("The Trust")
    calls.hold("publish")
    page.locator("#go").click()
    archivist.ask("catalogue", "publish", "--keep", tapes)
    calls.release()
    expect(page.get_by_text("has changed the catalogue since")).to_be_visible()
    expect(page.get_by_text("3 unchanged collections")).to_be_visible()
    page.locator("#go").click()
    archivist.wait_for(
        lambda: page.title() and archivist.ask("catalogue", "list")["publisher"] == "The Trust"
    )
    assert sorted(signed(archivist)) == ["maps", "names", "tapes"]


@pytest.fixture
def namesake(page, archivist):
    """A folder whose file has the name, size and date of one that is shared already."""
    visit(page, archivist)
    archivist.ask("share", first := put(archivist.folder / "first", {"scan.txt": b"one"}))
    second = put(archivist.folder / "second", {"scan.txt": b"two"})
    os.utime(second / "scan.txt", ns=((first / "scan.txt").stat().st_mtime_ns,) * 2)
    return second


def test_a_namesake_of_a_known_file_is_shared_once_its_box_is_ticked(page, archivist, namesake):
    for name in "Publish", "One folder, by link", "Choose a folder or file…":
        click(page, name)
    pick(page, namesake)
    click(page, "Share")
    expect(page.locator("#why")).to_contain_text("tick the box about it under “Update…”")
    click(page, "Update…")
    expect(page.locator("#late_question")).to_contain_text("scan.txt")
    page.get_by_label("They are other files").check()
    click(page, "Share")
    archivist.transfer(name="second", state="seeding")


@pytest.mark.parametrize("is_first", [True, False])
def test_a_namesake_is_published_with_its_draft_once_its_box_is_ticked(page, archivist, namesake, is_first):
    if not is_first:
        archivist.ask("catalogue", "publish", archivist.folder / "first", "--title", "Harbour")
    add(page, namesake)
    page.get_by_label("The catalogue\u2019s title").fill("Quay")
    if is_first:
        decline_backup(page)
    page.locator("#go").click()
    expect(page.locator("#late_question")).to_contain_text("scan.txt")
    expect(page.locator("#go")).to_be_disabled()
    page.get_by_label("They are other files").check()
    page.locator("#go").click()
    archivist.transfer(name="Quay", state="seeding")
    archivist.wait_for(lambda: "second" in signed(archivist))


def test_every_changed_file_is_named_before_it_is_accepted_and_an_outdated_link_is_not_intact(
    page, archivist
):
    visit(page, archivist)
    names = [f"{name}.txt" for name in "abcde"]
    archivist.ask("share", folder := put(archivist.folder / "maps", dict.fromkeys([*names, "f"], b"north")))
    put(folder, dict.fromkeys(names[:3], b"north-east") | {"d.txt": b""}).joinpath("e.txt").unlink()
    for name in "My collections", "maps", "Check and repair":
        click(page, name)
    expect(page.locator("#unsound li")).to_have_text(names)
    click(page, "I made these changes")
    expect(page.locator("#fixity-note")).to_contain_text("your changes are now the record")
    expect(page.get_by_text("Readers cannot finish")).to_be_visible()
    assert "differ from its link" in page.locator("#fixity").inner_text()
    archivist.ask("share", folder)
    expect(page.locator("#fixity")).to_contain_text("Intact")


def test_accepting_corruption_advises_the_button_that_repairs_it(page, archivist):
    visit(page, archivist)
    archivist.ask("share", folder := put(archivist.folder / "maps", {"quay.txt": b"north"}))
    rot(folder / "quay.txt")
    for name in "My collections", "maps", "Check and repair", "I made these changes":
        click(page, name)
    assert (
        "with “Restore the originals”" in page.locator("#fixity-note", has_text="usually means").inner_text()
    )
    click(page, "Restore the originals")
    expect(page.get_by_role("dialog").get_by_label("quay.txt")).to_be_checked()


def test_a_repair_that_waits_says_why_can_be_stopped_and_is_not_dropped_in_silence(page, archivist):
    daemon = visit(page, archivist)
    archivist.ask("share", folder := put(archivist.folder / "maps", {"quay.txt": os.urandom(9)}))
    rot(folder / "quay.txt")
    for name in (
        "My collections",
        "maps",
        "Check and repair",
        "Restore the originals",
        "Restore the ticked files",
    ):
        click(page, name)
    expect(page.get_by_text("somebody else who shares")).to_be_visible()
    expect(page.get_by_role("dialog")).to_have_count(0)
    click(page, "Stop the repair")
    expect(page.locator("#fixity-note")).to_contain_text("the repair was stopped")
    click(page, "Restore the originals")
    click(page, "Restore the ticked files")
    expect(page.locator("#fixity")).to_have_text("Repairing…")
    daemon.kill()
    visit(page, archivist)
    click(page, "My collections")
    click(page, "maps")
    expect(page.locator("#fixity-note")).to_contain_text("confirm it again")


def test_a_draft_that_was_published_does_not_return_with_a_later_question(page, archivist, namesake):
    add(page, archivist.folder / "first")
    page.get_by_label("The catalogue\u2019s title").fill("Misspelt")
    decline_backup(page)
    page.locator("#go").click()
    archivist.transfer(name="Misspelt", state="seeding")
    archivist.ask("catalogue", "publish", "--keep", "--title", "Corrected")
    archivist.refusal("catalogue", "publish", "--keep", namesake)
    calls = Calls(page)
    page.reload()
    expect(page.locator("#late_question")).to_be_visible()
    expect(page.get_by_text("1 unchanged collection")).to_be_visible()
    calls.wait_for_polls(2)
    assert page.get_by_label("The catalogue\u2019s title").input_value() == "Corrected"


def test_a_draft_that_has_returned_goes_once_its_request_succeeds_after_all(page, archivist):
    visit(page, archivist)
    add(page, put(archivist.folder / "harbour-maps", INVALID_BAG))
    page.get_by_label("The catalogue\u2019s title").fill("Quay")
    decline_backup(page)
    page.locator("#go").click()
    failed = archivist.transfer(kind="publish", state="failed")
    expect(button(page, "Discard changes")).to_be_visible()
    archivist.ask("catalogue", "publish", put(archivist.folder / "tapes", {"a": b"a"}), "--title=Quay")
    archivist.transfer(id=failed["id"], state="seeding")
    expect(button(page, "Discard changes")).to_have_count(0)
