"""Spare requests, for when waiting for repairs would cost more: at a download's end, and when a player waits.

A lost chunk is repaired a round trip later, and a parcel of 238 chunks usually needs three such rounds. With
enough parity chunks on the way it needs none. journal/start.md has the measurements.
"""

import math
from collections.abc import Iterator
from statistics import fmean

from lanternfish.swarm import bits
from lanternfish.swarm.download.connection import DownloadConnection
from lanternfish.swarm.download.partial_piece import PartialPiece
from lanternfish.swarm.download.request_table import RequestTable
from lanternfish.swarm.messages import Up

# Spare chunks cover the expected losses and this many standard deviations more.
MARGIN = 3
MIN_LOSS, MAX_LOSS = 0.05, 0.5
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

RUSH_PARCELS = 2  # of those that a player waits for
RUSH_TAIL = 16  # chunks. An awaited parcel that lacks no more gets a last gasp of its own


def end_game(table: RequestTable, connections: list[DownloadConnection], copies: bool, now: float) -> None:
    """Rebalances the work once every parcel has been started, so that the last chunk arrives soonest.

    `connections` has the fastest first. `copies` says whether relays have room for many spare chunks.
    """
    for connection in connections:
        if copies and not connection.hurried and not table.with_free:
            connection.hurried = True
            connection.tell(Up.ENDGAME, now)
        slowest = max(connections, key=DownloadConnection.finish_time)
        if connection.is_proven or STALLED * connection.rate > slowest.rate:
            _help(table, connection, slowest, now)
    lacking = sum(partial_piece.lacking for partial_piece in table.open.values())
    in_a_round_trip = sum(connection.rate * connection.receiver.rtt for connection in connections)
    is_last_gasp = lacking <= LAST_GASP_CHUNKS + LAST_GASP * sum(each.rate for each in connections)
    if is_last_gasp or (copies and lacking <= LAST_ROUND_TRIPS * in_a_round_trip):
        insurers = [connection for connection in connections if connection.is_proven or is_last_gasp]
        for partial_piece in table.open.values():
            _insure(table, insurers, partial_piece, is_last_gasp, now)


def rush(table: RequestTable, connections: list[DownloadConnection], awaited: list[int], now: float) -> None:
    """Spreads a player's next parcels over all connections, ahead of their other work, and insures them."""
    if table.throttle.rate is not None:
        return  # the spare chunks would use up what the limit allows
    for number in awaited[:RUSH_PARCELS]:
        holders = [connection for connection in connections if connection.peer.has >> number & 1]
        if holders and table.picker.unstarted >> number & 1 and table.has_room:
            partial_piece = table.start(number)
            for connection, count in _shares(holders, partial_piece.lacking):
                _make_way(table, connection)
                table.ask(connection, partial_piece, bits.head(partial_piece.free, count), now)
                connection.urgent = True
        if number in table.open:
            _insure(table, connections, table.open[number], table.open[number].lacking <= RUSH_TAIL, now)


def _insure(
    table: RequestTable,
    connections: list[DownloadConnection],
    partial_piece: PartialPiece,
    last_gasp: bool,
    now: float,
) -> None:
    """Asks for so many parity chunks that the parcel should be complete without any repair."""
    number, lacking = partial_piece.number, partial_piece.lacking
    holders = [connection for connection in connections if connection.peer.has >> number & 1]
    if not holders or partial_piece.tainted:
        return
    loss = min(max(fmean(connection.receiver.loss for connection in holders), MIN_LOSS), MAX_LOSS)
    needed = math.ceil((lacking + MARGIN * math.sqrt(lacking * loss)) / (1 - loss))
    asked = {connection: connection.asked.get(number, 0) for connection in holders}
    if last_gasp:  # any two of the fastest few are enough, in case the others are failing
        part = math.ceil(needed / min(2, len(holders)))
        counts = [(each, part - asked[each].bit_count()) for each in holders[:LAST_GASP_CONNECTIONS]]
    else:
        coming = partial_piece.free.bit_count() + sum(chunks.bit_count() for chunks in asked.values())
        counts = list(_shares([each for each in holders if each.has_parity], needed - coming))
    for connection, count in counts:
        if connection.has_parity:
            chunks = bits.tail(partial_piece.unasked_parity, count) if count > 0 else 0
        else:
            chunks = partial_piece.missing & ~asked[connection]  # a seeder without the code sends copies
        if chunks:
            table.ask(connection, partial_piece, chunks, now)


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


def _make_way(table: RequestTable, connection: DownloadConnection) -> None:
    """Takes back what a seeder has yet to send of other parcels, since it works in the order of asking."""
    in_flight = connection.rate * connection.receiver.rtt
    for number, chunks in reversed(list(connection.asked.items())):
        excess = int(connection.outstanding - in_flight)
        if excess > 0 and not table.picker.preferred >> number & 1:
            table.take_back(connection, number, bits.tail(chunks, excess))
