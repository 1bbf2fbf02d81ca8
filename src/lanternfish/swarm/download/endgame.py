"""Spare requests, for when waiting for repairs would cost more: at a download's end, and when a player waits.

A lost chunk is repaired a round trip later, and a parcel of 238 chunks usually needs three such rounds. With
enough parity chunks on the way it needs none. journal/start.md has the measurements.
"""

import math
from collections.abc import Iterator
from statistics import fmean

from lanternfish.swarm import bits
from lanternfish.swarm.download.connection import FIRST_FLIGHT, DownloadConnection
from lanternfish.swarm.download.partial_piece import PartialPiece
from lanternfish.swarm.download.request_table import RequestTable
from lanternfish.swarm.messages import Up

# Spare chunks cover the expected losses and this many standard deviations more.
MARGIN = 3
MIN_LOSS, MAX_LOSS = 0.05, 0.5
UNKNOWN_LOSS = 0.2  # is assumed until a connection has delivered `TELLING_CHUNKS`
TELLING_CHUNKS = 24
MIN_SHARE = 2  # chunks, for one connection

# Open parcels are insured once all that they lack would arrive within this many round trips.
LAST_ROUND_TRIPS = 1.3

# When what is missing would take all connections together this long, only the fastest few are relied on.
LAST_GASP = 0.15
LAST_GASP_CHUNKS = 4
LAST_GASP_CONNECTIONS = 3

# A new connection's rate is a guess, so it takes work only from one that has this part of that rate. If it
# took none, it could never prove itself while a liar held all that is left.
STALLED = 0.125

RUSH_PARCELS = 3  # of those that a player waits for. A browser wants about this many before it plays
RUSH_IF_LATER_THAN = 1.5  # round trips. A request that is so far back in its seeder's queue is made afresh
RUSH_TAIL = 16  # chunks. An awaited parcel that lacks no more gets a last gasp of its own


def end_game(table: RequestTable, connections: list[DownloadConnection], copies: bool, now: float) -> None:
    """Rebalances the work once every parcel has been started, so that the last chunk arrives soonest.

    `connections` has the fastest first. `copies` says whether relays have room for many spare chunks.
    """
    for connection in connections:
        # Only a seeder without the code need spend its idle time on copies.
        if copies and not (connection.has_parity or connection.hurried or table.with_free):
            connection.hurried = True
            connection.tell(Up.ENDGAME, now)
        slowest = max(connections, key=DownloadConnection.finish_time)
        if connection.is_proven or STALLED * connection.rate > slowest.rate:
            _help(table, connection, slowest, now)
    lacking = sum(partial_piece.lacking for partial_piece in table.open.values())
    in_a_round_trip = sum(connection.rate * connection.receiver.rtt for connection in connections)
    if lacking <= LAST_GASP_CHUNKS + LAST_GASP * sum(connection.rate for connection in connections):
        for partial_piece in table.open.values():
            _last_gasp(table, connections, partial_piece, now)
    elif copies and lacking <= LAST_ROUND_TRIPS * in_a_round_trip:
        for partial_piece in table.open.values():
            _insure(table, connections, partial_piece, now)


def rush(table: RequestTable, connections: list[DownloadConnection], awaited: list[int], now: float) -> None:
    """Spreads a player's next parcels over all connections, ahead of their other work, and insures them."""
    if table.throttle.rate is not None:
        return  # the spare chunks would use up what the limit allows
    awaited = awaited[:RUSH_PARCELS]
    for number in awaited:
        holders = [connection for connection in connections if connection.peer.has >> number & 1]
        rushed = table.open[number].rushed if number in table.open else []
        newcomers = [connection for connection in holders if connection not in rushed]
        for connection in newcomers:
            if connection.due_at.get(number, 0) > now + RUSH_IF_LATER_THAN * connection.receiver.rtt:
                table.take_back(connection, number, connection.asked[number])
        if holders and table.picker.unstarted >> number & 1 and table.has_room:
            table.start(number)
        partial_piece = table.open.get(number)
        if partial_piece is None or partial_piece.tainted:
            continue
        if partial_piece.lacking <= RUSH_TAIL:
            _last_gasp(table, connections, partial_piece, now)
        elif newcomers:
            _spread(table, newcomers, partial_piece, awaited, now)


