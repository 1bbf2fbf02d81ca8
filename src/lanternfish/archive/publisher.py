"""Signs an edition of a catalogue. Every call blocks."""

from pathlib import Path

from lanternfish.archive.catalogue import FILE_NAME, MAX_CATALOGUE
from lanternfish.archive.pointer import Pointer, generation_of
from lanternfish.archive.signer import Signer
from lanternfish.store import LOCAL, Disk, SharedPath, StoreError
from lanternfish.store.source import read_or_nothing


def issue(
    signer: Signer, document: bytes, last: Pointer | None, folder: Path, unix_time: float, disk: Disk = LOCAL
) -> tuple[Pointer, SharedPath]:
    """The pointer and the file to share. The pointer is the `last` one again if nothing has changed."""
    if len(document) > MAX_CATALOGUE:
        raise StoreError(f"a catalogue may have {MAX_CATALOGUE >> 20} MiB at most; split this one in two")
    shared_path = write_document(document, folder, disk)
    if last and last.edition == shared_path.manifest.uri and last.version >= signer.first_version:
        return last, shared_path
    version = max(signer.first_version + int(unix_time), last.version + 1 if last else 0)
    if generation_of(version) != signer.generation:
        raise StoreError("this home's key can sign no newer edition; run `lanternfish catalogue rekey`")
    return signer.sign(version, shared_path.manifest.uri), shared_path


def write_document(document: bytes, folder: Path, disk: Disk = LOCAL) -> SharedPath:
    """Puts an edition in a folder, unless it is there already, and opens it to be shared."""
    if not disk.stat(folder):
        disk.make_folder(folder)
    if read_or_nothing(disk, folder / FILE_NAME, 0, len(document) + 1) != document:
        disk.write(folder / FILE_NAME, 0, document, len(document))
    return SharedPath.open(folder / FILE_NAME, disk=disk)
