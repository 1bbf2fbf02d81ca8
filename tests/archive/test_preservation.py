"""Tests fixity checks, repairs and bags on a real disk. A local folder of originals replaces the seeders."""

import contextlib
import json
import os
import shutil
import time
from pathlib import Path
from random import Random

import bagit
import pytest

from lanternfish.archive import bags
from lanternfish.archive.bag_export import export_as_bag
from lanternfish.archive.editions import MirrorEditionDeduplicator
from lanternfish.archive.fixity import FixityResult, check_fixity, load_expected_collection
from lanternfish.archive.fixity_log import FixityLog
from lanternfish.archive.inventory import Inventory
from lanternfish.archive.pointer import CatalogueUri
from lanternfish.archive.repair import CollectionRepair, files_possibly_edited_by_user
from lanternfish.manifest import PIECE_SIZE, Manifest
from lanternfish.store import (
    LOCAL_DISK,
    STAGING_FOLDER,
    DownloadDestination,
    SharedPath,
    StoreError,
    staging_folder_name,
)
from tests.store.rig import contents, edit, put, rot

FILES = {
    "a 100%": b"0123456789",
    "data/empty": b"",
    "data/é.tif": Random(0).randbytes(4 * PIECE_SIZE),
    "z": b"z",
}


class Archive:
    def __init__(self, root: Path, files: dict[str, bytes] = FILES) -> None:
        self.root, self.home, self.original = root, root / "home", root / "origin/maps"
        self.home.mkdir()
        self.shared_path = SharedPath.open(put(self.original, files))
        self.inventories: dict[Path, Inventory] = {}

    def fetch(self, destination: DownloadDestination, files=None) -> set[int]:
        with contextlib.closing(destination):
            store = destination.open_piece_store(self.shared_path.manifest, files)
            lacking = store.wanted_pieces() - store.pieces()
            store.write_pieces({piece: self.shared_path.read_piece(piece) for piece in lacking})
            store.verify_and_move_into_place()
        return lacking

    def download(self, files=None) -> Path:
        self.fetch(DownloadDestination(self.shared_path.manifest.uri, self.root / "out"), files)
        return self.root / "out/maps"

    def own_copy(self) -> Path:
        path = shutil.copytree(self.original, self.root / "own/maps")
        SharedPath.open(path, self.home / "hashes")  # Fill the hash cache, as sharing the path would.
        return path

    def expected(self, path: Path, **options):
        stored = self.inventories.get(path)
        collection, self.inventories[path] = load_expected_collection(
            path, stored, self.home / "hashes", **options
        )
        return collection

    def share(self, path: Path) -> None:
        found = SharedPath.open(path, self.home / "hashes")
        self.inventories[path] = self.inventories[path].with_link(found, ())

    def mend(self, path: Path) -> tuple[set[int], Path]:
        holding = self.expected(path)
        files = check_fixity(holding).damaged_or_missing_files
        repair = CollectionRepair(holding, files, self.home / "hashes")
        repair.salvage_intact_pieces()
        return self.fetch(repair.open_scratch_destination(), files), repair.swap_in_repaired_files("today")


@pytest.fixture
def archive(tmp_path):
    return Archive(tmp_path)


@pytest.mark.parametrize("kind", [Archive.download, Archive.own_copy])
def test_rot_is_found_at_the_first_check_and_costs_one_piece(archive, kind):
    path = kind(archive)
    rot(path / "data/é.tif", 2 * PIECE_SIZE)
    (path / "data/é.tif").chmod(0o440)
    rotten = (path / "data/é.tif").read_bytes()
    assert check_fixity(archive.expected(path)) == FixityResult([2], [], [])
    fetched, kept = archive.mend(path)
    assert fetched == {3}
    assert contents(path) == FILES
    assert (path / "data/é.tif").stat().st_mode & 0o777 == 0o440
    assert contents(kept) == {"maps/data/é.tif": rotten}


@pytest.mark.parametrize("kind", [Archive.download, Archive.own_copy])
def test_edits_and_losses_are_mended_and_additions_left(archive, kind):
    path = kind(archive)
    assert check_fixity(archive.expected(path)) == FixityResult([], [], [])
    shutil.rmtree(path / "data")
    (path / "z").write_bytes(b"my notes")
    (path / "new").write_bytes(b"new")
    assert check_fixity(archive.expected(path)) == FixityResult([3], [1, 2], ["new"])
    _, kept = archive.mend(path)
    assert contents(path) == FILES | {"new": b"new"}
    assert contents(kept) == {"maps/z": b"my notes"}


