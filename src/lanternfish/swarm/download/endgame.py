"""The endgame: redundant requests at the end of a download, or when a media player is waiting.

A parcel usually needs three rounds of retransmission. With enough redundant chunks in flight, it needs none
(journal/start.md).
"""

import math

from lanternfish.swarm import bits
from lanternfish.swarm.download.connection import DownloadConnection
from lanternfish.swarm.download.partial_piece import PartialPiece
from lanternfish.swarm.download.request_table import RequestTable

# Redundant chunks are requested to cover the expected losses plus this many standard deviations.
LOSS_MARGIN_SIGMAS = 3
THRIFTY_LOSS_MARGIN_SIGMAS = 1  # This applies before the end, when no player is waiting.
MIN_ASSUMED_LOSS, MAX_ASSUMED_LOSS = 0.17, 0.5
# A connection in slow start is asked for at most this many chunks of one parcel, which leaves some for
# connections that are about to open.
MAX_SLOW_START_CHUNKS_PER_PARCEL = 56
# Without parity chunks, a parcel that lacks at most this many chunks has them requested from this many of the
# fastest connections.
MAX_DUPLICATED_CHUNKS, DUPLICATE_REQUEST_CONNECTIONS = (
    48,
    3,
)
# A request that is late by this many round trips of the downloader's circuit is no longer expected to arrive.
REQUEST_OVERDUE_RTTS = 5
MIN_REQUEST_OVERDUE_S = 0.4  # On a short path, the seeder's disk and processor take longer than that many.

# Redundant requests start when the missing chunks would take this many seconds to fetch (less on crowded
# relays), allowing for this many extra chunks.
ENDGAME_THRESHOLD_S, CROWDED_ENDGAME_THRESHOLD_S, ENDGAME_THRESHOLD_CHUNKS = 1.5, 0.15, 4
# A slower connection is not hurried, because the messages would take much of its share of the relays.
MIN_HURRIED_CHUNKS_PER_S = 4.0

# This many of the parcels that a media player is waiting for are fetched urgently. A browser needs about this
# many before it starts to play.
MAX_URGENT_PARCELS = 3

# A new connection's rate is only a guess, so it takes requests over only from a connection slower than this
# fraction of the guess. If it could take none, it could never prove itself while a malicious peer held all
# the remaining requests.
STALLED_RATE_FRACTION = 0.125
# On full relays, requests move only in batches, and only if the seeder will hear of it before it sends them.
MIN_MOVED_CHUNKS, CANCELLATION_WAIT_S = 4, 1.0
# The fraction that counts as most of a parcel. It is over a half, so that a parcel cannot move back and forth
# between two connections.
PARCEL_MAJORITY_FRACTION = 0.6


def rebalance_endgame_requests(
    table: RequestTable, connections: list[DownloadConnection], relays_have_room: bool, now: float
) -> None:
    """Rebalances requests once every parcel has been started, so that the last chunk arrives soonest."""
    for connection in connections:
        slowest = max(connections, key=DownloadConnection.time_to_finish_s)
        if connection.is_past_slow_start or STALLED_RATE_FRACTION * connection.rate > slowest.rate:
            _steal_work(table, connection, slowest, relays_have_room, now)
    seconds = ENDGAME_THRESHOLD_S if relays_have_room else CROWDED_ENDGAME_THRESHOLD_S
    lacking = sum(partial_piece.lacking for partial_piece in table.open.values())
    if lacking <= ENDGAME_THRESHOLD_CHUNKS + seconds * sum(connection.rate for connection in connections):
        for partial_piece in table.open.values():
            _request_redundant_chunks(table, connections, partial_piece, now)


def prioritise_playback(
    table: RequestTable, connections: list[DownloadConnection], awaited: list[int], now: float
) -> None:
    """Requests a media player's next parcels on all connections, redundantly and ahead of other parcels."""
    if table.throttle.rate is not None:
        # Redundant requests are not made under a rate limit, because they would use up the user's allowance.
        return
    awaited = awaited[:MAX_URGENT_PARCELS]
    for number in awaited:
        if table.picker.unstarted >> number & 1 and table.has_room:
            table.start(number)
        if piece := table.open.get(number):
            _request_redundant_chunks(table, connections, piece, now)
            for connection in connections:
                if connection.due_at.get(number, 0) > now + connection.receiver.rtt:
                    connection.hurry(awaited, now)


