"""The bugs in journal/bugs/gaps_on_other_systems.md, on imitations of Windows and macOS.

Each test also runs without its imitation, and must then pass, so that nothing else explains the failure.
"""

import contextlib
import errno
import os
import webbrowser
from functools import partial
from pathlib import Path
from urllib.parse import urlparse
from urllib.request import url2pathname

import bagit
import pytest

from lab.memory_disk import MemoryDisk
from lanternfish import system
from lanternfish.archive import bags
from lanternfish.daemon.bookmark import hand_over_to_browser
from lanternfish.runtime import Home
from lanternfish.store import DamagedPiecesError, DownloadDestination, SharedPath, StoreError
from lanternfish.system import desktop
from lanternfish.system.names import escape_windows_file_name, unescape_windows_file_name
from tests.store.rig import Fetch, contents, linux_only, put

pytestmark = linux_only

LONG, SHORT = "LONGNAMES", "LONGNA~1"
MACOS_PATH_MAX = 1024


def fails_when_imitated(raises: type[Exception] | tuple[type[Exception], ...], reason: str):
    known = pytest.mark.xfail(strict=True, raises=raises, reason=reason)
    return pytest.mark.parametrize("imitated", [False, pytest.param(True, marks=known)])


class ShortNames(MemoryDisk):
    """As on NTFS, a file with a long name also answers to its short name, unless that was taken first."""

    def _find(self, path):
        found = super()._find(path)
        return super()._find(path.with_name(LONG)) if not found and path.name == SHORT else found


def download_both_names(tmp_path, disk, content):
    download(tmp_path, disk, {LONG: b"the file with the long name", SHORT: content})


def download(tmp_path, disk, files):
    source = SharedPath.open(put(tmp_path / "maps", files))
    destination = DownloadDestination(source.manifest.uri, Path("/out"), disk=disk)
    store, saved = destination.open_piece_store(source.manifest, None), None
    with contextlib.closing(destination):
        for _ in range(5):
            store.write_pieces({piece: source.read_piece(piece) for piece in store.wanted_pieces()})
            with contextlib.suppress(DamagedPiecesError):
                saved = store.verify_and_move_into_place()
                break
    assert saved
    assert disk.contents(saved) == files


@fails_when_imitated((AssertionError, StoreError), "Both names lead to one file.")
@pytest.mark.parametrize("content", [b"another file", b""], ids=["with content", "empty"])
def test_a_file_is_saved_beside_one_whose_short_name_it_has(tmp_path, imitated, content):
    download_both_names(tmp_path, ShortNames() if imitated else MemoryDisk(), content)


def test_a_download_is_not_saved_once_an_empty_file_has_truncated_another(tmp_path):
    disk = ShortNames()
    for _ in range(2):
        with pytest.raises(StoreError, match=f"takes {LONG} and an empty file"):
            download_both_names(tmp_path, disk, b"")
        assert not disk.stat(Path("/out/maps"))


@pytest.mark.parametrize(
    "files",
    [{LONG: b"long", SHORT: b"short"}, {LONG: b"same", SHORT: b"same"}],
    ids=["would never finish", "would lack a file"],
)
def test_a_download_is_refused_if_one_name_is_the_short_form_of_another(tmp_path, files):
    disk = ShortNames()
    for _ in range(2):
        with pytest.raises(StoreError, match=f"takes {SHORT} for the short form"):
            download(tmp_path, disk, files)
        assert not disk.stat(Path("/out/maps"))


def test_a_name_that_only_looks_like_a_short_one_is_saved(tmp_path):
    download(tmp_path, ShortNames(), {SHORT: b"short", "PROGRA~1/a~1.txt": b"text"})


def refusing_long_paths(call):
    """Limits the path that one system call is given, as macOS does, and not the depth of the folders."""

    def limited(path, *arguments, **options):
        if len(os.fsencode(path)) >= MACOS_PATH_MAX:
            raise OSError(errno.ENAMETOOLONG, os.strerror(errno.ENAMETOOLONG), path)
        return call(path, *arguments, **options)

    return limited


@fails_when_imitated(OSError, "The store gives whole paths to the system.")
def test_a_path_of_more_than_1024_bytes_is_saved(tmp_path, monkeypatch, imitated):
    files = {"/".join(6 * [200 * "a"]): b"deep"}
    fetch = Fetch(tmp_path, files)
    parcels = {0: fetch.shared_path.read_piece(0)}
    with monkeypatch.context() as patch:
        for name in ("lstat", "mkdir", "open") if imitated else ():
            patch.setattr(os, name, refusing_long_paths(getattr(os, name)))
        store = fetch.start()
        with contextlib.closing(fetch.destination):
            store.write_pieces(parcels)
            store.verify_and_move_into_place()
    assert contents(fetch.final) == files


@pytest.mark.parametrize("imitated", [False, True])
def test_a_bag_with_a_substituted_name_can_be_shared(tmp_path, monkeypatch, imitated):
    bag = put(tmp_path / "bag", {"why?": b"because"})
    bagit.make_bag(str(bag), checksums=["sha256"])
    link = SharedPath.open(bag).manifest.uri
    if imitated:
        (bag / "data/why?").rename(bag / "data" / escape_windows_file_name("why?"))
        monkeypatch.setattr(system, "to_disk_file_name", escape_windows_file_name)
        monkeypatch.setattr(system, "from_disk_file_name", unescape_windows_file_name)
    assert SharedPath.open(bag).manifest.uri == link
    (cache := tmp_path / "cache").mkdir()
    assert bags.open_shared_path_validating_bag(bag, cache).manifest.uri == link


@pytest.mark.parametrize("listed", ["why?", escape_windows_file_name("why?")])
def test_a_file_with_a_substituted_name_is_checked_against_its_bag(tmp_path, monkeypatch, listed):
    bag = put(tmp_path / "bag", {listed: b"because"})
    bagit.make_bag(str(bag), checksums=["sha256"])
    stored = (bag / "data" / listed).rename(bag / "data" / escape_windows_file_name("why?"))
    monkeypatch.setattr(system, "to_disk_file_name", escape_windows_file_name)
    bags.validate_bag(bag)
    stored.write_bytes(b"BECAUSE")
    with pytest.raises(StoreError, match="does not match its checksum"):
        bags.validate_bag(bag)


@fails_when_imitated(AssertionError, "The file is in Lanternfish's home, under a hidden folder.")
def test_a_browser_that_cannot_read_hidden_folders_reaches_the_page(tmp_path, monkeypatch, imitated):
    """Imitates only a snap's documented rule: nothing in a hidden folder at the top of the user's home."""

    def browser(address):
        path = Path(url2pathname(urlparse(address).path))
        is_hidden = path.is_relative_to(tmp_path) and path.relative_to(tmp_path).parts[0].startswith(".")
        return not (imitated and is_hidden) and "127.0.0.1:7400" in path.read_text()

    monkeypatch.setenv("HOME", str(tmp_path))
    monkeypatch.setattr(webbrowser, "open", browser)
    hand_over = partial(hand_over_to_browser, Home(tmp_path / ".local/state/lanternfish"))
    assert desktop.open_in_browser(f"http://127.0.0.1:7400/#{64 * 'a'}", hand_over)
