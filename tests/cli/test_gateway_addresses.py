"""A gateway's addresses and feeds, for a phone on plain HTTP behind a proxy's sub-path, and for programs."""

import contextlib
import http.client
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import quote, urljoin, urlsplit
from xml.etree import ElementTree

import pytest
from PIL import Image
from playwright.sync_api import expect

from lanternfish.manifest.citation import Citation
from tests.cli import tiffs
from tests.cli.browser import PHONE_WIDTH, TIMEOUT_MS, button, chromium, look
from tests.cli.conftest import salted, wait_for
from tests.cli.test_gateway import serve
from tests.store.rig import put

pytestmark = pytest.mark.slow

ATOM = {"": "http://www.w3.org/2005/Atom"}
NOTES = "100% & more #1/Zo\xeb's notes?.txt"


def fetch(url, method="GET", body=None, headers=()):
    address = urlsplit(url)
    with contextlib.closing(http.client.HTTPConnection(address.netloc)) as connection:
        connection.request(method, f"{address.path}?{address.query}", body, dict(headers))
        answer = connection.getresponse()
        return answer.status, answer.read(), answer.getheaders()


@contextlib.contextmanager
def proxy_before(url):
    """Yields the port of a proxy that serves a gateway under /reading/room/."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, body, headers = fetch(
                url + self.path.removeprefix("/reading/room/"), self.command, body, self.headers.items()
            )
            with contextlib.suppress(ConnectionError):
                self.send_response_only(status)
                for header in headers:
                    self.send_header(*header)
                self.end_headers()
                self.wfile.write(body)

        do_POST = do_GET

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server.server_port
        server.shutdown()


def test_a_phone_bookmarks_a_page_that_outlasts_an_edition(reader, archivist):
    scan = salted(tiffs.saved("L", save_all=True, append_images=[Image.new("L", (50, 50))]))
    _, url = serve(reader, archivist, {"papers": {"scan.tif": scan, NOTES: b"Wrong"}, "maps": {"a": b"a"}})
    with proxy_before(url) as port, chromium("--host-resolver-rules=MAP room.lan 127.0.0.1") as browser:
        phone = browser.new_context(viewport={"width": PHONE_WIDTH, "height": 600}, has_touch=True)
        phone.set_default_timeout(TIMEOUT_MS)
        expect.set_options(TIMEOUT_MS)
        page = phone.new_page()
        page.goto(front := f"http://room.lan:{port}/reading/room/")
        button(page, "papers").tap()
        button(page, "View scan.tif").tap()
        button(page, "Next page").tap()
        page.wait_for_url(f"{front}?link=lanternfish:collection-*/papers/scan.tif#2")
        expect(page).to_have_title("scan.tif \xb7 papers \xb7 Reading room")
        button(page, "Copy this file\u2019s link").tap()
        expect(page.get_by_label("Copy this link")).to_have_value(bookmark := page.url)
        assert Citation.find(bookmark).start == 2
        look(page, "copy-by-hand")
        page.keyboard.press("Escape")
        expect(page.locator("#viewer")).to_be_visible()
        page.go_back()
        page.wait_for_url("**/papers")
        button(page, "Read Zo\xeb's notes?.txt").tap()
        page.wait_for_url("**.txt")
        assert reader.ask("files", page.url)["path"] == NOTES

        put(archivist.folder / "papers", {NOTES: b"Right!"})
        archivist.agree("catalogue", "publish", "--keep")
        expect(page.get_by_text("Right!", exact=True)).to_be_visible()
        (other := phone.new_page()).goto(bookmark)
        expect(other.get_by_text("Page 2 of 2")).to_be_in_viewport()
        button(other, "Library").tap()
        other.wait_for_url(f"{front}?link=lanternfish-catalogue:*")
        other.goto(bookmark.replace("/papers/", "/paper/"))
        expect(other.get_by_text("does not offer that")).to_be_visible()


def test_programs_get_a_status_and_a_feed_that_forget_what_is_withdrawn(reader, archivist):
    def entries():
        status, body, _ = fetch(f"{url}feed?link={catalogue}")
        feed = ElementTree.fromstring(body).findall("entry", ATOM) if status == 200 else []
        return {one.findtext("title", None, ATOM): one for one in feed}

    files = {"minutes.txt": salted(b"Carried"), NOTES: salted(b"Names")}
    _, url = serve(reader, archivist, {"<papers>": files, "maps": {"a": salted(b"a")}})
    catalogue = reader.ask("catalogue", "list")["link"]
    first = wait_for(entries)
    papers, maps = (urljoin(url, first[name].find("link", ATOM).get("href")) for name in ("<papers>", "maps"))
    assert f'href="feed?link={catalogue}"'.encode() in fetch(f"{url}?link={catalogue}")[1]
    notes, (front, link) = f"{papers}/{quote(NOTES)}", papers.split("?link=")
    for address in papers, notes, notes.rpartition("/")[0], f"{front}?a=1&link={quote(link, safe='')}&b=2":
        assert fetch(address, "HEAD")[:2] == (200, b"")

    archivist.agree(
        "catalogue", "publish", "--keep", "--exclude=*notes*", "--without", archivist.folder / "maps"
    )
    wait_for(lambda: [*entries()] == ["<papers>"])
    assert entries()["<papers>"].findtext("id", None, ATOM) == first["<papers>"].findtext("id", None, ATOM)
    wait_for(lambda: fetch(f"{papers}/minutes.txt", "HEAD")[0] == 200)
    unknown = (
        f"{papers}/never",
        f"{url}?link={catalogue[:-1]}",
        f"{url}?link=%ff%00",
        f"{url}?link=lanternfish:",
    )
    assert {fetch(address)[:2] for address in (notes, maps, *unknown)} == {(404, fetch(url)[1])}
    assert fetch(f"{url}feed")[0] == 404
