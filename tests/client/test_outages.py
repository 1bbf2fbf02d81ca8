"""A node that has waited long for a source that is away does not go on with an old edition."""

import os
from random import Random

import pytest

from lanternfish.archive.pointer import CatalogueUri
from lanternfish.client.tasks.announcing import look_up_catalogue_pointer
from lanternfish.directory import Side
from lanternfish.rendezvous.client.quorum_lookup import QUORUM_PATIENCE_S
from tests.client.test_mirror_duties import request_to_mirror  # noqa: F401
from tests.store.rig import put

# ruff: noqa: F811


@pytest.fixture(autouse=True)
def fixed_keys(monkeypatch):
    """The catalogue's key decides its place on the ring."""
    monkeypatch.setattr(os, "urandom", Random(1).randbytes)


def test_a_mirror_that_cannot_fetch_a_newer_edition_gives_out_nothing_that_it_withdrew(
    owner, reader, request_to_mirror
):
    reader.do("mirror", **request_to_mirror)
    reader.kill()
    owner.agree("publish", paths=[str(put(owner.folder / "maps", {"a": b"a"}))], title="Films")
    owner.kill()
    reader.start()
    reader.sim.run(120)
    assert "film" not in {one.manifest.name for one in reader.client.user_node._seedings.values()}


def test_a_readers_own_outage_does_not_make_one_answer_enough(world, reader, request_to_mirror):
    uri = CatalogueUri.parse(request_to_mirror["link"])
    reader.stream("update_catalogues", links=[str(uri)])
    lookup = look_up_catalogue_pointer(reader.client.user_node, uri, Side.DOWNLOAD, lambda *_: None)
    world.sim.run_until(lambda: lookup.answered, 30, step=0.001)
    reader.machine.cut()
    world.sim.run(QUORUM_PATIENCE_S + 1)
    assert len(lookup._answerers) > 2 or not lookup.ending(world.sim.now)
