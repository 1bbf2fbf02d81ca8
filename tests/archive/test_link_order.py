"""`--repair` follows the latest of the overlapping links, and refuses where their order is unknown."""

import os
import shutil
from contextlib import nullcontext, suppress
from functools import partial

import pytest
from msgspec.structs import replace

from lanternfish.library import links
from lanternfish.library.library import Library
from lanternfish.library.requests import RemoveTransfer, ShareRequest
from lanternfish.runtime import Home
from lanternfish.store import FileSelectionRules, StoreError
from tests.archive.test_every_disk_operation import TWO, get
from tests.archive.test_rot_in_downloads import accept, checked, edition_of, fetch, fetch_repairs
from tests.library import rig
from tests.store.rig import put, rot


@pytest.fixture
def library(tmp_path):
    return Library(Home(tmp_path / "home"))


@pytest.fixture
def own(tmp_path):
    put(tmp_path / "room", {"beside": b"beside"})
    return put(tmp_path / "room/own", {"keep": b"keep", "inner/notes": b"notes"})


def share(library, path, **rules):
    rig.share(library, path, rules=FileSelectionRules(**rules), all_new_files=True)


def restores(library, folder, name="inner/tape"):
    """Whether `--repair` would fetch a file if it were lost."""
    (folder / name).unlink(missing_ok=True)
    return bool(checked(library, folder, insist=True).to_repair)


OTHERS = pytest.mark.parametrize("other", ["inner", ".."])


@OTHERS
@pytest.mark.parametrize("earlier", [{}, {"inner/tape": b"first"}])
@pytest.mark.parametrize("decide", [share, accept, checked])
def test_a_link_from_before_the_record_does_not_stop_a_repair(library, own, other, earlier, decide):
    share(library, (put(own, earlier) / other).resolve())
    decide(library, put(own, {"inner/tape": b"second edition"}))
    assert restores(library, own)


@OTHERS
def test_a_removal_stands_until_the_file_is_shared_or_seen_again(library, own, other):
    share(library, other := (own / other).resolve())
    share(library, put(own, tape := {"inner/tape": b"a tape"}))
    for bring_back in lambda: share(library, other), lambda: checked(library, own):
        (own / "inner/tape").unlink(missing_ok=True)
        share(library, other)  # This is the first link again.
        assert not (check := checked(library, own, insist=True)).to_repair
        assert (
            f"the link of {other} has another version of it, or none"
            in check.log_unrepaired_files()["message"]
        )
        put(own, tape)
        bring_back()
        assert restores(library, own)


@pytest.mark.parametrize("name", ["inner/.tape", "inner/draft"])
def test_a_file_that_a_link_merely_leaves_out_is_restored(library, own, name):
    accept(library, put(own, {"inner/.tape": b"a tape", "inner/draft": b"a draft"}))
    share(library, own / "inner", exclude=("draft",))
    assert restores(library, own, name)


def test_a_parent_that_was_shared_without_the_folder_does_not_stop_a_repair(tmp_path, library, own):
    share(library, put(own, {"inner/tape": b"a tape"}))
    own.rename(tmp_path / "unmounted")
    share(library, own.parent)
    shutil.move(tmp_path / "unmounted", own)
    assert restores(library, own)


@pytest.mark.parametrize("name", [".DS_Store", "draft"])
def test_a_folder_that_was_emptied_and_shared_through_its_parent_is_not_refilled(library, own, name):
    checked(library, put(own, {name: b"left out"}))
    share(library, own)
    (own / "keep").unlink()
    shutil.rmtree(own / "inner")
    share(library, own.parent, exclude=() if name.startswith(".") else (name,))
    assert not (check := checked(library, own, insist=True)).to_repair
    assert "has another version of it, or none" in check.log_unrepaired_files()["message"]


def test_a_scan_that_is_committed_late_does_not_overrule_a_later_one(library, own):
    [id] = library.add_transfers(ShareRequest(str(put(own, {"inner/tape": b"private"}))))
    reading = links.scan_path(library, id, transfer := library.database.choices.transfers[id], str(own))
    share(library, put(own / "inner", {"tape": b"redacted since"}))
    links.commit_share(library, id, transfer, reading)
    assert not checked(library, own, insist=True).to_repair


@pytest.mark.parametrize("was_checked", [False, True])
def test_the_links_of_an_earlier_release_are_ordered_by_the_first_check_that_passes(
    library, own, was_checked
):
    share(library, own / "inner")
    share(library, put(own, {"inner/tape": b"a tape"}))
    with library.database.transaction() as draft:
        for key, path in [*draft.paths.items()]:
            draft.paths[key] = replace(path, links=tuple(replace(one, serial=0) for one in path.links))
    if was_checked:
        checked(library, own)
    rot(own / "inner/tape")
    assert checked(library, own).to_repair
    assert restores(library, own) == was_checked


