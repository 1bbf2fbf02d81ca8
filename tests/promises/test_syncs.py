"""Whatever is confirmed has been flushed to the disk, as seen at the calls to the system and to SQLite.

A power cut on a real ext4 disk does not show a missing `fsync`, because any other sync on that disk commits
its whole journal. These tests therefore follow each file separately.
"""

import os
import sqlite3
import stat
import sys

import pytest

from lanternfish.library.library import Library
from lanternfish.library.requests import DownloadRequest
from lanternfish.manifest import ShareUri
from lanternfish.runtime import Home
from tests.store.rig import Fetch

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="other systems flush with other calls")

SYNCHRONOUS_FULL = 2


class Cache:
    """What a power cut could still lose: written files by inode, and new names by their folder's inode."""

    def __init__(self, monkeypatch):
        self.written, self.dirty, self.synced_names = set(), set(), {}
        pwrite, fsync = os.pwrite, os.fsync

        def write(descriptor, content, offset):
            self.written.add(inode := os.fstat(descriptor).st_ino)
            self.dirty.add(inode)
            return pwrite(descriptor, content, offset)

        def sync(descriptor):
            fsync(descriptor)
            found = os.fstat(descriptor)
            self.dirty.discard(found.st_ino)
            if stat.S_ISDIR(found.st_mode):
                self.synced_names[found.st_ino] = os.listdir(descriptor)

        monkeypatch.setattr(os, "pwrite", write)
        monkeypatch.setattr(os, "fsync", sync)

    def has_flushed_name(self, path):
        return path.name in self.synced_names.get(path.parent.stat().st_ino, ())

    def has_flushed_bytes(self, path):
        return path.stat().st_ino in self.written - self.dirty


@pytest.fixture
def sync_modes(monkeypatch):
    """The `synchronous` setting of each SQLite connection that changed something, once it has closed."""
    modes, connect = [], sqlite3.connect

    class Watched(sqlite3.Connection):
        def close(self):
            if self.total_changes:
                modes.append(self.execute("PRAGMA synchronous").fetchone()[0])
            super().close()

    monkeypatch.setattr(sqlite3, "connect", lambda *args, **more: connect(*args, **more, factory=Watched))
    return modes


def test_verified_pieces_and_saved_files_are_flushed(tmp_path, monkeypatch, sync_modes):
    fetch = Fetch(tmp_path)
    store = fetch.start()
    sync_modes.clear()
    cache = Cache(monkeypatch)
    fetch.fill(store)
    assert cache.written and not cache.dirty
    saved = store.verify_and_move_into_place()
    assert cache.has_flushed_name(saved)
    assert all(cache.has_flushed_name(path) for path in saved.rglob("*"))
    fetch.destination.close()
    assert min(sync_modes) >= SYNCHRONOUS_FULL


def test_a_key_and_a_file_in_the_home_are_flushed(tmp_path, monkeypatch):
    home, cache = Home(tmp_path / "home"), Cache(monkeypatch)
    for name, write in (
        ("relay.key", lambda: home.load_or_create_secret("relay")),
        ("note", lambda: home.write_file_atomically("note", "text")),
    ):
        write()
        assert cache.has_flushed_bytes(home.path / name) and cache.has_flushed_name(home.path / name)


def test_a_users_choice_is_flushed(tmp_path, sync_modes):
    library = Library(Home(tmp_path / "home"), for_daemon=True)
    library.add_transfers(DownloadRequest(str(ShareUri(bytes(32), 100)), str(tmp_path)))
    assert min(sync_modes) >= SYNCHRONOUS_FULL


def test_a_nodes_saved_state_is_flushed(tmp_path, sync_modes):
    state = Home(tmp_path / "home").open_saved_state("user")
    state.queue_for_saving({"guards": b"some"})
    assert state.save()
    assert min(sync_modes) >= SYNCHRONOUS_FULL
