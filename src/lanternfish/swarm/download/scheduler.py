"""The request scheduler, which decides which chunks to request on which connection.

Each connection has a few round trips of requests outstanding at its own rate. Fast connections therefore get
more requests without any explicit ranking, and requests are taken back from a connection that slows down.
journal/scheduling.md describes how this design was chosen.
"""

import math

from lanternfish.swarm import bits
from lanternfish.swarm.download import endgame
from lanternfish.swarm.download.connection import CHUNKS_PER_ACK, DownloadConnection
from lanternfish.swarm.download.connection_state import ConnectionState
from lanternfish.swarm.download.partial_piece import PartialPiece
from lanternfish.swarm.download.request_table import RequestTable
from lanternfish.wire.sizes import CHUNK_SIZE

# A connection that can fetch a whole parcel in this time requests the whole parcel. Slower connections share
# parcels, so that pieces are still completed, verified and seeded promptly.
REQUEST_BATCH_TIME_S = 2.0
MIN_REQUEST_CHUNKS = 4

# A new connection gets a deeper request pipeline for this many round trips, because its rate grows faster
# than it can be measured. The round trip is that of the downloader's own circuit, about half of the path. The
# connection's full round trip includes queueing delay, and would prolong this phase on crowded relays, where
# the rate cannot grow.
STARTUP_RTTS = 12
STARTUP_DEPTH_FACTOR = 2.0

# A connection on the longest expected path needs this many seconds of outstanding requests. A round trip that
# would need more is mostly queueing delay at a relay, where the rate cannot grow. The pipeline is then
# limited to a little over one round trip, because more would only leave more pieces unfinished.
MAX_PIPELINE_TIME_S = 5.3
QUEUED_PIPELINE_RTTS = 1.25

# In multiples of a connection's pipeline time: the backlog at which excess requests are taken back, and the
# lateness at which a request times out.
MAX_BACKLOG_PIPELINES = 3.0
REQUEST_TIMEOUT_PIPELINES = 3.0

# A connection sends an acknowledgement early when a parcel lacks only this many chunks, which is about what
# one pass loses. A slow connection otherwise acknowledges only every few seconds, and lost chunks would wait
# that long to be retransmitted.
EARLY_ACK_MISSING_CHUNKS = 24

# A parcel is overdue this long after its first request, and all parcels are overdue once none has been
# verified for this long. A connection with nothing else to do then requests it too.
PARCEL_OVERDUE_S = 8.0
# Once none has been verified for this long, one is hurried, with the aim of completing it in as long again.
HURRY_S = 3.0