def test_a_shared_redaction_is_not_undone_although_the_original_was_back_for_one_check(library, own):
    share(library, put(own, original := {"inner/tape": b"private"}))
    share(library, put(own, redacted := {"inner/tape": b"redacted since"}) / "inner")
    checked(library, put(own, original))
    assert not checked(library, put(own, redacted), insist=True).to_repair


def share_confirming_overwrites(library, path):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(links, "find_approved_overwrites", lambda found, _: [*map("/".join, found.corrupted)])
        patch.setattr(links, "require_files_unchanged_since_review", lambda *_: None)
        share(library, path)


def overwrite(path, content):
    """Changes a file in place, keeping its size and date."""
    before = path.stat()
    path.write_bytes(content)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


@pytest.fixture(params=["inner", ".."])
def overlapping(request, library, own):
    """A share that overlaps `own`, and has the same tape."""
    share(library, put(own, {"inner/tape": b"Jane Doe"}))
    share(library, overlapping := (own / request.param).resolve())
    checked(library, own)
    return overlapping


@pytest.mark.parametrize("insist", [False, True])
def test_a_confirmed_edit_that_kept_its_date_is_not_undone_as_corruption(library, own, overlapping, insist):
    overwrite(own / "inner/tape", b"XXXX XXX")
    share_confirming_overwrites(library, overlapping)
    assert not (check := checked(library, own, insist=insist)).to_repair
    assert f"you have shared the change through {overlapping}" in check.log_unrepaired_files()["message"]
    os.utime(own / "inner/tape", (1, 1))
    assert accept(library, own) == ["inner/tape"]


def test_rot_in_such_an_edit_is_repaired_to_the_edit_from_either_side(tmp_path, library, own, overlapping):
    overwrite(tape := own / "inner/tape", b"XXXX XXX")
    share_confirming_overwrites(library, overlapping)
    mirror = edition_of(shutil.copytree(overlapping, tmp_path / "mirror" / overlapping.name))
    overwrite(tape, b"XXXX XX?")
    for path in overlapping, own:
        assert [source.manifest.uri for source, _ in checked(library, path).repair_attempts()] == [
            mirror.manifest.uri
        ]
    fetch_repairs(checked(library, own), mirror)
    assert tape.read_bytes() == b"XXXX XXX" and not checked(library, own).to_repair


@pytest.mark.parametrize("is_confirmed", [False, True])
def test_a_waiting_repair_stops_only_if_its_file_is_confirmed_as_an_edit(
    tmp_path, library, own, overlapping, is_confirmed
):
    mirror = edition_of(shutil.copytree(own, tmp_path / "mirror/own"))
    overwrite(tape := own / "inner/tape", b"XXXX XXX")
    check = checked(library, own)
    (share_confirming_overwrites if is_confirmed else share)(library, put(overlapping, {"new": b"new"}))
    with pytest.raises(StoreError, match="shared or updated meanwhile") if is_confirmed else nullcontext():
        fetch_repairs(check, mirror)
    assert tape.read_bytes() == (b"XXXX XXX" if is_confirmed else b"Jane Doe")


@pytest.mark.parametrize("is_scanned_first", [False, True])
def test_a_waiting_repair_stops_if_a_removal_is_shared_under_an_earlier_link(
    tmp_path, library, own, is_scanned_first
):
    share(library, inner := own / "inner")
    share(library, put(own, {"inner/tape": b"a tape"}))
    mirror = edition_of(shutil.copytree(own, tmp_path / "mirror/own"))
    (inner / "tape").unlink()
    [id] = library.add_transfers(ShareRequest(str(inner)))
    scan = partial(
        links.scan_path, library, id, transfer := library.database.choices.transfers[id], str(inner)
    )
    reading = scan() if is_scanned_first else None
    check = checked(library, own, insist=True)
    assert check.to_repair
    links.commit_share(library, id, transfer, reading or scan())
    with pytest.raises(StoreError, match="shared or updated meanwhile"):
        fetch_repairs(check, mirror)
    assert not (inner / "tape").exists()


def test_a_link_that_is_issued_again_after_its_share_was_removed_is_not_outdated(tmp_path, own):
    library = Library(Home(tmp_path / "home"), for_daemon=True)
    share(library, put(own, tape := {"inner/tape": b"a tape"}))
    (own / "inner/tape").unlink()
    id, _ = rig.share(library, own / "inner", all_new_files=True)
    checked(library, put(own, tape))
    library.change_transfer(RemoveTransfer(id))
    (own / "inner/tape").unlink()
    share(library, own / "inner")
    assert not restores(library, own)


@OTHERS
@pytest.mark.parametrize("earlier", [{}, {"inner/tape": b"first"}])
def test_the_paths_own_link_stops_a_repair_only_if_it_is_the_later_one(library, own, other, earlier):
    share(library, put(own, earlier))
    checked(library, own)
    share(library, (put(own, {"inner/tape": b"second edition"}) / other).resolve())
    accept(library, own)
    assert restores(library, own)
    if earlier:  # The own link is serving this content.
        assert not checked(library, put(own, earlier), insist=True).to_repair
    share(library, own)  # This is the first link again.
    assert not restores(library, own)


