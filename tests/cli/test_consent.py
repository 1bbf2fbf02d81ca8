"""The question about a publication's changes, for a person, a script and a service."""

import csv

import pytest
from playwright.sync_api import expect

from tests.cli.browser import click, look, page, visit  # noqa: F401
from tests.cli.publishers import signed
from tests.store.rig import put

# ruff: noqa: F811

pytestmark = pytest.mark.slow
FILES = {"voices/1.wav": b"first voice", "voices/2.wav": b"second voice", "maps/north.tif": b"north"}


def command_for(top):
    return "catalogue", "publish", "--public", "--title", "Harbour", "--subfolders", top


def test_a_person_confirms_one_list_and_a_script_names_its_files(archivist):
    archivist.daemon()
    command = command_for(top := put(archivist.folder / "holdings", FILES))
    archivist.ask(*command)

    def exported():
        return archivist.ask("catalogue", "export")["csv"]

    first = exported()
    put(top, {"voices/1.wav": b""})
    (top / "voices/2.wav").unlink()
    declined = archivist.at_terminal(*command, typed=b"\n")
    assert declined.returncode and "1.wav (was 11 bytes, now 0)\n" in declined.stderr
    assert "2.wav\n" in declined.stderr and exported() == first
    assert not archivist.at_terminal(*command, typed=b"y\n").returncode
    assert (second := exported()) != first

    put(top, {"maps/north.tif": b"corrected", "maps/south.tif": b"south"})
    assert f"--add {top / 'maps/north.tif'}" in archivist.refusal(*command, "--all-new-files")
    assert "meant for --add" in archivist.refusal(*command, "--add", *sorted(top.glob("maps/*")))
    assert exported() == second
    archivist.ask(*command, "--add", "holdings/maps/north.tif")
    assert exported() != second
    (top / "maps").rename(top / "charts")
    assert f"--moved {top / 'maps'} {top / 'charts'}" in archivist.run(*command, "--preview").stdout


def test_a_service_that_has_lost_a_file_serves_its_last_edition_and_waits(archivist, reader):
    command = command_for(top := put(archivist.folder / "holdings", FILES))
    link = (service := archivist.start(*command)).wait_for("published")["link"]
    service.terminate()
    before = archivist.ask("catalogue", "export")["csv"]
    (top / "voices/2.wav").unlink()
    service = archivist.start(*command)
    assert "2.wav" in service.wait_for("waiting", lambda event: event["stage"] == "question")["cause"]
    reader.ask("catalogue", "subscribe", link)
    maps, _ = csv.DictReader(before.splitlines())
    reader.ask("get", maps["link"], "--to", "got")
    assert reader.has("got/maps") == {"north.tif": b"north"}
    assert not service.said("published") and archivist.ask("catalogue", "export")["csv"] == before


def test_the_page_names_every_change_and_has_one_box_for_them(page, archivist):
    visit(page, archivist)
    top = put(archivist.folder / "holdings", FILES)
    archivist.ask(*command_for(top), "--set", top / "voices", "rights", "CC BY 4.0")
    put(top, {"voices/1.wav": b"", "maps/north.tif": b"NORTH"})
    (top / "voices/2.wav").unlink()
    click(page, "Publish")
    for words in "1.wav (was 11 bytes, now 0)", "2.wav", "north.tif", "CC BY 4.0":
        expect(page.locator("#question")).to_contain_text(words)
    expect(page.locator("#go")).to_be_disabled()
    look(page, "question")
    page.get_by_label("I mean all these changes").check()
    page.locator("#go").click()
    archivist.transfer(state="seeding", total_bytes=len(b"NORTH"))
    assert signed(archivist)["voices"].files == 1 and archivist.ask("verify", top / "voices")["intact"]
