"""Prints what `verify` says of every collection in the sample homes, with whichever release is installed.

    PATH/TO/OLD/python -m tests.upgrade.verdicts > tests/upgrade/verdicts.json

Each is checked twice in a fresh copy: as it was left, and with all of its files cut short, which shows every
file that the check covers.
"""

import json
import shutil
import sys

from lanternfish.client.tasks.fixity_check import FixityCheck
from lanternfish.library.library import Library
from lanternfish.library.requests import FixityCheckOptions
from lanternfish.runtime import Home
from lanternfish.store import STAGING_FOLDER, StoreError
from tests.upgrade.make_homes import ROOT
from tests.upgrade.rig import unpack

# 79e9ced left no finished collection.
RELEASES = "c5145e2", "e2e0ed49", "3331745e", "a58953ad", "fc2e646a", "55dfe400"
FOLDERS_OF_COLLECTIONS = "room/*", "boxes/*", "disk?/*", "mirror/*/*"
KINDS = "damaged", "missing", "unconfirmed", "added"


def collections():
    for person in sorted(home.parent for home in ROOT.glob("*/home")):
        inner = [path for pattern in FOLDERS_OF_COLLECTIONS for path in person.glob(pattern)]
        outer = (path for path in person.iterdir() if not any(one.is_relative_to(path) for one in inner))
        for path in sorted({*inner, *outer}):
            if path.is_dir() and path.name != "home" and not any(part[0] == "." for part in path.parts):
                yield person / "home", path


def verdict(home, path):
    try:
        entry = FixityCheck(Library(Home(home)), path, FixityCheckOptions(repair=False)).verify_and_log()
    except StoreError as error:
        return f"refused: {error}"
    lists = (f"{kind} {' '.join(sorted(entry[kind]))}" for kind in KINDS if entry.get(kind))
    return "; ".join([{True: "intact", False: "not intact", None: "recorded"}[entry["intact"]], *lists])


def verdicts(release):
    """The caller must have `ROOT` to itself."""
    found = {}
    for is_cut in False, True:
        shutil.rmtree(ROOT, ignore_errors=True)
        ROOT.mkdir(0o700)
        unpack(release, ROOT)
        places = [*collections()]
        for file in (file for _, path in places if is_cut for file in path.rglob("*")):
            if file.is_file() and STAGING_FOLDER not in file.parts:
                file.write_bytes(b"?")
        for home, path in places:
            found[f"{path.relative_to(ROOT)}{', cut' * is_cut}"] = verdict(home, path)
    return found


if __name__ == "__main__":
    json.dump({release: verdicts(release) for release in RELEASES}, sys.stdout, indent=1)
    shutil.rmtree(ROOT)
