"""The page as a library, in a real browser against a real network: joining, finding and keeping things."""

import json
import os
import re

import pytest
from playwright.sync_api import expect

from lanternfish.daemon.remote import DaemonClient
from lanternfish.library.database import Database
from lanternfish.library.records import ResumeData, Transfer
from lanternfish.library.requests import DownloadRequest
from lanternfish.manifest import ShareUri
from lanternfish.runtime import Home
from lanternfish.store import STAGING_FOLDER, staging_folder_name
from tests.cli.browser import (
    Calls,
    button,
    click,
    look,
    open_link,
    page,  # noqa: F401
    pick,
    picture,
    recording,
    visit,
    wait_until_ended,
    wait_until_played,
)
from tests.store.rig import put, rot

# ruff: noqa: F811

pytestmark = pytest.mark.slow

NAMING = "--title", "Harbour Street Archive", "--publisher", "The Harbour Street Trust"
DESCRIPTIONS = """folder,title,creator,date,rights,language,subject,description
voices,Harbour voices,History group,1974,CC BY 4.0,en,Docks; Strikes,Dockers remember the strike.
maps,Street maps,Survey office,1890,Public domain,cy,Docks; Maps,
"""


@pytest.fixture
def holdings(archivist):
    """The arguments that publish two described collections."""
    tapes = {"tapes/Zo\xeb Adler.wav": recording(), "notes.txt": b"A", "cover.png": picture("teal")}
    voices = put(archivist.folder / "voices", tapes)
    # Random content gives this collection a link that no other test uses.
    maps = put(archivist.folder / "maps", {"<b>1890.txt": os.urandom(8)})
    (table := archivist.folder / "descriptions.csv").write_text(DESCRIPTIONS)
    return "catalogue", "publish", voices, maps, "--csv", table, *NAMING


@pytest.mark.parametrize("way", ["opened", "pasted", "chosen"])
def test_from_a_fresh_home_and_an_invitation_a_recording_plays_within_four_clicks(
    page, newcomer, archivist, holdings, way
):
    catalogue = archivist.start(*holdings).wait_for("published")["link"]
    invitation = archivist.ask("network", "invite", "--name", "Driftwood Federation", catalogue)
    (file := newcomer.folder / "Driftwood.lanternfish").write_text(invitation["link"])
    newcomer.environment["LANTERNFISH_DOWNLOADS"] = str(newcomer.folder / "downloads")
    newcomer.callback(newcomer.run, "stop")
    page.add_init_script(
        "clicks = 0; addEventListener('click', (event) => (clicks += event.isTrusted), true)"
    )
    page.goto(newcomer.ask("open", *([file] if way == "opened" else []), "--no-browser")["url"])
    if way == "pasted":
        page.get_by_label("Paste your invitation").fill(invitation["link"])
        look(page, "welcome")
        click(page, "Open")
    if way == "chosen":
        with page.expect_file_chooser() as dialog:
            click(page, "Choose an invitation file…")
        dialog.value.set_files(file)
    expect(page.get_by_role("heading", name="Driftwood Federation")).to_be_visible()
    expect(page.get_by_text(invitation["fingerprint"])).to_be_visible()
    if way == "opened":
        look(page, "invitation")
    assert newcomer.ask("list")["network"] is None
    click(page, "Join")
    click(page, "Harbour voices")
    click(page, "Play Zo\xeb Adler.wav")
    wait_until_played(page, 0.2)
    assert page.evaluate("clicks") == (3 if way == "opened" else 4)
    assert not (newcomer.folder / "downloads").exists()
    for tab in "Library", "My collections", "Publish", "Settings", "Open a link":
        click(page, tab)
        expect(page.get_by_role("banner")).to_contain_text("This is a testing network")


