"""A real daemon's memory, when it follows several catalogues that are each as costly as the limits allow."""

import re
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
from tests.cli.conftest import Person

pytestmark = pytest.mark.slow

CATALOGUES = 6


@pytest.mark.xfail(strict=True, reason="every followed catalogue is held in memory, with no limit on the sum")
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
        status = Path(f"/proc/{daemon.process.pid}/status").read_text()
    assert int(re.search(r"VmHWM:\s*(\d+)", status)[1]) >> 10 <= 512
