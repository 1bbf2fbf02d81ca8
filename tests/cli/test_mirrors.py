"""The commands and the page tell a publisher when it can switch off, and let an operator prune a mirror."""

import json
import time

import pytest
from playwright.sync_api import expect

from lab.rigs.daemon import code_in
from lanternfish.api import Lanternfish
from tests.cli.browser import click, page, visit  # noqa: F401
from tests.cli.conftest import salted
from tests.store.rig import put

# ruff: noqa: F811

pytestmark = pytest.mark.slow


def test_a_publisher_waits_until_it_can_switch_off_and_the_operator_prunes(
    archivist, reader, page, network_file
):
    papers = put(archivist.folder / "papers", {name: f"{archivist.folder}/{name}".encode() for name in "ab"})
    visit(page, archivist)
    operators_page = reader.daemon("--page").said("ready")[0]["page"]
    publish = "catalogue", "publish", "--public", "--title", "Harbour", papers
    link = archivist.start(*publish).wait_for("published")["link"]
    mirror = "catalogue", "mirror", link, "--to", (folder := reader.folder / "mirror"), "--public"
    name = reader.start(*mirror).wait_for("edition")["mirror"]
    early = archivist.run("catalogue", "mirrors", "--wait", "1s")
    assert early.returncode == 1 and "switch off now" not in early.stdout

    click(page, "My collections")
    click(page, "Harbour")
    click(page, "Rely on a mirror…")
    page.locator("dialog [name=name]").fill(name)
    click(page, "Rely on it")
    expect(page.locator("#custody")).to_contain_text("You can switch off now", timeout=60_000)

    (papers / "b").unlink()
    archivist.start(*publish, "--confirm", code_in(archivist.run(*publish).stderr)).wait_for("published")
    assert not archivist.run("catalogue", "mirrors", "--wait", "1m").returncode
    assert json.loads(archivist.run("status", "--json").stdout)["mirrors"]["safe"]
    assert "You can switch off now" in archivist.run("stop").stdout
    with Lanternfish(archivist.home, network_file) as node:
        node.name_mirror(name, "County")
        node.publish(papers, public=True)
        found = node.mirrors(wait=60)
        assert found["safe"] and found["named"][0]["label"] == "County"

    shown = reader.run("catalogue", "prune", link, "--to", folder)
    assert "A possible last copy" in shown.stdout and "--confirm" in shown.stderr
    page.goto(operators_page)
    click(page, "My collections")
    click(page, "Harbour")
    click(page, "Prune old copies…")
    click(page, "Delete")
    expect(page.get_by_role("dialog")).to_be_hidden()
    assert sorted(path.name for path in folder.glob("*/papers/*")) == ["a", "b"]


def test_the_page_shows_a_mirrors_terms_and_keeps_them_when_it_is_asked_again(archivist, reader, page):
    maps = put(archivist.folder / "maps", {"quay": salted(b"quay")})
    link = archivist.start("catalogue", "publish", maps, "--title", "Harbour").wait_for("published")["link"]
    reader.daemon()
    reader.ask(
        "catalogue", "mirror", link, "--to", reader.folder / "copies", "--disk", "5GB", "--keep", "maps"
    )
    before = reader.transfer(kind="mirror")
    reader.ask("stop")
    visit(page, reader)
    page.get_by_text("About this catalogue").click()
    click(page, "Keep a mirror…")
    expect(page.get_by_label("Use at most this many gigabytes")).to_have_value("5")
    click(page, "Start mirroring")
    expect(page.locator(".facts").filter(has_text="Use at most")).to_contain_text("5")
    after = reader.transfer(kind="mirror")
    assert (after["disk"], after["keep"], after["path"]) == (5 * 10**9, ["maps"], before["path"])


def test_the_wait_for_mirrors_outlasts_a_restart_of_the_daemon(archivist, reader):
    maps, daemon = put(archivist.folder / "maps", {"quay": salted(b"quay")}), archivist.daemon()
    link = archivist.ask("catalogue", "publish", maps, "--title", "Harbour")["link"]
    mirror = "catalogue", "mirror", link, "--to", reader.folder / "copies"
    name = (first := reader.start(*mirror)).wait_for("edition")["mirror"]
    first.kill()
    archivist.ask("catalogue", "mirrors", "--rely-on", name)
    waiting = archivist.start("catalogue", "mirrors", "--wait", "10m")
    time.sleep(3)  # No event says that it has begun to wait.
    daemon.kill()
    archivist.daemon()
    reader.start(*mirror)
    assert waiting.process.wait(180) == 0
