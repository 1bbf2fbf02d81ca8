"""The seeder's end of one connection: serves requested chunks, and announces changes in its pieces."""

import math
from collections import deque
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any

from lanternfish.host import Host, Task, TokenBucket, evict_oldest_entries
from lanternfish.onion.layers import MAX_DEFERENCE
from lanternfish.rendezvous import Connection
from lanternfish.swarm import bits, messages
from lanternfish.swarm.conversation import MAX_UNREAD_REMARKS, BrokenOffError, Conversation
from lanternfish.swarm.messages import PARITY_PARCEL_OFFSET, DownloaderHello, DownloaderMessage, SeederMessage
from lanternfish.swarm.packed_parcel import LabelledChunks
from lanternfish.swarm.upload.chunk_supply import ChunkRun, ChunkSupply, UnsentChunks, cut_runs
from lanternfish.swarm.upload.piece_reader import PieceReader
from lanternfish.swarm.upload.served_content import ServedContent
from lanternfish.transport import Sender
from lanternfish.wire import Malformed, Reader, parity
from lanternfish.wire.sizes import CHUNK_SIZE

# A connection that requests more parcels than this at once is closed. An honest downloader requests far
# fewer.
MAX_WANTED_PARCELS = 1024  # A parcel's parity chunks count as a separate parcel.

# Chunks are prepared this many seconds ahead of the sending rate, so that the sender never waits for the
# disk.
READ_AHEAD_S = 0.15
MIN_READ_AHEAD_CHUNKS = 24
# Packing may take as long as sending what is read ahead, and the chunks that it will probably save.
USUAL_SAVING_CHUNKS = 80

# HAVE messages are batched over these intervals, because each one uses a cell at every relay on the path. A
# downloader that has outstanding requests can wait longer, whereas an idle downloader is waiting for exactly
# this message.
IDLE_HAVE_INTERVAL_S = 0.7
BUSY_HAVE_INTERVAL_S = 3.0

# A connection's rate is reported only once the connection is this old. Before that, the rate mostly reflects
# the initial estimate.
RATE_KNOWN_AFTER_S = 3.0

# Introductions over a connection need no proof of work, so they are rationed. Further ones are ignored, and
# the downloader then repeats them through the introduction points.
MAX_INTRODUCTIONS_PER_CONNECTION_PER_S, INTRODUCTION_BURST_PER_CONNECTION = 1.0, 24

MAX_UNUSED_TURNS_FRACTION = 0.1
FULL_MESSAGE_INTERVAL_S = 6.0

DEFERENCE_STEP_INTERVAL_S = 1.0

_CHUNK_MESSAGES = frozenset({SeederMessage.CHUNK.value, SeederMessage.PACKED.value})


