"""What goes into a collection, and what becomes of links that were given out with more in them."""

import stat
from types import SimpleNamespace

import pytest

from lanternfish import system
from lanternfish.archive import bags
from lanternfish.client.tasks.fixity_check import FixityCheck
from lanternfish.library.database import Database
from lanternfish.library.library import Library
from lanternfish.library.publication import interpret_publication
from lanternfish.library.requests import FixityCheckOptions, PublishCatalogueRequest
from lanternfish.runtime import Home, Refused
from lanternfish.store import FileSelectionRules
from tests.library import rig as sharing
from tests.library.rig import as_an_early_version
from tests.store.rig import put

PRIVATE = [".env", ".git/config", "tapes/Thumbs.db", "tapes/~$notes.docx"]
PUBLIC = ["notes.txt", "tapes/a.wav", "tapes/drafts/b.wav"]


@pytest.fixture
def folder(tmp_path):
    for name in PRIVATE + PUBLIC:
        (path := tmp_path / "talks" / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_text(name)
    return tmp_path / "talks"


def offer(folder, agrees=False, **rules):
    return sharing.offer(folder, folder.parent / "home", False, FileSelectionRules(**rules), agrees=agrees)


def names(offering):
    return sorted("/".join(file.path) for file in offering.shared_path.manifest.files)


def test_hidden_and_system_files_stay_at_home_unless_asked_for(folder):
    assert names(offering := offer(folder)) == PUBLIC
    assert "tapes/Thumbs.db, tapes/~$notes.docx, .env and 1 more" in offering.notice
    assert names(offer(folder, hidden=True)) == sorted(PRIVATE + PUBLIC)


@pytest.mark.parametrize("pattern", ["drafts", "tapes/drafts/", "./tapes/drafts", "B.*", "*/drafts/*"])
def test_an_exclusion_lasts_until_it_is_lifted(folder, pattern):
    assert names(offer(folder, exclude=(pattern,))) == PUBLIC[:2]
    assert names(offer(folder)) == PUBLIC[:2]
    assert names(offer(folder, agrees=True, exclude=("",))) == PUBLIC


def test_all_unacceptable_names_are_listed_at_once_and_can_be_skipped(folder):
    for name in "aux.txt", "tapes/bell\a", "notes.txt.":
        (folder / name).touch()
    (folder / "shortcut").symlink_to("notes.txt")
    with pytest.raises(Refused) as refusal:
        offer(folder)
    for word in "aux.txt", "tapes/bell", "notes.txt.", "shortcut", "--skip-bad-names":
        assert word in str(refusal.value)
    assert names(offer(folder, skip_bad_names=True)) == PUBLIC


def test_a_link_with_hidden_files_ends_once_they_are_left_out(folder):
    offer(folder, hidden=True)
    offering = offer(folder, hidden=False)
    assert offering.earlier == []
    assert "still" not in offering.notice and "The old one is no longer served" in offering.notice
    assert offer(folder, exclude=(".*",)).earlier == []
    assert offer(folder, exclude=("",)).earlier == []


def test_a_restart_keeps_an_early_link_and_warns_of_its_hidden_files(folder, tmp_path):
    [uri] = as_an_early_version(folder, tmp_path / "home")
    offering = sharing.resume(folder, tmp_path / "home")
    assert str(offering.shared_path.manifest.uri) == uri
    assert "gives out hidden files: .env" in offering.notice


def test_accepting_an_edit_records_the_link_that_sharing_gives(folder, tmp_path):
    offer(folder, exclude=("drafts",))
    (folder / "notes.txt").write_text("edited")
    inspection = FixityCheck(Library(Home(tmp_path / "home")), folder, FixityCheckOptions(accept=True))
    inspection.verify_and_log()
    assert inspection.holding.manifest.uri == offer(folder, agrees=True).shared_path.manifest.uri


def test_a_bag_is_shared_whole_or_not_at_all(folder):
    import bagit

    bagit.make_bag(str(folder))
    with pytest.raises(Refused, match=r"would not be valid without data/\.env"):
        offer(folder)
    assert bags.is_bag(offer(folder, hidden=True).shared_path.path)


@pytest.mark.parametrize("payload", [{"tape": b"tape", ".lanternfish/0/saved": b"record"}, {}])
def test_a_bag_is_refused_if_it_needs_a_folder_that_is_never_shared(tmp_path, payload):
    import bagit

    (folder := tmp_path / "accession").mkdir()
    bagit.make_bag(str(put(folder, payload)))
    (folder / "manifest-sha256.txt").touch()  # The library writes no list for an empty payload.
    bags.validate_bag(folder)
    with pytest.raises(Refused, match="would not be valid without"):
        offer(folder, hidden=True)


BY_PRODUCTS = {
    "bins": ["#recycle/a.wav", "@Recycle/a.wav", "RECYCLER/S-1-5-21/Dc1.doc", "Network Trash Folder/a"],
    "snapshots": ["#snapshot/1/a", "@Recently-Snapshot/1/a", "~snapshot/1/a", "@GMT-2026.01.02-03.04.05/a"],
    "thumbnails": ["tapes/@eaDir/a.jpg/XL.jpg", "@__thumb/a.jpg", "ehthumbs_vista.db", "pspbrwse.jbf"],
    "backups": ["notes.txt~", "#notes.txt#", "~WRL0001.tmp", "notes.BAK", "notes.wbk", "a.jpg_original"],
}


@pytest.mark.parametrize("kind", BY_PRODUCTS)
def test_what_other_systems_and_editors_leave_behind_stays_at_home(folder, kind):
    alike = ["#1 hits/a.wav", "@home.txt", "~1900/a.jpg", "recycle/a.txt", "scan_original", "bakery.txt"]
    put(folder, dict.fromkeys([*BY_PRODUCTS[kind], *alike], b"x"))
    assert names(offer(folder)) == sorted(PUBLIC + alike)


@pytest.fixture
def flag(monkeypatch):
    """Sets the flag with which Windows and macOS hide a file."""
    inodes = set()
    monkeypatch.setattr(system, "has_hidden_flag", lambda found: found.st_ino in inodes, raising=False)
    return lambda path: inodes.add(path.stat().st_ino)


def test_a_file_that_is_flagged_as_hidden_stays_at_home_and_its_earlier_link_lives_on(folder, flag):
    old = offer(folder).shared_path.manifest.uri
    flag(folder), flag(folder / "tapes/drafts")
    assert names(offering := offer(folder)) == PUBLIC[:2]
    assert [one.shared_path.manifest.uri for one in offering.earlier] == [old]
    assert "still gives out hidden files: tapes/drafts. To end it, add an --exclude" in offering.notice
    assert names(offer(folder, hidden=True)) == sorted(PRIVATE + PUBLIC)


def test_a_bin_is_not_made_a_collection(folder, flag):
    put(folder, {"#recycle/a": b"a", "flagged/a": b"a"})
    flag(folder / "flagged")
    request = interpret_publication(
        Database(Home(folder.parent / "home")), PublishCatalogueRequest(subfolders=[str(folder)])
    )
    assert request.paths == [str(folder / "tapes")]


@pytest.mark.parametrize(
    ("fields", "is_hidden"),
    [({"st_flags": stat.UF_HIDDEN}, True), ({"st_file_attributes": 0x22}, True), ({"st_flags": 1}, False)],
)
def test_the_hidden_flags_of_macos_and_windows_are_read(fields, is_hidden):
    assert system.has_hidden_flag(SimpleNamespace(**fields)) is is_hidden
