"""What `bag` makes of a download that its owner has moved or added to, and of an export that was killed."""

import json
import shutil

import click.testing
import pytest

from lanternfish.archive import bag_export
from lanternfish.cli import preservation
from tests.archive.test_every_disk_operation import ONE, get
from tests.store.rig import contents, linux_only, put


@pytest.fixture
def maps(tmp_path):
    get(tmp_path / "room", ONE)
    return tmp_path / "room/maps"


def bag(maps):
    arguments = [str(maps), "--json", "--home", str(maps.parent / "home")]
    return click.testing.CliRunner().invoke(preservation.bag, arguments)


def test_added_files_are_named(maps):
    assert json.loads(bag(put(maps, {"b/transcript": b"mine"})).stdout)["left_out"] == ["b/transcript"]


def test_a_repetition_clears_the_copy_that_a_killed_export_left(maps, monkeypatch):
    with monkeypatch.context() as killed:
        killed.setattr(shutil, "rmtree", lambda *_, **__: None)
        killed.setattr(bag_export, "write_tag_files", None)
        assert bag(maps).exit_code and [*maps.parent.glob(".lanternfish-bag-*/bag")]
    assert not bag(maps).exit_code and not [*maps.parent.glob(".lanternfish-bag-*")]


@linux_only
def test_a_moved_download_is_bagged_by_its_old_name(maps, tmp_path):
    maps.symlink_to(maps.rename(tmp_path / "moved"))
    assert not bag(maps).exit_code and contents(maps.with_suffix(".bag") / "data") == ONE.files
