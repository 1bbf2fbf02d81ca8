"""A request changes only what it names, and a refused one only restricts, by whichever way it comes."""

import pytest
from playwright.sync_api import expect

from lab.rigs.daemon import code_in
from lanternfish.runtime import Refused
from tests.cli.browser import click, page, pick, visit  # noqa: F401
from tests.cli.publishers import publish, signed, through_all, through_commands  # noqa: F401
from tests.store.rig import put

# ruff: noqa: F811

pytestmark = pytest.mark.slow

SHEET = "folder,description,cover\nsilva,Names the donor,\nokafor,,notes.jpg\n"


@pytest.fixture
def folders(archivist):
    files = "tapes/interview.wav", "notes.jpg", "notes.bak"
    return [
        put(archivist.folder / name, {file: f"{archivist.folder}/{name}/{file}".encode() for file in files})
        for name in ("silva", "okafor")
    ]


@through_commands
def test_flags_apply_only_to_the_folder_that_is_named(publish, folders):
    before = publish(*folders)
    after = publish(folders[0], hidden=True, exclude=["tapes/interview.wav"])
    assert after["silva"].names == ("notes.bak", "notes.jpg")
    assert after["okafor"] == before["okafor"]
    with pytest.raises(Refused, match="Name each folder"):
        publish(hidden=True)


@through_commands
def test_only_its_own_flag_lifts_an_exclusion(publish, folders):
    publish(*folders, exclude=["tapes"])
    with pytest.raises(Refused, match="is empty"):
        publish(folders[0], exclude=[""], all_new_files=True)
    with pytest.raises(Refused, match="which you had excluded") as question:
        publish(folders[0], lift_exclusions=True, all_new_files=True)
    after = publish(folders[0], lift_exclusions=True, confirm=code_in(question.value))
    assert (after["silva"].files, after["okafor"].files) == (2, 1)


@through_all
def test_a_refused_request_still_ends_an_edition(publish, folders):
    silva, okafor = folders
    old = publish(*folders)["silva"].link
    put(silva, {"notes.jpg": b"redacted"})
    assert publish(allow_editions=[old], add=[str(silva / "notes.jpg")])["silva"].earlier
    away = okafor.rename(okafor.with_name("unplugged"))
    with pytest.raises(Refused, match="missing"):
        publish(end_editions=[old], descriptions={str(silva): {"title": "A draft"}})
    away.rename(okafor)
    after = publish()["silva"]
    assert not after.earlier and not after.about


@through_commands
def test_a_refused_spreadsheet_leaves_nothing_behind(publish, folders):
    before = publish(*folders)
    with pytest.raises(Refused, match=r"Line 3: notes\.jpg cannot be the cover"):
        publish(csv=SHEET)
    assert publish() == before


def test_the_page_changes_one_folders_rules_and_refuses_an_unfit_cover_at_once(page, archivist, folders):
    visit(page, archivist)
    archivist.ask("catalogue", "publish", *folders, "--title", "Harbour", "--public", "--exclude", "tapes")
    before = signed(archivist)
    click(page, "Publish")
    expect(page.locator("#go")).to_be_enabled()
    (sheet := archivist.folder / "sheet.csv").write_text(SHEET)
    page.locator("input[type=file]").set_input_files(sheet)
    expect(page.get_by_text("Line 3: notes.jpg cannot be the cover")).to_be_visible()
    page.locator("section input[type=search]").fill("silva")
    click(page, "Describe silva")
    page.get_by_label("Cover picture").fill("notes.jpg")
    click(page, "Save")
    expect(page.get_by_role("dialog")).to_contain_text("cannot be the cover")
    click(page, "Cancel")
    click(page, "Files of silva")
    page.get_by_label("Include hidden and system files").check()
    page.get_by_label("Files and folders to leave out").fill("")
    expect(page.locator("[data-part=files] bdi")).to_have_count(3)
    click(page, "Save")
    page.get_by_label("None of these files is private").check()
    page.locator("#go").click()
    archivist.wait_for(lambda: signed(archivist)["silva"].files == 3)
    assert signed(archivist)["okafor"] == before["okafor"] and not signed(archivist)["silva"].description


@through_all
def test_folders_that_exchange_their_names_keep_their_licences(publish, folders):
    silva, okafor = folders
    publish(*folders, descriptions={str(silva): {"rights": "Restricted"}, str(okafor): {"rights": "CC0"}})
    aside = silva.rename(silva.with_name("aside"))
    okafor.rename(silva), aside.rename(okafor)
    with pytest.raises(Refused, match="--moved"):
        publish()
    after = publish(moved=[(str(silva), str(okafor)), (str(okafor), str(silva))])
    found = {name: (one.about.rights, one.lasting_name) for name, one in after.items()}
    assert found == {"okafor": ("Restricted", "silva"), "silva": ("CC0", "okafor")}


def test_a_terminal_previews_a_move_and_keeps_the_lasting_links(archivist, folders):
    archivist.daemon()
    command = "catalogue", "publish", "--public"
    archivist.ask(*command, *folders, "--title", "Harbour")
    excluding = archivist.run(*command, "--keep", folders[0], "--exclude", "tapes", "--preview")
    assert "silva (1 excluded)" in excluding.stdout
    renamed = [one.rename(one.with_name(f"box-{at}")) for at, one in enumerate(folders)]
    moved = [word for pair in zip(folders, renamed, strict=True) for word in ("--moved", *pair)]
    preview = archivist.run(
        *command, *renamed, *moved, "--set", renamed[0], "rights", "CC0", "--preview"
    ).stdout
    assert f"box-0 (was {folders[0]}, new description, cited as silva)" in preview
    assert "rights: CC0" in preview
    assert "--moved" in archivist.refusal(*command, "--keep", *renamed)
    done = archivist.at_terminal(*command, "--keep", *moved, "--cite-as", renamed[1], "box-1")
    assert done.returncode == 0 and "withdraw" not in done.stderr
    assert [one.lasting_name for one in signed(archivist).values()] == ["silva", "box-1"]


def test_the_page_shows_a_renaming_and_a_new_publisher(page, archivist, folders):
    silva, okafor = folders
    visit(page, archivist)
    archivist.ask(
        "catalogue",
        "publish",
        *folders,
        "--title",
        "Harbour",
        "--public",
        "--set",
        silva,
        "rights",
        "Restricted",
    )
    click(page, "Publish")
    expect(page.get_by_text("Nothing has changed")).to_be_visible()
    page.get_by_label("Published by").fill("The Trust")
    expect(page.get_by_text("title or publisher has changed")).to_be_visible()
    page.reload()
    expect(page.get_by_label("Published by")).to_have_value("The Trust")
    aside = silva.rename(silva.with_name("aside"))
    okafor.rename(silva), aside.rename(okafor)
    page.reload()
    expect(page.locator("#question")).to_contain_text("Restricted")
    click(page, "silva has moved…")
    pick(page, okafor)
    expect(page.get_by_role("dialog")).to_contain_text("where is the other collection")
    pick(page, silva)
    expect(page.get_by_role("dialog")).to_have_count(0)
    expect(page.get_by_text("cited as silva")).to_be_visible()
    page.locator("#go").click()
    archivist.wait_for(lambda: signed(archivist)["okafor"].lasting_name == "silva")
    assert signed(archivist)["okafor"].about.rights == "Restricted"
    assert signed(archivist)["okafor"].about.rights == "Restricted" and not signed(archivist)["silva"].about
