"""Duplicate requests, for when waiting would cost more: in the endgame, and when a player seeks."""

from lanternfish.swarm import bits
from lanternfish.swarm.download.connection import DownloadConnection
from lanternfish.swarm.download.partial_piece import PartialPiece
from lanternfish.swarm.download.request_table import RequestTable
from lanternfish.swarm.messages import Up

# When what is missing would take all connections together this long, the fastest few are each asked for all
# of it.
LAST_GASP = 0.15
LAST_GASP_CHUNKS = 4
LAST_GASP_CONNECTIONS = 3

# A new connection's rate is a guess, so it takes work only from one that has this part of that rate. If it
# took none, it could never prove itself while a liar held all that is left.
STALLED = 0.125

# The first parcels that a player waits for are asked of several connections at once, so that hardly a chunk
# needs repair, which takes round trips. Each connection gives this much of its time to that
# (journal/web-page.md).
RUSH_PARCELS = 2
RUSH_COPIES = 4
RUSH_TIME = 1.5
RUSH_TAIL = 16  # chunks. An awaited parcel that lacks no more gets a last gasp of its own


def end_game(table: RequestTable, connections: list[DownloadConnection], copies: bool, now: float) -> None:
    """Rebalances the work once every parcel has been started, so that the last chunk arrives soonest.

    `connections` has the fastest first.
    """
    missing = sum(partial_piece.missing.bit_count() for partial_piece in table.open.values())
    last_gasp = missing <= LAST_GASP_CHUNKS + LAST_GASP * sum(connection.rate for connection in connections)
    for rank, connection in enumerate(connections):
        if copies and not connection.hurried and not table.with_free:
            connection.hurried = True
            connection.tell(Up.ENDGAME, now)
        if last_gasp and rank < LAST_GASP_CONNECTIONS:
            for partial_piece in table.open.values():
                _ask_for_the_rest(table, connection, partial_piece, now)
            continue
        slowest = max(connections, key=DownloadConnection.finish_time)
        if connection.is_proven or STALLED * connection.rate > slowest.rate:
            _help(table, connection, slowest, now)


def _ask_for_the_rest(
    table: RequestTable, connection: DownloadConnection, partial_piece: PartialPiece, now: float
) -> None:
    chunks = partial_piece.missing & ~connection.asked.get(partial_piece.number, 0)
    if chunks and connection.peer.has >> partial_piece.number & 1 and not partial_piece.tainted:
        table.ask(connection, partial_piece, chunks, now)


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
        if chunks := bits.tail(chunks & ~connection.asked.get(number, 0), count):
            table.ask(connection, partial_piece, chunks, now)
            slowest.cancel(number, chunks)


def rush(table: RequestTable, connections: list[DownloadConnection], awaited: list[int], now: float) -> None:
    """Asks for a player's next parcels several times over.

    After a seek, that is all of them. In steady play they were started long ago, so it is their last chunks.
    """
    if table.throttle.rate is not None:
        return  # the copies would use up what the limit allows
    for number in awaited[:RUSH_PARCELS]:
        if number in table.open and table.open[number].missing.bit_count() <= RUSH_TAIL:
            for connection in connections[:LAST_GASP_CONNECTIONS]:
                _ask_for_the_rest(table, connection, table.open[number], now)
    room = {
        connection: int(connection.rate * RUSH_TIME)
        for connection in sorted(connections, key=DownloadConnection.finish_time)
    }
    for number in awaited[:RUSH_PARCELS]:
        if not table.picker.unstarted >> number & 1 or not table.has_room:
            return
        for connection in room:
            _make_way(table, connection)
        partial_piece = table.start(number)
        for _ in range(RUSH_COPIES):
            left = partial_piece.missing
            for connection in room:
                chunks = bits.head(left & ~connection.asked.get(number, 0), room[connection])
                if chunks and connection.peer.has >> number & 1:
                    table.ask(connection, partial_piece, chunks, now)
                    room[connection] -= chunks.bit_count()
                    left ^= chunks


def _make_way(table: RequestTable, connection: DownloadConnection) -> None:
    """A seeder works in order, so what it has yet to send of other parcels would go first."""
    in_flight = connection.rate * connection.receiver.rtt
    for number, chunks in reversed(list(connection.asked.items())):
        if (
            excess := int(connection.outstanding - in_flight)
        ) > 0 and not table.picker.preferred >> number & 1:
            table.take_back(connection, number, bits.tail(chunks, excess))
