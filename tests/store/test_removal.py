"""Tests that a user's file is deleted only with proof of another copy, and only by `store.removal`."""

import ast
import re
from pathlib import Path

import pytest

import lanternfish
from lab.memory_disk import MemoryDisk
from lanternfish.manifest import merkle
from lanternfish.store import LOCAL_DISK, REPLACED_FILES_FOLDER, STAGING_FOLDER, StoreError
from lanternfish.store.removal import (
    DuplicateFileEvidence,
    OtherSeederEvidence,
    delete_if_copy_exists,
    delete_working_files,
)
from tests.store.rig import link, put

PACKAGE = Path(lanternfish.__file__).parent

# The modules and packages that may delete or replace files by themselves, and whose files those are.
# Do not add one that can be given a path in a collection: use `store.removal` there.
MAY_DELETE = {
    "store/removal.py": "the one place for a person's files",
    "store/disk.py": "the primitives",
    "system/": "the primitives, and the desktop's shortcuts to Lanternfish",
    "runtime/": "the home's state, locks and sockets",
    "archive/bag_export.py": "a temporary folder that it made, and the copies in it",
    "cli/doctor.py": "a temporary home that it made",
    "client/tasks/catalogue_update.py": "a scratch folder in the home",
    "library/database.py": "the home's database, once a copy has been set aside",
    "library/earlier_homes.py": "the marker that an earlier release kept beside the home",
    "library/keys.py": "the home's copy of a key, once the other copy is verified and synced",
    "library/known_files.py": "its index and fingerprints in the home",
    "library/migration.py": "an earlier release's records in the home, once the database holds them",
    "library/reserve.py": "the file that reserves room in the home",
    "library/rollback.py": "its own records beside the home, whose names come from a home's key and name",
    "library/roles.py": "locks in the home",
    "library/stamps.py": "empty files in the home, whose names have the form of a stamp",
}

# These modules may also write to an existing path, which destroys its content just as deleting does.
MAY_OVERWRITE = MAY_DELETE | {
    "archive/bag_format.py": "the tag files of a new bag, in a temporary folder",
    "store/destination.py": "a download's record",
    "store/saved.py": "a download's record",
    "store/dates.py": "a download's record",
    "store/update.py": "a download's record",
    "store/unfinished.py": "a download's record",
    "store/swap.py": "a download's record",
    "store/place.py": "a destination's journal",
    "store/pieces.py": "drafts, which have never been in view",
    "store/locations.py": "drafts, which have never been in view",
    "store/hashes.py": "the cache in the home",
    "archive/consent.py": "a note with a random name, in a working folder",
    "archive/copies.py": "a mirror's marks",
    "archive/edition_cache.py": "the pointer beside a mirror's copy of an edition",
    "archive/editions.py": "a mirror's notes",
    "archive/mirror_notes.py": "a mirror's notes",
    "archive/previews.py": "the cache in the home",
    "cli/desktop.py": "the daemon's log",
    "daemon/bookmark.py": "the files in the home that hand an address to a browser",
}

_FILE_API = r"(os|shutil|system|LOCAL_DISK|\w*disk)"
DELETES = re.compile(
    rf"(.*\.)?(unlink|rmdir|removedirs|rmtree|replace_with_hard_link|TemporaryDirectory)"
    rf"|(.*\.)?{_FILE_API}\.(remove|remove_file_or_empty_folder|replace|rename_replacing|move|exchange(_paths)?)"
    r"|os\.renames?"  # Unlike `Disk.rename`, these functions overwrite an existing file at the new path.
)
OVERWRITES = re.compile(
    rf"(.*\.)?(write_bytes|write_text|f?truncate|O_TRUNC|shutil\.copy(file|tree|2)?)"
    rf"|(.*\.)?{_FILE_API}\.(write|write_file_at_offset)"
)


def destructive_uses(source):
    """Yields each use of something that deletes or overwrites a file, with the modules that may use it."""
    for node in ast.walk(ast.parse(source)):
        names = []
        if isinstance(node, ast.Attribute):
            names = [ast.unparse(node)]
        elif isinstance(node, ast.ImportFrom):
            names = [f"{node.module}.{alias.name}" for alias in node.names]
        yield from ((name, MAY_DELETE) for name in names if DELETES.fullmatch(name))
        yield from ((name, MAY_OVERWRITE) for name in names if OVERWRITES.fullmatch(name))
        if isinstance(node, ast.Call):
            called = ast.unparse(node.func)
            arguments = [*node.args, *(keyword.value for keyword in node.keywords)]
            texts = [str(each.value) for each in arguments if isinstance(each, ast.Constant)]
            # The methods of `Path` take one argument, where those of `str` and `Disk` take two.
            if called.endswith((".rename", ".replace")) and len(node.args) == len(arguments) == 1:
                yield called, MAY_DELETE
            if called.endswith("open") and any(re.fullmatch(r"w[bt+]*|r[bt]?\+[bt]?", t) for t in texts):
                yield called, MAY_OVERWRITE


