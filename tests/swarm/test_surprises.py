"""An error that nobody foresaw, in one collection's store, does not end the node."""

from collections import OrderedDict
from random import Random
from types import SimpleNamespace

from lanternfish.host import Host, no_op_callback
from lanternfish.manifest import Manifest, ManifestFile
from lanternfish.swarm.disk_queue import DiskQueue
from lanternfish.swarm.upload.piece_reader import PieceReader


def test_a_download_fails_and_says_why():
    host, said = Host(Random(0), 0, {}), []
    DiskQueue(host, "store", lambda message, now: said.append(message)).run(no_op_callback, no_op_callback)
    host.jobs[0].failed(KeyError("lost"), 0)
    assert "KeyError('lost')" in said[0]


def test_a_seeder_withholds_the_piece():
    host, loaded = Host(Random(0), 0, {}), []
    manifest = Manifest.build("maps", [ManifestFile(("a",), 1, bytes(32))])
    piece_reader = PieceReader(
        host, SimpleNamespace(manifest=manifest, read_piece=no_op_callback), 1, OrderedDict(), no_op_callback
    )
    piece_reader.load(piece_reader.parts, lambda parcel, now: loaded.append(parcel))
    host.jobs[0].failed(KeyError("lost"), 0)
    assert loaded == [None]
    assert sum(host.drops.values()) == 1
