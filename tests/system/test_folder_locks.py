"""A folder stays locked for exactly as long as its locker runs."""

import subprocess
import sys

import pytest

from lanternfish import system

PROGRAM = """
import pathlib, sys
from lanternfish import system
unlock = system.lock_folder(pathlib.Path(sys.argv[1]))
print(flush=True)
input()
"""


def test_a_folder_stays_locked_until_its_process_is_killed(tmp_path):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", PROGRAM, str(tmp_path)], **pipes) as process:
        process.stdout.readline()
        with pytest.raises(BlockingIOError):
            system.lock_folder(tmp_path)
        process.kill()
    system.lock_folder(tmp_path)()


def test_a_lock_keeps_out_its_own_process_until_it_is_released(tmp_path):
    unlock = system.lock_folder(tmp_path)
    with pytest.raises(BlockingIOError):
        system.lock_folder(tmp_path)
    unlock()
    system.lock_folder(tmp_path)()
