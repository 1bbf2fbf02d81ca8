"""Binds the rules that a request states to the folders that it names. Every function here blocks."""

import dataclasses
from collections.abc import Sequence
from pathlib import Path

from lanternfish.library.database import Database
from lanternfish.library.requests import RequestWithExclusionRules
from lanternfish.library.validation import errors_as_refusals
from lanternfish.library.withdrawals import names_given_out
from lanternfish.runtime.errors import Refused
from lanternfish.store import KEEP_STORED_RULES, LOCAL_DISK, FileSelectionRules
from lanternfish.store.exclusions import interpret_without_reading, resolve_exclusions


def bind_rules(
    database: Database,
    stated: RequestWithExclusionRules,
    named: Sequence[str],
    *,
    kept: Sequence[str] = (),
    is_general: bool = False,
    cwd: Path | None = None,
    as_is: bool = False,
) -> dict[str, FileSelectionRules]:
    """Returns the rules for each path. Unless they are taken `as_is`, every pattern must match something.

    The `kept` paths are carried over from the last edition. Only an exclusion that is given as a path into
    one of them changes it, unless the request `is_general`, by naming no folder at all.
    """
    refuse_empty_pattern(stated.exclude or ())
    if is_general:
        _refuse_to_open_unnamed(database, stated, kept)
        named, kept = kept, ()
    asked = stated.selection_rules
    rules = dict.fromkeys(kept, KEEP_STORED_RULES) | dict.fromkeys(named, asked)
    if not asked.exclude:
        return rules
    if as_is:
        return {path: _with_whole_paths(path, one, asked.exclude) for path, one in rules.items()}
    with errors_as_refusals():
        choices = database.read_snapshot()
        roots = {Path(path): str(LOCAL_DISK.resolve(Path(path))) for path in rules}
        patterns = resolve_exclusions(
            [*map(Path, named)],
            asked.exclude,
            unnamed=[*map(Path, kept)],
            cwd=cwd,
            remembered={path: choices.own_exclusion_patterns(root) for path, root in roots.items()},
            given_out=lambda path: names_given_out(database, choices, roots[path]),
        )
    return {path: dataclasses.replace(one, exclude=patterns.get(Path(path))) for path, one in rules.items()}


def _with_whole_paths(path: str, rules: FileSelectionRules, typed: Sequence[str]) -> FileSelectionRules:
    """Adds a pattern for each of the typed ones that is an absolute path into this folder."""
    inner = (
        one for text in typed for one in interpret_without_reading([Path(path)], text, None, is_named=False)
    )
    return dataclasses.replace(rules, exclude=tuple(dict.fromkeys((*(rules.exclude or ()), *inner))) or None)


def refuse_empty_pattern(patterns: Sequence[str]) -> None:
    if not all(patterns):
        raise Refused(
            "An exclusion is empty, perhaps because a variable is not set, so nothing new was given out."
            " To end the earlier exclusions, use --lift-exclusions (`lift_exclusions` in the API)."
        )


def _refuse_to_open_unnamed(
    database: Database, stated: RequestWithExclusionRules, kept: Sequence[str]
) -> None:
    def lacks_hidden_files(path: str) -> bool:
        return not (choices.record_at(LOCAL_DISK.resolve(Path(path))).rules or KEEP_STORED_RULES).hidden

    choices = database.read_snapshot()
    if kept and (stated.lift_exclusions or (stated.hidden and any(map(lacks_hidden_files, kept)))):
        flag = "--lift-exclusions" if stated.lift_exclusions else "--hidden"
        raise Refused(f"Name each folder to which {flag} applies, since it gives more files out.")
