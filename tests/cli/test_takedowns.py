"""The command, Python and the page say what a takedown takes down, and whether the mirrors can know."""

import json

import pytest
from playwright.sync_api import expect

from lanternfish.api import Lanternfish
from lanternfish.daemon.remote import DaemonClient
from lanternfish.library.library import Library
from lanternfish.runtime import Home, Refused
from tests.cli.browser import click, page, visit  # noqa: F401
from tests.cli.conftest import wait_for
from tests.store.rig import put

# ruff: noqa: F811

pytestmark = pytest.mark.slow

PUBLISH = "catalogue", "publish", "--public", "--title", "Harbour"
ANNOUNCED = "The edition that tells the mirrors has been announced."


@pytest.fixture
def folders(archivist):
    return [
        put(archivist.folder / name, {file: f"{archivist.folder}/{name}/{file}".encode() for file in "ab"})
        for name in ("voices", "maps")
    ]


def listed(reader, catalogue):
    done = reader.run("catalogue", "subscribe", catalogue, "--json")
    assert not done.returncode, done.stderr
    lines = map(json.loads, reader.run("catalogue", "browse", catalogue, "--json").stdout.splitlines())
    return {one["name"]: one["link"] for one in lines if one["event"] == "collection"}


@pytest.mark.parametrize("has_daemon", [True, False])
def test_a_refused_command_waits_until_its_takedown_has_been_announced(
    archivist, reader, folders, has_daemon
):
    voices, maps = folders
    if has_daemon:
        archivist.daemon()
    catalogue = archivist.start(*PUBLISH, *folders).wait_for("published")["link"]
    done = archivist.run(*PUBLISH, "--keep", "--without", voices, f"{maps}-typo", "--json")
    assert done.returncode and "leave the mirrors: voices." in done.stderr and ANNOUNCED in done.stderr
    [event] = (one for one in map(json.loads, done.stdout.splitlines()) if one.get("event") == "takedown")
    assert event["announced"] and event["collections"] == [str(voices)]
    assert listed(reader, catalogue).keys() == {"maps"}


def test_a_command_says_that_mirrors_have_not_been_told_while_the_publication_is_paused(archivist, folders):
    archivist.daemon()
    archivist.ask(*PUBLISH, *folders)
    DaemonClient(Home(archivist.home)).change("pause", id=archivist.transfer(kind="publish")["id"])
    for _ in range(2):
        done = archivist.run(*PUBLISH, "--keep", "--exclude", folders[0] / "a", f"{folders[1]}-typo")
        assert done.returncode and "voices" in done.stderr
        assert "Mirrors have not been told, since the publication is paused" in done.stderr


def mirrored_publication(archivist, reader, folders):
    """Returns a publishing command and its mirror, once the one has heard from the other."""
    publisher = archivist.start(*PUBLISH, *folders)
    words = (
        "catalogue",
        "mirror",
        publisher.wait_for("published")["link"],
        "--to",
        reader.folder / "copies",
        "--public",
    )
    (mirror := reader.start(*words)).wait_for("mirrored")
    database = Library(Home(archivist.home)).database
    wait_for(lambda: database.read_snapshot().has_mirrors)
    return publisher, mirror, words


def test_a_refused_command_announces_its_takedown_until_the_mirror_has_it(archivist, reader, folders, capfd):
    publisher, mirror, words = mirrored_publication(archivist, reader, folders)
    publisher.terminate()
    mirror.terminate()
    command = archivist.start(*PUBLISH, "--keep", "--exclude", folders[0] / "a", f"{folders[1]}-typo")
    database = Library(Home(archivist.home)).database
    wait_for(lambda: database.read_snapshot().published_edition.takedown == "announced")
    assert command.process.poll() is None and "-typo" in capfd.readouterr().err
    reader.start(*words)
    assert command.wait_for("takedown")["held"] and command.process.wait(60)
    assert listed(reader, words[2]).keys() == {"maps"}


def test_a_publication_that_is_stopped_before_a_mirror_has_its_takedown_fails(archivist, reader, folders):
    publisher, mirror, _ = mirrored_publication(archivist, reader, folders)
    publisher.terminate()
    mirror.terminate()
    assert publisher.process.returncode == 0
    publisher = archivist.start(*PUBLISH, "--keep", "--exclude", folders[0] / "a")
    publisher.wait_for("published")
    publisher.process.terminate()
    assert publisher.process.wait(60) == 1


def test_stop_and_python_say_that_a_takedown_is_unfinished(archivist, network_file, folders):
    with Lanternfish(archivist.home, network_file) as node:
        node.publish(*folders, title="Harbour", public=True)
        node.name_mirror("abcd-" * 5 + "abcd")
        with pytest.warns(match="No longer listed"):
            node.publish(without=[folders[0]], public=True)
        with pytest.warns(match="No mirror has your last takedown"):
            node.close()
    archivist.daemon()
    assert "No mirror has your last takedown" in archivist.run("stop").stderr


