"""An update of a catalogue gives up only when nothing has arrived for the whole of its patience."""

from random import Random

import pytest

from lanternfish.daemon import catalogues
from lanternfish.runtime import Refused
from lanternfish.swarm.upload import piece_reader
from tests.open_bugs import open_bug
from tests.store.rig import put

PATIENCE_S = 10


@pytest.fixture
def link(owner, reader, monkeypatch):
    """Returns the link of an edition that takes the reader several times its patience to fetch."""
    monkeypatch.setattr(piece_reader, "IS_PACKING_ON", False)  # Packing would halve these names.
    random = Random(0)
    boxes = [
        put(owner.folder / f"box{box}", {random.randbytes(100).hex(): b"x" for _ in range(1000)})
        for box in range(3)
    ]
    reader.call("configure", download_limit=10_000)
    return owner.do("publish", paths=[*map(str, boxes)], title="Boxes")["link"]


def test_an_update_goes_on_while_its_edition_is_arriving(reader, link):
    began = reader.sim.now
    reader.stream("update_catalogues", timeout=300, links=[link], patience=PATIENCE_S)
    assert reader.sim.now > began + 3 * PATIENCE_S
    assert reader.call("catalogues")[0]["collections"] == 3


def test_it_still_gives_up_once_the_seeder_has_gone(owner, reader, link):
    reader.client.host.timer(lambda _: owner.kill(), reader.sim.now + 2 * PATIENCE_S)
    with pytest.raises(Refused, match="has not arrived"):
        reader.stream("update_catalogues", timeout=4 * PATIENCE_S, links=[link], patience=PATIENCE_S)


def test_opening_the_page_again_does_not_restart_a_slow_update(reader, link, monkeypatch):
    monkeypatch.setattr(catalogues, "UPDATE_TIMEOUT_S", PATIENCE_S)
    for _ in range(10):
        reader.call("subscribe", link=link)
        reader.sim.run(2 * PATIENCE_S)
    assert reader.call("catalogues")[0]["collections"] == 3


@open_bug("slow_catalogue_never_arrives")
def test_an_update_that_gives_up_keeps_what_has_arrived(owner, reader, link):
    async def kill_seeder_after_first_piece():
        while not any(reader.home.rglob("draft")):
            await reader.client.host.sleep(1)
        owner.kill()

    reader.client.host.spawn(kill_seeder_after_first_piece())
    with pytest.raises(Refused, match="has not arrived"):
        reader.stream("update_catalogues", timeout=300, links=[link], patience=PATIENCE_S)
    assert any(reader.home.rglob("draft"))