@pytest.mark.parametrize("kind", [Archive.download, Archive.own_copy])
def test_edits_and_removals_are_told_from_rot(archive, kind):
    path = kind(archive)
    holding = archive.expected(path)
    rot(path / "a 100%")
    (path / "data/empty").unlink()
    (path / "z").write_bytes(b"my notes")
    assert files_possibly_edited_by_user(
        holding, check_fixity(holding).damaged_or_missing_files, archive.home / "hashes"
    ) == [1, 3]


@pytest.mark.parametrize("has_dates", [True, False], ids=["this release", "an earlier release"])
def test_an_edit_of_a_download_is_told_from_rot_even_if_it_keeps_the_size(archive, has_dates):
    path = archive.download()
    if not has_dates:
        next(path.parent.glob(f"{STAGING_FOLDER}/*/dates")).unlink()
    rot(path / "a 100%")
    edit(path / "z")
    assert files_possibly_edited_by_user(archive.expected(path), [0, 3], archive.home / "hashes") == [3]


def test_a_file_that_was_repaired_can_rot_again(archive):
    path = archive.download()
    rot(path / "z")
    archive.mend(path)
    rot(path / "z")
    assert not files_possibly_edited_by_user(archive.expected(path), [3], archive.home / "hashes")


def test_a_change_to_ones_own_file_is_rot_only_if_its_date_is_known_to_be_the_same(archive):
    path = archive.own_copy()
    holding = archive.expected(path)
    rot(path / "a 100%")
    rot(path / "z")
    os.utime(path / "z", (1, 1))
    assert files_possibly_edited_by_user(holding, [0, 3], archive.home / "hashes") == [3]
    shutil.rmtree(archive.home / "hashes")
    assert files_possibly_edited_by_user(holding, [0, 3], archive.home / "hashes") == [0, 3]


def test_a_file_that_an_interrupted_repair_had_moved_aside_is_not_taken_for_a_removal(archive, monkeypatch):
    def rename_unless_into_place(source, target):
        if target == path / "z":
            raise KeyboardInterrupt
        rename(source, target)

    path, rename = archive.own_copy(), LOCAL_DISK.rename
    holding = archive.expected(path)
    rot(path / "z")
    repair = CollectionRepair(holding, [3], archive.home / "hashes")
    archive.fetch(repair.open_scratch_destination(), [3])
    with monkeypatch.context() as patched, pytest.raises(KeyboardInterrupt):
        patched.setattr(type(LOCAL_DISK), "exchange", lambda *_: False)
        patched.setattr(type(LOCAL_DISK), "rename", staticmethod(rename_unless_into_place))
        repair.swap_in_repaired_files("interrupted")
    assert not (path / "z").exists()
    assert files_possibly_edited_by_user(holding, [3], archive.home / "hashes") == []


def test_an_edit_that_is_made_while_a_repair_fetches_is_not_undone(archive):
    path = archive.own_copy()
    rot(path / "z")
    repair = CollectionRepair(archive.expected(path), [3], archive.home / "hashes")
    repair.salvage_intact_pieces()
    archive.fetch(repair.open_scratch_destination(), [3])
    (path / "z").write_bytes(b"retyped")
    with pytest.raises(StoreError, match="changed meanwhile"):
        repair.swap_in_repaired_files("today")
    assert (path / "z").read_bytes() == b"retyped"


def test_a_download_is_mended_while_another_process_has_it(archive):
    path = archive.download()
    rot(path / "z")
    with contextlib.closing(DownloadDestination(archive.shared_path.manifest.uri, path.parent)):
        archive.mend(path)
    assert contents(path) == FILES


