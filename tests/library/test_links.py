"""A shared folder's links, while the folder and its disk change."""

import os
import shutil
from random import Random

import bagit
import msgspec
import pytest

from lanternfish.library import choices
from lanternfish.library.library import Library
from lanternfish.library.links import MAX_LINKS_PER_PATH, scan_path
from lanternfish.library.records import hashed_record_key
from lanternfish.library.requests import RemoveTransfer, ShareRequest
from lanternfish.library.served_links import share_health
from lanternfish.manifest import PIECE_SIZE
from lanternfish.runtime import Home, Refused
from lanternfish.store import LOCAL_DISK, DamagedPiecesError, FileSelectionRules, SharedPath
from tests.library import rig as sharing
from tests.library.rig import as_an_early_version
from tests.store.rig import put, rot

FILES = {"a": b"first", "b": b"other", "empty": b"", "reel/tape": Random(0).randbytes(2 * PIECE_SIZE)}


@pytest.fixture
def folder(tmp_path):
    return put(tmp_path / "tapes", FILES)


@pytest.fixture
def home(tmp_path):
    return tmp_path / "home"


def links(offering):
    return [
        str(shared_path.manifest.uri)
        for shared_path in (offering.shared_path, *(one.shared_path for one in offering.earlier))
    ]


@pytest.mark.parametrize("share", [as_an_early_version, lambda *at: links(sharing.offer(*at, False))])
@pytest.mark.parametrize("restart", [True, False])
def test_a_link_outlives_additions(folder, home, share, restart):
    [uri] = share(folder, home)
    for turn in range(MAX_LINKS_PER_PATH + 2):
        (folder / ".DS_Store").write_bytes(bytes(turn))
        if restart:
            offering = sharing.resume(folder, home)
            assert (links(offering), offering.notice) == ([uri], None)
        else:
            offering = sharing.offer(folder, home, False, FileSelectionRules(hidden=True))
            assert links(offering) == [str(SharedPath.open(folder).manifest.uri), uri]
    assert (
        len(Library(Home(home)).database.read_snapshot().paths[hashed_record_key(folder)].links)
        <= MAX_LINKS_PER_PATH
    )


@pytest.mark.parametrize("share", [as_an_early_version, lambda *at: links(sharing.offer(*at, False))])
def test_a_file_managers_litter_changes_no_link(folder, home, share):
    before = share(folder, home)
    (folder / ".DS_Store").write_bytes(b"icons")
    assert links(sharing.offer(folder, home, False)) == before


def test_a_file_managers_litter_changes_no_link_to_a_bag(folder, home):
    bagit.make_bag(str(folder))
    before = links(sharing.offer(folder, home, False))
    (folder / "data/.DS_Store").touch()
    assert links(sharing.offer(folder, home, False)) == before
    assert links(sharing.resume(folder, home)) == before


def test_a_link_outlives_an_addition_that_cannot_be_shared(folder, home):
    bagit.make_bag(str(folder))
    before = links(sharing.offer(folder, home, False))
    (folder / "data/stray").touch()
    with pytest.raises(Refused, match="not a valid bag"):
        sharing.offer(folder, home, False)
    assert links(sharing.resume(folder, home)) == before


def test_an_exclusion_that_would_break_a_bag_issues_no_link_but_withdraws_the_file(folder, home):
    bagit.make_bag(str(folder))
    before = links(sharing.offer(folder, home))
    with pytest.raises(Refused, match=r"no longer served.*is a bag"):
        sharing.offer(folder, home, rules=FileSelectionRules(exclude=("tape",)))
    with pytest.raises(Refused, match="which you have excluded"):
        sharing.resume(folder, home)
    lifted = sharing.offer(folder, home, rules=FileSelectionRules(exclude=("",)), agrees=True)
    assert links(lifted) == before


def test_a_hidden_link_is_not_served_beside_a_public_one_and_a_withdrawn_one_stays_away(folder, home):
    sharing.offer(folder, home, False)
    (folder / "new").touch()
    sharing.change_kind(home, "public")
    public = sharing.offer(folder, home, True)
    assert public.earlier == [] and "no longer served" in public.notice
    sharing.change_kind(home, "hidden")
    assert [one.public for one in sharing.offer(folder, home, False).earlier] == [False]
    daemon = Library(Home(home), for_daemon=True)
    daemon.change_transfer(RemoveTransfer(sharing.share(daemon, folder)[0]))
    sharing.change_kind(home, "public")
    assert sharing.offer(folder, home, True).earlier == []


def test_a_restart_without_the_disk_keeps_the_link(folder, home, tmp_path):
    sharing.offer(folder, home, False)
    folder.rename(tmp_path / "away")
    folder.mkdir()
    shared_path = sharing.resume(folder, home).shared_path
    assert "Check its disk" in share_health(shared_path).notice
    with pytest.raises(OSError, match="has gone"):
        shared_path.read_piece(0)
    (tmp_path / "away").replace(folder)
    assert shared_path.read_piece(0)
    assert share_health(shared_path) == (shared_path.manifest.total_bytes, None, frozenset())


