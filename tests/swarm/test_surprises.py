"""An error that nobody foresaw, in one collection's store, does not end the node."""

from collections import OrderedDict
from random import Random
from types import SimpleNamespace

from lanternfish.host import Host, ignore
from lanternfish.manifest import File, Manifest
from lanternfish.swarm.disk_queue import DiskQueue
from lanternfish.swarm.upload.piece_reader import PieceReader


def test_a_download_fails_and_says_why():
    host, said = Host(Random(0), 0, {}), []
    DiskQueue(host, "store", lambda message, now: said.append(message)).run(ignore, ignore)
    host.jobs[0].failed(KeyError("lost"), 0)
    assert "KeyError('lost')" in said[0]


def test_a_seeder_withholds_the_piece():
    host, loaded = Host(Random(0), 0, {}), []
    manifest = Manifest.build("maps", [File(("a",), 1, bytes(32))])
    piece_reader = PieceReader(
        host, SimpleNamespace(manifest=manifest, read_piece=ignore), 1, OrderedDict(), ignore
    )
    piece_reader.load(piece_reader.parts, lambda parcel, now: loaded.append(parcel))
    host.jobs[0].failed(KeyError("lost"), 0)
    assert loaded == [None]
    assert sum(host.drops.values()) == 1
