"""Unpacks the homes that `make_homes.py` made with earlier commits."""

import tarfile
from pathlib import Path

from lanternfish.library.library import Library
from lanternfish.runtime import Home


def unpack(commit, folder):
    with tarfile.open(Path(__file__).with_name(f"{commit}.tar.xz")) as tar:
        tar.extraction_filter = getattr(tarfile, "tar_filter", None)  # new in Python 3.11.4
        tar.extractall(folder)


def upgraded_choices(commit, person, folder):
    """Returns what a daemon finds in one person's home. Its paths are those under `make_homes.ROOT`."""
    unpack(commit, folder)
    return Library(Home(folder / person / "home"), for_daemon=True).database.choices
