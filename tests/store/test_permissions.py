"""An update keeps everything that governs who may use a collection's files and folders."""

import errno
import os
import stat
import struct
from unittest import mock

import pytest

from lanternfish.store import DownloadDestination, LocalDisk, SharedPath
from tests.store.rig import Stopped, linux_only, put

pytestmark = linux_only

ACCESS, DEFAULT, NOBODY = "system.posix_acl_access", "system.posix_acl_default", 0xFFFFFFFF
FIRST = {"index": b"first", "closed/interview": b"private", "dropped/old": b"old"}
SECOND = {"index": b"second", "closed/interview": b"edited", "closed/new": b"new", "closed/box/new": b"too"}


def one_colleague(account):
    """The access list that admits the owner, and one other account to read."""
    entries = (1, 7, NOBODY), (2, 5, account), (4, 0, NOBODY), (16, 5, NOBODY), (32, 0, NOBODY)
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *one) for one in entries)


def permissions(path):
    found = path.stat()
    attributes = {name: os.getxattr(path, name) for name in os.listxattr(path)}
    return stat.S_IMODE(found.st_mode), found.st_uid, found.st_gid, attributes


def get(folder, files, **options):
    source = SharedPath.open(put(folder / f"shelf{len(files)}/maps", files))
    destination = DownloadDestination(source.manifest.uri, folder / "out", **options)
    try:
        store = destination.open_piece_store(source.manifest)
        store.write_pieces({piece: source.read_piece(piece) for piece in store.wanted_pieces()})
        return store.verify_and_move_into_place()
    finally:
        destination.close()


@pytest.fixture
def maps(tmp_path):
    maps = get(tmp_path, FIRST)
    (maps / "dropped/mine").write_bytes(b"mine")
    for folder in maps, maps / "closed", maps / "dropped":
        if not os.getuid():
            os.chown(folder, 1234, 5678)
        folder.chmod(0o3700)
        os.setxattr(folder, ACCESS, one_colleague(4243))
        os.setxattr(folder, DEFAULT, one_colleague(4244))
        os.setxattr(folder, "user.note", b"restricted")
    os.setxattr(maps / "closed/interview", ACCESS, one_colleague(4245))
    (maps / "index").chmod(0o440)
    return maps


def test_an_update_keeps_lists_owners_modes_and_attributes(tmp_path, maps):
    before = {
        name: permissions(maps / name) for name in ("", "closed", "dropped", "closed/interview", "index")
    }
    get(tmp_path, SECOND, replace="maps")
    assert {name: permissions(maps / name) for name in before} == before


def test_new_files_get_what_their_folder_passes_on(tmp_path, maps):
    get(tmp_path, SECOND, replace="maps")
    put(maps / "closed", {"by hand": b"", "crate/by hand": b""})
    for new, model in ("new", "by hand"), ("box", "crate"), ("box/new", "crate/by hand"):
        assert permissions(maps / "closed" / new) == permissions(maps / "closed" / model)


def test_a_folder_is_closed_from_the_moment_that_the_new_edition_has_its_name(tmp_path, maps):
    class KilledAfterTheSwap(LocalDisk):
        def exchange(self, one, other):
            assert super().exchange(one, other)
            raise Stopped

    before = permissions(maps / "closed")
    with pytest.raises(Stopped):
        get(tmp_path, SECOND, replace="maps", disk=KilledAfterTheSwap())
    assert (maps / "closed/new").exists() and permissions(maps / "closed") == before


def test_a_list_that_was_removed_does_not_come_back_from_the_folder_above(tmp_path):
    (tmp_path / "out").mkdir()
    os.setxattr(tmp_path / "out", DEFAULT, one_colleague(4243))
    closed = get(tmp_path, FIRST) / "closed"
    for name in ACCESS, DEFAULT:
        os.removexattr(closed, name)
    before = permissions(closed)
    get(tmp_path, SECOND, replace="maps")
    assert permissions(closed) == before


def test_a_folder_whose_list_cannot_be_copied_is_closed_to_all_but_its_owner(tmp_path, maps):
    with mock.patch.object(os, "setxattr", side_effect=OSError(errno.ENOSPC, "full")):
        get(tmp_path, SECOND, replace="maps")
    assert (maps / "closed").stat().st_mode & 0o777 == 0o700


def test_the_rights_of_a_group_do_not_pass_to_another(tmp_path):
    old, new = (put(tmp_path / name, {"a": b""}) for name in ("old", "new"))
    old.chmod(0o750)
    of_another_group = os.stat_result((*old.stat()[:5], 5678, *old.stat()[6:]))
    with (
        mock.patch.object(os, "lstat", return_value=of_another_group),
        mock.patch.object(os, "fchown", side_effect=PermissionError),
    ):
        LocalDisk().copy_permissions(old, new)
    assert new.stat().st_mode & 0o777 == 0o700


def test_a_groups_folder_stays_closed_in_a_service_that_may_not_set_its_bit(tmp_path):
    def fchmod(file, mode, real=os.fchmod):
        if mode & stat.S_ISGID:
            raise PermissionError(errno.EPERM, "not permitted")
        real(file, mode)

    (maps := get(tmp_path, FIRST)).chmod(0o2770)
    with mock.patch.object(os, "fchmod", fchmod):
        get(tmp_path, SECOND, replace="maps")
    assert maps.stat().st_mode & 0o777 == 0o770
