"""Signs an edition of a catalogue, and serves its one file from memory."""

from collections.abc import Collection

from lanternfish.archive.catalogue import CATALOGUE_FILE_NAME, MAX_CATALOGUE_BYTES
from lanternfish.archive.companions import Part, PartsSource
from lanternfish.archive.pointer import SignedEditionPointer, key_generation_of_version
from lanternfish.archive.signer import CatalogueSigner
from lanternfish.manifest import ShareUri
from lanternfish.store import StoreError


class InMemoryEditionSource(PartsSource):
    """Serves a catalogue edition to downloaders from memory, so that disk damage cannot take it offline."""

    def __init__(self, document: bytes, name: str = CATALOGUE_FILE_NAME) -> None:
        super().__init__(name, {name: Part.in_memory(document)}, is_folder=False)
        self.document = document


def sign_edition(
    signer: CatalogueSigner,
    document: bytes,
    last: SignedEditionPointer | None,
    unix_time: float,
    *,
    only_adds: bool = False,
    changed: Collection[str] = (),
) -> SignedEditionPointer:
    """Signs and returns a pointer to this edition, or returns `last` if the edition is unchanged.

    `only_adds` says that it lists, unchanged, everything in the edition that `last` names. Mirrors then go
    on serving while they fetch it. Otherwise `changed` may have all the links of which that is not true.
    """
    if len(document) > MAX_CATALOGUE_BYTES:
        raise StoreError(
            f"a catalogue may have {MAX_CATALOGUE_BYTES >> 20} MiB at most; split this one in two"
        )
    edition = InMemoryEditionSource(document).manifest.uri
    # Two computers that rekey in one minute get one generation, and neither key then revokes the other.
    is_same_generation = last and key_generation_of_version(last.version) == signer.generation
    if last and is_same_generation and not last.has_key_certificate(signer.deed):
        raise StoreError(
            "the signing key on this computer does not replace the one that signed the last edition; run"
            " `lanternfish catalogue rekey` again"
        )
    if last and last.edition == edition and last.version >= signer.lowest_edition_version:
        return last
    version = max(signer.lowest_edition_version + int(unix_time), last.version + 1 if last else 0)
    if key_generation_of_version(version) != signer.generation:
        raise StoreError(
            "the signing key on this computer cannot sign a newer edition of the catalogue; replace it"
            " by running `lanternfish catalogue rekey`"
        )
    # Mirrors may hold a thief's edition, which a new key must take down.
    if not (last and is_same_generation and (only_adds or changed)):
        return signer.sign_pointer(version, edition)
    if only_adds:
        return signer.sign_pointer(version, edition, last.last_change, last.changed)
    return signer.sign_pointer(version, edition, version, last.changes_after(map(ShareUri.parse, changed)))
