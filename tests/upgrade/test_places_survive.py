"""The moves that release 0.3.0 inferred become places, and the collections go on from there."""

import json
import shutil

import pytest

from lanternfish.client.tasks.fixity_check import FixityCheck
from lanternfish.library.library import Library
from lanternfish.library.moves import declare_moves
from lanternfish.library.requests import FixityCheckOptions
from lanternfish.library.succession import links_listed_for
from lanternfish.runtime import Home
from tests.upgrade.make_homes import PRIVATE, ROOT
from tests.upgrade.rig import unpack, upgraded_choices
from tests.upgrade.test_choices_survive import unpacked  # noqa: F401

CURATOR = ROOT / "curator"


def test_a_symbolic_link_becomes_a_place_and_a_renamed_box_keeps_its_allowed_edition(tmp_path):
    choices = upgraded_choices("fc2e646a", "curator", tmp_path)
    links = json.loads((tmp_path / "links.json").read_text())
    assert choices.places_by_root() == {
        str(CURATOR / "disk2" / name): str(CURATOR / name) for name in ("deeds", "tapes")
    }
    listed = links_listed_for(choices, str(CURATOR / "boxes/crate"))
    assert [one.link for one in listed] == [links["crate"], links["box2"]]
    served = {link for _, link in choices.links_to_serve}
    assert {links[name] for name in ("crate", "box1", "deeds")} <= served and links["box2"] not in served


@pytest.mark.slow
@pytest.mark.usefixtures("unpacked")
@pytest.mark.parametrize("how", ["repointed", "declared"])
@pytest.mark.parametrize("name", ["deeds", "tapes"])
def test_a_collection_can_move_before_its_first_use_since_the_upgrade(name, how):
    unpack("fc2e646a", ROOT)
    library, path = Library(Home(CURATOR / "home")), CURATOR / name
    new = shutil.copytree(path, CURATOR / "disk3" / name)
    (new / "b.txt").unlink()
    path.unlink()
    if how == "declared":
        declare_moves(library.database, ((str(path), str(path := new)),))
    else:
        path.symlink_to(new)
    entry = FixityCheck(library, path, FixityCheckOptions()).verify_and_log()
    assert (entry["damaged"], entry["missing"]) == ([], ["b.txt"])
    choices = library.snapshot_with_daemon_transfers()
    assert choices.own_exclusion_patterns(str(new)) == {PRIVATE}
    assert str(new) in {root for root, _ in choices.links_to_serve}
