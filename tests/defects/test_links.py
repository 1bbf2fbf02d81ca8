"""A link that was given out is served, or its owner is told that it is not."""

import contextlib
import sqlite3
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from lanternfish.api import Lanternfish

pytestmark = pytest.mark.slow

INVALID_BAG = {
    "bagit.txt": b"BagIt-Version: 1.0\nTag-File-Character-Encoding: UTF-8\n",
    "manifest-sha256.txt": b"0" * 64 + b"  data/a.tif\n",
    "data/a.tif": 1000,
}


@pytest.fixture
def voices(archivist):
    return archivist.write("voices", {"tape.wav": 1000})


def publish(archivist, *paths):
    """Publishes through the daemon, and returns the link of the first collection."""
    archivist.ask("catalogue", "publish", *paths, "--title", "Harbour")
    return archivist.api("show", id="Harbour")["collections"][0]["link"]


def test_a_refused_edition_leaves_the_last_one_online(archivist, reader, voices):
    daemon = archivist.daemon()
    link = publish(archivist, voices)
    maps = archivist.write("maps", INVALID_BAG)
    assert "not a valid bag" in archivist.refusal("catalogue", "publish", voices, maps)
    assert reader.can_fetch(link)

    archivist.stop_daemon(daemon)
    archivist.daemon()
    assert archivist.settled("Harbour")["state"] == "seeding"
    assert reader.can_fetch(link)


def test_a_daemon_serves_or_reports_an_edition_that_was_published_without_it(archivist, reader, voices):
    daemon = archivist.daemon()
    publish(archivist, voices)
    archivist.stop_daemon(daemon)
    archivist.ask("catalogue", "rekey", archivist.folder / "harbour.key")
    alone = archivist.start("catalogue", "publish", voices, archivist.write("maps", {"map.tif": 1000}))
    catalogue = alone.wait_for("published")["link"]
    alone.terminate()

    archivist.daemon()
    notice = archivist.settled("Harbour")["notice"] or ""
    reader.ask("catalogue", "subscribe", catalogue)
    listed = [event for event in reader.events("catalogue", "browse") if event["event"] == "collection"]
    assert [collection["name"] for collection in listed] == ["maps", "voices"]
    for collection in listed:
        assert collection["name"] in notice or reader.can_fetch(collection["link"])


def test_removing_a_share_leaves_the_catalogues_link_to_the_same_folder(archivist, reader, voices):
    daemon = archivist.daemon()
    archivist.ask("share", voices)
    link = publish(archivist, voices)
    archivist.ask("remove", "voices")
    archivist.write("voices", {"tape2.wav": 1000})
    archivist.stop_daemon(daemon)

    archivist.daemon()
    assert archivist.settled("Harbour")["state"] == "seeding"
    assert reader.can_fetch(link)


def test_a_share_from_python_that_times_out_leaves_the_earlier_links(archivist, reader, voices, network_file):
    def share():
        running = archivist.start("share", voices)
        return running, running.wait_for("sharing")["link"]

    running, first = share()
    running.terminate()
    archivist.write("voices", {"tape2.wav": 1000})
    with Lanternfish(archivist.home, network_file, patience=0.001) as node, pytest.raises(TimeoutError):
        node.share(voices)

    assert share()[1] != first
    assert reader.can_fetch(first)


def test_publishing_while_a_database_is_busy_does_not_advise_deleting_it(archivist, voices):
    archivist.daemon()
    archivist.api("catalogues")
    with contextlib.ExitStack() as locks, ThreadPoolExecutor(1) as pool:
        for path in archivist.home.glob("*.db"):
            database = locks.enter_context(contextlib.closing(sqlite3.connect(path, timeout=0.1)))
            with contextlib.suppress(sqlite3.OperationalError):  # the daemon may keep a lock of its own
                database.execute("BEGIN IMMEDIATE")
        publishing = pool.submit(archivist.run, "catalogue", "publish", voices, "--title", "Harbour")
        wait([publishing], timeout=8)  # SQLite's own default is to give up after five seconds
        locks.close()
    assert "delete" not in publishing.result().stderr
    assert publish(archivist, voices)
