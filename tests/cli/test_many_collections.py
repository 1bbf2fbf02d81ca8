"""Tests a daemon with many collections under macOS's default limit on open file descriptors."""

import contextlib
import errno
import os
import resource
import socket
from collections import Counter
from functools import partial
from pathlib import Path

import pytest

from lanternfish.runtime.control_socket import call_api_method, daemon_socket_path
from lanternfish.runtime.home import Home
from lanternfish.store import DownloadDestination, SharedPath

DESCRIPTORS = 256

pytestmark = [pytest.mark.slow, pytest.mark.skipif(not hasattr(resource, "prlimit"), reason="needs prlimit")]


def allow(running, most):
    resource.prlimit(running.process.pid, resource.RLIMIT_NOFILE, (most, DESCRIPTORS))


def start_daemon(person, *options):
    running = person.start("daemon", *options)
    allow(running, DESCRIPTORS)
    running.wait_for("ready")
    return running


def call(person, method, **params):
    return call_api_method(daemon_socket_path(Home(person.home)), method, params)


def states(person):
    return Counter(one["state"] for one in call(person, "list")["transfers"])


def is_sharing(running, downloads, shares):
    return len(running.said("saved")) == downloads and len(running.said("sharing")) == downloads + shares


def descriptors(running):
    return len(list(Path(f"/proc/{running.process.pid}/fd").iterdir()))


def write(folder, number):
    """Writes a collection. Every hundredth is large enough to need Merkle proofs from the ledger."""
    folder.mkdir(parents=True)
    (folder / "notes").write_bytes(b"%9d" % number * (1 if number % 100 else 100_000))
    return folder


def download_beforehand(original, folder):
    shared_path = SharedPath.open(original)
    with contextlib.closing(DownloadDestination(shared_path.manifest.uri, folder)) as destination:
        store = destination.open_piece_store(shared_path.manifest)
        store.write_pieces({piece: shared_path.read_piece(piece) for piece in shared_path.pieces()})
        store.verify_and_move_into_place()
    return str(shared_path.manifest.uri)


@pytest.mark.timeout(900)
@pytest.mark.cores(2)
def test_collections_that_are_only_seeded_hold_no_descriptors(archivist, reader):
    downloads, shares = 1500, 500
    root, links = archivist.folder, []
    daemon = start_daemon(archivist)
    for n in range(downloads):
        links.append(download_beforehand(write(root / "originals" / f"box{n}", n), root / f"shelf{n}"))
        call(archivist, "get", link=links[-1], to=str(root / f"shelf{n}"), seed=True)
    for n in range(downloads, downloads + shares):
        call(archivist, "share", path=str(write(root / "originals" / f"box{n}", n)))

    for n in 0, 100:
        archivist.wait_for(partial(is_sharing, daemon, downloads, shares), 300)
        assert states(archivist) == {"seeding": downloads + shares}
        assert descriptors(daemon) < 32
        reader.ask("get", links[n], "--to", reader.folder)
        assert reader.has(f"box{n}") == archivist.has(f"originals/box{n}")
        assert not daemon.said("failed")
        if n == 0:
            daemon.kill()
            daemon = start_daemon(archivist)


def test_a_daemon_that_ran_out_of_descriptors_carries_on(archivist, reader):
    files = {"coast": os.urandom(256 * 8000)}
    link = archivist.offer("maps", files)
    daemon = start_daemon(reader, "--download-limit", "2Mbit")
    call(reader, "get", link=link, to=str(reader.folder), seed=True)
    daemon.wait_for("progress", lambda event: event["verified_bytes"])

    # This limit is below the number of descriptors already open, so nothing more can be opened.
    allow(daemon, 4)
    with socket.socket(socket.AF_UNIX) as caller:
        caller.connect(str(daemon_socket_path(Home(reader.home))))
        daemon.wait_for("waiting", lambda event: os.strerror(errno.EMFILE) in event["cause"])
    allow(daemon, DESCRIPTORS)

    reader.wait_for(lambda: states(reader) == {"seeding": 1})
    assert reader.has("maps") == files
    assert not daemon.said("repairing")