def test_the_owner_is_told_which_files_changed_and_how(folder, home):
    shared_path = sharing.offer(folder, home, False).shared_path
    os.utime(folder / "a", (1, 1))
    assert share_health(shared_path).notice is None
    (folder / "a").write_bytes(b"FIRST")
    (folder / "b").unlink()
    rot(folder / "reel/tape")
    with pytest.raises(DamagedPiecesError):
        shared_path.read_piece(1)
    assert "a has changed; b has gone; reel/tape has been damaged" in share_health(shared_path).notice
    assert " --only '*'`" in share_health(shared_path).notice
    assert "catalogue publish --keep" in share_health(shared_path).notice
    assert "--public" not in share_health(shared_path).notice
    assert share_health(shared_path, public=True).notice.count(" --public`") == 2
    put(folder, FILES)
    assert share_health(shared_path).notice is None


@pytest.mark.parametrize(
    "share", [as_an_early_version, lambda folder, home: SharedPath.open(folder, home / "hashes")]
)
def test_files_of_one_size_and_date_that_swap_names_make_a_new_link(folder, home, share):
    for name in "ab":
        os.utime(folder / name, (1, 1))
    share(folder, home)
    for old, new in "ax", "ba", "xb":
        (folder / old).rename(folder / new)
    assert SharedPath.open(folder, home / "hashes").manifest.uri == SharedPath.open(folder).manifest.uri


def test_a_file_replaced_by_one_of_its_size_and_date_makes_a_new_link(folder, home, tmp_path):
    sharing.offer(folder, home)
    (other := tmp_path / "other").write_bytes(b"FIRST")
    shutil.copystat(folder / "a", other)
    # File timestamps are coarse, so repeat until the two files' change times differ.
    while LOCAL_DISK.inode_and_ctime(other)[1] == LOCAL_DISK.inode_and_ctime(folder / "a")[1]:
        shutil.copystat(folder / "a", other)
    other.replace(folder / "a")
    with pytest.raises(Refused, match="bad copy") as refusal:
        sharing.offer(folder, home)
    library = Library(Home(home))
    [id] = library.add_transfers(ShareRequest(str(folder), confirm=str(refusal.value).split()[-1]))
    reading = scan_path(library, id, library.database.choices.transfers[id], str(folder))
    assert reading.shared_path.manifest.uri == SharedPath.open(folder).manifest.uri


def test_the_owner_is_told_of_each_older_link_that_ends(folder, home):
    for number in range(MAX_LINKS_PER_PATH):
        (folder / f"added {number}").touch()
        assert "no longer" not in (sharing.offer(folder, home).notice or "")
    (folder / "one too many").touch()
    assert "1 of the older links to tapes is no longer served" in sharing.offer(folder, home).notice
    (folder / "a").unlink()
    assert f"{MAX_LINKS_PER_PATH - 1} of the older links to tapes are" in sharing.offer(folder, home).notice


def test_rot_does_not_pass_for_an_edit_when_the_cache_has_been_deleted(folder, home):
    before = links(sharing.offer(folder, home))
    shutil.rmtree(home / "hashes")
    rot(folder / "reel/tape")
    offering = sharing.offer(folder, home)
    assert links(offering) == before and "cannot finish: reel/tape" in offering.notice


def test_a_flag_of_the_wrong_type_does_not_damage_the_library(folder, home):
    with pytest.raises(msgspec.ValidationError):
        sharing.offer(folder, home, 1)
    assert sharing.offer(folder, home, True).shared_path and not list(home.glob("*damaged*"))


def test_a_public_request_that_issued_no_link_leaves_the_home_free_to_be_hidden(folder, home):
    with pytest.raises(msgspec.ValidationError):
        sharing.offer(folder, home, 1)
    assert sharing.offer(folder, home).shared_path and not list(home.glob("*damaged*"))


def test_rot_in_a_file_that_was_excluded_for_a_while_is_noticed(folder, home):
    before = links(sharing.offer(folder, home))
    sharing.offer(folder, home, rules=FileSelectionRules(exclude=("reel",)))
    rot(folder / "reel/tape")
    offering = sharing.offer(folder, home, rules=FileSelectionRules(exclude=("",)), agrees=True)
    assert links(offering)[:1] == before and "cannot finish: reel/tape" in offering.notice


def test_finding_related_paths_does_not_scan_the_others(monkeypatch):
    rules, looks = FileSelectionRules(exclude=("*.tmp",)), []
    roots = [os.path.abspath(f"/holdings/box{number}") for number in range(300)]
    snapshot = choices.LibrarySnapshot(
        paths={hashed_record_key(root): choices.SharedPathRecord(root, rules) for root in roots}
    )
    monkeypatch.setattr(
        choices,
        "folded_components",
        lambda root, real=choices.folded_components: looks.append(root) or real(root),
    )
    assert not any(snapshot.effective_rules(root, rules).others for root in roots)
    assert len(looks) < 10 * len(roots)
    assert len(snapshot.effective_rules(os.path.dirname(roots[0]), rules).others) == len(roots)
