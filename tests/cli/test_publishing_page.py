"""An archivist's work in a real browser: describing, publishing, updating, and sharing by link."""

import os

import pytest
from playwright.sync_api import expect

from lanternfish.daemon.remote import DaemonClient
from lanternfish.library.database import Database
from lanternfish.runtime import Home
from tests.cli.browser import (
    PHONE_WIDTH,
    Calls,
    allow_clipboard,
    button,
    click,
    decline_backup,
    look,
    page,  # noqa: F401
    pick,
    picture,
    visit,
    wait_until_ended,
)
from tests.store.rig import put

# ruff: noqa: F811

pytestmark = pytest.mark.slow


def test_an_archivist_sees_what_goes_out_then_publishes_updates_and_verifies(page, archivist, reader):
    files = {"1974/tape.wav": b"RIFF", "notes.txt": b"side A", "pier.png": picture("teal")}
    private = {".env": b"me", ".git/config": b"me", "aux.txt": b"", "1974/nul": b"", "draft.tmp": b""}
    private["1974/names, [all].csv"] = b"me"
    folder = put(archivist.folder / "holdings/harbour-voices", files | private)
    archivist.environment["HOME"] = str(archivist.folder)
    daemon = visit(page, archivist)
    click(page, "Publish")
    expect(page.locator("#go")).to_be_disabled()
    look(page, "publish-empty")
    click(page, "Add a folder…")
    for bad, complaint in (
        ("voices", "Give a whole path"),
        ("/no/such", "missing"),
        (archivist.folder, "keys and history"),
    ):
        pick(page, bad)
        expect(page.get_by_role("dialog")).to_contain_text(complaint)
    click(page, "holdings")
    click(page, "harbour-voices")
    expect(page.get_by_label("Location")).to_have_value(str(folder))
    look(page, "picker")
    click(page, "Choose")
    expect(page.locator("#altered .error")).to_contain_text("cannot be shared under their names")
    expect(page.locator("#go")).to_be_disabled()
    look(page, "trouble")
    click(page, "Files of harbour-voices")
    expect(page.locator("[data-part=hidden] li")).to_have_text([".env", ".git"])
    expect(page.locator("[data-part=unacceptable] li")).to_have_count(2)
    look(page, "review")
    page.get_by_label("Skip what cannot be shared").check()
    page.get_by_label("Files and folders to leave out").fill("*.tmp")
    click(page, "Leave out 1974/names, [all].csv")
    expect(page.locator("[data-part=files] bdi")).to_have_text([*files])
    click(page, "Save")
    expect(page.get_by_role("dialog")).to_have_count(0)
    page.get_by_label("None of these files is private").check()
    expect(page.locator("#go")).to_be_enabled()
    click(page, "Describe harbour-voices")
    typed = {"Title": "Harbour voices", "Description": "Dockers remember the strike", "Date": "1974"}
    for label, text in (typed | {"Subjects": "Docks; Strikes", "Cover picture": "pier.png"}).items():
        page.get_by_role("dialog").get_by_label(label).first.fill(text)
    look(page, "describe")
    click(page, "Save")
    expect(page.locator("#altered h3")).to_contain_text("Harbour voices")
    click(page, "Publish 1 collection")
    expect(page.get_by_label("The catalogue\u2019s title")).to_be_focused()
    assert archivist.ask("list")["transfers"] == []
    page.keyboard.type("Harbour Street Archive")
    decline_backup(page)
    click(page, "Publish 1 collection")

    expect(page.get_by_text("Back up your catalogue\u2019s key now")).to_be_visible()
    expect(page.locator("#state")).to_have_text("Sharing")
    look(page, "published")
    (stick := archivist.folder / "stick").mkdir()
    click(page, "Back up the key…")
    pick(page, folder)
    expect(page.get_by_role("dialog").get_by_role("alert").last).not_to_be_empty()
    look(page, "backup")
    pick(page, stick)
    expect(page.get_by_text("Back up your catalogue\u2019s key now")).to_have_count(0)
    assert len(archivist.has("stick")) == 1
    link, fingerprint = (page.locator(part).text_content() for part in ("#catalogue-link", "#fingerprint"))
    click(page, "Checks and copies")
    expect(page.locator("#seeders")).to_have_text("Only 1 sharer")
    click(page, "Check and repair")
    expect(page.locator("#fixity")).to_contain_text("Intact")
    page.get_by_label("How often to check").select_option("Every 7 days")
    archivist.transfer(fixity=lambda fixity: fixity["every_s"])
    click(page, "Settings")
    click(page, "Make a bookmark…")
    expect(page.locator("#bookmark-url")).to_contain_text("file:")
    look(page, "bookmark")
    bookmark, origin = page.locator("#bookmark-url").text_content(), page.url
    assert not (archivist.home / "bookmark.html").stat().st_mode & 0o077

    daemon.kill()
    daemon = archivist.daemon()
    page.goto(bookmark)
    click(page, "My collections")
    click(page, "Harbour Street Archive")
    expect(page.locator("#fixity")).to_contain_text("Intact")
    expect(page.get_by_label("How often to check")).to_have_value("604800")
    assert page.url != origin
    expect(page.locator("#state")).to_have_text("Sharing")
    put(folder, added := {"1975/tape.wav": b"more", "notes.txt": b"side B"})
    click(page, "Update…")
    expect(page.locator("#altered")).to_contain_text("1 file added \xb7 1 file edited")
    page.get_by_label("None of these files is private").check()
    click(page, "Publish the new edition")
    archivist.transfer(state="seeding", total_bytes=sum(map(len, (files | added).values())))
    expect(page.get_by_text("Nothing has changed since the last edition")).to_be_visible()
    assert reader.ask("catalogue", "subscribe", link)["signer"] == fingerprint
    found = reader.ask("catalogue", "search", "1975", "dockers", "strikes")
    reader.ask("get", found["link"])
    assert reader.has("harbour-voices") == files | added
    click(page, "Library")
    expect(page.locator("#results img")).to_be_visible()
    page.go_back()
    click(page, "Checks and copies")
    click(page, "Check and repair")
    expect(page.locator("#fixity-note")).to_contain_text("your changes are now the record")
    expect(page.locator("#fixity")).to_contain_text("Intact")
    (folder / next(iter(added))).write_bytes(b"not published yet")
    click(page, "Check and repair")
    expect(page.locator("#fixity-note")).to_contain_text("nothing is put back")
    look(page, "edited")
    click(page, "I made these changes")
    expect(page.locator("#fixity-note")).to_contain_text("your changes are now the record")
    expect(page.locator("#fixity")).to_contain_text("differ from its link")
    bad = [put(archivist.folder / name, {f"{name}.txt": b""}) for name in ("com1 ", "more")]
    put(bad[1], {"prn": b""})
    refusal = archivist.refusal("catalogue", "publish", folder, *bad)
    assert "com1 .txt" in refusal and "prn" in refusal
    assert archivist.transfer()["state"] == "seeding"
    assert daemon.terminate() == 0
    wait_until_ended(page)
    page.goto(bookmark)
    expect(page.get_by_text("Lanternfish is not running")).to_be_visible()


