"""What viewing costs in traffic and time, in a real browser on the playground's network.

    python -m lab.benchmarks.viewing [--trials 3]

Each trial starts a new reader, who opens a photograph, listens for ten seconds, reads page one of a large
PDF, views a large photograph, and then downloads that. Traffic is both ways, from the daemon's own meter. It
needs Chromium and qpdf.
"""

import io
import os
import shutil
import subprocess
import tempfile
import time
import wave
from collections.abc import Callable
from pathlib import Path

from PIL import Image
from playwright.sync_api import Page, sync_playwright

from lab import demo
from lab.benchmarks.browser import PLAYS_PAST, SHOWS, running
from lab.options import new_parser
from lab.rigs.documents import book
from lanternfish.daemon.remote import DaemonClient
from lanternfish.runtime import Home

TIMEOUT_MS = 400_000
QUIET_BYTES_PER_S = 30_000  # Reading ahead has ended once the traffic is below this.


def write_collection(folder: Path) -> Path:
    folder.mkdir()
    for name, side in ("a.png", 483), ("b.png", 2129), ("c.png", 2129):  # 0.7 MB, and twice 13.6 MB
        Image.frombytes("RGB", (side, side), os.urandom(3 * side * side)).save(folder / name)
    with io.FileIO(folder / "tape.wav", "w") as file, wave.open(file) as sound:
        sound.setparams((2, 2, 44_100, 0, "NONE", ""))
        sound.writeframes(os.urandom(176_400 * 600))
    (plain := folder.parent / "plain.pdf").write_bytes(book(2415, 38_500))
    subprocess.run(["qpdf", "--linearize", plain, folder / "book.pdf"], check=True)
    return folder


def trial(page: Page, daemon: DaemonClient) -> None:
    def traffic_once_quiet() -> int:
        used = -2 * QUIET_BYTES_PER_S
        while (now := daemon.call("list")["month"]["used_bytes"]) - used >= 2 * QUIET_BYTES_PER_S:
            used = now
            page.wait_for_timeout(2000)
        return now

    def measure(step: str, button: str, wait: Callable[[], object]) -> None:
        before, began = traffic_once_quiet(), time.monotonic()
        page.get_by_role("button", name=button, exact=True).click()
        wait()
        took = time.monotonic() - began
        page.evaluate("document.querySelector('audio')?.pause()")
        print(f"{step}: {took:.1f} s, {(traffic_once_quiet() - before) / 1e6:.1f} MB", flush=True)

    page.locator("#files li").first.wait_for()
    first_page = page.frame_locator("#stage iframe").get_by_text("Page 1 of the book")
    measure("a photograph of 0.7 MB", "View a.png", lambda: page.wait_for_function(SHOWS, arg="a.png"))
    measure(
        "ten seconds of sound, 1.8 MB", "Play tape.wav", lambda: page.wait_for_function(PLAYS_PAST, arg=10)
    )
    measure("page one of 94 MB", "Read book.pdf", first_page.wait_for)
    measure("a photograph of 13.6 MB", "View c.png", lambda: page.wait_for_function(SHOWS, arg="c.png"))
    measure("downloading it afterwards", "Download this file", page.get_by_text("Partly downloaded").wait_for)


def main() -> None:
    parser = new_parser(__doc__, seeded=False)
    parser.add_argument("--trials", type=int, default=3)
    trials = parser.parse_args().trials
    with (
        tempfile.TemporaryDirectory(prefix="lanternfish-") as scratch,
        demo.network(folder := Path(scratch)),
        running(folder, "archivist", "sharing", "share", write_collection(folder / "scans")) as shared,
        sync_playwright() as playwright,
    ):
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"), args=["--mute-audio"])
        for home in (f"reader{number}" for number in range(trials)):
            with running(
                folder, home, "ready", "daemon", "--page", f"--downloads={folder}/to-{home}"
            ) as ready:
                page = browser.new_page()
                page.set_default_timeout(TIMEOUT_MS)
                page.goto(ready["page"])
                page.get_by_label("Paste a link").fill(shared["link"])
                page.keyboard.press("Enter")
                trial(page, DaemonClient(Home(folder / home)))
                page.close()


if __name__ == "__main__":
    main()
