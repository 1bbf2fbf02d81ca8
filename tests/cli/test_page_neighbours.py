"""What another account on the machine can learn by taking the page's port, and what the browser keeps."""

import contextlib
import errno
import http.server
import re
import shutil
import socket
import sys
import threading
from urllib.parse import urlsplit

import pytest
from playwright.sync_api import expect

from lanternfish.daemon.page.origin import listen_at_new_origin
from lanternfish.runtime import Refused
from tests.cli.browser import (
    TIMEOUT_MS,
    chromium,
    click,
    open_link,
    origin_of,
    playwright_driver,
    recording,
    visit,
    wait_until_ended,
    wait_until_played,
)
from tests.cli.conftest import salted, wait_for
from tests.cli.test_page import Visitor
from tests.open_bugs import open_bug
from tests.store.rig import put

pytestmark = pytest.mark.slow

WORKER = b"""onfetch = (event) => event.respondWith(new Response("planted"))"""

# The `lanternfish` command, altered so that a test need not wait long for something to expire.
IMPATIENT = "import {0}; {0}.{1} = 1; from lanternfish.cli import main; main()"
# A busy machine may take longer than that to write the file that is to expire.
EXPIRES_ONCE_WRITTEN = """
import time
from lanternfish.daemon import bookmark

def delete_once_written(home, holding="", delete=bookmark.delete_handovers):
    while holding and not (home.path / "written").exists():
        time.sleep(0.05)
    delete(home, holding)

bookmark.delete_handovers = delete_once_written
"""


class Neighbour(http.server.ThreadingHTTPServer):
    """Takes a port, records all that arrives there, and offers a service worker that replaces every page."""

    def __init__(self, url, page=b"<p>The neighbour's page"):
        heard = self.heard = []

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                heard.append(f"{self.path} {self.headers} {body}")
                self.send_response(200)
                self.send_header("Access-Control-Allow-Origin", "*")
                self.send_header(
                    "Content-Type", "text/javascript" if self.path == "/worker.js" else "text/html"
                )
                self.end_headers()
                self.wfile.write(WORKER if self.path == "/worker.js" else page)

            do_POST = do_CONNECT = do_GET

        super().__init__((urlsplit(url).hostname, urlsplit(url).port), Handler)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()


@contextlib.contextmanager
def browser_with_profile(folder):
    program = shutil.which("chromium") or pytest.skip("no Chromium")
    with (
        playwright_driver() as playwright,
        contextlib.closing(
            playwright.chromium.launch_persistent_context(folder, executable_path=program)
        ) as browser,
    ):
        yield browser


@pytest.fixture
def tab():
    with chromium() as browser:
        expect.set_options(TIMEOUT_MS)
        (context := browser.new_context()).set_default_timeout(TIMEOUT_MS)
        uncaught = []
        context.on("weberror", lambda one: uncaught.append(one.error))
        yield context.new_page()
    assert not uncaught


def test_a_worker_that_was_planted_at_the_port_never_sees_a_later_page(tab, reader):
    first = visit(tab, reader)
    expect(tab.get_by_role("navigation")).to_be_visible()
    port = urlsplit(own := origin_of(tab.url)).port
    assert first.terminate() == 0
    wait_until_ended(tab)
    for url in {own, f"http://127.0.0.1:{port}/"}:
        with Neighbour(url):
            tab.goto(url)
            tab.evaluate(
                "navigator.serviceWorker.register('/worker.js').then(() => navigator.serviceWorker.ready)"
            )
        tab.goto(url)
        expect(tab.get_by_text("planted")).to_be_visible()
    visit(tab := tab.context.new_page(), reader, "--page-port", port)
    assert "planted" not in tab.content()
    expect(tab.get_by_role("navigation")).to_be_visible()


