"""Requests by commands and programs for files that a collection lacks, or that nobody serves."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from lanternfish.api import Lanternfish
from tests.cli.conftest import salted, transfers_of
from tests.store.rig import contents, put

pytestmark = [pytest.mark.slow, pytest.mark.timeout(300)]

MAPS = {"gone": b"g" * 600_000, "index": b"index", "served": b"s" * 600_000}


class GivenUpError(Exception):
    """Ends a call as its patience would, but whatever the load on the machine."""


def give_up(_):
    raise GivenUpError


@pytest.fixture
def link(archivist):
    archivist.daemon()
    return archivist.ask(
        "share", put(archivist.folder / "maps", MAPS | {"index": salted(MAPS["index"])}), "--public"
    )["link"]


def test_a_link_to_an_absent_file_is_an_error_everywhere(reader, network_file, link):
    for command in "get", "files":
        assert "has no file or folder" in reader.refusal(command, f"{link}/inde%5Bx%5D")
    with Lanternfish(reader.home, network_file) as node, pytest.raises(FileNotFoundError, match="no file"):
        node.get(f"{link}/inde%5Bx%5D", reader.folder)
    assert not (reader.folder / "maps").exists()


def test_a_call_that_has_given_up_holds_up_no_later_one(archivist, reader, network_file, link):
    (archivist.folder / "maps/gone").unlink()
    with Lanternfish(reader.home, network_file, patience=60) as node:
        node.get(link, reader.folder, only=["index"], seed=True, public=True)
        with pytest.raises(GivenUpError):
            node.get(link, reader.folder, only=["gone"], waiting=give_up)
        assert {*contents(node.get(link, reader.folder, only=["served"]))} == {"index", "served"}
        [task] = transfers_of(node).values()
        assert task.seeded_links == [link]


def test_an_identical_call_goes_on_when_the_other_gives_up(archivist, reader, network_file, link):
    archivist.ask("pause", "maps")
    is_waiting = threading.Event()
    with ThreadPoolExecutor() as pool, Lanternfish(reader.home, network_file) as node:
        patient = pool.submit(node.get, link, reader.folder, waiting=lambda _: is_waiting.set())
        is_waiting.wait()
        with pytest.raises(GivenUpError):
            node.get(link, reader.folder, waiting=give_up)
        archivist.ask("resume", "maps")
        assert contents(patient.result()) == MAPS | {"index": archivist.has("maps")["index"]}
