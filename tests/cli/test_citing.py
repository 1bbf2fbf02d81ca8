"""Lasting links, exports, and the rest of what a catalogue offers to commands and programs."""

import csv
import io
import json
from pathlib import Path

import pytest
from playwright.sync_api import expect

from lanternfish.api import Lanternfish, Refused
from lanternfish.manifest import Manifest
from lanternfish.manifest.citation import Citation
from tests.cli.browser import button, click, open_link, page, visit  # noqa: F401
from tests.store.rig import contents, put, rot

# ruff: noqa: F811

pytestmark = [pytest.mark.slow, pytest.mark.timeout(300)]

VOICES = {"side a/tape.wav": b"RIFF" * 999, "side a/notes.txt": b"wrong", "index": b"index"}


def test_a_program_publishes_and_another_searches_chooses_and_follows_a_correction(
    archivist, reader, network_file, monkeypatch
):
    voices, maps = put(archivist.folder / "voices", VOICES), put(archivist.folder / "maps", {"a": b"a"})
    with Lanternfish(archivist.home, network_file) as owner, Lanternfish(reader.home, network_file) as node:
        about = {voices: {"title": "Harbour voices", "subject": ["Docks"], "date": "1894"}}
        node.subscribe(catalogue := owner.publish(voices, title="Harbour", descriptions=about))
        [first] = node.search("harb", subject="Docks")
        assert node.search(creator=None, decade=1890) == [first] and not node.search(decade=1900)
        assert (first.title, first.files, first.catalogue) == ("Harbour voices", 3, catalogue)
        assert dict(node.files(first.link)) == {name: len(content) for name, content in VOICES.items()}
        assert contents(node.get(first.link, reader.folder / "a", only=["*.txt"])) == {
            "side a/notes.txt": b"wrong"
        }
        with monkeypatch.context() as patched:
            patched.delattr(Manifest, "parse")  # The list of files is not fetched again.
            assert node.open(f"{first.link}/index").read() == b"index"

        put(voices, {"side a/notes.txt": b"right!"})
        with pytest.warns(UserWarning, match="voices has changed"):
            assert owner.publish(maps, add=[voices / "side a/notes.txt"]) == catalogue
        assert node.open(f"{first.lasting_link}/side%20a/notes.txt").read() == b"right!"
        assert [one.name for one in node.search()] == ["maps", "voices"]
        with pytest.warns(UserWarning, match=node.search("voices")[0].link):
            node.files(first.link)
        for mistake in (
            lambda: node.get(node.search("maps")[0].link, reader.folder, only=[]),
            lambda: node.search(colour="red"),
            lambda: node.files(first.lasting_link + "s"),
            lambda: owner.publish(descriptions={maps: {"colour": "red"}}),
        ):
            with pytest.raises(Refused):
                mistake()


@pytest.mark.parametrize("daemon", [False, True])
def test_get_follows_a_lasting_link_to_one_file_and_tells_of_a_replaced_edition(archivist, reader, daemon):
    archivist.daemon()
    voices = put(archivist.folder / "voices", VOICES)
    archivist.ask("catalogue", "publish", voices, "--title", "Harbour", "--set", voices, "title", 'A, "B"')
    exported = archivist.ask("catalogue", "export")["csv"]
    [row] = csv.DictReader(io.StringIO(exported.removeprefix("\N{BYTE ORDER MARK}")))
    assert (row["folder"], row["title"], row["files"]) == ("voices", 'A, "B"', "3")
    if daemon:
        reader.daemon()
    cited = f"{row['lasting_link']}/side%20a/notes.txt"
    reader.ask("get", cited, "--to", "first")
    assert reader.has("first/voices") == {"side a/notes.txt": b"wrong"}

    put(archivist.folder, {"voices/side a/notes.txt": b"right!", "export.csv": exported.encode()})
    archivist.agree("catalogue", "publish", "--keep", "--csv", "export.csv")
    reader.ask("get", cited, "--to", "second")
    assert reader.has("second/voices") == {"side a/notes.txt": b"right!"}
    told = reader.start("get", f"{row['link']}/side a/notes.txt", "--to", reader.folder / "first").wait_for(
        "replaced"
    )
    assert told["newer_link"] == reader.ask("catalogue", "browse")["link"]


