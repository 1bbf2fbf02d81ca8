"""setup.py and the loader, on a project of two small modules."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from lanternfish.cli import doctor
from tests.store.rig import put

ROOT = Path(__file__).parents[1]
COPIED = "setup.py", "src/lanternfish/__init__.py", "src/lanternfish/compiled.py"
MODULES = {
    "runtime/_batches.c": b"",
    "runtime/_free_list.c": b"",
    "box.py": b"class Box:\n    def __init__(self):\n        self.size = 1\n",
    "box.pxd": b"cdef class Box:\n    cdef int size\n",
    "ruler.py": b"def measure(box):\n    return box.size\n",
    "ruler.pxd": b"from lanternfish.box cimport Box\ncpdef measure(Box box)\n",
}
PROBE = """
import contextlib
from lanternfish import box, ruler
with contextlib.suppress(AttributeError):
    print(ruler.measure(None))
print(ruler.measure(box.Box()), *(not each.__file__.endswith(".py") for each in (box, ruler)))
"""


def run_python(project, *arguments, **variables):
    environment = os.environ | {"PYTHONPATH": "src", "LANTERNFISH_PURE": ""} | variables
    return subprocess.check_output([sys.executable, *arguments], cwd=project, env=environment, text=True)


def build(project, **variables):
    run_python(project, "setup.py", "build_ext", "--inplace", **variables)


def probe(project, **variables):
    """The size of a box, and whether each module ran compiled."""
    return run_python(project, "-B", "-c", PROBE, **variables).strip()


@pytest.mark.slow
def test_compiled_modules_run_only_while_all_of_them_match_their_sources(tmp_path):
    package = put(tmp_path / "src/lanternfish", MODULES)
    put(tmp_path, {"setup.cfg": b"[options]\npackage_dir =\n  =src\n"})
    put(tmp_path, {name: (ROOT / name).read_bytes() for name in COPIED})
    build(tmp_path)
    assert probe(tmp_path) == "1 True True"
    assert probe(tmp_path, LANTERNFISH_PURE="1") == "1 False False"

    source = package / "box.py"
    source.write_text(source.read_text().replace("1", "2"))
    shutil.copystat(tmp_path / "setup.py", source)  # Not even its date gives the edit away.
    assert probe(tmp_path) == "2 False False"
    build(tmp_path, CC="no-such-compiler")
    assert probe(tmp_path) == "2 False False"
    build(tmp_path)
    assert probe(tmp_path) == "2 True True"


@pytest.mark.parametrize(("reason", "found"), [(None, "compiled"), ("it is new", "uncompiled, as it is new")])
def test_doctor_says_which_build_runs(monkeypatch, reason, found):
    monkeypatch.setattr(doctor.COMPILED, "why_unused", reason)
    assert doctor.check_build().found == found
