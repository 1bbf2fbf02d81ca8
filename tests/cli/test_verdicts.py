"""What `verify` says in the terminal, where no network is needed."""

import os

from click.testing import CliRunner

from lanternfish.cli.preservation import verify
from tests.client.test_baselines import Shelf
from tests.store.rig import put


def said_of(shelf):
    return CliRunner().invoke(verify, [str(shelf.path), "--home", str(shelf.library.home.path)]).output


def test_only_a_check_that_records_the_files_says_so(tmp_path):
    (shared := Shelf(tmp_path / "shared")).share()
    put(shared.path, {"notes": b"other notes"})
    assert "NOT INTACT" in (said := said_of(shared)) and "present contents" not in said
    assert "present contents" in said_of(Shelf(tmp_path / "never shared"))


def test_other_bytes_of_the_old_size_are_not_simply_called_an_edit(tmp_path):
    (shelf := Shelf(tmp_path)).share()
    os.utime(put(shelf.path, {"tape": b"TAPE", "notes": b"longer notes"}) / "tape", (1, 1))
    assert "tape (edited or damaged)" in (said := said_of(shelf)) and "notes (edited)" in said


def test_an_excluded_file_that_has_gone_is_not_simply_asked_back(tmp_path):
    (shelf := Shelf(tmp_path)).share()
    shelf.share(exclude=("notes",))
    (shelf.path / "notes").unlink()
    assert "you had excluded notes, which has gone; if you deleted it" in said_of(shelf)
