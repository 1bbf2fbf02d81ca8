"""Signing an edition, and keeping its pointer on the ring, which anybody may do."""

from collections.abc import Callable
from pathlib import Path

from lanternfish.archive.catalogue import FILE_NAME, MAX_CATALOGUE, Catalogue
from lanternfish.archive.pointer import CatalogueUri, Pointer, generation_of
from lanternfish.archive.signer import Signer
from lanternfish.archive.subscriptions import Subscriptions
from lanternfish.crypto import derive
from lanternfish.directory import Side
from lanternfish.node.user import UserNode
from lanternfish.rendezvous.service import Announcer, PublishedDescriptor
from lanternfish.store import SharedPath, StoreError

SECRET = "herald secret"


def issue(
    signer: Signer, catalogue: Catalogue, subscriptions: Subscriptions, folder: Path, unix_time: float
) -> tuple[Pointer, SharedPath]:
    """The edition to share, which is the last one again if nothing has changed. Blocks."""
    document, disk = catalogue.encode(), subscriptions.disk
    if len(document) > MAX_CATALOGUE:
        raise StoreError(f"a catalogue may have {MAX_CATALOGUE >> 20} MiB at most; split this one in two")
    disk.write(folder / FILE_NAME, 0, document, len(document))
    shared_path = SharedPath.open(folder / FILE_NAME, disk=disk)
    last = subscriptions.get(signer.uri)
    if (
        last
        and last.newest.edition == shared_path.manifest.uri
        and last.newest.version >= signer.first_version
    ):
        pointer = last.newest
    else:
        version = max(signer.first_version + int(unix_time), last.newest.version + 1 if last else 0)
        if generation_of(version) != signer.generation:
            raise StoreError("this home's key can sign no newer edition; run `lanternfish catalogue rekey`")
        pointer = signer.sign(version, shared_path.manifest.uri)
    subscriptions.see(pointer)
    subscriptions.hold(pointer, catalogue)
    return pointer, shared_path


class CataloguePublisher:
    """Announces a pointer through the seeding side's relays, and bids whenever slots are scarce."""

    def __init__(
        self, user: UserNode, pointer: Pointer, now: float, on_findable: Callable[[float], object]
    ) -> None:
        host, self._directory_client = user.host, user.directory_client
        secret = host.secret(SECRET)
        self._on_findable = on_findable
        self._findable = False
        announcer = Announcer(host, user.circuits(Side.SEED), user.directory_client, public=False)
        topic = CatalogueUri(pointer.key).topic
        self._published = PublishedDescriptor(
            announcer, topic, derive(secret, pointer.key), True, self._on_stored, vigilant=True
        )
        self._published.publish(pointer, now)
        self._directory_client.listeners.append(self._published.review)

    def close(self, now: float) -> None:
        self._directory_client.listeners.remove(self._published.review)
        self._published.close(now)

    def _on_stored(self, now: float) -> None:
        if self._published.is_stored and not self._findable:
            self._findable = True
            self._on_findable(now)
