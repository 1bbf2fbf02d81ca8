"""Tracks which parcels of one collection a seeder can serve, and reads them on a worker thread."""

from collections import OrderedDict
from collections.abc import Callable
from functools import partial

from lanternfish.host import Host
from lanternfish.store import DamagedPiecesError, PieceSource
from lanternfish.swarm import bits
from lanternfish.swarm.messages import PARITY_PARCEL_OFFSET, manifest_parcel_count
from lanternfish.wire import parity
from lanternfish.wire.sizes import MAX_PARCEL_BYTES

# One least-recently-used cache of this many parcels serves all of a node's collections. It helps because slow
# connections take a parcel a few chunks at a time, and a swarm requests the same new parcels.
MAX_CACHED_PARCELS = 48

# Pieces that could not be read are offered again after this long, because a disconnected disk may return.
UNREADABLE_PIECE_RETRY_S = 30.0

# Damaged pieces are reread periodically and offered again if they verify, because their file may have been
# repaired or their disk remounted. To spare the disk, each piece that is still damaged delays the next round
# by this long. Meanwhile one piece is reread at each retry interval, and starts a round if it verifies.
RECHECK_DELAY_PER_PIECE_S = 1.0

ParcelCache = OrderedDict[tuple[bytes, int], bytes]
OnParcelLoaded = Callable[[bytes | None, float], None]


