"""The web page against a real network: its HTTP rules, and then the page itself in a real browser."""

import http.client
import io
import json
import os
import re
import shutil
import wave
from urllib.parse import urlsplit

import pytest
from playwright.sync_api import expect, sync_playwright

pytestmark = pytest.mark.slow

TIMEOUT_MS = 90_000
TAPE_TIME = 1200
HOSTILE_NAME = "<img src=x onerror=alert(1)>.html"
SCRIPT = b"<script>document.title = 'ran'</script>"


def recording():
    with io.BytesIO() as file:
        with wave.open(file, "wb") as sound:
            sound.setparams((1, 2, 8000, 0, "NONE", ""))
            sound.writeframes(os.urandom(16000 * TAPE_TIME))
        return file.getvalue()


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
    assert visitor.host.startswith("127.0.0.1:")
    for status, headers in [
        (200, key),
        (200, key | {"Origin": f"http://{visitor.host}"}),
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
    assert visitor.request("GET", tape)[0] == 403  # tickets end with the daemon
    reader.wait_for(lambda: visitor.call("show", id=id)["file_count"])
    tape = visitor.address(id, "tape.wav")
    assert visitor.request("GET", tape)[2] == original
    with open(reader.folder / "talks" / "tape.wav", "r+b") as file:
        os.pwrite(file.fileno(), bytes([original[1_000_000] ^ 1]), 1_000_000)
    with pytest.raises(http.client.IncompleteRead) as cut:
        visitor.request("GET", tape)
    assert original.startswith(cut.value.partial)


@pytest.fixture
def page():
    """A browser tab that must end without a script error, a dialogue, or a request to anywhere else."""
    program = shutil.which("chromium") or shutil.which("chromium-browser") or shutil.which("google-chrome")
    if not program:
        pytest.skip("no Chromium on the PATH")
    surprises = []
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=program, args=["--disable-gpu", "--mute-audio"])
        page = browser.new_page()
        page.set_default_timeout(TIMEOUT_MS)
        expect.set_options(TIMEOUT_MS)
        page.on("pageerror", lambda error: surprises.append(error))
        page.on("dialog", lambda dialog: surprises.append(dialog.message))
        page.on("console", lambda line: "Content Security" in line.text and surprises.append(line.text))
        page.on(
            "request",
            lambda r: r.url.startswith(("http://127.0.0.1:", "data:", "file:")) or surprises.append(r.url),
        )
        yield page
        browser.close()
    assert not surprises


def tab_to(page, target):
    expect(target).to_be_visible()
    for _ in range(60):
        if target.evaluate("node => node === document.activeElement"):
            return
        page.keyboard.press("Tab")
    pytest.fail(f"the keyboard cannot reach {target}")


def press(page, role, name, key="Enter"):
    tab_to(page, page.get_by_role(role, name=name))
    page.keyboard.press(key)


