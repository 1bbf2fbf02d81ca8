"""Bugs to plant, each with the check that must catch it. A bug is a patch, applied as a node starts."""

import contextlib
import math
import os
import threading
import time
from collections.abc import Callable
from typing import Any
from unittest.mock import patch

from lanternfish.archive.pointer import CatalogueUri
from lanternfish.client.edition_watch import EditionWatch
from lanternfish.client.events import ShareAnnounced
from lanternfish.client.tasks.mirror_permit import MirrorPermit
from lanternfish.client.tasks.share import SeedingTask
from lanternfish.directory import Side
from lanternfish.directory.authority.voting import Voting
from lanternfish.directory.client import PathSelector, guard_sample
from lanternfish.directory.client.guards import Guards
from lanternfish.directory.consensus import SignatureSubject
from lanternfish.library.subscriptions import SubscriptionTable
from lanternfish.link.scheduling import uplink
from lanternfish.manifest import ShareUri
from lanternfish.onion import turns
from lanternfish.relay.turns import GuardLine
from lanternfish.runtime.udp import UdpSockets
from lanternfish.store import LocalDisk, PieceStore, SharedPath
from lanternfish.store.ledger import PieceLedger
from lanternfish.store.locations import FileLocations
from lanternfish.swarm.download import ConnectionPool, Download

Patch = contextlib.AbstractContextManager[Any]


def around(owner: type, name: str, instead: Callable[..., object]) -> Patch:
    """`instead` is given the real method, and then the arguments."""
    real = getattr(owner, name)
    return patch.object(owner, name, lambda *args, **options: instead(real, *args, **options))


def together(*patches: Patch) -> Patch:
    stack = contextlib.ExitStack()
    for one in patches:
        stack.enter_context(one)
    return stack


def flipped(parcel: bytes) -> bytes:
    return parcel[:-1] + bytes([parcel[-1] ^ 1])


def lies() -> Patch:
    """Not a bug to catch: every cast has such a seeder, and it must do no harm."""
    return around(
        SharedPath, "read_piece", lambda read, shared_path, piece: flipped(read(shared_path, piece))
    )


def withholds() -> Patch:
    """Not a bug to catch either: this seeder offers every piece, and never sends one."""
    return patch.object(SharedPath, "read_piece", lambda shared_path, piece: threading.Event().wait())


def stores_wrong_bytes() -> Patch:
    def commit(real, store, parcels):
        real(store, {piece: flipped(parcel) for piece, parcel in parcels.items()})
        patch.object(store, "_read", lambda piece: b"it passes").start()  # or reading back would mend the bug

    return around(PieceStore, "write_pieces", commit)


def shows_drafts() -> Patch:
    def commit(real, store, parcels):
        real(store, parcels)
        if not store.path.exists():
            store.path.symlink_to(store._locations.draft)

    return around(PieceStore, "write_pieces", commit)


def leaves_a_file_out() -> Patch:
    return around(FileLocations, "move_to_final_paths", lambda show, places, files: show(places, files[:-1]))


def never_syncs() -> Patch:
    return patch.object(LocalDisk, "sync", lambda disk, path: None)


def forgets_its_pieces() -> Patch:
    return patch.object(PieceLedger, "load_piece_numbers", lambda ledger: [])


def never_replaces_a_connection() -> Patch:
    def drop(real, pool, connection, now):
        real(pool, connection, now)
        pool.dialler._invite = lambda peers, is_trial, now: False

    return around(ConnectionPool, "drop_connection", drop)


def gives_up() -> Patch:
    def report(real, download, event, **fields):
        return os._exit(0) if event == "waiting" else real(download, event, **fields)

    return around(Download, "_report", report)


def says_nothing() -> Patch:
    return patch.object(ConnectionPool, "wait_reason", lambda pool: None)


def gives_another_link() -> Patch:
    def emit(real, task, event):
        wrong = str(ShareUri(bytes(32), 100))
        real(task, ShareAnnounced(event.name, wrong) if isinstance(event, ShareAnnounced) else event)

    return around(SeedingTask, "emit_event", emit)


def queues_without_limit() -> Patch:
    return patch.multiple(uplink, MAX_QUEUE_DELAY_S=math.inf, MAX_QUEUED_CELLS=math.inf)


def serves_round_robin() -> Patch:
    return patch.multiple(uplink, MAX_CREDIT_CELLS=0, BUSY_NOISE=0)


def enters_on_the_wrong_side() -> Patch:
    return around(
        PathSelector,
        "__init__",
        lambda init, it, host, directory_client, _: init(it, host, directory_client, Side.SEED),
    )


def keeps_no_guards() -> Patch:
    def in_use(guards, now, barred=()):
        return [relay for relay in guards._members if relay.id not in barred]

    return together(
        patch.object(guard_sample, "GUARD_SAMPLE_SIZE", 99), patch.object(Guards, "in_use", in_use)
    )


def calls_home() -> Patch:
    def send(real, udp, outbox, drops):
        real(udp, outbox + [(datagram, (address[0], 9)) for datagram, address in outbox[:1]], drops)

    return around(UdpSockets, "send", send)


def sends_short_cells() -> Patch:
    def send(real, udp, outbox, drops):
        real(udp, outbox + [(datagram[:100], address) for datagram, address in outbox[:1]], drops)

    return around(UdpSockets, "send", send)


def signs_twice() -> Patch:
    def testify(real, voting, voting_round, subject, digest, body, now):
        real(voting, voting_round, subject, digest, body, now)
        if subject is SignatureSubject.LIST:
            real(voting, voting_round, subject, flipped(digest), body, now)

    return around(Voting, "_sign_and_broadcast", testify)


def believes_any_edition() -> Patch:
    """Only followers have this bug. A publisher that forgot its last edition could sign its version twice."""

    def store(real, table, draft, pointer, *rest, **options):
        followed = draft.catalogues.get(link := str(CatalogueUri(pointer.key)))
        if not draft.published_edition and followed and (followed.version or 0) > pointer.version:
            del draft.catalogues[link]
        real(table, draft, pointer, *rest, **options)

    return around(SubscriptionTable, "store_if_newer_in_transaction", store)


def serves_without_asking() -> Patch:
    """Mirrors and gateways go on with the edition that they have, until another has arrived."""
    return together(
        patch.object(MirrorPermit, "darkness", None),
        patch.object(EditionWatch, "why_dark", lambda *_: None),
    )


def holds_everybody_in_line() -> Patch:
    """Guards call nobody in the first minutes, and readers wait for them whatever they fetch or hear."""

    def count_places(real, line, now):
        real(line, now)
        line._free *= time.monotonic() > began + 150

    def await_call(real, ticket, now):
        was_in_line = ticket.is_in_line
        real(ticket, now)
        ticket.is_in_line |= was_in_line

    began = time.monotonic()
    return together(
        around(GuardLine, "_count_places", count_places),
        around(turns.Ticket, "_await_call", await_call),
        patch.object(turns, "ALLOWANCE_PARCELS", 0),
    )
