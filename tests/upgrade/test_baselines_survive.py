"""The links of an earlier release enter the records of checks, with what its people had published."""

import pytest

from lanternfish.client.tasks.fixity_check import FixityCheck
from lanternfish.library.library import Library
from lanternfish.library.requests import FixityCheckOptions
from lanternfish.runtime import Home
from tests.upgrade.make_homes import ROOT
from tests.upgrade.rig import unpack
from tests.upgrade.test_choices_survive import unpacked  # noqa: F401


@pytest.mark.slow
@pytest.mark.usefixtures("unpacked")
def test_a_persons_changes_are_accepted_and_a_scripts_are_not():
    unpack("a58953ad", ROOT)
    library = Library(Home(ROOT / "archivist/home"))
    for name, unsound in {
        "ledgers": [],
        "scans": ["a.txt", "d.txt"],
        "unchecked": ["a.txt", "d.txt"],
    }.items():
        entry = FixityCheck(library, ROOT / "archivist" / name, FixityCheckOptions()).verify_and_log()
        assert entry["damaged"] + entry["missing"] == unsound, name
