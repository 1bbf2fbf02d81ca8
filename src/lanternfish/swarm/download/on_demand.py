"""Fetches a collection's pieces as a reader needs them, and keeps only the recent ones, in memory."""

from collections.abc import Callable, Sequence
from functools import partial
from itertools import islice

from lanternfish.host import Host
from lanternfish.manifest import Manifest, ShareUri
from lanternfish.swarm import bits
from lanternfish.swarm.download.connection_pool import ConnectionPool, ConnectionPoolOwner
from lanternfish.swarm.download.fetch import PieceFetcher
from lanternfish.swarm.download.throttle import DownloadRateLimiter
from lanternfish.swarm.download.viewed_pieces import ViewedPieces
from lanternfish.swarm.wait import WaitReason

# Redundant requests bring a piece seconds sooner, and cost nearly half as much again. They are made only
# while a reader waits, and all viewers together await at most this many pieces. With more, they only queue.
MAX_HURRIED_PIECES = 4
MAX_URGENT_READERS = (
    2  # Otherwise the pieces of this many readers go first, of those who have waited longest.
)


class OnDemandFetcher:
    """Fetches individual pieces into memory on request.

    It calls `on_news` when the manifest or a piece arrives, or the manifest turns out to be invalid.
    """

    def __init__(
        self,
        host: Host,
        uri: ShareUri,
        new_pool: Callable[[ConnectionPoolOwner, float], ConnectionPool],
        throttle: DownloadRateLimiter,
        cache: ViewedPieces,
        now: float,
        on_news: Callable[[float], object],
        manifest: Manifest | None = None,
    ) -> None:
        """A caller that already has the `manifest` saves a round trip by passing it in."""
        self.manifest = manifest
        self.refusal: str | None = None
        self._host = host
        self._uri = uri
        self._on_news = on_news
        self._cache = cache
        self._asked: dict[int, None] = {}  # The pieces that have not arrived yet, oldest first.
        self._needed: dict[int, None] = {}  # Those for which a reader has waited. The rest are read ahead.
        self._is_hurried = False
        cache.awaited[self] = self._asked
        self._fetch = PieceFetcher(
            host,
            uri,
            new_pool,
            throttle,
            now,
            seeding=False,
            on_manifest=self._on_encoded_manifest,
            on_piece=self._on_piece,
        )
        self._fetch.disable_endgame()
        # Pieces are fetched at the reader's pace, so packed ones would show the guard how each compresses.
        self._fetch.table.may_be_packed = lambda number: False
        if manifest is None:
            self._fetch.want_manifest()

    @property
    def received_chunks(self) -> int:
        return self._fetch.table.received_chunks

    def want_pieces(self, pieces: Sequence[int], now: float, *, may_hurry: bool = True) -> None:
        """Fetches the given pieces, in order. Those that are already cached are marked as recently used."""
        assert self.manifest
        missing = [piece for piece in pieces if self.cached_parcel(piece) is None]
        was_hurried = self._is_hurried and bool(self._asked)
        if new := [piece for piece in missing if piece not in self._asked]:
            self._asked |= dict.fromkeys(new)
            self._fetch.want_pieces(self.manifest, bits.bitset_of(new), now)
        are_few = sum(map(len, self._cache.awaited.values())) <= MAX_HURRIED_PIECES
        self._is_hurried = (
            may_hurry and are_few and (was_hurried or (bool(missing) and missing[0] == pieces[0]))
        )
        if missing and missing[0] == pieces[0]:
            self._needed[pieces[0]] = None
        # Of the urgent pieces the lowest goes first, so they must be too few to fill the line between them.
        first = islice(self._asked, MAX_HURRIED_PIECES)
        if self._needed and not are_few:
            first = islice(self._needed, MAX_URGENT_READERS)
        self._fetch.prioritise_pieces(first, hurry=self._is_hurried)

    def drop_unrequested_pieces(self, pieces: Sequence[int]) -> None:
        """Stops wanting the given pieces, except those that have already been requested from a peer."""
        for piece in bits.set_bit_indexes(self._fetch.drop_unrequested_pieces(bits.bitset_of(pieces))):
            del self._asked[piece]
            self._needed.pop(piece, None)

    def cached_parcel(self, piece: int) -> bytes | None:
        """Returns a piece's verified parcel, or None if the piece is not in the cache."""
        return self._cache.get(self._uri, piece)

    def wait_reason(self, now: float) -> WaitReason:
        """Returns the most likely reason why no data is arriving, for display to the user."""
        return self._fetch.pool.wait_reason(now)

    def close(self, now: float) -> None:
        self._cache.awaited.pop(self, None)
        self._fetch.close(now)

    def _on_encoded_manifest(self, encoded: bytes, now: float) -> None:
        self._host.run("check", partial(Manifest.parse, encoded, self._uri), self._on_manifest, self._refuse)

    def _on_manifest(self, manifest: Manifest, now: float) -> None:
        self.manifest = manifest
        self._on_news(now)

    def _refuse(self, error: Exception, now: float) -> None:
        self.refusal = f"This collection is refused: {error}"
        self._on_news(now)

    def _on_piece(self, piece: int, parcel: bytes, now: float) -> None:
        self._fetch.table.free_completed_parcels()
        self._asked.pop(piece, None)
        self._needed.pop(piece, None)
        self._cache.add(self._uri, piece, parcel)
        self._on_news(now)
