"""Files that are chosen by name are found without comparing every name with every file."""

from lanternfish.client.tasks import stored_download
from lanternfish.manifest import Manifest, ManifestFile

PATHS = ["box1/a", "box1/b/c", "box1.txt", "box10/a", "odd[1]"]
MANIFEST = Manifest.build(
    "maps", sorted(ManifestFile((*one.split("/"),), 1, bytes(32)) for one in PATHS), is_folder=True
)


def chosen(pattern):
    found = stored_download.match_patterns(MANIFEST, [pattern])[pattern]
    return ["/".join(MANIFEST.files[index].path) for index in found]


def test_a_name_chooses_its_file_or_folder_and_only_a_wildcard_reads_every_path(monkeypatch):
    assert chosen("box1*/a") == ["box1/a", "box10/a"]
    monkeypatch.delattr(stored_download, "fnmatchcase")
    assert chosen("box1") == chosen("box1/") == ["box1/a", "box1/b/c"]
    assert [chosen(one) for one in ("box1.txt", "odd[1]", "box", "absent")] == [
        ["box1.txt"],
        ["odd[1]"],
        [],
        [],
    ]