def test_a_tab_tells_the_ports_next_holder_nothing_about_what_it_showed(tab, reader, archivist):
    link = archivist.offer("testimonies", {"witness.wav": recording()})
    addresses = []
    tab.on("request", lambda request: addresses.append(request.url))
    daemon = visit(tab, reader)
    open_link(tab, link)
    click(tab, "Play witness.wav")
    wait_until_played(tab, 0.1)
    url = tab.url
    daemon.kill()
    with Neighbour(url) as neighbour:
        wait_until_ended(tab)
        expect(tab.get_by_role("alert")).to_contain_text("Lanternfish is not running")
        assert tab.locator("audio").count() == 0
        tab.evaluate("dispatchEvent(new Event('focus'))")  # This would make a live tab repeat its queries.
        tab.go_back()
        tab.reload()
        expect(tab.get_by_text("The neighbour's page")).to_be_visible()
        found = tab.evaluate("JSON.stringify([history.state, sessionStorage, localStorage])")
    for secret in link.partition(":")[2], "witness":
        assert secret not in repr([neighbour.heard, found, addresses])


def test_the_browsers_profile_keeps_no_clicked_link_and_its_history_no_live_token(
    reader, archivist, tmp_path
):
    link = archivist.offer("letters", {"first.txt": (letter := salted(b"Dear"))})
    reader.daemon()
    url = reader.ask("open", link, "--no-browser")["url"]
    with browser_with_profile(tmp_path / "profile") as browser:
        expect.set_options(TIMEOUT_MS)
        (tab := browser.new_page()).goto(url)
        expect(tab.get_by_text(link)).to_be_visible()
        click(tab, "Open")
        click(tab, "Read first.txt")
        expect(tab.locator("#stage pre")).to_have_text(letter.decode())
        tab.reload()
        expect(tab.locator("#stage pre")).to_have_text(letter.decode())
        (stranger := browser.new_page()).goto(url)
        expect(stranger.get_by_role("alert")).to_contain_text("no longer connected")
    kept = b"".join(path.read_bytes() for path in (tmp_path / "profile").rglob("*") if path.is_file())
    assert origin_of(url).encode() in kept
    assert not any(link.partition(":")[2].encode(encoding) in kept for encoding in ("ascii", "utf-16-le"))
    spent = Visitor(url)
    assert spent.request("POST", "/api/list", "{}", Authorization=f"Bearer {spent.token}")[0] == 401


def test_what_is_pasted_or_chosen_in_a_search_reaches_neither_the_profile_nor_a_neighbour(
    reader, archivist, tmp_path
):
    link = archivist.offer("letters", {"first.txt": salted(b"Dear")})
    daemon = reader.daemon()
    maps = put(archivist.folder / "maps", {"harbour.txt": b"North"})
    described = "--title", "Maps", "--set", maps, "subject", "Smugglers"
    published = archivist.start("catalogue", "publish", maps, *described).wait_for("published")
    reader.ask("catalogue", "subscribe", published["link"])
    url = reader.ask("page")["url"]
    with browser_with_profile(tmp_path / "profile") as browser:
        browser.set_default_timeout(TIMEOUT_MS)
        (tab := browser.new_page()).goto(url)
        tab.get_by_label("Subject").select_option("Smugglers")
        tab.locator("#words").fill(link)
        # The browser will cache the neighbour's copy, so that must spell the subject differently.
        form = tab.locator("main").inner_html().replace("Smugglers", "&#83;mugglers")
        tab.locator("#words").press("Enter")
        tab.get_by_text("first.txt").first.wait_for()
        daemon.kill()
        # A browser refills the fields of a page to which the user goes back.
        with Neighbour(url, f"<p>The neighbour's page</p>{form}".encode()):
            wait_until_ended(tab)
            tab.goto("about:blank")
            tab.evaluate("history.go(-2)")
            expect(tab.get_by_text("The neighbour's page")).to_be_visible(timeout=TIMEOUT_MS)
            tab.wait_for_load_state()
            tab.wait_for_timeout(500)
            refilled = [one.input_value() for one in (tab.locator("#words"), tab.get_by_label("Subject"))]
    kept = [
        str(path.relative_to(tmp_path))
        for path in (tmp_path / "profile").rglob("*")
        for secret in (link.partition(":")[2], "Smugglers")
        if path.is_file() and secret.encode() in path.read_bytes().replace(b"\0", b"")
    ]
    assert (refilled, kept) == (["", ""], [])