class PieceReader:
    """Reads and caches one collection's parcels for seeding, and stops offering damaged ones."""

    def __init__(
        self,
        host: Host,
        source: PieceSource,
        pieces: int,
        cache: ParcelCache,
        on_damage: Callable[[int, float], None],
    ) -> None:
        self._host = host
        self._source = source
        self._cache = cache
        self._on_damage = on_damage
        self.manifest = source.manifest
        self._hash = source.manifest.uri.info_hash
        # Each reader has its own job queue, so that a disk which hangs stops no other collection or copy.
        self._queue = f"read {id(self)}"
        self.parts = manifest_parcel_count(source.manifest.uri)
        self.everything = bits.lowest_n_bits(self.parts + source.manifest.piece_count)
        self.held = pieces << self.parts | bits.lowest_n_bits(self.parts)
        self.is_origin = self.held == self.everything
        # The bitset of parcels that have been sent, at least in part, to downloaders who seed.
        self.taken = 0
        # The callbacks that are waiting for each parcel to be read. Each connection waits for at most one
        # parcel.
        self._waiting: dict[int, list[OnParcelLoaded]] = {}
        self._unreadable = 0
        self._retry = host.timer(self._offer_unreadable)
        self.recovered = 0  # The number of pieces that were found damaged and later passed verification.
        self._damaged = 0
        # The bitset of damaged parcels that the current round of rechecking has not read yet.
        self._unchecked = 0
        self._rechecking = False
        self._recheck_timer = host.timer(self.recheck_damaged_pieces)
        self._sample_timer = host.timer(self._recheck_one)
        self._scrubbed = False
        self._closed = False

    def add_held_pieces(self, pieces: int) -> None:
        self.held |= pieces << self.parts

    def remove_held_pieces(self, pieces: int) -> None:
        self.held &= ~(pieces << self.parts)
        self._damaged &= ~(pieces << self.parts)
        self._unreadable &= ~(pieces << self.parts)

    def recheck_damaged_pieces(self, now: float) -> None:
        """Rechecks every piece that was damaged or unreadable."""
        self._offer_unreadable(now)
        self._unchecked = self._damaged
        if not self._rechecking:
            self._recheck_next(now)

    def clear_cache(self) -> None:
        for key in [key for key in self._cache if key[0] == self._hash]:
            del self._cache[key]

    def cached_parcel(self, number: int) -> bytes | None:
        if number < self.parts:
            return self._read(number)
        parcel = self._cache.get((self._hash, number))
        if parcel is not None:
            self._cache.move_to_end((self._hash, number))
        return parcel

    def load(self, number: int, then: OnParcelLoaded) -> None:
        """Reads a parcel from disk into the cache. `then` receives None if the parcel cannot be served."""
        if number not in self._waiting:
            self._waiting[number] = []
            read = partial(self._read, number)
            self._host.run(self._queue, read, partial(self._loaded, number), partial(self._failed, number))
        self._waiting[number].append(then)

    def close(self) -> None:
        self._closed = True
        self._retry.cancel()
        self._recheck_timer.cancel()
        self._sample_timer.cancel()

    def _read(self, number: int) -> bytes:
        if number >= PARITY_PARCEL_OFFSET:
            return b"".join(parity.compute_parity_chunks(self._read(number - PARITY_PARCEL_OFFSET)))
        if number >= self.parts:
            return self._source.read_piece(number - self.parts)
        return self._source.manifest.encoded[number * MAX_PARCEL_BYTES : (number + 1) * MAX_PARCEL_BYTES]

    def _loaded(self, number: int, parcel: bytes, now: float) -> None:
        self._cache[self._hash, number] = parcel
        if len(self._cache) > MAX_CACHED_PARCELS:
            self._cache.popitem(last=False)
        for then in self._waiting.pop(number):
            then(parcel, now)

    def _failed(self, asked: int, error: Exception, now: float) -> None:
        number = asked % PARITY_PARCEL_OFFSET
        if not isinstance(error, DamagedPiecesError | OSError):
            # An unexpected exception is only counted, so that a bug here does not stop the seeding of other
            # collections.
            self._host.drops["unexpected read error"] += 1
        if not self._closed and self.held >> number & 1:
            self.held &= ~(1 << number)
            if isinstance(error, DamagedPiecesError):
                self._damaged |= 1 << number
                self._recheck_timer.set_no_later_than(now + UNREADABLE_PIECE_RETRY_S)
                self._on_damage(number - self.parts, now)
                self._start_scrub(now)
            else:
                self._unreadable |= 1 << number
                self._retry.set_no_later_than(now + UNREADABLE_PIECE_RETRY_S)
        for then in self._waiting.pop(asked):
            then(None, now)

    def _offer_unreadable(self, now: float) -> None:
        self.held |= self._unreadable
        self._unreadable = 0

    def _recheck_next(self, now: float) -> None:
        self._unchecked &= self._damaged
        self._rechecking = bool(self._unchecked) and not self._closed
        if self._rechecking:
            number = bits.lowest_set_bit(self._unchecked)
            self._unchecked ^= 1 << number
            self.load(number, partial(self._rechecked, number))
        elif not self._damaged:
            self._scrubbed = False
        elif not self._closed:
            self._recheck_timer.set(
                now + max(UNREADABLE_PIECE_RETRY_S, self._damaged.bit_count() * RECHECK_DELAY_PER_PIECE_S)
            )
            self._sample_timer.set(now + UNREADABLE_PIECE_RETRY_S)

    def _recheck_one(self, now: float) -> None:
        """Rereads a random damaged piece, because a disk that was failing every read may have recovered."""

        def on_read(parcel: bytes | None, now: float) -> None:
            if parcel is not None and not self._closed:
                self.recheck_damaged_pieces(now)

        if self._damaged and not self._rechecking and self._recheck_timer.due > now:
            self._sample_timer.set(now + UNREADABLE_PIECE_RETRY_S)
            start = self._host.random.randrange(self._damaged.bit_length())
            self.load(start + bits.lowest_set_bit(self._damaged >> start), on_read)

    def _rechecked(self, number: int, parcel: bytes | None, now: float) -> None:
        if parcel is not None and self._damaged >> number & 1:
            self._damaged ^= 1 << number
            self.held |= 1 << number
            self.recovered += 1
        self._recheck_next(now)

    def _start_scrub(self, now: float) -> None:
        """Verifies every piece after one is found damaged.

        Damage usually affects several pieces, and each bad piece on offer costs a downloader a round trip.
        """
        if not self._scrubbed:
            self._scrubbed = True
            self._scrub(self.parts, None, now)

    def _scrub(self, start: int, _parcel: bytes | None, now: float) -> None:
        if not self._closed and (rest := self.held >> start):
            number = start + bits.lowest_set_bit(rest)
            self.load(number, partial(self._scrub, number + 1))
