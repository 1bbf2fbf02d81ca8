"""Drives the web page in a real Chromium, or under `make firefox-test` in a real Firefox.

`look` checks the page's accessibility with axe-core, and that a pointer can reach each control, in both
colour schemes and at a phone's width. Set SCREENSHOTS to a folder to save a picture of each such state.
"""

import asyncio
import contextlib
import io
import json
import os
import re
import shutil
import signal
import threading
import wave
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import aiohttp
import pytest
from axe_playwright_python.sync_playwright import Axe
from PIL import Image
from playwright.sync_api import expect, sync_playwright

from tests.cli.conftest import wait_for

TIMEOUT_MS = 90_000
DRIVER_EXIT_S = 35  # The driver itself waits for up to 30 s for browsers that are still open.
TAPE_TIME = 1200
PHONE_WIDTH = 340
# These let Firefox play without a sound card, and read the clipboard without asking.
FIREFOX_PREFERENCES = {
    "media.volume_scale": "0.0",
    "media.cubeb.force_mock_context": True,
    "dom.events.testing.asyncClipboard": True,
}
# The controls on screen whose middle lies under something else. The bar of a recording may cover any.
COVERED_CONTROLS = """() => [...document.querySelectorAll("button, a, input, select, textarea, summary")]
    .filter((control) => {
        const { x, y, width, height } = control.getBoundingClientRect();
        const [top, ...under] = document.elementsFromPoint(x + width / 2, y + height / 2);
        return under.includes(control) && !control.contains(top) && !top.closest("#playing");
    }).map((control) => control.outerHTML)"""


def signal_own_driver(number):
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            is_child = f"\nPPid:\t{os.getpid()}\n".encode() in (process / "status").read_bytes()
            if is_child and b"\0run-driver\0" in (process / "cmdline").read_bytes():
                os.kill(int(process.name), number)


@contextlib.contextmanager
def playwright_driver(patience_s=DRIVER_EXIT_S):
    """Kills a driver that does not exit when it is told to, since Node.js can deadlock as it exits."""
    killer = threading.Timer(patience_s, lambda: signal_own_driver(signal.SIGKILL))
    try:
        with sync_playwright() as playwright:
            try:
                yield playwright
            finally:
                killer.start()
    finally:
        killer.cancel()


@contextlib.contextmanager
def chromium(*options):
    """Each test starts its own, since closing only a window can hang (journal/one-queue-of-tests.md)."""
    program = shutil.which("chromium") or shutil.which("chromium-browser") or shutil.which("google-chrome")
    if not program:
        pytest.skip("no Chromium on the PATH")
    with playwright_driver() as playwright:
        browser = playwright.chromium.launch(
            executable_path=program, args=["--disable-gpu", "--mute-audio", *options]
        )
        with contextlib.closing(browser):
            yield browser


@contextlib.contextmanager
def browser_window(name, locale=None):
    if name == "chromium":
        with chromium() as browser:
            yield browser.new_context(locale=locale)
        return
    program = shutil.which("firefox-esr") or shutil.which("firefox") or pytest.skip("no Firefox on the PATH")
    with playwright_driver() as playwright:
        browser = playwright.firefox.launch(
            channel="moz-firefox", executable_path=program, firefox_user_prefs=FIREFOX_PREFERENCES
        )
        with contextlib.closing(browser):
            yield browser.new_context(locale=locale)


@contextlib.contextmanager
def watched_tab(browser=None, locale=None):
    """Yields a tab, and fails on any script error, dialog, policy violation or request to another site."""
    surprises = []
    with browser_window(browser or os.environ.get("PAGE_BROWSER", "chromium"), locale) as window:
        page = window.new_page()
        page.set_default_timeout(TIMEOUT_MS)
        expect.set_options(TIMEOUT_MS)
        own = re.compile(r"http://127\.[\d.]+:|http://\w+\.localhost:|data:|blob:|file:")
        # Firefox also reports here that the connection to the daemon was refused or lost.
        window.on("weberror", lambda one: " ws://" in one.error.message or surprises.append(one.error))
        page.on("dialog", lambda dialog: (surprises.append(dialog.message), dialog.dismiss()))
        page.on("console", lambda line: "Content Security" in line.text and surprises.append(line.text))
        page.on("request", lambda request: own.match(request.url) or surprises.append(request.url))
        page.surprises = surprises
        yield page
    assert not surprises, surprises


@pytest.fixture
def page():
    with watched_tab() as page:
        yield page


class Calls:
    """Stands between a tab and its daemon, to record, hold back or alter calls. Make it before loading."""

    def __init__(self, page):
        self.methods = set()
        self.alter = lambda method, result: result
        self._holding, self._held = None, []
        self._page, self._polls = page, 0
        page.route_web_socket("**/tab", self._connect)

    def hold(self, method):
        self._holding = method

    def release(self):
        self._holding = None
        while self._held:
            daemon, text = self._held.pop(0)
            daemon.send(text)

    def wait_for_polls(self, count):
        """Waits until the tab, which polls its daemon once a second, has had so many more answers."""
        enough = self._polls + count
        # Playwright passes messages on only during a call.
        wait_for(lambda: self._page.evaluate("true") and self._polls >= enough)

    def _connect(self, tab):
        daemon, asked = tab.connect_to_server(), {}

        def from_tab(text):
            if method := (message := json.loads(text)).get("method"):
                asked[message["id"]] = message
                self.methods.add(method)
            self._held.append((daemon, text)) if method and method == self._holding else daemon.send(text)

        def from_daemon(text):
            if "result" in (message := json.loads(text)):
                call = asked.pop(message["id"])
                self._polls += call["method"] == "list" and call.get("params") == {"limit": 0}
                message["result"] = self.alter(call["method"], message["result"])
            tab.send(json.dumps(message))

        tab.on_message(from_tab)
        daemon.on_message(from_daemon)


