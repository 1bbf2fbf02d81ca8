"""Supports BagIt (RFC 8493): validates a bag before it is shared, and exports a download as a bag.

The `bagit` library is slow to import and most collections are not bags, so it is imported only where it is
needed. Every function here blocks.
"""

import bisect
import codecs
import contextlib
import logging
import os
import re
import shutil
import tempfile
from collections.abc import Callable, Iterator
from dataclasses import replace
from pathlib import Path
from typing import Any

from lanternfish import system
from lanternfish.archive.dublin_core import DublinCore
from lanternfish.archive.fixity import check_fixity
from lanternfish.manifest import shown
from lanternfish.store import (
    LOCAL_DISK,
    FileSelectionRules,
    LocalCollection,
    SharedPath,
    StoreError,
    join_manifest_path,
    staging_folder_name,
    walk_folder_tree,
)
from lanternfish.store.selection import FileSelection, join_truncated

BAGIT_DECLARATION_FILE = "bagit.txt"
BAG_INFO_FILE = "bag-info.txt"
MAX_BAG_INFO_BYTES = 1 << 20  # A `bag-info.txt` larger than this many bytes describes nothing.
MAX_TAG_FILE_BYTES = 4 << 20  # A bag with a larger `bag-info.txt` is refused.
MAX_DECLARATION_BYTES = 64 << 10  # A bag with a larger `bagit.txt` is refused. A proper one has two lines.
# The `bagit` library holds a bag's lists in memory, and its time grows with the square of a line's length. So
# a bag is refused if a list has a longer line than this, or is far longer than the bag's own files explain.
MAX_BAG_LINE_CHARACTERS = 8192
MAX_SPARE_BAG_LINES = 1000
MAX_CHECKSUM_CHARACTERS = 256  # What a line may hold besides a file's name, on average.
# The names that Python gives to character sets. Its other codecs unpack or convert, at any cost.
_CHARACTER_SETS = re.compile(
    r"utf-(8|16|32)(-\w+)?|ascii|latin-1|(iso8859-|cp|koi8-|kz|tis-|mac-|euc_|gb|iso2022_)\w+|(big5|shift_jis)\w*"
)
BAG_CHECKSUM_ALGORITHMS = ["sha256", "sha512"]

# The `bagit` library would log the name of every file. Its errors are reported through exceptions instead.
logging.getLogger("bagit").setLevel(logging.CRITICAL)


def open_shared_path_validating_bag(
    path: Path, cache: Path, rules: FileSelectionRules | None = None, *, is_provisional: bool = False
) -> SharedPath:
    """Like `SharedPath.open`, but raises StoreError if the path is a BagIt bag that is not valid.

    Each bag is validated only once. After that the collection's own piece hashes protect it, so a restart is
    quick, and corruption takes only the damaged pieces offline rather than the whole collection.
    """
    shared_path = SharedPath.open(path, cache, rules=rules, is_provisional=True)
    mark = cache / f"valid-bag-{staging_folder_name(shared_path.manifest.uri)}"
    if is_bag(shared_path.path) and not mark.exists():
        validate_bag(shared_path.path)
        require_complete_bag(shared_path.path, shared_path.left_out)
        if not any(file.path[0] == "data" for file in shared_path.manifest.files):
            raise StoreError(
                f"{shown(path)} is a bag with no payload, and would not be valid without its empty `data`"
                " folder, which cannot be shared; make a new bag with some files"
            )
        with contextlib.suppress(OSError):
            mark.touch()
    if not is_provisional:
        shared_path.save_hashes()
    return shared_path


def require_complete_bag(path: Path, selection: FileSelection) -> None:
    """Refuses to share a bag with files left out, since downloaders would receive an invalid bag."""
    left_out = [*selection.hidden, *selection.excluded, *selection.staging, *selection.unacceptable]
    if not (left_out and is_bag(path)):
        return
    with _as_invalid_bag(path):
        _check_tag_files(path)
    tag_manifests = (one for one in _lists(path, "tagmanifest") if (one.name,) not in left_out)
    lines = (line for one in tag_manifests for line in one.read_text("utf-8", "replace").splitlines())
    tag_files = sorted(name.lstrip("*") + "/" for line in lines for name in line.split(None, 1)[1:])

    def holds_tag_file(parts: tuple[str, ...]) -> bool:
        at = bisect.bisect_left(tag_files, prefix := "/".join(parts) + "/")
        return at < len(tag_files) and tag_files[at].startswith(prefix)

    if needed := [
        shown("/".join(parts)) for parts in left_out if _is_of_the_bag(parts[0]) or holds_tag_file(parts)
    ]:
        raise StoreError(
            f"{shown(path)} is a bag, and would not be valid without {join_truncated(needed, 3)}, which"
            " would be left out; share the whole bag, with --hidden if necessary, or make a new bag without"
            " those files"
        )