def test_settings_are_saved_as_they_are_changed(page, reader):
    reader.environment["XDG_CONFIG_HOME"] = str(reader.folder)
    daemon = reader.daemon("--page", "--upload-limit", "2Mbit")
    page.goto(daemon.said("ready")[0]["page"])
    click(page, "Settings")
    expect(page.get_by_label("Upload speed")).to_have_value("2")
    expect(page.get_by_label("Upload speed")).to_be_disabled()
    (reader.folder / "shelf").mkdir()
    click(page, "Change…")
    pick(page, reader.folder / "shelf")
    expect(page.get_by_role("dialog")).to_have_count(0)
    for label, value in ("Download speed", "8"), ("Data each month", "50"):
        page.get_by_label(label).fill(value)
        page.keyboard.press("Tab")
    page.get_by_label("Share what I download").check()
    page.get_by_label("Start Lanternfish when I log in").check()
    reader.wait_for(lambda: [*reader.folder.glob("autostart/lanternfish*.desktop")])
    expect(page.get_by_text("Your change has been saved")).to_be_visible()
    look(page, "settings")
    daemon.kill()
    page.goto(reader.daemon("--page").said("ready")[0]["page"])
    click(page, "Settings")
    expect(page.get_by_label("Start Lanternfish when I log in")).to_be_checked()
    node = reader.ask("list")
    assert (node["folder"], node["seed"]) == (str(reader.folder / "shelf"), True)
    assert (node["download_limit"], node["month"]["limit_bytes"]) == (1_000_000, 50_000_000_000)


def test_a_limit_is_called_saved_only_when_it_is_and_outlasts_a_reload(page, reader):
    def stored():
        return reader.ask("list")["month"]["limit_bytes"]

    visit(page, reader)
    click(page, "Settings")
    field, status = page.get_by_label("Data each month"), page.locator(".sheet [role=status]")
    field.fill("50")
    page.reload()
    reader.wait_for(lambda: stored() == 50e9)
    expect(field).to_have_value("50")
    field.fill("60")  # The cursor stays in the field.
    expect(status).to_have_text("Your change has been saved.")
    assert stored() == 60e9
    for refused in "-1", "1e30":
        field.fill(refused)
        field.press("Tab")
        expect(page.get_by_role("alert").filter(has_text=re.compile(r"\w"))).to_have_count(1)
        expect(status).to_have_text("Not saved yet.")
        assert stored() == 60e9
    field.fill("")
    field.press("Tab")
    expect(status).to_have_text("Your change has been saved.")
    assert stored() is None


def open_seeding_switch(page, reader):
    calls = Calls(page)
    visit(page, reader)
    click(page, "Settings")
    expect(switch := page.get_by_label("Share what I download")).not_to_be_checked()
    return calls, switch


def test_a_switch_does_not_spring_back_while_the_saved_settings_are_read_again(page, reader):
    calls, switch = open_seeding_switch(page, reader)
    calls.hold("settings")
    switch.click()
    expect(page.get_by_text("Your change has been saved")).to_be_visible()
    assert switch.is_checked()


def test_a_switch_that_was_turned_on_and_off_again_still_follows_the_daemon(page, reader):
    calls, switch = open_seeding_switch(page, reader)
    calls.hold("configure")
    switch.check()
    switch.uncheck()
    DaemonClient(Home(reader.home)).call("configure", seed=True)
    page.evaluate("dispatchEvent(new Event('focus'))")  # This makes the tab read the settings again.
    expect(switch).to_be_checked()


