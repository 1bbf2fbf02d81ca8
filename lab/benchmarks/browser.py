"""From a click in a real browser to sound or a picture, on the playground's network.

    python -m lab.benchmarks.browser [--trials 10]

An archivist publishes a catalogue as a hidden seeder, and a reader's daemon follows it. Each trial uses a
collection that the daemon has not seen. Last, the reader shares 50,000 files, and looks at their tree.
It needs Chromium, and a quiet machine.
"""

import contextlib
import io
import json
import os
import shutil
import statistics
import struct
import subprocess
import sys
import tempfile
import threading
import time
import wave
import zlib
from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

from playwright.sync_api import Page, sync_playwright

from lab import demo
from lab.options import new_parser

RECORDING_S = 1500  # The length of the test recording, which is encoded at 256 kbit/s.
PHOTO_SIDE = 378  # The width and height of a test photo of random pixels, which makes a file of 430 kB.
PHOTOS = 4
LOOK_S = 3  # The simulated user looks at a photo for this long before turning to the next.
TIMEOUT_MS = 120_000

PLAYS_PAST = "seconds => document.querySelector('#stage audio')?.currentTime > seconds"
HAS_ROWS = "count => document.querySelectorAll('#files li').length === count"
SHOWS = """name => {
    const image = document.querySelector('#stage img:not([hidden])');
    return image?.alt === name && image.complete && image.naturalWidth > 0;
}"""


def recording() -> bytes:
    with io.BytesIO() as file:
        with wave.open(file, "wb") as sound:
            sound.setparams((1, 2, 16_000, 0, "NONE", ""))
            sound.writeframes(os.urandom(32_000 * RECORDING_S))
        return file.getvalue()


def photo() -> bytes:
    rows = b"".join(b"\0" + os.urandom(3 * PHOTO_SIDE) for _ in range(PHOTO_SIDE))
    header = struct.pack(">IIBBBBB", PHOTO_SIDE, PHOTO_SIDE, 8, 2, 0, 0, 0)
    chunks = b"IHDR" + header, b"IDAT" + zlib.compress(rows, 0), b"IEND"
    framed = ((len(chunk) - 4).to_bytes(4) + chunk + zlib.crc32(chunk).to_bytes(4) for chunk in chunks)
    return b"\x89PNG\r\n\x1a\n" + b"".join(framed)


def write_collection(folder: Path) -> Path:
    folder.mkdir(parents=True)
    (folder / f"{folder.name}tape.wav").write_bytes(recording())
    for number in range(PHOTOS):
        (folder / f"photo{number}.png").write_bytes(photo())
    return folder


@contextlib.contextmanager
def running(folder: Path, home: str, event: str, *arguments: object) -> Iterator[dict]:
    """Runs a Lanternfish command for the duration of a `with` block, and yields its first `event`."""
    places = f"--home={folder / home}", f"--network={folder / 'network.toml'}"
    command = [sys.executable, "-m", "lanternfish", *map(str, arguments), *places, "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            found = next(said for said in map(json.loads, process.stdout) if said["event"] == event)
            threading.Thread(target=process.stdout.read, daemon=True).start()
            yield found
        finally:
            process.kill()


def time_until(page: Page, action: Callable[[], object], until: str, argument: object) -> float:
    began = time.monotonic()
    action()
    page.wait_for_function(until, arg=argument, polling=20)
    return time.monotonic() - began


def trial(page: Page, name: str) -> Iterator[tuple[str, float]]:
    def button(label: str) -> Callable[[], None]:
        target = page.get_by_role("button", name=label, exact=True)
        target.wait_for()
        return target.click

    seconds = partial(time_until, page)
    button("Library")()
    page.locator("#words").fill(f"{name}tape")
    yield "a click plays", seconds(button(f"Play {name}tape.wav"), PLAYS_PAST, 0)
    time.sleep(LOOK_S)
    position = 0.8 * RECORDING_S
    seek = f"document.querySelector('#stage audio').currentTime = {position}"
    yield "a seek plays", seconds(lambda: page.evaluate(seek), PLAYS_PAST, position + 0.01)
    button("Close")()
    time.sleep(LOOK_S)
    yield "a first photo shows", seconds(button("View photo0.png"), SHOWS, "photo0.png")
    time.sleep(LOOK_S)
    yield f"the next photo shows, after {LOOK_S} s", seconds(button("Next"), SHOWS, "photo1.png")
    yield "the next photo shows, asked for at once", seconds(button("Next"), SHOWS, "photo2.png")
    button("Close")()


def tree_trial(page: Page, link: str) -> Iterator[tuple[str, float]]:
    """Times the web page's file tree. The manifest is local, so the network does not affect these times."""
    seconds = partial(time_until, page)
    page.get_by_role("button", name="Open a link").click()
    page.reload()  # The page is reloaded to clear its cached file tree.
    page.get_by_label("Paste a link").fill(link)
    yield "50,000 files are listed", seconds(partial(page.keyboard.press, "Enter"), HAS_ROWS, 200)
    yield "a range of them opens", seconds(page.locator("#files button").first.click, HAS_ROWS, 450)
    yield "they are searched", seconds(partial(page.get_by_label("Find a file").fill, "4999"), HAS_ROWS, 15)


def measure(folder: Path, trials: int) -> dict[str, list[float]]:
    names = [f"c{number:02}" for number in range(trials)]
    collections = [write_collection(folder / "shelf" / name) for name in names]
    publish = "catalogue", "publish", *collections, "--title=Benchmark", "--publisher=Nobody"
    times = defaultdict(list)
    with (
        running(folder, "archivist", "published", *publish) as published,
        running(folder, "reader", "ready", "daemon", "--page", f"--downloads={folder / 'saved'}") as daemon,
        sync_playwright() as playwright,
    ):
        program = shutil.which("chromium") or shutil.which("chromium-browser")
        page = playwright.chromium.launch(executable_path=program, args=["--mute-audio"]).new_page()
        page.set_default_timeout(TIMEOUT_MS)
        page.goto(daemon["page"])
        page.get_by_label("Paste a link").fill(published["link"])
        page.keyboard.press("Enter")
        page.locator("#results > li").first.wait_for()
        for name in names:
            for step, seconds in trial(page, name):
                times[step].append(seconds)
        (census := folder / "census").mkdir()
        for number in range(50_000):
            (census / f"sheet {number}.txt").touch()
        with running(folder, "reader", "sharing", "share", census) as shared:
            for _ in names:
                for step, seconds in tree_trial(page, shared["link"]):
                    times[step].append(seconds)
    return times


def main() -> None:
    parser = new_parser(__doc__, seeded=False)
    parser.add_argument("--trials", type=int, default=10)
    trials = parser.parse_args().trials
    with tempfile.TemporaryDirectory(prefix="lanternfish-") as scratch, demo.network(Path(scratch)):
        times = measure(Path(scratch), trials)
    for step, each in times.items():
        print(f"{step}: median {statistics.median(each):.2f} s, of", *(f"{one:.1f}" for one in each))


if __name__ == "__main__":
    main()