def _is_of_the_bag(name: str) -> bool:
    return name in ("data", BAGIT_DECLARATION_FILE, BAG_INFO_FILE) or name.startswith("manifest-")


def is_bag(path: Path) -> bool:
    return (path / BAGIT_DECLARATION_FILE).is_file()


def validate_bag(path: Path) -> None:
    with _as_invalid_bag(path):
        _check_tag_files(path)
        _read(path).validate()


def _as_invalid_bag(path: Path) -> contextlib.AbstractContextManager[None]:
    return _as_store_error(f"{shown(path)} is not a valid bag, and must be corrected first")


def _check_tag_files(path: Path) -> None:
    """Raises ValueError unless the files that describe a bag can be parsed in modest time and memory."""
    for file in (path / name for name in (BAGIT_DECLARATION_FILE, BAG_INFO_FILE, "package-info.txt")):
        most_bytes = MAX_DECLARATION_BYTES if file.name == BAGIT_DECLARATION_FILE else MAX_TAG_FILE_BYTES
        if file.is_file() and file.stat().st_size > most_bytes:
            raise ValueError(f"{file.name} is larger than {most_bytes:,} bytes")
    encoding = _declared_encoding((path / BAGIT_DECLARATION_FILE).read_bytes())
    lengths = [len("/".join(parts)) for parts, _ in walk_folder_tree(LOCAL_DISK, path)]
    most_lines = len(lengths) + MAX_SPARE_BAG_LINES
    listed: set[str] = set()  # The library keeps the names from all the lists in one table.
    for file in [*_lists(path, "manifest"), *_lists(path, "tagmanifest"), *path.glob("fetch.txt")]:
        room = 3 * sum(lengths) + most_lines * MAX_CHECKSUM_CHARACTERS  # Escaping may triple a name.
        number, has_urls = 0, file.name == "fetch.txt"
        for line in _lines(file, encoding):
            name = "".join(line.split(None, 2 if has_urls else 1)[-1:]).strip().lstrip("*")
            listed.add(name)
            number += bool(name)  # Some tools leave a blank line after each entry.
            # A signed URL can be long, and the library keeps none in memory.
            room -= len(name if has_urls and name else line)
            if len(line) > MAX_BAG_LINE_CHARACTERS or room < 0 or max(number, len(listed) // 2) > most_lines:
                raise ValueError(f"{file.name} lists far more than the bag holds")
            if os.path.normpath(name).split(os.sep)[0] == os.pardir:
                raise ValueError(f"{file.name} names a file outside the bag")


def _lists(path: Path, kind: str) -> list[Path]:
    import bagit

    files = (path / f"{kind}-{algorithm}.txt" for algorithm in sorted(bagit.CHECKSUM_ALGOS))
    return [file for file in files if file.is_file()]


def _lines(file: Path, encoding: str) -> Iterator[str]:
    """Yields a file's lines, split as the `bagit` library splits them, without holding a very long one."""
    with open(file, encoding=encoding) as text:
        while line := text.readline(MAX_BAG_LINE_CHARACTERS + 1):
            yield from line.splitlines(keepends=True) if len(line) <= MAX_BAG_LINE_CHARACTERS else [line]


def _declared_encoding(declaration: bytes) -> str:
    """Returns the character set of a bag's tag files. Raises ValueError unless it declares exactly one."""
    lines = declaration.decode("utf-8-sig", "replace").splitlines()
    tags = [line.partition(":") for line in lines if line.strip()]
    declared = [value.strip() for tag, _, value in tags if tag.strip() == "Tag-File-Character-Encoding"]
    # An indented line would continue the value before it.
    if len(declared) == 1 and not any(tag[:1].isspace() for tag, _, _ in tags):
        with contextlib.suppress(LookupError, ValueError):
            if _CHARACTER_SETS.fullmatch(name := codecs.lookup(declared[0]).name):
                return name
    raise ValueError(f"{BAGIT_DECLARATION_FILE} must name one character set as Tag-File-Character-Encoding")


def _read(path: Path) -> Any:
    """Opens a bag, accepting both escaped and unescaped percent signs in file names.

    RFC 8493 writes `%` in a name as `%25`, but neither the `bagit` library nor some other bag writers do.
    A name that this system forbids is looked for under its substitute.
    """
    import bagit

    def on_disk(name: str) -> str:
        stored = os.sep.join(map(system.to_disk_file_name, name.split(os.sep)))
        # A bag that was made on this system lists the substitutes themselves.
        return stored if stored != name and (path / stored).exists() else name

    bag = bagit.Bag(str(path))
    if bag.version_info >= (1, 0) and not all((path / on_disk(name)).exists() for name in bag.entries):
        bag.entries = {name.replace("%25", "%"): sums for name, sums in bag.entries.items()}
    entries = {on_disk(name): sums for name, sums in bag.entries.items()}
    if len(entries) < len(bag.entries):
        raise ValueError("it lists one file under two names")
    bag.entries = entries
    bag.normalized_manifest_names = {bagit.normalize_unicode(name): name for name in entries}
    return bag


def read_bag_metadata(read: Callable[[str, int], bytes]) -> DublinCore:
    """Returns the Dublin Core metadata in a collection's `bag-info.txt`.

    `read` takes a file name and a size limit in bytes, and returns the file's content.
    """
    content = read(BAG_INFO_FILE, MAX_BAG_INFO_BYTES)
    try:
        text = content.decode(_declared_encoding(read(BAGIT_DECLARATION_FILE, MAX_BAG_INFO_BYTES)), "replace")
    except (ValueError, OSError):
        text = content.decode(errors="replace")
    # An indented line continues the previous tag. The pattern matches one character, because one that matched
    # a run of line breaks would take time that grows with the square of the run's length.
    lines = re.split(r"[\r\n](?![ \t\r\n])", text.removeprefix("\N{BYTE ORDER MARK}"))
    tags = (line.partition(":") for line in lines)
    return DublinCore.from_labels((label, " ".join(value.split())) for label, _, value in tags)


def export_as_bag(collection: LocalCollection, target: Path) -> None:
    """Copies a collection into a new BagIt bag, which appears at `target` atomically.

    A collection that is already a complete, valid bag is copied unchanged. The `bagit` library changes the
    process's working directory during this call, so no other thread may depend on the working directory.
    """
    if LOCAL_DISK.stat(target):
        raise StoreError(
            f"cannot create the bag, because {shown(target)} exists already; name another place with --to"
        )
    if target.is_relative_to(collection.path):
        raise StoreError("a bag cannot go inside its own collection; name another place with --to")
    manifest = collection.manifest
    with tempfile.TemporaryDirectory(
        prefix=".lanternfish-bag-", dir=system.to_long_path_form(target.parent)
    ) as scratch:
        draft = Path(scratch, "bag")
        copy = replace(
            collection, path=draft if manifest.is_folder else join_manifest_path(draft, manifest.name)
        )
        for file in collection.files:
            copy.path_of(file).parent.mkdir(parents=True, exist_ok=True)
            with contextlib.suppress(FileNotFoundError):
                shutil.copyfile(system.to_long_path_form(collection.path_of(file)), copy.path_of(file))
        # Verify the copy rather than the original, because the bag's checksums will be computed from the
        # copy.
        if differing := check_fixity(copy).damaged_or_missing_files:
            names = [shown("/".join(manifest.files[file].path) or manifest.name) for file in differing]
            raise StoreError(
                f"{shown(collection.path)} differs from its link in {join_truncated(names, 3)}, so no bag was"
                " made; if it is damaged, repair it with `lanternfish verify`, and if you have edited it,"
                " download the link to another folder and bag that"
            )
        if not _is_valid_bag(draft):
            _wrap(draft, collection)
        for parts, _ in walk_folder_tree(LOCAL_DISK, draft):
            LOCAL_DISK.sync(draft.joinpath(*parts))
        LOCAL_DISK.rename(draft, target)
    LOCAL_DISK.sync(target.parent)


def _is_valid_bag(path: Path) -> bool:
    with contextlib.suppress(StoreError):
        if is_bag(path):
            validate_bag(path)
            return True
    return False


def _wrap(folder: Path, collection: LocalCollection) -> None:
    import bagit

    info = {
        "External-Identifier": str(collection.manifest.uri),
        "Internal-Sender-Identifier": collection.manifest.name,
    }
    with _as_store_error(f"{shown(collection.path)} has a name that a bag cannot hold"):
        bag = bagit.make_bag(str(folder), info, checksums=BAG_CHECKSUM_ALGORITHMS)
        # The `bagit` library declares version 0.97, the last draft before the RFC. Its output also meets
        # version 1.0 unless a file name contains `%`. Escaping such a name as the RFC requires would make the
        # bag fail in every archive that validates with `bagit`, so those bags stay at 0.97.
        if not any("%" in name for name in bag.entries):
            (folder / BAGIT_DECLARATION_FILE).write_text(
                "BagIt-Version: 1.0\nTag-File-Character-Encoding: UTF-8\n", newline=""
            )
        bag.save()
        bagit.Bag(str(folder)).validate(completeness_only=True)


@contextlib.contextmanager
def _as_store_error(what: str) -> Iterator[None]:
    """Converts errors from the `bagit` library into a StoreError whose message begins with `what`."""
    try:
        yield
    except OSError:
        raise
    # The `bagit` library does not validate the text that it parses, and can raise any exception.
    except Exception as error:
        details = getattr(error, "details", None)
        raise StoreError(f"{what}: {shown(details[0] if details else error)[:300]}") from None
