"""`lanternfish gateway` with real processes: what visitors reach, fifty at once, and one on a phone."""

import asyncio
import contextlib
import os
import socket
from random import Random
from urllib.parse import urlsplit

import aiohttp
import pytest
from playwright.sync_api import expect
from yarl import URL

from lanternfish.daemon.page.gateway import MAX_CONNECTIONS
from lanternfish.daemon.page.visitors import MAX_REQUESTS_AT_ONCE
from lanternfish.daemon.remote import DaemonClient
from lanternfish.library.database import Database
from lanternfish.runtime import Home, Refused
from tests.cli.browser import (
    PHONE_WIDTH,
    allow_clipboard,
    button,
    click,
    look,
    page,  # noqa: F401
    pdf,
    picture,
    recording,
    traffic,
    visit,
    wait_until_played,
)
from tests.cli.conftest import free_addresses
from tests.cli.test_restored_homes import restore
from tests.store.rig import put

# ruff: noqa: F811

pytestmark = pytest.mark.slow


def serve(reader, archivist, collections, *options):
    """Publishes collections, and returns a gateway that follows their catalogue, with its URL."""
    folders = [put(archivist.folder / name, files) for name, files in collections.items()]
    archivist.seeder = archivist.daemon()
    catalogue = archivist.ask("catalogue", "publish", *folders, "--title=Harbour")
    gateway = reader.start("gateway", "--listen", *free_addresses(1), *options)
    url = gateway.wait_for("ready")["gateway"]
    reader.ask("catalogue", "subscribe", catalogue["link"])
    return gateway, url


def browser(url, number, connections=6):
    """One visitor's connections, as a proxy on the gateway's machine would pass them on."""
    return aiohttp.ClientSession(
        url,
        connector=aiohttp.TCPConnector(limit=connections),
        headers={"X-Forwarded-For": f"192.0.2.{number}"},
    )


async def ask(session, method, **params):
    async with session.post(f"api/{method}", json=params, raise_for_status=True) as answer:
        return (await answer.json())["result"]


async def get(session, path, **headers):
    async with session.get(URL(path, encoded=True), headers=headers) as answer:
        return answer.status, await answer.read()


def test_a_visitor_reaches_the_listed_files_and_nothing_else(reader, archivist, capfd):
    gateway, url = serve(reader, archivist, {"papers": {"minutes.html": b"<script>alert(1)</script>"}})
    private = archivist.offer("diary", {"monday.txt": b"Rain"})
    reader.ask("get", private, "--to", reader.folder / "downloads")
    own = reader.ask("share", put(reader.folder / "accounts", {"tax.txt": b"Owed"}))["link"]
    ids = [one["id"] for one in reader.ask("list")["transfers"]]
    token = reader.ask("page")["url"].partition("#")[2]
    with pytest.raises(Refused) as refusal:
        DaemonClient(Home(reader.home)).call("nothing")
    methods = {*str(refusal.value).rstrip(".").partition("are ")[2].split(", "), "stop", "status", "follow"}
    assert {"configure", "browse", "page"} < methods

    async def visit():
        async with browser(url, 1) as session:
            session.headers["Authorization"] = f"Bearer {token}"
            [listed] = (await ask(session, "search", words="minutes"))["collections"]
            link = listed["link"]
            file = f"content/{link}/0"
            async with session.get(file) as answer:
                assert await answer.read() == b"<script>alert(1)</script>"
                assert answer.content_type == "application/octet-stream"
                assert "sandbox" in answer.headers["Content-Security-Policy"]
            resuming = {"Range": "bytes=16-", "If-Range": answer.headers["ETag"]}
            assert await get(session, file, **resuming) == (206, b"</script>")
            told = await ask(session, "catalogues")
            told += listed, await ask(session, "look", link=link), await ask(session, "files", id=link)
            assert not any(secret in str(told) for secret in (str(reader.folder), private, own, *ids))

            calls = [(method, {}) for method in methods - {"catalogues", "search"}]
            for other in private, own, *ids, "diary", "", "/etc/passwd":
                calls += ("look", {"link": other}), ("files", {"id": other})
                assert (await get(session, f"content/{other}/0"))[0] == 404
            for method, params in calls:
                async with session.post(f"api/{method}", json=params) as answer:
                    assert await answer.json() == {"error": "This reading room does not offer that."}
            for path in "tab", "proof/" + "0" * 16, "%2e%2e/server.py", f"content/{link}/1":
                assert (await get(session, path))[0] == 404
            assert (await get(session, file, Host="rebound.example"))[0] == 403
            async with session.post("api/search", data="{}") as answer:  # Any web site can send this type.
                assert answer.status == 404

    capfd.readouterr()
    asyncio.run(visit())
    assert gateway.terminate() == 0
    assert capfd.readouterr() == ("", "")


