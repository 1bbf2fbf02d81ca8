"""Looks up and announces a catalogue's pointer, the signed record that names its newest edition.

The catalogue's publisher and any of its mirrors may announce the pointer on the ring.
"""

from collections.abc import Callable
from typing import NamedTuple

from lanternfish.archive.pointer import EDITION_VERSION_BYTES, CatalogueUri, SignedEditionPointer
from lanternfish.crypto import derive_key
from lanternfish.directory import Side
from lanternfish.node.user import UserNode
from lanternfish.rendezvous.client import DescriptorLookup
from lanternfish.rendezvous.service import Announcer, PublishedDescriptor

# The name under which the secret is stored. Existing homes depend on this exact string.
ANNOUNCER_SECRET_NAME = "herald secret"

# After the first ring relay has answered a lookup for a pointer, the other relays are given this long to
# answer too, because the first may be out of date or dishonest.
POINTER_LOOKUP_GRACE_S = 4.0


class _FoundPointer(NamedTuple):
    """A lookup reports only the latest version under each key, so every pointer is given a key of its own."""

    key: bytes
    version: int
    pointer: SignedEditionPointer

    def encode(self) -> bytes:
        return self.pointer.encode()


def look_up_catalogue_pointer(
    user: UserNode, uri: CatalogueUri, side: Side, on_pointer: Callable[[SignedEditionPointer, float], None]
) -> DescriptorLookup[_FoundPointer]:
    """Reports each of a catalogue's pointers that is on the ring, in no particular order."""

    def decode(record: bytes) -> _FoundPointer:
        pointer = SignedEditionPointer.decode(uri, record)
        return _FoundPointer(pointer.version.to_bytes(EDITION_VERSION_BYTES), pointer.version, pointer)

    lookup = DescriptorLookup(
        user.host,
        user.circuit_manager(side),
        user.directory_client,
        uri.announcement_uri,
        user.host.now,
        decode,
        lambda found, now: on_pointer(found.pointer, now),
    )
    lookup.require_whole_answer(user.host.now)
    return lookup


class CataloguePointerAnnouncer:
    """Keeps a catalogue's pointer announced on the ring, bidding with proofs of work if slots are scarce.

    The announcements go through guards on the seeding side. A node has two slots for each catalogue: one for
    the edition that it serves, and one for a newer edition that it has only heard of (`is_hearsay`).
    """

    def __init__(
        self,
        user: UserNode,
        pointer: SignedEditionPointer,
        now: float,
        on_findable: Callable[[float], object],
        *,
        is_hearsay: bool = False,
    ) -> None:
        self.findable = False
        self._directory_client = user.directory_client
        self._on_findable = on_findable
        announcer = Announcer(user.host, user.circuit_manager(Side.SEED), user.directory_client, public=False)
        slot = pointer.key + b"hearsay" * is_hearsay
        secret = derive_key(user.host.persistent_secret(ANNOUNCER_SECRET_NAME), slot)
        topic = CatalogueUri(pointer.key).announcement_uri
        self._published = PublishedDescriptor(
            announcer, topic, secret, True, self._on_stored, bids_without_alarm=True
        )
        self._published.publish(pointer, now)
        self._directory_client.listeners.append(self._published.reassign_ring_relays)

    def close(self, now: float) -> None:
        self._directory_client.listeners.remove(self._published.reassign_ring_relays)
        self._published.close(now)

    def _on_stored(self, now: float) -> None:
        if self._published.is_stored and not self.findable:
            self.findable = True
            self._on_findable(now)
