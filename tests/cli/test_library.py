"""The page as a library, in a real browser against a real network.

Each state that it passes through is held to axe-core, in both colour schemes and at a phone's width.
Set SCREENSHOTS to a folder to keep pictures of them.
"""

import json
import os
import re
from pathlib import Path

import pytest
from axe_playwright_python.sync_playwright import Axe
from playwright.sync_api import expect

from lanternfish.library.choices import ResumeData, Transfer
from lanternfish.library.database import Database
from lanternfish.library.requests import Get
from lanternfish.manifest import ShareUri
from lanternfish.runtime import Home
from tests.cli.test_page import page, recording  # noqa: F401
from tests.store.rig import put, rot

# ruff: noqa: F811

pytestmark = pytest.mark.slow


def look(page, name):
    for scheme, width in ("dark", 340), ("light", 1280):
        page.emulate_media(color_scheme=scheme)
        page.set_viewport_size({"width": width, "height": 800})
        if folder := os.environ.get("SCREENSHOTS"):
            page.screenshot(path=Path(folder, f"{name}-{width}.png"), full_page=True)
        assert page.evaluate("document.documentElement.scrollWidth") <= width, name
        found = Axe().run(page, options={"preload": False}).response["violations"]
        serious = [one for one in found if one["impact"] in ("serious", "critical")]
        assert not [(one["id"], node["html"]) for one in serious for node in one["nodes"]], name


def click(page, name):
    page.get_by_role("button", name=name, exact=True).click()


def visit(page, person, *options):
    daemon = person.daemon("--page", "--downloads", person.folder, *options)
    page.goto(daemon.said("ready")[0]["page"])
    return daemon


def test_an_archivist_sees_what_goes_out_then_publishes_updates_and_verifies(page, archivist, reader):
    files = {"1974/tape.wav": b"RIFF", "notes.txt": b"side A"}
    private = {".env": b"me", ".git/config": b"me", "aux.txt": b"", "1974/nul": b"", "draft.tmp": b""}
    folder = put(archivist.folder / "holdings/harbour-voices", files | private)
    daemon = visit(page, archivist)
    click(page, "Publish")
    for bad, complaint in (
        ("voices", "Give a whole path"),
        ("/no/such", "missing"),
        (str(archivist.folder), "keys and history"),
    ):
        page.get_by_label("Share a folder or file").fill(bad)
        click(page, "Add")
        expect(page.locator("#share .error")).to_contain_text(complaint)
    look(page, "publish-empty")
    click(page, "Browse…")
    click(page, "holdings/")
    click(page, "harbour-voices/")
    expect(page.locator("#here")).to_have_text(str(folder))
    look(page, "browse")
    click(page, "Choose this folder")
    expect(page.locator("[data-part=hidden] li")).to_have_text([".env", ".git"])
    expect(page.locator("[data-part=unacceptable] li")).to_have_count(2)
    expect(page.locator("#go")).to_be_disabled()
    page.get_by_label("In my catalogue").check()
    look(page, "preview")
    page.get_by_label("Skip what cannot be shared").check()
    page.get_by_label("Exclude names").fill("*.tmp")
    expect(page.locator("[data-part=files] li")).to_have_text([*files])
    page.get_by_label("Description", exact=True).fill("Dockers remember the strike")
    click(page, "Publish 1 collection")
    expect(page.get_by_text("Give the catalogue a title")).to_be_visible()
    assert archivist.ask("list")["transfers"] == []
    page.locator("#title").fill("Harbour Street Archive")
    click(page, "Publish 1 collection")
    expect(page.locator("#seeders")).to_have_text("Only 1 seeder")
    click(page, "Check and repair")
    expect(page.locator("#fixity")).to_contain_text("Intact")
    page.get_by_label("How often to check").select_option("Every week")
    archivist.transfer(fixity=lambda fixity: fixity["every_s"])
    look(page, "published")
    click(page, "Bookmark")
    expect(page.locator("#bookmark-url")).to_contain_text("file:")
    look(page, "bookmark")
    bookmark, token = page.locator("#bookmark-url").text_content(), page.evaluate("sessionStorage.token")
    assert not (archivist.home / "bookmark.html").stat().st_mode & 0o077

    daemon.kill()
    daemon = archivist.daemon()
    page.goto(bookmark)
    expect(page.locator("#fixity")).to_contain_text("Intact")
    expect(page.get_by_label("How often to check")).to_have_value("604800")
    assert page.evaluate("sessionStorage.token") != token
    expect(page.locator("#state")).to_have_text("Seeding")
    put(folder, added := {"1975/tape.wav": b"more", "notes.txt": b"side B"})
    click(page, "Update…")
    expect(page.locator("[data-part=files] li")).to_have_count(3)
    click(page, "Publish 1 collection")
    link = archivist.transfer(state="seeding", total_bytes=14)["link"]
    reader.ask("catalogue", "subscribe", link)
    found = reader.ask("catalogue", "search", "1975", "dockers")
    reader.ask("get", found["link"])
    assert reader.has("harbour-voices") == files | added
    click(page, "Check and repair")
    expect(page.locator("#fixity-note")).to_contain_text("nothing was undone")
    look(page, "edited")
    click(page, "I made these changes")
    expect(page.locator("#fixity")).to_contain_text("Intact")
    bad = [put(archivist.folder / name, {f"{name}.txt": b""}) for name in ("com1 ", "more")]
    put(bad[1], {"prn": b""})
    refusal = archivist.refusal("catalogue", "publish", folder, *bad)
    assert "com1 .txt" in refusal and "prn" in refusal
    assert archivist.transfer()["state"] == "seeding"
    assert daemon.terminate() == 0
    page.goto(bookmark)
    expect(page.get_by_text("Lanternfish is not running")).to_be_visible()