def test_by_keyboard_alone_a_reader_chooses_files_and_seeks_in_a_recording(page, reader, archivist, link):
    daemon = reader.daemon("--page", "--download-limit", "2Mbit", "--downloads", reader.folder)
    page.goto(daemon.said("ready")[0]["page"])
    expect(page.get_by_text("Nothing here yet")).to_be_visible()
    assert "#" not in page.url
    tab_to(page, page.get_by_label("Download a collection"))
    page.keyboard.insert_text(link[:-1])
    page.keyboard.press("Enter")
    expect(page.get_by_text("cut short or mistyped")).to_be_visible()
    page.keyboard.type(f"{link[-1]}\n")
    expect(page.get_by_text(HOSTILE_NAME)).to_be_visible()
    press(page, "checkbox", "notes.txt", "Space")
    press(page, "button", "Download 3 files")
    press(page, "button", "Play tape.wav")
    player = page.locator("audio")
    reader.wait_for(lambda: player.evaluate("audio => audio.currentTime") > 0.2)
    player.evaluate(f"audio => audio.currentTime = {0.8 * TAPE_TIME}")
    reader.wait_for(lambda: player.evaluate("audio => audio.currentTime") > 0.8 * TAPE_TIME + 1)
    assert reader.transfer()["verified_bytes"] < 0.7 * 16000 * TAPE_TIME
    expect(page.locator("#left")).to_have_text(re.compile(r"\d+ (s|min)"))
    expect(page.locator("#pieces .all").first).to_be_visible()
    expect(page.locator("#circuits .circuit").first).to_be_attached()
    press(page, "button", "Pause")
    expect(page.locator("#state")).to_have_text("Paused")
    press(page, "button", "Resume")
    expect(page.locator("#state")).to_have_text("Downloading")

    daemon.kill()
    expect(page.get_by_text("The daemon is not answering")).to_be_visible()
    page.goto(reader.daemon("--page").said("ready")[0]["page"])
    expect(page.locator("#state")).to_have_text("Partly saved")
    expect(page.locator("#verified")).to_contain_text("3 of 4 files")
    assert sorted(reader.has("talks")) == sorted([HOSTILE_NAME, "drawing.svg", "tape.wav"])
    press(page, "button", "Get notes.txt too")
    expect(page.get_by_role("link", name="Save notes.txt")).to_be_visible()
    expect(page.locator("#state")).to_have_text("Saved")
    assert reader.has("talks") == archivist.has("talks")
    press(page, "button", "Remove")
    press(page, "button", "Remove it")
    expect(page.get_by_text("Nothing here yet")).to_be_visible()


def test_photos_that_were_not_chosen_are_paged_through_and_the_next_is_fetched_ahead(page, reader, archivist):
    dot = bytes.fromhex("47494638396101000100800000000000ffffff2c00000000010001000002024401003b")
    files = {f"photo{n}.gif": dot + os.urandom(300_000) for n in range(3)} | {"photo1.txt": b"caption"}
    page.goto(reader.daemon("--page", "--downloads", reader.folder).said("ready")[0]["page"])
    page.get_by_label("Download a collection").fill(archivist.offer("album", files))
    page.keyboard.press("Enter")
    asked = []
    page.on("request", lambda request: "/content/" in request.url and asked.append(request.url[-1]))
    with page.expect_request_finished(lambda request: request.url.endswith("/1"), timeout=TIMEOUT_MS):
        press(page, "button", "View photo0.gif")
    assert asked == ["0", "1"]
    press(page, "button", "Next photo")
    expect(page.get_by_alt_text("photo1.gif")).to_have_js_property("naturalWidth", 1)
    page.keyboard.press("ArrowRight")
    expect(page.get_by_alt_text("photo2.gif")).to_have_js_property("naturalWidth", 1)
    expect(page.get_by_role("button", name="Next photo")).to_be_disabled()
    assert asked == ["0", "1", "3"]
    assert not reader.has("album")


def test_at_phone_width_a_folder_is_shared(page, reader, archivist):
    folder = archivist.folder / ("a_long_name_" * 8)
    folder.mkdir()
    (folder / ("x" * 200)).write_bytes(os.urandom(100_000))
    page.set_viewport_size({"width": 340, "height": 700})
    page.goto(archivist.daemon("--page").said("ready")[0]["page"])
    page.get_by_role("button", name="Publish", exact=True).click()
    page.get_by_label("Share a folder or file").fill(str(folder))
    page.get_by_role("button", name="Add", exact=True).click()
    page.get_by_role("button", name="Share 1 collection").click()
    expect(page.locator("#state")).to_have_text("Seeding")
    expect(page.locator("#files li")).to_have_count(1)
    assert page.evaluate("document.documentElement.scrollWidth") <= 340
    page.context.grant_permissions(["clipboard-read", "clipboard-write"])
    page.get_by_role("button", name="Copy link").click()
    expect(page.get_by_role("button", name="Copied")).to_be_visible()
    reader.ask("get", page.evaluate("navigator.clipboard.readText()"))
    assert reader.has(folder.name) == archivist.has(folder.name)


def test_without_its_token_the_page_says_what_to_do(page, reader):
    page.goto(reader.daemon("--page").said("ready")[0]["page"].partition("#")[0])
    expect(page.get_by_role("alert")).to_contain_text("lanternfish page")