class RequestScheduler:
    """Keeps each of a download's connections supplied with the right number of chunk requests."""

    def __init__(self, table: RequestTable) -> None:
        self.relays_have_room = True  # Whether relays have enough spare capacity for many redundant requests.
        self.expects_growth = True  # Whether a new connection's rate may grow beyond that of the others.
        self.endgame_disabled = False  # If set, no redundant requests are made for the last parcels.
        # While downloads take turns, a cell that only completes a parcel sooner delays the whole line.
        self.takes_turns = False
        self.awaited: list[int] = []  # The parcels that a media player is waiting for, in order.
        self.verified_at = math.inf  # When a parcel was last verified, or work was last resumed.
        self._table = table
        self._assigned_at = math.inf
        self._hurried_at = -math.inf

    def assign(self, connections: list[DownloadConnection], now: float) -> None:
        """Adds or cancels requests, so that every connection has its target number outstanding."""
        if not self._table.parcels_left or now < self.verified_at:
            self.verified_at = now
        healthy = []
        for connection in connections:
            if connection.outstanding and connection.silence_ratio(now) > 1:
                self._table.release_for_duplication(connection)
                # A silent connection is not marked idle, because that would stop the download from opening
                # other connections to its peer.
                connection.had_work_at = now
            elif self._table.only in (None, connection.peer) and not connection.is_benched:
                healthy.append(connection)
        if healthy:
            # Connections that have delivered nothing get their requests last, because their rates are only
            # guesses.
            self._distribute_requests(
                sorted(healthy, key=lambda connection: (not connection.delivered, -connection.rate)), now
            )
        for connection in connections:
            connection.flush_requests(now)
        self._assigned_at = now

    def _distribute_requests(self, connections: list[DownloadConnection], now: float) -> None:
        table = self._table
        usual = connections[len(connections) // 4].request_pipeline_s
        for connection in connections:
            self._reclaim_excess_requests(
                connection, REQUEST_TIMEOUT_PIPELINES * min(connection.request_pipeline_s, 2 * usual), now
            )
        for partial_piece in table.open.values():
            if partial_piece.failed_verification:
                self._rotate_failed_parcel(partial_piece, connections, now)
        endgame.prioritise_playback(table, connections, self.awaited, now)
        is_sparing = self.takes_turns or self.endgame_disabled or table.throttle.rate is not None
        if table.open and now > max(self.verified_at, self._hurried_at) + HURRY_S and not is_sparing:
            self._hurry_nearest_parcel(connections, now)
        allowance = table.throttle.available_bytes(now, table.gives_way) / CHUNK_SIZE
        total_rate = sum(connection.rate for connection in connections)
        for connection in connections:
            # Half of the user's allowance is shared equally, so that no connection can be left without any.
            share = allowance * (1 / len(connections) + connection.rate / total_rate) / 2
            window = max(share, MIN_REQUEST_CHUNKS) if allowance > 0 else 0
            most = min(window, connection.max_outstanding_chunks)
            self._top_up(connection, most, now)
            self._probe_new_connection(connection, now)
            self._request_overdue_parcels(connection, most, now)
            if not (self.takes_turns and table.picker.unstarted):  # The last parcels end the turn.
                self._report_losses_early(connection, now)
        if table.open and not table.picker.unstarted and not self.endgame_disabled:
            endgame.rebalance_endgame_requests(table, connections, self.relays_have_room, now)

    def _rotate_failed_parcel(
        self, piece: PartialPiece, connections: list[DownloadConnection], now: float
    ) -> None:
        """Gives a parcel that failed verification to the peer that has waited longest, when a turn is over.

        Such a parcel gets no redundant requests, and the other timeouts depend on a round-trip time that the
        seeder can influence. Without this timeout, a malicious peer could hold the parcel for minutes.
        """
        able = [each for each in connections if each.peer.has >> piece.number & 1]
        piece.turn_s += max(0, now - self._assigned_at)
        holding = next((each for each in able if each.peer is piece.holder), None)
        others = [each for each in able if each.peer is not piece.holder and each.takes_requests]
        waiting = [each.peer for each in others]
        next_peer = piece.next_in_line(waiting)
        successor = next((each for each in others if each.peer is next_peer), None)
        for connection in filter(None, (holding, successor)):
            connection.keep_for_turn(now)
        if successor and (holding is None or piece.is_turn_over(holding.peer, waiting)):
            self._table.hand_over(piece, successor.peer)

    def _reclaim_excess_requests(self, connection: DownloadConnection, timeout: float, now: float) -> None:
        for number, due_at in list(connection.due_at.items()):
            if now > due_at + timeout:
                self._table.cancel_chunk_requests(connection, number, connection.asked[number])
                # The connection's rate estimate is halved, so that a peer that withholds a few chunks is not
                # given the same chunks again.
                connection.halve_rate_estimate()
        depth = self._pipeline_depth(connection, now)
        most = (
            self._pipeline_depth(connection, now, MAX_BACKLOG_PIPELINES)
            + connection.rate * REQUEST_BATCH_TIME_S
        )
        if not connection.takes_requests:  # It keeps what will have been sent before a cancellation arrives.
            in_flight = QUEUED_PIPELINE_RTTS * connection.receiver.rtt * connection.rate
            depth = most = in_flight + 2 * CHUNKS_PER_ACK
        if connection.outstanding > most:
            for number, chunks in reversed(list(connection.asked.items())):
                if (excess := int(connection.outstanding - depth)) > 0:
                    self._table.cancel_chunk_requests(
                        connection, number, bits.keep_highest_bits(chunks, excess)
                    )

    def _hurry_nearest_parcel(self, connections: list[DownloadConnection], now: float) -> None:
        """Moves the parcel that lacks least to the front of the seeders' queues, and covers its losses.

        On full relays, a parcel otherwise spends ten seconds or more in those queues and in rounds of repair.
        """
        piece = min(self._table.open.values(), key=lambda each: each.lacking)
        able = [each for each in connections if each.takes_requests and each.peer.has >> piece.number & 1]
        able = [each for each in able if each.delivered and each.state is not ConnectionState.SUSPECT]
        if piece.failed_verification or piece.lacking > 2 * HURRY_S * sum(each.rate for each in able):
            return
        self._hurried_at = now
        # Parity chunks cost the relays something, so they are the second step.
        with_parity = now > self.verified_at + 2 * HURRY_S
        endgame.complete_within(self._table, able, piece, HURRY_S, with_parity, now)

    def _top_up(self, connection: DownloadConnection, most: float, now: float) -> None:
        """Fills a connection's pipeline. `most` is the limit that slow start and the user's rate impose."""
        table, depth = self._table, min(self._pipeline_depth(connection, now), most)
        while (
            connection.outstanding <= most - 1
            and connection.outstanding < depth
            and connection.takes_requests
        ):
            if (partial_piece := self._work_for(connection)) is None:
                if table.has_room and (table.picker.unstarted or table.with_unrequested_chunks):
                    return  # The connection's peer has no piece that the download needs.
                break
            chunks = partial_piece.free & ~connection.asked.get(partial_piece.number, 0)
            batch = max(
                MIN_REQUEST_CHUNKS, depth - connection.outstanding, connection.rate * REQUEST_BATCH_TIME_S
            )
            chunks = bits.keep_lowest_bits(chunks, int(min(batch, most - connection.outstanding)))
            table.request_chunks(connection, partial_piece, chunks, now)
        connection.had_work_at = now

    def _work_for(self, connection: DownloadConnection) -> PartialPiece | None:
        table, picker, has = self._table, self._table.picker, connection.peer.has
        if (rarities := has & ~picker.in_swarm) & picker.unstarted:
            # Pieces that incomplete peers have are left to them, unless a player needs them.
            has = rarities | has & picker.preferred
        begun = [
            partial_piece
            for number, partial_piece in table.with_unrequested_chunks.items()
            if has >> number & 1
            and partial_piece.free & ~connection.asked.get(number, 0)
            and partial_piece.holder in (None, connection.peer)
            and not table.is_left_to_another(partial_piece, connection.peer)
        ]
        if preferred := picker.preferred & has:
            if urgent := [partial_piece for partial_piece in begun if preferred >> partial_piece.number & 1]:
                return min(urgent, key=lambda partial_piece: partial_piece.number)
            if preferred & picker.unstarted and table.has_room:
                begun = []
        if begun:  # The parcel with the fewest unrequested chunks goes first, so that pieces get completed.
            return min(begun, key=lambda partial_piece: partial_piece.free.bit_count())
        if table.has_room and (picked := picker.choose(has)) is not None:
            return table.start(picked)
        return None

    def _probe_new_connection(self, connection: DownloadConnection, now: float) -> None:
        """Requests a few chunks on a new connection, even if other untested connections hold all the work."""
        if connection.delivered or connection.outstanding:
            return
        for number, partial_piece in self._table.open.items():
            unproven = not any(other.delivered for other in partial_piece.connections)
            if unproven and connection.peer.has >> number & 1 and not partial_piece.failed_verification:
                self._table.request_chunks(
                    connection,
                    partial_piece,
                    bits.keep_highest_bits(partial_piece.missing, MIN_REQUEST_CHUNKS),
                    now,
                )
                return

    def _request_overdue_parcels(self, connection: DownloadConnection, most: float, now: float) -> None:
        """Lets a connection with nothing else to do request what other peers are holding up.

        The timing uses only our own clock, so no rate or round trip that those peers claim can postpone it.
        """
        if connection.outstanding or not connection.takes_requests:
            return
        depth = min(self._pipeline_depth(connection, now), most)
        for number, piece in self._table.open.items():
            if (room := int(depth - connection.outstanding)) <= 0:
                return
            is_overdue = now > min(piece.requested_at, self.verified_at) + PARCEL_OVERDUE_S
            if is_overdue and connection.peer.has >> number & 1 and not piece.failed_verification:
                # The other peers send the lowest chunks first, so few chunks arrive twice.
                self._table.request_chunks(
                    connection, piece, bits.keep_highest_bits(piece.missing, room), now
                )
                connection.had_work_at = now

    def _report_losses_early(self, connection: DownloadConnection, now: float) -> None:
        for number, asked_at in connection.asked_at.items():
            if (
                asked_at < connection.served_up_to
                and self._table.open[number].lacking <= EARLY_ACK_MISSING_CHUNKS
            ):
                connection.receiver.acknowledge_early(now)
                return

    def _pipeline_depth(self, connection: DownloadConnection, now: float, slack: float = 1) -> float:
        """Returns the number of chunks that a connection should have outstanding.

        `slack` multiplies only the part that is proportional to the rate. On a crowded network, the fixed
        part alone already takes ten seconds to deliver.
        """
        young = self.expects_growth and now < connection.opened_at + STARTUP_RTTS * connection.circuit.rtt
        in_transit = connection.rate * connection.request_pipeline_s - CHUNKS_PER_ACK
        longest = max(MAX_PIPELINE_TIME_S, QUEUED_PIPELINE_RTTS * connection.receiver.rtt)
        in_transit = min(in_transit, connection.rate * longest)
        return in_transit * slack * (STARTUP_DEPTH_FACTOR if young else 1) + CHUNKS_PER_ACK
