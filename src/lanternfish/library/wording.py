"""Names files in what the owner of a shared path is told."""

from collections import Counter
from collections.abc import Iterable, Sequence

from lanternfish.manifest import ManifestFile, shown
from lanternfish.store import (
    SharedPath,
)
from lanternfish.store.selection import FileSelection, join_truncated

MAX_NAMES_SHOWN = 3


def hidden_files_warning(subject: str, files: Iterable[ManifestFile], selection: FileSelection) -> list[str]:
    """Warns of a link that was issued with `--hidden`, or by a release that left out less."""
    if not (hidden := sorted({*filter(None, selection.hidden_above(file.path for file in files))})):
        return []
    return [
        f"{subject} gives out hidden files: {some_names(hidden)}."
        " To end it, add an --exclude for any of them."
    ]


def describe_omissions(shared_path: SharedPath) -> list[str]:
    left_out, name = shared_path.left_out, shared_path.manifest.name
    # Only a few are named. Litter repeats its names, so a rare one is the likeliest to be a real holding.
    counts = Counter(parts[-1] for parts in left_out.hidden)
    hidden = sorted(left_out.hidden, key=lambda parts: (counts[parts[-1]], parts[-1].startswith(".")))
    kinds = {
        f"Left out of {name} as hidden or system files": hidden,
        f"Excluded from {name}": left_out.excluded,
        f"Skipped in {name}, as they cannot be shared": list(left_out.unacceptable),
    }
    return [f"{what}: {some_names(paths)}." for what, paths in kinds.items() if paths]


def some_names(paths: Sequence[tuple[str, ...]]) -> str:
    return join_truncated([shown("/".join(parts)) for parts in paths], MAX_NAMES_SHOWN)