def test_two_hundred_folders_are_added_at_once_and_an_update_shows_only_what_changed(page, archivist):
    holdings = put(archivist.folder / "holdings", {f"box {n}/list.txt": b"%d" % n for n in range(200)})
    calls = Calls(page)
    visit(page, archivist)
    click(page, "Publish")
    click(page, "Add all subfolders…")
    pick(page, holdings)
    expect(page.get_by_text("200 new collections")).to_be_visible()
    page.get_by_label("The catalogue\u2019s title").fill("Boxes")
    put(holdings, {"made after the list was shown/private.txt": b"me"})
    decline_backup(page)
    click(page, "Publish 200 collections")
    expect(page.get_by_text("200 unchanged collections")).to_be_visible()

    def import_csv(text):
        table = {"name": "boxes.csv", "mimeType": "text/csv", "buffer": text.encode("utf-16")}
        page.locator("input[type=file]").set_input_files(table)

    rows = f"folder,title\n{holdings}/box 3,Caf\xe9 menus\n"
    import_csv(f"{rows}{holdings}/box 999,Lost\n")
    expect(page.get_by_text("Line 3")).to_be_visible()
    expect(page.locator("#altered li")).to_have_count(0)
    look(page, "bad-csv")
    put(holdings, {"box 7/more.txt": b"more"})
    calls.hold("preview_edition")
    import_csv(rows)
    expect(page.get_by_text("Looking through the files")).to_be_visible()
    expect(page.locator("#go")).to_be_disabled()
    calls.release()
    expect(page.locator("#altered h3")).to_have_text(["Caf\xe9 menus Updated", "box 7 Updated"])
    page.get_by_text("198 unchanged collections").click()
    click(page, "Leave out box 0")
    expect(page.locator("#altered li")).to_have_count(3)
    page.get_by_text("197 unchanged collections").click()
    look(page, "update")
    assert page.evaluate("document.documentElement.scrollHeight") < 2000
    click(page, "Publish the new edition")
    expect(page.get_by_text("199 unchanged collections")).to_be_visible()