def test_a_reader_subscribes_searches_plays_saves_and_mirrors(page, archivist, reader):
    voices = put(archivist.folder / "Harbour voices", {"Zoë Adler.wav": recording(), "notes.txt": b"A"})
    maps = put(archivist.folder / "Street maps", {"<b>1890.txt": b"map"})
    describe = "--describe", voices, "Dockers and their families remember the strike of 1974."
    naming = "--title", "Harbour Street Archive", "--publisher", "The Harbour Street Trust"
    publisher = archivist.start("catalogue", "publish", voices, maps, *naming, *describe)
    published = publisher.wait_for("published")
    daemon = visit(page, reader, "--download-limit", "2Mbit")
    look(page, "empty")
    click(page, "Library")
    page.get_by_label("Follow a catalogue").fill(published["link"][:-1])
    click(page, "Subscribe")
    expect(page.get_by_text("cut short or mistyped")).to_be_visible()
    look(page, "library-empty")
    click(page, "Collections")
    page.get_by_label("Download a collection").fill(published["link"])
    click(page, "Look inside")
    expect(page.locator("#signer")).to_have_text(published["signer"])
    expect(page.locator("#results > li")).to_have_count(2)
    click(page, "Count seeders")
    expect(page.locator("#results .pill")).to_have_text(["Only 1 seeder"] * 2)
    look(page, "catalogue")
    click(page, "All catalogues")
    page.locator("#words").fill("1890")
    expect(page.locator("#results > li")).to_have_count(1)
    click(page, "Save all of Street maps")
    expect(page.locator("#state")).to_have_text("Saved")
    assert reader.has(maps.name) == archivist.has(maps.name)
    look(page, "saved")
    click(page, "Library")
    page.locator("#words").fill('zoe "adl')
    expect(page.locator("#results .names bdi")).to_have_text(["Zoë Adler.wav"])
    look(page, "found")
    click(page, "Play Zoë Adler.wav")
    reader.wait_for(lambda: page.locator("audio").evaluate("audio => audio.currentTime") > 0.2)
    look(page, "playing")

    publisher.kill()
    expect(page.locator("#state")).to_have_text("Stalled")
    expect(page.locator("#why")).to_contain_text("What you have is safe")
    expect(page.locator("#left")).to_have_text("–")  # noqa: RUF001
    look(page, "stalled")
    click(page, "Pause")
    expect(page.locator("#state")).to_have_text("Paused")
    look(page, "paused")
    daemon.kill()
    expect(page.get_by_text("The daemon is not answering")).to_be_visible()
    look(page, "no-daemon")

    archivist.start("catalogue", "publish", voices, maps).wait_for("published")
    visit(page, reader)
    click(page, "Library")
    page.get_by_role("button", name="Harbour Street Archive Signed by").click()
    expect(page.get_by_text("Dockers and their families")).to_be_visible()
    click(page, "Mirror…")
    look(page, "mirroring")
    click(page, "Start mirroring")
    expect(page.locator("#state")).to_have_text("Seeding")
    rot(next(reader.folder.glob("mirror/*/Street maps/*")))
    click(page, "Check and repair")
    expect(page.locator("#fixity")).to_contain_text("Repaired")
    assert next(reader.folder.glob("mirror/*/Street maps/*")).read_bytes() == b"map"
    expect(page.locator("#state")).to_have_text("Seeding")
    look(page, "mirror")


