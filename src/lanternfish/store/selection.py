"""Chooses which of a folder's files are included when it is shared. Every function here blocks."""

import re
import unicodedata
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field, replace
from fnmatch import translate
from functools import lru_cache, partial
from itertools import product
from pathlib import Path
from typing import NamedTuple

from lanternfish.manifest import shown
from lanternfish.manifest.names import file_name_collision_key, invalid_name_reason
from lanternfish.store.disk import Disk, EntryKind, FileStat, to_manifest_names
from lanternfish.store.source import STAGING_FOLDER, StoreError

PathComponents = tuple[str, ...]

# What systems and programs leave in a folder unasked. It often holds a user's name, or something that was
# deleted, redacted or excluded. The list is the same on every system, so that links are too.
HIDDEN_NAME_PATTERNS = (
    ".*",
    # Settings and lost fragments.
    *("desktop.ini", "icon\r", "__macosx", "thevolumesettingsfolder", "temporary items", "@tmp"),
    *("lost+found", "lost.dir", "found.[0-9][0-9][0-9]"),
    # Bins.
    *("$recycle.bin", "recycler", "recycled", "[#@]recycle", "@sharebin", "trashbox", "network trash folder"),
    # Snapshots.
    *("system volume information", "dfsrprivate", "[#~]snapshot", "~snapsht", "@recently-snapshot", "@gmt-*"),
    # Thumbnails.
    *("thumbs.db", "thumbs.db?encryptable", "ehthumbs*.db", "@eadir", "@__thumb", "pspbrwse.jbf"),
    "zbthumbnail.info",
    # Editors' locks and backups.
    *("~$*", "~*.tmp", "*~", "#*#", "*.bak", "*.wbk", "*.xlk", "*.???_original", "*.????_original"),
)
_HIDDEN_NAME = re.compile("|".join(map(translate, HIDDEN_NAME_PATTERNS)), re.IGNORECASE)
# The prefix of an exclusion pattern that matches only from the top folder of the collection.
ROOT_ANCHORED_PATTERN_PREFIX = "//"
# Only this many `**/` in a pattern may match zero folders. Any further one must match at least one.
MAX_DOUBLE_STARS_PER_GLOB = 4
# An error message lists at most this many unacceptable file names, and counts the rest.
MAX_NAMES_IN_ERROR = 1000


@dataclass(frozen=True, slots=True)
class FileSelectionRules:
    """The user's settings for which files of a shared folder are left out.

    A field that is None keeps its previous value, so omitting a flag next time does not publish private
    files.
    """

    hidden: bool | None = None
    exclude: tuple[str, ...] | None = None
    skip_bad_names: bool | None = None

    @property
    def clears_exclusions(self) -> bool:
        """Whether the patterns include the empty one, which clears all earlier exclusions.

        Every other pattern is added to the earlier exclusions.
        """
        return "" in (self.exclude or ())

    def applied_on_top_of(self, earlier: "FileSelectionRules") -> "FileSelectionRules":
        """Applies these rules on top of the rules that were stored earlier, and returns the result."""
        exclude = self.exclude
        if not self.clears_exclusions:
            exclude = tuple(dict.fromkeys((*(earlier.exclude or ()), *(exclude or ())))) or None
        hidden = earlier.hidden if self.hidden is None else self.hidden
        skip_bad_names = earlier.skip_bad_names if self.skip_bad_names is None else self.skip_bad_names
        return FileSelectionRules(hidden, exclude, skip_bad_names)

    def combined_with_general(self, general: "FileSelectionRules") -> "FileSelectionRules":
        """Combines a request's rules for one path with its rules for all paths, keeping both's exclusions."""
        return replace(
            self.applied_on_top_of(general), exclude=(*(general.exclude or ()), *(self.exclude or ())) or None
        )

    def excludes(self, parts: PathComponents) -> bool:
        """Whether an exclusion pattern matches the path, one of its ancestors or one of its components.

        Case is ignored, and so is whether an accent is stored as a character of its own.
        """
        if not self.exclude:
            return False
        paths = ["/".join(parts[: depth + 1]) for depth in range(len(parts))]
        return any(
            any(map(for_paths.match, map(spell, paths))) or any(map(for_names.match, map(spell, parts)))
            for spell, for_paths, for_names in _matchers(self.exclude)
        )

    def omits_path(self, parts: PathComponents) -> bool:
        bad = self.skip_bad_names and any(map(invalid_name_reason, parts))
        return bool(bad or self.excludes(parts) or (is_hidden_file(parts) and not self.hidden))


KEEP_STORED_RULES = FileSelectionRules()
INCLUDE_ALL_FILES_RULES = FileSelectionRules(hidden=True)


class _Matcher(NamedTuple):
    """Glob patterns as regular expressions, for whole paths and for single names in one spelling."""

    spell: Callable[[str], str]
    for_paths: re.Pattern[str]
    for_names: re.Pattern[str]


@lru_cache(maxsize=4096)
def _matchers(patterns: tuple[str, ...]) -> list[_Matcher]:
    """Compiles glob patterns for each spelling in which a name is to be tried.

    The collision key turns `ü` and `ß` into two characters each, but `?` and `[...]` match only one. So
    patterns with those are also tried on composed names, both ignoring case and, for `[!A-Z]`, heeding it.
    Composing splits a few letters, such as some in Bengali, so names are tried as they are too.
    """
    matchers = [_compiled(patterns, file_name_collision_key)]
    if counting := [one for one in patterns if "?" in one or "[" in one]:
        counting += [one.replace("[^", "[!") for one in counting if "[^" in one]  # As shells read it.
        composed = partial(unicodedata.normalize, "NFC")
        matchers += [_compiled(counting, composed, re.IGNORECASE), _compiled(counting, composed)]
        matchers.append(_compiled(counting, str))
    return matchers


