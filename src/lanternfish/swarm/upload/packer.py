"""Packs parcels for all of a node's collections, within a budget of time, and keeps the recent packings."""

import math
from collections import OrderedDict
from collections.abc import Callable

from lanternfish.host import Host, TokenBucket, evict_oldest_entries
from lanternfish.swarm.packed_parcel import LabelledChunks

# Beyond this, the least recently used packing is dropped.
MAX_CACHED_PACKING_BYTES = 32 << 20

# The packer works for at most this fraction of the time, and other parcels are sent as they are.
MAX_PACKING_TIME_FRACTION, PACKING_BURST_S = 0.75, 2.0
# The estimate of a job's duration moves this far towards each new one. It also shrinks with each parcel that
# is passed over, so that a slow spell does not end all packing.
JOB_TIME_GAIN, JOB_TIME_DECAY = 1 / 8, 0.98

# A parcel for which there was no time stays unpacked until nobody has asked for it for this long, because a
# downloader cannot combine the two forms. Beyond the limit, the oldest such parcel is forgotten.
PASSED_OVER_S, MAX_PASSED_OVER_PARCELS = 20.0, 4096

ParcelKey = tuple[bytes, int]  # A collection's info hash, and the number of a parcel or of its parity.
OnPacked = Callable[[LabelledChunks | None, float], None]


class Packer:
    """Runs packing jobs on one worker thread, and caches their results."""

    def __init__(self) -> None:
        self._cache: OrderedDict[ParcelKey, LabelledChunks] = OrderedDict()
        self._cached_bytes = 0
        self._waiting: dict[ParcelKey, list[OnPacked]] = {}
        self._passed_over_at: dict[ParcelKey, float] = {}
        self._seconds = TokenBucket(PACKING_BURST_S)
        self._job_began_at = self._job_s = 0.0

    def cached(self, key: ParcelKey) -> LabelledChunks | None:
        if key in self._cache:
            self._cache.move_to_end(key)
        return self._cache.get(key)

    def admit(self, key: ParcelKey, patience_s: float, now: float) -> bool:
        """Returns whether a parcel can be packed in time. If not, it stays unpacked for a while."""
        if key in self._cache or key in self._waiting:
            return True
        if now > self._passed_over_at.pop(key, -math.inf) + PASSED_OVER_S:
            has_time = self._seconds.available_tokens(MAX_PACKING_TIME_FRACTION, now) > 0
            if has_time and (len(self._waiting) + 1) * self._job_s <= patience_s:
                return True
            self._job_s *= JOB_TIME_DECAY
        self._passed_over_at[key] = now
        evict_oldest_entries(self._passed_over_at, MAX_PASSED_OVER_PARCELS)
        return False

    def run(
        self,
        host: Host,
        key: ParcelKey,
        work: Callable[[], LabelledChunks | None],
        then: OnPacked,
        now: float,
    ) -> None:
        """Caches the result of `work`, unless it is None, and passes it to `then`."""

        def done(packed: LabelledChunks | None, now: float) -> None:
            # A machine that slept in the middle of a job does not owe all that time.
            took_s = min(now - self._job_began_at, PACKING_BURST_S)
            self._seconds.spend(took_s)
            self._job_s += JOB_TIME_GAIN * (took_s - self._job_s)
            self._job_began_at = now
            if packed:
                self._keep(key, packed)
            for waiter in self._waiting.pop(key):
                waiter(packed, now)

        def failed(error: Exception, now: float) -> None:
            host.drops["unexpected packing error"] += 1  # The parcel is sent as it is.
            done(None, now)

        if not self._waiting:
            self._job_began_at = now
        if key not in self._waiting:
            host.run("pack", work, done, failed)
        self._waiting.setdefault(key, []).append(then)

    def _keep(self, key: ParcelKey, packed: LabelledChunks) -> None:
        self._cache[key] = packed
        self._cached_bytes += len(packed)
        while self._cached_bytes > MAX_CACHED_PACKING_BYTES:
            self._cached_bytes -= len(self._cache.popitem(last=False)[1])