@pytest.mark.parametrize("seeder_dies", [False, True])
@pytest.mark.cores(3)
def test_fifty_browsers_at_once_get_the_right_bytes_for_the_price_of_one(reader, archivist, seeder_dies):
    tape = os.urandom(8_000_000)
    boxes = {f"box{box}": {f"{n}.jpg": os.urandom(300_000) for n in range(4)} for box in range(10)}
    _, url = serve(reader, archivist, boxes | {"voices": {"tape.wav": tape}})
    before = traffic(reader)

    async def find(session, name):
        [listed] = (await ask(session, "search", words=name))["collections"]
        while not (looked := await ask(session, "look", link=listed["link"]))["name"]:
            pass
        return looked["content"], (await ask(session, "files", id=listed["link"]))["files"]

    async def view(session, box):
        content, files = await find(session, box)
        photos = await asyncio.gather(*(get(session, f"{content}/{one['index']}") for one in files))
        assert photos == [(200, photo) for photo in boxes[box].values()]

    async def listen(session, at):
        content, _ = await find(session, "voices")
        while at < len(tape):
            status, part = await get(session, f"{content}/0?play", Range=f"bytes={at}-")
            assert status == 206 and part and part == tape[at : at + len(part)]
            at += len(part)

    async def visit(number):
        async with browser(url, number) as session:
            loading = (get(session, name) for name in ("", "gateway.js", "style.css", "vendor/pdf.js"))
            assert {status for status, _ in await asyncio.gather(*loading)} == {200}
            start = Random(number).randrange(len(tape)) * (number >= 20)
            await asyncio.gather(view(session, f"box{number % 10}"), listen(session, start))

    def restart_the_seeder():
        reader.wait_for(lambda: traffic(reader) - before > 6_000_000)
        archivist.seeder.kill()
        archivist.daemon()

    async def crowd():
        faults = [asyncio.to_thread(restart_the_seeder)] if seeder_dies else []
        await asyncio.gather(*map(visit, range(50)), *faults)

    asyncio.run(crowd())
    cost = traffic(reader) - before
    print(f"20 MB of files cost {cost / 1e6:.1f} MB")
    assert cost < 1.5 * 20_000_000 + 11 * 1_000_000


def test_a_gateway_in_a_restored_home_waits_for_the_confirmation(reader, archivist):
    serve(reader, archivist, {"papers": {"a.txt": b"Carried"}})[0].kill()
    restore(reader)
    gateway = reader.start("gateway", "--listen", *free_addresses(1))
    url = gateway.wait_for("ready")["gateway"]
    assert not reader.ask("home", "show")["confirmed"]
    assert not gateway.said("failed")
    reader.ask("home", "confirm")

    async def visit():
        async with browser(url, 1) as session:
            [listed] = (await ask(session, "search"))["collections"]
            assert await get(session, f"content/{listed['link']}/0") == (200, b"Carried")

    asyncio.run(visit())


def test_a_greedy_visitor_is_limited_and_shuts_nobody_out(reader, archivist):
    files = {"a.txt": b"Carried", "film.bin": os.urandom(12_000_000)}
    _, url = serve(reader, archivist, {"papers": files}, "--visitor-limit=1Mbit")
    address = urlsplit(url).hostname, urlsplit(url).port

    async def visit():
        async with browser(url, 1, connections=0) as greedy, browser(url, 2) as modest:
            [listed] = (await ask(greedy, "search"))["collections"]
            content = f"content/{listed['link']}"
            # Only the address that the proxy has appended counts.
            claims = [{"X-Forwarded-For": f"198.51.100.{n}, 192.0.2.1"} for n in range(60)]
            answers = await asyncio.gather(*(greedy.get(f"{content}/1", headers=one) for one in claims))
            statuses = sorted(answer.status for answer in answers)
            assert statuses == [200] * MAX_REQUESTS_AT_ONCE + [429] * (60 - MAX_REQUESTS_AT_ONCE)
            with contextlib.ExitStack() as idle:
                for _ in range(MAX_CONNECTIONS + 50):
                    idle.enter_context(socket.create_connection(address))
                assert await get(modest, f"{content}/0") == (200, b"Carried")

    asyncio.run(visit())


