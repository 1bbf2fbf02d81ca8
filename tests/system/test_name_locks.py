"""A locked name is seen through every other opening of its file, for as long as its process runs."""

import subprocess
import sys

from lanternfish import system

PROGRAM = """
import sys
from lanternfish import system
system.lock_name(file := open(sys.argv[1], "rb"), b"a")
open(sys.argv[1], "rb").close()
print(flush=True)
input()
"""


def test_a_name_stays_locked_until_its_process_is_killed(tmp_path):
    (path := tmp_path / "locks").write_bytes(b"content")
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with open(path, "rb") as file:
        with subprocess.Popen([sys.executable, "-c", PROGRAM, str(path)], **pipes) as process:
            process.stdout.readline()
            assert system.is_name_locked(file, b"a") and not system.is_name_locked(file, b"b")
            assert path.read_bytes() == b"content"
            process.kill()
        assert not system.is_name_locked(file, b"a")


def test_several_openings_may_lock_one_name_and_each_sees_only_the_others(tmp_path):
    (path := tmp_path / "locks").touch()
    with open(path, "rb") as one, open(path, "rb") as other:
        system.lock_name(one, b"a")
        assert not system.is_name_locked(one, b"a") and system.is_name_locked(other, b"a")
        unlock = system.lock_name(other, b"a")
        assert system.is_name_locked(one, b"a")
        unlock()
        assert not system.is_name_locked(one, b"a") and system.is_name_locked(other, b"a")
