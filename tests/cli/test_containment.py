"""Tests that a changed share, a bad collection or a hostile local user does not disrupt the daemon."""

import contextlib
import http.client
import os
import socket

import pytest

from lanternfish.daemon.page.connection_limiter import MAX_CONNECTIONS
from lanternfish.runtime import call_api_method
from tests.cli.test_page import Visitor

pytestmark = pytest.mark.slow


def test_a_player_never_gets_bytes_of_a_later_edition(archivist):
    (folder := archivist.folder / "tapes").mkdir()
    (folder / "b.wav").write_bytes(original := os.urandom(24 << 20))
    archivist.daemon()
    visitor = Visitor(archivist.ask("page")["url"])
    archivist.ask("share", folder)
    id = archivist.transfer()["id"]
    address = visitor.address(id, "b.wav")
    with contextlib.closing(http.client.HTTPConnection(visitor.host)) as player:
        player.request("GET", address)
        response = player.getresponse()
        body = response.read(1 << 20)
        (folder / "a.wav").write_bytes(os.urandom(24 << 20))
        archivist.ask("share", folder)
        try:
            body += response.read()
        except http.client.IncompleteRead as cut:
            body += cut.partial
    assert original.startswith(body)
    status, _, body = visitor.request("GET", address, Range="bytes=-10")
    assert status == 403 or body == original[-10:]
    assert visitor.request("GET", visitor.address(id, "b.wav"))[2] == original


def test_a_figure_that_was_shown_outlasts_a_crash(reader, archivist):
    link = archivist.offer("talks", {"long.wav": os.urandom(8_000_000)})
    daemon = reader.daemon("--download-limit", "2Mbit")
    reader.ask("get", link, "--to", reader.folder / "disk", "--detach")

    def verified():
        return call_api_method(reader.home / "run" / "daemon.sock", "summary", {"id": link})["verified_bytes"]

    shown = reader.wait_for(verified)
    daemon.kill()
    # Move the disk away, so that the reported progress cannot come from the piece store.
    (reader.folder / "disk").rename(reader.folder / "away")
    reader.daemon()
    reader.transfer()
    assert verified() >= shown


def test_a_bag_that_trips_its_parser_fails_alone(archivist):
    (archivist.folder / "gift" / "data").mkdir(parents=True)
    declaration = "BagIt-Version: 1.0\n" * 2 + "Tag-File-Character-Encoding: UTF-8\n"
    (archivist.folder / "gift" / "bagit.txt").write_text(declaration)
    (archivist.folder / "tape").write_bytes(b"side A")
    daemon = archivist.daemon()
    assert "not a valid bag" in archivist.refusal("share", "gift")
    archivist.ask("share", "tape")
    daemon.kill()
    archivist.daemon()
    archivist.transfer(state="failed", name="gift")
    archivist.transfer(state="seeding")


def test_strangers_at_the_page_make_way_and_shut_nobody_out(reader):
    reader.daemon()
    visitor = Visitor(reader.ask("page")["url"])
    host, port = visitor.host.split(":")
    with contextlib.ExitStack() as stack:
        owner = stack.enter_context(contextlib.closing(http.client.HTTPConnection(visitor.host)))

        def owner_is_answered():
            owner.request("POST", "/api/list", "{}", {"Authorization": f"Bearer {visitor.token}"})
            return b"transfers" in owner.getresponse().read()

        assert owner_is_answered()
        strangers = [
            stack.enter_context(socket.create_connection((host, int(port)), timeout=60))
            for _ in range(3 * MAX_CONNECTIONS)
        ]
        assert visitor.call("list")["transfers"] == reader.ask("list")["transfers"] == []
        assert owner_is_answered()
        for stranger in strangers[: 2 * MAX_CONNECTIONS]:
            assert stranger.recv(1) == b""
