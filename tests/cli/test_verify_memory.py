"""`verify` without a daemon needs no more memory for many paths than for a few."""

import gc
import threading

import click.testing

from lanternfish.cli import preservation
from lanternfish.library.library import Library
from lanternfish.runtime import Home
from tests.library.rig import share
from tests.store.rig import put


def test_the_homes_records_are_not_kept_once_for_each_path(tmp_path):
    def links_in_memory():
        snapshots = (one.database.choices for one in gc.get_objects() if type(one) is Library)
        return sum(len(path.links) for one in snapshots for path in one.paths.values())

    library = Library(Home(tmp_path / "home"), for_daemon=True)
    folders = [put(tmp_path / f"holdings/{number}", {"tape": bytes([number])}) for number in range(8)]
    for folder in folders:
        share(library, folder)
    gc.collect()
    before = links_in_memory()
    gc.disable()  # The command starts like this.
    try:
        argv = [*map(str, folders), "--home", str(library.home.path)]
        assert not click.testing.CliRunner().invoke(preservation.verify, argv).exit_code
        assert links_in_memory() - before <= len(folders) and gc.isenabled()
    finally:
        gc.enable()


def test_no_thread_is_left_for_each_path(tmp_path):
    folders = [put(tmp_path / f"holdings/{number}", {"tape": bytes([number])}) for number in range(20)]
    before = {*threading.enumerate()}
    argv = [*map(str, folders), "--home", str(tmp_path / "home")]
    assert not click.testing.CliRunner().invoke(preservation.verify, argv).exit_code
    assert len({*threading.enumerate()} - before) < len(folders) / 2