@pytest.mark.parametrize("accepted", [True, False])
@pytest.mark.parametrize("prepared", [True, False])
def test_a_repair_that_an_update_overtook_changes_nothing(archive, tmp_path, prepared, accepted):
    path = archive.download()
    archive.expected(path, accept=accepted)
    rot(path / "z")
    holding = archive.expected(path)
    repair = CollectionRepair(holding, [3], archive.home / "hashes")
    if prepared:
        repair.salvage_intact_pieces()
        archive.fetch(repair.open_scratch_destination(), [3])
    (tmp_path / "next").mkdir()
    newer = Archive(tmp_path / "next", FILES | {"z": b"revised"})
    newer.fetch(DownloadDestination(newer.shared_path.manifest.uri, path.parent, replace="maps"))
    with pytest.raises(StoreError, match="updated"):
        repair.swap_in_repaired_files("today") if prepared else repair.salvage_intact_pieces()
    assert contents(path) == FILES | {"z": b"revised"}
    assert not repair.scratch.exists()


def test_a_collection_named_like_a_record_is_repaired_like_any_other(archive):
    neighbour = archive.download()
    archive.shared_path = SharedPath.open(put(archive.root / "origin/saved", {"a": b"a"}))
    archive.download()
    rot(neighbour.with_name("saved") / "a")
    archive.mend(neighbour.with_name("saved"))
    assert contents(neighbour.with_name("saved")) == {"a": b"a"}
    assert not check_fixity(archive.expected(neighbour)).damaged_or_missing_files


def test_a_lone_file_that_has_gone_is_fetched_again(tmp_path):
    archive = Archive(tmp_path, {"": b"one file"})
    archive.download().unlink()
    archive.mend(tmp_path / "out/maps")
    assert (tmp_path / "out/maps").read_bytes() == b"one file"


def test_files_that_were_never_chosen_are_not_missing(archive):
    path = archive.download([0])
    assert check_fixity(archive.expected(path)) == FixityResult([], [], [])
    shutil.rmtree(archive.download([3]))
    assert check_fixity(archive.expected(path)).missing == [0, 3]


def test_accepting_takes_edits_but_not_rot(archive):
    path = archive.own_copy()
    archive.expected(path)
    (path / "z").write_bytes(b"revised")
    rot(path / "a 100%")
    archive.expected(path, accept=True)
    assert check_fixity(archive.expected(path)).damaged == [0]


def test_a_file_that_was_published_after_the_first_check_is_checked_too(archive):
    path = archive.own_copy()
    archive.expected(path)
    archive.share(put(path, {"zz": b"later"}))
    rot(path / "zz")
    assert check_fixity(archive.expected(path)).damaged == [4]
    (path / "zz").unlink()
    assert check_fixity(archive.expected(path)).missing == [4]
    archive.expected(path, accept=True)
    assert not check_fixity(archive.expected(path)).damaged_or_missing_files


def test_publishing_more_files_does_not_hide_the_loss_of_an_earlier_one(archive):
    path = archive.own_copy()
    archive.expected(path)
    (path / "z").unlink()
    archive.share(put(path, {"zz": b"later"}))
    assert check_fixity(archive.expected(path)).missing == [3]


def test_an_unplugged_disk_is_not_taken_for_lost_files(archive):
    path = archive.own_copy()
    archive.expected(path)
    shutil.rmtree(path)
    with pytest.raises(StoreError, match="disk is connected"):
        archive.expected(path)


def test_a_repair_does_not_follow_a_link_out_of_the_collection(archive, tmp_path):
    path = archive.download()
    (path / "data").rename(tmp_path / "elsewhere")
    (path / "data").symlink_to(tmp_path / "elsewhere")
    before = contents(tmp_path / "elsewhere")
    with pytest.raises(StoreError, match="in the way"):
        archive.mend(path)
    assert contents(tmp_path / "elsewhere") == before


def test_the_log_survives_a_torn_line(tmp_path):
    log = FixityLog(tmp_path / "log")
    log.path.write_text('{"event": "checked", "path": "a", "ti')
    log.append_entry({"event": "checked", "path": "a", "time": "then"})
    log.append_entry({"event": "failed", "path": "a", "time": "now"})
    assert log.last_check_times() == {"a": "then"}
    assert json.loads(log.path.read_text().splitlines()[-1])["event"] == "failed"


