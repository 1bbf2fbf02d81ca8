"""Imports the modules that `setup.py` has compiled, in place of their sources.

They are kept in a folder of their own, where Python would not find them. They are used only while every
source is as it was when they were built, and then all together, because they share the layouts of their
classes. Setting LANTERNFISH_PURE runs the sources, which behave alike and can be patched and traced.
"""

import os
import sys
from importlib.machinery import EXTENSION_SUFFIXES, ModuleSpec
from importlib.util import spec_from_file_location
from zlib import crc32

FOLDER = os.path.join(os.path.dirname(__file__), "_compiled")
# Each line has a module's name, the checksum of its source, and that source's path from above the package.
INDEX_NAME = "index.txt"


def checksum_source(stem: str) -> int:
    with open(f"{stem}.py", "rb") as code, open(f"{stem}.pxd", "rb") as types:
        return crc32(code.read() + types.read())


class CompiledModules:
    """An import finder for a complete and current build. Without one, `why_unused` gives the reason."""

    def __init__(self, folder: str) -> None:
        self.paths: dict[str, str] = {}
        self.why_unused = (
            "LANTERNFISH_PURE is set" if os.environ.get("LANTERNFISH_PURE") else self._load(folder)
        )

    def _load(self, folder: str) -> str | None:
        paths = {}
        try:
            with open(os.path.join(folder, INDEX_NAME), encoding="utf-8") as index:
                for name, checksum, stem in map(str.split, index):
                    if checksum_source(os.path.join(folder, "..", "..", stem)) != int(checksum):
                        return f"{name} has changed since it was compiled"
                    paths[name] = os.path.join(folder, *name.split(".")) + EXTENSION_SUFFIXES[0]
                    os.stat(paths[name])
        except (OSError, ValueError):
            return "it has not been compiled for this Python"
        self.paths = paths
        return None

    def find_spec(self, name: str, path: object = None, target: object = None) -> ModuleSpec | None:
        return spec_from_file_location(name, self.paths[name]) if name in self.paths else None


COMPILED = CompiledModules(FOLDER)
sys.meta_path.insert(0, COMPILED)
