"""Unpacks the homes that `make_homes.py` made with earlier commits."""

import json
import tarfile
from pathlib import Path

from lanternfish.library.library import Library
from lanternfish.library.rollback import PLACE_FILE
from lanternfish.library.stamps import Stamp, create_stamp, identity_of
from lanternfish.runtime import Home


def unpack(commit, folder):
    with tarfile.open(Path(__file__).with_name(f"{commit}.tar.xz")) as tar:
        tar.extraction_filter = getattr(tarfile, "tar_filter", None)  # new in Python 3.11.4
        tar.extractall(folder)
    for home in folder.glob("*/home"):
        as_if_made_here(home)
        # A home consults and retires the record at its last place, where another test may be running.
        if (place := home / PLACE_FILE).exists():
            place.write_text(
                json.dumps(str(home.resolve().parent / Path(json.loads(place.read_text())).name))
            )


def as_if_made_here(home):
    """Makes a home's stamp, or format 3's identity files, match as they did before the home was packed."""
    for label in [*home.glob("stamp-*.*")]:
        label.unlink()
        create_stamp(Home(home), Stamp.parse(label.name.removeprefix("stamp-").partition(".")[0]))
    for name in "identity", "seeding", "new":
        if (path := home / f"exclusions.{name}").exists():
            epoch = json.loads(path.read_text())[2]
            path.write_text(json.dumps([*identity_of(home / "exclusions.key"), epoch]))


def upgraded_choices(commit, person, folder):
    """Returns what a daemon finds in one person's home. Its paths are those under `make_homes.ROOT`."""
    unpack(commit, folder)
    return Library(Home(folder / person / "home"), for_daemon=True).database.choices