def test_two_thousand_collections_are_paged_and_filtered_and_the_damaged_stand_out(page, reader):
    with Database(Home(reader.home), for_daemon=True).transaction() as draft:
        for n in range(2000):
            draft.transfers[f"{n:06}"] = Transfer(Get(str(ShareUri(os.urandom(32), 100)), "/a"))
            draft.resume_data[f"{n:06}"] = ResumeData(round=1, name=f"Tape {n}", saved=f"/a/{n}")
    entry = {"event": "checked", "time": "2027-01-01T00:00:00+00:00", "path": "/a/7", "intact": False}
    (reader.home / "fixity.log").write_text(json.dumps(entry | {"damaged": ["side A.wav"], "missing": []}))
    visit(page, reader)
    expect(page.locator("#listed")).to_have_text("50 of 2,000 collections")
    click(page, "Show more collections")
    expect(page.locator("#transfers li")).to_have_count(100)
    page.get_by_label("Filter collections").fill("tape 123")
    expect(page.locator("#transfers li")).to_have_count(11)
    look(page, "many")
    page.get_by_label("Filter collections").fill("")
    page.get_by_label("At risk").check()
    page.get_by_role("button", name="Tape 7 ").click()
    expect(page.locator("#transfers li")).to_have_count(1)
    expect(page.locator("#fixity-note")).to_contain_text("side A.wav")
    look(page, "damaged")


def test_warnings_and_each_kind_of_wait_are_put_plainly(page, reader):
    """These are hard to bring about, so the daemon's answers are altered on their way."""
    changes = {}

    def alter(route):
        result = route.fetch().json()["result"]
        for transfer in result.get("transfers", [result]):
            transfer.update(changes)
        route.fulfill(json={"result": result | {"upgrade": "please upgrade", "warnings": ["a guard fails"]}})

    visit(page, reader)
    page.get_by_label("Download a collection").fill(str(ShareUri(bytes(32), 100)))
    click(page, "Look inside")
    expect(page.locator("#why")).to_contain_text("Nobody who has this collection has been found yet")
    look(page, "looking")
    page.route(re.compile("/api/(list|show)"), alter)
    expect(page.locator("#warnings li")).to_have_text(["Please upgrade.", "A guard fails."])
    for state, stage, cause, words in [
        ("downloading", "busy", "relays refuse", "The network is busy"),
        ("waiting", "monthly limit", "the month's limit is reached", "The month's limit is reached."),
        ("failed", "failed", "the disk is full", "The disk is full. It is tried again in 2 min."),
    ]:
        changes.update(state=state, waiting={"stage": stage, "cause": cause, "retry_s": 120})
        changes["error"] = cause if state == "failed" else None
        expect(page.locator("#why")).to_contain_text(words)
        look(page, state)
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