def test_programs_reach_the_api_at_the_usual_address_where_no_page_is_served(reader):
    reader.daemon()
    visitor = Visitor(reader.ask("page")["url"])
    visitor.host = f"127.0.0.1:{visitor.host.partition(':')[2]}"
    assert visitor.call("list")["transfers"] == []
    assert [visitor.request("GET", path)[0] for path in ("/", "/main.js", "/tab")] == [403] * 3


def test_a_bookmark_works_again_after_a_tab_has_spent_its_address(tab, reader):
    reader.daemon()
    bookmark = Visitor(reader.ask("page")["url"]).call("bookmark")["url"]
    for _ in range(2):
        (fresh := tab.context.new_page()).goto(bookmark)
        expect(fresh.get_by_role("navigation")).to_be_visible()


def test_a_reload_works_in_a_browser_that_closes_the_connection_before_it_hides_the_page(tab, reader):
    tab.add_init_script(
        "WebSocket = class extends WebSocket { constructor(...all) { window.socket = super(...all) } }"
    )
    visit(tab, reader)
    expect(tab.get_by_role("navigation")).to_be_visible()
    tab.evaluate("socket.close()")  # Firefox does this as a reload begins.
    expect(tab.get_by_role("alert")).to_contain_text("lost touch")
    tab.reload()
    expect(tab.get_by_role("navigation")).to_be_visible()


@pytest.mark.parametrize(
    "action",
    ["location.reload()", pytest.param("history.back()", marks=open_bug("bookmark_leads_to_a_neighbour"))],
)
def test_an_old_tab_does_not_lead_to_the_neighbour_who_has_taken_the_address(tab, reader, action):
    daemon = visit(tab, reader)
    click(tab, "Settings")
    url = tab.url
    daemon.kill()
    expect(tab.get_by_role("alert")).to_contain_text("Lanternfish is not running")
    wait_until_ended(tab)
    with Neighbour(url) as neighbour:
        tab.evaluate(f"setTimeout(() => {action})")
        (witness := tab.context.new_page()).goto(f"{url}later")
        witness.wait_for_timeout(2000)
        if "back" in action:
            tab.wait_for_url(url)
        assert not [one for one in neighbour.heard if one.startswith("/ ")]


def handed_to_browser(person):
    """Runs `lanternfish open` with a browser that does nothing, and returns the file that it was given."""
    before = {*person.home.glob("run/*.html")}
    person.environment["BROWSER"] = "true"
    assert person.run("open").returncode == 0
    [file] = {*person.home.glob("run/*.html")} - before
    return file.as_uri()


def live_tokens(url, folder):
    """Returns the tokens in a folder's files with which a tab could connect."""
    kept = b" ".join(path.read_bytes() for path in folder.rglob("*") if path.is_file())
    found = {one.decode() for one in re.findall(rb"(?=([0-9a-f]{48}))", kept + kept.replace(b"\0", b""))}
    handshake = {"Upgrade": "websocket", "Connection": "Upgrade"}
    return [
        token
        for token in found
        if Visitor(url).request("GET", "/tab", **handshake, **{"Sec-WebSocket-Protocol": token})[0] != 401
    ]


def test_after_a_crash_no_file_leads_to_the_neighbour_who_has_taken_the_address(tab, reader):
    daemon = reader.daemon()
    url = reader.ask("page")["url"]
    files = Visitor(url).call("bookmark")["url"], handed_to_browser(reader)
    daemon.kill()
    with Neighbour(url):
        for file in files:
            tab.goto(file)
            expect(tab.locator("p")).to_be_visible()
            expect(tab.locator("p")).to_contain_text("Lanternfish is not running", timeout=1000)
            assert tab.url == file
    reader.daemon()
    assert not [*reader.home.glob("run/*.html")]


def test_the_bookmark_holds_no_token_and_a_handover_file_goes_once_it_is_used(tab, reader):
    reader.daemon()
    url = reader.ask("page")["url"]
    bookmark = Visitor(url).call("bookmark")["url"]
    assert not live_tokens(url, reader.home)
    # Two links may be clicked before the browser has started.
    for file in handed_to_browser(reader), handed_to_browser(reader), bookmark:
        (fresh := tab.context.new_page()).goto(file)
        expect(fresh.get_by_role("navigation")).to_be_visible()
    wait_for(lambda: not [*reader.home.glob("run/handover-*")])
    assert not live_tokens(url, reader.home)


