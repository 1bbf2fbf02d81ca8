"""Signing an edition, and keeping its pointer on the ring, which anybody may do."""

from collections.abc import Callable
from pathlib import Path

from lanternfish.archive.catalogue import FILE_NAME, LARGEST_CATALOGUE, Catalogue
from lanternfish.archive.pointer import CatalogueLink, Pointer, generation_of
from lanternfish.archive.signer import Signer
from lanternfish.archive.subscriptions import Subscriptions
from lanternfish.crypto import derive
from lanternfish.directory import Side
from lanternfish.node.user import UserNode
from lanternfish.rendezvous.service import Announcer, Notice
from lanternfish.store import Shelf, StoreError

SECRET = "herald secret"


def issue(
    signer: Signer, catalogue: Catalogue, subscriptions: Subscriptions, folder: Path, unix_time: float
) -> tuple[Pointer, Shelf]:
    """The edition to share, which is the last one again if nothing has changed. Blocks."""
    document, disk = catalogue.encode(), subscriptions.disk
    if len(document) > LARGEST_CATALOGUE:
        raise StoreError(f"a catalogue may have {LARGEST_CATALOGUE >> 20} MiB at most; split this one in two")
    disk.write(folder / FILE_NAME, 0, document, len(document))
    shelf = Shelf.open(folder / FILE_NAME, disk=disk)
    last = subscriptions.get(signer.link)
    if last and last.newest.edition == shelf.manifest.link and last.newest.version >= signer.first_version:
        pointer = last.newest
    else:
        version = max(signer.first_version + int(unix_time), last.newest.version + 1 if last else 0)
        if generation_of(version) != signer.generation:
            raise StoreError("this home's key can sign no newer edition; run `lanternfish catalogue rekey`")
        pointer = signer.sign(version, shelf.manifest.link)
    subscriptions.see(pointer)
    subscriptions.hold(pointer, catalogue)
    return pointer, shelf


class Herald:
    """It announces through the seeding side's relays, and bids for its places whenever they are short."""

    def __init__(
        self, user: UserNode, pointer: Pointer, now: float, on_findable: Callable[[float], object]
    ) -> None:
        host, self._follower = user.host, user.follower
        secret = host.secret(SECRET)
        self._on_findable = on_findable
        self._findable = False
        announcer = Announcer(host, user.circuits(Side.SEED), user.follower, public=False)
        topic = CatalogueLink(pointer.key).topic
        self._notice = Notice(
            announcer, topic, derive(secret, pointer.key), True, self._on_stored, vigilant=True
        )
        self._notice.publish(pointer, now)
        self._follower.listeners.append(self._notice.review)

    def close(self, now: float) -> None:
        self._follower.listeners.remove(self._notice.review)
        self._notice.close(now)

    def _on_stored(self, now: float) -> None:
        if self._notice.is_stored and not self._findable:
            self._findable = True
            self._on_findable(now)
