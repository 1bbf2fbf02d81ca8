"""Checks that a publisher still has a whole collection, by fetching every piece without storing any.

Any other seeder may leave a minute later, and may have come only to make a mirror delete the last copy.

Anybody with the share URI can forge descriptors and claims to have pieces, but not the pieces themselves.
Checking a sample would not be enough: an honest seeder advertises a piece until it fails to read it, and one
lost file may be a single piece among thousands.
"""

from collections.abc import Callable

from lanternfish.host import Host, no_op_callback
from lanternfish.manifest import Manifest
from lanternfish.rendezvous import SeederDescriptor
from lanternfish.swarm import bits
from lanternfish.swarm.download.connection import PeerState
from lanternfish.swarm.download.connection_pool import ConnectionPool, ConnectionPoolOwner, VoucherCheck
from lanternfish.swarm.download.fetch import PieceFetcher
from lanternfish.swarm.download.throttle import DownloadRateLimiter
from lanternfish.swarm.messages import manifest_parcel_count

# A seeder fails the check once it falls this many seconds behind the minimum rate, so that a very slow seeder
# cannot prolong the check indefinitely.
SEEDER_TIMEOUT_S = 120.0
MIN_SEEDER_BYTES_PER_S = 20_000
# After this many seeders have failed, the check concludes that no other seeder has the collection.
MAX_SEEDERS_TRIED = 4
AVAILABILITY_REVIEW_INTERVAL_S = 0.5


class AvailabilityCheck:
    """Verifies that one other seeder, which has a voucher, can serve every piece of a collection.

    It calls `on_verdict` once, with the result.
    """

    def __init__(
        self,
        host: Host,
        manifest: Manifest,
        new_pool: Callable[[ConnectionPoolOwner, float], ConnectionPool],
        throttle: DownloadRateLimiter,
        now: float,
        is_own_key: Callable[[SeederDescriptor], bool],
        check_voucher: VoucherCheck,
        on_verdict: Callable[[bool, float], object],
    ) -> None:
        self._host = host
        self._manifest = manifest
        self._new_pool = new_pool
        self._throttle = throttle
        self._is_own_key = is_own_key
        self._check_voucher = check_voucher
        self._on_verdict = on_verdict
        self._everything = bits.lowest_n_bits(manifest_parcel_count(manifest.uri) + manifest.piece_count)
        self._tried: list[bytes] = []  # The keys of the seeders that have been tried.
        self._begin_attempt(now)
        self._timer = host.timer(self._review, now)

    def close(self, now: float) -> None:
        self._timer.cancel()
        self._fetch.close(now)

    def _begin_attempt(self, now: float) -> None:
        """Starts a new fetch, so that pieces from one seeder are not credited to the next seeder."""
        self._seeder: PeerState | None = None
        self._missing = bits.lowest_n_bits(self._manifest.piece_count)
        self._deadline = now + SEEDER_TIMEOUT_S
        self._fetch = PieceFetcher(
            self._host,
            self._manifest.uri,
            self._new_pool,
            self._throttle,
            now,
            seeding=False,
            on_manifest=no_op_callback,
            on_piece=self._on_piece,
        )
        self._fetch.pool.check_voucher = self._check_voucher
        self._fetch.disable_endgame()

    def _choose_seeder(self, now: float) -> None:
        candidates = [
            peer
            for peer in self._fetch.pool.peers
            if self._claims_everything(peer)
            and peer.descriptor.key not in self._tried
            and not self._is_own_key(peer.descriptor)
        ]
        if candidates:
            self._seeder = self._fetch.table.only = self._host.random.choice(candidates)
            self._tried.append(self._seeder.descriptor.key)
            self._deadline = now + SEEDER_TIMEOUT_S
            self._fetch.want_pieces(self._manifest, self._missing, now)

    def _claims_everything(self, peer: PeerState) -> bool:
        return peer.has & self._everything == self._everything

    def _on_piece(self, piece: int, parcel: bytes, now: float) -> None:
        self._missing &= ~(1 << piece)
        self._deadline = min(self._deadline + len(parcel) / MIN_SEEDER_BYTES_PER_S, now + SEEDER_TIMEOUT_S)
        self._fetch.table.free_completed_parcels()

    def _review(self, now: float) -> None:
        self._timer.set(now + AVAILABILITY_REVIEW_INTERVAL_S)
        if not self._seeder:
            if now > self._deadline or len(self._tried) >= MAX_SEEDERS_TRIED:
                self._conclude(False, now)
            else:
                self._choose_seeder(now)
        elif now > self._deadline or (self._seeder.connections and not self._claims_everything(self._seeder)):
            self._fetch.close(now)
            self._begin_attempt(now)
        elif not self._missing:
            self._conclude(True, now)

    def _conclude(self, proven: bool, now: float) -> None:
        self.close(now)
        self._on_verdict(proven, now)
