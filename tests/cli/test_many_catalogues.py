"""A real daemon's memory, when it holds several editions that are each as costly as the limits allow."""

import re
import sys
from pathlib import Path

import pytest

from lanternfish.archive.catalogue import Catalogue, CatalogueEntry
from lanternfish.archive.dublin_core import DublinCore
from lanternfish.archive.publisher import sign_edition
from lanternfish.archive.signer import CatalogueSigner
from lanternfish.daemon.remote import DaemonClient
from lanternfish.library.library import Library
from lanternfish.library.subscriptions import SubscriptionTable
from lanternfish.manifest import ShareUri
from lanternfish.runtime import Home
from tests.cli.conftest import Person, wait_for
from tests.store.rig import put

pytestmark = pytest.mark.slow

CATALOGUES = 6

# The `lanternfish` command, altered to publish 110,000 collections that are different at each run.
HOSTILE_PUBLISHER = """
import json, os
from lanternfish.archive.catalogue import Catalogue
from lanternfish.cli import main
from lanternfish.manifest import ShareUri

entry = {"name": "\\u0100", "files": 1, "bytes": 1, "about": {"date": "1000-2999"}}
entries = [entry | {"link": str(ShareUri(os.urandom(32), 100))} for _ in range(110_000)]
whole = {"title": "Poems", "publisher": "", "collections": entries}
Catalogue.encode = lambda self: json.dumps(whole, ensure_ascii=False, separators=",:").encode()
main()
"""


def peak_mib(running):
    status = Path(f"/proc/{running.process.pid}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) >> 10


def test_several_costly_catalogues_keep_a_daemon_within_512_mib(tmp_path):
    about = DublinCore(subject=tuple(chr(0x4E00 + n) for n in range(10)))
    entry = CatalogueEntry("poems", str(ShareUri(bytes(32), 100)), 1, 1, "", ("\u0100",) * 22, about)
    with Person(tmp_path / "reader") as reader:
        subscriptions = SubscriptionTable(Library(Home(reader.home)).database)
        for n in range(CATALOGUES):
            catalogue = Catalogue(f"Poems {n}", "", (entry,) * 25_000)
            signer = CatalogueSigner.from_master_key(bytes([n]) * 32)
            subscriptions.store_if_newer(sign_edition(signer, catalogue.encode(), None, 1e9), catalogue)
        daemon = reader.daemon()
        assert DaemonClient(Home(reader.home)).call("search")["matches"] == CATALOGUES * 25_000
        assert peak_mib(daemon) <= 512


@pytest.mark.cores(2)
def test_a_mirror_of_costly_editions_keeps_a_daemon_within_512_mib(archivist, reader):
    archivist.command = [sys.executable, "-c", HOSTILE_PUBLISHER]
    daemon, client = reader.daemon(), DaemonClient(Home(reader.home))
    for n in range(3):
        poems = put(archivist.folder / "poems", {f"{n}.txt": b"a"})
        publisher = archivist.start("catalogue", "publish", poems, "--title", "Poems", "--public")
        published = publisher.wait_for("published")
        client.call("mirror", link=published["link"], to=str(reader.folder / "mirror"))
        client.call("subscribe", link=published["link"])
        wait_for(lambda: not client.call("catalogues")[0]["updating"])
        assert client.call("search")["matches"] == 110_000
        publisher.kill()
        assert peak_mib(daemon) <= 512


def test_several_mirrors_of_costly_catalogues_keep_a_daemon_within_512_mib(reader):
    subscriptions = SubscriptionTable(Library(Home(reader.home)).database)
    entries = tuple(
        CatalogueEntry("\u0100", str(ShareUri(n.to_bytes(32), 100)), 1, 1) for n in range(110_000)
    )
    daemon, client = reader.daemon(), DaemonClient(Home(reader.home))
    for n in range(CATALOGUES):
        signer = CatalogueSigner.from_master_key(bytes([n]) * 32)
        subscriptions.store_if_newer(sign_edition(signer, b"{}", None, 1e9), Catalogue("Poems", "", entries))
        id = client.change("mirror", link=str(signer.uri), to=str(reader.folder / "mirror"))["id"]
        wait_for(lambda id=id: (one := client.change("show", id=id))["total_bytes"] or one["error"])
        assert peak_mib(daemon) <= 512
