"""Tests `open` and `stop` with a real daemon, and the confirmation of a clicked link in a real browser."""

import shlex
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from playwright.sync_api import expect

from tests.cli.browser import Calls, click, link_behind, look, origin_of, page  # noqa: F401
from tests.cli.conftest import salted

pytestmark = pytest.mark.slow

linux_only = pytest.mark.skipif(sys.platform != "linux", reason="it would change this user's real desktop")


@pytest.fixture
def reader(reader):
    yield reader
    reader.ask("stop")


def test_it_starts_one_daemon_however_often_it_is_clicked_and_stop_ends_it(reader):
    with ThreadPoolExecutor(3) as clicks:
        urls = list(clicks.map(lambda _: reader.ask("open", "--no-browser")["url"], range(3)))
    assert {*map(origin_of, urls)} == {origin_of(reader.ask("page")["url"])}
    assert [reader.ask("stop"), reader.ask("stop")] == [{"stopped": True}, {"stopped": False}]
    assert "No daemon" in reader.refusal("list")


def test_what_keeps_the_daemon_from_starting_is_told(reader, newcomer):
    assert "missing.toml" in newcomer.refusal("open", "--no-browser", "--network", "missing.toml")
    assert "LANTERNFISH_UPLOAD_LIMIT" in reader.refusal("open", "--no-browser", LANTERNFISH_UPLOAD_LIMIT="x")


def test_a_clicked_link_fetches_nothing_until_the_reader_agrees(reader, archivist, page):  # noqa: F811
    link = archivist.offer("letters", {"first.txt": salted(b"Dear")})
    reader.environment["LANTERNFISH_DOWNLOADS"] = str(reader.folder)
    calls = Calls(page)
    for answer in "Cancel", "Open":
        page.goto(reader.ask("open", link, "--no-browser")["url"])
        expect(page.get_by_text(link)).to_be_visible()
        look(page, "clicked-link")
        assert {"list"} <= calls.methods <= {"list", "catalogues"}
        assert "#" not in page.url
        click(page, answer)
    expect(page.get_by_text("first.txt")).to_be_visible()
    assert not reader.ask("list")["transfers"]


@linux_only
def test_the_registered_commands_work_and_a_link_cannot_smuggle_an_option_in(reader, archivist, tmp_path):
    (tools := tmp_path / "tools").mkdir()
    for name in "xdg-mime", "browser":
        (tools / name).write_text(f'#!/bin/sh\necho "$@" > {tmp_path}/{name}.said\n')
        (tools / name).chmod(0o755)
    reader.environment |= {"XDG_DATA_HOME": str(tmp_path), "XDG_CONFIG_HOME": str(tmp_path)}
    reader.environment |= {"PATH": f"{tools}:{reader.environment['PATH']}", "BROWSER": "browser"}
    url = reader.ask("open", "--handle-links", "--at-login")["url"]
    entries = [
        next(tmp_path.glob(f"{folder}/lanternfish*.desktop")) for folder in ("applications", "autostart")
    ]
    click, login = (shlex.split(one.read_text().partition("Exec=")[2].splitlines()[0]) for one in entries)
    assert "x-scheme-handler/lanternfish" in (tmp_path / "xdg-mime.said").read_text()
    assert origin_of(reader.run(*login[4:]).stdout) == origin_of(url)

    link, network = archivist.offer("letters", {"a": b"x"}), (reader.home / "network.toml").read_bytes()
    assert click[-2:] == ["--", "%u"]
    for hostile in ["--network=other.toml"], [link, "--network", "other.toml"], [f"{link}?network=other"]:
        assert reader.run(*click[4:-1], *hostile).returncode == 2
    assert reader.run(*click[4:-1], link).returncode == 0
    assert (reader.home / "network.toml").read_bytes() == network
    # The token must not be in the browser's arguments, which other users of the machine can read.
    given = (tmp_path / "browser.said").read_text().strip()
    [handover] = [path for path in reader.home.glob("run/handover-*") if path.as_uri() == given]
    redirect = handover.read_text()
    assert link_behind(redirect.partition('location.replace("')[2].partition('"')[0]) == link
    assert link.partition(":")[2] not in redirect

    assert reader.run("open", "--no-handle-links", "--no-at-login").returncode == 0
    assert not any(entry.exists() for entry in entries)