def test_changes_that_overlap_while_previews_are_slow_are_all_kept(page, archivist):
    files = {f"{name}/list.txt": name.encode() for name in ("letters", "payroll", "wills")}
    holdings = put(archivist.folder / "holdings", files | {"letters/names.csv": b"me"})
    calls = Calls(page)
    visit(page, archivist)
    click(page, "Publish")
    click(page, "Add all subfolders…")
    pick(page, holdings)
    expect(page.locator("#go")).to_be_enabled()
    page.get_by_label("The catalogue\u2019s title").fill("Boxes")
    calls.hold("preview_edition")
    click(page, "Files of letters")
    click(page, "Leave out names.csv")
    expect(page.locator("[data-part=files] bdi")).to_have_text(["list.txt"])
    click(page, "Save")
    click(page, "Cancel")  # Cancel closes the dialog while the daemon is still validating the change.
    expect(page.get_by_role("dialog")).to_have_count(0)
    assert page.locator("#go").is_disabled()
    click(page, "Leave out wills")
    click(page, "Leave out payroll")
    calls.release()
    expect(page.locator("#altered h3 bdi")).to_have_text(["letters"])
    page.get_by_label("None of these files is private").check()
    expect(page.locator("#go")).to_be_enabled()
    assert page.locator("#altered h3 bdi").all_text_contents() == ["letters"]
    decline_backup(page)
    click(page, "Publish 1 collection")
    archivist.transfer(state="seeding", total_bytes=len("letters"))


def test_a_file_that_an_exclusion_may_have_missed_goes_out_only_once_that_is_confirmed(page, archivist):
    folder = put(archivist.folder / "letters", {"list.txt": b"public", "names.csv": b"me"})
    visit(page, archivist)
    archivist.ask("catalogue", "publish", folder, "--title", "Boxes", "--exclude", "names.csv")
    (folder / "names.csv").rename(folder / "names.txt")
    assert "names.txt" in archivist.refusal("catalogue", "publish", folder)
    click(page, "Publish")
    expect(page.locator("#question")).to_contain_text("names.txt")
    expect(page.locator("#go")).to_be_disabled()
    look(page, "question")
    page.get_by_label("None of these files is private").check()
    click(page, "Publish the new edition")
    archivist.transfer(state="seeding", total_bytes=len("public") + len("me"))


