"""Tests that an interrupted migration loses nothing. tests/upgrade checks what a complete one keeps."""

import contextlib
import itertools
import json
import os
import shutil
import tarfile
from pathlib import Path

import pytest

from lanternfish import system
from lanternfish.library import migration
from lanternfish.library.database import Database
from lanternfish.library.library import Library
from lanternfish.library.links import scan_path
from lanternfish.runtime import Home, Refused
from lanternfish.runtime.home import HOME_FORMAT_VERSION
from lanternfish.store import LOCAL_DISK, FileSelectionRules, SharedPath
from lanternfish.store.hashes import hash_cache_path, write_checksummed_cache
from tests.library.rig import offer
from tests.store.rig import put


class Killed(BaseException):
    pass


def contents(home):
    database = Database(Home(home), for_daemon=True)
    choices = database.read_snapshot()
    return choices, {
        digest: database.load_document(digest) for digest in choices.referenced_document_digests()
    }


@pytest.mark.parametrize(
    ("release", "name"),
    [("c5145e2", "archivist/home"), ("c5145e2", "reader/home"), ("79e9ced", "daemon"), ("79e9ced", "seeder")],
)
def test_a_kill_before_any_change_to_the_disk_costs_no_choice(tmp_path, monkeypatch, release, name):
    with tarfile.open(Path(__file__).parents[1] / "upgrade" / f"{release}.tar.xz") as tar:
        tar.extraction_filter = getattr(tarfile, "data_filter", None)  # new in Python 3.11.4
        tar.extractall(tmp_path)
    expected = contents(shutil.copytree(tmp_path / name, tmp_path / "whole"))
    assert expected[0].transfers or expected[0].paths

    def mortal(real):
        def call(*arguments, **options):
            if next(steps) >= last_step:
                raise Killed
            return real(*arguments, **options)

        return call

    for last_step in itertools.count():
        home, steps = shutil.copytree(tmp_path / name, tmp_path / f"copy {last_step}"), itertools.count()
        with monkeypatch.context() as patches:
            for owner, function in [
                *(
                    (system, one)
                    for one in (
                        "create_owner_only_file",
                        "write_file_at_offset",
                        "fsync_path",
                        "rename_without_replacing",
                        "rename_replacing",
                    )
                ),
                *((os, one) for one in ("unlink", "rmdir")),
            ]:
                patches.setattr(owner, function, mortal(getattr(owner, function)))
            try:
                contents(home)
                break
            except Killed:
                pass
        assert contents(home) == expected, last_step
        assert Home(home).check_format() == HOME_FORMAT_VERSION
        left = [
            (home / old).read_text().strip() for old in migration.LEGACY_STATE_FILES if (home / old).exists()
        ]
        assert set(left) <= {"{}", "[]"}
    assert last_step > 5


def test_a_command_whose_old_files_another_has_just_migrated_goes_on(tmp_path, monkeypatch):
    def overtaken(home):
        monkeypatch.undo()
        contents(tmp_path)
        raise FileNotFoundError

    (tmp_path / "library.json").write_text('[{"kind": "share", "path": "/maps", "id": "a"}]')
    monkeypatch.setattr(migration, "read_legacy_state", overtaken)
    assert list(contents(tmp_path)[0].transfers) == ["a"]


def test_a_persons_own_files_in_the_home_are_left_alone(tmp_path):
    own = dict.fromkeys([*migration.LEGACY_STATE_FILES, "reserve"], b"{}")
    del own["catalogues.db-wal"]  # SQLite deletes this file itself.
    Library(Home(put(tmp_path, own)), for_daemon=True)
    assert {name: (tmp_path / name).read_bytes() for name in own} == own


@pytest.mark.parametrize("typed", ["private", "voices/private/", "{top}/voices/private"])
@pytest.mark.parametrize("in_daemon", [False, True])
def test_an_old_exclusion_holds_however_it_was_typed(tmp_path, typed, in_daemon):
    folder, home = (
        put(tmp_path / "voices", {"tape": b"public", "private/names": b"private"}),
        tmp_path / "home",
    )
    write_checksummed_cache(
        LOCAL_DISK,
        hash_cache_path(home / "hashes", folder, ".rules"),
        FileSelectionRules(exclude=(typed.format(top=tmp_path),)),
    )
    if in_daemon:
        (home / "library.json").write_text(json.dumps([{"kind": "share", "path": str(folder), "id": "a"}]))
        contents(home)
        (folder / "private").rename(folder / "restricted")
        with pytest.raises(Refused, match="names"):
            offer(folder, home, all_new_files=False)
    else:
        manifest = offer(folder, home, agrees=True).shared_path.manifest
        assert [file.path for file in manifest.files] == [("tape",)]


@pytest.mark.parametrize("is_changed", [False, True])
def test_an_old_share_whose_link_must_be_made_again_gives_out_nothing_new(tmp_path, is_changed):
    folder, home = put(tmp_path / "voices", {"tape": b"public"}), tmp_path / "home"
    old = {"kind": "share", "path": str(folder), "id": "a", "link": str(SharedPath.open(folder).manifest.uri)}
    put(home, {"library.json": json.dumps([old]).encode()})
    put(folder, {"added since": b"private"} if is_changed else {})
    library = Library(Home(home), for_daemon=True)
    with pytest.raises(Refused, match="added since") if is_changed else contextlib.nullcontext():
        scan_path(library, "a", library.database.choices.transfers["a"], str(folder))


def test_an_old_request_that_never_issued_a_link_gives_out_nothing(tmp_path):
    folder, home = put(tmp_path / "voices", {"added since": b"private"}), tmp_path / "home"
    put(home, {"library.json": json.dumps([{"kind": "share", "path": str(folder), "id": "a"}]).encode()})
    library = Library(Home(home), for_daemon=True)
    with pytest.raises(Refused, match="added since"):
        scan_path(library, "a", library.database.choices.transfers["a"], str(folder))
