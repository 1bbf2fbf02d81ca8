"""Tracks which parcels of one collection a seeder can serve, and reads them on a worker thread."""

import os
from collections import OrderedDict
from collections.abc import Callable
from functools import partial

from lanternfish.host import Host
from lanternfish.store import DamagedPiecesError, PieceSource
from lanternfish.swarm import bits
from lanternfish.swarm.messages import PARITY_PARCEL_OFFSET, manifest_parcel_count
from lanternfish.swarm.packed_parcel import pack_parcel
from lanternfish.swarm.upload.packer import Packer, ParcelKey
from lanternfish.wire import packing, parity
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

# LANTERNFISH_PACKING=off makes a seeder send every piece as it is. That gains nothing, and is for benchmarks
# that measure what packing gains (journal/packing.md).
IS_PACKING_ON = os.environ.get("LANTERNFISH_PACKING") != "off"
_NOT_LOOKED_AT, _PACKABLE, _NOT_PACKABLE = range(3)

OnParcelLoaded = Callable[[bytes | None, float], None]


class ParcelCache(OrderedDict[ParcelKey, bytes]):
    """The parcels that a node has read most recently, and the packer that holds their packings."""

    def __init__(self) -> None:
        super().__init__()
        self.packer = Packer()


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
        self._packability = bytearray(self.everything.bit_length())  # By parcel.
        self._unreadable = 0
        self._retry = host.timer(self._offer_unreadable)
        self.recovered = 0  # The number of pieces that were found damaged and later passed verification.
        self._damaged = 0
        self._read_errors = 0  # Those of the damaged parcels that gave an I/O error, and so may be intact.
        # The bitset of damaged parcels that the current round of rechecking has not read yet.
        self._unchecked = 0
        self._rechecking = False
        self._recheck_timer = host.timer(self.recheck_damaged_pieces)
        self._sample_timer = host.timer(self._recheck_one)
        self._scrubbed = False
        self._closed = False

    @property
    def has_wrong_pieces(self) -> bool:
        return bool(self._damaged & ~self._read_errors)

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

    def prepare(self, number: int, patience_s: float, then: OnParcelLoaded, now: float) -> bytes | None:
        """Returns a parcel or its parity in the form in which it is to be sent, if that is at hand.

        Otherwise it starts the next step towards it. When that calls `then`, ask again. The caller can wait
        `patience_s` for a packing, and zero forbids one.
        """
        packer, data = self._cache.packer, number % PARITY_PARCEL_OFFSET
        may_pack = patience_s > 0 and self._packability[data] == _PACKABLE
        packs = may_pack and packer.admit((self._hash, data), patience_s, now)
        # Even a cached packing is only sent after a recent read, which shows that the disk has the piece.
        if (parcel := self.cached_parcel(data if packs else number)) is None:
            self.load(data if packs else number, then)
        elif not packs:
            return parcel
        elif (packed := packer.cached((self._hash, data))) is None:
            on_packed = partial(self._packed, data, then)
            packer.run(self._host, (self._hash, data), partial(pack_parcel, parcel), on_packed, now)
        elif wanted := packer.cached((self._hash, number)):
            return wanted
        else:
            packer.run(
                self._host, (self._hash, number), packed.parity, partial(self._packed, data, then), now
            )
        return None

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
            parcel = self._source.read_piece(number - self.parts)
            if IS_PACKING_ON and self._packability[number] == _NOT_LOOKED_AT:
                self._packability[number] = _PACKABLE if packing.looks_packable(parcel) else _NOT_PACKABLE
            return parcel
        return self._source.manifest.encoded[number * MAX_PARCEL_BYTES : (number + 1) * MAX_PARCEL_BYTES]

    def _loaded(self, number: int, parcel: bytes, now: float) -> None:
        self._cache[self._hash, number] = parcel
        if len(self._cache) > MAX_CACHED_PARCELS:
            self._cache.popitem(last=False)
        for then in self._waiting.pop(number):
            then(parcel, now)

    def _packed(self, number: int, then: OnParcelLoaded, packed: bytes | None, now: float) -> None:
        if packed is None:
            self._packability[number] = _NOT_PACKABLE
        then(packed, now)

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
                self._read_errors = self._read_errors & ~(1 << number) | error.is_read_error << number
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