def test_a_saved_exclusion_outlasts_the_draft_and_can_be_lifted(page, archivist):
    folder = put(archivist.folder / "letters", {"list.txt": b"public"})
    visit(page, archivist)
    archivist.ask("catalogue", "publish", folder, "--title", "Boxes")
    put(folder, {"names.csv": b"me", "tape": b"new"})
    click(page, "Publish")
    click(page, "Files of letters")
    click(page, "Leave out names.csv")
    click(page, "Save")
    expect(page.get_by_role("dialog")).to_have_count(0)
    click(page, "Discard changes")
    page.get_by_label("None of these files is private").check()
    click(page, "Publish the new edition")
    archivist.transfer(state="seeding", total_bytes=len("public") + len("new"))
    page.get_by_text("1 unchanged collection").click()
    click(page, "Files of letters")
    page.get_by_label("Files and folders to leave out").fill("")
    expect(page.locator("[data-part=files] bdi")).to_have_count(3)
    click(page, "Save")
    page.get_by_label("None of these files is private").check()
    click(page, "Publish the new edition")
    archivist.transfer(state="seeding", total_bytes=len("public") + len("new") + len("me"))


def test_at_phone_width_a_folder_is_shared(page, reader, archivist):
    folder = put(archivist.folder / ("a_long_name_" * 8), {"x" * 200: os.urandom(100_000)})
    page.set_viewport_size({"width": PHONE_WIDTH, "height": 700})
    visit(page, archivist)
    click(page, "Publish")
    click(page, "One folder, by link")
    click(page, "Choose a folder or file…")
    pick(page, folder)
    expect(button(page, "Share")).to_be_enabled()
    look(page, "share")
    page.set_viewport_size({"width": PHONE_WIDTH, "height": 700})
    click(page, "Share")
    expect(page.locator("#state")).to_have_text("Sharing")
    expect(page.locator("#files li")).to_have_count(1)
    allow_clipboard(page)
    click(page, "Copy link")
    expect(button(page, "Copied")).to_be_visible()
    reader.ask("get", page.evaluate("navigator.clipboard.readText()"))
    assert reader.has(folder.name) == archivist.has(folder.name)
    look(page, "shared")


def test_the_page_publishes_from_a_new_home_that_has_only_the_key(page, archivist, reader):
    first = reader.start("catalogue", "publish", put(reader.folder / "maps", {"a": b"a"}), "--title", "Maps")
    link = first.wait_for("published")["link"]
    (stick := reader.folder / "stick").mkdir()
    archivist.ask("catalogue", "rekey", reader.ask("catalogue", "backup", stick)["backup"])
    first.terminate()
    visit(page, archivist)
    click(page, "Publish")
    maps = put(archivist.folder / "maps", {"a": b"a"})
    for knows_of_the_edition in False, True:
        click(page, "Add a folder…")
        pick(page, maps)
        expect(page.get_by_role("dialog")).to_have_count(0)
        page.get_by_label("The catalogue\u2019s title").fill("Maps")
        known = "There is a newer edition" if knows_of_the_edition else "found no newer edition"
        expect(page.locator("#question")).to_contain_text(known)
        page.get_by_label("None of these files is private").check()
        click(page, "Publish 1 collection")
        if not knows_of_the_edition:
            assert "newer edition" in archivist.transfer(state="failed")["error"]
            expect(page.locator("#state")).to_have_text("Failed")
    assert archivist.transfer(state="seeding")["link"] == link


def test_a_new_interval_in_the_page_keeps_a_schedules_log(page, archivist):
    folder, log = put(archivist.folder / "letters", {"list.txt": b"public"}), archivist.folder / "own.log"
    visit(page, archivist)
    archivist.ask("catalogue", "publish", folder, "--title", "Boxes")
    archivist.ask("verify", folder, "--every", "30d", "--no-repair", "--log", log)
    click(page, "Publish")
    click(page, "Checks and copies")
    page.get_by_label("How often to check").select_option("Every 7 days")
    archivist.transfer(fixity=lambda fixity: fixity["every_s"] == 7 * 86400)
    stored = Database(Home(archivist.home), for_daemon=True, is_onlooker=True).read_snapshot()
    [schedule] = stored.schedules.values()
    assert (schedule.options.repair, schedule.options.log) == (False, str(log))


