"""What the owner is told, in a real browser and by a real service, about files that cannot simply go out."""

import pytest
from playwright.sync_api import expect

from tests.cli.browser import click, look, page, pick, visit  # noqa: F401
from tests.store.rig import put, rot

# ruff: noqa: F811

pytestmark = pytest.mark.slow


def test_the_box_about_privacy_signs_no_damage_and_an_exclusion_says_what_it_stops(page, archivist):
    folder = put(archivist.folder / "letters", {"list.txt": b"public", "names.csv": b"me"})
    visit(page, archivist)
    archivist.ask("catalogue", "publish", folder, "--title", "Boxes")
    click(page, "Publish")
    page.get_by_text("1 unchanged collection").click()
    click(page, "Files of letters")
    expect(page.get_by_role("dialog")).to_contain_text("the whole collection is taken down when you save")
    click(page, "Leave out names.csv")
    rot(folder / "list.txt")
    click(page, "Save")
    expect(page.locator("#altered")).to_contain_text("This collection is taken down until you publish")
    expect(page.locator("#altered")).to_contain_text("1 file may be damaged")
    expect(page.locator("#damage_question")).to_contain_text("list.txt")
    page.get_by_label("None of these files is private").check()
    expect(page.locator("#go")).to_be_disabled()
    look(page, "damage-question")
    page.get_by_label("I changed them on purpose").check()
    click(page, "Publish the new edition")
    archivist.transfer(state="seeding", total_bytes=len("public"))


def test_a_restarted_service_says_why_it_prints_no_link_and_prints_it_after_the_repair(archivist):
    folder = put(archivist.folder / "letters", {"list.txt": b"public", "tape": b"tape"})
    link = (service := archivist.start("share", folder)).wait_for("sharing")["link"]
    service.kill()
    rot(folder / "list.txt")
    service = archivist.start("share", folder)
    archivist.wait_for(lambda: any(wait["stage"] == "damaged" for wait in service.said("waiting")))
    assert not service.said("sharing")
    rot(folder / "list.txt")  # This flips the bit back.
    assert service.wait_for("sharing")["link"] == link


def test_a_subfolder_that_is_named_like_a_bin_is_not_left_out_in_silence(page, archivist):
    shelf = put(archivist.folder / "shelf", {"maps/sheet": b"sheet", "Recycled/work.jpg": b"art"})
    visit(page, archivist)
    publish = "catalogue", "publish", "--subfolders", shelf, "--title", "Boxes", "--preview"
    assert str(shelf / "Recycled") in archivist.run(*publish).stderr
    assert "Left out as hidden" not in archivist.run(*publish, shelf / "Recycled").stderr
    click(page, "Publish")
    click(page, "Add all subfolders…")
    pick(page, shelf)
    expect(page.locator("#skipped")).to_contain_text("Recycled")


def test_the_command_that_applies_a_plan_repeats_a_named_home(archivist):
    folder, home = put(archivist.folder / "letters", {"list.txt": b"public"}), archivist.folder / "second"
    archivist.run("verify", folder, "--home", home)
    rot(folder / "list.txt")
    assert f"--home {home} --confirm" in archivist.run("verify", folder, "--home", home).stdout