class UploadConnection(ChunkSupply):
    """Serves one downloader's requests on one connection."""

    def __init__(
        self,
        host: Host,
        established: Connection,
        piece_reader: PieceReader,
        now: float,
        *,
        on_introduction: Callable[[bytes, float], None],
        on_close: Callable[["UploadConnection", float], None],
        converse: Callable[[Conversation], Awaitable[None]],
        served: ServedContent,
        uplink_wait_s: Callable[[float], float],
    ) -> None:
        super().__init__(now)
        hello = DownloaderHello.decode(established.hello)
        self.token = hello.token
        self.circuit = established.circuit
        self.is_failing = False  # Whether acknowledgements were overdue at the seeder's last review.
        self.asked_at = self._opened_at = self._counted_at = now
        self._counted = 0  # The value of `sent_chunks` when the rate was last reported.
        self._host = host
        self._piece_reader = piece_reader
        self._on_introduction = on_introduction
        self._introductions = TokenBucket(INTRODUCTION_BURST_PER_CONNECTION)
        self._on_close = on_close
        self._converse = converse
        self._talk: tuple[Conversation, Task] | None = None  # A connection carries one conversation at most.
        self._remarks: deque[bytes] = deque(maxlen=MAX_UNREAD_REMARKS)
        self._count = partial(served.count_chunks, hello.token)
        self._plain_only: dict[int, None] = {}  # The parcels whose latest request forbids packing.
        # The bitset of chunks cancelled since the send queue was last purged, by parcel.
        self._cancelled: dict[int, int] = {}
        self._hurried: list[int] = []
        self._purge_timer = host.timer(self._purge)
        self._closed = False
        self._watched = hello.watch
        self._advertised = messages.read_seeder_greeting(established.greeting) & piece_reader.everything
        self.seeds = hello.seeds
        self._knows_taken = 0
        self._full_message_due = False
        self._said_full_at = -math.inf
        self._announced_at = now
        self._announcement_due = hello.watch
        self._sender = Sender(
            host,
            established.keys,
            now,
            wake=self.circuit.notify_data_ready,
            supply=self._supply,
            on_message=self._on_message,
            on_dead=self.close,
            fair_rate=hello.fair_rate,
            rtt=min(hello.rtt, 3) + self.circuit.rtt,
            uplink_wait_s=uplink_wait_s,
        )
        self.circuit.source = self._poll
        established.set_callbacks(self._receive, self.close)
        self._deference, self._deferred_at = 0, now
        self._exchange_notes(now)
        if hello.wants_manifest:
            self._want([(0, bits.lowest_n_bits(messages.CHUNKS_IN_PARCEL))])
        if hello.share and parity.AVAILABLE:
            self._want(messages.split_data_and_parity(*hello.share.parcel_and_chunks(piece_reader.manifest)))
        self._refill(now)
        self._sender.notify_data_ready(now)

    @property
    def has_pending_requests(self) -> bool:
        return bool(self._wanted or self._ready_chunks)

    @property
    def idle_since(self) -> float:
        """Requests for nothing, and chunks that were requested long ago, do not keep a connection busy."""
        return min(self.asked_at, self.served_at)

    @property
    def unacknowledged_chunks(self) -> int:
        return self._sender.unacknowledged_messages

    @property
    def delivery_fraction(self) -> float | None:
        return self._sender.delivery_fraction

    def missed_acks(self, now: float) -> float:
        return self._sender.missed_acks(now)

    @property
    def newly_sent_chunks(self) -> int:
        """The chunks sent since the rate was last reported."""
        return self.sent_chunks - self._counted

    def expect_rate(self, rate: float, now: float) -> None:
        self._sender.expect_rate(rate)
        self._sender.notify_data_ready(now)

    def waited_for_uplink(self) -> bool:
        """Whether the seeder's uplink is this connection's bottleneck.

        That is so if the connection had a cell ready at nearly every turn since the last call.
        """
        turns, passed, self._turns, self._turns_passed = self._turns, self._turns_passed, 0, 0
        return passed < turns * MAX_UNUSED_TURNS_FRACTION

    def report_rate(self, now: float) -> None:
        """Tells path selection the rate since the last call, so that it can detect a congested lane."""
        if self.has_pending_requests and now > self._counted_at > self._opened_at + RATE_KNOWN_AFTER_S:
            self.circuit.report_rate((self.sent_chunks - self._counted) / (now - self._counted_at), now)
        self._counted = self.sent_chunks
        self._counted_at = now

    def report_uplink_full(self, now: float) -> None:
        if self._watched and now > self._said_full_at + FULL_MESSAGE_INTERVAL_S:
            self._full_message_due = self._announcement_due = True
            self._said_full_at = now

    def announce_holdings_changes(self, now: float) -> None:
        wait = BUSY_HAVE_INTERVAL_S if self.has_pending_requests else IDLE_HAVE_INTERVAL_S
        changed = self._advertised != self._piece_reader.held or self._newly_taken()
        if self._watched and changed and now >= self._announced_at + wait:
            self._announcement_due = True
            self._sender.notify_data_ready(now)

    def status(self) -> dict[str, Any]:
        return {
            "relays": [relay.id.hex()[:8] for relay in self.circuit.path],
            "health": "flowing" if self.has_pending_requests else "idle",
            "rate": round(self._sender.rate * CHUNK_SIZE) if self.has_pending_requests else 0,
            "rtt_ms": round(self._sender.rtt * 1000),
        }

    def close(self, now: float) -> None:
        if not self._closed:
            self._closed = True
            self._take_back(lambda number: messages.FULL_BITSET)
            self._purge_timer.close()
            if self._talk:
                self._talk[1].cancel(now)
            self._sender.close()
            self.circuit.close(now)
            self._on_close(self, now)

    def _receive(self, payload: bytes, now: float) -> None:
        self._sender.receive(payload, now)
        self._exchange_notes(now)

    def _exchange_notes(self, now: float) -> None:
        """Tells the downloader the load of the lane's middle, and passes its deference on to the lane.

        The guard's load is never told, because anybody could find the relay whose class follows it. The
        deference moves slowly, or a hostile downloader could mark the circuit with a single cell.
        """
        middle_load, *_ = self.circuit.loads_beyond_guard or [0]
        step = min(self._sender.exchange_notes(middle_load), MAX_DEFERENCE) - self._deference
        if step and now >= self._deferred_at + DEFERENCE_STEP_INTERVAL_S:
            self._deference, self._deferred_at = self._deference + (1 if step > 0 else -1), now
            self.circuit.defer(self._deference)

    def _on_message(self, message: bytes, now: float) -> None:
        reader = Reader(message)
        try:
            match reader.uint(1):
                case DownloaderMessage.WANT:
                    self.asked_at = now
                    self._want(messages.read_chunk_ranges(reader))
                case DownloaderMessage.CANCEL:
                    self._cancel(messages.read_chunk_ranges(reader), now)
                case DownloaderMessage.HURRY:
                    self._hurried = [reader.uint(3) for _ in range(len(message) // 3)]
                    self._purge_timer.set_no_later_than(now)
                case DownloaderMessage.WATCH if not self._watched:
                    self._watched = self._announcement_due = True
                case DownloaderMessage.WATCH if not self._announcement_due:
                    # A repeated WATCH makes the seeder announce all its pieces again, because messages on
                    # other connections may have contradicted this one.
                    self._advertised &= ~self._piece_reader.held
                case DownloaderMessage.REMARK:
                    self._hear(reader)
                case DownloaderMessage.INTRODUCE:
                    if self._introductions.try_take(MAX_INTRODUCTIONS_PER_CONNECTION_PER_S, now):
                        self._on_introduction(reader.read_remaining(), now)
                    else:
                        self._host.drops["too many introductions over connections"] += 1
        except Malformed:
            self._host.drops["malformed request"] += 1
            self.close(now)
        else:
            self._refill(now)
            self._sender.notify_data_ready(now)

    def _hear(self, remark: Reader) -> None:
        async def converse() -> None:
            try:
                await self._converse(conversation)
            except (BrokenOffError, Malformed):
                self._talk = None
                self.close(self._host.now)

        if not self._talk:
            conversation = Conversation(self._host, self._say)
            self._talk = conversation, self._host.spawn(converse())
        self._talk[0].deliver(remark)

    def _say(self, remark: bytes) -> None:
        self._remarks.append(bytes([SeederMessage.REMARK]) + remark)
        self._announcement_due = True
        self.asked_at = self.served_at = self._host.now
        self._sender.notify_data_ready(self._host.now)

    def _want(self, spans: list[tuple[int, int]]) -> None:
        for flagged, chunks in spans:
            number = flagged & ~messages.PLAIN_ONLY_FLAG
            self._plain_only.pop(number, None)
            if flagged != number:
                self._plain_only[number] = None
                evict_oldest_entries(self._plain_only, MAX_WANTED_PARCELS)
            parcel = number % PARITY_PARCEL_OFFSET if parity.AVAILABLE else number
            if (
                parcel >= self._piece_reader.everything.bit_length()
                or len(self._wanted) >= MAX_WANTED_PARCELS
            ):
                raise Malformed("request names a parcel outside the collection, or too many parcels")
            self._wanted[number] = self._wanted.get(number, 0) | chunks
            if number in self._cancelled:
                self._cancelled[number] &= ~chunks

    def _cancel(self, spans: list[tuple[int, int]], now: float) -> None:
        for number, chunks in spans:
            self._cancelled[number] = self._cancelled.get(number, 0) | chunks
            self._remove_request(number, chunks)
        self._purge_timer.set_no_later_than(now)

    def _purge(self, now: float) -> None:
        """Removes cancelled chunks from the send queues, and moves hurried parcels to the front.

        This scans everything in flight, so it runs once for all the messages in a cell.
        """
        cancelled, self._cancelled = self._cancelled, {}

        def unwanted(message: bytes) -> bool:
            chunks = cancelled.get(int.from_bytes(message[1:4]), 0)
            return message[0] in _CHUNK_MESSAGES and bool(chunks >> message[4] & 1)

        self._take_back(lambda number: cancelled.get(number, 0))
        self._sender.cancel_messages(unwanted)
        if self._hurried:
            self._move_hurried_to_front()
            self._sender.notify_data_ready(now)
        self._refill(now)

    def _move_hurried_to_front(self) -> None:
        wanted = {number + offset: 0 for number in self._hurried for offset in (0, PARITY_PARCEL_OFFSET)}
        queued = [(each.number, each.chunks) for each in self._take_back(lambda number: messages.FULL_BITSET)]
        for number, chunks in [*queued, *self._wanted.items()]:
            wanted[number] = wanted.get(number, 0) | chunks
        self._wanted = {number: chunks for number, chunks in wanted.items() if chunks}
        self._hurried = []

    def _take_back(self, unwanted: Callable[[int], int]) -> list[UnsentChunks]:
        """Withdraws chunks that were queued and counted, and will not be sent after all."""
        for number, chunks, packed_chunks in (unsent := self._withdraw(unwanted)):
            self._count(number, -chunks.bit_count(), packed_chunks)
        return unsent

    def _remove_request(self, number: int, chunks: int) -> None:
        if left := self._wanted.get(number, 0) & ~chunks:
            self._wanted[number] = left
        else:
            self._wanted.pop(number, None)

    def _refill(self, now: float) -> None:
        self._read_ahead_chunks = max(MIN_READ_AHEAD_CHUNKS, int(self._sender.rate * READ_AHEAD_S))
        while self._wanted and not self._loading and self._ready_chunks < self._read_ahead_chunks:
            number = next(iter(self._wanted))
            if not self._piece_reader.held >> number % PARITY_PARCEL_OFFSET & 1:
                del self._wanted[number]
                # The downloader believes that the seeder has this parcel, so the seeder must send LACK.
                self._advertised |= 1 << number % PARITY_PARCEL_OFFSET
                self._announcement_due = True
            else:
                self._serve(number, now)

    def _serve(self, number: int, now: float) -> None:
        spare_chunks = 0 if number in self._plain_only else self._read_ahead_chunks + USUAL_SAVING_CHUNKS
        patience_s = spare_chunks / max(self._sender.rate, 1)
        parcel = self._piece_reader.prepare(number, patience_s, partial(self._loaded, number), now)
        if parcel is None:
            self._loading = True
        else:
            self._queue_chunks(number, parcel)

    def _loaded(self, number: int, parcel: bytes | None, now: float) -> None:
        self._loading = False
        if not self._closed:
            if parcel is not None:
                self._serve(number, now)
            self._refill(now)
            self._sender.notify_data_ready(now)

    def _queue_chunks(self, number: int, parcel: bytes) -> None:
        wanted, real = self._wanted.get(number, 0), bits.lowest_n_bits(messages.chunk_count(len(parcel)))
        # A slow connection queues only a few chunks at a time. Otherwise hundreds of slow connections would
        # each hold a whole parcel in memory.
        chunks = bits.keep_lowest_bits(wanted & real, 4 * self._read_ahead_chunks)
        self._remove_request(number, chunks | ~real)
        # A parcel is marked as taken when its chunks are queued, and not when it is requested, because a new
        # connection cancels most of its first requests.
        if self.seeds:
            self._piece_reader.taken |= 1 << number % PARITY_PARCEL_OFFSET
            self._knows_taken |= 1 << number % PARITY_PARCEL_OFFSET
        packed_chunks = parcel[0] if isinstance(parcel, LabelledChunks) else 0
        runs = cut_runs(number, packed_chunks, parcel, chunks)
        if isinstance(parcel, LabelledChunks) and wanted and not chunks:
            # The request lies wholly beyond the packing's end. The label alone tells the downloader so.
            index = bits.lowest_set_bit(wanted)
            runs = [ChunkRun(number, packed_chunks, parcel.label, index, index + 1)]
        self._count(number, self._add_runs(runs), packed_chunks)

    def _next_announcement(self, now: float) -> bytes | None:
        if self._remarks:
            return self._remarks.popleft()
        held = self._piece_reader.held
        for kind, changed in (
            (SeederMessage.LACK, self._advertised & ~held),
            (SeederMessage.HAVE, held & ~self._advertised),
        ):
            if changed:
                encoded, left = messages.encode_bitset(changed, messages.MAX_BITSET_WORDS_PER_MESSAGE)
                self._advertised ^= changed ^ left
                return bytes([kind]) + encoded
        if self._full_message_due:
            self._full_message_due = False
            return bytes([SeederMessage.FULL, 0])
        if taken := self._newly_taken():
            encoded, _ = messages.encode_bitset(taken, messages.MAX_BITSET_WORDS_PER_MESSAGE)
            # TAKEN is only a hint, so parcels that did not fit in this message are not announced in another.
            self._knows_taken |= taken
            return bytes([SeederMessage.TAKEN]) + encoded
        self._announcement_due = False
        self._announced_at = now
        return None

    def _newly_taken(self) -> int:
        """Returns the parcels to announce as TAKEN, which other downloaders are already fetching.

        Until the swarm has one complete copy, it is limited by the original seeder, which should therefore
        send no piece twice.
        """
        piece_reader = self._piece_reader
        first_copy = (
            self._watched
            and piece_reader.is_origin
            and (piece_reader.held & ~piece_reader.taken) >> piece_reader.parts
        )
        return piece_reader.taken & ~self._knows_taken if first_copy else 0
