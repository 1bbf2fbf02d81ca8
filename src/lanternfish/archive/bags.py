"""BagIt (RFC 8493): bags are validated before they are shared, and any download can be copied into one.

`bagit` is slow to import and most collections are not bags, so it is imported where it is needed.
Every call blocks.
"""

import contextlib
import logging
import re
import shutil
import tempfile
from collections.abc import Callable, Iterator
from dataclasses import replace
from pathlib import Path
from typing import Any

from lanternfish import system
from lanternfish.archive.dublin_core import About
from lanternfish.archive.fixity import check
from lanternfish.manifest import shown
from lanternfish.store import LOCAL, Holding, Rules, SharedPath, StoreError, below, staging_name, walk
from lanternfish.store.selection import Selection, some

DECLARATION = "bagit.txt"
INFO = "bag-info.txt"
MAX_INFO = 1 << 20  # bytes; a larger one describes nothing
CHECKSUMS = ["sha256", "sha512"]

logging.getLogger("bagit").setLevel(logging.CRITICAL)  # it would name every file, and we report its errors


def open_shared_path(path: Path, cache: Path, rules: Rules | None = None) -> SharedPath:
    """Like `SharedPath.open`, but refuses a bag that is not valid.

    Each bag is validated once. After that the shared path's own hashes guard it, so a restart is quick, and
    rot costs the damaged pieces and not the whole collection.
    """
    shared_path = SharedPath.open(path, cache, rules=rules)
    mark = cache / f"valid-bag-{staging_name(shared_path.manifest.uri)}"
    if is_bag(shared_path.path) and not mark.exists():
        validate(shared_path.path)
        require_whole(shared_path.path, shared_path.left_out)
        with contextlib.suppress(OSError):
            mark.touch()
    return shared_path


def require_whole(path: Path, selection: Selection) -> None:
    """A bag's checksums cover its whole payload, so readers must get all of it."""
    left_out = [*selection.hidden, *selection.excluded, *selection.unacceptable]
    if is_bag(path) and (needed := [shown("/".join(p)) for p in left_out if _is_of_the_bag(p[0])]):
        raise StoreError(
            f"{shown(path)} is a bag, and would not be valid without {some(needed, 3)};"
            " share it whole, with --hidden if need be, or bag it again"
        )


def _is_of_the_bag(name: str) -> bool:
    return name in ("data", DECLARATION, INFO) or name.startswith("manifest-")


def is_bag(path: Path) -> bool:
    return (path / DECLARATION).is_file()


def validate(path: Path) -> None:
    with _refusing(f"{shown(path)} is not a valid bag, and must be corrected first"):
        _read(path).validate()


def _read(path: Path) -> Any:
    """The RFC writes `%` in a name as `%25`. `bagit` does not know that, and nor do all who write bags."""
    import bagit

    bag = bagit.Bag(str(path))
    if bag.version_info >= (1, 0) and not all((path / name).exists() for name in bag.entries):
        bag.entries = {name.replace("%25", "%"): sums for name, sums in bag.entries.items()}
        bag.normalized_manifest_names = {bagit.normalize_unicode(name): name for name in bag.entries}
    return bag


def about(read: Callable[[str, int], bytes]) -> About:
    """What a collection's `bag-info.txt` says about it. `read` takes a name and a limit in bytes."""
    content = read(INFO, MAX_INFO)
    try:
        declared = re.search(rb"Encoding: *([\w-]+)", read(DECLARATION, MAX_INFO))
        text = content.decode(declared[1].decode() if declared else "utf-8", "replace")
    except (LookupError, ValueError, OSError):
        text = content.decode(errors="replace")
    lines = re.split(
        r"[\r\n]+(?![ \t\r\n])", text.removeprefix("\N{BYTE ORDER MARK}")
    )  # indented ones continue
    tags = (line.partition(":") for line in lines)
    return About.from_labels((label, " ".join(value.split())) for label, _, value in tags)


def save(holding: Holding, target: Path) -> None:
    """Copies the files into a new bag, which appears whole or not at all. A whole valid bag is copied as is.

    It changes the working folder meanwhile, as `bagit` does, so no other thread may depend on that.
    """
    if LOCAL.stat(target):
        raise StoreError(f"{shown(target)} exists already; name another place with --to")
    if target.is_relative_to(holding.path):
        raise StoreError("a bag cannot go inside its own collection; name another place with --to")
    manifest = holding.manifest
    with tempfile.TemporaryDirectory(prefix=".lanternfish-bag-", dir=system.native(target.parent)) as scratch:
        draft = Path(scratch, "bag")
        copy = replace(holding, path=draft if manifest.is_folder else below(draft, manifest.name))
        for file in holding.files:
            copy.path_of(file).parent.mkdir(parents=True, exist_ok=True)
            with contextlib.suppress(FileNotFoundError):
                shutil.copyfile(system.native(holding.path_of(file)), copy.path_of(file))
        # The bag's checksums will vouch for the copy, so it is the copy that must be right.
        if check(copy).unsound:
            raise StoreError(f"{shown(holding.path)} is damaged; mend it first with `lanternfish verify`")
        if not _is_valid_bag(draft):
            _wrap(draft, holding)
        for parts, _ in walk(LOCAL, draft):
            LOCAL.sync(draft.joinpath(*parts))
        LOCAL.rename(draft, target)
    LOCAL.sync(target.parent)


def _is_valid_bag(path: Path) -> bool:
    with contextlib.suppress(StoreError):
        if is_bag(path):
            validate(path)
            return True
    return False


def _wrap(folder: Path, holding: Holding) -> None:
    import bagit

    info = {
        "External-Identifier": str(holding.manifest.uri),
        "Internal-Sender-Identifier": holding.manifest.name,
    }
    with _refusing(f"{shown(holding.path)} has a name that a bag cannot hold"):
        bag = bagit.make_bag(str(folder), info, checksums=CHECKSUMS)
        # It declares the last draft before the RFC. What it writes meets both, unless a name has a `%`.
        # Escaped, as the RFC wants, that name would fail in every archive that validates with `bagit`.
        if not any("%" in name for name in bag.entries):
            (folder / DECLARATION).write_text(
                "BagIt-Version: 1.0\nTag-File-Character-Encoding: UTF-8\n", newline=""
            )
        bag.save()
        bagit.Bag(str(folder)).validate(completeness_only=True)


@contextlib.contextmanager
def _refusing(what: str) -> Iterator[None]:
    try:
        yield
    except OSError:
        raise
    except Exception as error:  # `bagit` trusts the text that it parses, and can stumble in any way
        details = getattr(error, "details", None)
        raise StoreError(f"{what}: {shown(details[0] if details else error)[:300]}") from None
