"""How long a search of the library takes, from the page's request to its answer, in a real daemon.

    python -m lab.benchmarks.search [COLLECTIONS] [FILES_EACH]

The words are drawn by Zipf's law, so that the commonest are in nearly every collection.
"""

import http.client
import json
import subprocess
import sys
import tempfile
import time
from itertools import accumulate
from pathlib import Path
from random import Random
from statistics import median
from string import ascii_lowercase
from urllib.parse import urlsplit

from lanternfish.archive.catalogue import Catalogue, CatalogueEntry
from lanternfish.archive.pointer import SignedEditionPointer
from lanternfish.library.database import Database
from lanternfish.library.subscriptions import SubscriptionTable
from lanternfish.manifest import ShareUri
from lanternfish.runtime import Home

CATALOGUES = 5
REPEATS = 20
PAUSE = 3  # The seconds between the daemon's start and the first search, as a quick user might take.

random = Random(1)
WORDS = ["".join(random.choices(ascii_lowercase + "éñ", k=random.randint(3, 9))) for _ in range(30_000)]
WEIGHTS = list(accumulate(1 / rank for rank in range(1, len(WORDS) + 1)))
QUERIES = {
    "one letter": WORDS[0][0],
    "the commonest word": WORDS[0],
    "three common words": " ".join(WORDS[:3]),
    "sixteen letters": " ".join(ascii_lowercase[:16]),
    "a rare word": WORDS[20_000],
    "in every file's name": "wav",
    "nothing": "",
}


def text(words):
    return " ".join(random.choices(WORDS, cum_weights=WEIGHTS, k=words))


def item(files):
    names = tuple(f"{text(1)}/{text(2)}.wav" for _ in range(files))
    return CatalogueEntry(text(4), str(ShareUri(random.randbytes(32), 100)), files, 1 << 30, text(50), names)


def subscribe(home, collections, files):
    subscriptions = SubscriptionTable(Database(Home(home)))
    for _ in range(CATALOGUES):
        pointer = SignedEditionPointer.sign(random.randbytes(32), 1_800_000_000, ShareUri(bytes(32), 100))
        items = tuple(item(files) for _ in range(collections // CATALOGUES))
        subscriptions.store_if_newer(pointer, Catalogue(text(3), "", items))


def measure(url, pause):
    page = http.client.HTTPConnection(url.netloc)

    def search(words):
        began = time.perf_counter()
        page.request(
            "POST", "/api/search", json.dumps({"words": words}), {"Authorization": f"Bearer {url.fragment}"}
        )
        return json.load(page.getresponse())["result"]["matches"], (time.perf_counter() - began) * 1000

    time.sleep(pause)
    print(f"the first, {pause} s after the daemon is ready: {search(WORDS[0])[1]:.0f} ms")
    for name, words in QUERIES.items() if pause else ():
        matches, times = zip(*(search(words) for _ in range(REPEATS)), strict=True)
        print(f"{name:22}{matches[0]:7} found  median {median(times):4.0f} ms  worst {max(times):4.0f} ms")


def main(collections=10_000, files=20):
    with tempfile.TemporaryDirectory() as folder:
        home, network = Path(folder, "home"), Path(folder, "network.toml")
        command = [sys.executable, "-m", "lanternfish"]
        key = subprocess.check_output([*command, "directory", "keygen", "--home", home], text=True).strip()
        create = [
            *command,
            "network",
            "create",
            "--testing",
            "--directory",
            f"{key}@127.0.0.1:9",
            "--home",
            home,
        ]
        network.write_bytes(subprocess.check_output(create))
        subscribe(home, collections, files)
        start = [*command, "daemon", "--page", "--json", "--home", home, "--network", network]
        for pause in 0, PAUSE:
            with subprocess.Popen(start, stdout=subprocess.PIPE) as daemon:
                try:
                    url = next(one["page"] for one in map(json.loads, daemon.stdout) if "page" in one)
                    measure(urlsplit(url), pause)
                finally:
                    daemon.terminate()


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
