import bagit
import pytest

from lanternfish.archive import bags
from lanternfish.archive.bag_export import export_as_bag
from lanternfish.store import LocalCollection, SharedPath, StoreError

NAMES = ["100%.txt", "100%25.txt"]


@pytest.fixture
def folder(tmp_path):
    (folder := tmp_path / "maps").mkdir()
    for name in NAMES:
        (folder / name).write_text(name)
    return folder


@pytest.mark.parametrize("spelling", ["%", "%25"])
def test_a_percent_sign_is_read_in_either_spelling(folder, spelling):
    bagit.make_bag(str(folder), checksums=["sha256"])
    (folder / "tagmanifest-sha256.txt").unlink()
    (folder / "bagit.txt").write_text("BagIt-Version: 1.0\nTag-File-Character-Encoding: UTF-8\n")
    listing = folder / "manifest-sha256.txt"
    listing.write_text(listing.read_text().replace("%", spelling))
    bags.validate_bag(folder)
    (folder / "data" / NAMES[0]).write_text(NAMES[0].upper())
    with pytest.raises(StoreError, match="not a valid bag"):
        bags.validate_bag(folder)


def test_a_bag_with_a_plain_percent_sign_does_not_claim_to_follow_the_rfc(folder, tmp_path):
    manifest = SharedPath.open(folder).manifest
    export_as_bag(LocalCollection(manifest=manifest, path=folder, files=range(len(NAMES))), tmp_path / "bag")
    bag = bagit.Bag(str(tmp_path / "bag"))
    bag.validate()
    assert bag.version_info == (0, 97)