@pytest.mark.parametrize("is_added", [False, True])
@pytest.mark.parametrize("is_inner_later", [False, True])
def test_rot_in_a_file_that_two_links_fit_is_repaired_from_the_later(library, own, is_added, is_inner_later):
    checked(library, own if is_added else put(own, {"inner/deep/tape": b"a draft"}))
    put(own, {"inner/deep/tape": b"Jane Doe"})
    paths = [own / "inner" if is_added else own, own / "inner/deep"]
    first, later = paths if is_inner_later else reversed(paths)
    for path in first, later:
        share(library, path)
    overwrite(tape := own / "inner/deep/tape", b"XXXX XXX")
    share_confirming_overwrites(library, later)
    redacted = edition_of(later).manifest.uri
    rot(tape)
    assert [source.manifest.uri for source, _ in checked(library, own).repair_attempts()] == [redacted]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/rot_is_not_repaired_once_a_parent_is_shared.md"
)
def test_rot_in_a_recorded_folder_is_repaired_although_its_parent_was_then_shared(library, own):
    checked(library, own)
    rot(own / "inner/notes")
    share(library, own.parent)
    assert checked(library, own).to_repair


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/repair_refuses_a_download_in_a_shared_folder.md"
)
def test_a_link_from_before_a_download_does_not_stop_the_repair_of_all_its_files(library, own):
    share(library, own.parent)
    get(own.parent, TWO)
    for name in TWO.files:
        (own.parent / "maps" / name).unlink()
    assert checked(library, own.parent / "maps", insist=True).to_repair


def known_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known_bug("It looks like a disk that has come back.")
def test_putting_one_file_back_does_not_bring_back_the_others_of_an_emptied_folder(library, own):
    share(library, own)
    checked(library, own)
    (own / "keep").unlink()
    shutil.rmtree(own / "inner")
    share(library, own.parent)
    assert not checked(library, put(own, {"keep": b"keep"}), insist=True).to_repair


@known_bug("The links of an earlier release have no serial numbers.")
def test_a_lost_file_is_restored_before_the_first_check_after_an_upgrade(library, own):
    share(library, own / "inner")
    share(library, put(own, {"inner/tape": b"a tape"}))
    with library.database.transaction() as draft:
        for key, path in [*draft.paths.items()]:
            draft.paths[key] = replace(path, links=tuple(replace(one, serial=0) for one in path.links))
    assert restores(library, own)


@pytest.mark.parametrize(
    "is_shared_again", [False, pytest.param(True, marks=known_bug("The stale link becomes the latest."))]
)
@pytest.mark.parametrize("fate", ["rotten", "lost"])
def test_an_unconfirmed_share_does_not_bring_back_the_text_from_before_a_confirmed_edit(
    library, own, overlapping, fate, is_shared_again
):
    original = edition_of(own).manifest.uri
    overwrite(tape := own / "inner/tape", b"XXXX XXX")
    share_confirming_overwrites(library, overlapping)
    if is_shared_again:
        share(library, own)
    if fate == "rotten":
        overwrite(tape, b"XXXX XX?")
    else:
        tape.unlink()
    check = checked(library, own, insist=fate == "lost")
    assert not check.to_repair or original not in [one.manifest.uri for one, _ in check.repair_attempts()]


@pytest.mark.parametrize(
    "is_shared_again", [False, pytest.param(True, marks=known_bug("Any new link stops a waiting repair."))]
)
def test_sharing_an_unchanged_subfolder_again_does_not_end_a_waiting_repair_of_rot(
    tmp_path, library, own, is_shared_again
):
    share(library, own)
    share(library, own / "inner")
    mirror = edition_of(shutil.copytree(own, tmp_path / "mirror/own"))
    rot(own / "keep")
    source, _ = next(iter((check := checked(library, own)).repair_attempts()))
    repair = check.prepare_repair(source)
    if is_shared_again:
        share(library, own / "inner")
    fetch(repair.open_scratch_destination(), mirror, repair.files)
    with suppress(StoreError):
        check.finish_repair(source, repair)
    assert (own / "keep").read_bytes() == b"keep"


def test_a_download_that_was_emptied_and_then_shared_through_its_parent_is_not_refilled(library, own):
    get(own.parent, TWO)
    for name in TWO.files:
        (own.parent / "maps" / name).unlink()
    share(library, own.parent)
    assert not checked(library, own.parent / "maps", insist=True).to_repair


def test_a_shared_edit_that_kept_its_date_in_a_recorded_folder_is_not_taken_for_rot(library, own):
    checked(library, own)
    before = (notes := own / "inner/notes").stat()
    notes.write_bytes(b"XXXXX")
    os.utime(notes, ns=(before.st_atime_ns, before.st_mtime_ns))
    share(library, own.parent)
    assert not checked(library, own).to_repair