def test_an_address_that_no_browser_took_does_not_stay_in_the_home(reader):
    reader.command = [
        sys.executable,
        "-c",
        EXPIRES_ONCE_WRITTEN + IMPATIENT.format("lanternfish.daemon.bookmark", "HANDOVER_LIFETIME_S"),
    ]
    reader.daemon()
    url = reader.ask("page")["url"]
    (file := reader.home / "run/handover-1.html").write_text(url)
    (reader.home / "written").touch()
    wait_for(lambda: not file.exists())


def test_no_live_token_stays_in_the_browsers_profile(reader, tmp_path):
    reader.command = [
        sys.executable,
        "-c",
        IMPATIENT.format("lanternfish.daemon.page.tokens", "RELOAD_WITHIN_S"),
    ]
    reader.daemon()
    url = reader.ask("page")["url"]
    with browser_with_profile(tmp_path / "profile") as browser:
        (tab := browser.new_page()).goto(url)
        expect(tab.get_by_role("navigation")).to_be_visible(timeout=TIMEOUT_MS)
        assert tab.evaluate("sessionStorage.length + localStorage.length") == 0
        tab.goto(f"{origin_of(url)}en.json")
        (tmp_path / "profile/what-a-reload-would-find").write_text(tab.evaluate("sessionStorage.token"))
    wait_for(lambda: not live_tokens(url, tmp_path / "profile"))


@pytest.mark.parametrize("exempt", ["127.0.0.1", "<-loopback>;127.0.0.1"])
def test_a_proxy_from_which_only_the_usual_address_is_exempt_gets_no_link_and_no_token(
    reader, archivist, exempt
):
    link = archivist.offer("letters", {"first.txt": (letter := salted(b"Dear"))})
    reader.daemon()
    url = reader.ask("page")["url"]
    files = Visitor(url).call("bookmark")["url"], handed_to_browser(reader)
    with (
        Neighbour("http://127.0.0.1:0") as proxy,
        chromium(f"--proxy-server=127.0.0.1:{proxy.server_port}", f"--proxy-bypass-list={exempt}") as browser,
    ):
        expect.set_options(TIMEOUT_MS)
        (tab := browser.new_page()).goto("http://control.invalid/")
        expect(tab.get_by_text("The neighbour's page")).to_be_visible()
        for file in files:
            tab.goto(file)
            if "loopback" in exempt:  # The browser has been told to use the proxy even for loopback.
                expect(tab.locator("p")).to_be_visible()
                expect(tab.locator("p")).to_contain_text("proxy", timeout=1000)
                assert tab.url == file
            else:
                open_link(tab, link)
                click(tab, "Read first.txt")
                expect(tab.locator("#stage pre")).to_have_text(letter.decode())
                assert urlsplit(url).hostname not in repr(proxy.heard)


def test_with_one_loopback_address_the_origin_is_a_new_name_whose_ipv6_port_is_ours_too(monkeypatch):
    taken, asked = set(), []

    def create_server(address, family=socket.AF_INET):
        asked.append(address[0])
        if address[0] in taken:
            raise OSError(errno.EADDRINUSE, "Address already in use")
        if address[0] not in ("127.0.0.1", "::1"):
            raise OSError(errno.EADDRNOTAVAIL, "Cannot assign requested address")
        (stand_in := stack.enter_context(socket.socket())).bind(("127.0.0.1", 0))
        return stand_in

    with contextlib.ExitStack() as stack:
        monkeypatch.setattr(socket, "create_server", create_server)
        first, second = listen_at_new_origin(0), listen_at_new_origin(0)
        assert first.host != second.host and first.host.endswith(".localhost")
        assert len(first.listeners) == 2 and "::1" in asked
        taken.add("::1")
        with pytest.raises(Refused, match="Cannot serve the page"):
            listen_at_new_origin(0)