def test_a_reader_filters_by_the_descriptions_and_sees_what_is_new(page, archivist, reader, holdings):
    publisher = archivist.start(*holdings)
    link = publisher.wait_for("published")["link"]
    visit(page, reader)
    open_link(page, link)
    titles = page.locator("#results h2")
    # The results are sorted by title, not by folder name.
    expect(titles).to_have_text(["Harbour voices", "Street maps"])
    expect(page.locator("#results img")).to_have_js_property("complete", True)
    assert page.locator("#results img").evaluate("cover => cover.naturalWidth") > 0
    look(page, "library")
    for label, choice in [
        ("Language", "Welsh (1)"),
        ("Decade", "1890s (1)"),
        ("Creator", "Survey office (1)"),
        ("Licence", "Public domain (1)"),
        ("Subjects", "Maps (1)"),
    ]:
        page.get_by_label(label).select_option(label=choice)
        expect(titles).to_have_text(["Street maps"])
        click(page, "Show everything")
        expect(titles).to_have_count(2)
    page.get_by_role("searchbox").fill("history GROUP")
    expect(titles).to_have_text(["Harbour voices"])
    click(page, "Harbour voices")
    expect(page.locator(".description dd")).to_have_text(["History group", "1974", "English", "CC BY 4.0"])
    expect(button(page, "Read notes.txt")).to_be_visible()
    look(page, "collection")
    page.set_viewport_size({"width": 340, "height": 400})
    page.go_back()
    button(page, "Harbour voices").scroll_into_view_if_needed()
    scrolled = page.evaluate("scrollY")
    assert scrolled
    click(page, "Harbour voices")
    expect(button(page, "Read notes.txt")).to_be_visible()
    page.go_back()
    page.wait_for_function("scrolled => scrollY === scrolled", arg=scrolled)
    page.go_forward()
    click(page, "Strikes")
    expect(page.get_by_label("Subjects")).to_have_value("Strikes")
    page.go_back()
    page.go_back()
    expect(page.get_by_role("searchbox")).to_have_value("history GROUP")
    page.get_by_role("searchbox").fill("zebra")
    expect(page.get_by_text("No collection matches")).to_be_visible()
    look(page, "nothing-found")
    click(page, "Show everything")

    publisher.terminate()
    put(archivist.folder / "maps", {"1910.txt": b"map"})
    songs = put(archivist.folder / "Songs", {"words.txt": b"la"})
    archivist.start(*holdings, songs).wait_for("published")
    page.reload()
    expect(page.get_by_text("1 new collection \xb7 1 updated collection")).to_be_visible()
    page.get_by_label("Show only what is new").check()
    expect(titles).to_have_count(2)
    expect(page.locator("#results > li", has_text="Songs").locator(".pill")).to_have_text("New")
    expect(page.locator("#results > li", has_text="Street maps").locator(".pill")).to_have_text("Updated")
    look(page, "news")

    second = reader.ask("catalogue", "publish", put(reader.folder / "Mine", {"a": b"a"}), "--title", "My own")
    click(page, "All catalogues")
    expect(titles).to_have_count(4)
    look(page, "catalogues")
    click(page, "Harbour Street Archive")
    page.get_by_text("About this catalogue").click()
    click(page, "Unsubscribe")
    look(page, "unsubscribe")
    click(page, "Unsubscribe")
    expect(titles).to_have_text(["Mine"])
    page.get_by_text("About this catalogue").click()
    expect(page.locator("#signer")).to_have_text(second["signer"])


