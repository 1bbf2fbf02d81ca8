"""A shared folder's links, while the folder and its disk change."""

import os
import shutil
from random import Random

import bagit
import pytest

from lanternfish.archive import sharing
from lanternfish.manifest import PIECE
from lanternfish.store import LOCAL, Damaged, Rules, SharedPath, StoreError
from lanternfish.store.hashes import record_of, save
from tests.store.rig import put, rot

FILES = {"a": b"first", "b": b"other", "empty": b"", "reel/tape": Random(0).randbytes(2 * PIECE)}


@pytest.fixture
def folder(tmp_path):
    return put(tmp_path / "tapes", FILES)


@pytest.fixture
def cache(tmp_path):
    return tmp_path / "hashes"


def links(offering):
    return [
        str(shared_path.manifest.uri)
        for shared_path in (offering.shared_path, *(one.shared_path for one in offering.earlier))
    ]


def as_an_early_version(folder, cache):
    shared_path = SharedPath.open(folder)
    save(LOCAL, record_of(cache, folder), {key: hashed[:3] for key, hashed in shared_path.hashes().items()})
    return [str(shared_path.manifest.uri)]


@pytest.mark.parametrize("share", [as_an_early_version, lambda *at: links(sharing.offer(*at, False))])
@pytest.mark.parametrize("restart", [True, False])
def test_a_link_outlives_additions(folder, cache, share, restart):
    [uri] = share(folder, cache)
    for turn in range(sharing.MAX_LINKS + 2):
        (folder / ".DS_Store").write_bytes(bytes(turn))
        if restart:
            offering = sharing.resume(folder, cache, uri, False)
            assert (links(offering), offering.notice) == ([uri], None)
        else:
            offering = sharing.offer(folder, cache, False, Rules(hidden=True))
            assert links(offering) == [str(SharedPath.open(folder).manifest.uri), uri]
    assert len(os.listdir(record_of(cache, folder, ".links"))) <= sharing.MAX_LINKS + 1


@pytest.mark.parametrize("share", [as_an_early_version, lambda *at: links(sharing.offer(*at, False))])
def test_a_file_managers_litter_changes_no_link(folder, cache, share):
    before = share(folder, cache)
    (folder / ".DS_Store").write_bytes(b"icons")
    assert links(sharing.offer(folder, cache, False)) == before


def test_a_file_managers_litter_changes_no_link_to_a_bag(folder, cache):
    bagit.make_bag(str(folder))
    before = links(sharing.offer(folder, cache, False))
    (folder / "data/.DS_Store").touch()
    assert links(sharing.offer(folder, cache, False)) == before
    assert links(sharing.resume(folder, cache, before[0], False)) == before


def test_a_link_outlives_an_addition_that_cannot_be_shared(folder, cache):
    bagit.make_bag(str(folder))
    before = links(sharing.offer(folder, cache, False))
    (folder / "data/stray").touch()
    offering = sharing.offer(folder, cache, False)
    assert links(offering) == before
    assert "not a valid bag" in offering.notice
    (folder / "data/a").unlink()
    with pytest.raises(StoreError):
        sharing.offer(folder, cache, False)


def test_a_hidden_link_is_not_served_beside_a_public_one_and_a_withdrawn_one_stays_away(folder, cache):
    sharing.offer(folder, cache, False)
    (folder / "new").touch()
    public = sharing.offer(folder, cache, True)
    assert public.earlier == [] and "no longer served" in public.notice
    assert [one.public for one in sharing.offer(folder, cache, False).earlier] == [False]
    sharing.withdraw(folder, cache)
    assert sharing.offer(folder, cache, True).earlier == []


def test_a_restart_without_the_disk_keeps_the_link(folder, cache, tmp_path):
    [uri] = links(sharing.offer(folder, cache, False))
    folder.rename(tmp_path / "away")
    folder.mkdir()
    shared_path = sharing.resume(folder, cache, uri, False).shared_path
    assert "Check its disk" in sharing.survey(shared_path).notice
    with pytest.raises(OSError, match="has gone"):
        shared_path.read(0)
    (tmp_path / "away").replace(folder)
    assert shared_path.read(0)
    assert sharing.survey(shared_path) == (shared_path.manifest.total_bytes, None)


def test_the_owner_is_told_which_files_changed_and_how(folder, cache):
    shared_path = sharing.offer(folder, cache, False).shared_path
    os.utime(folder / "a", (1, 1))
    assert sharing.survey(shared_path).notice is None
    (folder / "a").write_bytes(b"FIRST")
    (folder / "b").unlink()
    rot(folder / "reel/tape")
    with pytest.raises(Damaged):
        shared_path.read(1)
    assert "a has changed; b has gone; reel/tape has been damaged" in sharing.survey(shared_path).notice
    put(folder, FILES)
    assert sharing.survey(shared_path).notice is None


@pytest.mark.parametrize("share", [as_an_early_version, SharedPath.open])
def test_files_of_one_size_and_date_that_swap_names_make_a_new_link(folder, cache, share):
    for name in "ab":
        os.utime(folder / name, (1, 1))
    share(folder, cache)
    for old, new in "ax", "ba", "xb":
        (folder / old).rename(folder / new)
    assert SharedPath.open(folder, cache).manifest.uri == SharedPath.open(folder).manifest.uri


def test_a_file_replaced_by_one_of_its_size_and_date_makes_a_new_link(folder, cache, tmp_path):
    SharedPath.open(folder, cache)
    (other := tmp_path / "other").write_bytes(b"FIRST")
    shutil.copystat(folder / "a", other)
    while LOCAL.identity(other)[1] == LOCAL.identity(folder / "a")[1]:  # the clock for files is coarse
        shutil.copystat(folder / "a", other)
    other.replace(folder / "a")
    assert SharedPath.open(folder, cache).manifest.uri == SharedPath.open(folder).manifest.uri