@pytest.mark.parametrize(
    "files",
    [FILES, {"": b"one file"}, {"": b""}, {"bagit.txt": b"not really"}],
    ids=["folder", "lone", "empty", "false"],
)
def test_any_download_becomes_a_valid_bag(tmp_path, files):
    archive = Archive(tmp_path, files)
    export_as_bag(archive.expected(archive.download()), tmp_path / "bag")
    bag = bagit.Bag(str(tmp_path / "bag"))
    bag.validate()
    # BagIt 1.0 would require a percent sign to be escaped, so such a bag stays at version 0.97.
    version = (0, 97) if any("%" in name for name in files) else (1, 0)
    assert (bag.version_info, sorted(bag.algorithms)) == (version, ["sha256", "sha512"])
    assert contents(tmp_path / "bag/data") == {name or "maps": content for name, content in files.items()}


def test_a_bag_comes_out_as_it_went_in(archive, tmp_path):
    bagit.make_bag(str(archive.original))
    archive.shared_path = bags.open_shared_path_validating_bag(archive.original, archive.home)
    export_as_bag(archive.expected(archive.download()), tmp_path / "bag")
    assert contents(tmp_path / "bag") == contents(archive.original)


def test_no_bag_is_made_of_damage_or_over_something_else(archive, tmp_path):
    holding = archive.expected(archive.download())
    before = sorted(tmp_path.rglob("*"))
    for target in tmp_path / "home", holding.path / "inside":
        with pytest.raises(StoreError, match="another place"):
            export_as_bag(holding, target)
    rot(holding.path / "z")
    with pytest.raises(StoreError, match="damaged"):
        export_as_bag(holding, tmp_path / "bag")
    assert sorted(tmp_path.rglob("*")) == before


@pytest.mark.parametrize(
    "spoil",
    [
        lambda bag: rot(bag / "data/z"),
        lambda bag: (bag / "data/z").unlink(),
        lambda bag: (bag / "data/extra").write_bytes(b""),
        lambda bag: (bag / "bagit.txt").write_bytes(b"\xff"),
        lambda bag: (bag / "manifest-sha256.txt").write_text("00  ../../etc/passwd\n"),
    ],
)
def test_an_invalid_bag_is_not_shared(archive, spoil):
    bagit.make_bag(str(archive.original))
    spoil(archive.original)
    with pytest.raises(StoreError, match="not a valid bag"):
        bags.open_shared_path_validating_bag(archive.original, archive.home)


def test_a_bag_that_rots_after_it_was_validated_is_still_served(archive):
    bagit.make_bag(str(archive.original))
    uri = bags.open_shared_path_validating_bag(archive.original, archive.home).manifest.uri
    rot(archive.original / "data/z")
    assert bags.open_shared_path_validating_bag(archive.original, archive.home).manifest.uri == uri


def test_a_download_may_hold_a_folder_named_like_our_own(tmp_path):
    piece = SharedPath.open(put(tmp_path / "a", {"": b"x"}))
    manifest = Manifest.build("maps", [piece.manifest.files[0]._replace(path=(STAGING_FOLDER, "a"))])
    with contextlib.closing(DownloadDestination(manifest.uri, tmp_path)) as destination:
        store = destination.open_piece_store(manifest)
        store.write_pieces({0: piece.read_piece(0)})
        assert check_fixity(
            load_expected_collection(store.verify_and_move_into_place(), None, tmp_path)[0]
        ) == FixityResult([], [], [])


@pytest.mark.parametrize("name", ["out", "out/maps/data", "alias"])
def test_a_damaged_download_is_not_called_intact_by_another_name(archive, name):
    rot(archive.download() / "data/é.tif")
    (archive.root / "alias").symlink_to("out/maps")
    with pytest.raises(StoreError, match=r"name .*out/maps$"):
        archive.expected(archive.root / name)
    with pytest.raises(StoreError, match="usually means corruption"):
        archive.expected(archive.root / name, accept=True)
    edit(archive.root / "out/maps/data/é.tif")
    assert archive.expected(archive.root / name, accept=True)


@pytest.mark.parametrize("record", ["manifest", "saved"])
@pytest.mark.parametrize("harm", [rot, Path.unlink, lambda path: path.write_bytes(b"")])
def test_harm_to_its_records_does_not_make_a_damaged_download_intact(archive, record, harm):
    path = archive.download()
    rot(path / "a 100%")
    harm(*path.parent.glob(f"{STAGING_FOLDER}/*/{record}"))
    if record == "saved":
        assert check_fixity(archive.expected(path)).damaged == [0]
    else:
        with pytest.raises(StoreError, match="cannot be checked"):
            archive.expected(path)


