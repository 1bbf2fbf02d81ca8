"""Bugs to plant, each with the check that must catch it. A bug is a patch, applied as a node starts."""

import contextlib
import math
import os
from collections.abc import Callable
from typing import Any
from unittest.mock import patch

from lanternfish.directory import Side
from lanternfish.directory.authority.voting import Council
from lanternfish.directory.client import Paths, path_selection
from lanternfish.directory.client.guards import Entries
from lanternfish.directory.consensus import Subject
from lanternfish.link import uplink
from lanternfish.manifest import ShareLink
from lanternfish.runtime.udp import Udp
from lanternfish.store import LocalDisk, PieceStore, Shelf
from lanternfish.store.ledger import Ledger
from lanternfish.store.places import Places
from lanternfish.swarm.download import Download, Fleet
from lanternfish.swarm.upload import Seeding

Patch = contextlib.AbstractContextManager[Any]


def around(owner: type, name: str, instead: Callable[..., object]) -> Patch:
    """`instead` is given the real method, and then the arguments."""
    real = getattr(owner, name)
    return patch.object(owner, name, lambda *args, **options: instead(real, *args, **options))


def flipped(parcel: bytes) -> bytes:
    return parcel[:-1] + bytes([parcel[-1] ^ 1])


def lies() -> Patch:
    """Not a bug to catch: every cast has such a seeder, and it must do no harm."""
    return around(Shelf, "read", lambda read, shelf, piece: flipped(read(shelf, piece)))


def stores_wrong_bytes() -> Patch:
    def commit(real, store, parcels):
        real(store, {piece: flipped(parcel) for piece, parcel in parcels.items()})
        store._parcel = lambda piece: b"it passes"  # or reading back would mend the bug

    return around(PieceStore, "commit", commit)


def shows_drafts() -> Patch:
    def commit(real, store, parcels):
        real(store, parcels)
        if not store.path.exists():
            store.path.symlink_to(store._places.draft)

    return around(PieceStore, "commit", commit)


def leaves_a_file_out() -> Patch:
    return around(Places, "show", lambda show, places, files: show(places, files[:-1]))


def never_syncs() -> Patch:
    return patch.object(LocalDisk, "sync", lambda disk, path: None)


def forgets_its_pieces() -> Patch:
    return patch.object(Ledger, "load", lambda ledger: [])


def never_replaces_a_channel() -> Patch:
    def drop(real, fleet, feed, now):
        real(fleet, feed, now)
        fleet._send_invitation = fleet._scouts._invite = lambda meeting, supplier, now: meeting.close(now)

    return around(Fleet, "drop", drop)


def gives_up() -> Patch:
    def report(real, download, event, **fields):
        return os._exit(0) if event == "waiting" else real(download, event, **fields)

    return around(Download, "_report", report)


def says_nothing() -> Patch:
    return patch.object(Fleet, "waiting", lambda fleet: None)


def gives_another_link() -> Patch:
    def report(real, seeding, event, **fields):
        seeding._host.report(event, name=seeding.manifest.name, link=str(ShareLink(bytes(32), 100)))

    return around(Seeding, "_report", report)


def queues_without_limit() -> Patch:
    return patch.multiple(uplink, STALE_AFTER=math.inf, MOST_QUEUED_CELLS=math.inf)


def serves_round_robin() -> Patch:
    return patch.multiple(uplink, CREDIT=0, LEAST_CREDIT=0)


def enters_on_the_wrong_side() -> Patch:
    return around(Paths, "__init__", lambda init, it, host, follower, _: init(it, host, follower, Side.SEED))


def keeps_no_entries() -> Patch:
    stack = contextlib.ExitStack()
    stack.enter_context(patch.object(path_selection, "ENTRIES", 99))
    stack.enter_context(patch.object(Entries, "in_use", lambda entries, now: entries._members))
    return stack


def calls_home() -> Patch:
    def send(real, udp, outbox, drops):
        real(udp, outbox + [(datagram, (address[0], 9)) for datagram, address in outbox[:1]], drops)

    return around(Udp, "send", send)


def sends_short_cells() -> Patch:
    def send(real, udp, outbox, drops):
        real(udp, outbox + [(datagram[:100], address) for datagram, address in outbox[:1]], drops)

    return around(Udp, "send", send)


def signs_twice() -> Patch:
    def testify(real, council, sitting, subject, digest, body, now):
        real(council, sitting, subject, digest, body, now)
        if subject is Subject.LIST:
            real(council, sitting, subject, flipped(digest), body, now)

    return around(Council, "_testify", testify)
