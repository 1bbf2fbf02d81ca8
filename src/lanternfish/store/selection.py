"""Which of a folder's files go into its collection. Every call blocks."""

from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from fnmatch import fnmatchcase
from functools import lru_cache
from itertools import product
from pathlib import Path

from lanternfish.manifest import shown
from lanternfish.manifest.names import collision_key, invalid_name_reason
from lanternfish.store.disk import Disk, Kind, Stat, named
from lanternfish.store.source import STAGING, StoreError

Parts = tuple[str, ...]

# What systems and office programs leave behind without a leading dot. They often hold a user's name.
SYSTEM_NAMES = frozenset(
    {"thumbs.db", "ehthumbs.db", "desktop.ini", "$recycle.bin", "system volume information"}
    | {"__macosx", "icon\r", "lost+found"}
)
FROM_TOP = "//"  # begins a pattern that matches only from the top of the collection
MAX_DOUBLE_STARS = 4  # in a pattern; any further one stands for at least one folder
MAX_NAMED = 1000  # in a refusal; the rest are counted


@dataclass(frozen=True, slots=True)
class Rules:
    """An owner's choices for one path. None keeps the last choice, so a forgotten flag leaks nothing."""

    hidden: bool | None = None
    exclude: tuple[str, ...] | None = None
    skip_bad_names: bool | None = None

    @property
    def lifts_exclusions(self) -> bool:
        """An empty pattern ends the earlier exclusions. Any other pattern is added to them."""
        return "" in (self.exclude or ())

    def over(self, earlier: "Rules") -> "Rules":
        exclude = self.exclude
        if not self.lifts_exclusions:
            exclude = tuple(dict.fromkeys((*(earlier.exclude or ()), *(exclude or ())))) or None
        hidden = earlier.hidden if self.hidden is None else self.hidden
        skip_bad_names = earlier.skip_bad_names if self.skip_bad_names is None else self.skip_bad_names
        return Rules(hidden, exclude, skip_bad_names)

    def beside(self, general: "Rules") -> "Rules":
        """Joins what one request says of one path to what it says of all. Both sets of patterns hold."""
        return replace(self.over(general), exclude=(*(general.exclude or ()), *(self.exclude or ())) or None)

    def excludes(self, parts: Parts) -> bool:
        """Whether a pattern matches, ignoring case, any name in the path or the path to any of them."""
        if not self.exclude:
            return False
        paths = [collision_key("/".join(parts[: depth + 1])) for depth in range(len(parts))]
        paths_and_names = [*paths, *map(collision_key, parts)]
        for typed in filter(None, self.exclude):
            pattern = collision_key(typed.removeprefix("./").strip("/"))
            texts = paths if typed.startswith(FROM_TOP) else paths_and_names
            if any(fnmatchcase(text, one) or text == one for one in _variants(pattern) for text in texts):
                return True
        return False

    def leaves_out(self, parts: Parts) -> bool:
        bad = self.skip_bad_names and any(map(invalid_name_reason, parts))
        return bool(bad or self.excludes(parts) or (is_hidden(parts) and not self.hidden))


AS_BEFORE = Rules()
EVERYTHING = Rules(hidden=True)


@lru_cache(maxsize=1024)
def _variants(pattern: str) -> tuple[str, ...]:
    """As in git and rsync, `**/` may also stand for no folder at all."""
    first, *rest = pattern.split("**/", MAX_DOUBLE_STARS)
    return tuple(first + "".join(tail) for tail in product(*((f"**/{part}", part) for part in rest)))


def is_hidden(parts: Parts) -> bool:
    return any(name.startswith((".", "~$")) or name.lower() in SYSTEM_NAMES for name in parts)


@dataclass(slots=True)
class Selection:
    """The files to share, and those left out. A folder that is left out is named once, and not entered."""

    files: dict[Parts, Stat] = field(default_factory=dict)
    hidden: list[Parts] = field(default_factory=list)
    excluded: list[Parts] = field(default_factory=list)
    unacceptable: dict[Parts, str] = field(default_factory=dict)  # each with the reason

    def require_usable(self, root: Path, rules: Rules) -> None:
        if self.unacceptable and not rules.skip_bad_names:
            faults = [
                f"{shown('/'.join(parts) or root.name)} {why}" for parts, why in self.unacceptable.items()
            ]
            raise StoreError(
                f"{shown(root)} cannot be shared as it is: {some(faults, MAX_NAMED, '; ')}."
                " Change those first, or leave them out with --skip-bad-names"
            )
        if not self.files:
            advice = "but hidden or excluded ones; see --hidden" if self.hidden or self.excluded else ""
            raise StoreError(
                f"{shown(root)} holds no files{' ' + advice if advice else '; put some in it first'}"
            )


def select(disk: Disk, root: Path, rules: Rules) -> Selection:
    if not (top := disk.stat(root)):
        raise StoreError(f"{shown(root)} does not exist; give the path of a file or folder")
    selection = Selection()
    waiting: list[tuple[Parts, Path, Stat]] = [((), root, top)]
    while waiting:
        parts, path, entry = waiting.pop()
        if entry.kind is Kind.FILE:
            selection.files[parts] = entry
        elif entry.kind is Kind.OTHER:
            # Following a symbolic link could publish something private, and skipping it unasked would lose
            # something.
            selection.unacceptable[parts] = "is a link or a device"
        else:
            taken: dict[str, str] = {}
            for listed in disk.names(path):
                inner = parts + named([listed])
                if listed == STAGING:
                    continue
                if rules.excludes(inner):
                    selection.excluded.append(inner)
                elif is_hidden(inner[-1:]) and not rules.hidden:
                    selection.hidden.append(inner)
                elif why := invalid_name_reason(inner[-1]):
                    selection.unacceptable[inner] = why
                elif (twin := taken.setdefault(collision_key(inner[-1]), inner[-1])) != inner[-1]:
                    selection.unacceptable[inner] = f"is the same as {twin} on disks that ignore case"
                elif found := disk.stat(path / listed):
                    waiting.append((inner, path / listed, found))
    return selection


def some(texts: Sequence[str], most: int, separator: str = ", ") -> str:
    return separator.join(texts[:most]) + (f" and {len(texts) - most:,} more" if texts[most:] else "")