def test_an_imported_value_replaces_a_typed_one_although_it_is_already_published(page, archivist):
    def import_title(title):
        table = {"name": "a.csv", "mimeType": "text/csv", "buffer": b"folder,title\nletters," + title}
        page.locator("input[type=file]").set_input_files(table)

    folder = put(archivist.folder / "letters", {"list.txt": b"public"})
    visit(page, archivist)
    archivist.ask("catalogue", "publish", folder, "--title", "Boxes")
    click(page, "Publish")
    expect(page.get_by_text("1 unchanged collection")).to_be_visible()
    import_title(b"Post")
    expect(page.locator("#altered h3")).to_contain_text("Post")
    click(page, "Publish the new edition")
    expect(page.get_by_text("1 unchanged collection")).to_be_visible()
    import_title(b"A mistake")
    expect(page.locator("#altered h3")).to_contain_text("A mistake")
    import_title(b"Post")
    expect(page.get_by_text("1 unchanged collection")).to_be_visible()


def test_a_share_that_is_removed_elsewhere_is_no_longer_shown_as_shared(page, archivist):
    visit(page, archivist)
    archivist.ask("share", put(archivist.folder / "letters", {"letter": os.urandom(8)}))
    click(page, "My collections")
    click(page, "letters")
    expect(page.locator("#state")).to_have_text("Sharing")
    archivist.run("remove", "letters")
    expect(page.locator("#state")).to_have_count(0)


def test_a_missing_cover_is_refused_in_the_dialog_and_no_text_is_lost(page, archivist):
    visit(page, archivist)
    voices = put(archivist.folder / "voices", {"tape": os.urandom(8), "pier.png": picture("teal")})
    click(page, "Publish")
    click(page, "Add a folder…")
    pick(page, voices)
    expect(dialog := page.get_by_role("dialog")).to_have_count(0)
    click(page, "Describe voices")
    title, cover = dialog.get_by_label("Title").first, dialog.get_by_label("Cover picture")
    title.fill("Harbour voices")
    cover.fill("peir.png")
    click(page, "Save")
    expect(dialog.get_by_role("alert")).to_contain_text("peir.png cannot be the cover")
    expect(title).to_have_value("Harbour voices")
    cover.fill("pier.png")
    click(page, "Save")
    expect(page.locator("#altered h3")).to_contain_text("Harbour voices")
    expect(page.locator("#go")).to_be_enabled()

    (voices / "pier.png").unlink()
    page.evaluate("dispatchEvent(new Event('focus'))")
    expect(page.locator("#altered .error")).to_contain_text("pier.png cannot be the cover")
    click(page, "Describe voices")
    expect(title).to_have_value("Harbour voices")
    cover.fill("")
    click(page, "Save")
    expect(page.locator("#altered h3")).to_contain_text("Harbour voices")
    expect(page.locator("#go")).to_be_enabled()


def test_describing_a_collection_leaves_a_field_with_two_lines_alone(page, archivist):
    visit(page, archivist)
    voices = put(archivist.folder / "voices", {"tape": os.urandom(8)})
    archivist.run("catalogue", "publish", voices, "--title", "Harbour", "--set", voices, "creator", "Ann\nBo")
    click(page, "Publish")
    page.get_by_text("1 unchanged collection").click()
    click(page, "Describe voices")
    page.get_by_label("Date").fill("1974")
    click(page, "Save")
    expect(page.locator("#altered h3")).to_be_visible()
    click(page, "Publish the new edition")

    def about():
        return DaemonClient(Home(archivist.home)).call("search")["collections"][0]["about"]

    archivist.wait_for(lambda: about().get("date"))
    assert about()["creator"] == "Ann\nBo"
