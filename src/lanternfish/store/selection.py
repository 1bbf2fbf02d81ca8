"""Chooses which of a folder's files are included when it is shared. Every function here blocks."""

import hashlib
import re
import unicodedata
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field, replace
from fnmatch import translate
from functools import lru_cache, partial
from itertools import product
from pathlib import Path
from typing import NamedTuple

import msgspec

from lanternfish import system
from lanternfish.manifest import PIECE_SIZE, shown
from lanternfish.manifest.encoding import MAX_MANIFEST_ENTRIES
from lanternfish.manifest.manifest import MAX_PIECES_PER_COLLECTION
from lanternfish.manifest.names import file_name_collision_key, invalid_name_reason
from lanternfish.store.dates import reports_writes
from lanternfish.store.disk import Disk, EntryKind, FileStat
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

        Only a request's `lift_exclusions` puts it there. Every other pattern is added to the earlier ones.
        """
        return "" in (self.exclude or ())

    @property
    def has_patterns(self) -> bool:
        """Whether `excludes` can be true of any path."""
        return bool(self.exclude)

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
        if self == general == KEEP_STORED_RULES:
            return self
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
    # The inode number and change time of each of the `files`, in their order.
    identities: list[tuple[int, int]] = field(default_factory=list)
    hidden: list[PathComponents] = field(default_factory=list)
    excluded: list[PathComponents] = field(default_factory=list)
    # The folders in which downloads keep their records. These are never shared.
    staging: list[PathComponents] = field(default_factory=list)
    # Entries that cannot be shared, each with the reason.
    unacceptable: dict[PathComponents, str] = field(default_factory=dict)

    def add(self, parts: PathComponents, entry: FileStat, identity: tuple[int, int]) -> None:
        if entry.kind is EntryKind.FILE:
            self.files[parts] = entry
            self.identities.append(identity)
        else:
            # Following a symbolic link could publish private files, and skipping it silently would omit files
            # that the user expects to share. So the link is reported.
            self.unacceptable[parts] = "is a link or a device"

    def digest(self) -> bytes | None:
        """Hashes all that the disk has reported. Returns None if a write might not alter that."""
        entries = self.files.values()
        if not all(map(reports_writes, entries, self.identities)):
            return None
        left_out = ascii((self.hidden, self.excluded, self.staging, self.unacceptable))  # May not be UTF-8.
        state = left_out, [*self.files], [entry[1:3] for entry in entries], self.identities
        return hashlib.sha256(msgspec.msgpack.encode(state)).digest()

    def hidden_above(self, paths: Iterable[PathComponents]) -> list[PathComponents | None]:
        """Returns, for each path, the hidden file or folder that keeps it out, or None."""
        hidden = {*self.hidden}
        return [
            next((path[:depth] for depth in range(1, len(path) + 1) if path[:depth] in hidden), None)
            for path in paths
        ]

    def require_shareable(self, root: Path, rules: FileSelectionRules) -> None:
        """Raises StoreError if there is nothing to share or too much, or if there are unacceptable names."""
        if limit := self._exceeded_limit():
            raise StoreError(
                f"{shown(root)} cannot be shared as it is: it has more than {limit}, the most for one"
                " collection. Share its parts, or list them with `lanternfish catalogue publish --subfolders`"
            )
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

    def _exceeded_limit(self) -> str | None:
        parents = {parts[:-1] for parts in self.files}
        folders = {parts[: depth + 1] for parts in parents for depth in range(len(parts))}
        if len(self.files) + len(folders) > MAX_MANIFEST_ENTRIES:
            return f"{MAX_MANIFEST_ENTRIES:,} files and folders"
        if sum(entry.size for entry in self.files.values()) > MAX_PIECES_PER_COLLECTION * PIECE_SIZE:
            return f"{MAX_PIECES_PER_COLLECTION * PIECE_SIZE >> 30} GiB"
        return None


def select_files_to_share(disk: Disk, root: Path, rules: FileSelectionRules) -> FileSelection:
    """Walks a folder, and sorts its entries into those to share and those to leave out.

    The walk ends as soon as it has found more files than a collection may have.
    """
    if not (top := disk.stat(root)):
        raise StoreError(f"{shown(root)} does not exist; give the path of a file or folder")
    selection, waiting = FileSelection(), list[tuple[PathComponents, Path]]()
    if top.kind is EntryKind.FOLDER:
        waiting.append(((), root))
    else:
        selection.add((), top, disk.inode_and_ctime(root))
    while waiting and len(selection.files) <= MAX_MANIFEST_ENTRIES:
        parts, folder = waiting.pop()
        wanted = _sort_names(disk.list_folder(folder), parts, rules, selection)
        for listed, entry, identity in disk.examine(folder, wanted):
            if entry.is_hidden and not rules.hidden:
                selection.hidden.append(wanted[listed])
            elif entry.kind is EntryKind.FOLDER:
                waiting.append((wanted[listed], folder / listed))
            elif len(selection.files) > MAX_MANIFEST_ENTRIES:
                break
            else:
                selection.add(wanted[listed], entry, identity)
    return selection


def _sort_names(
    names: Iterable[str], folder: PathComponents, rules: FileSelectionRules, selection: FileSelection
) -> dict[str, PathComponents]:
    """Notes the entries of one folder that their names keep out. Returns the others' paths, by name."""
    wanted, taken, may_exclude = {}, dict[str, str](), rules.has_patterns
    for listed in names:
        inner = (*folder, name := system.from_disk_file_name(listed))
        if listed == STAGING_FOLDER:
            selection.staging.append(inner)
        elif may_exclude and rules.excludes(inner):
            selection.excluded.append(inner)
        elif not rules.hidden and _HIDDEN_NAME.match(name):
            selection.hidden.append(inner)
        elif why := invalid_name_reason(name):
            selection.unacceptable[inner] = why
        elif (twin := taken.setdefault(file_name_collision_key(name), name)) != name:
            selection.unacceptable[inner] = f"is the same as {twin} on disks that ignore case"
        else:
            wanted[listed] = inner
    return wanted


def join_truncated(texts: Sequence[str], most: int, separator: str = ", ") -> str:
    """Joins at most `most` texts, and adds a count of those that were omitted."""
    return separator.join(texts[:most]) + (f" and {len(texts) - most:,} more" if texts[most:] else "")