@pytest.mark.parametrize("at", [20, -24, None])
def test_a_damaged_record_does_not_hand_the_check_to_an_older_edition(archive, at):
    path = archive.download()
    shutil.rmtree(path)
    archive.shared_path = SharedPath.open(put(archive.original, {"z": b"revised"}))
    archive.download()
    record = path.parent / STAGING_FOLDER / staging_folder_name(archive.shared_path.manifest.uri)
    os.utime(record / "saved", (time.time() + 5,) * 2)
    (record / "manifest").unlink() if at is None else rot(record / "manifest", at)
    with pytest.raises(StoreError, match="newer edition"):
        archive.expected(path)


def test_a_damaged_record_of_another_collection_does_not_stop_the_check(archive):
    path = archive.download()
    archive.shared_path = SharedPath.open(put(archive.root / "origin/talk", {"a": b"a"}))
    archive.download()
    record = path.parent / STAGING_FOLDER / staging_folder_name(archive.shared_path.manifest.uri)
    os.utime(record / "saved", (time.time() + 5,) * 2)
    rot(record / "manifest", 20)
    assert not check_fixity(archive.expected(path)).damaged_or_missing_files


def test_editions_that_share_a_file_each_notice_its_damage_and_are_mended_apart(archive):
    editions, paths = (
        MirrorEditionDeduplicator(LOCAL_DISK, archive.root, CatalogueUri.from_secret_key(bytes(32))),
        [],
    )
    for number in "123":
        archive.shared_path = SharedPath.open(put(archive.original, {"z": number.encode()}))
        uri = archive.shared_path.manifest.uri
        archive.fetch(DownloadDestination(uri, archive.root / number))
        paths.append(archive.root / number / "maps")
        editions.record_and_deduplicate(paths[-1])
    shared = paths[0] / "data/é.tif"
    assert shared.stat().st_nlink == 3 and not shared.stat().st_mode & 0o222
    shared.chmod(0o644)
    rot(shared)
    assert [check_fixity(archive.expected(path)).damaged for path in paths] == [[2]] * 3
    assert not any(files_possibly_edited_by_user(archive.expected(path), [2], archive.home) for path in paths)
    assert archive.mend(paths[2])[0] == {1}
    assert [check_fixity(archive.expected(path)).damaged for path in paths] == [[2], [2], []]
    assert (
        MirrorEditionDeduplicator(
            LOCAL_DISK, archive.root, CatalogueUri.from_secret_key(bytes(range(32)))
        ).latest_saved_edition("maps")
        is None
    )


def test_without_its_marks_a_lost_file_is_not_taken_for_one_never_chosen(archive):
    path = archive.download()
    (path / "z").unlink()
    next(path.parent.glob(f"{STAGING_FOLDER}/*/saved")).write_bytes(b"")
    with pytest.raises(StoreError, match="is damaged"):
        archive.expected(path)


def test_a_download_is_noticed_far_below_and_after_renaming(archive):
    archive.fetch(DownloadDestination(archive.shared_path.manifest.uri, archive.root / "mirror/one/two"))
    with pytest.raises(StoreError, match="holds downloads"):
        archive.expected(archive.root / "mirror")
    with pytest.raises(StoreError, match="renamed"):
        archive.expected(archive.download().rename(archive.root / "out/charts"))


def test_a_download_is_known_by_any_spelling_that_its_disk_answers_to(archive, monkeypatch):
    rot(archive.download() / "z")
    stat = LOCAL_DISK.stat
    monkeypatch.setattr(LOCAL_DISK, "stat", lambda path: stat(Path(str(path).replace("MAPS", "maps"))))
    assert check_fixity(archive.expected(archive.root / "out/MAPS")).damaged == [3]


def test_a_bare_mount_point_is_not_repaired(archive):
    path = archive.own_copy()
    archive.expected(path)
    shutil.rmtree(path)
    path.mkdir()
    with pytest.raises(StoreError, match="disk is connected"):
        archive.expected(path)
