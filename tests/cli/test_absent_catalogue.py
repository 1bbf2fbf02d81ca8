"""One archive that is offline does not stop a program from searching the others."""

import pytest

from lanternfish.api import Lanternfish
from lanternfish.archive.pointer import CatalogueUri
from lanternfish.library.library import Library
from lanternfish.library.requests import SubscribeToCatalogue
from lanternfish.runtime import Home
from tests.cli.conftest import salted
from tests.store.rig import put

pytestmark = [pytest.mark.slow, pytest.mark.timeout(200)]


def test_a_search_makes_do_with_the_catalogues_that_have_arrived(archivist, network_file):
    absent = SubscribeToCatalogue(str(CatalogueUri.from_secret_key(bytes(32))))
    with Lanternfish(archivist.home, network_file) as node:
        node.publish(put(archivist.folder / "maps", {"a": salted(b"a")}), title="Harbour")
        Library(Home(archivist.home)).change_subscription(absent)
        with pytest.warns(UserWarning, match="not searched"):
            assert [one.name for one in node.search()] == ["maps"]


def test_a_first_search_does_not_wait_for_every_catalogue(archivist, reader, network_file):
    archivist.daemon()
    maps = put(archivist.folder / "maps", {"a": salted(b"a")})
    present = archivist.ask("catalogue", "publish", maps, "--title=Harbour")["link"]
    with Lanternfish(reader.home, network_file) as node:
        for link in present, str(CatalogueUri.from_secret_key(bytes(32))):
            Library(Home(reader.home)).change_subscription(SubscribeToCatalogue(link))
        with pytest.warns(UserWarning, match="not searched"):
            assert [one.name for one in node.search()] == ["maps"]


def test_a_first_search_warns_of_an_outdated_catalogue_and_searches_it(
    archivist, reader, network_file, monkeypatch
):
    archivist.daemon()
    maps = put(archivist.folder / "maps", {"a": salted(b"a")})
    link = archivist.ask("catalogue", "publish", maps, "--title=Harbour")["link"]
    monkeypatch.setattr("lanternfish.client.tasks.subscriber.CatalogueSubscriber.is_behind", True)
    with Lanternfish(reader.home, network_file) as node:
        Library(Home(reader.home)).change_subscription(SubscribeToCatalogue(link))
        with pytest.warns(UserWarning, match="outdated"):
            assert [one.name for one in node.search()] == ["maps"]
