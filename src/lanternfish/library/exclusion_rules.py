"""Combines the exclusion rules of shared paths. Nothing here performs I/O."""

from dataclasses import dataclass
from pathlib import PurePath

from lanternfish.manifest.names import file_name_collision_key
from lanternfish.store import FileSelectionRules
from lanternfish.store.selection import ROOT_ANCHORED_PATTERN_PREFIX, PathComponents

# An outer folder, and one of its exclusion patterns that covers the whole of a path inside it.
ParentFolderExclusion = tuple[str, str]


@dataclass(frozen=True, slots=True)
class EffectiveExclusionRules(FileSelectionRules):
    """A path's own exclusion rules, combined with those of the shared folders above it and inside it.

    An exclusion protects the files that it matches, so sharing their parent folder does not publish them.
    """

    top: PathComponents = ()
    others: tuple[tuple[PathComponents, FileSelectionRules], ...] = ()
    # The outer folders' exclusions that cover this entire path, except those that the user has overridden.
    barred_by: tuple[ParentFolderExclusion, ...] = ()

    @property
    def has_patterns(self) -> bool:
        return bool(self.exclude or self.others)

    def excludes(self, parts: PathComponents) -> bool:
        whole = self.top + parts
        folded = tuple(map(file_name_collision_key, whole)) if self.others else ()
        return FileSelectionRules.excludes(self, parts) or any(
            folded[: len(top)] == top and rules.excludes(whole[len(top) :]) for top, rules in self.others
        )


def combine_rules_strictly(one: FileSelectionRules, other: FileSelectionRules) -> FileSelectionRules:
    """Combines two sets of rules so that a file is shared only if both would share it.

    `skip_bad_names` is taken from the first set, since it has nothing to do with privacy.
    """
    exclude = tuple(dict.fromkeys(filter(None, (*(one.exclude or ()), *(other.exclude or ())))))
    return FileSelectionRules(one.hidden and other.hidden, exclude or None, one.skip_bad_names)


def with_relative_exclusions(rules: FileSelectionRules, root: str) -> FileSelectionRules:
    """Adds the relative form of each exclusion that was typed as a path from outside the shared folder.

    Earlier releases silently ignored such patterns, which shells produce by Tab completion.
    """
    top, patterns = PurePath(root).parts, list(rules.exclude or ())
    for pattern in rules.exclude or ():
        parts = tuple(part for part in PurePath(pattern).parts if part != "..")
        if length := next((n for n in range(len(parts) - 1, 0, -1) if parts[:n] == top[-n:]), 0):
            patterns.append(ROOT_ANCHORED_PATTERN_PREFIX + "/".join(parts[length:]))
    return FileSelectionRules(
        rules.hidden, tuple(dict.fromkeys(patterns)) or rules.exclude, rules.skip_bad_names
    )
