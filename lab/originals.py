"""Generates test collections deterministically, so that every machine can check a download's bytes."""

import filecmp
import hashlib
import shutil
from collections.abc import Iterator, Sequence
from pathlib import Path

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

SLICE = 1 << 22
FILES_IN_A_FOLDER = 500


def file_path(index: int) -> str:
    return f"box {index // FILES_IN_A_FOLDER}/pièce-{index}.bin"


def content(name: str, index: int, size: int) -> Iterator[bytes]:
    """Yields a test file's pseudorandom bytes, from an AES keystream because that is fast and repeatable."""
    key = hashlib.sha256(f"{name} {index} {size}".encode()).digest()
    stream = Cipher(algorithms.AES(key), modes.CTR(bytes(16))).encryptor()
    for at in range(0, size, SLICE):
        yield stream.update(bytes(min(SLICE, size - at)))


def write(folder: Path, sizes: Sequence[int]) -> None:
    """Writes the test collection that is named after `folder`, unless it already exists."""
    if folder.exists():
        return
    draft = folder.with_name(f"{folder.name}.draft")
    shutil.rmtree(draft, ignore_errors=True)
    for index, size in enumerate(sizes):
        path = draft / file_path(index)
        path.parent.mkdir(parents=True, exist_ok=True)
        with path.open("wb") as file:
            file.writelines(content(folder.name, index, size))
    draft.rename(folder)


def compare(original: Path, copy: Path) -> tuple[int, int]:
    """Compares every byte of a copy with its original. Returns the numbers of wrong and missing files."""
    wanted, found = _files_in(original), _files_in(copy)
    right = sum(filecmp.cmp(original / path, copy / path, shallow=False) for path in found & wanted)
    return len(found) - right, len(wanted - found)


def _files_in(folder: Path) -> set[Path]:
    return {path.relative_to(folder) for path in folder.rglob("*") if not path.is_dir()}
