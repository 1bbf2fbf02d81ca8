"""An owner says that a collection has moved, at a terminal or in the page."""

import pytest
from playwright.sync_api import expect

from lanternfish.library.library import Library
from lanternfish.runtime import Home
from tests.cli.browser import click, page, pick, visit  # noqa: F401
from tests.cli.publishers import signed
from tests.store.rig import put

# ruff: noqa: F811

pytestmark = pytest.mark.slow

FILES = {"tape.wav": b"a long tape" * 99, "notes.txt": b"notes", "names.csv": b"private"}


def test_a_check_follows_a_move_and_so_does_the_stopped_daemons_share(archivist):
    daemon, old = archivist.daemon(), put(archivist.folder / "old/voices", FILES)
    link = archivist.ask("share", old, "--exclude", "names.csv")["link"]
    daemon.terminate()
    new = old.parent.rename(archivist.folder / "new") / "voices"
    assert "knows no collection" in archivist.refusal("verify", new, "--moved", "odl", "new")
    assert archivist.ask("verify", new, "--moved", "old", "new")["intact"]
    archivist.daemon()
    archivist.transfer(path=str(new), link=link, state="seeding")
    renamed = new.rename(archivist.folder / "tapes")
    assert "names.csv" in archivist.refusal("share", renamed)
    assert archivist.ask("share", renamed, "--moved", new, renamed)["name"] == "tapes"
    assert len(archivist.ask("list")["transfers"]) == 1


def test_the_page_moves_a_repaired_collection_with_its_description_exclusion_and_checks(page, archivist):
    visit(page, archivist)
    old = put(archivist.folder / "voices", FILES)
    terms = "--title", "Harbour", "--public", "--set", old, "rights", "CC0", "--exclude", "names.csv"
    archivist.ask("catalogue", "publish", old, *terms)
    archivist.ask("verify", old, "--every", "30d")
    new = put(old, {"tape.wav": b"a cleaned tape"}).rename(archivist.folder / "tapes")
    click(page, "Publish")
    click(page, "voices has moved…")
    pick(page, new)
    expect(page.get_by_text(f"was {old}")).to_be_visible()
    click(page, "Files of tapes")
    expect(page.locator("[data-part=excluded] bdi")).to_have_text(["names.csv"])
    page.keyboard.press("Escape")
    expect(page.locator("#question")).to_contain_text("tape.wav")
    page.locator("#question ~ label input").check()
    page.locator("#go").click()
    entry = archivist.wait_for(lambda: signed(archivist).get("tapes"))
    assert (entry.lasting_name, entry.about.rights, entry.files) == ("voices", "CC0", 2)
    stored = Library(Home(archivist.home)).snapshot_with_daemon_transfers()
    assert [*stored.schedules] == [str(new)]


def test_the_page_moves_a_share(page, archivist):
    visit(page, archivist)
    link = archivist.ask("share", old := put(archivist.folder / "voices", FILES))["link"]
    new = old.rename(archivist.folder / "tapes")
    click(page, "My collections")
    click(page, "voices")
    click(page, "voices has moved…")
    pick(page, new)
    archivist.transfer(path=str(new), link=link, state="seeding")


@pytest.mark.parametrize("other", ["exchanged", "gone"])
def test_the_page_asks_about_the_collection_whose_place_is_taken(page, archivist, other):
    visit(page, archivist)
    silva = put(archivist.folder / "silva", FILES)
    okafor = put(archivist.folder / "okafor", {"tape.wav": b"another tape", "names.csv": b"public names"})
    terms = "--title", "Harbour", "--public", "--exclude", silva / "names.csv"
    archivist.ask("catalogue", "publish", silva, okafor, *terms)
    aside = silva.rename(archivist.folder / "aside")
    okafor.rename(silva)
    if other == "exchanged":
        aside.rename(okafor)
    click(page, "Publish")
    click(page, "okafor has moved…")
    pick(page, silva)
    expect(page.get_by_role("dialog")).to_contain_text("where is the other collection")
    pick(page, okafor) if other == "exchanged" else click(page, "It has gone")
    expect(page.get_by_role("dialog")).to_have_count(0)
    stored = Library(Home(archivist.home)).snapshot_with_daemon_transfers()
    assert bool(stored.own_exclusion_patterns(str(silva))) == (other == "gone")
    if other == "exchanged":
        expect(page.get_by_text("cited as okafor")).to_be_visible()
        page.locator("#go").click()
        archivist.wait_for(lambda: signed(archivist)["silva"].lasting_name == "okafor")
        assert [signed(archivist)[name].files for name in ("silva", "okafor")] == [2, 2]