def origin_of(url):
    return url.partition("#")[0]


def link_behind(url):
    """Connects as a tab would, which spends the address, and returns the link that it would ask about."""

    async def greeting():
        origin, _, token = url.partition("#")
        async with (
            aiohttp.ClientSession() as session,
            session.ws_connect(f"{origin}tab", protocols=["lanternfish", token]) as socket,
        ):
            return await socket.receive_json()

    with ThreadPoolExecutor(1) as other:  # Playwright may be running an event loop on this thread.
        return other.submit(asyncio.run, greeting()).result()["link"]


def look(page, name):
    for scheme, width in ("dark", PHONE_WIDTH), ("light", PHONE_WIDTH), ("dark", 1280), ("light", 1280):
        if page.context.browser.browser_type.name == "chromium":
            page.emulate_media(color_scheme=scheme)
        page.set_viewport_size({"width": width, "height": 800})
        if folder := os.environ.get("SCREENSHOTS"):
            page.screenshot(path=Path(folder, f"{name}-{scheme}-{width}.png"), full_page=True)
        assert page.evaluate("document.documentElement.scrollWidth") <= width, name
        assert page.evaluate(COVERED_CONTROLS) == [], name
        found = Axe().run(page, options={"preload": False, "iframes": False}).response["violations"]
        serious = [one for one in found if one["impact"] in ("serious", "critical")]
        assert not [(one["id"], node["html"]) for one in serious for node in one["nodes"]], name


def button(page, name):
    return page.get_by_role("button", name=name, exact=True)


def click(page, name):
    """Clicks the dialog's button of that name while a dialog is open, and otherwise the page's."""
    # One locator, which is resolved at each attempt, since a dialog may be about to open or close.
    button(page.locator("dialog[open], body:not(:has(dialog[open]))"), name).first.click()


def pick(page, path):
    """Types a location into the folder picker, and chooses it."""
    expect(page.get_by_role("dialog").get_by_role("list")).not_to_have_attribute("aria-label", "")
    page.get_by_label("Location").fill(str(path))
    click(page, "Choose")


def decline_backup(page):
    page.get_by_label("First back up the catalogue").uncheck()


def visit(page, person, *options):
    daemon = person.daemon("--page", "--downloads", person.folder / "downloads", *options)
    page.goto(daemon.said("ready")[0]["page"])
    return daemon


def wait_until_ended(page):
    """Waits for a tab whose daemon has stopped to leave its address, which would interrupt a `goto`."""
    page.wait_for_url(lambda url: url.startswith("blob:"))


def allow_clipboard(page):
    if page.context.browser.browser_type.name == "chromium":  # Firefox is given a preference instead.
        page.context.grant_permissions(["clipboard-read", "clipboard-write"])


def traffic(reader):
    return reader.ask("list")["month"]["used_bytes"]


def open_link(page, link):
    click(page, "Open a link")
    page.get_by_label("Paste a link").fill(link)
    click(page, "Open")


def wait_until_played(page, seconds):
    page.wait_for_function("past => document.querySelector('#stage audio')?.currentTime > past", arg=seconds)


def recording(seconds=TAPE_TIME):
    with io.BytesIO() as file:
        with wave.open(file, "wb") as sound:
            sound.setparams((1, 2, 8000, 0, "NONE", ""))
            sound.writeframes(os.urandom(16000 * seconds))
        return file.getvalue()


def picture(colour, kind="PNG", size=(900, 600)):
    with io.BytesIO() as file:
        Image.new("RGB", size, colour).save(file, kind)
        return file.getvalue()


def pdf(words, *, catalog="", page="", font="/Subtype/Type1/BaseFont/Helvetica"):
    """Builds a one-page PDF. The other arguments are inserted into the PDF's dictionaries."""
    content = f"BT /F 18 Tf 30 350 Td ({words}) Tj ET"
    objects = [
        f"<</Type/Catalog/Pages 2 0 R{catalog}>>",
        "<</Type/Pages/Kids[3 0 R]/Count 1>>",
        f"<</Type/Page/Parent 2 0 R/MediaBox[0 0 300 400]/Contents 4 0 R"
        f"/Resources<</Font<</F 5 0 R>>>>{page}>>",
        f"<</Length {len(content)}>>stream\n{content}\nendstream",
        f"<</Type/Font{font}>>",
    ]
    body = "".join(f"{number} 0 obj{one}\nendobj\n" for number, one in enumerate(objects, 1))
    return f"%PDF-1.4\n{body}trailer<</Root 1 0 R>>\n%%EOF\n".encode()
