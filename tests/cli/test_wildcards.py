"""Wildcards on a command line whose shell does not expand them."""

from lanternfish.cli.options import expand_wildcards
from tests.store.rig import put


def test_paths_are_expanded_but_patterns_are_not(tmp_path, monkeypatch):
    monkeypatch.chdir(put(tmp_path, {"a1": b"", "a2": b""}))
    options = ["--exclude", "a*", "--only", "a*", "--without", "a*", "--exclude=a*", "--public"]
    assert expand_wildcards([*options, "a*", "b*"]) == [*options, "a1", "a2", "b*"]