def _spread(
    table: RequestTable,
    connections: list[DownloadConnection],
    partial_piece: PartialPiece,
    awaited: list[int],
    now: float,
) -> None:
    """Gives each connection its share of a parcel, and parity for that share, at the head of its queue."""
    number = partial_piece.number
    spare_fraction = _needed(partial_piece, connections) / partial_piece.lacking - 1
    shares = dict(_shares(connections, partial_piece.free.bit_count()))
    partial_piece.rushed += connections
    for connection in connections:
        count = shares.get(connection, 0)
        if not connection.is_proven:  # The rest is left for the connections that are about to open.
            count = min(count, FIRST_FLIGHT - connection.asked.get(number, 0).bit_count())
        if count > 0:
            _make_way(table, connection, awaited)
            table.ask(connection, partial_piece, bits.head(partial_piece.free, count), now)
        # Parity that is asked for behind a long queue would come later than the repairs.
        if number in connection.asked and (count > 0 or not connection.is_proven):
            _ask_for_parity(
                table, connection, partial_piece, spare_fraction * connection.asked[number].bit_count(), now
            )
            connection.urgent = True


def _insure(
    table: RequestTable, connections: list[DownloadConnection], partial_piece: PartialPiece, now: float
) -> None:
    """Asks for so many parity chunks that the parcel should be complete without any repair."""
    number = partial_piece.number
    holders = [each for each in connections if each.peer.has >> number & 1 and each.is_proven]
    if holders and not partial_piece.tainted:
        coming = sum(connection.asked.get(number, 0).bit_count() for connection in connections)
        short = _needed(partial_piece, holders) - coming - partial_piece.free.bit_count()
        for connection, count in _shares([each for each in holders if each.has_parity], short):
            _ask_for_parity(table, connection, partial_piece, count, now)


def _last_gasp(
    table: RequestTable, connections: list[DownloadConnection], partial_piece: PartialPiece, now: float
) -> None:
    """Asks so that any two of the fastest few connections complete the parcel, in case the others fail."""
    number = partial_piece.number
    holders = [each for each in connections if each.peer.has >> number & 1][:LAST_GASP_CONNECTIONS]
    for connection in [] if partial_piece.tainted else holders:
        asked = connection.asked.get(number, 0)
        if connection.has_parity:
            part = _needed(partial_piece, holders) / min(2, len(holders))
            _ask_for_parity(table, connection, partial_piece, part - asked.bit_count(), now)
        elif copies := partial_piece.missing & ~asked:
            table.ask(connection, partial_piece, copies, now)


def _needed(partial_piece: PartialPiece, connections: list[DownloadConnection]) -> int:
    """How many chunks these connections must send, for enough of them to arrive."""
    losses = [
        each.receiver.loss if each.delivered >= TELLING_CHUNKS else UNKNOWN_LOSS for each in connections
    ]
    loss = min(max(fmean(losses), MIN_LOSS), MAX_LOSS)
    return math.ceil((partial_piece.lacking + MARGIN * math.sqrt(partial_piece.lacking * loss)) / (1 - loss))


def _ask_for_parity(
    table: RequestTable, connection: DownloadConnection, partial_piece: PartialPiece, count: float, now: float
) -> None:
    if count > 0 and connection.has_parity and (spares := partial_piece.unasked_parity):
        table.ask(connection, partial_piece, bits.tail(spares, math.ceil(count)), now)


def _shares(connections: list[DownloadConnection], chunks: int) -> Iterator[tuple[DownloadConnection, int]]:
    """Divides that many chunks among the connections, in proportion to their rates."""
    per_rate = chunks / (sum(connection.rate for connection in connections) or 1)
    for connection in connections:
        count = min(chunks, max(MIN_SHARE, math.ceil(per_rate * connection.rate)))
        if count > 0:
            chunks -= count
            yield connection, count


def _help(
    table: RequestTable, connection: DownloadConnection, slowest: DownloadConnection, now: float
) -> None:
    """Moves work from the end of the longest backlog, for as long as it would arrive sooner here."""
    for number, chunks in reversed(list(slowest.asked.items())):
        partial_piece = table.open[number]
        if partial_piece.tainted or not connection.peer.has >> number & 1:
            continue
        lead = slowest.finish_time() - connection.finish_time(1) - connection.receiver.rtt / 2
        count = int(lead / (1 / connection.rate + 1 / slowest.rate))
        count = int(min(count, connection.max_outstanding - connection.outstanding))
        if count < 1:
            return
        if chunks := bits.tail(chunks & partial_piece.missing & ~connection.asked.get(number, 0), count):
            table.ask(connection, partial_piece, chunks, now)
            slowest.cancel(number, chunks)


def _make_way(table: RequestTable, connection: DownloadConnection, awaited: list[int]) -> None:
    """Takes back what a seeder has yet to send of other parcels, since it works in the order of asking."""
    in_flight = connection.rate * connection.receiver.rtt
    for number, chunks in reversed(list(connection.asked.items())):
        excess = int(connection.outstanding - in_flight)
        if excess > 0 and number not in awaited:
            table.take_back(connection, number, bits.tail(chunks, excess))