def test_no_other_module_deletes_or_replaces_a_file_by_itself():
    offences = []
    for path in sorted(PACKAGE.rglob("*.py")):
        module = path.relative_to(PACKAGE).as_posix()
        for use, allowed in destructive_uses(path.read_text("utf-8")):
            if not module.startswith(tuple(allowed)):
                offences.append(f"{module}: {use}")
    assert not offences


def test_only_a_mirror_deletes_on_the_word_of_another_seeder():
    users = [path.name for path in PACKAGE.rglob("*.py") if "OtherSeederEvidence(" in path.read_text("utf-8")]
    assert users == ["copies.py"]


@pytest.mark.parametrize(
    "source",
    [
        "path.unlink()",
        "partial(self._disk.remove, path)",
        "from os import remove",
        "os.rename(a, b)",
        "draft.replace(path)",
        "system.rename_replacing(a, b)",
        "shutil.rmtree(path)",
        "shutil.copyfile(a, b)",
        "LOCAL_DISK.write(path, 0, b'', 0)",
        "system.write_file_at_offset(path, 0, b'', 0)",
        "system.remove_file_or_empty_folder(path)",
        "disk.replace_with_hard_link(a, b)",
        "open(path, mode='wb')",
        "path.open('r+b')",
    ],
)
def test_the_search_finds_each_way_of_destroying_a_file(source):
    assert list(destructive_uses(source))


OUT = Path("/out")
ASIDE = OUT / STAGING_FOLDER / REPLACED_FILES_FOLDER / "1/tape"
TAPE = b"a" * merkle.MERKLE_BLOCK_SIZE + b"b" * merkle.MERKLE_BLOCK_SIZE
ROOT = merkle.piece_hash(merkle.leaf_hashes(TAPE), len(TAPE))
EDITED = TAPE[:-1] + b"c"


@pytest.mark.parametrize(
    ("files", "proof", "kept"),
    [
        ({"tape": TAPE, "copy": TAPE}, DuplicateFileEvidence(len(TAPE), ROOT, OUT / "copy"), False),
        ({"tape": TAPE}, OtherSeederEvidence(len(TAPE), ROOT), False),
        ({"tape": TAPE}, None, True),
        ({"tape": TAPE}, DuplicateFileEvidence(len(TAPE), ROOT, OUT / "copy"), True),
        ({"tape": TAPE}, DuplicateFileEvidence(len(TAPE), ROOT, OUT / "tape"), True),
        ({"tape": TAPE, "copy": EDITED}, DuplicateFileEvidence(len(TAPE), ROOT, OUT / "copy"), True),
        (
            {"tape": TAPE, "copy": merkle.leaf_hashes(TAPE)},
            DuplicateFileEvidence(len(TAPE), ROOT, OUT / "copy"),
            True,
        ),
        (
            {"tape": TAPE, "copy": merkle.leaf_hashes(TAPE)},
            DuplicateFileEvidence(64, ROOT, OUT / "copy"),
            True,
        ),
        ({"tape": EDITED, "copy": TAPE}, DuplicateFileEvidence(len(TAPE), ROOT, OUT / "copy"), True),
        ({"tape": EDITED}, OtherSeederEvidence(len(TAPE), ROOT), True),
    ],
)
def test_a_file_is_moved_aside_unless_the_proof_holds(files, proof, kept):
    disk = MemoryDisk()
    disk.put(OUT, files)
    delete_if_copy_exists(disk, OUT / "tape", proof=proof, aside=ASIDE)
    assert not disk.stat(OUT / "tape")
    assert disk.contents(ASIDE.parent) == ({"tape": files["tape"]} if kept else {})


def test_a_symbolic_link_does_not_make_a_file_its_own_duplicate(tmp_path):
    folder = put(tmp_path / "voices", {"tape": TAPE})
    link(tmp_path / "alias", folder)
    delete_if_copy_exists(
        LOCAL_DISK, folder / "tape", proof=DuplicateFileEvidence(len(TAPE), ROOT, tmp_path / "alias/tape")
    )
    assert (folder / "tape").read_bytes() == TAPE


def test_nothing_is_moved_aside_through_a_symbolic_link(tmp_path):
    put(tmp_path, {"tape": TAPE, f"{STAGING_FOLDER}/lock": b"", "elsewhere/note": b""})
    link(tmp_path / STAGING_FOLDER / REPLACED_FILES_FOLDER, tmp_path / "elsewhere")
    with pytest.raises(StoreError, match="in the way"):
        delete_if_copy_exists(
            LOCAL_DISK, tmp_path / "tape", aside=tmp_path / STAGING_FOLDER / REPLACED_FILES_FOLDER / "tape"
        )


@pytest.mark.parametrize("path", [OUT / "tape", OUT / STAGING_FOLDER, ASIDE.parent, ASIDE])
def test_only_working_files_can_be_discarded(path):
    with pytest.raises(ValueError, match="may be a user's"):
        delete_working_files(MemoryDisk(), path)
