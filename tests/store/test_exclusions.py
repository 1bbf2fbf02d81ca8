"""Tests which files a typed exclusion leaves out, and which exclusions are refused."""

import pytest

from lanternfish.store import LOCAL_DISK, FileSelectionRules, StoreError
from lanternfish.store.exclusions import resolve_exclusions
from lanternfish.store.selection import select_files_to_share
from tests.store.rig import link, put

VOICES = {"notes.txt", "private/names.csv", "tapes/a.wav", "tapes/notes.txt", "take [1]/b.wav"}


@pytest.fixture
def voices(tmp_path):
    return put(tmp_path / "holdings" / "voices", dict.fromkeys(VOICES, b"x"))


@pytest.fixture
def drafts(tmp_path):
    return put(tmp_path / "holdings" / "drafts", {"c.tmp": b"x"})


def left_out(root, pattern, cwd):
    rules = FileSelectionRules(exclude=resolve_exclusions([root], [pattern], cwd=cwd)[root])
    return VOICES - {
        "/".join(parts) for parts in select_files_to_share(LOCAL_DISK, LOCAL_DISK.resolve(root), rules).files
    }


@pytest.mark.parametrize(
    ("cwd", "pattern", "expected"),
    [
        (".", "holdings/voices/private", {"private/names.csv"}),
        (".", "./holdings/voices/private/", {"private/names.csv"}),
        (".", "holdings/*/private", {"private/names.csv"}),
        (".", "holdings/voices/take [1]", {"take [1]/b.wav"}),
        (".", "holdings/voices/notes.txt", {"notes.txt"}),
        (".", "notes.txt", {"notes.txt", "tapes/notes.txt"}),
        (".", "tapes/notes.txt", {"tapes/notes.txt"}),
        ("holdings/voices/tapes", "../private", {"private/names.csv"}),
        ("holdings/voices/tapes", "*.wav", {"tapes/a.wav", "take [1]/b.wav"}),
    ],
)
def test_a_pattern_is_read_inside_the_collection_and_from_the_shell(voices, tmp_path, cwd, pattern, expected):
    assert left_out(voices, pattern, tmp_path / cwd) == expected


def test_an_absolute_path_needs_no_working_directory(voices):
    assert left_out(voices, str(voices / "private"), None) == {"private/names.csv"}


def test_either_path_may_lead_through_a_symbolic_link(voices, tmp_path):
    link(tmp_path / "shortcut", voices)
    assert left_out(voices, "shortcut/private", tmp_path) == {"private/names.csv"}
    assert left_out(tmp_path / "shortcut", "holdings/voices/private", tmp_path) == {"private/names.csv"}


@pytest.mark.parametrize(
    "pattern", ["privat", "*.tmp", "holdings/voices/privat", "holdings/drafts", "voices"]
)
def test_a_pattern_that_matches_nothing_is_refused(voices, drafts, tmp_path, pattern):
    with pytest.raises(StoreError, match="matches nothing"):
        resolve_exclusions([voices], ["private", pattern], cwd=tmp_path)


def test_a_remembered_pattern_may_be_repeated_after_its_files_have_gone(voices):
    assert resolve_exclusions([voices], ["*.tmp"], remembered={voices: ["*.tmp"]}) == {voices: ("*.tmp",)}


def test_a_wildcard_applies_to_every_folder_and_a_path_only_to_its_own(voices, drafts, tmp_path):
    resolved = resolve_exclusions([voices, drafts], ["*.tmp", "holdings/voices/private"], cwd=tmp_path)
    assert resolved == {voices: ("*.tmp", "//private"), drafts: ("*.tmp",)}


@pytest.mark.parametrize("pattern", ["drafts", "dra*", "holdings/drafts/", "holdings"])
def test_a_pattern_that_names_one_of_the_folders_is_refused(voices, drafts, tmp_path, pattern):
    put(voices, {"drafts/d.txt": b"x"})
    with pytest.raises(StoreError, match="matches all of"):
        resolve_exclusions([voices, drafts], [pattern], cwd=tmp_path)
