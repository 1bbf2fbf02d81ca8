"""The rules of the page's HTTP server, against a real network."""

import http.client
import json
import os
from urllib.parse import urlsplit

import pytest

from tests.cli.browser import TIMEOUT_MS, recording
from tests.cli.conftest import salted

pytestmark = pytest.mark.slow

HOSTILE_NAME = "<img src=x onerror=alert(1)>.html"
SCRIPT = b"<script>document.title = 'ran'</script>"


@pytest.fixture
def link(archivist):
    files = {"tape.wav": recording(), "notes.txt": b"side A", HOSTILE_NAME: SCRIPT, "drawing.svg": SCRIPT}
    return archivist.offer("talks", files)


class Visitor:
    def __init__(self, url):
        parts = urlsplit(url)
        self.host, self.token = parts.netloc, parts.fragment

    def request(self, method, path, body=None, **headers):
        connection = http.client.HTTPConnection(self.host, timeout=TIMEOUT_MS / 1000)
        try:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            return response.status, response.headers, response.read()
        finally:
            connection.close()

    def call(self, method, **params):
        authority = {"Authorization": f"Bearer {self.token}"}
        return json.loads(self.request("POST", f"/api/{method}", json.dumps(params), **authority)[2])[
            "result"
        ]

    def address(self, id, path):
        [file] = self.call("files", id=id, search=path)["files"]
        return f"/content/{id}/{self.call('show', id=id)['ticket']}/{file['index']}"


def test_only_the_page_itself_with_its_token_gets_in(reader):
    reader.daemon()
    visitor = Visitor(reader.ask("page")["url"])
    key = {"Authorization": f"Bearer {visitor.token}"}
    port = visitor.host.partition(":")[2]
    assert visitor.host.startswith("127.")
    for status, headers in [
        (200, key),
        (200, key | {"Origin": f"http://{visitor.host}"}),
        (200, key | {"Host": f"127.0.0.1:{port}"}),
        (401, {}),
        (401, {"Authorization": "Bearer \xe9"}),
        (401, {"Cookie": f"token={visitor.token}"}),
        (403, key | {"Host": f"rebound.example:{port}"}),
        (403, key | {"Origin": "http://127.0.0.1:1"}),
        (403, key | {"Origin": "null"}),
    ]:
        assert visitor.request("POST", "/api/list", "{}", **headers)[0] == status, headers
    for body in "", "[]", "{", b"\xff", '{"colour": 1}':
        assert visitor.request("POST", "/api/list", body, **key)[0] == 400
    assert visitor.request("GET", "/", Host="rebound.example")[0] == 403
    assert visitor.request("GET", "/..%2fserver.py")[0] == 404
    assert visitor.token.encode() not in visitor.request("GET", "/")[2]


def test_content_comes_in_any_range_and_is_never_wrong_or_runnable(reader, archivist, link):
    daemon = reader.daemon("--download-limit", "4Mbit")
    visitor = Visitor(reader.ask("page")["url"])
    id = visitor.call("get", link=link, to=str(reader.folder))["id"]
    reader.transfer(state="downloading")
    tape, original = visitor.address(id, "tape.wav"), archivist.has("talks")["tape.wav"]
    for asked, expected in [
        ("bytes=-10", original[-10:]),
        ("bytes=9000000-9600000", original[9_000_000:9_600_001]),
        ("bytes=262143-262144", original[262_143:262_145]),
    ]:
        status, _, body = visitor.request("GET", tape, Range=asked)
        assert (status, body) == (206, expected)
    assert reader.transfer()["verified_bytes"] < len(original)
    assert visitor.request("GET", tape, Range=f"bytes={len(original)}-")[0] == 416
    assert visitor.request("GET", tape, Range="bytes=-0")[0] == 416
    for ignored in (
        {"Range": "bytes=0-1,5-6"},
        {"Range": "items=0-1"},
        {"Range": "bytes=0-1", "If-Range": '"other"'},
    ):
        status, headers, body = visitor.request("GET", visitor.address(id, "drawing.svg"), **ignored)
        assert (status, body) == (200, SCRIPT) and "Content-Range" not in headers
    assert visitor.request("GET", f"/content/{id}/{'0' * 32}/0")[0] == 403
    assert visitor.request("GET", f"{tape}9")[0] == 404
    for name in HOSTILE_NAME, "drawing.svg":
        _, headers, body = visitor.request("GET", visitor.address(id, name))
        assert body == SCRIPT
        assert headers["Content-Type"] == "application/octet-stream"
        assert headers["Content-Disposition"].startswith("attachment")
        assert headers["Content-Security-Policy"].startswith("sandbox;")

    daemon.kill()
    daemon = reader.daemon()
    reader.transfer(state="saved")
    daemon.kill()
    reader.daemon()
    visitor = Visitor(reader.ask("page")["url"])
    assert visitor.request("GET", tape)[0] == 403  # A ticket is invalid after the daemon restarts.
    reader.wait_for(lambda: visitor.call("show", id=id)["file_count"])
    tape = visitor.address(id, "tape.wav")
    assert visitor.request("GET", tape)[2] == original
    with open(reader.folder / "talks" / "tape.wav", "r+b") as file:
        os.pwrite(file.fileno(), bytes([original[1_000_000] ^ 1]), 1_000_000)
    with pytest.raises(http.client.IncompleteRead) as cut:
        visitor.request("GET", tape)
    assert original.startswith(cut.value.partial)


def test_a_links_ticket_reads_that_collection_and_no_other(reader, archivist, link):
    reader.daemon()
    visitor = Visitor(reader.ask("page")["url"])
    other = archivist.offer("letters", {"first.txt": (letter := salted(b"Dear"))})
    ticket = visitor.call("look", link=other, patience=0)["ticket"]
    assert visitor.request("GET", f"/content/{other}/{ticket}/0")[::2] == (200, letter)
    assert visitor.request("GET", f"/content/{link}/{ticket}/0")[0] == 403
    assert visitor.call("list")["transfers"] == []