def test_a_visitor_on_a_phone_searches_views_plays_and_saves_across_a_restart(page, reader, archivist):
    files = {"minutes.pdf": pdf("The strike is called"), "pier.tif": picture("teal", "TIFF")}
    gateway, url = serve(reader, archivist, {"papers": files, "voices": {"tape.wav": recording(60)}})
    page.set_viewport_size({"width": PHONE_WIDTH, "height": 700})
    page.goto(url)
    expect(page.locator("#operator")).to_contain_text("can see what you search for and read")
    expect(page.locator("#results > li")).to_have_count(2)
    page.get_by_text("About this catalogue").click()
    expect(page.get_by_role("button")).to_have_text(["Library", "Copy link", "papers", "voices"])
    page.locator("#words").fill("tape")
    click(page, "Play tape.wav")
    wait_until_played(page, 0.2)
    click(page, "Library")
    expect(button(page, "papers")).to_be_visible()
    look(page, "gateway")
    click(page, "papers")
    click(page, "Read minutes.pdf")
    expect(page.frame_locator("#stage iframe").get_by_text("The strike is called")).to_be_visible()
    click(page, "View pier.tif")
    expect(page.get_by_role("img", name="pier.tif")).to_be_visible()

    gateway.kill()
    expect(page.get_by_text("does not answer")).to_be_visible()
    reader.start("gateway", "--listen", urlsplit(url).netloc).wait_for("ready")
    expect(page.get_by_text("does not answer")).to_have_count(0)
    page.reload()
    expect(page.get_by_role("img", name="pier.tif")).to_be_visible()
    look(page, "gateway-scan")
    with page.expect_download() as saving:
        page.get_by_role("link", name="Save this file").click()
    assert saving.value.suggested_filename == "pier.tif"
    assert saving.value.path().read_bytes() == files["pier.tif"]


def test_it_listens_on_loopback_unless_told_otherwise_and_refuses_bad_options(reader):
    assert "127.0.0.1:7480" in reader.run("gateway", "--help").stdout
    assert "at least 32" in reader.refusal("gateway", "--cache=1MB")
    assert "not a host name" in reader.refusal("gateway", "--name=https://read.example.org")
    with socket.create_server(("127.0.0.1", 0)) as taken:
        assert "Change --listen" in reader.refusal("gateway", f"--listen=127.0.0.1:{taken.getsockname()[1]}")


def test_a_gateway_heeds_the_daemons_settings(reader):
    put(reader.home, {"settings.toml": f"downloads = '{reader.folder / 'shelf'}'".encode()})
    reader.start("gateway", "--listen", *free_addresses(1)).wait_for("ready")
    assert DaemonClient(Home(reader.home)).call("settings")["folder"] == str(reader.folder / "shelf")


def test_opening_the_operators_page_does_not_offer_a_catalogue_that_was_only_cited(page, reader, archivist):
    archivist.daemon()
    archivist.ask("catalogue", "publish", put(archivist.folder / "maps", {"a": b"a"}), "--title=Members")
    reader.ask("get", archivist.ask("catalogue", "browse")["lasting_link"], "--to", "room")
    sent = []
    page.on("websocket", lambda tab: tab.on("framesent", lambda frame: sent.append(frame)))
    visit(page, reader)
    reader.wait_for(lambda: page.wait_for_timeout(100) or any('"subscribe"' in frame for frame in sent))
    reader.ask("catalogue", "update")  # The page's request has been handled by the time that this ends.
    assert [one.is_only_cited for one in Database(Home(reader.home)).read_snapshot().catalogues.values()] == [
        True
    ]


def test_a_visitor_copies_a_lasting_link_and_opens_it(page, reader, archivist):
    allow_clipboard(page)
    page.goto(serve(reader, archivist, {"papers": {"notes.txt": b"Carried"}})[1])
    click(page, "papers")
    page.get_by_text("notes.txt").click()
    expect(page.get_by_text("Carried", exact=True)).to_be_visible()
    button(page, "Copy this file\u2019s link").last.click()
    expect(button(page, "Copied")).to_be_visible()
    click(page, "Library")
    page.locator("#words").fill(page.evaluate("navigator.clipboard.readText()"))
    page.locator("#words").press("Enter")
    expect(page.get_by_text("Carried", exact=True)).to_be_visible()