def test_the_page_announces_a_takedown_after_the_publication_was_removed(page, archivist, reader, folders):
    visit(page, archivist)
    catalogue = archivist.ask(*PUBLISH, *folders)["link"]
    daemon = DaemonClient(Home(archivist.home))
    daemon.change("name_mirror", name="abcd-" * 5 + "abcd")
    daemon.change("remove", id=archivist.transfer(kind="publish")["id"])
    click(page, "Publish")
    page.locator("summary").filter(has_text="nchanged").click()
    click(page, "Leave out voices")
    click(page, "Take down voices now")
    expect(page.locator("#takedown")).to_contain_text(f"{ANNOUNCED} No mirror has it yet", timeout=60_000)
    assert listed(reader, catalogue).keys() == {"maps"}
    click(page, "Put back voices")
    expect(page.get_by_text("stays down until you publish")).to_be_visible()


def test_get_with_seed_ends_at_a_takedown_and_says_why(archivist, reader, folders):
    archivist.daemon()
    catalogue = archivist.ask(*PUBLISH, folders[0])["link"]
    link = listed(reader, catalogue)["voices"]
    seeder = reader.start("get", link, "--to", reader.folder, "--seed", "--public")
    seeder.wait_for("saved")
    archivist.ask(*PUBLISH, "--keep", "--without", folders[0])
    assert not listed(reader, catalogue)
    assert seeder.wait_for("taken_down")["catalogue"] == catalogue
    assert seeder.process.wait(60) == 0 and (reader.folder / "voices/a").exists()


def test_python_is_warned_of_what_a_refused_publication_has_taken_down(archivist, network_file, folders):
    with Lanternfish(archivist.home, network_file) as node:
        node.publish(*folders, title="Harbour", public=True)
        with pytest.warns(match=f"voices. {ANNOUNCED}"), pytest.raises(Refused):
            node.publish(f"{folders[1]}-typo", without=[folders[0]], public=True)


def test_the_page_takes_down_when_it_saves_and_can_publish_an_empty_edition(page, archivist, reader, folders):
    visit(page, archivist)
    catalogue = archivist.ask(*PUBLISH, *folders)["link"]
    click(page, "Publish")
    page.locator("summary").filter(has_text="nchanged").click()
    click(page, "Files of voices")
    click(page, "Leave out a")
    click(page, "Save")
    expect(page.get_by_text(f"voices. {ANNOUNCED}")).to_be_visible(timeout=60_000)
    assert listed(reader, catalogue).keys() == {"maps"}
    page.get_by_role("searchbox").fill("maps")
    click(page, "Leave out maps")
    click(page, "Take down maps now")
    expect(page.get_by_text(f"voices, maps. {ANNOUNCED}")).to_be_visible(timeout=60_000)
    assert not listed(reader, catalogue)
    page.get_by_role("searchbox").fill("voices")
    click(page, "Leave out voices")
    click(page, "Publish the new edition")
    archivist.transfer(takedown=None, state="seeding")


def test_the_page_takes_down_while_an_edition_is_pending(page, archivist, reader, folders):
    visit(page, archivist)
    catalogue = archivist.ask(*PUBLISH, folders[0])["link"]
    id = archivist.transfer(kind="publish")["id"]
    with (folders[1] / "film").open("wb") as film:
        film.truncate(16 << 30)  # The pause comes long before this has been read.
    daemon = DaemonClient(Home(archivist.home))
    daemon.change("publish", keep=True, paths=[str(folders[1])], public=True)
    daemon.change("pause", id=id)
    click(page, "Publish")
    click(page, "Files of maps")
    click(page, "Leave out film")
    click(page, "Save")
    click(page, "Take down voices now")
    expect(page.locator("#takedown")).to_contain_text("the publication is paused")
    daemon.change("resume", id=id)
    archivist.transfer(state="seeding", takedown=lambda found: found and found["announced"])
    [(name, link)] = listed(reader, catalogue).items()
    assert name == "maps" and "film" not in reader.run("files", link).stdout


def test_a_file_that_is_left_out_on_a_shares_screen_stops_at_once(page, archivist, folders):
    visit(page, archivist)
    archivist.ask("share", folders[0], "--public")
    click(page, "My collections")
    click(page, "voices")
    click(page, "Update…")
    click(page, "Leave out a")
    expect(page.locator("#stopped")).to_be_visible()
    archivist.transfer(error=lambda error: error and "excluded" in error)
    page.get_by_label("Files and folders to leave out").fill("//a\nb")
    expect(page.locator("#unsaved")).to_be_visible()
    click(page, "Stop sharing it now")
    expect(page.locator("#unsaved")).to_have_count(0)


def test_python_is_warned_when_an_update_stops_its_seeding(archivist, reader, network_file, folders):
    archivist.daemon()
    catalogue = archivist.ask(*PUBLISH, folders[0])["link"]
    with Lanternfish(reader.home, network_file) as node:
        node.subscribe(catalogue)
        node.get(node.search()[0].link, reader.folder, seed=True, public=True)
        archivist.ask(*PUBLISH, "--keep", "--without", folders[0])
        with pytest.warns(match="no longer seeded"):
            node.update()