def _compiled(patterns: Sequence[str], spell: Callable[[str], str], flags: int = 0) -> _Matcher:
    def any_of(typed: Iterable[str]) -> re.Pattern[str]:
        variants = (one for text in typed for one in _variants(spell(text.removeprefix("./").strip("/"))))
        # A pattern also matches literally, since a file's own name may contain brackets.
        either = "|".join(rf"{translate(one)}|{re.escape(one)}\Z" for one in variants)
        return re.compile(either or "(?!)", flags)

    unanchored = (one for one in patterns if one and not one.startswith(ROOT_ANCHORED_PATTERN_PREFIX))
    return _Matcher(spell, any_of(filter(None, patterns)), any_of(unanchored))


def _variants(pattern: str) -> tuple[str, ...]:
    """Expands a pattern into variants in which `**/` may also match zero folders, as in git and rsync."""
    first, *rest = pattern.split("**/", MAX_DOUBLE_STARS_PER_GLOB)
    return tuple(first + "".join(tail) for tail in product(*((f"**/{part}", part) for part in rest)))


def is_hidden_file(parts: PathComponents) -> bool:
    """Whether a path is hidden by its own name or a folder's. `FileStat.is_hidden` has the other way."""
    return any(map(_HIDDEN_NAME.match, parts))


@dataclass(slots=True)
class FileSelection:
    """The files of a folder that will be shared, and those left out, grouped by reason.

    A folder that is left out is listed once, without its contents.
    """

    files: dict[PathComponents, FileStat] = field(default_factory=dict)
    hidden: list[PathComponents] = field(default_factory=list)
    excluded: list[PathComponents] = field(default_factory=list)
    # The folders in which downloads keep their records. These are never shared.
    staging: list[PathComponents] = field(default_factory=list)
    # Entries that cannot be shared, each with the reason.
    unacceptable: dict[PathComponents, str] = field(default_factory=dict)

    def hidden_above(self, paths: Iterable[PathComponents]) -> list[PathComponents | None]:
        """Returns, for each path, the hidden file or folder that keeps it out, or None."""
        hidden = {*self.hidden}
        return [
            next((path[:depth] for depth in range(1, len(path) + 1) if path[:depth] in hidden), None)
            for path in paths
        ]

    def require_shareable(self, root: Path, rules: FileSelectionRules) -> None:
        """Raises StoreError if there is nothing to share, or if there are unacceptable names."""
        if self.unacceptable and not rules.skip_bad_names:
            faults = [
                f"{shown('/'.join(parts) or root.name)} {why}" for parts, why in self.unacceptable.items()
            ]
            raise StoreError(
                f"{shown(root)} cannot be shared as it is:"
                f" {join_truncated(faults, MAX_NAMES_IN_ERROR, '; ')}. Change those first, or leave them out"
                " with --skip-bad-names"
            )
        if not self.files:
            advice = "but hidden or excluded ones; see --hidden" if self.hidden or self.excluded else ""
            raise StoreError(
                f"{shown(root)} holds no files{' ' + advice if advice else '; put some in it first'}"
            )


def select_files_to_share(disk: Disk, root: Path, rules: FileSelectionRules) -> FileSelection:
    """Walks a folder, and sorts its entries into those to share and those to leave out."""
    if not (top := disk.stat(root)):
        raise StoreError(f"{shown(root)} does not exist; give the path of a file or folder")
    selection = FileSelection()
    waiting: list[tuple[PathComponents, Path, FileStat]] = [((), root, top)]
    while waiting:
        parts, path, entry = waiting.pop()
        if parts and entry.is_hidden and not rules.hidden:
            selection.hidden.append(parts)
        elif entry.kind is EntryKind.FILE:
            selection.files[parts] = entry
        elif entry.kind is EntryKind.OTHER:
            # Following a symbolic link could publish private files, and skipping it silently would omit files
            # that the user expects to share. So the link is reported.
            selection.unacceptable[parts] = "is a link or a device"
        else:
            taken: dict[str, str] = {}
            for listed in disk.list_folder(path):
                inner = parts + to_manifest_names([listed])
                if listed == STAGING_FOLDER:
                    selection.staging.append(inner)
                elif rules.excludes(inner):
                    selection.excluded.append(inner)
                elif is_hidden_file(inner[-1:]) and not rules.hidden:
                    selection.hidden.append(inner)
                elif why := invalid_name_reason(inner[-1]):
                    selection.unacceptable[inner] = why
                elif (twin := taken.setdefault(file_name_collision_key(inner[-1]), inner[-1])) != inner[-1]:
                    selection.unacceptable[inner] = f"is the same as {twin} on disks that ignore case"
                elif found := disk.stat(path / listed):
                    waiting.append((inner, path / listed, found))
    return selection


def join_truncated(texts: Sequence[str], most: int, separator: str = ", ") -> str:
    """Joins at most `most` texts, and adds a count of those that were omitted."""
    return separator.join(texts[:most]) + (f" and {len(texts) - most:,} more" if texts[most:] else "")
