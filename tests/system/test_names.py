"""Names that Windows cannot hold. The pairing is plain text, so any system can test it, and play the part."""

import re

import pytest
from hypothesis import given
from hypothesis import strategies as st

from lab.memory_disk import MemoryDisk
from lanternfish import system
from lanternfish.archive import fixity
from lanternfish.store import SharedPath, download_saved_at_path
from lanternfish.system.names import escape_windows_file_name, unescape_windows_file_name
from tests.library import rig as sharing
from tests.store.rig import Fetch, contents, put

FORBIDDEN = re.compile(r'[<>:"|?*]|[. ]\Z')
NAMES = st.text('a.: ?"\uf000\uf03a\uf02e\uf020\uf03f\uf061é', min_size=1)
AWKWARD = {"Who? Me: 1984.": b"a", 'the "end" /why*': b"b" * 300_000, "twin\uf03f": b"c", "what?/<none>": b""}


@given(NAMES)
def test_every_name_has_one_that_windows_can_hold_and_that_leads_back(name):
    assert not FORBIDDEN.search(escape_windows_file_name(name))
    assert unescape_windows_file_name(escape_windows_file_name(name)) == name
    assert len(escape_windows_file_name(name).encode("utf-16-le")) <= 2 * len(name.encode())


@given(NAMES.filter(lambda name: not FORBIDDEN.search(name)))
def test_whatever_is_on_a_windows_disk_can_be_shared_and_found_again(name):
    assert escape_windows_file_name(unescape_windows_file_name(name)) == name


def test_ordinary_names_are_left_alone_and_the_rest_are_spelt_as_in_wsl():
    assert escape_windows_file_name("Brontë, 50% off. vol. 2.txt") == "Brontë, 50% off. vol. 2.txt"
    assert escape_windows_file_name("what?: no.") == "what\uf03f\uf03a no\uf02e"


def test_an_escaped_download_is_verified_seeded_and_shared_under_its_own_link(tmp_path, monkeypatch):
    held = {
        "/".join(map(escape_windows_file_name, name.split("/"))): content for name, content in AWKWARD.items()
    }
    monkeypatch.setattr(system, "to_disk_file_name", escape_windows_file_name)
    monkeypatch.setattr(system, "from_disk_file_name", unescape_windows_file_name)
    fetch = Fetch(tmp_path, held)
    fetch.shared_path = SharedPath.open(put(tmp_path / escape_windows_file_name("maps?"), held))
    manifest = fetch.shared_path.manifest
    assert (manifest.name, {"/".join(file.path) for file in manifest.files}) == ("maps?", set(AWKWARD))
    saved = fetch.fill(fetch.start()).verify_and_move_into_place()
    assert (saved.name, contents(saved)) == (escape_windows_file_name("maps?"), held)
    assert fixity.check_fixity(download_saved_at_path(saved)) == fixity.FixityResult([], [], [])
    store = fetch.start()
    assert all(
        store.read_piece(piece) == fetch.shared_path.read_piece(piece)
        for piece in range(manifest.piece_count)
    )
    fetch.destination.close()
    assert sharing.offer(saved, tmp_path / "home", False).shared_path.manifest.uri == manifest.uri
    assert sharing.resume(saved, tmp_path / "home").notice is None


@pytest.mark.parametrize("listed", ["Cafe\u0301", "CAFÉ"], ids=["decomposed", "in capitals"])
def test_a_file_that_the_disk_lists_under_another_spelling_is_neither_missing_nor_added(
    tmp_path, monkeypatch, listed
):
    """As on HFS+, which decomposes accents, and on any disk that ignores case."""
    fetch = Fetch(tmp_path, {"Café": b"menu"})
    holding = download_saved_at_path(fetch.fill(fetch.start()).verify_and_move_into_place())
    fetch.destination.close()
    names, stat = fixity.LOCAL_DISK.list_folder, fixity.LOCAL_DISK.stat
    disk = type(fixity.LOCAL_DISK)
    monkeypatch.setattr(disk, "list_folder", lambda _, path: [n.replace("Café", listed) for n in names(path)])
    monkeypatch.setattr(
        disk, "stat", lambda _, path: stat(path.with_name("Café") if path.name == listed else path)
    )
    monkeypatch.setattr(disk, "examine", MemoryDisk.examine)  # It asks `stat` for each entry.
    monkeypatch.setattr(disk, "inode_and_ctime", lambda _, path: (0, 0))
    assert fixity.check_fixity(holding) == fixity.FixityResult([], [], [])
