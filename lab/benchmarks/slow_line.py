"""How soon a real browser shows previews at 512 kbit/s: real processes on the yardstick's emulator.

    python -m lab.benchmarks.slow_line --seed 1 [--trials 3] [--links target]

A hidden publisher has 36 photographs and a map of 50 MB. Each trial is a new reader, who has only the
catalogue. The time runs from the click on the collection. It needs root and Chromium.
"""

import json
import shutil
import time

from playwright.sync_api import Page, Playwright, sync_playwright

from lab.benchmarks.browser import SHOWS, TIMEOUT_MS
from lab.benchmarks.emulated import emulated, judge
from lab.options import new_parser
from lab.rigs.documents import scan

LINKS = {
    "clean": {"rtt_ms": (50, 150), "loss_pct": (0, 0)},
    "target": {"rtt_ms": (80, 300), "loss_pct": (1, 5)},
}
READER = {"up_mbit": 0.512, "down_mbit": 0.512}
LOOK_S = 3  # The reader looks at the library for this long.
SCREEN_IS_FULL = """() => {
    const shown = [...document.querySelectorAll('.thumbnail')].filter((one) => {
        const { top, bottom } = one.getBoundingClientRect();
        return bottom > 0 && top < innerHeight;
    });
    return shown.length >= 20 && shown.every((one) => one.querySelector('canvas'));
}"""


def publish(net: judge.Network) -> str:
    (maps := net.root / "maps").mkdir()
    for number in range(36):
        (maps / f"photo {number:02}.jpg").write_bytes(scan(number, kind="JPEG", quality=95))
    (maps / "sheet.tif").write_bytes(scan(99, (4700, 3550)))
    publisher = net.add("publisher", {"up_mbit": 20, "down_mbit": 100})
    publisher.argv = ["catalogue", "publish", maps, "--title=Harbour"]
    net.start_all("publisher", "published")
    return publisher.said("published")[0]["link"]


def thumbnails(page: Page) -> None:
    page.get_by_label("Show thumbnails").check()
    page.evaluate("document.querySelector('#files').scrollIntoView()")
    page.wait_for_function(SCREEN_IS_FULL, polling=100)


def sheet(page: Page) -> None:
    page.get_by_role("button", name="View sheet.tif").click()
    page.wait_for_function(SHOWS, arg="sheet.tif", polling=100)
    assert page.locator("#stage img").evaluate("image => image.naturalWidth") >= 2048


def trial(net: judge.Network, playwright: Playwright, link: str, view) -> dict:
    reader = net.add(role := f"reader-{len(net.nodes)}-", READER)
    reader.argv = ["daemon", "--page"]
    net.start_all(role, "ready")
    # The page is on the loopback of the reader's own host, so the browser must run there.
    there = f"nsenter --net=/proc/{reader.process.pid}/ns/net {shutil.which('chromium')}"
    (program := reader.folder / "chromium").write_text(f'#!/bin/sh\nexec {there} "$@"\n')
    program.chmod(0o700)
    with playwright.chromium.launch(executable_path=program) as browser:
        page = browser.new_page(viewport={"width": 1280, "height": 800})
        page.set_default_timeout(TIMEOUT_MS)
        page.goto(reader.said("ready")[0]["page"])
        page.get_by_label("Paste a link").fill(link)
        page.keyboard.press("Enter")
        (card := page.locator("#results .title")).wait_for()
        time.sleep(LOOK_S)
        began, before = time.monotonic(), reader.host.stats()["down"]["bytes"]
        card.click()
        page.locator("#files").wait_for()
        listed = time.monotonic()
        view(page)
        figures = {
            view.__name__: round(time.monotonic() - began, 1),
            "list_s": round(listed - began, 1),
            "received_kb": (reader.host.stats()["down"]["bytes"] - before) // 1000,
        }
    reader.process.kill()
    reader.process = None
    return figures


def main() -> None:
    parser = new_parser(__doc__)
    parser.add_argument("--trials", type=int, default=3)
    parser.add_argument("--links", choices=LINKS, default="clean")
    options = parser.parse_args()
    with emulated(options.seed, LINKS[options.links]) as net, sync_playwright() as playwright:
        net.start_relays([{"count": 12, "up_mbit": 30, "down_mbit": 100}])
        link = publish(net)
        for view in (thumbnails, sheet) * options.trials:
            print(json.dumps(trial(net, playwright, link, view)), flush=True)


if __name__ == "__main__":
    main()
