"""A mark on a folder is seen by other processes for as long as its own process runs."""

import subprocess
import sys

import pytest

from lanternfish import system

PROGRAM = """
import pathlib, sys
from lanternfish import system
unmark = system.mark_folder(pathlib.Path(sys.argv[1]), b"a")
print(flush=True)
input()
"""


@pytest.mark.skipif(sys.platform not in ("linux", "win32"), reason="only Linux and Windows can mark a folder")
def test_a_mark_belongs_to_one_folder_and_ends_when_its_process_is_killed(tmp_path):
    (tmp_path / "inside").mkdir()
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", PROGRAM, str(tmp_path)], **pipes) as process:
        process.stdout.readline()
        assert system.has_folder_mark(tmp_path, b"a")
        assert system.has_folder_mark(tmp_path / "inside" / "..", b"a")
        assert not system.has_folder_mark(tmp_path, b"b")
        assert not system.has_folder_mark(tmp_path / "inside", b"a")
        process.kill()
    assert not system.has_folder_mark(tmp_path, b"a")