def test_the_page_cites_a_file_follows_that_link_and_tells_of_a_replaced_edition(page, archivist, reader):
    archivist.daemon()
    voices = put(archivist.folder / "voices", VOICES)
    archivist.ask("catalogue", "publish", voices, "--title", "Harbour")
    first = archivist.ask("catalogue", "browse")
    page.context.grant_permissions(["clipboard-read", "clipboard-write"])
    visit(page, reader)
    open_link(page, f"{first['lasting_link']}/side%20a")
    expect(page.get_by_label("Find a file")).to_have_value("side a")
    page.get_by_text("notes.txt").click()
    expect(page.get_by_text("wrong", exact=True)).to_be_visible()
    button(page, "Copy this file\u2019s link").last.click()
    expect(button(page, "Copied")).to_be_visible()
    cited = page.evaluate("navigator.clipboard.readText()")
    assert Citation.find(cited) == Citation.find(f"{first['lasting_link']}/side%20a/notes.txt")

    put(voices, {"side a/notes.txt": b"right!"})
    archivist.agree("catalogue", "publish", "--keep")
    open_link(page, cited)
    expect(page.get_by_text("right!", exact=True)).to_be_visible()
    open_link(page, f"{first['link']}/side%20a/notes.txt")
    click(page, "Open the newer edition")
    expect(page.get_by_text("right!", exact=True)).to_be_visible()


def test_the_publish_page_is_searched_and_exported(page, archivist):
    visit(page, archivist)
    a, b = (put(archivist.folder / name, {"tape": name.encode()}) for name in "ab")
    archivist.ask("catalogue", "publish", a, b, "--title", "Harbour", "--set", b, "creator", "Zoë Quayle")
    click(page, "Publish")
    page.get_by_label("Find a collection").fill("quayle")
    expect(page.locator("#altered h3 bdi")).to_have_text(["b"])
    with page.expect_download() as saving:
        click(page, "Export descriptions")
    assert saving.value.path().read_bytes().decode() == archivist.ask("catalogue", "export")["csv"]


def test_a_person_is_asked_before_other_collections_are_withdrawn_and_a_script_is_refused(archivist):
    def publish_at_terminal(answer, *arguments):
        return archivist.at_terminal("catalogue", "publish", *arguments, typed=answer)

    def listed():
        return archivist.ask("catalogue", "list")["collections"]

    archivist.daemon()
    a, b, c, d = (put(archivist.folder / name, {"tape": name.encode()}) for name in "abcd")
    archivist.ask("catalogue", "publish", a, b, c, d, "--title", "Harbour")
    refused = publish_at_terminal(b"\n", a)
    assert refused.returncode and listed() == 4
    assert all(f"  {one} (" in refused.stderr for one in (b, c, d))
    assert not publish_at_terminal(b"n\n", "--keep", "--without", d).returncode and listed() == 3
    assert not publish_at_terminal(b"y\n", a, b).returncode and listed() == 2
    assert "would be withdrawn" in archivist.refusal("catalogue", "publish", a) and listed() == 2
    assert not archivist.run("catalogue", "publish", a, "--yes").returncode and listed() == 1


@pytest.mark.parametrize("daemon", [False, True])
def test_verify_checks_every_path_before_it_waits_for_a_repair(archivist, reader, daemon):
    names = f"a {daemon}", f"b {daemon}"
    for name in names:
        reader.ask("get", archivist.offer(name, {"tape": name.encode()}), "--to", "out")
    archivist.close()
    rot(reader.folder / "out" / names[0] / "tape")
    if daemon:
        reader.daemon()
    checking = reader.start("verify", *(reader.folder / "out" / name for name in names))
    checking.wait_for("checked", lambda entry: entry["intact"])
    assert [entry["intact"] for entry in checking.said("checked")] == [False, True]
    assert checking.process.poll() is None


def test_getting_a_lasting_link_reports_only_its_collection_as_saved(reader, archivist):
    archivist.daemon()
    archivist.ask(
        "catalogue", "publish", put(archivist.folder / "maps", {"quay": b"A map"}), "--title=Harbour"
    )
    done = reader.run("get", archivist.ask("catalogue", "browse")["lasting_link"], "--to", "room", "--json")
    events = map(json.loads, done.stdout.splitlines())
    assert [Path(one["path"]).name for one in events if one["event"] == "saved"] == ["maps"]


def test_a_piped_link_that_is_broken_just_before_its_path_is_not_taken_for_the_whole(reader, archivist):
    archivist.daemon()
    link = archivist.ask("share", put(archivist.folder / "voices", VOICES))["link"]
    done = reader.run("files", "-", stdin=f"{link}\n/index\n")
    assert done.returncode and "not clear where this link ends" in done.stderr