def test_a_reader_subscribes_searches_plays_downloads_and_mirrors(page, archivist, reader, holdings):
    publisher = archivist.start(*holdings)
    published = publisher.wait_for("published")
    daemon = visit(page, reader, "--download-limit", "2Mbit")
    open_link(page, published["link"][:-1])
    expect(page.get_by_text("cut short or mistyped")).to_be_visible()
    look(page, "open-link")
    open_link(page, published["link"])
    expect(page.locator("#results > li")).to_have_count(2)
    page.get_by_text("About this catalogue").click()
    expect(page.locator("#signer")).to_have_text(published["signer"])
    click(page, "Count sharers")
    expect(page.locator("#results .pill")).to_have_text(["Only 1 sharer"] * 2)
    look(page, "catalogue")
    click(page, "Street maps")
    click(page, "Download all")
    expect(page.locator("#state")).to_have_text("Downloaded")
    assert reader.has("downloads/maps") == archivist.has("maps")
    click(page, "Library")
    page.get_by_role("searchbox").fill('zoe "adl')
    expect(page.locator("#results .names bdi")).to_have_text(["tapes/Zo\xeb Adler.wav"])
    look(page, "found")
    click(page, "Play tapes/Zo\xeb Adler.wav")
    wait_until_played(page, 0.2)
    look(page, "playing")
    click(page, "Download all")
    reader.transfer(name="voices", verified_bytes=bool)

    publisher.kill()
    expect(page.locator("#state")).to_have_text("Stalled")
    expect(page.locator("#why")).to_contain_text("What you have is safe")
    expect(page.locator("#figures")).not_to_contain_text("left")
    look(page, "stalled")
    page.get_by_label("In the background").click()
    reader.transfer(name="voices", background=True)
    click(page, "Pause")
    expect(page.locator("#state")).to_have_text("Paused")
    look(page, "paused")
    daemon.kill()
    wait_until_ended(page)
    expect(page.get_by_text("Lanternfish is not running")).to_be_visible()
    look(page, "no-daemon")

    archivist.start(*holdings).wait_for("published")
    visit(page, reader)
    expect(page.get_by_text("Dockers remember")).to_be_visible()
    page.get_by_text("About this catalogue").click()
    click(page, "Keep a mirror…")
    look(page, "mirroring")
    click(page, "Start mirroring")
    expect(page.locator("#state")).to_have_text("Sharing")
    rot(copy := next(reader.folder.glob("downloads/mirror/*/maps/*")))
    click(page, "Check and repair")
    expect(page.locator("#fixity")).to_contain_text("Repaired")
    assert copy.read_bytes() == archivist.has("maps")[copy.name]
    expect(page.locator("#state")).to_have_text("Sharing")
    look(page, "mirror")
    # Writing changes the file's date, so the change looks like an edit, and is undone only on request.
    copy.write_bytes(b"rot")
    click(page, "Check and repair")
    expect(page.locator("#fixity")).to_contain_text("Damaged")
    click(page, "Restore the originals")
    click(page, "Restore the ticked files")
    expect(page.locator("dialog")).to_contain_text("Tick the files to restore")
    page.get_by_label("Restoring it undoes the edit").check()
    look(page, "plan")
    click(page, "Restore the ticked files")
    expect(page.locator("#fixity")).to_contain_text("Repaired")
    assert copy.read_bytes() == archivist.has("maps")[copy.name]
    expect(page.locator("#state")).to_have_text("Sharing")
    click(page, "My collections")
    expect(page.locator("#transfers h2")).to_have_text(
        ["Harbour Street Archive", "Harbour voices", "Street maps"]
    )
    look(page, "transfers")


def test_two_thousand_collections_are_paged_and_filtered_and_the_damaged_stand_out(page, reader):
    shelf = reader.folder / "shelf"
    with Database(Home(reader.home), for_daemon=True).transaction() as draft:
        for n in range(2000):
            uri = ShareUri(os.urandom(32), 100)
            put(shelf, {f"{n}": b"", f"{STAGING_FOLDER}/{staging_folder_name(uri)}/saved": b""})
            draft.transfers[f"{n:06}"] = Transfer(DownloadRequest(str(uri), str(shelf)))
            draft.resume_data[f"{n:06}"] = ResumeData(round=1, name=f"Tape {n}", saved=f"{shelf}/{n}")
    entry = {"event": "checked", "time": "2027-01-01T00:00:00+00:00", "path": f"{shelf}/7", "intact": False}
    (reader.home / "fixity.log").write_text(json.dumps(entry | {"damaged": ["side A.wav"], "missing": []}))
    visit(page, reader)
    click(page, "My collections")
    expect(page.get_by_text("Showing 50 of 2,000")).to_be_visible()
    click(page, "Show more")
    expect(page.locator("#transfers li")).to_have_count(100)
    page.get_by_label("Find a collection").fill("tape 123")
    expect(page.locator("#transfers li")).to_have_count(11)
    look(page, "many")
    page.get_by_label("Find a collection").fill("")
    page.get_by_label("Only those at risk").check()
    expect(page.locator("#transfers li")).to_have_count(1)
    click(page, "Tape 7")
    expect(page.locator("#fixity-note")).to_contain_text("side A.wav")
    look(page, "damaged")


