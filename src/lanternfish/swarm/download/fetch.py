"""Fetches parcels from the swarm: connects a connection pool to a scheduler, and verifies what arrives.

No data is passed on from this module unless it matches the share URI.
"""

import hashlib
from collections.abc import Callable, Iterable
from functools import partial

from lanternfish.host import Host
from lanternfish.manifest import Anthology, Manifest, ShareUri, verify_piece, verify_piece_hashes
from lanternfish.manifest.manifest import MAX_PIECES_PER_COLLECTION
from lanternfish.onion.turns import Ticket
from lanternfish.swarm import bits
from lanternfish.swarm.download.chunk_intake import ChunkIntake
from lanternfish.swarm.download.connection import DownloadConnection, PeerState
from lanternfish.swarm.download.connection_pool import ConnectionPool, ConnectionPoolOwner
from lanternfish.swarm.download.first_piece import FirstPiecePrefetch
from lanternfish.swarm.download.manifest_prefix import HashedPrefix
from lanternfish.swarm.download.manifest_turns import ManifestSourceRotation
from lanternfish.swarm.download.partial_piece import PartialPiece
from lanternfish.swarm.download.picker import PiecePicker
from lanternfish.swarm.download.request_table import RequestTable
from lanternfish.swarm.download.scheduler import RequestScheduler
from lanternfish.swarm.download.throttle import DownloadRateLimiter
from lanternfish.swarm.download.turn import Turn
from lanternfish.swarm.messages import (
    FIRST_PIECE_SHARES,
    FULL_BITSET,
    FirstPieceShare,
    chunk_count,
    manifest_parcel_count,
)
from lanternfish.wire import Malformed, parity
from lanternfish.wire.sizes import CHUNK_SIZE, MAX_PARCEL_BYTES

REQUEST_ASSIGNMENT_INTERVAL_S = 0.1
CONNECTION_REVIEW_INTERVAL_S = 0.3
WAITING_INTERVAL_S = 1.0  # Replaces both while the download stands in line. A guard's call wakes it at once.

# A manifest of up to this size is requested in every connection's handshake, which saves a round trip.
SMALL_MANIFEST_BYTES = 16 * CHUNK_SIZE

# A parcel, its wrong ranges, and the peers that it proves to have spoiled an earlier packing.
_Verdict = tuple[bytes, list[range], list[PeerState]]

# Hashing keeps the interpreter's lock, so a thread would only add handovers to a loop that is this busy.
CHECK_ON_LOOP_ABOVE_LOAD = 0.3