def complete_within(
    table: RequestTable,
    connections: list[DownloadConnection],
    piece: PartialPiece,
    seconds: float,
    with_parity: bool,
    now: float,
) -> None:
    """Requests what a parcel needs beyond the chunks that these connections can deliver in time."""
    needed = _chunks_needed(piece, connections, THRIFTY_LOSS_MARGIN_SIGMAS)
    total_rate = sum(each.rate for each in connections)
    seconds = max(seconds, needed / total_rate)
    coming = (min(each.asked.get(piece.number, 0).bit_count(), each.rate * seconds) for each in connections)
    shortfall = needed - sum(coming)
    for connection in connections:
        count = max(0, math.ceil(shortfall * connection.rate / total_rate))
        chunks = bits.keep_lowest_bits(piece.free, count)
        if with_parity and connection.has_parity:
            chunks |= bits.keep_highest_bits(piece.unasked_parity, count - chunks.bit_count())
        if chunks:
            table.request_chunks(connection, piece, chunks, now)
        if connection.rate >= MIN_HURRIED_CHUNKS_PER_S:
            connection.hurry([piece.number], now)
        shortfall, total_rate = shortfall - chunks.bit_count(), total_rate - connection.rate


def _chunks_needed(piece: PartialPiece, connections: list[DownloadConnection], sigmas: float) -> int:
    """Returns how many chunks to request, so that enough will probably arrive without retransmission."""
    loss = sum(each.receiver.loss / len(connections) for each in connections)
    loss = min(max(MIN_ASSUMED_LOSS, loss), MAX_ASSUMED_LOSS)
    return math.ceil((piece.lacking + sigmas * math.sqrt(piece.lacking * loss)) / (1 - loss))


def _request_redundant_chunks(
    table: RequestTable, holders: list[DownloadConnection], piece: PartialPiece, now: float
) -> None:
    """Requests enough extra chunks that a parcel should complete without any retransmission."""
    number = piece.number
    holders = [each for each in holders if each.peer.has >> number & 1 and not piece.failed_verification]
    holders = [
        each
        for each in holders
        if now - each.due_at.get(number, now)
        < max(REQUEST_OVERDUE_RTTS * each.circuit.rtt, MIN_REQUEST_OVERDUE_S)
    ]
    needed = _chunks_needed(piece, holders, LOSS_MARGIN_SIGMAS)
    asked = {each: each.asked.get(number, 0).bit_count() for each in holders}
    takers = [
        each for each in holders if each.is_past_slow_start or asked[each] < MAX_SLOW_START_CHUNKS_PER_PARCEL
    ]
    for connection in takers:
        share = (needed - sum(asked.values())) * connection.rate / sum(each.rate for each in takers)
        room = (
            math.inf
            if connection.is_past_slow_start
            else MAX_SLOW_START_CHUNKS_PER_PARCEL - asked[connection]
        )
        count = math.ceil(max(0, min(share, room)))
        chunks = bits.keep_lowest_bits(piece.free, count)
        if connection.has_parity and piece.unasked_parity:
            chunks |= bits.keep_highest_bits(piece.unasked_parity, count - chunks.bit_count())
        elif (
            count
            and piece.lacking <= MAX_DUPLICATED_CHUNKS
            and connection in holders[:DUPLICATE_REQUEST_CONNECTIONS]
        ):
            chunks = piece.missing & ~connection.asked.get(number, 0)
        if chunks:
            table.request_chunks(connection, piece, chunks, now)
            connection.urgent = True


def _steal_work(
    table: RequestTable,
    connection: DownloadConnection,
    slowest: DownloadConnection,
    relays_have_room: bool,
    now: float,
) -> None:
    """Moves the slowest connection's last requests to `connection`, as far as they would arrive sooner."""
    for number, chunks in reversed(list(slowest.asked.items())):
        partial_piece = table.open[number]
        if not connection.peer.has >> number & 1:
            continue
        lead = slowest.time_to_finish_s() - connection.time_to_finish_s(1) - connection.receiver.rtt / 2
        count = lead / (1 / connection.rate + 1 / slowest.rate)
        # A parcel that failed verification must come from one peer, so it moves either entirely or not at
        # all. It moves only before that peer has sent any of it, only in that peer's first turn, and only to
        # a peer that has had no turn.
        if partial_piece.failed_verification:
            turns = partial_piece.turns
            is_untouched = (
                partial_piece.missing == partial_piece.refetched and turns.get(slowest.peer, 0) <= 1
            )
            if not is_untouched or turns.get(connection.peer):
                continue
            count = chunks.bit_count() * (count > PARCEL_MAJORITY_FRACTION * chunks.bit_count())
        elif not relays_have_room:
            unsent = slowest.outstanding - slowest.rate * (slowest.receiver.rtt + CANCELLATION_WAIT_S)
            count = min(count, unsent) * (min(count, unsent) >= MIN_MOVED_CHUNKS)
        count = int(min(count, connection.max_outstanding_chunks - connection.outstanding))
        if count < 1:
            return
        if chunks := bits.keep_highest_bits(
            chunks & partial_piece.missing & ~connection.asked.get(number, 0), count
        ):
            table.request_chunks(connection, partial_piece, chunks, now)
            slowest.cancel(number, chunks)