def test_warnings_and_each_kind_of_wait_are_put_plainly(page, reader):
    """These states are hard to produce for real, so the test alters the daemon's replies in transit."""
    changes = {}
    notices = {"blocked": "no relay answers", "upgrade": "please upgrade", "warnings": ["a guard fails"]}

    def alter(method, result):
        if method not in ("list", "show"):
            return result
        for transfer in result.get("transfers", [result]):
            transfer.update(changes)
        return result | notices

    calls = Calls(page)
    visit(page, reader)
    open_link(page, str(ShareUri(bytes(32), 100)))
    expect(page.get_by_text("Looking for somebody who has this collection")).to_be_visible()
    look(page, "looking")
    click(page, "Download all")
    expect(page.locator("#why")).to_contain_text("Looking for somebody who has this collection")
    calls.alter = alter
    expect(page.locator("#warnings > *")).to_have_text(
        ["No relay answers.", "Please upgrade.", "A guard fails."]
    )
    for state, stage, cause, words in [
        (
            "downloading",
            "busy",
            "relays refuse",
            "The network is busy, or its relays do not answer. It will go on by itself.",
        ),
        ("downloading", "blocked", "UDP may be blocked", "UDP may be blocked."),
        (
            "waiting",
            "monthly limit",
            "the month's limit is reached",
            "This month\u2019s data is used up. It will go on by itself.",
        ),
        (
            "failed",
            "failed",
            "the disk is full",
            "The disk is full. Lanternfish will try again in 2 minutes.",
        ),
    ]:
        changes.update(state=state, waiting={"stage": stage, "cause": cause, "retry_s": 120})
        changes["error"] = cause if state == "failed" else None
        expect(page.locator("#why")).to_have_text(words)
        look(page, f"wait-{stage}")
    page.unroute_all(behavior="ignoreErrors")


def test_verify_and_a_download_take_turns_to_repair(archivist, reader):
    folder = put(archivist.folder / "talks", {"tape": os.urandom(900_000), "notes": b"side A"})
    seeder = archivist.start("share", folder)
    link = seeder.wait_for("sharing")["link"]
    daemon = reader.daemon()
    reader.ask("get", link)
    seeder.kill()
    rot(reader.folder / "talks/tape")
    reader.ask("get", link, "--detach")
    daemon.wait_for("repairing")
    verify = reader.start("verify", reader.folder / "talks")
    reader.transfer(waiting=lambda wait: wait and wait["stage"] == "repair")
    archivist.start("share", folder)
    verify.wait_for("repaired")
    reader.transfer(state="saved", fixity=lambda fixity: fixity and fixity["state"] == "repaired")
    assert reader.has("talks") == archivist.has("talks")


def test_the_daemon_keeps_to_a_schedule_of_checks_across_restarts(archivist):
    def checks():
        return (archivist.home / "fixity.log").read_text().count('"checked"')

    folder = put(archivist.folder / "talks", {"tape": b"side A"})
    daemon = archivist.daemon()
    archivist.ask("share", folder)
    assert archivist.ask("verify", folder, "--every", "1s", "--no-repair")["event"] == "scheduled"
    archivist.wait_for(lambda: checks() >= 2)
    daemon.kill()
    (folder / "tape").write_bytes(b"side B")
    archivist.daemon()
    archivist.transfer(at_risk=True, fixity=lambda fixity: fixity["state"] == "damaged")
    assert archivist.run("verify", folder, "--unschedule").returncode == 0
    assert archivist.transfer()["fixity"]["every_s"] is None


def test_a_newer_edition_is_awaited_although_its_date_is_earlier(page, reader, archivist, holdings):
    """So it is after a `rekey`, if the replaced key had signed with a date in the future."""

    def alter(method, result):
        if method == "catalogues":
            for one in result:
                one["newest_edition"] -= 3600
        return result

    reader.ask("catalogue", "subscribe", archivist.start(*holdings).wait_for("published")["link"])
    Calls(page).alter = alter
    visit(page, reader)
    click(page, "Library")
    expect(page.get_by_text("There is a newer edition, which has not arrived yet.")).to_be_visible()