class PieceFetcher(ChunkIntake):
    """Fetches a manifest and pieces from seeders, and passes each one to its owner once it is verified."""

    def __init__(
        self,
        host: Host,
        uri: ShareUri,
        new_pool: Callable[[ConnectionPoolOwner, float], ConnectionPool],
        throttle: DownloadRateLimiter,
        now: float,
        *,
        seeding: bool,
        on_manifest: Callable[[bytes, float], None],
        on_piece: Callable[[int, bytes, float], None],
    ) -> None:
        self._host = host
        self._uri = uri
        self._on_manifest = on_manifest
        self._on_piece = on_piece
        self._parts = manifest_parcel_count(uri)
        self._manifest: Manifest | None = None
        # The parts of the manifest received so far, or None when the manifest is not being fetched.
        self._manifest_parts: dict[int, PartialPiece] | None = None
        # For each parcel of which only the hashes are wanted, or which belongs to the manifest and is
        # verified by itself, the callback that will receive it.
        self._heads: dict[int, Callable[[int, bytes, float], None]] = {}
        # Chooses a single peer to send the manifest. It exists only after a manifest was wrong.
        self._turns: ManifestSourceRotation | None = None
        self._prefix = HashedPrefix()  # What precedes `_manifest_parts` in that peer's copy.
        self._closed = False
        self._review_at = host.interactive_at = now
        self.table = RequestTable(PiecePicker(host.random, seeding), throttle, self._size_of)
        self._scheduler = RequestScheduler(self.table)
        self._first_piece = FirstPiecePrefetch(self.table)
        self.table.first_piece_parcel, self.table.may_be_packed = self._parts, self._may_be_packed
        # If the whole collection is wanted, a piece may be requested before the manifest has arrived.
        self.wants_every_piece = False
        self.turn: Turn | None = None
        self.pool = new_pool(self, now)
        self.pool.seeds = seeding
        self._timer = host.timer(self._tick, now)

    def want_manifest(self) -> None:
        self._manifest_parts, self._prefix = {}, HashedPrefix()
        self.table.start_over(bits.lowest_n_bits(self._parts))

    def want_pieces(self, manifest: Manifest, pieces: int, now: float) -> None:
        self._manifest = manifest
        # A piece that was unreadable may still be on its way when it is found wrong.
        self.table.picker.unstarted |= pieces << self._parts & ~bits.bitset_of(self.table.open)
        self._timer.set_no_later_than(now)

    def drop_unrequested_pieces(self, pieces: int) -> int:
        """Stops wanting those of the given pieces that have not been requested yet, and returns them."""
        unstarted = self.table.picker.unstarted & pieces << self._parts
        self.table.picker.unstarted ^= unstarted
        return unstarted >> self._parts

    def want_block_hashes(
        self, manifest: Manifest, pieces: list[int], on_head: Callable[[int, bytes, float], None], now: float
    ) -> None:
        """Fetches only the block hashes of these pieces.

        A piece must not be wanted in full until its hashes have arrived.
        """
        self._heads.update({piece + self._parts: on_head for piece in pieces})
        self._scheduler.awaited = []
        self.want_pieces(manifest, bits.bitset_of(pieces), now)

    def take_turns(self, ticket: Ticket, now: float) -> None:
        """Lets the fetch wait while the network is full."""
        self.turn = Turn(ticket, self.table, self._timer.set_no_later_than, now)
        self._ration_connections(now)

    def disable_endgame(self) -> None:
        """Turns off redundant requests, which would double the cost of fetching a few pieces at a time."""
        self._scheduler.endgame_disabled = True

    def prioritise_pieces(self, pieces: Iterable[int], *, hurry: bool = True) -> None:
        """Fetches these pieces first, and with `hurry` makes redundant requests for the first few."""
        numbers = [piece + self._parts for piece in pieces]
        self.table.picker.preferred = bits.bitset_of(numbers)
        # Requests for hashes only are not made urgent, because parity chunks cover a whole parcel and cannot
        # speed them up.
        self._scheduler.awaited = [number for number in numbers if hurry and number not in self._heads]
        self._timer.set_no_later_than(self._host.now + REQUEST_ASSIGNMENT_INTERVAL_S)

    def close(self, now: float) -> None:
        """Stops fetching. If everything wanted has arrived, the connection pool is released for reuse."""
        if self._closed:
            return
        self._closed = True
        self._timer.close()
        if self.turn:
            self.turn.give_up(now)
        if self.table.parcels_left:
            self.pool.close(now)
            return
        for connection in self.pool.connections:
            connection.flush_requests(
                now
            )  # Send the final cancellations before the connections are handed on.
        self.pool.on_released(now)

    def wants_manifest(self) -> bool:
        return self._manifest_parts is not None and self._uri.manifest_size <= SMALL_MANIFEST_BYTES

    def first_piece_request(self, peer: PeerState, now: float) -> FirstPieceShare | None:
        is_able = peer.descriptor.complete and peer.descriptor.has_parity and parity.AVAILABLE
        # The handshake's first message has no forward secrecy, so it must not name a piece that reveals the
        # user's interests.
        is_whole = self.wants_every_piece and not self._scheduler.endgame_disabled
        if not (is_able and is_whole) or self.table.throttle.rate:
            return None
        is_first = self.wants_manifest() and not self.pool.connections
        shares = self.turn.small_shares(self.pool, is_first, now) if self.turn else 0
        if not (shares or (is_first and self.pool.allows_redundant_requests(now))):
            return None
        # Downloaders who will seed start with a random piece, so that they have different pieces to exchange.
        piece = self._host.random.randrange(MAX_PIECES_PER_COLLECTION) * self.pool.seeds
        return self._first_piece.next_share(piece, shares or FIRST_PIECE_SHARES)

    def on_open(self, connection: DownloadConnection, enclosure: bytes, now: float) -> None:
        if connection.share:
            self._first_piece.waiting[connection] = []
        if self._manifest_parts is not None and hashlib.sha256(enclosure).digest() == self._uri.info_hash:
            self._manifest_parts = self.table.only = self._turns = None
            self.table.start_over(0)
            self._on_manifest(enclosure, now)

    def on_holdings(self, connection: DownloadConnection, now: float) -> None:
        peer = connection.peer
        # The peer's bitset is limited to pieces that exist, because a claim to millions of pieces would slow
        # every operation on it.
        real = bits.lowest_n_bits(self._parts + self._manifest.piece_count) if self._manifest else FULL_BITSET
        peer.clamp_holdings(bits.lowest_n_bits(self._parts), real)
        self.table.cancel_parcel_requests(connection, ~peer.has)
        self._timer.set_no_later_than(now)

    def on_lost(self, connection: DownloadConnection, now: float) -> None:
        self._first_piece.waiting.pop(connection, None)
        self.table.forget_connection(connection)

    def _size_of(self, number: int) -> int:
        if self._manifest is None:
            return min(MAX_PARCEL_BYTES, self._uri.manifest_size - number * MAX_PARCEL_BYTES)
        size = self._manifest.piece_hashes_size if number in self._heads else self._manifest.parcel_size
        return size(number - self._parts)

    def _may_be_packed(self, number: int) -> bool:
        """What a player waits for is not packed, because its rate would then follow its content."""
        return number not in self._heads and not self.table.picker.preferred >> number & 1

    def _chunks_left(self) -> int:
        unstarted = self.table.picker.unstarted.bit_count() * MAX_PARCEL_BYTES // CHUNK_SIZE
        return unstarted + sum(piece.lacking for piece in self.table.open.values())

    def _tick(self, now: float) -> None:
        self._timer.set(now + REQUEST_ASSIGNMENT_INTERVAL_S)
        self._ration_connections(now)
        if self._manifest:
            for connection in list(self._first_piece.waiting):
                for held in self._first_piece.register_share(connection, self._manifest, now):
                    self.on_chunk(connection, *held, now)
        # A connection that has just fallen silent is reviewed at once, so that it is replaced sooner.
        if now >= self._review_at or any(each.has_fallen_silent(now) for each in self.pool.connections):
            self._review_at = now + CONNECTION_REVIEW_INTERVAL_S
            peers, picker = self.pool.peers, self.table.picker
            picker.count_availability([s.has for s in peers], [s.taken for s in peers])
            whole = self.pool.dialler.queue.whole_peers
            for peer in peers:
                peer.set_irreplaceable(picker.has_unique_pieces(peer.has) and whole <= {peer})
            # A pause for the disk is no fault of the peers, and must not count as a stall.
            is_paused = self.table.waits_for_disk() and not self.table.open
            if self.pool.multipath.ration == 0:
                self.pool.wind_down(now)
            elif self._manifest and (is_paused or not self.table.parcels_left):
                self.pool.maintain_while_idle(now)
            else:
                self.pool.adjust_connections(self._chunks_left(), now)
        for connection in self.pool.connections:
            if connection.is_benched and connection.outstanding:
                self.table.cancel_parcel_requests(connection, FULL_BITSET)
        self._give_turns(now)
        self._scheduler.relays_have_room = self.pool.allows_redundant_requests(now)
        self._scheduler.expects_growth = not self.pool.finds_relays_full(now)
        self._scheduler.takes_turns = self.pool.multipath.ration is not None
        self._scheduler.assign(self.pool.connections, now)
        if self.pool.multipath.ration == 0 and not self.pool.connections:
            self._timer.set(now + WAITING_INTERVAL_S)

    def _ration_connections(self, now: float) -> None:
        ration = self.turn.ration(self.pool, self._manifest is not None, now) if self.turn else None
        if ration != self.pool.multipath.ration:
            self.pool.set_ration(ration, now)
            self._review_at = now

    def _on_whole(self, partial_piece: PartialPiece, now: float) -> None:
        if self._manifest_parts is not None:
            self._manifest_parts[partial_piece.number] = partial_piece
            self.table.free_completed_parcels()
            numbers = range(len(self._prefix.hashes), self._parts)
            if len(self._manifest_parts) == len(numbers):
                parts = [self._manifest_parts[number] for number in numbers]
                self._manifest_parts = None
                self._host.run("check", partial(self._join, parts), partial(self._on_joined, parts))
        elif self._manifest is not None or partial_piece.number in self._heads:
            check = partial(self._check, self._manifest, partial_piece)
            if self._host.load < CHECK_ON_LOOP_ABOVE_LOAD or partial_piece.label or partial_piece.parity:
                self._host.run("check", check, partial(self._on_checked, partial_piece))
            else:
                self._host.timer(lambda now: self._on_checked(partial_piece, check(), now), now)

    def _check(self, manifest: Manifest | None, partial_piece: PartialPiece) -> _Verdict:
        try:
            parcel = partial_piece.assemble_parcel()
        except Malformed:
            return b"", [range(partial_piece.size)], []
        if manifest is None:
            is_right = hashlib.sha256(parcel).digest() == self._prefix.hashes[partial_piece.number]
            return parcel, [] if is_right else [range(len(parcel))], []
        piece, evidence = partial_piece.number - self._parts, partial_piece.wrong_packing
        if isinstance(manifest, Anthology):
            wrong = [] if manifest.open_parcel(piece, parcel) else [range(len(parcel))]
        else:
            verify = verify_piece_hashes if partial_piece.number in self._heads else verify_piece
            wrong = verify(manifest, piece, parcel)
        return parcel, wrong, evidence.liars(parcel) if evidence and not wrong else []

    def _on_checked(self, partial_piece: PartialPiece, result: _Verdict, now: float) -> None:
        if self._closed:
            return
        parcel, wrong, liars = result
        if wrong and partial_piece.label:
            self._host.drops["wrong packing"] += 1
            liars = partial_piece.blame_packing()
            self.table.keeps_peers_apart |= not liars
            self.table.fall_back_to_plain(partial_piece)
        elif wrong:
            self._host.drops["wrong block"] += len(wrong)
            liars = partial_piece.discard_corrupt_ranges(wrong)
            self.table.reopen(partial_piece)
        else:
            liars += partial_piece.peers_with_corrupt_chunks()
            self._on_verified(now)
            if on_head := self._heads.pop(partial_piece.number, None):
                self.table.free_completed_parcels()
            (on_head or self._on_piece)(partial_piece.number - self._parts, parcel, now)
        for liar in liars:
            self.pool.ban(liar, now)

    def _on_verified(self, now: float) -> None:
        self._scheduler.verified_at = now
        self.pool.on_verified()

    def _join(self, parts: list[PartialPiece]) -> bytes | None:
        encoded = b"".join(part.assemble_parcel() for part in parts)
        return encoded if self._prefix.hash_with(encoded) == self._uri.info_hash else None

    def _on_joined(self, parts: list[PartialPiece], encoded: bytes | None, now: float) -> None:
        if self._closed:
            return
        self.table.only = None
        if encoded is not None:
            self._turns = None
            self.table.picker.preferred &= ~bits.lowest_n_bits(self._parts)
            self._on_verified(now)
            if self._prefix.hashes:
                self._fetch_prefix_again(encoded)
            else:
                self._on_manifest(encoded, now)
            return
        # The manifest has only one hash, so a wrong manifest identifies a malicious peer only if that peer
        # sent all of it.
        self._host.drops["wrong manifest"] += 1
        senders = list(dict.fromkeys(sender for part in parts for sender in part.senders if sender))
        if len(senders) == 1:
            self.pool.ban(senders[0], now)
        self._turns = self._turns or ManifestSourceRotation(chunk_count(self._uri.manifest_size))
        self.want_manifest()
        # Copies are filled in order, because only the start of a copy can be remembered by its hashes.
        self.table.picker.preferred |= bits.lowest_n_bits(self._parts)
        self._give_turns(now)

    def _fetch_prefix_again(self, rest: bytes) -> None:
        """Fetches the parcels that precede `rest`, like pieces, now that their hashes are verified."""
        count, parcels = len(self._prefix.hashes), dict[int, bytes]()

        def on_parcel(piece: int, parcel: bytes, now: float) -> None:
            parcels[piece] = parcel
            if len(parcels) == count:
                self._on_manifest(b"".join(parcels[each] for each in sorted(parcels)) + rest, now)

        self._heads.update(dict.fromkeys(range(count), on_parcel))
        self.table.start_over(bits.lowest_n_bits(count))

    def _give_turns(self, now: float) -> None:
        if self._turns is None or self._manifest_parts is None:
            return
        table, peers = self.table, self.pool.peers
        holder = self._turns.choose_current_peer(peers, table.received_chunks, now)
        if holder and holder is not table.only:
            if table.only:
                self._turns.set_aside(table.only, [*self._manifest_parts.values(), *table.open.values()])
            parts = self._turns.resume(holder)
            table.only, self._prefix = holder, self._turns.prefix_of(holder)
            skipped = bits.lowest_n_bits(len(self._prefix.hashes))
            table.start_over(bits.lowest_n_bits(self._parts) & ~skipped, parts)
            self._manifest_parts = {part.number: part for part in parts if not part.lacking}
        for peer in self._turns.peers_to_keep(peers):
            peer.connections[0].keep_for_turn(now)
